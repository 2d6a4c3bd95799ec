//! Diffs and conditions report exactly the written bytes.

use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::publication::DiffVersions;
use piecelog_proto::{ByteRange, ErrorKind, StridedRange, Version};

use crate::harness::*;

fn diff_versions(harness: &Harness, old: u64, new: u64, start: u64) -> Vec<ByteRange> {
    let request = DiffVersions { file: FILE, old: Version(old), new: Version(new), start };
    harness.state.diff_versions(&request).unwrap().ranges
}

fn has_conflict(harness: &mut Harness, offset: u64, since: u64) -> bool {
    let record = harness.create_record(&[ByteRange::new(offset, offset + 1).into()]);
    let change = Change::Write { record, if_unchanged_since: Some(Version(since)) };
    let result = harness.commit_change(FILE, change);
    result.is_err() && get_error_kind(result) == ErrorKind::Conflict
}

fn write_rows(harness: &mut Harness, rows: StridedRange) {
    let record = harness.create_record(&[rows]);
    harness.commit_change(FILE, create_write(record)).unwrap();
}

fn restore_first_version(harness: &mut Harness) {
    let change = Change::Restore { selector: VersionSelector::Number(Version(1)), fence: false };
    harness.commit_change(FILE, change).unwrap();
}

fn compact_version(harness: &mut Harness, version: u64, size: u64) {
    let range = ByteRange::new(0, size);
    let record = harness.create_record(&[range.into()]);
    harness.commit_image(FILE, Version(version), vec![range], &record).unwrap();
}

#[test]
fn restore_writes_only_the_bytes_that_it_reverts() {
    let mut harness = Harness::default();
    let rows = StridedRange { offset: 0, length: 100, stride: BLOCK_BYTES, count: 1000 };
    write_rows(&mut harness, rows);
    write_rows(&mut harness, StridedRange { length: 10, ..rows });
    harness.advance_clock(0);
    restore_first_version(&mut harness);
    _ = [2, 3].map(|version| harness.acquire_pin(FILE, Version(version)).unwrap());
    let start = 999 * BLOCK_BYTES;
    // The restore is first pending, then applied, and then pruned.
    for offset in [start, start + 1, start + 2] {
        assert!(!has_conflict(&mut harness, offset + 10, 2));
        assert!(has_conflict(&mut harness, offset, 2));
        assert_eq!(diff_versions(&harness, 2, 3, start), [ByteRange::new(start, start + 10)]);
        harness.advance_clock(WINDOW_MS);
    }
}

#[test]
fn diff_of_held_versions_has_the_bytes_that_are_zero_again() {
    let mut harness = Harness::default();
    harness.commit_change(FILE, Change::Truncate { size: 100 }).unwrap();
    harness.write_range(10, 10);
    restore_first_version(&mut harness);
    _ = [1, 3].map(|version| harness.acquire_pin(FILE, Version(version)).unwrap());
    harness.expire_history();
    harness.write_range(200, 10);
    harness.expire_history();
    assert_eq!(diff_versions(&harness, 1, 3, 0), [ByteRange::new(10, 20)]);
}

#[test]
fn diff_of_compacted_held_versions_omits_later_writes() {
    let mut harness = Harness::default();
    _ = [(0, 100), (10, 10), (15, 30)].map(|(offset, length)| harness.write_range(offset, length));
    _ = [1, 2].map(|version| harness.acquire_pin(FILE, Version(version)).unwrap());
    [2, 3].into_iter().for_each(|version| compact_version(&mut harness, version, 100));
    harness.expire_history();
    assert_eq!(diff_versions(&harness, 1, 2, 0), [ByteRange::new(10, 20)]);
}

#[test]
fn truncation_writes_no_byte_beyond_the_previous_size() {
    let mut harness = Harness::default();
    harness.write_range(0, 100);
    harness.commit_change(FILE, Change::Truncate { size: 50 }).unwrap();
    assert!(has_conflict(&mut harness, 99, 1));
    assert!(!has_conflict(&mut harness, 100, 1));
}

/// A known bug: a block records at most 16,384 separate ranges for each pin or tag.
#[test]
#[should_panic(expected = "false conflict")]
fn compacted_write_of_many_rows_does_not_conflict_with_its_gaps() {
    let mut harness = Harness::default();
    harness.write_range(0, 40_000);
    harness.acquire_pin(FILE, Version(1)).unwrap();
    write_rows(&mut harness, StridedRange { offset: 0, length: 1, stride: 2, count: 20_000 });
    compact_version(&mut harness, 2, 40_000);
    harness.expire_history();
    assert!(!has_conflict(&mut harness, 1, 1), "false conflict");
}
