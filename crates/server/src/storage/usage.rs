//! Measures the space that each storage group occupies on the node, for the root group's placement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;

use piecelog_proto::StorageGroupId;
use serde::{Deserialize, Serialize};

use super::node::StorageNode;

/// The number of pieces from which the shares of the successors of a split group are estimated.
const SAMPLE_PIECE_COUNT: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeUsage {
    /// The space that pieces could occupy on the disks that work.
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// The space of the stored copies or shards, without garbage.
    pub group_bytes: BTreeMap<StorageGroupId, u64>,
    /// The groups whose latest repair has failed for lack of space.
    pub blocked_groups: BTreeSet<StorageGroupId>,
}

pub fn measure_usage(node: &StorageNode) -> NodeUsage {
    let (map, mut group_bytes) = (node.cluster_router.get_map(), BTreeMap::new());
    for (origin, byte_count) in node.store.get_group_bytes() {
        if !map.split_groups.contains_key(&origin) {
            *group_bytes.entry(origin).or_default() += byte_count;
            continue;
        }
        let sample = node.store.list_pieces(origin, None, SAMPLE_PIECE_COUNT);
        // In an incomplete sample, a few large pieces would dominate the estimate.
        let is_complete = sample.len() < SAMPLE_PIECE_COUNT;
        let weights =
            sample.iter().map(|info| if is_complete { u64::from(info.length) + 1 } else { 1 });
        let total_weight: u64 = weights.clone().sum();
        for (info, weight) in sample.iter().zip(weights) {
            *group_bytes.entry(map.locate_piece(origin, info.id)).or_default() +=
                byte_count * weight / total_weight;
        }
    }
    let statistics = node.store.get_statistics();
    let blocked_groups = (node.synchronizers.lock().iter())
        .filter(|(_, group)| Weak::upgrade(group).is_some_and(|group| group.is_out_of_space()))
        .map(|(&id, _)| id)
        .collect();
    NodeUsage {
        capacity_bytes: statistics.capacity_bytes,
        free_bytes: statistics.free_bytes,
        group_bytes,
        blocked_groups,
    }
}
