//! Plans the groups of a cluster with two storage sites, each of which holds one mirror of a group.
//!
//! A member is replaced only within its site, so a site that is down causes no rebuild. A group changes
//! its scheme only if its placement has become invalid: it lacks mirrors although the cluster has two
//! storage sites, or a site can no longer hold its mirror. No conversion to copies is reversed, so coded
//! groups wait while only one of the two sites is large enough for them.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::cluster::{ClusterMap, Redundancy, RedundancyScheme, StorageGroup};
use piecelog_proto::repair::StorageCommand;
use piecelog_proto::{NodeId, StorageGroupId};

use super::candidates::list_active_nodes;
use super::creation::MAX_OVERLOAD_FACTOR;
use super::domains::Domains;
use super::{Plan, Planner, can_place_code};

pub(super) fn plan_mirrors(
    map: &ClusterMap,
    domains: &Domains,
    expired_nodes: &BTreeSet<NodeId>,
    plan: &mut Plan<'_>,
) {
    let sites = Vec::from_iter(map.list_storage_sites());
    if sites.len() != 2 && !map.storage_groups.values().any(|group| group.scheme.is_mirrored) {
        return;
    }
    convert_groups(map, domains, expired_nodes, plan);
    let has_conversions = !plan.commands.is_empty();
    let new_schemes = list_new_schemes(map, domains);
    for scheme in RedundancyScheme::MIRRORED {
        let mut planner = Planner::new(map, domains, scheme, expired_nodes, plan);
        planner.replace_leaving_members();
        // The next plan counts the converted groups.
        if new_schemes.contains(&scheme) && !has_conversions {
            planner.create_mirrored_groups(&sites);
        }
        planner.rebalance_groups();
    }
}

fn list_site_nodes(map: &ClusterMap, site: &str) -> impl Iterator<Item = NodeId> {
    list_active_nodes(map).filter(move |&node| map.get_site(node) == Some(site))
}

/// Returns the mirrored schemes of new groups. A code needs a failure domain for each member.
fn list_new_schemes(map: &ClusterMap, domains: &Domains) -> Vec<RedundancyScheme> {
    let sites = map.list_storage_sites();
    let has_domains = |scheme: &RedundancyScheme| {
        let count_domains = |site| domains.list_sizes(*scheme, list_site_nodes(map, site)).len();
        sites.iter().all(|site| count_domains(site) >= scheme.slot_count())
    };
    let is_enabled = map.settings.redundancy == Redundancy::Auto;
    let mut codes = RedundancyScheme::MIRRORED.into_iter().filter(|scheme| scheme.is_coded());
    let code = codes.find(has_domains).filter(|_| is_enabled);
    let schemes = code.into_iter().chain([RedundancyScheme::MIRRORED_REPLICATED]);
    schemes.filter(|_| sites.len() == 2).collect()
}

/// Returns whether `site` has enough active nodes for a mirror of `scheme`.
fn can_hold_mirror(
    map: &ClusterMap,
    domains: &Domains,
    scheme: RedundancyScheme,
    site: &str,
) -> bool {
    match scheme.is_coded() {
        true => domains.can_fill_slots(scheme, list_site_nodes(map, site)),
        false => list_site_nodes(map, site).count() >= scheme.slot_count(),
    }
}

/// Returns the scheme that suits the current sites, for a group whose pieces have `old_scheme`.
pub(super) fn select_scheme(
    map: &ClusterMap,
    domains: &Domains,
    old_scheme: RedundancyScheme,
) -> RedundancyScheme {
    let sites = map.list_storage_sites();
    let scheme = RedundancyScheme { is_mirrored: sites.len() == 2, ..old_scheme };
    let fitting_count = sites.iter().filter(|site| can_hold_mirror(map, domains, scheme, site));
    let (fitting_count, is_coding_enabled) =
        (fitting_count.count(), map.settings.redundancy == Redundancy::Auto);
    match scheme.is_mirrored {
        true if scheme.is_coded() && fitting_count == 2 => scheme,
        // The other site may be joining node by node.
        true if old_scheme == RedundancyScheme::CODED
            && fitting_count == 1
            && is_coding_enabled =>
        {
            old_scheme
        }
        true => RedundancyScheme::MIRRORED_REPLICATED,
        false if scheme == RedundancyScheme::CODED && can_place_code(map, domains) => scheme,
        false => RedundancyScheme::REPLICATED,
    }
}

