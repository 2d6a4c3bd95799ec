//! Opens TCP connections and listeners for host names, which may have several addresses.

mod resolver;
mod socket;

use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::task::Poll;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::io::Errno;
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use self::resolver::Resolver;
use self::socket::configure_stream;
pub use self::socket::{find_peer_address, poll_send_file, set_read_threshold};
use crate::network::CONNECT_TIMEOUT;
use crate::{Listener, Network, Stream};

/// Thousands of workers connect at the same moment when a job starts.
const LISTEN_BACKLOG: u32 = 16_384;
/// The next address of a name is tried too once the previous one has not answered for this long.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct TcpNetwork {
    resolver: Resolver,
}

#[async_trait]
impl Network for TcpNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let connect_socket =
            |address| async move { timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await? };
        let mut addresses = self.resolver.resolve_address(address).await?.into_iter();
        let mut attempts = FuturesUnordered::new();
        let mut last_error = io::ErrorKind::AddrNotAvailable.into();
        loop {
            attempts.extend(addresses.next().map(connect_socket));
            tokio::select! {
                biased;
                result = attempts.next() => match result {
                    Some(Ok(stream)) => return configure_stream(stream),
                    Some(Err(error)) => last_error = error,
                    None => return Err(last_error),
                },
                () = sleep(NEXT_ADDRESS_DELAY), if addresses.len() > 0 => {}
            }
        }
    }

    /// Binds all addresses of the host that belong to this machine.
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let addresses = self.resolve_listen_addresses(address).await?;
        let mut listeners = Vec::new();
        let mut last_error = io::ErrorKind::AddrNotAvailable.into();
        for &address in &addresses {
            match bind_listener(address, addresses.len() > 1) {
                Ok(listener) => listeners.push(listener),
                Err(error) => match Errno::from_io_error(&error) {
                    Some(Errno::ADDRNOTAVAIL | Errno::AFNOSUPPORT) => last_error = error,
                    _ => return Err(error),
                },
            }
        }
        if listeners.is_empty() { Err(last_error) } else { Ok(Box::new(Listeners(listeners))) }
    }
}

impl TcpNetwork {
    /// Returns the addresses to bind so that other machines can connect to `address`.
    ///
    /// Many systems resolve their own name to a loopback address, such as 127.0.1.1 on Debian. The
    /// address that others use is then unknown, so such a name, unlike `localhost`, means all interfaces.
    async fn resolve_listen_addresses(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let mut addresses = self.resolver.resolve_address(address).await?;
        addresses.sort_unstable();
        addresses.dedup();
        let host = address.rsplit_once(':').unwrap_or_default().0.to_ascii_lowercase();
        let is_machine_name = address.parse::<SocketAddr>().is_err()
            && !host.split(['.', '-']).any(|label| label.starts_with("localhost"));
        match addresses.iter().find(|address| address.ip().is_loopback()).map(SocketAddr::port) {
            Some(port) if is_machine_name => {
                Ok(vec![(Ipv4Addr::UNSPECIFIED, port).into(), (Ipv6Addr::UNSPECIFIED, port).into()])
            }
            _ => Ok(addresses),
        }
    }
}

/// With `has_other_listeners`, an IPv6 socket leaves IPv4 connections to them.
fn bind_listener(address: SocketAddr, has_other_listeners: bool) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if address.is_ipv6() && has_other_listeners {
        sockopt::set_ipv6_v6only(&socket, true)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// At least one listener.
struct Listeners(Vec<TcpListener>);

#[async_trait]
impl Listener for Listeners {
    async fn accept(&mut self) -> io::Result<Box<dyn Stream>> {
        // A busy listener must not starve the others.
        self.0.rotate_left(1);
        let accept = poll_fn(|context| {
            let mut results = self.0.iter().map(|listener| listener.poll_accept(context));
            results.find(Poll::is_ready).unwrap_or(Poll::Pending)
        });
        configure_stream(accept.await?.0)
    }

    fn get_address(&self) -> io::Result<String> {
        Ok(self.0[0].local_addr()?.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_network(addresses: Vec<SocketAddr>, lookup_duration: Duration) -> TcpNetwork {
        let resolver = Resolver::new(move |_| {
            std::thread::sleep(lookup_duration);
            Ok(addresses.clone())
        });
        TcpNetwork { resolver }
    }

    /// Returns a socket that refuses connections until it listens.
    fn bind_socket() -> (SocketAddr, TcpSocket) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        (socket.local_addr().unwrap(), socket)
    }

    #[tokio::test]
    async fn a_lookup_may_take_longer_than_the_connect_timeout() {
        let (address, socket) = bind_socket();
        let listener = socket.listen(1).unwrap();
        let network = create_network(vec![address], CONNECT_TIMEOUT + NEXT_ADDRESS_DELAY);
        let _stream = network.connect("node.test:1").await.unwrap();
        listener.accept().await.unwrap();
    }

    #[tokio::test]
    async fn a_later_address_is_used_if_earlier_ones_drop_packets_or_refuse() {
        let [dropping, refusing, working] = [(); 3].map(|()| bind_socket());
        let (_full_listener, listener) = (dropping.1.listen(0), working.1.listen(1).unwrap());
        // This fills the backlog, so the kernel drops later connection requests.
        let _queued_stream = TcpStream::connect(dropping.0).await.unwrap();
        let connect_to_any = async |addresses| {
            create_network(addresses, Duration::ZERO).connect("node.test:1").await
        };
        let _stream = connect_to_any(vec![dropping.0, refusing.0, working.0]).await.unwrap();
        listener.accept().await.unwrap();
        let error = connect_to_any(vec![dropping.0, refusing.0]).await.err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }

    #[tokio::test]
    async fn only_a_machine_name_with_a_loopback_address_means_all_interfaces() {
        for (name, resolved, expected) in [
            ("node.test:1", "127.0.1.1:1", "[0.0.0.0:1, [::]:1]"),
            ("node.test:1", "[::1]:1", "[0.0.0.0:1, [::]:1]"),
            ("node.test:1", "192.0.2.1:1", "[192.0.2.1:1]"),
            ("LocalHost:1", "127.0.0.1:1", "[127.0.0.1:1]"),
            ("node.localhost:1", "127.0.0.1:1", "[127.0.0.1:1]"),
            ("ip6-localhost:1", "[::1]:1", "[[::1]:1]"),
            ("127.0.1.1:1", "127.0.1.1:1", "[127.0.1.1:1]"),
        ] {
            let network = create_network(vec![resolved.parse().unwrap(); 2], Duration::ZERO);
            let actual = network.resolve_listen_addresses(name).await.unwrap();
            assert_eq!(format!("{actual:?}"), expected, "{name}");
        }
    }

    #[tokio::test]
    async fn a_listener_accepts_connections_at_every_address_of_its_name() {
        let (reserved, _socket) = bind_socket();
        let addresses = [2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], reserved.port())));
        let network = create_network(addresses.into(), Duration::ZERO);
        let mut listener = network.listen("localhost:1").await.unwrap();
        for address in addresses {
            let _stream = TcpStream::connect(address).await.unwrap();
            listener.accept().await.unwrap();
        }
    }
}
