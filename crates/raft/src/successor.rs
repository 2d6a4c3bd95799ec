//! Notices that an awaited node was wiped, because a new ID answers with its name and address.
//!
//! The root group normally records that in the cluster map, but it may itself be waiting.

use std::collections::BTreeSet;
use std::sync::Arc;

use piecelog_proto::NodeId;
use piecelog_proto::cluster::Endpoint;
use tokio::time::Instant;

use crate::context::HostContext;
use crate::message::GetNodeIdentity;

pub(crate) async fn detect_successors(host: Arc<HostContext>) {
    loop {
        tokio::time::sleep(host.options.recovery_timeout).await;
        let awaited_nodes: BTreeSet<NodeId> = host
            .list_replica_statuses()
            .into_iter()
            .flat_map(|status| status.awaited_nodes)
            .filter(|node| !host.wiped_nodes.lock().contains(node))
            .collect();
        for node in awaited_nodes {
            if let Some(successor) = find_successor(&host, node).await {
                tracing::warn!("node {node} was wiped: node {successor} answers at its address");
                host.wiped_nodes.lock().insert(node);
            }
        }
    }
}

async fn find_successor(host: &HostContext, node: NodeId) -> Option<NodeId> {
    let map = host.cluster_router.get_map();
    let info = map.nodes.get(&node)?;
    let endpoint = Endpoint { node: None, address: info.address.clone() };
    let deadline = Instant::now() + host.options.recovery_timeout;
    let call = host.cluster_router.pool().call(&endpoint, &GetNodeIdentity {}, deadline);
    let (responder, name) = call.await.ok()?;
    // Another name proves nothing: `node` may have moved with its disk.
    (responder != node && name == info.name).then_some(responder)
}
