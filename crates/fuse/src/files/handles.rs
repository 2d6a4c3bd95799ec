//! Open files. A read-only one is a pinned version, and any other follows the latest version.

use std::any::Any;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo};
use futures::TryStreamExt;
use parking_lot::Mutex;
use piecelog_client::{
    ByteRange, Error, ErrorKind, File, FileKey, RequiredLocks, TransactionMode, VersionSelector,
};
use rustc_hash::FxHashMap;

use crate::caller::Caller;
use crate::caller::system_call::{Activity, find_activity, is_copy_shortened};
use crate::error::{
    Result, convert_attempt_error, convert_error, convert_read_error, repeat_attempts,
};
use crate::files::Files;
use crate::files::holds::OpenFileReference;
use crate::files::lost_buffers::SharedLosses;
use crate::files::parallel_readahead::ParallelReadahead;
use crate::files::pending_version::PendingVersion;
use crate::files::pinned_version::PinnedVersion;
use crate::files::prefetch::MAX_SMALL_FILE_BYTES;
use crate::files::writer::Writer;
use crate::kernel_cache::attributes::VersionStatus;
use crate::kernel_cache::mount_root::MountRoot;
use crate::kernel_cache::nodes::{Node, NodeOpen};

/// The kernel releases a file and its `flock` only after `close` has returned. A request that conflicts
/// with them waits this long, or a program that opens the file again would conflict with itself.
pub(crate) const RELEASE_DELAY: Duration = Duration::from_millis(250);

pub(crate) struct HandleTable<T> {
    items: Mutex<FxHashMap<FileHandle, Arc<T>>>,
    next_handle: AtomicU64,
}

impl<T> HandleTable<T> {
    pub(crate) fn new(counter_start: u64) -> Self {
        Self { items: Mutex::default(), next_handle: AtomicU64::new(counter_start + 1) }
    }

    pub(crate) fn allocate_handle(&self) -> FileHandle {
        FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed))
    }

    pub(crate) fn insert_at(&self, handle: FileHandle, item: Arc<T>) {
        self.items.lock().insert(handle, item);
    }

    pub(crate) fn insert_item(&self, item: Arc<T>) -> FileHandle {
        let handle = self.allocate_handle();
        self.insert_at(handle, item);
        handle
    }

    /// An unknown handle is one of a killed mount that could not be restored.
    pub(crate) fn get_item(&self, handle: FileHandle) -> Result<Arc<T>> {
        self.items.lock().get(&handle).cloned().ok_or(Errno::ESTALE)
    }

    pub(crate) fn list_entries(
        &self,
        is_selected: impl Fn(&T) -> bool,
    ) -> Vec<(FileHandle, Arc<T>)> {
        let items = self.items.lock();
        let entries = items.iter().filter(|(_, item)| is_selected(item));
        entries.map(|(&handle, item)| (handle, item.clone())).collect()
    }

    pub(crate) fn list_items(&self, is_selected: impl Fn(&T) -> bool) -> Vec<Arc<T>> {
        self.items.lock().values().filter(|item| is_selected(item)).cloned().collect()
    }

    pub(crate) fn count_items(&self) -> usize {
        self.items.lock().len()
    }

    pub(crate) fn remove_item(&self, handle: FileHandle) -> Result<Arc<T>> {
        self.items.lock().remove(&handle).ok_or(Errno::EBADF)
    }
}

pub(crate) struct OpenFile {
    pub(crate) file: File,
    /// The process that opened the file.
    pub(crate) process_id: Option<u32>,
    /// The start of that process's stack, which `fork` keeps and `execve` changes.
    pub(crate) stack_address: Option<u64>,
    /// Until this is set, that process has the file open.
    pub(crate) has_closed_descriptor: AtomicBool,
    /// The `st_ino`, which never changes.
    pub(crate) inode_number: INodeNo,
    /// The node, from the end of the open.
    pub(crate) number: OnceLock<INodeNo>,
    /// Whether the name selects a version or a tag, which no lock can change.
    pub(crate) has_selected_version: bool,
    pub(crate) access: Access,
    pub(crate) readahead: ParallelReadahead,
    pub(crate) shared_losses: SharedLosses,
    pub(crate) root: Arc<MountRoot>,
    pub(crate) _hold: OpenFileReference,
    /// An earlier open of the same node, which must continue to determine its attributes.
    pub(crate) _first_open: Option<Arc<OpenFile>>,
}

