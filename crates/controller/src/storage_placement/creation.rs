//! Creates storage groups until each node has its share.
//!
//! A coded group is the union of replicated groups, its *subsets*, so a client that uses both
//! schemes needs the connections of only one. Existing groups are preferred as subsets.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use piecelog_proto::cluster::{REPLICA_COUNT, Redundancy, RedundancyScheme};
use piecelog_proto::repair::StorageCommand;
use piecelog_proto::{NodeId, StorageGroupId};

use super::Planner;

/// The least number of replicated groups per node.
const MIN_GROUPS_PER_NODE: usize = 10;
/// Fewer, because the loss of any three members of a coded group loses data.
const MIN_CODED_GROUPS_PER_NODE: usize = 6;
/// This many receivers rebuild 30 TB in two hours. More would only enlarge the map.
const MAX_GROUPS_PER_NODE: usize = 24;
/// A node with this multiple of its share joins no new group, which protects a small domain.
pub(super) const MAX_OVERLOAD_FACTOR: usize = 2;

const CODED: RedundancyScheme = RedundancyScheme::CODED;
const _: () = assert!(CODED.member_count().is_multiple_of(REPLICA_COUNT));

type Triple = [NodeId; REPLICA_COUNT];

/// Each group of a lost node is rebuilt on another node, so more groups shorten a rebuild. They also
/// make it likelier that failures share a group. See journal/decisions/parallel-rebuild.md.
pub fn count_groups_per_node(scheme: RedundancyScheme, node_count: usize) -> usize {
    let min_count = if scheme.is_coded() { MIN_CODED_GROUPS_PER_NODE } else { MIN_GROUPS_PER_NODE };
    // Up to 18 nodes, the rate at which all nodes together decode is the lower limit.
    node_count.saturating_sub(12).clamp(min_count, MAX_GROUPS_PER_NODE)
}

impl Planner<'_, '_> {
    pub(super) fn get_groups_per_node(&self) -> usize {
        count_groups_per_node(self.scheme, self.candidates.iter().len())
    }

    pub(super) fn create_replicated_groups(&mut self) {
        let node_count = self.candidates.iter().len();
        let triple_count =
            node_count * node_count.saturating_sub(1) * node_count.saturating_sub(2) / 6;
        let group_count = triple_count.min(node_count * self.get_groups_per_node() / REPLICA_COUNT);
        for _ in self.count_groups()..group_count {
            let group_limit = MAX_OVERLOAD_FACTOR * self.get_groups_per_node();
            let Some(members) = self.choose_triple(&[], group_limit) else { return };
            self.add_memberships(&members);
            self.add_group(|storage_group| StorageCommand::CreateGroup { storage_group, members });
        }
    }

    pub(super) fn create_coded_groups(&mut self) {
        let mut unused_groups: BTreeMap<_, Triple> = (self.map.storage_groups.iter())
            .filter(|(_, group)| group.split_depth == 0)
            .filter_map(|(&id, group)| Some((id, group.current.members[..].try_into().ok()?)))
            .collect();
        let mut parity_counts = ParityCounts::default();
        for (_, group) in self.list_groups() {
            group.subsets.iter().for_each(|subset| _ = unused_groups.remove(subset));
            parity_counts.add_group(&group.current.members);
        }
        for _ in self.count_groups()..self.compute_coded_group_count() {
            let Some(mut subsets) = self.choose_subsets(&mut unused_groups) else { return };
            parity_counts.order_slots(&mut subsets);
            let members = Vec::from_iter(subsets.iter().flat_map(|subset| subset.members));
            parity_counts.add_group(&members);
            self.add_memberships(&members);
            let create_subset = |Subset { id, members }| {
                let create = |storage_group| StorageCommand::CreateGroup { storage_group, members };
                id.unwrap_or_else(|| self.add_group(create))
            };
            let subsets = subsets.into_iter().map(create_subset).collect();
            self.add_group(|storage_group| StorageCommand::CreateCodedGroup {
                storage_group,
                scheme: CODED,
                members,
                subsets,
            });
        }
    }

