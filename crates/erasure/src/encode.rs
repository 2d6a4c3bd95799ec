//! Encodes a piece as shards.

use piecelog_proto::checksum::{CHUNK_BYTES, ChunkChecksums, compute_checksum};
use piecelog_proto::shard::{ChunkRanges, Shard};

use crate::ShardData;
use crate::code::{SlotVec, compute_stripe_checksum, create_coder, get_chunk, pad_chunk};

/// Returns the shards of `piece` in slot order. Equal arguments always give equal shards.
///
/// # Panics
///
/// Panics if a count is zero, or if their sum exceeds 255.
pub fn encode_piece(piece: &[u8], data_count: u8, parity_count: u8) -> Vec<ShardData> {
    let coder = create_coder(data_count, parity_count).expect("the counts describe a code");
    let piece_length = piece.len() as u32;
    let mut builders: Vec<_> = (0..data_count + parity_count)
        .map(|slot| Shard { slot, data_count, parity_count, piece_length })
        .map(|shard| ShardBuilder::new(shard, shard.get_length() as usize))
        .collect();
    let mut parity_buffer = vec![0; coder.p() * CHUNK_BYTES];
    // One stripe at a time stays in the CPU's first-level cache.
    for stripe in piece.chunks(coder.k() * CHUNK_BYTES) {
        let length = stripe.len().min(CHUNK_BYTES);
        let mut chunks: SlotVec<_> = (0..coder.k()).map(|slot| get_chunk(stripe, slot)).collect();
        let padded: SlotVec<_> = chunks.iter().map(|chunk| pad_chunk(chunk, length)).collect();
        let inputs: SlotVec<&[u8]> = padded.iter().map(AsRef::as_ref).collect();
        let mut parity: SlotVec<_> = parity_buffer.chunks_mut(length).take(coder.p()).collect();
        coder.encode(&inputs, &mut parity).expect("the chunks have one length");
        chunks.extend(parity.into_iter().map(|chunk| &*chunk));

        let checksums: SlotVec<_> = chunks.iter().copied().map(compute_checksum).collect();
        let stripe_checksum = compute_stripe_checksum(&checksums);
        for (slot, builder) in builders.iter_mut().enumerate() {
            builder.append_chunk(chunks[slot], checksums[slot], stripe_checksum);
        }
    }
    builders.into_iter().map(|builder| builder.build(ChunkRanges::default())).collect()
}

/// Collects consecutive chunks of one shard.
pub(crate) struct ShardBuilder {
    pub(crate) shard: Shard,
    data: Vec<u8>,
    checksums: ChunkChecksums,
    stripe_checksums: ChunkChecksums,
}

impl ShardBuilder {
    pub(crate) fn new(shard: Shard, capacity_bytes: usize) -> Self {
        let chunk_count = capacity_bytes.div_ceil(CHUNK_BYTES);
        Self {
            shard,
            data: Vec::with_capacity(capacity_bytes),
            checksums: ChunkChecksums::with_capacity(chunk_count),
            stripe_checksums: ChunkChecksums::with_capacity(chunk_count),
        }
    }

    /// Ignores an empty `chunk`, which a data shard has in a last stripe that ends before its slot.
    pub(crate) fn append_chunk(&mut self, chunk: &[u8], checksum: u32, stripe_checksum: u32) {
        if !chunk.is_empty() {
            self.data.extend_from_slice(chunk);
            self.checksums.push(checksum);
            self.stripe_checksums.push(stripe_checksum);
        }
    }

    pub(crate) fn build(self, released: ChunkRanges) -> ShardData {
        let Self { shard, data, checksums, stripe_checksums } = self;
        ShardData { shard, data: data.into(), checksums, stripe_checksums, released }
    }
}
