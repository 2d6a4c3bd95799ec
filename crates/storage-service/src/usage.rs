//! Measures the space that each storage group occupies on the node, for the root group's placement.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Weak;
use std::time::Duration;

use futures::FutureExt;
use piecelog_proto::control::ReportUsage;
use piecelog_proto::disks::WriteCause;
use piecelog_proto::usage::{NodeUsage, WINDOW_REPORT_COUNT};
use piecelog_proto::{GroupId, NodeId, StorageGroupId};
use piecelog_runtime::Task;
use tokio::time::Instant;

use super::node::StorageNode;

/// The number of pieces from which the shares of the successors of a split group are estimated.
const SAMPLE_PIECE_COUNT: usize = 1024;
/// An unchanged report is repeated at this interval, because a root leader forgets it with its term.
const REPETITION_INTERVAL: Duration = Duration::from_secs(10);

struct Report {
    usage: NodeUsage,
    /// The map version and the presumed root leader.
    context: (u64, Option<NodeId>),
    time: Instant,
    /// Returns whether the root leader has answered. `None` once that is known.
    call: Option<Task<bool>>,
}

#[derive(Default)]
pub struct UsageMeter {
    /// The cumulative uploaded and deleted bytes at the latest reports, newest first.
    totals: VecDeque<[u64; 2]>,
    last_report: Option<Report>,
}

impl UsageMeter {
    /// Sends the usage to the root leader, unless that already has it.
    pub fn report_usage(&mut self, node: &StorageNode) {
        let (usage, router, time) =
            (self.measure_usage(node), node.cluster_router.clone(), Instant::now());
        let context = (router.get_map().version, router.get_presumed_leader(GroupId::ROOT));
        if let Some(last) = &mut self.last_report
            && (&last.usage, last.context) == (&usage, context)
            && time < last.time + REPETITION_INTERVAL
            && last.call.take().is_none_or(|call| call.now_or_never() == Some(true))
        {
            return;
        }
        let request = ReportUsage { node: node.id, usage: usage.clone() };
        let deadline = time + node.options.comparison_interval;
        let call =
            async move { router.call_group(GroupId::ROOT, &request, deadline).await.is_ok() };
        self.last_report =
            Some(Report { usage, context, time, call: Some(node.environment.spawn(call)) });
    }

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
