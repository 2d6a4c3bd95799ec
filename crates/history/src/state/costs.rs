//! Estimates of work, in budget units of about 25 ns, with which a server keeps any one call from
//! delaying the others. They do not affect replicated state.

use std::ops::RangeInclusive;

use crate::CommitInline;
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::log::{Change, Commit, LeaseHandle, ResolveRead, VersionSelector};
use piecelog_proto::publication::VersionAction;
use piecelog_proto::record::Record;
use piecelog_proto::{FileId, Version};
use triomphe::Arc;

use super::LogState;
use crate::file::{File, TAG_REMOVAL_UNITS};
use crate::index::{
    ENTRY_UNITS, IndexView, VISIT_UNITS, estimate_deferred_work, estimate_entry_count,
};
use crate::{Command, CommitStep};

/// A record with at most this many rows and entries is cheap in any state.
const MAX_CHEAP_ROW_COUNT: u64 = 64;
const MAX_CHEAP_ENTRY_COUNT: usize = 8;
/// Commits wait while their file has this many pending copies, each of which slows its reads.
const MAX_ADMITTED_COPY_COUNT: usize = 256;
/// The cost of a command apart from its size, and of deleting a file or releasing a pin.
const BASE_UNITS: usize = 64;
/// The cost of decoding a packed file twice.
const UNPACKING_UNITS: usize = 256;
/// One unit suffices to compare a request with this many locks.
const LOCKS_PER_UNIT: usize = 2;

impl Command {
    /// Returns the file of a command whose cost must be estimated, and `None` if it is always cheap.
    pub fn find_costly_file(&self) -> Option<FileId> {
        let is_pattern = |selector: &VersionSelector| matches!(selector, VersionSelector::Tag(name) if name.contains('*'));
        match self {
            Self::Commit(commit) | Self::CommitInline(CommitInline { commit, .. }) => {
                (!is_cheap_change(&commit.change)).then_some(commit.file.id)
            }
            Self::CommitImage(image) => Some(image.file.id),
            Self::CommitStep(step) => Some(step.file.id),
            Self::SetLock(request) => Some(request.file.id),
            Self::ReclaimLocks(request) => Some(request.file.id),
            Self::ProbeSharedFlock(request) => Some(request.file.id),
            Self::AcquirePin(pin) => is_pattern(&pin.selector).then_some(pin.file.id),
            Self::AddTimedPin(pin) => is_pattern(&pin.selector).then_some(pin.file.id),
            Self::AddTag(request) => is_pattern(&request.selector).then_some(request.file.id),
            Self::BoundedChange { change, .. } => {
                let is_restore = matches!(change.action, VersionAction::Restore { .. });
                (is_restore || is_pattern(&change.selector)).then_some(change.file.id)
            }
            Self::AdvanceCopies { file } | Self::CloneFile { source: file, .. } => Some(*file),
            Self::DeleteFiles { files } => Some(*files.start()),
            Self::TrashFile(request) => Some(request.file.id),
            Self::CreateChargedFile(request) => request.clone_source.map(|(source, _)| source.id),
            Self::UpdateAccounts(request) => request.assignments.first().map(|&(file, _)| file),
            _ => None,
        }
    }
}

fn is_cheap_change(change: &Change) -> bool {
    let is_conditional = matches!(change, Change::Write { if_unchanged_since: Some(_), .. });
    change.get_record().filter(|_| !is_conditional).is_some_and(|record| {
        let row_counts = record.runs.iter().map(|run| u64::from(run.rows.count));
        record.runs.len().max(record.pieces.len()) <= MAX_CHEAP_ENTRY_COUNT
            && estimate_entry_count(record, BLOCK_BYTES as u32) <= MAX_CHEAP_ENTRY_COUNT
            && row_counts.sum::<u64>() <= MAX_CHEAP_ROW_COUNT
    })
}

