//! Moves a group to a target set of voters, one committed change at a time.

use bytes::Bytes;
use piecelog_proto::{NodeId, RpcError, codec, format_error};
use tokio::time::Instant;

use super::Driver;
use crate::StateMachine;
use crate::completion::Completion;
use crate::log::LogEntry;
use crate::membership::{MembershipChange, MembershipCommand};

/// Exceeds the number of elections that a forced survivor can have missed.
pub(crate) const FORCED_TERM_STEP: u64 = 1_000_000;

pub(super) struct VoterChange {
    voters: Vec<NodeId>,
    pub completion: Completion<()>,
    /// A member has caught up when it reaches this index, which was chosen at `target_time`.
    target_index: u64,
    target_time: Instant,
    /// Whether the entry at `target_index` was proposed at `target_time`. A voter of an idle group has
    /// any earlier entry even if it has failed since.
    is_target_new: bool,
    /// The index of an empty entry after the last step. Once it is committed, a quorum durably knows
    /// that the change is complete, and so needs no removed voter after a restart.
    final_index: Option<u64>,
}

impl VoterChange {
    fn set_target(&mut self, index: u64, is_new: bool) {
        (self.target_index, self.target_time, self.is_target_new) = (index, Instant::now(), is_new);
    }
}

impl<S: StateMachine> Driver<S> {
    pub(super) fn start_voter_change(
        &mut self,
        term: u64,
        voters: Vec<NodeId>,
        completion: Completion<()>,
    ) {
        let is_current_term = term == self.node.raft.term;
        let Some(requests) = self.leader_requests.as_mut().filter(|_| is_current_term) else {
            return completion.complete(Err(RpcError::NotLeader { leader: self.get_leader() }));
        };
        let target_index = self.node.raft.raft_log.committed;
        let change = VoterChange {
            voters,
            completion,
            target_index,
            target_time: Instant::now(),
            is_target_new: false,
            final_index: None,
        };
        if let Some(superseded) = requests.voter_change.replace(change) {
            let error =
                RpcError::Interrupted("a later membership change superseded this one".into());
            superseded.completion.complete(Err(error));
        }
    }

    pub(super) fn advance_voter_change(&mut self) {
        let raft = &self.node.raft;
        let Some(requests) = &mut self.leader_requests else { return };
        if raft.has_pending_conf()
            || raft.lead_transferee.is_some()
            || !raft.apply_to_current_term()
        {
            return;
        }
        if self.membership.is_joint() {
            return self.leave_joint_consensus();
        }
        let committed_index = raft.raft_log.committed;
        let is_complete = |change: &mut VoterChange| {
            change.final_index.is_some_and(|index| index <= committed_index)
        };
        if let Some(change) = requests.voter_change.take_if(is_complete) {
            change.completion.complete(Ok(()));
        }
        let Some(change @ VoterChange { final_index: None, .. }) = &mut requests.voter_change
        else {
            return;
        };
        if self.membership.learners.is_empty()
            && self.membership.list_voters() == change.voters.iter().copied().collect()
        {
            change.final_index = Some(raft.raft_log.last_index() + 1);
            return self.node.propose(Vec::new(), Vec::new()).expect("a leader accepts proposals");
        }
        let (voters, target_index) = (change.voters.clone(), change.target_index);
        let is_target_new = change.is_target_new;
        if change.target_time.elapsed() > self.host.options.slow_leader_timeout {
            change.set_target(committed_index, false);
        }
        match self.choose_next_change(voters, target_index) {
            Some(MembershipChange::EnterJoint { .. }) if !is_target_new => self.propose_target(),
            Some(step) => self.propose_membership_change(step),
            None => {}
        }
    }

    /// Logs an empty entry, whose acknowledgements show which of the new voters work.
    fn propose_target(&mut self) {
        self.node.propose(Vec::new(), Vec::new()).expect("a leader accepts proposals");
        let requests = self.leader_requests.as_mut();
        if let Some(change) = requests.and_then(|requests| requests.voter_change.as_mut()) {
            change.set_target(self.node.raft.raft_log.last_index(), true);
        }
    }

