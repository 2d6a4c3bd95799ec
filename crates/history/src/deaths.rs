//! The death queues, from which storage nodes learn which live pieces have died.

use imbl::OrdMap;
use piecelog_proto::StorageGroupId;
use piecelog_proto::reclamation::{DeadPieces, MAX_PIECES_PER_QUERY};
use triomphe::Arc;

use crate::chunked_queue::ChunkedQueue;
use crate::pieces::{PieceAddress, SequenceKey};

pub(crate) type DeathQueue = ChunkedQueue<SequenceKey>;

#[derive(Default)]
pub(crate) struct DeathQueues {
    pub queues: OrdMap<StorageGroupId, Arc<DeathQueue>>,
    /// The cursor of index 0 in every queue.
    pub base_cursor: u64,
}

impl DeathQueues {
    /// Each queue keeps an equal share of `max_total_length` deaths.
    pub fn record_death(&mut self, piece: PieceAddress, max_total_length: u64) {
        let max_length = max_total_length / self.queues.len().max(1) as u64;
        let queue = Arc::make_mut(match self.queues.get_mut(&piece.storage_group) {
            Some(queue) => queue,
            None => self.queues.entry(piece.storage_group).or_default(),
        });
        queue.push(piece.key);
        queue.remove_before(queue.get_indexes().end.saturating_sub(max_length));
    }

    /// Discards all queues and advances their cursors by `count`, so that every reader has a gap.
    pub fn skip_deaths(&mut self, count: u64) {
        let ends = self.queues.values().map(|queue| queue.get_indexes().end);
        self.base_cursor += ends.max().unwrap_or(0) + count;
        self.queues.clear();
    }

    pub fn get_end_cursor(&self, storage_group: StorageGroupId) -> u64 {
        self.base_cursor
            + self.queues.get(&storage_group).map_or(0, |queue| queue.get_indexes().end)
    }

    pub fn list_deaths(&self, storage_group: StorageGroupId, cursor: u64) -> DeadPieces {
        let empty_queue = DeathQueue::default();
        let queue = self.queues.get(&storage_group).map_or(&empty_queue, Arc::as_ref);
        let start = cursor.max(self.base_cursor + queue.get_indexes().start);
        let indexes =
            (start - self.base_cursor..queue.get_indexes().end).take(MAX_PIECES_PER_QUERY);
        let pieces: Vec<_> = indexes.filter_map(|index| queue.get(index)).collect();
        DeadPieces { next_cursor: start + pieces.len() as u64, has_gap: start > cursor, pieces }
    }
}
