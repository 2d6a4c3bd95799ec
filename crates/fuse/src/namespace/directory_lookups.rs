//! Ties a rename or removal of a directory to the one that its call has resolved.
//!
//! The kernel names no inode in these requests, but applies their results to the one that it looked up.

use fuser::Errno;
use parking_lot::Mutex;
use piecelog_client::{EntryKey, InodeId};
use piecelog_proto::namespace::ExpectedEntry;
use rustc_hash::FxHashMap;

use crate::caller::system_call::is_renaming;
use crate::error::Result;
use crate::kernel_cache::nodes::Node;

/// Threads exit without notice, so the table is cleared at this size.
const MAX_THREAD_COUNT: usize = 65_536;

/// The ID and the entry of the last directory that each thread has looked up.
#[derive(Default)]
pub(crate) struct DirectoryLookups(Mutex<FxHashMap<u32, (InodeId, EntryKey)>>);

impl DirectoryLookups {
    /// Fails if a rename finds its source at its target, because another machine has just moved it.
    /// The kernel would report success without a request, whereas `ESTALE` makes it repeat the call.
    pub(crate) async fn record_lookup(&self, thread_id: u32, node: &Node) -> Result<()> {
        // All threads outside the PID namespace have the ID 0.
        if thread_id == 0 || !node.entry.is_directory() {
            return Ok(());
        }
        let id = node.entry.id;
        let previous = {
            let mut lookups = self.0.lock();
            if lookups.len() == MAX_THREAD_COUNT {
                lookups.clear();
            }
            lookups.insert(thread_id, (id, node.key.clone()))
        };
        let is_moved = previous.is_some_and(|(other_id, key)| other_id == id && key != node.key);
        if is_moved && is_renaming(thread_id).await { Err(Errno::ESTALE) } else { Ok(()) }
    }

    /// Must follow each rename on this mount. A needless `ESTALE` detaches the mounts below `target`.
    pub(crate) fn record_rename(&self, id: InodeId, target: &EntryKey) {
        for (_, key) in self.0.lock().values_mut().filter(|(other_id, _)| *other_id == id) {
            *key = target.clone();
        }
    }

    /// Returns what the kernel takes `key` for in the current call of `thread_id`.
    pub(crate) fn find_expected_entry(&self, thread_id: u32, key: &EntryKey) -> ExpectedEntry {
        match self.0.lock().get(&thread_id) {
            Some((id, other_key)) if other_key == key => ExpectedEntry::Inode(*id),
            _ => ExpectedEntry::AnyDirectory,
        }
    }
}
