//! Decides when to start an election, and when to hand the leadership to another voter.

use piecelog_proto::NodeId;
use raft::{ProgressState, StateRole};

use super::Driver;
use crate::StateMachine;

/// Voters time out this many ticks apart, in a fixed order, so that they do not split the vote.
const TICKS_PER_RANK: usize = 2;
/// A repeated election is delayed by a random number of ticks below this one.
const RETRY_JITTER_TICKS: u64 = 4;
/// A follower counts as responsive for this many ticks after its last message.
const RESPONSIVE_TICKS: u32 = 3;

impl<S: StateMachine> Driver<S> {
    pub(super) fn tick_election_timer(&mut self) {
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
        self.recovery.is_none()
            && log.persisted == log.last_index()
            && log.applied + 1 >= log.first_index()
    }

    /// Acts as if the leader had been silent for the election timeout.
    pub(super) fn expire_leader_timeout(&mut self) {
        self.node.raft.election_elapsed = self.node.raft.election_timeout();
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

    /// Returns the matched index of `follower` if it is responsive and receives new entries.
    pub(super) fn get_replicated_index(&self, follower: NodeId) -> Option<u64> {
        let progress = self.node.raft.prs().get(follower.0)?;
        let silence = self.get_contact_time(follower)?.elapsed();
        let is_responsive = silence < self.host.options.tick_interval * RESPONSIVE_TICKS;
        (is_responsive && progress.state == ProgressState::Replicate).then_some(progress.matched)
    }

    /// Starts a transfer to the most up-to-date responsive voter among `targets`.
    pub(super) fn transfer_leadership(&mut self, targets: impl IntoIterator<Item = NodeId>) {
        if !self.is_leader() || self.node.raft.lead_transferee.is_some() {
            return;
        }
        let rate_target = |target| Some((self.get_replicated_index(target)?, target));
        if let Some((_, target)) = targets.into_iter().filter_map(rate_target).max() {
            self.node.transfer_leader(target.0);
        }
    }

    /// Gives up the leadership before the backlog of a stalled disk makes it refuse commands.
    pub(super) fn avoid_slow_disk(&mut self) {
        let log = &self.node.raft.raft_log;
        let write_duration = self.pending_writes.front().map(|write| write.start_time.elapsed());
        if log.committed > log.persisted
            && write_duration > Some(self.host.options.slow_disk_timeout)
        {
            self.transfer_leadership(self.membership.voters.clone());
        }
    }
}
