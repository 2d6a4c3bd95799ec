//! Maps the token of a connection to its permissions.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use piecelog_proto::access::{Caller, TokenScope};
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::{Role, RpcError};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::load::ConnectionLoad;
use crate::{CapabilityKey, Secret, TokenClaims};

/// The permissions of one token, which all of its connections share.
#[derive(Debug)]
pub struct Grant {
    role: Role,
    is_revoked: AtomicBool,
    /// `None` for the token of the nodes.
    claims: Option<TokenClaims>,
    capability_key: CapabilityKey,
}

impl Grant {
    pub fn new(role: Role) -> Arc<Self> {
        let (is_revoked, claims, capability_key) = Default::default();
        Arc::new(Self { role, is_revoked, claims, capability_key })
    }

    pub fn from_claims(claims: TokenClaims, capability_key: CapabilityKey) -> Arc<Self> {
        let (role, is_revoked) = (claims.role, AtomicBool::new(false));
        Arc::new(Self { role, is_revoked, claims: Some(claims), capability_key })
    }

    /// Returns `None` for a node.
    pub(crate) fn identify_client(
        &self,
        machine: String,
        checks_modes: bool,
    ) -> Option<ClientIdentity> {
        let claims = self.claims.as_ref()?;
        let caller = Arc::new(Caller {
            token_id: claims.id,
            token_name: claims.get_name(),
            machine: machine.into(),
            scope: claims.get_scope().cloned(),
        });
        let (capability_key, connection_time) = (self.capability_key, Some(Instant::now()));
        let is_admin = claims.role >= Role::Admin;
        Some(ClientIdentity { caller, capability_key, checks_modes, is_admin, connection_time })
    }

    /// Returns `None` once the grant is revoked.
    pub fn get_role(&self) -> Option<Role> {
        (!self.is_revoked.load(Ordering::Relaxed)).then_some(self.role)
    }

    /// Makes every later request fail, also on open connections.
    pub fn revoke(&self) {
        self.is_revoked.store(true, Ordering::Relaxed);
    }
}

/// The authenticated sender of a request.
#[derive(Debug)]
pub struct Peer {
    pub grant: Arc<Grant>,
    /// The identity and address of the sender, if it holds node credentials and declared them.
    pub endpoint: Option<Endpoint>,
    /// The sender, or the client for which a relay has sent the request. It is `None` for the own
    /// requests of a node, and for the relayed commits of an unrestricted token.
    pub client: Option<ClientIdentity>,
    /// `None` unless the connection is that of a client.
    pub(crate) load: Option<Arc<ConnectionLoad>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientIdentity {
    pub caller: Arc<Caller>,
    pub capability_key: CapabilityKey,
    /// See [`crate::PoolOptions::checks_modes`].
    pub checks_modes: bool,
    /// A relay of format 4 omits it.
    #[serde(default)]
    pub is_admin: bool,
    /// `None` for a relayed request.
    #[serde(skip)]
    pub connection_time: Option<Instant>,
}

impl Peer {
    pub fn get_caller(&self) -> Option<&Arc<Caller>> {
        Some(&self.client.as_ref()?.caller)
    }

    /// Returns `None` unless the request comes from a restricted token.
    pub fn get_scope(&self) -> Option<&Arc<TokenScope>> {
        self.get_caller()?.scope.as_ref()
    }

    pub fn get_restricted_client(&self) -> Option<&ClientIdentity> {
        self.client.as_ref().filter(|client| client.caller.scope.is_some())
    }
}

pub trait Authenticator: Send + Sync + 'static {
    /// Fails with `PermissionDenied` for an invalid token, or with `Refused` if it cannot tell.
    fn authenticate(&self, token: &Secret) -> Result<Arc<Grant>, RpcError>;

    /// Fails if the cluster has enabled a later version than `format_version`, the highest of a
    /// connecting node. Clients are not checked, because they apply no commands.
    fn check_node_format(&self, _format_version: u32) -> Result<(), RpcError> {
        Ok(())
    }
}
