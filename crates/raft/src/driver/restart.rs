//! Enforces the rules of [`crate::recovery`], and waives them for a disk that is provably intact.

use piecelog_proto::NodeId;
use raft::eraftpb::{Message, MessageType};

use super::Driver;
use crate::StateMachine;
use crate::log::LogPosition;
use crate::recovery::{Recovery, RecoveryContext, VoteLimits};

impl<S: StateMachine> Driver<S> {
    pub(super) fn advance_recovery(&mut self) {
        if let Some(mut recovery) = self.recovery.take() {
            recovery.record_membership(self.dispatched_position, &self.membership);
            let limits = self.enforce_term_limit(&recovery);
            let is_up_to_date =
                limits.is_some_and(|limits| self.get_last_position() >= limits.position);
            if !is_up_to_date && !self.may_waive_recovery(&recovery) {
                self.recovery = Some(recovery);
                return;
            }
            self.witness.record_activity();
            let (group, node) = (self.replica.group, self.host.node);
            tracing::debug!(%group, %node, is_waived = !is_up_to_date, ?recovery, "recovered");
            if self.get_leader().is_none() && self.membership.voters.first() == Some(&node) {
                self.expire_leader_timeout();
            }
        }
        self.lineage = Some(self.witness.get_lineage());
    }

    /// Returns whether the replica has never had the group's state.
    pub(super) fn is_new(&self) -> bool {
        self.get_last_position().index == 0
            && self.recovery.as_ref().is_some_and(|recovery| recovery.known_committed_index() == 0)
    }

    pub(super) fn build_recovery_context(&self, recovery: &Recovery) -> RecoveryContext {
        let hosts = self.host.list_hosts(self.replica.group);
        let reachable =
            Vec::from_iter(recovery.list_other_voters().filter(|&voter| !self.is_silent(voter)));
        let is_wiped = |host: &NodeId| self.host.wiped_nodes.lock().contains(host);
        RecoveryContext {
            is_new: self.is_new(),
            is_suspect: self
                .lineage
                .is_none_or(|lineage| self.witness.may_be_rolled_back(lineage, &reachable)),
            lost_hosts: hosts.iter().copied().filter(|&host| self.host.is_lost(host)).collect(),
            wiped_hosts: hosts.iter().copied().filter(is_wiped).collect(),
            hosts,
        }
    }

    /// Once the limits are known, gives up the vote in every term in which it may have been cast.
    fn enforce_term_limit(&mut self, recovery: &Recovery) -> Option<VoteLimits> {
        let limits = recovery.compute_limits(&self.build_recovery_context(recovery));
        self.vote_limits =
            limits.filter(|limits| !self.detect_lost_commits(recovery, limits.position));
        let term = self.vote_limits?.term;
        let raft = &mut self.node.raft;
        if raft.term < term {
            raft.become_follower(term, raft::INVALID_ID);
        }
        if raft.term == term && raft.vote == raft::INVALID_ID {
            raft.vote = raft.id;
        }
        self.vote_limits
    }

    /// Returns whether corruption has destroyed every copy of a committed entry. The group then stays
    /// unavailable rather than answer from an older state.
    fn detect_lost_commits(&mut self, recovery: &Recovery, reported_position: LogPosition) -> bool {
        let last_index = reported_position.max(self.get_last_position()).index;
        let (group, committed_index) = (self.replica.group, recovery.known_committed_index());
        if last_index < committed_index && !self.has_lost_commits {
            tracing::error!(%group, last_index, committed_index, "no voter has all committed entries");
        }
        self.has_lost_commits = last_index < committed_index;
        self.has_lost_commits
    }

    /// Returns whether a voter is silent, and the others agree that the disk has lost nothing.
    fn may_waive_recovery(&self, recovery: &Recovery) -> bool {
        let (silent, reachable): (Vec<_>, Vec<_>) =
            recovery.list_other_voters().partition(|&voter| self.is_silent(voter));
        !silent.is_empty()
            && recovery.membership().has_quorum(|voter| !silent.contains(&voter))
            && self.lineage.is_some_and(|lineage| self.witness.is_intact(lineage, &reachable))
    }

    /// Returns whether each reachable voter would confirm the disk after a power loss.
    pub(super) fn is_witnessed(&self) -> bool {
        self.membership.voters.iter().all(|&voter| {
            voter == self.host.node || self.is_silent(voter) || self.witness.is_witnessed_by(voter)
        })
    }

    fn is_silent(&self, peer: NodeId) -> bool {
        let contact_time = self.get_contact_time(peer).unwrap_or(self.start_time);
        contact_time.elapsed() >= self.host.options.recovery_timeout
    }

    pub(super) fn is_message_permitted(&self, message: &Message) -> bool {
        let Some(recovery) = &self.recovery else { return true };
        let is_vote_request = matches!(
            message.msg_type,
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote
        );
        let position = LogPosition { term: message.log_term, index: message.index };
        recovery.has_report(NodeId(message.from))
            && !(is_vote_request && self.is_new())
            && self
                .vote_limits
                .is_some_and(|limits| !is_vote_request || position >= limits.position)
    }

    pub(super) fn list_awaited_nodes(&self) -> Vec<NodeId> {
        let Some(recovery) = &self.recovery else { return Vec::new() };
        let context = self.build_recovery_context(recovery);
        let mut nodes = recovery.list_missing_reports(&context);
        nodes.retain(|&node| self.is_silent(node) || recovery.has_report(node));
        // A voter that fell silent after its report may have the only log that reaches the limit.
        let silent_voters = recovery.list_other_voters().filter(|&voter| self.is_silent(voter));
        nodes.extend(silent_voters.filter(|&voter| !context.is_exempt(voter)));
        nodes.into_iter().collect()
    }
}
