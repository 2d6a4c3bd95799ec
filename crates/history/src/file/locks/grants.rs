//! Grants waiting requests. One unlock may grant thousands, so each must not scan all held locks.

use piecelog_proto::log::locks::{Lock, LockMode};
use piecelog_proto::{ByteRange, LeaseId};
use rangemap::RangeMap;
use rustc_hash::FxHashSet;
use triomphe::Arc;

use super::{GRANTED, LockTable, has_same_owner, is_conflict};
use crate::leases::LeaseTable;

/// Building a [`LockIndex`] costs about this many scans of the held locks.
const MAX_SCAN_COUNT: usize = 64;

#[derive(Default)]
struct LockIndex {
    /// For each kind of lock, one of the holders of each locked byte.
    holders: [RangeMap<u64, (LeaseId, Lock)>; 2],
    owners: FxHashSet<(LeaseId, u64)>,
}

impl LockIndex {
    fn new(held: &[(LeaseId, Lock)]) -> Self {
        let mut index = Self::default();
        held.iter().for_each(|&(lease, lock)| _ = index.insert_lock(lease, lock));
        index
    }

    /// Returns whether `lock` is the first of its owner.
    fn insert_lock(&mut self, lease: LeaseId, lock: Lock) -> bool {
        self.holders[lock.kind as usize].insert(lock.range.start..lock.range.end, (lease, lock));
        self.owners.insert((lease, lock.owner))
    }

    /// Returns `None` if a lock of the same owner may hide a conflicting shared one.
    fn has_conflict(&self, lease: LeaseId, lock: &Lock) -> Option<bool> {
        let range = lock.range.start..lock.range.end;
        let holders = &self.holders[lock.kind as usize];
        if holders.overlapping(&range).any(|(_, held)| is_conflict(held, lease, lock)) {
            return Some(true);
        }
        (lock.mode == LockMode::Shared || !holders.overlaps(&range)).then_some(false)
    }
}

impl LockTable {
    /// Grants the requests that have lost their conflicts through changes within `changed`.
    pub(super) fn grant_waiting(&mut self, mut changed: ByteRange, leases: &mut LeaseTable) {
        while !self.waiting.is_empty()
            && let Some(downgraded) = self.grant_until_downgrade(changed, leases)
        {
            changed = changed.span(downgraded);
        }
    }

    /// Stops at a shared lock that replaces an exclusive one of its owner, and returns its range,
    /// because an earlier request may then be next.
    fn grant_until_downgrade(
        &mut self,
        changed: ByteRange,
        leases: &mut LeaseTable,
    ) -> Option<ByteRange> {
        let (mut index, mut scan_count, mut downgraded) = (None, 0, None);
        let mut waiting = std::mem::take(&mut self.waiting);
        Arc::make_mut(&mut waiting).retain(|&(key @ (lease, _), lock)| {
            if downgraded.is_some() || lock.range.intersect(changed).is_empty() {
                return true;
            }
            scan_count += 1;
            let index = (scan_count > MAX_SCAN_COUNT)
                .then(|| index.get_or_insert_with(|| LockIndex::new(&self.held)));
            let has_conflict = index.as_ref().and_then(|index| index.has_conflict(lease, &lock));
            if has_conflict.unwrap_or_else(|| self.find_conflict(lease, &lock).is_some()) {
                return true;
            }
            if index.is_some_and(|index| index.insert_lock(lease, lock)) {
                Arc::make_mut(&mut self.held).push((lease, lock));
            } else {
                downgraded = self.is_downgrade(lease, &lock).then_some(lock.range);
                self.replace_range(lease, lock);
            }
            leases.replace_result(key, &GRANTED);
            false
        });
        self.waiting = waiting;
        downgraded
    }

    fn is_downgrade(&self, lease: LeaseId, lock: &Lock) -> bool {
        self.held.iter().any(|held| {
            (held.1.mode, lock.mode) == (LockMode::Exclusive, LockMode::Shared)
                && has_same_owner(held, lease, lock)
                && !held.1.range.intersect(lock.range).is_empty()
        })
    }
}
