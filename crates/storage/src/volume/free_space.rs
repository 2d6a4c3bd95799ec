//! Allocates the free blocks of an open volume.
//!
//! Data fills the long free extents in ascending order, so a batch becomes few disk requests.
//! Metadata takes the short ones. The remaining short extents grow as their neighbors die. Filling
//! them with data would split pieces further in every pass, until each block is its own request.

use std::collections::VecDeque;
use std::ops::Range;

use super::format::BlockIndex;

/// Without short extents, metadata takes this many consecutive blocks at a time, so that the
/// headers leave long extents when the volume is sealed.
const METADATA_EXTENT_BLOCK_COUNT: usize = 16;
/// In a small volume, those blocks are at most one in this many, because data cannot use them.
const BLOCKS_PER_METADATA_BLOCK: usize = 128;

#[derive(Clone, Debug, Default)]
pub(super) struct FreeSpace {
    data_blocks: VecDeque<BlockIndex>,
    metadata_blocks: VecDeque<BlockIndex>,
    block_count: BlockIndex,
}

impl FreeSpace {
    pub fn new(
        extents: Vec<Range<BlockIndex>>,
        min_extent_block_count: usize,
        block_count: BlockIndex,
    ) -> Self {
        let (long, short): (Vec<_>, Vec<_>) =
            extents.into_iter().partition(|extent| extent.len() >= min_extent_block_count);
        Self {
            data_blocks: long.into_iter().flatten().collect(),
            metadata_blocks: short.into_iter().flatten().collect(),
            block_count,
        }
    }

    pub fn count_data_blocks(&self) -> usize {
        self.data_blocks.len()
    }

    /// Returns whether `data_count` blocks of data, and then `metadata_count` of metadata, fit.
    pub fn has_space(&self, data_count: usize, metadata_count: usize) -> bool {
        data_count + metadata_count.saturating_sub(self.metadata_blocks.len())
            <= self.data_blocks.len()
    }

    pub fn allocate_data_block(&mut self) -> BlockIndex {
        self.data_blocks.pop_front().expect("has_space was checked")
    }

    pub fn allocate_metadata_blocks(&mut self, count: usize) -> Vec<BlockIndex> {
        let missing_count = count.saturating_sub(self.metadata_blocks.len());
        let extent_block_count = (usize::from(self.block_count) / BLOCKS_PER_METADATA_BLOCK)
            .clamp(1, METADATA_EXTENT_BLOCK_COUNT);
        let moved_count = missing_count.next_multiple_of(extent_block_count);
        self.metadata_blocks
            .extend(self.data_blocks.drain(..moved_count.min(self.data_blocks.len())));
        self.metadata_blocks.drain(..count).collect()
    }
}
