//! The leader's queue of partly dead pieces, which every storage node reads.
//!
//! It is bounded and not replicated. A node that has missed a part of it, or has restarted and so
//! lost its releases, causes a sweep that reports every piece again.

use std::collections::VecDeque;
use std::time::Duration;

use piecelog_proto::reclamation::{DeadChunkCursor, DeadChunkPage, DeadChunks, ListDeadChunks};
use tokio::time::Instant;

/// The most pieces in a batch. A page ends with the batch in which it reaches as many.
const BATCH_LENGTH: usize = 1024;
const MAX_BATCH_COUNT: usize = 1024;
const MAX_BATCH_AGE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct DeadChunkQueue {
    /// The cursor of the first batch.
    start_cursor: DeadChunkCursor,
    /// The pieces of each batch are sorted by storage group.
    batches: VecDeque<(Instant, Vec<DeadChunks>)>,
    /// A reader has asked for a batch that was dropped.
    pub has_gap: bool,
    /// The total length of the chunks that this leader has reported, of the pieces that are live.
    /// `None` until the first sweep has finished.
    pub dead_bytes: Option<u64>,
}

/// Prepares the argument of [`DeadChunkQueue::append_batches`].
pub(super) fn split_batches(mut pieces: Vec<DeadChunks>) -> Vec<Vec<DeadChunks>> {
    pieces.sort_by_key(|piece| piece.storage_group);
    let batch_count = pieces.len().div_ceil(BATCH_LENGTH);
    let mut pieces = pieces.into_iter();
    (0..batch_count).map(|_| pieces.by_ref().take(BATCH_LENGTH).collect()).collect()
}

impl DeadChunkQueue {
    pub fn new(term: u64) -> Self {
        Self { start_cursor: DeadChunkCursor { term, batch_index: 0 }, ..Self::default() }
    }

    /// Also drops the batches beyond the limits, and returns them so that the caller can free them
    /// without the lock.
    pub fn append_batches(&mut self, batches: Vec<Vec<DeadChunks>>) -> Vec<Vec<DeadChunks>> {
        let now = Instant::now();
        self.batches.extend(batches.into_iter().map(|batch| (now, batch)));
        let old_count = self.batches.partition_point(|(time, _)| now - *time > MAX_BATCH_AGE);
        let dropped_count = old_count.max(self.batches.len().saturating_sub(MAX_BATCH_COUNT));
        self.start_cursor.batch_index += dropped_count as u64;
        self.batches.drain(..dropped_count).map(|(_, batch)| batch).collect()
    }

    pub fn get_end_cursor(&self) -> DeadChunkCursor {
        let batch_index = self.start_cursor.batch_index + self.batches.len() as u64;
        DeadChunkCursor { batch_index, ..self.start_cursor }
    }

    pub fn read_page(&mut self, request: &ListDeadChunks) -> DeadChunkPage {
        let (cursor, start) = (request.cursor, self.start_cursor);
        let batch_index = if cursor.term == start.term { cursor.batch_index } else { 0 };
        self.has_gap |= batch_index < start.batch_index;
        let next_cursor =
            DeadChunkCursor { batch_index: batch_index.max(start.batch_index), ..start };
        let mut page = DeadChunkPage { next_cursor, ..DeadChunkPage::default() };
        let read_count = (next_cursor.batch_index - start.batch_index) as usize;
        for (_, batch) in self.batches.iter().skip(read_count) {
            page.has_more = page.pieces.len() >= BATCH_LENGTH;
            if page.has_more {
                break;
            }
            // In a large cluster, a reader has few of the groups of a batch.
            let mut pieces = batch.as_slice();
            for &id in &request.storage_groups {
                if pieces.first().is_some_and(|first| first.storage_group <= id) {
                    let start = pieces.partition_point(|piece| piece.storage_group < id);
                    let end = pieces.partition_point(|piece| piece.storage_group <= id);
                    page.pieces.extend_from_slice(&pieces[start..end]);
                    pieces = &pieces[end..];
                }
            }
            page.next_cursor.batch_index += 1;
        }
        page
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::{GroupId, LeaseId, Sequence, StorageGroupId};

    use super::*;

    /// Odd sequences are in storage group 1, and even ones in group 0.
    fn append_pieces(queue: &mut DeadChunkQueue, sequences: std::ops::Range<u64>) {
        let pieces = sequences.map(|sequence| DeadChunks {
            storage_group: StorageGroupId((sequence % 2) as _),
            piece: (LeaseId(1), Sequence(sequence)),
            chunks: std::iter::once(0..1).collect(),
        });
        queue.append_batches(split_batches(pieces.collect()));
    }

    fn read_sequences(queue: &mut DeadChunkQueue, cursor: &mut DeadChunkCursor) -> Vec<u64> {
        let mut sequences = Vec::new();
        loop {
            let storage_groups = vec![StorageGroupId(1)];
            let page = queue.read_page(&ListDeadChunks {
                group: GroupId(1),
                storage_groups,
                cursor: *cursor,
            });
            assert!(page.pieces.len() < 2 * BATCH_LENGTH);
            sequences.extend(page.pieces.iter().map(|dead| dead.piece.1.0));
            *cursor = page.next_cursor;
            if !page.has_more {
                return sequences;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_gets_each_piece_of_its_groups_once_or_causes_a_gap() {
        let mut queue = DeadChunkQueue::new(5);
        let mut cursor = DeadChunkCursor { term: 4, batch_index: 100 };
        append_pieces(&mut queue, 0..9000);
        assert_eq!(read_sequences(&mut queue, &mut cursor), Vec::from_iter((1..9000).step_by(2)));

        tokio::time::advance(MAX_BATCH_AGE * 2).await;
        append_pieces(&mut queue, 9000..9002);
        assert_eq!(read_sequences(&mut queue, &mut cursor), [9001]);
        assert!(!queue.has_gap);
        assert_eq!(read_sequences(&mut queue, &mut DeadChunkCursor::default()), [9001]);
        assert!(queue.has_gap);
    }
}
