//! Reads the kernel's attributes of a file without a request to its file system.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{AtFlags, Statx, StatxFlags, makedev, statx};

/// Returns the kernel's attributes of `path`, or of `base` if that is empty, without a `getattr`.
pub(crate) fn read_cached_status(base: impl AsFd, path: &Path) -> rustix::io::Result<Statx> {
    statx(base, path, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS)
}

pub(crate) fn find_device(base: impl AsFd, path: &Path) -> io::Result<u64> {
    Ok(get_device(&read_cached_status(base, path)?))
}

pub(crate) fn get_device(status: &Statx) -> u64 {
    makedev(status.stx_dev_major, status.stx_dev_minor)
}
