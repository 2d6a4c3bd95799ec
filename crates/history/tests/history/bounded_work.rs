//! No command does unbounded work, and the estimates identify those that do much.

use piecelog_history::{Command, HistoryOptions, Output};
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::log::{Change, Commit, Consistency, ResolveRead, VersionSelector};
use piecelog_proto::publication::WaitForVersion;
use piecelog_proto::reclamation::{ListLivePieces, PieceState};
use piecelog_proto::{ByteRange, ErrorKind, FileId, StridedRange, Version};

use crate::harness::*;

/// What a block with one entry is charged.
const BLOCK_CHARGE_BYTES: u64 = 380;

fn create_wide_rows(block_count: u32) -> StridedRange {
    StridedRange { offset: 0, length: 1, stride: BLOCK_BYTES, count: block_count }
}

fn plan_steps(harness: &Harness, commit: &Commit) -> Vec<Command> {
    harness.state.plan_commit_steps(commit.clone()).into_iter().map(Command::CommitStep).collect()
}

fn create_conditional_commit(harness: &mut Harness, rows: StridedRange) -> Commit {
    let record = harness.create_record(&[rows]);
    harness.create_commit(FILE, Change::Write { record, if_unchanged_since: Some(Version(0)) })
}

fn add_tags(harness: &mut Harness, tag_count: usize) {
    for index in 0..tag_count {
        harness.add_tag(FILE, create_tag(&format!("step-{index}")), Version(0)).unwrap();
    }
}

#[test]
fn each_step_of_a_large_commit_adds_a_bounded_part_that_only_the_last_publishes() {
    let mut harness = Harness::default();
    let write = create_write(harness.create_record(&[create_wide_rows(50_000)]));
    let commit = harness.create_commit(FILE, write);
    assert!(harness.state.needs_commit_steps(&commit));
    for step in plan_steps(&harness, &commit) {
        assert_eq!(harness.state.get_file_status(FILE.id).unwrap().version, Version(0));
        let previous_bytes = harness.state.get_status().charged_index_bytes;
        harness.apply(step).unwrap();
        let added_bytes = harness.state.get_status().charged_index_bytes - previous_bytes;
        assert!(added_bytes / BLOCK_CHARGE_BYTES <= 8192, "a step added {added_bytes} bytes");
    }
    let Ok(Output::Committed(repeated)) = harness.execute_commit(commit) else { unreachable!() };
    assert_eq!(repeated.version, Version(1));
}

#[test]
fn obsolete_and_abandoned_steps_leave_nothing_behind() {
    let mut harness = Harness::default();
    let record = harness.create_record(&[create_wide_rows(20_000)]);
    let piece = (harness.lease, record.pieces[0].sequence);
    let commit = harness.create_commit(FILE, Change::Append { record: record.clone() });
    let obsolete_steps = plan_steps(&harness, &commit);
    harness.write_range(0, 10);
    let expected_bytes = harness.state.get_status().charged_index_bytes;
    let interrupted_steps = plan_steps(&harness, &commit).into_iter().take(2);
    for step in obsolete_steps.into_iter().chain(interrupted_steps) {
        assert_eq!(harness.apply(step), Ok(Output::Pending));
        harness.advance_clock(0);
    }
    harness.state.validate_snapshot().unwrap();
    harness.settle_request(commit.header.sequence, &record);
    harness.advance_clock(1000);
    assert_eq!(harness.get_piece_state(piece), PieceState::Dead);
    assert!(harness.state.get_status().charged_index_bytes <= expected_bytes);
}

#[test]
fn interleaved_strides_are_compared_without_visiting_their_rows() {
    // Comparing the rows of one block would exhaust this budget.
    let mut harness =
        Harness::new(HistoryOptions { max_command_units: 1000, ..Default::default() });
    let create_rows = |offset| StridedRange { offset, length: 4, stride: 8, count: 1 << 20 };
    let [first, second, third] = [0, 4, 2].map(|offset| {
        let commit = create_conditional_commit(&mut harness, create_rows(offset));
        harness.apply(Command::Commit(commit))
    });
    assert!(matches!([first, second], [Ok(Output::Committed(_)), Ok(Output::Committed(_))]));
    assert_eq!(get_error_kind(third), ErrorKind::Conflict);
}

#[test]
fn condition_beyond_the_budget_is_left_to_the_leader() {
    let mut harness =
        Harness::new(HistoryOptions { max_command_units: 1000, ..Default::default() });
    (0..100).for_each(|index| _ = harness.write_range(index * BLOCK_BYTES + 1, 1));
    harness.write_range(99 * BLOCK_BYTES, 1);
    let commit = create_conditional_commit(&mut harness, create_wide_rows(100));
    assert_eq!(harness.apply(Command::Commit(commit.clone())), Ok(Output::Pending));
    assert_eq!(get_error_kind(harness.execute_commit(commit.clone())), ErrorKind::Conflict);
    assert_eq!(get_error_kind(harness.apply(Command::Commit(commit))), ErrorKind::Conflict);
}

