//! Keeps a process from reading an earlier version under its shared `fcntl` lock.
//!
//! Such a lock belongs to the process, so it concerns each pinned version of the file that the process
//! has open. It advances those that nobody has read. One that has been read keeps its version, and fails
//! the lock or later reads with `ESTALE`.
//!
//! The exception is a lock on the bytes that the SQLite file format reserves for its shared lock. SQLite
//! keeps a descriptor for each connection, and no read spans the start of that lock, so all of them advance.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use fuser::FileHandle;
use fuser::asynchronous::RequestContext;
use futures::future::try_join_all;
use piecelog_client::{ByteRange, RequiredLocks};
use piecelog_proto::log::locks::{LockKind, LockMode};

use crate::caller::process_files::has_open_node;
use crate::caller::thread_status::find_process_id;
use crate::error::{Result, convert_error};
use crate::files::handles::{Access, OpenFile};
use crate::files::pinned_version::Usage;
use crate::locks::Locks;
use crate::locks::pin_advance::{fetch_latest_version, refuse_outdated_descriptor};
use crate::locks::requests::LockRequest;

/// SQLite locks the first byte of its lock-byte page, and then the shared range at its end.
const SQLITE_RANGES: [ByteRange; 2] = [
    ByteRange { start: 1 << 30, end: (1 << 30) + 1 },
    ByteRange { start: (1 << 30) + 2, end: (1 << 30) + 512 },
];

impl Locks {
    /// Like [`Self::set_lock`], for an `fcntl` lock.
    pub(crate) async fn set_range_lock(
        &self,
        context: &RequestContext,
        request: LockRequest,
        is_blocking: bool,
    ) -> Result<()> {
        let open_file = self.files.opens.get_item(request.handle)?;
        if request.mode == LockMode::Unlocked || open_file.has_selected_version {
            return self.set_lock(context, request, is_blocking).await;
        }
        let key = open_file.file.key();
        let new_ranges = (self.table.find_holder(key, &request))
            .map_or(vec![request.range], |holder| holder.list_unlocked_ranges(request.range));
        self.set_lock(context, request, is_blocking).await?;
        let result = async {
            let has_pins = request.mode == LockMode::Shared
                && self.advance_process_pins(&open_file, &request).await?;
            // A downgrade must work despite a revoked lock, because SQLite unlocks in steps.
            let holders = self.table.list_owner_holders(request.owner);
            if new_ranges.is_empty() || !has_pins && holders.len() == 1 {
                return Ok(());
            }
            // The owner could otherwise combine the states before and after another's transaction.
            RequiredLocks::from_iter(holders).confirm_locks().await.map_err(convert_error)
        }
        .await;
        if result.is_err() {
            for range in new_ranges {
                self.unlock_range(key, &LockRequest { range, ..request }).await;
            }
        }
        result
    }

    /// Advances the pins that the shared lock `request` on `locked_file` concerns. Returns whether there are any.
    async fn advance_process_pins(
        &self,
        locked_file: &Arc<OpenFile>,
        request: &LockRequest,
    ) -> Result<bool> {
        let opens = self.files.opens.list_items(|other| {
            other.file.key() == locked_file.file.key()
                && other.is_snapshot()
                && !other.has_selected_version
                && [Some(request.process_id), locked_file.process_id].contains(&other.process_id)
        });
        if opens.is_empty() {
            return Ok(false);
        }
        let version = fetch_latest_version(locked_file).await?;
        let is_sqlite = SQLITE_RANGES.contains(&request.range);
        let advance_open = async |open_file: &Arc<OpenFile>| {
            let (Access::Snapshot(pinned), Some(&number)) =
                (&open_file.access, open_file.number.get())
            else {
                return Ok(());
            };
            let is_locked = Arc::ptr_eq(open_file, locked_file);
            if pinned.get_status().version >= version
                || !is_locked && !self.has_descriptor(request.process_id, open_file).await
            {
                return Ok(());
            }
            let max_usage = if is_sqlite { Usage::Read } else { Usage::Unread };
            if self.advance_pin(open_file, version, max_usage).await? {
                return Ok(());
            } else if is_locked || is_sqlite {
                return Err(refuse_outdated_descriptor());
            }
            pinned.state.lock().is_superseded_by_lock = true;
            self.files.save_pinned_versions(open_file.file.key());
            // The next read then sends a `getattr`, even if its pages are cached.
            Ok(self.kernel.notifier.wait().inval_inode(number, -1, 0)?)
        };
        try_join_all(Vec::from_iter(opens.iter().map(advance_open))).await.map(|_| true)
    }

    /// Returns false if `process_id` is known to have neither a descriptor nor a mapping of `open_file`.
    async fn has_descriptor(&self, process_id: u32, open_file: &OpenFile) -> bool {
        if open_file.process_id == Some(process_id) && !open_file.has_closed_descriptor.load(SeqCst)
        {
            return true;
        }
        let (device, numbers) =
            (*self.kernel.device.wait().await, Vec::from_iter(open_file.number.get().copied()));
        has_open_node(device, Some(process_id), &["fd", "map_files"], numbers).await.unwrap_or(true)
    }

    /// Fails if `thread_id` would read `open_file` under a lock that has found its version superseded.
    /// Returns whether the result may be cached.
    pub(crate) fn check_pinned_read(&self, open_file: &OpenFile, thread_id: u32) -> Result<bool> {
        match &open_file.access {
            Access::Snapshot(pinned) if pinned.state.lock().is_superseded_by_lock => {
                let process_id = find_process_id(thread_id);
                let holders = self.table.list_holders(open_file.file.key(), |request| {
                    request.kind == LockKind::Fcntl && Some(request.process_id) == process_id
                });
                if holders.is_empty() { Ok(false) } else { Err(refuse_outdated_descriptor()) }
            }
            _ => Ok(open_file.is_snapshot()),
        }
    }

    /// Must end each open, because a concurrent lock may have missed it after it had pinned a version.
    pub(crate) async fn advance_if_locked(&self, handle: FileHandle) -> Result<()> {
        let open_file = self.files.opens.get_item(handle)?;
        if open_file.is_snapshot() && self.table.has_holders(open_file.file.key()) {
            let version = fetch_latest_version(&open_file).await?;
            self.advance_pin(&open_file, version, Usage::Unread).await?;
            // The process reads this version under its existing lock, which may have been revoked.
            let holders = self.table.list_holders(open_file.file.key(), |request| {
                request.kind == LockKind::Fcntl
                    && Some(request.process_id) == open_file.process_id
                    && !open_file.has_selected_version
            });
            RequiredLocks::from_iter(holders).confirm_locks().await.map_err(convert_error)?;
        }
        Ok(())
    }
}
