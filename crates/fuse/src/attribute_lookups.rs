//! Gives the kernel new attributes of open nodes, by looking them up under a reserved name.
//!
//! A notification cannot lower a size. It also waits for locked pages while it holds `/dev/fuse`, so a
//! mount that is killed during one never exits.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use fuser::asynchronous::EntryResponse;
use fuser::{FileAttr, Generation, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{Mode, OFlags, open};
use tokio::task::spawn_blocking;

use crate::attributes::{VersionStatus, build_attributes};
use crate::error::Result;
use crate::mount::Mount;
use crate::session::close_thread_descriptors;

/// It is not UTF-8, so no file has it.
const RESERVED_NAME: &[u8] = b"\xff";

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

    pub(crate) async fn send_attributes(self: &Arc<Self>, updates: Vec<Update>) {
        let lookups = self.clone();
        let run_thread = || thread::spawn(move || lookups.look_up_nodes(updates)).join();
        let result = spawn_blocking(run_thread).await;
        if !matches!(result, Ok(Ok(Ok(())))) {
            tracing::warn!(?result, "cannot update the attributes of an open file");
        }
    }

    fn look_up_nodes(&self, updates: Vec<Update>) -> io::Result<()> {
        close_thread_descriptors()?;
        let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
        for update in updates {
            self.pending_updates.lock().insert(thread_id, update);
            // The lookup fails if the node has been closed meanwhile.
            let _ = open(&self.path, OFlags::PATH, Mode::empty());
        }
        self.pending_updates.lock().remove(&thread_id);
        Ok(())
    }

    pub(crate) fn find_update(&self, thread_id: u32) -> Option<Update> {
        self.pending_updates.lock().get(&thread_id).copied()
    }
}

impl Mount {
    pub(crate) fn build_update_entry(&self, (number, status): Update) -> Result<EntryResponse> {
        let attributes = build_attributes(self.nodes.lock().repeat_lookup(number)?, status);
        // The kernel drops the pages if the time differs, but commit times are whole milliseconds.
        let mtime = attributes.mtime + Duration::from_nanos(status.version.0 % 999_999 + 1);
        let attributes = FileAttr { ino: number, mtime, ..attributes };
        Ok(EntryResponse::new(Duration::ZERO, Duration::ZERO, attributes, Generation(0)))
    }
}
