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

use crate::mount::find_device;

/// It is not UTF-8, so no file has it.
const RESERVED_NAME: &[u8] = b"\xff";

/// A helper thread lacks the descriptor, so it may use the path but must not drop this value.
pub(crate) enum MountRoot {
    BindMount(OwnedFd),
    /// A bind mount needs `CAP_SYS_ADMIN`.
    MountPoint(PathBuf),
}

impl MountRoot {
    /// Sends no request to the file system `device` on `directory`.
    pub(crate) fn open(directory: &Path, device: u64) -> Self {
        open_tree(CWD, directory, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)
            .ok()
            .filter(|root| find_device(root, Path::new("")).is_ok_and(|other| other == device))
            .map_or_else(|| Self::MountPoint(directory.to_owned()), Self::BindMount)
    }

    /// Returns the path that `attribute_lookups` resolves to a node. It is valid while `self` exists.
    pub(crate) fn build_reserved_path(&self) -> PathBuf {
        let directory = match self {
            Self::BindMount(root) => &PathBuf::from(format!("/proc/self/fd/{}", root.as_raw_fd())),
            Self::MountPoint(directory) => directory,
        };
        directory.join(OsStr::from_bytes(RESERVED_NAME))
    }
}
