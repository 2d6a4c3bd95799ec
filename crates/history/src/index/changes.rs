//! Finds the bytes written between two versions, for diffs and conditional writes.
//!
//! The entries visible at the newer version show what was written, unless one is an image. The
//! writes beneath an image are then found in the archive and in the record of pruned writes.

use piecelog_proto::publication::DiffPage;
use piecelog_proto::{ByteRange, StridedRange, Version};
use rangemap::RangeSet;

use super::{BlockIndex, IndexView};
use crate::HistoryOptions;
use crate::block::{Block, get_block_range, merge_rows};
use crate::versions::VersionLog;

/// Beyond this many archived entries, an image counts as a write of all of its bytes.
const MAX_SCANNED_ENTRIES: usize = 1 << 17;

impl IndexView<'_> {
    /// Lists the bytes of a prefix of `range` that were written after `old` and up to `new`.
    pub fn diff_versions(
        self,
        [old, new]: [Version; 2],
        range: ByteRange,
        versions: &VersionLog,
        options: &HistoryOptions,
    ) -> DiffPage {
        let interval = Interval { old, new, versions, options };
        let (mut changed, mut next_start, mut cost) = (RangeSet::new(), None, 0);
        for index in self.iter_blocks(range.start / u64::from(options.block_bytes)) {
            let block_start = get_block_range(index, options.block_bytes).start;
            if block_start >= range.end || cost >= options.max_plan_runs {
                next_start = Some(block_start).filter(|&start| start < range.end);
                break;
            }
            for row in merge_rows(interval.list_changes(self.index, index)) {
                let row = row.intersect(range);
                changed.extend((!row.is_empty()).then_some(row.start..row.end));
                cost += 1;
            }
            let block = self.index.blocks.get(index).filter(|block| block.last_version > old);
            cost += 1 + block.map_or(0, |block| block.count_entries());
        }
        let ranges = changed.into_iter().map(|range| ByteRange::new(range.start, range.end));
        DiffPage { ranges: ranges.collect(), next_start }
    }
}

/// The versions after `old` and up to `new`, both of which are retained.
pub(super) struct Interval<'a> {
    pub old: Version,
    pub new: Version,
    pub versions: &'a VersionLog,
    pub options: &'a HistoryOptions,
}

impl Interval<'_> {
    pub fn list_changes(&self, index: &BlockIndex, block_index: u64) -> Vec<StridedRange> {
        let block_bytes = self.options.block_bytes;
        let block_start = get_block_range(block_index, block_bytes).start;
        let block = index.blocks.get(block_index).filter(|block| block.last_version > self.old);
        let stored_rows =
            block.into_iter().flat_map(|block| self.iter_written_rows(block, block_start));
        let pending =
            index.list_pending_writes(block_index, self.old.next()..self.new.next(), block_bytes);
        stored_rows.chain(pending.iter().map(|entry| entry.get_rows(block_start))).collect()
    }

    fn iter_written_rows(
        &self,
        block: &Block,
        block_start: u64,
    ) -> impl Iterator<Item = StridedRange> {
        let (old, new, floor) = (self.old, self.new, self.versions.get_floor());
        let mut entries: Vec<_> =
            block.iter_visible(new).filter(|entry| entry.version > old).collect();
        let has_image = entries.iter().any(|entry| entry.is_image());
        if has_image && block.count_hidden_after(old) <= MAX_SCANNED_ENTRIES {
            // A pruned write may be known only from the writes up to the floor that covered it.
            let writes = block.iter_newer(old).filter(|entry| !entry.is_image());
            entries = writes.filter(|entry| entry.version <= new.max(floor)).collect();
        }
        let pruned =
            (has_image || new >= floor).then(|| block.pruned_writes.iter_after(old, block_start));
        let pruned_rows = pruned.into_iter().flatten().map(StridedRange::from);
        entries.into_iter().map(move |entry| entry.get_rows(block_start)).chain(pruned_rows)
    }
}
