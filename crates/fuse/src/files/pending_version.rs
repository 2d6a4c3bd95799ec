//! Collects the parts of one call, which become one version.

use bytes::Bytes;
use piecelog_client::{File, Transaction, TransactionMode};
use piecelog_proto::log::CommitResult;

use crate::error::{Result, convert_attempt_error};

/// A transaction that takes parts at the offsets that the kernel chose. It is one attempt of
/// `repeat_attempts`.
pub(crate) struct PendingVersion {
    transaction: Transaction,
    mode: TransactionMode,
    /// The end of the written data. In `Append` mode it is relative to the end of the file.
    end: u64,
}

impl PendingVersion {
    pub(crate) fn new(file: &File, mode: TransactionMode) -> Self {
        Self { transaction: file.begin_transaction(mode), mode, end: 0 }
    }

    pub(crate) async fn add_part(&mut self, offset: u64, data: Bytes) -> Result<()> {
        let offset = if self.mode == TransactionMode::Append { self.end } else { offset };
        self.end = self.end.max(offset + data.len() as u64);
        self.transaction.write(offset, data).await.map_err(convert_attempt_error)
    }

    pub(crate) async fn commit(self) -> Result<CommitResult> {
        self.transaction.commit().await.map_err(convert_attempt_error)
    }
}
