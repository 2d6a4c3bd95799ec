//! What every service of a node shares.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::cluster::Endpoint;
use piecelog_proto::membership::GetMapUpdate;
use piecelog_proto::{NodeId, Request, Result, RpcError, require};
use piecelog_rpc::ClusterRouter;
use piecelog_runtime::Environment;
use tokio::time::Instant;

/// The timeout of the calls that a node's control loops make and repeat.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct NodeContext {
    pub environment: Environment,
    pub node_id: NodeId,
    /// One locked directory per disk, in which each service uses a subdirectory of its own. The
    /// node ID belongs to one, so any other may be empty after a restart.
    pub data_directories: Arc<[PathBuf]>,
    /// Has node credentials. Its map is the one that the node serves. The map's version never
    /// decreases while the process runs, but a restart may begin with an older or the empty map.
    pub cluster_router: ClusterRouter,
}

impl NodeContext {
    pub fn call_node<R: Request>(
        &self,
        endpoint: &Endpoint,
        request: &R,
    ) -> impl Future<Output = Result<R::Response, RpcError>> + use<R> {
        self.cluster_router.pool().call(endpoint, request, Instant::now() + CALL_TIMEOUT)
    }

    /// Succeeds if the identity in `endpoint` answers at its address.
    pub async fn probe_node(&self, endpoint: &Endpoint) -> Result<(), RpcError> {
        self.call_node(endpoint, &GetMapUpdate { known_version: u64::MAX }).await.map(drop)
    }

    /// Checks an operator's statement that `node` is lost.
    pub async fn require_unreachable(&self, node: NodeId) -> Result<()> {
        if let Some(endpoint) = self.cluster_router.get_endpoint(node) {
            let answer = self.probe_node(&endpoint).await;
            require!(answer.is_err(), "the node at {endpoint} answers, so it is not lost");
            require!(
                !self.cluster_router.pool().has_found_earlier_release(&endpoint.address),
                "the node at {endpoint} runs an earlier release, so it is not lost: upgrade it"
            );
        }
        Ok(())
    }
}
