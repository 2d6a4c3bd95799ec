//! A network that copies the frames that its process sends.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use piecelog_rpc::inspect_frame;
use piecelog_runtime::{Environment, Listener, Network, Stream};
use tokio_util::io::InspectWriter;

pub struct Tap {
    inner: Environment,
    frames: Arc<Mutex<Vec<Vec<u8>>>>,
}

impl Tap {
    pub fn new(inner: Environment) -> (Arc<Self>, Environment) {
        let tap = Arc::new(Self { inner: inner.clone(), frames: Arc::default() });
        (tap.clone(), inner.with_network(tap))
    }

    /// Returns the frames of all connections, with the handshake of only the first.
    pub fn list_frames(&self) -> Vec<Vec<u8>> {
        self.frames.lock().clone()
    }
}

#[async_trait]
impl Network for Tap {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let (frames, mut buffer, mut is_handshake) = (self.frames.clone(), Vec::new(), true);
        let stream = self.inner.network().connect(address).await?;
        Ok(Box::new(InspectWriter::new(stream, move |bytes| {
            buffer.extend_from_slice(bytes);
            let mut frames = frames.lock();
            while let Some((length, _)) = inspect_frame(&buffer) {
                let frame = buffer.drain(..length).collect();
                if !std::mem::take(&mut is_handshake) || frames.is_empty() {
                    frames.push(frame);
                }
            }
        })))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.inner.network().listen(address).await
    }
}
