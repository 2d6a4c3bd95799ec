//! Maps `fcntl` and `flock` locks to the cluster's locks.

use std::future;
use std::time::Duration;

use fuser::asynchronous::{LockResponse, RequestContext};
use fuser::{Errno, FileHandle, INodeNo, LockOwner, LockType};
use futures::future::join_all;
use piecelog_client::{ByteRange, ErrorKind, FileKey, LockHolder, RangeRequest};
use piecelog_proto::log::locks::{LockKind, LockMode};

use crate::caller::system_call::{find_lock_distance_from_end, is_setting_ofd_lock};
use crate::error::{Result, convert_error};
use crate::files::handles::{OpenFile, RELEASE_DELAY};
use crate::locks::Locks;
use crate::locks::table::ClosedHolder;

pub(crate) const WHOLE_FILE: ByteRange = ByteRange { start: 0, end: 1 << 63 };
const CYCLE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a non-blocking exclusive `flock` of an empty file waits for shared ones. HDF5 truncates a
/// file before it locks it, and a reader keeps its lock until it has found the file empty.
const EMPTY_FILE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct LockRequest {
    pub(crate) handle: FileHandle,
    /// Programs such as SQLite keep one lock state per `st_ino`, so each is another holder.
    pub(crate) inode_number: INodeNo,
    pub(crate) kind: LockKind,
    pub(crate) owner: LockOwner,
    pub(crate) range: ByteRange,
    pub(crate) mode: LockMode,
    pub(crate) process_id: u32,
    pub(crate) user_id: Option<u32>,
}

impl LockRequest {
    /// A selected version never changes, so its shared locks need not exclude writers.
    fn is_redundant(&self, file: &OpenFile) -> bool {
        self.mode == LockMode::Shared && file.has_selected_version
    }
}

impl Locks {
    /// Returns the `fcntl` request of `owner` for the whole file of `handle`, without a process.
    pub(crate) fn build_request(
        &self,
        context: &RequestContext,
        handle: FileHandle,
        owner: LockOwner,
        lock_type: LockType,
    ) -> Result<LockRequest> {
        Ok(LockRequest {
            handle,
            inode_number: self.files.opens.get_item(handle)?.inode_number,
            kind: LockKind::Fcntl,
            owner,
            range: WHOLE_FILE,
            mode: match lock_type {
                LockType::Read => LockMode::Shared,
                LockType::Write => LockMode::Exclusive,
                LockType::Unlock => LockMode::Unlocked,
            },
            process_id: 0,
            user_id: context.uid(),
        })
    }

    /// Corrects the range of an `fcntl` request of `thread_id`. If it is relative to the end of the
    /// file, the kernel has computed it from its cached size.
    pub(crate) async fn resolve_lock_range(
        &self,
        thread_id: u32,
        mut request: LockRequest,
    ) -> Result<LockRequest> {
        let open_file = self.files.opens.get_item(request.handle)?;
        if open_file.has_selected_version {
            return Ok(request);
        }
        match find_lock_distance_from_end(thread_id).await {
            Ok(Some(distance)) => {
                let start = fetch_latest_size(&open_file).await?.checked_add_signed(distance);
                let start = start.filter(|&start| start < WHOLE_FILE.end).ok_or(Errno::EINVAL)?;
                if request.range.end < WHOLE_FILE.end {
                    request.range.end = WHOLE_FILE.end.min(start + request.range.len());
                }
                request.range.start = start;
            }
            Err(error) if request.range != WHOLE_FILE => {
                let is_size_current = open_file.is_snapshot()
                    && open_file.fetch_status().await?.size
                        == fetch_latest_size(&open_file).await?;
                if !is_size_current {
                    self.kernel.options.accept_unknown_call(thread_id, &error)?;
                }
            }
            _ => {}
        }
        Ok(request)
    }

