//! A write that streams any amount of data and becomes one version.

use bytes::Bytes;
use piecelog_proto::log::{Change, CommitResult};
use piecelog_proto::record::Record;
use piecelog_proto::{Error, Result, Version, format_error};
use tokio::time::Instant;

use super::{RecordBuilder, WriteRange, validate_size};
use crate::File;
use crate::lease::LeaseError;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TransactionMode {
    #[default]
    Write,
    /// Fails with `Conflict` if a later version than this one touched any of the written bytes.
    WriteIfUnchangedSince(Version),
    /// Offsets are relative to the end of the file at the time of the commit.
    Append,
    /// Discards the previous content. Bytes that are not written become holes.
    Replace,
}

impl TransactionMode {
    fn build_change(self, record: Record, size: u64) -> Change {
        match self {
            Self::Write => Change::Write { record, if_unchanged_since: None },
            Self::WriteIfUnchangedSince(version) => {
                Change::Write { record, if_unchanged_since: Some(version) }
            }
            Self::Append => Change::Append { record },
            Self::Replace => Change::Replace { record, size },
        }
    }
}

/// Uploads data as it is written. None of it is visible before [`Transaction::commit`], and
/// dropping the transaction aborts it.
pub struct Transaction {
    builder: RecordBuilder,
    mode: TransactionMode,
    /// The size of the file in `Replace` mode.
    size: u64,
    state: State,
}

/// A transaction that lacks part of a write must never commit.
enum State {
    Open,
    /// A write is running, or its future was dropped.
    Writing,
    Failed(Error),
}

impl Transaction {
    pub(super) fn new(file: File, mode: TransactionMode) -> Self {
        Self { builder: RecordBuilder::new(file), mode, size: 0, state: State::Open }
    }

    /// Adds a range. It waits only if `max_concurrent_uploads` pieces are being uploaded.
    pub async fn write(&mut self, offset: u64, data: Bytes) -> Result<()> {
        self.write_ranges(&[WriteRange::new(offset, data)?]).await
    }

    pub async fn writev(&mut self, ranges: Vec<(u64, Bytes)>) -> Result<()> {
        self.write_ranges(&WriteRange::from_pairs(ranges)?).await
    }

    pub async fn write_strided(
        &mut self,
        offset: u64,
        length: u64,
        stride: u64,
        data: Bytes,
    ) -> Result<()> {
        self.write_ranges(&[WriteRange::new_strided(offset, length, stride, data)?]).await
    }

    /// Adds `ranges`. After an error, or if the future is dropped, every later call fails.
    pub async fn write_ranges(&mut self, ranges: &[WriteRange<'_>]) -> Result<()> {
        self.check_open()?;
        self.state = State::Writing;
        for range in ranges.iter().filter(|range| !range.data.is_empty()) {
            self.size = self.size.max(range.rows.get_bounds().end);
            let result = self.builder.add_range(range).await;
            result.inspect_err(|error| self.state = State::Failed(error.clone()))?;
        }
        self.state = State::Open;
        Ok(())
    }

    /// In `Replace` mode, ends the file with a hole if its data ends before `size`.
    pub fn extend_size(&mut self, size: u64) -> Result<()> {
        validate_size(size)?;
        self.size = self.size.max(size);
        Ok(())
    }

    /// Makes the transaction commit to `file`, which must be in the same log group.
    pub fn set_file(&mut self, file: File) -> Result<()> {
        let (group, expected_group) = (file.key.group, self.builder.file.key.group);
        if group != expected_group {
            return Err(format_error!(
                InvalidArgument,
                "file is in log group {group}, but the transaction is in {expected_group}"
            ));
        }
        self.builder.file = file;
        Ok(())
    }

    /// Selects the lease of the commit now. If it ends first, the commit fails with `Unavailable`.
    pub async fn acquire_lease(&mut self) -> Result<()> {
        let deadline = self.builder.file.session.compute_deadline();
        self.builder.acquire_lease(deadline).await.map(drop)
    }

    /// Waits until all data is durable, and makes it the next version.
    pub async fn commit(self) -> Result<CommitResult> {
        Ok(self.try_commit().await?)
    }

    /// Discards the data. The cluster reclaims the pieces that were uploaded.
    pub fn abort(self) {}

    pub(super) async fn try_commit(mut self) -> Result<CommitResult, LeaseError> {
        self.check_open()?;
        let file = self.builder.file.clone();
        let deadline = file.session.compute_deadline();
        let mut result = None;
        if let Some((record, data)) = self.builder.build_inline_record() {
            let lease = self.builder.acquire_lease(deadline).await?;
            let change = self.mode.build_change(record, self.size);
            result = file.try_commit_inline(&lease, change, data, deadline).await?;
        }
        let result = match result {
            Some(result) => result,
            None => Box::pin(self.upload_and_commit(&file, deadline)).await?,
        };
        file.session.observe_version(file.key, result.version);
        Ok(result)
    }

    async fn upload_and_commit(
        self,
        file: &File,
        deadline: Instant,
    ) -> Result<CommitResult, LeaseError> {
        let (record, pieces) = self.builder.finish_record(deadline).await?;
        let change = self.mode.build_change(record, self.size);
        file.send_commit(&pieces.lease, change, deadline).await
    }

    fn check_open(&self) -> Result<()> {
        match &self.state {
            State::Open => Ok(()),
            State::Writing => Err(format_error!(
                InvalidArgument,
                "the transaction is aborted, because one of its writes was interrupted"
            )),
            State::Failed(error) => Err(error.clone()),
        }
    }
}
