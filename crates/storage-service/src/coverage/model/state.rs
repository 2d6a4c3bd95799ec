//! The state of the model, and its safety property.

use std::collections::BTreeSet;
use std::sync::Arc;

use piecelog_proto::cluster::{RedundancyScheme, StorageGroup};
use piecelog_proto::{Epoch, NodeId};

use crate::coverage::Listing;
use crate::piece_repair::Part;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub map_version: usize,
    pub first_epoch: Epoch,
    pub highest_upload_epoch: Epoch,
    pub parts: BTreeSet<Part>,
    /// The parts on the node's absent disk, if it has one.
    pub absent_parts: Option<BTreeSet<Part>>,
    pub is_lost: bool,
    /// The index of the mirror that the node may belong to.
    pub site: u8,
    pub has_acknowledged: bool,
    /// By node. It is empty before the first listing of an epoch and after the last.
    pub listings: Vec<Listing>,
    /// The last epoch for which the node has told its peers that it is synchronized.
    pub synchronized_epoch: Epoch,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub map_versions: Vec<Arc<StorageGroup>>,
    pub nodes: Vec<Node>,
    pub client_map_version: usize,
    pub is_committed: bool,
    pub change_count: usize,
    /// The node that lost its data, and the first epoch that can repair the loss.
    pub fault: Option<(NodeId, Epoch)>,
}

impl State {
    /// Returns a group of `scheme` and one spare node. The first half of the members and the spare node
    /// are in site 0.
    pub fn new(scheme: RedundancyScheme) -> Self {
        let member_count = scheme.member_count();
        let members = (0..member_count as u64).map(NodeId).collect();
        let create_node = |index| {
            let site = (member_count.div_ceil(2)..member_count).contains(&index).into();
            Node { site, ..Node::default() }
        };
        Self {
            map_versions: vec![StorageGroup::new(scheme, Epoch(0), members).into()],
            nodes: (0..=member_count).map(create_node).collect(),
            ..Self::default()
        }
    }

    pub fn get_latest_group(&self) -> Arc<StorageGroup> {
        self.map_versions.last().unwrap().clone()
    }

    pub fn get_next_epoch(&self) -> Epoch {
        Epoch(self.map_versions.len() as u64)
    }

    /// `begin_epoch` receives the latest group and the number of its next epoch.
    pub fn begin_change(&mut self, begin_epoch: impl FnOnce(&mut StorageGroup, Epoch)) {
        let mut group = StorageGroup::clone(&self.get_latest_group());
        begin_epoch(&mut group, self.get_next_epoch());
        self.map_versions.push(group.into());
        for node in &mut self.nodes {
            (node.listings, node.synchronized_epoch) = Default::default();
        }
    }

    pub fn clear_acknowledgements(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.has_acknowledged = false);
    }

    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.0 as usize]
    }

    pub fn node_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[id.0 as usize]
    }

    pub fn is_safe(&self) -> bool {
        let group = self.get_latest_group();
        let holders = group.list_holders();
        let is_degraded = self.fault.is_some_and(|(id, repair_epoch)| {
            let is_lost_member = self.node(id).is_lost && holders.contains(&id);
            is_lost_member || group.previous.first().unwrap_or(&group.current).epoch < repair_epoch
        });
        let is_readable_without = |is_lost: &dyn Fn(NodeId) -> bool| {
            let survivors = holders.iter().filter(|&&id| is_degraded || !is_lost(id));
            let parts = BTreeSet::from_iter(survivors.flat_map(|&id| {
                let Node { parts, absent_parts, .. } = self.node(id);
                parts.iter().chain(absent_parts.iter().flatten()).copied()
            }));
            parts.first().is_some_and(|&part| match part {
                Part::Copy => true,
                Part::Shard { data_count, .. } => parts.len() >= data_count.into(),
            })
        };
        let is_mirrored = group.list_memberships().all(|epoch| epoch.mirroring.is_some());
        // The controller may exclude these sites, and `status` says that the data survives their loss.
        let mut dispensable_sites =
            (0..2).filter(|&site| is_mirrored && !is_only_complete_mirror(&group, site));
        !self.is_committed
            || holders.iter().all(|&lost| is_readable_without(&|id| id == lost))
                && dispensable_sites
                    .all(|site| is_readable_without(&|id| self.node(id).site == site))
    }
}

/// The equivalent of `ClusterMap::is_only_complete_site` for one group.
pub fn is_only_complete_mirror(group: &StorageGroup, mirror: u8) -> bool {
    group.list_memberships().any(|membership| membership.get_excluded_mirror() == Some(1 - mirror))
}
