//! A TCP proxy in front of each node, which blocks or delays the traffic between chosen processes.
//!
//! A blocked link holds its bytes, and its end of stream, until it is unblocked. To both ends that
//! looks like lost packets that TCP retransmits later.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, mpsc, watch};

use crate::socket_owners::{SocketAddresses, SocketOwners};

const BUFFER_BYTES: usize = 64 << 10;
const MAX_QUEUED_BUFFERS: usize = 256;
const LISTEN_BACKLOG: u32 = 4096;

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Peer {
    Node(usize),
    Recorder(usize),
    /// The benchmark, and the runner's own client.
    Other,
}

/// The faults of directed links, each given as `(sender, recipient)`.
#[derive(Clone, Debug, Default)]
pub struct LinkFaults {
    pub blocked: BTreeSet<(Peer, Peer)>,
    pub delayed: BTreeSet<(Peer, Peer)>,
    pub delay: Duration,
}

impl LinkFaults {
    fn is_active(&self) -> bool {
        !self.blocked.is_empty() || !self.delayed.is_empty()
    }
}

pub struct Proxy {
    faults: watch::Sender<LinkFaults>,
    /// The latest process of each node and recorder.
    peers: watch::Sender<Vec<(i32, Peer)>>,
    owners: SocketOwners,
    resets: Notify,
}

impl Proxy {
    pub fn new() -> Arc<Self> {
        let (faults, peers) = Default::default();
        Arc::new(Self { faults, peers, owners: SocketOwners::new(), resets: Notify::new() })
    }

    /// Forgets the previous process of `peer`, because its PID may be reused.
    pub fn register_process(&self, pid: i32, peer: Peer) {
        self.peers.send_modify(|peers| {
            peers.retain(|&(_, other)| other != peer);
            peers.push((pid, peer));
        });
    }

    pub fn list_peers(&self) -> BTreeSet<Peer> {
        self.peers.borrow().iter().map(|&(_, peer)| peer).chain([Peer::Other]).collect()
    }

    /// Identifies the existing connections first. That takes up to several hundred milliseconds, for
    /// which the links without a fault would otherwise stall too.
    pub fn set_faults(&self, faults: LinkFaults) {
        if faults.is_active() {
            self.owners.refresh_scan(&self.list_pids());
        }
        self.faults.send_replace(faults);
    }

    fn list_pids(&self) -> Vec<i32> {
        self.peers.borrow().iter().map(|&(pid, _)| pid).collect()
    }

    /// Closes every connection, and discards the bytes in transit.
    pub fn reset_connections(&self) {
        self.resets.notify_waiters();
    }

    /// Forwards from `address` to `node_address` until the current runtime shuts down.
    pub fn add_node(
        self: &Arc<Self>,
        node_index: usize,
        address: &str,
        node_address: &str,
    ) -> anyhow::Result<()> {
        let listener =
            bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        let (proxy, node_address) = (self.clone(), node_address.parse()?);
        tokio::spawn(async move {
            loop {
                let (stream, _) =
                    listener.accept().await.expect("the proxy can accept connections");
                tokio::spawn(proxy.clone().forward_connection(
                    stream,
                    Peer::Node(node_index),
                    node_address,
                ));
            }
        });
        Ok(())
    }

    async fn forward_connection(
        self: Arc<Self>,
        mut inbound: TcpStream,
        node: Peer,
        node_address: SocketAddr,
    ) -> io::Result<()> {
        let connection = Connection {
            proxy: &self,
            caller_socket: (inbound.peer_addr()?, inbound.local_addr()?),
            accept_time: Instant::now(),
            caller: Default::default(),
        };
        let mut outbound = TcpStream::connect(node_address).await?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        let ((from_caller, to_caller), (from_node, to_node)) = (inbound.split(), outbound.split());
        tokio::select! {
            result = connection.forward_bytes(from_caller, to_node, |caller| (caller, node)) => result,
            result = connection.forward_bytes(from_node, to_caller, |caller| (node, caller)) => result,
            () = self.resets.notified() => Ok(()),
        }
    }
}

fn bind_listener(address: &str) -> anyhow::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address.parse()?)?;
    Ok(socket.listen(LISTEN_BACKLOG)?)
}

struct Connection<'a> {
    proxy: &'a Proxy,
    caller_socket: SocketAddresses,
    accept_time: Instant,
    /// Looked up only once a fault needs it.
    caller: tokio::sync::OnceCell<Peer>,
}

impl Connection<'_> {
    async fn identify_caller(&self) -> Peer {
        let peers = self.proxy.peers.borrow().clone();
        let pids = self.proxy.list_pids();
        let owner = self.proxy.owners.find_owner(self.caller_socket, self.accept_time, pids).await;
        peers.iter().rfind(|&&(pid, _)| Some(pid) == owner).map_or(Peer::Other, |&(_, peer)| peer)
    }

    /// Waits until bytes that arrived at `arrival_time` may be delivered.
    async fn wait_for_link(&self, arrival_time: Instant, get_link: impl Fn(Peer) -> (Peer, Peer)) {
        let mut faults = self.proxy.faults.subscribe();
        if !faults.borrow().is_active() {
            return;
        }
        let link = get_link(*self.caller.get_or_init(|| self.identify_caller()).await);
        let result = faults.wait_for(|faults| !faults.blocked.contains(&link)).await;
        let delay =
            result.ok().and_then(|faults| faults.delayed.contains(&link).then_some(faults.delay));
        if let Some(delay) = delay {
            tokio::time::sleep_until((arrival_time + delay).into()).await;
        }
    }

    /// Forwards one direction. An empty buffer in the queue is the end of the stream.
    async fn forward_bytes(
        &self,
        mut input: ReadHalf<'_>,
        mut output: WriteHalf<'_>,
        get_link: impl Fn(Peer) -> (Peer, Peer),
    ) -> io::Result<()> {
        let (sender, mut queue) = mpsc::channel(MAX_QUEUED_BUFFERS);
        let receive = async {
            let mut buffer = Vec::with_capacity(BUFFER_BYTES);
            loop {
                buffer.clear();
                let length = input.read_buf(&mut buffer).await.unwrap_or(0);
                if sender.send((Instant::now(), buffer.clone())).await.is_err() || length == 0 {
                    return Ok(());
                }
            }
        };
        let deliver = async {
            while let Some((arrival_time, buffer)) = queue.recv().await {
                self.wait_for_link(arrival_time, &get_link).await;
                if buffer.is_empty() {
                    break;
                }
                output.write_all(&buffer).await?;
            }
            Ok(())
        };
        tokio::try_join!(receive, deliver).map(drop)
    }
}
