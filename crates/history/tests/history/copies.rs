//! Clones, restores and truncations that are too large for one command.

use piecelog_history::{Command, ImageKey, ImageVersion};
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::plan::RunSource;
use piecelog_proto::{ByteRange, FileId, FileKey, StridedRange, Version};

use crate::harness::*;

const BLOCK_COUNT: u64 = 3000;
const LAST_OFFSET: u64 = (BLOCK_COUNT - 1) * BLOCK_BYTES;

/// Writes the first byte of each block, and returns the last piece.
fn write_blocks(harness: &mut Harness) -> Option<PieceKey> {
    Vec::from_iter((0..BLOCK_COUNT).map(|index| harness.write_range(index * BLOCK_BYTES, 1))).pop()
}

fn find_last_piece(harness: &Harness, file: FileKey, version: Version) -> Option<PieceKey> {
    let range = ByteRange::new(LAST_OFFSET, LAST_OFFSET + 1);
    let plan = harness.resolve_range(file, version, range).unwrap();
    let RunSource::Piece { piece_index, .. } = plan.runs.last()?.source else { return None };
    let piece = plan.pieces[piece_index as usize].id;
    Some((piece.lease, piece.sequence))
}

fn count_blocks_of(harness: &Harness, file: FileKey, version: Version) -> u64 {
    let start = ImageKey { file: file.id, version: ImageVersion::Base, block_index: 0 };
    let blocks = harness.state.iter_image_inputs(start);
    let blocks = blocks.take_while(|block| block.key.block_index < BLOCK_COUNT);
    blocks.filter(|block| block.last_version == version).count() as u64
}

#[test]
fn clone_of_a_pending_clone_outlives_both_sources() {
    let mut harness = Harness::default();
    let expected = write_blocks(&mut harness);
    let (mut file, mut version) = (FILE, Version(BLOCK_COUNT));
    for target in [2, 3].map(FileId) {
        let command = Command::CloneFile { source: file.id, version, target, retention: RETENTION };
        harness.apply(command).unwrap();
        harness.delete_file(file.id);
        (file.id, version) = (target, Version(1));
        assert!(count_blocks_of(&harness, file, version) < BLOCK_COUNT / 4);
        assert_eq!(find_last_piece(&harness, file, version), expected);
    }
    harness.expire_history();
    assert_eq!(count_blocks_of(&harness, file, version), BLOCK_COUNT);
    assert_eq!(find_last_piece(&harness, file, version), expected);
    assert_eq!(harness.state.get_status().live_piece_count, BLOCK_COUNT);
    harness.delete_file(file.id);
    harness.expire_history();
    assert_eq!(harness.state.get_status().index_bytes, 0);
}

#[test]
fn pending_truncations_and_restores_apply_in_order() {
    let mut harness = Harness::default();
    let piece = write_blocks(&mut harness);
    let selector = VersionSelector::Number(Version(BLOCK_COUNT));
    let changes = [
        (Change::Replace { record: Default::default(), size: LAST_OFFSET + 1 }, None),
        (Change::Restore { selector, fence: false }, piece),
    ];
    let mut expected_pieces = Vec::new();
    // The last ones exceed the limit of pending copies.
    for (change, expected) in changes.into_iter().cycle().take(1030) {
        let version = harness.commit_change(FILE, change).unwrap().version;
        assert!(count_blocks_of(&harness, FILE, version) < BLOCK_COUNT / 4);
        expected_pieces.push((version, expected));
    }
    for &(version, expected) in &expected_pieces {
        assert_eq!(find_last_piece(&harness, FILE, version), expected, "version {version}");
    }
    harness.write_range(LAST_OFFSET + 1, 1);
    for (version, expected) in expected_pieces {
        assert_eq!(find_last_piece(&harness, FILE, version), expected, "version {version}");
    }
}

#[test]
fn record_of_many_blocks_is_readable_before_it_reaches_them() {
    let mut harness = Harness::default();
    let rows =
        StridedRange { offset: 0, length: 1, stride: BLOCK_BYTES, count: BLOCK_COUNT as u32 };
    let record = harness.create_record(&[rows]);
    let expected = Some((harness.lease, record.pieces[0].sequence));
    let version = harness.commit_change(FILE, create_write(record)).unwrap().version;
    assert!(count_blocks_of(&harness, FILE, version) < BLOCK_COUNT / 4);
    assert_eq!(find_last_piece(&harness, FILE, version), expected);
    harness.advance_clock(0);
    assert_eq!(count_blocks_of(&harness, FILE, version), BLOCK_COUNT);
    assert_eq!(find_last_piece(&harness, FILE, version), expected);
}
