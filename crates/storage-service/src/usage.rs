//! Measures the space that each storage group occupies on the node, for the root group's placement.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Weak;

use piecelog_proto::StorageGroupId;
use piecelog_proto::disks::WriteCause;
use piecelog_proto::usage::{NodeUsage, WINDOW_REPORT_COUNT};

use super::node::StorageNode;

/// The number of pieces from which the shares of the successors of a split group are estimated.
const SAMPLE_PIECE_COUNT: usize = 1024;
#[derive(Default)]
pub struct UsageMeter {
    /// The cumulative uploaded and deleted bytes at the latest reports, newest first.
    totals: VecDeque<[u64; 2]>,
}

impl UsageMeter {
    pub fn measure_usage(&mut self, node: &StorageNode) -> NodeUsage {
        let statistics = node.store.get_statistics();
        let writes = node.store.list_disks().into_iter().flat_map(|disk| disk.written_bytes);
        let uploads = writes.filter(|&(cause, _)| cause == WriteCause::Upload);
        let totals = [
            uploads.map(|(_, byte_count)| byte_count).sum(),
            // The pieces that were stored at the start are an offset that the difference removes.
            statistics.put_bytes.wrapping_sub(statistics.piece_bytes),
        ];
        self.totals.truncate(WINDOW_REPORT_COUNT);
        let oldest_totals = self.totals.back().copied().unwrap_or(totals);
        self.totals.push_front(totals);
        let [uploaded_bytes, deleted_bytes] = [0, 1].map(|index| {
            totals[index].wrapping_sub(oldest_totals[index]).cast_signed().max(0) as u64
        });
        let blocked_groups = (node.synchronizers.lock().iter())
            .filter(|(_, group)| Weak::upgrade(group).is_some_and(|group| group.is_out_of_space()))
            .map(|(&id, _)| id)
            .collect();
        NodeUsage {
            capacity_bytes: statistics.capacity_bytes,
            free_bytes: statistics.free_bytes,
            group_bytes: measure_groups(node),
            blocked_groups,
            uploaded_bytes,
            deleted_bytes,
            ..NodeUsage::default()
        }
    }
}

fn measure_groups(node: &StorageNode) -> BTreeMap<StorageGroupId, u64> {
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
    group_bytes
}
