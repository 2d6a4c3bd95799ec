//! Finds the bytes of a block's entries that no retained version shows.
//!
//! Only entries up to the retention floor take part. An image above the floor may be removed
//! again, which makes its inputs visible.

use std::collections::BTreeSet;
use std::ops::Range;

use piecelog_proto::Version;

use super::{Block, Entry};
use crate::owner_map::OwnerMap;
use crate::versions::VersionLog;

/// Describes the entries of one block up to the floor. It is reused to avoid allocations.
#[derive(Default)]
pub(crate) struct Overwrites {
    /// The entries that a retained version may show, in order.
    pub entries: Vec<Entry>,
    /// The other entries, which await pruning.
    pub dead_entries: Vec<Entry>,
    /// Disjoint, and sorted by entry and offset.
    pub dead_ranges: Vec<DeadRange>,
    /// The holds whose release may end the retention of further bytes.
    pub holds: BTreeSet<Version>,
    /// For each entry, the index of its newest dead range, which an adjacent one extends. Otherwise
    /// each overwritten row of a strided entry would take more memory than its data.
    last_range_indexes: Vec<Option<usize>>,
}

pub(crate) struct DeadRange {
    /// An index into [`Overwrites::entries`].
    pub entry_index: usize,
    pub piece_offsets: Range<u32>,
    /// The highest version that overwrote a byte of the range.
    pub overwritten_at: Version,
}

impl Block {
    /// Returns the lowest version of an entry that is above `version`.
    pub fn find_version_after(&self, version: Version) -> Option<Version> {
        let mut versions = self.entries.iter().map(|entry| entry.version);
        let visible = versions.find(|&other| other > version);
        visible.into_iter().chain(self.archive.find_version_after(version)).min()
    }
}

impl Overwrites {
    pub fn analyze_block(
        &mut self,
        block: &Block,
        versions: &VersionLog,
        owner_map: &mut OwnerMap,
    ) {
        self.select_entries(block, versions);
        self.analyze_entries(versions, owner_map);
    }

    /// Finds the dead ranges of [`Self::entries`], which are up to the floor or of a single version.
    pub fn analyze_entries(&mut self, versions: &VersionLog, owner_map: &mut OwnerMap) {
        let Self { entries, dead_ranges, holds, last_range_indexes, .. } = self;
        dead_ranges.clear();
        holds.clear();
        last_range_indexes.clear();
        last_range_indexes.resize(entries.len(), None);
        let has_holds = versions.find_hold(Version(0)..versions.get_floor()).is_some();
        // With an owner for every byte, the overwritten lengths of a row add up to offsets.
        owner_map.assign_all(entries.len());
        for (index, entry) in entries.iter().enumerate() {
            for row_index in 0..entry.row_count {
                let mut end = entry.start + row_index * entry.stride;
                owner_map.assign_range(end, end + entry.length, index, |entry_index, length| {
                    end += length;
                    let owner = entries.get(entry_index);
                    let Some(owner) = owner.filter(|owner| owner.get_piece().is_some()) else {
                        return;
                    };
                    if has_holds
                        && let Some(hold) = versions.find_hold(owner.version..entry.version)
                    {
                        holds.insert(hold);
                        return;
                    }
                    let start = compute_piece_offset(owner, end - length);
                    match last_range_indexes[entry_index].map(|index| &mut dead_ranges[index]) {
                        Some(last) if last.piece_offsets.end == start => {
                            last.piece_offsets.end += length;
                            last.overwritten_at = entry.version;
                        }
                        _ => {
                            last_range_indexes[entry_index] = Some(dead_ranges.len());
                            dead_ranges.push(DeadRange {
                                entry_index,
                                piece_offsets: start..start + length,
                                overwritten_at: entry.version,
                            });
                        }
                    }
                });
            }
        }
        dead_ranges.sort_unstable_by_key(|range| (range.entry_index, range.piece_offsets.start));
    }

