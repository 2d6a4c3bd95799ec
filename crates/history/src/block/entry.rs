//! An index entry: the part of one run that lies within one block.

use std::ops::Range;

use piecelog_proto::{ByteRange, LeaseId, Sequence, StorageGroupId, StridedRange, Version};
use serde::{Deserialize, Serialize};

use crate::packs::PACK_LEASE;
use crate::pieces::PieceAddress;

/// The lowest rank of an entry that does not count as a write, because it only restates content.
pub(super) const FIRST_RESTATING_RANK: u32 = 1 << 30;
/// The lowest rank of an image entry, which applies after every write of its version.
pub(super) const FIRST_IMAGE_RANK: u32 = 1 << 31;

/// The most rows that [`merge_rows`] takes one by one. Further runs count with their gaps.
pub(crate) const MAX_EXACT_ROWS: u64 = 1 << 18;

/// Entries apply in the order of `(version, rank)`. Offsets are relative to the block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub version: Version,
    pub(super) rank: u32,
    pub(super) start: u32,
    pub(super) length: u32,
    pub(super) stride: u32,
    pub(super) row_count: u32,
    /// An upper bound of the bytes that no later entry overwrites.
    pub(super) visible_bytes: u32,
    pub piece_offset: u32,
    /// The piece, flattened to avoid padding. Sequence 0 of [`PACK_LEASE`] means zeros.
    pub(super) lease: LeaseId,
    pub(super) sequence: Sequence,
    pub(super) storage_group: StorageGroupId,
}

impl Entry {
    /// `rows` must lie within a block and be relative to it.
    fn new(rows: StridedRange, piece: PieceAddress, piece_offset: u32) -> Self {
        Self {
            version: Version(0),
            rank: 0,
            start: rows.offset as u32,
            length: rows.length as u32,
            stride: if rows.count == 1 { rows.length } else { rows.stride } as u32,
            row_count: rows.count,
            visible_bytes: 0,
            piece_offset,
            lease: piece.key.0,
            sequence: piece.key.1,
            storage_group: piece.storage_group,
        }
    }

    pub fn from_zeros(rows: impl Into<StridedRange>) -> Self {
        Self::new(rows.into(), PieceAddress::default(), 0)
    }

    /// Returns `None` for zeros.
    pub fn get_piece(&self) -> Option<PieceAddress> {
        (self.lease != PACK_LEASE || self.sequence != Sequence(0)).then_some(PieceAddress {
            key: (self.lease, self.sequence),
            storage_group: self.storage_group,
        })
    }

    /// Returns `None` unless the entry is, or copies, an inline write.
    pub fn get_pack_number(&self) -> Option<u64> {
        (self.lease == PACK_LEASE && self.sequence != Sequence(0)).then_some(self.sequence.0)
    }

    pub fn get_piece_offsets(&self) -> Range<u32> {
        self.piece_offset..self.piece_offset + self.count_bytes()
    }

    pub fn get_order(&self) -> (Version, u32) {
        (self.version, self.rank)
    }

    pub(super) fn with_order(self, version: Version, rank: u32) -> Self {
        Self { version, rank, ..self }
    }

    /// Keeps only which bytes go where.
    pub fn to_content(self) -> Self {
        Self { visible_bytes: 0, ..self.with_order(Version(0), 0) }
    }

    pub fn is_image(&self) -> bool {
        self.rank >= FIRST_IMAGE_RANK
    }

    /// Returns whether diffs and conditions count its bytes as written.
    pub fn is_write(&self) -> bool {
        self.rank < FIRST_RESTATING_RANK
    }

    pub fn count_bytes(&self) -> u32 {
        self.length * self.row_count
    }

    pub(super) fn get_end(&self) -> u32 {
        self.start + (self.row_count - 1) * self.stride + self.length
    }

    pub fn is_within_block(&self, block_bytes: u32) -> bool {
        let last_row_offset = u64::from(self.row_count.wrapping_sub(1)) * u64::from(self.stride);
        (1..=self.stride).contains(&self.length)
            && last_row_offset + u64::from(self.start) + u64::from(self.length)
                <= block_bytes.into()
    }

    pub fn is_within_piece(&self, piece_bytes: usize) -> bool {
        u64::from(self.piece_offset) + u64::from(self.length) * u64::from(self.row_count)
            <= piece_bytes as u64
    }

    /// Returns the rows as file offsets.
    pub fn get_rows(&self, block_start: u64) -> StridedRange {
        StridedRange {
            offset: block_start + u64::from(self.start),
            length: self.length.into(),
            stride: self.stride.into(),
            count: self.row_count,
        }
    }
}

/// Splits a valid run into `(block index, entry)` pairs in ascending order. The whole rows within
/// a block stay one strided entry, and a row that crosses a boundary gives one entry per block.
pub(crate) fn split_run(
    rows: StridedRange,
    piece: PieceAddress,
    mut piece_offset: u32,
    block_bytes: u32,
) -> impl Iterator<Item = (u64, Entry)> {
    let rows = if rows.stride == rows.length { rows.get_bounds().into() } else { rows };
    let (mut row_index, mut next_offset) = (0, rows.offset);
    std::iter::from_fn(move || {
        let row = (row_index < rows.count).then(|| rows.get_row(row_index))?;
        let start = row.start.max(next_offset);
        let block_index = start >> block_bytes.ilog2();
        let block = get_block_range(block_index, block_bytes);
        let mut part = StridedRange::from(ByteRange::new(start, row.end.min(block.end)));
        if part.length == rows.length && rows.count > 1 {
            let fitting_count = (block.end - row.end) / rows.stride + 1;
            part.count = (fitting_count as u32).min(rows.count - row_index);
            part.stride = rows.stride;
        }
        next_offset = part.get_bounds().end;
        if next_offset >= row.end {
            row_index += part.count;
        }
        part.offset -= block.start;
        let entry = Entry::new(part, piece, piece_offset);
        piece_offset += entry.count_bytes();
        Some((block_index, entry))
    })
}

pub(crate) fn get_block_range(block_index: u64, block_bytes: u32) -> ByteRange {
    let start = block_index * u64::from(block_bytes);
    ByteRange::new(start, start + u64::from(block_bytes))
}

/// Returns ascending ranges that cover `runs`, and are neither overlapping nor adjacent.
pub(crate) fn merge_rows(runs: impl IntoIterator<Item = StridedRange>) -> Vec<ByteRange> {
    let (mut ranges, mut row_count) = (Vec::new(), 0);
    for rows in runs {
        row_count += u64::from(rows.count);
        let rows = if row_count <= MAX_EXACT_ROWS { rows } else { rows.get_bounds().into() };
        ranges.extend((0..rows.count).map(|row_index| rows.get_row(row_index)));
    }
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_connected = next.start <= previous.end;
        if is_connected {
            *previous = previous.span(*next);
        }
        is_connected
    });
    ranges
}
