//! Accepts, authenticates and serves connections.
//!
//! Unauthenticated connections, clients and nodes have separate limits, so neither of the first
//! two can take the connection slots of peers. A handshake runs on the pool, so that thousands of
//! them delay no request, and the connection then moves to an event loop.

mod connections;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use piecelog_proto::{ClusterId, NodeId, Result, RpcError};
use piecelog_runtime::sync::Mutex;
use piecelog_runtime::{Listener, Stream, Task, find_peer_address};

use self::connections::{Connections, RequestTime};
use crate::frame::{InboundFrame, KEEPALIVE_METHOD, OutboundFrame};
use crate::handshake::{HandshakeError, receive_hello, send_handshake_result};
use crate::responder::ResponseChannel;
use crate::send_queue::SendQueue;
use crate::tls::TlsAcceptor;
use crate::transport::Transport;
use crate::{Authenticator, NodeCertificate, Peer, Router};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
/// A connection on which not even a keepalive arrives for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(90);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct ServerIdentity {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    /// `None` turns TLS off.
    pub certificate: Option<NodeCertificate>,
}

#[derive(Clone, Debug)]
pub struct ServerOptions {
    /// The limit for authenticated connections without node credentials.
    pub max_client_connection_count: usize,
    /// Beyond this many unauthenticated connections, the oldest one is closed.
    pub max_handshake_count: usize,
    /// Beyond this many unanswered requests on a connection, requests fail with `Overloaded`.
    pub max_pending_request_count: usize,
    /// A connection is not read while more than this many bytes of responses wait to be sent.
    pub max_queued_bytes: usize,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            max_client_connection_count: 60_000,
            max_handshake_count: 12_000,
            max_pending_request_count: 65_536,
            max_queued_bytes: 16 << 20,
        }
    }
}

/// Dropping the server closes its listener and all of its connections.
pub struct Server {
    shared: Arc<Shared>,
    _accept_task: Task,
    _load_task: Task,
}

struct Shared {
    cluster_id: ClusterId,
    node_id: NodeId,
    options: ServerOptions,
    router: Router,
    authenticator: Arc<dyn Authenticator>,
    tls: Mutex<TlsAcceptor>,
    /// `None` once the server is dropped.
    connections: Mutex<Option<Connections>>,
}

struct Session {
    transport: Transport,
    peer: Arc<Peer>,
    is_for_consensus: bool,
    request_time: Arc<RequestTime>,
}

impl Server {
    pub fn start(
        listener: Box<dyn Listener>,
        identity: ServerIdentity,
        authenticator: Arc<dyn Authenticator>,
        router: Router,
        options: ServerOptions,
    ) -> Result<Self> {
        let shared = Arc::new(Shared {
            cluster_id: identity.cluster_id,
            node_id: identity.node_id,
            tls: Mutex::new(TlsAcceptor::new(identity.certificate.as_ref())?),
            connections: Mutex::new(Some(Connections::default())),
            options,
            router,
            authenticator,
        });
        let accept_task =
            shared.router.environment().spawn(shared.clone().accept_connections(listener));
        let load_task =
            shared.router.environment().spawn(shared.router.load_table().clone().collect_periods());
        Ok(Self { shared, _accept_task: accept_task, _load_task: load_task })
    }

    /// Replaces the certificate for later connections.
    pub fn set_certificate(&self, certificate: &NodeCertificate) -> Result<()> {
        *self.shared.tls.lock() = TlsAcceptor::new(Some(certificate))?;
        Ok(())
    }

    pub fn count_connections(&self) -> usize {
        self.shared.connections.lock().as_ref().map_or(0, Connections::len)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.shared.connections.lock().take();
    }
}

impl Shared {
    fn update_connections<T>(&self, update: impl FnOnce(&mut Connections) -> T) -> Option<T> {
        self.connections.lock().as_mut().map(update)
    }

