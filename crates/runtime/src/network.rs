//! Reliable byte streams between processes.

use std::any::Any;
use std::io;
use std::time::Duration;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};

/// The limit for a TCP handshake. It is short so that a healed partition is noticed soon.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin + Any {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for T {}

/// Addresses have the form `host:port`.
#[async_trait]
pub trait Network: Send + Sync {
    /// Gives each address of the host [`CONNECT_TIMEOUT`], which excludes name resolution.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>>;
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;
}

#[async_trait]
pub trait Listener: Send + Sync {
    async fn accept(&mut self) -> io::Result<Box<dyn Stream>>;
    /// Returns the bound address, which has the assigned port if port 0 was requested.
    fn get_address(&self) -> io::Result<String>;
}
