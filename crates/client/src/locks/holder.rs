//! The locks of one owner on one file, across leases and failed requests.
//!
//! Invariant: until they are revoked, the log group holds or keeps at least the locks in
//! [`State::ranges`]. It has more only in [`State::unreleased`] and in the ranges of running requests.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use piecelog_proto::log::LeaseHandle;
use piecelog_proto::log::locks::{Lock, LockKind, LockMode, ReclaimLocks};
use piecelog_proto::{ByteRange, ErrorKind, GroupId, LeaseId, Result, format_error};
use piecelog_runtime::sync::Mutex;
use rangemap::{RangeMap, RangeSet};

use super::inheritance::HolderObserver;
use super::sent_changes::{ChangeEnd, SavedChange};
use crate::File;
use crate::lease::{Lease, LeaseError};

/// A request for a shared or exclusive lock.
#[derive(Clone, Copy, Debug)]
pub struct RangeRequest {
    pub range: ByteRange,
    pub mode: LockMode,
    /// Reported to those who find the lock.
    pub process_id: u32,
    /// Whether other threads can release the owner's locks during the wait, which is then part of
    /// no deadlock.
    pub is_ofd_wait: bool,
}

/// An owner of locks of one kind on one file. Clones are the same owner.
///
/// If its lease ends, it reclaims the locks at their next use. If another owner has requested one of
/// them meanwhile, all are *revoked*: each use fails with `Fenced` until they have been released.
#[derive(Clone)]
pub struct LockHolder(pub(super) Arc<Holder>);

pub(super) struct Holder {
    pub(super) file: File,
    pub(super) kind: LockKind,
    pub(super) owner: u64,
    pub(super) observer: Option<HolderObserver>,
    pub(super) state: Mutex<State>,
    reclaim_lock: tokio::sync::Mutex<()>,
    pub(super) release_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
pub(super) struct State {
    /// The ranges that the owner has been granted, and has not released.
    pub(super) ranges: RangeMap<u64, LockMode>,
    /// The ranges in which the log group may hold more than `ranges`.
    pub(super) unreleased: RangeSet<u64>,
    /// The lease under which the log group has the locks.
    lease: Option<Arc<Lease>>,
    /// Each lease under which the log group may have locks or requests of the owner.
    pub(super) used_leases: Vec<LeaseHandle>,
    pub(super) is_revoked: bool,
    pub(super) process_id: u32,
    pub(super) sent_changes: Vec<(ChangeEnd, SavedChange)>,
    /// The running requests whose results are still valid. A request that is absent must be repeated.
    requests: Vec<(u64, Range<u64>)>,
    last_request_number: u64,
}

impl State {
    pub(super) fn begin_request(&mut self, range: Range<u64>) -> u64 {
        self.last_request_number += 1;
        self.requests.push((self.last_request_number, range));
        self.last_request_number
    }

    /// Returns whether the result of the request `number` is valid.
    pub(super) fn end_request(&mut self, number: u64) -> bool {
        self.requests.extract_if(.., |request| request.0 == number).count() > 0
    }

    /// The log group may apply a release of `range` after any running request that overlaps it.
    pub(super) fn add_unreleased_range(&mut self, range: Range<u64>) {
        self.requests.retain(|(_, other)| other.end <= range.start || range.end <= other.start);
        self.unreleased.insert(range);
    }
}

/// Releases what an unsuccessful or dropped request may have acquired.
struct Acquisition<'a> {
    holder: &'a LockHolder,
    range: Range<u64>,
    may_have_effect: bool,
    request_number: u64,
}

impl Drop for Acquisition<'_> {
    fn drop(&mut self) {
        let mut state = self.holder.0.state.lock();
        state.end_request(self.request_number);
        if self.may_have_effect {
            state.add_unreleased_range(self.range.clone());
            drop(state);
            self.holder.spawn_releases();
        }
    }
}

impl LockHolder {
    pub fn new(file: &File, kind: LockKind) -> Self {
        Self::from_owner(file, kind, file.session.environment.generate_random(), None)
    }

