//! `fallocate`. Without it, glibc writes a zero into every block, over the data of other writers.

use std::time::Instant;

use bytes::Bytes;
use fuser::Errno;
use piecelog_client::{ErrorKind, File, TransactionMode, WriteRange};
use piecelog_proto::limits::MAX_FILE_BYTES;

use crate::error::{Result, convert_error};
use crate::files::Files;

impl Files {
    /// Extends `file` to at least `size`. It reserves no space, because no write reuses any.
    pub(crate) async fn extend_file(&self, file: &File, size: u64) -> Result<()> {
        if size > MAX_FILE_BYTES {
            return Err(Errno::EFBIG);
        }
        let deadline = Instant::now() + self.client.options().timeout;
        loop {
            match write_last_byte(file, size).await {
                Err(error)
                    if matches!(error.kind, ErrorKind::Conflict | ErrorKind::VersionExpired)
                        && Instant::now() < deadline => {}
                result => return result.map_err(convert_error),
            }
        }
    }
}

/// Ends a `file` below `size` with a zero. Fails with `Conflict` if another writer stores that byte first.
async fn write_last_byte(file: &File, size: u64) -> piecelog_client::Result<()> {
    let status = file.stat().await?;
    if status.size < size {
        let mode = TransactionMode::WriteIfUnchangedSince(status.version);
        file.write_ranges(mode, &[WriteRange::new(size - 1, Bytes::from_static(&[0]))?]).await?;
    }
    Ok(())
}
