//! Opens the connections of a pool, with credentials that may be replaced while the process runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use piecelog_proto::{FORMAT_VERSION, Result, RpcError, format_error};
use piecelog_runtime::Environment;
use piecelog_runtime::watch::read_watch;
use tokio::sync::watch;

use crate::connection::Connection;
use crate::handshake::{HandshakeError, Hello, send_hello};
use crate::tls::TlsConnector;
use crate::transport::Transport;
use crate::{ClusterAccess, PoolOptions, TokenClaims};

/// The limit for TLS and authentication, during which a node may be serving thousands of others.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Connector {
    pub(crate) environment: Environment,
    options: PoolOptions,
    credentials: watch::Sender<Credentials>,
    /// 0, the ID of the first admin token, unless the token is restricted.
    restricted_token_id: AtomicU64,
}

#[derive(Clone)]
struct Credentials {
    access: Arc<ClusterAccess>,
    tls: TlsConnector,
}

impl Credentials {
    fn new(access: ClusterAccess) -> Result<Self> {
        let tls = TlsConnector::new(access.ca_certificate.as_deref())?;
        Ok(Self { access: Arc::new(access), tls })
    }
}

impl Connector {
    pub(crate) fn new(
        environment: Environment,
        access: ClusterAccess,
        options: PoolOptions,
    ) -> Result<Self> {
        let restricted_token_id = find_restricted_token_id(&access).into();
        let credentials = watch::Sender::new(Credentials::new(access)?);
        Ok(Self { environment, options, credentials, restricted_token_id })
    }

    pub(crate) fn get_restricted_token_id(&self) -> Option<u64> {
        Some(self.restricted_token_id.load(Ordering::Relaxed)).filter(|&id| id != 0)
    }

    pub(crate) fn get_access(&self) -> Arc<ClusterAccess> {
        read_watch(&self.credentials).access
    }

    pub(crate) fn set_access(&self, access: ClusterAccess) -> Result<()> {
        let current = self.get_access();
        if access.cluster_id != current.cluster_id {
            return Err(format_error!(
                InvalidArgument,
                "cluster_id cannot change from {} to {} without a restart",
                current.cluster_id,
                access.cluster_id
            ));
        }
        if access != *current {
            let credentials = Credentials::new(access)?;
            let token_id = find_restricted_token_id(&credentials.access);
            self.restricted_token_id.store(token_id, Ordering::Relaxed);
            self.credentials.send_replace(credentials);
        }
        Ok(())
    }

    /// Runs until the stream fails or the token is replaced. A connection keeps the permissions of
    /// the token in its handshake, which is likely to be revoked after a replacement.
    pub(crate) async fn run_connection(
        self: Arc<Self>,
        address: Arc<str>,
        connection: Arc<Connection>,
    ) {
        let mut updates = self.credentials.subscribe();
        let credentials = read_watch(&self.credentials);
        // Boxing frees the large state of the TLS handshake when it ends.
        let result = Box::pin(self.open_transport(&address, &credentials)).await;
        connection.finish_connecting();
        let has_other_token = |new: &Credentials| new.access.token != credentials.access.token;
        let cause = match result {
            Ok(transport) => HandshakeError::Rejected(RpcError::Refused(tokio::select! {
                biased;
                error = connection.transfer_frames(transport) => error.to_string(),
                _ = updates.wait_for(has_other_token) => "the token was replaced".into(),
            })),
            Err(error) => error,
        };
        tracing::debug!(%address, %cause, "connection failed");
        connection.fail_calls(cause);
    }

    async fn open_transport(
        &self,
        address: &str,
        Credentials { access, tls }: &Credentials,
    ) -> Result<Transport, HandshakeError> {
        let stream = self.environment.network().connect(address).await?;
        let hello = Hello {
            format_version: FORMAT_VERSION,
            cluster_id: access.cluster_id,
            token: access.token.clone(),
            sender: self.options.sender.clone(),
            host_name: self.options.host_name.clone(),
            checks_modes: self.options.checks_modes,
            is_for_consensus: self.environment.is_bound_to_consensus_loop(),
        };
        let handshake = async {
            let mut transport = tls.wrap_stream(stream).await?;
            send_hello(&mut transport, &hello).await?;
            Ok(transport)
        };
        tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(std::io::Error::from)?
    }
}

fn find_restricted_token_id(access: &ClusterAccess) -> u64 {
    let claims = TokenClaims::decode_unverified(&access.token);
    claims.filter(|claims| claims.get_scope().is_some()).map_or(0, |claims| claims.id)
}
