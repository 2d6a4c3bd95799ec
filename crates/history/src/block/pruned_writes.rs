//! Remembers which bytes of a block were written after each held version.
//!
//! A write that later writes cover needs no record, because they show the same bytes as written. A
//! write that an image hides, or zeros with nothing beneath them, would vanish when pruned, and a
//! conditional write on a pinned or tagged version could then not be decided.

use std::collections::BTreeMap;
use std::ops::Range;

use piecelog_proto::{ByteRange, Version};
use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use super::{Entry, merge_rows};
use crate::context::Context;
use crate::versions::VersionLog;

/// Bounds the memory of a block. Beyond it, all ranges merge into one.
const MAX_RANGE_COUNT: usize = 16_384;
/// Beyond this many ranges for all holds together, each byte keeps only its highest hold.
const MAX_RANGE_COUNT_BY_HOLD: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PrunedWrites {
    /// The highest held version below the last recorded write of each byte. Adjacent ranges merge,
    /// so a block that was entirely rewritten between two holds has one.
    holds: RangeMap<u32, Version>,
    /// Takes the new records from feature level 3. A snapshot encodes it separately.
    #[serde(skip)]
    pub by_hold: Option<Arc<WritesByHold>>,
}

/// For each hold, the bytes that were written after it and up to the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WritesByHold {
    ranges: BTreeMap<Version, RangeSet<u32>>,
    range_count: usize,
}

impl WritesByHold {
    pub fn has_valid_count(&self) -> bool {
        self.range_count == self.ranges.values().map(RangeSet::len).sum::<usize>()
    }

    fn add_ranges(&mut self, hold: Version, added: impl IntoIterator<Item = Range<u32>>) {
        let mut ranges = self.remove_hold(hold);
        ranges.extend(added);
        self.range_count += ranges.len();
        self.ranges.insert(hold, ranges);
    }

    fn remove_hold(&mut self, hold: Version) -> RangeSet<u32> {
        let ranges = self.ranges.remove(&hold).unwrap_or_default();
        self.range_count -= ranges.len();
        ranges
    }
}

impl PrunedWrites {
    pub fn len(&self) -> usize {
        self.holds.len() + self.by_hold.as_ref().map_or(0, |writes| writes.range_count)
    }

    /// Iterates over file ranges that cover the writes between two retained versions.
    pub fn iter_between(
        &self,
        old: Version,
        new: Version,
        block_start: u64,
    ) -> impl Iterator<Item = ByteRange> {
        let to_file_offset = move |offset| block_start + u64::from(offset);
        // A later write of a byte has replaced any earlier record in `holds`.
        let ranges = self.holds.iter().filter(move |&(_, &hold)| hold >= old && old < new);
        let sets = self.by_hold.iter().flat_map(move |writes| writes.ranges.range(old..new));
        let ranges = ranges.map(|(range, _)| range).chain(sets.flat_map(|(_, set)| set.iter()));
        ranges.map(move |range| {
            ByteRange::new(to_file_offset(range.start), to_file_offset(range.end))
        })
    }

    /// Records the entries that are newer than a hold, and reports each such hold to `on_held`.
    pub(super) fn record_writes(
        &mut self,
        mut entries: Vec<Entry>,
        versions: &VersionLog,
        context: &Context,
        on_held: &mut impl FnMut(Version),
    ) {
        entries.sort_unstable_by_key(Entry::get_order);
        while let Some(hold) =
            entries.last().and_then(|last| versions.find_hold_before(last.version))
        {
            let newer = entries.drain(entries.partition_point(|entry| entry.version <= hold)..);
            let rows = merge_rows(newer.map(|entry| entry.get_rows(0)));
            let ranges = rows.into_iter().map(|row| row.start as u32..row.end as u32);
            if context.has_feature_level(3) {
                Arc::make_mut(self.by_hold.get_or_insert_default()).add_ranges(hold, ranges);
            } else {
                ranges.for_each(|range| self.raise_range(range.start, range.end, hold));
            }
            on_held(hold);
        }
        if let Some(writes) =
            self.by_hold.take_if(|writes| writes.range_count > MAX_RANGE_COUNT_BY_HOLD)
        {
            for (&hold, ranges) in &writes.ranges {
                ranges.iter().for_each(|range| self.raise_range(range.start, range.end, hold));
            }
        }
        if self.holds.len() > MAX_RANGE_COUNT {
            let ranges = std::mem::take(&mut self.holds).into_iter();
            self.holds
                .extend(ranges.reduce(|all, next| (all.0.start..next.0.end, all.1.max(next.1))));
        }
    }

    fn raise_range(&mut self, start: u32, end: u32, hold: Version) {
        let higher = self.holds.overlapping(start..end).filter(|&(_, &other)| other > hold);
        let higher: Vec<_> = higher.map(|(range, &other)| (range.clone(), other)).collect();
        self.holds.insert(start..end, hold);
        self.holds.extend(higher);
    }

    /// Passes the ranges of the `released` hold to the previous hold, which it reports to `on_held`.
    pub(super) fn release_hold(
        &mut self,
        released: Version,
        versions: &VersionLog,
        on_held: &mut impl FnMut(Version),
    ) {
        let previous = versions.find_hold_before(released);
        let ranges = self.holds.iter().filter(|&(_, &hold)| hold == released);
        for range in ranges.map(|(range, _)| range.clone()).collect::<Vec<_>>() {
            match previous.inspect(|&hold| on_held(hold)) {
                Some(hold) => self.holds.insert(range, hold),
                None => self.holds.remove(range),
            }
        }
        if let Some(writes) =
            self.by_hold.as_mut().filter(|writes| writes.ranges.contains_key(&released))
        {
            let writes = Arc::make_mut(writes);
            let ranges = writes.remove_hold(released);
            if let Some(hold) = previous {
                writes.add_ranges(hold, ranges);
                on_held(hold);
            }
        }
    }
}
