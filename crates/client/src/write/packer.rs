//! Packs the ranges of a write into pieces, and describes them with as few runs as possible.
//!
//! A range is merged only into the run just before it, and never overlaps that run, so the runs
//! keep the order in which a later range wins an overlap.

use std::mem;

use bytes::{Bytes, BytesMut};
use piecelog_proto::limits::{MAX_PIECE_BYTES, MAX_RUNS_PER_VERSION};
use piecelog_proto::record::Run;
use piecelog_proto::{ByteRange, Result, StridedRange, format_error};
use smallvec::SmallVec;

use super::range::WriteRange;

/// From this piece on, pieces are larger by the factor, because each costs memory on the nodes.
const FIRST_GROWN_PIECE_INDEX: u32 = 64;
const GROWTH_FACTOR: usize = 4;
/// From this piece on, pieces have the maximum size, so that one version can exceed 1 TiB.
const FIRST_LARGE_PIECE_INDEX: u32 = 1 << 16;

pub(crate) struct PiecePacker {
    piece_bytes: usize,
    piece_index: u32,
    /// The content so far of the piece at `piece_index`.
    piece: Bytes,
    runs: SmallVec<[Run; 1]>,
}

impl PiecePacker {
    pub(crate) fn new(piece_bytes: usize) -> Self {
        Self { piece_bytes, piece_index: 0, piece: Bytes::new(), runs: SmallVec::new() }
    }

    /// Packs `range.data` from `position` on, and advances `position`. Returns a complete piece,
    /// after which the caller calls again, or `None` when all of the data is packed.
    pub(crate) fn pack_range(
        &mut self,
        range: &WriteRange<'_>,
        position: &mut usize,
    ) -> Result<Option<Bytes>> {
        while *position < range.data.len() {
            let Some(rows) = self.select_rows(range.rows, *position as u64) else {
                return Ok(self.take_piece());
            };
            self.add_run(rows)?;
            let span = *position..*position + rows.count_bytes() as usize;
            *position = span.end;
            if self.piece.is_empty() {
                self.piece = range.data.share_range(span);
            } else {
                let mut buffer = BytesMut::from(mem::take(&mut self.piece));
                buffer.extend_from_slice(&range.data[span]);
                self.piece = buffer.freeze();
            }
        }
        Ok(None)
    }

    /// Completes the current piece, unless it is empty.
    pub(crate) fn take_piece(&mut self) -> Option<Bytes> {
        if self.piece.is_empty() {
            return None;
        }
        self.piece_index += 1;
        self.piece_bytes = match self.piece_index {
            FIRST_GROWN_PIECE_INDEX => MAX_PIECE_BYTES.min(self.piece_bytes * GROWTH_FACTOR),
            FIRST_LARGE_PIECE_INDEX => MAX_PIECE_BYTES,
            _ => self.piece_bytes,
        };
        Some(mem::take(&mut self.piece))
    }

    pub(crate) fn get_piece_bytes(&self) -> usize {
        self.piece_bytes
    }

    /// Returns all runs and all data, unless a piece has been taken.
    pub(crate) fn get_only_piece(&self) -> Option<(&[Run], &Bytes)> {
        (self.piece_index == 0).then_some((&self.runs, &self.piece))
    }

    /// Returns the runs of a record that has `durable_count` pieces.
    pub(crate) fn into_runs(self, durable_count: usize) -> SmallVec<[Run; 1]> {
        let piece_count = self.piece_index as usize + usize::from(!self.piece.is_empty());
        assert_eq!(durable_count, piece_count, "I1: each piece of a record must be durable");
        self.runs
    }

    /// Returns the part of `rows`, from byte `position` of its data, for the current piece.
    fn select_rows(&self, rows: StridedRange, position: u64) -> Option<StridedRange> {
        let piece_bytes = self.piece_bytes as u64;
        let free_bytes = piece_bytes - self.piece.len() as u64;
        // Data that fills a piece by itself starts a new one, which avoids a copy.
        if free_bytes < piece_bytes && rows.count_bytes() - position >= piece_bytes {
            return None;
        }
        let row_index = (position / rows.length) as u32;
        let row = rows.get_row(row_index);
        let start = row.start + position % rows.length;
        if rows.length > piece_bytes || start > row.start {
            let part = ByteRange::new(start, row.end.min(start + free_bytes));
            return (!part.is_empty()).then(|| part.into());
        }
        match (rows.count - row_index).min((free_bytes / rows.length) as u32) {
            0 => None,
            1 => Some(row.into()),
            count => Some(StridedRange { offset: start, count, ..rows }),
        }
    }

    fn add_run(&mut self, rows: StridedRange) -> Result<()> {
        if let Some(previous) = self.runs.last_mut()
            && previous.piece_index == self.piece_index
            && let Some(merged) = merge_rows(previous.rows, rows)
        {
            previous.rows = merged;
            return Ok(());
        }
        if self.runs.len() == MAX_RUNS_PER_VERSION {
            return Err(format_error!(
                InvalidArgument,
                "the write exceeds the limit of {MAX_RUNS_PER_VERSION} runs per version; a run is \
                 one range, or consecutive ranges with equal length and stride"
            ));
        }
        let piece_offset = self.piece.len() as u32;
        self.runs.push(Run { rows, piece_index: self.piece_index, piece_offset });
        Ok(())
    }
}

