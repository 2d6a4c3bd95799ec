//! Decides which nodes vote in each Raft group, and which of them should lead it.
//!
//! In order of priority: [no site has a majority](spread), every voter is usable, the voters of a
//! group are in different failure domains, all log nodes have the same number of replicas, the leaders
//! of busy groups have [even loads](leader_load), and all that may lead do so in equally many groups.

mod growth;
mod leader_load;
#[cfg(test)]
mod site_tests;
mod spread;
#[cfg(test)]
pub(crate) mod tests;
mod voter_count;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use piecelog_proto::cluster::{ClusterMap, NodeState};
use piecelog_proto::disks::LogDiskFault;
use piecelog_proto::{GroupId, NodeId};

pub use self::growth::{compute_min_group_count, plan_new_group};
use self::spread::SpreadCost;
pub use self::spread::compute_min_site_excess;
pub use self::voter_count::choose_default_voter_count;
use crate::membership::{Membership, MembershipCommand};

/// Adds the root group and `log_group_count` log groups to `map`.
pub fn place_initial_groups(map: &mut ClusterMap, log_group_count: u16) {
    let mut placement = Placement::new(map, BTreeMap::new());
    // The root group comes last, so that the log groups by themselves are spread evenly.
    for group in (1..=log_group_count).map(GroupId).chain([GroupId::ROOT]) {
        let voters = placement.choose_first_voters().expect("enough log nodes exist");
        placement.add_group(group, voters);
    }
    placement.groups.into_iter().for_each(|(group, voters)| map.set_voters(group, voters));
}

/// Returns the next step toward the best placement. `expired_nodes` have been down for longer than
/// the replacement timeout, or their log disk has hung for as long. A node with a fault of its log
/// disk gets no further group. `busy_groups` has the commit rates of the groups whose leaders move
/// only for load.
pub fn plan_raft_commands(
    membership: &Membership,
    expired_nodes: &BTreeSet<NodeId>,
    busy_groups: &BTreeMap<GroupId, f64>,
) -> Vec<MembershipCommand> {
    let (map, mut placement) = (&*membership.map, Placement::from_membership(membership));
    let mut commands = placement.shrink_groups();
    commands.extend(placement.replace_voters(|group, node| {
        let info = &map.nodes[&node];
        // A full node keeps its groups, but refuses those that a pending change adds.
        let refuses_group = info.health.log_disk_fault == Some(LogDiskFault::Full)
            && !map.list_voters(group).contains(&node);
        map.forming_group != Some(group)
            && (refuses_group || expired_nodes.contains(&node) || info.state != NodeState::Active)
    }));
    // A move for balance costs a snapshot transfer, so only one runs at a time.
    if commands.is_empty() && membership.voter_changes.is_empty() && map.forming_group.is_none() {
        return (placement.plan_group_extension())
            .or_else(|| placement.plan_replica_move(busy_groups))
            .or_else(|| placement.plan_load_move(busy_groups))
            .map_or_else(|| placement.plan_leader_moves(busy_groups), |step| vec![step]);
    }
    commands
}

#[derive(Clone, Copy, Default)]
struct Load {
    replica_count: isize,
    /// Counts only log groups, because the root group is not on the data path.
    leader_count: isize,
}

struct Placement<'a> {
    map: &'a ClusterMap,
    /// The voters of each group once its pending change is complete, preferred leader first.
    groups: BTreeMap<GroupId, Vec<NodeId>>,
    loads: BTreeMap<NodeId, Load>,
}

impl<'a> Placement<'a> {
    fn new(map: &'a ClusterMap, groups: BTreeMap<GroupId, Vec<NodeId>>) -> Self {
        let mut placement = Self { map, groups: BTreeMap::new(), loads: BTreeMap::new() };
        groups.into_iter().for_each(|(group, voters)| placement.add_group(group, voters));
        placement
    }

    fn from_membership(membership: &'a Membership) -> Self {
        let mut groups = membership.map.raft_groups.clone();
        let changes = membership.voter_changes.iter();
        groups.extend(changes.map(|(&group, change)| (group, change.voters.clone())));
        Self::new(&membership.map, groups)
    }

    fn add_group(&mut self, group: GroupId, voters: Vec<NodeId>) {
        self.add_load(group, &voters, 1);
        if let Some(previous) = self.groups.insert(group, voters) {
            self.add_load(group, &previous, -1);
        }
    }

    fn add_load(&mut self, group: GroupId, voters: &[NodeId], change: isize) {
        for (index, &voter) in voters.iter().enumerate() {
            let load = self.loads.entry(voter).or_default();
            load.replica_count += change;
            if index == 0 && group != GroupId::ROOT {
                load.leader_count += change;
            }
        }
    }

    fn get_load(&self, node: NodeId) -> Load {
        self.loads.get(&node).copied().unwrap_or_default()
    }

    fn list_candidates(&self, excluded: &[NodeId]) -> impl Iterator<Item = NodeId> {
        let nodes = self.map.nodes.iter().filter(move |(node, info)| {
            let is_usable = info.roles.log && info.is_up && info.state == NodeState::Active;
            is_usable && !excluded.contains(node) && info.health.log_disk_fault.is_none()
        });
        nodes.map(|(&node, _)| node)
    }

