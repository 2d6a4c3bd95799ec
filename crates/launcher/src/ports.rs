//! Chooses free loopback ports.

use std::io;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};

/// The source ports of outgoing connections begin at 32768 by default, and at 16000 on some hosts.
/// A node's port is below that, so that no connection occupies it while the node is stopped.
const PORTS: Range<u16> = 10_000..16_000;
/// Excludes 127.0.0.0/16, in which other programs listen.
const HOSTS: Range<Ipv4Addr> = Ipv4Addr::new(127, 1, 0, 1)..Ipv4Addr::new(127, 255, 0, 0);
const MAX_ATTEMPTS: usize = 1000;

/// Reserves each TCP port by binding the UDP port with the same number. Until it is dropped, no
/// allocator in any process returns that address again, even while nothing listens on it.
///
/// A stopped cluster has no process that could hold its reservations, so each allocator also has a
/// random one of 16 million loopback addresses.
#[derive(Debug)]
pub struct PortAllocator {
    host: Ipv4Addr,
    reservations: Vec<UdpSocket>,
}

impl Default for PortAllocator {
    fn default() -> Self {
        let host = rand::random_range(HOSTS.start.to_bits()..HOSTS.end.to_bits()).into();
        Self { host, reservations: Vec::new() }
    }
}

impl PortAllocator {
    /// Returns `HOST:PORT` for a random free port.
    pub fn allocate_address(&mut self) -> Result<String> {
        let reservation = (0..MAX_ATTEMPTS)
            .find_map(|_| reserve_port(self.host, rand::random_range(PORTS)).ok())
            .with_context(|| format!("found no free loopback port in the range {PORTS:?}"))?;
        let address = reservation.local_addr()?.to_string();
        self.reservations.push(reservation);
        Ok(address)
    }
}

fn reserve_port(host: Ipv4Addr, port: u16) -> io::Result<UdpSocket> {
    let reservation = UdpSocket::bind((host, port))?;
    TcpListener::bind((host, port))?;
    Ok(reservation)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Among 500 addresses, 6,000 ports alone give about 20 duplicates.
    #[test]
    fn the_address_of_a_dropped_allocator_is_not_allocated_again() {
        let addresses = (0..500).map(|_| PortAllocator::default().allocate_address().unwrap());
        assert_eq!(BTreeSet::from_iter(addresses).len(), 500);
    }
}
