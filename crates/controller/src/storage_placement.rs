//! Decides which nodes form storage groups. The root controller proposes the resulting commands.
//!
//! A plan covers the coded groups and then the replicated ones. For each scheme, in order of
//! priority, it replaces members that must leave, creates groups, and gives each node a share of
//! the groups in proportion to its capacity. Members of a group are in different failure domains if
//! the cluster has enough domains. A replicated group that is a subset of a coded one follows its
//! members. With two storage sites, all groups have [mirrors](mirrors) instead. Finally, the plan [balances](balance) the stored bytes, which no optional move may upset.

mod balance;
mod candidates;
mod creation;
mod domains;
mod mirrors;
mod pressure;
mod slot_averages;
mod slot_deficits;
mod space;
mod substitution;

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::cluster::{
    ClusterMap, NodeInfo, NodeState, REPLICA_COUNT, RedundancyScheme, StorageGroup,
};
use piecelog_proto::repair::StorageCommand;
use piecelog_proto::{NodeId, StorageGroupId};
use tokio::time::Instant;

use self::balance::Balancer;
use self::candidates::{Candidate, Candidates, list_active_nodes};
use self::domains::Domains;
use self::mirrors::plan_mirrors;
use self::pressure::plan_pressure_commands;
use self::slot_averages::SlotAverages;
use self::slot_deficits::SlotDeficits;
pub use self::space::ClusterUsage;
use self::space::Space;
use crate::storage_commands::{apply_storage_commands, may_take_slot};

/// The number of eligible nodes, least loaded first, that an optional move tries.
const MAX_OPTIONAL_TARGET_COUNT: usize = 16;

/// What the root leader derives from successive usage reports.
#[derive(Default)]
pub struct SlotSizes {
    deficits: SlotDeficits,
    averages: SlotAverages,
}

impl SlotSizes {
    /// Prepares `usage` for [`plan_storage_commands`].
    pub fn annotate_usage(&mut self, map: &ClusterMap, usage: &mut ClusterUsage, now: Instant) {
        self.deficits.annotate_usage(map, usage, now);
        self.averages.annotate_usage(map, usage, now);
    }
}

/// Returns the next changes to the storage groups of `map`, at most one new epoch per group.
/// `expired_nodes` have been down for longer than the replacement timeout.
pub fn plan_storage_commands(
    map: &ClusterMap,
    expired_nodes: &BTreeSet<NodeId>,
    usage: &ClusterUsage,
) -> Vec<StorageCommand> {
    let domains = Domains::new(map);
    // A split group has a lower ID than its halves, so no ID is reused.
    let next_group_id = map.storage_groups.keys().last().map_or(0, |id| id.0 + 1);
    let mut plan = Plan { commands: BTreeMap::new(), space: Space::new(map, usage), next_group_id };
    let schemes = BTreeSet::from_iter(map.storage_groups.values().map(|group| group.scheme));
    let pressure_commands = Vec::from_iter(
        schemes.into_iter().rev().map(|scheme| plan_pressure_commands(map, &plan.space, scheme)),
    );

    plan_mirrors(map, &domains, expired_nodes, &mut plan);
    // A new cluster whose sites are too small for mirrors must not remain without groups.
    let has_groups = !map.storage_groups.is_empty() || !plan.commands.is_empty();
    let needs_mirrors = has_groups && map.list_storage_sites().len() == 2;
    let can_code = can_place_code(map, &domains);
    if can_code {
        let mut coded =
            Planner::new(map, &domains, RedundancyScheme::CODED, expired_nodes, &mut plan);
        coded.replace_leaving_members();
        if !needs_mirrors {
            coded.create_coded_groups();
        }
        coded.rebalance_groups();
    }
    let map = plan.apply_commands(map);
    let mut replicated =
        Planner::new(&map, &domains, RedundancyScheme::REPLICATED, expired_nodes, &mut plan);
    replicated.replace_leaving_members();
    replicated.substitute_absent_members();
    if !can_code && !needs_mirrors {
        replicated.convert_coded_groups();
    }
    replicated.follow_coded_groups();
    if !needs_mirrors {
        replicated.create_replicated_groups();
    }
    replicated.rebalance_groups();

    if !plan.space.is_settling() {
        Balancer::new(&map, &domains, &mut plan).balance_nodes();
    }
    if plan.commands.is_empty() {
        Balancer::new(&map, &domains, &mut plan).replace_blocked_members();
    }
    if plan.commands.is_empty() && !plan.space.is_settling() {
        Balancer::new(&map, &domains, &mut plan).balance_indirectly();
    }
    pressure_commands.into_iter().flatten().chain(plan.commands.into_values()).collect()
}

