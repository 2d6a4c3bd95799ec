//! Keeps the kernel's size and pages of each descriptor that reads the latest version up to date.
//!
//! Private mappings and `FIONREAD` use them without a request or a permission event, and so does every
//! call that `read_guard` would check if the mount runs without it. Each open has a node of its own, so
//! the kernel does not even notice writes through other descriptors. The mount therefore updates the
//! nodes of a process before it reveals a newer version to that process, and watches the file for the
//! writes of others.

use std::sync::Arc;
use std::time::Duration;

use fuser::{FileHandle, INodeNo};
use futures::StreamExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use piecelog_client::{File, FileKey, Version, VersionSelector};
use rustc_hash::FxHashMap;
use tokio::task::AbortHandle;

use crate::caller::thread_status::find_process_id;
use crate::error::Result;
use crate::kernel_cache::attribute_lookups::AttributeLookups;
use crate::kernel_cache::attributes::VersionStatus;

/// The least time between two requests of a watch, which bounds the load on a busy file's log group.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct KernelCache {
    pub(crate) lookups: Arc<AttributeLookups>,
    files: Mutex<FxHashMap<FileKey, (Arc<CachedFile>, AbortHandle)>>,
}

struct CachedFile {
    file: File,
    lookups: Arc<AttributeLookups>,
    nodes: Mutex<FxHashMap<INodeNo, CachedNode>>,
    /// Held while `nodes` is ahead of the kernel.
    update_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct CachedNode {
    /// Each open of the node, with its process.
    opens: Vec<(FileHandle, Option<u32>)>,
    /// The newest attributes that the kernel has received, and the size of its own writes since.
    status: VersionStatus,
    /// Whether a private mapping or `posix_fadvise` has read pages since the last update.
    has_pages: bool,
    /// Whether the kernel has yet to receive `status`.
    is_updating: bool,
}

impl KernelCache {
    pub(crate) fn new(lookups: AttributeLookups) -> Self {
        Self { lookups: Arc::new(lookups), files: Mutex::default() }
    }

    /// Adds an open of a node for which the kernel has `status`.
    pub(crate) fn add_open(
        &self,
        file: &File,
        process_id: Option<u32>,
        number: INodeNo,
        handle: FileHandle,
        status: VersionStatus,
    ) {
        let mut files = self.files.lock();
        let (cached, _) = files.entry(file.key()).or_insert_with(|| {
            let cached = Arc::new(CachedFile {
                file: file.clone(),
                lookups: self.lookups.clone(),
                nodes: Mutex::default(),
                update_lock: Default::default(),
            });
            (cached.clone(), tokio::spawn(cached.watch_file(status.version)).abort_handle())
        });
        let mut nodes = cached.nodes.lock();
        let node = nodes.entry(number).or_default();
        node.opens.push((handle, process_id));
        node.status = status;
    }

    pub(crate) fn remove_open(&self, key: FileKey, handle: FileHandle) {
        let mut files = self.files.lock();
        let Some((cached, watch)) = files.get(&key) else { return };
        cached.nodes.lock().retain(|_, node| {
            node.opens.retain(|&(other_handle, _)| other_handle != handle);
            !node.opens.is_empty()
        });
        if cached.nodes.lock().is_empty() {
            watch.abort();
            files.remove(&key);
        }
    }

    pub(crate) fn find_size(&self, key: FileKey, number: INodeNo) -> Option<u64> {
        self.find_file(key)?.nodes.lock().get(&number).map(|node| node.status.size)
    }

    /// Records that the kernel extends the node `number` to `end` by itself.
    pub(crate) async fn record_write(&self, key: FileKey, number: INodeNo, end: u64) {
        self.modify_node(key, number, |node| node.status.size = node.status.size.max(end));
        // Writes from several threads would otherwise defeat every attempt of an update.
        if self.lookups.is_updating(number)
            && let Some(cached) = self.find_file(key)
        {
            drop(cached.update_lock.lock().await);
        }
    }

    /// Must precede each read into the page cache.
    pub(crate) fn record_page_read(&self, key: FileKey, number: INodeNo) {
        self.modify_node(key, number, |node| node.has_pages = true);
    }

    /// Updates the nodes of `process_id`, if the file `key` may extend to `end`.
    /// To do that for all processes after each write would slow down ranks that extend one file.
    pub(crate) async fn refresh_process(&self, key: FileKey, process_id: Option<u32>, end: u64) {
        let is_selected = |_, node: &CachedNode| {
            node.is_open_in(process_id)
                && (node.has_pages || node.is_updating || node.status.size < end)
        };
        self.refresh_nodes(key, is_selected).await;
    }

