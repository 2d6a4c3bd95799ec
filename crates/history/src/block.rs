//! The retained history of one block of a file.
//!
//! A commit appends to `entries`. Overlap analysis later moves each entirely overwritten entry to
//! the archive, with the version that hid it. Reads and pruning then only compare versions.
//!
//! Invariant: at every retained version, applying the entries that [`Block::iter_visible`] returns
//! in `(version, rank)` order gives the content of the block.

mod analysis;
mod archive;
mod entry;
mod entry_list;
mod extent;
mod image;
mod overwrites;
mod pruned_writes;
mod visibility_check;

use std::cell::Cell;
use std::ops::Range;

use piecelog_proto::{StridedRange, Version};
use serde::{Deserialize, Serialize};

use self::archive::{Archive, PruneDecision};
use self::entry::FIRST_RESTATING_RANK;
pub(crate) use self::entry::{Entry, MAX_EXACT_ROWS, get_block_range, merge_rows, split_run};
use self::entry_list::EntryList;
pub use self::extent::{BLOCKS_PER_EXTENT, BlockMask};
pub(crate) use self::extent::{Extent, iter_offsets, locate_block};
use self::image::RecentImage;
pub(crate) use self::overwrites::Overwrites;
use self::pruned_writes::PrunedWrites;
pub(crate) use self::pruned_writes::{StridedWrite, WritesByHold};
use crate::context::Context;
use crate::versions::VersionLog;

/// The cost of releasing a piece reference, in budget units.
const RELEASE_UNITS: usize = 16;
/// The cost of unpacking an entry and packing it again.
const PACK_UNITS: usize = 2;

/// Totals over the data entries that may be visible at the latest version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub run_count: u32,
    pub image_run_count: u32,
    pub image_piece_count: u32,
    pub stored_bytes: u64,
    pub visible_bytes: u64,
}

impl Usage {
    /// Counts `entry` as entirely visible.
    fn add_entry(&mut self, entry: &mut Entry) {
        entry.visible_bytes = entry.count_bytes();
        if entry.get_piece().is_some() {
            self.run_count += 1;
            self.image_run_count += u32::from(entry.is_image());
            self.stored_bytes += u64::from(entry.visible_bytes);
            self.visible_bytes += u64::from(entry.visible_bytes);
        }
    }

    /// Counts each run of a write, and each piece of an image.
    pub fn count_pieces(&self) -> u32 {
        self.run_count - self.image_run_count + self.image_piece_count
    }

