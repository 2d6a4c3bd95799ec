//! Remembers which bytes of a block were written after each held version.
//!
//! A write that later writes cover needs no record, because they show the same bytes as written. A
//! write that an image hides, or zeros with nothing beneath them, would vanish when pruned, and a
//! conditional write on a pinned or tagged version could then not be decided.

use std::collections::BTreeMap;
use std::ops::Range;

use piecelog_proto::codec::compact;
use piecelog_proto::{ByteRange, StridedRange, Version};
use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use super::{Entry, MAX_EXACT_ROWS, merge_rows};
use crate::context::{Context, ENTRY_BYTES};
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
    /// Each takes the memory of the one entry that it replaces. A snapshot encodes them separately.
    #[serde(skip)]
    pub strided_writes: Vec<StridedWrite>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StridedWrite {
    rows: StridedRange,
    /// The holds before the first and the last write of `rows`.
    first_hold: Version,
    last_hold: Version,
}

fn count_rows<'a>(writes: impl IntoIterator<Item = &'a StridedWrite>) -> u64 {
    writes.into_iter().map(|write| u64::from(write.rows.count)).sum()
}

fn convert_to_rows(range: &Range<u32>) -> StridedRange {
    ByteRange::new(range.start.into(), range.end.into()).into()
}

fn merge_into_ranges(runs: impl IntoIterator<Item = StridedRange>) -> Vec<Range<u32>> {
    merge_rows(runs).into_iter().map(|row| row.start as u32..row.end as u32).collect()
}

impl WritesByHold {
    pub fn has_valid_count(&self) -> bool {
        let is_valid = |StridedWrite { rows, .. }: &StridedWrite| {
            rows.validate().is_ok() && rows.get_bounds().end <= u32::MAX.into()
        };
        self.range_count == self.ranges.values().map(RangeSet::len).sum::<usize>()
            && self.strided_writes.iter().all(is_valid)
    }

    fn count_records(&self) -> usize {
        self.range_count + self.strided_writes.len()
    }

    /// Adds at most one record for each of `runs`.
    fn add_writes(
        &mut self,
        hold: Version,
        runs: impl Iterator<Item = StridedRange>,
        context: &mut Context,
    ) {
        let (strided, contiguous): (Vec<_>, Vec<_>) = runs.partition(|rows| rows.count > 1);
        self.add_ranges(hold, merge_into_ranges(contiguous));
        let create_write = |rows| StridedWrite { rows, first_hold: hold, last_hold: hold };
        self.strided_writes.extend(strided.into_iter().map(create_write));
        self.sort_strided_writes();

        // The rows of several writes often leave fewer gaps than there are writes.
        let writes = self.strided_writes.iter().filter(|write| **write == create_write(write.rows));
        let ranges = self.ranges.get(&hold).cloned().unwrap_or_default();
        let row_count = count_rows(writes.clone()) + ranges.len() as u64;
        context.budget.consume_units(self.count_records());
        if (ranges.len() as u64 + 1..=MAX_EXACT_ROWS).contains(&row_count) {
            context.budget.consume_units(row_count as usize);
            let runs = writes.map(|write| write.rows).chain(ranges.iter().map(convert_to_rows));
            let runs = Vec::from_iter(runs);
            let merged = merge_into_ranges(runs.iter().copied());
            if merged.len() <= runs.len() {
                self.strided_writes.retain(|write| *write != create_write(write.rows));
                self.add_ranges(hold, merged);
            }
        }
    }

    fn sort_strided_writes(&mut self) {
        self.strided_writes.sort_by_key(|&StridedWrite { rows, first_hold, last_hold }| {
            (rows.offset, rows.length, rows.stride, rows.count, first_hold, last_hold)
        });
        self.strided_writes.dedup();
    }

    /// Keeps one record for all holds after which the same rows were written.
    fn merge_repeated_writes(&mut self) {
        self.sort_strided_writes();
        self.strided_writes.dedup_by(|next, previous| {
            let is_repeated = next.rows == previous.rows;
            if is_repeated {
                previous.last_hold = previous.last_hold.max(next.last_hold);
            }
            is_repeated
        });
    }

