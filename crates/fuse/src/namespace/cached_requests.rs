//! Predicts which requests the name cache answers, so that they need no task. An error costs only time.

use std::ffi::OsStr;

use fuser::INodeNo;
use piecelog_client::{EntryKey, Inode};

use crate::files::handles::OpenFile;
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
    pub(crate) fn is_status_cached(&self, number: INodeNo) -> bool {
        self.find_cached_inode(number).is_some_and(|(node, inode)| {
            inode.get_file().is_none()
                || OpenFile::from_node(&node).is_some_and(|file| file.is_snapshot())
        })
    }

    pub(crate) fn lacks_extended_attributes(&self, number: INodeNo) -> bool {
        self.find_cached_inode(number).is_some_and(|(_, inode)| !inode.has_extended_attributes)
    }

    fn find_cached_inode(&self, number: INodeNo) -> Option<(Node, Inode)> {
        let node = self.kernel.get_node(number).ok()?;
        let (inode, _) = self.files.names.find_child(node.entry.id, &node.key)?;
        Some((node, inode))
    }
}
