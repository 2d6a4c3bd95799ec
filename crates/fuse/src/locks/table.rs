//! The locks that the processes of this mount hold in the cluster.
//!
//! While any process holds a lock on a file, this mount writes to the file only under the lease of
//! that lock. If the lease expires, another machine may take the lock, and those writes fail.

mod deadlocks;

use std::future;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use fuser::{Errno, FileHandle, LockOwner, LockType};
use parking_lot::Mutex;
use piecelog_client::{ByteRange, ErrorKind, File, FileKey};
use piecelog_proto::log::locks::{Lock, LockKind};
use rangemap::{RangeMap, RangeSet};
use rustc_hash::FxHashMap;

use crate::error::{Result, convert_error};
use crate::files::handles::OpenFile;
use crate::locks::requests::{ALL_RANGES, LockRequest};

/// An owner that holds or requests locks of one kind on one file.
pub(crate) struct Holder {
    /// Identifies the holder in the cluster. It is never reused, so a late unlock harms nobody.
    id: u64,
    last_request: LockRequest,
    /// A handle that is bound to the lease of the locks.
    file: File,
    /// The ranges that the owner has been granted, and has not tried to unlock.
    ranges: RangeMap<u64, LockType>,
    /// After a request with an unknown outcome, the cluster may have locks outside of `ranges`.
    pub(crate) has_failed_request: bool,
    /// The exclusive ranges whose unlock or downgrade has failed. The owner may still rely on them.
    uncertain_ranges: RangeSet<u64>,
    running_request_count: usize,
    /// False while it has taken only shared locks on snapshots, whose expiry must not stop other owners.
    is_binding: bool,
    /// The process of the last request for a lock. The kernel names none in an unlock.
    process_id: u32,
}

impl Holder {
    fn is_empty(&self) -> bool {
        self.running_request_count == 0 && self.ranges.is_empty()
    }

    fn has_exclusive_range(&self) -> bool {
        self.last_request.kind == LockKind::Fcntl
            && self.ranges.iter().any(|(_, &held_type)| held_type == LockType::Write)
    }

    /// Records that a request to unlock or downgrade `range` has an unknown outcome.
    fn add_uncertain_ranges(&mut self, range: &Range<u64>) {
        for (held_range, &held_type) in self.ranges.overlapping(range) {
            if held_type == LockType::Write {
                let overlap = held_range.start.max(range.start)..held_range.end.min(range.end);
                self.uncertain_ranges.insert(overlap);
            }
        }
    }

    fn is_sender_of(&self, request: &LockRequest) -> bool {
        (self.last_request.kind, self.last_request.owner) == (request.kind, request.owner)
            && self.last_request.inode_number == request.inode_number
    }
}

#[derive(Default)]
pub(crate) struct LockTable {
    holders: Mutex<FxHashMap<FileKey, Vec<Holder>>>,
    last_holder_id: AtomicU64,
    /// The blocking `fcntl` requests in progress.
    waits: Mutex<Vec<(FileKey, LockRequest)>>,
}

impl LockTable {
    /// Returns the handle through which `owner` changes `file`. The oldest lease binds all processes,
    /// because any of them may act for its holder, as the command of flock(1) does.
    pub(crate) fn select_write_handle(&self, file: &File, owner: Option<LockOwner>) -> File {
        let holders = self.holders.lock();
        let oldest = (holders.get(&file.key()).into_iter().flatten())
            .filter(|holder| holder.is_binding || Some(holder.last_request.owner) == owner)
            .min_by_key(|holder| holder.file.get_bound_lease_id());
        file.share_lease(oldest.map_or(file, |holder| &holder.file))
    }

    /// Returns the handle through which `owner` reads `open_file`. It is bound to the lease of the
    /// `fcntl` locks of `owner`, or of those that were taken through `handle`.
    pub(crate) fn select_read_handle(
        &self,
        open_file: &OpenFile,
        handle: FileHandle,
        owner: Option<LockOwner>,
    ) -> File {
        let holders = self.holders.lock();
        let holder = holders.get(&open_file.file.key()).into_iter().flatten().find(|holder| {
            let request = holder.last_request;
            request.kind == LockKind::Fcntl
                && (Some(request.owner) == owner || request.handle == handle)
        });
        open_file.file.share_lease(holder.map_or(&open_file.file, |holder| &holder.file))
    }

