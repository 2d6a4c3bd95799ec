//! The duties of a log group's leader: advancing the replicated clock and expiring leases.
//!
//! Both count only monotonic time within one term, so neither a clock step nor a failover makes
//! anything expire early. Renewals are not logged, and a new leader restarts every lease timeout.

use std::time::Duration;

use futures::future::join;
use piecelog_history::{Command, LogState};
use piecelog_proto::log::{LeaseHandle, LeaseSecret};
use piecelog_proto::{LeaseId, Result, RpcError, format_error};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use super::LogGroup;
use crate::feature_level::{raise_feature_level, require_feature_level};

/// How often the leader checks whether the clock must advance.
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A command advances an older clock first, which bounds the error of modification times.
const MAX_CLOCK_AGE_FOR_COMMANDS: Duration = Duration::from_millis(100);
/// The most time that a failover loses while any timeout is running.
const MAX_CLOCK_AGE: Duration = Duration::from_secs(10);
const MAX_LEASE_SCAN_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct LeaderState {
    term: u64,
    start_time: Instant,
    /// The replicated clock at `start_time`.
    start_clock_ms: u64,
    /// When `AdvanceClock` was last proposed in this term.
    clock_time: Option<Instant>,
    leases: FxHashMap<LeaseId, ActiveLease>,
}

struct ActiveLease {
    secret: Option<LeaseSecret>,
    /// The sum of the scan intervals that began since the last renewal. A pause of this process
    /// therefore counts as one interval at most.
    age: Duration,
}

impl From<LeaseHandle> for ActiveLease {
    fn from(handle: LeaseHandle) -> Self {
        Self { secret: handle.secret, age: Duration::ZERO }
    }
}

impl LogGroup {
    pub(super) async fn run_leader_terms(&self) {
        let mut changes = self.replica.watch_leadership();
        while let Ok(leadership) =
            changes.wait_for(|current| current.is_leading).await.map(|current| *current)
        {
            self.start_term(leadership.term);
            tokio::select! {
                biased;
                _ = changes.wait_for(|current| *current != leadership) => {}
                _ = join(self.drive_clock(leadership.term), raise_feature_level(&self.context, &self.replica, leadership.term)) => {}
                () = self.expire_leases(leadership.term) => {}
                () = self.upload_packs() => {}
            }
            *self.leader_state.lock() = None;
        }
    }

    fn start_term(&self, term: u64) {
        // While the state is locked, no lease can be opened and miss the new table.
        let state = self.replica.read_state();
        let leases = state.list_active_leases().into_iter();
        *self.leader_state.lock() = Some(LeaderState {
            term,
            start_time: Instant::now(),
            start_clock_ms: state.get_clock_ms(),
            clock_time: None,
            leases: leases.map(|lease| (lease.id, lease.into())).collect(),
        });
    }

    /// Does nothing unless this node leads.
    fn update_leader_state<T>(&self, update: impl FnOnce(&mut LeaderState) -> T) -> Option<T> {
        self.leader_state.lock().as_mut().map(update)
    }

    async fn drive_clock(&self, term: u64) {
        loop {
            self.replicate_index_limit(term).await;
            let commit_count = self.replica.read_state().get_commit_count();
            let delay = self.replica.read_state().get_maintenance_delay();
            let command = self.update_leader_state(|leader| {
                self.create_clock_command(leader, delay?, commit_count)
            });
            if let Some(command) = command.flatten()
                && self.replica.execute_in_term(term, command).await.is_ok()
                && self.replica.read_state().has_maintenance_backlog()
            {
                continue;
            }
            sleep(CLOCK_POLL_INTERVAL).await;
        }
    }

    /// Copies the setting into the log, so that all replicas enforce it from the same command.
    async fn replicate_index_limit(&self, term: u64) {
        let max_index_bytes = self.get_settings().max_index_bytes;
        let is_outdated = |state: &LogState| {
            state.get_feature_level() >= 2 && state.get_max_index_bytes() != max_index_bytes
        };
        if is_outdated(&self.replica.read_state()) {
            let command = Command::SetIndexLimit { max_index_bytes };
            let _ = self.replica.execute_in_term(term, command).await;
        }
    }

