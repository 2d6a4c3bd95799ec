//! The pieces that the node has stored recently. Reclamation and repair start from these, so their
//! cost follows the rate of change and not the stored volume.

use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::{GroupId, PieceId, StorageGroupId};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::Instant;

#[derive(Default)]
pub struct StoredPieceLog {
    /// The pieces that the reclaimer of each log group has not taken yet.
    unchecked: FxHashMap<GroupId, PieceQueue>,
    recent: FxHashMap<StorageGroupId, RecentQueue>,
}

#[derive(Default)]
struct PieceQueue {
    pieces: Vec<PieceId>,
    first_piece: Arc<Notify>,
}

#[derive(Default)]
struct RecentQueue {
    /// The number of entries that have been discarded.
    start_cursor: u64,
    /// A contiguous queue would copy megabytes when it grows, on all members at the same time.
    entries: imbl::Vector<(Instant, PieceId)>,
}

impl StoredPieceLog {
    pub fn record_piece(&mut self, storage_group: StorageGroupId, piece: PieceId) {
        let queue = self.unchecked.entry(piece.group).or_default();
        if queue.pieces.is_empty() {
            queue.first_piece.notify_one();
        }
        queue.pieces.push(piece);
        self.recent.entry(storage_group).or_default().entries.push_back((Instant::now(), piece));
    }

    pub fn take_unchecked(&mut self, log_group: GroupId) -> Vec<PieceId> {
        std::mem::take(&mut self.unchecked.entry(log_group).or_default().pieces)
    }

    /// The result is notified when `log_group` gets an unchecked piece after it had none.
    pub fn subscribe_unchecked(&mut self, log_group: GroupId) -> Arc<Notify> {
        self.unchecked.entry(log_group).or_default().first_piece.clone()
    }

    pub fn get_end_cursor(&mut self, storage_group: StorageGroupId) -> u64 {
        let queue = self.recent.entry(storage_group).or_default();
        queue.start_cursor + queue.entries.len() as u64
    }

    /// Returns up to `max_count` pieces from `cursor` that are at least `min_age` old, or `None` if
    /// some have been discarded.
    pub fn list_recent(
        &mut self,
        storage_group: StorageGroupId,
        cursor: u64,
        min_age: Duration,
        max_count: usize,
    ) -> Option<Vec<PieceId>> {
        let queue = self.recent.entry(storage_group).or_default();
        let now = Instant::now();
        let start_index = cursor.checked_sub(queue.start_cursor)? as usize;
        let entries = (start_index..queue.entries.len()).map(|index| &queue.entries[index]);
        let entries = entries.take(max_count).take_while(|(time, _)| *time + min_age <= now);
        Some(entries.map(|&(_, piece)| piece).collect())
    }

    /// Makes every peer list all pieces again.
    pub fn invalidate_cursors(&mut self) {
        for RecentQueue { start_cursor, entries } in self.recent.values_mut() {
            *start_cursor += std::mem::take(entries).len() as u64 + 1;
        }
    }

    pub fn discard_older_than(&mut self, max_age: Duration) {
        let now = Instant::now();
        for RecentQueue { start_cursor, entries } in self.recent.values_mut() {
            while entries.front().is_some_and(|(time, _)| now - *time > max_age) {
                entries.pop_front();
                *start_cursor += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::{LeaseId, Sequence};

    use super::*;

    const GROUP: StorageGroupId = StorageGroupId(7);
    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_listing_omits_new_pieces_and_reports_discarded_ones() {
        let pieces = [0, 1, 2].map(|number| PieceId {
            group: GroupId(1),
            lease: LeaseId(1),
            sequence: Sequence(number),
        });
        let mut stored_piece_log = StoredPieceLog::default();
        for piece in pieces {
            tokio::time::advance(SECOND).await;
            stored_piece_log.record_piece(GROUP, piece);
        }
        assert_eq!(stored_piece_log.list_recent(GROUP, 0, SECOND, 10).unwrap(), pieces[..2]);
        stored_piece_log.discard_older_than(SECOND);
        assert_eq!(stored_piece_log.list_recent(GROUP, 0, SECOND, 10), None);
        assert_eq!(
            stored_piece_log.list_recent(GROUP, 1, Duration::ZERO, 1).unwrap(),
            pieces[1..2]
        );
        assert_eq!(stored_piece_log.get_end_cursor(GROUP), 3);
    }
}
