//! An ordered map for sequences that are inserted and removed in roughly ascending order.
//!
//! A sliding window with a slot per sequence holds the highest ones, which needs no search and no
//! allocation. A value that stays for longer, such as a pin, moves to a tree.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use piecelog_proto::Sequence;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Bounds the time of a removal that finds no value.
const MAX_WINDOW_LENGTH: usize = 4096;
/// Bounds the memory of the window.
const MAX_SLOTS_PER_VALUE: usize = 4;

#[derive(Clone, Debug)]
pub(super) struct SequenceMap<V> {
    /// The sequences below `window_start`.
    tree: BTreeMap<Sequence, V>,
    window_start: u64,
    window: VecDeque<Option<V>>,
    occupied_slot_count: usize,
}

impl<V> Default for SequenceMap<V> {
    fn default() -> Self {
        Self {
            tree: BTreeMap::new(),
            window_start: 0,
            window: VecDeque::new(),
            occupied_slot_count: 0,
        }
    }
}

impl<V> SequenceMap<V> {
    pub fn len(&self) -> usize {
        self.tree.len() + self.occupied_slot_count
    }

    pub fn get(&self, sequence: Sequence) -> Option<&V> {
        match sequence.0.checked_sub(self.window_start) {
            Some(index) => self.window.get(index as usize)?.as_ref(),
            None => self.tree.get(&sequence),
        }
    }

    pub fn get_mut(&mut self, sequence: Sequence) -> Option<&mut V> {
        match sequence.0.checked_sub(self.window_start) {
            Some(index) => self.window.get_mut(index as usize)?.as_mut(),
            None => self.tree.get_mut(&sequence),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Sequence, &V)> {
        let slots = self.window.iter().zip(self.window_start..=u64::MAX);
        let window = slots.filter_map(|(slot, number)| Some((Sequence(number), slot.as_ref()?)));
        self.tree.iter().map(|(&sequence, value)| (sequence, value)).chain(window)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.tree.values_mut().chain(self.window.iter_mut().flatten())
    }

    /// Inserts an absent sequence.
    pub fn insert(&mut self, sequence: Sequence, value: V) {
        if sequence.0 < self.window_start {
            self.tree.insert(sequence, value);
            return;
        }
        let max_length = MAX_WINDOW_LENGTH.min(MAX_SLOTS_PER_VALUE * (self.len() + 1));
        self.advance_window(sequence.0.saturating_sub(max_length as u64 - 1));
        let index = (sequence.0 - self.window_start) as usize;
        self.window.resize_with(self.window.len().max(index + 1), || None);
        self.window[index] = Some(value);
        self.occupied_slot_count += 1;
    }

    fn advance_window(&mut self, min_start: u64) {
        while self.window_start < min_start
            && let Some(slot) = self.window.pop_front()
        {
            if let Some(value) = slot {
                self.tree.insert(Sequence(self.window_start), value);
                self.occupied_slot_count -= 1;
            }
            self.window_start += 1;
        }
        self.window_start = self.window_start.max(min_start);
    }

    /// Passes the values in `sequences` that satisfy `is_removed` to `on_removal`, in ascending order.
    pub fn remove_values(
        &mut self,
        sequences: RangeInclusive<Sequence>,
        is_removed: impl Fn(&V) -> bool,
        mut on_removal: impl FnMut(V),
    ) {
        let (first, last) = (sequences.start().0, sequences.end().0);
        if first < self.window_start && !self.tree.is_empty() {
            let removed = self.tree.extract_if(sequences, |_, value| is_removed(value));
            removed.for_each(|(_, value)| on_removal(value));
        }
        for number in first.max(self.window_start)..=last {
            let Some(slot) = self.window.get_mut((number - self.window_start) as usize) else {
                break;
            };
            if let Some(value) = slot.take_if(|value| is_removed(value)) {
                self.occupied_slot_count -= 1;
                on_removal(value);
            }
        }
        while self.window.pop_front_if(|slot| slot.is_none()).is_some() {
            self.window_start = self.window_start.saturating_add(1);
        }
        if self.window.is_empty() {
            self.window.shrink_to(4 * MAX_SLOTS_PER_VALUE);
        }
    }
}

impl<V: Serialize> Serialize for SequenceMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(Vec::from_iter(self.iter()))
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for SequenceMap<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        for (sequence, value) in BTreeMap::deserialize(deserializer)? {
            map.insert(sequence, value);
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::codec;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn operations_and_encoding_match_a_btree_map() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut map, mut model) = (SequenceMap::default(), BTreeMap::new());
        for value in 0..20_000u64 {
            let max_distance = 1 << rng.random_range(0..13);
            let sequence = Sequence((2 * value).saturating_sub(rng.random_range(0..max_distance)));
            assert_eq!(map.get(sequence), model.get(&sequence));
            assert_eq!(map.get_mut(sequence), model.get_mut(&sequence));
            model.entry(sequence).or_insert_with(|| {
                map.insert(sequence, value);
                value
            });
            assert!(map.window.len() <= MAX_WINDOW_LENGTH);
            if value % 16 == 0 {
                let sequences = sequence..=Sequence(sequence.0 + rng.random_range(1..40));
                let mut removed = Vec::new();
                map.remove_values(sequences.clone(), |value| value % 4 > 0, |v| removed.push(v));
                let expected = model.extract_if(sequences, |_, value| *value % 4 > 0);
                assert!(expected.map(|(_, value)| value).eq(removed));
            }
            if value % 4999 == 0 {
                assert_eq!(codec::encode(&map), codec::encode(&model));
                map = codec::decode(&codec::encode(&map)).unwrap();
            }
        }
        map.insert(Sequence(u64::MAX), *model.entry(Sequence(u64::MAX)).or_default());
        assert!(map.iter().eq(model.iter().map(|(&sequence, value)| (sequence, value))));
        let mut removed = Vec::new();
        map.remove_values(Sequence(0)..=Sequence(u64::MAX), |_| true, |value| removed.push(value));
        assert!(model.into_values().eq(removed));
        assert_eq!(map.len(), 0);
    }
}
