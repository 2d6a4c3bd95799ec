//! Sizes of plans and of the index for large, hot and extreme inputs, at the default options.

use piecelog_history::HistoryOptions;
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::limits::{MAX_FILE_BYTES, MAX_RUNS_PER_VERSION};
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::reclamation::PieceState;
use piecelog_proto::record::{Record, Run};
use piecelog_proto::{ByteRange, ErrorKind, StridedRange, Version};

use crate::harness::*;

const FIRST_BLOCK: ByteRange = ByteRange { start: 0, end: BLOCK_BYTES };
const WHOLE_FILE: ByteRange = ByteRange { start: 0, end: MAX_FILE_BYTES };

/// Returns the largest record, whose runs are `rows` shifted by one byte each.
fn create_largest_record(harness: &mut Harness, rows: StridedRange) -> Record {
    let mut record = harness.create_record(&[rows]);
    let offsets = 0..MAX_RUNS_PER_VERSION as u64;
    let run = record.runs[0];
    record.runs =
        offsets.map(|offset| Run { rows: StridedRange { offset, ..rows }, ..run }).collect();
    record
}

#[test]
fn sparse_file_costs_only_its_written_blocks() {
    let mut harness = Harness::default();
    harness.commit_change(FILE, Change::Truncate { size: MAX_FILE_BYTES }).unwrap();
    for offset in [0, 200_000_000_000, MAX_FILE_BYTES - 10] {
        harness.write_range(offset, 10);
    }
    harness.commit_change(FILE, Change::Truncate { size: 5 }).unwrap();
    let plan = harness.resolve_range(FILE, Version(4), WHOLE_FILE).unwrap();
    assert_eq!((plan.runs.len(), plan.resolved_end), (3, MAX_FILE_BYTES));
    assert!(harness.state.get_status().index_bytes < 4096);
    harness.expire_history();
    assert_eq!(harness.state.get_file_statistics(FILE.id).unwrap().block_count, 1);
}

#[test]
fn commits_leave_the_pruning_of_a_released_pin_to_clock_commands() {
    let mut harness = Harness::default();
    let piece = harness.write_range(0, 10);
    let pin = harness.acquire_pin(FILE, Version(1)).unwrap();
    harness.write_range(0, 10);
    harness.expire_history();
    harness.settle_sequence(piece);
    harness.settle_sequence(pin);
    harness.write_range(BLOCK_BYTES, 10);
    assert_eq!(harness.get_piece_state(piece), PieceState::Live);
    harness.advance_clock(0);
    assert_eq!(harness.get_piece_state(piece), PieceState::Dead);
}

#[test]
fn sizes_and_ranges_beyond_the_limits_are_rejected() {
    let mut harness = Harness::default();
    harness.commit_change(FILE, Change::Truncate { size: MAX_FILE_BYTES }).unwrap();
    let one_byte = harness.create_record(&[ByteRange::new(0, 1).into()]);
    let rows = StridedRange { offset: 0, length: 1, stride: 1 << 27, count: 1 << 22 };
    for change in [
        Change::Truncate { size: MAX_FILE_BYTES + 1 },
        Change::Replace { record: Record::default(), size: u64::MAX },
        Change::Append { record: one_byte },
        create_write(create_largest_record(&mut harness, rows)),
    ] {
        assert_eq!(get_error_kind(harness.commit_change(FILE, change)), ErrorKind::InvalidArgument);
    }
    assert_eq!(harness.state.get_file_status(FILE.id).unwrap().version, Version(1));
    for second in [(5, 20), (20, 20), (30, 20), (20, u64::MAX)] {
        let ranges = [ByteRange::new(0, 10), ByteRange::new(second.0, second.1)];
        let result = harness.state.resolve_read(FILE.id, &VersionSelector::Latest, &ranges);
        assert_eq!(get_error_kind(result), ErrorKind::InvalidArgument);
    }
}

#[test]
fn strided_run_stays_strided() {
    let mut harness = Harness::default();
    let rows = StridedRange { offset: 720, length: 720, stride: 2880, count: 1800 };
    let record = harness.create_record(&[rows]);
    harness.commit_change(FILE, create_write(record)).unwrap();
    let plan = harness.resolve_range(FILE, Version(1), WHOLE_FILE).unwrap();
    assert!(plan.runs.len() <= 3 * 5, "{} runs for 5 blocks", plan.runs.len());
    assert_eq!(plan.runs.iter().map(|run| run.rows.count_bytes()).sum::<u64>(), rows.count_bytes());
}

#[test]
fn largest_record_in_one_block_gives_bounded_plans_and_is_reclaimed() {
    let mut harness = Harness::default();
    let rows = StridedRange { offset: 0, length: 1, stride: 2, count: 1 << 18 };
    let record = create_largest_record(&mut harness, rows);
    harness.commit_change(FILE, create_write(record)).unwrap();
    for start in [0, BLOCK_BYTES / 2] {
        let plan = harness.resolve_range(FILE, Version(1), ByteRange { start, ..FIRST_BLOCK });
        let plan = plan.unwrap();
        assert!(plan.runs.len() <= 8192 && plan.resolved_end > start);
    }
    harness.write_range(0, BLOCK_BYTES);
    harness.expire_history();
    assert_eq!(harness.state.get_status().live_piece_count, 1);
}

