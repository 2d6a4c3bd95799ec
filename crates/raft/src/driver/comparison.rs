//! Compares the history and the state with those of each peer, by the rules of [`crate::agreement`].
//!
//! The leader logs a *state check*, at which every replica computes the digest of its state on
//! another thread. Probes carry the latest digest and the [`History`].

use std::time::Duration;

use piecelog_proto::NodeId;
use tokio::time::Instant;

use super::Driver;
use crate::StateMachine;
use crate::agreement::{Agreement, Comparisons, StateDigest};
use crate::completion::Completion;
use crate::history::History;
use crate::log::LogEntry;
use crate::message::{Probe, RaftMessage};

/// The pause between the checks of a group is at least this multiple of the time for its digest.
const PAUSE_FACTOR: u32 = 100;

pub(super) struct StateChecks {
    pub comparisons: Comparisons,
    pub agreement: Agreement,
    /// The index of the last check that the applier was given.
    pub dispatched_index: u64,
    /// When the last digest was complete, and how long its computation took.
    digest_time: Instant,
    digest_duration: Duration,
}

impl StateChecks {
    pub fn new(agreement: Agreement) -> Self {
        Self {
            comparisons: Comparisons::default(),
            agreement,
            dispatched_index: 0,
            digest_time: Instant::now(),
            digest_duration: Duration::ZERO,
        }
    }
}

impl<S: StateMachine> Driver<S> {
    pub(super) fn is_in_conflict(&self, peer: NodeId) -> bool {
        self.state_checks.comparisons.conflicting_peers().contains(&peer)
    }

    /// Returns whether no quorum has decided a current conflict in favor of this replica.
    pub(super) fn has_undecided_conflict(&self) -> bool {
        self.state_checks.agreement == Agreement::Diverged
            && !self.state_checks.comparisons.conflicting_peers().is_empty()
    }

    pub(super) fn compare_probe(&mut self, sender: NodeId, probe: &Probe) {
        self.compare_history(sender, &probe.history);
        let digest_index = probe.digest.map_or(0, |digest| digest.index);
        self.peers.entry(sender).or_default().digest_index = Some(digest_index);
        if let Some(digest) = probe.digest {
            self.state_checks.comparisons.set_peer_digest(sender, digest);
        }
        self.compare_digests();
        // A member that has started from a later snapshot needs another check.
        if let Some(requests) = &mut self.leader_requests
            && let Some(index) = requests.state_check_index
            && (probe.state_check_index + 1..=probe.history.position().index).contains(&index)
            && self.state_checks.comparisons.own_digest().is_some_and(|own| own.index == index)
            && self.membership.list_members().contains(&sender)
            && !self.state_checks.comparisons.conflicting_peers().contains(&sender)
        {
            requests.state_check_index = None;
        }
    }

    fn compare_history(&mut self, peer: NodeId, history: &History) {
        let log = &self.node.store().log;
        if self.history.conflicts_with(history)
            || history.iter_known_entries().any(|entry| log.has_other_hash(entry))
        {
            self.record_conflict(peer, "history");
        }
    }

    /// Returns false for a message that the library would misread, because it takes two entries
    /// with the same term and index for equal, and a committed entry for one of every leader.
    pub(super) fn compare_message(&mut self, sender: NodeId, message: &RaftMessage) -> bool {
        if let Some(snapshot) = message.snapshot() {
            self.compare_history(sender, &snapshot.history);
        }
        let log = &self.node.store().log;
        if message.iter_entry_ids().any(|entry| log.has_other_hash(entry)) {
            self.record_conflict(sender, "history");
            return false;
        }
        // The entries of a deposed leader can contradict committed ones without any fork.
        let is_contradicted = match message.get_acknowledged_entry() {
            Some(entry) => {
                entry.position.index >= log.base().position.index && !log.contains(entry)
            }
            None => message.iter_entry_ids().any(|entry| self.history.contradicts(entry)),
        };
        // The answer to an outdated term tells the sender the current one.
        let is_outdated = message.term() < self.node.raft.term;
        (is_outdated || !is_contradicted) && !self.is_in_conflict(sender)
    }

    pub(super) fn record_digest(&mut self, digest: StateDigest, duration: Duration) {
        let checks = &mut self.state_checks;
        (checks.digest_time, checks.digest_duration) = (Instant::now(), duration);
        checks.comparisons.set_own_digest(digest);
        self.compare_digests();
        let peers = self.membership.list_members().into_iter();
        peers.filter(|&peer| peer != self.host.node).for_each(|peer| drop(self.send_probe(peer)));
    }

    fn compare_digests(&mut self) {
        for peer in self.state_checks.comparisons.compare_digests() {
            self.record_conflict(peer, "state");
        }
        self.update_agreement();
    }

    fn record_conflict(&mut self, peer: NodeId, subject: &str) {
        if !self.state_checks.comparisons.record_conflict(peer) {
            return;
        }
        if self.membership.list_members().contains(&peer) {
            let (group, index) = (self.replica.group, self.history.position().index);
            tracing::error!(%group, %peer, index, "the {subject} of a peer differs from this replica's");
        }
        self.disconnect_peer(peer);
        self.update_agreement();
        self.publish_status();
    }

