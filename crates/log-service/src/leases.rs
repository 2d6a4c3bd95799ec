//! The leader's record of when each lease was renewed, by which it ends those of silent clients.
//!
//! Most renewals are not logged, but each acknowledged one follows a logged request of its lease
//! within [`MAX_UNLOGGED_TIME`]. A new leader assumes the latest time that this allows.

use std::time::Duration;

use piecelog_history::{Command, LogState};
use piecelog_proto::log::{LeaseHandle, LeaseSecret};
use piecelog_proto::{LeaseId, Result, format_error};
use piecelog_service::lease_timeout::get_enforced_lease_timeout;
use rustc_hash::FxHashMap;
use tokio::time::sleep;

use super::LogGroup;
use super::leader::{CLOCK_POLL_INTERVAL, LeaderState};

const MAX_UNLOGGED_TIME: Duration = Duration::from_secs(30);
const MAX_LEASE_SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// A client is *busy* while it sends more than one request per this interval, beyond a short burst.
/// It may be waiting for each result before it continues, so its commands are never paced.
const BUSY_REQUEST_INTERVAL: Duration = Duration::from_millis(20);
const BURST_REQUEST_COUNT: u32 = 4;

pub(super) type ActiveLeases = FxHashMap<LeaseId, ActiveLease>;

pub(super) struct ActiveLease {
    secret: Option<LeaseSecret>,
    /// A value of the service clock.
    renewal_time: Duration,
    /// Each request adds [`BUSY_REQUEST_INTERVAL`], and the passing time subtracts.
    activity: Duration,
    /// Whether the last scan has found it expired. Its end may then be proposed at any time.
    is_expired: bool,
}

/// Whether the command of a request may wait for those of other clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    Immediate,
    Paced,
}

impl ActiveLease {
    fn new(secret: Option<LeaseSecret>, renewal_time: Duration) -> Self {
        Self { secret, renewal_time, activity: Duration::ZERO, is_expired: false }
    }

    fn record_request(&mut self, now: Duration) -> Urgency {
        let elapsed = now - std::mem::replace(&mut self.renewal_time, now);
        let max_burst = BUSY_REQUEST_INTERVAL * BURST_REQUEST_COUNT;
        self.activity =
            self.activity.saturating_sub(elapsed).min(max_burst * 2) + BUSY_REQUEST_INTERVAL;
        if self.activity > max_burst { Urgency::Immediate } else { Urgency::Paced }
    }
}

pub(super) fn load_active_leases(state: &LogState) -> ActiveLeases {
    let now = Duration::from_millis(state.get_clock_ms());
    let leases = state.list_active_leases().into_iter().map(|LeaseHandle { id, secret }| {
        let renewal_time = find_unlogged_end(state, id).unwrap_or(now).min(now);
        (id, ActiveLease::new(secret, renewal_time))
    });
    leases.collect()
}

/// Returns the time from which a renewal of `lease` must be logged.
fn find_unlogged_end(state: &LogState, lease: LeaseId) -> Option<Duration> {
    Some(Duration::from_millis(state.get_renewal_ms(lease)?) + MAX_UNLOGGED_TIME)
}

impl LogGroup {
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

    pub(super) fn track_lease(&self, LeaseHandle { id, secret }: LeaseHandle) {
        self.update_leader_state(|leader| {
            let renewal_time = leader.clock.read_time();
            leader.leases.insert(id, ActiveLease::new(secret, renewal_time))
        });
    }

    pub(super) fn untrack_lease(&self, lease: LeaseHandle) {
        self.update_leader_state(|leader| leader.leases.remove(&lease.id));
    }

    /// Restarts the timeout of a lease. Returns `None` unless this node leads and tracks a lease with
    /// the ID and secret of `handle`.
    pub(super) fn renew_lease(&self, handle: LeaseHandle) -> Option<Urgency> {
        let record_request = |leader: &mut LeaderState| {
            let lease = leader.leases.get_mut(&handle.id)?;
            (lease.secret == handle.secret).then(|| lease.record_request(leader.clock.read_time()))
        };
        self.update_leader_state(record_request).flatten()
    }

    pub(super) fn is_lease_ending(&self, lease: LeaseId) -> bool {
        let find_flag = |leader: &mut LeaderState| Some(leader.leases.get(&lease)?.is_expired);
        self.update_leader_state(find_flag).flatten() == Some(true)
    }

    pub(super) fn must_log_renewal(&self, lease: LeaseId) -> bool {
        let now = self.update_leader_state(|leader| leader.clock.read_time());
        let state = self.replica.read_state();
        now.zip(find_unlogged_end(&state, lease)).is_none_or(|(now, end)| now >= end)
    }

    pub(super) async fn expire_leases(&self, term: u64) {
        loop {
            let timeout = get_enforced_lease_timeout(&self.context, &self.replica);
            let interval = (timeout / 8).clamp(CLOCK_POLL_INTERVAL, MAX_LEASE_SCAN_INTERVAL);
            let scan = self.update_leader_state(|leader| leader.scan_leases(timeout));
            let (expired, max_age) = scan.unwrap_or_default();
            if max_age >= timeout / 2 {
                // The client may be waiting for a stalled log, in which case this stops the clock.
                let _ = self.refresh_clock();
            }
            let mut remaining = expired.as_slice();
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
    /// Returns the leases whose age has reached `timeout`, and the highest age.
    fn scan_leases(&mut self, timeout: Duration) -> (Vec<LeaseHandle>, Duration) {
        let (now, mut expired, mut max_age) = (self.clock.read_time(), Vec::new(), Duration::ZERO);
        for (&id, lease) in &mut self.leases {
            let age = now - lease.renewal_time;
            lease.is_expired = age >= timeout;
            expired.extend(lease.is_expired.then_some(LeaseHandle { id, secret: lease.secret }));
            max_age = max_age.max(age);
        }
        (expired, max_age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_client_with_a_high_lasting_rate_is_urgent() {
        for (interval_ms, expected_paced_count) in [(0, 4), (5, 5), (20, 100), (1000, 100)] {
            let mut lease = ActiveLease::new(None, Duration::ZERO);
            let times = (0..100).map(|index| Duration::from_millis(index * interval_ms));
            let paced = times.filter(|&time| lease.record_request(time) == Urgency::Paced);
            assert_eq!(paced.count(), expected_paced_count, "interval_ms is {interval_ms}");
            assert_eq!(lease.record_request(Duration::from_secs(100)), Urgency::Paced);
        }
    }
}
