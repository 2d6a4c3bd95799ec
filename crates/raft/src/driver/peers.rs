//! Exchanges envelopes with the other replicas of the group.
//!
//! A peer may lose data whenever it restarts. A message is therefore addressed to the incarnation
//! whose messages caused it, and what one incarnation acknowledged never counts for another.

use std::time::Duration;

use piecelog_proto::{NodeId, RpcError};
use raft::SnapshotStatus;
use raft::eraftpb::{Message, MessageType};
use tokio::time::Instant;

use super::Driver;
use super::delay_filter::DelayFilter;
use crate::StateMachine;
use crate::log::LogPosition;
use crate::message::{Content, Envelope, Incarnation, RaftMessage};

#[derive(Default)]
pub(super) struct Peer {
    incarnation: Option<Incarnation>,
    /// When the peer last sent anything.
    message_time: Option<Instant>,
    /// When the peer last addressed the current incarnation of this replica, unless they conflict.
    contact_time: Option<Instant>,
    /// When the peer last answered a probe, unless it was blocked and did not serve its entries.
    pub unblocked_report_time: Option<Instant>,
    /// The last round-trip time to the peer.
    pub round_trip: Option<Duration>,
    /// The round-trip time within which the peer reaches a majority of the voters.
    pub quorum_round_trip: Option<Duration>,
    pub is_caught_up: bool,
    /// The index of the digest in the last probe of the peer, or 0. `None` before its first probe.
    pub digest_index: Option<u64>,
    /// The arrival time and the term of the last heartbeat, or of the last response to one.
    last_heartbeat: Option<(Instant, u64)>,
    delay_filter: DelayFilter,
}

impl<S: StateMachine> Driver<S> {
    pub(super) fn get_contact_time(&self, peer: NodeId) -> Option<Instant> {
        self.peers.get(&peer)?.contact_time
    }

    /// Returns whether `peer` has sent nothing for as long as a silent one, even during a conflict.
    pub(super) fn is_idle(&self, peer: NodeId) -> bool {
        let message_time = self.peers.get(&peer).and_then(|peer| peer.message_time);
        message_time.is_none_or(|time| time.elapsed() >= self.host.options.recovery_timeout)
    }

    pub(super) fn handle_envelope(&mut self, envelope: Envelope) {
        let Envelope { sender, sender_incarnation: incarnation, .. } = envelope;
        let is_current = envelope.recipient_incarnation == Some(self.incarnation);
        let peer = self.peers.entry(sender).or_default();
        if peer.incarnation != Some(incarnation) {
            // The sender has moved with its disk, whichever node answers at its old address.
            self.host.wiped_nodes.lock().remove(&sender);
        }
        peer.message_time = Some(Instant::now());
        peer.contact_time = peer.message_time.filter(|_| is_current);
        if peer.incarnation.replace(incarnation).is_some_and(|old| old != incarnation) {
            (peer.is_caught_up, peer.delay_filter) = (false, DelayFilter::default());
            peer.last_heartbeat = None;
            self.state_checks.comparisons.remove_peer(sender);
            self.reset_peer(sender);
        } else if self.state_checks.comparisons.conflicting_peers().contains(&sender) {
            peer.contact_time = None;
        }
        if let Some(recovery) = &mut self.restart.recovery
            && recovery.record_incarnation(sender, incarnation)
        {
            self.probe_peers();
        }
        match envelope.content {
            _ if !is_current => drop(self.send_probe(sender)),
            Content::ProbeRequest(probe) => {
                self.compare_probe(sender, &probe);
                self.handle_probe_request(sender, &probe);
            }
            Content::ProbeResponse(probe) => {
                self.compare_probe(sender, &probe);
                self.handle_probe_response(sender, &probe);
            }
            Content::EntriesRequest { committed_index, terms } => {
                self.handle_entries_request(sender, committed_index, terms);
            }
            Content::EntriesResponse { last_position, append } => {
                self.handle_entries_response(sender, last_position, append);
            }
            Content::Raft(message) => {
                if self.compare_message(sender, &message)
                    && let Some(message) = message.into_raft(sender, self.host.node)
                    && self.is_message_permitted(&message)
                    && self.check_delay(&message, envelope.sender_uptime)
                {
                    self.handle_message(message);
                }
            }
        }
    }

