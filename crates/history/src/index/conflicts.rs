//! Decides whether a conditional write overlaps the changes since its version.

use std::collections::BTreeMap;

use piecelog_proto::{ByteRange, StridedRange, Version};

use super::changes::Interval;
use super::{BlockIndex, PlacedRecord};
use crate::HistoryOptions;
use crate::block::{MAX_EXACT_ROWS, get_block_range, merge_rows};
use crate::context::{Budget, Context};
use crate::versions::VersionLog;

/// The cost of sorting and merging a row, in budget units.
const ROW_UNITS: usize = 2;
/// A check examines this many blocks even without budget, so a short write is always decided.
const MIN_CHECKED_BLOCK_COUNT: usize = 2;

pub(crate) enum ConflictResult {
    Unchanged,
    Changed(ByteRange),
    /// The budget was exhausted first.
    Undecided,
}

impl BlockIndex {
    /// Looks for a range of `record` that a version after the retained version `since` wrote.
    pub fn find_conflict(
        &self,
        record: PlacedRecord,
        since: Version,
        versions: &VersionLog,
        mut budget: Budget,
        context: &Context,
    ) -> ConflictResult {
        if let Some(removed) = versions.find_removed_range(since).map(StridedRange::from) {
            // Only an append has a `base_offset`, and it has no condition.
            let mut runs = record.record.runs.iter();
            if let Some(overlap) = runs.find_map(|run| run.rows.find_overlap(&removed, &mut 0)) {
                return ConflictResult::Changed(overlap);
            }
        }
        let options = &context.options;
        let interval = Interval { old: since, new: versions.get_latest(), context };
        let blocks = self.group_rows(record, since, options).into_iter();
        for (checked_count, (block_index, written)) in blocks.enumerate() {
            if budget.is_exhausted() && checked_count >= MIN_CHECKED_BLOCK_COUNT {
                return ConflictResult::Undecided;
            }
            budget.consume_units(self.estimate_visit_units(block_index, since));
            let changes = interval.list_changes(self, block_index);
            let row_count = written.iter().chain(&changes).map(|rows| u64::from(rows.count));
            let merge_units = row_count.sum::<u64>().min(2 * MAX_EXACT_ROWS) as usize * ROW_UNITS;
            let compared = (context.has_feature_level(2))
                .then(|| compare_pairs(&written, &changes, merge_units, &mut budget));
            match compared {
                Some(ConflictResult::Unchanged) => {}
                Some(changed @ ConflictResult::Changed(_)) => return changed,
                Some(ConflictResult::Undecided) | None => match compare_rows(written, changes) {
                    Some(overlap) => return ConflictResult::Changed(overlap),
                    None => budget.consume_units(merge_units),
                },
            }
        }
        ConflictResult::Unchanged
    }

    /// Returns the rows of `record` in each block that may have changed after `since`.
    fn group_rows(
        &self,
        record: PlacedRecord,
        since: Version,
        options: &HistoryOptions,
    ) -> BTreeMap<u64, Vec<StridedRange>> {
        let mut written_rows = BTreeMap::<u64, Vec<StridedRange>>::new();
        for (block_index, entry) in record.iter_entries() {
            if self.get_last_version(block_index) > since || !self.pending_copies.is_empty() {
                let block_start = get_block_range(block_index, options.block_bytes).start;
                written_rows.entry(block_index).or_default().push(entry.get_rows(block_start));
            }
        }
        written_rows
    }
}

/// Suits few runs with many rows. It gives up after `max_units`.
fn compare_pairs(
    written: &[StridedRange],
    changes: &[StridedRange],
    max_units: usize,
    budget: &mut Budget,
) -> ConflictResult {
    let (mut unit_count, mut verdict) = (written.len() * changes.len(), ConflictResult::Unchanged);
    for (rows, change) in written.iter().flat_map(|rows| std::iter::repeat(rows).zip(changes)) {
        if unit_count > max_units {
            verdict = ConflictResult::Undecided;
            break;
        }
        if let Some(overlap) = rows.find_overlap(change, &mut unit_count) {
            return ConflictResult::Changed(overlap);
        }
    }
    budget.consume_units(unit_count.min(max_units));
    verdict
}

/// Suits many runs with few rows.
fn compare_rows(written: Vec<StridedRange>, changes: Vec<StridedRange>) -> Option<ByteRange> {
    let written = merge_rows(written);
    merge_rows(changes).into_iter().find_map(|change| {
        let next = written.get(written.partition_point(|range| range.end <= change.start))?;
        Some(next.intersect(change)).filter(|overlap| !overlap.is_empty())
    })
}
