//! Estimates the memory that a pending copy will add, which counts toward the limit of the index
//! from the moment at which the copy is accepted.

use piecelog_proto::Version;

use super::{BlockIndex, CopySource};
use crate::block::{BLOCKS_PER_EXTENT, Block, Entry};
use crate::context::{Context, EMPTY_BLOCK_BYTES, ENTRY_BYTES};

/// An estimate extrapolates from at most this many pages of 64 blocks.
const MAX_SAMPLED_PAGE_COUNT: usize = 64;
/// Likewise, from pages of 64 extents.
const MAX_SAMPLED_EXTENT_PAGE_COUNT: usize = 16;
/// The memory of the usual sealed block, once it is unsealed or copied.
const UNSEALED_BLOCK_BYTES: u64 = EMPTY_BLOCK_BYTES + ENTRY_BYTES;

impl BlockIndex {
    /// Returns an upper bound for a clone of any retained version.
    pub fn estimate_clone_bytes(&self) -> u64 {
        self.blocks.len() as u64 * EMPTY_BLOCK_BYTES
            + self.entry_count * ENTRY_BYTES
            + self.sealed_block_count * UNSEALED_BLOCK_BYTES
            + self.count_unapplied_bytes()
    }

    /// A restore copies only the blocks that were written after `source`.
    pub fn estimate_restore_bytes(&self, source: Version, context: &Context) -> u64 {
        // From level 3, it records the newer writes, so they leave no room for its zeros.
        let zero_count = usize::from(context.has_feature_level(3));
        let mut newer_copies = self.pending_copies.iter().filter(|copy| copy.version > source);
        let is_replaced = newer_copies.any(|copy| copy.source != CopySource::Previous);
        let entry_count = self.extrapolate_sum(|_, block| {
            if is_replaced || block.last_version > source {
                block.count_entries() + zero_count
            } else {
                0
            }
        });
        let min_version = if is_replaced { Version(0) } else { source };
        entry_count * ENTRY_BYTES
            + self.estimate_unsealing_bytes(0, min_version)
            + self.count_unapplied_bytes()
    }

    /// Zeros add one entry to each block from `first_index`, unless earlier zeros will.
    pub(super) fn estimate_zeros_bytes(&self, first_index: u64) -> u64 {
        if self.pending_copies.iter().any(|copy| copy.source == CopySource::Zeros) {
            return 0;
        }
        ENTRY_BYTES * self.extrapolate_sum(|index, _| usize::from(index >= first_index))
            + self.estimate_unsealing_bytes(first_index, Version(0))
    }

    /// Returns the memory for changing the sealed blocks from `first_index` that were written after
    /// `version`. It extrapolates from the first block of some extents.
    fn estimate_unsealing_bytes(&self, first_index: u64, version: Version) -> u64 {
        let (mut changed_count, mut sample_count) = (0, 0);
        for (index, extent) in self.extents.iter_sample(MAX_SAMPLED_EXTENT_PAGE_COUNT) {
            let is_changed = (index + 1) * BLOCKS_PER_EXTENT > first_index
                && extent.get_last_version(extent.blocks.trailing_zeros()) > version;
            changed_count += u64::from(is_changed);
            sample_count += 1;
        }
        let block_count = (self.sealed_block_count * changed_count).checked_div(sample_count);
        block_count.unwrap_or(0) * (UNSEALED_BLOCK_BYTES + 2 * ENTRY_BYTES)
    }

    /// Returns the memory of `(block index, entry)` pairs, and of the blocks that they create.
    pub fn estimate_entry_bytes(&self, entries: impl Iterator<Item = (u64, Entry)>) -> u64 {
        let mut indexes = Vec::from_iter(entries.map(|(index, _)| index));
        let entry_bytes = indexes.len() as u64 * ENTRY_BYTES;
        indexes.sort_unstable();
        indexes.dedup();
        let new_indexes = indexes.iter().filter(|&&index| self.blocks.get(index).is_none());
        entry_bytes + new_indexes.count() as u64 * EMPTY_BLOCK_BYTES
    }

    /// Omits restores, because they only repeat entries that are stored or reserved.
    fn count_unapplied_bytes(&self) -> u64 {
        let copies = self.pending_copies.iter();
        let copies = copies.filter(|copy| !matches!(copy.source, CopySource::Restore(_)));
        copies.map(|copy| copy.reserved_bytes).sum()
    }

    fn extrapolate_sum(&self, count_items: impl Fn(u64, &Block) -> usize) -> u64 {
        let (mut sum, mut sample_count) = (0, 0);
        for (index, block) in self.blocks.iter_sample(MAX_SAMPLED_PAGE_COUNT) {
            sum += count_items(index, block);
            sample_count += 1;
        }
        (sum * self.blocks.len()).checked_div(sample_count).unwrap_or(0) as u64
    }
}
