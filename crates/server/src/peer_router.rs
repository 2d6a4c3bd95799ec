//! Creates the routers with which a node calls its peers.

use piecelog_proto::cluster::Endpoint;
use piecelog_proto::{NodeId, Result};
use piecelog_rpc::{ClusterAccess, ClusterRouter, ConnectionPool, PoolOptions};
use piecelog_runtime::Environment;

use crate::NodeConfig;

/// Covers a node's storage peers and all log nodes. Beyond it, idle connections are closed.
const MAX_PEER_CONNECTION_COUNT: usize = 256;

/// Returns a router with node credentials and connections of its own.
pub(crate) fn create_cluster_router(
    environment: &Environment,
    config: &NodeConfig,
    node_id: NodeId,
) -> Result<ClusterRouter> {
    let options = PoolOptions {
        max_connection_count: MAX_PEER_CONNECTION_COUNT,
        sender: Some(Endpoint { node: Some(node_id), address: config.address.as_str().into() }),
        ..PoolOptions::default()
    };
    let access = ClusterAccess { site: config.site.clone(), ..config.cluster.clone() };
    let pool = ConnectionPool::new(environment.clone(), &access, options)?;
    Ok(ClusterRouter::new(pool))
}
