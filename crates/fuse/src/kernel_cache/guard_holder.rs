//! The holder process, which denies the reads that `read_guard` would check after the mount has exited.
//!
//! Linux allows all reads once the last descriptor of a fanotify group is closed, and may answer a copy
//! from its cached size and pages. The holder keeps the groups open as long as the file system exists.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sched::{CloneFlags, setns, unshare};
use nix::sys::fanotify::{Fanotify, FanotifyEvent, FanotifyResponse, Response};
use nix::sys::signal::SigSet;
use rustix::fs::inotify;

/// The subcommand under which the executable must call [`run_guard_holder`] with its arguments.
pub const GUARD_HOLDER_COMMAND: &str = "fanotify-holder";
/// The mount denies an event at once if its descriptor is greater, which bounds the numbers in use.
pub(crate) const MAX_EVENT_DESCRIPTOR: RawFd = 32_768;
/// Exceeds the number of events that all listeners of a mount receive in one `read` each.
const MAX_UNCHECKED_EVENT_COUNT: RawFd = 4096;
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// Returns a descriptor that becomes readable once the file system on `directory` is unmounted and all
/// of its files are closed. The marks in a group's `fdinfo` would show that too, but reading them can
/// deadlock in the kernel (journal/decisions/mount.md).
pub(crate) fn watch_unmount(directory: &Path) -> io::Result<OwnedFd> {
    let watch = inotify::init(inotify::CreateFlags::empty())?;
    // A root is never deleted, so the first event is `IN_UNMOUNT`.
    inotify::add_watch(&watch, directory, inotify::WatchFlags::DELETE_SELF)?;
    Ok(watch)
}

/// Starts a holder of `groups`, and replaces it whenever it exits. It must be called on a helper
/// thread, in whose descriptor table only the arguments lack `FD_CLOEXEC`.
pub(crate) fn start_holder(unmount_watch: OwnedFd, groups: Arc<[Fanotify]>) -> io::Result<()> {
    let mut holder = Ok(spawn_holder(&unmount_watch, &groups)?);
    let restart_holder = move || {
        loop {
            let status = holder.and_then(|mut process: Child| {
                // `wait` would close the pipe, which tells the holder that the mount has exited.
                let _pipe = process.stdin.take();
                process.wait()
            });
            tracing::warn!(?status, "restarting the fanotify holder");
            thread::sleep(RESTART_DELAY);
            holder = spawn_holder(&unmount_watch, &groups);
        }
    };
    thread::Builder::new().spawn(restart_holder).map(drop)
}

fn spawn_holder(unmount_watch: &OwnedFd, groups: &[Fanotify]) -> io::Result<Child> {
    Command::new("/proc/self/exe")
        .arg0("piecelog")
        .arg(GUARD_HOLDER_COMMAND)
        .arg(unmount_watch.as_raw_fd().to_string())
        .args(groups.iter().map(|group| group.as_raw_fd().to_string()))
        .current_dir("/")
        .process_group(0)
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
}

/// Waits for the end of standard input, and then denies all events of `groups`.
///
/// # Safety
///
/// Nothing else in the process may own the descriptors.
pub unsafe fn run_guard_holder(unmount_watch: RawFd, groups: &[RawFd]) -> io::Result<()> {
    SigSet::all().thread_block()?;
    // `killall piecelog` then spares the holder.
    rustix::thread::set_name(c"fanotify-holder")?;
    // SAFETY: The caller transfers the ownership.
    let adopt_descriptor = |descriptor| unsafe { OwnedFd::from_raw_fd(descriptor) };
    let groups = groups.iter().copied().map(adopt_descriptor).collect();
    let unmount_watch = adopt_descriptor(unmount_watch);
    io::copy(&mut io::stdin(), &mut io::sink())?;
    if !is_unmounted(&unmount_watch)? {
        // After a failure, the holder exits only once the mount is removed explicitly.
        let _ = leave_mount_namespace();
        deny_events(&unmount_watch, groups)?;
    }
    Ok(())
}

/// Moves this thread to an empty mount namespace. As the last member of its namespace, it would keep
/// the file system mounted, and so never exit.
fn leave_mount_namespace() -> io::Result<()> {
    let namespace = File::open("/proc/thread-self/ns/mnt")?;
    unshare(CloneFlags::CLONE_NEWNS)?;
    // Without `MS_PRIVATE`, the unmount would propagate to other namespaces.
    mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_PRIVATE, None::<&str>)
        .and_then(|()| umount2("/", MntFlags::MNT_DETACH))
        .or_else(|_| setns(namespace, CloneFlags::CLONE_NEWNS))?;
    Ok(())
}

/// Denies the events of `groups`, whose mount has exited, until `unmount_watch` is readable.
pub(crate) fn deny_events(unmount_watch: &OwnedFd, groups: Vec<OwnedFd>) -> io::Result<()> {
    // SAFETY: The mount has created each descriptor with `fanotify_init`.
    let convert_group = |descriptor| unsafe { Fanotify::from_owned_fd(descriptor) };
    let groups: Vec<_> = groups.into_iter().map(convert_group).collect();
    for group in &groups {
        rustix::io::ioctl_fionbio(group, true)?;
        // An event that the mount has received is known only by its descriptor in that process.
        for descriptor in 0..MAX_EVENT_DESCRIPTOR + MAX_UNCHECKED_EVENT_COUNT {
            let response = [descriptor.to_ne_bytes(), libc::FAN_DENY.to_ne_bytes()];
            let _ = rustix::io::write(group, response.as_flattened());
        }
    }
    let sources = groups.iter().map(AsFd::as_fd).chain([unmount_watch.as_fd()]);
    let mut sources: Vec<_> =
        sources.map(|source| PollFd::new(source, PollFlags::POLLIN)).collect();
    while !is_unmounted(unmount_watch)? {
        // An interruption only shortens the wait.
        let _ = poll(&mut sources, PollTimeout::NONE);
        for group in &groups {
            // If the kernel cannot open the file of an event, it denies the call by itself.
            let events = group.read_events().unwrap_or_default();
            for file in events.iter().filter_map(FanotifyEvent::fd) {
                let _ = group.write_response(FanotifyResponse::new(file, Response::FAN_DENY));
            }
        }
    }
    Ok(())
}

/// The event stays queued, because several processes may share the watch.
fn is_unmounted(unmount_watch: &OwnedFd) -> io::Result<bool> {
    Ok(rustix::io::ioctl_fionread(unmount_watch)? > 0)
}
