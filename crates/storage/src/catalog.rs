//! The in-memory state of all disks: the index, and how much of each segment is live.
//!
//! Invariant: the `live_bytes` of a segment are the stored bytes of the indexed pieces in it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use piecelog_proto::PieceId;
use tokio::time::Instant;

use crate::disk::Disk;
use crate::index::{PieceIndex, SegmentId, StoredPiece};
use crate::piece::PieceInfo;
use crate::record::compute_stored_bytes;

/// A bulk operation releases the lock after this many items, so that it does not delay puts.
pub(crate) const ITEMS_PER_LOCK: usize = 256;

pub(crate) type SharedCatalog = Arc<Mutex<Catalog>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SegmentState {
    /// A writer may still append to it.
    Open,
    Closed,
    /// Recovery could not identify all of its pieces. It is kept as durable evidence of that.
    Damaged,
    /// It is cleaned regardless of its garbage, and its file is not reused.
    Failed,
}

#[derive(Clone)]
pub(crate) struct Segment {
    pub disk: Arc<Disk>,
    pub sequence: u64,
    pub state: SegmentState,
    pub file_length: u64,
    /// The total length of its batches.
    pub written_bytes: u64,
    pub live_bytes: u64,
    pub creation_time: Instant,
    /// The cleaner skips the segment until this time, after it has failed to clean it.
    pub retry_time: Instant,
}

#[derive(Default)]
pub(crate) struct Catalog {
    index: PieceIndex,
    pub segments: BTreeMap<SegmentId, Segment>,
    last_segment: SegmentId,
    corrupt_pieces: BTreeSet<PieceId>,
    pub piece_count: u64,
    pub piece_bytes: u64,
}

/// Returns a copy of the segments of `disk`. A large disk has over 100,000, so it takes the lock
/// once per page.
pub(crate) fn list_segments(
    catalog: &SharedCatalog,
    disk: &Arc<Disk>,
) -> Vec<(SegmentId, Segment)> {
    let (mut segments, mut next_id) = (Vec::new(), Some(SegmentId(0)));
    while let Some(first_id) = next_id {
        let catalog = catalog.lock();
        let mut entries = catalog.segments.range(first_id..);
        let page = entries.by_ref().take(ITEMS_PER_LOCK);
        let page = page.filter(|(_, segment)| Arc::ptr_eq(&segment.disk, disk));
        segments.extend(page.map(|(&id, segment)| (id, segment.clone())));
        next_id = entries.next().map(|(&id, _)| id);
        MutexGuard::unlock_fair(catalog);
    }
    segments
}

/// Returns the total length of the segment files and free files of `disk`.
pub(crate) fn count_used_bytes(catalog: &SharedCatalog, disk: &Arc<Disk>) -> u64 {
    let lengths = list_segments(catalog, disk).into_iter().map(|(_, segment)| segment.file_length);
    lengths.sum::<u64>() + disk.directory.count_free_bytes()
}

impl Catalog {
    pub fn index(&self) -> &PieceIndex {
        &self.index
    }

    /// Registers an open segment without pieces.
    pub fn add_segment(&mut self, disk: Arc<Disk>, sequence: u64, file_length: u64) -> SegmentId {
        let now = Instant::now();
        let segment = Segment {
            disk,
            sequence,
            state: SegmentState::Open,
            file_length,
            written_bytes: 0,
            live_bytes: 0,
            creation_time: now,
            retry_time: now,
        };
        self.last_segment.0 += 1;
        self.segments.insert(self.last_segment, segment);
        self.last_segment
    }

    pub fn get_segment_mut(&mut self, id: SegmentId) -> &mut Segment {
        self.segments.get_mut(&id).expect("a segment stays registered while it is in use")
    }

    /// Returns whether the index still refers to this copy of the piece.
    pub fn is_current(&self, piece: &StoredPiece) -> bool {
        self.index.get(piece.info.id).as_ref() == Some(piece)
    }

    /// Adds a durable piece, which replaces any other copy.
    pub fn insert_piece(&mut self, piece: StoredPiece) {
        self.remove_piece(piece.info.id);
        self.insert_absent_piece(piece);
    }

    pub fn insert_absent_piece(&mut self, piece: StoredPiece) {
        self.index.insert(piece);
        let length = piece.info.length;
        self.get_segment_mut(piece.location.segment).live_bytes += compute_stored_bytes(length);
        self.piece_count += 1;
        self.piece_bytes += u64::from(length);
    }

    pub fn remove_piece(&mut self, id: PieceId) {
        let Some(piece) = self.index.remove(id) else { return };
        self.corrupt_pieces.remove(&id);
        let length = piece.info.length;
        self.get_segment_mut(piece.location.segment).live_bytes -= compute_stored_bytes(length);
        self.piece_count -= 1;
        self.piece_bytes -= u64::from(length);
    }

    /// Does nothing if the piece has been moved, replaced or deleted since it was read.
    pub fn mark_corrupt(&mut self, piece: &StoredPiece) {
        if self.is_current(piece) && self.corrupt_pieces.insert(piece.info.id) {
            let Segment { disk, sequence, .. } = &self.segments[&piece.location.segment];
            tracing::error!(piece = %piece.info.id, %disk, sequence, "found a corrupt piece");
        }
    }

    /// Records a successful read of the whole piece, which shows that an error was transient.
    pub fn mark_intact(&mut self, piece: &StoredPiece) {
        if self.is_corrupt(piece.info.id) && self.is_current(piece) {
            self.corrupt_pieces.remove(&piece.info.id);
        }
    }

    pub fn is_corrupt(&self, id: PieceId) -> bool {
        self.corrupt_pieces.contains(&id)
    }

    pub fn list_corrupt_pieces(&self) -> Vec<PieceInfo> {
        self.corrupt_pieces.iter().filter_map(|&id| Some(self.index.get(id)?.info)).collect()
    }
}
