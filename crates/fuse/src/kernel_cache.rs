//! Keeps the kernel's size and pages of each descriptor that reads the latest version up to date.
//!
//! `sendfile`, `splice` and `copy_file_range` use both without sending a request. Each open has a node
//! of its own, so the kernel does not even notice writes through other descriptors. The mount therefore
//! updates the kernel before it answers any request that reveals a newer version, and watches the file
//! for the writes of other machines. journal/mount.md has the rejected designs.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, mem, thread};

use fuser::{INodeNo, Notifier};
use futures::StreamExt;
use parking_lot::Mutex;
use piecelog_client::{File, FileKey, Version, VersionSelector};
use rustc_hash::FxHashMap;
use tokio::task::{AbortHandle, spawn_blocking};

use crate::attributes::VersionStatus;
use crate::session::close_thread_descriptors;
use crate::system_call::find_seek_descriptor;

/// The least time between two requests of a watch, which bounds the load on a busy file's log group.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct KernelCache(Mutex<FxHashMap<FileKey, (Arc<CachedFile>, AbortHandle)>>);

struct CachedFile {
    file: File,
    notifier: Notifier,
    nodes: Mutex<FxHashMap<INodeNo, CachedNode>>,
    /// Orders the notifications and the responses with attributes.
    update_lock: tokio::sync::Mutex<()>,
}

struct CachedNode {
    /// The newest version whose size the kernel has received.
    version: Version,
    /// The bounds of the kernel's size. They differ after a truncation, because the kernel ignores
    /// the attributes in a response if it has received a notification since the request.
    min_size: u64,
    max_size: u64,
    /// Whether a private mapping or `posix_fadvise` has read pages since the last invalidation.
    has_pages: bool,
}

impl KernelCache {
    /// Adds a node for which the kernel has the size of `status`.
    pub(crate) fn add_node(
        &self,
        file: &File,
        notifier: &Notifier,
        number: INodeNo,
        status: VersionStatus,
    ) {
        let mut files = self.0.lock();
        let (cached, _) = files.entry(file.key()).or_insert_with(|| {
            let cached = Arc::new(CachedFile {
                file: file.clone(),
                notifier: notifier.clone(),
                nodes: Mutex::default(),
                update_lock: Default::default(),
            });
            (cached.clone(), tokio::spawn(cached.watch_file(status.version)).abort_handle())
        });
        cached.nodes.lock().entry(number).or_insert(status.into()).record_response(status);
    }

    pub(crate) fn remove_node(&self, key: FileKey, number: INodeNo) {
        let mut files = self.0.lock();
        let Some((cached, watch)) = files.get(&key) else { return };
        cached.nodes.lock().remove(&number);
        if cached.nodes.lock().is_empty() {
            watch.abort();
            files.remove(&key);
        }
    }

    /// Records that the kernel extends the node `number` to `end` by itself.
    pub(crate) fn record_write(&self, key: FileKey, number: INodeNo, end: u64) {
        if let Some(cached) = self.find_file(key) {
            cached.update_node(number, |node| node.raise_bounds(end));
        }
    }

    /// Must precede each read into the page cache.
    pub(crate) fn record_page_read(&self, key: FileKey, number: INodeNo) {
        if let Some(cached) = self.find_file(key) {
            cached.update_node(number, |node| node.has_pages = true);
        }
    }

    /// Updates all nodes of the file, if one of them has pages or may be smaller than `end`.
    pub(crate) async fn refresh_file(&self, key: FileKey, end: u64) {
        // A failure does not undo the caller's operation, and the watch repeats the update.
        if let Some(cached) = self.find_file(key)
            && cached.nodes.lock().values().any(|node| node.has_pages || node.min_size < end)
            && let Ok(status) = cached.file.stat().await
        {
            cached.update_kernel(status.into()).await;
        }
    }

    /// Must precede each response that gives `thread_id` the attributes `status` of node `number`.
    pub(crate) async fn record_attributes(
        &self,
        key: FileKey,
        number: INodeNo,
        status: VersionStatus,
        thread_id: u32,
    ) {
        let Some(cached) = self.find_file(key) else { return };
        // Such a request comes from `prepare_seek`, which holds `update_lock`.
        if Path::new(&format!("/proc/self/task/{thread_id}")).exists() {
            return cached.update_node(number, |node| *node = CachedNode::from(status));
        }
        cached.update_kernel(status).await;
        let _guard = cached.update_lock.lock().await;
        cached.update_node(number, |node| node.record_response(status));
    }

