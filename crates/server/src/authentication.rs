//! Authenticates connections, and ends their permissions when a token expires or is revoked.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_proto::{Result, Role, RpcError, format_error};
use piecelog_root_service::token::{derive_capability_key, is_node_token, verify_token};
use piecelog_rpc::{Authenticator, Grant, Secret, TokenClaims};
use piecelog_service::NodeContext;

const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct TokenAuthenticator {
    context: NodeContext,
    node_token: Secret,
    /// The grants of the client tokens that have connected.
    grants: Mutex<BTreeMap<TokenClaims, Arc<Grant>>>,
}

impl TokenAuthenticator {
    pub(crate) fn new(context: NodeContext, node_token: Secret) -> Arc<Self> {
        Arc::new(Self { context, node_token, grants: Mutex::default() })
    }

    pub(crate) async fn run_revocations(&self) -> Infallible {
        let mut maps = self.context.cluster_router.subscribe_map();
        loop {
            let _ = tokio::time::timeout(EXPIRY_CHECK_INTERVAL, maps.changed()).await;
            let mut grants = self.grants.lock();
            let ended = grants.extract_if(.., |claims, _| self.check_claims(claims).is_err());
            ended.for_each(|(_, grant)| grant.revoke());
        }
    }

    fn check_claims(&self, claims: &TokenClaims) -> Result<()> {
        let map = self.context.cluster_router.get_map();
        if !claims.is_valid_in(map.epoch) {
            Err(format_error!(
                PermissionDenied,
                "the token has ended, because `node recover` has rebuilt the root group or the \
                 cluster was formed again; an admin must create a new one"
            ))
        } else if map.revoked_tokens.contains(&claims.id) {
            Err(format_error!(PermissionDenied, "the token was revoked"))
        } else if claims.has_expired(self.context.environment.get_unix_ms()) {
            Err(format_error!(PermissionDenied, "the token has expired"))
        } else {
            Ok(())
        }
    }
}

impl Authenticator for TokenAuthenticator {
    fn authenticate(&self, token: &Secret) -> Result<Arc<Grant>, RpcError> {
        if is_node_token(token, &self.node_token) {
            return Ok(Grant::new(Role::Node));
        }
        let claims = verify_token(token, &self.node_token).ok_or_else(|| {
            format_error!(PermissionDenied, "the token is not valid for this cluster")
        })?;
        // Until then, the node's map may lack any number of revocations.
        if !self.context.cluster_router.get_map().nodes.contains_key(&self.context.node_id) {
            return Err(RpcError::Refused("the node has not joined the cluster yet".into()));
        }
        if claims.epoch.recovery_count > self.context.cluster_router.get_map().epoch.recovery_count
        {
            return Err(RpcError::Refused("the node does not know the token's epoch".into()));
        }
        self.check_claims(&claims)?;
        let create_grant = |claims: &TokenClaims| {
            Grant::from_claims(claims.clone(), derive_capability_key(&self.node_token))
        };
        Ok(self.grants.lock().entry(claims).or_insert_with_key(create_grant).clone())
    }

    fn check_node_format(&self, format_version: u32) -> Result<(), RpcError> {
        let enabled_version = self.context.cluster_router.get_map().format_version;
        if format_version >= enabled_version {
            return Ok(());
        }
        Err(RpcError::Refused(format!(
            "the cluster has format version {enabled_version}, but this node supports only version \
             {format_version}: install the cluster's release of piecelog and restart the node"
        )))
    }
}
