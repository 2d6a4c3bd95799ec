//! Runs the compaction worker while this node is among those that the cluster map selects.
//!
//! A worker fetches from every storage node and polls every log group. With a worker on each node,
//! the connections would grow with the square of the number of nodes.

use std::sync::Arc;

use piecelog_compactor::{WorkerOptions, start_worker};
use piecelog_proto::NodeId;
use piecelog_proto::cluster::ClusterMap;
use piecelog_service::NodeContext;
use piecelog_service::log_activity::LogActivityWatcher;

const MAX_WORKER_COUNT: usize = 256;

pub(crate) async fn run_compaction(
    context: NodeContext,
    activity: Arc<LogActivityWatcher>,
    options: WorkerOptions,
) {
    let (node, router) = (context.node_id, context.cluster_router);
    let mut maps = router.subscribe_map();
    while maps.wait_for(|map| is_worker(map, node)).await.is_ok() {
        let _worker = start_worker(node, router.clone(), activity.clone(), options.clone());
        drop(maps.wait_for(|map| !is_worker(map, node)).await);
    }
}

/// Selects the storage nodes with the lowest IDs, which are random.
fn is_worker(map: &ClusterMap, node: NodeId) -> bool {
    let mut others = map.nodes.range(..node).filter(|(_, info)| info.roles.storage && info.is_up);
    others.nth(MAX_WORKER_COUNT - 1).is_none()
}

#[cfg(test)]
mod tests {
    use piecelog_proto::cluster::{NodeInfo, NodeRoles, NodeState};

    use super::*;

    #[test]
    fn large_cluster_has_a_fixed_number_of_running_workers() {
        let create_node = |id| {
            let info = NodeInfo {
                name: String::new(),
                address: "".into(),
                roles: NodeRoles { storage: true, log: false },
                failure_domain: String::new(),
                site: None,
                is_up: id % 2 == 0,
                state: NodeState::Active,
                health: Default::default(),
            };
            (NodeId(id), info)
        };
        for (node_count, expected) in [(30, 15), (1000, MAX_WORKER_COUNT)] {
            let nodes = (1..=node_count).map(create_node).collect();
            let map = ClusterMap { nodes, ..ClusterMap::default() };
            let workers =
                map.nodes.keys().filter(|&&node| map.is_node_up(node) && is_worker(&map, node));
            assert_eq!(workers.count(), expected);
        }
    }
}
