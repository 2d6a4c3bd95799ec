//! What the catalog keeps of a volume: where its rows are, and which pieces and chunks remain.

use std::ops::Range;

use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::shard::ChunkRanges;

use super::format::{BlockIndex, MIN_ROW_BYTES, PAYLOAD_BYTES, get_row_length};
use crate::index::StoredPiece;

/// The bits of the rows of a piece with this many chunks would take twice the memory of its offset.
const MIN_LARGE_CHUNK_COUNT: u32 = 64;

#[derive(Clone, Debug, Default)]
pub(crate) struct Layout {
    /// The blocks of the table, followed by those of the headers.
    pub(super) row_blocks: Vec<BlockIndex>,
    /// Bit `offset / MIN_ROW_BYTES + i` is set if chunk `i` of the piece at `offset` is released.
    pub(super) released_bits: Vec<u8>,
    /// Bit `offset / MIN_ROW_BYTES` is set while the index refers to the small piece at `offset`.
    indexed_bits: Vec<u8>,
    /// The ascending offsets of the large pieces that the index refers to.
    indexed_offsets: Vec<u32>,
}

fn locate_bit(piece: &StoredPiece, chunk_index: u32) -> (usize, u8) {
    let bit_index = piece.location.offset as usize / MIN_ROW_BYTES + chunk_index as usize;
    (bit_index / 8, 1 << (bit_index % 8))
}

fn get_bit(bits: &[u8], (index, mask): (usize, u8)) -> bool {
    bits.get(index).is_some_and(|byte| byte & mask != 0)
}

fn set_bit(bits: &mut Vec<u8>, (index, mask): (usize, u8), value: bool) {
    bits.resize(bits.len().max(index + 1), 0);
    bits[index] = if value { bits[index] | mask } else { bits[index] & !mask };
}

impl Layout {
    pub(super) fn new(row_blocks: Vec<BlockIndex>, released_bits: Vec<u8>) -> Self {
        Self { row_blocks, released_bits, ..Self::default() }
    }

    /// Answers like the index, without its cache misses.
    pub fn is_indexed(&self, piece: &StoredPiece) -> bool {
        match piece.info.count_chunks() < MIN_LARGE_CHUNK_COUNT {
            true => get_bit(&self.indexed_bits, locate_bit(piece, 0)),
            false => self.indexed_offsets.binary_search(&piece.location.offset).is_ok(),
        }
    }

    pub fn set_indexed(&mut self, piece: &StoredPiece, is_indexed: bool) {
        if piece.info.count_chunks() < MIN_LARGE_CHUNK_COUNT {
            return set_bit(&mut self.indexed_bits, locate_bit(piece, 0), is_indexed);
        }
        match self.indexed_offsets.binary_search(&piece.location.offset) {
            Err(index) if is_indexed => self.indexed_offsets.insert(index, piece.location.offset),
            Ok(index) if !is_indexed => _ = self.indexed_offsets.remove(index),
            _ => {}
        }
    }

    pub fn is_released(&self, piece: &StoredPiece, chunk_index: u32) -> bool {
        get_bit(&self.released_bits, locate_bit(piece, chunk_index))
    }

    /// Ignores chunk indexes beyond the end of the piece.
    pub fn mark_released(&mut self, piece: &StoredPiece, chunks: Range<u32>) {
        for chunk_index in chunks.start..chunks.end.min(piece.info.count_chunks()) {
            set_bit(&mut self.released_bits, locate_bit(piece, chunk_index), true);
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
        if self.released_bits.len() <= locate_bit(piece, 0).0 {
            return length;
        }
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
