//! Keeps the locks of ended leases until their owners reclaim them or other owners request them.
//!
//! An owner loses its expired locks on a file together, so a reclaim restores all of them or none.

use piecelog_proto::log::locks::{Lock, LockKind, LockMode, REMOVAL_MARKER};
use piecelog_proto::{ByteRange, FileId, LeaseId};
use rangemap::RangeSet;
use rustc_hash::FxHashSet;
use triomphe::Arc;

use super::LockTable;
use crate::leases::LeaseTable;

impl LockTable {
    /// Moves the expired locks of `owner` to `lease`. Returns whether `lease` then has one of its locks.
    pub fn reclaim_locks(
        &mut self,
        file: FileId,
        (lease, owner): (LeaseId, u64),
        leases: &mut LeaseTable,
    ) -> bool {
        let is_held =
            |table: &Self| table.held.iter().any(|held| (held.0, held.1.owner) == (lease, owner));
        // Several clients may have used one number. Their shared locks would overlap.
        let first =
            self.expired.iter().find(|(_, lock)| lock.owner == owner).map(|expired| expired.0);
        if let Some(previous) = first.filter(|_| !is_held(self)) {
            let reclaimed = Arc::make_mut(&mut self.expired)
                .extract_if(.., |expired| (expired.0, expired.1.owner) == (previous, owner));
            Arc::make_mut(&mut self.held).extend(reclaimed.map(|(_, lock)| (lease, lock)));
            self.update_locked_files(lease, file, leases);
        }
        is_held(self)
    }

    /// Moves the held locks of `previous` to `lease`, except those of an owner that `lease` has too.
    pub fn move_locks(
        &mut self,
        file: FileId,
        previous: LeaseId,
        lease: LeaseId,
        leases: &mut LeaseTable,
    ) {
        let held = self.held.iter().filter(|held| held.0 == lease).map(|held| held.1.owner);
        let waiting = self.waiting.iter().filter(|wait| wait.0.0 == lease).map(|wait| wait.1.owner);
        let owners = FxHashSet::from_iter(held.chain(waiting).chain([REMOVAL_MARKER.owner]));
        for (holder, lock) in Arc::make_mut(&mut self.held) {
            if *holder == previous && !owners.contains(&lock.owner) {
                *holder = lease;
            }
        }
        self.update_locked_files(lease, file, leases);
    }

    /// Returns whether a shared `flock` would be granted, and then revokes what that would revoke.
    pub fn probe_shared_flock(&mut self) -> bool {
        let range = ByteRange::new(0, u64::MAX);
        let lock = Lock { kind: LockKind::Flock, mode: LockMode::Shared, range, ..REMOVAL_MARKER };
        let is_available = !self.held.iter().any(|(_, held)| held.excludes(&lock));
        if is_available {
            self.revoke_conflicts(&lock);
        }
        is_available
    }

    pub fn discard_expired_locks(&mut self, is_discarded: impl Fn(LeaseId) -> bool) {
        if !self.expired.is_empty() {
            Arc::make_mut(&mut self.expired).retain(|&(lease, _)| !is_discarded(lease));
        }
    }

    /// Keeps the `locks` of the owners for which no request waits. Returns whether there are any.
    pub(super) fn add_expired_locks(&mut self, mut locks: Vec<(LeaseId, Lock)>) -> bool {
        // By kind and mode, the bytes in which a lock excludes a waiting request.
        let mut requested: [[RangeSet<u64>; 3]; 2] = Default::default();
        for (_, request) in self.waiting.iter() {
            for mode in [LockMode::Shared, LockMode::Exclusive] {
                if mode.excludes(request.mode) {
                    let range = request.range.start..request.range.end;
                    requested[request.kind as usize][mode as usize].insert(range);
                }
            }
        }
        remove_owners(&mut locks, |lock| {
            let range = lock.range.start..lock.range.end;
            *lock == REMOVAL_MARKER
                || requested[lock.kind as usize][lock.mode as usize].overlaps(&range)
        });
        Arc::make_mut(&mut self.expired).extend(&locks);
        !locks.is_empty()
    }

    /// Must accompany each `request` that is granted or begins to wait.
    pub(super) fn revoke_conflicts(&mut self, request: &Lock) {
        if self.expired.iter().any(|(_, lock)| lock.excludes(request)) {
            remove_owners(Arc::make_mut(&mut self.expired), |lock| lock.excludes(request));
        }
    }
}

/// Removes all `locks` of each owner that has one that satisfies `is_revoked`.
fn remove_owners(locks: &mut Vec<(LeaseId, Lock)>, is_revoked: impl Fn(&Lock) -> bool) {
    let revoked = locks.iter().filter(|(_, lock)| is_revoked(lock));
    let owners = FxHashSet::from_iter(revoked.map(|(lease, lock)| (*lease, lock.owner)));
    locks.retain(|(lease, lock)| !owners.contains(&(*lease, lock.owner)));
}