    /// Returns false for a message of a leader that has suddenly become slow.
    fn check_delay(&mut self, message: &Message, sender_uptime: Duration) -> bool {
        self.measure_heartbeat_gap(message);
        if !matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat) {
            return true;
        }
        let byte_count = message.entries.iter().map(|entry| entry.data.len()).sum();
        let filter = &mut self.peers.entry(NodeId(message.from)).or_default().delay_filter;
        let election_timeout = self.host.options.election_timeout;
        filter.accept_message(sender_uptime, byte_count, election_timeout, self.timeout_extension)
    }

    fn measure_heartbeat_gap(&mut self, message: &Message) {
        use MessageType::{MsgHeartbeat, MsgHeartbeatResponse};
        if matches!(message.msg_type, MsgHeartbeat | MsgHeartbeatResponse)
            && let Some(peer) = self.peers.get_mut(&NodeId(message.from))
            && let now = Instant::now()
            && let Some((time, term)) = peer.last_heartbeat.replace((now, message.term))
            && term == message.term
        {
            let (uptime, options) = (now - self.host.start_time, &self.host.options);
            self.host.heartbeat_gaps.lock().record_gap(now - time, uptime, options);
        }
    }

    /// Treats `peer`, with which this replica conflicts, as if it had stopped.
    pub(super) fn disconnect_peer(&mut self, peer: NodeId) {
        let state = self.peers.entry(peer).or_default();
        (state.contact_time, state.is_caught_up) = (None, false);
        self.reset_peer(peer);
        self.transfer_request.take_if(|request| request.from == peer.0);
        if self.get_leader() == Some(peer) {
            self.node.raft.become_follower(self.node.raft.term, raft::INVALID_ID);
        }
    }

    /// Discards everything that stems from another incarnation of `peer`.
    fn reset_peer(&mut self, peer: NodeId) {
        let pending_messages = self.pending_writes.iter_mut().map(|write| &mut write.messages);
        for messages in pending_messages.chain([&mut self.node.raft.msgs]) {
            messages.retain(|message| message.to != peer.0);
        }
        let next_index = self.get_last_position().index + 1;
        if let Some(progress) = self.node.raft.mut_prs().get_mut(peer.0) {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next_index);
        }
    }

    fn handle_message(&mut self, message: Message) {
        if !message.entries.is_empty() {
            // The leader has abandoned any transfer.
            self.transfer_request = None;
        }
        if message.msg_type == MessageType::MsgRequestPreVote {
            self.expire_silent_leader();
        }
        match message.msg_type {
            MessageType::MsgSnapshot => self.handle_snapshot_offer(message),
            MessageType::MsgTimeoutNow => self.transfer_request = Some(message),
            MessageType::MsgAppend if self.replica.count_available_bytes() == 0 => {}
            _ => self.step_message(message),
        }
    }

    pub(super) fn step_message(&mut self, message: Message) {
        let (sender, raft) = (message.from, &self.node.raft);
        let old_vote = (raft.term, raft.vote);
        let position = LogPosition { term: message.log_term, index: message.index };
        // The only error is a response from a node that is no longer a member.
        drop(self.node.step(message));
        if self.node.raft.vote == sender && old_vote != (self.node.raft.term, sender) {
            self.assert_vote_is_permitted(NodeId(sender), position);
        }
        // After a delayed rejection, the library would probe below the matched index forever.
        if let Some(progress) = self.node.raft.mut_prs().get_mut(sender) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    pub(super) fn send_messages(&mut self, messages: Vec<Message>) {
        for message in messages {
            let recipient = message.to;
            if message.msg_type == MessageType::MsgSnapshot {
                // The follower pulls the file. The offer is repeated until it has caught up.
                self.node.report_snapshot(recipient, SnapshotStatus::Failure);
                if self.has_undecided_conflict() {
                    // The copy would decide the conflict, whichever state is the true one.
                    continue;
                }
                self.snapshots.record_offer();
            }
            self.assert_acknowledgement_is_durable(&message);
            let message = RaftMessage::from_raft(message, &self.node.store().log);
            if (message.filter(|_| !self.is_in_conflict(NodeId(recipient)))).is_none_or(|message| {
                self.send_content(NodeId(recipient), Content::Raft(message)).is_err()
            }) {
                self.node.report_unreachable(recipient);
            }
        }
    }

    fn assert_acknowledgement_is_durable(&self, message: &Message) {
        let (group, index, durable_index) = (self.replica.group, message.index, self.durable_index);
        // A later leader may have replaced the entries of an earlier term.
        if message.msg_type == MessageType::MsgAppendResponse
            && !message.reject
            && message.term == self.node.raft.term
        {
            assert!(
                index <= durable_index,
                "I7: group {group} acknowledges index {index}, but is durable up to {durable_index}"
            );
        }
    }

    pub(super) fn send_content(&self, recipient: NodeId, content: Content) -> Result<(), RpcError> {
        let cluster_router = &self.host.cluster_router;
        let endpoint = cluster_router.get_endpoint(recipient).ok_or(RpcError::StaleMap)?;
        let envelope = Envelope {
            group: self.replica.group,
            sender: self.host.node,
            sender_incarnation: self.incarnation,
            sender_uptime: self.host.start_time.elapsed(),
            recipient_incarnation: self.peers.get(&recipient).and_then(|peer| peer.incarnation),
            content,
        };
        cluster_router.pool().notify(&endpoint, &envelope, Vec::new())
    }
}
