//! An ordered copy-on-write map for integer keys that are mostly dense.
//!
//! The tree holds pages of 64 consecutive keys, so it stays in the CPU cache and a lookup misses
//! about once. A page stores only the values that are present.

use imbl::OrdMap;
use triomphe::Arc;

const PAGE_LENGTH: u64 = 64;

#[derive(Clone, Debug, Default)]
struct Page<V> {
    /// A bit for each key that is present.
    keys: u64,
    values: Arc<Vec<V>>,
}

impl<V> Page<V> {
    /// Returns the index of the value of `key`, or the index at which to insert it.
    fn find_value(&self, key: u64) -> Result<usize, usize> {
        let bit = 1 << (key % PAGE_LENGTH);
        let index = (self.keys & (bit - 1)).count_ones() as usize;
        if self.keys & bit == 0 { Err(index) } else { Ok(index) }
    }

    /// Iterates over the keys of at least `min_key`, which is not beyond this page, and their values.
    fn iter_from(&self, page_index: u64, min_key: u64) -> impl Iterator<Item = (u64, &V)> {
        let first_key = page_index * PAGE_LENGTH;
        let mut keys = self.keys & (u64::MAX << min_key.saturating_sub(first_key));
        self.values[self.values.len() - keys.count_ones() as usize..].iter().map(move |value| {
            let key = first_key + u64::from(keys.trailing_zeros());
            keys &= keys - 1;
            (key, value)
        })
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PagedMap<V> {
    /// No page is empty.
    pages: OrdMap<u64, Page<V>>,
    len: usize,
}

impl<V: Clone + Default> PagedMap<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, key: u64) -> Option<&V> {
        let page = self.pages.get(&(key / PAGE_LENGTH))?;
        Some(&page.values[page.find_value(key).ok()?])
    }

    pub fn get_mut(&mut self, key: u64) -> Option<&mut V> {
        let page = self.pages.get_mut(&(key / PAGE_LENGTH))?;
        let index = page.find_value(key).ok()?;
        Some(&mut Arc::make_mut(&mut page.values)[index])
    }

    /// Inserts an absent key.
    pub fn insert(&mut self, key: u64, value: V) -> &mut V {
        let page = self.pages.entry(key / PAGE_LENGTH).or_default();
        let index = page.find_value(key).expect_err("an inserted key is absent");
        page.keys |= 1 << (key % PAGE_LENGTH);
        self.len += 1;
        Arc::make_mut(&mut page.values).insert_mut(index, value)
    }

    pub fn remove(&mut self, key: u64) -> Option<V> {
        let page = self.pages.get_mut(&(key / PAGE_LENGTH))?;
        let index = page.find_value(key).ok()?;
        let value = Arc::make_mut(&mut page.values).remove(index);
        page.keys &= !(1 << (key % PAGE_LENGTH));
        if page.keys == 0 {
            self.pages.remove(&(key / PAGE_LENGTH));
        }
        self.len -= 1;
        Some(value)
    }

    /// Iterates in order over the keys of at least `min_key` and their values.
    pub fn iter_from(&self, min_key: u64) -> impl Iterator<Item = (u64, &V)> {
        let mut next_index = min_key / PAGE_LENGTH;
        let find_page =
            move || self.pages.get_next(&next_index).inspect(|page| next_index = page.0 + 1);
        std::iter::from_fn(find_page).flat_map(move |(&index, page)| page.iter_from(index, min_key))
    }

    /// Iterates over the keys and values of at most `max_page_count` evenly spaced pages.
    pub fn iter_sample(&self, max_page_count: usize) -> impl Iterator<Item = (u64, &V)> {
        let step = self.pages.len().div_ceil(max_page_count).max(1);
        self.pages.iter().step_by(step).flat_map(|(&index, page)| page.iter_from(index, 0))
    }

    /// Returns the lowest key of at least `min_key`.
    pub fn find_key_from(&self, min_key: u64) -> Option<u64> {
        Some(self.iter_from(min_key).next()?.0)
    }

    /// Returns the highest key below `end`.
    pub fn find_key_before(&self, end: u64) -> Option<u64> {
        self.pages.range(..=end / PAGE_LENGTH).rev().find_map(|(&index, page)| {
            page.iter_from(index, 0).map(|(key, _)| key).take_while(|&key| key < end).last()
        })
    }

    /// Iterates over a clone of the map, and releases each page after its last value. The call
    /// itself takes constant time.
    pub fn iter_cloned(&self) -> impl Iterator<Item = (u64, V)> + use<V> {
        let mut pages = self.pages.clone();
        let take_page = move || pages.remove_with_key(&pages.get_min().map(|page| page.0)?);
        std::iter::from_fn(take_page).flat_map(|(index, page)| {
            Vec::from_iter(page.iter_from(index, 0).map(|(key, value)| (key, value.clone())))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn operations_match_a_btree_map() {
        let mut rng = SmallRng::seed_from_u64(1);
        for key_step in [1, 9, 64] {
            let (mut map, mut model) = (PagedMap::default(), BTreeMap::new());
            for value in 0..2000 {
                let key = rng.random_range(0..200) * key_step;
                assert_eq!(map.get(key), model.get(&key));
                assert_eq!(map.get_mut(key), model.get_mut(&key));
                assert_eq!(map.find_key_before(key), model.range(..key).last().map(|item| *item.0));
                assert!(
                    map.iter_from(key).eq(model.range(key..).map(|(&key, value)| (key, value)))
                );
                match map.remove(key) {
                    None => assert_eq!(model.insert(key, *map.insert(key, value)), None),
                    removed => assert_eq!(removed, model.remove(&key)),
                }
            }
            assert_eq!(map.len(), model.len());
            assert!(map.iter_cloned().eq(model));
        }
    }
}
