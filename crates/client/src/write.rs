//! Writes: each packs its data into pieces, uploads them, and commits one record. A small
//! write sends its data with the commit instead.

mod builder;
mod inline;
mod packer;
mod range;
mod staged;
mod transaction;
mod upload;

use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::limits::MAX_FILE_BYTES;
use piecelog_proto::log::{
    Change, Commit, CommitRequest, CommitResult, LeaseHandle, RequestHeader,
};
use piecelog_proto::{ErrorKind, GroupId, Result, Version, format_error};
use tokio::time::Instant;

use crate::lease::{Lease, LeaseError};
use crate::locks::SavedChange;
use crate::{CommitId, File};

pub(crate) use builder::{RecordBuilder, RecordPieces};
pub use range::{WriteData, WriteRange, count_rows};
pub use staged::StagedData;
pub use transaction::{Transaction, TransactionMode};
pub(crate) use upload::rewrites::check_rewrite;

/// How many leases may end during one write before it fails.
const MAX_LEASE_REPLACEMENT_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AppendResult {
    pub version: Version,
    pub offset: u64,
}

impl From<CommitResult> for AppendResult {
    fn from(result: CommitResult) -> Self {
        Self { version: result.version, offset: result.previous_size }
    }
}

impl File {
    /// Writes `data` at `offset` as one durable version.
    pub async fn write(&self, offset: u64, data: Bytes) -> Result<Version> {
        self.overwrite_ranges(&[WriteRange::new(offset, data)?]).await
    }

    /// Writes each `(offset, data)` as one version. A later range wins an overlap.
    pub async fn writev(&self, ranges: Vec<(u64, Bytes)>) -> Result<Version> {
        self.overwrite_ranges(&WriteRange::from_pairs(ranges)?).await
    }

    /// Writes `data` in rows of `length` bytes, of which row `i` goes to `offset + i * stride`.
    pub async fn write_strided(
        &self,
        offset: u64,
        length: u64,
        stride: u64,
        data: Bytes,
    ) -> Result<Version> {
        self.overwrite_ranges(&[WriteRange::new_strided(offset, length, stride, data)?]).await
    }

    /// Writes `data` at the end of the file. The commit assigns the offset.
    pub async fn append(&self, data: Bytes) -> Result<AppendResult> {
        Ok(self.write_ranges(TransactionMode::Append, &[WriteRange::new(0, data)?]).await?.into())
    }

    /// Shrinks the file, or extends it with a hole.
    pub async fn truncate(&self, size: u64) -> Result<Version> {
        validate_size(size)?;
        Ok(self.commit_change(Change::Truncate { size }).await?.version)
    }

    /// Writes `ranges` as one version. It is the general form of the other writes.
    pub async fn write_ranges(
        &self,
        mode: TransactionMode,
        ranges: &[WriteRange<'_>],
    ) -> Result<CommitResult> {
        let mut replacement_count = 0;
        loop {
            let mut transaction = self.begin_transaction(mode);
            transaction.write_ranges(ranges).await?;
            match transaction.try_commit().await {
                Err(LeaseError::Ended) if replacement_count < MAX_LEASE_REPLACEMENT_COUNT => {
                    replacement_count += 1;
                }
                result => return Ok(result?),
            }
        }
    }

    /// Starts a write that streams any amount of data and becomes one version.
    pub fn begin_transaction(&self, mode: TransactionMode) -> Transaction {
        Transaction::new(self.clone(), mode)
    }

    /// Uploads `data` and never commits it, like a writer that fails before its commit.
    pub async fn upload_orphan(&self, data: Bytes) -> Result<()> {
        self.stage_data(data).await.map(drop)
    }

    /// Commits a change that refers to no new piece.
    pub(crate) async fn commit_change(&self, change: Change) -> Result<CommitResult> {
        let deadline = self.session.compute_deadline();
        let result = loop {
            let lease = self.acquire_lease(deadline).await?;
            let result = self.send_commit(&lease, change.clone(), deadline).await;
            if !lease.needs_repetition(&result, deadline) {
                break result?;
            }
        };
        self.session.observe_version(self.key, result.version);
        Ok(result)
    }

    async fn overwrite_ranges(&self, ranges: &[WriteRange<'_>]) -> Result<Version> {
        Ok(self.write_ranges(TransactionMode::Write, ranges).await?.version)
    }

    /// Commits `change`, whose pieces belong to `lease`.
    async fn send_commit(
        &self,
        lease: &Arc<Lease>,
        change: Change,
        deadline: Instant,
    ) -> Result<CommitResult, LeaseError> {
        // Only a commit that requires locks can be declined, so no other copies its change.
        while !self.required_locks.is_empty() {
            let leases = self.list_other_leases(lease).await?;
            let build_request = self.prepare_request(change.clone(), None, leases);
            // The box keeps this rare request out of the future of every write.
            match Box::pin(self.send_under_locks(lease, deadline, build_request)).await? {
                Some(result) => return Ok(result),
                None => self.required_locks.prepare_repetition(deadline).await?,
            }
        }
        let build_request = self.prepare_request(change, None, Vec::new());
        let (result, _) = lease.send_request(deadline, build_request).await?;
        result.ok_or_else(|| format_error!(Unavailable, "the log group declined the commit").into())
    }

    /// Sends a commit that the release of the required locks cannot overtake.
    async fn send_under_locks(
        &self,
        lease: &Arc<Lease>,
        deadline: Instant,
        build_request: impl FnOnce(RequestHeader) -> CommitRequest,
    ) -> Result<Option<CommitResult>, LeaseError> {
        let mut sent_change = None;
        let record_request = |header: RequestHeader| {
            let (lease, session, sequence) = (lease.clone(), self.session.clone(), header.sequence);
            let saved = SavedChange::Commit { group: lease.group, lease: lease.get_handle() };
            sent_change = self.required_locks.record_change(saved, move || {
                let (lease, deadline) = (lease.clone(), session.compute_deadline());
                async move { lease.settle_sequence(sequence, deadline).await }
            });
            build_request(header)
        };
        let result = lease.send_request(deadline, record_request).await;
        if !matches!(&result, Err(LeaseError::Failed(error)) if error.kind == ErrorKind::OutcomeUnknown)
            && let Some(change) = sent_change
        {
            change.record_answer();
        }
        Ok(result?.0)
    }

    /// Returns the leases of the required locks. A commit itself proves that its `lease` is active.
    async fn list_other_leases(&self, lease: &Lease) -> Result<Vec<(GroupId, LeaseHandle)>> {
        if self.required_locks.is_empty() {
            return Ok(Vec::new());
        }
        let mut leases = self.required_locks.list_leases().await?;
        leases.retain(|&other| other != (lease.group, lease.get_handle()));
        Ok(leases)
    }

    fn prepare_request(
        &self,
        change: Change,
        inline_data: Option<Bytes>,
        leases: Vec<(GroupId, LeaseHandle)>,
    ) -> impl FnOnce(RequestHeader) -> CommitRequest {
        |header| CommitRequest { commit: self.build_commit(header, change), inline_data, leases }
    }

    fn build_commit(&self, header: RequestHeader, change: Change) -> Commit {
        if let Some(observer) = &self.commit_observer {
            observer(CommitId { lease: header.lease, sequence: header.sequence });
        }
        Commit { header, file: self.key, fence_count: self.fence_count(), change }
    }
}

fn validate_size(size: u64) -> Result<()> {
    if size > MAX_FILE_BYTES {
        return Err(format_error!(
            InvalidArgument,
            "size {size} exceeds the maximum file size {MAX_FILE_BYTES}"
        ));
    }
    Ok(())
}
