//! Finds the chunks of live pieces that no retained version shows (I6).
//!
//! The leader runs the finder in rounds, each on a copy-on-write snapshot and without the state
//! lock. A round reports a piece only if it is settled, and the round has analyzed as many of its
//! entries as its reference count states. That covers pieces that span blocks, clones, restores and
//! pending copies, whose sources are held. What the finder remembers between rounds only decides
//! where it looks, so its loss cannot make a report wrong.

mod schedule;

use std::collections::BTreeSet;
use std::ops::Range;

use imbl::OrdMap;
use piecelog_proto::reclamation::{DeadChunks, PieceState};
use piecelog_proto::shard::ChunkRanges;
use piecelog_proto::{FileId, StorageGroupId, Version};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use triomphe::Arc;

use self::schedule::Schedule;
use crate::IndexChanges;
use crate::block::Overwrites;
use crate::file::File;
use crate::leases::{LeaseTable, Liveness};
use crate::owner_map::OwnerMap;
use crate::packs::{PACK_LEASE, PackTable};
use crate::pieces::{PieceTable, SequenceKey};

/// A file and the index of one of its blocks.
type BlockKey = (FileId, u64);

/// The index of a log group between two commands.
pub struct IndexSnapshot {
    /// Omits the packed files, which have neither unsealed blocks nor partly shown pieces.
    pub(crate) files: OrdMap<FileId, Arc<File>>,
    pub(crate) leases: LeaseTable,
    pub(crate) pieces: PieceTable,
    pub(crate) packs: PackTable,
    pub(crate) max_rewind_entries: usize,
}

impl IndexSnapshot {
    pub fn get_piece_state(&self, piece: SequenceKey) -> PieceState {
        self.leases.get_piece_state(piece)
    }

    /// Returns whether the block is sealed, and shows the whole of each of its pieces.
    fn has_whole_pieces(&self, (file, block_index): BlockKey) -> bool {
        let extent = self.files.get(&file).and_then(|file| file.index.find_extent(block_index));
        extent.is_some_and(|(extent, offset)| extent.partial_blocks >> offset & 1 == 0)
    }

    fn is_settled(&self, piece: SequenceKey) -> bool {
        self.get_piece_state(piece) != PieceState::Unsettled
    }
}

pub struct DeadChunkFinder {
    chunk_bytes: u32,
    schedule: Schedule,
    /// The blocks in which each piece with a reference count has been seen.
    locations: FxHashMap<SequenceKey, BlockRanges>,
    /// The length of the reported chunks of each piece that was live in the last round.
    dead_sizes: FxHashMap<SequenceKey, u32>,
    /// The sum of `dead_sizes`.
    dead_bytes: u64,
    owner_map: OwnerMap,
    overwrites: Overwrites,
}

/// What one round has seen in its snapshot.
#[derive(Default)]
struct Round {
    visited_blocks: FxHashSet<BlockKey>,
    references: FxHashMap<SequenceKey, References>,
    /// The pieces that may have dead chunks which have not been reported.
    candidates: Vec<SequenceKey>,
}

impl DeadChunkFinder {
    /// The finder starts with a sweep.
    pub fn new(block_bytes: u32, chunk_bytes: u32) -> Self {
        let (schedule, locations, dead_sizes, dead_bytes, overwrites) = Default::default();
        let owner_map = OwnerMap::new(block_bytes);
        let mut finder = Self {
            chunk_bytes,
            schedule,
            locations,
            dead_sizes,
            dead_bytes,
            owner_map,
            overwrites,
        };
        finder.request_sweep();
        finder
    }

    /// Makes later rounds report all dead chunks again.
    pub fn request_sweep(&mut self) {
        self.schedule.is_sweep_requested = true;
    }

    /// Returns whether a round without changes would find nothing.
    pub fn is_idle(&self) -> bool {
        self.schedule.is_idle()
    }

    /// Returns whether every block has been visited since the finder was created.
    pub fn has_finished_sweep(&self) -> bool {
        self.schedule.has_finished_sweep
    }

    /// Returns the total length of the reported chunks of the live pieces.
    pub fn count_dead_bytes(&self) -> u64 {
        self.dead_bytes
    }

