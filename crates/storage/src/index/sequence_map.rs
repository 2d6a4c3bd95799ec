//! An ordered map for keys that mostly arrive in ascending order.
//!
//! Entries lie in sorted arrays, which ascending insertions fill completely. Compared with a B-tree
//! of single entries, it takes half the memory, and a lookup has fewer dependent cache misses.

use std::collections::BTreeMap;

use piecelog_proto::Sequence;
use piecelog_proto::comparison::PieceDigest;

const MAX_CHUNK_LENGTH: usize = 64;

struct Chunk<V> {
    entries: Vec<(Sequence, V)>,
    /// The `sum` of the digest of the sequences.
    hash_sum: u64,
}

fn compute_digest<V>(entries: &[(Sequence, V)]) -> PieceDigest {
    entries.iter().map(|entry| PieceDigest::from_sequence(entry.0)).sum()
}

impl<V> Chunk<V> {
    fn new(entries: Vec<(Sequence, V)>) -> Self {
        Self { hash_sum: compute_digest(&entries).sum, entries }
    }
}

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
        let (_, Chunk { entries, .. }) = self.chunks.range(..=sequence).next_back()?;
        Some(entries[search_entries(entries, sequence).ok()?].1)
    }

    pub fn get_mut(&mut self, sequence: Sequence) -> Option<&mut V> {
        let (_, Chunk { entries, .. }) = self.chunks.range_mut(..=sequence).next_back()?;
        search_entries(entries, sequence).ok().map(|index| &mut entries[index].1)
    }

    /// `sequence` must be absent.
    pub fn insert(&mut self, sequence: Sequence, value: V) {
        let Some((_, chunk)) = self.chunks.range_mut(..=sequence).next_back() else {
            self.chunks.insert(Sequence(0), Chunk::new(vec![(sequence, value)]));
            return;
        };
        let Chunk { entries, hash_sum } = chunk;
        let index = search_entries(entries, sequence).expect_err("the sequence is absent");
        if entries.len() < MAX_CHUNK_LENGTH {
            entries.insert(index, (sequence, value));
            *hash_sum = hash_sum.wrapping_add(PieceDigest::from_sequence(sequence).sum);
        } else if index == MAX_CHUNK_LENGTH {
            self.chunks.insert(sequence, Chunk::new(vec![(sequence, value)]));
        } else {
            let upper_half = Chunk::new(entries.split_off(MAX_CHUNK_LENGTH / 2));
            entries.shrink_to(entries.len() + 1);
            *hash_sum = hash_sum.wrapping_sub(upper_half.hash_sum);
            self.chunks.insert(upper_half.entries[0].0, upper_half);
            self.insert(sequence, value);
        }
    }

    pub fn remove(&mut self, sequence: Sequence) -> Option<V> {
        let (&key, Chunk { entries, hash_sum }) = self.chunks.range_mut(..=sequence).next_back()?;
        let (_, value) = entries.remove(search_entries(entries, sequence).ok()?);
        *hash_sum = hash_sum.wrapping_sub(PieceDigest::from_sequence(sequence).sum);
        if entries.is_empty() {
            self.chunks.remove(&key);
        } else if entries.len() * 3 <= entries.capacity() {
            entries.shrink_to_fit();
        }
        Some(value)
    }

    /// Iterates over the chunks with entries above `after` and up to `last`, each with those entries.
    fn iter_chunks(
        &self,
        (after, last): SequenceRange,
    ) -> impl Iterator<Item = (&Chunk<V>, &[(Sequence, V)])> {
        let first_chunk = after.and_then(|after| self.chunks.range(..=after).next_back());
        let chunks = self.chunks.range(first_chunk.map_or(Sequence(0), |(&key, _)| key)..);
        chunks.take_while(move |&(&key, _)| key <= last).filter_map(move |(_, chunk)| {
            let count_entries =
                |max| search_entries(&chunk.entries, max).map_or_else(|n| n, |n| n + 1);
            let start = after.filter(|&after| after >= chunk.entries[0].0).map_or(0, count_entries);
            let entries = chunk.entries.get(start..count_entries(last))?;
            (!entries.is_empty()).then_some((chunk, entries))
        })
    }

    /// Iterates over the entries of `range` in ascending order.
    pub fn iter_range(&self, range: SequenceRange) -> impl Iterator<Item = (Sequence, V)> {
        self.iter_chunks(range).flat_map(|(_, entries)| entries.iter().copied())
    }

    /// Divides the entries of `range` into runs, and returns the last sequence and the digest of each.
    pub fn iter_digests(
        &self,
        range: SequenceRange,
    ) -> impl Iterator<Item = (Sequence, PieceDigest)> {
        self.iter_chunks(range).map(|(chunk, entries)| {
            let digest = match entries.len() == chunk.entries.len() {
                true => PieceDigest { count: entries.len() as u64, sum: chunk.hash_sum },
                false => compute_digest(entries),
            };
            (entries[entries.len() - 1].0, digest)
        })
    }
}

/// The sequences above the first, if any, and up to the second.
pub(super) type SequenceRange = (Option<Sequence>, Sequence);

/// Has the result of a binary search. A linear search loads its cache lines in parallel.
fn search_entries<V>(entries: &[(Sequence, V)], sequence: Sequence) -> Result<usize, usize> {
    match entries.iter().rposition(|entry| entry.0 <= sequence) {
        Some(index) if entries[index].0 == sequence => Ok(index),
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
            let last = Sequence(sequence.0 + rng.random_range(1..200));
            let entries = expected.range(after.map_or(Sequence(0), Sequence::next)..=last);
            let entries = Vec::from_iter(entries.map(|(&sequence, &value)| (sequence, value)));
            assert_eq!(Vec::from_iter(map.iter_range((after, last))), entries, "step {step}");
            let digest: PieceDigest = map.iter_digests((after, last)).map(|run| run.1).sum();
            assert_eq!(digest, compute_digest(&entries), "step {step}");
        }
        expected.keys().for_each(|&sequence| assert!(map.remove(sequence).is_some()));
        assert!(map.is_empty());
    }
}
