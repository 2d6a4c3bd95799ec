//! What sealing rewrites, and what memory remains, at the default options.

use std::collections::BTreeSet;

use piecelog_history::{
    BLOCKS_PER_EXTENT, ColdBlocks, Command, DeadChunkFinder, HistoryOptions, SealPlan, SealPlanner,
    SealRound,
};
use piecelog_proto::compaction::{BLOCK_BYTES, BLOCKS_PER_SEALED_PIECE, SealVersion};
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::publication::{DiffVersions, SetRetention};
use piecelog_proto::record::Record;
use piecelog_proto::{ByteRange, ErrorKind, FileId, FileKey, StridedRange, Version};

use crate::harness::*;

const FILE_BYTES: u64 = 256 * BLOCK_BYTES;
const PIECE_BYTES: u64 = BLOCKS_PER_SEALED_PIECE * BLOCK_BYTES;
const WRITE_BYTES: u64 = 40_000;
const MIN_AGE_MS: u64 = 600_000;
/// 10 MB for each TB of one version of the file.
const MAX_INDEX_BYTES: u64 = FILE_BYTES / 100_000;
/// What any file counts toward the index limit.
const FILE_CHARGE_BYTES: u64 = 260;
const CLONE: FileKey = FileKey { group: GROUP, id: FileId(2) };

/// Runs the visits that `changed_files` cause.
pub fn plan_round(
    planner: &mut SealPlanner,
    harness: &Harness,
    min_age_ms: u64,
    changed_files: BTreeSet<FileId>,
) -> SealPlan {
    let now_ms = harness.state.get_clock_ms();
    planner.schedule_visits(&SealRound { min_age_ms, changed_files, ..SealRound::default() });
    let round = SealRound { now_ms, unix_ms: now_ms, min_age_ms, ..SealRound::default() };
    planner.plan_round(&harness.state.create_index_snapshot(), &round)
}

pub fn list_piece_ranges(cold: ColdBlocks, block_bytes: u64) -> Vec<ByteRange> {
    let offsets = (0..BLOCKS_PER_EXTENT).filter(|offset| cold.blocks >> offset & 1 == 1);
    let indexes = offsets.map(|offset| cold.extent_index * BLOCKS_PER_EXTENT + offset);
    let indexes = Vec::from_iter(indexes);
    let pieces = indexes.chunk_by(|left, right| left + 1 == *right && right % 4 != 0);
    let get_range = |indexes: &[u64]| {
        ByteRange::new(indexes[0] * block_bytes, (indexes[indexes.len() - 1] + 1) * block_bytes)
    };
    pieces.map(get_range).collect()
}

/// Plays the leader and the workers for files without holes. Returns the bytes that it rewrote.
fn run_sealing(harness: &mut Harness) -> u64 {
    let (mut planner, mut byte_count) = (SealPlanner::new(BLOCK_BYTES as u32), 0);
    for _ in 0..4 {
        let plan = plan_round(&mut planner, harness, MIN_AGE_MS, [FILE.id, CLONE.id].into());
        for batch in plan.batches {
            harness.apply(Command::SealBlocks(batch)).unwrap();
        }
        for rewrite in plan.rewrites {
            let file = FileKey { id: rewrite.blocks.file, ..FILE };
            let version = match rewrite.version {
                SealVersion::Held(version) => version,
                _ => harness.state.get_file_status(file.id).unwrap().version,
            };
            for range in list_piece_ranges(rewrite.blocks, BLOCK_BYTES) {
                let record = harness.create_record(&[range.into()]);
                harness.image_copies = rewrite.copies.clone();
                harness.commit_image(file, version, vec![range], &record).unwrap();
                byte_count += range.len();
            }
        }
        harness.advance_clock(0);
    }
    byte_count
}

fn wait_and_seal(harness: &mut Harness) -> u64 {
    harness.expire_history();
    harness.advance_clock(MIN_AGE_MS);
    run_sealing(harness)
}

/// Returns the last version.
fn write_file(harness: &mut Harness, write_bytes: u64) -> Version {
    for offset in (0..FILE_BYTES).step_by(write_bytes as usize) {
        harness.write_range(offset, write_bytes.min(FILE_BYTES - offset));
    }
    harness.state.get_file_status(FILE.id).unwrap().version
}

fn clone_file(harness: &mut Harness, version: Version) {
    let command =
        Command::CloneFile { source: FILE.id, version, target: CLONE.id, retention: RETENTION };
    harness.apply(command).unwrap();
}

