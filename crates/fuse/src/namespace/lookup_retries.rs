//! Lets a system call succeed although a rename replaced its file just after the lookup.
//!
//! `ESTALE` makes the kernel repeat the lookup, but only once. That lookup therefore holds its file,
//! which defers the deletion.

use std::time::{Duration, Instant};

use fuser::Errno;
use parking_lot::Mutex;
use piecelog_client::{EntryKey, EntryKind};
use rustc_hash::FxHashMap;

use crate::error::Result;
use crate::kernel_cache::nodes::Node;
use crate::namespace::Namespace;

/// The time that the kernel gets for its next request of the same system call.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

/// The entries for which a lookup was requested, and the time of the last such request.
#[derive(Default)]
pub(crate) struct RetriedPaths(Mutex<FxHashMap<EntryKey, Instant>>);

impl Namespace {
    /// Converts the error of a request for `node`, so that the kernel retries if its file is gone.
    pub(crate) fn request_new_lookup(&self, node: &Node, number: Errno) -> Errno {
        if !matches!(number, Errno::ENOENT | Errno::ESTALE) {
            return number;
        }
        let mut paths = self.retried_paths.0.lock();
        paths.retain(|_, time| time.elapsed() < RETRY_TIMEOUT);
        paths.insert(node.key.clone(), Instant::now());
        Errno::ESTALE
    }

    pub(crate) fn is_retried(&self, key: &EntryKey) -> bool {
        self.retried_paths.0.lock().get(key).is_some_and(|time| time.elapsed() < RETRY_TIMEOUT)
    }

    /// Returns whether it has held the file, which may have been deleted before that.
    pub(crate) async fn hold_if_retried(&self, node: &Node) -> Result<bool> {
        if let EntryKind::File(key) = node.entry.kind
            && self.is_retried(&node.key)
        {
            let hold = self.files.held_files.hold_file(key).await?;
            tokio::spawn(async move {
                tokio::time::sleep(RETRY_TIMEOUT).await;
                drop(hold);
            });
            return Ok(true);
        }
        Ok(false)
    }
}