    /// Updates all nodes with the writes that were made through the node `number`.
    pub(crate) async fn publish_writes(&self, key: FileKey, number: INodeNo) {
        self.refresh_nodes(key, |other, node| {
            node.has_pages || node.is_updating || other != number
        })
        .await;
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
        let process_id = find_process_id(thread_id);
        let update_node = |other, node: &mut CachedNode| {
            let is_outdated =
                (other == number || node.is_open_in(process_id)) && node.merge(status);
            if other == number && node.status.version == status.version {
                node.status.size = status.size;
            }
            is_outdated
        };
        let _ = cached.update_kernel(update_node).await;
    }

    /// Returns once the kernel has the size of `status`, or that of a later version.
    pub(crate) async fn raise_size(
        &self,
        key: FileKey,
        number: INodeNo,
        status: VersionStatus,
    ) -> Result<()> {
        let Some(cached) = self.find_file(key) else { return Ok(()) };
        let update_node = |other, node: &mut CachedNode| {
            if other == number {
                node.merge(status);
            }
            other == number
        };
        cached.update_kernel(update_node).await
    }

    /// Sets the size for a call such as `lseek`. A response cannot, because the kernel ignores it
    /// if it has received other attributes since the request.
    pub(crate) async fn set_exact_size(
        &self,
        key: FileKey,
        number: INodeNo,
        status: VersionStatus,
    ) -> Result<()> {
        let cached = self.find_file(key);
        let _guard =
            OptionFuture::from(cached.as_ref().map(|cached| cached.update_lock.lock())).await;
        self.modify_node(key, number, |node| node.status.size = status.size);
        // An older `fstat` can overtake the first update. Any that overtakes the second is newer.
        self.lookups.send_attributes(vec![(number, status); 2]).await
    }

    async fn refresh_nodes(
        &self,
        key: FileKey,
        is_selected: impl Fn(INodeNo, &CachedNode) -> bool,
    ) {
        // A failure does not undo the caller's operation, and the watch repeats the update.
        if let Some(cached) = self.find_file(key)
            && cached.nodes.lock().iter().any(|(&number, node)| is_selected(number, node))
            && let Ok(status) = cached.file.stat().await.map(VersionStatus::from)
        {
            let _ = cached
                .update_kernel(|number, node| is_selected(number, node) && node.merge(status))
                .await;
        }
    }

    fn modify_node(&self, key: FileKey, number: INodeNo, modify: impl FnOnce(&mut CachedNode)) {
        if let Some(cached) = self.find_file(key) {
            cached.nodes.lock().entry(number).and_modify(modify);
        }
    }

    fn find_file(&self, key: FileKey) -> Option<Arc<CachedFile>> {
        self.files.lock().get(&key).map(|(cached, _)| cached.clone())
    }
}

impl CachedFile {
    async fn watch_file(self: Arc<Self>, mut version: Version) {
        loop {
            // A file that is closed within this time costs no request.
            tokio::time::sleep(WATCH_INTERVAL).await;
            let mut versions = self.file.watch(VersionSelector::Latest, version.next());
            if let Some(Ok(reached)) = versions.next().await {
                let _ = self.update_kernel(|_, node| node.merge(reached.status.into())).await;
                version = reached.version;
            }
        }
    }

    /// Sends the kernel the status of each node for which `update_node` returns true.
    async fn update_kernel(
        &self,
        update_node: impl Fn(INodeNo, &mut CachedNode) -> bool,
    ) -> Result<()> {
        let _guard = self.update_lock.lock().await;
        let find_update = |(&number, node): (&INodeNo, &mut CachedNode)| {
            node.is_updating = update_node(number, node);
            node.is_updating.then_some((number, node.status))
        };
        let updates: Vec<_> = self.nodes.lock().iter_mut().filter_map(find_update).collect();
        if updates.is_empty() {
            return Ok(());
        }
        let result = self.lookups.send_attributes(updates).await;
        self.nodes.lock().values_mut().for_each(|node| node.is_updating = false);
        result
    }
}

impl CachedNode {
    fn is_open_in(&self, process_id: Option<u32>) -> bool {
        self.opens.iter().any(|&(_, other_id)| other_id == process_id)
    }

    /// Returns whether the kernel needs an update. The size never falls, because `status` may
    /// precede a write through this node, and a size that is too large only causes a request.
    fn merge(&mut self, mut status: VersionStatus) -> bool {
        if status.version < self.status.version {
            return false;
        }
        let has_old_pages = self.has_pages && self.status.version < status.version;
        let is_outdated = has_old_pages || self.status.size < status.size;
        self.has_pages &= !has_old_pages;
        status.size = status.size.max(self.status.size);
        self.status = status;
        is_outdated
    }
}