    /// Makes the kernel's size exact, because `lseek` uses it instead of the response. Only a `stat`
    /// without a concurrent notification is certain to lower it.
    pub(crate) async fn prepare_seek(&self, key: FileKey, number: INodeNo, thread_id: u32) {
        let Some(cached) = self.find_file(key) else { return };
        let _guard = cached.update_lock.lock().await;
        if cached.nodes.lock().get(&number).is_some_and(|node| node.min_size != node.max_size)
            && let Err(error) = stat_seek_descriptor(thread_id).await
        {
            tracing::debug!(thread_id, %error, "cannot refresh the size before a seek");
        }
    }

    fn find_file(&self, key: FileKey) -> Option<Arc<CachedFile>> {
        self.0.lock().get(&key).map(|(cached, _)| cached.clone())
    }
}

impl CachedFile {
    async fn watch_file(self: Arc<Self>, mut version: Version) {
        loop {
            // A file that is closed within this time costs no request.
            tokio::time::sleep(WATCH_INTERVAL).await;
            let mut versions = self.file.watch(VersionSelector::Latest, version.next());
            if let Some(Ok(reached)) = versions.next().await
                && self.update_kernel(reached.status.into()).await
            {
                version = reached.version;
            }
        }
    }

    /// Returns whether every node now reflects `status` or a later version.
    async fn update_kernel(&self, status: VersionStatus) -> bool {
        self.invalidate_pages(status.version).await;
        self.raise_sizes(status).await
    }

    async fn invalidate_pages(&self, version: Version) {
        let _guard = self.update_lock.lock().await;
        let take_outdated = |(&number, node): (&INodeNo, &mut CachedNode)| {
            (node.version < version && mem::take(&mut node.has_pages)).then_some(number)
        };
        let numbers: Vec<_> = self.nodes.lock().iter_mut().filter_map(take_outdated).collect();
        for number in numbers {
            let notifier = self.notifier.clone();
            let _ = spawn_blocking(move || notifier.inval_inode(number, 0, 0)).await;
        }
    }

    async fn raise_sizes(&self, status: VersionStatus) -> bool {
        if self.list_smaller_nodes(status).is_empty() {
            return true;
        }
        // The only notification that changes a size stores data in the page cache.
        let last_offset = status.size - 1;
        let last_byte = self.file.read(last_offset, 1).await.map(|result| result.data);
        let Ok(&[last_byte]) = last_byte.as_deref() else { return false };
        let _guard = self.update_lock.lock().await;
        let (mut numbers, notifier) = (self.list_smaller_nodes(status), self.notifier.clone());
        let notifications = spawn_blocking(move || {
            numbers.retain(|&number| {
                let result = notifier.store(number, last_offset, &[last_byte]);
                result.and(notifier.inval_inode(number, 0, 0)).is_ok()
            });
            numbers
        });
        for number in notifications.await.unwrap_or_default() {
            self.update_node(number, |node| {
                node.version = status.version;
                node.raise_bounds(status.size);
            });
        }
        self.list_smaller_nodes(status).is_empty()
    }

    fn list_smaller_nodes(&self, status: VersionStatus) -> Vec<INodeNo> {
        let nodes = self.nodes.lock();
        let is_smaller =
            |node: &CachedNode| node.version <= status.version && node.min_size < status.size;
        nodes.iter().filter(|(_, node)| is_smaller(node)).map(|(&number, _)| number).collect()
    }

    fn update_node(&self, number: INodeNo, update: impl FnOnce(&mut CachedNode)) {
        self.nodes.lock().entry(number).and_modify(update);
    }
}

impl CachedNode {
    fn record_response(&mut self, VersionStatus { version, size, .. }: VersionStatus) {
        self.version = self.version.max(version);
        (self.min_size, self.max_size) = (self.min_size.min(size), self.max_size.max(size));
    }

    fn raise_bounds(&mut self, size: u64) {
        (self.min_size, self.max_size) = (self.min_size.max(size), self.max_size.max(size));
    }
}

impl From<VersionStatus> for CachedNode {
    fn from(VersionStatus { version, size, .. }: VersionStatus) -> Self {
        Self { version, min_size: size, max_size: size, has_pages: false }
    }
}

async fn stat_seek_descriptor(thread_id: u32) -> io::Result<()> {
    let path = format!("/proc/{thread_id}/fd/{}", find_seek_descriptor(thread_id).await?);
    let stat_path = move || close_thread_descriptors().and_then(|()| fs::metadata(path));
    let thread = thread::Builder::new().spawn(stat_path)?;
    spawn_blocking(|| thread.join().expect("the thread does not panic")).await?.map(drop)
}