    /// Passes the records of `released` to `previous`, or removes them if it is `None`.
    fn release_hold(&mut self, released: Version, previous: Option<Version>) {
        let ranges = self.remove_hold(released);
        let Some(previous) = previous else {
            return self.strided_writes.retain(|write| write.last_hold != released);
        };
        self.add_ranges(previous, ranges);
        for StridedWrite { first_hold, last_hold, .. } in &mut self.strided_writes {
            for hold in [first_hold, last_hold].into_iter().filter(|hold| **hold == released) {
                *hold = previous;
            }
        }
        self.sort_strided_writes();
    }

    fn has_hold(&self, hold: Version) -> bool {
        let has_hold = |write: &StridedWrite| [write.first_hold, write.last_hold].contains(&hold);
        self.ranges.contains_key(&hold) || self.strided_writes.iter().any(has_hold)
    }

    fn add_ranges(&mut self, hold: Version, added: impl IntoIterator<Item = Range<u32>>) {
        let mut ranges = self.remove_hold(hold);
        ranges.extend(added);
        self.range_count += ranges.len();
        self.ranges.extend((!ranges.is_empty()).then_some((hold, ranges)));
    }

    fn remove_hold(&mut self, hold: Version) -> RangeSet<u32> {
        let ranges = self.ranges.remove(&hold).unwrap_or_default();
        self.range_count -= ranges.len();
        ranges
    }
}