    pub(crate) async fn set_lock(
        &self,
        context: &RequestContext,
        request: LockRequest,
        is_blocking: bool,
    ) -> Result<()> {
        let open_file = self.files.opens.get_item(request.handle)?;
        let key = open_file.file.key();
        let result = match request.mode {
            LockMode::Unlocked => {
                self.unlock_range(key, &request).await;
                Ok(())
            }
            _ => self.request_lock(context, &open_file, request, is_blocking).await,
        };
        self.table.remove_unused_holders(key);
        if result.is_err() || request.mode == LockMode::Unlocked {
            return result;
        }
        if open_file.is_snapshot() {
            // The previous holder may have removed the file.
            self.files
                .invalidate_attributes(|node| node.get_file_key() == Ok(open_file.file.key()));
        } else {
            self.files.refresh_process(&open_file, u64::MAX).await;
        }
        if self.kernel.options.allow_split_calls {
            // After a failure, the lock is held and a truncation may be refused.
            let _ = self.raise_cached_sizes(context.pid(), key).await;
        }
        Ok(())
    }

    /// Updates the kernel's size of each writable open of the file `key`. A holder of a lock commonly
    /// empties what its predecessor has written, which would otherwise equal the rollback of a failed write.
    async fn raise_cached_sizes(&self, thread_id: u32, key: FileKey) -> Result<()> {
        self.kernel.cache.publish_writes(key, INodeNo::ROOT).await;
        let opens =
            self.files.opens.list_items(|other| other.file.key() == key && !other.is_snapshot());
        let numbers = Vec::from_iter(opens.iter().filter_map(|other| other.number.get().copied()));
        if numbers.is_empty() {
            return Ok(());
        }
        let status = self.client.stat_key(key).await.map_err(convert_error)?;
        for number in numbers {
            if self.kernel.cache.find_size(key, number).is_some() {
                self.kernel.confirm_size(thread_id, number, status.into()).await?;
            } else if self.kernel.get_node(number).is_ok_and(|node| node.cached_size < status.size)
            {
                self.kernel.nodes.lock().get_node(number)?.record_size(status.size);
                self.kernel.cache.set_exact_size(key, number, status.into()).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn unlock_range(&self, key: FileKey, request: &LockRequest) {
        if let Some(holder) = self.table.find_holder(key, request) {
            holder.release_range(request.range).await;
        }
    }

    async fn request_lock(
        &self,
        context: &RequestContext,
        open_file: &OpenFile,
        request: LockRequest,
        is_blocking: bool,
    ) -> Result<()> {
        let LockRequest { kind, range, mode, process_id, .. } = request;
        if request.is_redundant(open_file) {
            // A `flock` replaces the one that its descriptor has.
            if kind == LockKind::Flock {
                self.unlock_range(open_file.file.key(), &request).await;
            }
            return Ok(());
        }
        let holder = self.table.record_request(context.pid(), open_file, request).await;
        // A downgrade must work after a loss, because SQLite unlocks in steps.
        if mode == LockMode::Exclusive || !holder.list_unlocked_ranges(range).is_empty() {
            open_file.require_intact_buffer()?;
        }
        let mut range_request = RangeRequest { range, mode, process_id, is_ofd_wait: false };
        if kind == LockKind::Flock && holder.excludes(range, LockMode::Exclusive) {
            if acquire_range(&holder, range_request, future::ready(())).await? {
                return Ok(());
            }
            // As on Linux, a conversion that has to wait gives up the lock that it holds.
            holder.release_range(range).await;
        }
        if !is_blocking {
            let cancellation = wait_for_closed_holders(context.pid(), open_file, &holder, &request);
            let is_granted = acquire_range(&holder, range_request, cancellation).await?;
            return is_granted.then_some(()).ok_or(Errno::EAGAIN);
        }
        // An open file description is no thread, so a cycle of its waits need not be a deadlock.
        range_request.is_ofd_wait =
            kind == LockKind::Fcntl && is_setting_ofd_lock(context.pid()).await;
        let is_tracked = kind == LockKind::Fcntl && !range_request.is_ofd_wait;
        let _wait =
            is_tracked.then(|| self.table.begin_wait(open_file.file.key(), request)).transpose()?;
        loop {
            let mut is_interrupted = false;
            let cancellation = async {
                let _ = context.interruptible(future::pending::<()>()).await;
                is_interrupted = true;
            };
            match acquire_range(&holder, range_request, cancellation).await? {
                true => return Ok(()),
                false if is_interrupted => return Err(Errno::EINTR),
                // The log group has ended a wait that completes a cycle.
                false if is_tracked => return Err(Errno::EDEADLK),
                false => {
                    let delay = tokio::time::sleep(CYCLE_RETRY_INTERVAL);
                    context.interruptible(delay).await.map_err(|_| Errno::EINTR)?;
                }
            }
        }
    }

    /// Releases all locks of `holders`, which are those of the file `key`.
    pub(crate) async fn release_locks(&self, key: FileKey, holders: Vec<ClosedHolder>) {
        join_all(holders.iter().map(|closed| closed.holder.release_range(WHOLE_FILE))).await;
        drop(holders);
        self.table.remove_unused_holders(key);
    }

    /// Must precede each `request` that sets a lock. Releases the locks of a closed owner whose ID the
    /// kernel has reused for its sender.
    pub(crate) async fn release_previous_owner(
        &self,
        thread_id: u32,
        request: &LockRequest,
    ) -> Result<()> {
        let key = self.files.opens.get_item(request.handle)?.file.key();
        // The owner of a `flock` or an OFD lock has one handle, whose `release` can arrive at any time.
        while let Some(handle) = self.table.wait_for_closes(key, request).await
            && handle != request.handle
            && (request.kind == LockKind::Flock || is_setting_ofd_lock(thread_id).await)
        {
            let holders = self.table.close_holders(key, |other| other.handle == handle);
            self.release_locks(key, holders).await;
        }
        Ok(())
    }

    pub(crate) async fn find_lock_conflict(
        &self,
        request: LockRequest,
    ) -> Result<Option<LockResponse>> {
        let open_file = self.files.opens.get_item(request.handle)?;
        if request.is_redundant(&open_file) {
            return Ok(None);
        }
        let holder = (self.table.find_holder(open_file.file.key(), &request))
            .unwrap_or_else(|| LockHolder::new(&open_file.file, request.kind));
        let conflict = holder.find_conflict(request.range, request.mode).await;
        Ok(conflict.map_err(convert_error)?.map(|lock| {
            let lock_type =
                if lock.mode == LockMode::Shared { LockType::Read } else { LockType::Write };
            LockResponse::new(lock.range.start, lock.range.end - 1, lock_type, lock.process_id)
        }))
    }
}

async fn acquire_range(
    holder: &LockHolder,
    request: RangeRequest,
    cancellation: impl Future,
) -> Result<bool> {
    holder.acquire_range(request, cancellation).await.map_err(|error| match error.kind {
        ErrorKind::NoSpace => Errno::ENOLCK,
        _ => convert_error(error),
    })
}

/// Returns when the non-blocking `request` of `thread_id` may fail. The kernel releases a `flock` or
/// an OFD lock only after `close` has returned.
async fn wait_for_closed_holders(
    thread_id: u32,
    open_file: &OpenFile,
    holder: &LockHolder,
    request: &LockRequest,
) {
    if request.kind == LockKind::Fcntl && !is_setting_ofd_lock(thread_id).await {
        return;
    }
    tokio::time::sleep(RELEASE_DELAY).await;
    if (request.kind, request.mode) == (LockKind::Flock, LockMode::Exclusive)
        && !open_file.is_snapshot()
        && fetch_latest_size(open_file).await == Ok(0)
        && holder.find_conflict(request.range, LockMode::Shared).await == Ok(None)
    {
        tokio::time::sleep(EMPTY_FILE_TIMEOUT).await;
    }
}

async fn fetch_latest_size(open_file: &OpenFile) -> Result<u64> {
    if open_file.is_snapshot() {
        return Ok(open_file.file.stat().await.map_err(convert_error)?.size);
    }
    Ok(open_file.fetch_status().await?.size)
}
