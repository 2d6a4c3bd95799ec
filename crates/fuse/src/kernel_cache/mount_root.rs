//! The root directory through which the mount reaches its own nodes.
//!
//! A lookup through the mount point makes `umount` fail with `EBUSY`, and is impossible after
//! `umount -l`. The mount therefore uses a detached bind mount of itself. That keeps the file system
//! alive, so it exists only while files are open or have marks.

use std::ffi::OsStr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::CWD;
use rustix::mount::{OpenTreeFlags, open_tree};

use crate::caller::cached_status::find_device;
use crate::caller::mount_tables::list_mounts;

/// The name is not UTF-8, so no file has it.
const RESERVED_NAME: &[u8] = b"\xff";

/// A helper thread lacks the descriptor, so it may use the path but must not drop this value.
pub(crate) enum MountRoot {
    BindMount(OwnedFd),
    /// A bind mount needs `CAP_SYS_ADMIN`.
    MountPoint {
        directory: PathBuf,
        device: u64,
    },
}

impl MountRoot {
    /// Sends no request to the file system `device` on `directory`.
    pub(crate) fn open(directory: &Path, device: u64) -> Self {
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        find_mount_directory(directory, device)
            .and_then(|directory| open_tree(CWD, directory, flags).ok())
            .filter(|root| find_device(root, Path::new("")).is_ok_and(|other| other == device))
            .map_or_else(
                || Self::MountPoint { directory: directory.to_owned(), device },
                Self::BindMount,
            )
    }

    /// Returns the path that `attribute_lookups` resolves to a node. It is valid while `self` exists.
    /// Without a bind mount, there is none after `umount -l`.
    pub(crate) fn build_reserved_path(&self) -> Option<PathBuf> {
        let directory = match self {
            Self::BindMount(root) => PathBuf::from(format!("/proc/self/fd/{}", root.as_raw_fd())),
            Self::MountPoint { directory, device } => find_mount_directory(directory, *device)?,
        };
        Some(directory.join(OsStr::from_bytes(RESERVED_NAME)))
    }
}

/// Returns a path of the root of the file system `device`. That is `directory` until `mount --move`.
pub(crate) fn find_mount_directory(directory: &Path, device: u64) -> Option<PathBuf> {
    let has_mount = |path: &PathBuf| find_device(CWD, path).is_ok_and(|other| other == device);
    Some(directory.to_owned()).filter(has_mount).or_else(|| {
        let mounts = list_mounts(Path::new("/proc/self")).into_iter();
        let mounts = mounts.filter(|mount| mount.device == device && mount.root == Path::new("/"));
        mounts.map(|mount| mount.mount_point).find(has_mount)
    })
}
