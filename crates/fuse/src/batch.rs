//! Collects writes that become one version: the parts of one call, or the calls of a batch.

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use parking_lot::Mutex;
use piecelog_client::{ByteRange, File, Transaction, TransactionMode};
use piecelog_proto::LeaseId;
use piecelog_proto::limits::MAX_RUNS_PER_VERSION;
use piecelog_proto::log::CommitResult;
use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use crate::change_checks::ProcessLocks;
use crate::error::{Result, convert_error};
use crate::thread_status::find_process_id;

/// A batch is committed early at this many requests, each of which adds at most two runs.
const MAX_BATCH_PART_COUNT: usize = MAX_RUNS_PER_VERSION / 4;

/// A transaction that takes parts at the offsets that the kernel chose.
pub(crate) struct PendingVersion {
    transaction: Transaction,
    mode: TransactionMode,
    /// The end of the written data. In `Append` mode it is relative to the end of the file.
    end: u64,
    part_count: usize,
    /// The lease to which the commit is bound.
    lease_id: Option<LeaseId>,
}

impl PendingVersion {
    pub(crate) fn new(file: &File, mode: TransactionMode) -> Self {
        let (transaction, lease_id) = (file.begin_transaction(mode), file.get_bound_lease_id());
        Self { transaction, mode, end: 0, part_count: 0, lease_id }
    }

    pub(crate) async fn add_part(&mut self, offset: u64, data: Bytes) -> Result<()> {
        let offset = if self.mode == TransactionMode::Append { self.end } else { offset };
        self.end = self.end.max(offset + data.len() as u64);
        self.part_count += 1;
        self.transaction.write(offset, data).await.map_err(convert_error)
    }

    pub(crate) async fn commit(self) -> Result<CommitResult> {
        self.transaction.commit().await.map_err(convert_error)
    }
}

/// The process of each thread that has added a call to a batch, until the end of its commit.
#[derive(Clone, Default)]
pub(crate) struct BatchProcesses(Arc<Mutex<FxHashMap<u32, Option<u32>>>>);

impl BatchProcesses {
    pub(crate) fn has_process(&self, process_id: Option<u32>) -> bool {
        self.0.lock().values().any(|&id| id == process_id)
    }
}

/// The writes of one descriptor that have returned but are not committed yet.
#[derive(Default)]
pub(crate) struct Batch {
    version: Option<PendingVersion>,
    ranges: RangeSet<u64>,
    /// The locks on other files under which the writes were made.
    locks: ProcessLocks,
    processes: BatchProcesses,
    /// Once writes that returned have been lost, every later write, fsync and close fails.
    failure: Option<Errno>,
}

impl Batch {
    pub(crate) fn new(processes: BatchProcesses) -> Self {
        Self { processes, ..Self::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.version.is_none()
    }

    /// Adds all parts of one call of `thread_id`, which `locks` protect.
    pub(crate) async fn add_call(
        &mut self,
        thread_id: u32,
        file: &File,
        mode: TransactionMode,
        parts: Vec<(u64, Bytes)>,
        locks: ProcessLocks,
    ) -> Result<()> {
        let has_room = |version: &PendingVersion| {
            version.mode == mode
                && version.part_count < MAX_BATCH_PART_COUNT
                && file.get_bound_lease_id().is_none_or(|id| version.lease_id == Some(id))
        };
        if !self.version.as_ref().is_some_and(has_room) {
            self.commit().await?;
        }
        self.processes.0.lock().entry(thread_id).or_insert_with(|| find_process_id(thread_id));
        self.locks.merge_locks(locks);
        let version = self.version.get_or_insert_with(|| PendingVersion::new(file, mode));
        for (offset, data) in parts {
            self.ranges.insert(offset..offset + data.len() as u64);
            version.add_part(offset, data).await?;
        }
        Ok(())
    }

    pub(crate) async fn commit(&mut self) -> Result<()> {
        if let Some(mut version) = self.version.take() {
            self.ranges.clear();
            // This remains if the commit is cancelled.
            self.failure = Some(Errno::EIO);
            let locks = mem::take(&mut self.locks);
            version.transaction.require_leases(locks.iter_files());
            self.failure = locks.run_change(version.commit()).await.err();
        }
        self.processes.0.lock().clear();
        self.failure.map_or(Ok(()), Err)
    }

    /// Commits the batch if it could change the result of another descriptor's write to `range`.
    pub(crate) async fn commit_before(&mut self, mode: TransactionMode, range: ByteRange) {
        let is_overwritten =
            mode == TransactionMode::Write && self.ranges.overlaps(&(range.start..range.end));
        if is_overwritten || self.version.as_ref().is_some_and(|version| version.mode != mode) {
            // Its own descriptor reports a failure.
            let _ = self.commit().await;
        }
    }

    /// Commits the batch if it writes to `range` at fixed offsets.
    pub(crate) async fn commit_overlap(&mut self, range: ByteRange) {
        if self.version.as_ref().is_some_and(|version| version.mode == TransactionMode::Write) {
            self.commit_before(TransactionMode::Write, range).await;
        }
    }

    /// Returns the size that a file of `size` bytes has after the commit.
    pub(crate) fn predict_size(&self, size: u64) -> u64 {
        match &self.version {
            Some(version) if version.mode == TransactionMode::Append => size + version.end,
            Some(version) => size.max(version.end),
            None => size,
        }
    }
}
