//! A map that evicts its oldest key.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashMap;

pub(crate) struct FifoCache<K, V> {
    values: FxHashMap<K, V>,
    /// Also has the removed keys.
    insertion_order: VecDeque<K>,
    max_count: usize,
}

impl<K: Copy + Eq + Hash, V> FifoCache<K, V> {
    pub fn new(max_count: usize) -> Self {
        Self { values: FxHashMap::default(), insertion_order: VecDeque::new(), max_count }
    }

    pub fn get(&self, key: K) -> Option<&V> {
        self.values.get(&key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.values.insert(key, value).is_none() {
            self.insertion_order.push_back(key);
        }
        if self.insertion_order.len() > self.max_count
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.values.remove(&oldest);
        }
    }

    pub fn remove(&mut self, key: K) {
        self.values.remove(&key);
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.max_count);
    }
}
