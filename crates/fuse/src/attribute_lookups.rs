//! Gives the kernel new attributes of open nodes, by looking them up under a reserved name.
//!
//! A notification cannot lower a size. It also waits for locked pages while it holds `/dev/fuse`, so a
//! mount that is killed during one never exits.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use fuser::asynchronous::EntryResponse;
use fuser::{Errno, FileAttr, Generation, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{CWD, Mode, OFlags, SeekFrom, open, seek};
use tokio::sync::SetOnce;

use crate::attributes::{VersionStatus, build_attributes};
use crate::error::Result;
use crate::helper_threads::start_helper_thread;
use crate::mount::{Mount, read_cached_status};
use crate::mount_root::MountRoot;

const MAX_LOOKUP_COUNT: usize = 16;
/// The kernel ignores the response to each seek that overlaps with the event of a read.
const MAX_SEEK_COUNT: usize = 10_000;

pub(crate) type Update = (INodeNo, VersionStatus);

pub(crate) struct AttributeLookups {
    mount_directory: PathBuf,
    device: Arc<SetOnce<u64>>,
    root: Mutex<Weak<MountRoot>>,
    /// The response that each thread of this process is waiting for.
    pending_updates: Mutex<FxHashMap<u32, Update>>,
}

impl AttributeLookups {
    pub(crate) fn new(mount_directory: &Path, device: Arc<SetOnce<u64>>) -> Self {
        Self {
            mount_directory: mount_directory.to_owned(),
            device,
            root: Mutex::default(),
            pending_updates: Mutex::default(),
        }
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
        self.run_updates(updates, Self::look_up_until_applied).await
    }

    pub(crate) async fn send_maximum_size(self: &Arc<Self>, numbers: Vec<INodeNo>) -> Result<()> {
        let updates = numbers.into_iter().map(|number| (number, VersionStatus::FINAL));
        self.run_updates(updates.collect(), Self::seek_until_applied).await
    }

    async fn run_updates(
        self: &Arc<Self>,
        updates: Vec<Update>,
        apply_update: fn(&Path, VersionStatus) -> rustix::io::Result<()>,
    ) -> Result<()> {
        let root = self.acquire_root().await;
        let (lookups, path) = (self.clone(), root.build_reserved_path());
        let apply_updates = move || {
            let result = updates.into_iter().try_for_each(|update| {
                match lookups.run_on_node(update, || apply_update(&path, update.1)) {
                    // The node has been closed meanwhile, or the mount is stopping.
                    Err(rustix::io::Errno::BADF) => Ok(()),
                    result => result,
                }
            });
            Ok(result?)
        };
        start_helper_thread(apply_updates, drop).await.map_err(|error| {
            tracing::warn!(%error, "cannot update an open file; the mount point may have moved");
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

    /// The kernel ignores the response if a write through the node has completed since the request.
    fn look_up_until_applied(path: &Path, status: VersionStatus) -> rustix::io::Result<()> {
        for _ in 0..MAX_LOOKUP_COUNT {
            let cached = read_cached_status(CWD, path)?;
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

    /// A seek holds the inode lock, so no other seek or truncation is in progress when the size changes.
    fn seek_until_applied(path: &Path, status: VersionStatus) -> rustix::io::Result<()> {
        let descriptor = open(path, OFlags::RDONLY, Mode::empty())?;
        for _ in 0..MAX_SEEK_COUNT {
            if seek(&descriptor, SeekFrom::End(0))? == status.size {
                return Ok(());
            }
        }
        Err(rustix::io::Errno::AGAIN)
    }

    pub(crate) fn is_updating(&self, number: INodeNo) -> bool {
        self.pending_updates.lock().values().any(|update| update.0 == number)
    }

    pub(crate) fn find_update(&self, thread_id: u32) -> Option<Update> {
        self.pending_updates.lock().get(&thread_id).copied()
    }
}

impl Mount {
    pub(crate) fn build_update_entry(&self, (number, status): Update) -> Result<EntryResponse> {
        let mut node = self.get_node(number).map_err(|_| Errno::EBADF)?;
        // A write through the node may have extended it since the update began.
        let size = self.kernel_cache.find_size(node.get_file_key()?, number);
        if status == VersionStatus::FINAL {
            // The helper thread opens the node.
            node.entry.mode |= libc::S_IRUSR as u16;
        } else if size.is_some() {
            self.shutdown.require_running().map_err(|_| Errno::EBADF)?;
        }
        self.nodes.lock().repeat_lookup(number)?;
        // The kernel drops the pages if the time differs.
        let mtime = SystemTime::UNIX_EPOCH + status.compute_unique_time();
        let size = size.unwrap_or(status.size);
        let attributes =
            FileAttr { ino: number, size, mtime, nlink: 1, ..build_attributes(&node, status) };
        Ok(EntryResponse::new(Duration::ZERO, Duration::ZERO, attributes, Generation(0)))
    }
}
