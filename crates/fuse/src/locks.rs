//! Maps `fcntl` and `flock` locks to the cluster's locks.
//!
//! While any process holds a lock on a file, this mount writes to the file only under the lease of
//! that lock. If the lease expires, another machine may take the lock, and those writes fail.

use std::sync::atomic::{AtomicU64, Ordering};
use std::{future, iter};

use fuser::asynchronous::{LockResponse, RequestContext};
use fuser::{Errno, FileHandle, LockOwner, LockType};
use parking_lot::Mutex;
use piecelog_client::{ByteRange, ErrorKind, File, FileKey};
use piecelog_proto::LeaseId;
use piecelog_proto::log::locks::{Lock, LockKind, LockMode};
use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use crate::error::{Result, convert_error};
use crate::handles::{OpenFile, RELEASE_DELAY};
use crate::mount::Mount;
use crate::system_call::find_lock_distance_from_end;

pub(crate) const WHOLE_FILE: ByteRange = ByteRange { start: 0, end: 1 << 63 };
/// The range of a snapshot's shared `flock`, which overlaps no lock of a writable descriptor.
pub(crate) const SNAPSHOT_RANGE: ByteRange = ByteRange { start: WHOLE_FILE.end, end: u64::MAX };
pub(crate) const ALL_RANGES: ByteRange = ByteRange { start: 0, end: u64::MAX };

#[derive(Clone, Copy)]
pub(crate) struct LockRequest {
    pub(crate) handle: FileHandle,
    pub(crate) kind: LockKind,
    pub(crate) owner: LockOwner,
    pub(crate) range: ByteRange,
    pub(crate) lock_type: LockType,
    pub(crate) process_id: u32,
}

impl LockRequest {
    fn build_lock(&self, holder_id: u64) -> Lock {
        let mode = match self.lock_type {
            LockType::Read => LockMode::Shared,
            LockType::Write => LockMode::Exclusive,
            LockType::Unlock => LockMode::Unlocked,
        };
        Lock {
            kind: self.kind,
            owner: holder_id,
            process_id: self.process_id,
            range: self.range,
            mode,
        }
    }

    /// A snapshot never changes, so its shared locks need not exclude writers.
    fn is_redundant(&self, file: &OpenFile) -> bool {
        self.lock_type == LockType::Read && file.is_snapshot() && self.range != SNAPSHOT_RANGE
    }
}

/// An owner that holds or requests locks of one kind on one file.
struct Holder {
    /// Identifies the holder in the cluster. It is never reused, so a late unlock harms nobody.
    id: u64,
    last_request: LockRequest,
    /// A handle that is bound to the lease of the locks.
    file: File,
    /// The ranges that may be locked.
    ranges: RangeSet<u64>,
    running_request_count: usize,
}

impl Holder {
    /// Returns false for the shared `flock` of a snapshot, whose expiry must not stop writers.
    fn is_binding(&self) -> bool {
        self.ranges.first() != Some(&(SNAPSHOT_RANGE.start..SNAPSHOT_RANGE.end))
    }

    fn is_sender_of(&self, request: &LockRequest) -> bool {
        (self.last_request.kind, self.last_request.owner) == (request.kind, request.owner)
    }
}

#[derive(Default)]
pub(crate) struct LockTable {
    holders: Mutex<FxHashMap<FileKey, Vec<Holder>>>,
    last_holder_id: AtomicU64,
}

