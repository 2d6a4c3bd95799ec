//! Reads around unreadable blocks, so that recovery handles a bad sector as corruption (I7).

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use piecelog_runtime::File;

use crate::ALIGNMENT_BYTES;

const BLOCK_BYTES: usize = ALIGNMENT_BYTES as usize;
/// A transient error must not make recovery discard an intact block.
const RETRY_COUNT: u32 = 2;
/// More unreadable blocks in one file indicate a failure of the device, whose data may be intact.
const MAX_UNREADABLE_BLOCK_COUNT: u32 = 256;

pub struct SalvagingFile {
    pub file: Arc<dyn File>,
    unreadable_block_count: AtomicU32,
}

impl SalvagingFile {
    pub fn new(file: Arc<dyn File>) -> Self {
        Self { file, unreadable_block_count: AtomicU32::new(0) }
    }

    pub fn has_unreadable_blocks(&self) -> bool {
        self.unreadable_block_count.load(Relaxed) > 0
    }

    /// Fails on a failed device, whose files must not all count as corrupt.
    pub async fn check_device(&self) -> io::Result<()> {
        if self.has_unreadable_blocks() {
            self.read_at(0, self.file.get_metadata().await?.length as usize).await?;
        }
        Ok(())
    }

    /// Like [`File::read_at`], but returns zeros for unreadable blocks. `offset` is aligned.
    pub async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        if let Ok(bytes) = self.file.read_at(offset, length).await {
            return Ok(bytes);
        }
        let remaining_bytes = self.file.get_metadata().await?.length.saturating_sub(offset);
        let mut buffer = vec![0; length.min(remaining_bytes as usize)];
        for (block, offset) in buffer.chunks_mut(BLOCK_BYTES).zip((offset..).step_by(BLOCK_BYTES)) {
            match read_with_retries(&*self.file, offset, block.len()).await {
                Ok(bytes) => block[..bytes.len()].copy_from_slice(&bytes),
                Err(error) => self.record_unreadable_block(&error)?,
            }
        }
        Ok(buffer.into())
    }

    fn record_unreadable_block(&self, cause: &io::Error) -> io::Result<()> {
        if self.unreadable_block_count.fetch_add(1, Relaxed) < MAX_UNREADABLE_BLOCK_COUNT {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "more than {MAX_UNREADABLE_BLOCK_COUNT} blocks of a file are unreadable: {cause}"
        )))
    }
}

/// Like [`File::read_at`], but fails only if the error persists.
pub async fn read_with_retries(file: &dyn File, offset: u64, length: usize) -> io::Result<Bytes> {
    for _ in 0..RETRY_COUNT {
        if let Ok(bytes) = file.read_at(offset, length).await {
            return Ok(bytes);
        }
    }
    file.read_at(offset, length).await
}