    /// Returns the process and the handle of each holder of an exclusive `fcntl` lock.
    pub(crate) fn list_exclusive_holders(&self) -> Vec<(u32, File)> {
        (self.holders.lock().values().flatten())
            .filter(|holder| holder.has_exclusive_range())
            .map(|holder| (holder.process_id, holder.file.clone()))
            .collect()
    }

    /// Returns the process of each holder of `fcntl` locks that has failed to release an exclusive range.
    pub(crate) fn list_uncertain_processes(&self) -> Vec<u32> {
        (self.holders.lock().values().flatten())
            .filter(|holder| holder.last_request.kind == LockKind::Fcntl)
            .filter(|holder| !holder.uncertain_ranges.is_empty() && !holder.ranges.is_empty())
            .map(|holder| holder.process_id)
            .collect()
    }

    /// Returns the handle of each holder of `fcntl` locks of `owner`, on any file.
    pub(crate) fn list_owner_locks(&self, owner: LockOwner) -> Vec<File> {
        (self.holders.lock().values().flatten())
            .filter(|holder| {
                (holder.last_request.kind, holder.last_request.owner) == (LockKind::Fcntl, owner)
                    && !holder.ranges.is_empty()
            })
            .map(|holder| holder.file.clone())
            .collect()
    }

    /// Returns whether the sender of `request` may hold a lock on the first byte of the file `key`.
    pub(crate) fn holds_first_byte(&self, key: FileKey, request: &LockRequest) -> bool {
        self.update_holders(key, |holders| {
            holders
                .iter()
                .any(|holder| holder.is_sender_of(request) && holder.ranges.contains_key(&0))
        })
    }

    /// Returns the parts of the range of `request` in which its sender holds no lock on the file `key`.
    pub(crate) fn list_unlocked_ranges(
        &self,
        key: FileKey,
        request: &LockRequest,
    ) -> Vec<ByteRange> {
        let held_ranges = self.update_holders(key, |holders| {
            let sender = holders.iter().find(|holder| holder.is_sender_of(request));
            sender.map(|holder| holder.ranges.clone()).unwrap_or_default()
        });
        let requested = request.range.start..request.range.end;
        held_ranges.gaps(&requested).map(|gap| ByteRange::new(gap.start, gap.end)).collect()
    }

    /// Removes the holders on the file `key` whose last request has ended and satisfies `is_released`.
    pub(crate) fn remove_holders(
        &self,
        key: FileKey,
        is_released: impl Fn(&LockRequest) -> bool,
    ) -> Vec<Holder> {
        self.update_holders(key, |holders| {
            let is_done = |holder: &mut Holder| {
                holder.running_request_count == 0 && is_released(&holder.last_request)
            };
            holders.extract_if(.., is_done).collect()
        })
    }

    /// Removes the holders on the file `key` that remain only because of a failed request.
    pub(crate) fn remove_empty_holders(&self, key: FileKey) -> Vec<Holder> {
        self.update_holders(key, |holders| {
            holders.extract_if(.., |holder| holder.is_empty()).collect()
        })
    }

    /// Returns the unlock requests for the holders that [`Self::remove_holders`] leaves, because one of
    /// their threads waits for another range.
    pub(crate) fn take_waiting_ranges(
        &self,
        key: FileKey,
        is_released: impl Fn(&LockRequest) -> bool,
    ) -> Vec<(File, Lock)> {
        self.update_holders(key, |holders| {
            let mut unlocks = Vec::new();
            for holder in holders {
                if holder.running_request_count > 0 && is_released(&holder.last_request) {
                    // An unlock of the requested range could follow its grant.
                    let (mut ranges, requested) =
                        (holder.ranges.clone(), holder.last_request.range);
                    ranges.remove(requested.start..requested.end);
                    for (range, _) in ranges {
                        holder.ranges.remove(range.clone());
                        let range = ByteRange::new(range.start, range.end);
                        let unlock = LockRequest {
                            range,
                            lock_type: LockType::Unlock,
                            ..holder.last_request
                        };
                        unlocks.push((holder.file.clone(), unlock.build_lock(holder.id)));
                    }
                }
            }
            unlocks
        })
    }

