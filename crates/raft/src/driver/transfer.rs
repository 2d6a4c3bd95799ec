//! Hands the leadership to another voter: on request, or because this node is slow or isolated.

use std::time::Duration;

use piecelog_proto::NodeId;
use tokio::time::Instant;

use super::Driver;
use crate::StateMachine;

/// A follower counts as responsive for this many ticks after its last message.
const RESPONSIVE_TICKS: usize = 3;
/// A node is slow only if another is this many times faster, which rules out a common cause.
const SLOWNESS_FACTOR: u32 = 4;

impl<S: StateMachine> Driver<S> {
    /// Returns the matched index of `follower` if it is responsive.
    pub(super) fn get_replicated_index(&self, follower: NodeId) -> Option<u64> {
        let progress = self.node.raft.prs().get(follower.0)?;
        self.is_responsive(follower).then_some(progress.matched)
    }

    fn is_responsive(&self, peer: NodeId) -> bool {
        let max_silence = self.host.options.tick_interval * RESPONSIVE_TICKS as u32;
        self.get_contact_time(peer).is_some_and(|time| time.elapsed() < max_silence)
    }

    /// Steps down when no quorum has answered for the election timeout. Followers that still hear
    /// this node would wait for another timeout, so one of them is told to start an election.
    pub(super) fn check_isolation(&mut self) {
        let is_reachable = |voter| voter == self.host.node || self.is_responsive(voter);
        let is_isolated = self.is_leader() && !self.membership.has_quorum(is_reachable);
        let tick_count = if is_isolated { self.isolated_tick_count + 1 } else { 0 };
        let election_ticks = self.node.raft.election_timeout() + self.count_extension_ticks();
        if is_isolated && tick_count + RESPONSIVE_TICKS > election_ticks {
            // A follower that answers is on this node's side of the partition.
            let followers = self.membership.voters.iter().filter(|&&voter| !is_reachable(voter));
            let target = followers.copied().max_by_key(|voter| {
                self.node.raft.prs().get(voter.0).map(|progress| progress.matched)
            });
            let raft = &mut self.node.raft;
            if let Some(target) = target {
                raft.send_timeout_now(target.0);
            }
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        self.isolated_tick_count = tick_count;
    }

    /// Starts a transfer to the most up-to-date responsive voter among `targets`. Commands wait
    /// during a transfer, so a voter that lags by more than two ticks is declined.
    pub(super) fn transfer_leadership(&mut self, targets: impl IntoIterator<Item = NodeId>) {
        if !self.is_leader() || self.node.raft.lead_transferee.is_some() {
            return;
        }
        let rate_target = |target| Some((self.get_replicated_index(target)?, target));
        if let Some((index, target)) = targets.into_iter().filter_map(rate_target).max()
            && index >= self.earlier_committed_indexes[0]
        {
            self.node.transfer_leader(target.0);
            // The library would first wait a round trip for the entries that are on their way.
            let raft = &mut self.node.raft;
            let last_index = raft.raft_log.last_index();
            let has_sent_all =
                raft.prs().get(target.0).is_some_and(|progress| progress.next_idx > last_index);
            if raft.lead_transferee.is_some() && has_sent_all && index < last_index {
                raft.send_timeout_now(target.0);
            }
        }
    }

    /// Starts the election that the leader has asked for, once the entries before it are durable.
    pub(super) fn accept_transfer(&mut self) {
        if self.may_campaign()
            && let Some(request) = self.transfer_request.take()
        {
            self.step_message(request);
        }
    }

    pub(super) fn handle_transfer_request(&mut self, target: NodeId) {
        let is_caught_up = self.peers.get(&target).is_some_and(|peer| peer.is_caught_up);
        if is_caught_up && !self.is_slower(target, self.host.node) {
            self.transfer_leadership([target]);
        }
    }

    /// Gives up the leadership if this node's disk or network has been slow for a while.
    pub(super) fn check_own_speed(&mut self) {
        self.earlier_committed_indexes =
            [self.earlier_committed_indexes[1], self.node.raft.raft_log.committed];
        let voters = self.membership.voters.iter().copied();
        let faster_voters: Vec<_> =
            voters.filter(|&voter| self.is_slower(self.host.node, voter)).collect();
        if faster_voters.is_empty() {
            self.last_fast_time = Instant::now();
        }
        let timeout = self.host.options.slow_leader_timeout;
        let log = &self.node.raft.raft_log;
        let write_duration = self.pending_writes.front().map(|write| write.start_time.elapsed());
        if self.earlier_committed_indexes[0] > log.persisted && write_duration > Some(timeout) {
            self.transfer_leadership(self.membership.voters.clone());
        } else if self.last_fast_time.elapsed() > timeout {
            self.transfer_leadership(faster_voters);
        }
    }

    fn is_slower(&self, node: NodeId, other_node: NodeId) -> bool {
        let threshold =
            |other: Duration| self.host.options.slow_round_trip.max(other * SLOWNESS_FACTOR);
        let round_trips =
            self.get_quorum_round_trip(node).zip(self.get_quorum_round_trip(other_node));
        round_trips.is_some_and(|(round_trip, other)| round_trip > threshold(other))
    }
}
