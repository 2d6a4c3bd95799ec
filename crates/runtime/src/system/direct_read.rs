//! Reads a large uncached range with `O_DIRECT`, unless it has been read before.
//!
//! Linux caches an exact range in single pages, and a disk transfers into those more slowly than into
//! contiguous memory (`journal/read-path.md`). A single scan also evicts nothing this way.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::{pread, retry_on_intr};

use super::direct_io::{BLOCK_BYTES, allocate_aligned_buffer, reopen_direct};
use super::file_read::{DiskReadLimit, acquire_permit, run_read};

const MIN_READ_BYTES: u64 = 256 << 10;

/// Performs the direct reads of one open file.
#[derive(Default)]
pub(super) struct DirectReader {
    /// The offsets of the earlier direct reads, in units of [`MIN_READ_BYTES`].
    read_offsets: Mutex<BTreeSet<u64>>,
}

impl DirectReader {
    /// Returns `None` if the range needs a buffered read, which is also the case after any error.
    pub(super) async fn try_read(
        &self,
        file: &Arc<fs::File>,
        limit: Option<&DiskReadLimit>,
        offset: u64,
        length: usize,
    ) -> Option<Bytes> {
        if (length as u64) < MIN_READ_BYTES
            || !self.read_offsets.lock().insert(offset / MIN_READ_BYTES)
        {
            return None;
        }
        let _permit = acquire_permit(limit, &[(offset, length)]).await;
        let padding_bytes = offset as usize % BLOCK_BYTES;
        let aligned_length = (padding_bytes + length).next_multiple_of(BLOCK_BYTES);
        let (file, mut buffer) = (file.clone(), allocate_aligned_buffer(aligned_length));
        let start = buffer.len() + padding_bytes;
        let read_blocks = move || -> io::Result<Bytes> {
            let file = reopen_direct(&file)?;
            let blocks = &mut buffer.spare_capacity_mut()[..aligned_length];
            let position = offset - padding_bytes as u64;
            let byte_count = retry_on_intr(|| Ok(pread(&file, &mut *blocks, position)?.0.len()))?;
            // SAFETY: `pread` has initialized `byte_count` bytes of the spare capacity.
            unsafe { buffer.set_len(buffer.len() + byte_count) };
            Ok(buffer.into())
        };
        let buffer = run_read(read_blocks).await.ok()?;
        (buffer.len() >= start + length).then(|| buffer.slice(start..start + length))
    }
}