/// The commands so far, and the space that will be in use after them.
struct Plan<'a> {
    commands: BTreeMap<StorageGroupId, StorageCommand>,
    space: Space<'a>,
    next_group_id: u32,
}

impl Plan<'_> {
    /// Returns a copy of `map` with the effects of the commands so far.
    fn apply_commands(&self, map: &ClusterMap) -> ClusterMap {
        let mut map = map.clone();
        apply_storage_commands(&mut map, &Vec::from_iter(self.commands.values().cloned()));
        map
    }

    /// Returns whether each node has space for its `added_bytes`.
    fn has_space(&self, added_bytes: &BTreeMap<NodeId, f64>) -> bool {
        added_bytes.iter().all(|(node, &byte_count)| {
            let space = self.space.nodes.get(node);
            space.is_some_and(|space| byte_count <= space.get_assignable_bytes().max(0.0))
        })
    }

    fn allocate_group_id(&mut self) -> StorageGroupId {
        self.next_group_id += 1;
        StorageGroupId(self.next_group_id - 1)
    }

    fn replace_member(
        &mut self,
        storage_group: StorageGroupId,
        group: &StorageGroup,
        old_member: NodeId,
        new_member: NodeId,
    ) {
        let has_other_slot = has_other_slot(group, old_member, new_member);
        self.space.record_move(storage_group, old_member, new_member, has_other_slot);
        let epoch = group.current.epoch;
        let command =
            StorageCommand::ReplaceMember { storage_group, epoch, old_member, new_member };
        self.commands.insert(storage_group, command);
    }
}

/// Returns whether `node` keeps the shards of another slot of `group` than that of `member`.
fn has_other_slot(group: &StorageGroup, member: NodeId, node: NodeId) -> bool {
    group.find_slot(member).is_some_and(|slot| !may_take_slot(group, node, slot))
}

/// Why a member is replaced, which determines the nodes that may replace it.
#[derive(Clone, Copy)]
enum Reason {
    /// The member is leaving the cluster.
    Departure,
    /// Too many members share its failure domain.
    SharedDomain,
    /// The group is a subset of a coded group that lacks the member.
    Subset,
    /// Other nodes have a lower load.
    Load,
}

pub fn is_active_storage_node(info: &NodeInfo) -> bool {
    info.roles.storage && info.state == NodeState::Active
}

/// Returns whether the active nodes suffice for coded groups without mirrors.
fn can_place_code(map: &ClusterMap, domains: &Domains) -> bool {
    domains.can_fill_slots(RedundancyScheme::CODED, list_active_nodes(map))
}

/// Returns whether `map` has coded groups that cannot remain without `drained_nodes`.
pub fn would_convert_groups(map: &ClusterMap, drained_nodes: &BTreeSet<NodeId>) -> bool {
    let mut map = map.clone();
    for node in drained_nodes {
        map.nodes.entry(*node).and_modify(|info| info.state = NodeState::DRAINING);
    }
    let domains = Domains::new(&map);
    let schemes = BTreeSet::from_iter(map.storage_groups.values().map(|group| group.scheme));
    schemes.into_iter().any(|scheme| {
        scheme.is_coded() && !mirrors::select_scheme(&map, &domains, scheme).is_coded()
    })
}

/// Plans the groups of one scheme.
struct Planner<'a, 'b> {
    map: &'a ClusterMap,
    scheme: RedundancyScheme,
    expired_nodes: &'a BTreeSet<NodeId>,
    candidates: Candidates<'a>,
    /// The members that each subset of a coded group should have.
    target_members: BTreeMap<StorageGroupId, &'a [NodeId]>,
    /// Whether uploads depend on the groups without mirrors. Such a group then keeps a member that
    /// must leave, unless the replacement also lets it span sites.
    must_keep_sites: bool,
    plan: &'a mut Plan<'b>,
}

