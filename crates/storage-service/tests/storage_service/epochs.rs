//! Epoch changes after restarts, rollbacks and replacements.

use std::process::Command;

use piecelog_proto::{NodeId, RpcError};

use crate::fixture::*;
use crate::pieces::corrupt_piece;

async fn assert_waits_for(fixture: &Fixture, number: u64, awaited_number: u64) {
    let expected = [NodeId(awaited_number)].into();
    fixture.wait_for_status(number, |status| status.awaited_nodes == expected).await;
    fixture.wait_for_rounds().await;
    assert_ne!(fixture.get_group().previous, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_seals_the_old_epoch_and_a_lagging_member_accepts_the_new_one() {
    let mut fixture = Fixture::start(3).await;
    let old_epoch = fixture.get_group().current.epoch;
    fixture.mock.lock().subscribers.remove(&2);
    fixture.stop_node(3);
    fixture.start_node(3).await;
    for number in [1, 3] {
        assert_eq!(fixture.try_upload(0, number, old_epoch).await, Err(RpcError::StaleMap));
    }
    fixture.upload_pieces([0], &[1, 2, 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_member_drops_its_pieces_only_after_completion() {
    let mut fixture = Fixture::start(4).await;
    fixture.upload_pieces(0..30, &[1, 2, 3]).await;
    fixture.stop_node(4);
    fixture.replace_member(1, 4);
    fixture.wait_for_rounds().await;
    assert_eq!(fixture.list_valid_pieces(1).await.len(), 30);
    fixture.start_node(4).await;
    fixture.wait_for_completion().await;
    assert_eq!(fixture.list_valid_pieces(4).await.len(), 30);
    fixture.wait_for_pieces(&[1], []).await;
}

/// Piece 1 is acknowledged by nodes 1 and 2. Node 2 is then restored from an older copy.
#[tokio::test(flavor = "multi_thread")]
async fn a_change_waits_for_the_only_node_that_may_have_a_piece() {
    let mut fixture = Fixture::start(4).await;
    fixture.upload_pieces([0], &[1, 2, 3]).await;
    let (directory, backup_directory) = (fixture.get_directory(2), fixture.get_directory(20));
    assert!(
        Command::new("cp")
            .arg("-a")
            .args([&directory, &backup_directory])
            .status()
            .unwrap()
            .success()
    );
    fixture.stop_node(3);
    fixture.upload_pieces([1], &[1, 2]).await;
    fixture.stop_node(1);
    fixture.stop_node(2);
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(backup_directory, directory).unwrap();
    fixture.start_node(2).await;
    fixture.start_node(3).await;
    fixture.upload_pieces([2], &[2, 3]).await;

    fixture.replace_member(1, 4);
    fixture.wait_for_pieces(&[4], [0, 2]).await;
    assert_waits_for(&fixture, 4, 1).await;
    fixture.start_node(1).await;
    fixture.wait_for_completion().await;
    for number in [2, 3, 4] {
        assert_eq!(fixture.list_valid_pieces(number).await, [0, 1, 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupt_copy_does_not_count_as_absent() {
    assert_waits_for_the_valid_copy(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupt_copy_on_an_earlier_page_does_not_count_as_absent() {
    assert_waits_for_the_valid_copy(10).await;
}

async fn assert_waits_for_the_valid_copy(piece_count: u64) {
    let mut fixture = Fixture::start(4).await;
    // A repair that overlapped with an upload could still be in progress, and replace the corrupt copy.
    fixture.upload_pieces(0..piece_count, &[1]).await;
    fixture.wait_for_pieces(&[2, 3], 0..piece_count).await;
    fixture.upload_pieces(0..piece_count, &[2, 3]).await;
    fixture.stop_node(1);
    // Node 2 could otherwise repair its copy from node 3 between the two calls.
    let pause_guard = fixture.pause_node(2).await;
    corrupt_piece(&fixture, 2, 0);
    corrupt_piece(&fixture, 3, 0);
    drop(pause_guard);
    fixture.replace_member(1, 4);
    assert_waits_for(&fixture, 4, 1).await;
    fixture.wait_for_pieces(&[2, 3, 4], 1..piece_count).await;
    fixture.start_node(1).await;
    fixture.wait_for_completion().await;
    fixture.wait_for_pieces(&[2, 3, 4], 0..piece_count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_member_is_replaced_without_its_help() {
    let mut fixture = Fixture::start(4).await;
    let set_liveness = |fixture: &Fixture, is_up| {
        fixture.mock.lock().change_map(|map| {
            (1..=3).for_each(|number| map.nodes.get_mut(&NodeId(number)).unwrap().is_up = is_up);
        });
    };
    // Repair reads from no node that is down in the map, so each piece keeps exactly two copies.
    set_liveness(&fixture, false);
    fixture.upload_pieces(0..10, &[1, 2]).await;
    fixture.upload_pieces(10..20, &[1, 3]).await;
    fixture.stop_node(1);
    assert_eq!(fixture.list_valid_pieces(2).await, Vec::from_iter(0..10));
    assert_eq!(fixture.list_valid_pieces(3).await, Vec::from_iter(10..20));
    fixture.replace_member(1, 4);
    set_liveness(&fixture, true);
    fixture.wait_for_completion().await;
    assert_eq!(fixture.list_valid_pieces(4).await.len(), 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_member_is_not_awaited_while_the_others_suffice() {
    let mut fixture = Fixture::start(4).await;
    fixture.upload_pieces(0..10, &[1, 2, 3]).await;
    fixture.stop_node(1);
    fixture.mock.lock().change_map(|map| map.nodes.get_mut(&NodeId(1)).unwrap().is_up = false);
    let pause_guard = fixture.pause_node(2).await;
    fixture.replace_member(1, 4);
    assert_waits_for(&fixture, 4, 2).await;
    drop(pause_guard);
    fixture.wait_for_completion().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_is_rebuilt_from_one_survivor_once_the_others_are_declared_lost() {
    let mut fixture = Fixture::start(5).await;
    fixture.upload_pieces(0..10, &[1, 2, 3]).await;
    fixture.stop_node(1);
    fixture.stop_node(2);
    fixture.replace_member(1, 4);
    fixture.replace_member(2, 5);
    fixture.declare_lost(1);
    assert_waits_for(&fixture, 3, 2).await;
    fixture.declare_lost(2);
    fixture.wait_for_completion().await;
    fixture.wait_for_pieces(&[4, 5], 0..10).await;
}
