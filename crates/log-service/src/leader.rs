//! The terms of a log group's leader, in which it advances the replicated clock.
//!
//! Each term continues the clock with a [`ServiceClock`], so neither a clock step, a failover nor
//! an outage makes anything expire early.

use std::time::Duration;

use futures::future::join_all;
use piecelog_history::Command;
use piecelog_proto::MIN_FORMAT_VERSION;
use piecelog_proto::RpcError;
use piecelog_service::feature_level::raise_feature_level;
use piecelog_service::lease_timeout::replicate_lease_timeout;
use piecelog_service::service_clock::ServiceClock;
use tokio::time::{Instant, sleep};

use super::LogGroup;
use super::delegations::DelegationTimers;
use super::leases::{ActiveLeases, load_active_leases};

/// How often the leader checks whether the clock must advance.
pub(super) const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A command advances an older clock first, which bounds the error of its timeouts.
const MAX_CLOCK_AGE_FOR_COMMANDS: Duration = Duration::from_millis(100);
/// The most time that a failover loses while any timeout is running.
const MAX_CLOCK_AGE: Duration = Duration::from_secs(10);
/// Only a clock command detects a stalled log, so they are this frequent before a deadline.
const MAX_CLOCK_AGE_NEAR_DEADLINE: Duration = Duration::from_secs(1);
/// A lasting backlog of maintenance gets one clock command per this much of a round trip. That is ten
/// times the default budget, and makes the rate of maintenance independent of the latency.
const BACKLOG_COMMAND_INTERVAL: Duration = Duration::from_millis(2);
/// The most clock commands that are proposed together, which bounds the delay of other commands.
const MAX_CLOCK_COMMAND_COUNT: u32 = 8;

pub(super) struct LeaderState {
    pub term: u64,
    start_time: Instant,
    pub clock: ServiceClock,
    /// When `AdvanceClock` was last proposed in this term.
    clock_time: Option<Instant>,
    /// The wall time that the next command would get, or 0 if that is unknown.
    clock_unix_ms: u64,
    pub leases: ActiveLeases,
    pub delegations: DelegationTimers,
}