    pub(super) fn from_owner(
        file: &File,
        kind: LockKind,
        owner: u64,
        observer: Option<HolderObserver>,
    ) -> Self {
        Self(Arc::new(Holder {
            file: file.require_locks(Default::default()),
            kind,
            owner,
            observer,
            state: Mutex::default(),
            reclaim_lock: Default::default(),
            release_lock: Default::default(),
        }))
    }

    /// Returns whether the owner has a lock in `range` that excludes another owner's lock of `mode`.
    pub fn excludes(&self, range: ByteRange, mode: LockMode) -> bool {
        let ranges = &self.0.state.lock().ranges;
        ranges.overlapping(range.start..range.end).any(|(_, held)| held.excludes(mode))
    }

    /// Returns the parts of `range` in which the owner has no lock.
    pub fn list_unlocked_ranges(&self, range: ByteRange) -> Vec<ByteRange> {
        let ranges = &self.0.state.lock().ranges;
        ranges
            .gaps(&(range.start..range.end))
            .map(|gap| ByteRange::new(gap.start, gap.end))
            .collect()
    }

    /// Returns whether the owner has no lock, no release in progress, and no other handle.
    pub fn is_unused(&self) -> bool {
        Arc::strong_count(&self.0) == 1 && self.0.state.lock().ranges.is_empty()
    }

    /// Replaces what the owner holds in `request.range`. While another owner's lock conflicts, it waits
    /// until `cancellation` resolves, and then returns false.
    ///
    /// Unless it returns true, the owner keeps exactly its earlier locks, also if the future is dropped.
    pub async fn acquire_range(
        &self,
        request: RangeRequest,
        cancellation: impl Future,
    ) -> Result<bool> {
        let range = request.range.start..request.range.end;
        if range.is_empty() || request.mode == LockMode::Unlocked {
            return Err(format_error!(InvalidArgument, "{request:?} requests no lock"));
        }
        let mut cancellation = pin!(futures::future::maybe_done(cancellation.map(drop)));
        let mut acquisition = Acquisition {
            holder: self,
            range: range.clone(),
            may_have_effect: false,
            request_number: 0,
        };
        // The outcome of a failed request is unknown, so none may weaken a lock.
        while let parts = self.list_weaker_parts(&range, request.mode)
            && !parts.is_empty()
        {
            self.send_releases(&range).await?;
            let lease = self.acquire_lease().await?;
            {
                let mut state = self.0.state.lock();
                if state.is_revoked {
                    return Err(self.describe_revocation());
                } else if state.unreleased.overlaps(&range) || lease.is_ended() {
                    continue;
                }
                acquisition.request_number = state.begin_request(range.clone());
                state.process_id = request.process_id;
            }
            for part in &parts {
                let is_ofd_wait = request.is_ofd_wait;
                let lock = Lock { is_ofd_wait, ..self.build_lock(part, request.mode) };
                let had_effect = std::mem::replace(&mut acquisition.may_have_effect, true);
                match self.0.file.send_lock(&lease, lock, cancellation.as_mut()).await {
                    Ok(true) => {}
                    Ok(false) => {
                        acquisition.may_have_effect = had_effect;
                        return Ok(false);
                    }
                    Err(LeaseError::Ended) => {
                        self.0.state.lock().end_request(acquisition.request_number);
                        break;
                    }
                    Err(LeaseError::Failed(error)) => return Err(error),
                }
            }
            let mut state = self.0.state.lock();
            if state.end_request(acquisition.request_number) {
                parts.into_iter().for_each(|part| state.ranges.insert(part, request.mode));
                self.save_state(&state);
                acquisition.may_have_effect = false;
                break;
            }
        }
        if request.mode == LockMode::Shared {
            self.weaken_range(request.range, LockMode::Shared).await;
        }
        Ok(true)
    }

    /// Returns the parts of `range` in which the owner has no stronger lock than `mode`.
    fn list_weaker_parts(&self, range: &Range<u64>, mode: LockMode) -> Vec<Range<u64>> {
        let state = self.0.state.lock();
        let stronger = state.ranges.overlapping(range).filter(|&(_, &held)| held > mode);
        RangeSet::from_iter(stronger.map(|(held, _)| held.clone())).gaps(range).collect()
    }

