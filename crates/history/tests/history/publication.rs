//! Tags, collective tags, waits, version listings and fencing.

use std::time::Duration;

use piecelog_history::{Command, Output};
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::publication::{
    JoinCollectiveTag, ListTags, ListVersions, NewTag, WaitForVersion,
};
use piecelog_proto::{ErrorKind, Version};

use crate::harness::*;

const TIMEOUT_MS: u64 = 5000;

fn find_reached(harness: &Harness, selector: VersionSelector, min_version: u64) -> Option<u64> {
    let (min_version, poll_timeout) = (Version(min_version), Duration::ZERO);
    let request = WaitForVersion { file: FILE, selector, min_version, poll_timeout };
    harness.state.find_reached_version(&request).unwrap().map(|reached| reached.version.0)
}

fn find_tag(harness: &Harness, pattern: &str) -> Option<u64> {
    find_reached(harness, VersionSelector::Tag(pattern.into()), 0)
}

/// Reports `rank` under a new lease, and returns the key of the request.
fn join_rank(harness: &mut Harness, rank: u32, rank_count: u32) -> PieceKey {
    harness.open_lease();
    let header = harness.create_header();
    let key = (header.lease.id, header.sequence);
    let response = harness.apply(Command::JoinCollectiveTag(JoinCollectiveTag {
        header,
        file: FILE,
        fence_count: harness.fence_count,
        tag: create_tag("step"),
        rank,
        rank_count,
        timeout: Duration::from_millis(TIMEOUT_MS),
        poll_timeout: Duration::ZERO,
    }));
    assert_eq!(response, get_response(harness, key));
    key
}

fn get_response(harness: &Harness, (lease, sequence): PieceKey) -> Response {
    harness.state.find_response(lease, sequence).unwrap()
}

fn restore_with_fence(harness: &mut Harness) {
    let restore = Change::Restore { selector: VersionSelector::Latest, fence: true };
    harness.fence_count = harness.commit_change(FILE, restore).unwrap().fence_count;
}

#[test]
fn pattern_selects_the_matching_tag_with_the_highest_version() {
    let mut harness = Harness::default();
    for (name, version) in [("step-9", 1), ("step-10", 2), ("other?", 3)] {
        harness.write_range(0, 10);
        harness.add_tag(FILE, create_tag(name), Version(version)).unwrap();
    }
    let patterns = ["step-*", "*-9", "*", "step-?", "*?", "step"];
    let versions = patterns.map(|pattern| find_tag(&harness, pattern));
    assert_eq!(versions, [Some(2), Some(1), Some(3), None, Some(3), None]);
    assert_eq!(find_reached(&harness, VersionSelector::Tag("step-*".into()), 3), None);
    assert_eq!(find_reached(&harness, VersionSelector::Latest, 3), Some(3));
    assert_eq!(find_reached(&harness, VersionSelector::Latest, 4), None);
    assert_eq!(find_reached(&harness, VersionSelector::Number(Version(4)), 0), None);
}

#[test]
fn invalid_and_duplicate_tag_names_are_rejected() {
    let mut harness = Harness::default();
    harness.write_range(0, 10);
    for name in ["", "42", "a*", "a/b", "a@b", "a\n", &"a".repeat(256)] {
        let response = harness.add_tag(FILE, create_tag(name), Version(1));
        assert_eq!(get_error_kind(response), ErrorKind::InvalidArgument, "{name:?}");
    }
    harness.add_tag(FILE, create_tag("a"), Version(0)).unwrap();
    assert_eq!(harness.add_tag(FILE, create_tag("a"), Version(0)), Ok(Output::Tagged(Version(0))));
    let duplicate = harness.add_tag(FILE, create_tag("a"), Version(1));
    assert_eq!(get_error_kind(duplicate), ErrorKind::AlreadyExists);
    harness.add_tag(FILE, NewTag { replace: true, ..create_tag("a") }, Version(1)).unwrap();
    assert_eq!(harness.remove_tag(FILE, "a"), Ok(Output::Tagged(Version(1))));
    assert_eq!(get_error_kind(harness.remove_tag(FILE, "a")), ErrorKind::VersionNotFound);
}

#[test]
fn tag_retains_its_version_until_its_ttl_has_elapsed() {
    let mut harness = Harness::default();
    (0..3).for_each(|_| _ = harness.write_range(0, 10));
    let tag = NewTag { ttl: Some(Duration::from_millis(TIMEOUT_MS)), ..create_tag("a") };
    harness.add_tag(FILE, tag, Version(1)).unwrap();
    harness.advance_clock(10 * TIMEOUT_MS);
    harness.advance_clock(TIMEOUT_MS - 1);
    let page = harness.state.list_tags(&ListTags { file: FILE, start_after: None }).unwrap();
    assert_eq!(page.tags[0].ttl, Some(Duration::from_millis(1)));
    let list_versions = |harness: &Harness| -> Vec<_> {
        let request = ListVersions { file: FILE, before: None, max_count: 10, tag: None };
        let summaries = harness.state.list_versions(&request).unwrap().into_iter();
        summaries.map(|summary| (summary.version.0, summary.tags)).collect()
    };
    assert_eq!(list_versions(&harness), [(3, vec![]), (1, vec!["a".to_owned()])]);
    harness.advance_clock(1);
    assert_eq!(list_versions(&harness), [(3, vec![])]);
    assert_eq!(harness.state.get_status().live_piece_count, 1);
}