    fn has_overlaps(&self) -> bool {
        self.stored_bytes > self.visible_bytes
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Block {
    /// The entries that may be visible at the latest version, in order.
    entries: EntryList<Entry>,
    /// The length of the prefix of `entries` whose overlaps have been analyzed.
    analyzed_count: usize,
    /// The version of the first entry after that prefix. Copying it here avoids a cache miss.
    first_new_version: Option<Version>,
    /// A new entry probably hides many others.
    is_analysis_forced: bool,
    archive: Archive,
    recent_images: Vec<RecentImage>,
    /// The highest version of any image or other restating entry that the block has had.
    last_image_version: Version,
    pub pruned_writes: PrunedWrites,
    pub usage: Usage,
    pub last_version: Version,
    pub last_write_ms: u64,
}

impl Block {
    pub fn count_entries(&self) -> usize {
        self.entries.len() + self.archive.entry_count + self.pruned_writes.len()
    }

    /// Omits the archive, whose batches are unpacked as they are pruned.
    pub fn count_packing_saved_bytes(&self) -> i64 {
        self.entries.count_packing_saved_bytes()
    }

    /// Checks the counters of a block from a snapshot that its summary is computed from.
    pub fn has_valid_counts(&self) -> bool {
        let Usage { run_count, image_run_count, image_piece_count, .. } = self.usage;
        let write_run_count = run_count.checked_sub(image_run_count);
        write_run_count.and_then(|count| count.checked_add(image_piece_count)).is_some()
            && self.analyzed_count <= self.entries.len()
            && self.archive.has_valid_count()
    }

    /// Checks the entries of a restored block, and reports each of them to `on_entry`.
    pub fn has_valid_entries(&self, block_bytes: u32, mut on_entry: impl FnMut(&Entry)) -> bool {
        let mut entry_count = 0;
        let mut check_entry = |entry: &Entry| {
            entry_count += 1;
            on_entry(entry);
            entry.is_within_block(block_bytes) && entry.version <= self.last_version
        };
        let mut usage =
            Usage { image_piece_count: self.usage.image_piece_count, ..Usage::default() };
        let mut first_new_version = None;
        for (index, mut entry) in self.entries.iter().enumerate() {
            let visible_bytes = entry.visible_bytes;
            if !check_entry(&entry) || !(1..=entry.count_bytes()).contains(&visible_bytes) {
                return false;
            }
            usage.add_entry(&mut entry);
            if entry.get_piece().is_some() {
                usage.visible_bytes -= u64::from(entry.visible_bytes - visible_bytes);
            }
            if index == self.analyzed_count {
                first_new_version = Some(entry.version);
            }
        }
        (usage, first_new_version) == (self.usage, self.first_new_version)
            && self.archive.iter().all(|hidden| check_entry(&hidden.entry))
            && entry_count == self.entries.len() + self.archive.entry_count
    }

    /// Returns whether `usage` still counts the entries that a new image or large write hides.
    pub fn is_usage_outdated(&self) -> bool {
        self.is_analysis_forced
    }

    /// Counts the data entries after `version` that may be visible at the latest version.
    pub fn count_runs_after(&self, version: Version) -> u32 {
        if self.last_version <= version {
            return 0;
        }
        let entries = self.entries.iter_suffix(|entry| entry.version > version);
        entries.filter(|entry| entry.get_piece().is_some()).count() as u32
    }

    pub fn is_fragmented(&self) -> bool {
        self.usage.count_pieces() > 2 || self.usage.has_overlaps()
    }

    /// Packs a block whose content is one image, copy or write, with the entries that it replaced.
    /// Such a block usually stays unchanged for a long time.
    pub fn pack_if_rewritten(&mut self) {
        if self.first_new_version.is_none()
            && self.entries.first().is_some_and(|entry| entry.version == self.last_version)
        {
            self.entries.pack_items();
            self.archive.pack_batches(self.last_version);
        }
    }

    pub fn pack_all_entries(&mut self) {
        self.entries.pack_items();
        self.archive.pack_batches(Version(0));
    }

    /// Prefetches the entries that an append accesses.
    pub fn prefetch_entries(&self) {
        self.entries.prefetch_ends();
    }

    /// Adds an entry of the latest version. The caller has counted its piece reference.
    pub fn append_entry(&mut self, entry: Entry, version: Version, context: &Context) {
        let previous = (self.last_version == version).then(|| self.entries.last()).flatten();
        let rank = previous.map_or(0, |previous| previous.rank + 1);
        self.push_entry(entry.with_order(version, rank), context);
    }

    /// Gives `version` the `content`, which must cover `writes`. Only the bytes of `writes` count
    /// as written, which entries of zeros beneath it record.
    pub fn replace_content(
        &mut self,
        writes: &[StridedRange],
        content: impl IntoIterator<Item = Entry>,
        version: Version,
        context: &Context,
    ) {
        writes
            .iter()
            .for_each(|&rows| self.append_entry(Entry::from_zeros(rows), version, context));
        for (entry, rank) in content.into_iter().zip(FIRST_RESTATING_RANK..) {
            self.push_entry(entry.with_order(version, rank), context);
        }
        self.last_image_version = version;
    }

    fn push_entry(&mut self, mut entry: Entry, context: &Context) {
        self.usage.add_entry(&mut entry);
        self.is_analysis_forced |= entry.count_bytes() == context.options.block_bytes;
        (self.last_version, self.last_write_ms) = (entry.version, context.clock.now_ms);
        self.first_new_version.get_or_insert(entry.version);
        self.entries.push(entry);
    }

    /// Iterates, in no particular order, over a superset of the entries visible at `version`.
    pub fn iter_visible(&self, version: Version) -> impl Iterator<Item = Entry> {
        let entries = self.entries.iter().take_while(move |entry| entry.version <= version);
        entries.chain(self.archive.iter_visible(version).map(|hidden| hidden.entry))
    }

    /// Iterates over the entries that only `hold` retains, which is below the floor.
    pub fn iter_exclusive(
        &self,
        hold: Version,
        versions: &VersionLog,
    ) -> impl Iterator<Item = Entry> {
        let (previous, floor) = (versions.find_hold_before(hold), versions.get_floor());
        let next = versions.find_hold(hold.next()..floor).unwrap_or(floor);
        (self.archive.iter_visible(hold))
            .filter(move |hidden| Some(hidden.entry.version) > previous && hidden.hidden_at <= next)
            .map(|hidden| hidden.entry)
    }

    /// Iterates, in one order on all replicas, over the unpruned entries after `version`.
    pub fn iter_newer(&self, version: Version) -> impl Iterator<Item = Entry> {
        let entries = self.entries.iter_suffix(move |entry| entry.version > version);
        entries.chain(self.archive.iter_newer(version))
    }

    /// Iterates over the versions at which each hidden data entry may be visible, and the entry.
    pub fn iter_hidden_data(&self) -> impl Iterator<Item = (Range<Version>, Entry)> {
        let data = self.archive.iter().filter(|hidden| hidden.entry.get_piece().is_some());
        data.map(|hidden| (hidden.get_visible_versions(), hidden.entry))
    }

    /// Returns an upper bound of the number of entries hidden after `version`.
    pub fn count_hidden_after(&self, version: Version) -> usize {
        self.archive.count_hidden_after(version)
    }

    /// Returns an upper bound of the entries that a query about `version` or later ones examines.
    pub fn count_examined_entries(&self, version: Version) -> usize {
        self.entries.len() + self.count_hidden_after(version)
    }

    /// Returns the version of the last write up to the retained `version`, which an image follows.
    /// Returns `None` if an image is omitted, because it would be useless or expensive.
    pub fn find_image_version(
        &self,
        version: Version,
        max_rewind_entries: usize,
    ) -> Option<Version> {
        let last_write = self.iter_visible(version).map(|entry| entry.version).max()?;
        (self.count_hidden_after(last_write) <= max_rewind_entries).then_some(last_write)
    }

    /// Returns the retention floor from which [`Self::prune_entries`] has work.
    pub fn get_due_version(&self) -> Option<Version> {
        if self.needs_analysis() {
            return Some(Version(0));
        }
        let zeros = self.iter_redundant_zeros().next().map(|entry| entry.version);
        [self.first_new_version, zeros, self.archive.bounds.get_next_expiry()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Iterates over the leading zero entries that have nothing beneath them at any version.
    fn iter_redundant_zeros(&self) -> impl Iterator<Item = Entry> {
        let has_zeros = self.entries.len() > self.usage.run_count as usize;
        let max_count = if has_zeros { self.analyzed_count } else { 0 };
        self.entries.iter().take(max_count).take_while(|entry| {
            entry.get_piece().is_none() && entry.version < self.archive.bounds.min_version
        })
    }

    /// Removes entries that are visible at no retained version, until the budget is exhausted.
    /// It always examines the entries that were kept for `released_hold`. Each entry that only
    /// holds retain is reported to `on_held`, with one of those holds.
    pub fn prune_entries(
        &mut self,
        versions: &VersionLog,
        released_hold: Option<Version>,
        context: &mut Context,
        mut on_held: impl FnMut(Version),
    ) {
        let floor = versions.get_floor();
        if self.first_new_version.is_some_and(|version| version <= floor) {
            self.analyze_entries(context);
            // The block has had too few writes for an analysis during a whole retention window.
            if context.is_index_large() && self.first_new_version.is_none() {
                self.entries.pack_items();
                context.budget.consume_units(self.entries.len() * PACK_UNITS);
            }
        }
        let oldest_hold = versions.find_hold(Version(0)..floor).unwrap_or(floor);
        let is_write_after_hold = |entry: &Entry| entry.version > oldest_hold && entry.is_write();
        let mut uncovered_writes = Vec::new();
        let has_budget = Cell::new(true);
        self.archive.filter_entries(
            |bounds| {
                (bounds.next_expiry <= floor && has_budget.get())
                    || released_hold.is_some_and(|hold| bounds.contains(hold))
            },
            |hidden| {
                if hidden.hidden_at > floor {
                    return PruneDecision::KeepUntilExpiry;
                }
                context.budget.consume_units(RELEASE_UNITS);
                has_budget.set(!context.budget.is_exhausted());
                if let Some(hold) = versions.find_hold(hidden.get_visible_versions()) {
                    on_held(hold);
                    return PruneDecision::KeepForHold;
                }
                if hidden.entry.version <= self.last_image_version
                    && is_write_after_hold(&hidden.entry)
                {
                    context.budget.consume_units(RELEASE_UNITS + hidden.entry.row_count as usize);
                    uncovered_writes.push(hidden.entry);
                }
                context.release_entry(&hidden.entry);
                PruneDecision::Remove
            },
        );
        let zero_count = self.iter_redundant_zeros().filter(|zeros| zeros.version <= floor).count();
        if zero_count > 0 {
            let zeros = self.entries.unpack_items().drain(..zero_count);
            uncovered_writes.extend(zeros.filter(is_write_after_hold));
            self.analyzed_count -= zero_count;
        }
        self.pruned_writes.record_writes(uncovered_writes, versions, context, &mut on_held);
        if let Some(hold) = released_hold {
            self.pruned_writes.release_hold(hold, versions, context, &mut on_held);
        }
    }
}

fn shrink_if_sparse<T>(items: &mut Vec<T>) {
    if items.len() * 4 < items.capacity() {
        items.shrink_to(items.len() * 2);
    }
}