    /// Any leader finishes a change that has begun, whether or not a caller waits for it.
    fn leave_joint_consensus(&mut self) {
        if self.membership.voters.contains(&self.host.node) {
            self.propose_membership_change(MembershipChange::LeaveJoint);
        } else {
            self.transfer_leadership(self.membership.voters.clone());
        }
    }

    /// Returns `None` while a learner has not reached `target_index`.
    fn choose_next_change(
        &self,
        voters: Vec<NodeId>,
        target_index: u64,
    ) -> Option<MembershipChange> {
        let (members, learners) = (self.membership.list_members(), &self.membership.learners);
        if let Some(&learner) = learners.iter().find(|learner| !voters.contains(learner)) {
            return Some(MembershipChange::RemoveLearner(learner));
        }
        if let Some(&voter) = voters.iter().find(|voter| !members.contains(voter)) {
            return Some(MembershipChange::AddLearner(voter));
        }
        let has_caught_up = |node: &NodeId| {
            *node == self.host.node || self.get_replicated_index(*node) >= Some(target_index)
        };
        // Joint consensus would stall the group if the new voters had no working majority.
        let has_majority = 2 * voters.iter().copied().filter(has_caught_up).count() > voters.len();
        (has_majority && learners.iter().all(has_caught_up))
            .then_some(MembershipChange::EnterJoint { voters })
    }

    fn propose_membership_change(&mut self, change: MembershipChange) {
        let raft_change = self.membership.convert_change(&change);
        let membership_command = codec::compact::encode(&MembershipCommand::Change(change)).into();
        let context = LogEntry { membership_command, ..LogEntry::default() }.encode_context();
        self.node.propose_conf_change(context, raft_change).expect("a leader accepts proposals");
    }

    /// Commits the whole log, a change to this node alone, and `first_command`. Returns their term.
    pub(super) fn force_sole_voter(&mut self, first_command: Bytes) -> Result<u64, RpcError> {
        let (group, node) = (self.replica.group, self.host.node);
        if self.membership.voters.is_empty() {
            return Err(
                format_error!(InvalidArgument, "node {node} has no data of group {group}").into()
            );
        }
        let last_index = self.get_last_position().index;
        if self.snapshots.job.is_some() {
            return Err(RpcError::Refused(format!("group {group} is storing a snapshot")));
        }
        tracing::warn!(%group, last_index, "continuing as the only voter");
        let raft = &mut self.node.raft;
        let term = raft.term + FORCED_TERM_STEP;
        raft.become_follower(term, raft::INVALID_ID);
        let membership_command =
            codec::compact::encode(&MembershipCommand::ForceSoleVoter(node)).into();
        raft.raft_log.append(&[
            LogEntry { term, membership_command, ..LogEntry::default() }
                .into_proposal(last_index + 1),
            LogEntry { term, data: first_command, ..LogEntry::default() }
                .into_proposal(last_index + 2),
        ]);
        raft.raft_log.commit_to(last_index + 2);
        self.restart.recovery = None;
        self.replica.is_newest_copy.store(true);
        self.discard_conflicts();
        self.expire_leader_timeout();
        Ok(term)
    }

    /// Lets `Replica::wait_for_all_voters` continue.
    pub(super) fn publish_fully_logged_index(&self) {
        let sender = &self.replica.fully_logged_index;
        if sender.receiver_count() == 0 || !self.is_leader() {
            return;
        }
        let voters = self.membership.list_voters().into_iter();
        let indexes = voters
            .filter(|&voter| !self.host.is_lost(voter))
            .map(|voter| self.node.raft.prs().get(voter.0).map_or(0, |progress| progress.matched));
        let index = indexes.min().unwrap_or(0);
        sender.send_if_modified(|published| std::mem::replace(published, index) != index);
    }

    pub(super) fn apply_membership_command(&mut self, command: MembershipCommand) {
        for change in self.membership.expand_command(command) {
            tracing::info!(group = %self.replica.group, ?change, "changing the membership");
            let raft_change = self.membership.convert_change(&change);
            self.node.apply_conf_change(&raft_change).expect("the change fits the membership");
            self.membership.apply_change(change);
        }
        // The library lets a removed leader continue, and then fails to find its progress.
        let raft = &mut self.node.raft;
        if !raft.promotable() && raft.state != raft::StateRole::Follower {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        self.publish_status();
    }
}
