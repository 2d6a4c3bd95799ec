//! Probes, with which replicas exchange their incarnations, reports and round-trip times.

use std::time::Duration;

use piecelog_proto::{NodeId, RpcError};
use raft::StateRole;
use tokio::time::Instant;

use super::Driver;
use crate::StateMachine;
use crate::log::LogPosition;
use crate::message::{Content, Probe, ProbeOrigin};
use crate::recovery::{Recovery, Report};

const PROBE_INTERVAL_TICKS: u64 = 8;

impl<S: StateMachine> Driver<S> {
    /// Probes each tick during recovery, and also a new member, which would otherwise discard the
    /// first message of an election.
    pub(super) fn probe_peers(&self) {
        let mut peers = self.membership.list_members();
        let tick_count =
            self.host.start_time.elapsed().div_duration_f64(self.host.options.tick_interval);
        if let Some(recovery) = &self.restart.recovery {
            peers.extend(recovery.list_other_voters().chain(self.peers.keys().copied()));
            if recovery.is_sole_voter() {
                peers.extend(self.host.list_hosts(self.replica.group));
            }
            peers.extend(recovery.list_missing_reports(&self.build_recovery_context(recovery)));
        } else if !(tick_count as u64).is_multiple_of(PROBE_INTERVAL_TICKS) {
            peers.retain(|&peer| {
                self.get_contact_time(peer).is_none() && !self.is_in_conflict(peer)
            });
        }
        peers.remove(&self.host.node);
        peers.into_iter().for_each(|peer| drop(self.send_probe(peer)));
    }

    pub(super) fn send_probe(&self, recipient: NodeId) -> Result<(), RpcError> {
        let probe = self.create_probe(ProbeOrigin {
            uptime: self.host.start_time.elapsed(),
            recovery_round: self.restart.recovery.as_ref().map_or(0, Recovery::round),
        });
        self.send_content(recipient, Content::ProbeRequest(probe))
    }

    pub(super) fn handle_probe_request(&mut self, sender: NodeId, probe: &Probe) {
        if !self.is_in_conflict(sender) {
            self.learn_committed_position(probe.history.position());
            if let Some(recovery) = &mut self.restart.recovery {
                recovery.record_membership(&probe.report.membership);
            }
        }
        if self.get_leader() == Some(sender) {
            let index = probe.history.position().index;
            self.advertised_indexes = [self.advertised_indexes[1], Some(index)];
        }
        if probe.is_blocked && probe.serves_entries {
            self.request_entries(sender, probe.report.last_position);
        }
        drop(self.send_content(sender, Content::ProbeResponse(self.create_probe(probe.origin))));
    }

    pub(super) fn handle_probe_response(&mut self, sender: NodeId, probe: &Probe) {
        if self.is_in_conflict(sender) {
            return;
        }
        let peer = self.peers.entry(sender).or_default();
        peer.round_trip = self.host.start_time.elapsed().checked_sub(probe.origin.uptime);
        (peer.quorum_round_trip, peer.is_caught_up) = (probe.quorum_round_trip, probe.is_caught_up);
        if !probe.is_blocked || probe.serves_entries {
            peer.unblocked_report_time = Some(Instant::now());
        }
        let context =
            self.restart.recovery.as_ref().map(|recovery| self.build_recovery_context(recovery));
        if let Some((recovery, context)) = self.restart.recovery.as_mut().zip(context) {
            let (peer, round) = ((sender, probe.is_caught_up), probe.origin.recovery_round);
            recovery.record_report(peer, round, &probe.report, context.condition);
            self.advance_recovery();
        }
    }

    /// Returns the round-trip time within which `node` reaches a majority of the voters.
    pub(super) fn get_quorum_round_trip(&self, node: NodeId) -> Option<Duration> {
        if node != self.host.node {
            return self.peers.get(&node)?.quorum_round_trip;
        }
        let voters = &self.membership.voters;
        let mut round_trips =
            Vec::from_iter(voters.iter().filter_map(|voter| self.peers.get(voter)?.round_trip));
        round_trips.sort();
        round_trips.get((voters.len() / 2).checked_sub(1)?).copied()
    }

    /// Returns whether this node leads, or has applied what the leader had committed a moment ago.
    pub(super) fn is_caught_up(&self) -> bool {
        let applied_index = self.replica.get_applied_index();
        let mut advertised_indexes = self.advertised_indexes.into_iter().flatten();
        self.is_leader()
            || (!self.restart.is_recovering()
                && advertised_indexes.any(|index| index <= applied_index))
    }

    /// Even without a leader, the replica with the longest log must learn that it has become a voter.
    fn learn_committed_position(&mut self, LogPosition { term, index }: LogPosition) {
        if self.node.raft.state == StateRole::Follower {
            self.node.raft.raft_log.maybe_commit(index, term);
        }
    }

    pub(super) fn create_report(&self) -> Report {
        Report {
            term: self.node.raft.term,
            last_position: self.get_last_position(),
            membership: self.get_newest_membership(),
        }
    }

    fn create_probe(&self, origin: ProbeOrigin) -> Box<Probe> {
        Box::new(Probe {
            report: self.create_report(),
            origin,
            quorum_round_trip: self.get_quorum_round_trip(self.host.node),
            is_caught_up: self.is_caught_up(),
            is_blocked: self.is_blocked(),
            serves_entries: true,
            history: self.history.clone(),
            state_check_index: self.state_checks.dispatched_index,
            digest: self.state_checks.comparisons.own_digest(),
        })
    }
}
