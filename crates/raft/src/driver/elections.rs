//! Decides when to start an election.

use piecelog_proto::RpcError;
use raft::StateRole;

use super::Driver;
use crate::StateMachine;

/// Voters time out this many ticks apart, in a fixed order, so that they do not split the vote.
const TICKS_PER_RANK: usize = 2;
/// A repeated election is delayed by a random number of ticks below this one.
const RETRY_JITTER_TICKS: u64 = 4;
/// A follower checks its connection to a leader that has been silent for this many ticks.
const CONNECTION_CHECK_TICKS: usize = 2;

impl<S: StateMachine> Driver<S> {
    pub(super) fn update_timeout_extension(&mut self) {
        let (uptime, options) = (self.host.start_time.elapsed(), &self.host.options);
        self.timeout_extension = self.host.heartbeat_gaps.lock().compute_extension(uptime, options);
    }

    pub(super) fn count_extension_ticks(&self) -> usize {
        self.timeout_extension.div_duration_f64(self.host.options.tick_interval) as usize
    }

    /// The library's timeouts are fixed, so this cancels the next tick of its timer. It does so only
    /// once a killed leader can be detected, and not during a transfer, for which commands wait.
    fn hold_election_timer(&mut self) {
        let (extension_ticks, raft) = (self.count_extension_ticks(), &mut self.node.raft);
        if raft.election_elapsed != CONNECTION_CHECK_TICKS {
            self.held_tick_count = 0;
        } else if self.held_tick_count < extension_ticks && raft.lead_transferee.is_none() {
            self.held_tick_count += 1;
            raft.election_elapsed -= 1;
        }
    }

    pub(super) fn tick_election_timer(&mut self) {
        self.expire_silent_leader();
        // A pre-vote disturbs nobody, so it is repeated early.
        if self.node.raft.state == StateRole::PreCandidate || self.is_leader_disconnected() {
            self.expire_leader_timeout();
        }
        self.hold_election_timer();
        if self.is_leader() || self.may_campaign() {
            // This overrides the library's choice, which does not come from the environment.
            let timeout_ticks = self.choose_election_timeout();
            self.node.raft.set_randomized_election_timeout(timeout_ticks);
            self.node.tick();
        } else {
            self.node.raft.election_elapsed += 1;
        }
    }

    /// The library requires that a candidate's log is durable and its snapshot applied.
    pub(super) fn may_campaign(&self) -> bool {
        let log = &self.node.raft.raft_log;
        !self.restart.is_recovering()
            && log.persisted == log.last_index()
            && log.applied + 1 >= log.first_index()
    }

    /// Acts as if the leader had been silent for the election timeout.
    pub(super) fn expire_leader_timeout(&mut self) {
        let raft = &mut self.node.raft;
        raft.election_elapsed = raft.election_elapsed.max(raft.election_timeout());
    }

    /// The library ignores a candidate until the election timeout, unless this precedes its request.
    pub(super) fn expire_silent_leader(&mut self) {
        let (tick_count, options) = (self.node.raft.election_elapsed, &self.host.options);
        if !self.is_leader()
            && self.get_leader().is_some()
            && options.tick_interval * tick_count as u32 >= options.leader_timeout
        {
            self.expire_leader_timeout();
        }
    }

    /// Detects the end of the leader's process even before `leader_timeout`.
    fn is_leader_disconnected(&self) -> bool {
        let is_refused = |leader| matches!(self.send_probe(leader), Err(RpcError::Refused(_)));
        !self.is_leader()
            && self.node.raft.election_elapsed >= CONNECTION_CHECK_TICKS
            && self.get_leader().is_some_and(is_refused)
    }

    fn choose_election_timeout(&self) -> usize {
        let candidates =
            self.membership.voters.iter().filter(|&&voter| Some(voter) != self.get_leader());
        let rank = candidates.take_while(|&&voter| voter != self.host.node).count();
        let jitter_ticks = match self.node.raft.state {
            StateRole::Follower | StateRole::Leader => 0,
            _ => self.host.environment.generate_random() % RETRY_JITTER_TICKS,
        };
        // The additional tick lets the other voters time out first; until then they ignore requests.
        self.node.raft.election_timeout() + 1 + rank * TICKS_PER_RANK + jitter_ticks as usize
    }
}
