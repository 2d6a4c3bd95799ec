//! Checks a token against the gateway's own cluster map, which follows the root group.
//!
//! The node that verifies a token may be cut off, and so may not know of its revocation.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use piecelog_client::{GroupId, Result};
use piecelog_proto::cluster::ClusterEpoch;
use piecelog_proto::format_error;
use piecelog_rpc::{ClusterRouter, Secret};
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(400);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// What can limit or end the access of an authenticated request. The node token has none of the fields.
#[derive(Clone, Copy, Default)]
pub(crate) struct TokenClaims {
    pub(crate) id: Option<u64>,
    pub(crate) expires_unix_ms: Option<u64>,
    pub(crate) epoch: Option<ClusterEpoch>,
    pub(crate) is_restricted: bool,
}

impl TokenClaims {
    /// Does not verify the signature of `token`, for which only nodes have the key.
    pub(crate) fn parse_token(token: &Secret) -> Option<Self> {
        let claims = piecelog_rpc::TokenClaims::decode_unverified(token)?;
        let piecelog_rpc::TokenClaims { id, expires_unix_ms, epoch, .. } = claims;
        let is_restricted = claims.get_scope().is_some();
        Some(Self { id: Some(id), expires_unix_ms, epoch: Some(epoch), is_restricted })
    }

    pub(crate) fn check_validity(self, router: &ClusterRouter) -> Result<()> {
        if self.id.is_some_and(|id| router.get_map().revoked_tokens.contains(&id)) {
            return Err(format_error!(PermissionDenied, "the token was revoked"));
        }
        let recovery_count = router.get_map().epoch.recovery_count;
        if self.epoch.is_some_and(|epoch| epoch.recovery_count < recovery_count) {
            return Err(format_error!(PermissionDenied, "`node recover` has ended the token"));
        }
        let now_unix_ms = router.pool().environment().get_unix_ms();
        if self.expires_unix_ms.is_some_and(|unix_ms| unix_ms <= now_unix_ms) {
            return Err(format_error!(PermissionDenied, "the token has expired"));
        }
        Ok(())
    }
}

/// Asks every member of the root group for its map, and one other node in case none is reachable.
pub(crate) async fn fetch_revocations(router: &ClusterRouter) {
    router.request_map_refresh(None);
    let (map, deadline) = (router.get_map(), Instant::now() + POLL_TIMEOUT);
    let members = map.raft_groups.get(&GroupId::ROOT).into_iter().flatten();
    let endpoints = Vec::from_iter(members.filter_map(|&node| router.get_endpoint(node)));
    join_all(endpoints.iter().map(|endpoint| router.fetch_node_map(endpoint, deadline))).await;
}

/// The polls overlap, so that a silent member does not delay those of the others.
pub(crate) async fn poll_revocations(router: &ClusterRouter) {
    let ticks = stream::repeat(POLL_INTERVAL).then(sleep);
    ticks.for_each_concurrent(None, |()| fetch_revocations(router)).await;
}
