//! Each way in which a node learns that a piece is dead.

use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::reclamation::PieceState;
use piecelog_proto::{GroupId, NodeId};

use crate::fixture::*;

fn set_states(fixture: &Fixture, sequences: impl IntoIterator<Item = u64>, state: PieceState) {
    fixture.mock.lock().piece_states.extend(sequences.into_iter().map(|key| (key, state)));
}

/// Stores pieces 0 to 19 on three nodes, which have all been told that they are live.
async fn start_with_live_pieces() -> Fixture {
    let fixture = Fixture::start(3).await;
    set_states(&fixture, 0..20, PieceState::Live);
    fixture.upload_pieces(0..20, &[1, 2, 3]).await;
    wait_until(async || fixture.mock.lock().reclamation_query_counts.get(&19) >= Some(&3)).await;
    fixture.wait_for_rounds().await;
    fixture.mock.lock().query_counts.clear();
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn an_orphan_stays_until_it_is_settled() {
    let fixture = Fixture::start(3).await;
    fixture.upload_pieces(0..2, &[1, 2, 3]).await;
    wait_until(async || fixture.mock.lock().reclamation_query_counts.get(&0) >= Some(&9)).await;
    assert_eq!(fixture.list_valid_pieces(1).await, [0, 1]);
    set_states(&fixture, [0], PieceState::Dead);
    fixture.wait_for_pieces(&[1, 2, 3], [1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn live_pieces_are_deleted_through_the_death_queue_without_further_queries() {
    let fixture = start_with_live_pieces().await;
    set_states(&fixture, 0..15, PieceState::Dead);
    fixture.mock.lock().death_queue.extend(0..15);
    fixture.wait_for_pieces(&[1, 2, 3], 15..20).await;
    assert_eq!(fixture.mock.lock().query_counts.len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_arrives_after_its_death_is_deleted() {
    let fixture = start_with_live_pieces().await;
    set_states(&fixture, [0], PieceState::Dead);
    fixture.mock.lock().death_queue.push(0);
    fixture.wait_for_pieces(&[1, 2, 3], 1..20).await;
    fixture.upload_pieces([0], &[3]).await;
    fixture.wait_for_pieces(&[3, 1, 2], 1..20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_in_the_death_queue_causes_a_full_comparison() {
    let fixture = start_with_live_pieces().await;
    set_states(&fixture, 5..20, PieceState::Dead);
    {
        let mut mock = fixture.mock.lock();
        mock.death_queue.extend(5..20);
        mock.death_queue_start = 14;
    }
    fixture.wait_for_pieces(&[1, 2, 3], 0..5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_node_asks_about_its_orphans_again() {
    let mut fixture = Fixture::start(3).await;
    fixture.upload_pieces(0..20, &[1, 2, 3]).await;
    fixture.stop_node(1);
    set_states(&fixture, 1..20, PieceState::Dead);
    fixture.start_node(1).await;
    fixture.wait_for_pieces(&[1, 2, 3], [0]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_that_a_recovery_revives_is_repaired() {
    let fixture = Fixture::start(4).await;
    let add_host =
        |map: &mut ClusterMap| map.raft_groups.get_mut(&GroupId::ROOT).unwrap().push(NodeId(4));
    fixture.mock.lock().change_map(add_host);
    // Only repair learns of the death, so node 1 keeps its copy and the others skip the piece.
    fixture.mock.lock().pieces_dead_for_repair.push(0);
    fixture.upload_pieces(0..2, &[1]).await;
    fixture.wait_for_pieces(&[2, 3], [1]).await;
    fixture.wait_for_rounds().await;
    fixture.mock.lock().pieces_dead_for_repair.clear();
    fixture.declare_lost(4);
    fixture.wait_for_pieces(&[2, 3], 0..2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_is_repaired_once_its_only_holder_is_up_in_the_map() {
    let fixture = Fixture::start(3).await;
    let set_liveness = |is_up| {
        fixture.mock.lock().change_map(|map| map.nodes.get_mut(&NodeId(1)).unwrap().is_up = is_up);
    };
    set_liveness(false);
    fixture.upload_pieces([0], &[1]).await;
    fixture.wait_for_rounds().await;
    set_liveness(true);
    fixture.wait_for_pieces(&[2, 3], [0]).await;
}
