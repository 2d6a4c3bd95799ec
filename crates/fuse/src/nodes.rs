//! The nodes by which the kernel refers to files and directories.
//!
//! The kernel keeps one page cache, one size and one write lock per node. Every lookup of a file
//! therefore creates a new node, so that each open has its own: readers of different versions never
//! share a page, and writers never wait for each other. `st_ino` still identifies the file.

use std::collections::BTreeMap;
use std::sync::Weak;

use fuser::{Errno, INodeNo};
use piecelog_client::{EntryKind, FileKey, VersionSelector};
use piecelog_proto::namespace::Entry;
use rustc_hash::FxHashMap;

use crate::attributes::VersionStatus;
use crate::error::Result;
use crate::handles::OpenFile;

#[derive(Clone)]
pub(crate) struct Node {
    /// The path as far as this mount knows, without a selector.
    pub(crate) path: String,
    pub(crate) entry: Entry,
    /// Present for the read-only names `NAME@SELECTOR` and `NAME@`. The latter has `Latest`.
    pub(crate) selector: Option<VersionSelector>,
    /// The first open of the node. There are more only through `/proc/PID/fd`.
    pub(crate) open_file: Weak<OpenFile>,
    /// The last attributes that the kernel received.
    pub(crate) reported_status: Option<VersionStatus>,
}

impl Node {
    pub(crate) fn new(path: String, entry: Entry) -> Self {
        Self { path, entry, selector: None, open_file: Weak::new(), reported_status: None }
    }

    pub(crate) fn get_file_key(&self) -> Result<FileKey> {
        match self.entry.kind {
            EntryKind::File(key) => Ok(key),
            EntryKind::Directory => Err(Errno::EISDIR),
        }
    }
}

pub(crate) struct NodeTable {
    /// Each node, and the number of its lookups that the kernel has not forgotten.
    nodes: FxHashMap<INodeNo, (Node, u64)>,
    /// The kernel allows only one node per directory.
    directories: BTreeMap<String, INodeNo>,
    last_number: u64,
}

impl NodeTable {
    pub(crate) fn new() -> Self {
        let mut table =
            Self { nodes: FxHashMap::default(), directories: BTreeMap::new(), last_number: 0 };
        let root = table.add_lookup(Node::new("/".to_owned(), Entry::new(EntryKind::Directory, 0)));
        assert_eq!(root, INodeNo::ROOT);
        table
    }

    pub(crate) fn get_node(&mut self, number: INodeNo) -> Result<&mut Node> {
        self.nodes.get_mut(&number).map(|(node, _)| node).ok_or(Errno::ESTALE)
    }

    pub(crate) fn add_lookup(&mut self, node: Node) -> INodeNo {
        self.last_number += 1;
        let mut number = INodeNo(self.last_number);
        if node.entry.kind == EntryKind::Directory {
            number = *self.directories.entry(node.path.clone()).or_insert(number);
        }
        self.nodes.entry(number).or_insert((node, 0)).1 += 1;
        number
    }

    pub(crate) fn repeat_lookup(&mut self, number: INodeNo) -> Result<&Node> {
        let (node, lookup_count) = self.nodes.get_mut(&number).ok_or(Errno::ENOENT)?;
        *lookup_count += 1;
        Ok(node)
    }

    pub(crate) fn forget_lookups(&mut self, number: INodeNo, count: u64) {
        let Some((node, lookup_count)) = self.nodes.get_mut(&number) else { return };
        *lookup_count -= count;
        if *lookup_count == 0 {
            if self.directories.get(&node.path) == Some(&number) {
                self.directories.remove(&node.path);
            }
            self.nodes.remove(&number);
        }
    }

    /// Gives a later directory at `path` a new node, because the kernel has marked this one dead.
    pub(crate) fn record_removal(&mut self, path: &str) {
        self.directories.remove(path);
    }

    pub(crate) fn record_rename(&mut self, source: &str, target: &str) {
        self.record_removal(target);
        for (&number, (node, _)) in &mut self.nodes {
            if let Some(suffix) = node.path.strip_prefix(source)
                && (suffix.is_empty() || suffix.starts_with('/'))
            {
                let path = format!("{target}{suffix}");
                if self.directories.get(&node.path) == Some(&number) {
                    self.directories.remove(&node.path);
                    self.directories.insert(path.clone(), number);
                }
                node.path = path;
            }
        }
    }
}
