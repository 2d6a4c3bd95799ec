//! The directory of the mount, which it finds again after a parent has been renamed.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use fuser::SessionUnmounter;
use nix::mount::{MntFlags, umount2};
use rustix::fs::{CWD, Mode, OFlags, open};

use crate::mount::find_device;
use crate::mount_root::find_mount_directory;

pub(crate) struct MountPoint {
    /// Leads through `_parent`. It is also valid in helper threads, which lack that descriptor.
    pub(crate) path: PathBuf,
    original_path: PathBuf,
    _parent: OwnedFd,
}

impl MountPoint {
    pub(crate) fn open(directory: &Path) -> io::Result<Self> {
        let original_path = directory.canonicalize()?;
        let (parent, name) = (original_path.parent().zip(original_path.file_name()))
            .ok_or_else(|| io::Error::other("the root directory cannot be the mount point"))?;
        let parent = open(parent, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let path = Path::new(&format!("/proc/self/fd/{}", parent.as_raw_fd())).join(name);
        Ok(Self { path, original_path, _parent: parent })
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
