//! Opens, renews, replaces and closes a client's leases, of which it has one per log group in use.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use piecelog_proto::log::{CloseLease, LeaseHandle, LeaseSecret, OpenLease};
use piecelog_proto::{GroupId, Result, format_error};
use piecelog_rpc::ClusterRouter;
use piecelog_runtime::Task;
use piecelog_runtime::sync::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::Lease;
use crate::ClientOptions;

const MIN_RENEWAL_TICK: Duration = Duration::from_millis(50);

pub(crate) struct LeaseTable {
    router: ClusterRouter,
    options: ClientOptions,
    state: Mutex<State>,
    /// Has a receiver for each change under a lock that a leader may still apply.
    close_guards: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<GroupId, Entry>,
    /// Lets one operation at a time open or confirm the lease of a group.
    opening_locks: BTreeMap<GroupId, Arc<tokio::sync::Mutex<()>>>,
    is_closed: bool,
}

struct Entry {
    lease: Arc<Lease>,
    _renewal_task: Task,
}

enum LeaseLookup {
    Fresh(Arc<Lease>),
    /// The lease may have expired, for example because this process was paused.
    Overdue(Arc<Lease>),
    Absent,
}

impl LeaseTable {
    pub(crate) fn new(router: ClusterRouter, options: ClientOptions) -> Self {
        Self { router, options, state: Mutex::default(), close_guards: watch::Sender::new(()) }
    }

    /// Returns the current lease with `group`, or opens one.
    pub(crate) async fn acquire_lease(
        &self,
        group: GroupId,
        deadline: Instant,
    ) -> Result<Arc<Lease>> {
        match self.find_lease(group)? {
            LeaseLookup::Fresh(lease) if !lease.lacks_upload_capability() => Ok(lease),
            _ => Box::pin(self.prepare_lease(group, deadline)).await,
        }
    }

    async fn prepare_lease(&self, group: GroupId, deadline: Instant) -> Result<Arc<Lease>> {
        loop {
            let lease = self.refresh_lease(group, deadline).await?;
            if !lease.lacks_upload_capability() {
                return Ok(lease);
            }
            match lease.fetch_upload_capability(deadline).await {
                Err(failure) if !lease.is_ended() => return Err(failure.into()),
                _ => {}
            }
        }
    }

    /// Keeps [`Self::close_leases`] from releasing any lock while the guard exists.
    pub(crate) fn acquire_close_guard(&self) -> watch::Receiver<()> {
        self.close_guards.subscribe()
    }

    /// Ends every lease, and refuses to open new ones. A lease whose group does not answer by
    /// `deadline` is left to expire. So are all if a change under a lock has no answer by then, because
    /// its leader assumes that nobody else gets that lock within the lease timeout.
    pub(crate) async fn close_leases(&self, deadline: Instant) {
        let may_release_locks = timeout_at(deadline, self.close_guards.closed()).await.is_ok();
        let closed_state = State { is_closed: true, ..State::default() };
        let entries = mem::replace(&mut *self.state.lock(), closed_state).entries;
        let calls = entries.into_iter().map(async |(group, entry)| {
            entry.lease.mark_ended();
            let request = CloseLease { group, lease: entry.lease.get_handle() };
            if may_release_locks {
                let _ = self.router.call_group(group, &request, deadline).await;
            }
        });
        join_all(calls).await;
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    fn find_lease(&self, group: GroupId) -> Result<LeaseLookup> {
        let state = self.state.lock();
        if state.is_closed {
            return Err(format_error!(InvalidArgument, "the client is closed"));
        }
        Ok(match state.entries.get(&group).filter(|entry| !entry.lease.is_ended()) {
            Some(entry) if entry.lease.is_fresh() => LeaseLookup::Fresh(entry.lease.clone()),
            Some(entry) => LeaseLookup::Overdue(entry.lease.clone()),
            None => LeaseLookup::Absent,
        })
    }

    async fn refresh_lease(&self, group: GroupId, deadline: Instant) -> Result<Arc<Lease>> {
        let opening_lock = self.state.lock().opening_locks.entry(group).or_default().clone();
        let _guard = timeout_at(deadline, opening_lock.lock()).await.map_err(|_| {
            format_error!(Unavailable, "log group {group} granted no lease within the timeout")
        })?;
        match self.find_lease(group)? {
            LeaseLookup::Fresh(lease) => return Ok(lease),
            LeaseLookup::Overdue(lease) => match lease.send_renewal(deadline).await {
                Ok(()) => return Ok(lease),
                Err(_) if lease.is_ended() => {}
                Err(failure) => return Err(failure.into()),
            },
            LeaseLookup::Absent => {}
        }
        self.open_lease(group, deadline).await
    }

    async fn open_lease(&self, group: GroupId, deadline: Instant) -> Result<Arc<Lease>> {
        let random_bits = self.router.pool().environment().generate_random();
        let secret = Some(LeaseSecret(random_bits.to_le_bytes()));
        let request = OpenLease {
            group,
            client: self.options.name.clone(),
            secret,
            retry_timeout: self.options.timeout,
            needs_linked_files: !self.options.writes_unlinked_files,
        };
        let id = self.router.call_group(group, &request, deadline).await?;
        let handle = LeaseHandle { id, secret };
        let lease = Arc::new(Lease::new(self.router.clone(), group, handle));
        let renewals = renew_until_ended(lease.clone(), self.options.settlement_delay);
        let task = self.router.pool().environment().spawn(renewals);
        let entry = Entry { lease: lease.clone(), _renewal_task: task };
        self.state.lock().entries.insert(group, entry);
        Ok(lease)
    }
}

/// Sends a renewal whenever no other request has renewed the lease or carried its settlements.
async fn renew_until_ended(lease: Arc<Lease>, settlement_delay: Duration) {
    let mut maps = lease.router.subscribe_map();
    while !lease.is_ended() {
        let timeout = lease.router.poll_lease_timeout();
        let renewal_interval = timeout / 4;
        let tick = settlement_delay.min(renewal_interval / 2).max(MIN_RENEWAL_TICK);
        let lower_timeout = maps.wait_for(|map| map.settings.lease_timeout < timeout);
        let has_withdrawal = tokio::select! {
            biased;
            () = lease.withdrawal.notified() => true,
            _ = tokio::time::timeout(tick, lower_timeout) => false,
        };
        let is_due = {
            let state = lease.state.lock();
            let interval = if state.unreported.is_empty() { renewal_interval } else { tick };
            state.renewal_time.elapsed() >= interval
        };
        if is_due || has_withdrawal {
            // A renewal that times out is repeated at the next tick.
            let _ = Box::pin(lease.send_renewal(Instant::now() + timeout)).await;
        }
    }
}
