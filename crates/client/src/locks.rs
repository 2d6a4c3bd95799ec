//! Advisory locks, which affect only other lock requests.
//!
//! A lock ends with its lease. It is therefore set through a handle that is *bound* to one lease,
//! and writes through that handle fail once the lock may have passed to another client.

use std::collections::BTreeMap;

use piecelog_proto::log::LeaseHandle;
use piecelog_proto::log::locks::{FindLockConflict, Lock, SetLock};
use piecelog_proto::{ErrorKind, GroupId, LeaseId, Result, RpcError, format_error};
use piecelog_rpc::CallError;

use crate::File;
use crate::lease::LeaseError;
use crate::publication::should_repeat_poll;

impl File {
    /// Returns a handle that uses only the current lease, and fails with `Fenced` after its end.
    pub async fn bind_lease(&self) -> Result<Self> {
        let mut file = self.clone();
        file.bound_lease = Some(self.acquire_lease(self.session.compute_deadline()).await?);
        Ok(file)
    }

    /// Returns this handle, with its own fence count, bound to the lease of `other`.
    #[must_use]
    pub fn share_lease(&self, other: &Self) -> Self {
        assert_eq!(self.key.group, other.key.group, "a lease belongs to one log group");
        let mut file = self.clone();
        file.bound_lease = other.bound_lease.clone();
        file
    }

    /// Returns this handle, whose writes and truncations fail with `Fenced` if the bound lease of one of
    /// `locked_files` ends before their commit arrives.
    #[must_use]
    pub fn require_leases<'a>(&self, locked_files: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut file = self.clone();
        file.required_leases = list_bound_leases(locked_files);
        file
    }

    pub fn get_bound_lease_id(&self) -> Option<LeaseId> {
        self.bound_lease.as_ref().map(|lease| lease.id)
    }

    /// Returns whether the handle is bound to a lease that is known to have ended.
    pub fn has_lost_lease(&self) -> bool {
        self.bound_lease.as_ref().is_some_and(|lease| lease.is_ended())
    }

    /// Asks the log group whether the bound lease, if any, has ended, and then fails with `Fenced`.
    pub async fn confirm_lease(&self) -> Result<()> {
        let Some(lease) = &self.bound_lease else { return Ok(()) };
        match lease.send_renewal(self.session.compute_deadline()).await {
            _ if lease.is_ended() => Err(format_error!(Fenced, "the lease of a lock has ended")),
            result => Ok(result?),
        }
    }

    /// Replaces what `lock.owner` holds in `lock.range`. While another owner's lock conflicts, it
    /// waits until `cancellation` resolves, and then returns false.
    ///
    /// After an error, or if the future is dropped, the lock may be held.
    pub async fn set_lock(&self, lock: Lock, cancellation: impl Future) -> Result<bool> {
        let session = &self.session;
        let guard = self.acquire_lease(session.compute_deadline()).await?.allocate_sequence();
        let send_request = async |poll_timeout: Option<_>| {
            let request =
                SetLock { header: guard.build_header(), file: self.key, lock, poll_timeout };
            let deadline = session.compute_deadline() + poll_timeout.unwrap_or_default();
            let result = session.router.call_group(self.key.group, &request, deadline).await;
            if poll_timeout.is_some() && should_repeat_poll(&result, deadline, None) {
                return Ok(false);
            }
            guard.lease.check_result(result)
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
        match result {
            Err(CallError { error: RpcError::Failed(error), .. })
                if error.kind == ErrorKind::Conflict =>
            {
                Ok(false)
            }
            Err(failure) => {
                guard.record_lock_failure();
                Err(LeaseError::from(failure).into())
            }
            Ok(is_granted) => Ok(is_granted),
        }
    }

    /// Returns a lock of another owner that conflicts with `lock`.
    pub async fn find_lock_conflict(&self, lock: Lock) -> Result<Option<Lock>> {
        let lease = self.acquire_lease(self.session.compute_deadline()).await?.id;
        self.query_log(&FindLockConflict { file: self.key, lease, lock }).await
    }
}

/// Returns each lease to which one of `files` is bound, once.
pub(crate) fn list_bound_leases<'a>(
    files: impl IntoIterator<Item = &'a File>,
) -> Vec<(GroupId, LeaseHandle)> {
    let leases = files.into_iter().filter_map(|file| file.bound_lease.as_ref());
    let leases = BTreeMap::from_iter(leases.map(|lease| ((lease.group, lease.id), lease)));
    leases.into_values().map(|lease| (lease.group, lease.get_handle())).collect()
}
