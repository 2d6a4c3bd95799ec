//! Maps the bytes of a piece to the bytes of its data shards.

use std::ops::Range;

use piecelog_proto::checksum::CHUNK_BYTES;

const CHUNK_LENGTH: u32 = CHUNK_BYTES as u32;

/// Chunk `c` of a piece is chunk `c / data_count` of the shard in slot `c % data_count`. The chunks
/// with one index in all shards form a *stripe*. The mapping does not depend on the length of the
/// piece, which a reader does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Striping {
    pub data_count: u8,
}

impl Striping {
    /// Returns the bytes of the data shard in `slot` that belong to `span` of the piece.
    pub fn locate_span(self, span: &Range<u32>, slot: u8) -> Range<u32> {
        self.count_slot_bytes(span.start, slot)..self.count_slot_bytes(span.end, slot)
    }

    /// Returns the indexes of the stripes that contain a byte of `span`.
    pub fn find_stripes(self, span: &Range<u32>) -> Range<u32> {
        span.start / self.get_stripe_length()..span.end.div_ceil(self.get_stripe_length())
    }

    /// Divides `span` at chunk boundaries, and returns the slot and the shard bytes of each part.
    pub fn split_span(self, span: Range<u32>) -> impl Iterator<Item = (usize, Range<u32>)> + Clone {
        let data_count = u32::from(self.data_count);
        (span.start / CHUNK_LENGTH..span.end.div_ceil(CHUNK_LENGTH)).map(move |index| {
            let (piece_offset, offset) = (index * CHUNK_LENGTH, index / data_count * CHUNK_LENGTH);
            let start = offset + span.start.saturating_sub(piece_offset);
            let end = offset + CHUNK_LENGTH.min(span.end - piece_offset);
            ((index % data_count) as usize, start..end)
        })
    }

    /// Returns how many of the first `byte_count` bytes of the piece are in the data slot `slot`.
    pub fn count_slot_bytes(self, byte_count: u32, slot: u8) -> u32 {
        let remainder = byte_count % self.get_stripe_length();
        byte_count / self.get_stripe_length() * CHUNK_LENGTH
            + CHUNK_LENGTH.min(remainder.saturating_sub(u32::from(slot) * CHUNK_LENGTH))
    }

    fn get_stripe_length(self) -> u32 {
        u32::from(self.data_count) * CHUNK_LENGTH
    }
}
