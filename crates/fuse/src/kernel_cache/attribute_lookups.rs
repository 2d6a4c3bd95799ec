//! Gives the kernel new attributes of open nodes, by looking them up under a reserved name.
//!
//! A notification cannot lower a size. It also waits for locked pages while it holds `/dev/fuse`, so a
//! mount that is killed during one never exits. If no path leads to the mount after `umount -l`, it
//! requests the attributes through a descriptor of a waiting caller instead.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use fuser::asynchronous::{AttrResponse, EntryResponse};
use fuser::{Errno, FileAttr, Generation, INodeNo};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, statx};
use tokio::sync::SetOnce;

use crate::caller::cached_status::read_cached_status;
use crate::caller::helper_threads::start_helper_thread;
use crate::caller::process_files::open_through_thread;
use crate::error::Result;
use crate::kernel_cache::KernelState;
use crate::kernel_cache::attributes::{VersionStatus, build_attributes};
use crate::kernel_cache::mount_root::MountRoot;

const MAX_LOOKUP_COUNT: usize = 16;

pub(crate) type Update = (INodeNo, VersionStatus);

pub(crate) struct AttributeLookups {
    mount_directory: PathBuf,
    device: Arc<SetOnce<u64>>,
    root: Mutex<Weak<MountRoot>>,
    /// The response that each thread of this process is waiting for.
    pending_updates: Mutex<FxHashMap<u32, Update>>,
    /// The threads in `pending_updates` that use a caller's descriptor.
    descriptor_thread_ids: Mutex<FxHashSet<u32>>,
    /// The threads that wait in a seek or a lock call. The descriptors of any other thread can be
    /// unreadable until its `execve` has closed a file, which may wait for the update.
    caller_ids: Mutex<Vec<u32>>,
}

/// Lets updates use the descriptors of a thread until it is dropped.
pub(crate) struct WaitingCaller<'a> {
    lookups: &'a AttributeLookups,
    thread_id: u32,
}

impl Drop for WaitingCaller<'_> {
    fn drop(&mut self) {
        let mut caller_ids = self.lookups.caller_ids.lock();
        let index = caller_ids.iter().position(|&id| id == self.thread_id);
        caller_ids.swap_remove(index.expect("the caller is registered"));
    }
}

impl AttributeLookups {
    pub(crate) fn new(mount_directory: &Path, device: Arc<SetOnce<u64>>) -> Self {
        Self {
            mount_directory: mount_directory.to_owned(),
            device,
            root: Mutex::default(),
            pending_updates: Mutex::default(),
            descriptor_thread_ids: Mutex::default(),
            caller_ids: Mutex::default(),
        }
    }

