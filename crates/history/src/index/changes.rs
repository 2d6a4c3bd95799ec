//! Finds the bytes written between two versions, for diffs and conditional writes.
//!
//! The entries visible at the newer version show what was written, unless one only restates
//! content, like an image. The writes beneath it are then found in the archive and in the record of
//! pruned writes.

use std::ops::Range;

use piecelog_proto::publication::DiffPage;
use piecelog_proto::{ByteRange, StridedRange, Version};
use rangemap::RangeSet;

use super::{BlockIndex, IndexView};
use crate::block::{Block, get_block_range, merge_rows};
use crate::context::Context;

/// Beyond this many archived entries, an image counts as a write of all of its bytes.
const MAX_SCANNED_ENTRIES: usize = 1 << 17;
/// Beyond this, a restore writes the whole block, because it adds an entry for each.
const MAX_REVERTED_WRITE_COUNT: usize = 32;
/// The most holds between its versions that a diff examines for one block.
const MAX_SEARCHED_HOLD_COUNT: usize = 64;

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
            let extent = self.index.find_extent(index);
            cost += extent.map_or(0, |(extent, _)| extent.estimate_decoding_units() / 8);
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
        let block = index.get_block(block_index).filter(|block| block.last_version > old);
        let stored_rows = block
            .iter()
            .flat_map(|block| index.iter_written_rows(block_index, block, [old, self.new]))
            .map(|rows| StridedRange { offset: block_start + rows.offset, ..rows });
        stored_rows.chain(pending.iter().map(|entry| entry.get_rows(block_start))).collect()
    }
}

impl BlockIndex {
    /// Returns the rows of a block that a restore of `source` reverts, or `None` if one fills it
    /// or they exceed [`MAX_REVERTED_WRITE_COUNT`].
    pub(super) fn find_reverted_rows(
        &self,
        block_index: u64,
        source: Version,
        block_bytes: u32,
    ) -> Option<Vec<StridedRange>> {
        let block = &*self.get_block(block_index)?;
        let mut writes = Vec::from_iter(self.iter_written_rows(
            block_index,
            block,
            [source, block.last_version],
        ));
        // Each earlier restore has repeated the writes that it reverted.
        writes.sort_unstable_by_key(|rows| (rows.offset, rows.length, rows.stride, rows.count));
        writes.dedup();
        let is_partial = writes.iter().all(|rows| rows.count_bytes() < block_bytes.into());
        (is_partial && writes.len() <= MAX_REVERTED_WRITE_COUNT).then_some(writes)
    }

    /// The rows are relative to `block`.
    fn iter_written_rows(
        &self,
        block_index: u64,
        block: &Block,
        [old, new]: [Version; 2],
    ) -> impl Iterator<Item = StridedRange> {
        let mut has_older_entry = false;
        let visible =
            block.iter_visible(new).inspect(|entry| has_older_entry |= entry.version <= old);
        let mut entries = Vec::from_iter(visible.filter(|entry| entry.version > old));
        let has_only_writes = entries.iter().all(|entry| entry.is_write());
        if !has_only_writes && block.count_hidden_after(old) <= MAX_SCANNED_ENTRIES {
            let writes = block.iter_newer(old).filter(|entry| entry.is_write());
            entries = writes.filter(|entry| entry.version <= new).collect();
        }
        // Without a restating entry, only zeros with nothing beneath them can be missing.
        let includes_replaced = block.pruned_writes.has_replacing_write(new)
            && (!has_only_writes || (!has_older_entry && self.may_be_held(block_index, old..new)));
        let pruned_rows = block.pruned_writes.iter_between(old, new, includes_replaced);
        entries.into_iter().map(|entry| entry.get_rows(0)).chain(pruned_rows)
    }

    /// Returns false only if pruning has kept nothing in a block for any hold in `versions`.
    fn may_be_held(&self, block_index: u64, versions: Range<Version>) -> bool {
        if let Some((extent, _)) = self.find_extent(block_index) {
            return extent.holds.iter().any(|hold| versions.contains(hold));
        }
        let find_hold = |min_version| Some(self.held_blocks.get_next(&(min_version, 0))?.0);
        let holds = std::iter::successors(find_hold(versions.start), |hold| find_hold(hold.next()));
        holds.take_while(|hold| versions.contains(hold)).enumerate().any(|(count, hold)| {
            count == MAX_SEARCHED_HOLD_COUNT || self.held_blocks.contains(&(hold, block_index))
        })
    }
}
