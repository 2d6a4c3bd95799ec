//! Saves the open files, and restores those of a killed mount.

use std::collections::BTreeMap;
use std::sync::Arc;

use fuser::{Errno, FileHandle, INodeNo};
use futures::{StreamExt, TryFutureExt, stream};
use piecelog_client::{File, FileKey, MAX_TIMEOUT, Version, VersionSelector};
use serde::{Deserialize, Serialize};

use crate::error::{Result, convert_attempt_error, repeat_attempts};
use crate::files::Files;
use crate::files::handles::{Access, OpenFile};
use crate::files::holds::OpenFileReference;
use crate::files::pinned_version::PinnedVersion;
use crate::kernel_cache::nodes::Node;
use crate::saved_state::{OpenPart, StateKey};

const MAX_CONCURRENT_PINS: usize = 64;

#[derive(Serialize, Deserialize)]
struct SavedOpen {
    /// The request that has created the open. The kernel repeats it unless it has the response.
    request_id: u64,
    number: u64,
    node: Node,
    file: FileKey,
    fence_count: u64,
    process_id: Option<u32>,
    stack_address: Option<u64>,
    inode_number: u64,
    has_selected_version: bool,
    pinned_version: Option<Version>,
    is_superseded_by_lock: bool,
    is_writable: bool,
    reads_latest_version: bool,
}

/// The opens of a killed mount, whose files this mount already holds.
pub(crate) struct InheritedOpens(Vec<(FileHandle, SavedOpen, OpenFileReference)>);

/// The node and the handle that each request has created.
pub(crate) type OpenRequests = BTreeMap<u64, (INodeNo, FileHandle)>;

impl Files {
    pub(crate) fn save_open(&self, handle: FileHandle, request_id: u64) -> Result<()> {
        let open_file = self.opens.get_item(handle)?;
        let (&number, key) = (open_file.number.get().ok_or(Errno::EBADF)?, open_file.file.key());
        let saved = SavedOpen {
            request_id,
            number: number.0,
            node: self.kernel.get_node(number)?,
            file: key,
            fence_count: open_file.file.fence_count(),
            process_id: open_file.process_id,
            stack_address: open_file.stack_address,
            inode_number: open_file.inode_number.0,
            has_selected_version: open_file.has_selected_version,
            pinned_version: match &open_file.access {
                Access::Snapshot(pinned) => Some(pinned.get_status().version),
                Access::Latest(_) => None,
            },
            is_superseded_by_lock: false,
            is_writable: open_file.get_writer().is_some_and(|writer| writer.is_writable),
            reads_latest_version: self.kernel.cache.find_size(key, number).is_some(),
        };
        self.kernel.saved.save_value(StateKey::for_open(handle, OpenPart::File), &saved);
        Ok(())
    }

    /// Saves the pinned versions of the file `key` again, which a lock may have advanced.
    pub(crate) fn save_pinned_versions(&self, key: FileKey) {
        for (handle, open_file) in self.opens.list_entries(|open| open.file.key() == key) {
            if let Access::Snapshot(pinned) = &open_file.access {
                let state_key = StateKey::for_open(handle, OpenPart::File);
                self.kernel.saved.update_value(state_key, |saved: &mut SavedOpen| {
                    saved.pinned_version = Some(pinned.get_status().version);
                    saved.is_superseded_by_lock = pinned.state.lock().is_superseded_by_lock;
                });
            }
        }
    }

    /// Returns the opens that can continue.
    pub(crate) fn inherit_opens(&self) -> InheritedOpens {
        let mut opens = Vec::new();
        for handle in self.kernel.saved.list_handles(OpenPart::File) {
            let key = StateKey::for_open(handle, OpenPart::File);
            let saved: SavedOpen = self.kernel.saved.find_value(key).expect("the key is listed");
            match self.held_files.add_hold(saved.file) {
                Ok(hold) => opens.push((handle, saved, hold)),
                Err(_) => self.abandon_open(handle),
            }
        }
        InheritedOpens(opens)
    }