    pub(super) fn update_agreement(&mut self) {
        let (node, comparisons) = (self.host.node, &self.state_checks.comparisons);
        let is_silent = |peer| self.is_silent(peer);
        let (group, previous) = (self.replica.group, self.state_checks.agreement);
        let is_uncompared = previous == Agreement::Uncompared;
        let agreement = match comparisons.decide_agreement(node, &self.membership, is_silent) {
            _ if self.membership.is_sole_voter(node) => self.decide_agreement_of_sole_voter(),
            Some(Agreement::Diverged) => Agreement::Diverged,
            // The digest of a follower may precede a fork that only the leader's history shows.
            _ if is_uncompared && !self.has_all_digests(0) => return,
            Some(agreement) => agreement,
            None if is_uncompared => Agreement::Unconfirmed,
            None => return,
        };
        if agreement == Agreement::Confirmed {
            // A former member may never send another message.
            let peers = Vec::from_iter(comparisons.conflicting_peers().iter().copied());
            for peer in peers {
                if !self.membership.list_members().contains(&peer) && self.is_idle(peer) {
                    self.state_checks.comparisons.remove_peer(peer);
                }
            }
        }
        if agreement == previous {
            return;
        } else if agreement == Agreement::Diverged {
            tracing::error!(%group, "the replica refuses requests until a majority confirms its state");
        } else if previous == Agreement::Diverged {
            tracing::info!(%group, "a majority has confirmed the state of the replica");
        }
        self.state_checks.agreement = agreement;
        self.replica.agreement.store(agreement);
        self.replica.applied_index.send_modify(|_| {});
        self.publish_status();
    }

    /// A quorum of one wins no conflict, except against the nodes that its recovery has given up.
    fn decide_agreement_of_sole_voter(&self) -> Agreement {
        let StateChecks { comparisons, agreement, .. } = &self.state_checks;
        if comparisons.conflicting_peers().iter().any(|&peer| !self.host.is_lost(peer)) {
            Agreement::Diverged
        } else if *agreement == Agreement::Diverged || self.restart.is_recovering() {
            *agreement
        } else {
            Agreement::Confirmed
        }
    }

    /// Makes the history of this replica that of its group, at an operator's request.
    pub(super) fn discard_conflicts(&mut self) {
        self.state_checks.comparisons = Comparisons::default();
        self.state_checks.agreement = Agreement::Unconfirmed;
        self.replica.agreement.store(Agreement::Unconfirmed);
    }

    /// Returns whether each other voter is silent, or has sent a digest at `min_index` or later.
    /// With `min_index` 0, any probe counts.
    fn has_all_digests(&self, min_index: u64) -> bool {
        self.membership.list_voters().into_iter().all(|voter| {
            let digest_index = self.peers.get(&voter).and_then(|peer| peer.digest_index);
            voter == self.host.node || self.is_silent(voter) || digest_index >= Some(min_index)
        })
    }

    /// Completes at once unless this replica leads.
    pub(super) fn request_state_check(&mut self, completion: Completion<()>) {
        let last_index = self.get_last_position().index;
        match &mut self.leader_requests {
            Some(requests) => requests.state_check_requests.push((last_index, completion)),
            None => completion.complete(Ok(())),
        }
    }

    /// Once the last check is complete, schedules another if a caller waits for it, or if the group
    /// is in use and the pause has ended.
    pub(super) fn schedule_state_check(&mut self) {
        let Some(index) = self.state_checks.comparisons.own_digest().map(|own| own.index) else {
            return;
        };
        let has_all_digests = self.has_all_digests(index);
        let requests = self.leader_requests.as_mut();
        let Some(requests) = requests.filter(|requests| requests.state_check_index == Some(index))
        else {
            return;
        };
        let is_complete = |request: &mut (u64, _)| has_all_digests && request.0 < index;
        for (_, completion) in requests.state_check_requests.extract_if(.., is_complete) {
            completion.complete(Ok(()));
        }
        let (options, checks) = (&self.host.options, &self.state_checks);
        let pause = options.state_check_interval.max(checks.digest_duration * PAUSE_FACTOR);
        let is_in_use = requests.last_proposal_time.elapsed() <= options.tick_interval;
        if requests.state_check_requests.iter().any(|request| request.0 >= index)
            || (is_in_use && checks.digest_time.elapsed() >= pause)
        {
            requests.state_check_index = None;
        }
    }

    pub(super) fn propose_state_check(&mut self) {
        if let Some(requests) = &mut self.leader_requests
            && requests.state_check_index.is_none()
            && self.node.raft.lead_transferee.is_none()
        {
            let entry = LogEntry { is_state_check: true, ..LogEntry::default() };
            self.node
                .propose(entry.encode_context(), Vec::new())
                .expect("a leader accepts proposals");
            requests.state_check_index = Some(self.node.raft.raft_log.last_index());
        }
    }
}
