//! Accepts connections, and bounds those that have not authenticated.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use piecelog_client::Client;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tower_http::add_extension::AddExtension;

use crate::pins::MAX_URL_TTL;
use crate::routes::build_router;
use crate::state::{GatewayState, SharedState};
use crate::tls::{CertificateFiles, TlsIdentity};
use crate::token_claims::{fetch_revocations, poll_revocations};

/// A connection is closed if it has not authenticated when this many later ones have arrived.
const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The kernel closes a connection whose client has accepted no data for this long.
const SEND_TIMEOUT: Duration = Duration::from_secs(600);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct GatewayOptions {
    /// `host:port`. Port 0 selects a free port.
    pub listen_address: String,
    /// Without files, a loopback address serves plain HTTP, and any other address serves TLS with
    /// a self-signed certificate.
    pub certificate_files: Option<CertificateFiles>,
    /// How long a version stays pinned after a request for it.
    pub pin_duration: Duration,
    /// The limit of pinned versions, which must be positive.
    pub max_pin_count: usize,
}

/// An extension of every request.
#[derive(Default)]
pub(crate) struct Connection {
    pub(crate) scheme: &'static str,
    pub(crate) is_authenticated: AtomicBool,
}

pub struct Gateway {
    listener: TcpListener,
    tls: Option<TlsIdentity>,
    state: SharedState,
}

impl Gateway {
    /// Binds the listen address.
    pub async fn bind(client: Client, options: GatewayOptions) -> Result<Self> {
        let pin_duration = options.pin_duration;
        ensure!(
            pin_duration <= MAX_URL_TTL,
            "pin duration {pin_duration:?} exceeds {MAX_URL_TTL:?}"
        );
        let address = &options.listen_address;
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        let tls = TlsIdentity::select(listener.local_addr()?.ip(), options.certificate_files)?;
        fetch_revocations(client.router()).await;
        let state = Arc::new(GatewayState::new(client, pin_duration, options.max_pin_count));
        Ok(Self { listener, tls, state })
    }

    pub fn get_base_url(&self) -> Result<String> {
        Ok(format!("{}://{}", self.get_scheme(), self.listener.local_addr()?))
    }

    fn get_scheme(&self) -> &'static str {
        if self.tls.is_some() { "https" } else { "http" }
    }

    /// Reads the certificate files and the client configuration again.
    pub fn reload_config(&self) -> Result<()> {
        self.tls.iter().try_for_each(TlsIdentity::reload)?;
        Ok(self.state.client.reload_config()?)
    }

    /// Serves requests until the future is dropped.
    pub async fn run(&self) {
        let state = &self.state;
        tokio::join!(
            self.accept_connections(),
            state.run_expiry(),
            state.sampler.run(state),
            poll_revocations(state.client.router())
        );
    }

    async fn accept_connections(&self) {
        let router = build_router(self.state.clone());
        let mut recent = VecDeque::new();
        loop {
            match self.listener.accept().await {
                Ok((stream, _)) => {
                    let scheme = self.get_scheme();
                    let connection = Arc::new(Connection { scheme, ..Connection::default() });
                    let service = AddExtension::new(router.clone(), connection.clone());
                    recent.push_back((connection, self.spawn_connection(stream, service)));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    close_unauthenticated(recent.drain(..recent.len().div_ceil(2)));
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
            let excess_count = recent.len().saturating_sub(MAX_UNAUTHENTICATED_CONNECTIONS);
            close_unauthenticated(recent.drain(..excess_count));
        }
    }

    fn spawn_connection(&self, stream: TcpStream, service: ConnectionService) -> AbortHandle {
        let acceptor = self.tls.as_ref().map(TlsIdentity::get_acceptor);
        let task = tokio::spawn(async move {
            if let Err(error) = serve_connection(stream, acceptor, service).await {
                tracing::debug!("a connection ended: {error:#}");
            }
        });
        task.abort_handle()
    }
}

type ConnectionService = AddExtension<Router, Arc<Connection>>;

fn close_unauthenticated(connections: impl Iterator<Item = (Arc<Connection>, AbortHandle)>) {
    for (connection, task) in connections {
        if !connection.is_authenticated.load(Ordering::Relaxed) {
            task.abort();
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
    service: ConnectionService,
) -> Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_user_timeout(Some(SEND_TIMEOUT))?;
    let service = TowerToHyperService::new(service);
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).title_case_headers(true);
    match acceptor {
        None => http.serve_connection(TokioIo::new(stream), service).await?,
        Some(acceptor) => {
            let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
            http.serve_connection(TokioIo::new(stream), service).await?;
        }
    }
    Ok(())
}