    pub(crate) fn register_caller(&self, thread_id: u32) -> WaitingCaller<'_> {
        self.caller_ids.lock().push(thread_id);
        WaitingCaller { lookups: self, thread_id }
    }

    pub(crate) async fn acquire_root(&self) -> Arc<MountRoot> {
        let device = *self.device.wait().await;
        let mut current = self.root.lock();
        let root = current
            .upgrade()
            .unwrap_or_else(|| MountRoot::open(&self.mount_directory, device).into());
        *current = Arc::downgrade(&root);
        root
    }

    pub(crate) async fn send_attributes(self: &Arc<Self>, updates: Vec<Update>) -> Result<()> {
        let apply_update = |lookups: &Self, path: Option<&Path>, update: Update| match path {
            Some(path) => Self::request_until_applied(update.1, || read_cached_status(CWD, path)),
            None => lookups.update_through_caller(update),
        };
        let root = self.acquire_root().await;
        let (lookups, path) = (self.clone(), root.build_reserved_path());
        let apply_updates = move || {
            let result = updates.into_iter().try_for_each(|update| {
                match lookups
                    .run_on_node(update, || apply_update(&lookups, path.as_deref(), update))
                {
                    // The node has been closed meanwhile.
                    Err(rustix::io::Errno::BADF) => Ok(()),
                    result => result,
                }
            });
            Ok(result?)
        };
        start_helper_thread(apply_updates, drop).await.map_err(|error| {
            tracing::warn!(%error, "cannot update an open file; the mount may be detached");
            Errno::EIO
        })
    }

    /// Runs `action` while the reserved path names the node of `update` for this helper thread.
    pub(crate) fn run_on_node<T>(&self, update: Update, action: impl FnOnce() -> T) -> T {
        let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
        self.pending_updates.lock().insert(thread_id, update);
        let result = action();
        self.pending_updates.lock().remove(&thread_id);
        result
    }

    fn update_through_caller(&self, (number, status): Update) -> rustix::io::Result<()> {
        let (device, caller_ids) = (self.device.get(), self.caller_ids.lock().clone());
        let file = caller_ids.into_iter().find_map(|id| open_through_thread(id, number, *device?));
        let file = file.ok_or(rustix::io::Errno::NOENT)?;
        let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
        self.descriptor_thread_ids.lock().insert(thread_id);
        let result = Self::request_until_applied(status, || {
            statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE)?;
            read_cached_status(&file, Path::new(""))
        });
        self.descriptor_thread_ids.lock().remove(&thread_id);
        result
    }

    /// The kernel ignores the response if a write through the node has completed since the request.
    fn request_until_applied(
        status: VersionStatus,
        request_attributes: impl Fn() -> rustix::io::Result<Statx>,
    ) -> rustix::io::Result<()> {
        for _ in 0..MAX_LOOKUP_COUNT {
            let cached = request_attributes()?;
            let time = Duration::new(cached.stx_mtime.tv_sec as u64, cached.stx_mtime.tv_nsec);
            if time == status.compute_unique_time() && cached.stx_size >= status.size {
                return Ok(());
            }
        }
        tracing::debug!(
            "the kernel ignores attributes during a truncation of the node or a copy to it"
        );
        Ok(())
    }

    pub(crate) fn is_updating(&self, number: INodeNo) -> bool {
        self.pending_updates.lock().values().any(|update| update.0 == number)
    }

    pub(crate) fn find_update(&self, thread_id: u32) -> Option<Update> {
        self.pending_updates.lock().get(&thread_id).copied()
    }
}

impl KernelState {
    pub(crate) fn build_update_entry(&self, update: Update) -> Result<EntryResponse> {
        let attributes = self.build_update_attributes(update)?;
        self.nodes.lock().repeat_lookup(update.0)?;
        Ok(EntryResponse::new(Duration::ZERO, Duration::ZERO, attributes, Generation(0)))
    }

    /// Returns the response to a `getattr`, if `thread_id` has sent it in order to apply an update.
    pub(crate) fn find_update_response(&self, thread_id: u32) -> Option<Result<AttrResponse>> {
        let lookups = &self.cache.lookups;
        let update = lookups.find_update(thread_id)?;
        let uses_descriptor = lookups.descriptor_thread_ids.lock().contains(&thread_id);
        uses_descriptor
            .then(|| Ok(AttrResponse::new(Duration::ZERO, self.build_update_attributes(update)?)))
    }

    fn build_update_attributes(&self, (number, status): Update) -> Result<FileAttr> {
        let node = self.get_node(number).map_err(|_| Errno::EBADF)?;
        // A write through the node may have extended it since the update began.
        let size = self.cache.find_size(node.get_file_key()?, number);
        // The kernel drops the pages if the time differs.
        let mtime = SystemTime::UNIX_EPOCH + status.compute_unique_time();
        let size = size.unwrap_or(status.size);
        self.nodes.lock().get_node(number).map_err(|_| Errno::EBADF)?.min_sizes.lower_bounds(size);
        Ok(FileAttr { ino: number, size, mtime, nlink: 1, ..build_attributes(&node, status) })
    }
}
