//! Open files. A read-only one is a pinned version, and any other follows the latest version.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use fuser::asynchronous::OpenResponse;
use fuser::{Errno, FileHandle, FopenFlags, INodeNo, OpenAccMode, OpenFlags};
use futures::TryStreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use piecelog_client::{ByteRange, File, FileKey, Snapshot, TransactionMode, VersionSelector};
use piecelog_proto::LeaseId;
use rustc_hash::FxHashMap;

use crate::attributes::{VersionStatus, describe_snapshot};
use crate::batch::PendingVersion;
use crate::error::{Result, convert_error};
use crate::holds::Hold;
use crate::mount::Mount;
use crate::nodes::Node;
use crate::parallel_readahead::ParallelReadahead;
use crate::prefetch::Prefetcher;
use crate::system_call::{is_copy_shortened, is_splicing};
use crate::thread_status::find_process_id;
use crate::writer::Writer;

pub(crate) struct HandleTable<T> {
    items: Mutex<FxHashMap<FileHandle, Arc<T>>>,
    next_handle: AtomicU64,
}

impl<T> HandleTable<T> {
    pub(crate) fn new() -> Self {
        Self { items: Mutex::default(), next_handle: AtomicU64::new(1) }
    }

    pub(crate) fn insert_item(&self, item: Arc<T>) -> FileHandle {
        let handle = FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed));
        self.items.lock().insert(handle, item);
        handle
    }

    pub(crate) fn get_item(&self, handle: FileHandle) -> Result<Arc<T>> {
        self.items.lock().get(&handle).cloned().ok_or(Errno::EBADF)
    }

    pub(crate) fn remove_item(&self, handle: FileHandle) -> Result<Arc<T>> {
        self.items.lock().remove(&handle).ok_or(Errno::EBADF)
    }
}

pub(crate) struct OpenFile {
    pub(crate) file: File,
    /// The last lease that was known, at the time of the open, to have ended with locks held.
    pub(crate) last_lost_lease: Option<LeaseId>,
    /// The process that opened the file, unless it is a snapshot.
    pub(crate) process_id: Option<u32>,
    access: Access,
    readahead: ParallelReadahead,
    _hold: Hold,
    /// An earlier open of the same node, which must continue to determine its attributes.
    _first_open: Option<Arc<OpenFile>>,
}

enum Access {
    Snapshot(Prefetcher, VersionStatus),
    Latest(Box<Writer>),
}

impl OpenFile {
    pub(crate) fn is_snapshot(&self) -> bool {
        self.get_writer().is_none()
    }

    pub(crate) fn get_writer(&self) -> Option<&Writer> {
        match &self.access {
            Access::Snapshot(..) => None,
            Access::Latest(writer) => Some(writer),
        }
    }

    pub(crate) fn get_selector(&self) -> VersionSelector {
        match &self.access {
            Access::Snapshot(prefetcher, _) => {
                VersionSelector::Number(prefetcher.snapshot.version())
            }
            Access::Latest(_) => VersionSelector::Latest,
        }
    }

    pub(crate) async fn fetch_status(&self) -> Result<VersionStatus> {
        match &self.access {
            Access::Snapshot(_, status) => Ok(*status),
            Access::Latest(writer) => writer.fetch_status(&self.file).await,
        }
    }

    /// Unless the read `is_direct`, it fills the page cache.
    pub(crate) async fn read_range(
        &self,
        thread_id: u32,
        is_direct: bool,
        offset: u64,
        length: u64,
    ) -> Result<Bytes> {
        match &self.access {
            Access::Snapshot(prefetcher, _) if is_direct => {
                prefetcher.read_range(offset, length).await
            }
            Access::Snapshot(prefetcher, _) => {
                let range = ByteRange::new(offset, offset + length);
                self.readahead
                    .serve_request(thread_id, range, prefetcher.read_range(offset, length))
                    .await
            }
            Access::Latest(writer) if is_direct => {
                writer.read_part(&self.file, thread_id, offset, length).await
            }
            // In some kernels, splicing ignores `FOPEN_DIRECT_IO`, and would return these pages
            // again after they are overwritten. `EINVAL` makes callers fall back to `read`.
            Access::Latest(_) if is_splicing(thread_id).await => Err(Errno::EINVAL),
            Access::Latest(_) => {
                Ok(self.file.read(offset, length).await.map_err(convert_error)?.data)
            }
        }
    }

    pub(crate) async fn commit_batch(&self) -> Result<()> {
        match &self.access {
            Access::Snapshot(..) => Ok(()),
            Access::Latest(writer) => writer.commit_batch().await,
        }
    }
}

impl Mount {
    /// Opens `node`, and records in it the open file that determines its attributes.
    pub(crate) async fn open_node(
        &self,
        thread_id: u32,
        node: &mut Node,
        flags: OpenFlags,
    ) -> Result<(FileHandle, OpenResponse)> {
        self.open_file(thread_id, node, flags)
            .await
            .map_err(|error| self.request_new_lookup(node, error))
    }