impl LeaderState {
    /// Returns `None` if nothing depends on the clock.
    fn compute_max_clock_age(&self, maintenance_delay: Option<Duration>) -> Option<Duration> {
        let max_age = match maintenance_delay {
            Some(delay) if delay < 2 * MAX_CLOCK_AGE => delay.min(MAX_CLOCK_AGE_NEAR_DEADLINE),
            // After a refused proposal, only another one lets the clock continue.
            _ if self.clock.has_unapplied_proposal() => MAX_CLOCK_AGE_NEAR_DEADLINE,
            None if self.leases.is_empty() => return None,
            _ => MAX_CLOCK_AGE,
        };
        // Most of a short term must count too, or repeated failovers would stop the clock.
        Some(max_age.min(MAX_CLOCK_AGE_NEAR_DEADLINE.max(self.start_time.elapsed() / 4)))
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
                () = self.follow_format_version(leadership.term) => {}
                () = self.drive_clock(leadership.term) => {}
                () = self.run_service_clock() => {}
                () = replicate_lease_timeout(&self.context, &self.replica, leadership.term) => {}
                () = self.expire_leases(leadership.term) => {}
                () = self.upload_packs() => {}
                () = self.resolve_shortages() => {}
                () = self.request_reconciliations() => {}
            }
            *self.leader_state.lock() = None;
        }
    }

    /// Keeps the feature level at the format version of the cluster map. It never returns.
    async fn follow_format_version(&self, term: u64) {
        let mut maps = self.context.cluster_router.subscribe_map();
        let mut level = maps.borrow().format_version.max(MIN_FORMAT_VERSION);
        loop {
            raise_feature_level(&self.replica, term, level).await;
            let newer_map = maps.wait_for(|map| map.format_version > level).await;
            level = newer_map.expect("the router outlives the group").format_version;
        }
    }

    fn start_term(&self, term: u64) {
        let status = self.replica.get_status();
        assert!(!status.is_recovering, "I9: a replica serves term {term} with {status:?}");
        // While the state is locked, no lease can be opened and miss the new table.
        let state = self.replica.read_state();
        *self.leader_state.lock() = Some(LeaderState {
            term,
            start_time: Instant::now(),
            clock: ServiceClock::new(state.get_clock_ms()),
            clock_time: None,
            clock_unix_ms: 0,
            leases: load_active_leases(&state),
            delegations: DelegationTimers::new(Duration::from_millis(state.get_clock_ms())),
        });
    }

    /// Does nothing unless this node leads.
    pub(super) fn update_leader_state<T>(
        &self,
        update: impl FnOnce(&mut LeaderState) -> T,
    ) -> Option<T> {
        self.leader_state.lock().as_mut().map(update)
    }

    async fn drive_clock(&self, term: u64) {
        let mut command_count = 1;
        loop {
            self.replicate_index_limit(term).await;
            let start_time = Instant::now();
            let results = join_all((0..command_count).map(|_| self.advance_due_clock(term))).await;
            if results.contains(&true) && self.replica.read_state().has_maintenance_backlog() {
                let max_count = start_time.elapsed().div_duration_f64(BACKLOG_COMMAND_INTERVAL);
                command_count =
                    (command_count + 1).min(max_count as u32).clamp(1, MAX_CLOCK_COMMAND_COUNT);
            } else {
                command_count = 1;
                sleep(CLOCK_POLL_INTERVAL).await;
            }
        }
    }

    /// Returns whether a clock command was due and has been applied.
    async fn advance_due_clock(&self, term: u64) -> bool {
        let commit_count = self.replica.read_state().get_commit_count();
        let delay = self.replica.read_state().get_maintenance_delay();
        let command = self.update_leader_state(|leader| {
            let max_age = leader.compute_max_clock_age(delay)?;
            self.create_clock_command(leader, max_age, commit_count)
        });
        let Some(command) = command.flatten() else { return false };
        self.replica.execute_in_term(term, command).await.is_ok()
    }

    /// Copies the setting into the log, so that all replicas enforce it from the same command.
    async fn replicate_index_limit(&self, term: u64) {
        let max_index_bytes = self.get_settings().max_index_bytes;
        if self.replica.read_state().get_max_index_bytes() != max_index_bytes {
            let command = Command::SetIndexLimit { max_index_bytes };
            let _ = self.replica.execute_in_term(term, command).await;
        }
    }

    async fn run_service_clock(&self) {
        loop {
            sleep(CLOCK_POLL_INTERVAL).await;
            let applied_ms = self.replica.read_state().get_clock_ms();
            self.update_leader_state(|leader| {
                leader.clock.read_time();
                leader.clock.record_applied_time(applied_ms);
            });
        }
    }

    /// Brings the clock up to date for a command that is proposed next, unless this fails.
    pub(super) fn refresh_clock(&self) -> Result<(), RpcError> {
        // The state stays locked, so that no other command overtakes this proposal.
        let mut leader_state = self.leader_state.lock();
        let term = self.replica.get_leadership().term;
        // An elected replica accepts commands before `start_term`. They need its wall time too.
        let mut leader = leader_state.as_mut().filter(|leader| leader.term == term);
        let unix_ms = self.context.environment.get_unix_ms();
        let command = (leader.as_mut())
            .and_then(|leader| self.create_clock_command(leader, MAX_CLOCK_AGE_FOR_COMMANDS, 0));
        // Programs such as make compare the commit times of files in different groups.
        if leader.as_ref().is_some_and(|leader| leader.clock_unix_ms == unix_ms) {
            return Ok(());
        }
        let command = command.unwrap_or_else(|| Command::AdvanceClock {
            // Every clock command starts the pending TTLs, which an older value would shorten.
            now_ms: leader.as_mut().map_or(0, |leader| leader.clock.begin_proposal()),
            unix_ms,
            applied_commit_count: 0,
        });
        self.replica.propose_lazily(command)?;
        if let Some(leader) = leader {
            leader.clock_unix_ms = unix_ms;
        }
        Ok(())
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
            (leader.clock_time, leader.clock_unix_ms) = (Some(now), 0);
            Command::AdvanceClock {
                now_ms: leader.clock.begin_proposal(),
                unix_ms: self.context.environment.get_unix_ms(),
                applied_commit_count,
            }
        })
    }
}
