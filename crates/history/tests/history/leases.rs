//! Exactly-once requests (I2), piece states (I6) and tombstones.

use std::time::Duration;

use piecelog_history::{Command, HistoryOptions, LogState, Output};
use piecelog_proto::log::{Change, Commit, LeaseHandle, LeaseSecret};
use piecelog_proto::reclamation::{GetPieceStates, ListDeadPieces, PieceState};
use piecelog_proto::{ByteRange, ErrorKind, FileId, LeaseId, RpcError, Sequence, Version};

use crate::harness::*;

fn create_append(harness: &mut Harness) -> Commit {
    let record = harness.create_record(&[ByteRange::new(0, 10).into()]);
    harness.create_commit(FILE, Change::Append { record })
}

#[test]
fn retry_returns_the_stored_result_until_it_is_settled() {
    let mut harness = Harness::default();
    let commit = create_append(&mut harness);
    let first = harness.apply(Command::Commit(commit.clone()));
    harness.write_range(0, 50);
    assert_eq!(harness.apply(Command::Commit(commit.clone())), first);
    harness.settle_sequence((harness.lease, commit.header.sequence));
    assert_eq!(harness.apply(Command::Commit(commit)), Err(RpcError::ResultExpired));
    assert_eq!(harness.state.get_file_status(FILE.id).unwrap().version, Version(2));
}

#[test]
fn rejection_is_stored_although_the_request_would_now_succeed() {
    let mut harness = Harness::default();
    let mut commit = create_append(&mut harness);
    commit.file.id = FileId(2);
    assert_eq!(get_error_kind(harness.apply(Command::Commit(commit.clone()))), ErrorKind::NotFound);
    harness.apply(Command::CreateFile { file: FileId(2), retention: RETENTION }).unwrap();
    assert_eq!(get_error_kind(harness.apply(Command::Commit(commit))), ErrorKind::NotFound);
}

#[test]
fn results_outlive_an_ended_lease_for_the_result_retention() {
    let mut harness = Harness::default();
    let retention_ms = HistoryOptions::default().result_retention.as_millis() as u64;
    let [applied, delayed] = [(); 2].map(|()| Command::Commit(create_append(&mut harness)));
    let result = harness.apply(applied.clone());
    harness.end_lease(harness.lease);
    // The time before the end of the lease must not count.
    harness.advance_clock(10 * retention_ms);
    harness.advance_clock(retention_ms - 1);
    assert_eq!(harness.apply(applied.clone()), result);
    assert_eq!(harness.apply(delayed.clone()), Err(RpcError::LeaseEnded));
    harness.advance_clock(1);
    assert_eq!(harness.apply(applied), Err(RpcError::ResultExpired));
    assert_eq!(harness.apply(delayed), Err(RpcError::ResultExpired));
    assert_eq!(harness.get_piece_state((harness.lease, Sequence(0))), PieceState::Live);
    assert_eq!(harness.get_piece_state((harness.lease, Sequence(2))), PieceState::Dead);
    assert_eq!(harness.state.get_maintenance_delay(), None);
}

#[test]
fn results_outlive_an_ended_lease_for_the_retry_timeout_of_its_client_up_to_a_day() {
    for (timeout_minutes, expected_minutes) in [(1, 15), (120, 120), (1_000_000, 24 * 60)] {
        let mut harness = Harness::default();
        let (client, retry_timeout) = (String::new(), Duration::from_mins(timeout_minutes));
        let output = harness.apply(Command::OpenLease {
            needs_linked_files: false,
            caller: None,
            client,
            secret: None,
            retry_timeout,
        });
        let Ok(Output::Lease(lease)) = output else { panic!("{output:?}") };
        harness.lease = lease;
        let commit = Command::Commit(create_append(&mut harness));
        let result = harness.apply(commit.clone());
        harness.end_lease(lease);
        harness.advance_clock(1);
        harness.advance_clock(expected_minutes * 60_000 - 1);
        assert_eq!(harness.apply(commit.clone()), result);
        harness.advance_clock(1);
        assert_eq!(harness.apply(commit), Err(RpcError::ResultExpired));
    }
}

