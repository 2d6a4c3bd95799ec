//! The stream of a connection, whose reader and writer run concurrently within one task.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use piecelog_runtime::{DataSource, FileRange, Stream, poll_send_file};
use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::frame::OutboundFrame;

/// A file range is copied in parts of this size, which stay in the CPU cache while they are
/// encrypted and sent.
const COPY_BUFFER_BYTES: usize = 256 << 10;

pub(crate) struct SharedStream(Mutex<Box<dyn Stream>>);

impl SharedStream {
    pub(crate) fn new(stream: Box<dyn Stream>) -> Self {
        Self(Mutex::new(stream))
    }

    /// Writes consecutive buffers with one system call.
    pub(crate) async fn write_frames(&self, frames: &[OutboundFrame]) -> io::Result<()> {
        let mut slices = SmallVec::<[IoSlice<'_>; 8]>::new();
        for frame in frames {
            slices.push(IoSlice::new(&frame.header_and_body));
            for source in frame.payload.list_sources() {
                match source {
                    DataSource::Memory(buffer) => slices.push(IoSlice::new(buffer)),
                    DataSource::File(range) => {
                        self.write_slices(&mut slices).await?;
                        slices.clear();
                        Box::pin(self.write_file_range(range.clone())).await?;
                    }
                }
            }
        }
        self.write_slices(&mut slices).await?;
        poll_fn(|context| Pin::new(&mut *self.0.lock()).poll_flush(context)).await
    }

    async fn write_slices(&self, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        IoSlice::advance_slices(&mut slices, 0);
        while !slices.is_empty() {
            let write = |context: &mut Context<'_>| {
                Pin::new(&mut *self.0.lock()).poll_write_vectored(context, slices)
            };
            match poll_fn(write).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                byte_count => IoSlice::advance_slices(&mut slices, byte_count),
            }
        }
        Ok(())
    }

    /// Yields after each part, so that a scan does not delay the requests of other connections.
    async fn write_file_range(&self, mut range: FileRange) -> io::Result<()> {
        while range.length > 0 {
            let send = poll_fn(|context| poll_send_file(&**self.0.lock(), &range, context));
            let byte_count = match send.await {
                Ok(0) | Err(_) => self.copy_range_prefix(&range).await?,
                Ok(byte_count) => byte_count,
            };
            range.offset += byte_count as u64;
            range.length -= byte_count;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// The frame's length has been sent, so unreadable bytes are replaced by zeros, which fail the
    /// receiver's verification.
    async fn copy_range_prefix(&self, range: &FileRange) -> io::Result<usize> {
        let length = range.length.min(COPY_BUFFER_BYTES);
        let data = range.file.read_at(range.offset, length).await.unwrap_or_default();
        let padding = vec![0; length - data.len()];
        self.write_slices(&mut [IoSlice::new(&data), IoSlice::new(&padding)]).await?;
        Ok(length)
    }
}

impl AsyncRead for &SharedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}
