//! Pending copies count toward the limit of the index, and end with their file.

use piecelog_history::{Command, HistoryOptions, LogState};
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::{ByteRange, ErrorKind, FileId, FileKey, StridedRange, Version};

use crate::harness::*;

const BLOCK_COUNT: u32 = 6000;

/// Returns a write of one byte to each block.
fn create_wide_write(harness: &mut Harness, first_block: u64) -> Change {
    let offset = first_block * BLOCK_BYTES;
    let rows = StridedRange { offset, length: 1, stride: BLOCK_BYTES, count: BLOCK_COUNT };
    create_write(harness.create_record(&[rows]))
}

fn get_charged_bytes(harness: &Harness) -> u64 {
    harness.state.get_status().charged_index_bytes
}

/// Writes version 1, and limits the index to 3.5 times its size, which it returns.
fn create_limited_harness() -> (Harness, u64) {
    let mut harness = Harness::default();
    let write = create_wide_write(&mut harness, 0);
    harness.commit_change(FILE, write).unwrap();
    harness.advance_clock(0);
    let file_bytes = get_charged_bytes(&harness);
    harness.apply(Command::SetIndexLimit { max_index_bytes: file_bytes * 7 / 2 }).unwrap();
    (harness, file_bytes)
}

fn clone_file(harness: &mut Harness, source: u64, target: u64) -> Response {
    let (source, target) = (FileId(source), FileId(target));
    harness.apply(Command::CloneFile { source, version: Version(1), target, retention: RETENTION })
}

fn create_restore() -> Change {
    Change::Restore { selector: VersionSelector::Number(Version(1)), fence: false }
}

#[test]
fn clones_are_charged_when_they_are_accepted() {
    let (mut harness, file_bytes) = create_limited_harness();
    clone_file(&mut harness, 1, 2).unwrap();
    clone_file(&mut harness, 2, 3).unwrap();
    assert!(harness.state.get_status().index_bytes < file_bytes * 3 / 2);
    assert_eq!(get_error_kind(clone_file(&mut harness, 3, 4)), ErrorKind::NoSpace);
    let accepted_bytes = get_charged_bytes(&harness);
    harness.advance_clock(0);
    assert_eq!(get_charged_bytes(&harness), accepted_bytes);
}

#[test]
fn pending_records_are_charged_when_they_are_accepted() {
    let (mut harness, _) = create_limited_harness();
    let [first, second, third] = [1, 2, 3].map(|index| {
        let write = create_wide_write(&mut harness, index * u64::from(BLOCK_COUNT));
        harness.commit_change(FILE, write)
    });
    assert!(first.is_ok() && second.is_ok());
    assert_eq!(get_error_kind(third), ErrorKind::NoSpace);
    let accepted_bytes = get_charged_bytes(&harness);
    harness.advance_clock(0);
    assert_eq!(get_charged_bytes(&harness), accepted_bytes);
}

#[test]
fn repeated_restores_stay_within_the_limit() {
    let (mut harness, file_bytes) = create_limited_harness();
    let failure = (0..100).find_map(|_| {
        harness.commit_change(FILE, Change::Truncate { size: 0 }).unwrap();
        Some(harness.commit_change(FILE, create_restore())).filter(Result::is_err)
    });
    assert_eq!(get_error_kind(failure.unwrap()), ErrorKind::NoSpace);
    harness.advance_clock(0);
    assert!(get_charged_bytes(&harness) <= file_bytes * 7 / 2);
}

#[test]
fn restore_is_charged_only_for_the_changed_blocks() {
    let (mut harness, file_bytes) = create_limited_harness();
    harness.write_range(0, 10);
    harness.commit_change(FILE, create_restore()).unwrap();
    assert!(get_charged_bytes(&harness) < file_bytes * 101 / 100);
}

#[test]
fn removal_cancels_the_copies_that_no_pin_can_read() {
    let (mut harness, file_bytes) = create_limited_harness();
    let [unpinned, pinned] = [2, 3].map(|id| FileKey { id: FileId(id), ..FILE });
    clone_file(&mut harness, 1, 2).unwrap();
    let write = create_wide_write(&mut harness, 0);
    harness.commit_change(unpinned, write).unwrap();
    harness.delete_file(unpinned.id);
    let removal_bytes = harness.state.get_status().index_bytes;
    for _ in 0..50 {
        harness.advance_clock_once(0);
        assert!(harness.state.get_status().index_bytes < removal_bytes + file_bytes / 20);
    }
    assert_eq!(get_charged_bytes(&harness), file_bytes);
    assert_eq!(harness.state.get_status().live_piece_count, 1);

    clone_file(&mut harness, 1, 3).unwrap();
    let pin = harness.acquire_pin(pinned, Version(1)).unwrap();
    harness.delete_file(pinned.id);
    harness.advance_clock_once(0);
    let last_byte = ByteRange::from_offset(u64::from(BLOCK_COUNT - 1) * BLOCK_BYTES, 1).unwrap();
    assert_eq!(harness.resolve_range(pinned, Version(1), last_byte).unwrap().runs.len(), 1);
    harness.settle_sequence(pin);
    harness.advance_clock_once(0);
    assert!(get_charged_bytes(&harness) < file_bytes * 5 / 4);
}

#[test]
#[should_panic(expected = "the ended leases are not charged")]
fn ended_leases_are_charged_until_their_results_expire() {
    let mut harness = Harness::default();
    let initial_bytes = get_charged_bytes(&harness);
    for _ in 0..1000 {
        harness.open_lease();
        harness.end_lease(harness.lease);
    }
    let added_bytes = get_charged_bytes(&harness) - initial_bytes;
    assert!(added_bytes >= 250_000, "the ended leases are not charged: {added_bytes} bytes");
    let retention_ms = HistoryOptions::default().result_retention.as_millis() as u64;
    [0, retention_ms].into_iter().for_each(|elapsed_ms| harness.advance_clock(elapsed_ms));
    assert_eq!(get_charged_bytes(&harness), initial_bytes);
}

#[test]
fn ended_leases_are_charged_while_their_pieces_are_live() {
    let mut harness = Harness::default();
    for index in 0..1000 {
        harness.open_lease();
        harness.write_range(index, 1);
        harness.end_lease(harness.lease);
    }
    let retention_ms = HistoryOptions::default().result_retention.as_millis() as u64;
    [0, retention_ms].into_iter().for_each(|elapsed_ms| harness.advance_clock(elapsed_ms));
    let charged_bytes = harness.state.get_status().charged_index_bytes;
    assert!(charged_bytes >= 350_000, "charged_bytes {charged_bytes}");

    let mut restored = LogState::new(GROUP, HistoryOptions::default());
    harness.state.create_snapshot().for_each(|chunk| restored.restore_chunk(&chunk).unwrap());
    assert_eq!(restored.get_status().charged_index_bytes, charged_bytes);
    harness.delete_file(FILE.id);
    harness.expire_history();
    assert_eq!(harness.state.get_status().charged_index_bytes, 0);
}