#[test]
fn orphan_is_dead_once_settled_and_can_no_longer_be_committed() {
    let mut harness = Harness::default();
    let commit = create_append(&mut harness);
    let piece = (harness.lease, Sequence(0));
    assert_eq!(harness.get_piece_state(piece), PieceState::Unsettled);
    assert_eq!(harness.get_piece_state((LeaseId(2), Sequence(0))), PieceState::Unsettled);
    harness.settle_sequence(piece);
    assert_eq!(harness.get_piece_state(piece), PieceState::Dead);
    assert_eq!(get_error_kind(harness.apply(Command::Commit(commit))), ErrorKind::InvalidArgument);
}

#[test]
fn lease_with_too_many_results_is_refused_until_it_settles() {
    let mut harness =
        Harness::new(HistoryOptions { max_results_per_lease: 1, ..Default::default() });
    let [first, mut second] = [(); 2].map(|()| create_append(&mut harness));
    harness.apply(Command::Commit(first)).unwrap();
    assert_eq!(harness.apply(Command::Commit(second.clone())), Err(RpcError::Overloaded));
    second.header.settled.extend([Sequence(9)..Sequence(3), Sequence(0)..Sequence(2)]);
    assert!(harness.apply(Command::Commit(second)).is_ok());
}

#[test]
fn death_queue_reports_a_gap_and_a_lagging_replica_withholds_live() {
    let mut harness = Harness::new(HistoryOptions { death_queue_length: 2, ..Default::default() });
    let pieces = [(); 4].map(|()| harness.write_range(0, 10));
    harness.expire_history();
    let cursors = [0, 1, 9].map(|cursor| (STORAGE_GROUP, cursor)).to_vec();
    let pages = harness.state.list_dead_pieces(&ListDeadPieces { group: GROUP, cursors });
    let pages: Vec<_> =
        pages.iter().map(|page| (&page.pieces[..], page.next_cursor, page.has_gap)).collect();
    assert_eq!(pages, [(&pieces[1..3], 3, true), (&pieces[1..3], 3, false), (&[], 9, false)]);

    let min_cursors = vec![(STORAGE_GROUP, 4)];
    let request = GetPieceStates { group: GROUP, pieces: pieces[2..].to_vec(), min_cursors };
    let states = harness.state.get_piece_states(&request).unwrap();
    assert_eq!(states, [PieceState::Dead, PieceState::Unsettled]);
}

#[test]
fn death_queue_of_a_small_group_stops_growing_early() {
    let mut harness = Harness::default();
    for has_gap in [false, true] {
        (0..20_000).for_each(|_| _ = harness.write_range(0, 10));
        harness.expire_history();
        let request = ListDeadPieces { group: GROUP, cursors: vec![(STORAGE_GROUP, 0)] };
        assert_eq!(harness.state.list_dead_pieces(&request)[0].has_gap, has_gap);
    }
}

#[test]
fn delayed_steps_cannot_resurrect_a_file() {
    let mut harness = Harness::default();
    let create_clone = |version, target| Command::CloneFile {
        source: FILE.id,
        version: Version(version),
        target: FileId(target),
        retention: RETENTION,
    };
    assert_eq!(get_error_kind(harness.apply(create_clone(1, 2))), ErrorKind::VersionNotFound);
    harness.write_range(0, 10);
    assert_eq!(get_error_kind(harness.apply(create_clone(1, 2))), ErrorKind::Conflict);
    assert_eq!(get_error_kind(harness.state.get_file_status(FileId(2))), ErrorKind::NotFound);
    assert_eq!(harness.apply(create_clone(1, 3)), Ok(Output::Done));
    for file in [FILE.id, FileId(4)] {
        harness.delete_file(file);
        harness.expire_history();
        harness.apply(Command::CreateFile { file, retention: RETENTION }).unwrap();
        assert_eq!(get_error_kind(harness.state.get_file_status(file)), ErrorKind::NotFound);
    }
    assert_eq!(harness.apply(create_clone(1, 3)), Ok(Output::Done));
    assert_eq!(harness.state.get_status().file_count, 1);
}