    /// Brings the clock up to date for a command that is proposed next.
    pub(super) fn refresh_clock(&self) {
        // The state stays locked, so that no other command overtakes this proposal.
        self.update_leader_state(|leader| {
            if let Some(command) = self.create_clock_command(leader, MAX_CLOCK_AGE_FOR_COMMANDS, 0)
            {
                self.replica.propose(command, drop);
            }
        });
    }

    /// Returns `None` if the term has ended or its last clock command is not yet `max_age` old.
    fn create_clock_command(
        &self,
        leader: &mut LeaderState,
        max_age: Duration,
        applied_commit_count: u64,
    ) -> Option<Command> {
        let (now, max_age) = (Instant::now(), max_age.min(MAX_CLOCK_AGE));
        let is_due = leader.clock_time.is_none_or(|clock_time| now - clock_time >= max_age);
        (is_due && leader.term == self.replica.get_leadership().term).then(|| {
            leader.clock_time = Some(now);
            Command::AdvanceClock {
                now_ms: leader.start_clock_ms + (now - leader.start_time).as_millis() as u64,
                unix_ms: self.context.environment.get_unix_ms(),
                applied_commit_count,
            }
        })
    }

    /// Fails if the group may not have another active lease.
    pub(super) fn check_lease_count(&self) -> Result<()> {
        let max_count = self.replica.read_state().options().max_lease_count;
        if self.update_leader_state(|leader| leader.leases.len()) < Some(max_count) {
            return Ok(());
        }
        let group = self.replica.get_group();
        Err(format_error!(
            Unavailable,
            "log group {group} has reached its limit of {max_count} clients"
        ))
    }

    pub(super) fn track_lease(&self, lease: LeaseHandle) {
        self.update_leader_state(|leader| leader.leases.insert(lease.id, lease.into()));
    }

    pub(super) fn untrack_lease(&self, lease: LeaseHandle) {
        self.update_leader_state(|leader| leader.leases.remove(&lease.id));
    }

    /// Restarts the timeout of a lease. Returns false unless this node leads and tracks a lease with
    /// the ID and secret of `handle`. Fails if a command with `handle` may not be logged yet.
    pub(super) fn renew_lease(&self, handle: LeaseHandle) -> Result<bool, RpcError> {
        let reset_age = |leader: &mut LeaderState| {
            let lease = leader.leases.get_mut(&handle.id)?;
            (lease.secret == handle.secret).then(|| lease.age = Duration::ZERO)
        };
        let is_renewed = self.update_leader_state(reset_age).flatten().is_some();
        if !is_renewed && handle.secret.is_some() {
            require_feature_level(&self.replica, 2)?;
        }
        Ok(is_renewed)
    }

    async fn expire_leases(&self, term: u64) {
        loop {
            let timeout = self.context.cluster_router.get_enforced_lease_timeout();
            let interval = (timeout / 8).clamp(CLOCK_POLL_INTERVAL, MAX_LEASE_SCAN_INTERVAL);
            let expired = self.update_leader_state(|leader| leader.scan_leases(timeout, interval));
            let mut remaining = expired.as_deref().unwrap_or_default();
            while !remaining.is_empty() {
                let lease_count = self.replica.read_state().count_endable_leases(remaining);
                let leases =
                    remaining.split_off(..lease_count).expect("the count is within bounds");
                let command = Command::EndLeases { leases: leases.to_vec() };
                if self.replica.execute_in_term(term, command).await.is_ok() {
                    leases.iter().for_each(|&lease| self.untrack_lease(lease));
                }
            }
            sleep(interval).await;
        }
    }
}

impl LeaderState {
    /// Returns the leases whose age has reached `timeout`, and adds `next_interval` to every age.
    fn scan_leases(&mut self, timeout: Duration, next_interval: Duration) -> Vec<LeaseHandle> {
        let mut expired = Vec::new();
        for (&id, ActiveLease { secret, age }) in &mut self.leases {
            expired.extend((*age >= timeout).then_some(LeaseHandle { id, secret: *secret }));
            *age += next_interval;
        }
        expired
    }
}
