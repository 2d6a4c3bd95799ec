//! Advisory locks. They affect only other lock requests, never reads or commits.
//!
//! A lock belongs to an owner within a lease, survives a failover, and ends with the lease. A holder
//! that commits only under that lease therefore cannot write after it has lost its locks.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::RequestHeader;
use crate::{ByteRange, FileKey, LeaseId, Request, Role, define_methods};

define_methods! {
    321, Reader: FindLockConflict => Option<Lock>;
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

/// The most locks and waiting requests of one file.
pub const MAX_LOCKS_PER_FILE: usize = 65_536;

/// Marks in [`Lock::process_id`] a wait of an open file description. That is no thread, so other threads
/// can release its locks meanwhile, and the wait is part of no deadlock.
pub const OFD_WAIT_FLAG: u32 = 1 << 31;

/// Tells later holders that a holder of a lock may have removed the file. From feature level 3, the
/// last one of a file outlives its lease.
pub const REMOVAL_MARKER: Lock = Lock {
    kind: LockKind::Fcntl,
    owner: u64::MAX,
    process_id: 0,
    range: ByteRange { start: 1 << 63, end: (1 << 63) + 1 },
    mode: LockMode::Shared,
};

/// Locks of different kinds never conflict, as on a local Linux file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockKind {
    Fcntl,
    Flock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockMode {
    Unlocked,
    Shared,
    Exclusive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub kind: LockKind,
    /// Distinguishes the holders within one lease. The locks of one owner never conflict.
    pub owner: u64,
    /// Only reported to those who find the lock, apart from [`OFD_WAIT_FLAG`].
    pub process_id: u32,
    /// Not empty. It may extend beyond the largest file size.
    pub range: ByteRange,
    pub mode: LockMode,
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

/// Returns a held lock that conflicts with `lock` of an owner in `lease`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLockConflict {
    pub file: FileKey,
    pub lease: LeaseId,
    pub lock: Lock,
}