    async fn accept_connections(self: Arc<Self>, mut listener: Box<dyn Listener>) {
        for number in 0.. {
            match listener.accept().await {
                Ok(stream) => drop(self.update_connections(|connections| {
                    let run = self.clone().run_connection(number, stream);
                    let task = self.router.environment().spawn(run);
                    connections.add_connection(number, task, &self.options);
                })),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn run_connection(self: Arc<Self>, number: u64, stream: Box<dyn Stream>) {
        // Boxing frees the large state of the handshake when it ends.
        let handshake = self.open_session(number, stream);
        match Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake)).await {
            Ok(Ok(session)) => {
                let (environment, is_for_consensus) =
                    (self.router.environment(), session.is_for_consensus);
                let serve = Box::pin(self.clone().serve_session(session));
                if is_for_consensus {
                    let index = environment.get_consensus_loop_index();
                    environment.spawn_on_event_loop(index, serve).await;
                } else {
                    environment.run_on_request_loops(number, serve).await;
                }
            }
            Ok(Err(error)) => tracing::debug!(%error, "rejected a connection"),
            Err(_) => tracing::debug!("a handshake timed out"),
        }
        self.update_connections(|connections| connections.close_connection(number));
    }

    async fn open_session(
        &self,
        number: u64,
        stream: Box<dyn Stream>,
    ) -> Result<Session, HandshakeError> {
        let (tls, address) = (self.tls.lock().clone(), find_peer_address(&*stream));
        let mut transport = tls.wrap_stream(stream).await?;
        let hello =
            receive_hello(&mut transport, self.cluster_id, &*self.authenticator, address).await;
        let result = hello.and_then(|hello| Ok((self.admit_connection(number, &hello.0)?, hello)));
        send_handshake_result(&mut transport, result.as_ref().map(drop)).await?;
        let (request_time, (peer, is_for_consensus)) = result?;
        if let Some(load) = peer.load.clone() {
            self.router.load_table().add_connection(load);
        }
        Ok(Session { transport, peer, is_for_consensus, request_time })
    }

    fn admit_connection(&self, number: u64, peer: &Peer) -> Result<Arc<RequestTime>, RpcError> {
        let role = peer.grant.get_role();
        self.update_connections(|connections| {
            connections.admit_connection(number, role, &self.options)
        })
        .unwrap_or_else(|| Err(RpcError::Refused("the node is stopping".into())))
    }

    async fn serve_session(self: Arc<Self>, mut session: Session) {
        let queue = Arc::new(SendQueue::default());
        let has_received = AtomicBool::new(true);
        let monitor_liveness = async {
            while has_received.swap(false, Ordering::Relaxed) {
                tokio::time::sleep(IDLE_TIMEOUT).await;
            }
        };
        let handle_frame = |frame: InboundFrame| {
            has_received.store(true, Ordering::Relaxed);
            if frame.header.method == KEEPALIVE_METHOD {
                return queue.push_frame(OutboundFrame::encode_keepalive());
            }
            session.request_time.record_request();
            self.handle_request(frame, &session.peer, &queue);
        };
        let max_queued_bytes = self.options.max_queued_bytes;
        tokio::select! {
            biased;
            error = session.transport.transfer_frames(&queue, max_queued_bytes, handle_frame) => {
                if error.kind() == io::ErrorKind::InvalidData {
                    tracing::warn!(%error, "closed a connection that sent a malformed frame");
                }
            }
            () = monitor_liveness => {}
        }
    }

    fn handle_request(&self, frame: InboundFrame, peer: &Arc<Peer>, queue: &Arc<SendQueue>) {
        let call_id = frame.header.call_id;
        let channel = ResponseChannel { queue: Arc::downgrade(queue), peer: peer.clone(), call_id };
        if Arc::weak_count(queue) > self.options.max_pending_request_count {
            return channel.reject_request(RpcError::Overloaded);
        }
        match frame.header.recipient.filter(|&node| node != self.node_id) {
            None => self.router.dispatch_request(frame, channel),
            // A relay has node credentials, so no request is relayed twice.
            Some(_) if peer.endpoint.is_none() && self.router.is_relayed(&frame) => {
                self.router.relay_request(frame, channel);
            }
            Some(recipient) => channel.reject_request(RpcError::Refused(format!(
                "the address belongs to node {}, not {recipient}",
                self.node_id
            ))),
        }
    }
}
