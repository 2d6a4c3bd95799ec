//! Detects deadlocks of `fcntl` locks among the processes of this mount, across all files.

use fuser::{Errno, LockOwner, LockType};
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
        let is_conflict = |(_, &held_type)| {
            use LockType::{Read, Write};
            matches!((held_type, request.lock_type), (_, Write) | (Write, Read))
        };
        let (holders, range) = (self.holders.lock(), request.range.start..request.range.end);
        (holders.get(&key).into_iter().flatten())
            .filter(|holder| {
                holder.last_request.kind == request.kind && !holder.is_sender_of(request)
            })
            .filter(|holder| holder.ranges.overlapping(&range).any(is_conflict))
            .map(|holder| holder.last_request.owner)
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
