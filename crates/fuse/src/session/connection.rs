//! Creates the FUSE connection, or continues that of a killed mount.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::path::Path;

use fuser::{Config, Filesystem, MountOption, Session, SessionACL};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, Mode, OFlags, open};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, fsopen, move_mount,
};
use rustix::process::{getgid, getuid};

use crate::caller::cached_status::find_device;
use crate::dispatch::handshake::KernelOffer;
use crate::options::MountOptions;
use crate::session::polling::SESSION_THREAD_COUNT;

const SUBTYPE: &str = "piecelog";

/// The root of a new mount. Unlike a path, it cannot lead to another file system.
pub(crate) struct NewMount {
    pub(crate) root: OwnedFd,
    pub(crate) device: u64,
    is_attached: bool,
}

impl NewMount {
    /// Makes the mount appear on `directory`.
    pub(crate) fn attach(self, directory: &Path) -> io::Result<()> {
        if !self.is_attached {
            move_mount(self.root, "", CWD, directory, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?;
        }
        Ok(())
    }
}

/// Starts a session for a mount on `directory`. If possible, the mount is not attached yet.
pub(crate) fn start_session<F: Filesystem>(
    filesystem: F,
    directory: &Path,
    options: MountOptions,
) -> io::Result<(Session<F>, NewMount)> {
    let config = build_config(options);
    match create_detached_mount(options) {
        Ok((connection, root)) => {
            let device = find_device(&root, Path::new(""))?;
            let session = Session::from_fd(filesystem, connection, config.acl, config)?;
            Ok((session, NewMount { root, device, is_attached: false }))
        }
        // An ordinary user mounts through `fusermount3`, and a container may forbid `fsopen`.
        Err(error) => {
            tracing::debug!(%error, "cannot use fsmount");
            let covered_device = find_device(CWD, directory)?;
            let session = Session::new(filesystem, directory, &config)?;
            let root = open(directory, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            let device = find_device(&root, Path::new(""))?;
            if device == covered_device {
                return Err(io::Error::other("the mount was removed or moved during its start"));
            }
            Ok((session, NewMount { root, device, is_attached: true }))
        }
    }
}

/// Continues `connection`, and makes the kernel repeat the requests that have no response.
pub(crate) fn resume_session<F: Filesystem>(
    filesystem: F,
    connection: OwnedFd,
    offer: KernelOffer,
    options: MountOptions,
) -> io::Result<Session<F>> {
    // A session begins with a handshake, so it gets a socket for that, which is then replaced.
    let (socket, peer) = UnixDatagram::pair()?;
    peer.send(&offer.build_request())?;
    let config = build_config(options);
    let session = Session::from_fd(filesystem, socket.into(), config.acl, config)?;
    // SAFETY: The descriptor stays open, and is returned to the session without being dropped.
    let mut target = unsafe { OwnedFd::from_raw_fd(session.as_fd().as_raw_fd()) };
    let result = rustix::io::dup2(connection, &mut target);
    std::mem::forget(target);
    result?;
    session.notifier().resend()?;
    Ok(session)
}

/// Returns false once the file system of `connection` is destroyed, or its connection is aborted.
pub(crate) fn is_connected(connection: &OwnedFd) -> bool {
    let mut sources = [PollFd::new(connection, PollFlags::empty())];
    poll(&mut sources, Some(&Timespec::default())) == Ok(0)
}

/// Returns the connection and the root.
fn create_detached_mount(options: MountOptions) -> io::Result<(OwnedFd, OwnedFd)> {
    let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    let connection = File::options().read(true).write(true).open("/dev/fuse")?;
    for (name, value) in [
        ("source", SUBTYPE.to_owned()),
        ("subtype", SUBTYPE.to_owned()),
        ("fd", connection.as_raw_fd().to_string()),
        ("rootmode", format!("{:o}", libc::S_IFDIR)),
        ("user_id", getuid().as_raw().to_string()),
        ("group_id", getgid().as_raw().to_string()),
    ] {
        fsconfig_set_string(&context, name, value)?;
    }
    let flags = [
        ("default_permissions", true),
        ("allow_other", options.allow_other),
        ("ro", options.read_only),
    ];
    for (name, _) in flags.into_iter().filter(|&(_, is_set)| is_set) {
        fsconfig_set_flag(&context, name)?;
    }
    fsconfig_create(&context)?;
    let mut attributes = MountAttrFlags::MOUNT_ATTR_NOSUID
        | MountAttrFlags::MOUNT_ATTR_NODEV
        | MountAttrFlags::MOUNT_ATTR_NOATIME;
    attributes.set(MountAttrFlags::MOUNT_ATTR_RDONLY, options.read_only);
    Ok((connection.into(), fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?))
}

fn build_config(options: MountOptions) -> Config {
    let mut config = Config::default();
    config.mount_options = vec![
        MountOption::FSName(SUBTYPE.to_owned()),
        MountOption::Subtype(SUBTYPE.to_owned()),
        MountOption::DefaultPermissions,
        MountOption::NoAtime,
        if options.read_only { MountOption::RO } else { MountOption::RW },
    ];
    config.acl = if options.allow_other { SessionACL::All } else { SessionACL::Owner };
    config.n_threads = Some(SESSION_THREAD_COUNT);
    config
}