impl LogState {
    pub fn estimate_command_units(&self, command: &Command) -> usize {
        let deleted_files = match command {
            Command::DeleteFiles { files } => Some(files.clone()),
            Command::TrashFile(request) => Some(request.file.id..=request.file.id),
            _ => None,
        };
        if let Some(files) = deleted_files {
            return self.iter_deletion_units(files).map(|(_, unit_count)| unit_count).sum();
        }
        let Some((id, ref file)) =
            command.find_costly_file().and_then(|id| Some((id, self.files.get(&id)?)))
        else {
            return BASE_UNITS;
        };
        let options = &self.context.options;
        let estimate_selection = |selector| self.estimate_selector_units(id, selector, Version(0));
        BASE_UNITS
            + match command {
                Command::Commit(Commit { change, .. })
                | Command::CommitInline(CommitInline { commit: Commit { change, .. }, .. }) => {
                    match change {
                        Change::Write { record, if_unchanged_since: Some(since) } => {
                            self.estimate_record_units(file, record)
                                + self.estimate_condition_units(file, record, *since)
                        }
                        Change::Restore { selector, .. } => {
                            options.maintenance_budget + estimate_selection(selector)
                        }
                        _ => (change.get_record()).map_or(options.maintenance_budget, |record| {
                            self.estimate_record_units(file, record)
                        }),
                    }
                }
                Command::CommitImage(image) => {
                    (options.maintenance_budget + self.estimate_record_units(file, &image.record))
                        * (1 + image.copies.len())
                }
                Command::SetLock(_) | Command::ReclaimLocks(_) | Command::ProbeSharedFlock(_) => {
                    file.locks.count_locks() / LOCKS_PER_UNIT
                }
                Command::AcquirePin(request) => estimate_selection(&request.selector),
                Command::AddTimedPin(request) => estimate_selection(&request.selector),
                Command::AddTag(request) => estimate_selection(&request.selector),
                Command::BoundedChange { change, .. } => {
                    options.maintenance_budget + 2 * estimate_selection(&change.selector)
                }
                Command::CloneFile { .. } | Command::CreateChargedFile(_) => {
                    options.maintenance_budget
                }
                _ => options.max_command_units,
            }
    }

    fn estimate_record_units(&self, file: &File, record: &Record) -> usize {
        let options = &self.context.options;
        let entry_count = estimate_entry_count(record, options.block_bytes);
        // A record that visits more blocks becomes a pending copy.
        let visit_count = entry_count.min(options.maintenance_budget / VISIT_UNITS);
        let copy_count =
            if visit_count == entry_count { file.index.pending_copies.len() } else { 0 };
        let budget = file
            .compute_commit_budget(|| estimate_deferred_work(record, entry_count), &self.context);
        entry_count * ENTRY_UNITS
            + visit_count * (VISIT_UNITS + copy_count * ENTRY_UNITS)
            + budget.0
    }

    /// Assumes that all blocks of `record` resemble its first.
    fn estimate_condition_units(&self, file: &File, record: &Record, since: Version) -> usize {
        let options = &self.context.options;
        let first_offset = record.runs.first().map_or(0, |run| run.rows.offset);
        let block_index = first_offset / u64::from(options.block_bytes);
        let entry_count = estimate_entry_count(record, options.block_bytes);
        (entry_count * file.index.estimate_visit_units(block_index, since))
            .min(options.max_command_units)
    }

    /// Estimates the selection of a version of at least `min_version`.
    pub fn estimate_selector_units(
        &self,
        file: FileId,
        selector: &VersionSelector,
        min_version: Version,
    ) -> usize {
        let VersionSelector::Tag(pattern) = selector else { return 0 };
        self.files
            .get(&file)
            .map_or(0, |file| file.tags.estimate_search_units(pattern, min_version))
    }

