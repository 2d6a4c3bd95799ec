//! The stored format of the code, and decoding from every subset of shards.

use std::ops::Range;

use itertools::Itertools;
use piecelog_erasure::{
    DecodeError, ShardData, Striping, decode_stripes, encode_piece, rebuild_shard,
};
use piecelog_proto::checksum::{CHUNK_BYTES, compute_chunk_checksums, verify_chunks};
use piecelog_proto::shard::ChunkRanges;
use proptest::prelude::*;

/// Lengths around each boundary of a chunk and a stripe of the 4+2 code.
const LENGTHS: [usize; 10] = [1, 4096, 4097, 16383, 16384, 16385, 20480, 21000, 28673, 100_000];

fn create_piece(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

fn select_chunks(source: &ShardData, chunks: &Range<u32>) -> ShardData {
    let clip = |unit: usize, length: usize| {
        length.min(chunks.start as usize * unit)..length.min(chunks.end as usize * unit)
    };
    let indexes = clip(1, source.checksums.len());
    ShardData {
        data: source.data.slice(clip(CHUNK_BYTES, source.data.len())),
        checksums: source.checksums[indexes.clone()].into(),
        stripe_checksums: source.stripe_checksums[indexes].into(),
        ..source.clone()
    }
}

/// Changes the data together with its chunk checksums, so only stripe checksums can reveal it.
fn modify_data(source: &mut ShardData, modify: impl FnOnce(&mut [u8])) {
    let mut data = source.data.to_vec();
    modify(&mut data);
    (source.checksums, source.data) = (compute_chunk_checksums(&data), data.into());
}

/// The expected values come from a separate implementation of `crates/erasure/README.md`.
#[test]
fn the_encoding_matches_the_test_vectors() {
    let expected: [(usize, &[u32]); 6] = [
        (8192, &[0x7190_77FC, 0x6B25_4024]),
        (4616, &[0xCF9B_B204, 0xB885_1BE0]),
        (4096, &[0xA8FA_2F41]),
        (4096, &[0xC7B3_9AD5]),
        (8192, &[0x579A_8542, 0x1C87_59B2]),
        (8192, &[0x61EA_441F, 0x2848_84BE]),
    ];
    for (source, (length, checksums)) in
        encode_piece(&create_piece(21_000), 4, 2).into_iter().zip_eq(expected)
    {
        assert_eq!((source.data.len(), &*source.checksums), (length, checksums));
        assert_eq!(source.shard.get_length() as usize, length);
        assert!(verify_chunks(&source.data, checksums));
        assert_eq!(*source.stripe_checksums, [0xF0D0_1F24, 0x7DC7_81A8][..checksums.len()]);
    }
}

#[test]
fn every_sufficient_subset_rebuilds_every_slot() {
    for ((data_count, parity_count), length) in
        [(4, 2), (2, 1), (5, 3)].into_iter().cartesian_product(LENGTHS)
    {
        let shards = encode_piece(&create_piece(length), data_count, parity_count);
        for (subset, target) in shards.iter().cloned().powerset().cartesian_product(&shards) {
            let is_sufficient = subset.len() >= usize::from(data_count);
            let expected = is_sufficient.then(|| target.clone()).ok_or(DecodeError::TooFewShards);
            assert!(rebuild_shard(&subset, target.shard.slot) == expected, "{:?}", target.shard);
        }
    }
}

#[test]
fn rebuilt_shards_rebuild_the_original_ones() {
    let shards = encode_piece(&create_piece(21_000), 4, 2);
    let mut sources = shards[..4].to_vec();
    for slot in (0..6).cycle().skip(4).take(12) {
        sources.push(rebuild_shard(&sources, slot).unwrap());
        sources.remove(0);
        assert!(sources[3] == shards[usize::from(slot)]);
    }
}

#[test]
fn a_wrong_source_is_detected_and_a_fifth_source_replaces_it() {
    let piece = create_piece(70_000);
    let shards = encode_piece(&piece[..65_536], 4, 2);
    let faults: [&dyn Fn(&mut ShardData); 7] = [
        &|source| modify_data(source, |data| data[5000] ^= 1),
        &|source| source.shard.slot = (source.shard.slot + 1) % 6,
        &|source| source.shard.slot = 6,
        &|source| source.data.truncate(8192),
        &|source| source.stripe_checksums[1] ^= 1,
        &|source| *source = encode_piece(&piece[1..65_537], 4, 2).remove(source.shard.slot.into()),
        &|source| *source = encode_piece(&piece, 4, 2).remove(source.shard.slot.into()),
    ];
    for (fault, mut sources) in
        faults.iter().cartesian_product(shards.iter().cloned().permutations(5))
    {
        fault(&mut sources[0]);
        assert!(rebuild_shard(&sources[..4], 0).is_err());
        assert!(decode_stripes(&sources[..4], 0..4).is_err());
        assert!(rebuild_shard(&sources, 0).unwrap() == shards[0]);
    }
}

#[test]
fn a_rebuilt_shard_releases_the_union_of_the_released_chunks() {
    let shards = encode_piece(&create_piece(70_000), 4, 2);
    let mut sources = shards[2..].to_vec();
    for (index, chunk) in [(0, 0), (1, 2)] {
        modify_data(&mut sources[index], |data| data[chunk * CHUNK_BYTES..][..CHUNK_BYTES].fill(0));
        sources[index].released = ChunkRanges::from_iter(Some(chunk as u32..chunk as u32 + 1));
    }

    let rebuilt = rebuild_shard(&sources, 0).unwrap();

    assert_eq!(rebuilt.released, ChunkRanges::from_iter([0..1, 2..3]));
    for chunks in [1..2, 3..5] {
        let released = rebuilt.released.clone();
        let expected = ShardData { released, ..select_chunks(&shards[0], &chunks) };
        assert!(select_chunks(&rebuilt, &chunks) == expected);
    }
    assert_eq!(decode_stripes(&sources, 0..5), Err(DecodeError::Inconsistent));
}

proptest! {
    #[test]
    fn any_span_decodes_from_its_stripes(
        bounds in prop::collection::btree_set(0..80_000_u32, 3),
        slots in prop::sample::subsequence(Vec::from_iter(0..6_usize), 4).prop_shuffle(),
    ) {
        let (start, last, length) = bounds.into_iter().collect_tuple().unwrap();
        let (span, piece) = (start..last + 1, create_piece(length as usize));
        let (shards, striping) = (encode_piece(&piece, 4, 2), Striping { data_count: 4 });
        let stripes = striping.find_stripes(&span);
        let sources = slots.iter().map(|&slot| select_chunks(&shards[slot], &stripes)).collect_vec();

        let decoded = decode_stripes(&sources, stripes.clone()).unwrap();

        let mut data = Vec::new();
        for (slot, range) in striping.split_span(span.clone()) {
            let located = striping.locate_span(&span, slot as u8);
            prop_assert!(located.start <= range.start && range.end <= located.end);
            let offset = range.start as usize - stripes.start as usize * CHUNK_BYTES;
            data.extend_from_slice(&decoded[slot][offset..][..range.len()]);
        }
        prop_assert!(data == piece[start as usize..=last as usize]);
        let located_bytes: usize = (0..4).map(|slot| striping.locate_span(&span, slot).len()).sum();
        prop_assert_eq!(located_bytes, span.len());
    }
}