#[test]
fn hot_block_gives_small_plans_at_every_version() {
    let mut harness = Harness::default();
    (0..50_000).for_each(|index| _ = harness.write_range(index % 10 * 100, 100));
    for version in (10..=50_000).step_by(97).map(Version) {
        let run_count = harness.resolve_range(FILE, version, FIRST_BLOCK).unwrap().runs.len();
        assert!((10..=15).contains(&run_count), "{run_count} runs at version {version}");
    }
}

#[test]
fn pruning_keeps_up_when_clock_commands_have_no_budget() {
    let mut harness = Harness::new(HistoryOptions { maintenance_budget: 33, ..Default::default() });
    for _ in 0..20 {
        (0..2000).for_each(|index| _ = harness.write_range(index * BLOCK_BYTES, 100));
        harness.advance_clock_once(WINDOW_MS);
    }
    assert!(harness.state.get_status().live_piece_count <= 3 * 2000);
}

#[test]
fn image_removes_a_block_from_the_fragmented_list() {
    let mut harness = Harness::default();
    harness.write_range(0, 3 * BLOCK_BYTES);
    harness.write_range(100, 100);
    harness.write_range(BLOCK_BYTES + 100, 100);
    let list_indexes = |harness: &Harness| -> Vec<_> {
        let blocks = list_fragmented_blocks(&harness.state);
        blocks.iter().map(|block| (block.key.block_index, block.piece_count)).collect()
    };
    assert_eq!(list_indexes(&harness), [(0, 2), (1, 2)]);

    let range = ByteRange::new(0, 2 * BLOCK_BYTES);
    let image = harness.create_record(&[range.into()]);
    harness.commit_image(FILE, Version(3), vec![range], &image).unwrap();
    assert_eq!(list_indexes(&harness), []);
    harness.expire_history();
    let expired = harness.commit_image(FILE, Version(2), vec![], &Record::default());
    assert_eq!(get_error_kind(expired), ErrorKind::VersionExpired);
}

#[test]
fn full_index_refuses_writes_until_a_truncation_frees_it() {
    let mut harness = Harness::new(HistoryOptions { max_index_bytes: 1000, ..Default::default() });
    harness.write_range(0, 4 * BLOCK_BYTES);
    let write = create_write(harness.create_record(&[FIRST_BLOCK.into()]));
    assert_eq!(get_error_kind(harness.commit_change(FILE, write)), ErrorKind::NoSpace);
    harness.commit_change(FILE, Change::Truncate { size: 0 }).unwrap();
    harness.expire_history();
    harness.write_range(0, 10);
}

/// Images the first block at the latest version, and returns the piece.
fn compact_first_block(harness: &mut Harness) -> PieceKey {
    let version = harness.state.get_file_status(FILE.id).unwrap().version;
    let image = harness.create_record(&[FIRST_BLOCK.into()]);
    harness.commit_image(FILE, version, vec![FIRST_BLOCK], &image).unwrap();
    (harness.lease, image.pieces[0].sequence)
}

#[test]
fn superseded_image_stays_only_for_a_hold_or_for_large_inputs() {
    let mut harness = Harness::default();
    harness.write_range(0, BLOCK_BYTES);
    let mut images = Vec::new();
    for round in 0..6 {
        if round == 3 {
            (1..5).for_each(|offset| _ = harness.write_range(offset * 10, BLOCK_BYTES - 100));
        }
        harness.write_range(round, 1);
        images.push(compact_first_block(&mut harness));
        if round == 1 {
            harness.add_tag(FILE, create_tag("held"), Version(3)).unwrap();
        }
    }
    let list_live = |harness: &Harness| -> Vec<_> {
        (0..6).filter(|&round| harness.get_piece_state(images[round]) == PieceState::Live).collect()
    };
    assert_eq!(list_live(&harness), [1, 3, 5]);
    harness.remove_tag(FILE, "held").unwrap();
    compact_first_block(&mut harness);
    assert_eq!(list_live(&harness), [3]);
}

#[test]
fn extent_of_a_sparse_image_takes_a_few_bytes() {
    const EXTENT_COUNT: u64 = 1000;
    let mut harness = Harness::default();
    let extents = (0..EXTENT_COUNT).map(|index| ByteRange::new(index * 1000, index * 1001 + 1));
    extents.clone().for_each(|extent| _ = harness.write_range(extent.start, extent.len()));
    let runs = Vec::from_iter(extents.map(StridedRange::from));
    let image = harness.create_record(&runs);
    harness.commit_image(FILE, Version(EXTENT_COUNT), vec![FIRST_BLOCK], &image).unwrap();
    let snapshot_bytes = harness.state.create_snapshot().flatten().count() as u64;
    assert!(snapshot_bytes < 35 * EXTENT_COUNT, "{snapshot_bytes} bytes with the writes");
    harness.expire_history();
    assert!(harness.state.get_status().index_bytes < 10 * EXTENT_COUNT);
    let plan = harness.resolve_range(FILE, Version(EXTENT_COUNT), FIRST_BLOCK).unwrap();
    assert_eq!(Vec::from_iter(plan.runs.iter().map(|run| run.rows)), runs);
}

#[test]
fn packed_writes_lower_the_reported_memory_but_not_the_charged_memory() {
    let options = HistoryOptions { max_unpacked_entries: 0, ..Default::default() };
    let mut harness = Harness::new(options);
    (0..1000).for_each(|index| _ = harness.write_range(index * 1000, 500));
    harness.expire_history();
    let status = harness.state.get_status();
    assert!(status.index_bytes < 20_000 && status.charged_index_bytes > 80_000, "{status:?}");
}
