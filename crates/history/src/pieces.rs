//! The `live` set of invariant I6, as reference counts, and the death queues.

use std::sync::Arc;

use imbl::OrdMap;
use piecelog_proto::plan::PieceLocation;
use piecelog_proto::reclamation::{DeadPieces, MAX_PIECES_PER_QUERY};
use piecelog_proto::{GroupId, LeaseId, PieceId, Sequence, StorageGroupId};
use serde::{Deserialize, Serialize};

use crate::chunked_queue::ChunkedQueue;

/// Identifies a piece, a request or a pin within one log group.
pub(crate) type SequenceKey = (LeaseId, Sequence);

pub(crate) type DeathQueue = ChunkedQueue<SequenceKey>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct PieceAddress {
    pub key: SequenceKey,
    pub storage_group: StorageGroupId,
}

impl PieceAddress {
    pub fn to_location(self, group: GroupId) -> PieceLocation {
        let (lease, sequence) = self.key;
        PieceLocation { id: PieceId { group, lease, sequence }, storage_group: self.storage_group }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LivePiece {
    pub length: u32,
    /// The reference count: the total length of the index entries that refer to the piece.
    pub referenced_bytes: u64,
}

#[derive(Clone, Default)]
pub(crate) struct PieceTable {
    pub live: OrdMap<SequenceKey, LivePiece>,
    pub death_queues: OrdMap<StorageGroupId, Arc<DeathQueue>>,
    live_bytes: u64,
}

impl PieceTable {
    pub fn count_pieces(&self) -> u64 {
        self.live.len() as u64
    }

    pub fn count_bytes(&self) -> u64 {
        self.live_bytes
    }

    /// Adds the references in `piece` to those that the piece may already have.
    pub fn insert_piece(&mut self, key: SequenceKey, piece: LivePiece) {
        match self.live.insert(key, piece) {
            None => self.live_bytes += u64::from(piece.length),
            Some(mut existing) => {
                existing.referenced_bytes += piece.referenced_bytes;
                self.live.insert(key, existing);
            }
        }
    }

    pub fn add_reference(&mut self, key: SequenceKey, byte_count: u32) {
        let piece = self.live.get_mut(&key).expect("an index entry refers to a live piece");
        piece.referenced_bytes += u64::from(byte_count);
    }

    /// Returns whether that was the last reference.
    pub fn remove_reference(&mut self, key: SequenceKey, byte_count: u32) -> bool {
        let mut piece = self.live.remove(&key).expect("an index entry refers to a live piece");
        piece.referenced_bytes -= u64::from(byte_count);
        if piece.referenced_bytes > 0 {
            self.live.insert(key, piece);
            return false;
        }
        self.live_bytes -= u64::from(piece.length);
        true
    }

    pub fn record_death(&mut self, piece: PieceAddress, max_queue_length: u64) {
        let queue = Arc::make_mut(self.death_queues.entry(piece.storage_group).or_default());
        queue.push(piece.key);
        queue.remove_before(queue.get_indexes().end.saturating_sub(max_queue_length));
    }

    pub fn count_deaths(&self, storage_group: StorageGroupId) -> u64 {
        self.death_queues.get(&storage_group).map_or(0, |queue| queue.get_indexes().end)
    }

    pub fn list_deaths(&self, storage_group: StorageGroupId, cursor: u64) -> DeadPieces {
        let Some(queue) = self.death_queues.get(&storage_group) else {
            return DeadPieces { next_cursor: cursor, ..DeadPieces::default() };
        };
        let indexes = queue.get_indexes();
        let start = cursor.max(indexes.start);
        let page_indexes = (start..indexes.end).take(MAX_PIECES_PER_QUERY);
        let pieces: Vec<_> = page_indexes.filter_map(|index| queue.get(index)).collect();
        DeadPieces { next_cursor: start + pieces.len() as u64, has_gap: start > cursor, pieces }
    }
}
