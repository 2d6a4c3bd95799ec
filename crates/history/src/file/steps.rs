//! Commits that are too expensive for one command.
//!
//! The leader checks the condition and sorts the record by block, on a clone of the file and without
//! the state lock. It then logs the record in parts, and a last step creates the version.

use piecelog_proto::codec::compact;
use piecelog_proto::log::{Change, Commit, CommitResult, RequestHeader};
use piecelog_proto::publication::ChangeKind;
use piecelog_proto::record::{Record, Run};
use piecelog_proto::{ByteRange, Error, FileKey, Result, Version, format_error};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::File;
use super::commits::get_record_source;
use crate::Output;
use crate::context::{Budget, Context};
use crate::index::PlacedRecord;
use crate::pieces::SequenceKey;

/// One command of a commit. The steps of two commits to one file must not interleave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitStep {
    pub(crate) header: RequestHeader,
    pub(crate) file: FileKey,
    pub(crate) action: StepAction,
}

impl CommitStep {
    /// Returns `None` unless the step creates the version.
    pub(crate) fn find_fence_count(&self) -> Option<u64> {
        if let StepAction::Finish(new) = &self.action { Some(new.fence_count) } else { None }
    }

    /// Returns the least size that the file has after the step, if that creates the version.
    pub(crate) fn find_end(&self) -> Option<u64> {
        if let StepAction::Finish(new) = &self.action { Some(new.end) } else { None }
    }

    pub(crate) fn finishes_append(&self) -> bool {
        matches!(&self.action, StepAction::Finish(new) if new.kind == ChangeKind::Append)
    }

    /// Returns the step that makes `error` the result of `commit`.
    pub(crate) fn from_failure(Commit { header, file, .. }: Commit, error: Error) -> Self {
        Self { header, file, action: StepAction::Fail(error) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StepAction {
    /// The runs of `part` have file offsets, and follow those of the earlier parts in block order.
    Stage {
        is_first: bool,
        #[serde(with = "compact")]
        part: Record,
    },
    Finish(NewVersion),
    Fail(Error),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NewVersion {
    fence_count: u64,
    /// The latest version when the leader checked a condition or placed an append.
    expected_latest: Option<Version>,
    kind: ChangeKind,
    /// The end of the record, or the size that a replacement states if that is more.
    end: u64,
    written_bytes: u64,
}

impl File {
    /// Returns the steps of `commit`.
    pub fn plan_steps(&self, mut commit: Commit, context: &Context) -> Vec<CommitStep> {
        let actions = match self.plan_actions(&commit, context) {
            Ok(actions) => actions,
            Err(error) => return vec![CommitStep::from_failure(commit, error)],
        };
        let steps = actions.into_iter().map(|action| {
            let settled = std::mem::take(&mut commit.header.settled);
            CommitStep {
                header: RequestHeader { settled, ..commit.header },
                file: commit.file,
                action,
            }
        });
        steps.collect()
    }

    fn plan_actions(&self, commit: &Commit, context: &Context) -> Result<Vec<StepAction>> {
        let previous_size = self.versions.get_latest_info().size;
        let (kind, record, base_offset, min_end, since) = match &commit.change {
            Change::Write { record, if_unchanged_since } => {
                (ChangeKind::Write, record, 0, 0, *if_unchanged_since)
            }
            Change::Append { record } => (ChangeKind::Append, record, previous_size, 0, None),
            Change::Replace { record, size } => (ChangeKind::Replace, record, 0, *size, None),
            Change::Truncate { .. } | Change::Restore { .. } => {
                // Such a commit is pending only if it reuses the sequence of a waiting lock or rank.
                return Err(format_error!(InvalidArgument, "a commit in steps needs a record"));
            }
        };
        self.check_fence(commit.fence_count)?;
        record.validate()?;
        let lease = commit.header.lease.id;
        let placed = PlacedRecord::from_valid_record(record, lease, base_offset, context)?;
        if let Some(since) = since {
            let is_decided = self.check_unchanged(placed, since, Budget(usize::MAX), context)?;
            assert!(is_decided, "an unlimited budget decides the condition");
        }
        let runs = placed.sort_runs();
        let mut parts = runs.chunks(context.options.max_step_entries);
        let create_action =
            |is_first, runs| StepAction::Stage { is_first, part: extract_part(record, runs) };
        let mut actions = vec![create_action(true, parts.next().unwrap_or_default())];
        actions.extend(parts.map(|runs| create_action(false, runs)));
        actions.push(StepAction::Finish(NewVersion {
            fence_count: commit.fence_count,
            expected_latest: commit.change.depends_on_latest().then(|| self.versions.get_latest()),
            kind,
            end: placed.end.max(min_end),
            written_bytes: placed.written_bytes,
        }));
        Ok(actions)
    }

    /// Gives [`Output::Pending`] unless the step creates the version.
    pub fn apply_step(
        &mut self,
        request: SequenceKey,
        action: StepAction,
        context: &mut Context,
    ) -> Result<Output> {
        self.require_writable()?;
        match action {
            StepAction::Stage { is_first, part } => {
                let part = PlacedRecord::new(&part, request.0, 0, context)?;
                if is_first {
                    self.index.begin_staging(request);
                }
                self.index.stage_part(request, part, context).map(|()| Output::Pending)
            }
            StepAction::Finish(new) => self.finish_steps(request, new, context),
            StepAction::Fail(error) => Err(error),
        }
    }

    fn finish_steps(
        &mut self,
        request: SequenceKey,
        new: NewVersion,
        context: &mut Context,
    ) -> Result<Output> {
        self.check_fence(new.fence_count)?;
        ByteRange::from_offset(0, new.end)?;
        let (latest, previous_size) =
            (self.versions.get_latest(), self.versions.get_latest_info().size);
        if new.expected_latest.is_some_and(|expected| expected != latest) {
            return Ok(Output::Pending);
        }
        let (mut copy, version) =
            (self.index.take_staged_copy(request, u64::MAX)?, self.versions.get_next());
        (copy.source, copy.version) = (get_record_source(new.kind), version);
        self.index.begin_record(copy, context);
        let min_size = if new.kind == ChangeKind::Replace { 0 } else { previous_size };
        self.versions.push_version(new.kind, min_size.max(new.end), new.written_bytes, context);
        Ok(Output::Committed(CommitResult {
            version,
            previous_size,
            fence_count: self.fence_count,
        }))
    }
}

/// Returns a record of `runs`, with only those pieces of `record` that they refer to.
fn extract_part(record: &Record, runs: &[Run]) -> Record {
    let (mut part, mut piece_indexes) = (Record::default(), FxHashMap::default());
    for &run in runs {
        let piece_index = *piece_indexes.entry(run.piece_index).or_insert_with(|| {
            part.pieces.push(record.pieces[run.piece_index as usize]);
            part.pieces.len() as u32 - 1
        });
        part.runs.push(Run { piece_index, ..run });
    }
    part
}