impl<'a, 'b> Planner<'a, 'b> {
    fn new(
        map: &'a ClusterMap,
        domains: &'a Domains,
        scheme: RedundancyScheme,
        expired_nodes: &'a BTreeSet<NodeId>,
        plan: &'a mut Plan<'b>,
    ) -> Self {
        let candidates = Candidates::new(map, domains, &plan.space, scheme, expired_nodes);
        let has_sites = map.list_storage_sites().len() > 1;
        let groups = map.storage_groups.values().filter(|group| {
            map.accepts_new_pieces(group) && (!has_sites || map.spans_sites(group))
        });
        let target_members = groups
            .flat_map(|group| {
                group.subsets.iter().copied().zip(group.current.members.chunks(REPLICA_COUNT))
            })
            .collect();
        let must_keep_sites = map.requires_site_redundancy
            && scheme == RedundancyScheme::REPLICATED
            && !map.storage_groups.values().any(|group| group.scheme.is_mirrored);
        Self { map, scheme, expired_nodes, candidates, target_members, must_keep_sites, plan }
    }

    fn list_groups(&self) -> impl Iterator<Item = (StorageGroupId, &'a StorageGroup)> + use<'a> {
        let (groups, scheme) = (self.map.storage_groups.iter(), self.scheme);
        groups.filter(move |(_, group)| group.scheme == scheme).map(|(&id, group)| (id, group))
    }

    /// This may supersede an incomplete change. The old member keeps its pieces until one completes.
    fn replace_leaving_members(&mut self) {
        for (id, group) in self.list_groups() {
            let mut members = group.current.members.clone();
            // A member that is down has priority for the last eligible node.
            members.sort_by_key(|&node| !self.map.is_node_lost(node) && self.map.is_node_up(node));
            for member in members {
                let is_active = self.map.nodes.get(&member).is_some_and(is_active_storage_node);
                if !is_active || self.expired_nodes.contains(&member) {
                    self.replace_member(id, group, member, Reason::Departure);
                }
            }
        }
    }

    /// Converts nothing unless all copies fit, because no conversion is reversed. The groups otherwise
    /// wait for another node.
    fn convert_coded_groups(&mut self) {
        let (mut conversions, mut added_bytes) = (Vec::new(), BTreeMap::<_, f64>::new());
        for (&id, group) in &self.map.storage_groups {
            if group.scheme == RedundancyScheme::CODED
                && let Some(members) = self.choose_triple(&[], usize::MAX)
            {
                self.add_memberships(&members);
                for member in members {
                    // A copy replaces its node's shard, but the other shards stay until completion.
                    let slot_count =
                        group.scheme.data_count - u8::from(group.current.members.contains(&member));
                    *added_bytes.entry(member).or_default() +=
                        f64::from(slot_count) * self.plan.space.get_slot_bytes(id);
                }
                conversions.push((id, group.current.epoch, members));
            }
        }
        let has_space = self.plan.has_space(&added_bytes);
        for (storage_group, epoch, members) in conversions {
            if has_space {
                let command = StorageCommand::ConvertToReplicated { storage_group, epoch, members };
                self.plan.commands.insert(storage_group, command);
            } else {
                members.iter().for_each(|&member| self.candidates.adjust_load(member, -1.0));
            }
        }
    }

    fn follow_coded_groups(&mut self) {
        for (id, group) in self.list_groups() {
            if let Some(&targets) = self.target_members.get(&id)
                && let Some(members) = self.rank_healthy_members(group)
            {
                for member in members.into_iter().filter(|member| !targets.contains(&member.node)) {
                    self.replace_member(id, group, member.node, Reason::Subset);
                }
            }
        }
    }

    /// Replaces members of healthy groups, if that separates failure domains or evens the loads. The
    /// nodes with the most groups give them up first, so that no data moves twice.
    fn rebalance_groups(&mut self) {
        let mut slots = Vec::new();
        for (id, group) in self.list_groups() {
            if !self.target_members.contains_key(&id) {
                let members = self.rank_healthy_members(group).into_iter().flatten();
                slots.extend(members.map(|member| (id, group, member.node)));
            }
        }
        let group_counts = BTreeSet::from_iter(self.candidates.iter().map(|node| node.group_count));
        for min_count in group_counts.into_iter().rev().chain([0]) {
            slots.retain(|&(id, group, node)| {
                if self.candidates.get(node).is_some_and(|node| node.group_count < min_count) {
                    return true;
                }
                let is_misplaced = self.candidates.is_misplaced(&group.current.members, node);
                let reason = if is_misplaced { Reason::SharedDomain } else { Reason::Load };
                self.replace_member(id, group, node, reason);
                false
            });
        }
    }

    /// Returns `None` if a change is incomplete, or if a member is down or leaving.
    fn rank_healthy_members(&self, group: &StorageGroup) -> Option<BTreeSet<Candidate>> {
        let members = group.current.members.iter().map(|&member| self.candidates.get(member));
        if group.previous.is_empty() { members.collect() } else { None }
    }

    /// Replaces `old_member` if a node is suitable and the plan does not change the group yet.
    fn replace_member(
        &mut self,
        id: StorageGroupId,
        group: &StorageGroup,
        old_member: NodeId,
        reason: Reason,
    ) {
        if !self.plan.commands.contains_key(&id)
            && let Some(new_member) = self.choose_replacement(id, group, old_member, reason)
        {
            self.move_slot(id, group, old_member, new_member);
        }
    }

    fn move_slot(
        &mut self,
        id: StorageGroupId,
        group: &StorageGroup,
        old_member: NodeId,
        new_member: NodeId,
    ) {
        self.candidates.adjust_load(old_member, -group.get_weight());
        self.candidates.adjust_load(new_member, group.get_weight());
        self.plan.replace_member(id, group, old_member, new_member);
    }

    /// Returns the node that has taken the name of `member`, as after a wipe of its disks.
    fn find_successor(&self, member: NodeId) -> Option<NodeId> {
        let name = &self.map.nodes.get(&member).filter(|info| info.state.is_lost())?.name;
        list_active_nodes(self.map).find(|node| self.map.nodes[node].name == *name)
    }

    fn choose_replacement(
        &self,
        id: StorageGroupId,
        group: &StorageGroup,
        old_member: NodeId,
        reason: Reason,
    ) -> Option<NodeId> {
        let (candidates, space) = (&self.candidates, &self.plan.space);
        let mut others = group.current.members.clone();
        others.retain(|&member| member != old_member);
        let targets = self.target_members.get(&id).copied().unwrap_or_default();
        let (map, domains) = (self.map, candidates.domains);
        let move_site = domains.find_move_site(old_member);
        let has_suitable_site = |&node: &NodeId| match reason {
            Reason::Departure if self.must_keep_sites && map.spans_sites(group) => {
                others.iter().all(|&other| map.get_site(other) != map.get_site(node))
            }
            Reason::Departure => true,
            _ => move_site.accepts(domains.get_location(node)),
        };
        // The target members, and then the nodes that have fewer than `group_limit` groups.
        let list_nodes = |group_limit| {
            (targets.iter().copied())
                .filter(|&node| candidates.may_join(&others, node))
                .chain(candidates.list_eligible(&others, group_limit))
                .filter(|node| !group.current.members.contains(node) && has_suitable_site(node))
                // Without space, such a node could neither complete the change nor return to its slot.
                .filter(|&node| {
                    !has_other_slot(group, old_member, node)
                        || space.has_space_for_second_slot(id, node)
                })
        };
        let keeps_balance = |&node: &NodeId| space.may_gain_slot(id, node);
        let keeps_spread =
            |node: &NodeId| keeps_balance(node) && space.keeps_spread(id, old_member, *node);
        let find_best_node = || {
            let predict_utilization =
                |&node: &NodeId| space.predict_utilization(id, node).to_bits();
            (list_nodes(usize::MAX).find(keeps_balance))
                .or_else(|| list_nodes(usize::MAX).min_by_key(predict_utilization))
        };
        match reason {
            // Otherwise other nodes would rebuild the slot, and the balance would then move it here.
            Reason::Departure => (self.find_successor(old_member))
                .filter(|&node| !space.nodes.contains_key(&node) || space.has_space(id, node))
                .filter(|&successor| list_nodes(usize::MAX).any(|node| node == successor))
                .or_else(find_best_node),
            Reason::SharedDomain => find_best_node().filter(|&node| space.has_space(id, node)),
            _ if !space.may_lose_slot(id, old_member) => None,
            Reason::Subset => list_nodes(0).find(keeps_spread),
            Reason::Load => {
                // The margin of half a group absorbs small changes of the capacities.
                let max_load = candidates.get_load(old_member) - group.get_weight() - 0.5;
                (list_nodes(max_load.round() as usize + 1).take(MAX_OPTIONAL_TARGET_COUNT))
                    .filter(|&node| candidates.get_load(node) < max_load)
                    .find(keeps_spread)
            }
        }
    }
}

#[cfg(test)]
mod balance_tests;
#[cfg(test)]
mod coded_tests;
#[cfg(test)]
mod full_cluster_tests;
#[cfg(test)]
mod site_tests;
#[cfg(test)]
pub mod tests;
