//! The commits that create a version in one command.

use piecelog_proto::log::{Change, Commit, CommitResult};
use piecelog_proto::publication::ChangeKind;
use piecelog_proto::record::Record;
use piecelog_proto::{ByteRange, LeaseId, Result, Version, format_error};

use super::File;
use crate::context::{Budget, Context};
use crate::index::{ConflictResult, CopySource, PendingCopy, PlacedRecord, PruningScope};

/// The budget of a commit. It leaves larger work to `AdvanceClock`, which keeps bursts short.
const COMMIT_BUDGET: usize = 160;
/// After this long a backlog, commits also do more work than they add, so that analysis and pruning
/// keep up with any commit rate.
const MAX_BACKLOG_MS: u64 = 1000;

impl File {
    /// Creates the next version. A failure leaves the file unchanged, and so does `None`, which
    /// means that checking the condition exceeds the budget of one command.
    pub fn apply_commit(
        &mut self,
        commit: &Commit,
        context: &mut Context,
    ) -> Result<Option<CommitResult>> {
        self.require_writable()?;
        self.check_fence(commit.fence_count)?;
        let (lease, version) = (commit.header.lease.id, self.versions.get_next());
        let previous_size = self.versions.get_latest_info().size;
        let (kind, min_size, record) = match &commit.change {
            Change::Write { record, if_unchanged_since } => {
                let record = self.place_record(record, lease, 0, context)?;
                if let Some(since) = *if_unchanged_since
                    && !self.check_unchanged(
                        record,
                        since,
                        context.get_command_budget(),
                        context,
                    )?
                {
                    return Ok(None);
                }
                (ChangeKind::Write, previous_size, Some(record))
            }
            Change::Append { record } => (
                ChangeKind::Append,
                0,
                Some(self.place_record(record, lease, previous_size, context)?),
            ),
            Change::Truncate { size } => {
                ByteRange::from_offset(0, *size)?;
                if context.has_feature_level(3) {
                    self.index.truncate_last_block(*size, previous_size, version, context);
                }
                self.index.begin_truncation(*size, previous_size, version, context);
                self.advance_copies(context);
                (ChangeKind::Truncate, *size, None)
            }
            Change::Replace { record, size } => {
                ByteRange::from_offset(0, *size)?;
                let record = self.place_record(record, lease, 0, context)?;
                if !record.needs_pending_copy {
                    self.index.begin_truncation(0, previous_size, version, context);
                    self.advance_copies(context);
                }
                (ChangeKind::Replace, *size, Some(record))
            }
            Change::Restore { selector, fence } => {
                let source = self.select_version(selector)?;
                let reserved_bytes = self.index.estimate_restore_bytes(source.version, context);
                context.check_index_space(reserved_bytes)?;
                self.versions.acquire_hold(source.version)?;
                let mut copy = PendingCopy::new(CopySource::Restore(source.version), version);
                copy.reserve_bytes(reserved_bytes, context);
                self.index.begin_copy(copy, source.size, context);
                self.advance_copies(context);
                if *fence {
                    self.raise_fence(1, context);
                }
                (ChangeKind::Restore, source.size, None)
            }
        };
        if let Some(record) = record {
            context.budget =
                self.compute_commit_budget(|| record.estimate_deferred_work(), context);
            if record.needs_pending_copy {
                let mut copy = PendingCopy::new(get_record_source(kind), version);
                self.index.extend_copy(&mut copy, record, context);
                self.index.begin_record(copy, context);
                self.advance_copies(context);
            } else {
                self.index.insert_record(record, version, context);
            }
        }
        let (end, written_bytes) =
            record.map_or((0, 0), |record| (record.end, record.written_bytes));
        self.versions.push_version(kind, min_size.max(end), written_bytes, context);
        assert_eq!(self.versions.get_latest(), version, "I2: a commit must create one version");
        let scope =
            if context.has_feature_level(1) { PruningScope::DueBlocks } else { PruningScope::All };
        self.index.prune_blocks(scope, &self.versions, context);
        Ok(Some(CommitResult { version, previous_size, fence_count: self.fence_count }))
    }

    fn place_record<'a>(
        &self,
        record: &'a Record,
        lease: LeaseId,
        base_offset: u64,
        context: &Context,
    ) -> Result<PlacedRecord<'a>> {
        context.check_index_space(0)?;
        let mut record = PlacedRecord::new(record, lease, base_offset, context)?;
        record.needs_pending_copy = self.index.needs_pending_copy(record, context);
        if record.needs_pending_copy {
            context.check_index_space(self.index.estimate_entry_bytes(record.iter_entries()))?;
        }
        Ok(record)
    }

    pub fn compute_commit_budget(
        &self,
        estimate_deferred_work: impl FnOnce() -> usize,
        context: &Context,
    ) -> Budget {
        let now_ms = context.clock.now_ms;
        if self.backlog_start_ms.is_none_or(|start_ms| now_ms - start_ms < MAX_BACKLOG_MS) {
            return Budget(COMMIT_BUDGET);
        }
        Budget(COMMIT_BUDGET + estimate_deferred_work().min(context.get_command_budget().0))
    }

    /// Fails if a version after `since` wrote bytes of `record`. Returns false if `budget` does not
    /// suffice to tell.
    pub(super) fn check_unchanged(
        &self,
        record: PlacedRecord,
        since: Version,
        budget: Budget,
        context: &Context,
    ) -> Result<bool> {
        self.versions.get_info(since)?;
        match self.index.find_conflict(record, since, &self.versions, budget, context) {
            ConflictResult::Unchanged => Ok(true),
            ConflictResult::Undecided => Ok(false),
            ConflictResult::Changed(ByteRange { start, end }) => Err(format_error!(
                Conflict,
                "bytes {start}..{end} were written after if_unchanged_since version {since}"
            )),
        }
    }
}

pub(super) fn get_record_source(kind: ChangeKind) -> CopySource {
    if kind == ChangeKind::Replace { CopySource::Zeros } else { CopySource::Previous }
}
