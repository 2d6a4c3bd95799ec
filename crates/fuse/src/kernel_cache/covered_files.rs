//! Keeps the node of a file on which another file is mounted.
//!
//! If a lookup returns a new node, the kernel detaches the mounts on the old one in every namespace. It
//! announces no mount, so a node is a *candidate* if the system call of its lookup can lead to one. The
//! next lookup of its name then searches the mount tables.

use fuser::asynchronous::EntryResponse;
use tokio::task::spawn_blocking;

use crate::caller::mount_tables::is_mount_point;
use crate::caller::system_call::is_mounting;
use crate::error::Result;
use crate::kernel_cache::KernelState;
use crate::kernel_cache::attributes::VersionStatus;
use crate::kernel_cache::nodes::Node;

impl KernelState {
    /// Returns the response to the lookup of the file `node` by `thread_id`, if its name is a mount point.
    pub(crate) async fn find_covered_entry(
        &self,
        thread_id: u32,
        node: &Node,
    ) -> Result<Option<EntryResponse>> {
        let candidates = self.nodes.lock().list_candidates(node);
        // The kernel has detached the mounts of all but the newest.
        let Some(&(number, mounting_thread_id)) = candidates.last() else { return Ok(None) };
        let (device, path) = (*self.device.wait().await, self.nodes.lock().build_path(&node.key));
        let search_tables =
            move || path.is_some_and(|path| is_mount_point(device, &path, thread_id));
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
            VersionStatus { size: known.cached_size, ..known.reported_status.unwrap_or_default() }
        };
        Ok(self.build_update_entry((number, status)).ok())
    }
}
