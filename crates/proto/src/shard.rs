//! The parts of a piece that a node stores: one shard of a coded piece, and ranges of chunks.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::checksum::CHUNK_BYTES;

/// The most shards of one piece.
pub const MAX_SHARD_COUNT: u8 = 16;

/// Identifies one shard of a piece. Chunk `r` of every shard belongs to stripe `r`, and chunk `c`
/// of the piece is chunk `c / data_count` of slot `c % data_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shard {
    /// Slots below `data_count` hold data, and the others parity.
    pub slot: u8,
    pub data_count: u8,
    pub parity_count: u8,
    /// The length of the piece before it was encoded.
    pub piece_length: u32,
}

impl Shard {
    pub fn is_valid(&self) -> bool {
        let shard_count = self.data_count.saturating_add(self.parity_count);
        self.data_count > 0
            && self.parity_count > 0
            && shard_count <= MAX_SHARD_COUNT
            && self.slot < shard_count
    }

    /// Returns the length of this shard, which must be valid. Parity has the length of slot 0.
    pub fn get_length(&self) -> u32 {
        let chunk_bytes = CHUNK_BYTES as u32;
        let stripe_bytes = chunk_bytes * u32::from(self.data_count);
        let data_slot = if self.slot < self.data_count { u32::from(self.slot) } else { 0 };
        let tail_bytes = (self.piece_length % stripe_bytes).saturating_sub(data_slot * chunk_bytes);
        self.piece_length / stripe_bytes * chunk_bytes + tail_bytes.min(chunk_bytes)
    }

    /// Returns the stripes whose chunks are all in `piece_chunks`. Each is one chunk of every shard.
    pub fn list_covered_stripes(&self, piece_chunks: &ChunkRanges) -> ChunkRanges {
        let data_count = u32::from(self.data_count);
        let chunk_count = self.piece_length.div_ceil(CHUNK_BYTES as u32);
        let stripes = piece_chunks.iter().map(|chunks| {
            let is_last = chunks.end >= chunk_count;
            let end =
                if is_last { chunk_count.div_ceil(data_count) } else { chunks.end / data_count };
            chunks.start.div_ceil(data_count)..end
        });
        stripes.collect()
    }
}

/// A set of chunk indexes, as ascending ranges that are not empty, overlapping or adjacent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u32>>")]
pub struct ChunkRanges(Vec<Range<u32>>);

impl ChunkRanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u32>> + '_ {
        self.0.iter().cloned()
    }

    pub fn contains(&self, chunk_index: u32) -> bool {
        let index = self.0.partition_point(|range| range.end <= chunk_index);
        self.0.get(index).is_some_and(|range| range.start <= chunk_index)
    }

    pub fn overlaps(&self, chunks: Range<u32>) -> bool {
        let index = self.0.partition_point(|range| range.end <= chunks.start);
        self.0.get(index).is_some_and(|range| range.start < chunks.end)
    }

    /// Returns whether these chunks of a copy, or of `shard`, are needed for any of `piece_chunks`.
    pub fn overlaps_piece_chunks(&self, shard: Option<Shard>, piece_chunks: &Self) -> bool {
        let data_count = shard.map_or(1, |shard| u32::from(shard.data_count));
        (piece_chunks.iter())
            .any(|chunks| self.overlaps(chunks.start / data_count..chunks.end.div_ceil(data_count)))
    }

    pub fn union(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }
}

impl From<Vec<Range<u32>>> for ChunkRanges {
    fn from(mut ranges: Vec<Range<u32>>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let is_connected = next.start <= previous.end;
            if is_connected {
                previous.end = previous.end.max(next.end);
            }
            is_connected
        });
        Self(ranges)
    }
}

impl FromIterator<Range<u32>> for ChunkRanges {
    fn from_iter<I: IntoIterator<Item = Range<u32>>>(ranges: I) -> Self {
        Vec::from_iter(ranges).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn a_stripe_is_dead_if_and_only_if_all_of_its_chunks_are() {
        const CHUNK_COUNT: u32 = 10;
        let piece_length = CHUNK_COUNT * CHUNK_BYTES as u32 - 100;
        let shard = Shard { slot: 0, data_count: 4, parity_count: 2, piece_length };
        for dead_bits in 0..1 << CHUNK_COUNT {
            let is_dead = |chunk: u32| dead_bits >> chunk & 1 == 1;
            let chunks = (0..CHUNK_COUNT).filter(|&chunk| is_dead(chunk));
            let stripes =
                shard.list_covered_stripes(&chunks.map(|chunk| chunk..chunk + 1).collect());
            let expected =
                (0..3).filter(|stripe| (stripe * 4..CHUNK_COUNT.min(stripe * 4 + 4)).all(is_dead));
            assert!(stripes.iter().flatten().eq(expected), "{dead_bits:b}");
        }
    }

    #[test]
    fn decoding_merges_and_sorts_ranges() {
        let encoded = codec::encode(&vec![7..9_u32, 0..2, 5..5, 2..3, 8..12]);
        let ranges: ChunkRanges = codec::decode(&encoded).unwrap();
        assert_eq!(Vec::from_iter(ranges.iter()), [0..3, 7..12]);
        let members = Vec::from_iter((0..14).filter(|&index| ranges.contains(index)));
        assert_eq!(members, [0, 1, 2, 7, 8, 9, 10, 11]);
        assert_eq!(codec::decode::<ChunkRanges>(&codec::encode(&ranges)).unwrap(), ranges);
    }
}
