//! The advisory locks of one file, with the semantics of POSIX record locks.
//!
//! Invariants: no two held locks conflict; the locks of one owner are disjoint, and merged where
//! they are adjacent and have the same mode; every waiting request conflicts with a held lock; no
//! expired lock conflicts with a held lock or a waiting request.

mod expiry;
mod grants;

use piecelog_proto::log::locks::{
    Lock, LockKind, LockMode, MAX_LOCKS_PER_FILE, REMOVAL_MARKER, SetLock,
};
use piecelog_proto::{ByteRange, Error, FileId, LeaseId, Result, Sequence, format_error};
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use crate::Output;
use crate::context::Context;
use crate::leases::{LeaseTable, Resource, StoredResult};
use crate::pieces::SequenceKey;

const MAX_CYCLE_LENGTH: usize = 16;
const GRANTED: StoredResult = StoredResult::Succeeded(Output::Done);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LockTable {
    held: Arc<Vec<(LeaseId, Lock)>>,
    /// In order of arrival.
    waiting: Arc<Vec<(SequenceKey, Lock)>>,
    /// The locks of ended leases that no other owner has requested.
    #[serde(default)]
    expired: Arc<Vec<(LeaseId, Lock)>>,
}

impl LockTable {
    /// Returns the number of held locks, expired locks and waiting requests.
    pub fn count_locks(&self) -> usize {
        self.held.len() + self.expired.len() + self.waiting.len()
    }

    /// Iterates over the state and the lease of each lock, and the sequence of each that waits.
    pub fn iter_locks(&self) -> impl Iterator<Item = (&str, LeaseId, Option<Sequence>, Lock)> {
        let held = self.held.iter().map(|&(lease, lock)| ("held lock", lease, None, lock));
        let expired = self.expired.iter().map(|&(lease, lock)| ("expired lock", lease, None, lock));
        let waiting = (self.waiting.iter())
            .map(|&((lease, sequence), lock)| ("awaited lock", lease, Some(sequence), lock));
        held.chain(expired).chain(waiting)
    }

    pub fn find_conflict(&self, lease: LeaseId, lock: &Lock) -> Option<Lock> {
        self.held.iter().find(|held| is_conflict(held, lease, lock)).map(|&(_, held)| held)
    }

    /// Returns whether the waiting `fcntl` request `key` is the last of a cycle of waits. Like Linux,
    /// it follows only the first conflict of each request.
    pub fn is_deadlocked(&self, key: SequenceKey) -> bool {
        let Some(index) = self.waiting.iter().position(|wait| wait.0 == key) else { return false };
        let lock = &self.waiting[index].1;
        let find_holder = |((lease, _), lock): &(SequenceKey, Lock)| {
            let holder = self.held.iter().find(|held| is_conflict(held, *lease, lock));
            holder.filter(|_| !lock.is_ofd_wait)
        };
        let holders = std::iter::successors(find_holder(&self.waiting[index]), |held| {
            let mut earlier_waits = self.waiting[..index].iter();
            find_holder(
                earlier_waits.find(|((lease, _), lock)| has_same_owner(held, *lease, lock))?,
            )
        });
        lock.kind == LockKind::Fcntl
            && holders.take(MAX_CYCLE_LENGTH).any(|held| has_same_owner(held, key.0, lock))
    }

    pub fn set_lock(&mut self, request: &SetLock, leases: &mut LeaseTable) -> Result<StoredResult> {
        let (lease, lock) = (request.header.lease.id, request.lock);
        if self.count_locks() >= MAX_LOCKS_PER_FILE {
            self.discard_expired_locks(|_| true);
        }
        self.validate_lock(lease, &lock)?;
        let result = if self.find_conflict(lease, &lock).is_none() {
            self.replace_range(lease, lock);
            self.grant_waiting(lock.range, leases);
            GRANTED
        } else if request.poll_timeout.is_some() {
            Arc::make_mut(&mut self.waiting).push(((lease, request.header.sequence), lock));
            StoredResult::Holding(Resource::LockWait { file: request.file.id })
        } else {
            return Err(describe_lock_conflict(&lock));
        };
        self.revoke_conflicts(&lock);
        self.update_locked_files(lease, request.file.id, leases);
        Ok(result)
    }

