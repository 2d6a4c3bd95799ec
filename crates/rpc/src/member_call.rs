//! Calls a node that the cluster map lists.

use std::time::Duration;

use piecelog_proto::{NodeId, Request, RpcError};
use tokio::time::Instant;

use crate::ClusterRouter;

impl ClusterRouter {
    /// Performs [`Self::call_node`] at the mapped address of `node`, and fetches the map of a node
    /// that answers `StaleMap`.
    pub async fn call_member<R: Request>(
        &self,
        node: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, RpcError> {
        let endpoint = self.get_endpoint(node).ok_or(RpcError::StaleMap)?;
        let result = self.call_node(&endpoint, request, Instant::now() + timeout).await;
        if let Err(RpcError::StaleMap) = result {
            self.request_map_refresh(Some(&endpoint));
        }
        result
    }
}
