//! Drops lost and removed nodes from the map. A removed node stays until its disks are no longer
//! needed (I8), because it never starts again.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use piecelog_controller::membership::MembershipCommand;
use piecelog_proto::NodeId;
use piecelog_raft::Replica;
use piecelog_rpc::ClusterRouter;
use piecelog_service::NodeContext;
use piecelog_service::departure::{DepartureProgress, wait_for_departure};

use super::machine::{RootCommand, RootMachine};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A new leader begins each check again.
pub(super) async fn drop_departed_nodes(
    context: &NodeContext,
    replica: &Replica<RootMachine>,
    term: u64,
) {
    let (router, mut checks) = (&context.cluster_router, BTreeMap::new());
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let mut nodes = replica.read_state().membership.list_droppable_nodes();
        let map = replica.read_state().membership.map.clone();
        checks.retain(|node, _| nodes.contains(node) && !map.is_node_lost(*node));
        nodes.retain(|&node| {
            let start_check = || {
                let check = check_departure(router.clone(), node, map.version);
                context.environment.spawn(check).shared()
            };
            map.is_node_lost(node)
                || checks.entry(node).or_insert_with(start_check).clone().now_or_never().is_some()
        });
        if nodes.is_empty() {
            continue;
        }
        tracing::info!(?nodes, "dropping nodes from the map");
        let command = RootCommand::Membership(MembershipCommand::DropNodes(nodes));
        if let Err(error) = replica.execute_in_term(term, command).await {
            tracing::debug!(%error, "cannot drop nodes from the map");
        }
    }
}

/// `node` is a holder of no group in the map of `map_version`.
async fn check_departure(router: ClusterRouter, node: NodeId, map_version: u64) {
    router.subscribe_map().wait_for(|map| map.version >= map_version).await.map(drop).ok();
    let report_progress = |progress| {
        if let DepartureProgress::AwaitingRepair { piece } = progress {
            tracing::warn!(%node, %piece, "a removal waits for a piece that lacks a valid part");
        }
    };
    wait_for_departure(&router, node, report_progress).await;
}
