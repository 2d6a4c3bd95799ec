//! Finds the process at the other end of a loopback connection.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Instant;

use procfs::process::{FDTarget, Process};
use tokio::sync::Mutex;

/// The local and the remote address of a socket.
pub type SocketAddresses = (SocketAddr, SocketAddr);

/// Concurrent lookups share one scan of `/proc`.
pub struct SocketOwners(Mutex<Scan>);

struct Scan {
    start_time: Instant,
    pids: BTreeMap<SocketAddresses, i32>,
}

impl SocketOwners {
    pub fn new() -> Self {
        Self(Mutex::new(Scan { start_time: Instant::now(), pids: BTreeMap::new() }))
    }

    /// Blocks the thread, and lets the lookups of all existing sockets complete at once.
    pub fn refresh_scan(&self, pids: &[i32]) {
        let scan = Scan { start_time: Instant::now(), pids: scan_sockets(pids) };
        *self.0.blocking_lock() = scan;
    }

    /// Returns which of `pids` owns a socket that has existed since `accept_time`.
    pub async fn find_owner(
        &self,
        socket: SocketAddresses,
        accept_time: Instant,
        pids: Vec<i32>,
    ) -> Option<i32> {
        let mut scan = self.0.lock().await;
        if scan.start_time < accept_time {
            let start_time = Instant::now();
            let pids = tokio::task::spawn_blocking(move || scan_sockets(&pids)).await.ok()?;
            *scan = Scan { start_time, pids };
        }
        scan.pids.get(&socket).copied()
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
