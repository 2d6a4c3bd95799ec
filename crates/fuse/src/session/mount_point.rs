//! The directory of the mount.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use rustix::mount::{UnmountFlags, unmount};

use crate::kernel_cache::mount_root::find_mount_directory;

/// Returns the absolute path of `directory`. Fails if a mount would hide any of its entries, which a
/// program may have meant to write to the store.
pub(crate) fn check_mount_point(directory: &Path) -> io::Result<PathBuf> {
    let first_entry = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotConnected => {
            return Err(io::Error::other(
                "the directory has a mount whose process has exited; remove that with `umount -l`",
            ));
        }
        entries => entries?.next().transpose()?,
    };
    if let Some(entry) = first_entry {
        return Err(io::Error::other(format!(
            "the directory is not empty, and the mount would hide {:?}; move its entries, or \
             choose another directory",
            entry.file_name()
        )));
    }
    directory.canonicalize()
}

/// Detaches the file system `device`, which was mounted on `directory`. After `umount -l`, that has no
/// mount or another one.
pub(crate) fn detach_mount(directory: &Path, device: u64) -> io::Result<()> {
    let Some(directory) = find_mount_directory(directory, device) else { return Ok(()) };
    match unmount(&directory, UnmountFlags::DETACH) {
        Err(rustix::io::Errno::PERM) => {
            let status = Command::new("fusermount3").arg("-uz").arg(directory).status()?;
            let error = || io::Error::other(format!("fusermount3 ended with {status}"));
            status.success().then_some(()).ok_or_else(error)
        }
        result => Ok(result?),
    }
}
