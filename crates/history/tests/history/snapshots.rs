//! Snapshots that decode but contradict themselves, or the replica that wrote them.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use piecelog_history::{Command, HistoryOptions, LogState};
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::publication::NewTag;
use piecelog_proto::{ByteRange, FileId, StridedRange, Version};

use crate::harness::*;

const FILE_RANGE: ByteRange = ByteRange { start: 0, end: 640 };

fn create_options() -> HistoryOptions {
    HistoryOptions { block_bytes: 64, maintenance_budget: 100, ..HistoryOptions::default() }
}

/// Returns a snapshot with most kinds of items, and later commands that release all of them.
fn record_history() -> (Vec<u8>, Vec<Command>) {
    let mut harness = Harness::new(create_options());
    harness.write_range(0, FILE_RANGE.end);
    harness.acquire_pin(FILE, Version(1)).unwrap();
    (0..12).for_each(|index| _ = harness.write_range(index % 10 * 5, 7));
    let tag = NewTag { ttl: Some(Duration::from_secs(5)), ..create_tag("step") };
    harness.add_tag(FILE, tag, Version(13)).unwrap();
    harness.expire_history();
    let (source, version, target) = (FILE.id, Version(13), FileId(2));
    harness.apply(Command::CloneFile { source, version, target, retention: RETENTION }).unwrap();
    harness.write_range(100, 500);
    let snapshot = harness.state.create_snapshot().flatten().collect();

    harness.trace = Some(Vec::new());
    harness.write_range(3, 70);
    let selector = VersionSelector::Number(Version(1));
    harness.commit_change(FILE, Change::Restore { selector, fence: false }).unwrap();
    harness.advance_clock(10_000);
    harness.end_lease(harness.lease);
    harness.open_lease();
    [source, target].into_iter().for_each(|file| harness.delete_file(file));
    harness.expire_history();
    assert_eq!(harness.state.get_status().index_bytes, 0);
    (snapshot, harness.trace.unwrap().into_iter().map(|(command, _)| command).collect())
}

/// Returns whether `snapshot` was accepted.
fn restore_and_replay(snapshot: &[u8], commands: &[Command]) -> bool {
    let mut state = LogState::new(GROUP, create_options());
    if state.restore_chunk(snapshot).is_err() || state.validate_snapshot().is_err() {
        return false;
    }
    for command in commands {
        _ = state.resolve_read(FILE.id, &VersionSelector::Latest, &[FILE_RANGE]);
        _ = (state.get_status(), list_fragmented_blocks(&state));
        _ = state.apply(command.clone());
    }
    true
}

#[test]
fn a_modified_snapshot_is_rejected_or_causes_no_panic() {
    let (snapshot, commands) = record_history();
    assert!(restore_and_replay(&snapshot, &commands));
    let mut failures = Vec::new();
    for offset in 0..snapshot.len() {
        for bit in 0..8 {
            let mut modified = snapshot.clone();
            modified[offset] ^= 1 << bit;
            let result =
                catch_unwind(AssertUnwindSafe(|| restore_and_replay(&modified, &commands)));
            failures.extend(result.is_err().then_some((offset, bit)));
        }
    }
    assert!(failures.is_empty(), "{} flipped bits caused panics: {failures:?}", failures.len());
}

#[test]
fn a_snapshot_that_several_threads_validate_is_accepted() {
    let mut harness = Harness::new(HistoryOptions { block_bytes: 64, ..HistoryOptions::default() });
    (0..10_000).for_each(|index| _ = harness.write_range(index * 64, 100));
    let snapshot: Vec<u8> = harness.state.create_snapshot().flatten().collect();
    assert!(restore_and_replay(&snapshot, &[]));
}

/// Beyond `MAX_EXACT_ROWS`, some strided writes conflict with their gaps. Which ones must not depend
/// on whether the replica's entries are packed, as those from a snapshot are.
#[test]
fn a_restored_replica_refuses_the_same_conditional_writes() {
    assert_eq!([1, 2].map(count_agreed_conflicts), [3, 0]);
}

fn count_agreed_conflicts(feature_level: u32) -> usize {
    let mut harness = Harness::at_first_feature_level(HistoryOptions::default());
    harness.apply(Command::RaiseFeatureLevel { level: feature_level }).unwrap();
    let first_bytes = ByteRange::new(0, 10);
    harness.write_range(0, first_bytes.end);
    let image = harness.create_record(&[first_bytes.into()]);
    harness.commit_image(FILE, Version(1), vec![first_bytes], &image).unwrap();
    let offsets = (1..=8).map(|index| index * 100_000);
    for offset in offsets.clone() {
        let record =
            harness.create_record(&[StridedRange { offset, length: 1, stride: 2, count: 50_000 }]);
        harness.commit_change(FILE, create_write(record)).unwrap();
    }
    let mut restored = LogState::new(GROUP, HistoryOptions::default());
    harness.state.create_snapshot().for_each(|chunk| restored.restore_chunk(&chunk).unwrap());

    let mut conflict_count = 0;
    for offset in offsets {
        let record = harness.create_record(&[ByteRange::new(offset + 1, offset + 2).into()]);
        let write = Change::Write { record, if_unchanged_since: Some(Version(0)) };
        let command = Command::Commit(harness.create_commit(FILE, write));
        let response = harness.apply(command.clone());
        assert_eq!(restored.apply(command), response, "offset {offset}");
        conflict_count += usize::from(response.is_err());
    }
    conflict_count
}

#[test]
fn a_large_snapshot_is_validated_without_new_threads() {
    const UNALLOCATABLE_STACK_BYTES: &str = "1152921504606846976";
    // No thread can start in the child process, so the test runs on its main thread.
    if std::env::var("RUST_MIN_STACK").as_deref() != Ok(UNALLOCATABLE_STACK_BYTES) {
        let output = std::process::Command::new(std::env::current_exe().unwrap())
            .args(["--exact", "snapshots::a_large_snapshot_is_validated_without_new_threads"])
            .arg("--test-threads=1")
            .env("RUST_MIN_STACK", UNALLOCATABLE_STACK_BYTES)
            .output()
            .unwrap();
        return assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
    }
    assert!(std::thread::Builder::new().spawn(|| ()).is_err());
    let mut harness = Harness::new(create_options());
    (0..6000).for_each(|block_index| _ = harness.write_range(block_index * 64, 1));
    assert_eq!(harness.state.validate_snapshot(), Ok(()));
}
