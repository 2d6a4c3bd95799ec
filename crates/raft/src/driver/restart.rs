//! Enforces the rules of [`crate::recovery`].

use piecelog_proto::NodeId;
use piecelog_witness::{DiskWitness, Lineage};
use raft::eraftpb::{Message, MessageType};
use tokio::time::Instant;

use super::Driver;
use crate::StateMachine;
use crate::log::LogPosition;
use crate::membership::CommittedMembership;
use crate::recovery::{Recovery, RecoveryContext, ReplicaCondition, VoteLimits};
use crate::wal::DurableState;

/// What a replica knows about its restart.
pub(super) struct RestartGuard {
    /// Present from the start until the replica is known to be up to date.
    pub recovery: Option<Recovery>,
    vote_limits: Option<VoteLimits>,
    /// Whether all voters have reported, and none has all entries that are known to be committed.
    has_lost_commits: bool,
    pub start_time: Instant,
    pub witness: DiskWitness,
    /// The lineage in which the replica was last up to date, unless it has lost data since.
    pub lineage: Option<Lineage>,
    /// The membership in the write-ahead log. It is ahead of the state after a loss of data.
    stored_membership: CommittedMembership,
}

impl RestartGuard {
    pub fn new(node: NodeId, witness: DiskWitness, stored: DurableState) -> Self {
        Self {
            recovery: Some(Recovery::new(node, stored.committed_index)),
            vote_limits: None,
            has_lost_commits: false,
            start_time: Instant::now(),
            witness,
            lineage: stored.lineage,
            stored_membership: stored.membership,
        }
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    fn classify_disk(&self, reachable_voters: &[NodeId]) -> ReplicaCondition {
        match self.lineage {
            Some(lineage) if self.witness.is_intact(lineage, reachable_voters) => {
                ReplicaCondition::Intact
            }
            Some(lineage) if !self.witness.may_be_rolled_back(lineage, reachable_voters) => {
                ReplicaCondition::Unwitnessed
            }
            _ => ReplicaCondition::MayBeRolledBack,
        }
    }
}

impl<S: StateMachine> Driver<S> {
    pub(super) fn advance_recovery(&mut self) {
        if let Some(mut recovery) = self.restart.recovery.take() {
            recovery.record_membership(&self.get_newest_membership());
            let context = self.build_recovery_context(&recovery);
            let is_new_round = recovery.record_exemptions(&context);
            let limits = self.enforce_term_limit(&recovery, &context);
            if limits.is_none_or(|limits| self.get_last_position() < limits.position) {
                self.restart.recovery = Some(recovery);
                if is_new_round {
                    self.probe_peers();
                }
                return;
            }
            self.restart.witness.record_activity();
            let (group, node) = (self.replica.group, self.host.node);
            tracing::debug!(%group, %node, ?recovery, "recovered");
            if self.get_leader().is_none() && self.membership.voters.first() == Some(&node) {
                self.expire_leader_timeout();
            }
        }
        self.restart.lineage = Some(self.restart.witness.get_lineage());
    }

    pub(super) fn get_newest_membership(&self) -> CommittedMembership {
        let (position, stored) = (self.history.position(), &self.restart.stored_membership);
        if stored.position > position {
            return stored.clone();
        }
        CommittedMembership { position, members: self.membership.clone() }
    }

    /// Returns whether the replica knows no membership of its group.
    fn is_new(&self) -> bool {
        self.membership.is_empty() && self.restart.stored_membership.members.is_empty()
    }

    pub(super) fn build_recovery_context(&self, recovery: &Recovery) -> RecoveryContext {
        let hosts = self.host.list_hosts(self.replica.group);
        let reachable =
            Vec::from_iter(recovery.list_other_voters().filter(|&voter| !self.is_silent(voter)));
        let is_wiped = |host: &NodeId| self.host.wiped_nodes.lock().contains(host);
        RecoveryContext {
            condition: match self.is_new() {
                true => ReplicaCondition::New,
                false => self.restart.classify_disk(&reachable),
            },
            lost_hosts: hosts.iter().copied().filter(|&host| self.host.is_lost(host)).collect(),
            wiped_hosts: hosts.iter().copied().filter(is_wiped).collect(),
            unavailable_voters: (recovery.list_other_voters())
                .filter(|&voter| self.is_unavailable(voter))
                .collect(),
            hosts,
        }
    }

