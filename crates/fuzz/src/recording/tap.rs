//! A platform that copies the frames that its process sends.

use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use piecelog_rpc::inspect_frame;
use piecelog_runtime::{Environment, FileSystem, Listener, Network, Platform, Stream};
use tokio::task::AbortHandle;
use tokio_util::io::InspectWriter;

pub struct Tap {
    inner: Environment,
    frames: Arc<Mutex<Vec<Vec<u8>>>>,
}

impl Tap {
    pub fn new(inner: Environment) -> (Arc<Self>, Environment) {
        let tap = Arc::new(Self { inner, frames: Arc::default() });
        (tap.clone(), Environment::new(tap))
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

impl Platform for Tap {
    fn spawn(&self, future: BoxFuture<'static, ()>) -> AbortHandle {
        tokio::runtime::Handle::current().spawn(future).abort_handle()
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) -> AbortHandle {
        self.spawn(Box::pin(async { job() }))
    }

    fn get_system_time(&self) -> SystemTime {
        self.inner.get_system_time()
    }

    fn generate_random(&self) -> u64 {
        self.inner.generate_random()
    }

    fn network(&self) -> &dyn Network {
        self
    }

    fn file_system(&self) -> &dyn FileSystem {
        self.inner.file_system()
    }
}
