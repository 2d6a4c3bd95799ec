//! The digest with which replicas compare their states.

use std::collections::BTreeSet;

use piecelog_history::DIGEST_VERSION;
use piecelog_proto::Version;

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

/// During a rolling upgrade, replicas with another digest of the same version count as diverged.
#[test]
fn the_digest_changes_only_with_its_version() {
    assert_eq!((DIGEST_VERSION, compute_digest(20, "a", 1)), (1, 11292854697616697917));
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
