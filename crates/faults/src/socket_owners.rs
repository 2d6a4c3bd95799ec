//! Finds the process at the other end of a loopback connection.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Instant;

use parking_lot::RwLock;
use procfs::process::{FDTarget, Process};
use tokio::sync::Mutex;

/// The local and the remote address of a socket.
pub type SocketAddresses = (SocketAddr, SocketAddr);

pub struct SocketOwners {
    scan: RwLock<Scan>,
    /// Lets the lookups of new sockets share one scan of `/proc`. Other lookups do not wait for it.
    rescan_lock: Mutex<()>,
}

struct Scan {
    start_time: Instant,
    pids: BTreeMap<SocketAddresses, i32>,
}

impl SocketOwners {
    pub fn new() -> Self {
        let scan = Scan { start_time: Instant::now(), pids: BTreeMap::new() };
        Self { scan: RwLock::new(scan), rescan_lock: Mutex::new(()) }
    }

    /// Blocks the thread, and lets the lookups of all existing sockets complete at once.
    pub fn refresh_scan(&self, pids: &[i32]) {
        let _guard = self.rescan_lock.blocking_lock();
        let scan = Scan { start_time: Instant::now(), pids: scan_sockets(pids) };
        *self.scan.write() = scan;
    }

    /// Returns which of `pids` owns a socket that has existed since `accept_time`.
    pub async fn find_owner(
        &self,
        socket: SocketAddresses,
        accept_time: Instant,
        pids: Vec<i32>,
    ) -> Option<i32> {
        let is_outdated = || self.scan.read().start_time < accept_time;
        if is_outdated() {
            let _guard = self.rescan_lock.lock().await;
            if is_outdated() {
                let start_time = Instant::now();
                let pids = tokio::task::spawn_blocking(move || scan_sockets(&pids)).await.ok()?;
                *self.scan.write() = Scan { start_time, pids };
            }
        }
        self.scan.read().pids.get(&socket).copied()
    }
}

/// A recorder's Python process, mount and gateways count as the recorder.
fn list_with_children(pid: i32) -> impl Iterator<Item = i32> {
    let children = Process::new(pid).and_then(|process| process.task_main_thread()?.children());
    children.into_iter().flatten().map(u32::cast_signed).chain([pid])
}

fn scan_sockets(pids: &[i32]) -> BTreeMap<SocketAddresses, i32> {
    let mut pids_by_inode = BTreeMap::new();
    for &pid in pids {
        // A process that has exited has no descriptors.
        let descriptors =
            list_with_children(pid).filter_map(|pid| Process::new(pid).ok()?.fd().ok());
        for descriptor in descriptors.flatten().flatten() {
            if let FDTarget::Socket(inode) = descriptor.target {
                pids_by_inode.insert(inode, pid);
            }
        }
    }
    // One pass over the table can skip an entry while other sockets close.
    let sockets = (0..2).flat_map(|_| procfs::net::tcp().expect("/proc/net/tcp is readable"));
    sockets
        .filter_map(|socket| {
            Some((
                (socket.local_address, socket.remote_address),
                *pids_by_inode.get(&socket.inode)?,
            ))
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_lookup_of_a_scanned_socket_does_not_wait_for_another_scan() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let socket = (stream.local_addr().unwrap(), stream.peer_addr().unwrap());
        let (owners, accept_time) = (SocketOwners::new(), Instant::now());
        let pid = std::process::id().cast_signed();
        owners.refresh_scan(&[pid]);
        let _guard = owners.rescan_lock.blocking_lock();
        let lookup = owners.find_owner(socket, accept_time, vec![pid]);
        assert_eq!(lookup.now_or_never(), Some(Some(pid)));
    }
}
