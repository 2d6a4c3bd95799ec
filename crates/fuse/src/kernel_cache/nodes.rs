//! The nodes by which the kernel refers to files and directories.
//!
//! The kernel keeps one page cache, one size and one write lock per node. Every lookup of a file
//! therefore creates a new node, so that each open has its own: readers of different versions never
//! share a page, and writers never wait for each other. `inode_numbers` assigns `st_ino`.

use std::any::Any;
use std::sync::{Arc, Weak};

use fuser::{Errno, INodeNo};
use piecelog_client::{EntryKind, FileKey, VersionSelector};
use piecelog_proto::namespace::{Entry, ExpectedEntry, Inode, InodeDetails, Precondition};
use piecelog_proto::path::StorePath;
use rustc_hash::FxHashMap;

use crate::error::{Result, convert_error};
use crate::kernel_cache::attributes::VersionStatus;

/// What this layer needs of an open file.
pub(crate) trait NodeOpen: Any + Send + Sync {
    fn get_inode_number(&self) -> INodeNo;
}

#[derive(Clone)]
pub(crate) struct Node {
    /// The path as far as this mount knows, without a selector.
    pub(crate) path: String,
    pub(crate) entry: Entry,
    pub(crate) details: InodeDetails,
    pub(crate) is_unlinked: bool,
    /// Requests name a directory by its path, which another directory may have taken. The node
    /// that `mkdir` returns has no ID, and the kernel replaces it with a lookup before any use.
    pub(crate) directory_id: Option<u64>,
    /// Present for the read-only names `NAME@SELECTOR` and `NAME@`. The latter has `Latest`.
    pub(crate) selector: Option<VersionSelector>,
    /// Whether the node of a tag has the `st_ino` of its version instead of that of the tag.
    pub(crate) needs_version_number: bool,
    /// The first of the current opens of the node.
    pub(crate) first_open: Option<Weak<dyn NodeOpen>>,
    /// The last attributes that the kernel received.
    pub(crate) reported_status: Option<VersionStatus>,
    /// The last size that the kernel received, or the end of a later write through the node.
    pub(crate) cached_size: u64,
    /// Whether the last open pinned a version.
    pub(crate) is_pinned: Option<bool>,
    /// True once any open has pinned a version. `ReadGuard` then ignores the node.
    pub(crate) has_been_pinned: bool,
    /// Whether `read_guard` has added fanotify marks to the node.
    pub(crate) has_marks: bool,
    /// Held while the node is opened or its pinned version advances.
    pub(crate) open_lock: Arc<tokio::sync::Mutex<()>>,
    /// For each thread whose call `read_guard` may restart, the kernel's least size since that call.
    /// An entry remains if the restarted call fails before its event.
    pub(crate) min_sizes: FxHashMap<u32, u64>,
}

impl Node {
    pub(crate) fn new(path: String, entry: Entry) -> Self {
        Self {
            path,
            entry,
            details: InodeDetails::default(),
            is_unlinked: false,
            directory_id: None,
            selector: None,
            needs_version_number: false,
            first_open: None,
            reported_status: None,
            cached_size: 0,
            is_pinned: None,
            has_been_pinned: false,
            has_marks: false,
            open_lock: Arc::default(),
            min_sizes: FxHashMap::default(),
        }
    }

    pub(crate) fn from_inode(path: &str, (inode, details): (Inode, InodeDetails)) -> Self {
        let directory_id = inode.is_directory().then_some(inode.id);
        Self { directory_id, details, ..Self::new(path.to_owned(), inode.entry) }
    }

    pub(crate) fn find_first_open(&self) -> Option<Arc<dyn NodeOpen>> {
        self.first_open.as_ref()?.upgrade()
    }

    pub(crate) fn is_open(&self) -> bool {
        self.first_open.as_ref().is_some_and(|open| open.strong_count() > 0)
    }

    pub(crate) fn record_entry(&mut self, copy: &Self) {
        (self.entry, self.details) = (copy.entry, copy.details);
    }

    /// Takes over what an open has recorded in `copy`, a clone of this node.
    pub(crate) fn record_open(&mut self, copy: Self) {
        (self.first_open, self.is_pinned) = (copy.first_open, copy.is_pinned);
        self.has_been_pinned = copy.has_been_pinned;
    }

    /// Must precede each response that can lower the kernel's size to `size`.
    pub(crate) fn record_size(&mut self, size: u64) {
        self.cached_size = size;
        self.min_sizes.values_mut().for_each(|min_size| *min_size = size.min(*min_size));
    }

    /// Returns the precondition that the node's path still names its file or directory.
    pub(crate) fn build_precondition(&self) -> Result<Precondition> {
        let expected = match self.entry.kind {
            EntryKind::File(key) => ExpectedEntry::File(key),
            EntryKind::Directory => ExpectedEntry::Directory(self.get_directory_id()?),
        };
        Ok(Precondition { path: StorePath::parse(&self.path).map_err(convert_error)?, expected })
    }

    pub(crate) fn get_directory_id(&self) -> Result<u64> {
        self.directory_id.ok_or(Errno::ESTALE)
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
    /// The kernel allows only one node per directory. The key is its ID.
    directories: FxHashMap<u64, INodeNo>,
    last_number: u64,
}

impl NodeTable {
    pub(crate) fn new() -> Self {
        let mut table =
            Self { nodes: FxHashMap::default(), directories: FxHashMap::default(), last_number: 0 };
        let root =
            table.add_lookup(Node::from_inode("/", (Inode::new_root(0), Default::default())));
        assert_eq!(root, INodeNo::ROOT);
        table
    }

    pub(crate) fn get_node(&mut self, number: INodeNo) -> Result<&mut Node> {
        self.nodes.get_mut(&number).map(|(node, _)| node).ok_or(Errno::ESTALE)
    }

    pub(crate) fn add_lookup(&mut self, node: Node) -> INodeNo {
        self.last_number += 1;
        let mut number = INodeNo(self.last_number);
        if let Some(id) = node.directory_id {
            number = *self.directories.entry(id).or_insert(number);
        }
        let path = node.path.clone();
        let (known, lookup_count) = self.nodes.entry(number).or_insert((node, 0));
        // Another machine may have renamed the directory.
        known.path = path;
        *lookup_count += 1;
        number
    }

    pub(crate) fn repeat_lookup(&mut self, number: INodeNo) -> Result<()> {
        let (_, lookup_count) = self.nodes.get_mut(&number).ok_or(Errno::EBADF)?;
        *lookup_count += 1;
        Ok(())
    }

    pub(crate) fn forget_lookups(&mut self, number: INodeNo, count: u64) {
        let Some((node, lookup_count)) = self.nodes.get_mut(&number) else { return };
        *lookup_count -= count;
        if *lookup_count == 0 {
            if let Some(id) = node.directory_id {
                self.directories.remove(&id);
            }
            self.nodes.remove(&number);
        }
    }

    pub(crate) fn record_rename(&mut self, source: &str, target: &str) {
        for (node, _) in self.nodes.values_mut() {
            apply_rename(&mut node.path, source, target);
        }
    }
}

/// Updates `path` if it is `source` or below it.
pub(crate) fn apply_rename(path: &mut String, source: &str, target: &str) {
    if let Some(suffix) = path.strip_prefix(source)
        && (suffix.is_empty() || suffix.starts_with('/'))
    {
        *path = format!("{target}{suffix}");
    }
}
