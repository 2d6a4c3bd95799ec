//! Maps `fcntl` and `flock` locks to the cluster's locks.

use std::future;
use std::time::Duration;

use fuser::asynchronous::{LockResponse, RequestContext};
use fuser::{Errno, FileHandle, INodeNo, LockOwner, LockType};
use piecelog_client::{ByteRange, FileKey};
use piecelog_proto::log::locks::{Lock, LockKind, LockMode, OFD_WAIT_FLAG};

use crate::caller::system_call::{find_lock_distance_from_end, is_setting_ofd_lock};
use crate::error::{Result, convert_error};
use crate::files::handles::{OpenFile, RELEASE_DELAY};
use crate::locks::Locks;
use crate::locks::table::{Holder, try_release_holder};

pub(crate) const WHOLE_FILE: ByteRange = ByteRange { start: 0, end: 1 << 63 };
/// Mounts of earlier releases take the shared `flock` of a snapshot beyond `WHOLE_FILE`.
pub(crate) const ALL_RANGES: ByteRange = ByteRange { start: 0, end: u64::MAX };
const CYCLE_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct LockRequest {
    pub(crate) handle: FileHandle,
    /// Programs such as SQLite keep one lock state per `st_ino`, so each is another holder.
    pub(crate) inode_number: INodeNo,
    pub(crate) kind: LockKind,
    pub(crate) owner: LockOwner,
    pub(crate) range: ByteRange,
    pub(crate) lock_type: LockType,
    pub(crate) process_id: u32,
    pub(crate) is_ofd_wait: bool,
}

impl LockRequest {
    pub(crate) fn build_lock(&self, holder_id: u64) -> Lock {
        let mode = match self.lock_type {
            LockType::Read => LockMode::Shared,
            LockType::Write => LockMode::Exclusive,
            LockType::Unlock => LockMode::Unlocked,
        };
        Lock {
            kind: self.kind,
            owner: holder_id,
            process_id: self.process_id | if self.is_ofd_wait { OFD_WAIT_FLAG } else { 0 },
            range: self.range,
            mode,
        }
    }

    /// A selected version never changes, so its shared locks need not exclude writers.
    fn is_redundant(&self, file: &OpenFile) -> bool {
        self.lock_type == LockType::Read && file.has_selected_version
    }
}

