//! Predicts which requests need no other machine, so that they need no task. An error costs only time.

use std::ffi::OsStr;

use fuser::{FileHandle, INodeNo};
use piecelog_client::{EntryKey, Inode};

use crate::files::handles::{Access, OpenFile};
use crate::files::shared_reads::find_content;
use crate::kernel_cache::nodes::Node;
use crate::namespace::Namespace;

impl Namespace {
    pub(crate) fn is_lookup_cached(&self, parent: INodeNo, name: &OsStr) -> bool {
        let directory = self.kernel.nodes.lock().get_node(parent).map(|node| node.entry.id);
        // A selector needs the log group.
        let name = name.to_str().filter(|name| !name.contains('@'));
        let key = directory.ok().zip(name).map(|(directory, name)| EntryKey::new(directory, name));
        key.is_some_and(|key| self.files.names.contains_entry(&key) && !self.is_retried(&key))
    }

    /// The size of a file needs its log group, unless its version is pinned.
    pub(crate) fn is_status_cached(&self, thread_id: u32, number: INodeNo) -> bool {
        self.find_cached_inode(number).is_some_and(|(node, inode)| {
            inode.get_file().is_none()
                || node.creating_thread_id == Some(thread_id)
                || OpenFile::from_node(&node).is_some_and(|file| file.is_snapshot())
        })
    }

    pub(crate) fn lacks_extended_attributes(&self, number: INodeNo) -> bool {
        self.find_cached_inode(number).is_some_and(|(_, inode)| !inode.has_extended_attributes)
    }

    /// Concerns a read-only open, which then needs neither a hold nor a pin.
    pub(crate) fn is_content_cached(&self, number: INodeNo) -> bool {
        self.find_cached_inode(number).is_some_and(|(node, inode)| {
            let version = inode.get_file().zip(node.reported_status);
            node.selector.is_none()
                && node.is_pinned.is_none()
                && version.is_some_and(|(key, status)| {
                    find_content(key, status.version, status.size).is_some()
                })
        })
    }

    pub(crate) fn is_read_cached(&self, handle: FileHandle) -> bool {
        self.files.opens.get_item(handle).is_ok_and(|open_file| {
            matches!(&open_file.access, Access::Snapshot(pinned) if pinned.state.lock().prefetcher.has_content())
        })
    }

    pub(crate) fn is_close_local(&self, handle: FileHandle) -> bool {
        self.files.opens.get_item(handle).is_ok_and(|open_file| {
            !self.locks.table.has_holders(open_file.file.key())
                && open_file.get_writer().is_none_or(|writer| !writer.is_buffered())
        })
    }

    fn find_cached_inode(&self, number: INodeNo) -> Option<(Node, Inode)> {
        let node = self.kernel.get_node(number).ok()?;
        let (inode, _) = self.files.names.find_child(node.entry.id, &node.key)?;
        Some((node, inode))
    }
}
