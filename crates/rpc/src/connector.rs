//! Opens the connections of a pool, with credentials that may be replaced while the process runs.

use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::cluster::Endpoint;
use piecelog_proto::{FORMAT_VERSION, Result, RpcError, format_error};
use piecelog_runtime::Environment;
use piecelog_runtime::watch::read_watch;
use tokio::sync::watch;

use crate::ClusterAccess;
use crate::connection::Connection;
use crate::handshake::{HandshakeError, Hello, send_hello};
use crate::tls::TlsConnector;
use crate::transport::Transport;

/// The limit for TLS and authentication, during which a node may be serving thousands of others.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Connector {
    pub(crate) environment: Environment,
    sender: Option<Endpoint>,
    credentials: watch::Sender<Credentials>,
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
        sender: Option<Endpoint>,
    ) -> Result<Self> {
        Ok(Self { environment, sender, credentials: watch::Sender::new(Credentials::new(access)?) })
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
            self.credentials.send_replace(Credentials::new(access)?);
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
            sender: self.sender.clone(),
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
