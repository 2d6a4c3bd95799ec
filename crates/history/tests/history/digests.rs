//! The digest with which replicas compare their states.

use std::collections::BTreeSet;

use piecelog_history::{Command, DIGEST_VERSION};
use piecelog_proto::log::locks::{Lock, LockKind, LockMode, SetLock};
use piecelog_proto::{ByteRange, Version};

use crate::harness::*;

/// Writes two ranges and tags a version.
fn compute_digest(second_offset: u64, tag_name: &str, tagged_version: u64) -> u64 {
    let mut harness = Harness::default();
    harness.write_range(0, 100);
    harness.write_range(second_offset, 10);
    harness.add_tag(FILE, create_tag(tag_name), Version(tagged_version)).unwrap();
    harness.state.prepare_digest()()
}

#[test]
fn states_with_equal_versions_and_sizes_differ_by_their_runs_and_tags() {
    let states = [(20, "a", 1), (21, "a", 1), (20, "b", 1), (20, "a", 2)];
    let digests = states.map(|(offset, name, version)| compute_digest(offset, name, version));
    assert_eq!(BTreeSet::from(digests).len(), states.len());
}

/// The file and the leases of these states are equal in all else.
#[test]
fn states_differ_by_their_locks_pins_and_stored_results() {
    let lock_range = |harness: &mut Harness, end| {
        let (kind, range, mode) = (LockKind::Fcntl, ByteRange::new(0, end), LockMode::Exclusive);
        let lock = Lock { kind, owner: 1, process_id: 1, range, mode, is_ofd_wait: false };
        let header = harness.create_header();
        let request = SetLock { header, file: FILE, lock, poll_timeout: None };
        harness.apply(Command::SetLock(request)).unwrap();
    };
    let requests: [&dyn Fn(&mut Harness); 6] = [
        &|_| {},
        &|harness| lock_range(harness, 1),
        &|harness| lock_range(harness, 2),
        &|harness| _ = harness.acquire_pin(FILE, Version(0)).unwrap(),
        &|harness| _ = harness.acquire_pin(FILE, Version(1)).unwrap(),
        &|harness| _ = harness.acquire_pin(FILE, Version(2)).unwrap_err(),
    ];
    let digests = requests.map(|send_request| {
        let mut harness = Harness::default();
        harness.write_range(0, 100);
        send_request(&mut harness);
        harness.state.prepare_digest()()
    });
    assert_eq!(BTreeSet::from(digests).len(), requests.len());
}

/// During a rolling upgrade, replicas with another digest of the same version count as diverged.
#[test]
fn the_digest_changes_only_with_its_version() {
    assert_eq!((DIGEST_VERSION, compute_digest(20, "a", 1)), (2, 17746607221999146996));
}

#[test]
fn a_digest_ignores_the_commands_after_its_preparation() {
    let mut harness = Harness::default();
    let (expected, compute_digest) =
        (harness.state.prepare_digest()(), harness.state.prepare_digest());
    harness.write_range(0, 100);
    assert_eq!(compute_digest(), expected);
    assert_ne!(harness.state.prepare_digest()(), expected);
}
