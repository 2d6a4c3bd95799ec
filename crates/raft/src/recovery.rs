//! The rules by which a restarted replica rejoins its group (I9), without I/O.
//!
//! The disk may have lost votes and acknowledged entries. Whatever depended on them is also known
//! to another voter, so the replica collects a [`Report`] from each before it handles any Raft
//! message. It then votes only in terms above all reported ones, and only for a log that is as up
//! to date as all reported ones. Recovery ends when its own log is.
//!
//! A quorum of reports does not suffice, even among five voters: a silent leader or candidate may
//! still count an acknowledgement or a vote that the replica has lost. A voter is *exempt* from
//! reporting only if it is lost, or if it is unavailable and the witnesses confirm the disk. The
//! limits from the other reports bind all the same. With five voters, a loss that the witnesses miss
//! is therefore harmless unless two voters are unavailable. A voter that answers is available even if
//! it is *blocked*, that is, waits for a report itself. The others then copy its log.
//!
//! A leader can commit an entry on its followers, and then lose its own copy in a crash. Reports
//! from before and after that crash could all miss the entry. They therefore count only together
//! with others of the same *round*, which begins anew whenever a peer shows a new incarnation or
//! becomes exempt.
//!
//! The membership that the replica knows may be outdated. A quorum of its voters has stored the next
//! one, so the reports lead to the current membership, provided that only a minority has lost
//! data. The write-ahead log holds the membership too, so it outlives a damaged snapshot. A removed
//! voter deletes its replica, and may later get a *new* one, which knows no membership. For a
//! replica that is new or has lost data, neither a new replica nor a wiped disk therefore answers
//! for a voter: each may hide that the group has moved on. A new replica does not count itself
//! either. It casts no vote, and follows a leader only after reports from a quorum of other voters
//! that are caught up. Such a quorum proves the membership, so any report of the remaining voters
//! then counts. Two of five voters that have both lost data would otherwise wait for each other.
//!
//! The only voter of a group, as after a recovery from one node, needs no other voter to store the
//! next membership. If it may have lost data, it therefore waits until a peer reports a later one.

#[cfg(test)]
mod membership_model;
#[cfg(test)]
mod model;

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::NodeId;
use serde::{Deserialize, Serialize};

use crate::log::LogPosition;
use crate::membership::{CommittedMembership, Membership};
use crate::message::Incarnation;

/// The state of a replica, at some time after the recipient's restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    /// Includes entries that are not durable yet, because the recipient may have acknowledged them.
    pub last_position: LogPosition,
    /// Empty if, and only if, the replica is new. After a loss of data it is beyond `last_position`.
    pub membership: CommittedMembership,
}

/// The limits under which a recovering replica takes part in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct VoteLimits {
    /// The replica may have voted in every term up to this one.
    pub term: u64,
    /// A candidate's log must be at least this up to date.
    pub position: LogPosition,
}

/// What a replica knows about the data that it had before its restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ReplicaCondition {
    /// The replica knows no membership of its group.
    New,
    /// There are signs of corruption or of a rollback, or a reachable peer has yet to answer.
    MayBeRolledBack,
    /// There are no such signs, but no peer remembers a recent generation of the disk.
    #[default]
    Unwitnessed,
    /// The peers confirm that the disk has lost nothing.
    Intact,
}

impl ReplicaCondition {
    fn may_lack_data(self) -> bool {
        matches!(self, Self::New | Self::MayBeRolledBack)
    }

    /// Returns the lowest grade of a report that counts toward a quorum.
    fn get_quorum_grade(self) -> ReportGrade {
        if self == Self::New { ReportGrade::CaughtUp } else { ReportGrade::HasState }
    }
}

/// How much a report proves about the membership. A report replaces one of a lower grade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum ReportGrade {
    /// The sender's replica is new.
    Empty,
    /// The sender may have lost data.
    HasState,
    CaughtUp,
}

