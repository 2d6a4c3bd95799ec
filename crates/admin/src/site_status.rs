//! The state of each site, and what its loss would cost.

use std::collections::BTreeSet;
use std::fmt;

use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, Redundancy, RedundancyScheme, StorageGroup};
use serde::Serialize;

use crate::NodeStatus;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum SiteState {
    Up,
    /// No node answers.
    Down,
    /// Writes are acknowledged without the site.
    Excluded,
    /// New writes need the site again, but it still copies what it missed.
    Synchronizing,
}

impl fmt::Display for SiteState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct SiteStatus {
    pub name: String,
    pub state: SiteState,
    pub node_count: usize,
    pub up_node_count: usize,
    /// Whether all data would stay readable and writable if the site failed now.
    pub is_loss_survivable: bool,
}

#[derive(Default)]
pub(crate) struct SiteReport {
    pub(crate) sites: Vec<SiteStatus>,
    pub(crate) problems: Vec<String>,
    pub(crate) risks: Vec<String>,
}

impl SiteReport {
    pub(crate) fn new(map: &ClusterMap, nodes: &[NodeStatus]) -> Self {
        let up_nodes =
            BTreeSet::from_iter(nodes.iter().filter(|node| node.is_up).map(|node| node.id));
        let (names, mut report) = (map.list_sites(), Self::default());
        let unassigned_count =
            map.list_member_nodes().filter(|&node| map.get_site(node).is_none()).count();
        if !names.is_empty() && unassigned_count > 0 {
            report.problems.push(format!(
                "{unassigned_count} nodes have no site. Data is placed by site only once every \
                 storage node has one."
            ));
        }
        report.problems.extend(describe_placement(map));
        for &name in &names {
            let members = Vec::from_iter(
                map.list_member_nodes().filter(|&node| map.get_site(node) == Some(name)),
            );
            let up_node_count = members.iter().filter(|node| up_nodes.contains(node)).count();
            let state = match up_node_count {
                _ if map.excluded_site.as_deref() == Some(name) => SiteState::Excluded,
                0 => SiteState::Down,
                _ if map.is_site_incomplete(name) => SiteState::Synchronizing,
                _ => SiteState::Up,
            };
            report.problems.extend(describe_state(map, name, state));
            let consequences = describe_loss(map, name, |node| up_nodes.contains(&node));
            report.sites.push(SiteStatus {
                name: name.to_owned(),
                state,
                node_count: members.len(),
                up_node_count,
                is_loss_survivable: consequences.is_none(),
            });
            // An operator who has configured one site does not expect to survive its loss.
            if names.len() > 1 && up_node_count > 0 {
                match describe_loss(map, name, |_| true)
                    .filter(|_| !map.is_only_complete_site(name))
                {
                    Some(problem) => report.problems.push(problem),
                    None => report.risks.extend(consequences),
                }
            }
        }
        report
    }
}

/// Returns what the operator must do about storage groups that cannot span the sites.
fn describe_placement(map: &ClusterMap) -> Option<String> {
    let has_scheme = |scheme| map.storage_groups.values().any(|group| group.scheme == scheme);
    if map.requires_site_redundancy && !map.has_replicated_group_across_sites() {
        Some(
            "No storage group would survive the loss of a site, so uploads fail. Provide two storage \
             nodes in each of two sites, or storage nodes in three sites, or keep only one site."
                .to_owned(),
        )
    } else if map.list_storage_sites().len() == 2
        && has_scheme(RedundancyScheme::CODED)
        && map.settings.redundancy == Redundancy::Auto
    {
        Some(
            "Coded data is copied to both sites once each has six storage nodes in at least three \
             failure domains, and enough space. With fewer, `piecelog settings --redundancy \
             replicated` converts it to four copies."
                .to_owned(),
        )
    } else {
        None
    }
}

fn describe_state(map: &ClusterMap, site: &str, state: SiteState) -> Option<String> {
    Some(match state {
        SiteState::Up => return None,
        SiteState::Down if map.is_only_complete_site(site) => format!(
            "Site {site} is down, and is the only one with all data. Uploads wait for its return."
        ),
        SiteState::Down => format!("Site {site} is down."),
        SiteState::Excluded => format!(
            "Site {site} is excluded, so new data is stored in only one site. It is readmitted once \
             most of its storage nodes answer."
        ),
        SiteState::Synchronizing => format!(
            "Site {site} is copying the data that it missed, which needs all of its storage nodes."
        ),
    })
}

/// Returns a sentence about the loss of `site`, unless the nodes that satisfy `is_up` survive it.
fn describe_loss(map: &ClusterMap, site: &str, is_up: impl Fn(NodeId) -> bool) -> Option<String> {
    let survives = |node| is_up(node) && map.get_site(node) != Some(site);
    let stopped_groups = map.raft_groups.keys().filter(|&&group| {
        let voters = map.list_voters(group);
        2 * voters.iter().filter(|&&voter| survives(voter)).count() <= voters.len()
    });
    let is_unreadable = |group: &&StorageGroup| {
        group.list_memberships().any(|membership| {
            let rule = membership.get_quorum_rule();
            !rule.can_decode(membership.select(survives) & rule.get_counted_members())
        })
    };
    let unreadable_count = map.storage_groups.values().filter(is_unreadable).count();
    let has_storage =
        map.nodes.values().any(|info| info.roles.storage && info.site.as_deref() == Some(site));
    let mut consequences = Vec::new();
    if let count @ 1.. = stopped_groups.count() {
        consequences.push(format!("stop {count} of {} Raft groups", map.raft_groups.len()));
    }
    if unreadable_count > 0 {
        let group_count = map.storage_groups.len();
        consequences.push(format!(
            "make the data of {unreadable_count} of {group_count} storage groups unreadable"
        ));
    }
    if has_storage && !map.protects_uploads_from_site_loss() {
        consequences.push("lose new writes".to_owned());
    }
    (!consequences.is_empty())
        .then(|| format!("The loss of site {site} can {}.", consequences.join(", and ")))
}
