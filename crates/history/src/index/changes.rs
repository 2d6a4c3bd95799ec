//! Finds the bytes written between two versions, for diffs and conditional writes.
//!
//! Every write above the retention floor is still in the index, so the answer is exact if the older
//! version is not below the floor. Otherwise, and in very hot blocks, it comes from the entries
//! visible at the newer version, where an image counts as a write of all of its bytes.

use std::collections::BTreeMap;

use piecelog_proto::publication::DiffPage;
use piecelog_proto::{ByteRange, StridedRange, Version};
use rangemap::RangeSet;

use super::{BlockIndex, PlacedRecord};
use crate::HistoryOptions;
use crate::block::{Block, get_block_range};
use crate::versions::VersionLog;

/// The most rows of one block that are compared one by one. Further runs count with their gaps.
const MAX_EXACT_ROWS: u64 = 1 << 18;

impl BlockIndex {
    /// Returns a range of `record` that a version after the retained version `since` wrote.
    pub fn find_conflict(
        &self,
        record: PlacedRecord,
        since: Version,
        versions: &VersionLog,
        options: &HistoryOptions,
    ) -> Option<ByteRange> {
        let interval = Interval { old: since, new: versions.get_latest(), versions, options };
        let mut written_rows = BTreeMap::<u64, Vec<StridedRange>>::new();
        for (block_index, entry) in record.iter_entries() {
            if self.blocks.get(block_index).is_some_and(|block| block.last_version > since) {
                let block_start = get_block_range(block_index, options.block_bytes).start;
                written_rows.entry(block_index).or_default().push(entry.get_rows(block_start));
            }
        }
        written_rows.into_iter().find_map(|(block_index, rows)| {
            let written: RangeSet<u64> = iter_rows(rows).map(|row| row.start..row.end).collect();
            let changes = interval.list_changes(block_index, self.blocks.get(block_index)?);
            iter_rows(changes).find_map(|row| {
                let overlap = written.overlapping(row.start..row.end).next()?;
                Some(row.intersect(ByteRange::new(overlap.start, overlap.end)))
            })
        })
    }

    /// Lists the bytes of a prefix of `range` that were written after `old` and up to `new`.
    pub fn diff_versions(
        &self,
        [old, new]: [Version; 2],
        range: ByteRange,
        versions: &VersionLog,
        options: &HistoryOptions,
    ) -> DiffPage {
        let interval = Interval { old, new, versions, options };
        let (mut changed, mut next_start, mut cost) = (RangeSet::new(), None, 0);
        for (index, block) in self.blocks.iter_from(range.start / u64::from(options.block_bytes)) {
            let block_start = get_block_range(index, options.block_bytes).start;
            if block_start >= range.end || cost >= options.max_plan_runs {
                next_start = Some(block_start).filter(|&start| start < range.end);
                break;
            }
            for row in iter_rows(interval.list_changes(index, block)) {
                let row = row.intersect(range);
                changed.extend((!row.is_empty()).then_some(row.start..row.end));
                cost += 1;
            }
            cost += 1;
        }
        let ranges = changed.into_iter().map(|range| ByteRange::new(range.start, range.end));
        DiffPage { ranges: ranges.collect(), next_start }
    }
}

/// The versions after `old` and up to `new`, both of which are retained.
struct Interval<'a> {
    old: Version,
    new: Version,
    versions: &'a VersionLog,
    options: &'a HistoryOptions,
}

impl Interval<'_> {
    fn list_changes(&self, block_index: u64, block: &Block) -> Vec<StridedRange> {
        if block.last_version <= self.old {
            return Vec::new();
        }
        let block_start = get_block_range(block_index, self.options.block_bytes).start;
        let has_all_writes = self.old >= self.versions.get_floor();
        if has_all_writes && block.count_hidden_after(self.old) <= self.options.max_rewind_entries {
            let entries = block.iter_newer(self.old);
            let writes = entries.filter(|entry| entry.version <= self.new && !entry.is_image());
            return writes.map(|entry| entry.get_rows(block_start)).collect();
        }
        let entries = block.iter_visible(self.new).filter(|entry| entry.version > self.old);
        entries.map(|entry| entry.get_rows(block_start)).collect()
    }
}

/// Iterates over ranges that cover `runs`, exactly for the first [`MAX_EXACT_ROWS`] rows.
fn iter_rows(runs: Vec<StridedRange>) -> impl Iterator<Item = ByteRange> {
    let mut row_count = 0;
    runs.into_iter().flat_map(move |rows| {
        row_count += u64::from(rows.count);
        let rows = if row_count <= MAX_EXACT_ROWS { rows } else { rows.get_bounds().into() };
        (0..rows.count).map(move |row_index| rows.get_row(row_index))
    })
}
