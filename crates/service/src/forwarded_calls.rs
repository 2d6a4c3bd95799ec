//! Lets a host of the root group forward a node's call to a leader that the node cannot reach.
//!
//! The relays of clients serve no nodes, because that prevents loops. A host makes only a direct call.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use piecelog_proto::control::Forwarded;
use piecelog_proto::{GroupId, Request, RpcError};
use tokio::time::{Instant, sleep};

use crate::NodeContext;

/// A direct call that has no answer after this time is also forwarded.
const FORWARD_DELAY: Duration = Duration::from_millis(200);

impl NodeContext {
    /// Like [`Self::call_group`], but also through the other hosts of the root group.
    pub async fn call_group_by_any_route<R: Request>(
        &self,
        group: GroupId,
        request: R,
        deadline: Instant,
    ) -> Result<R::Response, RpcError>
    where
        Forwarded<R>: Request<Response = R::Response>,
    {
        let (router, forwarded) = (&self.cluster_router, Forwarded { group, request });
        let forward_request = async {
            sleep(FORWARD_DELAY).await;
            let map = router.get_map();
            let hosts = map.raft_groups.get(&GroupId::ROOT).into_iter().flatten();
            let endpoints = hosts
                .filter(|&&host| host != self.node_id)
                .filter_map(|&host| router.get_endpoint(host));
            let mut calls = FuturesUnordered::from_iter(
                endpoints.map(|endpoint| router.pool().call(&endpoint, &forwarded, deadline)),
            );
            while let Some(result) = calls.next().await {
                if matches!(result, Ok(_) | Err(RpcError::Failed(_) | RpcError::LeaseEnded)) {
                    return Some(result);
                }
            }
            None
        };
        tokio::select! {
            biased;
            result = router.call_group(group, &forwarded.request, deadline) => {
                result.map_err(|failure| failure.error)
            }
            Some(result) = forward_request => result,
        }
    }
}