    fn update_locked_files(&self, lease: LeaseId, file: FileId, leases: &mut LeaseTable) {
        let owner = leases.get_mut(lease).expect("the lease of a running request exists");
        if self.has_lease(lease) {
            owner.locked_files.insert(file);
        } else {
            owner.locked_files.remove(&file);
        }
    }

    fn validate_lock(&self, lease: LeaseId, lock: &Lock) -> Result<()> {
        let ByteRange { start, end } = lock.range;
        if lock.range.is_empty() {
            return Err(format_error!(InvalidArgument, "lock range {start}..{end} is empty"));
        }
        let is_split = |held: &(LeaseId, Lock)| {
            has_same_owner(held, lease, lock)
                && held.1.range.start < start
                && end < held.1.range.end
        };
        if self.count_locks() >= MAX_LOCKS_PER_FILE
            && (lock.mode != LockMode::Unlocked || self.held.iter().any(is_split))
        {
            return Err(format_error!(NoSpace, "the file has reached {MAX_LOCKS_PER_FILE} locks"));
        }
        Ok(())
    }

    fn has_lease(&self, lease: LeaseId) -> bool {
        self.held.iter().any(|held| held.0 == lease)
            || self.waiting.iter().any(|&((waiting_lease, _), _)| waiting_lease == lease)
    }

    /// Removes the requests of `lease` whose results are no longer pending.
    pub fn remove_ended_waits(&mut self, lease: LeaseId, leases: &LeaseTable) {
        let find_response = |sequence| leases.get(lease)?.find_response(sequence)?.ok();
        Arc::make_mut(&mut self.waiting).retain(|&((waiting_lease, sequence), _)| {
            waiting_lease != lease || find_response(sequence) == Some(Output::Pending)
        });
    }

    pub fn fail_waits(&mut self, failure: &StoredResult, leases: &mut LeaseTable) {
        std::mem::take(&mut self.waiting)
            .iter()
            .for_each(|&(key, _)| leases.replace_result(key, failure));
    }

    /// Ends the held locks of `lease`. Returns whether any of them remains as an expired lock.
    pub fn release_lease(&mut self, lease: LeaseId, context: &mut Context) -> bool {
        let keeps_marker = context.has_feature_level(3)
            && !self.held.iter().any(|held| held.0 != lease && held.1 == REMOVAL_MARKER);
        let released = Arc::make_mut(&mut self.held)
            .extract_if(.., |held| held.0 == lease && !(keeps_marker && held.1 == REMOVAL_MARKER));
        let released = Vec::from_iter(released);
        let bounds = released.iter().map(|(_, lock)| lock.range).reduce(ByteRange::span);
        let has_expired_locks = context.has_feature_level(4) && self.add_expired_locks(released);
        if let Some(bounds) = bounds {
            self.grant_waiting(bounds, &mut context.leases);
        }
        has_expired_locks
    }

    fn replace_range(&mut self, lease: LeaseId, lock: Lock) {
        let ByteRange { start, end } = lock.range;
        let is_affected = |held: &mut (LeaseId, Lock)| {
            has_same_owner(held, lease, &lock)
                && held.1.range.start <= end
                && start <= held.1.range.end
        };
        let held = Arc::make_mut(&mut self.held);
        let mut merged = lock;
        for (_, old) in held.extract_if(.., is_affected).collect::<Vec<_>>() {
            if old.mode == lock.mode {
                merged.range = merged.range.span(old.range);
                continue;
            }
            let remainders =
                [ByteRange { end: start, ..old.range }, ByteRange { start: end, ..old.range }];
            let remainders = remainders.into_iter().filter(|range| !range.is_empty());
            held.extend(remainders.map(|range| (lease, Lock { range, ..old })));
        }
        held.extend((lock.mode != LockMode::Unlocked).then_some((lease, merged)));
    }
}

fn is_conflict((held_lease, held): &(LeaseId, Lock), lease: LeaseId, lock: &Lock) -> bool {
    (*held_lease, held.owner) != (lease, lock.owner) && held.excludes(lock)
}

fn has_same_owner(&(held_lease, held): &(LeaseId, Lock), lease: LeaseId, lock: &Lock) -> bool {
    (held_lease, held.owner, held.kind) == (lease, lock.owner, lock.kind)
}

pub(crate) fn describe_lock_conflict(lock: &Lock) -> Error {
    let ByteRange { start, end } = lock.range;
    format_error!(Conflict, "another owner holds a conflicting lock in bytes {start}..{end}")
}
