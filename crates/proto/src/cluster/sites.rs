//! Relates storage groups to the sites of their members.
//!
//! Each site of a group's members must be a loss that the group [tolerates](super::QuorumRule): one
//! mirror in each of two sites, or one member in each of three or more.

use std::collections::BTreeSet;

use super::{ClusterMap, NodeState, QuorumRule, StorageGroup, StorageMembership};
use crate::{NodeId, StorageGroupId};

impl ClusterMap {
    pub fn get_site(&self, node: NodeId) -> Option<&str> {
        self.nodes.get(&node)?.site.as_deref()
    }

    pub fn is_node_excluded(&self, node: NodeId) -> bool {
        self.excluded_site.is_some() && self.get_site(node) == self.excluded_site.as_deref()
    }

    /// Returns the sites of the nodes that are not lost.
    pub fn list_sites(&self) -> BTreeSet<&str> {
        self.list_member_nodes().filter_map(|node| self.get_site(node)).collect()
    }

    /// Returns the sites of the storage nodes that no operator has drained or declared lost, or none while
    /// one of those has no site.
    pub fn list_storage_sites(&self) -> BTreeSet<&str> {
        let nodes = self.nodes.values().filter(|info| {
            info.roles.storage
                && (info.state == NodeState::Active || info.state.is_draining_failed_disks())
        });
        nodes.map(|info| info.site.as_deref()).collect::<Option<_>>().unwrap_or_default()
    }

    /// Returns whether the members of `group` are placed so that a quorum survives the loss of any one
    /// site, provided that no mirror is excluded.
    pub fn spans_sites(&self, group: &StorageGroup) -> bool {
        let (rule, membership) =
            (QuorumRule { scheme: group.scheme, excluded_mirror: None }, &group.current);
        membership.members.iter().all(|&member| {
            self.get_site(member).is_some_and(|site| {
                rule.tolerates_loss(membership.select(|node| self.get_site(node) == Some(site)))
            })
        })
    }

    /// Returns the groups to which clients may upload.
    pub fn list_upload_groups(&self) -> impl Iterator<Item = (StorageGroupId, &StorageGroup)> {
        let needs_sites = self.protects_uploads_from_site_loss();
        let groups = self.storage_groups.iter().map(|(&id, group)| (id, group));
        groups.filter(move |(_, group)| {
            self.accepts_new_pieces(group) && (!needs_sites || self.spans_sites(group))
        })
    }

    /// Returns whether clients upload only to groups that span sites.
    pub fn protects_uploads_from_site_loss(&self) -> bool {
        match self.format_version {
            5.. => self.requires_site_redundancy,
            _ => {
                self.nodes.values().any(|info| info.site.is_some())
                    && self.has_replicated_group_across_sites()
            }
        }
    }

    /// Returns whether a group that spans sites accepts pieces of every size.
    pub fn has_replicated_group_across_sites(&self) -> bool {
        let mut groups = self.storage_groups.values();
        groups.any(|group| !group.scheme.is_coded() && self.spans_sites(group))
    }

    /// Returns the mirror of `membership` whose members are all in `site`.
    pub fn find_mirror(&self, membership: &StorageMembership, site: &str) -> Option<u8> {
        let mut mirrors = membership.list_mirrors().zip(0..);
        let is_in_site = |&node: &NodeId| self.get_site(node) == Some(site);
        mirrors.find(|(members, _)| members.iter().all(is_in_site)).map(|(_, mirror)| mirror)
    }

    /// Returns whether `site` has acknowledged pieces alone, and the other site may still lack them.
    pub fn is_only_complete_site(&self, site: &str) -> bool {
        self.has_member_during_exclusion(site, true)
    }

    /// Returns whether `site` may still lack pieces that were acknowledged while it was excluded.
    pub fn is_site_incomplete(&self, site: &str) -> bool {
        self.has_member_during_exclusion(site, false)
    }

    fn has_member_during_exclusion(&self, site: &str, is_counted: bool) -> bool {
        let memberships = self.storage_groups.values().flat_map(StorageGroup::list_memberships);
        memberships.filter(|membership| membership.get_excluded_mirror().is_some()).any(
            |membership| {
                let counted = membership.get_quorum_rule().get_counted_members();
                let members = membership.select(|node| self.get_site(node) == Some(site));
                !(members & if is_counted { counted } else { !counted }).is_empty()
            },
        )
    }
}
