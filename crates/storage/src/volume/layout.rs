//! What the catalog keeps of a volume: where its rows are, and which chunks are released.

use std::ops::Range;

use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::shard::ChunkRanges;

use super::format::{BlockIndex, MIN_ROW_BYTES, PAYLOAD_BYTES, get_row_length};
use crate::index::StoredPiece;

#[derive(Clone, Debug, Default)]
pub(crate) struct Layout {
    /// The blocks of the table, followed by those of the headers.
    pub(super) row_blocks: Vec<BlockIndex>,
    /// Bit `offset / MIN_ROW_BYTES + i` is set if chunk `i` of the piece at `offset` is released.
    pub(super) released_bits: Vec<u8>,
}

fn locate_bit(piece: &StoredPiece, chunk_index: u32) -> (usize, u8) {
    let bit_index = piece.location.offset as usize / MIN_ROW_BYTES + chunk_index as usize;
    (bit_index / 8, 1 << (bit_index % 8))
}

impl Layout {
    pub fn is_released(&self, piece: &StoredPiece, chunk_index: u32) -> bool {
        let (index, mask) = locate_bit(piece, chunk_index);
        self.released_bits.get(index).is_some_and(|bits| bits & mask != 0)
    }

    /// Ignores chunk indexes beyond the end of the piece.
    pub fn mark_released(&mut self, piece: &StoredPiece, chunks: Range<u32>) {
        for chunk_index in chunks.start..chunks.end.min(piece.info.count_chunks()) {
            let (index, mask) = locate_bit(piece, chunk_index);
            self.released_bits.resize(self.released_bits.len().max(index + 1), 0);
            self.released_bits[index] |= mask;
        }
    }

    pub fn list_released(&self, piece: &StoredPiece, chunks: Range<u32>) -> ChunkRanges {
        chunks
            .filter(|&index| self.is_released(piece, index))
            .map(|index| index..index + 1)
            .collect()
    }

    /// Returns the length of `piece` without its released chunks.
    pub fn count_retained_bytes(&self, piece: &StoredPiece) -> u32 {
        let (length, chunk_bytes) = (piece.info.length, CHUNK_BYTES as u32);
        let released =
            (0..piece.info.count_chunks()).filter(|&index| self.is_released(piece, index));
        length - released.map(|index| chunk_bytes.min(length - index * chunk_bytes)).sum::<u32>()
    }

    /// Returns the blocks, and the byte ranges within them, that hold the rows of `chunks`.
    pub(super) fn locate_rows(
        &self,
        piece: &StoredPiece,
        chunks: Range<u32>,
    ) -> Vec<(BlockIndex, Range<usize>)> {
        let [mut start, end] = [chunks.start, chunks.end].map(|index| {
            piece.location.offset as usize + index as usize * get_row_length(&piece.info)
        });
        let mut ranges = Vec::new();
        while start < end {
            let length = (end - start).min(PAYLOAD_BYTES - start % PAYLOAD_BYTES);
            let offset = start % PAYLOAD_BYTES;
            ranges.push((self.row_blocks[start / PAYLOAD_BYTES], offset..offset + length));
            start += length;
        }
        ranges
    }
}
