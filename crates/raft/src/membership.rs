//! The members of a group, and the changes between memberships.

use std::collections::BTreeSet;

use piecelog_proto::NodeId;
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use serde::{Deserialize, Serialize};

use crate::log::LogPosition;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// In the order in which they start elections.
    pub voters: Vec<NodeId>,
    /// The previous voters, during joint consensus.
    pub outgoing_voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

/// The membership at a committed position. Both are the defaults if a replica knows none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct CommittedMembership {
    pub position: LogPosition,
    pub members: Membership,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MembershipChange {
    AddLearner(NodeId),
    RemoveLearner(NodeId),
    EnterJoint { voters: Vec<NodeId> },
    LeaveJoint,
}

/// The content of a membership entry, in the positional encoding.
#[derive(Serialize, Deserialize)]
pub(crate) enum MembershipCommand {
    Change(MembershipChange),
    /// Appended by a survivor without a quorum, on an operator's request.
    ForceSoleVoter(NodeId),
}

impl Membership {
    pub fn is_empty(&self) -> bool {
        self.voters.is_empty()
    }

    pub fn is_sole_voter(&self, node: NodeId) -> bool {
        self.voters == [node] && self.outgoing_voters.iter().all(|&voter| voter == node)
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing_voters.is_empty()
    }

    /// Returns whether the Raft library accepts this membership. It panics on any other.
    pub fn is_well_formed(&self) -> bool {
        let (voters, members) = (self.list_voters(), self.list_members());
        !members.contains(&NodeId(raft::INVALID_ID))
            && self.voters.is_empty() == members.is_empty()
            && !self.learners.iter().any(|learner| voters.contains(learner))
    }

    /// Returns the current and the outgoing voters.
    pub fn list_voters(&self) -> BTreeSet<NodeId> {
        self.voters.iter().chain(&self.outgoing_voters).copied().collect()
    }

    pub fn list_members(&self) -> BTreeSet<NodeId> {
        self.list_voters().into_iter().chain(self.learners.iter().copied()).collect()
    }

    pub fn has_quorum(&self, is_counted: impl Fn(NodeId) -> bool) -> bool {
        let has_majority = |voters: &[NodeId]| {
            2 * voters.iter().filter(|&&voter| is_counted(voter)).count() > voters.len()
        };
        has_majority(&self.voters) && (!self.is_joint() || has_majority(&self.outgoing_voters))
    }

    /// Returns the changes that carry out `command`.
    pub fn expand_command(&self, command: MembershipCommand) -> Vec<MembershipChange> {
        use MembershipChange::{EnterJoint, LeaveJoint, RemoveLearner};
        match command {
            MembershipCommand::Change(change) => vec![change],
            MembershipCommand::ForceSoleVoter(node) => {
                (self.is_joint().then_some(LeaveJoint).into_iter())
                    .chain(self.learners.iter().copied().map(RemoveLearner))
                    .chain([EnterJoint { voters: vec![node] }, LeaveJoint])
                    .collect()
            }
        }
    }

    pub fn apply_change(&mut self, change: MembershipChange) {
        match change {
            MembershipChange::AddLearner(node) => self.learners.push(node),
            MembershipChange::RemoveLearner(node) => self.learners.retain(|&other| other != node),
            MembershipChange::EnterJoint { voters } => {
                self.learners.retain(|learner| !voters.contains(learner));
                self.outgoing_voters = std::mem::replace(&mut self.voters, voters);
            }
            MembershipChange::LeaveJoint => self.outgoing_voters.clear(),
        }
    }

    pub fn to_raft(&self) -> ConfState {
        let convert = |nodes: &[NodeId]| nodes.iter().map(|node| node.0).collect();
        ConfState {
            voters: convert(&self.voters),
            voters_outgoing: convert(&self.outgoing_voters),
            learners: convert(&self.learners),
            ..ConfState::default()
        }
    }

    /// Returns the library's form of applying `change` to this membership.
    pub fn convert_change(&self, change: &MembershipChange) -> ConfChangeV2 {
        let mut result = ConfChangeV2::default();
        let mut add_step = |change_type, node: &NodeId| {
            let step = ConfChangeSingle { change_type, node_id: node.0, ..Default::default() };
            result.changes.push(step);
        };
        match change {
            MembershipChange::AddLearner(node) => add_step(ConfChangeType::AddLearnerNode, node),
            MembershipChange::RemoveLearner(node) => add_step(ConfChangeType::RemoveNode, node),
            MembershipChange::EnterJoint { voters } => {
                voters.iter().for_each(|node| add_step(ConfChangeType::AddNode, node));
                let removed = self.voters.iter().filter(|node| !voters.contains(node));
                removed.for_each(|node| add_step(ConfChangeType::RemoveNode, node));
                result.transition = ConfChangeTransition::Explicit;
            }
            MembershipChange::LeaveJoint => {}
        }
        result
    }
}
