//! Detects deadlocks of `fcntl` locks among the processes of this mount, across all files.

use fuser::{Errno, LockOwner};
use piecelog_client::FileKey;

use super::LockTable;
use crate::error::Result;
use crate::locks::requests::LockRequest;

/// Records a blocking request until it is dropped.
pub(crate) struct LockWait<'a> {
    table: &'a LockTable,
    request: LockRequest,
}

impl LockTable {
    /// Fails with `EDEADLK` if `request` on the file `key` would wait for its own owner.
    pub(crate) fn begin_wait(&self, key: FileKey, request: LockRequest) -> Result<LockWait<'_>> {
        let mut waits = self.waits.lock();
        let (mut owners, mut unvisited) = (self.list_blocking_owners(key, &request), waits.clone());
        while let Some(owner) = owners.pop() {
            if owner == request.owner {
                return Err(Errno::EDEADLK);
            }
            for (key, wait) in unvisited.extract_if(.., |(_, wait)| wait.owner == owner) {
                owners.extend(self.list_blocking_owners(key, &wait));
            }
        }
        waits.push((key, request));
        Ok(LockWait { table: self, request })
    }

    fn list_blocking_owners(&self, key: FileKey, request: &LockRequest) -> Vec<LockOwner> {
        (self.entries.lock().get(&key).into_iter().flatten())
            .filter(|entry| entry.request.kind == request.kind && !entry.is_sender_of(request))
            .filter(|entry| entry.holder.excludes(request.range, request.mode))
            .map(|entry| entry.request.owner)
            .collect()
    }
}

impl Drop for LockWait<'_> {
    fn drop(&mut self) {
        let mut waits = self.table.waits.lock();
        let index = waits.iter().position(|(_, request)| *request == self.request);
        waits.swap_remove(index.expect("the wait is recorded"));
    }
}