    /// Returns the best node to join `peers` in a group that will have `voter_count` voters.
    fn choose_voter(
        &self,
        peers: &[NodeId],
        excluded: &[NodeId],
        voter_count: usize,
    ) -> Option<NodeId> {
        self.list_candidates(excluded).min_by_key(|&node| {
            let load = self.get_load(node);
            let cost = self.rate_voter(node, peers, voter_count);
            (cost, load.replica_count, Reverse(load.leader_count))
        })
    }

    /// Returns the voters of a new group, or `None` if too few nodes are usable.
    fn choose_first_voters(&self) -> Option<Vec<NodeId>> {
        let leader = self.list_candidates(&[]).min_by_key(|&node| {
            let load = self.get_load(node);
            (!self.map.may_lead(node), load.leader_count, load.replica_count)
        });
        self.extend_voters(vec![leader?])
    }

    /// Returns `voters` and as many further nodes as the setting demands.
    fn extend_voters(&self, mut voters: Vec<NodeId>) -> Option<Vec<NodeId>> {
        let voter_count = self.map.settings.log_replica_count;
        while voters.len() < voter_count {
            voters.push(self.choose_voter(&voters, &voters, voter_count)?);
        }
        self.has_min_site_excess(&voters).then(|| self.order_voters(voters))
    }

    /// Returns `voters` with the best substitute for `voters[index]`, and by how much that lowers
    /// their cost and the imbalance of replicas.
    fn find_substitution(
        &self,
        voters: &[NodeId],
        index: usize,
    ) -> Option<(Vec<NodeId>, (SpreadCost, isize))> {
        let mut peers = voters.to_vec();
        let old = peers.remove(index);
        let excluded = self.list_excluded_substitutes(voters, index);
        let new = self.choose_voter(&peers, &excluded, voters.len())?;
        let [old_cost, new_cost] =
            [old, new].map(|node| self.rate_voter(node, &peers, voters.len()));
        let gain = (
            old_cost.add_multiple(-1, new_cost),
            self.get_load(old).replica_count - self.get_load(new).replica_count - 1,
        );
        peers.insert(index, new);
        (new_cost.site_excess <= old_cost.site_excess).then(|| (self.order_voters(peers), gain))
    }

    fn replace_voters(
        &mut self,
        is_unusable: impl Fn(GroupId, NodeId) -> bool,
    ) -> Vec<MembershipCommand> {
        let mut commands = Vec::new();
        for (group, voters) in self.groups.clone() {
            let mut indexes = (0..voters.len()).filter(|&index| is_unusable(group, voters[index]));
            let substitution = indexes.find_map(|index| self.find_substitution(&voters, index));
            if let Some((voters, _)) = substitution {
                self.add_group(group, voters.clone());
                commands.push(MembershipCommand::BeginVoterChange { group, voters });
            }
        }
        commands
    }

    fn list_healthy_groups(&self) -> impl Iterator<Item = (GroupId, &[NodeId])> {
        let groups = self.groups.iter().map(|(&group, voters)| (group, voters.as_slice()));
        groups.filter(|(_, voters)| voters.iter().all(|&voter| self.map.is_node_up(voter)))
    }

    fn plan_replica_move(&self, busy_groups: &BTreeMap<GroupId, f64>) -> Option<MembershipCommand> {
        let moves = self.list_healthy_groups().flat_map(|(group, voters)| {
            (0..voters.len()).filter_map(move |index| {
                let (voters, gain) = self.find_substitution(voters, index)?;
                let is_busy_leader = index == 0 && busy_groups.contains_key(&group);
                (gain > (SpreadCost::default(), if is_busy_leader { isize::MAX } else { 0 }))
                    .then_some((gain, index, group, voters))
            })
        });
        // Among equal gains, a higher index spares the leader.
        let (_, _, group, voters) = moves.max()?;
        Some(MembershipCommand::BeginVoterChange { group, voters })
    }

    fn plan_leader_moves(&self, busy_groups: &BTreeMap<GroupId, f64>) -> Vec<MembershipCommand> {
        for (group, voters) in self.list_healthy_groups() {
            let node = self.order_voters(voters.to_vec())[0];
            if node != voters[0] {
                return vec![MembershipCommand::SetPreferredLeader { group, node }];
            }
        }
        let find_chain = |&node| self.find_leader_chain(node, busy_groups);
        self.loads.keys().find_map(find_chain).unwrap_or_default()
    }

    /// Searches breadth-first for a chain of transfers from `source` to a node that leads at least
    /// two groups fewer. Single transfers alone get stuck when those two nodes share no group.
    fn find_leader_chain(
        &self,
        source: NodeId,
        busy_groups: &BTreeMap<GroupId, f64>,
    ) -> Option<Vec<MembershipCommand>> {
        let mut visited = BTreeSet::from([source]);
        let mut queue = VecDeque::from([(source, Vec::new())]);
        while let Some((leader, chain)) = queue.pop_front() {
            if self.get_load(source).leader_count - self.get_load(leader).leader_count > 1 {
                return Some(chain);
            }
            let groups =
                self.list_healthy_groups().filter(|(group, _)| !busy_groups.contains_key(group));
            for (group, voters) in
                groups.filter(|&(group, voters)| group != GroupId::ROOT && voters[0] == leader)
            {
                for &node in voters
                    .iter()
                    .filter(|&&voter| self.map.may_lead(voter) && visited.insert(voter))
                {
                    let transfer = MembershipCommand::SetPreferredLeader { group, node };
                    queue.push_back((node, [&chain[..], &[transfer]].concat()));
                }
            }
        }
        None
    }
}