#[test]
fn recovery_from_a_minority_invalidates_leases_handles_and_cursors() {
    let mut harness = Harness::default();
    let piece = harness.write_range(0, 10);
    harness.acquire_pin(FILE, Version(1)).unwrap();
    let lost_commit = Command::Commit(create_append(&mut harness));
    harness.apply(Command::RecoverFromMinority).unwrap();
    assert_eq!(harness.apply(lost_commit), Err(RpcError::ResultExpired));
    assert_eq!(harness.state.get_status().pin_count, 0);
    assert_eq!(harness.get_piece_state(piece), PieceState::Live);
    assert_eq!(harness.get_piece_state((LeaseId(1000), Sequence(0))), PieceState::Dead);
    assert!(harness.open_lease() > LeaseId(1000));
    let truncation = harness.commit_change(FILE, Change::Truncate { size: 0 });
    assert_eq!(get_error_kind(truncation), ErrorKind::Fenced);
    let request = ListDeadPieces { group: GROUP, cursors: vec![(STORAGE_GROUP, 1000)] };
    assert!(harness.state.list_dead_pieces(&request)[0].has_gap);
}

#[test]
fn deleting_a_range_removes_and_forbids_exactly_its_files() {
    let mut harness = Harness::default();
    harness.apply(Command::CreateFile { file: FileId(3), retention: RETENTION }).unwrap();
    harness.apply(Command::DeleteFiles { files: FileId(2)..=FileId(4) }).unwrap();
    for file in (1..=5).map(FileId) {
        harness.apply(Command::CreateFile { file, retention: RETENTION }).unwrap();
        assert_eq!(harness.state.get_file_status(file).is_ok(), [1, 5].contains(&file.0));
    }
}

#[test]
fn too_many_settled_ranges_end_the_lease() {
    let options = piecelog_history::HistoryOptions { max_settled_ranges: 3, ..Default::default() };
    let mut harness = Harness::new(options);
    let commit = harness.create_commit(FILE, Change::Truncate { size: 1 });
    let response = harness.apply(Command::Commit(commit.clone()));
    let sequences = [(); 8].map(|()| harness.create_header().sequence);
    for sequence in sequences.into_iter().step_by(2) {
        harness.settle_sequence((harness.lease, sequence));
    }
    assert_eq!(harness.apply(Command::Commit(commit)), response);
    let commit = harness.create_commit(FILE, Change::Truncate { size: 2 });
    assert_eq!(harness.apply(Command::Commit(commit)), Err(RpcError::LeaseEnded));
}

#[test]
fn secret_of_a_lease_survives_a_snapshot() {
    let mut harness = Harness::default();
    let secret = LeaseSecret([1; 8]);
    let output = harness.apply(Command::OpenLease {
        needs_linked_files: false,
        caller: None,
        client: "test".into(),
        secret: Some(secret),
        retry_timeout: Duration::ZERO,
    });
    let Ok(Output::Lease(id)) = output else { unreachable!() };
    let mut state = LogState::new(GROUP, HistoryOptions::default());
    harness.state.create_snapshot().for_each(|chunk| state.restore_chunk(&chunk).unwrap());
    let mut commit = create_append(&mut harness);
    commit.header.lease = id.into();
    let response = state.apply(Command::Commit(commit.clone()));
    assert_eq!(get_error_kind(response), ErrorKind::PermissionDenied);
    commit.header.lease = LeaseHandle { id, secret: Some(secret) };
    assert!(matches!(state.apply(Command::Commit(commit)), Ok(Output::Committed(_))));
}
