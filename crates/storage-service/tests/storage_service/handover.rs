//! Node 4, which is no member of the storage group, hands its pieces over to the members.

use bytes::Bytes;
use piecelog_proto::NodeId;
use piecelog_proto::reclamation::PieceState;
use piecelog_proto::repair::OfferPieces;
use piecelog_proto::storage::GetStorageStatus;

use crate::fixture::{Fixture, STORAGE_GROUP, create_piece_id, wait_until};

async fn get_backlog_count(fixture: &Fixture, number: u64) -> u64 {
    fixture
        .call_node(number, GetStorageStatus {}, Bytes::new())
        .await
        .unwrap()
        .0
        .repair_backlog_count
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_is_kept_until_every_member_has_it() {
    let mut fixture = Fixture::start(4).await;
    fixture.mock.lock().piece_states.insert(1, PieceState::Live);
    fixture.stop_node(3);
    fixture.upload_pieces([1], &[4]).await;
    fixture.wait_for_pieces(&[1, 2], [1]).await;
    fixture.wait_for_rounds().await;
    assert_eq!(fixture.list_valid_pieces(4).await, [1]);

    fixture.start_node(3).await;
    fixture.wait_for_pieces(&[3], [1]).await;
    fixture.wait_for_pieces(&[4], []).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn many_unrecoverable_pieces_delay_the_next_offer_only_briefly() {
    let fixture = Fixture::start(4).await;
    let (sequences, last_sequence) = (100..10_000, 9_999);
    let states = sequences.clone().chain([1]).map(|sequence| (sequence, PieceState::Live));
    fixture.mock.lock().piece_states.extend(states);
    let pieces = sequences.map(create_piece_id).collect();
    let offer = OfferPieces { source: NodeId(4), origin: STORAGE_GROUP, slot: None, pieces };
    let is_processed = || fixture.mock.lock().query_counts.get(&last_sequence) >= Some(&3);
    // One failed request drops the rest of an offer, so a source repeats it.
    wait_until(async || {
        let mut backlog_count = 0;
        for number in 1..=3 {
            backlog_count += get_backlog_count(&fixture, number).await;
        }
        if backlog_count == 0 && !is_processed() {
            for number in 1..=3 {
                fixture.call_node(number, offer.clone(), Bytes::new()).await.unwrap();
            }
        }
        is_processed()
    })
    .await;
    fixture.upload_pieces([1], &[4]).await;
    fixture.wait_for_pieces(&[1, 2, 3], [1]).await;
}

/// A crashed writer's piece is unsettled until its lease ends.
#[tokio::test(flavor = "multi_thread")]
async fn an_unsettled_piece_does_not_delay_a_drain() {
    let fixture = Fixture::start(4).await;
    fixture.upload_pieces([1], &[4]).await;
    fixture.wait_for_pieces(&[4], []).await;
    fixture.wait_for_pieces(&[1, 2, 3], [1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_backlog_includes_offered_pieces() {
    let fixture = Fixture::start(4).await;
    fixture.mock.lock().piece_states.insert(1, PieceState::Live);
    let pause = fixture.pause_node(4).await;
    let pieces = vec![create_piece_id(1)];
    let offer = OfferPieces { source: NodeId(4), origin: STORAGE_GROUP, slot: None, pieces };
    // The piece leaves the backlog when its fetch from the paused node times out.
    wait_until(async || {
        fixture.call_node(1, offer.clone(), Bytes::new()).await.unwrap();
        get_backlog_count(&fixture, 1).await == 1
    })
    .await;
    drop(pause);
    fixture.wait_for_status(1, |status| status.repair_backlog_count == 0).await;
}