    pub(crate) async fn restore_opens(
        &self,
        InheritedOpens(opens): InheritedOpens,
    ) -> OpenRequests {
        let restore_access =
            async |(handle, saved, hold): (FileHandle, SavedOpen, OpenFileReference)| {
                let file = self.client.attach_file(saved.file, saved.fence_count);
                (handle, self.restore_access(handle, &saved, &file).await, file, saved, hold)
            };
        let accesses = Vec::from_iter(opens.into_iter().map(restore_access));
        let mut accesses = stream::iter(accesses).buffered(MAX_CONCURRENT_PINS);
        let mut requests = OpenRequests::new();
        while let Some((handle, access, file, saved, hold)) = accesses.next().await {
            let Ok(access) = access else {
                self.abandon_open(handle);
                continue;
            };
            requests.insert(saved.request_id, (INodeNo(saved.number), handle));
            self.insert_restored_open(handle, saved, file, access, hold).await;
        }
        requests
    }

    /// Ends the leases of the predecessor, and so must follow the pins and locks that replace theirs.
    pub(crate) async fn restore_writes(&self) {
        for open_file in self.opens.list_items(|_| true) {
            if let Some(writer) = open_file.get_writer() {
                writer.restore_writes(&open_file.file).await;
            }
        }
    }

    /// Gives the kernel the current size of each restored open that follows the latest version, because
    /// this process does not know the size that the kernel has.
    pub(crate) async fn refresh_restored_sizes(&self, requests: &OpenRequests) {
        for &(number, handle) in requests.values() {
            if let Some(open_file) =
                self.opens.get_item(handle).ok().filter(|open| !open.is_snapshot())
                && let Ok(status) = open_file.fetch_status().await
            {
                let _ = self
                    .kernel
                    .nodes
                    .lock()
                    .get_node(number)
                    .map(|node| node.record_size(status.size));
                let _ =
                    self.kernel.cache.set_exact_size(open_file.file.key(), number, status).await;
            }
        }
    }

    /// Returns the number of files that the kernel has open, including those that fail every call.
    pub(crate) fn count_saved_opens(&self) -> usize {
        [OpenPart::File, OpenPart::Lost]
            .map(|part| self.kernel.saved.list_handles(part).len())
            .iter()
            .sum()
    }

    fn abandon_open(&self, handle: FileHandle) {
        let key = StateKey::for_open(handle, OpenPart::File);
        self.kernel.saved.save_value(StateKey::for_open(handle, OpenPart::Lost), &());
        self.kernel.saved.remove_values(key..=key);
    }

    async fn restore_access(
        &self,
        handle: FileHandle,
        saved: &SavedOpen,
        file: &File,
    ) -> Result<Access> {
        let Some(version) = saved.pinned_version else {
            return Ok(Access::Latest(self.create_writer(handle, saved.is_writable).await));
        };
        let selector = saved.node.selector.clone().unwrap_or_default();
        let pin = || file.pin(VersionSelector::Number(version)).map_err(convert_attempt_error);
        let pinned =
            PinnedVersion::new(repeat_attempts(MAX_TIMEOUT, Errno::EIO, pin).await?, &selector)
                .await?;
        // The version may have been read.
        pinned.use_version();
        pinned.state.lock().is_superseded_by_lock = saved.is_superseded_by_lock;
        Ok(Access::Snapshot(Box::new(pinned)))
    }

    async fn insert_restored_open(
        &self,
        handle: FileHandle,
        saved: SavedOpen,
        file: File,
        access: Access,
        hold: OpenFileReference,
    ) {
        let (number, root) =
            (INodeNo(saved.number), self.kernel.cache.lookups.acquire_root().await);
        if saved.reads_latest_version {
            self.kernel.cache.add_open(&file, saved.process_id, number, handle, Default::default());
            self.kernel.cache.record_page_read(saved.file, number);
        }
        let mut nodes = self.kernel.nodes.lock();
        let node = nodes.restore_node(number, Node { has_marks: true, ..saved.node });
        let open_file = Arc::new(OpenFile {
            file,
            process_id: saved.process_id,
            stack_address: saved.stack_address,
            has_closed_descriptor: true.into(),
            inode_number: INodeNo(saved.inode_number),
            number: number.into(),
            has_selected_version: saved.has_selected_version,
            access,
            readahead: Default::default(),
            shared_losses: Default::default(),
            root,
            _hold: hold,
            _first_open: OpenFile::from_node(node),
        });
        for open in open_file._first_open.iter().flat_map(|first| [first, &open_file]) {
            if let Access::Snapshot(pinned) = &open.access {
                pinned.record_reopen();
            }
        }
        node.first_open.get_or_insert(Arc::downgrade(&open_file) as _);
        drop(nodes);
        self.opens.insert_at(handle, open_file);
    }
}