impl Mount {
    /// Corrects the range of an `fcntl` request of `thread_id`. If it is relative to the end of the
    /// file, the kernel has computed it from its cached size.
    pub(crate) async fn resolve_lock_range(
        &self,
        thread_id: u32,
        mut request: LockRequest,
    ) -> Result<LockRequest> {
        let open_file = self.files.get_item(request.handle)?;
        if open_file.is_snapshot() {
            return Ok(request);
        }
        match find_lock_distance_from_end(thread_id).await {
            Ok(Some(distance)) => {
                let start = open_file.fetch_status().await?.size.checked_add_signed(distance);
                let start = start.filter(|&start| start < WHOLE_FILE.end).ok_or(Errno::EINVAL)?;
                if request.range.end < WHOLE_FILE.end {
                    request.range.end = WHOLE_FILE.end.min(start + request.range.len());
                }
                request.range.start = start;
            }
            Err(error) if request.range != WHOLE_FILE => {
                self.options.accept_unknown_call(thread_id, &error)?;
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
        let open_file = self.files.get_item(request.handle)?;
        self.request_lock(context, &open_file, request, is_blocking).await?;
        if request.lock_type != LockType::Unlock && !open_file.is_snapshot() {
            self.kernel_cache.refresh_process(&open_file, u64::MAX).await;
        }
        Ok(())
    }

    async fn request_lock(
        &self,
        context: &RequestContext,
        open_file: &OpenFile,
        request: LockRequest,
        is_blocking: bool,
    ) -> Result<()> {
        let file = &open_file.file;
        self.commit_batches(Some(file.key())).await?;
        if request.is_redundant(open_file) {
            return self.locks.downgrade_locks(file, request).await;
        }
        if request.kind == LockKind::Flock {
            if self.locks.send_request(file, request, future::ready(())).await? {
                return Ok(());
            }
            // As on Linux, a conversion that has to wait gives up the lock that it holds.
            let unlock = LockRequest { lock_type: LockType::Unlock, ..request };
            self.locks.send_request(file, unlock, future::ready(())).await?;
        }
        let cancellation = async {
            if is_blocking {
                let _ = context.interruptible(future::pending::<()>()).await;
            } else if request.kind == LockKind::Flock {
                tokio::time::sleep(RELEASE_DELAY).await;
            }
        };
        match self.locks.send_request(file, request, cancellation).await? {
            true => Ok(()),
            false if is_blocking => Err(Errno::EINTR),
            false => Err(Errno::EAGAIN),
        }
    }

    /// Releases all locks of the holders whose last request satisfies `is_released`.
    pub(crate) async fn release_locks(
        &self,
        key: FileKey,
        is_released: impl Fn(&LockRequest) -> bool,
    ) {
        let released: Vec<Holder> = self.locks.update_holders(key, |holders| {
            let is_done = |holder: &mut Holder| {
                holder.running_request_count == 0 && is_released(&holder.last_request)
            };
            holders.extract_if(.., is_done).collect()
        });
        for holder in released {
            // The holder may have written through another descriptor, which reports any failure.
            let _ = self.commit_batches(Some(key)).await;
            if !try_release_holder(&holder).await {
                tokio::spawn(async move { while !try_release_holder(&holder).await {} });
            }
        }
    }

    pub(crate) async fn find_lock_conflict(
        &self,
        request: LockRequest,
    ) -> Result<Option<LockResponse>> {
        let open_file = self.files.get_item(request.handle)?;
        if request.is_redundant(&open_file) {
            return Ok(None);
        }
        let holder_id = self.locks.update_holders(open_file.file.key(), |holders| {
            holders
                .iter()
                .find(|holder| holder.is_sender_of(&request))
                .map_or(0, |holder| holder.id)
        });
        let conflict = open_file.file.find_lock_conflict(request.build_lock(holder_id)).await;
        Ok(conflict.map_err(convert_error)?.map(|lock| {
            let lock_type =
                if lock.mode == LockMode::Shared { LockType::Read } else { LockType::Write };
            LockResponse::new(lock.range.start, lock.range.end - 1, lock_type, lock.process_id)
        }))
    }
}

impl LockTable {
    /// Returns the handle through which `owner` writes to `open_file`. A lease that was lost before
    /// the file was opened stops only the owners that held locks under it.
    pub(crate) fn select_write_handle(
        &self,
        open_file: &OpenFile,
        owner: Option<LockOwner>,
    ) -> File {
        let holders = self.holders.lock();
        let binding_holders =
            holders.get(&open_file.file.key()).into_iter().flatten().filter(|holder| {
                holder.file.get_bound_lease_id() > open_file.last_lost_lease
                    || Some(holder.last_request.owner) == owner
            });
        let oldest = binding_holders
            .filter(|holder| holder.is_binding())
            .min_by_key(|holder| holder.file.get_bound_lease_id());
        open_file.file.share_lease(oldest.map_or(&open_file.file, |holder| &holder.file))
    }

    /// Returns whether the sender of `request` may hold a lock on the first byte of the file `key`.
    pub(crate) fn holds_first_byte(&self, key: FileKey, request: &LockRequest) -> bool {
        self.update_holders(key, |holders| {
            holders.iter().any(|holder| holder.is_sender_of(request) && holder.ranges.contains(&0))
        })
    }

    pub(crate) fn find_last_lost_lease(&self, key: FileKey) -> Option<LeaseId> {
        let holders = self.holders.lock();
        let files = holders.get(&key)?.iter().map(|holder| &holder.file);
        files.filter(|file| file.has_lost_lease()).filter_map(File::get_bound_lease_id).max()
    }

    /// Applies the shared `request` only to the ranges that its owner has locked through other
    /// descriptors, which must continue to exclude writers.
    async fn downgrade_locks(&self, file: &File, request: LockRequest) -> Result<()> {
        let requested = RangeSet::from_iter(iter::once(request.range.start..request.range.end));
        let held_ranges: Vec<_> = self.update_holders(file.key(), |holders| {
            let senders = holders.iter().filter(|holder| holder.is_sender_of(&request));
            senders.flat_map(|holder| holder.ranges.intersection(&requested)).collect()
        });
        for range in held_ranges {
            let request = LockRequest { range: ByteRange::new(range.start, range.end), ..request };
            // A conflict means that the owner did not hold this range.
            self.send_request(file, request, future::ready(())).await?;
        }
        Ok(())
    }

    /// Returns whether the request was granted before `cancellation` resolved.
    async fn send_request(
        &self,
        file: &File,
        request: LockRequest,
        cancellation: impl Future,
    ) -> Result<bool> {
        let is_unlock = request.lock_type == LockType::Unlock;
        let is_holder = self.update_holders(file.key(), |holders| {
            holders.iter().any(|holder| holder.is_sender_of(&request))
        });
        if is_unlock && !is_holder {
            return Ok(true);
        }
        let (holder_id, file) =
            self.begin_request(file.bind_lease().await.map_err(convert_error)?, request);
        let result = match file.set_lock(request.build_lock(holder_id), cancellation).await {
            Err(_) if is_unlock && file.has_lost_lease() => Ok(true),
            result => result.map_err(convert_error),
        };
        self.update_holders(file.key(), |holders| {
            for holder in holders.iter_mut().filter(|holder| holder.id == holder_id) {
                holder.running_request_count -= 1;
                let range = request.range.start..request.range.end;
                match (is_unlock, result) {
                    (true, Ok(true)) => holder.ranges.remove(range),
                    (false, Ok(true)) => holder.ranges.insert(range),
                    // The outcome is unknown.
                    (false, Err(Errno::EIO)) if !file.has_lost_lease() => {
                        holder.ranges.insert(range)
                    }
                    _ => {}
                }
            }
            holders.retain(|holder| holder.running_request_count > 0 || !holder.ranges.is_empty());
        });
        result
    }

    /// Returns the ID and the handle of the holder. A new holder takes `bound_file`.
    fn begin_request(&self, bound_file: File, request: LockRequest) -> (u64, File) {
        self.update_holders(bound_file.key(), |holders| {
            let holder = match holders.iter().position(|holder| holder.is_sender_of(&request)) {
                Some(index) => &mut holders[index],
                None => holders.push_mut(Holder {
                    id: self.last_holder_id.fetch_add(1, Ordering::Relaxed) + 1,
                    last_request: request,
                    file: bound_file,
                    ranges: RangeSet::new(),
                    running_request_count: 0,
                }),
            };
            holder.last_request = request;
            holder.running_request_count += 1;
            (holder.id, holder.file.clone())
        })
    }

    fn update_holders<T>(&self, key: FileKey, update: impl FnOnce(&mut Vec<Holder>) -> T) -> T {
        let mut table = self.holders.lock();
        let holders = table.entry(key).or_default();
        let result = update(holders);
        if holders.is_empty() {
            table.remove(&key);
        }
        result
    }
}

/// Returns false if the cluster did not answer. The lease may outlive that outage, with its locks.
async fn try_release_holder(holder: &Holder) -> bool {
    let unlock =
        LockRequest { range: ALL_RANGES, lock_type: LockType::Unlock, ..holder.last_request };
    let result = holder.file.set_lock(unlock.build_lock(holder.id), future::ready(())).await;
    !result.is_err_and(|error| {
        matches!(error.kind, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown)
    })
}