    /// Iterates over the piece offsets of one of [`Self::entries`] that are in no dead range.
    pub fn iter_live_offsets(&self, entry_index: usize) -> impl Iterator<Item = Range<u32>> {
        let Range { mut start, end } = self.entries[entry_index].get_piece_offsets();
        let first_index = self.dead_ranges.partition_point(|range| range.entry_index < entry_index);
        let dead_offsets = (self.dead_ranges[first_index..].iter())
            .take_while(move |range| range.entry_index == entry_index)
            .map(|range| range.piece_offsets.clone());
        (dead_offsets.chain(std::iter::once(end..end)))
            .map(move |dead| std::mem::replace(&mut start, dead.end)..dead.start)
            .filter(|offsets| !offsets.is_empty())
    }

    /// Returns the bytes of one of [`Self::entries`] that share no chunk with its live offsets.
    pub fn count_freed_bytes(&self, entry_index: usize, chunk_bytes: u32) -> u32 {
        let Range { mut start, end } = self.entries[entry_index].get_piece_offsets();
        let mut byte_count = 0;
        for live in self.iter_live_offsets(entry_index) {
            byte_count += (live.start - live.start % chunk_bytes).saturating_sub(start);
            start = live.end.next_multiple_of(chunk_bytes);
        }
        byte_count + end.saturating_sub(start)
    }

    /// Returns the number of rows of [`Self::entries`], to which their analysis is proportional.
    pub fn count_rows(&self) -> u64 {
        self.entries.iter().map(|entry| u64::from(entry.row_count)).sum()
    }

    pub fn select_entries(&mut self, block: &Block, versions: &VersionLog) {
        let floor = versions.get_floor();
        self.entries.clear();
        self.dead_entries.clear();
        self.entries.extend(block.entries.iter().take_while(|entry| entry.version <= floor));
        for hidden in block.archive.iter_up_to(floor) {
            let visible_versions = hidden.get_visible_versions();
            if visible_versions.end > floor || versions.find_hold(visible_versions).is_some() {
                self.entries.push(hidden.entry);
            } else {
                self.dead_entries.push(hidden.entry);
            }
        }
        self.entries.sort_by_key(Entry::get_order);
    }
}

/// `block_offset` must lie in a row of `entry`.
fn compute_piece_offset(entry: &Entry, block_offset: u32) -> u32 {
    let distance = block_offset - entry.start;
    entry.piece_offset + distance / entry.stride * entry.length + distance % entry.stride
}

#[cfg(test)]
mod tests {
    use piecelog_proto::cluster::RetentionPolicy;
    use piecelog_proto::publication::ChangeKind;
    use piecelog_proto::{LeaseId, Sequence, StridedRange};

    use super::*;
    use crate::HistoryOptions;
    use crate::block::split_run;
    use crate::context::Context;
    use crate::pieces::PieceAddress;

    /// Entries with this many rows exceed `max_analysis_rows`, so a block keeps all until an image.
    const ROW_COUNT: u32 = 1 << 17;

    #[test]
    fn repeated_strided_writes_need_no_memory_per_row() {
        let context = &mut Context::new(HistoryOptions::default());
        let block_bytes = context.options.block_bytes;
        let mut versions = VersionLog::new(RetentionPolicy::default(), context);
        let mut block = Block::default();
        for number in 1..=4 {
            let rows = StridedRange { offset: 0, length: 4, stride: 8, count: ROW_COUNT };
            let piece = PieceAddress { key: (LeaseId(1), Sequence(number)), ..Default::default() };
            for (_, entry) in split_run(rows, piece, 0, block_bytes) {
                block.append_entry(entry, Version(number), context);
            }
            versions.push_version(ChangeKind::Write, block_bytes.into(), 0, context);
        }
        versions.acquire_hold(Version(2)).unwrap();
        versions.raise_floor(Version(4), context);

        let mut overwrites = Overwrites::default();
        overwrites.analyze_block(&block, &versions, &mut OwnerMap::new(block_bytes));
        assert_eq!(overwrites.dead_ranges.len(), 2);
        for (range, entry_index) in overwrites.dead_ranges.iter().zip([0, 2]) {
            assert_eq!(
                (range.entry_index, &range.piece_offsets),
                (entry_index, &(0..4 * ROW_COUNT))
            );
        }
        assert_eq!(overwrites.holds, BTreeSet::from([Version(2)]));
        assert!(overwrites.dead_ranges.capacity() <= 16);
    }
}
