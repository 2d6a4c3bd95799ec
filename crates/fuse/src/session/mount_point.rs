//! The directory of the mount, which it finds again after a parent has been renamed.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use fuser::SessionUnmounter;
use nix::mount::{MntFlags, umount2};
use rustix::fs::{CWD, Mode, OFlags, open};

use crate::caller::cached_status::find_device;
use crate::kernel_cache::mount_root::find_mount_directory;

pub(crate) struct MountPoint {
    /// Leads through `_parent`. It is also valid in helper threads, which lack that descriptor.
    pub(crate) path: PathBuf,
    original_path: PathBuf,
    /// The file system that the directory has without the mount.
    covered_device: u64,
    _parent: OwnedFd,
}

impl MountPoint {
    pub(crate) fn open(directory: &Path) -> io::Result<Self> {
        let original_path = directory.canonicalize()?;
        let (parent, name) = (original_path.parent().zip(original_path.file_name()))
            .ok_or_else(|| io::Error::other("the root directory cannot be the mount point"))?;
        let parent = open(parent, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let path = Path::new(&format!("/proc/self/fd/{}", parent.as_raw_fd())).join(name);
        let covered_device = find_device(CWD, &original_path)?;
        Ok(Self { path, original_path, covered_device, _parent: parent })
    }

    /// Returns the root of the new mount and its device. Unlike a path, the descriptor cannot
    /// lead to another file system after an unmount or a move.
    pub(crate) fn open_root(&self) -> io::Result<(OwnedFd, u64)> {
        let root = open(&self.original_path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let device = find_device(&root, Path::new(""))?;
        if device == self.covered_device {
            return Err(io::Error::other("the mount was removed or moved during its start"));
        }
        Ok((root, device))
    }

    /// Removes the mount of `device`. After `umount -l`, the directory has none, or that of a successor.
    pub(crate) fn unmount(&self, device: u64, mut unmounter: SessionUnmounter) -> io::Result<()> {
        if find_device(CWD, &self.original_path).is_ok_and(|other| other == device) {
            unmounter.unmount()?;
        } else if let Some(directory) = find_mount_directory(&self.path, device) {
            umount2(&directory, MntFlags::MNT_DETACH)?;
        }
        Ok(())
    }
}
