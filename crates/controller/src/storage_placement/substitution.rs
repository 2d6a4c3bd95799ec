//! Keeps three copies of a replicated group while the only node of a failure domain is unavailable.
//!
//! No node is then eligible to replace that member, so a *substitute* from another
//! member's domain takes its slot. The absent member keeps its copies, and takes a slot back when it
//! returns, whatever its free space. The group thus never ends up in fewer domains than it had.
//!
//! The groups wait for a domain of several nodes. The cause of its outage is shared, and rarely a loss
//! of data, whereas substitutes would copy a third of the cluster.

use piecelog_proto::cluster::StorageGroup;
use piecelog_proto::repair::StorageCommand;
use piecelog_proto::{NodeId, StorageGroupId};

use super::candidates::list_active_nodes;
use super::{Planner, is_active_storage_node};

/// Substitutes leave the rest of their space to new pieces.
const MAX_SUBSTITUTE_UTILIZATION: f64 = 0.8;

impl Planner<'_, '_> {
    /// Must follow [`Self::replace_leaving_members`], which leaves only the members without an
    /// eligible replacement.
    pub(super) fn substitute_absent_members(&mut self) {
        for (id, group) in self.list_groups() {
            if self.plan.commands.contains_key(&id) {
                continue;
            }
            if let Some((old_member, new_member)) = self.plan_return(group) {
                self.move_slot(id, group, old_member, new_member);
            } else if let Some((old_member, new_member)) = self.plan_substitution(id, group) {
                self.move_slot(id, group, old_member, new_member);
                let (storage_group, epoch) = (id, group.current.epoch);
                let command = StorageCommand::SubstituteMember {
                    storage_group,
                    epoch,
                    old_member,
                    new_member,
                };
                self.plan.commands.insert(id, command);
            }
        }
    }

    /// Returns the member that gives its slot to the absent member, and that node. A member that is
    /// down or still copies pieces goes first.
    fn plan_return(&self, group: &StorageGroup) -> Option<(NodeId, NodeId)> {
        let absent_member = self.candidates.get(group.absent_member?)?.node;
        let members = &group.current.members;
        let is_new = |node| group.previous.first().is_some_and(|old| !old.members.contains(node));
        let old_member = (members.iter())
            .filter(|&&member| self.candidates.is_misplaced(members, member))
            .max_by_key(|&member| {
                let candidate = self.candidates.get(*member);
                (candidate.is_none(), is_new(member), candidate)
            })?;
        Some((*old_member, absent_member))
    }

    /// Returns an expired or leaving member and its substitute.
    fn plan_substitution(
        &self,
        id: StorageGroupId,
        group: &StorageGroup,
    ) -> Option<(NodeId, NodeId)> {
        let (members, space) = (&group.current.members, &self.plan.space);
        let get_domain = |node| self.candidates.domains.get_index(self.scheme, node);
        let is_only_node = |member| {
            list_active_nodes(self.map)
                .all(|node| node == member || get_domain(node) != get_domain(member))
        };
        let is_leaving = |member| !self.map.nodes.get(&member).is_some_and(is_active_storage_node);
        // A group that already has a substitute has no eligible node for further members either.
        let old_member = members.iter().copied().find(|&member| {
            let is_expired = self.expired_nodes.contains(&member);
            match group.absent_member {
                Some(_) => is_expired || is_leaving(member),
                // A substitute would put two members into one site, and both could form a quorum.
                None => is_expired && is_only_node(member) && !self.map.spans_sites(group),
            }
        })?;
        let count_neighbors = |node| {
            let others = members.iter().filter(|&&member| member != old_member);
            others.filter(|&&member| get_domain(member) == get_domain(node)).count()
        };
        let substitute = (self.candidates.iter().map(|candidate| candidate.node))
            .filter(|&node| {
                !members.contains(&node)
                    && space.has_space(id, node)
                    && (is_leaving(old_member)
                        || space.predict_utilization(id, node) <= MAX_SUBSTITUTE_UTILIZATION)
            })
            .min_by_key(|&node| count_neighbors(node))?;
        Some((old_member, substitute))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use piecelog_proto::cluster::ClusterMap;
    use piecelog_proto::usage::NodeUsage;

    use super::super::tests::{create_cluster, get_node, settle_map};
    use super::super::{ClusterUsage, plan_storage_commands};
    use super::*;
    use crate::storage_commands::apply_storage_commands;

    /// Returns a cluster of five nodes in three domains, and the only node of one domain, which is down.
    fn create_cluster_without_domain() -> (ClusterMap, NodeId) {
        let mut map = create_cluster(5, 3);
        let count_nodes =
            |domain| map.nodes.values().filter(|info| info.failure_domain == domain).count();
        let mut nodes = map.nodes.iter();
        let (&node, _) =
            nodes.find(|(_, info)| count_nodes(info.failure_domain.as_str()) == 1).unwrap();
        get_node(&mut map, node.0).is_up = false;
        (map, node)
    }

    /// Each node has `free_bytes`, and stores 100 bytes of each of its groups.
    fn create_usage(map: &ClusterMap, free_bytes: u64) -> ClusterUsage {
        let measure_usage = |node| {
            let groups =
                map.storage_groups.iter().filter(|(_, group)| group.find_slot(node).is_some());
            let group_bytes = groups.map(|(&id, _)| (id, 100)).collect();
            let mut usage = NodeUsage { free_bytes, group_bytes, ..NodeUsage::default() };
            usage.capacity_bytes = usage.group_bytes.values().sum::<u64>() + free_bytes;
            (node, usage)
        };
        map.nodes.keys().copied().map(measure_usage).collect()
    }

    #[test]
    fn an_absent_member_takes_its_slots_back_although_it_is_full() {
        let (mut map, node) = create_cluster_without_domain();
        settle_map(&mut map, &[node.0]);
        assert_eq!(map.count_groups(node), 0);
        assert!(map.storage_groups.values().all(|group| group.absent_member == Some(node)));

        get_node(&mut map, node.0).is_up = true;
        let commands = plan_storage_commands(&map, &BTreeSet::new(), &create_usage(&map, 1));
        apply_storage_commands(&mut map, &commands);
        for group in map.storage_groups.values() {
            let domains = group.current.members.iter().map(|id| &map.nodes[id].failure_domain);
            assert_eq!((BTreeSet::from_iter(domains).len(), group.absent_member), (3, None));
        }
    }

    #[test]
    fn a_node_that_is_nearly_full_is_no_substitute() {
        let (mut map, node) = create_cluster_without_domain();
        let commands = plan_storage_commands(&map, &[node].into(), &create_usage(&map, 200));
        apply_storage_commands(&mut map, &commands);
        assert_eq!(map.count_groups(node), map.storage_groups.len());
    }
}
