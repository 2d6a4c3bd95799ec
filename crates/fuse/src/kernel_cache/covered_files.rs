//! Keeps the node of a file on which another file is mounted.
//!
//! If a lookup returns a new node, the kernel detaches the mounts on the old one in every namespace. It
//! announces no mount, so a node is a *candidate* if the system call of its lookup can lead to one. The
//! next lookup of its name then searches the mount tables.

use fuser::asynchronous::EntryResponse;
use tokio::task::spawn_blocking;

use crate::caller::mount_tables::{find_mount_namespace, is_mount_point};
use crate::caller::system_call::{MountStep, find_mount_step, is_mounting};
use crate::error::Result;
use crate::kernel_cache::KernelState;
use crate::kernel_cache::attributes::VersionStatus;
use crate::kernel_cache::nodes::Node;

#[derive(Clone, Copy, Default)]
pub(crate) struct Candidate {
    /// The thread of the lookup.
    thread_id: u32,
    /// The mount namespace of an `O_PATH` open, in which any mount on its descriptor lies. `None` once
    /// there may be a mount, which other namespaces can copy.
    namespace: Option<u64>,
}

impl Candidate {
    /// Returns `None` unless the current system call of `thread_id` can lead to a mount.
    pub(crate) async fn inspect_lookup(thread_id: u32) -> Option<Self> {
        let namespace = match find_mount_step(thread_id).await? {
            MountStep::Mount => None,
            MountStep::PathOpen => find_mount_namespace(thread_id),
        };
        Some(Self { thread_id, namespace })
    }
}

impl KernelState {
    /// Returns the response to the lookup of the file `node` by `thread_id`, if its name is a mount point.
    pub(crate) async fn find_covered_entry(
        &self,
        thread_id: u32,
        node: &Node,
    ) -> Result<Option<EntryResponse>> {
        let candidates = self.nodes.lock().list_candidates(node);
        // The kernel has detached the mounts of all but the newest.
        let Some(&(number, candidate)) = candidates.last() else { return Ok(None) };
        let Candidate { thread_id: mounting_thread_id, namespace } = candidate;
        let thread_ids = [thread_id, mounting_thread_id, std::process::id()];
        let (device, path) = (*self.device.wait().await, self.nodes.lock().build_path(&node.key));
        let search_tables =
            move || path.is_some_and(|path| is_mount_point(device, &path, &thread_ids, namespace));
        let is_covered = mounting_thread_id != thread_id && is_mounting(mounting_thread_id).await
            || spawn_blocking(search_tables).await.map_err(std::io::Error::from)?;
        let status = {
            let mut nodes = self.nodes.lock();
            for &(other, _) in
                candidates.iter().filter(|&&(other, _)| !is_covered || other != number)
            {
                nodes.remove_candidate(node.entry.id, other);
            }
            let Some(known) = nodes.get_node(number).ok().filter(|_| is_covered) else {
                return Ok(None);
            };
            known.record_inode(node.entry);
            // In a namespace without that mount, the node may be open and use its size.
            let status = VersionStatus {
                size: known.cached_size,
                ..known.reported_status.unwrap_or_default()
            };
            if namespace.is_some() {
                nodes.add_candidate(number, Candidate { namespace: None, ..candidate })?;
            }
            status
        };
        Ok(self.build_update_entry((number, status)).ok())
    }
}
