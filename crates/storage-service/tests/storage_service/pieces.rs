//! Fetches, and the repair of missing and corrupt copies within one epoch.

use std::os::unix::fs::FileExt;

use bytes::Bytes;
use piecelog_proto::NodeId;
use piecelog_proto::checksum::compute_checksum;
use piecelog_proto::membership::NodeChange;
use piecelog_proto::storage::{FetchParts, Fragment, FragmentStatus, PartKind};

use crate::fixture::*;

fn create_fragment(sequence: u64, offset: u32, length: u32) -> Fragment {
    Fragment { piece: create_piece_id(sequence), offset, length }
}

fn create_fetch(fragments: Vec<Fragment>) -> FetchParts {
    let parts = fragments.into_iter().map(|fragment| (fragment, PartKind::Copy)).collect();
    FetchParts { parts, min_length: u32::MAX, capabilities: Vec::new() }
}

/// Changes one byte in each record of a stored piece. An upload that overlaps with the piece's repair
/// leaves two records, of which the node reads only one.
pub fn corrupt_piece(fixture: &Fixture, number: u64, sequence: u64) {
    let data = create_piece_data(sequence);
    let mut record_count = 0;
    for entry in fixture.get_directory(number).join("pieces").read_dir().unwrap() {
        let path = entry.unwrap().path();
        let content = std::fs::read(&path).unwrap_or_default();
        let windows = content.windows(data.len()).zip(0..);
        for (_, offset) in windows.filter(|(window, _)| *window == data) {
            let file = std::fs::File::options().write(true).open(&path).unwrap();
            file.write_all_at(b"!", offset).unwrap();
            record_count += 1;
        }
    }
    assert_ne!(record_count, 0, "node {number} does not store piece {sequence}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fetch_returns_the_fragments_that_exist() {
    let fixture = Fixture::start(3).await;
    fixture.upload_pieces([1], &[1]).await;
    let fragments = vec![create_fragment(0, 0, 1), create_fragment(1, 4090, 20)];
    let response = fixture.call_node(1, create_fetch(fragments), Bytes::new()).await.unwrap();
    let data = create_piece_data(1).slice(4090..4110);
    let found = FragmentStatus::Found { checksum: compute_checksum(&data) };
    assert_eq!(response, (vec![FragmentStatus::NotFound, found], data));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fetch_past_a_limit_is_rejected() {
    let fixture = Fixture::start(3).await;
    for (length, count, expected) in [
        (1, 4097, "fragment count 4097 exceeds the limit 4096"),
        (u32::MAX, 2, "total fragment length 8589934590 exceeds the limit 8388608"),
    ] {
        let request = create_fetch(vec![create_fragment(0, 0, length); count]);
        let error = fixture.call_node(1, request, Bytes::new()).await.unwrap_err();
        assert_eq!(error.to_string(), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_missing_third_copy_is_transferred_once() {
    let fixture = Fixture::start(3).await;
    fixture.upload_pieces(0..30, &[1, 2]).await;
    fixture.wait_for_pieces(&[3], 0..30).await;
    fixture.wait_for_rounds().await;
    fixture.wait_for_status(3, |status| status.repaired_bytes == 30 * PIECE_BYTES as u64).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_scrubber_replaces_corrupt_copies_that_no_client_reads() {
    let fixture = Fixture::start(3).await;
    fixture.upload_pieces([0], &[3]).await;
    fixture.wait_for_pieces(&[1, 2], [0]).await;
    corrupt_piece(&fixture, 1, 0);
    corrupt_piece(&fixture, 2, 0);
    for number in [1, 2] {
        fixture.wait_for_status(number, |status| status.repaired_bytes > PIECE_BYTES as u64).await;
        assert_eq!(fixture.list_valid_pieces(number).await, [0]);
    }
}

/// Without its directory, node 3 fails every put once its open segment is full. Returns the first
/// change that a node then requests.
async fn fail_writes(fixture: &Fixture) -> (NodeId, NodeChange) {
    let directory = fixture.get_directory(3).join("pieces");
    std::fs::rename(&directory, fixture.get_directory(30)).unwrap();
    std::fs::write(&directory, "").unwrap();
    fixture.upload_pieces(0..300, &[1]).await;
    wait_until(async || !fixture.mock.lock().node_changes.is_empty()).await;
    fixture.mock.lock().node_changes[0]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_writes_keep_failing_drains_itself() {
    let fixture = Fixture::start(3).await;
    assert_eq!(fail_writes(&fixture).await, (NodeId(3), NodeChange::DrainFailedDisks));
}
