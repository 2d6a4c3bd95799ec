//! `getattr` and `setattr`, which involve all layers.

use std::time::Duration;

use fuser::asynchronous::{AttrResponse, RequestContext};
use fuser::{Errno, FileHandle, INodeNo, SetAttr};
use piecelog_client::EntryKind;
use piecelog_proto::limits::MAX_FILE_BYTES;

use crate::caller::Caller;
use crate::caller::helper_threads::is_own_thread;
use crate::dispatch::Dispatcher;
use crate::error::{Result, convert_error};
use crate::files::handles::OpenFile;
use crate::kernel_cache::attributes::{VersionStatus, build_attributes};
use crate::namespace::attribute_changes::{AttributeRequest, TimeChanges};

/// The kernel checks the attributes before each read of a pinned version. Only its link count changes.
const SNAPSHOT_ATTRIBUTE_TTL: Duration = Duration::from_millis(250);

/// Why the kernel needs the attributes of a node.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum AttributeUse {
    /// A program or a permission check may use all of them.
    Status,
    /// An `lseek`, or a read without direct I/O, uses only the size.
    Seek,
    /// The response to a `setattr`, which may have fetched `latest_status`, reaches no program.
    Change { latest_status: Option<VersionStatus> },
}

impl Dispatcher {
    pub(crate) async fn get_attributes(
        &self,
        thread_id: u32,
        number: INodeNo,
        usage: AttributeUse,
    ) -> Result<AttrResponse> {
        let (is_seek, latest_status) = match usage {
            AttributeUse::Change { latest_status } => (false, latest_status),
            _ => (usage == AttributeUse::Seek, None),
        };
        let mut node = self.kernel.get_node(number)?;
        let update = self.kernel.cache.lookups.find_update(thread_id);
        // The permission checks of helper threads need only the mode, and must not wait for a group.
        let is_opening = update.is_some_and(|(other, _)| other == number)
            || self.kernel.read_guard.is_listener(thread_id);
        if is_opening {
            // This makes the kernel discard the attributes after the check.
            self.kernel.notifier.wait().inval_inode(number, -1, 0)?;
        }
        if is_opening || number == INodeNo::ROOT && is_own_thread(thread_id) {
            return Ok(AttrResponse::new(
                Duration::ZERO,
                build_attributes(&node, Default::default()),
            ));
        }
        if node.creating_thread_id == Some(thread_id) {
            // The kernel checks the permissions within the same `open`, so the new state is recent enough.
            self.kernel.nodes.lock().get_node(number)?.creating_thread_id = None;
            let attributes = build_attributes(&node, node.reported_status.unwrap_or_default());
            return Ok(AttrResponse::new(Duration::ZERO, attributes));
        }
        let open_file = OpenFile::from_node(&node);
        let is_snapshot = open_file.as_ref().is_some_and(|file| file.is_snapshot());
        let mut is_cacheable = false;
        let status = match open_file {
            Some(file) => {
                if is_seek {
                    is_cacheable = self.locks.check_pinned_read(&file, thread_id)?;
                } else if usage == AttributeUse::Status {
                    self.namespace.refresh_open_entry(number, &file).await?;
                    node = self.kernel.get_node(number)?;
                }
                match latest_status.filter(|_| !is_snapshot) {
                    Some(status) => status,
                    None => file.fetch_status().await?,
                }
            }
            None => match latest_status {
                Some(status) => status,
                None => (self.files.fetch_status(&node).await)
                    .map_err(|error| self.namespace.request_new_lookup(&node, error))?,
            },
        };
        if let EntryKind::File(key) = node.entry.kind {
            self.kernel.nodes.lock().get_node(number)?.record_size(status.size);
            self.kernel.cache.record_attributes(key, number, status, thread_id).await;
            if is_seek && !is_snapshot {
                self.kernel.cache.set_exact_size(key, number, status).await?;
            }
            self.kernel.confirm_size(thread_id, number, status).await?;
        } else {
            node.entry = self.namespace.fetch_inode(number).await?;
            self.kernel.nodes.lock().get_node(number)?.record_inode(node.entry);
        }
        self.kernel.nodes.lock().get_node(number)?.reported_status = Some(status);
        let ttl = if is_cacheable { SNAPSHOT_ATTRIBUTE_TTL } else { Duration::ZERO };
        Ok(AttrResponse::new(ttl, build_attributes(&node, status)))
    }

    pub(crate) async fn set_attributes(
        &self,
        context: &RequestContext,
        number: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
    ) -> Result<AttrResponse> {
        let (thread_id, user_id) = (context.pid(), context.uid());
        let node = self.kernel.get_node(number)?;
        if node.selector.is_some() {
            return Err(Errno::EROFS);
        }
        if let Some(size) = changes.size {
            self.namespace.clear_privileges(context, number).await?;
            let caller = self.kernel.identify_caller(thread_id, number);
            self.truncate_file(caller, user_id, number, handle, size).await?;
            self.kernel.cache.record_write(node.get_file_key()?, number, size).await;
        }
        // A truncation sets the time by itself.
        let modified = changes.mtime.filter(|_| changes.size.is_none());
        let request = AttributeRequest {
            mode: changes.mode.map(|mode| mode.bits()),
            user_id: changes.uid,
            group_id: changes.gid,
            times: TimeChanges { accessed: changes.atime, modified },
            is_truncation: false,
        };
        // A request without any change may be `chown(-1, -1)`, which the kernel permits to every user.
        let clears_privileges = changes.size.is_none()
            && user_id.is_none_or(|id| [0, node.get_owner().user_id].contains(&id));
        let mut latest_status = None;
        if clears_privileges || request != AttributeRequest::default() {
            let node;
            (node, latest_status) =
                self.namespace.store_attributes(context, number, request).await?;
            // After a later `ESTALE`, the kernel would repeat the change on another directory.
            if node.entry.get_file().is_none() {
                let attributes = build_attributes(&node, Default::default());
                return Ok(AttrResponse::new(Duration::ZERO, attributes));
            }
        }
        self.get_attributes(thread_id, number, AttributeUse::Change { latest_status }).await
    }

    async fn truncate_file(
        &self,
        caller: Caller,
        user_id: Option<u32>,
        number: INodeNo,
        handle: Option<FileHandle>,
        size: u64,
    ) -> Result<()> {
        if size > MAX_FILE_BYTES {
            return Err(Errno::EFBIG);
        }
        let file = match handle {
            Some(handle) => {
                let open_file = self.files.opens.get_item(handle)?;
                let writer = open_file.get_writer().ok_or(Errno::EBADF)?;
                let may_be_rollback = async {
                    let cached_size = self.files.find_cached_size(open_file.file.key(), number)?;
                    Ok(size == cached_size && size < open_file.fetch_status().await?.size)
                };
                writer.require_explicit_truncation(caller, size, may_be_rollback).await?;
                open_file.file.clone()
            }
            None => self
                .client
                .open_key(self.kernel.get_node(number)?.get_file_key()?)
                .await
                .map_err(convert_error)?,
        };
        self.locks.bind_change(user_id, &file).truncate(size).await.map(drop).map_err(convert_error)
    }
}
