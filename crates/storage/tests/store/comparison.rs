//! Compares two stores by the digests of ranges, and checks the result against sets of IDs.

use std::collections::BTreeSet;

use futures::future::join_all;
use piecelog_proto::comparison::PieceRange;
use piecelog_proto::{PieceId, StorageGroupId};
use piecelog_storage::{Piece, PieceFilter, PieceStore};
use rand::prelude::*;

use crate::fixture::*;

const ORIGIN: StorageGroupId = StorageGroupId(0);
const PIECE_COUNT: u64 = 3000;
const PIECES_PER_RANGE: usize = 50;

async fn put_shards(store: &PieceStore, numbers: &[u64], slot: u8) {
    let build_part = |number| Piece { storage_group: ORIGIN, ..build_shard(number, slot, 40) };
    let results = join_all(numbers.iter().map(|&number| store.put_piece(build_part(number)))).await;
    assert!(results.iter().all(Result::is_ok));
}

/// Returns the pieces of `peer` in the ranges in which slot 0 of `store` differs from it.
fn list_differences(
    store: &PieceStore,
    peer: &PieceStore,
    filter: PieceFilter<'_>,
) -> BTreeSet<PieceId> {
    let (mut pieces, mut start_after) = (BTreeSet::new(), None);
    loop {
        let (last, digest) = peer.summarize_range(ORIGIN, start_after, PIECES_PER_RANGE, filter);
        let range = PieceRange { start_after, last };
        if !store.has_digest((ORIGIN, Some(0)), range, filter, digest) {
            pieces.extend(peer.list_range(ORIGIN, range, usize::MAX));
        }
        start_after = last;
        if last.is_none() {
            return pieces;
        }
    }
}

#[test]
fn digests_reveal_every_missing_piece_and_hide_most_others() {
    for seed in 0..8 {
        Setup::default().run(seed, async |Fixture { simulation, setup, store, .. }| {
            let environment = simulation.add_machine("peer").start_process();
            let peer =
                PieceStore::open(&environment, &setup.directories, setup.options).await.unwrap();
            let (mut rng, mut numbers) =
                (SmallRng::seed_from_u64(seed), Vec::from_iter(0..PIECE_COUNT));
            put_shards(&peer, &numbers, 1).await;
            numbers.shuffle(&mut rng);
            put_shards(&store, &numbers, 0).await;
            let deleted = Vec::from_iter(numbers.drain(..1000).map(build_id));
            store.delete_pieces(deleted.clone());
            peer.delete_pieces(deleted);
            assert_eq!(
                store.get_partition_digest((ORIGIN, Some(0))),
                peer.get_origin_digest(ORIGIN)
            );
            assert_eq!(list_differences(&store, &peer, None), [].into());

            // The store has one of the missing pieces in another slot, and only the peer knows a death.
            let missing = [0, 1].map(|index| build_id(numbers[index]));
            store.delete_pieces(missing);
            put_shards(&store, &numbers[..1], 2).await;
            peer.delete_pieces([build_id(numbers[2])]);
            put_shards(&peer, &numbers[3..4], 2).await;
            let listed = list_differences(&store, &peer, None);
            assert!(missing.iter().all(|id| listed.contains(id)), "seed {seed}");
            assert!(listed.len() < 4 * (PIECES_PER_RANGE + 64), "{} are listed", listed.len());

            let is_selected = |id| !numbers[1..4].iter().any(|&number| build_id(number) == id);
            let listed = list_differences(&store, &peer, Some(&is_selected));
            assert!(listed.contains(&missing[0]) && listed.len() < PIECES_PER_RANGE + 64);
        });
    }
}

#[test]
fn a_range_that_lacks_one_piece_and_has_another_differs() {
    Setup::default().run(1, async |Fixture { store, .. }| {
        put_shards(&store, &[0, 3], 1).await;
        let (_, digest) = store.summarize_range(ORIGIN, None, PIECES_PER_RANGE, None);
        put_shards(&store, &[0, 6], 0).await;
        assert!(!store.has_digest((ORIGIN, Some(0)), PieceRange::default(), None, digest));
        assert!(store.has_digest((ORIGIN, Some(1)), PieceRange::default(), None, digest));
    });
}
