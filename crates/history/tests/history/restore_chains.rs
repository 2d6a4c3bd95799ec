//! The index grows linearly with the number of restores.

use piecelog_history::{Command, HistoryOptions};
use piecelog_proto::FORMAT_VERSION;
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::{ByteRange, StridedRange, Version};

use crate::harness::*;

const BLOCK_COUNT: u32 = 30_000;
const LAST_OFFSET: u64 = (BLOCK_COUNT as u64 - 1) * BLOCK_BYTES;
const LAST_BYTE: ByteRange = ByteRange { start: LAST_OFFSET, end: LAST_OFFSET + 1 };
/// With their hidden entries, these restores would add over 2^31 entries to one block.
const RESTORE_COUNT: usize = 70;

fn write_rows(harness: &mut Harness, rows: StridedRange) -> Version {
    let record = harness.create_record(&[rows]);
    harness.commit_change(FILE, create_write(record)).unwrap().version
}

fn restore_version(harness: &mut Harness, version: Version) -> Version {
    let change = Change::Restore { selector: VersionSelector::Number(version), fence: false };
    harness.commit_change(FILE, change).unwrap().version
}

/// Returns the latest version. No restore has reached the last block.
fn create_pending_chain(level: u32, restore_count: usize) -> (Harness, Version) {
    let options = HistoryOptions { max_index_bytes: 1 << 30, ..Default::default() };
    let mut harness = Harness::at_first_feature_level(options);
    harness.apply(Command::RaiseFeatureLevel { level }).unwrap();
    let rows = StridedRange { offset: 0, length: 8, stride: BLOCK_BYTES, count: BLOCK_COUNT };
    write_rows(&mut harness, rows);
    let mut latest = write_rows(&mut harness, rows);
    harness.advance_clock(0);
    for _ in 0..restore_count {
        latest = restore_version(&mut harness, Version(latest.0 - 1));
    }
    (harness, latest)
}

fn check_chain_after_change(change_last_block: impl Fn(&mut Harness, Version)) {
    for level in [3, FORMAT_VERSION] {
        let (mut harness, latest) = create_pending_chain(level, RESTORE_COUNT);
        let initial_bytes = harness.state.get_status().charged_index_bytes;
        change_last_block(&mut harness, latest);
        let charged_bytes = harness.state.get_status().charged_index_bytes;
        assert!(charged_bytes < initial_bytes + (1 << 20), "{charged_bytes} at level {level}");
        let find_piece = |version| {
            harness.resolve_range(FILE, Version(version), LAST_BYTE).unwrap().pieces.pop()
        };
        assert_ne!(find_piece(1), find_piece(2));
        (3..latest.0).for_each(|version| assert_eq!(find_piece(version), find_piece(version - 2)));
    }
}

#[test]
fn write_after_a_chain_of_restores_adds_few_entries() {
    check_chain_after_change(|harness, _| _ = harness.write_range(LAST_OFFSET, 1));
}

#[test]
fn image_after_a_chain_of_restores_adds_few_entries() {
    check_chain_after_change(|harness, latest| {
        let record = harness.create_record(&[LAST_BYTE.into()]);
        // The analyses of the earlier blocks exhaust the budget of the command.
        let cleared = ByteRange::new(LAST_OFFSET - 63 * BLOCK_BYTES, LAST_BYTE.end);
        harness.commit_image(FILE, latest, vec![cleared], &record).unwrap();
    });
}

#[test]
fn rollbacks_of_strided_writes_add_a_constant_number_of_entries() {
    for level in [3, FORMAT_VERSION] {
        let mut harness = Harness::at_first_feature_level(HistoryOptions::default());
        harness.apply(Command::RaiseFeatureLevel { level }).unwrap();
        let create_rows =
            |rank: u64| StridedRange { offset: rank * 4, length: 4, stride: 64, count: 16_384 };
        let mut version = Version(16);
        (0..16).for_each(|rank| _ = write_rows(&mut harness, create_rows(rank)));
        for round in 1..=30 {
            (0..2).for_each(|rank| _ = write_rows(&mut harness, create_rows(rank)));
            version = restore_version(&mut harness, version);
            let charged_bytes = harness.state.get_status().charged_index_bytes;
            assert!(charged_bytes < 8192 * round, "{charged_bytes} bytes in round {round}");
        }
    }
}

#[test]
fn write_after_a_migrated_chain_of_restores_adds_few_entries() {
    let (mut harness, _) = create_pending_chain(2, 48);
    harness.apply(Command::RaiseFeatureLevel { level: FORMAT_VERSION }).unwrap();
    let initial_bytes = harness.state.get_status().charged_index_bytes;
    assert!(initial_bytes < 1 << 30, "initial_bytes {initial_bytes}");
    harness.write_range(LAST_OFFSET, 1);
    let charged_bytes = harness.state.get_status().charged_index_bytes;
    assert!(charged_bytes < initial_bytes + (1 << 20), "{initial_bytes} to {charged_bytes}");
}

/// A known bug: below feature level 3, a replay must build the index of the previous release.
#[test]
#[should_panic(expected = "exponential growth")]
fn write_after_a_short_chain_of_restores_adds_few_entries_at_level_2() {
    let (mut harness, _) = create_pending_chain(2, 48);
    let initial_bytes = harness.state.get_status().charged_index_bytes;
    harness.write_range(LAST_OFFSET, 1);
    let charged_bytes = harness.state.get_status().charged_index_bytes;
    assert!(
        charged_bytes < initial_bytes + (1 << 20),
        "exponential growth from {initial_bytes} to {charged_bytes}"
    );
}
