//! Ties a rename or removal of a directory to the one that its call has resolved.
//!
//! The kernel names no inode in these requests, but applies their results to the one that it looked up.

use fuser::Errno;
use parking_lot::Mutex;
use piecelog_proto::namespace::ExpectedEntry;
use rustc_hash::FxHashMap;

use crate::caller::system_call::is_renaming;
use crate::error::Result;
use crate::kernel_cache::nodes::{Node, apply_rename};

/// Threads exit without notice, so the table is cleared at this size.
const MAX_THREAD_COUNT: usize = 65_536;

/// The ID and the path of the last directory that each thread has looked up.
#[derive(Default)]
pub(crate) struct DirectoryLookups(Mutex<FxHashMap<u32, (u64, String)>>);

impl DirectoryLookups {
    /// Fails if a rename finds its source at its target, because another machine has just moved it.
    /// The kernel would report success without a request, whereas `ESTALE` makes it repeat the call.
    pub(crate) async fn record_lookup(&self, thread_id: u32, node: &Node) -> Result<()> {
        // All threads outside the PID namespace have the ID 0.
        let Some(id) = node.directory_id.filter(|_| thread_id != 0) else { return Ok(()) };
        let previous = {
            let mut lookups = self.0.lock();
            if lookups.len() == MAX_THREAD_COUNT {
                lookups.clear();
            }
            lookups.insert(thread_id, (id, node.path.clone()))
        };
        let is_moved = previous.is_some_and(|(other_id, path)| other_id == id && path != node.path);
        if is_moved && is_renaming(thread_id).await { Err(Errno::ESTALE) } else { Ok(()) }
    }

    /// Must follow each rename on this mount. A needless `ESTALE` detaches the mounts below `target`.
    pub(crate) fn record_rename(&self, source: &str, target: &str) {
        self.0.lock().values_mut().for_each(|(_, path)| apply_rename(path, source, target));
    }

    /// Returns what the kernel takes `path` for in the current call of `thread_id`.
    pub(crate) fn find_expected_entry(&self, thread_id: u32, path: &str) -> ExpectedEntry {
        match self.0.lock().get(&thread_id) {
            Some((id, other_path)) if other_path == path => ExpectedEntry::Directory(*id),
            _ => ExpectedEntry::AnyDirectory,
        }
    }
}
