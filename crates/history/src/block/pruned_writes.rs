//! Remembers which bytes of a block were written after each held version.
//!
//! A write that later writes cover needs no record, because they show the same bytes as written. A
//! write that an image hides, or zeros with nothing beneath them, would vanish when pruned, and a
//! conditional write on a pinned or tagged version could then not be decided.

use piecelog_proto::{ByteRange, Version};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use super::{Entry, merge_rows};
use crate::versions::VersionLog;

/// Bounds the memory of a block. Beyond it, all ranges merge into one.
const MAX_RANGE_COUNT: usize = 16_384;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PrunedWrites {
    /// The highest held version below the last recorded write of each byte. Adjacent ranges merge,
    /// so a block that was entirely rewritten between two holds has one.
    holds: RangeMap<u32, Version>,
}

impl PrunedWrites {
    pub fn len(&self) -> usize {
        self.holds.len()
    }

    /// Iterates over the file ranges written after the held `version`.
    pub fn iter_after(
        &self,
        version: Version,
        block_start: u64,
    ) -> impl Iterator<Item = ByteRange> {
        let to_file_offset = move |offset| block_start + u64::from(offset);
        let ranges = self.holds.iter().filter(move |&(_, &hold)| hold >= version);
        ranges.map(move |(range, _)| {
            ByteRange::new(to_file_offset(range.start), to_file_offset(range.end))
        })
    }

    /// Records the entries that are newer than a hold, and reports each such hold to `on_held`.
    pub(super) fn record_writes(
        &mut self,
        mut entries: Vec<Entry>,
        versions: &VersionLog,
        on_held: &mut impl FnMut(Version),
    ) {
        entries.sort_unstable_by_key(Entry::get_order);
        while let Some(hold) =
            entries.last().and_then(|last| versions.find_hold_before(last.version))
        {
            let newer = entries.drain(entries.partition_point(|entry| entry.version <= hold)..);
            for range in merge_rows(newer.map(|entry| entry.get_rows(0))) {
                self.raise_range(range.start as u32, range.end as u32, hold);
            }
            on_held(hold);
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
    }
}
