//! Remembers the extents of a snapshot's blocks, so that a small read needs no log replica.
//!
//! Pieces are immutable, so cached extents never give wrong bytes. They may name a piece that
//! compaction has replaced, in which case the read resolves its range again and evicts the block.

use bytes::Bytes;
use piecelog_proto::ByteRange;
use piecelog_proto::compaction::BLOCK_BYTES;
use rustc_hash::FxHashMap;

use super::overlay::Extent;

/// Longer reads bypass the cache, because resolving is a small part of their cost.
const MAX_READ_BYTES: u64 = BLOCK_BYTES / 4;
/// The cache is emptied when it holds this many blocks and extents, which take about 4 MB.
const MAX_ITEM_COUNT: usize = 1 << 16;

/// The extents of a block, and their inline data.
type CachedBlock = (Box<[Extent]>, Bytes);

pub(super) enum CacheLookup {
    /// The extents, and the inline data that they may refer to.
    Hit(Vec<Extent>, Bytes),
    /// The caller resolves this block and inserts it.
    Admit(ByteRange),
    /// The caller resolves only its own range.
    Bypass,
}

#[derive(Default)]
pub(super) struct ExtentCache {
    /// A block that was read only once has no extents, so scattered reads resolve nothing extra.
    blocks: FxHashMap<u64, Option<CachedBlock>>,
    item_count: usize,
}

impl ExtentCache {
    pub(super) fn find_extents(&mut self, range: ByteRange) -> CacheLookup {
        let block_index = range.start / BLOCK_BYTES;
        let block = ByteRange::new(block_index * BLOCK_BYTES, (block_index + 1) * BLOCK_BYTES);
        if range.is_empty() || range.len() > MAX_READ_BYTES || range.end > block.end {
            return CacheLookup::Bypass;
        }
        match self.blocks.get(&block_index) {
            Some(Some((extents, inline_data))) => {
                CacheLookup::Hit(clip_extents(extents, range), inline_data.clone())
            }
            Some(None) => CacheLookup::Admit(block),
            None => {
                self.set_block(range.start, None);
                CacheLookup::Bypass
            }
        }
    }

    /// Sets or evicts the extents of the block that contains `offset`.
    pub(super) fn set_block(&mut self, offset: u64, block: Option<CachedBlock>) {
        if self.item_count >= MAX_ITEM_COUNT {
            *self = Self::default();
        }
        self.item_count += 1;
        if let Some((extents, inline_data)) = &block {
            self.item_count += extents.len() + inline_data.len() / size_of::<Extent>();
        }
        self.blocks.insert(offset / BLOCK_BYTES, block);
    }
}

/// Returns the parts of the ascending `extents` that lie within `range`.
pub(super) fn clip_extents(extents: &[Extent], range: ByteRange) -> Vec<Extent> {
    let first_index = extents.partition_point(|extent| extent.range.end <= range.start);
    let overlapping =
        extents[first_index..].iter().take_while(|extent| extent.range.start < range.end);
    let parts = overlapping.map(|extent| {
        let part = extent.range.intersect(range);
        let piece_offset = extent.piece_offset + (part.start - extent.range.start) as u32;
        Extent { range: part, piece_offset, ..*extent }
    });
    parts.collect()
}
