//! A connected TCP socket.

use std::any::Any;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::net::{SendFlags, send, sendmsg, sockopt};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::event_loop::get_current_index;
use crate::{FileRange, Stream};

/// Writes with `MSG_NOSIGNAL`. The vectored write of a `TcpStream` raises SIGPIPE once the peer has
/// closed the connection, which ends a C or Fortran program.
struct Socket {
    /// `None` after a failure of [`Self::follow_task`].
    stream: Option<TcpStream>,
    /// The event loop that polls the descriptor, or `None` for the pool.
    loop_index: Option<usize>,
}

impl Socket {
    fn get_stream(&self) -> io::Result<&TcpStream> {
        self.stream.as_ref().ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    /// Registers the descriptor with the event loop of the calling task, if that task has moved.
    fn follow_task(&mut self, context: &Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        let loop_index = get_current_index();
        if std::mem::replace(&mut self.loop_index, loop_index) != loop_index
            && let Some(stream) = self.stream.take()
        {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            // A pending write of the task has lost its registration.
            context.waker().wake_by_ref();
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.follow_task(context)?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        let stream = self.get_stream()?;
        poll_send(stream, context, || send(stream, buffer, SendFlags::NOSIGNAL))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let slices = &slices[..slices.len().min(libc::UIO_MAXIOV as usize)];
        let stream = self.get_stream()?;
        poll_send(stream, context, || {
            sendmsg(stream, slices, &mut Default::default(), SendFlags::NOSIGNAL)
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.follow_task(context)?.poll_shutdown(context)
    }
}

pub(super) fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    // A connection within one machine has no congestion, and the pacing timers of BBR would take
    // 40% of the CPU time of a scan. Reno has none, and every process may select it by default.
    if stream
        .peer_addr()
        .is_ok_and(|peer| stream.local_addr().is_ok_and(|local| local.ip() == peer.ip()))
    {
        sockopt::set_tcp_congestion(&stream, "reno").ok();
    }
    Ok(Box::new(Socket { stream: Some(stream), loop_index: get_current_index() }))
}

/// Sends a prefix of `range` without copying it (sendfile), and returns its length. Fails with
/// `Unsupported` unless the file is local and `stream` is a TCP socket.
///
/// sendfile has no `MSG_NOSIGNAL`, so only a node, whose process ignores SIGPIPE, may call this.
pub fn poll_send_file(
    stream: &dyn Stream,
    range: &FileRange,
    context: &mut Context<'_>,
) -> Poll<io::Result<usize>> {
    let (Some(socket), Some(file)) = (find_socket(stream), range.file.get_descriptor()) else {
        return Poll::Ready(Err(io::ErrorKind::Unsupported.into()));
    };
    let mut offset = range.offset;
    poll_send(socket, context, || {
        rustix::fs::sendfile(socket, file, Some(&mut offset), range.length)
    })
}

fn poll_send(
    socket: &TcpStream,
    context: &mut Context<'_>,
    mut send: impl FnMut() -> rustix::io::Result<usize>,
) -> Poll<io::Result<usize>> {
    loop {
        ready!(socket.poll_write_ready(context))?;
        match socket.try_io(Interest::WRITABLE, || Ok(send()?)) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}

/// Returns `None` unless `stream` is a TCP socket.
pub fn find_peer_address(stream: &dyn Stream) -> Option<std::net::IpAddr> {
    Some(find_socket(stream)?.peer_addr().ok()?.ip().to_canonical())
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
    stream.downcast_ref::<Socket>()?.stream.as_ref()
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::Network;
    use crate::system::network::TcpNetwork;

    async fn connect_pair() -> [Box<dyn Stream>; 2] {
        let network = TcpNetwork::default();
        let mut listener = network.listen("127.0.0.1:0").await.unwrap();
        let client = network.connect(&listener.get_address().unwrap()).await.unwrap();
        [client, listener.accept().await.unwrap()]
    }

    #[tokio::test]
    async fn both_ends_of_a_loopback_connection_use_reno() {
        for stream in connect_pair().await {
            assert_eq!(sockopt::tcp_congestion(find_socket(&*stream).unwrap()).unwrap(), "reno");
        }
    }

    #[tokio::test]
    async fn a_write_of_more_slices_than_the_kernel_accepts_sends_a_prefix() {
        let [mut client, _server] = connect_pair().await;
        assert_eq!(client.write_vectored(&[IoSlice::new(b"x"); 2000]).await.unwrap(), 1024);
    }
}