/// What a recovering replica knows besides the reports.
#[derive(Debug, Default)]
pub(crate) struct RecoveryContext {
    pub condition: ReplicaCondition,
    /// The hosts of the group in the node's map.
    pub hosts: Vec<NodeId>,
    /// The `hosts` that the root group or an operator has declared lost. A former host does not
    /// count, because a replica that awaits it has yet to learn the newer membership.
    pub lost_hosts: Vec<NodeId>,
    /// The `hosts` whose name and address another ID has taken.
    pub wiped_hosts: Vec<NodeId>,
    /// The voters that do not answer, and the blocked ones of releases before format 5.
    pub unavailable_voters: Vec<NodeId>,
}

impl RecoveryContext {
    /// Returns whether the replica may proceed without a report from `node`.
    pub fn is_exempt(&self, node: NodeId) -> bool {
        self.lost_hosts.contains(&node)
            || (!self.condition.may_lack_data() && self.wiped_hosts.contains(&node))
            || (self.condition == ReplicaCondition::Intact
                && self.unavailable_voters.contains(&node))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Recovery {
    node: NodeId,
    /// The replica knows that the entries up to here were committed, even if it has lost them.
    known_committed_index: u64,
    highest_term: u64,
    incarnations: BTreeMap<NodeId, Incarnation>,
    round: u64,
    /// The grade and the last position of each peer's first report of its highest grade in `round`.
    reports: BTreeMap<NodeId, (ReportGrade, LogPosition)>,
    exempt_voters: BTreeSet<NodeId>,
    /// The newest known membership, since the one on the disk may be outdated.
    membership: CommittedMembership,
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
            reports: BTreeMap::new(),
            exempt_voters: BTreeSet::new(),
            membership: CommittedMembership::default(),
            was_nonvoter: false,
        }
    }

    pub fn known_committed_index(&self) -> u64 {
        self.known_committed_index
    }