pub(crate) enum Access {
    Snapshot(Box<PinnedVersion>),
    Latest(Box<Writer>),
}

impl NodeOpen for OpenFile {
    fn get_inode_number(&self) -> INodeNo {
        self.inode_number
    }
}

impl OpenFile {
    /// Returns the first of the current opens of `node`.
    pub(crate) fn from_node(node: &Node) -> Option<Arc<Self>> {
        Arc::<dyn Any + Send + Sync>::downcast(node.find_first_open()?).ok()
    }

    pub(crate) fn is_snapshot(&self) -> bool {
        self.get_writer().is_none()
    }

    pub(crate) fn get_writer(&self) -> Option<&Writer> {
        match &self.access {
            Access::Snapshot(..) => None,
            Access::Latest(writer) => Some(writer),
        }
    }

    fn use_selector(&self) -> VersionSelector {
        match &self.access {
            Access::Snapshot(version) => {
                VersionSelector::Number(version.use_version().snapshot.version())
            }
            Access::Latest(_) => VersionSelector::Latest,
        }
    }

    pub(crate) async fn fetch_status(&self) -> Result<VersionStatus> {
        match &self.access {
            Access::Snapshot(version) => Ok(version.get_status()),
            Access::Latest(_) => {
                // This also commits the buffer.
                let status = self.file.stat().await.map_err(convert_error)?;
                self.require_intact_buffer().map(|()| status.into())
            }
        }
    }

    /// Unless the read `is_direct`, it fills the page cache. A read of the latest version requires the
    /// locks of `read_handle`.
    pub(crate) async fn read_range(
        &self,
        read_handle: &File,
        caller: Caller,
        is_direct: bool,
        offset: u64,
        length: u64,
    ) -> Result<Bytes> {
        match &self.access {
            Access::Snapshot(version) if is_direct => {
                version.use_version().read_range(offset, length).await
            }
            Access::Snapshot(version) => {
                let range = ByteRange::new(offset, offset + length);
                self.readahead
                    .serve_request(
                        caller.thread_id,
                        range,
                        version.use_version().read_range(offset, length),
                    )
                    .await
            }
            Access::Latest(writer) if is_direct => {
                writer.read_part(read_handle, caller, offset, length).await
            }
            // In some kernels, splicing ignores `FOPEN_DIRECT_IO`, and would return these pages
            // again after they are overwritten. `EINVAL` makes callers fall back to `read`.
            Access::Latest(_)
                if matches!(find_activity(caller.thread_id).await, Activity::Splice { .. }) =>
            {
                Err(Errno::EINVAL)
            }
            Access::Latest(_) => {
                self.require_committed_writes().await?;
                let data = self.file.read(offset, length).await.map_err(convert_read_error)?.data;
                let locks = read_handle.get_required_locks();
                locks.confirm_locks().await.map(|()| data).map_err(convert_read_error)
            }
        }
    }
}

impl Files {
    /// Makes the writes through the node `number` of `open_file` visible to the mappings of other opens.
    pub(crate) async fn publish_writes(
        &self,
        thread_id: u32,
        number: INodeNo,
        open_file: &OpenFile,
    ) {
        if let Some(writer) = open_file.get_writer() {
            writer.forget_call(thread_id);
            writer.commit_writes().await;
            if writer.find_buffer_loss().is_some() {
                self.share_losses(open_file.file.key());
            }
            self.kernel.cache.publish_writes(open_file.file.key(), number).await;
        }
    }

    /// Returns the size that the kernel has of the node `number`, as far as the mount knows.
    pub(crate) fn find_cached_size(&self, key: FileKey, number: INodeNo) -> Result<u64> {
        let cached_size = self.kernel.nodes.lock().get_node(number)?.cached_size;
        Ok(self.kernel.cache.find_size(key, number).unwrap_or(cached_size))
    }

