//! Reports lost buffered writes to the calls that depend on them.
//!
//! As on NFS, `fsync` fails once on each descriptor that was open together with the failed one. As on
//! Linux, a loss that no `fsync` has reported fails the next `fsync` of the file. A `close` does not
//! count, because `dup2`, `execve` and an exit discard its error.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use piecelog_client::FileKey;

use crate::error::{Result, convert_error};
use crate::files::Files;
use crate::files::handles::OpenFile;

#[derive(Default)]
pub(crate) struct SharedLosses {
    /// The error of each other open that has lost writes, or `None` once it has been reported.
    errors: Mutex<BTreeMap<FileHandle, Option<Errno>>>,
    /// Whether an `fsync` has reported the loss of this open.
    is_reported: AtomicBool,
}

impl OpenFile {
    pub(crate) fn find_buffer_loss(&self) -> Option<Errno> {
        self.get_writer()?.find_buffer_loss()
    }

    /// Fails if buffered writes of this open are known to be lost.
    pub(crate) fn require_intact_buffer(&self) -> Result<()> {
        self.find_buffer_loss().map_or(Ok(()), Err)
    }

    /// Must precede each use of the latest version that bypasses the buffer. After a revocation of the
    /// delegation, that version lacks writes whose loss only their commit reveals.
    pub(crate) async fn require_committed_writes(&self) -> Result<()> {
        if !self.is_snapshot() {
            self.file.commit_buffer().await.map_err(convert_error)?;
        }
        self.require_intact_buffer()
    }
}

impl Files {
    /// Passes the loss of each open of the file `key` to its other opens.
    pub(crate) fn share_losses(&self, key: FileKey) {
        if !self.kernel.options.write_back {
            return;
        }
        let opens = self.opens.list_entries(|open_file| open_file.file.key() == key);
        for (handle, failed_file) in &opens {
            let Some(error) = failed_file.find_buffer_loss() else { continue };
            for (_, open_file) in opens.iter().filter(|(other, _)| other != handle) {
                open_file.shared_losses.errors.lock().entry(*handle).or_insert(Some(error));
            }
        }
    }

    /// Returns the result that the losses of other opens give to an `fsync` of `open_file`.
    pub(crate) fn take_shared_loss(&self, open_file: &OpenFile) -> Result<()> {
        if !self.kernel.options.write_back {
            return Ok(());
        }
        let (key, mut losses) = (open_file.file.key(), self.unreported_losses.lock());
        self.share_losses(key);
        let mut errors = open_file.shared_losses.errors.lock();
        let error = errors.values_mut().filter_map(Option::take).last();
        // This call reports each known loss, unless an earlier one has.
        let opens = self.opens.list_items(|other| other.file.key() == key);
        (opens.iter().filter(|other| other.find_buffer_loss().is_some()))
            .for_each(|other| other.shared_losses.is_reported.store(true, Relaxed));
        losses.remove(&key).or(error).map_or(Ok(()), Err)
    }

    /// Must precede the release of `handle`, so that it counts as open until its buffered writes have
    /// ended. The `flush` of an exiting process does not wait for that.
    pub(crate) async fn finish_writes(&self, handle: FileHandle) {
        let Ok(open_file) = self.opens.get_item(handle) else { return };
        let Some(writer) = open_file.get_writer() else { return };
        writer.commit_writes().await;
        if let Some(error) = writer.find_buffer_loss() {
            let (key, mut losses) = (open_file.file.key(), self.unreported_losses.lock());
            self.share_losses(key);
            if !open_file.shared_losses.is_reported.load(Relaxed) {
                losses.insert(key, error);
            }
        }
    }
}