/// Returns one range for `first` followed by `second`, if they are adjacent or share a stride.
fn merge_rows(first: StridedRange, second: StridedRange) -> Option<StridedRange> {
    let last_row = first.get_row(first.count - 1);
    if first.count == 1 && second.count == 1 && second.offset == last_row.end {
        return Some(ByteRange::new(first.offset, second.offset + second.length).into());
    }
    if second.length != first.length || second.offset < last_row.end {
        return None;
    }
    let stride = second.offset - last_row.start;
    let has_stride = |rows: StridedRange| rows.count == 1 || rows.stride == stride;
    let count = first.count + second.count;
    (has_stride(first) && has_stride(second)).then_some(StridedRange { stride, count, ..first })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pack_ranges(piece_bytes: usize, ranges: &[WriteRange<'_>]) -> (Vec<Bytes>, Vec<Run>) {
        let mut packer = PiecePacker::new(piece_bytes);
        let mut pieces = Vec::new();
        for range in ranges {
            let mut position = 0;
            while let Some(piece) = packer.pack_range(range, &mut position).unwrap() {
                pieces.push(piece);
            }
        }
        pieces.extend(packer.take_piece());
        let runs = packer.into_runs(pieces.len());
        (pieces, runs.into_vec())
    }

    fn apply_rows(content: &mut [u8], rows: StridedRange, data: &[u8]) {
        for (row_index, row_data) in (0..rows.count).zip(data.chunks(rows.length as usize)) {
            let row = rows.get_row(row_index);
            content[row.start as usize..row.end as usize].copy_from_slice(row_data);
        }
    }

    #[test]
    fn rows_of_a_grid_become_one_run() {
        let row = [7; 720];
        let ranges = WriteRange::from_pairs((0..900).map(|index| (16 + index * 2880, &row[..])));
        let (pieces, runs) = pack_ranges(1 << 20, &ranges.unwrap());
        assert_eq!(pieces.len(), 1);
        let rows = StridedRange { offset: 16, length: 720, stride: 2880, count: 900 };
        assert_eq!(runs, [Run { rows, piece_index: 0, piece_offset: 0 }]);
    }

    #[test]
    fn shared_data_is_not_copied() {
        let data = Bytes::from(vec![1; 250]);
        let (pieces, _) = pack_ranges(100, &[WriteRange::new(3, data.clone()).unwrap()]);
        let addresses: Vec<_> = pieces.iter().map(|piece| piece.as_ptr()).collect();
        assert_eq!(addresses, data.chunks(100).map(<[u8]>::as_ptr).collect::<Vec<_>>());
    }

    #[test]
    fn a_long_write_continues_with_larger_pieces() {
        let (pieces, _) = pack_ranges(10, &[WriteRange::new(0, &[1; 725][..]).unwrap()]);
        let lengths = Vec::from_iter(pieces.iter().map(Bytes::len));
        assert_eq!(lengths, [&[10; 64][..], &[40, 40, 5]].concat());
    }

    proptest! {
        #[test]
        fn runs_reproduce_the_ranges(
            piece_bytes in 1..40_usize,
            shapes in prop::collection::vec((0..24_u64, 1..6_u64, 0..4_u64, 1..4_u64), 1..12),
        ) {
            let mut values = (1..=u8::MAX).cycle();
            let mut expected = [0; 64];
            let mut ranges = Vec::new();
            for (offset, length, gap, count) in shapes {
                let data: Bytes = values.by_ref().take((length * count) as usize).collect();
                let range = WriteRange::new_strided(offset, length, length + gap, data).unwrap();
                apply_rows(&mut expected, range.rows, &range.data);
                ranges.push(range);
            }

            let (pieces, runs) = pack_ranges(piece_bytes, &ranges);

            let mut actual = [0; 64];
            for run in runs {
                run.rows.validate().unwrap();
                let piece = &pieces[run.piece_index as usize];
                apply_rows(&mut actual, run.rows, &piece[run.piece_offset as usize..]);
            }
            prop_assert_eq!(actual, expected);
            for (piece, index) in pieces.iter().zip(0..) {
                let factor = if index < FIRST_GROWN_PIECE_INDEX { 1 } else { GROWTH_FACTOR };
                prop_assert!((1..=factor * piece_bytes).contains(&piece.len()));
            }
        }
    }

    #[test]
    #[should_panic = "I1: each piece"]
    fn a_record_without_one_of_its_pieces_stops_the_process() {
        let mut packer = PiecePacker::new(4);
        packer.piece = Bytes::from_static(b"data");
        packer.take_piece();
        packer.into_runs(0);
    }
}
