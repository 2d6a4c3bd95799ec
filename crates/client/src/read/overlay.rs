//! Resolves the overlaps of a read plan into the extents that are visible.
//!
//! A sweep in file order holds one row of each run at a time. A run is not advanced while a later
//! run covers it, and each visible row costs a heap operation. So does a hidden row that follows a
//! gap, which is why the rows that a later run repeats are removed first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use piecelog_proto::ByteRange;
use piecelog_proto::access::Capability;
use piecelog_proto::plan::{PieceLocation, PlanRun, ReadPlan, RunSource};
use rangemap::RangeSet;

/// Visiting fewer rows costs less than the search for the runs that repeat them.
const MIN_CLIPPED_ROW_COUNT: u32 = 16;

/// Consecutive visible bytes of a file that are also consecutive in one piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    pub(crate) range: ByteRange,
    pub(crate) piece: PieceLocation,
    pub(crate) piece_offset: u32,
    /// The default unless the token is restricted.
    pub(crate) capability: Capability,
}

impl Extent {
    pub(crate) fn get_piece_end(&self) -> u32 {
        self.piece_offset + self.range.len() as u32
    }
}

/// Appends, in file order, the extents of the ascending and disjoint `ranges` as far as `plan`
/// resolves them. The bytes between extents are holes.
pub(crate) fn resolve_extents(plan: &ReadPlan, ranges: &[ByteRange], extents: &mut Vec<Extent>) {
    let resolved = ByteRange::new(0, plan.resolved_end.min(plan.size));
    let mut sweep = Sweep::new(&plan.runs);
    for range in ranges.iter().map(|range| range.intersect(resolved)) {
        let first_index = extents.len();
        let mut position = range.start;
        while position < range.end {
            let (run, end) = sweep.find_visible_run(position);
            let visible = ByteRange::new(position, end.min(range.end));
            position = visible.end;
            let Some(extent) = run.and_then(|run| build_extent(plan, run, visible)) else {
                continue;
            };
            match extents[first_index..].last_mut() {
                Some(previous) if is_continuation(previous, &extent) => {
                    previous.range.end = visible.end;
                }
                _ => extents.push(extent),
            }
        }
    }
}

/// Returns the extent for `range`, which lies within one row of `run`, unless the run is zeros.
fn build_extent(plan: &ReadPlan, run: &PlanRun, range: ByteRange) -> Option<Extent> {
    let RunSource::Piece { piece_index, piece_offset } = run.source else {
        return None;
    };
    let distance = range.start - run.rows.offset;
    let data_offset = distance / run.rows.stride * run.rows.length + distance % run.rows.stride;
    let piece = plan.pieces[piece_index as usize];
    let capability = plan.capabilities.get(piece_index as usize).copied().unwrap_or_default();
    Some(Extent { range, piece, piece_offset: piece_offset + data_offset as u32, capability })
}

fn is_continuation(previous: &Extent, next: &Extent) -> bool {
    previous.range.end == next.range.start
        && previous.piece == next.piece
        && previous.get_piece_end() == next.piece_offset
}

/// Returns, in the order of `runs`, the spans of each in which no later run has the same rows.
fn list_unrepeated_spans(runs: &[PlanRun]) -> Vec<(&PlanRun, ByteRange)> {
    let (mut spans, mut later_spans) = (Vec::with_capacity(runs.len()), BTreeMap::new());
    for run @ PlanRun { rows, .. } in runs.iter().rev() {
        let bounds = rows.get_bounds();
        if rows.count < MIN_CLIPPED_ROW_COUNT {
            spans.push((run, bounds));
            continue;
        }
        let pattern = (rows.stride, rows.offset % rows.stride, rows.length);
        let covered: &mut RangeSet<u64> = later_spans.entry(pattern).or_default();
        let span = bounds.start..bounds.end.saturating_add(rows.stride - rows.length);
        spans.extend(covered.gaps(&span).map(|gap| (run, ByteRange::new(gap.start, gap.end))));
        covered.insert(span);
    }
    spans.reverse();
    spans
}

struct Sweep<'a> {
    spans: Vec<(&'a PlanRun, ByteRange)>,
    /// The start of the next row, and the index, of each span that does not cover the position.
    upcoming: BinaryHeap<Reverse<(u64, usize)>>,
    /// The index, and the end of the current row, of each other span. Only the top is up to date.
    active: BinaryHeap<(usize, u64)>,
}

impl<'a> Sweep<'a> {
    fn new(runs: &'a [PlanRun]) -> Self {
        let spans = list_unrepeated_spans(runs);
        let upcoming = spans.iter().map(|(_, span)| span.start).zip(0..).map(Reverse).collect();
        Self { spans, upcoming, active: BinaryHeap::new() }
    }

    /// Returns the run that is visible at `position`, and an offset up to which that stays true.
    /// `position` must not decrease between calls.
    fn find_visible_run(&mut self, position: u64) -> (Option<&'a PlanRun>, u64) {
        while let Some(&Reverse((start, span_index))) = self.upcoming.peek()
            && start <= position
        {
            self.upcoming.pop();
            self.advance_run(span_index, position);
        }
        while let Some(&(span_index, end)) = self.active.peek()
            && end <= position
        {
            self.active.pop();
            self.advance_run(span_index, position);
        }
        let next_start = self.upcoming.peek().map_or(u64::MAX, |&Reverse((start, _))| start);
        match self.active.peek() {
            Some(&(span_index, end)) => (Some(self.spans[span_index].0), end.min(next_start)),
            None => (None, next_start),
        }
    }