impl Locks {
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
        let result = self.request_lock(context, &open_file, request, is_blocking).await;
        for holder in self.table.remove_empty_holders(open_file.file.key()) {
            self.record_unlocks(open_file.file.key());
            self.spawn_release(holder);
        }
        result?;
        if request.lock_type == LockType::Unlock {
            self.record_unlocks(open_file.file.key());
            return Ok(());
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
            let _ = self.raise_cached_sizes(open_file.file.key()).await;
        }
        Ok(())
    }

    /// Updates the kernel's size of each writable open of the file `key`. A holder of a lock commonly
    /// empties what its predecessor has written, which would otherwise equal the rollback of a failed write.
    async fn raise_cached_sizes(&self, key: FileKey) -> Result<()> {
        self.kernel.cache.publish_writes(key, INodeNo::ROOT).await;
        let opens =
            self.files.opens.list_items(|other| other.file.key() == key && !other.is_snapshot());
        let mut numbers =
            Vec::from_iter(opens.iter().filter_map(|other| other.number.get().copied()));
        numbers.retain(|&number| self.kernel.cache.find_size(key, number).is_none());
        if numbers.is_empty() {
            return Ok(());
        }
        let status = self.client.stat_key(key).await.map_err(convert_error)?;
        for number in numbers {
            if self.kernel.get_node(number).is_ok_and(|node| node.cached_size < status.size) {
                self.kernel.nodes.lock().get_node(number)?.record_size(status.size);
                self.kernel.cache.set_exact_size(key, number, status.into()).await?;
            }
        }
        Ok(())
    }

    async fn request_lock(
        &self,
        context: &RequestContext,
        open_file: &OpenFile,
        mut request: LockRequest,
        is_blocking: bool,
    ) -> Result<()> {
        if request.is_redundant(open_file) {
            return Ok(());
        }
        if request.kind == LockKind::Flock {
            if self.table.send_request(open_file, request, future::ready(())).await? {
                return Ok(());
            }
            // As on Linux, a conversion that has to wait gives up the lock that it holds.
            let unlock = LockRequest { lock_type: LockType::Unlock, ..request };
            self.table.send_request(open_file, unlock, future::ready(())).await?;
        }
        // An open file description is no thread, so a cycle of its waits need not be a deadlock.
        let is_fcntl_wait = is_blocking && request.kind == LockKind::Fcntl;
        request.is_ofd_wait = is_fcntl_wait && is_setting_ofd_lock(context.pid()).await;
        let is_tracked = is_fcntl_wait && !request.is_ofd_wait;
        let _wait =
            is_tracked.then(|| self.table.begin_wait(open_file.file.key(), request)).transpose()?;
        loop {
            let mut is_interrupted = false;
            let cancellation = async {
                if is_blocking {
                    let _ = context.interruptible(future::pending::<()>()).await;
                    is_interrupted = true;
                } else if request.kind == LockKind::Flock
                    || is_setting_ofd_lock(context.pid()).await
                {
                    tokio::time::sleep(RELEASE_DELAY).await;
                }
            };
            match self.table.send_request(open_file, request, cancellation).await? {
                true => return Ok(()),
                false if is_interrupted => return Err(Errno::EINTR),
                false if !is_blocking => return Err(Errno::EAGAIN),
                // The log group has ended the wait.
                false if is_tracked => return Err(Errno::EDEADLK),
                false => {
                    let delay = tokio::time::sleep(CYCLE_RETRY_INTERVAL);
                    context.interruptible(delay).await.map_err(|_| Errno::EINTR)?;
                }
            }
        }
    }

    /// Releases all locks of the holders whose last request satisfies `is_released`.
    pub(crate) async fn release_locks(
        &self,
        key: FileKey,
        is_released: impl Fn(&LockRequest) -> bool,
    ) {
        for (file, unlock) in self.table.take_waiting_ranges(key, &is_released) {
            // A repetition could release a later lock. After a failure, the next close releases all.
            let _ = file.set_lock(unlock, future::ready(())).await;
        }
        for holder in self.table.remove_holders(key, is_released) {
            self.record_unlocks(key);
            if !try_release_holder(&holder).await || holder.has_failed_request {
                self.spawn_release(holder);
            }
        }
    }

    /// Repeats the release of `holder` until the cluster answers. It has left the table, so a later
    /// lock of its owner has another holder ID.
    fn spawn_release(&self, holder: Holder) {
        let lease_timeout = self.client.router().poll_lease_timeout();
        tokio::spawn(async move {
            while !try_release_holder(&holder).await {}
            if holder.has_failed_request {
                // A failed lock request can still be granted until a renewal has settled its sequence.
                tokio::time::sleep(lease_timeout).await;
                while !try_release_holder(&holder).await {}
            }
        });
    }

    pub(crate) async fn find_lock_conflict(
        &self,
        request: LockRequest,
    ) -> Result<Option<LockResponse>> {
        let open_file = self.files.opens.get_item(request.handle)?;
        if request.is_redundant(&open_file) {
            return Ok(None);
        }
        let holder_id = self.table.find_holder_id(open_file.file.key(), &request).unwrap_or(0);
        let conflict = open_file.file.find_lock_conflict(request.build_lock(holder_id)).await;
        Ok(conflict.map_err(convert_error)?.map(|lock| {
            let lock_type =
                if lock.mode == LockMode::Shared { LockType::Read } else { LockType::Write };
            let process_id = lock.process_id & !OFD_WAIT_FLAG;
            LockResponse::new(lock.range.start, lock.range.end - 1, lock_type, process_id)
        }))
    }
}

async fn fetch_latest_size(open_file: &OpenFile) -> Result<u64> {
    if open_file.is_snapshot() {
        return Ok(open_file.file.stat().await.map_err(convert_error)?.size);
    }
    Ok(open_file.fetch_status().await?.size)
}
