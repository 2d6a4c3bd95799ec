//! Decides which blocks may have new dead bytes.
//!
//! Bytes die when the floor reaches the entry that overwrote them, or when the last hold that shows
//! them is released. A *sweep* visits all blocks and packs slowly, for what died before this schedule began.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::{FileId, Sequence, Version};

use super::{BlockKey, IndexSnapshot};
use crate::block::{BLOCKS_PER_EXTENT, iter_offsets};
use crate::packs::PACK_LEASE;
use crate::pieces::SequenceKey;

/// A round of the sweep ends at this many entries, blocks and files.
const SWEPT_ITEMS_PER_ROUND: usize = 1 << 15;
/// Skipping this many extents takes as long as visiting an entry.
const EXTENTS_PER_ITEM: usize = 16;

/// For each block, the lowest version whose overwrites may not have been reported.
pub(super) type Visits = BTreeMap<BlockKey, Version>;

#[derive(Default)]
pub(super) struct Schedule {
    /// Each is due when the floor reaches its version.
    floor_visits: Visits,
    /// `(file, hold, block index)`. Each is due when its hold is released.
    hold_visits: BTreeSet<(FileId, Version, u64)>,
    /// Each is due when its piece is settled.
    settlement_visits: BTreeMap<SequenceKey, BlockKey>,
    /// The next block of the running sweep.
    sweep_cursor: Option<BlockKey>,
    /// Likewise, the number of its next pack.
    pack_cursor: Option<u64>,
    pub is_sweep_requested: bool,
    pub has_finished_sweep: bool,
}

impl Schedule {
    pub fn wait_for_floor(&mut self, block: BlockKey, version: Version) {
        add_visit(&mut self.floor_visits, block, version);
    }

    pub fn wait_for_release(&mut self, (file, block_index): BlockKey, hold: Version) {
        self.hold_visits.insert((file, hold, block_index));
    }

    pub fn wait_for_settlement(&mut self, block: BlockKey, piece: SequenceKey) {
        self.settlement_visits.insert(piece, block);
    }

    /// Returns whether no visit can become due without a change of a file.
    pub fn is_idle(&self) -> bool {
        self.settlement_visits.is_empty() && !self.is_sweeping() && !self.is_sweep_requested
    }

    fn is_sweeping(&self) -> bool {
        self.sweep_cursor.is_some() || self.pack_cursor.is_some()
    }

    /// Returns the packs of one round. It must follow [`Self::take_due_visits`].
    pub fn sweep_packs(&mut self, snapshot: &IndexSnapshot) -> Vec<SequenceKey> {
        let packs = self.pack_cursor.map(|start| snapshot.packs.by_number.iter_from(start));
        let mut numbers = packs.into_iter().flatten().map(|(number, _)| number);
        let swept = numbers.by_ref().take(SWEPT_ITEMS_PER_ROUND);
        let pieces = swept.map(|number| (PACK_LEASE, Sequence(number))).collect();
        self.pack_cursor = numbers.next();
        self.has_finished_sweep |= !self.is_sweeping();
        pieces
    }

    pub fn take_due_visits(
        &mut self,
        snapshot: &IndexSnapshot,
        changed_files: BTreeSet<FileId>,
    ) -> Visits {
        let mut visits = Visits::new();
        for id in changed_files {
            let versions = snapshot.files.get(&id).map(|file| &file.versions);
            let floor = versions.map_or(Version(u64::MAX), |versions| versions.get_floor());
            let blocks = (id, 0)..=(id, u64::MAX);
            visits.extend(self.floor_visits.extract_if(blocks, |_, version| *version <= floor));
            let mut min_key = (id, Version(0), 0);
            while let Some(&(file, hold, _)) = self.hold_visits.range(min_key..).next()
                && file == id
            {
                min_key = (id, hold.next(), 0);
                if versions.is_none_or(|versions| !versions.is_held(hold)) {
                    let keys = self.hold_visits.extract_if((id, hold, 0)..min_key, |_| true);
                    keys.for_each(|(_, _, index)| add_visit(&mut visits, (id, index), hold.next()));
                }
            }
        }
        for (_, block) in self.settlement_visits.extract_if(.., |&key, _| snapshot.is_settled(key))
        {
            visits.insert(block, Version(0));
        }
        if !self.is_sweeping() && std::mem::take(&mut self.is_sweep_requested) {
            (self.sweep_cursor, self.pack_cursor) = (Some(BlockKey::default()), Some(0));
        }
        self.sweep_cursor =
            self.sweep_cursor.and_then(|start| sweep_blocks(snapshot, start, &mut visits));
        visits
    }
}

fn add_visit(visits: &mut Visits, block: BlockKey, version: Version) {
    let min_version = visits.entry(block).or_insert(version);
    *min_version = version.min(*min_version);
}

/// Adds the blocks of one round from `start` to `visits`, and returns the next block.
fn sweep_blocks(
    snapshot: &IndexSnapshot,
    start: BlockKey,
    visits: &mut Visits,
) -> Option<BlockKey> {
    let (mut item_count, mut extent_count) = (0, 0);
    for (&id, file) in snapshot.files.range(start.0..) {
        if item_count >= SWEPT_ITEMS_PER_ROUND {
            return Some((id, 0));
        }
        item_count += 1;
        let (blocks, extents) = (&file.index.blocks, &file.index.extents);
        let min_index = if id == start.0 { start.1 } else { 0 };
        let mut blocks = blocks.iter_from(min_index).peekable();
        let mut extents = extents.iter_from(min_index / BLOCKS_PER_EXTENT).peekable();
        loop {
            let block_index = blocks.peek().map_or(u64::MAX, |&(index, _)| index);
            let extent = extents.next_if(|&(index, _)| index * BLOCKS_PER_EXTENT <= block_index);
            if let Some((index, extent)) = extent {
                let first_index = index * BLOCKS_PER_EXTENT;
                if item_count >= SWEPT_ITEMS_PER_ROUND && first_index > min_index {
                    return Some((id, first_index));
                }
                // The other sealed blocks have no dead chunks.
                for offset in iter_offsets(extent.blocks & extent.partial_blocks) {
                    item_count += 2;
                    visits.insert((id, first_index + u64::from(offset)), Version(0));
                }
                extent_count += 1;
                item_count += usize::from(extent_count % EXTENTS_PER_ITEM == 0);
            } else if let Some((index, block)) = blocks.next() {
                if item_count >= SWEPT_ITEMS_PER_ROUND {
                    return Some((id, index));
                }
                item_count += 1 + block.count_entries();
                visits.insert((id, index), Version(0));
            } else {
                break;
            }
        }
    }
    None
}
