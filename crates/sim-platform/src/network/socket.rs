//! The socket calls of one machine.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use bytes::BytesMut;
use parking_lot::Mutex;
use piecelog_runtime::{Listener, Network, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep};

use super::SimulatedNetwork;
use super::pipe::Pipe;

const SYN_RETRANSMISSION_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct NetworkInterface {
    pub(crate) network: SimulatedNetwork,
    pub(crate) host: Arc<str>,
}

impl NetworkInterface {
    /// Frees the ports of an ending process. Its connections close when its tasks are dropped,
    /// which the peers notice only if `notifies_peers`.
    pub(crate) fn close_sockets(&self, notifies_peers: bool) {
        self.network.state.lock().listeners.retain(|address, _| *parse_host(address) != *self.host);
        self.network.update_pipes(|pipe| {
            if !notifies_peers && (pipe.link.0 == self.host || pipe.link.1 == self.host) {
                pipe.silence_closing();
            }
        });
    }
}

fn parse_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

#[async_trait]
impl Network for NetworkInterface {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let network = &self.network;
        let target: Arc<str> = parse_host(address).into();
        let links = [(self.host.clone(), target.clone()), (target, self.host.clone())];
        let latency = network.state.lock().sample_latency(&network.random, &links[0]);
        let handshake = async {
            sleep(2 * latency).await;
            while links.iter().any(|link| network.state.lock().blocked_links.contains(link)) {
                sleep(SYN_RETRANSMISSION_DELAY).await;
            }
        };
        tokio::time::timeout(piecelog_runtime::network::CONNECT_TIMEOUT, handshake).await?;
        let listener = network.state.lock().listeners.get(address).cloned();
        let listener = listener
            .filter(|listener| !listener.is_closed())
            .ok_or(io::ErrorKind::ConnectionRefused)?;
        let [outbound, inbound] = links.map(|link| network.create_pipe(link));
        let _ = listener.send(Socket::new(network, inbound.clone(), outbound.clone()));
        Ok(Box::new(Socket::new(network, outbound, inbound)))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.network.update_pipes(|pipe| pipe.record_boot(&self.host));
        let listeners = &mut self.network.state.lock().listeners;
        if listeners.get(address).is_some_and(|listener| !listener.is_closed()) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let (sender, backlog) = mpsc::unbounded_channel();
        listeners.insert(address.into(), sender);
        Ok(Box::new(ListeningSocket { address: address.into(), backlog }))
    }
}

struct ListeningSocket {
    address: String,
    backlog: mpsc::UnboundedReceiver<Socket>,
}

#[async_trait]
impl Listener for ListeningSocket {
    async fn accept(&mut self) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.backlog.recv().await.ok_or(io::ErrorKind::NotConnected)?))
    }

    fn get_address(&self) -> io::Result<String> {
        Ok(self.address.clone())
    }
}

pub(super) struct Socket {
    network: SimulatedNetwork,
    outbound: Arc<Mutex<Pipe>>,
    inbound: Arc<Mutex<Pipe>>,
    delivery_timer: Pin<Box<Sleep>>,
}

impl Socket {
    fn new(
        network: &SimulatedNetwork,
        outbound: Arc<Mutex<Pipe>>,
        inbound: Arc<Mutex<Pipe>>,
    ) -> Self {
        Self {
            network: network.clone(),
            outbound,
            inbound,
            delivery_timer: Box::pin(sleep(Duration::ZERO)),
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let socket = self.get_mut();
        if socket.outbound.lock().is_reset() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        socket.inbound.lock().poll_receive(context, buffer, socket.delivery_timer.as_mut()).map(Ok)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut pipe = self.outbound.lock();
        ready!(pipe.poll_writable(context))?;
        let length = slices.iter().map(|slice| slice.len()).sum();
        if length > 0 {
            let mut data = BytesMut::with_capacity(length);
            slices.iter().for_each(|slice| data.extend_from_slice(slice));
            let mut state = self.network.state.lock();
            state.sent_byte_count += length as u64;
            let arrival_time =
                Instant::now() + state.sample_latency(&self.network.random, &pipe.link);
            pipe.send_data(data, arrival_time, state.message_faults, &self.network.random);
        }
        if pipe.is_reset() {
            self.inbound.lock().wake_tasks();
        }
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.outbound.lock().close_sender();
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.outbound.lock().close_sender();
        self.inbound.lock().close_receiver();
    }
}
