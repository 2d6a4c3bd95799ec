//! Overlap analysis, which finds the version at which each entry becomes entirely overwritten.
//!
//! A step replays the analyzed entries near the new ones into the owner map, applies the new ones,
//! and subtracts what they overwrite from the visible bytes of each owner. Omitting a replay only
//! overestimates visible bytes, which keeps entries for longer and never changes a read.

use std::ops::Range;

use super::archive::HiddenEntry;
use super::{Block, Entry};
use crate::context::Context;
use crate::owner_map::OwnerMap;

impl Block {
    /// Whether enough entries are new to amortize the replay of the analyzed ones.
    pub fn needs_analysis(&self) -> bool {
        let new_count = self.entries.len() - self.analyzed_count;
        new_count > 0 && (self.is_analysis_forced || new_count * 2 >= self.analyzed_count)
    }

    /// Analyzes a bounded number of new entries, at least one.
    pub fn analyze_entries(&mut self, context: &mut Context) {
        let max_rows = context.options.max_analysis_rows as usize;
        let block_bytes = context.options.block_bytes;
        let entries = self.entries.unpack_items();
        let (step, regions) = select_step(entries, self.analyzed_count, max_rows / 4, block_bytes);
        let is_near = |entry: &Entry| compute_regions(entry, block_bytes) & regions != 0;
        let mut near_entries = entries[..step.end].iter().filter(|entry| is_near(entry));
        let row_count = near_entries.try_fold(0, |row_count, entry| {
            Some(row_count + entry.row_count as usize).filter(|&sum| sum <= max_rows)
        });
        let (archived_count, image_run_count) =
            (self.archive.entry_count, self.usage.image_run_count);
        if row_count.is_some_and(|count| count > entries[step.start].row_count as usize) {
            let owner_map = context.owner_map.get_or_insert_with(|| OwnerMap::new(block_bytes));
            self.replay_entries(step.clone(), is_near, owner_map);
        }
        self.hide_beneath_full_block(step.clone(), block_bytes);
        context.budget.consume_units(row_count.unwrap_or(max_rows / 16) + step.end / 8 + 1);

        let hidden_count = self.archive.entry_count - archived_count;
        if hidden_count > 0 {
            let entries = self.entries.unpack_items();
            entries.retain(|entry| entry.visible_bytes > 0);
            if self.is_analysis_forced && self.usage.image_run_count > 0 {
                // A compacted block usually stays unchanged for a long time.
                entries.shrink_to_fit();
            }
            super::shrink_if_sparse(entries);
        }
        if self.usage.image_run_count < image_run_count {
            self.count_image_pieces();
        }
        self.set_analyzed_count(step.end - hidden_count);
    }

    pub(super) fn set_analyzed_count(&mut self, count: usize) {
        self.analyzed_count = count;
        self.first_new_version = self.entries.unpack_items().get(count).map(|entry| entry.version);
        self.is_analysis_forced &= self.first_new_version.is_some();
    }

    fn replay_entries(
        &mut self,
        step: Range<usize>,
        is_near: impl Fn(&Entry) -> bool,
        owner_map: &mut OwnerMap,
    ) {
        let analyzed_entries = self.entries.unpack_items()[..step.start].iter().enumerate();
        for (index, entry) in analyzed_entries.filter(|(_, entry)| is_near(entry)) {
            assign_rows(owner_map, entry, index, |_, _| {});
        }
        for index in step {
            let entry = self.entries.unpack_items()[index];
            assign_rows(owner_map, &entry, index, |owner, byte_count| {
                self.overwrite_bytes(owner, byte_count, &entry);
            });
        }
        owner_map.clear();
    }

    /// An entry that fills the block also hides the entries whose visible bytes are overestimated.
    fn hide_beneath_full_block(&mut self, step: Range<usize>, block_bytes: u32) {
        let entries = self.entries.unpack_items();
        if let Some(index) = step.rev().find(|&i| entries[i].count_bytes() == block_bytes) {
            let entry = entries[index];
            for owner in 0..index {
                if let byte_count @ 1.. = self.entries.unpack_items()[owner].visible_bytes {
                    self.overwrite_bytes(owner, byte_count, &entry);
                }
            }
        }
    }

    fn overwrite_bytes(&mut self, owner: usize, byte_count: u32, overwriting: &Entry) {
        let entry = &mut self.entries.unpack_items()[owner];
        entry.visible_bytes =
            entry.visible_bytes.checked_sub(byte_count).expect("visible_bytes is an upper bound");
        if entry.get_piece().is_some() {
            self.usage.visible_bytes -= u64::from(byte_count);
            if entry.visible_bytes == 0 {
                self.usage.run_count -= 1;
                self.usage.image_run_count -= u32::from(entry.is_image());
                self.usage.stored_bytes -= u64::from(entry.count_bytes());
            }
        }
        if entry.visible_bytes == 0 {
            self.archive.push(HiddenEntry { entry: *entry, hidden_at: overwriting.version });
        }
    }
}

/// Returns the indexes of the entries from `start` that reach `max_rows`, and the regions they touch.
fn select_step(
    entries: &[Entry],
    start: usize,
    max_rows: usize,
    block_bytes: u32,
) -> (Range<usize>, u64) {
    let mut step = start..start;
    let (mut row_count, mut regions) = (0, 0);
    for entry in &entries[start..] {
        step.end += 1;
        regions |= compute_regions(entry, block_bytes);
        row_count += entry.row_count as usize;
        if row_count >= max_rows {
            break;
        }
    }
    (step, regions)
}

pub(super) fn assign_rows(
    owner_map: &mut OwnerMap,
    entry: &Entry,
    owner: usize,
    mut on_overwrite: impl FnMut(usize, u32),
) {
    for row_index in 0..entry.row_count {
        let start = entry.start + row_index * entry.stride;
        owner_map.assign_range(start, start + entry.length, owner, &mut on_overwrite);
    }
}

/// Returns a bit for each 64th of the block that the bounds of `entry` touch.
fn compute_regions(entry: &Entry, block_bytes: u32) -> u64 {
    let shift = block_bytes.ilog2().saturating_sub(6);
    let (first, last) = (entry.start >> shift, (entry.get_end() - 1) >> shift);
    (u64::MAX << first) & (u64::MAX >> (63 - last))
}
