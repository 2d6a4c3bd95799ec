//! Computes a shard or a copy of a piece from other shards, verified by their stripe checksums (I4).

use piecelog_erasure::{DecodeError, ShardData, Striping, rebuild_shard};
use piecelog_proto::checksum::{CHUNK_BYTES, ChunkChecksums};
use piecelog_storage::Piece;

use super::piece_repair::Part;

/// A chunk of the result is released if that of a source is, because it is dead on all nodes (I6).
pub fn decode_part(sources: &[&Piece], target: Part) -> Result<Piece, DecodeError> {
    let &&Piece { id, storage_group, .. } = sources.first().ok_or(DecodeError::TooFewShards)?;
    let shards = Vec::from_iter(sources.iter().filter_map(|&piece| {
        let Piece { shard, data, checksums, stripe_checksums, released, .. } = piece.clone();
        Some(ShardData { shard: shard?, data, checksums, stripe_checksums, released })
    }));
    if let Part::Shard { slot, .. } = target {
        let ShardData { shard, data, checksums, stripe_checksums, released } =
            rebuild_shard(&shards, slot)?;
        let shard = Some(shard);
        return Ok(Piece { id, storage_group, checksums, data, shard, stripe_checksums, released });
    }
    let data_count = shards.first().ok_or(DecodeError::TooFewShards)?.shard.data_count;
    let data_shards: Vec<_> =
        (0..data_count).map(|slot| rebuild_shard(&shards, slot)).collect::<Result<_, _>>()?;
    let length = data_shards[0].shard.piece_length;
    let (mut data, mut checksums) = (Vec::with_capacity(length as usize), ChunkChecksums::new());
    for (slot, span) in (Striping { data_count }).split_span(0..length) {
        let (shard, start) = (&data_shards[slot], span.start as usize);
        data.extend_from_slice(&shard.data[start..span.end as usize]);
        checksums.push(shard.checksums[start / CHUNK_BYTES]);
    }
    let to_chunk = |stripe: u32| stripe.saturating_mul(data_count.into());
    let stripes = data_shards.iter().flat_map(|shard| shard.released.iter());
    let released = stripes.map(|stripes| to_chunk(stripes.start)..to_chunk(stripes.end)).collect();
    Ok(Piece { released, ..Piece::from_copy(id, storage_group, checksums, data.into()) })
}

#[cfg(test)]
mod tests {
    use piecelog_erasure::encode_piece;
    use piecelog_proto::checksum::compute_chunk_checksums;

    use super::*;

    #[test]
    fn a_copy_is_decoded_with_the_released_stripes_of_its_sources() {
        let mut data = Vec::from_iter((0..9 * CHUNK_BYTES + 5).map(|index| (index % 251) as u8));
        let (id, storage_group) = Default::default();
        let mut sources =
            Vec::from_iter(encode_piece(&data, 4, 2).into_iter().map(|shard| Piece {
                shard: Some(shard.shard),
                stripe_checksums: shard.stripe_checksums,
                ..Piece::from_copy(id, storage_group, shard.checksums, shard.data)
            }));
        sources[5].released = std::iter::once(1..2).collect();
        let mut checksums = compute_chunk_checksums(&data);
        checksums[4..8].fill(0);
        data[4 * CHUNK_BYTES..8 * CHUNK_BYTES].fill(0);
        let mut expected = Piece::from_copy(id, storage_group, checksums, data.into());
        expected.released = std::iter::once(4..8).collect();
        assert_eq!(decode_part(&Vec::from_iter(&sources[2..]), Part::Copy), Ok(expected));
    }
}
