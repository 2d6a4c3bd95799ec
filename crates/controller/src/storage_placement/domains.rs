//! Numbers the failure domains, and limits the members that a group has in each.
//!
//! With three or more storage sites, each site is one failure domain of the groups without mirrors.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, RedundancyScheme};
use rustc_hash::FxHashMap;

use super::candidates::list_active_nodes;

/// The indexes of a node's site and failure domain.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location {
    site: usize,
    domain: usize,
}

pub struct Domains {
    locations: FxHashMap<NodeId, Location>,
    /// The number of domains in each site that have an active storage node.
    active_counts: BTreeMap<usize, usize>,
    storage_site_count: usize,
}

/// Says from which locations a node may join some members.
pub struct Vacancy {
    closed_domains: Vec<Option<usize>>,
    /// The site of the mirror that lacks a member.
    site: SiteFilter,
    has_site_domains: bool,
}

impl Vacancy {
    pub fn accepts(&self, location: Option<Location>) -> bool {
        !self.closed_domains.contains(&select_domain(location, self.has_site_domains))
            && self.site.accepts(location)
    }
}

/// Accepts the locations in one site, or all of them.
#[derive(Clone, Copy)]
pub struct SiteFilter(Option<usize>);

impl SiteFilter {
    pub fn accepts(self, location: Option<Location>) -> bool {
        self.0.is_none_or(|site| location.is_some_and(|location| location.site == site))
    }
}

fn select_domain(location: Option<Location>, has_site_domains: bool) -> Option<usize> {
    location.map(|location| if has_site_domains { location.site } else { location.domain })
}

fn assign_index<K: Ord>(indexes: &mut BTreeMap<K, usize>, key: K) -> usize {
    let next_index = indexes.len();
    *indexes.entry(key).or_insert(next_index)
}

impl Domains {
    pub fn new(map: &ClusterMap) -> Self {
        let (mut sites, mut domains) = (BTreeMap::new(), BTreeMap::new());
        let locations = FxHashMap::from_iter(map.nodes.iter().map(|(&node, info)| {
            let site = assign_index(&mut sites, &info.site);
            (node, Location { site, domain: assign_index(&mut domains, info.get_domain()) })
        }));
        let mut active_counts = BTreeMap::new();
        for location in BTreeSet::from_iter(list_active_nodes(map).map(|node| locations[&node])) {
            *active_counts.entry(location.site).or_default() += 1;
        }
        Self { locations, active_counts, storage_site_count: map.list_storage_sites().len() }
    }

    /// Returns `None` for a node that has left the map.
    pub fn get_location(&self, node: NodeId) -> Option<Location> {
        self.locations.get(&node).copied()
    }

    /// Returns the failure domain of `node` for the groups of `scheme`.
    pub fn get_index(&self, scheme: RedundancyScheme, node: NodeId) -> Option<usize> {
        select_domain(self.get_location(node), self.has_site_domains(scheme))
    }

    /// Describes the nodes that may join `members`. For a mirrored scheme, those are in the site in which
    /// `members` have the fewest nodes.
    pub fn find_vacancy(&self, scheme: RedundancyScheme, members: &[NodeId]) -> Vacancy {
        let closed_domains = (members.iter())
            .filter(|&&member| {
                self.count_members(scheme, members, member) >= self.get_limit(scheme, member)
            })
            .map(|&member| self.get_index(scheme, member))
            .collect();
        let sites = members.iter().filter_map(|&member| Some(self.get_location(member)?.site));
        let count_members = |&site: &usize| sites.clone().filter(|&other| other == site).count();
        let site = scheme.is_mirrored.then(|| sites.clone().min_by_key(count_members)).flatten();
        Vacancy {
            closed_domains,
            site: SiteFilter(site),
            has_site_domains: self.has_site_domains(scheme),
        }
    }

    /// Returns the only site to which an optional move may take the slot of `member`. With two storage
    /// sites, a group without mirrors awaits its conversion, and would otherwise depend on both.
    pub fn find_move_site(&self, member: NodeId) -> SiteFilter {
        let location = self.get_location(member).filter(|_| self.storage_site_count == 2);
        SiteFilter(location.map(|location| location.site))
    }

    /// Returns whether too many of `members` share the failure domain of `member`.
    pub fn is_misplaced(
        &self,
        scheme: RedundancyScheme,
        members: &[NodeId],
        member: NodeId,
    ) -> bool {
        self.count_members(scheme, members, member) > self.get_limit(scheme, member)
    }

    /// Returns how many of `nodes` each of their failure domains has.
    pub fn list_sizes(
        &self,
        scheme: RedundancyScheme,
        nodes: impl Iterator<Item = NodeId>,
    ) -> impl ExactSizeIterator<Item = usize> {
        let mut sizes = BTreeMap::new();
        nodes.for_each(|node| *sizes.entry(self.get_index(scheme, node)).or_default() += 1);
        sizes.into_values()
    }

    /// Returns whether `nodes` can fill the slots so that the loss of a domain loses no data.
    pub fn can_fill_slots(
        &self,
        scheme: RedundancyScheme,
        nodes: impl Iterator<Item = NodeId>,
    ) -> bool {
        let sizes = self.list_sizes(scheme, nodes);
        sizes.map(|size| size.min(scheme.parity_count.into())).sum::<usize>() >= scheme.slot_count()
    }

    fn has_site_domains(&self, scheme: RedundancyScheme) -> bool {
        self.storage_site_count > 2 && !scheme.is_mirrored
    }

    /// Returns the most members that a group may have in the failure domain of `node`.
    fn get_limit(&self, scheme: RedundancyScheme, node: NodeId) -> usize {
        let domain_count = if scheme.is_mirrored {
            let count = self.get_location(node).and_then(|node| self.active_counts.get(&node.site));
            count.copied().unwrap_or(0)
        } else if self.has_site_domains(scheme) {
            self.storage_site_count
        } else {
            self.active_counts.values().sum()
        };
        scheme.slot_count().div_ceil(domain_count.max(1))
    }

    fn count_members(&self, scheme: RedundancyScheme, members: &[NodeId], node: NodeId) -> usize {
        let domain = self.get_index(scheme, node);
        members.iter().filter(|&&member| self.get_index(scheme, member) == domain).count()
    }
}
