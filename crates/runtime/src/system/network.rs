//! TCP sockets.

use std::any::Any;
use std::io;
use std::task::{Context, Poll, ready};

use async_trait::async_trait;
use tokio::io::{BufReader, Interest};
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
    Ok(Box::new(stream))
}

/// Sends a prefix of `range` without copying it (sendfile), and returns its length. Fails with
/// `Unsupported` unless the file is local and `stream` is an unencrypted TCP socket.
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

/// Returns the socket to which `stream` passes its writes unchanged.
fn find_socket(stream: &dyn Any) -> Option<&TcpStream> {
    match stream.downcast_ref::<BufReader<Box<dyn Stream>>>() {
        Some(reader) => find_socket(&**reader.get_ref()),
        None => stream.downcast_ref(),
    }
}