/// `version_count` versions of the file are sealed, and store `stored_count` times its size.
#[track_caller]
fn assert_sealed(harness: &Harness, version_count: u64, stored_count: u64) {
    let status = harness.state.get_status();
    let expected = (version_count * FILE_BYTES, stored_count * FILE_BYTES);
    assert_eq!((status.sealed_bytes, status.live_piece_bytes), expected);
    // A shared piece has a reference count.
    let max_bytes = (version_count + (version_count - stored_count)) * MAX_INDEX_BYTES;
    assert!(status.charged_index_bytes <= max_bytes, "{status:?}");
}

#[test]
fn small_writes_are_rewritten_once_they_are_cold() {
    let mut harness = Harness::default();
    write_file(&mut harness, WRITE_BYTES);
    harness.expire_history();
    harness.advance_clock(MIN_AGE_MS / 2);
    assert_eq!(run_sealing(&mut harness), 0);
    assert!(harness.state.get_status().charged_index_bytes > 200 * MAX_INDEX_BYTES);
    assert_eq!(wait_and_seal(&mut harness), FILE_BYTES);
    assert_sealed(&harness, 1, 1);
    assert_eq!(harness.state.get_status().live_piece_count, FILE_BYTES / PIECE_BYTES);
}

#[test]
fn a_deleted_file_is_sealed_again_while_a_directory_tag_holds_it() {
    let mut harness = Harness::default();
    write_file(&mut harness, WRITE_BYTES);
    wait_and_seal(&mut harness);
    harness.apply(Command::HoldVersions { tree: Version(1), files: vec![FILE.id] }).unwrap();
    harness.apply(Command::DeleteFiles { files: FILE.id..=FILE.id }).unwrap();
    assert_eq!(wait_and_seal(&mut harness), 0);
    let status = harness.state.get_status();
    assert_eq!((status.sealed_bytes, status.live_piece_bytes), (FILE_BYTES, FILE_BYTES));
    assert!(status.charged_index_bytes <= 4 * MAX_INDEX_BYTES, "{status:?}");
    harness.apply(Command::EndTrees { trees: 1..=1 }).unwrap();
    harness.expire_history();
    let status = harness.state.get_status();
    assert_eq!((status.live_piece_count, status.index_bytes), (0, 0));
}

#[test]
fn blocks_that_are_overwritten_again_and_again_are_not_rewritten() {
    let mut harness = Harness::default();
    for _ in 0..4 {
        write_file(&mut harness, 10 * WRITE_BYTES);
        harness.expire_history();
        harness.advance_clock(MIN_AGE_MS * 3 / 4);
        assert_eq!(run_sealing(&mut harness), 0);
    }
}

#[test]
fn large_writes_are_sealed_without_a_rewrite() {
    for write_bytes in [BLOCK_BYTES, PIECE_BYTES, PIECE_BYTES - 12_345] {
        let mut harness = Harness::default();
        write_file(&mut harness, write_bytes);
        harness.expire_history();
        harness.advance_clock(60_000);
        assert_eq!(run_sealing(&mut harness), 0);
        // The end of the unaligned file has two pieces, and waits until it is cold.
        assert!(harness.state.get_status().sealed_bytes >= FILE_BYTES - BLOCK_BYTES);
        assert!(wait_and_seal(&mut harness) <= BLOCK_BYTES);
        assert!(harness.state.get_status().charged_index_bytes <= MAX_INDEX_BYTES);
    }
}

#[test]
fn small_overwrite_releases_the_chunks_that_it_hides_and_causes_no_rewrite() {
    let mut harness = Harness::default();
    let piece = harness.write_range(0, PIECE_BYTES);
    wait_and_seal(&mut harness);
    harness.state.set_change_recording(true);
    let mut finder = DeadChunkFinder::new(BLOCK_BYTES as u32, 4096);
    assert_eq!(finder.find_dead_chunks(&harness.state.create_index_snapshot(), []), []);

    harness.write_range(BLOCK_BYTES + 4096, 8192);
    assert!(harness.state.get_status().charged_index_bytes < 1000);
    let check_dead_chunks = |mut finder: DeadChunkFinder, harness: &mut Harness| {
        let changes = harness.state.take_changes();
        let dead = finder.find_dead_chunks(&harness.state.create_index_snapshot(), [changes]);
        let chunks = dead.iter().flat_map(|dead| dead.chunks.iter().map(|run| (dead.piece, run)));
        assert_eq!(Vec::from_iter(chunks), [(piece, 257..259)]);
    };
    harness.expire_history();
    check_dead_chunks(finder, &mut harness);

    assert_eq!(wait_and_seal(&mut harness), 0);
    assert_eq!(harness.state.get_status().sealed_bytes, PIECE_BYTES + 8192);
    assert!(harness.state.get_status().charged_index_bytes < 400 + FILE_CHARGE_BYTES);
    // A new leader finds them too, although it has seen no change.
    harness.state.take_changes();
    check_dead_chunks(DeadChunkFinder::new(BLOCK_BYTES as u32, 4096), &mut harness);
}