    /// Returns whether a log that ends at `position` lacks an entry that this replica has lost and
    /// knows to be committed. The replica then takes no part in its group.
    pub fn has_lost_commits(&self, position: LogPosition) -> bool {
        position.index < self.known_committed_index
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn membership(&self) -> &Membership {
        &self.membership.members
    }

    pub fn record_membership(&mut self, membership: &CommittedMembership) {
        if membership.position > self.membership.position {
            self.membership = membership.clone();
        }
    }

    /// Returns whether a new round has begun.
    pub fn record_incarnation(&mut self, peer: NodeId, incarnation: Incarnation) -> bool {
        let is_new = self.incarnations.insert(peer, incarnation) != Some(incarnation);
        if is_new {
            self.begin_round();
        }
        is_new
    }

    /// Must precede [`Self::compute_limits`]. Returns whether a new round has begun.
    pub fn record_exemptions(&mut self, context: &RecoveryContext) -> bool {
        let voters = self.list_other_voters().filter(|&voter| context.is_exempt(voter)).collect();
        let previous = std::mem::replace(&mut self.exempt_voters, voters);
        let has_new_exemption = !self.exempt_voters.is_subset(&previous);
        if has_new_exemption {
            self.begin_round();
        }
        has_new_exemption
    }

    fn begin_round(&mut self) {
        self.round += 1;
        self.reports.clear();
    }

    /// Takes the answer to a request that was sent in `round`.
    pub fn record_report(
        &mut self,
        (peer, is_peer_caught_up): (NodeId, bool),
        round: u64,
        report: &Report,
        condition: ReplicaCondition,
    ) {
        self.record_membership(&report.membership);
        let grade = match (report.membership.members.is_empty(), is_peer_caught_up) {
            (true, _) => ReportGrade::Empty,
            (false, false) => ReportGrade::HasState,
            (false, true) => ReportGrade::CaughtUp,
        };
        if round == self.round && !self.has_report_of_grade(peer, grade) {
            self.highest_term = self.highest_term.max(report.term);
            // A leader needs the committed entries too that the peer has lost.
            let position = report.last_position.max(report.membership.position);
            self.reports.insert(peer, (grade, position));
        }
        // The earlier reports may be a quorum of a newer membership.
        self.was_nonvoter |= self.has_quorum_of_reports(condition.get_quorum_grade(), false)
            && !self.membership().list_voters().contains(&self.node);
    }

    pub fn has_report(&self, peer: NodeId) -> bool {
        self.reports.contains_key(&peer)
    }

    pub fn list_other_voters(&self) -> impl Iterator<Item = NodeId> {
        self.membership().list_voters().into_iter().filter(|&voter| voter != self.node)
    }

    pub fn is_sole_voter(&self) -> bool {
        self.membership().is_sole_voter(self.node)
    }

    /// Returns the nodes whose reports the replica needs and lacks.
    pub fn list_missing_reports(&self, context: &RecoveryContext) -> BTreeSet<NodeId> {
        let may_be_outdated = context.condition.may_lack_data()
            && !self.has_quorum_of_reports(ReportGrade::CaughtUp, false);
        let min_grade =
            if may_be_outdated { context.condition.get_quorum_grade() } else { ReportGrade::Empty };
        let is_missing = |&voter: &NodeId| !self.has_report_of_grade(voter, min_grade);
        let mut nodes: BTreeSet<_> = self.list_other_voters().filter(is_missing).collect();
        if context.condition.may_lack_data()
            && self.list_other_voters().any(|voter| context.is_exempt(voter))
        {
            // The lost voter may have been the only one to know of a newer membership. The map that
            // records the loss lists the voters of that membership as hosts.
            let other_hosts = context.hosts.iter().filter(|&&host| host != self.node);
            nodes.extend(other_hosts.filter(|&&host| !self.has_report(host)));
        }
        nodes.retain(|&node| !context.is_exempt(node));
        nodes
    }

    /// Returns `None` while reports are missing.
    pub fn compute_limits(&self, context: &RecoveryContext) -> Option<VoteLimits> {
        let has_all_reports = self.list_missing_reports(context).is_empty();
        // The limit binds a former voter too, or it could form a quorum of an outdated membership.
        let voters = self.list_other_voters().filter(|&voter| !context.is_exempt(voter));
        let positions = voters.filter_map(|voter| Some(self.reports.get(&voter)?.1));
        let position = positions.max().unwrap_or_default();
        let includes_self = context.condition != ReplicaCondition::New;
        let is_unprovable = self.is_sole_voter() && context.condition.may_lack_data();
        (!is_unprovable
            && self.has_quorum_of_reports(context.condition.get_quorum_grade(), includes_self)
            && (has_all_reports || self.was_nonvoter))
            .then_some(VoteLimits { term: self.highest_term, position })
    }

    fn has_report_of_grade(&self, peer: NodeId, min_grade: ReportGrade) -> bool {
        self.reports.get(&peer).is_some_and(|&(grade, _)| grade >= min_grade)
    }

    fn has_quorum_of_reports(&self, min_grade: ReportGrade, includes_self: bool) -> bool {
        self.membership().has_quorum(|voter| {
            (includes_self && voter == self.node) || self.has_report_of_grade(voter, min_grade)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_from_a_joint_membership_count_for_the_next_one() {
        let context = RecoveryContext { condition: ReplicaCondition::New, ..Default::default() };
        let mut recovery = Recovery::new(NodeId(5), 0);
        for (index, outgoing_voters) in [(1, [2, 3, 4].map(NodeId).to_vec()), (2, Vec::new())] {
            let (position, voters) =
                (LogPosition { term: 1, index }, [1, 2, 3].map(NodeId).to_vec());
            let members = Membership { voters, outgoing_voters, learners: Vec::new() };
            let report = Report {
                term: 1,
                last_position: position,
                membership: CommittedMembership { position, members },
            };
            for peer in [1, 2] {
                recovery.record_report((NodeId(peer), true), 0, &report, context.condition);
            }
            assert_eq!(
                recovery.compute_limits(&context).is_some(),
                !report.membership.members.is_joint()
            );
        }
    }
}
