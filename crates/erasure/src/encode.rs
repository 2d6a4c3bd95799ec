//! Encodes a piece as shards.

use bytes::{Bytes, BytesMut};
use itertools::Either;
use piecelog_proto::checksum::{CHUNK_BYTES, ChunkChecksums, compute_checksum};
use piecelog_proto::shard::{ChunkRanges, Shard};
use smallvec::SmallVec;

use crate::ShardData;
use crate::code::{SlotVec, compute_stripe_checksum, create_coder, get_chunk, pad_chunk};

/// A piece with its parity and checksums. The data shards are not copied out of the piece.
pub struct EncodedPiece {
    first_shard: Shard,
    piece: Bytes,
    /// The parity shards, one after another. With one allocation each, glibc returns the memory of
    /// a large piece to the kernel after each use, and the page faults take longer than the encoding.
    parity: Bytes,
    /// For each stripe, the checksum of each slot's chunk, and then the stripe checksum.
    checksums: SmallVec<[u32; 28]>,
}

impl EncodedPiece {
    /// Equal arguments always give equal shards.
    ///
    /// # Panics
    ///
    /// Panics if a count is zero, or if their sum exceeds 255.
    pub fn new(piece: Bytes, data_count: u8, parity_count: u8) -> Self {
        let coder = create_coder(data_count, parity_count).expect("the counts describe a code");
        let piece_length = piece.len() as u32;
        let first_shard = Shard { slot: 0, data_count, parity_count, piece_length };
        let shard_length = first_shard.get_length() as usize;
        let mut parity = vec![0; coder.p() * shard_length];
        let stripes = piece.chunks(coder.k() * CHUNK_BYTES);
        let mut checksums = SmallVec::with_capacity(stripes.len() * (coder.k() + coder.p() + 1));
        // One stripe at a time stays in the CPU's first-level cache.
        for (stripe_index, stripe) in stripes.enumerate() {
            let length = stripe.len().min(CHUNK_BYTES);
            let chunks: SlotVec<_> = (0..coder.k()).map(|slot| get_chunk(stripe, slot)).collect();
            let padded: SlotVec<_> = chunks.iter().map(|chunk| pad_chunk(chunk, length)).collect();
            let inputs: SlotVec<&[u8]> = padded.iter().map(AsRef::as_ref).collect();
            let mut outputs: SlotVec<_> = (parity.chunks_mut(shard_length))
                .map(|shard| &mut shard[stripe_index * CHUNK_BYTES..][..length])
                .collect();
            coder.encode(&inputs, &mut outputs).expect("the chunks have one length");

            let first_index = checksums.len();
            checksums.extend(chunks.into_iter().map(compute_checksum));
            checksums.extend(outputs.iter().map(|chunk| compute_checksum(chunk)));
            checksums.push(compute_stripe_checksum(&checksums[first_index..]));
        }
        Self { first_shard, piece, parity: parity.into(), checksums }
    }

    pub fn get_shard(&self, slot: u8) -> Shard {
        Shard { slot, ..self.first_shard }
    }

    /// Returns consecutive buffers that make up the shard of `slot`.
    pub fn list_buffers(&self, slot: u8) -> impl Iterator<Item = Bytes> {
        let (slot, data_count) = (usize::from(slot), usize::from(self.first_shard.data_count));
        let Some(parity_index) = slot.checked_sub(data_count) else {
            let length = self.piece.len();
            let starts = (slot * CHUNK_BYTES..length).step_by(data_count * CHUNK_BYTES);
            let get_chunk = move |start| self.piece.slice(start..length.min(start + CHUNK_BYTES));
            return Either::Left(starts.map(get_chunk));
        };
        let length = self.first_shard.get_length() as usize;
        let shard = self.parity.slice(parity_index * length..(parity_index + 1) * length);
        Either::Right(std::iter::once(shard))
    }

    /// Returns the checksum and the stripe checksum of each chunk of the shard of `slot`.
    pub fn list_checksums(&self, slot: u8) -> (ChunkChecksums, ChunkChecksums) {
        let slot_count = usize::from(self.first_shard.data_count + self.first_shard.parity_count);
        let chunk_count = (self.get_shard(slot).get_length() as usize).div_ceil(CHUNK_BYTES);
        let stripes = self.checksums.chunks(slot_count + 1).take(chunk_count);
        let list_column = |index: usize| stripes.clone().map(|stripe| stripe[index]).collect();
        (list_column(slot.into()), list_column(slot_count))
    }
}

/// Returns the shards of an [`EncodedPiece`] in slot order, each as one buffer.
pub fn encode_piece(piece: &[u8], data_count: u8, parity_count: u8) -> Vec<ShardData> {
    let encoded = EncodedPiece::new(Bytes::copy_from_slice(piece), data_count, parity_count);
    let build_shard = |slot| {
        let (checksums, stripe_checksums) = encoded.list_checksums(slot);
        let data = Vec::from_iter(encoded.list_buffers(slot)).concat().into();
        let (shard, released) = (encoded.get_shard(slot), ChunkRanges::default());
        ShardData { shard, data, checksums, stripe_checksums, released }
    };
    (0..data_count + parity_count).map(build_shard).collect()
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
