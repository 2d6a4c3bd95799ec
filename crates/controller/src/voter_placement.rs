//! Decides which nodes vote in each Raft group, and which of them should lead it.
//!
//! In order of priority: every voter is usable, the voters of a group are in different failure
//! domains, all log nodes have the same number of replicas, the leaders of busy groups have
//! [even loads](leader_load), and all log nodes lead the same number of groups.

mod growth;
mod leader_load;
#[cfg(test)]
pub(crate) mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use piecelog_proto::cluster::{ClusterMap, NodeState, REPLICA_COUNT};
use piecelog_proto::disks::LogDiskFault;
use piecelog_proto::{GroupId, NodeId};

pub use self::growth::{compute_min_group_count, plan_new_group};
use crate::membership::{Membership, MembershipCommand};

/// Returns the first voters of the root group and of `log_group_count` log groups.
pub fn place_initial_groups(
    map: &ClusterMap,
    log_group_count: u16,
) -> BTreeMap<GroupId, Vec<NodeId>> {
    let mut placement = Placement::new(map, BTreeMap::new());
    // The root group comes last, so that the log groups by themselves are spread evenly.
    for group in (1..=log_group_count).map(GroupId).chain([GroupId::ROOT]) {
        let voters = placement.choose_first_voters().expect("enough log nodes exist");
        placement.add_group(group, voters);
    }
    placement.groups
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
    let commands = placement.replace_voters(|group, node| {
        let info = &map.nodes[&node];
        // A full node keeps its groups, but refuses those that a pending change adds.
        let refuses_group = info.health.log_disk_fault == Some(LogDiskFault::Full)
            && map.raft_groups[&group].iter().skip(REPLICA_COUNT).any(|&host| host == node);
        map.forming_group != Some(group)
            && (refuses_group || expired_nodes.contains(&node) || info.state != NodeState::Active)
    });
    // A move for balance costs a snapshot transfer, so only one runs at a time.
    if commands.is_empty() && membership.voter_changes.is_empty() && map.forming_group.is_none() {
        return (placement.plan_replica_move(busy_groups))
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

    fn count_domain_conflicts(&self, node: NodeId, peers: &[NodeId]) -> isize {
        let get_domain = |node: &NodeId| self.map.nodes[node].get_domain();
        peers.iter().filter(|peer| get_domain(peer) == get_domain(&node)).count() as isize
    }

    fn choose_voter(&self, peers: &[NodeId], excluded: &[NodeId]) -> Option<NodeId> {
        self.list_candidates(excluded).min_by_key(|&node| {
            let load = self.get_load(node);
            let conflict_count = self.count_domain_conflicts(node, peers);
            (conflict_count, load.replica_count, Reverse(load.leader_count))
        })
    }

    /// Returns the voters of a new group, or `None` if too few nodes are usable.
    fn choose_first_voters(&self) -> Option<Vec<NodeId>> {
        let leader = self.list_candidates(&[]).min_by_key(|&node| {
            let load = self.get_load(node);
            (load.leader_count, load.replica_count)
        });
        let mut voters = vec![leader?];
        while voters.len() < REPLICA_COUNT {
            voters.push(self.choose_voter(&voters, &voters)?);
        }
        Some(voters)
    }

    /// Returns `voters` with the best substitute for `voters[index]`, and by how much that lowers
    /// the number of domain conflicts and the imbalance of replicas.
    fn find_substitution(
        &self,
        voters: &[NodeId],
        index: usize,
    ) -> Option<(Vec<NodeId>, (isize, isize))> {
        let mut peers = voters.to_vec();
        let old = peers.remove(index);
        let new = self.choose_voter(&peers, voters)?;
        let gain = (
            self.count_domain_conflicts(old, &peers) - self.count_domain_conflicts(new, &peers),
            self.get_load(old).replica_count - self.get_load(new).replica_count - 1,
        );
        peers.insert(index, new);
        Some((peers, gain))
    }

    fn replace_voters(
        &mut self,
        is_unusable: impl Fn(GroupId, NodeId) -> bool,
    ) -> Vec<MembershipCommand> {
        let mut commands = Vec::new();
        for (group, voters) in self.groups.clone() {
            if let Some(index) = voters.iter().position(|&voter| is_unusable(group, voter))
                && let Some((voters, _)) = self.find_substitution(&voters, index)
            {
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
                (gain > (0, if is_busy_leader { isize::MAX } else { 0 }))
                    .then_some((gain, index, group, voters))
            })
        });
        // Among equal gains, a higher index spares the leader.
        let (_, _, group, voters) = moves.max()?;
        Some(MembershipCommand::BeginVoterChange { group, voters })
    }

    fn plan_leader_moves(&self, busy_groups: &BTreeMap<GroupId, f64>) -> Vec<MembershipCommand> {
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
                for &node in voters.iter().filter(|&&voter| visited.insert(voter)) {
                    let transfer = MembershipCommand::SetPreferredLeader { group, node };
                    queue.push_back((node, [&chain[..], &[transfer]].concat()));
                }
            }
        }
        None
    }
}
