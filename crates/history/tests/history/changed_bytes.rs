//! Diffs and conditions report exactly the written bytes.

use piecelog_history::{Command, HistoryOptions};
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

#[test]
fn truncation_of_a_hole_conflicts_with_the_bytes_that_it_removes() {
    let mut harness = Harness::default();
    for size in [4 * BLOCK_BYTES, 50, 10, 100, 30, 100, 40, 100] {
        harness.commit_change(FILE, Change::Truncate { size }).unwrap();
    }
    let pins = [1, 4, 6].map(|version| harness.acquire_pin(FILE, Version(version)).unwrap());
    harness.expire_history();
    assert!(has_conflict(&mut harness, 30, 4) && !has_conflict(&mut harness, 29, 4));
    harness.settle_sequence(pins[1]);
    assert!(has_conflict(&mut harness, 40, 6) && !has_conflict(&mut harness, 39, 6));
    assert!(has_conflict(&mut harness, 10, 1) && !has_conflict(&mut harness, 9, 1));
    assert!(!has_conflict(&mut harness, 60, 8));
    assert!(has_conflict(&mut harness, 4 * BLOCK_BYTES - 1, 1));
    assert!(!has_conflict(&mut harness, 4 * BLOCK_BYTES, 1));
}

#[test]
fn expired_truncations_take_no_space_in_a_snapshot() {
    let lengths = [2, piecelog_proto::FORMAT_VERSION].map(measure_snapshot_after_truncations);
    assert!(lengths[1] < lengths[0] + 100, "{lengths:?}");
}

fn measure_snapshot_after_truncations(level: u32) -> usize {
    let mut harness = create_pinned_hole(level);
    let mut pins = Vec::new();
    for size in (0..1000).flat_map(|size| [2000, size]) {
        let version = harness.commit_change(FILE, Change::Truncate { size }).unwrap().version;
        pins.extend((size % 2 == 1).then(|| harness.acquire_pin(FILE, version).unwrap()));
    }
    harness.expire_history();
    pins.into_iter().for_each(|pin| harness.settle_sequence(pin));
    harness.expire_history();
    harness.state.create_snapshot().flatten().count()
}

#[test]
fn compacted_write_of_many_rows_does_not_conflict_with_its_gaps() {
    let mut harness = Harness::default();
    harness.write_range(0, 40_000);
    harness.acquire_pin(FILE, Version(1)).unwrap();
    write_rows(&mut harness, StridedRange { offset: 0, length: 1, stride: 2, count: 20_000 });
    compact_version(&mut harness, 2, 40_000);
    harness.expire_history();
    assert!(!has_conflict(&mut harness, 1, 1), "false conflict");
}

const GRID_ROWS: StridedRange = StridedRange { offset: 0, length: 4, stride: 128, count: 8192 };

#[test]
fn restore_of_a_strided_write_adds_no_range_per_row() {
    let mut harness = Harness::default();
    harness.commit_change(FILE, Change::Truncate { size: BLOCK_BYTES }).unwrap();
    harness.acquire_pin(FILE, Version(1)).unwrap();
    write_rows(&mut harness, GRID_ROWS);
    let initial_bytes = harness.state.get_status().charged_index_bytes;
    for version in 3..13 {
        restore_first_version(&mut harness);
        harness.acquire_pin(FILE, Version(version)).unwrap();
    }
    harness.expire_history();
    let charged_bytes = harness.state.get_status().charged_index_bytes;
    assert!(charged_bytes < initial_bytes + 20_000, "{initial_bytes} to {charged_bytes}");
    assert!(has_conflict(&mut harness, 128, 1));
}

#[test]
fn pruned_rows_are_not_repeated_for_each_hold() {
    let mut harness = Harness::default();
    let charged_bytes = Vec::from_iter((1..=10).map(|version| {
        write_rows(&mut harness, GRID_ROWS);
        harness.acquire_pin(FILE, Version(version)).unwrap();
        compact_version(&mut harness, version, GRID_ROWS.get_bounds().end);
        harness.expire_history();
        harness.state.get_status().charged_index_bytes
    }));
    assert!(charged_bytes[9] < charged_bytes[2] + 20_000, "{charged_bytes:?}");
    assert_eq!(diff_versions(&harness, 2, 3, 0).len(), 8192);
    assert!(has_conflict(&mut harness, 128, 9));
    assert!(!has_conflict(&mut harness, 4, 1));
}

