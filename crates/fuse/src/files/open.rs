//! Opens a node, and decides whether it reads a pinned or the latest version.
//!
//! Unless its version is fixed, a node is opened again only through `/proc/PID/fd` or a bind mount of its
//! file. Concurrent opens share its size and pages, so one that would need another version fails with
//! `ESTALE`.

use std::sync::{Arc, OnceLock};

use fuser::asynchronous::OpenResponse;
use fuser::{Errno, FileHandle, FopenFlags, INodeNo, OpenAccMode, OpenFlags};
use piecelog_client::{RequiredLocks, VersionSelector};

use crate::caller::thread_status::{StatField, find_process_id, read_stat_field};
use crate::error::{Result, convert_error};
use crate::files::Files;
use crate::files::handles::{Access, OpenFile};
use crate::files::parallel_readahead::ParallelReadahead;
use crate::files::pinned_version::PinnedVersion;
use crate::files::saved_writes::SavedWrites;
use crate::files::writer::Writer;
use crate::kernel_cache::nodes::Node;

/// An open file of which the kernel has not been told. Dropping it closes the file.
pub(crate) struct NewOpen<'a> {
    files: &'a Files,
    pub(crate) handle: FileHandle,
    flags: FopenFlags,
}

impl NewOpen<'_> {
    pub(crate) fn into_response(self, request_id: u64) -> Result<OpenResponse> {
        self.files.save_open(self.handle, request_id)?;
        let response = OpenResponse::new(self.handle, self.flags);
        std::mem::forget(self);
        Ok(response)
    }
}

impl Drop for NewOpen<'_> {
    fn drop(&mut self) {
        if let Ok(open_file) = self.files.opens.remove_item(self.handle) {
            self.files.kernel.cache.remove_open(open_file.file.key(), self.handle);
        }
    }
}

impl Files {
    /// Reports to the kernel cache that the node `number` has just been opened with `flags`.
    pub(crate) async fn track_open(
        &self,
        number: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
    ) -> Result<()> {
        let (node, open_file) = (self.kernel.get_node(number)?, self.opens.get_item(handle)?);
        open_file.number.get_or_init(|| number);
        let mut status = node.reported_status.unwrap_or_default();
        if flags.0 & libc::O_TRUNC != 0 {
            self.kernel.nodes.lock().get_node(number)?.record_size(0);
            if status.size > 0 {
                (status.version, status.size) = (status.version.next(), 0);
                self.refresh_process(&open_file, 0).await;
            }
        }
        if !open_file.is_snapshot() && flags.acc_mode() != OpenAccMode::O_WRONLY {
            self.kernel.cache.add_open(
                &open_file.file,
                open_file.process_id,
                number,
                handle,
                status,
            );
        }
        Ok(())
    }

