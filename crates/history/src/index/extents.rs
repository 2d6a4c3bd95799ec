//! The sealed blocks of an index. A block is either in `blocks` or in one of `extents`.

use std::borrow::Cow;

use piecelog_proto::Version;
use piecelog_proto::codec::DecodeError;
use triomphe::Arc;

use super::{BlockIndex, VISIT_UNITS};
use crate::block::{BLOCKS_PER_EXTENT, Block, BlockMask, Extent, iter_offsets, locate_block};
use crate::context::{Budget, Context};
use crate::versions::VersionLog;

impl BlockIndex {
    /// Returns the extent and the offset of a sealed block.
    pub fn find_extent(&self, block_index: u64) -> Option<(&Extent, u32)> {
        let (extent_index, offset) = locate_block(block_index);
        let extent = self.extents.get(extent_index)?;
        extent.contains_block(offset).then_some((extent, offset))
    }

    /// Decodes the block if it is sealed.
    pub fn get_block(&self, block_index: u64) -> Option<Cow<'_, Block>> {
        self.blocks.get(block_index).map(|block| Cow::Borrowed(block.as_ref())).or_else(|| {
            let (extent, offset) = self.find_extent(block_index)?;
            Some(Cow::Owned(extent.decode_block(offset)))
        })
    }

    pub fn get_last_version(&self, block_index: u64) -> Version {
        match self.blocks.get(block_index) {
            Some(block) => block.last_version,
            None => (self.find_extent(block_index))
                .map_or(Version(0), |(extent, offset)| extent.get_last_version(offset)),
        }
    }

    /// Counts the blocks, sealed or not.
    pub fn count_blocks(&self) -> u64 {
        self.blocks.len() as u64 + self.sealed_block_count
    }

    /// Returns the first block from `min_index`, sealed or not.
    pub fn find_block_from(&self, min_index: u64) -> Option<u64> {
        let (first_index, offset) = locate_block(min_index);
        let sealed = self.extents.iter_from(first_index).find_map(|(index, extent)| {
            let min_offset = if index == first_index { offset } else { 0 };
            let offset = iter_offsets(extent.blocks & u64::MAX << min_offset).next()?;
            Some(index * BLOCKS_PER_EXTENT + u64::from(offset))
        });
        self.blocks.find_key_from(min_index).into_iter().chain(sealed).min()
    }

    /// Returns the last block below `end`, sealed or not.
    pub(super) fn find_block_before(&self, end: u64) -> Option<u64> {
        let (last_index, offset) = locate_block(end);
        let find_last = |index: u64, mask: BlockMask| {
            let offset = (self.extents.get(index)?.blocks & mask).checked_ilog2()?;
            Some(index * BLOCKS_PER_EXTENT + u64::from(offset))
        };
        let sealed = find_last(last_index, (1 << offset) - 1)
            .or_else(|| find_last(self.extents.find_key_before(last_index)?, u64::MAX));
        self.blocks.find_key_before(end).max(sealed)
    }

    pub fn restore_extent(&mut self, index: u64, extent: Arc<Extent>) -> Result<(), DecodeError> {
        if self.extents.get(index).is_some() {
            return Err(DecodeError::new(format_args!("extent {index} is repeated")));
        }
        self.sealed_block_count += u64::from(extent.blocks.count_ones());
        self.held_extents.extend(extent.holds.iter().map(|&hold| (hold, index)));
        self.extents.insert(index, extent);
        Ok(())
    }

    fn remove_extent(&mut self, index: u64, context: &mut Context) -> Option<Arc<Extent>> {
        let extent = self.extents.remove(index)?;
        self.sealed_block_count -= u64::from(extent.blocks.count_ones());
        extent.holds.iter().for_each(|&hold| _ = self.held_extents.remove(&(hold, index)));
        context.sealed_totals.remove_extent(&extent);
        Some(extent)
    }

    /// Returns whether no work is pending that may change any block.
    pub fn accepts_sealing(&self) -> bool {
        self.pending_copies.is_empty() && self.released_holds.is_empty()
    }

    /// Returns those of `blocks` that are unsealed, and have no write after `max_version`.
    pub fn select_unchanged_blocks(
        &self,
        extent_index: u64,
        blocks: BlockMask,
        max_version: Version,
    ) -> BlockMask {
        let Some(first_index) = extent_index.checked_mul(BLOCKS_PER_EXTENT) else { return 0 };
        let offsets = iter_offsets(blocks).filter(|&offset| {
            let block = self.blocks.get(first_index + u64::from(offset));
            block.is_some_and(|block| block.last_version <= max_version)
        });
        offsets.map(|offset| 1 << offset).sum()
    }

    /// Moves those of the unsealed `blocks` into their extent that have no work left.
    pub fn seal_blocks(
        &mut self,
        extent_index: u64,
        blocks: BlockMask,
        versions: &VersionLog,
        context: &mut Context,
    ) {
        let mut sealed_blocks = Vec::new();
        for offset in iter_offsets(if self.pending_copies.is_empty() { blocks } else { 0 }) {
            let block_index = extent_index * BLOCKS_PER_EXTENT + u64::from(offset);
            context.budget.consume_units(VISIT_UNITS);
            self.update_block(block_index, context, |block, context| {
                if block.is_sealable() {
                    block.analyze_all_entries(context);
                }
                if block.is_sealable() {
                    sealed_blocks.push((offset, std::mem::take(block)));
                }
            });
        }
        if sealed_blocks.is_empty() {
            return;
        }
        let blocks = sealed_blocks.iter().map(|(offset, _)| 1 << offset).sum();
        let mut holds = self.take_block_holds(extent_index, blocks);
        if let Some(previous) = self.remove_extent(extent_index, context) {
            previous.count_references(previous.blocks, context);
            sealed_blocks.extend(previous.decode_blocks());
            holds.extend(&previous.holds);
        }
        let extent = Extent::new(sealed_blocks, holds, versions, context);
        // The search for dead chunks may await versions that these blocks no longer have.
        record_blocks(extent_index, extent.partial_blocks, context);
        context.sealed_totals.add_extent(&extent);
        self.restore_extent(extent_index, Arc::new(extent)).expect("the extent is absent");
    }

    /// Removes `blocks` from `held_blocks`, and returns their holds.
    fn take_block_holds(&mut self, extent_index: u64, blocks: BlockMask) -> Vec<Version> {
        let first_index = extent_index * BLOCKS_PER_EXTENT;
        let (mut holds, mut min_key) = (Vec::new(), (Version(0), first_index));
        while let Some(&key @ (hold, block_index)) = self.held_blocks.get_next(&min_key) {
            let (index, offset) = locate_block(block_index);
            min_key = match index.cmp(&extent_index) {
                std::cmp::Ordering::Less => (hold, first_index),
                std::cmp::Ordering::Equal => (hold, block_index + 1),
                std::cmp::Ordering::Greater => (hold.next(), first_index),
            };
            if index == extent_index && blocks >> offset & 1 == 1 {
                self.held_blocks.remove(&key);
                holds.push(hold);
            }
        }
        holds
    }

    /// Removes a block from its extent. The caller inserts it into `blocks`.
    pub(super) fn take_sealed_block(
        &mut self,
        block_index: u64,
        context: &mut Context,
    ) -> Option<Block> {
        self.find_extent(block_index)?;
        let (extent_index, offset) = locate_block(block_index);
        let extent = Arc::make_mut(self.extents.get_mut(extent_index)?);
        context.budget.consume_units(VISIT_UNITS + 2 * extent.estimate_decoding_units());
        context.sealed_totals.remove_extent(extent);
        let (block, spanned_blocks) = extent.take_block(offset, context);
        context.sealed_totals.add_extent(extent);
        self.sealed_block_count -= 1;
        // The next pruning lists the block for the holds of its hidden entries.
        let holds = block.pruned_writes.list_holds().unwrap_or_else(|| extent.holds.to_vec());
        self.held_blocks.extend(holds.into_iter().map(|hold| (hold, block_index)));
        // The search for dead chunks must see every entry of a piece that the block shares.
        record_blocks(extent_index, spanned_blocks, context);
        if extent.blocks == 0 {
            self.remove_extent(extent_index, context);
        }
        Some(block)
    }

    /// Unseals an extent to prune what it keeps for the `released` hold. Its unfragmented blocks are
    /// sealed again at once, or the removal of many tags would exhaust the memory.
    pub(super) fn prune_extent(
        &mut self,
        extent_index: u64,
        released: Version,
        versions: &VersionLog,
        context: &mut Context,
    ) {
        let mut budget = std::mem::replace(&mut context.budget, Budget(usize::MAX));
        let mut blocks = self.extents.get(extent_index).expect("a held extent exists").blocks;
        for offset in iter_offsets(blocks) {
            let block_index = extent_index * BLOCKS_PER_EXTENT + u64::from(offset);
            self.prune_block(block_index, Some(released), versions, context);
            self.held_blocks.remove(&(released, block_index));
            if self.blocks.get(block_index).is_none_or(|block| block.is_fragmented()) {
                blocks &= !(1 << offset);
            }
        }
        self.seal_blocks(extent_index, blocks, versions, context);
        budget.consume_units(usize::MAX - context.budget.0);
        context.budget = budget;
    }
}

fn record_blocks(extent_index: u64, blocks: BlockMask, context: &mut Context) {
    for offset in iter_offsets(blocks) {
        let block_index = extent_index * BLOCKS_PER_EXTENT + u64::from(offset);
        context.changes.record_block(block_index, Version(0));
    }
}
