//! An ordered map for keys that mostly arrive in ascending order.
//!
//! Entries lie in sorted arrays, which ascending insertions fill completely. Compared with a B-tree
//! of single entries, it takes half the memory, and a lookup has fewer dependent cache misses.

use std::collections::BTreeMap;

use piecelog_proto::Sequence;

const MAX_CHUNK_LENGTH: usize = 64;

type Chunk<V> = Vec<(Sequence, V)>;

pub(super) struct SequenceMap<V> {
    /// Each chunk holds the entries from its key up to the next key. No chunk is empty.
    chunks: BTreeMap<Sequence, Chunk<V>>,
}

impl<V: Copy> SequenceMap<V> {
    pub fn new() -> Self {
        Self { chunks: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn get(&self, sequence: Sequence) -> Option<V> {
        let (_, chunk) = self.chunks.range(..=sequence).next_back()?;
        Some(chunk[search_chunk(chunk, sequence).ok()?].1)
    }

    pub fn get_mut(&mut self, sequence: Sequence) -> Option<&mut V> {
        let (_, chunk) = self.chunks.range_mut(..=sequence).next_back()?;
        search_chunk(chunk, sequence).ok().map(|index| &mut chunk[index].1)
    }

    /// `sequence` must be absent.
    pub fn insert(&mut self, sequence: Sequence, value: V) {
        let Some((_, chunk)) = self.chunks.range_mut(..=sequence).next_back() else {
            self.chunks.insert(Sequence(0), vec![(sequence, value)]);
            return;
        };
        let index = search_chunk(chunk, sequence).expect_err("the sequence is absent");
        if chunk.len() < MAX_CHUNK_LENGTH {
            chunk.insert(index, (sequence, value));
        } else if index == MAX_CHUNK_LENGTH {
            self.chunks.insert(sequence, vec![(sequence, value)]);
        } else {
            let upper_half = chunk.split_off(MAX_CHUNK_LENGTH / 2);
            chunk.shrink_to(chunk.len() + 1);
            self.chunks.insert(upper_half[0].0, upper_half);
            self.insert(sequence, value);
        }
    }

    pub fn remove(&mut self, sequence: Sequence) -> Option<V> {
        let (&key, chunk) = self.chunks.range_mut(..=sequence).next_back()?;
        let (_, value) = chunk.remove(search_chunk(chunk, sequence).ok()?);
        if chunk.is_empty() {
            self.chunks.remove(&key);
        } else if chunk.len() * 3 <= chunk.capacity() {
            chunk.shrink_to_fit();
        }
        Some(value)
    }

    /// Iterates over the entries above `after`, in ascending order.
    pub fn iter_after(&self, after: Option<Sequence>) -> impl Iterator<Item = (Sequence, V)> {
        let first_chunk = after.and_then(|after| self.chunks.range(..=after).next_back());
        let chunks = self.chunks.range(first_chunk.map_or(Sequence(0), |(&key, _)| key)..);
        let entries = chunks.flat_map(|(_, chunk)| chunk.iter().copied());
        entries.skip_while(move |&(sequence, _)| Some(sequence) <= after)
    }
}

/// Has the result of a binary search. A linear search loads its cache lines in parallel.
fn search_chunk<V>(chunk: &Chunk<V>, sequence: Sequence) -> Result<usize, usize> {
    match chunk.iter().rposition(|entry| entry.0 <= sequence) {
        Some(index) if chunk[index].0 == sequence => Ok(index),
        lower_index => Err(lower_index.map_or(0, |index| index + 1)),
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_behaves_like_a_b_tree() {
        let (mut map, mut expected) = (SequenceMap::new(), BTreeMap::new());
        let mut rng = SmallRng::seed_from_u64(1);
        for step in 0..40_000_u64 {
            // The phases are ascending insertion, random insertion, random removal and a sweep.
            let phase = step / 2000 % 4;
            let is_random = matches!(phase, 1 | 2);
            let sequence =
                Sequence(if is_random { rng.random_range(0..2000) } else { step % 2000 });
            assert_eq!(map.get(sequence), expected.get(&sequence).copied());
            if phase >= 2 && rng.random_bool(0.98) {
                assert_eq!(map.remove(sequence), expected.remove(&sequence));
            } else if !expected.contains_key(&sequence) && rng.random_bool(0.5) {
                map.insert(sequence, step);
                expected.insert(sequence, step);
            }
            let after = (step % 100 != 0).then_some(sequence);
            let following = expected.range(after.map_or(Sequence(0), Sequence::next)..);
            let following = following.map(|(&sequence, &value)| (sequence, value));
            assert!(map.iter_after(after).take(100).eq(following.take(100)), "step {step}");
        }
        expected.keys().for_each(|&sequence| assert!(map.remove(sequence).is_some()));
        assert!(map.is_empty());
    }
}