    async fn open_file(
        &self,
        thread_id: u32,
        node: &mut Node,
        flags: OpenFlags,
    ) -> Result<(FileHandle, OpenResponse)> {
        let key = node.get_file_key()?;
        let is_read_only =
            flags.acc_mode() == OpenAccMode::O_RDONLY && flags.0 & libc::O_TRUNC == 0;
        if !is_read_only && (node.selector.is_some() || node.is_pinned == Some(true)) {
            return Err(Errno::EROFS);
        }
        let can_pin = is_read_only && node.selector != Some(VersionSelector::Latest);
        let is_snapshot = *node.is_pinned.get_or_insert(can_pin);
        if !is_snapshot && flags.acc_mode() != OpenAccMode::O_WRONLY {
            self.require_read_guard()?;
        }
        let hold = self.held_files.hold_file(key).await?;
        let first_open = node.open_file.upgrade();
        let (file, access) = if is_snapshot {
            let selector = first_open.as_ref().map(|file| file.get_selector());
            let selector = selector.or(node.selector.clone()).unwrap_or_default();
            let file = self.client.attach_file(key, 0);
            let snapshot = pin_with_reported_size(&file, selector, node.reported_status).await?;
            let status = describe_snapshot(&snapshot).await?;
            (snapshot.file().clone(), Access::Snapshot(Prefetcher::new(snapshot), status))
        } else {
            let file = self.client.open_key(key).await.map_err(convert_error)?;
            if flags.0 & libc::O_TRUNC != 0 && file.stat().await.map_err(convert_error)?.size > 0 {
                file.truncate(0).await.map_err(convert_error)?;
            }
            (file, Access::Latest(Box::new(Writer::new(self.options, *self.device.wait().await))))
        };
        let last_lost_lease = self.locks.find_last_lost_lease(key);
        let file = Arc::new(OpenFile {
            file,
            last_lost_lease,
            process_id: if is_snapshot { None } else { find_process_id(thread_id) },
            access,
            readahead: ParallelReadahead::default(),
            _hold: hold,
            _first_open: first_open.clone(),
        });
        node.open_file = Arc::downgrade(first_open.as_ref().unwrap_or(&file));

        // Direct I/O also makes the kernel refuse shared mappings. Writing back their whole pages
        // would overwrite the bytes of other writers.
        let direct_flags = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES;
        let open_flags = if is_snapshot { FopenFlags::empty() } else { direct_flags };
        let handle = self.files.insert_item(file);
        Ok((handle, OpenResponse::new(handle, open_flags)))
    }

    /// Reports to the kernel cache that the node `number` has just been opened with `flags`.
    pub(crate) async fn track_open(
        &self,
        number: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
    ) -> Result<()> {
        let (node, open_file) = (self.get_node(number)?, self.files.get_item(handle)?);
        let mut status = node.reported_status.unwrap_or_default();
        if flags.0 & libc::O_TRUNC != 0 && status.size > 0 {
            (status.version, status.size) = (status.version.next(), 0);
            self.kernel_cache.refresh_process(&open_file, 0).await;
        }
        if !open_file.is_snapshot() && flags.acc_mode() != OpenAccMode::O_WRONLY {
            self.kernel_cache.add_open(&open_file, number, handle, status);
        }
        Ok(())
    }

    /// No later open uses the pages of a closed node, and the next lookup of its path would
    /// otherwise wait while the kernel frees them.
    pub(crate) fn free_page_cache(&self, number: INodeNo) {
        let is_closed = self.get_node(number).is_ok_and(|node| node.open_file.strong_count() == 0);
        if let Some(notifier) = self.notifier.get().filter(|_| is_closed).cloned() {
            tokio::task::spawn_blocking(move || notifier.inval_inode(number, 0, 0));
        }
    }

    /// Copies `range` of `source` to `offset` of `target` as one version, and returns its length.
    pub(crate) async fn copy_range(
        &self,
        thread_id: u32,
        source: &OpenFile,
        range: ByteRange,
        target: &OpenFile,
        offset: u64,
    ) -> Result<u64> {
        source.commit_batch().await?;
        target.commit_batch().await?;
        let snapshot = source.file.pin(source.get_selector()).await.map_err(convert_error)?;
        self.kernel_cache.refresh_process(source, snapshot.size()).await;
        // The kernel ends `range` at its last known size, which may be that of an earlier version.
        if !source.is_snapshot()
            && range.end < snapshot.size()
            && is_copy_shortened(thread_id, range.len()).await
        {
            return Err(Errno::EINVAL);
        }
        let mut chunks = snapshot.scan(range.start, range.len());
        let target_file = self.locks.select_write_handle(target, None);
        let mut version = PendingVersion::new(&target_file, TransactionMode::Write);
        let mut byte_count = 0;
        while let Some(chunk) = chunks.try_next().await.map_err(convert_error)? {
            let chunk_offset = offset + byte_count;
            byte_count += chunk.len() as u64;
            version.add_part(chunk_offset, chunk).await?;
        }
        if byte_count > 0 {
            version.commit().await?;
        }
        Ok(byte_count)
    }

    /// Commits the batched writes to the file `key`, or to all files.
    pub(crate) async fn commit_batches(&self, key: Option<FileKey>) -> Result<()> {
        if !self.options.batch_writes {
            return Ok(());
        }
        let mut files: Vec<_> = self.files.items.lock().values().cloned().collect();
        files.retain(|open_file| key.is_none_or(|key| key == open_file.file.key()));
        join_all(files.iter().map(|file| file.commit_batch())).await.into_iter().collect()
    }
}

/// Pins `selector`, or the `reported` version if the size has changed since. `sendfile`, `splice`,
/// `copy_file_range` and `mmap` use the size that the kernel fetched earlier in the same `open`.
async fn pin_with_reported_size(
    file: &File,
    selector: VersionSelector,
    reported: Option<VersionStatus>,
) -> Result<Snapshot> {
    let snapshot = file.pin(selector).await.map_err(convert_error)?;
    match reported.filter(|status| status.size != snapshot.size()) {
        Some(status) => {
            file.pin(VersionSelector::Number(status.version)).await.map_err(convert_error)
        }
        None => Ok(snapshot),
    }
}
