//! Encodes a piece as shards.

use bytes::BytesMut;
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
    let slots = 0..data_count + parity_count;
    let shards = slots.map(|slot| Shard { slot, data_count, parity_count, piece_length });
    let mut builders = ShardBuilder::create_builders(shards, |shard| shard.get_length() as usize);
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
    data: BytesMut,
    checksums: ChunkChecksums,
    stripe_checksums: ChunkChecksums,
}

impl ShardBuilder {
    /// The builders share one allocation. With one each, glibc returns the memory of a large piece to
    /// the kernel after each use, and the page faults take ten times as long as the encoding.
    pub(crate) fn create_builders(
        shards: impl Iterator<Item = Shard> + Clone,
        get_length: impl Fn(Shard) -> usize,
    ) -> Vec<Self> {
        let mut buffer = BytesMut::with_capacity(shards.clone().map(&get_length).sum());
        let create_builder = |shard| {
            let remainder = buffer.split_off(get_length(shard));
            let chunk_count = get_length(shard).div_ceil(CHUNK_BYTES);
            Self {
                shard,
                data: std::mem::replace(&mut buffer, remainder),
                checksums: ChunkChecksums::with_capacity(chunk_count),
                stripe_checksums: ChunkChecksums::with_capacity(chunk_count),
            }
        };
        shards.map(create_builder).collect()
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
