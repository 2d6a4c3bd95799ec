//! Advisory locks, which affect only other lock requests.
//!
//! A [`LockHolder`] has the locks of one owner on one file. A handle that *requires* it changes data
//! only while no other owner can have had one of those locks.

mod holder;
mod inheritance;
mod releases;
mod sent_changes;

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;

use futures::future::try_join_all;
use piecelog_proto::log::LeaseHandle;
use piecelog_proto::log::locks::{FindLockConflict, Lock, ProbeSharedFlock, SetLock};
use piecelog_proto::{ErrorKind, GroupId, LeaseId, Result, RpcError, Version};
use piecelog_rpc::CallError;
use tokio::time::Instant;

pub use self::holder::{LockHolder, RangeRequest};
pub use self::inheritance::SavedHolder;
pub(crate) use self::sent_changes::SavedChange;
use crate::File;
use crate::lease::{Lease, LeaseError, SequenceGuard};
use crate::publication::should_repeat_poll;

/// The locks without which a change fails with `Fenced`. The leader that logs the change confirms
/// their leases, so that a request which the network has delayed has no effect either.
#[derive(Clone, Default)]
pub struct RequiredLocks(Vec<LockHolder>);

impl RequiredLocks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn has_holder(&self, holder: &LockHolder) -> bool {
        self.0.iter().any(|other| Arc::ptr_eq(&other.0, &holder.0))
    }

    pub(crate) fn has_holders(&self, other: &Self) -> bool {
        other.0.iter().all(|holder| self.has_holder(holder))
    }

    pub(crate) fn has_same_holders(&self, other: &Self) -> bool {
        self.0.len() == other.0.len() && self.has_holders(other)
    }

    /// Returns false if one of the locks is revoked, or its lease may have expired. It sends no request.
    pub(crate) fn are_known_to_be_held(&self) -> bool {
        self.0.iter().all(LockHolder::is_known_to_be_held)
    }

    /// Fails with `Fenced` if one of the locks was revoked before this call.
    pub async fn confirm_locks(&self) -> Result<()> {
        let mut renewed_leases = Vec::new();
        let confirmations = self.0.iter().filter(|holder| {
            // One renewal confirms all holders of a lease, unless it shows that the lease has ended.
            let lease = holder.get_lease_key();
            let is_first = !renewed_leases.contains(&lease);
            renewed_leases.extend(is_first.then_some(lease));
            is_first
        });
        try_join_all(Vec::from_iter(confirmations.map(LockHolder::renew_lease))).await?;
        try_join_all(Vec::from_iter(self.0.iter().map(LockHolder::find_lease))).await.map(drop)
    }

    /// Returns each lease of the locks once, after it has reclaimed those that are known to have expired.
    pub(crate) async fn list_leases(&self) -> Result<Vec<(GroupId, LeaseHandle)>> {
        let mut leases = BTreeMap::new();
        for holder in &self.0 {
            let lease = Box::pin(holder.find_lease()).await?;
            leases.extend(lease.map(|lease| ((lease.group, lease.id), lease.get_handle())));
        }
        Ok(leases.into_iter().map(|((group, _), handle)| (group, handle)).collect())
    }

    /// Must follow a refusal for an ended lease. Succeeds if the change may be sent again.
    pub(crate) async fn prepare_repetition(&self, deadline: Instant) -> Result<()> {
        Box::pin(self.confirm_locks()).await?;
        if Instant::now() < deadline { Ok(()) } else { Err(LeaseError::Ended.into()) }
    }
}

impl FromIterator<LockHolder> for RequiredLocks {
    fn from_iter<I: IntoIterator<Item = LockHolder>>(holders: I) -> Self {
        Self(holders.into_iter().collect())
    }
}

/// Makes every later lock request settle the sequence, unless the request had a definite answer. It
/// could otherwise arrive after them.
struct UnansweredRequest<'a>(Option<&'a SequenceGuard>);

impl Drop for UnansweredRequest<'_> {
    fn drop(&mut self) {
        self.0.inspect(|guard| guard.record_lock_failure());
    }
}

impl File {
    /// Returns this handle, whose writes and truncations need `locks`.
    #[must_use]
    pub fn require_locks(&self, locks: RequiredLocks) -> Self {
        let mut file = self.clone();
        file.required_locks = locks;
        file
    }

    pub fn get_required_locks(&self) -> &RequiredLocks {
        &self.required_locks
    }

    /// Renews the client's lease with the file's log group, or replaces it if it has ended.
    pub async fn fetch_lease_id(&self) -> Result<LeaseId> {
        let deadline = self.session.compute_deadline();
        loop {
            let lease = self.acquire_lease(deadline).await?;
            match lease.send_renewal(deadline).await {
                Err(_) if lease.is_ended() => {}
                result => return Ok(result.map(|()| lease.id)?),
            }
        }
    }

    /// Replaces what `lock.owner` holds in `lock.range`, until the client's current lease ends. While
    /// another owner's lock conflicts, it waits until `cancellation` resolves, and then returns false.
    ///
    /// After an error, or if the future is dropped, the lock may be held. A [`LockHolder`] has
    /// neither that uncertainty nor the limit of one lease.
    pub async fn set_lock(&self, lock: Lock, cancellation: impl Future) -> Result<bool> {
        let lease = self.acquire_lease(self.session.compute_deadline()).await?;
        Ok(self.send_lock(&lease, lock, std::pin::pin!(cancellation)).await?)
    }

    async fn send_lock(
        &self,
        lease: &Arc<Lease>,
        lock: Lock,
        cancellation: Pin<&mut impl Future>,
    ) -> Result<bool, LeaseError> {
        let (session, guard) = (&self.session, lease.allocate_sequence());
        let mut unanswered = UnansweredRequest(Some(&guard));
        let send_request = async |poll_timeout: Option<_>| {
            let request =
                SetLock { header: guard.build_header(), file: self.key, lock, poll_timeout };
            let deadline = session.compute_deadline() + poll_timeout.unwrap_or_default();
            let result = match poll_timeout {
                Some(_) => session.router.poll_group(self.key.group, &request, deadline).await,
                None => session.router.call_group(self.key.group, &request, deadline).await,
            };
            if poll_timeout.is_some() && should_repeat_poll(&result, deadline, None) {
                return Ok(false);
            }
            lease.check_result(result)
        };
        let wait_for_grant = async {
            while !send_request(Some(session.get_poll_timeout())).await? {}
            Ok(true)
        };
        let outcome = tokio::select! {
            biased;
            _ = cancellation => None,
            result = wait_for_grant => Some(result),
        };
        let result = match outcome {
            Some(result) => result,
            None => send_request(None).await,
        };
        let is_granted = match result {
            Err(CallError { error: RpcError::Failed(error), .. })
                if error.kind == ErrorKind::Conflict =>
            {
                false
            }
            Err(_) if lease.is_ended() => return Err(LeaseError::Ended),
            result => result?,
        };
        unanswered.0 = None;
        Ok(is_granted)
    }

    /// Returns a lock of another owner that conflicts with `lock`.
    pub async fn find_lock_conflict(&self, lock: Lock) -> Result<Option<Lock>> {
        let lease = self.acquire_lease(self.session.compute_deadline()).await?.id;
        self.query_log(&FindLockConflict { file: self.key, lease, lock }).await
    }

    /// Returns a version that was the latest at an instant of this call at which no owner had an
    /// exclusive `flock`, or `None` if one has.
    pub async fn find_unlocked_version(&self) -> Result<Option<Version>> {
        self.query_log(&ProbeSharedFlock { file: self.key }).await
    }
}