    /// Returns a lock of another owner that conflicts with a lock of `mode` in `range`.
    pub async fn find_conflict(&self, range: ByteRange, mode: LockMode) -> Result<Option<Lock>> {
        self.0.file.find_lock_conflict(self.build_lock(&(range.start..range.end), mode)).await
    }

    pub(super) fn build_lock(&self, range: &Range<u64>, mode: LockMode) -> Lock {
        let (kind, owner, process_id) = (self.0.kind, self.0.owner, self.0.state.lock().process_id);
        let range = ByteRange::new(range.start, range.end);
        Lock { kind, owner, process_id, range, mode, is_ofd_wait: false }
    }

    pub(super) fn get_lease_key(&self) -> Option<(GroupId, LeaseId)> {
        let state = self.0.state.lock();
        let lease = state.lease.as_ref().filter(|_| !state.ranges.is_empty());
        lease.map(|lease| (lease.group, lease.id))
    }

    pub(super) fn is_known_to_be_held(&self) -> bool {
        let state = self.0.state.lock();
        state.ranges.is_empty()
            || !state.is_revoked && state.lease.as_ref().is_some_and(|lease| lease.is_fresh())
    }

    /// Makes the client learn whether the lease of the locks has ended.
    pub(super) async fn renew_lease(&self) -> Result<()> {
        let Some(lease) = self.find_lease().await? else { return Ok(()) };
        match lease.send_renewal(self.0.file.session.compute_deadline()).await {
            Err(failure) if !lease.is_ended() => Err(failure.into()),
            _ => Ok(()),
        }
    }

    /// Returns the lease of the locks, or `None` if there are none. Fails with `Fenced` if they are revoked.
    pub(super) async fn find_lease(&self) -> Result<Option<Arc<Lease>>> {
        if self.0.state.lock().ranges.is_empty() {
            return Ok(None);
        }
        let lease = self.acquire_lease().await?;
        if self.0.state.lock().is_revoked {
            Err(self.describe_revocation())
        } else {
            Ok(Some(lease))
        }
    }

    /// Returns a lease that is not known to have ended, and has all locks that are not revoked.
    pub(super) async fn acquire_lease(&self) -> Result<Arc<Lease>> {
        let (file, _guard) = (&self.0.file, self.0.reclaim_lock.lock().await);
        let previous = self.0.state.lock().lease.clone();
        if let Some(lease) = previous.filter(|lease| !lease.is_ended()) {
            return Ok(lease);
        }
        if file.session.leases.is_closed() {
            return Err(format_error!(Fenced, "the client of a lock is closed"));
        }
        let deadline = file.session.compute_deadline();
        let is_new = self.0.state.lock().used_leases.is_empty();
        let (lease, is_reclaimed) = loop {
            let lease = file.acquire_lease(deadline).await?;
            self.record_lease(lease.get_handle());
            if is_new {
                break (lease, false);
            }
            let build_request =
                |header| ReclaimLocks { header, file: file.key, owner: self.0.owner };
            match lease.send_request(deadline, build_request).await {
                Ok((response, _)) => break (lease, response.is_some()),
                Err(_) if lease.is_ended() => {}
                // Nobody can lock a deleted file.
                Err(LeaseError::Failed(error)) if error.kind == ErrorKind::NotFound => {
                    break (lease, false);
                }
                // The caller's change has not been sent, whatever became of this request.
                Err(LeaseError::Failed(error)) if error.kind == ErrorKind::OutcomeUnknown => {
                    return Err(format_error!(Unavailable, "cannot reclaim a lock: {error}"));
                }
                Err(error) => return Err(error.into()),
            }
        };
        let mut state = self.0.state.lock();
        state.is_revoked |= !is_reclaimed && !state.ranges.is_empty();
        state.requests.clear();
        state.used_leases = vec![lease.get_handle()];
        Ok(state.lease.insert(lease).clone())
    }

    fn describe_revocation(&self) -> piecelog_proto::Error {
        format_error!(
            Fenced,
            "a lock on file {} expired while its client was cut off or paused, and another owner \
             may have had it since; release that lock",
            self.0.file.key.id
        )
    }
}
