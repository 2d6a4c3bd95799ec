//! Idle files, which a replica packs.

use piecelog_history::{ColdBlocks, Command, DeadChunkFinder};
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::log::Change;
use piecelog_proto::publication::{DiffVersions, ListTags};
use piecelog_proto::reclamation::PieceState;
use piecelog_proto::{ByteRange, FileId, Version};

use crate::harness::*;

pub fn seal_file(harness: &mut Harness) {
    let cold =
        ColdBlocks { file: FILE.id, extent_index: 0, blocks: !0, max_version: Version(u64::MAX) };
    harness.apply(Command::SealBlocks(vec![cold])).unwrap();
}

pub fn is_packed(harness: &Harness) -> bool {
    harness.state.list_file_statistics(None, 1).is_empty()
}

fn describe_file(harness: &Harness, old: Version) -> String {
    let state = &harness.state;
    let status = state.get_file_status(FILE.id).unwrap();
    let plans = [old, status.version]
        .map(|version| harness.resolve_range(FILE, version, ByteRange::new(0, 1 << 30)).unwrap());
    let diff =
        state.diff_versions(&DiffVersions { file: FILE, old, new: status.version, start: 0 });
    let tags = state.list_tags(&ListTags { file: FILE, start_after: None });
    format!("{:?}", (status, plans, diff, tags, state.prepare_digest()()))
}

#[test]
fn a_packed_file_answers_and_changes_like_any_other() {
    let mut harness = Harness::default();
    let piece = harness.write_range(0, 100);
    harness.write_range(BLOCK_BYTES, 100);
    harness.add_tag(FILE, create_tag("old"), Version(2)).unwrap();
    harness.commit_change(FILE, Change::Truncate { size: BLOCK_BYTES }).unwrap();
    harness.write_range(2 * BLOCK_BYTES, 100);
    harness.settle_sequence(piece);
    harness.expire_history();
    seal_file(&mut harness);
    let expected = describe_file(&harness, Version(2));
    assert!(!is_packed(&harness));

    harness.advance_clock(0);
    assert!(is_packed(&harness));
    assert_eq!(describe_file(&harness, Version(2)), expected);

    harness.remove_tag(FILE, "old").unwrap();
    harness.write_range(0, 100);
    assert_eq!(harness.get_piece_state(piece), PieceState::Live);
    harness.expire_history();
    assert_eq!(harness.get_piece_state(piece), PieceState::Dead);
}

#[test]
fn empty_files_are_charged_and_no_sweep_visits_them() {
    const FILE_COUNT: u64 = 50_000;
    let mut harness = Harness::default();
    for file in (2..=FILE_COUNT).map(FileId) {
        harness.apply(Command::CreateFile { file, retention: RETENTION }).unwrap();
    }
    assert_eq!(harness.state.get_status().charged_index_bytes, 300 * FILE_COUNT);
    assert!(is_packed(&harness));
    let mut finder = DeadChunkFinder::new(BLOCK_BYTES as u32, 4096);
    finder.find_dead_chunks(&harness.state.create_index_snapshot(), []);
    assert!(finder.has_finished_sweep());
}
