//! When versions expire, and what they keep.

use std::time::Duration;

use piecelog_history::Command;
use piecelog_proto::gateway::{AddTimedPin, MAX_PIN_DURATION};
use piecelog_proto::log::space::SpaceUsage;
use piecelog_proto::log::{FileActivity, VersionSelector};
use piecelog_proto::publication::SetRetention;
use piecelog_proto::reclamation::PieceState;
use piecelog_proto::{ErrorKind, Version};

use crate::harness::*;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

fn set_retention(harness: &mut Harness, window: Option<Duration>, history_bytes: Option<u64>) {
    let request = SetRetention {
        header: harness.create_header(),
        file: FILE,
        window,
        history_bytes,
        fence_count: u64::MAX,
    };
    harness.apply(Command::SetRetention(request)).unwrap();
}

#[test]
fn window_starts_when_a_version_is_superseded() {
    let mut harness = Harness::default();
    harness.write_range(0, 10);
    harness.expire_history();
    harness.write_range(0, 10);
    // This time may have elapsed before the write, so it must not count.
    harness.advance_clock(DAY_MS);
    assert_eq!(harness.state.get_maintenance_delay(), Some(RETENTION.window));
    harness.advance_clock(WINDOW_MS - 1);
    assert_eq!(harness.get_floor(FILE), Version(1));
    harness.advance_clock(1);
    assert_eq!(harness.get_floor(FILE), Version(2));
    assert_eq!(get_error_kind(harness.acquire_pin(FILE, Version(1))), ErrorKind::VersionExpired);
    assert_eq!(get_error_kind(harness.acquire_pin(FILE, Version(3))), ErrorKind::VersionNotFound);
}

#[test]
fn history_size_retains_versions_for_a_day() {
    let mut harness = Harness::default();
    set_retention(&mut harness, None, Some(3 * 4096));
    (0..10).for_each(|_| _ = harness.write_range(0, 1));
    harness.expire_history();
    assert_eq!(harness.get_floor(FILE), Version(8));
    harness.write_range(0, 1);
    harness.advance_clock(0);
    assert_eq!(harness.get_floor(FILE), Version(9));
    harness.advance_clock(DAY_MS - WINDOW_MS - 1);
    assert_eq!(harness.get_floor(FILE), Version(9));
    harness.advance_clock(1);
    assert_eq!(harness.get_floor(FILE), Version(10));
}

#[test]
fn window_may_exceed_a_day_and_can_be_shortened() {
    let mut harness = Harness::default();
    set_retention(&mut harness, Some(Duration::MAX), None);
    harness.write_range(0, 1);
    harness.advance_clock(0);
    harness.advance_clock(1000 * DAY_MS);
    assert_eq!(harness.get_floor(FILE), Version(0));
    set_retention(&mut harness, Some(Duration::ZERO), None);
    harness.advance_clock(0);
    assert_eq!(harness.get_floor(FILE), Version(1));
}

fn create_timed_pin(version: u64, duration: Duration) -> Command {
    let selector = VersionSelector::Number(Version(version));
    Command::AddTimedPin(AddTimedPin { file: FILE, selector, duration })
}

#[test]
fn longest_timed_pin_retains_its_version() {
    let mut harness = Harness::default();
    let piece = harness.write_range(0, 10);
    harness.write_range(0, 10);
    for duration in [2 * DAY_MS, 2 * DAY_MS, DAY_MS].map(Duration::from_millis) {
        harness.apply(create_timed_pin(1, duration)).unwrap();
    }
    let excessive_pin = create_timed_pin(1, 2 * MAX_PIN_DURATION);
    assert_eq!(get_error_kind(harness.apply(excessive_pin)), ErrorKind::InvalidArgument);
    harness.end_lease(harness.lease);
    harness.advance_clock(DAY_MS);
    harness.advance_clock(2 * DAY_MS - 1);
    assert_eq!(harness.get_piece_state(piece), PieceState::Live);
    harness.advance_clock(1);
    assert_eq!(harness.get_piece_state(piece), PieceState::Dead);
}

#[test]
fn timed_pin_outlives_its_file() {
    let mut harness = Harness::default();
    let piece = harness.write_range(0, 10);
    harness.apply(create_timed_pin(1, MAX_PIN_DURATION)).unwrap();
    harness.end_lease(harness.lease);
    harness.delete_file(FILE.id);
    harness.advance_clock(0);
    harness.advance_clock(DAY_MS);
    assert_eq!(harness.get_piece_state(piece), PieceState::Live);
    harness.advance_clock(MAX_PIN_DURATION.as_millis() as u64);
    assert_eq!(harness.get_piece_state(piece), PieceState::Dead);
}

#[test]
fn space_report_attributes_bytes_to_history_tags_and_pins() {
    let mut harness = Harness::default();
    [10, 20, 30, 40].into_iter().for_each(|length| _ = harness.write_range(0, length));
    harness.add_tag(FILE, create_tag("first"), Version(1)).unwrap();
    harness.acquire_pin(FILE, Version(2)).unwrap();
    harness.expire_history();
    harness.write_range(0, 50);
    let report = harness.state.prepare_space_report()();
    let expected = SpaceUsage {
        visible_bytes: 50,
        history_bytes: 40,
        tagged_bytes: 10,
        pinned_bytes: 20,
        trash_bytes: 0,
    };
    assert_eq!((report.total, report.files[0].usage), (expected, expected));
    let [pinned, tagged] = &report.files[0].held_versions[..] else { panic!("{report:?}") };
    assert_eq!(pinned.pins, [(harness.lease, "test".to_owned())]);
    assert_eq!(tagged.tags, ["first"]);
    let activity = FileActivity { file: FILE.id, version: Version(5), ingested_bytes: 150 };
    assert_eq!(harness.state.get_status().busy_files, [activity]);
}

#[test]
fn time_that_a_commit_waits_in_the_log_does_not_count() {
    let mut harness = Harness::default();
    // Each round writes a version. The rows give the clock, the applied commits and the floor.
    for (window_count, applied_commit_count, expected_floor) in
        [(0, 0, 0), (5, 0, 0), (6, 2, 0), (7, 3, 1), (8, 5, 3), (9, 5, 5)]
    {
        harness.write_range(0, 10);
        let now_ms = window_count * WINDOW_MS;
        harness.apply(Command::AdvanceClock { now_ms, unix_ms: 0, applied_commit_count }).unwrap();
        assert_eq!(harness.get_floor(FILE), Version(expected_floor), "at {now_ms} ms");
    }
}