#[test]
fn tagged_versions_are_sealed_and_keep_their_diffs_and_conditions() {
    let mut harness = Harness::default();
    let first = write_file(&mut harness, WRITE_BYTES);
    harness.add_tag(FILE, create_tag("first"), first).unwrap();
    let second = write_file(&mut harness, WRITE_BYTES);
    harness.add_tag(FILE, create_tag("second"), second).unwrap();
    harness.write_range(5000, 10);
    assert_eq!(wait_and_seal(&mut harness), 2 * FILE_BYTES);
    assert!(harness.state.get_status().charged_index_bytes <= 2 * MAX_INDEX_BYTES);

    let diff_versions = |old, new| {
        let page = harness.state.diff_versions(&DiffVersions { file: FILE, old, new, start: 0 });
        page.unwrap().ranges
    };
    assert_eq!(diff_versions(first, second), [ByteRange::new(0, FILE_BYTES)]);
    assert_eq!(diff_versions(second, second.next()), [ByteRange::new(5000, 5010)]);
    let mut write_conditionally = |offset, since| {
        let record = harness.create_record(&[ByteRange::new(offset, offset + 1).into()]);
        harness.commit_change(FILE, Change::Write { record, if_unchanged_since: Some(since) })
    };
    assert_eq!(get_error_kind(write_conditionally(5009, second)), ErrorKind::Conflict);
    assert_eq!(get_error_kind(write_conditionally(BLOCK_BYTES, first)), ErrorKind::Conflict);
    write_conditionally(5010, second).unwrap();

    harness.remove_tag(FILE, "first").unwrap();
    harness.advance_clock_once(0);
    while harness.state.has_maintenance_backlog() {
        assert!(harness.state.get_status().charged_index_bytes <= 3 * MAX_INDEX_BYTES);
        harness.advance_clock_once(0);
    }
    assert!(harness.state.get_status().charged_index_bytes <= 3 * MAX_INDEX_BYTES);
    assert_eq!(wait_and_seal(&mut harness), 0);
    assert_eq!(harness.state.get_status().live_piece_bytes, FILE_BYTES + 11);
    assert!(harness.state.get_status().charged_index_bytes <= MAX_INDEX_BYTES);
}

#[test]
fn old_tag_of_a_file_that_keeps_changing_is_rewritten() {
    let mut harness = Harness::default();
    let version = write_file(&mut harness, WRITE_BYTES);
    harness.add_tag(FILE, create_tag("old"), version).unwrap();
    harness.advance_clock(MIN_AGE_MS);
    write_file(&mut harness, WRITE_BYTES);
    harness.expire_history();
    assert_eq!(run_sealing(&mut harness), FILE_BYTES);
    assert_eq!(harness.state.get_status().live_piece_bytes, 2 * FILE_BYTES);
}

#[test]
fn clone_keeps_sharing_its_data() {
    for is_source_sealed in [false, true] {
        let mut harness = Harness::default();
        let version = write_file(&mut harness, WRITE_BYTES);
        let rewritten_bytes = if is_source_sealed { wait_and_seal(&mut harness) } else { 0 };
        clone_file(&mut harness, version);
        assert_eq!(rewritten_bytes + wait_and_seal(&mut harness), FILE_BYTES);
        assert_sealed(&harness, 2, 1);
        harness.delete_file(FILE.id);
        harness.advance_clock(0);
        assert_eq!(harness.state.get_status().live_piece_bytes, FILE_BYTES);
        harness.delete_file(CLONE.id);
        harness.advance_clock(0);
        assert_eq!(harness.state.get_status().charged_index_bytes, 0);
    }
}

#[test]
fn source_waits_for_a_clone_that_is_not_cold() {
    let mut harness = Harness::default();
    let version = write_file(&mut harness, WRITE_BYTES);
    harness.expire_history();
    harness.advance_clock(MIN_AGE_MS);
    clone_file(&mut harness, version);
    harness.expire_history();
    assert_eq!(run_sealing(&mut harness), 0);
    harness.delete_file(CLONE.id);
    assert_eq!(wait_and_seal(&mut harness), FILE_BYTES);
}

