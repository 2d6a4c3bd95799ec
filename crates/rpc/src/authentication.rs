//! Maps the token of a connection to its permissions.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use piecelog_proto::cluster::Endpoint;
use piecelog_proto::{Role, RpcError};

use crate::Secret;

/// The permissions of one token, which all of its connections share.
#[derive(Debug)]
pub struct Grant {
    role: Role,
    is_revoked: AtomicBool,
}

impl Grant {
    pub fn new(role: Role) -> Arc<Self> {
        Arc::new(Self { role, is_revoked: AtomicBool::new(false) })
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
