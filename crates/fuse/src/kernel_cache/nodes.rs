//! The nodes by which the kernel refers to files and directories.
//!
//! The kernel keeps one page cache, one size and one write lock per node. Every lookup of a file
//! therefore creates a new node, so that each open has its own: readers of different versions never
//! share a page, and writers never wait for each other. `inode_numbers` assigns `st_ino`.
//!
//! The exception is a name with a fixed version, whose readers share one node and so one page cache.
//! A mount point also keeps its node: see `covered_files`.

use std::any::Any;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use fuser::{Errno, INodeNo};
use piecelog_client::{
    EntryKey, EntryKind, FileKey, FileStatus, Inode, InodeId, TaggedEntry, TreeKey, Version,
    VersionSelector,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::kernel_cache::attributes::VersionStatus;
use crate::kernel_cache::covered_files::Candidate;
use crate::kernel_cache::inode_numbers::get_other_number;
use crate::kernel_cache::min_sizes::MinSizes;
use crate::saved_state::{SavedState, StateKey};

/// What this layer needs of an open file.
pub(crate) trait NodeOpen: Any + Send + Sync {
    fn get_inode_number(&self) -> INodeNo;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Node {
    /// The directory entry by which the kernel knows the node, without a selector.
    pub(crate) key: EntryKey,
    pub(crate) entry: Inode,
    /// Present for the read-only names `NAME@SELECTOR` and `NAME@`. The latter has `Latest`.
    pub(crate) selector: Option<VersionSelector>,
    /// Present at and below `DIRECTORY@SELECTOR`. `selector` is then a number.
    pub(crate) tagged: Option<Arc<TaggedNode>>,
    /// Whether the node of a tag has the `st_ino` of its version instead of that of the tag.
    pub(crate) needs_version_number: bool,
    /// The first of the current opens of the node.
    #[serde(skip)]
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
    /// The thread whose `open` has created the file, until that call has checked the attributes.
    #[serde(skip)]
    pub(crate) creating_thread_id: Option<u32>,
    /// Held while the node is opened or its pinned version advances.
    #[serde(skip)]
    pub(crate) open_lock: Arc<tokio::sync::Mutex<()>>,
    #[serde(skip)]
    pub(crate) min_sizes: MinSizes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TaggedNode {
    pub(crate) tree: TreeKey,
    /// Differs between the names of one tree, because the kernel allows a directory only one.
    pub(crate) view: u64,
    /// The earliest modification and change time, if the selector can have selected another tree before.
    pub(crate) selected_unix_ms: Option<u64>,
    pub(crate) entry: TaggedEntry,
}

impl Node {
    pub(crate) fn new(key: EntryKey, entry: Inode) -> Self {
        Self {
            key,
            entry,
            selector: None,
            tagged: None,
            needs_version_number: false,
            first_open: None,
            reported_status: None,
            cached_size: 0,
            is_pinned: None,
            has_been_pinned: false,
            has_marks: false,
            creating_thread_id: None,
            open_lock: Arc::default(),
            min_sizes: MinSizes::default(),
        }
    }

    pub(crate) fn new_root() -> Self {
        Self::new(EntryKey::new(InodeId::ROOT, ""), Inode::new_root(0))
    }

    /// Returns the attributes of a file of a directory tag.
    pub(crate) fn find_tagged_status(&self) -> Option<VersionStatus> {
        Some(FileStatus::from(self.tagged.as_ref()?.entry.content?).into())
    }

    /// Returns the version of a file `NAME@NUMBER` or of a directory tag, which no open or lock changes.
    pub(crate) fn find_fixed_version(&self) -> Option<Version> {
        match (self.entry.kind, &self.selector) {
            (EntryKind::File(_), Some(VersionSelector::Number(version))) => Some(*version),
            _ => None,
        }
    }

    /// Returns whether `other` has the same fixed version and the same attributes.
    fn is_equivalent_to(&self, other: &Self) -> bool {
        let describe_node = |node: &Self| {
            let tagged_inode = node.tagged.as_ref().map(|tagged| tagged.entry.inode);
            (node.find_fixed_version(), tagged_inode.ok_or(node.entry))
        };
        describe_node(self) == describe_node(other)
    }

    pub(crate) fn find_first_open(&self) -> Option<Arc<dyn NodeOpen>> {
        self.first_open.as_ref()?.upgrade()
    }

    pub(crate) fn is_open(&self) -> bool {
        self.first_open.as_ref().is_some_and(|open| open.strong_count() > 0)
    }

    /// Has no effect if a concurrent request has recorded a later revision.
    pub(crate) fn record_inode(&mut self, inode: Inode) {
        if inode.revision >= self.entry.revision {
            self.entry = inode;
        }
    }

    /// Takes over what an open has recorded in `copy`, a clone of this node.
    pub(crate) fn record_open(&mut self, copy: Self) {
        if self.is_pinned.is_none() {
            self.min_sizes = MinSizes::new(self.cached_size);
        }
        (self.first_open, self.is_pinned) = (copy.first_open, copy.is_pinned);
        self.has_been_pinned = copy.has_been_pinned;
    }

    /// Must precede each response that can lower the kernel's size to `size`.
    pub(crate) fn record_size(&mut self, size: u64) {
        self.cached_size = size;
        self.min_sizes.lower_bounds(size);
    }

    pub(crate) fn get_file_key(&self) -> Result<FileKey> {
        self.entry.get_file().ok_or(Errno::EISDIR)
    }
}

pub(crate) struct NodeTable {
    /// Each node, and the number of its lookups that the kernel has not forgotten.
    nodes: FxHashMap<INodeNo, (Node, u64)>,
    /// The node of each inode that is no file. The kernel allows only one per directory, and connects
    /// the users of a FIFO or a socket through their node.
    shared_nodes: FxHashMap<InodeId, INodeNo>,
    /// The file nodes that may be mount points, by inode and number.
    candidates: BTreeMap<(InodeId, INodeNo), Candidate>,
    last_number: u64,
    /// Has the shared nodes, which a process can use without a lookup, such as its working directory,
    /// and the candidates.
    saved: Arc<SavedState>,
}

impl NodeTable {
    pub(crate) fn new(saved: Arc<SavedState>) -> Self {
        let mut table = Self {
            nodes: FxHashMap::default(),
            shared_nodes: FxHashMap::default(),
            candidates: BTreeMap::new(),
            last_number: 0,
            saved,
        };
        let subdirectory = table.saved.find_value(StateKey::Directory { number: INodeNo::ROOT.0 });
        let root = table.add_lookup(subdirectory.unwrap_or_else(Node::new_root));
        assert_eq!(root, INodeNo::ROOT);
        table.last_number += table.saved.get_counter_start();
        for key in table.saved.list_keys(..) {
            if let StateKey::Directory { number } = key {
                let mut node: Node = table.saved.find_value(key).expect("the key is listed");
                if node.entry.get_file().is_some() {
                    node.has_marks = node.is_pinned.is_some();
                    table.candidates.insert((node.entry.id, INodeNo(number)), Candidate::default());
                }
                table.restore_node(INodeNo(number), node);
            }
        }
        table
    }

    /// Adds a node of a killed mount, unless it is present. The number of its lookups is unknown, so it
    /// is never removed.
    pub(crate) fn restore_node(&mut self, number: INodeNo, node: Node) -> &mut Node {
        if node.entry.get_file().is_none() {
            self.shared_nodes.insert(node.entry.id, number);
        }
        &mut self.nodes.entry(number).or_insert((node, u64::MAX / 2)).0
    }

    pub(crate) fn get_node(&mut self, number: INodeNo) -> Result<&mut Node> {
        self.nodes.get_mut(&number).map(|(node, _)| node).ok_or(Errno::ESTALE)
    }

    pub(crate) fn add_lookup(&mut self, node: Node) -> INodeNo {
        self.last_number += 1;
        let mut number = INodeNo(self.last_number);
        if let EntryKind::Special(_) = node.entry.kind {
            // The kernel finds a socket by the `ino` of its last response, which is the node in an entry.
            number = get_other_number(node.entry.id);
        }
        if let Some(shared_number) = self.find_shared_number(&node) {
            number = shared_number;
        }
        if node.entry.get_file().is_none() {
            number = *self.shared_nodes.entry(node.entry.id).or_insert_with(|| {
                self.saved.save_value(StateKey::Directory { number: number.0 }, &node);
                number
            });
        }
        let (key, inode) = (node.key.clone(), node.entry);
        let (known, lookup_count) = self.nodes.entry(number).or_insert((node, 0));
        // Another machine may have renamed the directory.
        known.key = key;
        known.record_inode(inode);
        *lookup_count += 1;
        number
    }

    /// Returns the number that all readers of the fixed version of `node` share. That is its `st_ino`,
    /// because a lookup overwrites the `st_ino` that the kernel has cached for other readers.
    fn find_shared_number(&self, node: &Node) -> Option<INodeNo> {
        let number = node.compute_inode_number(node.find_fixed_version()?);
        let is_usable = match self.nodes.get(&number) {
            Some((known, _)) => known.is_equivalent_to(node),
            // The kernel may still have that node of a killed mount, with an unknown number of lookups.
            None => self.saved.get_generation() == 0,
        };
        is_usable.then_some(number)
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
            let id = node.entry.id;
            if node.entry.get_file().is_none() {
                self.shared_nodes.remove(&id);
                self.remove_saved_node(number);
            }
            self.remove_candidate(id, number);
            self.nodes.remove(&number);
        }
    }

    fn remove_saved_node(&self, number: INodeNo) {
        let key = StateKey::Directory { number: number.0 };
        self.saved.remove_values(key..=key);
    }

    /// Records that another file may be mounted on the node `number`.
    pub(crate) fn add_candidate(&mut self, number: INodeNo, candidate: Candidate) -> Result<()> {
        let id = self.get_node(number)?.entry.id;
        self.candidates.insert((id, number), candidate);
        self.save_candidate(number);
        Ok(())
    }

    /// Must follow each open of the node `number`.
    pub(crate) fn save_candidate(&self, number: INodeNo) {
        if let Some((node, _)) = self.nodes.get(&number)
            && self.candidates.contains_key(&(node.entry.id, number))
        {
            self.saved.save_value(StateKey::Directory { number: number.0 }, node);
        }
    }

    pub(crate) fn remove_candidate(&mut self, id: InodeId, number: INodeNo) {
        if self.candidates.remove(&(id, number)).is_some() {
            self.remove_saved_node(number);
        }
    }

    /// Returns each candidate with the inode and the name of `node`, oldest first.
    pub(crate) fn list_candidates(&self, node: &Node) -> Vec<(INodeNo, Candidate)> {
        let [first, last] = [0, u64::MAX].map(|number| (node.entry.id, INodeNo(number)));
        (self.candidates.range(first..=last))
            .map(|(&(_, number), &candidate)| (number, candidate))
            .filter(|(number, _)| self.nodes[number].0.key == node.key)
            .collect()
    }

    /// Returns the path from the root of the mount by which the kernel knows `key`.
    pub(crate) fn build_path<'a>(&'a self, mut key: &'a EntryKey) -> Option<PathBuf> {
        let mut names = Vec::new();
        // The renames of other machines can leave a cycle among the keys.
        while names.len() < self.shared_nodes.len() {
            names.push(&*key.name);
            match self.shared_nodes.get(&key.directory)? {
                &INodeNo::ROOT => {
                    return Some(["/"].into_iter().chain(names.into_iter().rev()).collect());
                }
                number => key = &self.nodes.get(number)?.0.key,
            }
        }
        None
    }

    /// Returns the inode of the newest node that the kernel knows by `key`.
    pub(crate) fn find_inode(&self, key: &EntryKey) -> Option<InodeId> {
        let nodes = self.nodes.values().map(|(node, _)| node).filter(|node| node.key == *key);
        nodes.max_by_key(|node| node.entry.revision).map(|node| node.entry.id)
    }

    pub(crate) fn record_rename(&mut self, id: InodeId, target: &EntryKey) {
        for (node, _) in self.nodes.values_mut().filter(|(node, _)| node.entry.id == id) {
            node.key = target.clone();
        }
    }
}
