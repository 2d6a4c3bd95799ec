//! The sparse block index of one file, and the queues that schedule its pruning.
//!
//! Every change of a block goes through [`BlockIndex::update_block`], which keeps the derived sets
//! current. Pruning therefore visits only blocks that have work.

mod changes;
mod conflicts;
mod copy;
mod extents;
mod hidden_copies;
mod insertion;
mod pending_copy;
mod reservation;
mod resolution;
mod staging;
mod view;

use std::collections::VecDeque;

use imbl::OrdSet;
use piecelog_proto::Version;
use piecelog_proto::codec::DecodeError;
use serde::{Deserialize, Serialize};
use triomphe::Arc;

pub(crate) use self::conflicts::ConflictResult;
pub(crate) use self::insertion::{PlacedRecord, estimate_deferred_work, estimate_entry_count};
pub(crate) use self::pending_copy::{CopySource, PendingCopy};
pub(crate) use self::resolution::PlanBuilder;
pub(crate) use self::view::IndexView;
use crate::block::{Block, Extent};
use crate::context::Context;
use crate::paged_map::PagedMap;
use crate::pieces::SequenceKey;
use crate::versions::VersionLog;

/// The cost of finding and rescheduling a block, in budget units.
pub(crate) const VISIT_UNITS: usize = 24;
/// The cost of copying an entry and counting its piece reference.
pub(crate) const ENTRY_UNITS: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PruningScope {
    All,
    /// Omits released holds. One may leave work in every block, which would multiply the cost of
    /// each commit for seconds.
    DueBlocks,
}

/// The properties of a block from which the sets and counters of the index are derived.
#[derive(Default)]
struct BlockSummary {
    due_version: Option<Version>,
    is_fragmented: bool,
    entry_count: u64,
    image_run_count: u64,
    packing_saved_bytes: i64,
}

impl From<&Block> for BlockSummary {
    fn from(block: &Block) -> Self {
        Self {
            due_version: block.get_due_version(),
            is_fragmented: block.is_fragmented(),
            entry_count: block.count_entries() as u64,
            image_run_count: block.usage.image_run_count.into(),
            packing_saved_bytes: block.count_packing_saved_bytes(),
        }
    }
}

/// A snapshot encodes the blocks and copies separately, and restoring them rebuilds the skipped fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BlockIndex {
    /// The unsealed blocks that have entries, by block index.
    #[serde(skip)]
    pub blocks: PagedMap<Arc<Block>>,
    /// By extent index. None is empty.
    #[serde(skip)]
    pub extents: PagedMap<Arc<Extent>>,
    #[serde(skip)]
    sealed_block_count: u64,
    /// Like `held_blocks`, with the indexes of extents.
    #[serde(skip)]
    held_extents: OrdSet<(Version, u64)>,
    /// The number of entries in `blocks`.
    #[serde(skip)]
    entry_count: u64,
    #[serde(skip)]
    pub fragmented_blocks: OrdSet<u64>,
    /// Blocks by the retention floor from which they have work.
    #[serde(skip)]
    due_blocks: OrdSet<(Version, u64)>,
    /// Oldest first.
    #[serde(skip)]
    pub pending_copies: VecDeque<PendingCopy>,
    /// The records of requests that are committed in steps. Only the last may still become a version.
    #[serde(skip)]
    pub staged_copies: Vec<(SequenceKey, PendingCopy)>,
    /// For each hold below the floor, the blocks that keep entries for it.
    pub held_blocks: OrdSet<(Version, u64)>,
    /// Released holds whose blocks have not all been pruned.
    released_holds: OrdSet<Version>,
    /// The latest version has only zeros from this offset.
    data_end: u64,
}

impl BlockIndex {
    pub fn restore_block(
        &mut self,
        block_index: u64,
        block: Arc<Block>,
    ) -> Result<(), DecodeError> {
        if !block.has_valid_counts() || self.blocks.get(block_index).is_some() {
            return Err(DecodeError::new(format_args!(
                "block {block_index} is repeated or has invalid counts"
            )));
        }
        self.update_sets(block_index, &BlockSummary::default(), &block.as_ref().into());
        self.blocks.insert(block_index, block);
        Ok(())
    }

