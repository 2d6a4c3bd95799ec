//! Makes the reads under a shared `fcntl` lock reflect every write that was completed before it.
//!
//! Such a lock belongs to the process, and SQLite reads through all of its descriptors under one lock.
//! The lock therefore advances each pinned version of the file that the process has opened or inherited,
//! unless another process reads it.

use std::sync::atomic::Ordering::SeqCst;

use fuser::asynchronous::RequestContext;
use fuser::{Errno, INodeNo, LockType};
use futures::future::join_all;
use piecelog_client::FileKey;

use crate::caller::thread_status::find_process_id;
use crate::error::{Result, convert_error};
use crate::files::handles::{Access, OpenFile};
use crate::files::pinned_version::Usage;
use crate::locks::Locks;
use crate::locks::requests::LockRequest;

impl Locks {
    /// Like [`Self::set_lock`], for an `fcntl` lock on the node `number`.
    pub(crate) async fn set_range_lock(
        &self,
        context: &RequestContext,
        number: INodeNo,
        request: LockRequest,
        is_blocking: bool,
    ) -> Result<()> {
        let open_file = self.files.opens.get_item(request.handle)?;
        if request.lock_type == LockType::Unlock || open_file.has_selected_version {
            return self.set_lock(context, request, is_blocking).await;
        }
        let new_ranges = self.table.list_unlocked_ranges(open_file.file.key(), &request);
        // Nodes of an earlier release refuse the role `reader`, and `EACCES` would mean a conflict.
        let is_shared = request.lock_type == LockType::Read;
        let convert_refusal =
            |error| if is_shared && error == Errno::EACCES { Errno::ENOLCK } else { error };
        self.set_lock(context, request, is_blocking).await.map_err(convert_refusal)?;
        let mut result = async {
            let has_pins = is_shared
                && self.advance_process_pins(number, &open_file, request.process_id).await?;
            // A downgrade must work despite an expired lock, because SQLite unlocks in steps.
            if new_ranges.is_empty() {
                return Ok(());
            }
            self.confirm_owner_locks(request.owner, has_pins).await
        }
        .await;
        if result.is_err() {
            for range in new_ranges {
                let unlock = LockRequest { range, lock_type: LockType::Unlock, ..request };
                result = self.set_lock(context, unlock, false).await.and(result);
            }
        }
        result
    }

    /// Advances `open_file`, of the node `number`, and the other opens of its file by `process_id`.
    /// Returns whether any of them has a pinned version.
    async fn advance_process_pins(
        &self,
        number: INodeNo,
        open_file: &OpenFile,
        process_id: u32,
    ) -> Result<bool> {
        self.kernel.record_cached_reads();
        let opens = self.files.opens.list_items(|other| {
            other.file.key() == open_file.file.key()
                && other.is_snapshot()
                && !other.has_selected_version
        });
        let (mut opens, other_opens): (Vec<_>, Vec<_>) = opens.into_iter().partition(|other| {
            other.number.get() == Some(&number) || other.process_id == Some(process_id)
        });
        // One scan shows that most processes have inherited none.
        let numbers =
            Vec::from_iter(other_opens.iter().filter_map(|other| other.number.get().copied()));
        if !numbers.is_empty()
            && self.kernel.has_open_node(Some(process_id), &["fd"], numbers).await.unwrap_or(false)
        {
            for other in other_opens {
                if self.is_inherited_for_lock(&other, open_file, process_id).await {
                    opens.push(other);
                }
            }
        }
        let advances = opens.iter().map(|other| self.advance_for_lock(other, number, process_id));
        for is_current in join_all(advances).await {
            is_current?.then_some(()).ok_or(Errno::ESTALE)?;
        }
        Ok(!opens.is_empty())
    }

    /// Returns whether `process_id`, which locks `locked_file`, uses `open_file` of another process. A
    /// child also inherits descriptors that only its parent will read.
    async fn is_inherited_for_lock(
        &self,
        open_file: &OpenFile,
        locked_file: &OpenFile,
        process_id: u32,
    ) -> bool {
        let (Access::Snapshot(pinned), Some(&number)) = (&open_file.access, open_file.number.get())
        else {
            return false;
        };
        let has_node =
            async |id| self.kernel.has_open_node(id, &["fd"], vec![number]).await.unwrap_or(false);
        let has_read = pinned.readers.lock().process_ids.contains(&process_id);
        has_node(Some(process_id)).await
            && (has_read
                || open_file.process_id == locked_file.process_id
                || !has_node(open_file.process_id).await)
    }

    /// Like [`Self::advance_open`], if the lock of `process_id` on `locked_number` applies to `open_file`.
    async fn advance_for_lock(
        &self,
        open_file: &OpenFile,
        locked_number: INodeNo,
        process_id: u32,
    ) -> Result<bool> {
        let (Access::Snapshot(pinned), Some(&number)) = (&open_file.access, open_file.number.get())
        else {
            return Ok(true);
        };
        let is_locked = number == locked_number;
        let has_node = |id| self.kernel.has_open_node(Some(id), &["fd", "map_files"], vec![number]);
        if !is_locked
            && open_file.has_closed_descriptor.load(SeqCst)
            && !has_node(process_id).await.unwrap_or(true)
        {
            return Ok(true);
        }
        self.record_mapped_reads(number, open_file, pinned, process_id).await?;
        let (has_read, unlocked_readers) = {
            let readers = pinned.readers.lock();
            (readers.process_ids.contains(&process_id), readers.unlocked_process_ids.clone())
        };
        for id in unlocked_readers.into_iter().filter(|&id| id != process_id) {
            if has_node(id).await.unwrap_or_else(|_| find_process_id(id).is_some()) {
                if !is_locked && !has_read {
                    return Ok(true);
                }
                // That process needs the pinned version, and this one the latest.
                let status = open_file.file.stat().await.map_err(convert_error)?;
                let is_current = status.version == pinned.get_status().version;
                if is_current {
                    pinned.readers.lock().record_lock(process_id);
                }
                return Ok(is_current);
            }
        }
        pinned.readers.lock().record_lock(process_id);
        self.advance_open(open_file).await
    }

    /// Must follow each release of `fcntl` locks on the file `key`.
    pub(crate) fn record_unlocks(&self, key: FileKey) {
        self.kernel.record_cached_reads();
        for open_file in self.files.opens.list_items(|other| other.file.key() == key) {
            let (Access::Snapshot(pinned), Some(&number)) =
                (&open_file.access, open_file.number.get())
            else {
                continue;
            };
            if pinned.readers.lock().record_unlocks(|id| self.table.has_range_lock(key, id)) {
                // The next read then sends a request, even if its pages are cached.
                let _ = self.kernel.notifier.wait().inval_inode(number, -1, 0);
            }
        }
    }

    /// Must end each open, because a concurrent lock may have missed it after it had pinned a version.
    pub(crate) async fn advance_if_locked(&self, open_file: &OpenFile) -> Result<()> {
        if self.table.has_holders(open_file.file.key()) {
            self.advance_open(open_file).await?;
        }
        Ok(())
    }

    /// Returns false if `open_file` should read the latest version, but cannot.
    async fn advance_open(&self, open_file: &OpenFile) -> Result<bool> {
        match (&open_file.access, open_file.number.get()) {
            (Access::Snapshot(pinned), Some(&number)) if !open_file.has_selected_version => {
                self.advance_pin(number, open_file, pinned, Usage::Read).await
            }
            _ => Ok(true),
        }
    }
}