    /// Opens `node`, whose file this call has created and held if it `is_new`. The truncation of
    /// `O_TRUNC` requires the result of `list_locks`.
    pub(crate) async fn open_file(
        &self,
        thread_id: u32,
        node: &mut Node,
        flags: OpenFlags,
        is_new: bool,
        list_locks: impl FnOnce() -> RequiredLocks,
    ) -> Result<NewOpen<'_>> {
        let key = node.get_file_key()?;
        let is_read_only =
            flags.acc_mode() == OpenAccMode::O_RDONLY && flags.0 & libc::O_TRUNC == 0;
        if !is_read_only && node.selector.is_some() {
            return Err(Errno::EROFS);
        }
        let is_snapshot = is_read_only && node.selector != Some(VersionSelector::Latest);
        let first_open = OpenFile::from_node(node);
        require_shareable_node(
            first_open.as_ref().is_none_or(|file| file.is_snapshot() == is_snapshot),
        )?;
        if !is_snapshot && flags.acc_mode() != OpenAccMode::O_WRONLY {
            require_shareable_node(!node.has_been_pinned)?;
            self.kernel.require_read_guard()?;
        }
        let handle = self.opens.allocate_handle();
        let is_linked = || node.tagged.is_some() || self.names.is_linked(node.entry.id, &node.key);
        let hold = match is_new {
            true => Some(self.held_files.add_hold(key)?),
            false => is_snapshot.then(|| self.held_files.defer_hold(key, is_linked)).flatten(),
        };
        let is_deferred = hold.is_some();
        let hold = match hold {
            Some(hold) => hold,
            None => self.held_files.hold_file(key).await?,
        };
        let (file, access) = if is_snapshot {
            let (file, selector) =
                (self.client.attach_file(key, 0), node.selector.clone().unwrap_or_default());
            let has_fixed_version = node.find_fixed_version().is_some();
            let reported =
                node.reported_status.filter(|_| first_open.is_none() || has_fixed_version);
            if !is_deferred && reported.is_some() && node.tagged.is_none() {
                // The file may have been deleted before its hold, and the open may need no pin.
                file.stat().await.map_err(convert_error)?;
            }
            let version = match first_open.as_ref().map(|file| &file.access) {
                Some(Access::Snapshot(first)) if has_fixed_version => Ok(first.share_version()),
                _ => PinnedVersion::open(&file, &selector, reported).await,
            };
            let version = match version {
                // The directory tag has ended since the lookup, or a recovery has lost the version.
                Err(Errno::ENOENT) if node.tagged.is_some() => return Err(Errno::ESTALE),
                version => version?,
            };
            if let Some(Access::Snapshot(first)) = first_open.as_ref().map(|file| &file.access) {
                require_shareable_node(first.get_status().version == version.get_status().version)?;
                first.record_reopen();
                version.record_reopen();
            }
            (file, Access::Snapshot(Box::new(version)))
        } else {
            let file = match is_deferred {
                true => self.client.attach_file(key, 0),
                false => self.client.open_key(key).await.map_err(convert_error)?,
            };
            if flags.0 & libc::O_TRUNC != 0 {
                let file = file.require_locks(list_locks());
                let truncation = match file.stat().await.map_err(convert_error)?.size {
                    0 => file.get_required_locks().confirm_locks().await,
                    _ => file.truncate(0).await.map(drop),
                };
                truncation.map_err(convert_error)?;
            }
            let is_writable = flags.0 & libc::O_ACCMODE != libc::O_RDONLY;
            (file, Access::Latest(self.create_writer(handle, is_writable).await))
        };
        let version = match &access {
            Access::Snapshot(pinned) => pinned.get_status().version,
            Access::Latest(_) => Default::default(),
        };
        let mut file = OpenFile {
            file,
            process_id: find_process_id(thread_id),
            stack_address: read_stat_field(thread_id, StatField::StackAddress).ok(),
            has_closed_descriptor: false.into(),
            inode_number: node.compute_inode_number(version),
            number: OnceLock::new(),
            has_selected_version: is_snapshot && node.selector.is_some(),
            access,
            readahead: ParallelReadahead::default(),
            shared_losses: Default::default(),
            root: self.kernel.cache.lookups.acquire_root().await,
            _hold: hold,
            _first_open: first_open.clone(),
        };
        let may_be_ambiguous =
            is_read_only && node.shares_number_across_versions() && first_open.is_none();
        let is_ambiguous = may_be_ambiguous && self.has_ambiguous_descriptor(&file).await;
        // Until the file is in the table, a concurrent open would not find it.
        let mut private_numbers = self.private_numbers.lock();
        if is_ambiguous || may_be_ambiguous && self.has_ambiguous_open(&file) {
            file.inode_number = private_numbers.allocate_number();
        }
        let file = Arc::new(file);
        node.first_open = Some(Arc::downgrade(first_open.as_ref().unwrap_or(&file)) as _);
        node.is_pinned = Some(is_snapshot);
        node.has_been_pinned |= is_snapshot;

        // Direct I/O also makes the kernel refuse shared mappings. Writing back their whole pages
        // would overwrite the bytes of other writers.
        let direct_flags = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES;
        let open_flags = match node.find_fixed_version() {
            Some(_) => FopenFlags::FOPEN_KEEP_CACHE,
            None if is_snapshot => FopenFlags::empty(),
            None => direct_flags,
        };
        self.opens.insert_at(handle, file);
        Ok(NewOpen { files: self, handle, flags: open_flags })
    }

    pub(crate) async fn create_writer(&self, handle: FileHandle, is_writable: bool) -> Box<Writer> {
        let (timeout, device) = (self.client.options().timeout, *self.kernel.device.wait().await);
        let saved = SavedWrites::new(self.kernel.saved.clone(), handle);
        Box::new(Writer::new(self.kernel.options, timeout, device, saved, is_writable))
    }
}

fn require_shareable_node(is_shareable: bool) -> Result<()> {
    if is_shareable {
        return Ok(());
    }
    tracing::warn!(
        "refusing to reopen a file at another version; open its path in a directory of the mount"
    );
    Err(Errno::ESTALE)
}
