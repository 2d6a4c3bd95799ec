//! Chooses free loopback ports.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};

/// Linux takes the source ports of outgoing connections from 32768 upward. A node's port is below
/// that, so that no connection occupies it while the node is stopped.
const PORTS: Range<u16> = 10_000..32_768;
const MAX_ATTEMPTS: usize = 1000;

/// Keeps its ports bound until it is dropped, so that they are distinct.
#[derive(Default)]
pub struct PortAllocator {
    listeners: Vec<TcpListener>,
}

impl PortAllocator {
    /// Returns `127.0.0.1:PORT` for a random free port.
    pub fn allocate_address(&mut self) -> Result<String> {
        let listener = (0..MAX_ATTEMPTS)
            .find_map(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, rand::random_range(PORTS))).ok())
            .with_context(|| format!("found no free loopback port in the range {PORTS:?}"))?;
        let address = listener.local_addr()?.to_string();
        self.listeners.push(listener);
        Ok(address)
    }
}
