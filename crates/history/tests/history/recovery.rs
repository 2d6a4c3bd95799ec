//! A replica that continues alone reuses no version number of the commits that it lacks.

use piecelog_history::{Command, LogState};
use piecelog_proto::cluster::CounterSkip;
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::publication::{DiffVersions, ListVersions};
use piecelog_proto::reconciliation::ReconciliationStep;
use piecelog_proto::trash::TrashHistory;
use piecelog_proto::{ByteRange, ErrorKind, RpcError, Version};

use crate::harness::*;

const RANGE: ByteRange = ByteRange { start: 0, end: 100 };

fn recover_replica(harness: &mut Harness) {
    begin_epoch(harness, Command::RecoverFromMinority);
}

fn begin_epoch(harness: &mut Harness, command: Command) {
    harness.apply(command).unwrap();
    let mut restored = LogState::new(GROUP, harness.state.options().clone());
    harness.state.create_snapshot().for_each(|chunk| restored.restore_chunk(&chunk).unwrap());
    restored.validate_snapshot().unwrap();
    let step = ReconciliationStep::Finish;
    restored.apply(Command::BeginReconciliation { attempt_id: 1 }).unwrap();
    restored.apply(Command::ContinueReconciliation { attempt_id: 1, step }).unwrap();
    harness.fence_count = restored.get_file_status(FILE.id).unwrap().fence_count;
    harness.state = restored;
    harness.open_lease();
}

fn list_versions(harness: &Harness, before: Option<Version>) -> Vec<u64> {
    let summaries =
        harness.state.list_versions(&ListVersions { file: FILE, before, max_count: 9, tag: None });
    summaries.unwrap().iter().map(|summary| summary.version.0).collect()
}

#[test]
fn recovery_skips_the_lost_versions_and_retains_the_others() {
    let mut harness = Harness::default();
    harness.write_range(0, 10);
    harness.write_range(5, 10);
    let expected_pieces = harness.resolve_range(FILE, Version(1), RANGE).unwrap().pieces;
    recover_replica(&mut harness);
    assert_eq!(list_versions(&harness, None), [2, 1, 0]);
    harness.write_range(8, 2);
    let lost_read = harness.resolve_range(FILE, Version(3), RANGE);
    assert_eq!(get_error_kind(lost_read), ErrorKind::VersionExpired);
    let new = Version((1 << 32) + 3);
    let diff =
        harness.state.diff_versions(&DiffVersions { file: FILE, old: Version(2), new, start: 0 });
    assert_eq!(diff.unwrap().ranges, [ByteRange::new(8, 10)]);

    (0..2).for_each(|_| recover_replica(&mut harness));
    let restore = Change::Restore { selector: VersionSelector::Number(Version(1)), fence: false };
    let latest = harness.commit_change(FILE, restore).unwrap().version;
    assert_eq!(list_versions(&harness, None), [(3 << 32) + 4, new.0, 2, 1, 0]);
    assert_eq!(list_versions(&harness, Some(Version(7))), [2, 1, 0]);
    harness.expire_history();
    recover_replica(&mut harness);
    assert_eq!(list_versions(&harness, None), [latest.0]);
    assert_eq!(harness.resolve_range(FILE, latest, RANGE).unwrap().pieces, expected_pieces);
    assert_eq!(harness.state.get_status().live_piece_count, 1);
}

#[test]
fn a_repeated_recovery_of_the_same_state_reuses_no_number() {
    let [first, second] = [1_800_000_000_000, 1_800_000_000_001].map(|unix_ms| {
        let mut harness = Harness::default();
        harness.write_range(0, 10);
        begin_epoch(&mut harness, Command::BeginEpoch(CounterSkip { unix_ms, random: 7 }));
        harness.write_range(0, 10);
        let latest = Version(list_versions(&harness, None)[0]);
        let piece = harness.resolve_range(FILE, latest, RANGE).unwrap().pieces[0].id;
        [latest.0, piece.lease.0, harness.fence_count]
    });
    assert_eq!(first.map(|number| number + 1000), second);
}

#[test]
fn nothing_expires_or_is_deleted_until_the_holds_are_restored() {
    let mut harness = Harness::default();
    harness.write_range(0, 10);
    let tree = Version(7);
    harness.apply(Command::HoldVersions { tree, files: vec![FILE.id] }).unwrap();
    let content = harness.state.find_held_content(tree, FILE.id).unwrap().unwrap();
    harness.apply(Command::EndTrees { trees: 7..=7 }).unwrap();
    harness.write_range(0, 10);
    harness.apply(Command::BeginEpoch(CounterSkip { unix_ms: 0, random: 7 })).unwrap();
    let deletion = Command::DeleteFiles { files: FILE.id..=FILE.id };
    for attempt_id in [1, 2] {
        harness.expire_history();
        assert!(matches!(harness.apply(deletion.clone()), Err(RpcError::Refused(_))));
        harness.apply(Command::BeginReconciliation { attempt_id }).unwrap();
    }
    let mut apply_step =
        |attempt_id, step| harness.apply(Command::ContinueReconciliation { attempt_id, step });
    assert_eq!(get_error_kind(apply_step(1, ReconciliationStep::Finish)), ErrorKind::Conflict);
    let holds = ReconciliationStep::RestoreHolds { tree, contents: vec![(FILE.id, content)] };
    for step in [holds.clone(), holds, ReconciliationStep::Finish] {
        apply_step(2, step).unwrap();
    }
    harness.apply(deletion).unwrap();
    harness.expire_history();
    harness.resolve_range(FILE, content.version, RANGE).unwrap();
    harness.apply(Command::EndTrees { trees: 7..=7 }).unwrap();
    harness.expire_history();
    assert_eq!(harness.state.get_status().live_piece_count, 0);
}

#[test]
fn a_recovery_at_level_4_is_reconciled_at_level_5() {
    for is_recovered in [false, true] {
        let mut harness = Harness::at_first_feature_level(Default::default());
        harness.apply(Command::RaiseFeatureLevel { level: 4 }).unwrap();
        let request = TrashHistory {
            file: FILE,
            revision: 1,
            keeps_untagged: true,
            is_replaced: false,
            is_held: false,
        };
        harness.apply(Command::TrashFile(request)).unwrap();
        if is_recovered {
            harness.apply(Command::BeginEpoch(CounterSkip { unix_ms: 0, random: 7 })).unwrap();
        }
        assert!(harness.state.is_reconciled());
        assert_eq!(harness.state.get_file_status(FILE.id).is_ok(), is_recovered);
        harness.raise_feature_level();
        assert_eq!(harness.state.is_reconciled(), !is_recovered);
    }
}