    /// Applies `update` to a block, which is unsealed or created first, and removed if it ends empty.
    fn update_block(
        &mut self,
        block_index: u64,
        context: &mut Context,
        update: impl FnOnce(&mut Block, &mut Context),
    ) {
        let (before, block) = match self.blocks.get_mut(block_index) {
            Some(block) => (BlockSummary::from(&**block), block),
            None => {
                context.totals.block_count += 1;
                let block = self.take_sealed_block(block_index, context).unwrap_or_default();
                (BlockSummary::default(), self.blocks.insert(block_index, Arc::new(block)))
            }
        };
        let block = Arc::make_mut(block);
        let previous_version = block.last_version;
        update(block, context);
        if block.last_version != previous_version {
            context.changes.record_block(block_index, block.last_version);
        }
        while block.needs_analysis() && !context.budget.is_exhausted() {
            block.analyze_entries(context);
        }
        if context.has_feature_level(1) {
            block.pack_if_rewritten();
        }
        let after = BlockSummary::from(&*block);
        if after.entry_count == 0 {
            self.remove_block_if_empty(block_index, context);
        }
        context.image_run_count += after.image_run_count;
        context.image_run_count -= before.image_run_count;
        context.packing_saved_bytes += after.packing_saved_bytes - before.packing_saved_bytes;
        context.totals.entry_count += after.entry_count;
        context.totals.entry_count -= before.entry_count;
        self.update_sets(block_index, &before, &after);
    }

    fn remove_block_if_empty(&mut self, block_index: u64, context: &mut Context) {
        if self.blocks.get(block_index).is_some_and(|block| block.count_entries() == 0)
            && !self.has_pending_entries(block_index)
        {
            context.totals.block_count -= 1;
            self.blocks.remove(block_index);
        }
    }

    fn update_sets(&mut self, block_index: u64, before: &BlockSummary, after: &BlockSummary) {
        self.entry_count = self.entry_count + after.entry_count - before.entry_count;
        if before.due_version != after.due_version {
            if let Some(version) = before.due_version {
                self.due_blocks.remove(&(version, block_index));
            }
            self.due_blocks.extend(after.due_version.map(|version| (version, block_index)));
        }
        if after.is_fragmented && !before.is_fragmented {
            self.fragmented_blocks.insert(block_index);
        } else if before.is_fragmented && !after.is_fragmented {
            self.fragmented_blocks.remove(&block_index);
        }
    }

    /// Estimates the budget units for examining a block at `version` or later ones.
    pub fn estimate_visit_units(&self, block_index: u64, version: Version) -> usize {
        let block = self.blocks.get(block_index);
        VISIT_UNITS
            + self.pending_copies.len() * ENTRY_UNITS
            + match block {
                Some(block) => block.count_examined_entries(version),
                None => (self.find_extent(block_index))
                    .map_or(0, |(extent, _)| extent.estimate_decoding_units()),
            }
    }

    /// Schedules the pruning of what was kept for `version`, which is no longer retained.
    pub fn release_hold(&mut self, version: Version) {
        self.released_holds.insert(version);
    }

    pub fn has_due_work(&self, floor: Version) -> bool {
        self.find_due_block(floor).is_some() || !self.released_holds.is_empty()
    }

    /// Analyzes and prunes blocks until none in `scope` has work or the budget is exhausted. The two
    /// queues alternate, so neither starves.
    pub fn prune_blocks(
        &mut self,
        scope: PruningScope,
        versions: &VersionLog,
        context: &mut Context,
    ) {
        while !context.budget.is_exhausted() {
            let has_released_hold = scope == PruningScope::All && !self.released_holds.is_empty();
            match self.find_due_block(versions.get_floor()) {
                Some(block_index) => self.prune_block(block_index, None, versions, context),
                None if has_released_hold => {}
                None => break,
            }
            if has_released_hold {
                self.prune_released_hold(versions, context);
            }
            context.budget.consume_units(VISIT_UNITS);
        }
    }

    fn find_due_block(&self, floor: Version) -> Option<u64> {
        let &(due_version, block_index) = self.due_blocks.get_min()?;
        (due_version <= floor).then_some(block_index)
    }

    /// Prunes a block or an extent of the first released hold, or removes that hold if it has none.
    fn prune_released_hold(&mut self, versions: &VersionLog, context: &mut Context) {
        let Some(&hold) = self.released_holds.get_min() else { return };
        let find_index = |set: &OrdSet<(Version, u64)>| {
            Some(set.get_next(&(hold, 0)).filter(|key| key.0 == hold)?.1)
        };
        if let Some(block_index) = find_index(&self.held_blocks) {
            self.held_blocks.remove(&(hold, block_index));
            self.prune_block(block_index, Some(hold), versions, context);
        } else if let Some(extent_index) = find_index(&self.held_extents) {
            self.prune_extent(extent_index, hold, versions, context);
        } else {
            self.released_holds.remove(&hold);
        }
    }

    fn prune_block(
        &mut self,
        block_index: u64,
        released_hold: Option<Version>,
        versions: &VersionLog,
        context: &mut Context,
    ) {
        let mut holds = Vec::new();
        self.update_block(block_index, context, |block, context| {
            block.prune_entries(versions, released_hold, context, |hold| holds.push(hold));
        });
        holds.dedup();
        self.held_blocks.extend(holds.into_iter().map(|hold| (hold, block_index)));
    }
}
