//! Chooses free loopback ports.

use std::io;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};

/// The source ports of outgoing connections begin at 32768 by default, and at 16000 on some hosts.
/// A node's port is below that, so that no connection occupies it while the node is stopped.
const PORTS: Range<u16> = 10_000..16_000;
const MAX_ATTEMPTS: usize = 1000;

/// Reserves each TCP port by binding the UDP port with the same number. Until it is dropped, no
/// allocator in any process returns that port again, even while nothing listens on it.
#[derive(Debug, Default)]
pub struct PortAllocator {
    reservations: Vec<UdpSocket>,
}

impl PortAllocator {
    /// Returns `127.0.0.1:PORT` for a random free port.
    pub fn allocate_address(&mut self) -> Result<String> {
        let reservation = (0..MAX_ATTEMPTS)
            .find_map(|_| reserve_port(rand::random_range(PORTS)).ok())
            .with_context(|| format!("found no free loopback port in the range {PORTS:?}"))?;
        let address = reservation.local_addr()?.to_string();
        self.reservations.push(reservation);
        Ok(address)
    }
}

fn reserve_port(port: u16) -> io::Result<UdpSocket> {
    let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
    Ok(reservation)
}
