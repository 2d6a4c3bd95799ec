//! Advisory locks, compared with a model that stores the mode of each byte for each owner.

use std::collections::BTreeMap;
use std::time::Duration;

use piecelog_history::{Command, Output};
use piecelog_proto::log::locks::{FindLockConflict, Lock, LockKind, LockMode, SetLock};
use piecelog_proto::{ByteRange, ErrorKind, LeaseId};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::harness::*;

#[derive(Default)]
struct Model {
    /// By offset, whether the kind is flock, lease and owner.
    modes: BTreeMap<(u64, bool, LeaseId, u64), LockMode>,
    waiting: Vec<SetLock>,
}

impl Model {
    fn has_conflict(&self, SetLock { header, lock, .. }: &SetLock) -> bool {
        self.modes.iter().any(|(&(offset, is_flock, lease, owner), &mode)| {
            let modes = [mode, lock.mode];
            (lock.range.start..lock.range.end).contains(&offset)
                && is_flock == (lock.kind == LockKind::Flock)
                && (lease, owner) != (header.lease.id, lock.owner)
                && modes.contains(&LockMode::Exclusive)
                && !modes.contains(&LockMode::Unlocked)
        })
    }

    fn grant_lock(&mut self, SetLock { header, lock, .. }: &SetLock) {
        for offset in lock.range.start..lock.range.end {
            let key = (offset, lock.kind == LockKind::Flock, header.lease.id, lock.owner);
            self.modes.insert(key, lock.mode);
        }
    }

    fn check_request(&mut self, harness: &mut Harness, request: SetLock) {
        let query = FindLockConflict { file: FILE, lease: harness.lease, lock: request.lock };
        let conflict = harness.state.find_lock_conflict(&query).unwrap();
        assert_eq!(conflict.is_some(), self.has_conflict(&request));
        let response = harness.apply(Command::SetLock(request.clone()));
        if conflict.is_none() {
            assert_eq!(response, Ok(Output::Done));
            self.grant_lock(&request);
        } else if request.poll_timeout.is_some() {
            self.waiting.push(request);
        } else {
            assert_eq!(get_error_kind(response), ErrorKind::Conflict);
        }
    }

    fn check_waiting(&mut self, harness: &Harness) {
        let get_response = |SetLock { header, .. }: &SetLock| {
            harness.state.find_response(header.lease.id, header.sequence).unwrap()
        };
        while let Some(index) = self.waiting.iter().position(|request| !self.has_conflict(request))
        {
            let request = self.waiting.remove(index);
            assert_eq!(get_response(&request), Ok(Output::Done));
            self.grant_lock(&request);
        }
        assert!(self.waiting.iter().all(|request| get_response(request) == Ok(Output::Pending)));
    }
}

fn generate_request(harness: &mut Harness, rng: &mut SmallRng) -> SetLock {
    let start = rng.random_range(0..12);
    let lock = Lock {
        kind: if rng.random_bool(0.9) { LockKind::Fcntl } else { LockKind::Flock },
        owner: rng.random_range(0..2),
        process_id: 0,
        range: ByteRange::new(start, start + rng.random_range(1..8)),
        mode: *[LockMode::Unlocked, LockMode::Shared, LockMode::Exclusive].choose(rng).unwrap(),
        is_ofd_wait: false,
    };
    let poll_timeout = rng.random_bool(0.3).then_some(Duration::ZERO);
    SetLock { header: harness.create_header(), file: FILE, lock, poll_timeout }
}

#[test]
fn locks_and_waits_match_the_model() {
    let (mut harness, mut model) = (Harness::default(), Model::default());
    let mut rng = SmallRng::seed_from_u64(1);
    let mut leases = [(); 3].map(|()| harness.open_lease());
    for _ in 0..30_000 {
        let lease = &mut leases[rng.random_range(0..3)];
        harness.lease = *lease;
        match rng.random_range(0..16) {
            0 | 1 => {
                harness.end_lease(*lease);
                model.modes.retain(|key, _| key.2 != *lease);
                model.waiting.retain(|request| request.header.lease.id != *lease);
                *lease = harness.open_lease();
            }
            2 if !model.waiting.is_empty() => {
                let header = model.waiting.remove(0).header;
                harness.settle_sequence((header.lease.id, header.sequence));
            }
            3 if !model.waiting.is_empty() => {
                let request = SetLock { poll_timeout: None, ..model.waiting.remove(0) };
                let response = harness.apply(Command::SetLock(request));
                assert_eq!(get_error_kind(response), ErrorKind::Conflict);
            }
            _ => {
                let request = generate_request(&mut harness, &mut rng);
                model.check_request(&mut harness, request);
            }
        }
        model.check_waiting(&harness);
    }
}

#[test]
fn deleting_the_file_ends_a_wait() {
    let mut harness = Harness::default();
    let holder = generate_request(&mut harness, &mut SmallRng::seed_from_u64(1));
    let [holder, waiter] = [0, 1].map(|owner| {
        let lock = Lock { owner, mode: LockMode::Exclusive, ..holder.lock };
        let (header, poll_timeout) = (harness.create_header(), Some(Duration::ZERO));
        Command::SetLock(SetLock { header, file: FILE, lock, poll_timeout })
    });
    assert_eq!(harness.apply(holder), Ok(Output::Done));
    assert_eq!(harness.apply(waiter.clone()), Ok(Output::Pending));
    harness.delete_file(FILE.id);
    assert_eq!(get_error_kind(harness.apply(waiter)), ErrorKind::NotFound);
}

#[test]
fn one_unlock_grants_hundreds_of_waits_like_the_model() {
    for seed in 0..20 {
        let (mut harness, mut model) = (Harness::default(), Model::default());
        let mut rng = SmallRng::seed_from_u64(seed);
        let (first_lease, mut holder) = (harness.lease, generate_request(&mut harness, &mut rng));
        (holder.lock.range, holder.lock.mode) = (ByteRange::new(0, 200), LockMode::Exclusive);
        model.check_request(&mut harness, holder);
        harness.open_lease();
        for _ in 0..200 {
            let mut waiter = generate_request(&mut harness, &mut rng);
            let start = rng.random_range(0..190);
            waiter.lock.range = ByteRange::new(start, start + waiter.lock.range.len().min(3));
            waiter.lock.owner = rng.random_range(0..2 + seed * seed);
            waiter.poll_timeout = Some(Duration::ZERO);
            model.check_request(&mut harness, waiter);
        }
        harness.end_lease(first_lease);
        model.modes.retain(|key, _| key.2 != first_lease);
        model.check_waiting(&harness);
    }
}
