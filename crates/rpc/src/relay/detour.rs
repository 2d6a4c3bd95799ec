//! Detours: a client that cannot reach a node sends its requests for that node through a relay.
//!
//! A node is unreachable if its connection has failed or leaves a keepalive unanswered. A node that
//! is merely slow answers keepalives, so it receives no duplicate.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::{GroupId, NodeId, Request, RpcError};
use piecelog_runtime::sync::RwLock;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout};

use crate::ClusterRouter;

/// The least time for which a keepalive must be unanswered before a detour begins.
pub(crate) const KEEPALIVE_TIMEOUT: Duration = Duration::from_millis(100);

/// The address of the relay through which each unreachable node last answered.
pub(crate) type Detours = RwLock<FxHashMap<NodeId, Arc<str>>>;

impl ClusterRouter {
    /// Sends an idempotent `request` to one node. If a client cannot reach it, a member of the root
    /// group relays a second attempt.
    pub async fn call_node<R: Request>(
        &self,
        endpoint: &Endpoint,
        request: &R,
        deadline: Instant,
    ) -> Result<R::Response, RpcError> {
        let mut direct = Either::Left(self.pool().call(endpoint, request, deadline));
        let Some(node) = endpoint.node.filter(|_| self.pool().is_client()) else {
            return direct.await;
        };
        while !self.is_unreachable(endpoint, KEEPALIVE_TIMEOUT) {
            match timeout(KEEPALIVE_TIMEOUT, &mut direct).await {
                Ok(Err(error)) if self.is_unreachable(endpoint, KEEPALIVE_TIMEOUT) => {
                    direct = Either::Right(std::future::ready(Err(error)));
                    break;
                }
                Ok(result) => return result,
                Err(_) => self.pool().send_keepalive(&endpoint.address),
            }
        }
        let Some(address) = self.find_detour(endpoint).or_else(|| self.choose_detour(node)) else {
            return direct.await;
        };
        let relay = Endpoint { node: Some(node), address };
        let relayed = async {
            let result = self.pool().call(&relay, request, deadline).await;
            self.record_detour_result(node, &relay.address, &result);
            result
        };
        match select(direct, std::pin::pin!(relayed)).await {
            Either::Left((Ok(response), _)) | Either::Right((Ok(response), _)) => Ok(response),
            Either::Left((Err(error), relayed)) => relayed.await.map_err(|_| error),
            Either::Right((Err(_), direct)) => direct.await,
        }
    }

    /// Returns whether `endpoint` has a detour, a failed connection, or a keepalive that has been
    /// unanswered for `timeout`.
    pub(crate) fn is_unreachable(&self, endpoint: &Endpoint, timeout: Duration) -> bool {
        self.find_detour(endpoint).is_some()
            || self.pool().is_unreachable(&endpoint.address, timeout)
    }

    /// Returns the relay for `endpoint`, if it needs one. Each call also probes the direct
    /// connection, whose first answer ends the detour.
    pub(crate) fn find_detour(&self, endpoint: &Endpoint) -> Option<Arc<str>> {
        let node = endpoint.node?;
        let address = self.detours().read().get(&node)?.clone();
        if self.pool().is_responsive(&endpoint.address) {
            self.detours().write().remove(&node);
            return None;
        }
        self.pool().send_keepalive(&endpoint.address);
        Some(address)
    }

    /// Keeps the relay at `address` for later calls if `result` came from `node`.
    pub(crate) fn record_detour_result<T>(
        &self,
        node: NodeId,
        address: &Arc<str>,
        result: &Result<T, RpcError>,
    ) {
        let mut detours = self.detours().write();
        if !matches!(
            result,
            Err(RpcError::Refused(_) | RpcError::Interrupted(_) | RpcError::Overloaded)
        ) {
            detours.insert(node, address.clone());
        } else if detours.get(&node) == Some(address) {
            detours.remove(&node);
        }
    }

    fn choose_detour(&self, node: NodeId) -> Option<Arc<str>> {
        let (map, pool) = (self.get_map(), self.pool());
        let members = map.raft_groups.get(&GroupId::ROOT)?.iter().filter(|&&member| member != node);
        members.filter_map(|&member| Some(map.get_endpoint(member)?.address)).min_by_key(
            |address| (!pool.is_responsive(address), pool.is_unreachable(address, Duration::ZERO)),
        )
    }
}