#[test]
fn pattern_waiter_examines_only_its_prefix_and_the_new_tags() {
    let mut harness = Harness::default();
    add_tags(&mut harness, 5000);
    let estimate_units = |pattern: &str| {
        harness.state.estimate_selector_units(
            FILE.id,
            &VersionSelector::Tag(pattern.into()),
            Version(0),
        )
    };
    assert!(estimate_units("next-*").max(estimate_units("step-*")) < 100);
    assert!(estimate_units("*-done") >= 5000);

    let (selector, poll_timeout) = (VersionSelector::Tag("*-done".into()), Default::default());
    let request = WaitForVersion { file: FILE, selector, min_version: Version(0), poll_timeout };
    let revision = harness.state.get_tag_revision(FILE.id).unwrap();
    harness.add_tag(FILE, create_tag("other"), Version(0)).unwrap();
    assert!(!harness.state.may_end_wait(&request, revision));
    harness.add_tag(FILE, create_tag("run-done"), Version(0)).unwrap();
    for _ in 0..100 {
        assert!(harness.state.may_end_wait(&request, revision));
        add_tags(&mut harness, 1);
    }
    assert!(harness.state.find_reached_version(&request).unwrap().is_some());
}

#[test]
fn maintenance_removes_the_tags_that_exceed_the_budget_of_a_deletion() {
    let mut harness = Harness::default();
    add_tags(&mut harness, 10_000);
    let count_bytes = |harness: &Harness| harness.state.create_snapshot().flatten().count();
    let tagged_bytes = count_bytes(&harness);
    harness.delete_file(FILE.id);
    assert!(count_bytes(&harness) > tagged_bytes / 2);
    harness.advance_clock(0);
    assert_eq!(harness.state.get_status().index_bytes, 0);
}

#[test]
fn deletions_lease_ends_and_listings_cover_a_bounded_number_of_items() {
    let mut harness = Harness::default();
    for file in (2..=20_000).map(FileId) {
        harness.apply(Command::CreateFile { file, retention: RETENTION }).unwrap();
        harness.open_lease();
    }
    let (state, status) = (&harness.state, harness.state.get_status());
    assert_eq!((status.file_count, status.lease_count), (20_000, 20_000));
    assert!(state.find_deletion_end(FileId(0)..=FileId(u64::MAX)) < FileId(5000));
    assert!(state.count_endable_leases(&state.list_active_leases()) < 5000);
    let request = ListLivePieces { group: GROUP, file: None, cursor: Default::default() };
    assert!(state.list_live_pieces(&request).unwrap().next_cursor.unwrap().file < FileId(10_000));
}

#[test]
fn only_reads_of_many_entries_are_costly() {
    let mut harness = Harness::default();
    (0..2000).for_each(|index| _ = harness.write_range(index * 2, 1));
    harness.write_range(BLOCK_BYTES, 1);
    let [fragmented, contiguous] = [0, BLOCK_BYTES].map(|start| ResolveRead {
        file: FILE,
        selector: VersionSelector::Latest,
        consistency: Consistency::Linearizable,
        ranges: [ByteRange::new(start, start + 4096)].into(),
        is_background: false,
    });
    assert!(harness.state.is_costly_read(&fragmented, 1024));
    assert!(!harness.state.is_costly_read(&contiguous, 1024));
}

#[test]
fn one_command_changes_few_blocks_that_have_many_entries() {
    let mut harness = Harness::default();
    let write_rank = |harness: &mut Harness, offset| {
        let record = harness.create_record(&[StridedRange { offset, ..create_wide_rows(200) }]);
        harness.commit_change(FILE, create_write(record)).unwrap();
    };
    (0..1000).for_each(|rank| write_rank(&mut harness, rank));
    harness.advance_clock(0);
    let previous_bytes = harness.state.get_status().index_bytes;
    write_rank(&mut harness, 1000);
    harness.advance_clock_once(0);
    let added_entry_count = (harness.state.get_status().index_bytes - previous_bytes) / 80;
    assert!((1..50).contains(&added_entry_count), "{added_entry_count} blocks changed");
}

/// A known bug: a plan shrinks its window until few runs overlap it, but strided runs span the block.
#[test]
#[should_panic(expected = "a plan resolves only")]
fn a_block_with_many_strided_runs_needs_few_plans() {
    let mut harness = Harness::new(HistoryOptions { max_plan_runs: 8, ..Default::default() });
    for offset in 0..12 {
        let rows = StridedRange { offset, length: 1, stride: 16, count: 4096 };
        let record = harness.create_record(&[rows]);
        harness.commit_change(FILE, create_write(record)).unwrap();
    }
    let plan = harness.resolve_range(FILE, Version(12), ByteRange::new(0, 65_536)).unwrap();
    assert!(plan.resolved_end >= 4096, "a plan resolves only {} bytes", plan.resolved_end);
}