/// Converts nothing unless all new parts fit, because a partial conversion protects no file.
fn convert_groups(
    map: &ClusterMap,
    domains: &Domains,
    expired_nodes: &BTreeSet<NodeId>,
    plan: &mut Plan<'_>,
) {
    let (sites, mut fits) = (Vec::from_iter(map.list_storage_sites()), BTreeMap::new());
    let mut is_valid = |group: &StorageGroup| match group.scheme.is_mirrored {
        false => sites.len() != 2,
        true => {
            map.spans_sites(group)
                && group.current.list_mirrors().all(|members| {
                    let site = map.get_site(members[0]).expect("the group spans sites");
                    let can_hold = || can_hold_mirror(map, domains, group.scheme, site);
                    *fits.entry((group.scheme, site)).or_insert_with(can_hold)
                })
        }
    };
    let mut groups_by_scheme = BTreeMap::<_, Vec<_>>::new();
    for (&id, group) in map.storage_groups.iter().filter(|(_, group)| !is_valid(group)) {
        groups_by_scheme.entry(group.scheme).or_default().push((id, group));
    }
    let (mut commands, mut added_bytes) = (BTreeMap::new(), BTreeMap::new());
    for (old_scheme, groups) in groups_by_scheme {
        let scheme = select_scheme(map, domains, old_scheme);
        if scheme == old_scheme && !scheme.is_mirrored {
            continue;
        }
        let mut planner = Planner::new(map, domains, scheme, expired_nodes, plan);
        for (storage_group, group) in groups {
            let Some(members) = planner.choose_members(&sites, Some(group), usize::MAX) else {
                continue;
            };
            planner.add_memberships(&members);
            planner.charge_new_parts(storage_group, &members, &mut added_bytes);
            let epoch = group.current.epoch;
            let command = StorageCommand::ChangeMirrors { storage_group, epoch, scheme, members };
            commands.insert(storage_group, command);
        }
    }
    if plan.has_space(&added_bytes) {
        plan.commands.extend(commands);
    }
}

impl Planner<'_, '_> {
    fn create_mirrored_groups(&mut self, sites: &[&str]) {
        let (slot_count, groups_per_node) = (self.scheme.slot_count(), self.get_groups_per_node());
        let count_nodes = |site| {
            list_site_nodes(self.map, site)
                .filter(|&node| self.candidates.get(node).is_some())
                .count()
        };
        let node_counts = Vec::from_iter(sites.iter().copied().map(count_nodes));
        // The smaller site's nodes may exceed their share, so that those of the larger one have groups.
        let max_count = node_counts.iter().min().unwrap_or(&0) * MAX_OVERLOAD_FACTOR;
        let node_count = max_count.min(node_counts.iter().sum::<usize>() / 2);
        let mut group_count = node_count * groups_per_node / slot_count;
        if !self.scheme.is_coded() {
            let pair_counts = node_counts.iter().map(|count| count * count.saturating_sub(1) / 2);
            group_count = group_count.min(pair_counts.product());
        }
        for _ in self.count_groups()..group_count {
            let group_limit = MAX_OVERLOAD_FACTOR * groups_per_node;
            let Some(members) = self.choose_members(sites, None, group_limit) else { return };
            self.add_memberships(&members);
            let scheme = self.scheme;
            self.add_group(|storage_group| StorageCommand::CreateMirroredGroup {
                storage_group,
                scheme,
                members,
            });
        }
    }

    /// Returns the members of a group of the planner's scheme, with its mirrors in `sites`. They include
    /// as many members of `old_group` as can keep their parts.
    fn choose_members(
        &self,
        sites: &[&str],
        old_group: Option<&StorageGroup>,
        group_limit: usize,
    ) -> Option<Vec<NodeId>> {
        let choose_in_site = |site: Option<&str>| {
            let is_eligible = |node| {
                (site.is_none() || self.map.get_site(node) == site)
                    && !self.map.is_node_excluded(node)
            };
            self.fill_slots(is_eligible, old_group, group_limit)
        };
        match self.scheme.is_mirrored {
            true => {
                Some([choose_in_site(Some(sites[0]))?, choose_in_site(Some(sites[1]))?].concat())
            }
            false => choose_in_site(None),
        }
    }

    /// Returns one node for each slot.
    fn fill_slots(
        &self,
        is_eligible: impl Fn(NodeId) -> bool,
        old_group: Option<&StorageGroup>,
        group_limit: usize,
    ) -> Option<Vec<NodeId>> {
        let (mut slots, mut members) = (vec![None; self.scheme.slot_count()], Vec::new());
        for (node, part) in old_group.into_iter().flat_map(|group| group.current.list_parts()) {
            let slot = match part.filter(|_| self.scheme.is_coded()) {
                Some(slot) => Some(&mut slots[usize::from(slot)]).filter(|slot| slot.is_none()),
                None => slots.iter_mut().find(|slot| slot.is_none()),
            };
            if let Some(slot) =
                slot.filter(|_| is_eligible(node) && self.candidates.may_join(&members, node))
            {
                *slot = Some(node);
                members.push(node);
            }
        }
        for slot in slots.iter_mut().filter(|slot| slot.is_none()) {
            *slot = self
                .candidates
                .list_eligible(&members, group_limit)
                .find(|&node| is_eligible(node));
            members.push((*slot)?);
        }
        slots.into_iter().collect()
    }

    /// Adds the size of the parts that `members` lack of the group `id` to `added_bytes`.
    fn charge_new_parts(
        &self,
        id: StorageGroupId,
        members: &[NodeId],
        added_bytes: &mut BTreeMap<NodeId, f64>,
    ) {
        let group = &self.map.storage_groups[&id];
        let part_bytes = self.plan.space.get_slot_bytes(id)
            * f64::from(group.scheme.data_count / self.scheme.data_count);
        for (index, &member) in members.iter().enumerate() {
            let part = self.scheme.get_part(index);
            if !group.current.list_parts().any(|old_part| old_part == (member, part)) {
                *added_bytes.entry(member).or_default() += part_bytes;
            }
        }
    }
}
