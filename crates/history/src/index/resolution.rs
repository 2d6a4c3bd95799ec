//! Resolution of ranges of a retained version into a read plan of bounded size and cost.

use bytes::Bytes;
use piecelog_proto::log::PinnedVersion;
use piecelog_proto::plan::{PlanRun, ReadPlan, RunSource};
use piecelog_proto::{ByteRange, GroupId, StridedRange};
use rustc_hash::FxHashMap;

use super::IndexView;
use crate::HistoryOptions;
use crate::block::{Entry, get_block_range};
use crate::context::Context;
use crate::packs::{PackContent, PackTable};
use crate::pieces::PieceAddress;

/// The cost of adding a run to a plan, or of finding a block, relative to skipping an entry.
const RUN_COST: usize = 16;
/// Copying this much inline data into a plan costs as much as skipping an entry.
const INLINE_BYTES_PER_COST: usize = 32;

pub(crate) struct PlanBuilder<'a> {
    group: GroupId,
    options: &'a HistoryOptions,
    packs: &'a PackTable,
    plan: ReadPlan,
    piece_indexes: FxHashMap<PieceAddress, u32>,
    cost: usize,
}

impl<'a> PlanBuilder<'a> {
    pub fn new(group: GroupId, selected: PinnedVersion, context: &'a Context) -> Self {
        let Context { options, packs, .. } = context;
        let PinnedVersion { version, size } = selected;
        let plan = ReadPlan { version, size, ..ReadPlan::default() };
        Self { group, options, packs, plan, piece_indexes: FxHashMap::default(), cost: 0 }
    }

    /// `ranges` must be ascending, disjoint and not empty.
    pub fn resolve_ranges(mut self, view: IndexView, mut ranges: &[ByteRange]) -> ReadPlan {
        let block_bytes = self.options.block_bytes;
        self.plan.resolved_end = ranges.last().map_or(0, |range| range.end);
        let end = self.plan.resolved_end.min(self.plan.size);
        let mut offset = 0;
        while let Some(first_range) = ranges.first() {
            offset = first_range.start.max(offset);
            let next_block = view.find_next_block(offset / u64::from(block_bytes));
            let Some(block_index) = next_block.filter(|_| offset < end) else { break };
            if self.cost >= self.options.max_plan_runs * RUN_COST {
                self.plan.resolved_end = offset;
                break;
            }
            let block_range = get_block_range(block_index, block_bytes);
            offset = if block_range.start > offset {
                block_range.start
            } else {
                let window = ByteRange::new(offset, block_range.end.min(end));
                self.add_block(view, block_index, window, ranges)
            };
            self.cost += RUN_COST;
            ranges = &ranges[ranges.partition_point(|range| range.end <= offset)..];
        }
        self.plan
    }

    /// Adds the runs of a prefix of `window`, and returns the end of that prefix.
    fn add_block(
        &mut self,
        view: IndexView,
        block_index: u64,
        mut window: ByteRange,
        ranges: &[ByteRange],
    ) -> u64 {
        let block_start = get_block_range(block_index, self.options.block_bytes).start;
        let mut entries = view.list_visible(block_index, self.plan.version, |entry| {
            self.cost += 1;
            may_overlap(entry.get_rows(block_start), window, ranges)
        });
        let remove_covered = |entries: &mut Vec<Entry>, window: ByteRange| {
            let base = entries
                .iter()
                .rposition(|entry| covers_window(entry.get_rows(block_start), window));
            entries.drain(..base.unwrap_or(0));
        };
        // The plan of a header that is often overwritten would carry many inline copies of it.
        remove_covered(&mut entries, window);
        while entries.len() > self.options.max_plan_runs {
            // The plan must end here, because runs of the next window could extend into this one.
            self.cost += self.options.max_plan_runs * RUN_COST;
            window.end = window.start + window.len().div_ceil(2);
            entries.retain(|entry| may_overlap(entry.get_rows(block_start), window, ranges));
            remove_covered(&mut entries, window);
        }
        self.cost += entries.len() * RUN_COST;
        self.plan.runs.reserve(entries.len());
        self.plan.pieces.reserve(entries.len());
        self.piece_indexes.reserve(entries.len());
        entries.iter().for_each(|entry| self.add_run(entry, block_start));
        window.end
    }

    fn add_run(&mut self, entry: &Entry, block_start: u64) {
        let source = self.locate_source(entry);
        self.plan.runs.push(PlanRun { rows: entry.get_rows(block_start), source });
    }

    fn locate_source(&mut self, entry: &Entry) -> RunSource {
        let Some(piece) = entry.get_piece() else { return RunSource::Zeros };
        let mut push_piece = |piece: PieceAddress| {
            self.plan.pieces.push(piece.to_location(self.group));
            self.plan.pieces.len() as u32 - 1
        };
        let piece_index = match entry.get_pack_number().map(|number| self.packs.get_content(number))
        {
            None => *self.piece_indexes.entry(piece).or_insert_with(|| push_piece(piece)),
            // Each write in a pack needs its own fetch, so compaction must count it as a piece.
            Some(&PackContent::Stored { piece, .. }) => {
                let index = push_piece(piece);
                self.plan.pack_indexes.push(index);
                index
            }
            Some(PackContent::Inline(data)) => {
                let data = &data[entry.piece_offset as usize..][..entry.count_bytes() as usize];
                self.cost += data.len() / INLINE_BYTES_PER_COST;
                return RunSource::Inline(Bytes::copy_from_slice(data).into());
            }
        };
        RunSource::Piece { piece_index, piece_offset: entry.piece_offset }
    }
}

/// Whether `rows` may overlap `ranges` within `window`. The answer is exact unless the bounds of
/// the rows overlap several ranges.
fn may_overlap(rows: StridedRange, window: ByteRange, ranges: &[ByteRange]) -> bool {
    let bounds = rows.get_bounds().intersect(window);
    if bounds.is_empty() {
        return false;
    }
    match &ranges[ranges.partition_point(|range| range.end <= bounds.start)..] {
        [] => false,
        [_, second, ..] if second.start < bounds.end => true,
        [first, ..] => !rows.find_rows(first.intersect(bounds)).is_empty(),
    }
}

fn covers_window(rows: StridedRange, window: ByteRange) -> bool {
    rows.length >= window.len()
        && rows
            .find_rows(window)
            .next()
            .is_some_and(|index| rows.get_row(index).intersect(window) == window)
}