#[test]
fn restored_version_keeps_sharing_the_data_of_its_tag() {
    let mut harness = Harness::default();
    let version = write_file(&mut harness, WRITE_BYTES);
    harness.add_tag(FILE, create_tag("checkpoint"), version).unwrap();
    write_file(&mut harness, PIECE_BYTES);
    let change = Change::Restore { selector: VersionSelector::Number(version), fence: false };
    harness.commit_change(FILE, change).unwrap();
    assert_eq!(wait_and_seal(&mut harness), FILE_BYTES);
    assert_sealed(&harness, 2, 1);
}

#[test]
fn large_write_that_the_history_size_retains_is_sealed_and_stays_a_write() {
    let mut harness = Harness::default();
    let (header, history_bytes) = (harness.create_header(), Some(u64::MAX));
    let request = SetRetention { header, file: FILE, window: None, history_bytes, fence_count: 0 };
    harness.apply(Command::SetRetention(request)).unwrap();
    let mut record = Record::default();
    for offset in (0..FILE_BYTES).step_by(PIECE_BYTES as usize) {
        harness.extend_record(&mut record, &[ByteRange::new(offset, offset + PIECE_BYTES).into()]);
    }
    harness.commit_change(FILE, create_write(record)).unwrap();
    assert_eq!((wait_and_seal(&mut harness), harness.get_floor(FILE)), (0, Version(0)));
    assert_sealed(&harness, 1, 1);
    let record = harness.create_record(&[ByteRange::new(0, 1).into()]);
    let change = Change::Write { record, if_unchanged_since: Some(Version(0)) };
    assert_eq!(get_error_kind(harness.commit_change(FILE, change)), ErrorKind::Conflict);
}

#[test]
fn sealed_file_is_not_visited_again() {
    let mut harness = Harness::default();
    write_file(&mut harness, WRITE_BYTES);
    wait_and_seal(&mut harness);
    let mut planner = SealPlanner::new(BLOCK_BYTES as u32);
    plan_round(&mut planner, &harness, MIN_AGE_MS, [FILE.id].into());
    let round = SealRound { now_ms: u64::MAX / 2, min_age_ms: 0, ..SealRound::default() };
    assert!(!planner.schedule_visits(&round));
}

#[test]
fn expired_versions_leave_no_records() {
    let measure_snapshot = |version_count| {
        let mut harness = Harness::default();
        for size in 0..version_count {
            harness.commit_change(FILE, Change::Truncate { size }).unwrap();
            harness.advance_clock(1);
        }
        harness.expire_history();
        harness.state.create_snapshot().flatten().count()
    };
    let [few_bytes, many_bytes] = [1, 1000].map(measure_snapshot);
    assert!(many_bytes < few_bytes + 100, "{many_bytes} bytes; {few_bytes} with one version");
}

#[test]
fn removal_of_a_sealed_file_with_a_tag_for_each_block_takes_linear_work() {
    let mut harness = Harness::new(HistoryOptions { maintenance_budget: 33, ..Default::default() });
    let block_count = FILE_BYTES / BLOCK_BYTES;
    for index in 0..block_count {
        harness.write_range(index * BLOCK_BYTES, BLOCK_BYTES);
        harness.add_tag(FILE, create_tag(&format!("step-{index}")), Version(index + 1)).unwrap();
    }
    wait_and_seal(&mut harness);
    assert_eq!(harness.state.get_status().sealed_bytes, FILE_BYTES);
    harness.delete_file(FILE.id);
    let mut command_count = 0;
    while harness.state.get_status().live_piece_count > 0 {
        harness.advance_clock_once(0);
        command_count += 1;
    }
    assert!(command_count < 8 * block_count, "{command_count} clock commands");
}

#[test]
fn strided_writes_are_rewritten_only_if_they_leave_few_holes() {
    for (stride, expected_bytes) in [(24, BLOCK_BYTES), (64, 0)] {
        let mut harness = Harness::default();
        for (offset, length) in [(0, 8), (8, 4), (12, 12)] {
            let rows =
                StridedRange { offset, length, stride, count: (BLOCK_BYTES / stride) as u32 };
            let record = harness.create_record(&[rows]);
            harness.commit_change(FILE, create_write(record)).unwrap();
        }
        harness.commit_change(FILE, Change::Truncate { size: BLOCK_BYTES }).unwrap();
        assert_eq!(wait_and_seal(&mut harness), expected_bytes);
        let status = harness.state.get_status();
        assert!(
            status.sealed_bytes > 0 && status.charged_index_bytes < 1000,
            "stride {stride}: {status:?}"
        );
    }
}
