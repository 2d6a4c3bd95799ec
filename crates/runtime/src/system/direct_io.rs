//! The file handles and buffers of `O_DIRECT` reads and writes.

use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::{fs, io};

use rustix::fs::OFlags;

/// The alignment of offsets, lengths and memory.
pub(super) const BLOCK_BYTES: usize = 4096;

/// Opens `file` again with `O_DIRECT`.
pub(super) fn reopen_direct(file: &fs::File) -> io::Result<fs::File> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let flags = OFlags::DIRECT.bits() as i32;
    fs::OpenOptions::new().read(true).write(true).custom_flags(flags).open(path)
}

/// Returns a buffer that holds padding, after which `length` aligned bytes fit.
pub(super) fn allocate_aligned_buffer(length: usize) -> Vec<u8> {
    let mut buffer = Vec::<u8>::with_capacity(length + BLOCK_BYTES);
    buffer.resize(buffer.as_ptr().align_offset(BLOCK_BYTES), 0);
    buffer
}