    pub(crate) fn find_holder_id(&self, key: FileKey, request: &LockRequest) -> Option<u64> {
        self.update_holders(key, |holders| {
            holders.iter().find(|holder| holder.is_sender_of(request)).map(|holder| holder.id)
        })
    }

    pub(crate) fn has_range_lock(&self, key: FileKey, process_id: u32) -> bool {
        (self.holders.lock().get(&key).into_iter().flatten()).any(|holder| {
            holder.last_request.kind == LockKind::Fcntl && holder.process_id == process_id
        })
    }

    pub(crate) fn has_holders(&self, key: FileKey) -> bool {
        self.holders.lock().contains_key(&key)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.holders.lock().is_empty()
    }

    /// Returns whether the request was granted before `cancellation` resolved.
    pub(crate) async fn send_request(
        &self,
        open_file: &OpenFile,
        request: LockRequest,
        cancellation: impl Future,
    ) -> Result<bool> {
        let (file, is_unlock) = (&open_file.file, request.lock_type == LockType::Unlock);
        let is_binding = request.lock_type == LockType::Write || !open_file.is_snapshot();
        let holder_file = self.update_holders(file.key(), |holders| {
            let sender = holders.iter().find(|holder| holder.is_sender_of(&request));
            sender.map(|holder| holder.file.clone())
        });
        let bound_file = match holder_file {
            // A new lease is unavailable in an outage, which must not keep an unlock from being recorded.
            Some(holder_file) if is_unlock => holder_file,
            None if is_unlock => return Ok(true),
            _ => file.bind_lease().await.map_err(convert_error)?,
        };
        let (holder_id, file) = self.begin_request(bound_file, request, is_binding);
        let result = match file.set_lock(request.build_lock(holder_id), cancellation).await {
            Err(_) if is_unlock && file.has_lost_lease() => Ok(true),
            Err(error) if error.kind == ErrorKind::NoSpace => Err(Errno::ENOLCK),
            result => result.map_err(convert_error),
        };
        self.update_holders(file.key(), |holders| {
            for holder in holders.iter_mut().filter(|holder| holder.id == holder_id) {
                holder.running_request_count -= 1;
                let range = request.range.start..request.range.end;
                holder.has_failed_request |= result == Err(Errno::EIO);
                if result == Ok(true) {
                    holder.uncertain_ranges.remove(range.clone());
                } else if result == Err(Errno::EIO) && request.lock_type != LockType::Write {
                    holder.add_uncertain_ranges(&range);
                }
                match (is_unlock, result) {
                    // SQLite ignores the failure of its last unlock, and never repeats it.
                    (true, Ok(true) | Err(Errno::EIO)) => holder.ranges.remove(range),
                    (false, Ok(true)) => holder.ranges.insert(range, request.lock_type),
                    _ => {}
                }
            }
            holders.retain(|holder| !holder.is_empty() || holder.has_failed_request);
        });
        result
    }

    /// Returns the ID and the handle of the holder. A new holder takes `bound_file`.
    fn begin_request(
        &self,
        bound_file: File,
        request: LockRequest,
        is_binding: bool,
    ) -> (u64, File) {
        self.update_holders(bound_file.key(), |holders| {
            let holder = match holders.iter().position(|holder| holder.is_sender_of(&request)) {
                Some(index) => &mut holders[index],
                None => holders.push_mut(Holder {
                    id: self.last_holder_id.fetch_add(1, Ordering::Relaxed) + 1,
                    last_request: request,
                    file: bound_file,
                    ranges: RangeMap::new(),
                    has_failed_request: false,
                    uncertain_ranges: RangeSet::new(),
                    running_request_count: 0,
                    is_binding,
                    process_id: request.process_id,
                }),
            };
            holder.last_request = request;
            holder.is_binding |= is_binding;
            if request.lock_type != LockType::Unlock {
                holder.process_id = request.process_id;
            }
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
pub(crate) async fn try_release_holder(holder: &Holder) -> bool {
    let unlock =
        LockRequest { range: ALL_RANGES, lock_type: LockType::Unlock, ..holder.last_request };
    let result = holder.file.set_lock(unlock.build_lock(holder.id), future::ready(())).await;
    !result.is_err_and(|error| {
        matches!(error.kind, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown)
    })
}