#[test]
fn pending_truncation_writes_no_block_beyond_the_previous_size() {
    let mut harness = Harness::default();
    harness.write_range(0, 100);
    write_rows(&mut harness, StridedRange { stride: BLOCK_BYTES, ..GRID_ROWS });
    harness.advance_clock(0);
    restore_first_version(&mut harness);
    harness.advance_clock(0);
    harness.commit_change(FILE, Change::Truncate { size: 50 }).unwrap();
    assert!(!has_conflict(&mut harness, 8191 * BLOCK_BYTES, 3));
    assert!(has_conflict(&mut harness, 99, 3));
}

#[test]
fn restore_of_many_rows_does_not_conflict_with_their_gaps() {
    let mut harness = Harness::default();
    harness.write_range(0, BLOCK_BYTES);
    write_rows(&mut harness, GRID_ROWS);
    restore_first_version(&mut harness);
    assert!(!has_conflict(&mut harness, 4, 2), "false conflict");
}

#[test]
fn diff_of_held_versions_with_many_rows_omits_later_writes() {
    let mut harness = Harness::default();
    _ = [BLOCK_BYTES, 10].map(|length| harness.write_range(0, length));
    _ = [1, 2].map(|version| harness.acquire_pin(FILE, Version(version)).unwrap());
    write_rows(&mut harness, GRID_ROWS);
    compact_version(&mut harness, 3, BLOCK_BYTES);
    harness.expire_history();
    assert_eq!(diff_versions(&harness, 1, 2, 0).len(), 1, "diff includes later writes");
}

/// Writes `count` single bytes with gaps between them, as one version.
fn write_separate_bytes(harness: &mut Harness, count: u64) {
    let offsets = (0..count).map(|index| 4 * index);
    let runs = Vec::from_iter(offsets.map(|offset| ByteRange::new(offset, offset + 1).into()));
    let record = harness.create_record(&runs);
    harness.commit_change(FILE, create_write(record)).unwrap();
}

/// Returns the harness after 300 columns of 50 rows, `spacing` bytes apart, have been compacted.
fn compact_columns(spacing: u64, max_index_bytes: u64) -> Harness {
    let mut harness = Harness::new(HistoryOptions { max_index_bytes, ..Default::default() });
    harness.write_range(0, 30_000);
    harness.acquire_pin(FILE, Version(1)).unwrap();
    for offset in (0..300).map(|column| column * spacing) {
        write_rows(
            &mut harness,
            StridedRange { offset, length: 1, stride: 300 * spacing, count: 50 },
        );
    }
    compact_version(&mut harness, 301, 30_000);
    harness.expire_history();
    harness
}

#[test]
fn pruning_stays_within_the_index_limit() {
    for max_index_bytes in [100_000, 10_000_000] {
        let mut harness = compact_columns(2, max_index_bytes);
        assert!(harness.state.get_status().charged_index_bytes < max_index_bytes);
        assert_eq!(diff_versions(&harness, 1, 301, 0).len(), 15_000);
        assert!(has_conflict(&mut harness, 602, 1));
        assert!(!has_conflict(&mut harness, 601, 1));
    }
}

#[test]
fn pruned_columns_without_gaps_merge_into_one_range() {
    let harness = compact_columns(1, u64::MAX);
    let charged_bytes = harness.state.get_status().charged_index_bytes;
    assert!(charged_bytes < 1000, "charged_bytes {charged_bytes}");
    assert_eq!(diff_versions(&harness, 1, 301, 0), [ByteRange::new(0, 15_000)]);
}

#[test]
fn rows_that_are_written_after_each_of_many_holds_stay_exact_and_bounded() {
    let mut harness = Harness::default();
    let rows = StridedRange { count: 1000, ..GRID_ROWS };
    let pins = Vec::from_iter((1..=600).map(|version| {
        write_rows(&mut harness, rows);
        let pin = harness.acquire_pin(FILE, Version(version)).unwrap();
        compact_version(&mut harness, version, rows.get_bounds().end);
        harness.expire_history();
        pin
    }));
    // The versions 100, 101, 300 and 301 stay.
    let released = pins.iter().zip(1..).filter(|(_, version)| ![50, 150].contains(&(version / 2)));
    released.for_each(|(&pin, _)| harness.settle_sequence(pin));
    harness.expire_history();
    for (old, new) in [(100, 101), (101, 300), (300, 301), (301, 600)] {
        assert_eq!(diff_versions(&harness, old, new, 0).len(), 1000, "{old} and {new}");
    }
    assert!(harness.state.get_status().charged_index_bytes < 10_000);
    assert!(has_conflict(&mut harness, 128, 301));
    assert!(!has_conflict(&mut harness, 4, 100));
    harness.end_lease(harness.lease);
    harness.delete_file(FILE.id);
    harness.expire_history();
    assert_eq!(harness.state.get_status().charged_index_bytes, 0);
}