#[test]
fn collective_tag_gives_all_ranks_the_version_after_the_last_write() {
    const RANK_COUNT: u32 = 12_000;
    let mut harness = Harness::default();
    let mut requests = Vec::new();
    for rank in 0..RANK_COUNT {
        assert_eq!(find_tag(&harness, "step"), None);
        harness.write_range(u64::from(rank) * 10, 10);
        requests.push(join_rank(&mut harness, rank, RANK_COUNT));
    }
    harness.advance_clock(0);
    harness.advance_clock(TIMEOUT_MS);
    let expected = Ok(Output::Tagged(Version(RANK_COUNT.into())));
    assert!(requests.into_iter().all(|request| get_response(&harness, request) == expected));
    assert_eq!(find_tag(&harness, "step"), Some(RANK_COUNT.into()));
}

#[test]
fn failed_collective_tag_fails_for_all_ranks_and_can_be_repeated() {
    type Fault = fn(&mut Harness, PieceKey);
    let faults: [(ErrorKind, Fault); 6] = [
        (ErrorKind::WaitTimeout, |harness, _| harness.advance_clock(1)),
        (ErrorKind::Unavailable, |harness, request| harness.end_lease(request.0)),
        (ErrorKind::Unavailable, Harness::settle_sequence),
        (ErrorKind::Conflict, |harness, _| _ = join_rank(harness, 1, 3)),
        (ErrorKind::Conflict, |harness, _| _ = join_rank(harness, 2, 4)),
        (ErrorKind::Fenced, |harness, _| restore_with_fence(harness)),
    ];
    for (expected_kind, inject_fault) in faults {
        let mut harness = Harness::default();
        let [first, second] = [0, 1].map(|rank| join_rank(&mut harness, rank, 3));
        harness.advance_clock(10 * TIMEOUT_MS);
        harness.advance_clock(TIMEOUT_MS - 1);
        assert_eq!(get_response(&harness, first), Ok(Output::Pending));
        inject_fault(&mut harness, second);
        assert_eq!(get_error_kind(get_response(&harness, first)), expected_kind);
        assert_eq!(find_tag(&harness, "step"), None);

        join_rank(&mut harness, 2, 3);
        harness.end_lease(first.0);
        (0..2).for_each(|rank| _ = join_rank(&mut harness, rank, 3));
        assert!(find_tag(&harness, "step").is_some());
    }
}

#[test]
fn fence_rejects_the_writes_and_tags_of_older_handles() {
    let mut harness = Harness::default();
    restore_with_fence(&mut harness);
    harness.write_range(0, 10);
    harness.fence_count = 0;
    let truncation = harness.commit_change(FILE, Change::Truncate { size: 0 });
    assert_eq!(get_error_kind(truncation), ErrorKind::Fenced);
    assert_eq!(
        get_error_kind(harness.add_tag(FILE, create_tag("a"), Version(1))),
        ErrorKind::Fenced
    );
    let request = join_rank(&mut harness, 0, 1);
    assert_eq!(get_error_kind(get_response(&harness, request)), ErrorKind::Fenced);
}

#[test]
fn selection_time_advances_whenever_a_tag_or_pattern_selects_another_version() {
    let mut harness = Harness::default();
    (0..2).for_each(|_| _ = harness.write_range(0, 10));
    let get_times = |harness: &Harness| {
        ["step-1", "step-*"].map(|tag| {
            let request =
                ListVersions { file: FILE, before: None, max_count: 1, tag: Some(tag.into()) };
            harness.state.list_versions(&request).unwrap()[0].selected_unix_ms.unwrap()
        })
    };
    harness.advance_clock(10);
    harness.add_tag(FILE, create_tag("step-1"), Version(1)).unwrap();
    let [first, _] = get_times(&harness);
    harness.advance_clock(10);
    let expiring = NewTag { ttl: Some(Duration::from_millis(5)), ..create_tag("step-2") };
    harness.add_tag(FILE, expiring, Version(2)).unwrap();
    assert_eq!(get_times(&harness), [first, first + 10]);
    (0..2).for_each(|_| harness.advance_clock(10));
    assert_eq!(get_times(&harness), [first, first + 30]);
    harness.add_tag(FILE, NewTag { replace: true, ..create_tag("step-1") }, Version(2)).unwrap();
    assert_eq!(get_times(&harness), [first + 30; 2]);
}