    /// Records that the kernel extends the node `number` of the file `key` to `end` by itself.
    pub(crate) async fn record_write(&self, key: FileKey, number: INodeNo, end: u64) {
        if let Ok(node) = self.kernel.nodes.lock().get_node(number) {
            node.cached_size = node.cached_size.max(end);
        }
        self.kernel.cache.record_write(key, number, end).await;
    }

    /// Updates the nodes of the process that opened `open_file`, if the file may extend to `end`.
    pub(crate) async fn refresh_process(&self, open_file: &OpenFile, end: u64) {
        self.kernel.cache.refresh_process(open_file.file.key(), open_file.process_id, end).await;
    }

    /// Makes the next `fstat` of each pinned version whose node satisfies `is_selected` send a request.
    pub(crate) fn invalidate_attributes(&self, is_selected: impl Fn(&Node) -> bool) {
        for open_file in self.opens.list_items(OpenFile::is_snapshot) {
            if let Some(&number) = open_file.number.get()
                && self.kernel.nodes.lock().get_node(number).is_ok_and(|node| is_selected(node))
            {
                // This fails only if the kernel has forgotten the node.
                let _ = self.kernel.notifier.wait().inval_inode(number, -1, 0);
            }
        }
    }

    /// No later open uses the pages of a closed node unless its version is fixed, and the next lookup of its
    /// path would otherwise wait while the kernel frees them. For a small file, that is faster than a
    /// notification.
    pub(crate) fn free_page_cache(&self, number: INodeNo) {
        let is_due = (self.kernel.get_node(number)).is_ok_and(|node| {
            !node.is_open()
                && node.find_fixed_version().is_none()
                && node.cached_size > MAX_SMALL_FILE_BYTES
        });
        if let Some(notifier) = self.kernel.notifier.get().filter(|_| is_due).cloned() {
            tokio::task::spawn_blocking(move || notifier.inval_inode(number, 0, 0));
        }
    }

    /// Copies `range` of `source` to `offset` of `target` as one version, and returns its length.
    /// A read of the latest version requires `source_locks`.
    pub(crate) async fn copy_range(
        &self,
        thread_id: u32,
        source: &OpenFile,
        source_locks: &RequiredLocks,
        range: ByteRange,
        target_file: &File,
        offset: u64,
    ) -> Result<u64> {
        let attempt = || self.try_copy(thread_id, source, source_locks, range, target_file, offset);
        repeat_attempts(self.client.options().timeout, Errno::EIO, attempt).await
    }

    async fn try_copy(
        &self,
        thread_id: u32,
        source: &OpenFile,
        source_locks: &RequiredLocks,
        range: ByteRange,
        target: &File,
        offset: u64,
    ) -> Result<u64> {
        let mut version = PendingVersion::new(target, TransactionMode::Write);
        // The pin of a cached version is deferred, so that version may have expired.
        if let Access::Snapshot(pinned) = &source.access
            && let Some(data) = pinned.use_version().find_cached_range(range)
        {
            let byte_count = data.len() as u64;
            if byte_count > 0 {
                version.add_part(offset, data).await?;
                version.commit().await?;
            }
            return Ok(byte_count);
        }
        source.require_committed_writes().await?;
        let snapshot = source.file.pin(source.use_selector()).await.map_err(convert_error)?;
        if !source.is_snapshot() {
            source_locks.confirm_locks().await.map_err(convert_error)?;
        }
        self.refresh_process(source, snapshot.size()).await;
        // The kernel ends `range` at its last known size, which may be that of an earlier version.
        if !source.is_snapshot()
            && range.end < snapshot.size()
            && is_copy_shortened(thread_id, range.len()).await
        {
            return Err(Errno::EINVAL);
        }
        let convert_source_error = |error: Error| match error.kind {
            ErrorKind::VersionExpired if !source.is_snapshot() => Errno::EAGAIN,
            _ => convert_attempt_error(error),
        };
        let mut chunks = snapshot.scan(range.start, range.len());
        let mut byte_count = 0;
        while let Some(chunk) = chunks.try_next().await.map_err(convert_source_error)? {
            let chunk_offset = offset + byte_count;
            byte_count += chunk.len() as u64;
            version.add_part(chunk_offset, chunk).await?;
        }
        if byte_count > 0 {
            version.commit().await?;
        }
        Ok(byte_count)
    }
}