/// Makes version 1 a pinned hole of 100 bytes.
fn create_pinned_hole(level: u32) -> Harness {
    let mut harness = Harness::at_first_feature_level(HistoryOptions::default());
    harness.apply(Command::RaiseFeatureLevel { level }).unwrap();
    harness.commit_change(FILE, Change::Truncate { size: 100 }).unwrap();
    harness.acquire_pin(FILE, Version(1)).unwrap();
    harness
}

#[test]
fn diff_of_held_versions_omits_a_block_that_was_first_written_later() {
    for level in [2, piecelog_proto::FORMAT_VERSION] {
        let mut harness = create_pinned_hole(level);
        harness.write_range(BLOCK_BYTES, 1);
        harness.acquire_pin(FILE, Version(2)).unwrap();
        write_separate_bytes(&mut harness, 300);
        compact_version(&mut harness, 3, BLOCK_BYTES);
        harness.expire_history();
        assert_eq!(diff_versions(&harness, 1, 2, 0), [ByteRange::new(100, BLOCK_BYTES + 1)]);
    }
}

/// The writes are pruned at level 2, and a hold before them is released after the migration.
#[test]
fn diff_has_a_reverted_write_after_a_hold_between_its_versions_is_released() {
    let mut harness = create_pinned_hole(2);
    harness.commit_change(FILE, Change::Truncate { size: 100 }).unwrap();
    let pin = harness.acquire_pin(FILE, Version(2)).unwrap();
    for version in [4, 6] {
        write_separate_bytes(&mut harness, 300);
        restore_first_version(&mut harness);
        harness.acquire_pin(FILE, Version(version)).unwrap();
        harness.expire_history();
    }
    harness.apply(Command::RaiseFeatureLevel { level: piecelog_proto::FORMAT_VERSION }).unwrap();
    harness.settle_sequence(pin);
    harness.expire_history();
    assert_ne!(diff_versions(&harness, 1, 4, 0), [], "the diff omits a write");
}

/// A known bug: a removed range ends at the size of the condition's version.
#[test]
#[should_panic(expected = "missed conflict")]
fn a_removed_hole_beyond_the_size_of_the_version_conflicts() {
    let mut harness = create_pinned_hole(piecelog_proto::FORMAT_VERSION);
    for size in [40 * BLOCK_BYTES, 100] {
        harness.commit_change(FILE, Change::Truncate { size }).unwrap();
    }
    assert!(has_conflict(&mut harness, 20 * BLOCK_BYTES, 1), "missed conflict");
}

/// A known bug: a block records at most 16,384 separate ranges.
#[test]
#[should_panic(expected = "false conflict")]
fn many_compacted_writes_do_not_conflict_with_their_gaps() {
    let mut harness = create_pinned_hole(piecelog_proto::FORMAT_VERSION);
    write_separate_bytes(&mut harness, 20_000);
    compact_version(&mut harness, 2, 4 * 19_999 + 1);
    harness.expire_history();
    assert!(!has_conflict(&mut harness, 1, 1), "false conflict");
}

/// A known bug: a restore that reverts more than 32 writes of a block writes the whole block.
#[test]
#[should_panic(expected = "false conflict")]
fn restore_of_many_writes_does_not_conflict_with_their_gaps() {
    let mut harness = create_pinned_hole(piecelog_proto::FORMAT_VERSION);
    write_separate_bytes(&mut harness, 33);
    restore_first_version(&mut harness);
    assert!(!has_conflict(&mut harness, 1, 2), "false conflict");
}

/// A known bug: beyond 256 pruned writes in a block, a byte keeps only its highest pin or tag.
#[test]
#[should_panic(expected = "diff includes later writes")]
fn diff_of_compacted_held_versions_omits_many_later_writes() {
    let mut harness = create_pinned_hole(piecelog_proto::FORMAT_VERSION);
    harness.write_range(0, 10);
    harness.acquire_pin(FILE, Version(2)).unwrap();
    compact_version(&mut harness, 2, 100);
    write_separate_bytes(&mut harness, 300);
    compact_version(&mut harness, 3, 4 * 299 + 1);
    harness.expire_history();
    assert_eq!(diff_versions(&harness, 1, 2, 0).len(), 1, "diff includes later writes");
}
