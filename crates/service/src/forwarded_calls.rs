//! Calls between the leaders of the root group and of log groups.
//!
//! If the caller cannot reach a member of the group, the other hosts of the root group make the call
//! for it too. They call the group directly, so no request is forwarded twice.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use piecelog_proto::access::GetFilePermissions;
use piecelog_proto::control::{FinishVoterChange, GetGroupAssignment};
use piecelog_proto::directory_tags::{EndTrees, HoldVersions, ListHoldingTrees};
use piecelog_proto::log::locks::FindLockConflict;
use piecelog_proto::log::{
    CreateHistory, DeleteHistories, GetFileStatus, RecordRename, RenewLease,
};
use piecelog_proto::namespace::Lookup;
use piecelog_proto::quota::{ListAccounts, RequestAllowance, UpdateAccounts};
use piecelog_proto::reconciliation::{
    BeginReconciliation, ContinueReconciliation, ReconcileGroup, RepeatDeletions,
};
use piecelog_proto::trash::{DescribeHistories, RestoreHistory, TrashHistory};
use piecelog_proto::{GroupId, Request, Role, RpcError};
use piecelog_rpc::Router;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{CALL_TIMEOUT, NodeContext};

/// A member is unreachable once a request and then a keepalive have each been unanswered this long.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Distinguishes the method number of [`Forwarded<R>`] from that of `R`.
const FORWARDED_METHOD_FLAG: u16 = 1 << 15;

/// A request that the hosts of the root group forward. A heartbeat is none, because the root leader
/// must notice which nodes cannot reach it.
pub trait ForwardableRequest: Request + Clone {
    const FORWARDED_NAME: &'static str;
}

macro_rules! define_forwardable_requests {
    ($($request:ident),*) => {
        $(impl ForwardableRequest for $request {
            const FORWARDED_NAME: &'static str = concat!("Forwarded", stringify!($request));
        })*

        /// Makes this node forward the calls of other nodes.
        pub fn register_forwarding(router: &mut Router, context: &NodeContext) {
            let context = Arc::new(context.clone());
            $(router.add_async_handler(&context, forward_call::<$request>);)*
        }
    };
}

define_forwardable_requests!(
    BeginReconciliation,
    ContinueReconciliation,
    CreateHistory,
    DeleteHistories,
    EndTrees,
    ListHoldingTrees,
    DescribeHistories,
    FindLockConflict,
    FinishVoterChange,
    GetFilePermissions,
    GetFileStatus,
    GetGroupAssignment,
    HoldVersions,
    ListAccounts,
    Lookup,
    ReconcileGroup,
    RepeatDeletions,
    RecordRename,
    RenewLease,
    RequestAllowance,
    RestoreHistory,
    TrashHistory,
    UpdateAccounts
);

/// Makes the recipient send `request` to the leader of `group`.
#[derive(Serialize, Deserialize)]
struct Forwarded<R> {
    group: GroupId,
    request: R,
}

impl<R: ForwardableRequest> Request for Forwarded<R> {
    const METHOD: u16 = R::METHOD | FORWARDED_METHOD_FLAG;
    const NAME: &'static str = R::FORWARDED_NAME;
    const ROLE: Role = Role::Node;
    type Response = R::Response;
}

async fn forward_call<R: ForwardableRequest>(
    context: Arc<NodeContext>,
    Forwarded { group, request }: Forwarded<R>,
) -> Result<R::Response, RpcError> {
    context.call_group_directly(group, &request, Instant::now() + CALL_TIMEOUT).await
}

impl NodeContext {
    /// Sends an idempotent request to the leader of `group`, with retries for [`CALL_TIMEOUT`].
    pub async fn call_group<R: ForwardableRequest>(
        &self,
        group: GroupId,
        request: &R,
    ) -> Result<R::Response, RpcError> {
        self.call_group_until(group, request, Instant::now() + CALL_TIMEOUT).await
    }

    /// Like [`Self::call_group`], with retries until `deadline`.
    pub async fn call_group_until<R: ForwardableRequest>(
        &self,
        group: GroupId,
        request: &R,
        deadline: Instant,
    ) -> Result<R::Response, RpcError> {
        tokio::select! {
            biased;
            result = self.call_group_directly(group, request, deadline) => result,
            Some(result) = self.call_through_root_hosts(group, request, deadline) => result,
        }
    }

    /// Like [`Self::call_group_until`], without forwarding.
    pub async fn call_group_directly<R: Request>(
        &self,
        group: GroupId,
        request: &R,
        deadline: Instant,
    ) -> Result<R::Response, RpcError> {
        let call = self.cluster_router.call_group(group, request, deadline);
        call.await.map_err(|failure| failure.error)
    }

    /// Returns `None` if no host has obtained a final answer.
    async fn call_through_root_hosts<R: ForwardableRequest>(
        &self,
        group: GroupId,
        request: &R,
        deadline: Instant,
    ) -> Option<Result<R::Response, RpcError>> {
        self.wait_for_unreachable_member(group).await;
        let forwarded = Forwarded { group, request: request.clone() };
        let (router, map) = (&self.cluster_router, self.cluster_router.get_map());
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
    }

    /// Members that are merely slow answer keepalives, so their load is not increased.
    async fn wait_for_unreachable_member(&self, group: GroupId) {
        let router = &self.cluster_router;
        let is_responsive = |node| {
            router.get_endpoint(node).is_some_and(|node| router.pool().is_responsive(&node.address))
        };
        // During a partition, only the first call waits for the probes.
        if !router.get_presumed_leader(group).is_some_and(is_responsive) {
            return;
        }
        loop {
            sleep(PROBE_INTERVAL).await;
            let members = router.get_map().raft_groups.get(&group).cloned().unwrap_or_default();
            for endpoint in members.iter().filter_map(|&member| router.get_endpoint(member)) {
                router.pool().probe_connection(&endpoint.address, PROBE_INTERVAL);
            }
            sleep(PROBE_INTERVAL).await;
            if !members.into_iter().all(is_responsive) {
                return;
            }
        }
    }
}
