//! Accepts, authenticates and serves connections.
//!
//! Unauthenticated connections, clients and nodes have separate limits, so neither of the first
//! two can take the connection slots of peers. A handshake runs on the pool, so that thousands of
//! them delay no request, and the connection then moves to an event loop.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use piecelog_proto::{ClusterId, NodeId, Result, Role, RpcError};
use piecelog_runtime::sync::Mutex;
use piecelog_runtime::{Listener, Stream, Task};
use tokio::io::AsyncRead;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::frame::{KEEPALIVE_METHOD, MAX_FRAME_BYTES, OutboundFrame, read_frame};
use crate::handshake::{HandshakeError, receive_hello, send_handshake_result};
use crate::responder::ResponseChannel;
use crate::send_queue::SendQueue;
use crate::shared_stream::SharedStream;
use crate::tls::ServerTransport;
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
            max_client_connection_count: 15_000,
            max_handshake_count: 3_000,
            max_pending_request_count: 65_536,
            max_queued_bytes: 16 << 20,
        }
    }
}

/// Dropping the server closes its listener and all of its connections.
pub struct Server {
    shared: Arc<Shared>,
    _accept_task: Task,
}

struct Shared {
    cluster_id: ClusterId,
    node_id: NodeId,
    options: ServerOptions,
    router: Router,
    authenticator: Arc<dyn Authenticator>,
    transport: Mutex<ServerTransport>,
    client_slots: Arc<Semaphore>,
    /// `None` once the server is dropped.
    connections: Mutex<Option<Connections>>,
}

/// Connections by their number in the order of arrival.
#[derive(Default)]
struct Connections {
    tasks: BTreeMap<u64, Task>,
    unauthenticated: BTreeSet<u64>,
}

struct Session {
    stream: Box<dyn Stream>,
    peer: Arc<Peer>,
    is_for_consensus: bool,
    _client_slot: Option<OwnedSemaphorePermit>,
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
            transport: Mutex::new(ServerTransport::new(identity.certificate.as_ref())?),
            client_slots: Semaphore::new(options.max_client_connection_count).into(),
            connections: Mutex::new(Some(Connections::default())),
            options,
            router,
            authenticator,
        });
        let accept_task =
            shared.router.environment().spawn(shared.clone().accept_connections(listener));
        Ok(Self { shared, _accept_task: accept_task })
    }

    /// Replaces the certificate for later connections.
    pub fn set_certificate(&self, certificate: &NodeCertificate) -> Result<()> {
        *self.shared.transport.lock() = ServerTransport::new(Some(certificate))?;
        Ok(())
    }

    pub fn count_connections(&self) -> usize {
        self.shared.connections.lock().as_ref().map_or(0, |connections| connections.tasks.len())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.shared.connections.lock().take();
    }
}

impl Shared {
    fn update_connections(&self, update: impl FnOnce(&mut Connections)) {
        if let Some(connections) = self.connections.lock().as_mut() {
            update(connections);
        }
    }

    async fn accept_connections(self: Arc<Self>, mut listener: Box<dyn Listener>) {
        for number in 0.. {
            match listener.accept().await {
                Ok(stream) => self.update_connections(|connections| {
                    let task = self
                        .router
                        .environment()
                        .spawn(self.clone().run_connection(number, stream));
                    connections.tasks.insert(number, task);
                    connections.unauthenticated.insert(number);
                    if connections.unauthenticated.len() > self.options.max_handshake_count
                        && let Some(oldest) = connections.unauthenticated.pop_first()
                    {
                        connections.tasks.remove(&oldest);
                    }
                }),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn run_connection(self: Arc<Self>, number: u64, stream: Box<dyn Stream>) {
        // Boxing frees the large state of the TLS handshake when it ends.
        let session =
            Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, self.open_session(stream))).await;
        self.update_connections(|connections| _ = connections.unauthenticated.remove(&number));
        match session {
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
        self.update_connections(|connections| drop(connections.tasks.remove(&number)));
    }

    async fn open_session(&self, stream: Box<dyn Stream>) -> Result<Session, HandshakeError> {
        let transport = self.transport.lock().clone();
        let mut stream = transport.wrap_stream(stream).await?;
        let result = receive_hello(&mut stream, self.cluster_id, &*self.authenticator)
            .await
            .and_then(|hello| Ok((self.acquire_client_slot(&hello.0)?, hello)));
        send_handshake_result(&mut stream, result.as_ref().map(drop)).await?;
        let (client_slot, (peer, is_for_consensus)) = result?;
        Ok(Session { stream, peer, is_for_consensus, _client_slot: client_slot })
    }

    fn acquire_client_slot(&self, peer: &Peer) -> Result<Option<OwnedSemaphorePermit>, RpcError> {
        if peer.grant.get_role() == Some(Role::Node) {
            return Ok(None);
        }
        self.client_slots.clone().try_acquire_owned().map(Some).map_err(|_| {
            let limit = self.options.max_client_connection_count;
            RpcError::Refused(format!(
                "the node has reached its limit of {limit} client connections"
            ))
        })
    }

    async fn serve_session(self: Arc<Self>, session: Session) {
        let stream = SharedStream::new(session.stream);
        let queue = Arc::new(SendQueue::default());
        let has_received = AtomicBool::new(true);
        let monitor_liveness = async {
            while has_received.swap(false, Ordering::Relaxed) {
                tokio::time::sleep(IDLE_TIMEOUT).await;
            }
            Err(io::ErrorKind::TimedOut.into())
        };
        let Err(error) = tokio::select! {
            biased;
            result = queue.run_writer(&stream) => result,
            result = self.receive_requests(&stream, &session.peer, &queue, &has_received) => result,
            result = monitor_liveness => result,
        };
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(%error, "closed a connection that sent a malformed frame");
        }
    }

    async fn receive_requests(
        &self,
        mut reader: impl AsyncRead + Unpin,
        peer: &Arc<Peer>,
        queue: &Arc<SendQueue>,
        has_received: &AtomicBool,
    ) -> io::Result<Infallible> {
        loop {
            queue.wait_for_capacity(self.options.max_queued_bytes).await;
            let frame = read_frame(&mut reader, MAX_FRAME_BYTES).await?;
            has_received.store(true, Ordering::Relaxed);
            let header = frame.header;
            let channel = ResponseChannel {
                queue: Arc::downgrade(queue),
                peer: peer.clone(),
                call_id: header.call_id,
            };
            if header.method == KEEPALIVE_METHOD {
                queue.push_frame(OutboundFrame::encode_keepalive());
            } else if Arc::weak_count(queue) > self.options.max_pending_request_count {
                channel.reject_request(RpcError::Overloaded);
            } else if let Some(recipient) = header.recipient.filter(|&node| node != self.node_id) {
                // A relay has node credentials, so no request is relayed twice.
                if peer.endpoint.is_none() && self.router.is_relayed(&frame) {
                    self.router.relay_request(frame, channel);
                } else {
                    let message =
                        format!("the address belongs to node {}, not {recipient}", self.node_id);
                    channel.reject_request(RpcError::Refused(message));
                }
            } else {
                self.router.dispatch_request(frame, channel);
            }
        }
    }
}
