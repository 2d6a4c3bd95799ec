//! Probes, with which replicas exchange their incarnations, reports and round-trip times.

use std::time::Duration;

use piecelog_proto::{NodeId, RpcError};

use super::Driver;
use crate::StateMachine;
use crate::message::{Content, Probe};
use crate::recovery::Report;

const PROBE_INTERVAL_TICKS: u64 = 8;

impl<S: StateMachine> Driver<S> {
    /// Probes each tick during recovery, and also a new member, which would otherwise discard the
    /// first message of an election.
    pub(super) fn probe_peers(&self) {
        let mut peers = self.membership.list_members();
        let tick_count =
            self.host.start_time.elapsed().div_duration_f64(self.host.options.tick_interval);
        if let Some(recovery) = &self.recovery {
            peers.extend(recovery.list_other_voters().chain(self.peers.keys().copied()));
        } else if !(tick_count as u64).is_multiple_of(PROBE_INTERVAL_TICKS) {
            peers.retain(|&peer| self.get_contact_time(peer).is_none());
        }
        peers.remove(&self.host.node);
        peers.into_iter().for_each(|peer| drop(self.send_probe(peer)));
    }

    pub(super) fn send_probe(&self, recipient: NodeId) -> Result<(), RpcError> {
        let probe = self.create_probe(self.host.start_time.elapsed());
        self.send_content(recipient, Content::ProbeRequest(probe))
    }

    pub(super) fn handle_probe_request(&mut self, sender: NodeId, probe: &Probe) {
        self.handle_report(sender, &probe.report);
        drop(
            self.send_content(
                sender,
                Content::ProbeResponse(self.create_probe(probe.request_time)),
            ),
        );
    }

    pub(super) fn handle_probe_response(&mut self, sender: NodeId, probe: &Probe) {
        self.handle_report(sender, &probe.report);
        if let Some(peer) = self.peers.get_mut(&sender) {
            peer.round_trip = self.host.start_time.elapsed().checked_sub(probe.request_time);
            peer.best_round_trip = probe.best_round_trip;
        }
    }

    /// Returns the round-trip time between `node` and its nearest voter.
    pub(super) fn get_best_round_trip(&self, node: NodeId) -> Option<Duration> {
        if node != self.host.node {
            return self.peers.get(&node)?.best_round_trip;
        }
        self.membership.voters.iter().filter_map(|voter| self.peers.get(voter)?.round_trip).min()
    }

    fn create_probe(&self, request_time: Duration) -> Probe {
        let report = Report {
            term: self.node.raft.term,
            last_position: self.get_last_position(),
            committed_position: self.dispatched_position,
            membership: self.membership.clone(),
        };
        Probe { report, request_time, best_round_trip: self.get_best_round_trip(self.host.node) }
    }
}
