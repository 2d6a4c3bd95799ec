//! Brings each group to the number of voters that the setting `log_replica_count` demands.

use std::cmp::Reverse;

use itertools::Itertools;
use piecelog_proto::NodeId;
use piecelog_proto::cluster::{MAX_VOTER_COUNT, MIN_VOTER_COUNT, NodeInfo};

use super::Placement;
use crate::membership::MembershipCommand;
use crate::validation::validate_log_nodes;

impl Placement<'_> {
    /// All groups shrink at once, because that copies no data. It supersedes a pending change,
    /// which may be waiting for a node that the group no longer needs.
    pub(super) fn shrink_groups(&mut self) -> Vec<MembershipCommand> {
        let (voter_count, mut commands) = (self.map.settings.log_replica_count, Vec::new());
        for (group, voters) in self.groups.clone() {
            if voters.len() > voter_count && self.map.forming_group != Some(group) {
                let subsets = voters.iter().copied().combinations(voter_count);
                let voters = subsets.min_by_key(|subset| self.rate_subset(subset, voters[0]));
                let voters = voters.expect("the group has more voters than `voter_count`");
                self.add_group(group, voters.clone());
                commands.push(MembershipCommand::BeginVoterChange { group, voters });
            }
        }
        commands
    }

    /// Returns a key that is lowest for the best voters to keep.
    fn rate_subset(&self, voters: &[NodeId], leader: NodeId) -> impl Ord + use<> {
        let usable_count = self.list_candidates(&[]).filter(|node| voters.contains(node)).count();
        let cost = self.rate_voters(voters);
        let replica_counts = voters.iter().map(|&voter| self.get_load(voter).replica_count);
        (
            cost.site_excess,
            Reverse(usable_count),
            cost,
            voters[0] != leader,
            replica_counts.sum::<isize>(),
        )
    }

    /// Returns the change that gives one group its missing voters.
    pub(super) fn plan_group_extension(&self) -> Option<MembershipCommand> {
        let voter_count = self.map.settings.log_replica_count;
        let mut groups = self.groups.iter().filter(|(_, voters)| voters.len() < voter_count);
        groups.find_map(|(&group, voters)| {
            let voters = self.extend_voters(voters.clone())?;
            Some(MembershipCommand::BeginVoterChange { group, voters })
        })
    }
}

/// Returns the setting for a new cluster of `nodes`: five if each voter can have a failure domain of
/// its own, unless that would give one site a majority.
pub fn choose_default_voter_count(nodes: &[NodeInfo]) -> usize {
    let domains = nodes.iter().filter(|info| info.roles.log).map(NodeInfo::get_domain);
    let has_five = domains.unique().count() >= MAX_VOTER_COUNT
        && validate_log_nodes(nodes.iter(), MAX_VOTER_COUNT).is_ok();
    if has_five { MAX_VOTER_COUNT } else { MIN_VOTER_COUNT }
}
