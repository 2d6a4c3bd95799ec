//! TCP sockets.

use std::any::Any;
use std::io;
use std::os::fd::AsRawFd;
use std::task::{Context, Poll, ready};

use async_trait::async_trait;
use rustix::net::sockopt;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::{FileRange, Listener, Network, Stream};

/// Thousands of workers connect at the same moment when a job starts.
const LISTEN_BACKLOG: u32 = 16_384;

pub(super) struct TcpNetwork;

#[async_trait]
impl Network for TcpNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        configure_stream(TcpStream::connect(address).await?)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let resolved = tokio::net::lookup_host(address).await?.next();
        let address = resolved.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Box::new(socket.listen(LISTEN_BACKLOG)?))
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Stream>> {
        configure_stream(TcpListener::accept(self).await?.0)
    }

    fn get_address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }
}

fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    // A connection within one machine has no congestion, and the pacing timers of BBR would take
    // 40% of the CPU time of a scan. Reno has none, and every process may select it by default.
    if stream
        .peer_addr()
        .is_ok_and(|peer| stream.local_addr().is_ok_and(|local| local.ip() == peer.ip()))
    {
        sockopt::set_tcp_congestion(&stream, "reno").ok();
    }
    Ok(Box::new(stream))
}

/// Sends a prefix of `range` without copying it (sendfile), and returns its length. Fails with
/// `Unsupported` unless the file is local and `stream` is a TCP socket.
pub fn poll_send_file(
    stream: &dyn Stream,
    range: &FileRange,
    context: &mut Context<'_>,
) -> Poll<io::Result<usize>> {
    let (Some(socket), Some(file)) = (find_socket(stream), range.file.get_descriptor()) else {
        return Poll::Ready(Err(io::ErrorKind::Unsupported.into()));
    };
    let mut offset = range.offset;
    loop {
        ready!(socket.poll_write_ready(context))?;
        let send = || Ok(rustix::fs::sendfile(socket, file, Some(&mut offset), range.length)?);
        match socket.try_io(Interest::WRITABLE, send) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}

/// Makes a TCP socket wake its reader only once `byte_count` bytes have arrived (`SO_RCVLOWAT`).
pub fn set_read_threshold(stream: &dyn Stream, byte_count: usize) -> io::Result<()> {
    let socket = find_socket(stream).ok_or(io::ErrorKind::Unsupported)?;
    let value = libc::c_int::try_from(byte_count).map_err(io::Error::other)?;
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: `pointer` and `length` describe `value`, and the descriptor is open.
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, pointer, length)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn find_socket(stream: &dyn Any) -> Option<&TcpStream> {
    stream.downcast_ref()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn both_ends_of_a_loopback_connection_use_reno() {
        let mut listener = TcpNetwork.listen("127.0.0.1:0").await.unwrap();
        let client = TcpNetwork.connect(&listener.get_address().unwrap()).await.unwrap();
        for stream in [client, listener.accept().await.unwrap()] {
            assert_eq!(sockopt::tcp_congestion(find_socket(&*stream).unwrap()).unwrap(), "reno");
        }
    }
}
