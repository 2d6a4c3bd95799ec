//! A queue with absolute indexes whose clones share their chunks.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use triomphe::Arc;

const CHUNK_LENGTH: u64 = 512;
/// Freeing fewer removed items is not worth an allocation.
const MAX_UNFREED_COUNT: usize = 4;

/// The item with index `i` is the `i`-th ever pushed. Chunks start at multiples of
/// [`CHUNK_LENGTH`]. The first chunk may still contain removed items, or lack them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkedQueue<T> {
    indexes: Range<u64>,
    chunks: VecDeque<Arc<Vec<T>>>,
}

impl<T> Default for ChunkedQueue<T> {
    fn default() -> Self {
        Self { indexes: 0..0, chunks: VecDeque::new() }
    }
}

impl<T: Copy> ChunkedQueue<T> {
    pub fn get_indexes(&self) -> Range<u64> {
        self.indexes.clone()
    }

    pub fn get(&self, index: u64) -> Option<T> {
        self.indexes.contains(&index).then(|| {
            let chunk_index = index / CHUNK_LENGTH - self.indexes.start / CHUNK_LENGTH;
            let chunk = &self.chunks[chunk_index as usize];
            let chunk_end = (index | (CHUNK_LENGTH - 1)).min(self.indexes.end - 1) + 1;
            chunk[chunk.len() - (chunk_end - index) as usize]
        })
    }

    pub fn iter_from(&self, min_index: u64) -> impl Iterator<Item = T> {
        let indexes = min_index.max(self.indexes.start)..self.indexes.end;
        indexes.map(|index| self.get(index).expect("the index is within the queue"))
    }

    pub fn first(&self) -> Option<T> {
        self.get(self.indexes.start)
    }

    pub fn last(&self) -> Option<T> {
        self.get(self.indexes.end.checked_sub(1)?)
    }

    pub fn push(&mut self, item: T) {
        match self.chunks.back_mut() {
            Some(chunk) if !self.indexes.end.is_multiple_of(CHUNK_LENGTH) => {
                Arc::make_mut(chunk).push(item)
            }
            _ => self.chunks.push_back(Arc::new(vec![item])),
        }
        self.indexes.end += 1;
    }

    pub fn remove_before(&mut self, index: u64) {
        let start = index.clamp(self.indexes.start, self.indexes.end);
        self.chunks.drain(..(start / CHUNK_LENGTH - self.indexes.start / CHUNK_LENGTH) as usize);
        self.indexes.start = start;
    }

    /// Frees the removed items of a queue with one chunk, once they are most of it.
    pub fn shrink_if_sparse(&mut self) {
        let item_count = (self.indexes.end - self.indexes.start) as usize;
        if let (1, Some(chunk)) = (self.chunks.len(), self.chunks.front_mut())
            && chunk.len() > 4 * item_count + MAX_UNFREED_COUNT
        {
            *chunk = Arc::new(chunk[chunk.len() - item_count..].to_vec());
        }
        if self.chunks.capacity() > 4 * self.chunks.len() + MAX_UNFREED_COUNT {
            self.chunks.shrink_to_fit();
        }
    }

    /// Returns the first index whose item fails `predicate`, which must hold for a prefix.
    pub fn partition_point(&self, predicate: impl Fn(T) -> bool) -> u64 {
        let Range { mut start, mut end } = self.indexes;
        while start < end {
            let middle = start.midpoint(end);
            if self.get(middle).is_some_and(&predicate) {
                start = middle + 1;
            } else {
                end = middle;
            }
        }
        start
    }

    /// Detaches the chunks, so that a snapshot can encode them one at a time.
    pub fn take_chunks(&mut self) -> VecDeque<Arc<Vec<T>>> {
        std::mem::take(&mut self.chunks)
    }

    /// Returns whether the chunks of a restored queue hold exactly its indexes.
    pub fn has_valid_chunks(&self) -> bool {
        let Range { start, end } = self.indexes;
        let mut chunk_starts = (start - start % CHUNK_LENGTH..end).step_by(CHUNK_LENGTH as usize);
        let is_valid = |chunk: &Arc<Vec<T>>| {
            chunk_starts.next().is_some_and(|index| {
                let max_length = (end - index).min(CHUNK_LENGTH);
                let min_length = max_length - start.saturating_sub(index);
                (min_length..=max_length).contains(&(chunk.len() as u64))
            })
        };
        start <= end && self.chunks.iter().all(is_valid) && chunk_starts.next().is_none()
    }

    pub fn restore_chunk(&mut self, chunk: Arc<Vec<T>>) {
        self.chunks.push_back(chunk);
    }
}

impl<T: Copy> Extend<T> for ChunkedQueue<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.push(item));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexes_survive_removal_across_chunks() {
        let mut queue = ChunkedQueue::default();
        for (end, start) in [
            (3, 3),
            (100, 99),
            (200, 200),
            (512, 512),
            (2000, 513),
            (2048, 1536),
            (2100, 2098),
            (3000, 2098),
            (3073, 3073),
        ] {
            (queue.get_indexes().end..end).for_each(|index| queue.push(index));
            queue.remove_before(start);
            queue.shrink_if_sparse();
            assert!(queue.has_valid_chunks());
            for index in 0..=end {
                assert_eq!(queue.get(index), (start..end).contains(&index).then_some(index));
                assert_eq!(queue.partition_point(|item| item < index), index.max(start));
            }
        }
    }
}