    /// Runs one round. `snapshot` must contain the effects of `changes`.
    pub fn find_dead_chunks(
        &mut self,
        snapshot: &IndexSnapshot,
        changes: impl IntoIterator<Item = IndexChanges>,
    ) -> Vec<DeadChunks> {
        let (mut round, mut changed_files) = (Round::default(), BTreeSet::new());
        for IndexChanges { files, blocks, pieces, dead_pieces } in changes {
            changed_files.extend(files);
            let sizes = dead_pieces.iter().filter_map(|piece| self.dead_sizes.remove(piece));
            self.dead_bytes -= sizes.map(u64::from).sum::<u64>();
            round.candidates.extend(pieces);
            for (block, version) in blocks {
                self.schedule.wait_for_floor(block, version);
            }
        }
        for (block, min_version) in self.schedule.take_due_visits(snapshot, changed_files) {
            self.visit_block(snapshot, block, min_version, &mut round);
        }
        round.candidates.extend(self.schedule.sweep_packs(snapshot));
        self.dead_sizes.shrink_to(2 * self.dead_sizes.len());
        let mut candidates = std::mem::take(&mut round.candidates);
        candidates.sort_unstable();
        candidates.dedup();
        let examine_piece = |piece| self.examine_piece(snapshot, piece, &mut round);
        candidates.into_iter().filter_map(examine_piece).collect()
    }

    fn examine_piece(
        &mut self,
        snapshot: &IndexSnapshot,
        piece: SequenceKey,
        round: &mut Round,
    ) -> Option<DeadChunks> {
        if let (PACK_LEASE, sequence) = piece {
            let pack = snapshot.packs.by_number.get(sequence.0)?;
            let dead = pack.find_dead_chunks()?;
            self.record_dead_size(dead.piece, &dead.chunks, pack.count_bytes() as u32);
            return Some(dead);
        }
        let counted = snapshot.pieces.get(&piece);
        if let Some(BlockRanges(ranges)) = self.locations.get_mut(&piece) {
            // Unsealing a block of such a range records all blocks of its pieces as changed.
            ranges.retain(|(file, indexes)| {
                snapshot.files.contains_key(file)
                    && !indexes.clone().all(|index| snapshot.has_whole_pieces((*file, index)))
            });
            if counted.is_some() && !ranges.is_empty() {
                for (file, indexes) in ranges.clone() {
                    for index in indexes {
                        self.visit_block(snapshot, (file, index), Version(u64::MAX), round);
                    }
                }
            } else {
                self.locations.remove(&piece);
            }
        }
        let references = round.references.get_mut(&piece)?;
        if snapshot.leases.get_liveness(piece) == Liveness::Sealed {
            return None;
        }
        let (length, entry_count) = counted
            .map_or((references.first_entry_bytes, 1), |piece| (piece.length, piece.entry_count));
        // Further entries may be in other blocks, in pending copies, or above their file's floor.
        if references.entry_count != entry_count || length <= self.chunk_bytes {
            return None;
        }
        let chunks = references.list_dead_chunks(length.div_ceil(self.chunk_bytes));
        if chunks.is_empty() {
            return None;
        }
        if !snapshot.is_settled(piece) {
            self.schedule.wait_for_settlement(references.first_block, piece);
            return None;
        }
        self.record_dead_size(piece, &chunks, length);
        Some(DeadChunks { storage_group: references.storage_group, piece, chunks })
    }

    fn record_dead_size(&mut self, piece: SequenceKey, chunks: &ChunkRanges, piece_bytes: u32) {
        let get_offset = |chunk: u32| chunk.saturating_mul(self.chunk_bytes).min(piece_bytes);
        let lengths = chunks.iter().map(|range| get_offset(range.end) - get_offset(range.start));
        let byte_count = lengths.sum();
        self.dead_bytes += u64::from(byte_count);
        self.dead_bytes -= u64::from(self.dead_sizes.insert(piece, byte_count).unwrap_or(0));
    }