    /// Once the limits are known, gives up the vote in every term in which it may have been cast.
    fn enforce_term_limit(
        &mut self,
        recovery: &Recovery,
        context: &RecoveryContext,
    ) -> Option<VoteLimits> {
        // The peers of a sole voter get the time to report a later membership.
        let is_early = recovery.is_sole_voter()
            && self.restart.start_time.elapsed() < self.host.options.recovery_timeout;
        let limits = recovery.compute_limits(context).filter(|_| !is_early);
        let limits = limits.filter(|limits| !self.detect_lost_commits(recovery, limits.position));
        self.restart.vote_limits = limits;
        let term = limits?.term;
        let raft = &mut self.node.raft;
        if raft.term < term {
            raft.become_follower(term, raft::INVALID_ID);
        }
        if raft.term == term && raft.vote == raft::INVALID_ID {
            raft.vote = raft.id;
        }
        limits
    }

    /// Returns whether corruption has destroyed every copy of a committed entry. The group then stays
    /// unavailable rather than answer from an older state.
    fn detect_lost_commits(&mut self, recovery: &Recovery, reported_position: LogPosition) -> bool {
        let last_position = reported_position.max(self.get_last_position());
        let (group, committed_index) = (self.replica.group, recovery.known_committed_index());
        let has_lost_commits = recovery.has_lost_commits(last_position);
        if has_lost_commits && !self.restart.has_lost_commits {
            tracing::error!(%group, ?last_position, committed_index, "no voter has all committed entries");
        }
        self.restart.has_lost_commits = has_lost_commits;
        has_lost_commits
    }

    /// A blocked voter starts no election, so nobody may wait for its log unless that can be copied.
    fn is_unavailable(&self, voter: NodeId) -> bool {
        let report_time = self.peers.get(&voter).and_then(|peer| peer.unblocked_report_time);
        let report_age = report_time.unwrap_or(self.restart.start_time).elapsed();
        self.is_silent(voter) || report_age >= self.host.options.recovery_timeout
    }

    /// Returns whether this replica awaits another node because its disk is not confirmed.
    pub(super) fn is_blocked(&self) -> bool {
        let is_unconfirmed =
            |recovery| self.build_recovery_context(recovery).condition != ReplicaCondition::Intact;
        self.restart.vote_limits.is_none()
            && self.restart.recovery.as_ref().is_some_and(is_unconfirmed)
            && !self.list_awaited_nodes().is_empty()
    }

    /// Returns whether each reachable voter would confirm the disk after a power loss.
    pub(super) fn is_witnessed(&self) -> bool {
        self.membership.voters.iter().all(|&voter| {
            voter == self.host.node
                || self.is_silent(voter)
                || self.restart.witness.is_witnessed_by(voter)
        })
    }

    pub(super) fn is_silent(&self, peer: NodeId) -> bool {
        let contact_time = self.get_contact_time(peer).unwrap_or(self.restart.start_time);
        contact_time.elapsed() >= self.host.options.recovery_timeout
    }

    /// Returns whether the replica has the reports that it needs to handle Raft messages.
    pub(super) fn may_handle_messages(&self) -> bool {
        !self.restart.is_recovering() || self.restart.vote_limits.is_some()
    }

    pub(super) fn is_message_permitted(&self, message: &Message) -> bool {
        let Some(recovery) = &self.restart.recovery else { return true };
        let is_vote_request = matches!(
            message.msg_type,
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote
        );
        let position = LogPosition { term: message.log_term, index: message.index };
        recovery.has_report(NodeId(message.from))
            && !(is_vote_request && self.is_new())
            && (self.restart.vote_limits)
                .is_some_and(|limits| !is_vote_request || position >= limits.position)
    }

    /// Checks the vote that the library has just cast for `candidate`, whose log ends at `position`.
    pub(super) fn assert_vote_is_permitted(&self, candidate: NodeId, position: LogPosition) {
        let (term, limits) = (self.node.raft.term, self.restart.vote_limits);
        let is_within = |limits: VoteLimits| term > limits.term && position >= limits.position;
        assert!(
            !self.restart.is_recovering() || (!self.is_new() && limits.is_some_and(is_within)),
            "I9: group {} voted for {candidate} at {position:?} in term {term}, despite {limits:?}",
            self.replica.group
        );
    }

    pub(super) fn list_awaited_nodes(&self) -> Vec<NodeId> {
        let Some(recovery) = &self.restart.recovery else { return Vec::new() };
        let mut context = self.build_recovery_context(recovery);
        let is_reachable = |voter| voter == self.host.node || !self.is_silent(voter);
        if !recovery.membership().has_quorum(is_reachable) {
            context.unavailable_voters.clear();
        }
        let mut nodes = recovery.list_missing_reports(&context);
        nodes.retain(|&node| self.is_silent(node) || recovery.has_report(node));
        // A voter that fell silent after its report may have the only log that reaches the limit.
        let silent_voters = recovery.list_other_voters().filter(|&voter| self.is_silent(voter));
        nodes.extend(silent_voters.filter(|&voter| !context.is_exempt(voter)));
        nodes.into_iter().collect()
    }
}
