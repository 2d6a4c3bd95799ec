//! Finds the bytes written between two versions, for diffs and conditional writes.
//!
//! The entries visible at the newer version show what was written, unless one only restates
//! content, like an image. The writes beneath it are then found in the archive and in the record of
//! pruned writes.

use piecelog_proto::publication::DiffPage;
use piecelog_proto::{ByteRange, StridedRange, Version};
use rangemap::RangeSet;

use super::{BlockIndex, IndexView};
use crate::block::{Block, get_block_range, merge_rows};
use crate::context::Context;

/// Beyond this many archived entries, an image counts as a write of all of its bytes.
const MAX_SCANNED_ENTRIES: usize = 1 << 17;
/// Beyond this, a restore writes the whole block, because pruning stores a range for each row.
const MAX_REVERTED_ROW_COUNT: u64 = 32;

impl IndexView<'_> {
    /// Lists the bytes of a prefix of `range` that were written after `old` and up to `new`.
    pub fn diff_versions(
        self,
        [old, new]: [Version; 2],
        range: ByteRange,
        context: &Context,
    ) -> DiffPage {
        let (interval, options) = (Interval { old, new, context }, &context.options);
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
    pub context: &'a Context,
}

impl Interval<'_> {
    pub fn list_changes(&self, index: &BlockIndex, block_index: u64) -> Vec<StridedRange> {
        let block_bytes = self.context.options.block_bytes;
        let block_start = get_block_range(block_index, block_bytes).start;
        let (pending, old) = index.list_pending_writes(block_index, self);
        let block = index.blocks.get(block_index).filter(|block| block.last_version > old);
        let stored_rows = block
            .into_iter()
            .flat_map(|block| iter_written_rows(block, [old, self.new], block_start));
        stored_rows.chain(pending.iter().map(|entry| entry.get_rows(block_start))).collect()
    }
}

impl BlockIndex {
    /// Returns the rows of a block that a restore of `source` reverts, or `None` if one fills it
    /// or they exceed [`MAX_REVERTED_ROW_COUNT`].
    pub(super) fn find_reverted_rows(
        &self,
        block_index: u64,
        source: Version,
        block_bytes: u32,
    ) -> Option<Vec<StridedRange>> {
        let block = self.blocks.get(block_index)?;
        let mut writes = Vec::from_iter(iter_written_rows(block, [source, block.last_version], 0));
        // Each earlier restore has repeated the writes that it reverted.
        writes.sort_unstable_by_key(|rows| (rows.offset, rows.length, rows.stride, rows.count));
        writes.dedup();
        let row_count: u64 = writes.iter().map(|rows| u64::from(rows.count)).sum();
        let is_partial = writes.iter().all(|rows| rows.count_bytes() < block_bytes.into());
        (is_partial && row_count <= MAX_REVERTED_ROW_COUNT).then_some(writes)
    }
}

fn iter_written_rows(
    block: &Block,
    [old, new]: [Version; 2],
    block_start: u64,
) -> impl Iterator<Item = StridedRange> {
    let mut entries: Vec<_> = block.iter_visible(new).filter(|entry| entry.version > old).collect();
    let has_only_writes = entries.iter().all(|entry| entry.is_write());
    if !has_only_writes && block.count_hidden_after(old) <= MAX_SCANNED_ENTRIES {
        let writes = block.iter_newer(old).filter(|entry| entry.is_write());
        entries = writes.filter(|entry| entry.version <= new).collect();
    }
    let pruned_rows =
        block.pruned_writes.iter_between(old, new, block_start).map(StridedRange::from);
    entries.into_iter().map(move |entry| entry.get_rows(block_start)).chain(pruned_rows)
}