    /// Queues the first row of a run that ends after `position`, if there is one.
    fn advance_run(&mut self, span_index: usize, position: u64) {
        let (run, span) = self.spans[span_index];
        let remainder = span.intersect(ByteRange::new(position, u64::MAX));
        let Some(row_index) = run.rows.find_rows(remainder).next() else {
            return;
        };
        let row = run.rows.get_row(row_index).intersect(remainder);
        if row.start == position {
            self.active.push((span_index, row.end));
        } else {
            self.upcoming.push(Reverse((row.start, span_index)));
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use piecelog_proto::{
        GroupId, LeaseId, PieceId, Sequence, StorageGroupId, StridedRange, Version,
    };
    use proptest::prelude::*;

    use super::*;

    const FILE_BYTES: u64 = 96;

    /// The piece and the piece offset of each byte of a file.
    type ByteSources = Vec<Option<(PieceLocation, u32)>>;

    pub(in crate::read) fn build_location(sequence: u64) -> PieceLocation {
        let id = PieceId { group: GroupId(1), lease: LeaseId(1), sequence: Sequence(sequence) };
        PieceLocation { id, storage_group: StorageGroupId(0) }
    }

    fn generate_run() -> impl Strategy<Value = PlanRun> {
        let rows = prop_oneof![
            (0..80_u64, 1..20_u64, 0..6_u64, 1..6_u32),
            // Such runs often have the same rows.
            (0..40_u64, 1..3_u64, 1..2_u64, MIN_CLIPPED_ROW_COUNT..2 * MIN_CLIPPED_ROW_COUNT),
        ]
        .prop_map(|(offset, length, gap, count)| StridedRange {
            offset,
            length,
            stride: length + gap,
            count,
        });
        let source = prop::option::weighted(0.8, (0..3_u32, 0..40_u32)).prop_map(|source| {
            source.map_or(RunSource::Zeros, |(piece_index, piece_offset)| RunSource::Piece {
                piece_index,
                piece_offset,
            })
        });
        (rows, source).prop_map(|(rows, source)| PlanRun { rows, source })
    }

    fn replay_runs(plan: &ReadPlan, ranges: &[ByteRange]) -> ByteSources {
        let contains = |range: &ByteRange, offset| (range.start..range.end).contains(&offset);
        let mut sources = vec![None; FILE_BYTES as usize];
        for run in &plan.runs {
            let rows = (0..run.rows.count).map(|row_index| run.rows.get_row(row_index));
            for (offset, data_offset) in rows.flat_map(|row| row.start..row.end).zip(0..) {
                let is_requested = ranges.iter().any(|range| contains(range, offset));
                if is_requested && offset < plan.size {
                    sources[offset as usize] = match run.source {
                        RunSource::Zeros | RunSource::Inline(_) => None,
                        RunSource::Piece { piece_index, piece_offset } => {
                            Some((plan.pieces[piece_index as usize], piece_offset + data_offset))
                        }
                    };
                }
            }
        }
        sources
    }

    #[test]
    fn rows_that_later_runs_repeat_are_visited_once() {
        // The newest run is in the middle, and each of the others has a few visible rows.
        let runs = (0..2000).rev().map(|index: u64| {
            let offset = 8 * if index.is_multiple_of(2) { 2000 + index } else { 2000 - index };
            let rows = StridedRange { offset, length: 4, stride: 8, count: 100_000 };
            PlanRun { rows, source: RunSource::Zeros }
        });
        let runs = Vec::from_iter(runs);
        let spans = Sweep::new(&runs).spans;
        let rows = spans.iter().map(|(run, span)| run.rows.find_rows(*span).len());
        assert_eq!(rows.sum::<usize>(), 100_000 + 1998 + 1999);
    }

    proptest! {
        #[test]
        fn extents_match_a_replay_of_the_runs(
            runs in prop::collection::vec(generate_run(), 0..12),
            boundaries in prop::collection::btree_set(0..=FILE_BYTES, 2..8),
            size in 60..=FILE_BYTES,
        ) {
            let boundaries = Vec::from_iter(boundaries);
            let ranges: Vec<_> =
                boundaries.chunks_exact(2).map(|pair| ByteRange::new(pair[0], pair[1])).collect();
            let pieces = (0..3).map(build_location).collect();
            let plan =
                ReadPlan { version: Version(1), size, resolved_end: FILE_BYTES, pieces, runs, ..Default::default() };

            let mut extents = Vec::new();
            resolve_extents(&plan, &ranges, &mut extents);

            let mut actual: ByteSources = vec![None; FILE_BYTES as usize];
            for Extent { range, piece, piece_offset, .. } in extents.iter().copied() {
                for (offset, piece_offset) in (range.start..range.end).zip(piece_offset..) {
                    actual[offset as usize] = Some((piece, piece_offset));
                }
            }
            prop_assert_eq!(actual, replay_runs(&plan, &ranges));
            prop_assert!(extents.is_sorted_by(|left, right| left.range.end <= right.range.start));
        }
    }
}
