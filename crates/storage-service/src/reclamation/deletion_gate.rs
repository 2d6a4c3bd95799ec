//! Delays the deletion of dead data until all voters of its log group know of its death.
//!
//! `node recover` may continue from any one voter. A voter that has missed an image or an overwrite
//! still refers to the replaced pieces, and would lose old versions with them.

use piecelog_proto::GroupId;
use piecelog_proto::cluster::NodeState;
use piecelog_proto::reclamation::WaitForAllVoters;
use tokio::time::Instant;

use crate::node::{QUERY_TIMEOUT, StorageNode};

/// The loss of one voter is within the fault model, and must not stop writes. A node therefore waits
/// only while this share of its capacity is free.
const MIN_FREE_PERCENT: u64 = 25;

/// Returns once `node` may delete the data of `group` that was reported dead before this call.
pub async fn wait_until_deletable(node: &StorageNode, group: GroupId) {
    let wait_for_voters = async {
        let (router, request) = (&node.cluster_router, WaitForAllVoters { group });
        while router.call_group(group, &request, Instant::now() + QUERY_TIMEOUT).await.is_err() {
            node.sleep_with_jitter(node.options.reclamation_interval).await;
        }
    };
    let wait_for_urgency = async {
        while can_keep_dead_data(node) {
            tokio::time::sleep(node.options.reclamation_interval / 4).await;
        }
    };
    tokio::select! {
        biased;
        () = wait_for_urgency => {}
        () = wait_for_voters => {}
    }
}

/// A drain ends only when its node is empty.
fn can_keep_dead_data(node: &StorageNode) -> bool {
    let (statistics, map) = (node.store.get_statistics(), node.cluster_router.get_map());
    statistics.free_bytes > statistics.capacity_bytes / 100 * MIN_FREE_PERCENT
        && map.nodes.get(&node.id).is_some_and(|info| info.state == NodeState::Active)
}
