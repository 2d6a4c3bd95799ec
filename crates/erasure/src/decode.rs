//! Computes missing shards from any `data_count` others, and verifies them (I4).

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use piecelog_proto::checksum::{CHUNK_BYTES, compute_checksum};
use piecelog_proto::shard::{ChunkRanges, Shard};
use rusty_erasure::{Coder, DecodePlan};

use crate::ShardData;
use crate::code::{SlotVec, compute_stripe_checksum, create_coder, get_chunk, pad_chunk};
use crate::encode::ShardBuilder;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the sources have fewer different slots than the code has data shards")]
    TooFewShards,
    #[error("no subset of the sources matches the stripe checksums")]
    Inconsistent,
}

/// Returns the chunks `stripes` of each data shard, given those chunks of other shards.
///
/// `sources` may repeat a slot or include wrong shards, if `data_count` of them are right.
pub fn decode_stripes(
    sources: &[ShardData],
    stripes: Range<u32>,
) -> Result<Vec<Bytes>, DecodeError> {
    let shards = search_subsets(sources, stripes, |decoder| {
        // A reader must never receive the zeros that stand for a released chunk.
        decoder.decode_slots(0..decoder.shard.data_count).filter(|_| decoder.released.is_empty())
    })?;
    Ok(shards.into_iter().map(|shard| shard.data).collect())
}

/// Returns the shard in `slot`, given other whole shards as for [`decode_stripes`].
///
/// A chunk of the result is released if any source that was used has released it. Death is
/// permanent (I6), so no reader needs such a chunk.
pub fn rebuild_shard(sources: &[ShardData], slot: u8) -> Result<ShardData, DecodeError> {
    search_subsets(sources, 0..u32::MAX, |decoder| decoder.decode_slots(slot..slot + 1)?.pop())
}

/// Returns the first result that `decode` gives for a subset of `data_count` sources.
fn search_subsets<T>(
    sources: &[ShardData],
    stripes: Range<u32>,
    decode: impl Fn(&Decoder<'_>) -> Option<T>,
) -> Result<T, DecodeError> {
    let slot_count = sources.iter().map(|source| source.shard.slot).sorted().dedup().count();
    let data_count = (sources.first().map(|source| usize::from(source.shard.data_count)))
        .filter(|&data_count| data_count <= slot_count)
        .ok_or(DecodeError::TooFewShards)?;
    (sources.iter().combinations(data_count))
        .find_map(|subset| decode(&Decoder::new(&subset, stripes.clone())?))
        .ok_or(DecodeError::Inconsistent)
}

/// Decodes from exactly `data_count` sources.
struct Decoder<'a> {
    coder: Coder,
    /// Computes the slots without a source, in ascending order.
    plan: DecodePlan,
    /// The description of slot 0, whose chunks are the longest of their stripes.
    shard: Shard,
    /// The source in each slot. Its data starts at the first of `stripes`.
    sources: SlotVec<Option<&'a ShardData>>,
    stripes: Range<u32>,
    released: ChunkRanges,
}

impl<'a> Decoder<'a> {
    /// Returns `None` unless `subset` has the chunks `stripes` of different slots of one piece.
    fn new(subset: &[&'a ShardData], stripes: Range<u32>) -> Option<Self> {
        let shard = Shard { slot: 0, ..subset.first()?.shard };
        let coder = create_coder(shard.data_count, shard.parity_count)?;
        let stripe_count = shard.get_length().div_ceil(CHUNK_BYTES as u32);
        let stripes = stripes.start..stripes.end.min(stripe_count);
        let mut sources = SlotVec::from_elem(None, coder.k() + coder.p());
        let mut released = ChunkRanges::default();
        for &source in subset {
            *sources.get_mut(usize::from(source.shard.slot))? = Some(source);
            if (Shard { slot: 0, ..source.shard }) != shard
                || source.data.len() != count_chunk_bytes(source.shard, stripes.clone())
                || source.stripe_checksums.len() != source.data.len().div_ceil(CHUNK_BYTES)
            {
                return None;
            }
            released = released.union(&source.released);
        }
        let is_present: SlotVec<_> = sources.iter().map(Option::is_some).collect();
        let missing_slots: SlotVec<_> = sources.iter().positions(Option::is_none).collect();
        let plan = coder.decode_plan(&is_present, &missing_slots).ok()?;
        Some(Self { coder, plan, shard, sources, stripes, released })
    }

    /// Returns `None` if a stripe does not match its checksum.
    fn decode_slots(&self, slots: Range<u8>) -> Option<Vec<ShardData>> {
        let shards = slots.map(|slot| Shard { slot, ..self.shard });
        let mut builders = ShardBuilder::create_builders(shards, |shard| {
            count_chunk_bytes(shard, self.stripes.clone())
        });
        let mut buffer = vec![0; self.coder.p() * CHUNK_BYTES];
        for (index, stripe) in self.stripes.clone().enumerate() {
            if self.released.contains(stripe) {
                for builder in &mut builders {
                    let length = count_chunk_bytes(builder.shard, stripe..stripe + 1);
                    builder.append_chunk(&[0; CHUNK_BYTES][..length], 0, 0);
                }
                continue;
            }
            let chunks = self.decode_stripe(stripe, &mut buffer);
            let checksums: SlotVec<_> = chunks.iter().copied().map(compute_checksum).collect();
            let stripe_checksum = compute_stripe_checksum(&checksums);
            let sources = self.sources.iter().flatten();
            let mut expected = sources.filter_map(|source| source.stripe_checksums.get(index));
            if expected.all_equal_value() != Ok(&stripe_checksum) {
                return None;
            }
            for builder in &mut builders {
                let slot = usize::from(builder.shard.slot);
                builder.append_chunk(chunks.get(slot)?, checksums[slot], stripe_checksum);
            }
        }
        Some(builders.into_iter().map(|builder| builder.build(self.released.clone())).collect())
    }

    /// Returns the chunk of every slot. Those without a source are computed into `buffer`.
    fn decode_stripe<'b>(&'b self, stripe: u32, buffer: &'b mut [u8]) -> SlotVec<&'b [u8]> {
        let get_length = |slot| count_chunk_bytes(Shard { slot, ..self.shard }, stripe..stripe + 1);
        let (index, length) = ((stripe - self.stripes.start) as usize, get_length(0));
        let chunks = self.sources.iter().map(|&source| Some(get_chunk(&source?.data, index)));
        let padded: SlotVec<_> =
            chunks.clone().map(|chunk| Some(pad_chunk(chunk?, length))).collect();
        let inputs: SlotVec<_> = padded.iter().map(Option::as_deref).collect();
        let mut outputs: SlotVec<_> = buffer.chunks_mut(length).take(self.coder.p()).collect();
        (self.coder.recover_with(&self.plan, &inputs, &mut outputs))
            .expect("the chunks have one length");
        let mut outputs = outputs.into_iter();
        (chunks.zip(0..))
            .filter_map(|(chunk, slot)| {
                chunk.or_else(|| Some(&outputs.next()?[..get_length(slot)]))
            })
            .collect()
    }
}

/// Returns the total length of those of `chunks` that `shard` has.
fn count_chunk_bytes(shard: Shard, chunks: Range<u32>) -> usize {
    let end = (shard.get_length() as usize).min(chunks.end as usize * CHUNK_BYTES);
    end.saturating_sub(chunks.start as usize * CHUNK_BYTES)
}
