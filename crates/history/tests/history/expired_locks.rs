//! Expired locks, compared with a model that stores the mode of each byte for each owner.

use std::collections::BTreeMap;
use std::time::Duration;

use piecelog_history::{Command, Output};
use piecelog_proto::log::locks::{
    EXPIRED_LOCK_RETENTION, Lock, LockKind, LockMode, ProbeSharedFlock, ReclaimLocks, SetLock,
};
use piecelog_proto::{ByteRange, LeaseId, Version};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::harness::*;

fn build_lock(owner: u64, start: u64, end: u64, mode: LockMode) -> Lock {
    let range = ByteRange::new(start, end);
    Lock { kind: LockKind::Flock, owner, process_id: 0, range, mode, is_ofd_wait: false }
}

fn set_lock(harness: &mut Harness, lock: Lock, poll_timeout: Option<Duration>) -> Response {
    let header = harness.create_header();
    harness.apply(Command::SetLock(SetLock { header, file: FILE, lock, poll_timeout }))
}

/// Reclaims under a new lease.
fn reclaim_locks(harness: &mut Harness, owner: u64) -> bool {
    harness.open_lease();
    let header = harness.create_header();
    let response = harness.apply(Command::ReclaimLocks(ReclaimLocks { header, file: FILE, owner }));
    response.unwrap() == Output::Done
}

fn create_expired_lock(harness: &mut Harness) {
    assert_eq!(
        set_lock(harness, build_lock(1, 0, 10, LockMode::Exclusive), None),
        Ok(Output::Done)
    );
    harness.end_lease(harness.lease);
}

#[derive(Default)]
struct Owner {
    /// `None` after the lease has ended.
    lease: Option<LeaseId>,
    modes: BTreeMap<u64, LockMode>,
}

impl Owner {
    fn excludes(&self, lock: &Lock) -> bool {
        self.modes.range(lock.range.start..lock.range.end).any(|(_, mode)| mode.excludes(lock.mode))
    }
}

#[test]
fn an_owner_reclaims_all_locks_unless_another_has_been_granted_one() {
    let (mut harness, mut rng) = (Harness::default(), SmallRng::seed_from_u64(1));
    let mut owners: [Owner; 4] = Default::default();
    let mut reclaim_counts = [0; 2];
    for _ in 0..20_000 {
        let index = rng.random_range(0..owners.len());
        let Some(lease) = owners[index].lease else {
            let is_reclaimed = reclaim_locks(&mut harness, index as u64);
            assert_eq!(is_reclaimed, !owners[index].modes.is_empty());
            reclaim_counts[usize::from(is_reclaimed)] += 1;
            owners[index].lease = Some(harness.lease);
            continue;
        };
        harness.lease = lease;
        if rng.random_bool(0.3) {
            harness.end_lease(lease);
            owners[index].lease = None;
            continue;
        }
        let modes = [LockMode::Unlocked, LockMode::Shared, LockMode::Exclusive];
        let start = rng.random_range(0..20);
        let end = start + rng.random_range(1..4);
        let lock = build_lock(index as u64, start, end, *modes.choose(&mut rng).unwrap());
        let mut owner = std::mem::take(&mut owners[index]);
        let is_granted = !owners.iter().any(|other| other.lease.is_some() && other.excludes(&lock));
        assert_eq!(set_lock(&mut harness, lock, None).is_ok(), is_granted);
        if is_granted {
            owners
                .iter_mut()
                .filter(|other| other.excludes(&lock))
                .for_each(|other| other.modes.clear());
            owner.modes.extend((start..end).map(|offset| (offset, lock.mode)));
            owner.modes.retain(|_, mode| *mode != LockMode::Unlocked);
        }
        owners[index] = owner;
    }
    assert!(reclaim_counts.iter().all(|&count| count > 100), "{reclaim_counts:?}");
}

#[test]
fn a_waiting_request_revokes_a_lock_when_its_lease_ends() {
    for (start, is_reclaimed) in [(5, false), (10, true)] {
        let mut harness = Harness::default();
        let first_lease = harness.lease;
        set_lock(&mut harness, build_lock(1, 0, 10, LockMode::Exclusive), None).unwrap();
        harness.open_lease();
        set_lock(&mut harness, build_lock(2, 10, 20, LockMode::Exclusive), None).unwrap();
        let request = build_lock(3, start, 20, LockMode::Shared);
        assert_eq!(set_lock(&mut harness, request, Some(Duration::ZERO)), Ok(Output::Pending));
        harness.end_lease(first_lease);
        assert_eq!(reclaim_locks(&mut harness, 1), is_reclaimed);
    }
}

#[test]
fn a_probe_fails_for_a_held_lock_and_revokes_an_expired_one() {
    let mut harness = Harness::default();
    let probe = Command::ProbeSharedFlock(ProbeSharedFlock { file: FILE });
    create_expired_lock(&mut harness);
    assert!(reclaim_locks(&mut harness, 1));
    assert_eq!(harness.apply(probe.clone()), Ok(Output::Pending));
    harness.end_lease(harness.lease);
    assert_eq!(harness.apply(probe), Ok(Output::Tagged(Version(0))));
    assert!(!reclaim_locks(&mut harness, 1));
}

#[test]
fn an_expired_lock_ends_after_its_retention_or_at_a_recovery() {
    let retention_ms = EXPIRED_LOCK_RETENTION.as_millis() as u64;
    for (elapsed_ms, is_reclaimed) in [(retention_ms - 1, true), (retention_ms, false)] {
        let mut harness = Harness::default();
        create_expired_lock(&mut harness);
        harness.advance_clock_once(0);
        harness.advance_clock_once(elapsed_ms);
        assert_eq!(reclaim_locks(&mut harness, 1), is_reclaimed);
    }
    let mut harness = Harness::default();
    create_expired_lock(&mut harness);
    harness.apply(Command::RecoverFromMinority).unwrap();
    assert!(!reclaim_locks(&mut harness, 1));
}
