//! The in-memory state of all disks: the index, and how much of each container is live.
//!
//! Invariant: the `live_bytes` of a container are the stored bytes of the indexed pieces in it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use parking_lot::Mutex;
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::shard::ChunkRanges;
use piecelog_proto::{PieceId, StorageGroupId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::Mutex as AsyncMutex;
use tokio::time::Instant;

use crate::disk::{ContainerKind, ContainerName, Disk};
use crate::index::{ContainerId, PieceIndex, StoredPiece};
use crate::inventory::ContainerTable;
use crate::piece::{PartId, PieceInfo, count_retained_bytes};
use crate::segment::record::{compute_record_length, compute_stored_bytes};
use crate::volume::layout::Layout;

/// The time for which background work skips a container after it has failed on it.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A bulk operation releases the lock after this many items, so that it does not delay puts.
pub(crate) const ITEMS_PER_LOCK: usize = 64;

pub(crate) type SharedCatalog = Arc<Mutex<Catalog>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ContainerState {
    /// A task owns it, and may still write to it.
    Open,
    Closed,
    /// Recovery could not identify all of its pieces. It is kept as durable evidence of that.
    Damaged,
    /// A failed container is cleaned regardless of its garbage, and its file is not reused.
    Failed,
}

#[derive(Clone)]
pub(crate) struct Container {
    pub disk: Arc<Disk>,
    pub name: ContainerName,
    pub state: ContainerState,
    /// Whether a piece in it was found corrupt since it was last checked for bad sectors.
    pub needs_sector_check: bool,
    /// Whether a restart would miss pieces, because the file is deleted or its metadata is corrupt.
    pub is_unrecoverable: bool,
    /// Increases when its owner starts and ends a replacement of its metadata, and is odd meanwhile.
    pub rewrite_count: u32,
    /// When the last successful verification of its metadata started. A verification holds the lock.
    pub verification_time: Arc<AsyncMutex<Option<Instant>>>,
    /// For a segment, the end of the last record that has been in the index.
    pub record_end_offset: u64,
    /// The space that its file takes.
    pub allocated_bytes: u64,
    /// Whether a volume has been written since `allocated_bytes` was measured.
    pub is_allocation_stale: bool,
    /// The part of `allocated_bytes` that the metadata of a sealed volume takes.
    pub overhead_bytes: u64,
    /// The total length of a segment's batches. For a volume, the space that pieces held or could
    /// have taken when it was last open.
    pub written_bytes: u64,
    /// The stored bytes of the indexed pieces in this container; 0 only if it has none.
    pub live_bytes: u64,
    pub creation_time: Instant,
    /// Background work skips the container until this time.
    pub retry_time: Instant,
}

impl Container {
    pub fn is_volume(&self) -> bool {
        self.name.kind == ContainerKind::Volume
    }

    /// Returns whether its dead space may be overwritten or returned to the file system.
    pub fn is_reusable(&self) -> bool {
        self.state == ContainerState::Closed && !self.needs_sector_check && !self.is_unrecoverable
    }

    /// Fails like [`piecelog_runtime::File::check_linked`] if a restart may not find a new piece.
    pub fn check_recoverable(&self) -> io::Result<()> {
        match self.is_unrecoverable {
            true => Err(io::Error::new(
                io::ErrorKind::NotFound,
                format!("{:?} is deleted or corrupt", self.name),
            )),
            false => Ok(()),
        }
    }

    /// Returns the space that cleaning a segment, or reopening a volume, would gain for puts.
    pub fn count_garbage_bytes(&self) -> u64 {
        self.written_bytes.saturating_sub(self.live_bytes)
    }

    /// Returns the space that trimming would return to the file system, which is 0 for a segment.
    pub fn count_slack_bytes(&self) -> u64 {
        let needed_bytes = self.live_bytes + self.overhead_bytes;
        if self.is_volume() { self.allocated_bytes.saturating_sub(needed_bytes) } else { 0 }
    }

    pub fn postpone_maintenance(&mut self) {
        self.retry_time = Instant::now() + RETRY_DELAY;
    }
}

#[derive(Default)]
pub(crate) struct Catalog {
    index: PieceIndex,
    pub containers: ContainerTable,
    /// The layout of each volume.
    layouts: FxHashMap<ContainerId, Layout>,
    /// The dead chunks of large pieces in segments. They only count as garbage. The cleaner moves
    /// them too, because a recovery of their log group may have made them live again.
    dead_chunks: FxHashMap<PieceId, ChunkRanges>,
    last_container: ContainerId,
    corrupt_pieces: BTreeSet<PartId>,
    /// The parts that have left `corrupt_pieces` without a put.
    pub readable_parts: Vec<PieceInfo>,
    pub piece_count: u64,
    /// The total length of the pieces, without released chunks.
    pub piece_bytes: u64,
    /// The space of the pieces of each storage group that has any.
    pub group_bytes: BTreeMap<StorageGroupId, u64>,
}

impl Catalog {
    pub fn index(&self) -> &PieceIndex {
        &self.index
    }

    /// Registers an open container without pieces. Only a volume has a `layout`.
    pub fn add_container(
        &mut self,
        disk: Arc<Disk>,
        sequence: u64,
        layout: Option<Layout>,
    ) -> ContainerId {
        let now = Instant::now();
        let kind = if layout.is_some() { ContainerKind::Volume } else { ContainerKind::Segment };
        let container = Container {
            disk,
            name: ContainerName { kind, sequence },
            state: ContainerState::Open,
            needs_sector_check: false,
            is_unrecoverable: false,
            rewrite_count: 0,
            verification_time: Arc::default(),
            record_end_offset: 0,
            allocated_bytes: 0,
            is_allocation_stale: false,
            overhead_bytes: 0,
            written_bytes: 0,
            live_bytes: 0,
            creation_time: now,
            retry_time: now,
        };
        self.last_container.0 += 1;
        let id = self.last_container;
        self.containers.insert(id, container);
        self.layouts.extend(layout.map(|layout| (id, layout)));
        id
    }

    /// Makes a closed container open, so that only the caller writes to it.
    pub fn acquire_container(&mut self, id: ContainerId) -> Option<Container> {
        let container = self.containers.get_mut(&id).filter(|container| container.is_reusable())?;
        container.state = ContainerState::Open;
        Some(container.clone())
    }

    pub fn remove_container(&mut self, id: ContainerId) -> Container {
        let container = self.containers.remove(&id).expect("the container is registered");
        assert_eq!(
            container.live_bytes, 0,
            "I6: {:?} is discarded with live pieces",
            container.name
        );
        self.layouts.remove(&id);
        container
    }

    pub fn get_container_mut(&mut self, id: ContainerId) -> &mut Container {
        self.containers.get_mut(&id).expect("a container stays registered while it is in use")
    }

    pub fn get_layout(&self, id: ContainerId) -> Option<&Layout> {
        self.layouts.get(&id)
    }

    pub fn get_layout_mut(&mut self, id: ContainerId) -> &mut Layout {
        self.layouts.get_mut(&id).expect("a volume stays registered while it is in use")
    }

    /// Returns the disk of a piece that is in the index.
    pub fn get_disk(&self, piece: &StoredPiece) -> &Arc<Disk> {
        &self.containers[&piece.location.container].disk
    }

    /// Returns those of `chunks` that are released.
    pub fn list_released(&self, piece: &StoredPiece, chunks: Range<u32>) -> ChunkRanges {
        let layout = self.get_layout(piece.location.container);
        layout.map(|layout| layout.list_released(piece, chunks)).unwrap_or_default()
    }

    /// Returns whether the index still refers to this copy of the piece.
    pub fn is_current(&self, piece: &StoredPiece) -> bool {
        self.index.get(piece.info.get_part_id()).as_ref() == Some(piece)
    }

    /// Adds a durable part, which replaces an earlier record of it. A copy also replaces the shards
    /// of its piece, so that the conversion of a coded group needs less space.
    pub fn insert_piece(&mut self, piece: StoredPiece) {
        match piece.info.shard {
            Some(_) => self.remove_part(piece.info.get_part_id()),
            None => self.remove_piece(piece.info.id),
        }
        self.insert_absent_piece(piece);
    }

    pub fn insert_absent_piece(&mut self, piece: StoredPiece) {
        self.index.insert(piece);
        self.account_piece(&piece, 1);
        let container = self.get_container_mut(piece.location.container);
        let end_offset =
            u64::from(piece.location.offset) + u64::from(compute_record_length(piece.info.length));
        container.record_end_offset = container.record_end_offset.max(end_offset);
        if container.is_unrecoverable {
            self.mark_corrupt(&piece);
        }
    }

    /// Removes all parts of the piece `id`.
    pub fn remove_piece(&mut self, id: PieceId) {
        self.remove_parts(id, |_| true);
    }

    pub fn remove_part(&mut self, id: PartId) {
        self.remove_parts(id.piece, |slot| slot == id.slot);
    }

    fn remove_parts(&mut self, id: PieceId, is_selected: impl Fn(Option<u8>) -> bool) {
        for piece in self.index.remove_parts(id, is_selected) {
            self.corrupt_pieces.remove(&piece.info.get_part_id());
            self.account_piece(&piece, -1);
            if piece.info.shard.is_none() {
                self.dead_chunks.remove(&id);
            }
        }
    }

    /// `chunks` are those of the whole piece. Their translation to the stripes of a shard must happen
    /// under the lock, because a copy can replace the shard at any time.
    pub fn release_chunks(&mut self, id: PieceId, chunks: &ChunkRanges) {
        for piece in SmallVec::<[_; 1]>::from_iter(self.index.list_parts(id)) {
            if self.layouts.contains_key(&piece.location.container)
                || u64::from(piece.info.length)
                    >= self.get_disk(&piece).options.min_volume_piece_bytes
            {
                let stripes = piece.info.shard.map(|shard| shard.list_covered_stripes(chunks));
                let old_sizes = self.measure_piece(&piece);
                self.mark_released(&piece, stripes.as_ref().unwrap_or(chunks));
                let sizes = self.measure_piece(&piece);
                if sizes != old_sizes {
                    self.account_bytes(&piece, [0, 1].map(|index| sizes[index] - old_sizes[index]));
                }
            }
        }
    }

    /// Counts the dead chunks of a piece in a segment as live again, until they are next released.
    pub fn forget_dead_chunks(&mut self, piece: &StoredPiece) {
        if self.is_current(piece) {
            self.account_piece(piece, -1);
            self.dead_chunks.remove(&piece.info.id);
            self.account_piece(piece, 1);
        }
    }

    /// Points each original that is still current to its rows in a new table.
    pub fn move_rows(&mut self, moves: &[(StoredPiece, StoredPiece)]) {
        for (original, moved) in moves {
            if self.get_layout_mut(original.location.container).is_indexed(original) {
                self.account_piece(original, -1);
                self.index.update(*moved);
                self.mark_released(
                    moved,
                    &self.list_released(original, 0..original.info.count_chunks()),
                );
                self.account_piece(moved, 1);
            }
        }
    }

    fn mark_released(&mut self, piece: &StoredPiece, chunks: &ChunkRanges) {
        if let Some(layout) = self.layouts.get_mut(&piece.location.container) {
            chunks.iter().for_each(|range| layout.mark_released(piece, range));
        } else {
            let chunk_count = piece.info.count_chunks();
            let clipped = chunks.iter().map(|range| range.start..range.end.min(chunk_count));
            let dead_chunks = self.dead_chunks.entry(piece.info.id).or_default();
            *dead_chunks = dead_chunks.union(&clipped.collect());
        }
    }

    /// Adds `piece` to the totals if `sign` is 1, and subtracts it if `sign` is -1.
    fn account_piece(&mut self, piece: &StoredPiece, sign: i64) {
        if let Some(layout) = self.layouts.get_mut(&piece.location.container) {
            layout.set_indexed(piece, sign > 0);
        }
        self.account_bytes(piece, self.measure_piece(piece).map(|size| sign * size));
        self.piece_count = self.piece_count.strict_add_signed(sign);
    }

    /// Returns the length of `piece` without its released chunks, and the space that it takes.
    fn measure_piece(&self, piece: &StoredPiece) -> [i64; 2] {
        let (length, stored_bytes) = match self.layouts.get(&piece.location.container) {
            Some(layout) => {
                let length = layout.count_retained_bytes(piece);
                (length, u64::from(length).next_multiple_of(CHUNK_BYTES as u64).max(1))
            }
            None => {
                let (length, dead_chunks) =
                    (piece.info.length, self.dead_chunks.get(&piece.info.id));
                let length =
                    dead_chunks.map_or(length, |chunks| count_retained_bytes(length, chunks));
                (length, compute_stored_bytes(length))
            }
        };
        [length.into(), stored_bytes as i64]
    }

    /// Adds a change of the result of [`Self::measure_piece`] to the totals.
    fn account_bytes(&mut self, piece: &StoredPiece, [length, stored_bytes]: [i64; 2]) {
        let live_bytes = &mut self.get_container_mut(piece.location.container).live_bytes;
        *live_bytes = live_bytes.strict_add_signed(stored_bytes);
        let group_bytes = self.group_bytes.entry(piece.info.storage_group).or_default();
        *group_bytes = group_bytes.strict_add_signed(stored_bytes);
        if *group_bytes == 0 {
            self.group_bytes.remove(&piece.info.storage_group);
        }
        self.piece_bytes = self.piece_bytes.strict_add_signed(length);
    }

    /// Does nothing if the piece has been moved, replaced or deleted since it was read.
    pub fn mark_corrupt(&mut self, piece: &StoredPiece) {
        if self.is_current(piece) && self.corrupt_pieces.insert(piece.info.get_part_id()) {
            let Container { disk, name, needs_sector_check, is_unrecoverable, .. } =
                self.get_container_mut(piece.location.container);
            if !disk.health.has_failed() && !*is_unrecoverable {
                tracing::error!(piece = %piece.info.id, %disk, ?name, "found a corrupt piece");
                disk.health.request_probe();
                *needs_sector_check = true;
            }
        }
    }

    /// Does nothing if the container has been removed.
    pub fn mark_unrecoverable(&mut self, id: ContainerId, cause: &dyn fmt::Display) {
        if let Some(Container { disk, name, is_unrecoverable: is_unrecoverable @ false, .. }) =
            self.containers.get_mut(&id)
        {
            tracing::error!(%disk, ?name, %cause, "a restart would lose the pieces of a file");
            *is_unrecoverable = true;
            disk.health.container_losses.notify_one();
        }
    }

    /// Records a verification of the whole piece on the device, which shows that an error was transient.
    pub fn mark_intact(&mut self, piece: &StoredPiece) {
        if self.is_corrupt(piece.info.get_part_id())
            && self.is_current(piece)
            && !self.get_disk(piece).health.is_evacuating()
        {
            self.corrupt_pieces.remove(&piece.info.get_part_id());
            self.readable_parts.push(piece.info);
        }
    }

    pub fn is_corrupt(&self, id: PartId) -> bool {
        self.corrupt_pieces.contains(&id)
    }

    pub fn count_corrupt_pieces(&self) -> usize {
        self.corrupt_pieces.len()
    }

    pub fn list_corrupt_pieces(&self) -> Vec<PieceInfo> {
        self.corrupt_pieces.iter().filter_map(|&id| Some(self.index.get(id)?.info)).collect()
    }
}