impl PrunedWrites {
    /// Includes the fields that its `Serialize` skips.
    pub(super) fn encode(&self) -> Vec<u8> {
        let by_hold = self.by_hold.as_ref().filter(|writes| writes.count_records() > 0);
        compact::encode(&(self, by_hold.map(|writes| (writes, &writes.strided_writes))))
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut decoded, by_hold): (Self, Option<(WritesByHold, _)>) =
            compact::decode(bytes).ok()?;
        decoded.by_hold = by_hold
            .map(|(writes, strided_writes)| Arc::new(WritesByHold { strided_writes, ..writes }));
        decoded.by_hold.as_ref().is_none_or(|writes| writes.has_valid_count()).then_some(decoded)
    }

    pub fn len(&self) -> usize {
        self.holds.len() + self.by_hold.as_ref().map_or(0, |writes| writes.count_records())
    }

    /// Returns the holds whose release changes the records, or `None` if any earlier hold may matter
    /// too, because a record may have replaced another.
    pub fn list_holds(&self) -> Option<Vec<Version>> {
        let holds = self.by_hold.iter().flat_map(|writes| {
            let strided = writes.strided_writes.iter();
            let strided = strided.flat_map(|write| [write.first_hold, write.last_hold]);
            writes.ranges.keys().copied().chain(strided)
        });
        self.holds.is_empty().then(|| holds.collect())
    }

    /// Returns whether a write after `version` may have replaced the record of an earlier one.
    pub fn has_replacing_write(&self, version: Version) -> bool {
        self.holds.iter().any(|(_, &hold)| hold >= version)
    }

    /// Iterates over rows of the block that cover the writes between two retained versions. With
    /// `includes_replaced`, they also cover those whose record a later write has replaced.
    pub fn iter_between(
        &self,
        old: Version,
        new: Version,
        includes_replaced: bool,
    ) -> impl Iterator<Item = StridedRange> {
        let ranges = self.holds.iter().filter(move |&(_, &hold)| {
            hold >= old && (hold < new || (includes_replaced && old < new))
        });
        let sets = self.by_hold.iter().flat_map(move |writes| writes.ranges.range(old..new));
        let ranges = ranges.map(|(range, _)| range).chain(sets.flat_map(|(_, set)| set.iter()));
        let strided_writes = (self.by_hold.iter().flat_map(|writes| &writes.strided_writes))
            .filter(move |write| write.last_hold >= old && write.first_hold.max(old) < new);
        ranges.map(convert_to_rows).chain(strided_writes.map(|write| write.rows))
    }

    /// Records the entries that are newer than a hold, and reports each such hold to `on_held`.
    pub(super) fn record_writes(
        &mut self,
        mut entries: Vec<Entry>,
        versions: &VersionLog,
        context: &mut Context,
        on_held: &mut impl FnMut(Version),
    ) {
        if entries.is_empty() && context.has_feature_level(3) {
            return;
        }
        entries.sort_unstable_by_key(Entry::get_order);
        while let Some(hold) =
            entries.last().and_then(|last| versions.find_hold_before(last.version))
        {
            let newer = entries.drain(entries.partition_point(|entry| entry.version <= hold)..);
            let runs = newer.map(|entry| entry.get_rows(0));
            if context.has_feature_level(3) {
                Arc::make_mut(self.by_hold.get_or_insert_default()).add_writes(hold, runs, context);
            } else {
                self.raise_rows(runs, hold);
            }
            on_held(hold);
        }
        if let Some(writes) =
            self.by_hold.take_if(|writes| writes.count_records() > MAX_RANGE_COUNT_BY_HOLD)
        {
            self.keep_highest_holds(Arc::unwrap_or_clone(writes), context);
        }
        if self.holds.len() > MAX_RANGE_COUNT {
            let ranges = std::mem::take(&mut self.holds).into_iter();
            self.holds
                .extend(ranges.reduce(|all, next| (all.0.start..next.0.end, all.1.max(next.1))));
        }
    }

    /// Moves `writes` to `holds`. Strided writes stay while they are few, or while a range for each
    /// of their rows would exceed `max_index_bytes`.
    fn keep_highest_holds(&mut self, mut writes: WritesByHold, context: &mut Context) {
        for (&hold, ranges) in &writes.ranges {
            self.raise_rows(ranges.iter().map(convert_to_rows), hold);
        }
        writes.merge_repeated_writes();
        let mut strided_writes = writes.strided_writes;
        let row_count = count_rows(&strided_writes).min(MAX_EXACT_ROWS) as usize;
        let added_count = row_count.min(MAX_RANGE_COUNT).saturating_sub(strided_writes.len());
        let has_space =
            added_count == 0 || context.check_index_space(added_count as u64 * ENTRY_BYTES).is_ok();
        if strided_writes.len() > MAX_RANGE_COUNT_BY_HOLD && has_space {
            context.budget.consume_units(row_count);
            strided_writes.sort_by_key(|write| write.last_hold);
            // The work of all holds together is bounded, and the newest ones stay exact.
            let mut newer_row_count = 0;
            for StridedWrite { rows, .. } in strided_writes.iter_mut().rev() {
                newer_row_count += u64::from(rows.count);
                if newer_row_count > MAX_EXACT_ROWS {
                    *rows = rows.get_bounds().into();
                }
            }
            for writes in strided_writes.chunk_by(|left, right| left.last_hold == right.last_hold) {
                self.raise_rows(writes.iter().map(|write| write.rows), writes[0].last_hold);
            }
        } else if !strided_writes.is_empty() {
            self.by_hold = Some(Arc::new(WritesByHold { strided_writes, ..Default::default() }));
        }
    }

    fn raise_rows(&mut self, runs: impl Iterator<Item = StridedRange>, hold: Version) {
        for range in merge_into_ranges(runs) {
            self.raise_range(range.start, range.end, hold);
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
        context: &Context,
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
        if let Some(writes) = self.by_hold.as_mut().filter(|writes| writes.has_hold(released)) {
            Arc::make_mut(writes).release_hold(released, previous);
            previous.into_iter().for_each(&mut *on_held);
        }
        // A diff searches for a replaced record only in a block that is listed for an earlier hold.
        if context.has_feature_level(3) && self.has_replacing_write(released) {
            previous.into_iter().for_each(on_held);
        }
    }
}
