//! Maps each byte of one block to the entry that wrote it last.
//!
//! The block is a sequence of extents. A 64-ary bit tree marks the offsets at which they start, so
//! finding a neighbouring extent takes a few word operations, and nothing is allocated.

const LEVEL_COUNT: usize = 4;
const NO_OWNER: u32 = 0;

pub(crate) struct OwnerMap {
    /// Level 0 has a bit per offset, and each further level a bit per non-zero word of the level
    /// below. Offsets 0 and `block_bytes` are always set, so every search ends.
    boundaries: [Vec<u64>; LEVEL_COUNT],
    /// At each boundary, the owner of the extent that starts there plus one, or [`NO_OWNER`].
    owners: Vec<u32>,
}

impl OwnerMap {
    pub fn new(block_bytes: u32) -> Self {
        assert!(
            block_bytes.is_power_of_two() && block_bytes < 1 << (6 * LEVEL_COUNT),
            "block_bytes {block_bytes} is not a power of two of at most 8 MiB"
        );
        let end = block_bytes as usize;
        let boundaries = std::array::from_fn(|level| vec![0; (end >> (6 * (level + 1))) + 1]);
        let mut map = Self { boundaries, owners: vec![NO_OWNER; end] };
        map.clear();
        map
    }

    /// Assigns `start..end` to `owner`, and reports each previous owner with the bytes it loses.
    pub fn assign_range(
        &mut self,
        start: u32,
        end: u32,
        owner: usize,
        mut on_overwrite: impl FnMut(usize, u32),
    ) {
        let (start, end) = (start as usize, end as usize);
        let mut previous_owner = self.owners[self.find_boundary_at_or_before(start)];
        let mut offset = start;
        let next_boundary = loop {
            let boundary = self.find_boundary_after(offset);
            if previous_owner != NO_OWNER {
                on_overwrite(previous_owner as usize - 1, (boundary.min(end) - offset) as u32);
            }
            if boundary >= end {
                break boundary;
            }
            self.remove_boundary(boundary);
            (offset, previous_owner) = (boundary, self.owners[boundary]);
        };
        if next_boundary > end {
            self.insert_boundary(end);
            self.owners[end] = previous_owner;
        }
        self.insert_boundary(start);
        self.owners[start] = owner as u32 + 1;
    }

    pub fn assign_all(&mut self, owner: usize) {
        self.clear();
        self.owners[0] = owner as u32 + 1;
    }

    pub fn clear(&mut self) {
        self.clear_subtree(LEVEL_COUNT - 1, 0);
        self.insert_boundary(0);
        self.insert_boundary(self.owners.len());
        self.owners[0] = NO_OWNER;
    }

    fn clear_subtree(&mut self, level: usize, word_index: usize) {
        let mut word = std::mem::take(&mut self.boundaries[level][word_index]);
        while level > 0 && word != 0 {
            self.clear_subtree(level - 1, word_index * 64 + word.trailing_zeros() as usize);
            word &= word - 1;
        }
    }

    fn insert_boundary(&mut self, mut index: usize) {
        for words in &mut self.boundaries {
            let previous_word = words[index / 64];
            words[index / 64] |= 1 << (index % 64);
            index /= 64;
            if previous_word != 0 {
                break;
            }
        }
    }

    fn remove_boundary(&mut self, mut index: usize) {
        for words in &mut self.boundaries {
            words[index / 64] &= !(1 << (index % 64));
            index /= 64;
            if words[index] != 0 {
                break;
            }
        }
    }

    fn find_boundary_at_or_before(&self, mut index: usize) -> usize {
        let mut level = 0;
        let mut word = self.boundaries[0][index / 64] & (u64::MAX >> (63 - index % 64));
        while word == 0 {
            (level, index) = (level + 1, index / 64);
            word = self.boundaries[level][index / 64] & !(u64::MAX << (index % 64));
        }
        let index = index / 64 * 64 + word.ilog2() as usize;
        let lower_levels = self.boundaries[..level].iter().rev();
        lower_levels.fold(index, |index, words| index * 64 + words[index].ilog2() as usize)
    }

    fn find_boundary_after(&self, mut index: usize) -> usize {
        let mut level = 0;
        let word = loop {
            match self.boundaries[level][index / 64] & (!1 << (index % 64)) {
                0 => (level, index) = (level + 1, index / 64),
                word => break word,
            }
        };
        let index = index / 64 * 64 + word.trailing_zeros() as usize;
        let lower_levels = self.boundaries[..level].iter().rev();
        lower_levels.fold(index, |index, words| index * 64 + words[index].trailing_zeros() as usize)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn overwritten_bytes_match_a_byte_array() {
        const BLOCK_BYTES: u32 = 1 << 19;
        let mut rng = SmallRng::seed_from_u64(1);
        let mut map = OwnerMap::new(BLOCK_BYTES);
        for _ in 0..4 {
            let mut model = vec![None; BLOCK_BYTES as usize];
            for owner in 0..300 {
                let start = rng.random_range(0..BLOCK_BYTES) >> rng.random_range(0..19);
                let end = BLOCK_BYTES.min(start + (1 << rng.random_range(0..20)));
                let mut actual = Vec::new();
                map.assign_range(start, end, owner, |previous, byte_count| {
                    actual.extend(std::iter::repeat_n(previous, byte_count as usize));
                });
                let bytes = model[start as usize..end as usize].iter_mut();
                assert!(bytes.filter_map(|byte| byte.replace(owner)).eq(actual), "{start}..{end}");
            }
            map.clear();
        }
    }
}
