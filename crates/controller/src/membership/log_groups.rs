//! Adds log groups to a running cluster.
//!
//! A host founds its replica only after a linearizable read has shown that the group is forming, and
//! the group gets files only after all hosts have done so. A host that founds it again, after a
//! rollback of its disk, has therefore acknowledged nothing of value (I9). The voters of a forming
//! group never change: if one fails, the group is abandoned, and another ID is used.

use piecelog_proto::cluster::NodeState;
use piecelog_proto::{GroupId, NodeId, Result, require};

use super::Membership;
use crate::validation::validate_log_nodes;
use crate::voter_placement::compute_min_site_excess;

/// File IDs begin with that of their group, and JSON readers need them below 2^53.
const MAX_GROUP_ID: GroupId = GroupId((1 << 13) - 1);
/// An upper bound for the number of new groups that no node knows after the loss of the root group.
const MAX_LOST_GROUP_COUNT: u64 = 64;

impl Membership {
    /// Returns `None` once the IDs are used up.
    pub fn get_next_log_group(&self) -> Option<GroupId> {
        Some(self.get_last_group().next()).filter(|&group| group <= MAX_GROUP_ID)
    }

    fn get_last_group(&self) -> GroupId {
        self.map.raft_groups.keys().copied().fold(self.last_abandoned_group, GroupId::max)
    }

    /// Refuses a drain that could never move the voters of `node`.
    pub(super) fn validate_voter_drain(&self, node: NodeId) -> Result<()> {
        let (info, voter_count) = (&self.map.nodes[&node], self.map.settings.log_replica_count);
        if !info.roles.log {
            return Ok(());
        }
        let others = self.map.nodes.iter().filter(|&(&other, _)| other != node);
        let others = others.map(|(_, info)| info).filter(|info| info.state == NodeState::Active);
        validate_log_nodes(others.clone(), voter_count)?;
        require!(
            compute_min_site_excess(others.clone(), voter_count)
                <= compute_min_site_excess(others.chain([info]), voter_count),
            "the voters of {:?} could move only to a site that has enough of them: first add a log \
             node at its site",
            info.name
        );
        Ok(())
    }

    pub(super) fn begin_log_group(&mut self, voters: Vec<NodeId>) {
        if let Some(group) = self.get_next_log_group()
            && self.map.forming_group.is_none()
            && voters.iter().all(|&voter| !self.map.is_node_lost(voter))
        {
            self.update_map(|map| {
                map.set_voters(group, voters);
                map.forming_group = Some(group);
            });
        }
    }

    pub(super) fn abandon_log_group(&mut self, group: GroupId) {
        if self.map.forming_group == Some(group) {
            self.last_abandoned_group = group.max(self.last_abandoned_group);
            self.update_map(|map| {
                map.remove_raft_group(group);
                map.forming_group = None;
            });
        }
    }

    /// Abandons the groups that the lost commands of a recovered root group may have given files.
    /// Each of the `epoch_count` epochs that they belong to may have skipped IDs, and used the next ones.
    pub fn skip_log_groups(&mut self, epoch_count: u64) {
        let last_id = u64::from(self.get_last_group().0) + epoch_count * MAX_LOST_GROUP_COUNT;
        self.last_abandoned_group = GroupId(last_id.min(MAX_GROUP_ID.0.into()) as u16);
        if let Some(group) = self.map.forming_group {
            self.abandon_log_group(group);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::example_maps::create_map;
    use crate::membership::MembershipCommand;

    fn begin_group(membership: &mut Membership) -> GroupId {
        let voters = [1, 2, 3].map(NodeId).into();
        membership.apply(MembershipCommand::BeginLogGroup { voters }).unwrap();
        membership.map.forming_group.unwrap()
    }

    #[test]
    fn only_a_forming_group_is_abandoned_and_no_id_is_reused() {
        let mut membership = Membership::new(create_map(3, 3).into());
        let first = begin_group(&mut membership);
        assert_eq!(begin_group(&mut membership), first);
        assert_eq!(membership.map.list_log_groups().count(), 8);
        membership.apply(MembershipCommand::AbandonLogGroup { group: first }).unwrap();

        let second = begin_group(&mut membership);
        membership.apply(MembershipCommand::FinishLogGroup { group: first }).unwrap();
        assert!(membership.get_assignment(second).is_forming);
        membership.apply(MembershipCommand::FinishLogGroup { group: second }).unwrap();
        membership.apply(MembershipCommand::AbandonLogGroup { group: second }).unwrap();

        let third = begin_group(&mut membership);
        membership.skip_log_groups(1);
        let fourth = begin_group(&mut membership);
        let groups = [first, second, third, fourth];
        assert_eq!(groups.map(|group| group.0), [9, 10, 11, 76]);
        let is_abandoned = |group| membership.get_assignment(group).is_abandoned;
        assert_eq!(groups.map(is_abandoned), [true, false, true, false]);
        assert!(!is_abandoned(fourth.next()));
    }
}
