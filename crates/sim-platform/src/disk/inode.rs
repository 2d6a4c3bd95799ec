//! The content of one file, in the page cache and on the medium.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Weak;

use crate::Random;

/// The unit that a power loss keeps or drops whole.
const SECTOR_BYTES: usize = 512;
/// The unit of a hole.
const BLOCK_BYTES: usize = 4096;

pub(super) struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    /// The indexes of the whole blocks within the file that take no space.
    holes: BTreeSet<usize>,
    /// The change time of each sector that differs from the medium, by sector index.
    dirty_sectors: BTreeMap<usize, i64>,
    /// The change time up to which an fsync has completed.
    synced_change_time: i64,
    pub(super) change_time: i64,
    pub(super) birth_time: i64,
    pub(super) lock_owner: Weak<()>,
    /// Reads that include one of these offsets fail.
    pub(super) unreadable_offsets: Vec<u64>,
}

/// What an fsync in progress will make durable: the state when it began.
pub(super) struct Writeback {
    sectors: Vec<(usize, [u8; SECTOR_BYTES])>,
    length: usize,
    change_time: i64,
}

impl Inode {
    pub(super) fn new(content: Vec<u8>, change_time: i64) -> Self {
        let blocks = content.chunks_exact(BLOCK_BYTES).enumerate();
        Self {
            // As after `cp --sparse=always`.
            holes: blocks
                .filter(|(_, block)| *block == [0; BLOCK_BYTES])
                .map(|(index, _)| index)
                .collect(),
            cached: content.clone(),
            durable: content,
            dirty_sectors: BTreeMap::new(),
            synced_change_time: change_time,
            change_time,
            birth_time: change_time,
            lock_owner: Weak::new(),
            unreadable_offsets: Vec::new(),
        }
    }

    pub(super) fn content(&self) -> &[u8] {
        &self.cached
    }

    pub(super) fn count_allocated_bytes(&self) -> u64 {
        (self.cached.len() - self.holes.len() * BLOCK_BYTES) as u64
    }

    pub(super) fn has_allocated_bad_sector(&self) -> bool {
        let is_allocated = |&offset: &u64| !self.holes.contains(&(offset as usize / BLOCK_BYTES));
        self.unreadable_offsets.iter().any(is_allocated)
    }

