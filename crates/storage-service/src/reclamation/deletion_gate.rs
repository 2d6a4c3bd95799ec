//! Delays the deletion of dead data until all voters of its log group know of its death.
//!
//! `node recover` may continue from any one voter. A voter that has missed an image or an overwrite
//! still refers to the replaced pieces, and would lose old versions with them.

use piecelog_proto::GroupId;
use piecelog_proto::cluster::{NodeInfo, NodeState};
use piecelog_proto::reclamation::{LogEpoch, WaitForAllVoters};
use tokio::time::Instant;

use crate::node::{QUERY_TIMEOUT, StorageNode};

/// The loss of one voter is within the fault model, and must not stop writes. A node therefore waits
/// only while this share of its capacity is free.
const MIN_FREE_PERCENT: u64 = 25;

pub struct DeletionGate {
    pub group: GroupId,
    /// The epoch in the last answer, which precedes the report of any death that is checked next.
    epoch: Option<LogEpoch>,
}

impl DeletionGate {
    pub fn new(group: GroupId) -> Self {
        Self { group, epoch: None }
    }

    /// Returns whether `node` may delete the data that was reported dead since the last call. If not,
    /// a recovery may have discarded its death, and the caller must ask for a new report.
    pub async fn confirm_deaths(&mut self, node: &StorageNode) -> bool {
        if !can_keep_dead_data(node) {
            return true;
        }
        let wait_for_shortage = async {
            while can_keep_dead_data(node) {
                tokio::time::sleep(node.options.reclamation_interval / 4).await;
            }
        };
        tokio::select! {
            biased;
            epoch = wait_for_voters(node, self.group) => self.epoch.replace(epoch) == Some(epoch),
            () = wait_for_shortage => false,
        }
    }
}

/// Returns whether `node` keeps the dead pieces of `group` for a voter that is absent. A repair must then
/// copy them too, or each change of members would remove one of their copies.
pub fn keeps_dead_pieces(node: &StorageNode, group: GroupId) -> bool {
    let map = node.cluster_router.get_map();
    let is_absent =
        |info: &NodeInfo| !info.state.is_lost() && (!info.is_up || info.health.has_hung_log_disk());
    map.list_voters(group).iter().filter_map(|voter| map.nodes.get(voter)).any(is_absent)
        && can_keep_dead_data(node)
}

async fn wait_for_voters(node: &StorageNode, group: GroupId) -> LogEpoch {
    loop {
        let (request, deadline) = (WaitForAllVoters { group }, Instant::now() + QUERY_TIMEOUT);
        if let Ok(epoch) = node.cluster_router.call_group(group, &request, deadline).await {
            return epoch;
        }
        node.sleep_with_jitter(node.options.reclamation_interval).await;
    }
}

/// A drain ends only when its node is empty.
fn can_keep_dead_data(node: &StorageNode) -> bool {
    let (statistics, map) = (node.store.estimate_statistics(), node.cluster_router.get_map());
    statistics.free_bytes > statistics.capacity_bytes / 100 * MIN_FREE_PERCENT
        && map.nodes.get(&node.id).is_some_and(|info| info.state == NodeState::Active)
}