    /// Returns 0 if the domains are so uneven that coding would overload the nodes of a small one.
    fn compute_coded_group_count(&self) -> usize {
        let nodes = self.candidates.iter().map(|candidate| candidate.node);
        let group_count = nodes.len() * self.get_groups_per_node() / CODED.member_count();
        let slot_count: usize = (self.candidates.domains.list_sizes(CODED, nodes))
            .map(|size| group_count.min(size * MAX_OVERLOAD_FACTOR * self.get_groups_per_node()))
            .sum();
        let is_enabled = self.map.settings.redundancy == Redundancy::Auto;
        if is_enabled && slot_count >= group_count * CODED.member_count() { group_count } else { 0 }
    }

    fn choose_subsets(
        &self,
        unused_groups: &mut BTreeMap<StorageGroupId, Triple>,
    ) -> Option<Vec<Subset>> {
        let (mut subsets, mut members) = (Vec::new(), Vec::new());
        while members.len() < CODED.member_count() {
            let id = self.find_unused_group(unused_groups, &members);
            let triple = id.and_then(|id| unused_groups.remove(&id)).or_else(|| {
                self.choose_triple(&members, MAX_OVERLOAD_FACTOR * self.get_groups_per_node())
            })?;
            members.extend(triple);
            subsets.push(Subset { id, members: triple });
        }
        Some(subsets)
    }

    /// Returns a group of the best candidate whose nodes all lack their share and may join `members`.
    fn find_unused_group(
        &self,
        unused_groups: &BTreeMap<StorageGroupId, Triple>,
        members: &[NodeId],
    ) -> Option<StorageGroupId> {
        let best_node =
            self.candidates.list_eligible(members, self.get_groups_per_node()).next()?;
        let get_group_count = |&node: &NodeId| {
            let count = self.candidates.get(node)?.group_count;
            (count < self.get_groups_per_node() && self.candidates.may_join(members, node))
                .then_some(count)
        };
        let groups = unused_groups.iter().filter(|(_, triple)| {
            triple.contains(&best_node)
                && !triple.iter().any(|&node| self.candidates.is_misplaced(&triple[..], node))
        });
        let loads = groups.filter_map(|(&id, triple)| {
            Some((triple.iter().map(get_group_count).sum::<Option<usize>>()?, id))
        });
        loads.min().map(|(_, id)| id)
    }

    /// Returns the best three nodes with fewer than `group_limit` groups that may join `members`.
    pub(super) fn choose_triple(&self, members: &[NodeId], group_limit: usize) -> Option<Triple> {
        let mut members = members.to_vec();
        for _ in 0..REPLICA_COUNT {
            let node = self.candidates.list_eligible(&members, group_limit).next()?;
            members.push(node);
        }
        members.last_chunk().copied()
    }

    pub(super) fn add_memberships(&mut self, members: &[NodeId]) {
        members.iter().for_each(|&member| self.candidates.adjust_load(member, 1.0));
    }

    /// Counts the successors of a split group as one.
    pub(super) fn count_groups(&self) -> usize {
        self.list_groups().map(|(_, group)| group.get_weight()).sum::<f64>() as usize
    }

    pub(super) fn add_group(
        &mut self,
        create_command: impl FnOnce(StorageGroupId) -> StorageCommand,
    ) -> StorageGroupId {
        let id = self.plan.allocate_group_id();
        self.plan.commands.insert(id, create_command(id));
        id
    }
}

struct Subset {
    /// `None` if the replicated group does not exist yet.
    id: Option<StorageGroupId>,
    members: Triple,
}

/// The number of parity slots of each node. Healthy reads use only the data slots.
#[derive(Default)]
struct ParityCounts(BTreeMap<NodeId, usize>);

impl ParityCounts {
    fn add_group(&mut self, members: &[NodeId]) {
        for &member in &members[CODED.data_count.into()..] {
            *self.0.entry(member).or_default() += 1;
        }
    }

    /// Moves the nodes with the fewest parity slots to the end.
    fn order_slots(&self, subsets: &mut [Subset]) {
        let get_count = |node: &NodeId| self.0.get(node).copied().unwrap_or(0);
        for subset in &mut *subsets {
            subset.members.sort_by_key(|node| Reverse(get_count(node)));
        }
        subsets.sort_by_key(|subset| {
            let last_members = subset.members.iter().rev().take(CODED.parity_count.into());
            Reverse(last_members.map(get_count).sum::<usize>())
        });
    }
}
