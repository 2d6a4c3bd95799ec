//! Gives the kernel new attributes of open nodes, by looking them up under a reserved name.
//!
//! A notification cannot lower a size. It also waits for locked pages while it holds `/dev/fuse`, so a
//! mount that is killed during one never exits.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use fuser::asynchronous::EntryResponse;
use fuser::{Errno, FileAttr, Generation, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::attributes::{VersionStatus, build_attributes};
use crate::error::Result;
use crate::helper_threads::start_helper_thread;
use crate::mount::Mount;

/// It is not UTF-8, so no file has it.
const RESERVED_NAME: &[u8] = b"\xff";
const MAX_ATTEMPT_COUNT: usize = 16;

pub(crate) type Update = (INodeNo, VersionStatus);

pub(crate) struct AttributeLookups {
    path: PathBuf,
    /// The response that each thread of this process is waiting for.
    pending_updates: Mutex<FxHashMap<u32, Update>>,
}

impl AttributeLookups {
    pub(crate) fn new(mount_directory: &Path) -> Self {
        let path = mount_directory.join(OsStr::from_bytes(RESERVED_NAME));
        Self { path, pending_updates: Mutex::default() }
    }

    pub(crate) async fn send_attributes(self: &Arc<Self>, updates: Vec<Update>) -> Result<()> {
        let lookups = self.clone();
        start_helper_thread(move || lookups.look_up_nodes(updates), drop).await.map_err(|error| {
            tracing::warn!(%error, "cannot update an open file; the mount point may have moved");
            Errno::EIO
        })
    }

    fn look_up_nodes(&self, updates: Vec<Update>) -> io::Result<()> {
        let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
        let result = updates.into_iter().try_for_each(|update| {
            self.pending_updates.lock().insert(thread_id, update);
            self.look_up_until_applied(update.1)
        });
        self.pending_updates.lock().remove(&thread_id);
        result
    }

    /// The kernel ignores the response if a write through the node has completed since the request.
    fn look_up_until_applied(&self, status: VersionStatus) -> io::Result<()> {
        let (flags, mask) = (AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE | StatxFlags::MTIME);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let cached = match statx(CWD, &self.path, flags, mask) {
                // The node has been closed meanwhile.
                Err(rustix::io::Errno::BADF) => return Ok(()),
                result => result?,
            };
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

impl Mount {
    pub(crate) fn build_update_entry(&self, (number, status): Update) -> Result<EntryResponse> {
        let node = self.nodes.lock().repeat_lookup(number)?.clone();
        // A write through the node may have extended it since the update began.
        let size = self.kernel_cache.find_size(node.get_file_key()?, number).unwrap_or(status.size);
        // The kernel drops the pages if the time differs.
        let mtime = SystemTime::UNIX_EPOCH + status.compute_unique_time();
        let attributes = FileAttr { ino: number, size, mtime, ..build_attributes(&node, status) };
        Ok(EntryResponse::new(Duration::ZERO, Duration::ZERO, attributes, Generation(0)))
    }
}
