//! Advisory locks. They affect only other lock requests, never reads or commits.
//!
//! A lock belongs to an owner within a lease, and survives a failover. When the lease ends, the lock
//! *expires*: it excludes nobody, but its owner can reclaim it under a new lease. The first
//! conflicting request of another owner *revokes* all expired locks of that owner on the file.
//! An owner that commits only while the lease of its locks is active therefore cannot write after
//! another owner has had one of them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{LeaseHandle, RequestHeader};
use crate::{ByteRange, FileKey, GroupId, LeaseId, Request, Role, Version, define_methods};

define_methods! {
    321, Reader: FindLockConflict => Option<Lock>;
    322, Reader: ReclaimLocks => Option<()>;
    323, Reader: ProbeSharedFlock => Option<Version>;
    324, Reader: InheritLocks => ();
}

impl Request for SetLock {
    const METHOD: u16 = 320;
    const NAME: &'static str = "SetLock";
    const ROLE: Role = Role::Reader;
    type Response = bool;

    /// As in POSIX, whoever may read a file may take a shared lock on it.
    fn get_required_role(&self) -> Role {
        match self.lock.mode {
            LockMode::Shared | LockMode::Unlocked => Role::Reader,
            LockMode::Exclusive => Role::Writer,
        }
    }
}

/// How long an expired lock can be reclaimed.
pub const EXPIRED_LOCK_RETENTION: Duration = Duration::from_hours(24);

/// The most held locks, expired locks and waiting requests of one file.
pub const MAX_LOCKS_PER_FILE: usize = 65_536;

/// Mounts of format version 3 set it before they removed a locked file, and logs can still contain it.
/// The last one of a file outlives its lease.
pub const REMOVAL_MARKER: Lock = Lock {
    kind: LockKind::Fcntl,
    owner: u64::MAX,
    process_id: 0,
    range: ByteRange { start: 1 << 63, end: (1 << 63) + 1 },
    mode: LockMode::Shared,
    is_ofd_wait: false,
};

/// Locks of different kinds never conflict, as on a local Linux file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockKind {
    Fcntl,
    Flock,
}

/// In order of strength.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockMode {
    Unlocked,
    Shared,
    Exclusive,
}

impl LockMode {
    pub fn excludes(self, other: Self) -> bool {
        use LockMode::{Exclusive, Shared};
        matches!((self, other), (Exclusive, Shared | Exclusive) | (Shared, Exclusive))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub kind: LockKind,
    /// Distinguishes the holders within one lease. The locks of one owner never conflict.
    pub owner: u64,
    /// Only reported to those who find the lock.
    pub process_id: u32,
    /// Not empty. It may extend beyond the largest file size.
    pub range: ByteRange,
    pub mode: LockMode,
    /// Whether an open file description waits. That is no thread, so other threads can release its
    /// locks meanwhile, and the wait is part of no deadlock.
    #[serde(default)]
    pub is_ofd_wait: bool,
}

impl Lock {
    /// Returns whether this held lock conflicts with the `request` of another owner.
    pub fn excludes(&self, request: &Self) -> bool {
        self.kind == request.kind
            && !self.range.intersect(request.range).is_empty()
            && self.mode.excludes(request.mode)
    }
}

/// Replaces what the owner holds in `lock.range`, and returns true.
///
/// If another owner holds a conflicting lock, it fails with `Conflict` unless `poll_timeout` is
/// given. It then waits, and returns false after `poll_timeout`. The client sends the same request
/// again to keep waiting, or without a `poll_timeout` to end the wait and learn its outcome.
/// Waiting requests are granted in order of arrival, as far as they conflict with no held lock.
/// An `Fcntl` request that completes a deadlock on its file fails with `Conflict`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetLock {
    pub header: RequestHeader,
    pub file: FileKey,
    pub lock: Lock,
    pub poll_timeout: Option<Duration>,
}

/// Moves the expired locks of `owner` to the lease of `header`. Returns `None` if that lease then
/// has no lock of `owner` on the file. Owners that reclaim must choose their numbers at random.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReclaimLocks {
    pub header: RequestHeader,
    pub file: FileKey,
    pub owner: u64,
}

/// Moves the held locks of `previous` to the lease of `header`, and ends `previous`. No waiting request
/// is granted one of them meanwhile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritLocks {
    pub header: RequestHeader,
    pub group: GroupId,
    pub previous: LeaseHandle,
}

/// Acts like a shared `flock` that is released at once, so it delays no other request. Returns the
/// latest version at that instant, or `None` if an exclusive `flock` is held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeSharedFlock {
    pub file: FileKey,
}

/// Returns a held lock that conflicts with `lock` of an owner in `lease`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLockConflict {
    pub file: FileKey,
    pub lease: LeaseId,
    pub lock: Lock,
}
