//! The rules by which a restarted replica rejoins its group (I9), without I/O.
//!
//! The disk may have lost votes and acknowledged entries. Whatever depended on them is also known
//! to another voter, so the replica collects a [`Report`] from each before it handles any Raft
//! message. It then votes only in terms above all reported ones, and only for a log that is as up
//! to date as all reported ones. Recovery ends when its own log is.
//!
//! A leader can commit an entry on its two followers, and then lose its own copy in a crash. Reports
//! from before and after that crash could all miss the entry. They therefore count only together
//! with others of the same *round*, which begins anew whenever a peer shows a new incarnation.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;

use piecelog_proto::NodeId;
use serde::{Deserialize, Serialize};

use crate::log::LogPosition;
use crate::membership::Membership;
use crate::message::Incarnation;

/// The state of a replica, at some time after the recipient's restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    /// Includes entries that are not durable yet, because the recipient may have acknowledged them.
    pub last_position: LogPosition,
    /// A committed position, and the membership there.
    pub committed_position: LogPosition,
    pub membership: Membership,
}

/// The limits under which a recovering replica takes part in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct VoteLimits {
    /// The replica may have voted in every term up to this one.
    pub term: u64,
    /// A candidate's log must be at least this up to date.
    pub position: LogPosition,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Recovery {
    node: NodeId,
    /// The replica knows that the entries up to here were committed, even if it has lost them.
    known_committed_index: u64,
    highest_term: u64,
    incarnations: BTreeMap<NodeId, Incarnation>,
    round: u64,
    /// From each peer's first report in `round`.
    last_positions: BTreeMap<NodeId, LogPosition>,
    /// The newest known membership, since the one on the disk may be outdated.
    membership: Membership,
    membership_position: LogPosition,
    /// Whether a quorum has reported that the replica was no voter at its restart. The other reports
    /// are then dispensable, which lets a new learner replace a dead voter.
    was_nonvoter: bool,
}

impl Recovery {
    pub fn new(node: NodeId, known_committed_index: u64) -> Self {
        Self {
            node,
            known_committed_index,
            highest_term: 0,
            incarnations: BTreeMap::new(),
            round: 0,
            last_positions: BTreeMap::new(),
            membership: Membership::default(),
            membership_position: LogPosition::default(),
            was_nonvoter: false,
        }
    }

    pub fn known_committed_index(&self) -> u64 {
        self.known_committed_index
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn record_membership(&mut self, committed_position: LogPosition, membership: &Membership) {
        if committed_position > self.membership_position {
            (self.membership_position, self.membership) = (committed_position, membership.clone());
        }
    }

    /// Returns whether a new round has begun.
    pub fn record_incarnation(&mut self, peer: NodeId, incarnation: Incarnation) -> bool {
        let is_new = self.incarnations.insert(peer, incarnation) != Some(incarnation);
        if is_new {
            self.round += 1;
            self.last_positions.clear();
        }
        is_new
    }

    /// Takes the answer to a request that was sent in `round`.
    pub fn record_report(&mut self, peer: NodeId, round: u64, report: &Report) {
        self.record_membership(report.committed_position, &report.membership);
        if round != self.round || self.has_report(peer) {
            return;
        }
        self.highest_term = self.highest_term.max(report.term);
        self.last_positions.insert(peer, report.last_position);
        self.was_nonvoter |=
            self.has_quorum_of_reports() && !self.membership.list_voters().contains(&self.node);
    }

    pub fn has_report(&self, peer: NodeId) -> bool {
        self.last_positions.contains_key(&peer)
    }

    pub fn list_other_voters(&self) -> impl Iterator<Item = NodeId> {
        self.membership.list_voters().into_iter().filter(|&voter| voter != self.node)
    }

    /// Returns `None` while reports are missing.
    pub fn compute_limits(&self, is_lost: impl Fn(NodeId) -> bool) -> Option<VoteLimits> {
        let voters: Vec<_> = self.list_other_voters().filter(|&voter| !is_lost(voter)).collect();
        let has_all_reports = voters.iter().all(|&voter| self.has_report(voter));
        // The limit binds a former voter too, or it could form a quorum of an outdated membership.
        let positions = voters.iter().filter_map(|voter| self.last_positions.get(voter));
        let position = positions.copied().max().unwrap_or_default();
        (self.has_quorum_of_reports() && (has_all_reports || self.was_nonvoter))
            .then_some(VoteLimits { term: self.highest_term, position })
    }

    fn has_quorum_of_reports(&self) -> bool {
        self.membership.has_quorum(|voter| voter == self.node || self.has_report(voter))
    }
}