    /// Returns the space that a write of `range` would allocate.
    pub(super) fn count_missing_bytes(&self, range: Range<usize>) -> u64 {
        let holes = self.holes.range(range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES));
        let first_new_offset = self.cached.len().max(range.start / BLOCK_BYTES * BLOCK_BYTES);
        (holes.count() * BLOCK_BYTES + range.end.saturating_sub(first_new_offset)) as u64
    }

    pub(super) fn deallocate_range(&mut self, range: Range<usize>, change_time: i64) {
        let range = range.start.min(self.cached.len())..range.end.min(self.cached.len());
        self.holes.extend(range.start.div_ceil(BLOCK_BYTES)..range.end / BLOCK_BYTES);
        self.cached[range.clone()].fill(0);
        self.mark_dirty(range, change_time);
    }

    pub(super) fn write_at(&mut self, offset: usize, data: &[u8], change_time: i64) {
        let end = offset + data.len();
        self.holes.extend(self.cached.len().div_ceil(BLOCK_BYTES)..offset / BLOCK_BYTES);
        for index in offset / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES) {
            self.holes.remove(&index);
        }
        self.cached.resize(self.cached.len().max(end), 0);
        self.cached[offset..end].copy_from_slice(data);
        self.mark_dirty(offset..end, change_time);
    }

    pub(super) fn set_length(&mut self, length: usize, change_time: i64) {
        self.mark_dirty(length..self.cached.len(), change_time);
        self.cached.resize(length, 0);
        self.holes.retain(|&index| index < length / BLOCK_BYTES);
    }

    fn mark_dirty(&mut self, range: Range<usize>, change_time: i64) {
        let sectors = range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES);
        self.dirty_sectors.extend(sectors.map(|sector| (sector, change_time)));
        self.change_time = change_time;
    }

    pub(super) fn corrupt_byte(&mut self, offset: usize, mask: u8) {
        for byte in
            [self.cached.get_mut(offset), self.durable.get_mut(offset)].into_iter().flatten()
        {
            *byte ^= mask;
        }
    }

    pub(super) fn corrupt_durable_byte(&mut self, offset: usize, mask: u8) {
        if let Some(byte) = self.durable.get_mut(offset) {
            *byte ^= mask;
        }
    }

    /// Replaces the clean sectors of `data`, the cached content at `offset`, with those of the medium.
    pub(super) fn load_clean_sectors(&self, offset: usize, data: &mut [u8]) {
        let end = offset + data.len();
        for sector in offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES) {
            if !self.dirty_sectors.contains_key(&sector) {
                let start = offset.max(sector * SECTOR_BYTES);
                let target = &mut data[start - offset..clip_sector(sector, end).end - offset];
                let source = self.durable.get(start..).unwrap_or_default();
                let (stored, absent) = target.split_at_mut(source.len().min(target.len()));
                stored.copy_from_slice(&source[..stored.len()]);
                absent.fill(0);
            }
        }
    }

    pub(super) fn begin_writeback(&self) -> Writeback {
        let copy_sector = |&sector: &usize| {
            let source = &self.cached[clip_sector(sector, self.cached.len())];
            let mut data = [0; SECTOR_BYTES];
            data[..source.len()].copy_from_slice(source);
            (sector, data)
        };
        let sectors = self.dirty_sectors.keys().map(copy_sector).collect();
        Writeback { sectors, length: self.cached.len(), change_time: self.change_time }
    }

    /// Marks the sectors clean. Unless `is_successful`, it stores only a random subset of them.
    pub(super) fn finish_writeback(
        &mut self,
        mut writeback: Writeback,
        is_successful: bool,
        random: &Random,
    ) {
        if writeback.change_time < self.synced_change_time {
            return;
        }
        self.synced_change_time = writeback.change_time;
        self.dirty_sectors.retain(|_, change_time| *change_time > writeback.change_time);
        if !is_successful {
            let survival_rate = random.choose_value(&[0.0, 0.5]);
            writeback.length = self.durable.len();
            writeback.sectors.retain(|(sector, _)| {
                (sector + 1) * SECTOR_BYTES <= self.cached.len()
                    && random.sample_bool(survival_rate)
            });
        }
        writeback.apply_to(&mut self.durable);
    }

    pub(super) fn recover_after_power_loss(&self, random: &Random, survival_rate: f64) -> Self {
        let mut writeback = self.begin_writeback();
        writeback.sectors.retain(|_| random.sample_bool(survival_rate));
        if !random.sample_bool(survival_rate) {
            writeback.length = self.durable.len();
            // Sectors that an unsynced truncation cut off keep their content.
            writeback
                .sectors
                .retain(|(sector, _)| (sector + 1) * SECTOR_BYTES <= self.cached.len());
        }
        let mut content = self.durable.clone();
        writeback.apply_to(&mut content);
        let unreadable_offsets = self.unreadable_offsets.clone();
        let mut inode = Self { unreadable_offsets, ..Self::new(content, self.change_time) };
        inode.birth_time = self.birth_time;
        inode.holes.retain(|index| self.holes.contains(index));
        inode
    }
}

impl Writeback {
    fn apply_to(&self, content: &mut Vec<u8>) {
        content.resize(self.length, 0);
        for (sector, data) in &self.sectors {
            let target = &mut content[clip_sector(*sector, self.length)];
            target.copy_from_slice(&data[..target.len()]);
        }
    }
}

fn clip_sector(sector: usize, file_length: usize) -> Range<usize> {
    (sector * SECTOR_BYTES).min(file_length)..((sector + 1) * SECTOR_BYTES).min(file_length)
}