    /// Returns whether resolving `request` may take more than `max_units`. That bounds this call too.
    pub fn is_costly_read(&self, request: &ResolveRead, max_units: usize) -> bool {
        let ResolveRead { file, selector, ranges, .. } = request;
        let mut unit_count =
            self.estimate_selector_units(file.id, selector, Version(0)) + ranges.len();
        let Some(file) = self.files.get(&file.id) else { return false };
        if unit_count > max_units || !file.index.pending_copies.is_empty() {
            return true;
        }
        let Ok(selected) = file.select_version(selector) else { return false };
        let block_bytes = u64::from(self.context.options.block_bytes);
        let mut blocks = ranges.iter().flat_map(|range| {
            let view = IndexView { index: &file.index, sources: &[] };
            let blocks = view.iter_blocks(range.start / block_bytes);
            blocks.take_while(|index| index * block_bytes < range.end)
        });
        blocks.any(|index| {
            unit_count += file.index.estimate_visit_units(index, selected.version);
            unit_count > max_units
        })
    }

    /// Returns the number of `leases`, at least one, that one command can end within its budget.
    pub fn count_endable_leases(&self, leases: &[LeaseHandle]) -> usize {
        let mut unit_count = 0;
        let count = leases.iter().take_while(|handle| {
            let is_within_budget = unit_count < self.context.options.max_command_units;
            unit_count += self.estimate_lease_end_units(handle);
            is_within_budget
        });
        count.count()
    }

    fn estimate_lease_end_units(&self, handle: &LeaseHandle) -> usize {
        let Some(lease) = self.context.leases.get(handle.id) else { return BASE_UNITS };
        let files = lease.locked_files.iter().filter_map(|id| self.files.get(id));
        (1 + lease.results.len()) * BASE_UNITS
            + files
                .map(|file| BASE_UNITS + file.locks.count_locks() / LOCKS_PER_UNIT)
                .sum::<usize>()
    }

    /// Returns the last ID of the prefix of `ids` that one command can delete within its budget.
    pub fn find_deletion_end(&self, ids: RangeInclusive<FileId>) -> FileId {
        let mut total = 0;
        let last = self.iter_deletion_units(ids.clone()).find(|(_, unit_count)| {
            total += unit_count;
            total >= self.context.options.max_command_units
        });
        last.map_or(*ids.end(), |(id, _)| id)
    }

    fn iter_deletion_units(
        &self,
        ids: RangeInclusive<FileId>,
    ) -> impl Iterator<Item = (FileId, usize)> {
        self.files.iter_ids(ids).map(|id| {
            let file = self.files.unpacked.get(&id);
            let count_tag_units = |file: &Arc<File>| file.tags.count_tags() * TAG_REMOVAL_UNITS;
            (id, BASE_UNITS + file.map_or(UNPACKING_UNITS, count_tag_units))
        })
    }

    /// Returns whether [`Command::AdvanceCopies`] should precede a further costly commit.
    pub fn has_copy_backlog(&self, file: FileId) -> bool {
        let copy_count = self.get_file(file).map_or(0, |file| file.index.pending_copies.len());
        copy_count >= MAX_ADMITTED_COPY_COUNT
    }

    /// Returns whether the record of `commit` is too large for one command.
    pub fn needs_commit_steps(&self, commit: &Commit) -> bool {
        let options = &self.context.options;
        let is_large = |record: &Record| {
            record.runs.len().max(record.pieces.len()) > options.max_step_entries
                || estimate_entry_count(record, options.block_bytes) > options.max_step_entries
        };
        commit.change.get_record().is_some_and(is_large)
    }

    /// Divides a commit with a record into commands of bounded cost. The call itself is costly. If
    /// the last step gives `Output::Pending`, another commit has made the steps obsolete.
    pub fn plan_commit_steps(&self, commit: Commit) -> Vec<CommitStep> {
        match self.get_file(commit.file.id) {
            Ok(file) => file.plan_steps(commit, &self.context),
            Err(error) => vec![CommitStep::from_failure(commit, error)],
        }
    }
}