    /// Counts the references of a block, once per round. Pieces that were written or overwritten
    /// from `min_version` become candidates.
    fn visit_block(
        &mut self,
        snapshot: &IndexSnapshot,
        key: BlockKey,
        min_version: Version,
        round: &mut Round,
    ) {
        let Some(file) = snapshot.files.get(&key.0).filter(|_| round.visited_blocks.insert(key))
        else {
            return;
        };
        if snapshot.has_whole_pieces(key) {
            return;
        }
        let Some(block) = &file.index.get_block(key.1) else { return };
        self.overwrites.analyze_block(block, &file.versions, &mut self.owner_map);
        let Overwrites { entries, dead_entries, dead_ranges, holds, .. } = &self.overwrites;
        holds.iter().for_each(|&hold| self.schedule.wait_for_release(key, hold));
        if let Some(version) = block.find_version_after(file.versions.get_floor()) {
            self.schedule.wait_for_floor(key, version);
        }
        let mut later_ranges = dead_ranges.as_slice();
        for (index, entry) in entries.iter().chain(dead_entries).enumerate() {
            let count = later_ranges.iter().take_while(|range| range.entry_index == index).count();
            let ranges;
            (ranges, later_ranges) = later_ranges.split_at(count);
            let Some(piece) = entry.get_piece() else { continue };
            if entry.get_pack_number().is_some() {
                // A pack counts its own references, and records each chunk's death as a change.
                continue;
            }
            let is_overwritten = ranges.iter().any(|range| range.overwritten_at >= min_version);
            let is_changed = is_overwritten || entry.version >= min_version;
            // A lookup in `snapshot.pieces` for every entry would double the time of a round.
            if let Some(blocks) = self.locations.get_mut(&piece.key) {
                blocks.insert_block(key);
            } else if is_changed && snapshot.pieces.contains_key(&piece.key) {
                self.locations.entry(piece.key).or_default().insert_block(key);
            } else if !is_overwritten || entry.count_bytes() <= self.chunk_bytes {
                continue;
            }
            round.candidates.extend(is_changed.then_some(piece.key));
            let references = round.references.entry(piece.key).or_insert_with(|| References {
                storage_group: piece.storage_group,
                first_block: key,
                first_entry_bytes: entry.count_bytes(),
                entry_count: 0,
                live_chunks: SmallVec::new(),
            });
            references.entry_count += 1;
            if index < entries.len() {
                references
                    .add_live_chunks(self.overwrites.iter_live_offsets(index), self.chunk_bytes);
            }
        }
    }
}

/// The entries of one piece that a round has seen.
struct References {
    storage_group: StorageGroupId,
    first_block: BlockKey,
    first_entry_bytes: u32,
    entry_count: u64,
    /// In no particular order.
    live_chunks: SmallVec<[Range<u32>; 2]>,
}

impl References {
    fn add_live_chunks(&mut self, offsets: impl Iterator<Item = Range<u32>>, chunk_bytes: u32) {
        for Range { start, end } in offsets {
            let chunks = start / chunk_bytes..end.div_ceil(chunk_bytes);
            match self.live_chunks.last_mut() {
                Some(last) if (last.start..=last.end).contains(&chunks.start) => {
                    last.end = last.end.max(chunks.end);
                }
                _ => self.live_chunks.push(chunks),
            }
        }
    }

    fn list_dead_chunks(&mut self, chunk_count: u32) -> ChunkRanges {
        self.live_chunks.push(chunk_count..chunk_count);
        self.live_chunks.sort_unstable_by_key(|chunks| chunks.start);
        let mut start = 0;
        let gaps = self.live_chunks.iter().map(|live| {
            let gap = start..live.start;
            start = start.max(live.end);
            gap
        });
        gaps.collect()
    }
}

/// Ascending and disjoint ranges of block indexes.
#[derive(Default)]
struct BlockRanges(SmallVec<[(FileId, Range<u64>); 1]>);

impl BlockRanges {
    fn insert_block(&mut self, key @ (file, block_index): BlockKey) {
        let position = self.0.partition_point(|(file, indexes)| (*file, indexes.start) <= key);
        match self.0[..position].last_mut() {
            Some((other, indexes)) if *other == file && indexes.end >= block_index => {
                indexes.end = indexes.end.max(block_index + 1);
            }
            _ => self.0.insert(position, (file, block_index..block_index + 1)),
        }
    }
}
