//! The directory tree.
//!
//! Entries are keyed by `(parent directory, name)` in a persistent map. A page of a listing is one
//! range scan, renaming a directory moves one entry, and a copy for a snapshot takes constant time.
//! An operation that fails changes nothing.

mod backup_names;
mod details;
mod entry_versions;
mod file_listing;

use std::iter::successors;
use std::ops::Bound;

use imbl::OrdMap;
use piecelog_proto::limits::MAX_PATH_BYTES;
use piecelog_proto::namespace::{
    DirectoryPage, Entry, EntryKind, Inode, InodeDetails, ModificationTime,
};
use piecelog_proto::path::StorePath;
use piecelog_proto::{Error, FileId, FileKey, Result, format_error, require};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

const MAX_MODE: u16 = 0o7777;

/// The ID of the parent directory's inode, and a name. The root directory has the default key.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryKey(u64, String);

impl EntryKey {
    pub(super) fn get_directory_id(&self) -> u64 {
        self.0
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DirectoryTree {
    /// A snapshot stores these separately, in chunks.
    #[serde(skip)]
    pub inodes: OrdMap<EntryKey, Inode>,
    /// By inode ID, unless they are the default. A snapshot stores these separately too.
    #[serde(skip)]
    pub details: OrdMap<u64, InodeDetails>,
    /// The last rename barrier of each inode that has one, by ID. It is stored like `details`.
    #[serde(skip)]
    pub barriers: OrdMap<u64, u64>,
    /// The key of each directory in `inodes`, by inode ID.
    #[serde(skip)]
    directory_keys: OrdMap<u64, EntryKey>,
    last_inode_id: u64,
}

impl DirectoryTree {
    pub fn new(unix_ms: u64) -> Self {
        let root = Inode::new_root(unix_ms);
        Self {
            inodes: OrdMap::unit(EntryKey::default(), root),
            details: OrdMap::new(),
            barriers: OrdMap::new(),
            directory_keys: OrdMap::unit(root.id, EntryKey::default()),
            last_inode_id: root.id,
        }
    }

    pub fn store_inodes(&mut self, inodes: impl IntoIterator<Item = (EntryKey, Inode)>) {
        for (key, inode) in inodes {
            if inode.is_directory() {
                self.directory_keys.insert(inode.id, key.clone());
            }
            if let Some(replaced) = self.inodes.insert(key, inode) {
                self.directory_keys.remove(&replaced.id);
            }
        }
    }

    /// Returns `None` if `path` or one of its parents is missing.
    pub fn find_entry(&self, path: &StorePath) -> Result<Option<Entry>> {
        Ok(self.find_location(path)?.map(|location| location.inode.entry))
    }

    pub fn get_entry(&self, path: &StorePath) -> Result<Entry> {
        Ok(self.get_inode(path)?.entry)
    }

    pub fn get_inode(&self, path: &StorePath) -> Result<Inode> {
        Ok(self.get_location(path)?.inode)
    }

    pub fn get_child(&self, directory_id: u64, name: &str) -> Result<Inode> {
        let inode = self.inodes.get(&EntryKey(directory_id, name.into())).copied();
        inode.ok_or_else(|| {
            format_error!(NotFound, "{name:?} does not exist in directory {directory_id}")
        })
    }

    pub(super) fn get_directory(&self, path: &StorePath) -> Result<Inode> {
        let inode = self.get_inode(path)?;
        if !inode.is_directory() {
            return Err(format_error!(NotADirectory, "{:?} is not a directory", path.as_str()));
        }
        Ok(inode)
    }

    pub fn list_directory(
        &self,
        path: &StorePath,
        start_after: Option<String>,
        max_count: usize,
    ) -> Result<DirectoryPage> {
        let directory = self.get_directory(path)?;
        let mut children = self.list_children(directory, start_after.unwrap_or_default());
        let page = children.by_ref().take(max_count);
        let entries = page.map(|(key, inode)| (key.1.clone(), inode.entry)).collect();
        Ok(DirectoryPage { entries, has_more: children.next().is_some() })
    }

    /// Scans all inodes. A path that is too long to use is `None`.
    pub fn find_paths(&self, files: &[FileId]) -> Vec<Option<StorePath>> {
        let ids = FxHashSet::from_iter(files);
        let matches = self.scan_files(|file, _| ids.contains(&file.id));
        let paths = FxHashMap::from_iter(matches.into_iter().map(|(file, path)| (file.id, path)));
        files.iter().map(|id| paths.get(id).cloned()).collect()
    }

    /// Scans all inodes, and returns the files whose names satisfy `is_match`.
    pub fn find_files(&self, is_match: impl Fn(&str) -> bool) -> Vec<(FileKey, StorePath)> {
        self.scan_files(|_, name| is_match(name))
    }

    /// Creates `path` and its missing parents. [`Self::find_entry`] must return `None` for it.
    pub fn create_entry(
        &mut self,
        path: &StorePath,
        kind: EntryKind,
        mode: Option<u16>,
        unix_ms: u64,
    ) -> Entry {
        let mut inode = self.allocate_inode(kind, unix_ms);
        inode.entry.mode = mode.unwrap_or(inode.entry.mode);
        self.link_inode(path, inode, unix_ms);
        inode.entry
    }

    /// Returns the moved entry, and the key and inode that it replaced.
    pub fn rename_entry(
        &mut self,
        source: &StorePath,
        target: &StorePath,
        replace: bool,
        unix_ms: u64,
    ) -> Result<(Entry, Option<Location>)> {
        let moved = self.get_location(source)?;
        let replaced = self.find_location(target)?;
        if replaced.is_some() && !replace {
            return Err(describe_existing_path(target));
        }
        if source == target {
            return Ok((moved.inode.entry, None));
        }
        let source_depth = source.components().count();
        require!(
            !target.components().take(source_depth).eq(source.components()),
            "cannot move {:?} into itself, to {:?}",
            source.as_str(),
            target.as_str()
        );
        if let Some(replaced) = &replaced {
            self.check_replacement(moved.inode, replaced.inode, target)?;
        }
        self.unlink_inode(&moved.key, unix_ms);
        self.link_inode(target, moved.inode, unix_ms);
        // A replaced file may become a backup.
        if let Some(directory) = replaced.as_ref().filter(|replaced| replaced.inode.is_directory())
        {
            self.remove_metadata(directory.inode.id);
        }
        Ok((moved.inode.entry, replaced))
    }

    /// Fails if moving `source` to `target` would make the path of an entry in it too long.
    pub(super) fn check_moved_paths(&self, source: &StorePath, target: &StorePath) -> Result<()> {
        let (inode, source, target) = (self.get_inode(source)?, source.as_str(), target.as_str());
        if target.len() > source.len() {
            let length = target.len() + self.measure_longest_subpath(inode);
            require!(
                length <= MAX_PATH_BYTES,
                "path length {length} would exceed the limit of {MAX_PATH_BYTES} bytes for an \
                 entry in {source:?}"
            );
        }
        Ok(())
    }

    pub fn remove_entry(&mut self, path: &StorePath, unix_ms: u64) -> Result<Entry> {
        let location = self.get_location(path)?;
        require!(location.key != EntryKey::default(), "cannot remove the root directory");
        self.check_empty(location.inode, path)?;
        self.unlink_inode(&location.key, unix_ms);
        self.remove_metadata(location.inode.id);
        Ok(location.inode.entry)
    }

    pub fn set_attributes(
        &mut self,
        path: &StorePath,
        mode: Option<u16>,
        modified: Option<ModificationTime>,
    ) -> Result<Entry> {
        let key = self.get_location(path)?.key;
        let entry = &mut self.inodes[&key].entry;
        validate_mode(mode)?;
        entry.mode = mode.unwrap_or(entry.mode);
        entry.modified = modified.unwrap_or(entry.modified);
        Ok(*entry)
    }

    pub(super) fn remove_metadata(&mut self, inode_id: u64) {
        self.details.remove(&inode_id);
        self.barriers.remove(&inode_id);
    }

    /// Returns the highest barrier of the inode at `location` and of its ancestors.
    pub(super) fn find_last_barrier(&self, location: &Location) -> Option<u64> {
        let keys = successors(Some(&location.key), |key| self.directory_keys.get(&key.0));
        let inode_ids = keys.take(MAX_PATH_BYTES).map(|key| key.0).chain([location.inode.id]);
        inode_ids.filter_map(|id| self.barriers.get(&id).copied()).max()
    }

    /// Returns the key of `path`, of which only the parent directory must exist.
    pub(super) fn resolve_key(&self, path: &StorePath) -> Result<EntryKey> {
        path.components().try_fold(EntryKey::default(), |key, name| {
            let parent = self.inodes.get(&key).filter(|inode| inode.is_directory());
            parent.map(|parent| EntryKey(parent.id, name.into())).ok_or_else(|| {
                format_error!(NotFound, "{:?} has no parent directory", path.as_str())
            })
        })
    }

    /// Returns the files whose key and name satisfy `is_match`, unless their path is too long.
    fn scan_files(&self, is_match: impl Fn(FileKey, &str) -> bool) -> Vec<(FileKey, StorePath)> {
        let matches = self.inodes.iter().filter_map(|(key, inode)| match inode.entry.kind {
            EntryKind::File(file) if is_match(file, &key.1) => {
                Some((file, StorePath::parse(&self.build_path(key)).ok()?))
            }
            _ => None,
        });
        matches.collect()
    }

    fn build_path(&self, key: &EntryKey) -> String {
        let keys = successors(Some(key), |key| self.directory_keys.get(&key.0));
        let mut names: Vec<_> = keys.take(MAX_PATH_BYTES).map(|key| key.1.as_str()).collect();
        names.reverse();
        names.join("/")
    }

    fn get_root_location(&self) -> Location {
        let key = EntryKey::default();
        Location { inode: self.inodes[&key], key }
    }

    fn find_location(&self, path: &StorePath) -> Result<Option<Location>> {
        let mut location = self.get_root_location();
        for name in path.components() {
            if !location.inode.is_directory() {
                let (file_name, path) = (location.key.1, path.as_str());
                return Err(format_error!(NotADirectory, "{file_name:?} in {path:?} is a file"));
            }
            let key = EntryKey(location.inode.id, name.into());
            let Some(&inode) = self.inodes.get(&key) else { return Ok(None) };
            location = Location { key, inode };
        }
        Ok(Some(location))
    }

    pub(super) fn get_location(&self, path: &StorePath) -> Result<Location> {
        self.find_location(path)?
            .ok_or_else(|| format_error!(NotFound, "{:?} does not exist", path.as_str()))
    }

    fn list_children(
        &self,
        directory: Inode,
        start_after: String,
    ) -> impl Iterator<Item = (&EntryKey, &Inode)> {
        let start = Bound::Excluded(EntryKey(directory.id, start_after));
        let end = Bound::Excluded(EntryKey(directory.id + 1, String::new()));
        self.inodes.range((start, end))
    }

    /// Returns the most bytes that the path of an entry in `directory` has beyond that of
    /// `directory`. The time grows with the size of the subtree.
    fn measure_longest_subpath(&self, directory: Inode) -> usize {
        let (mut directories, mut max_bytes) = (vec![(directory, 0)], 0);
        while let Some((directory, parent_bytes)) = directories.pop() {
            for (key, &inode) in self.list_children(directory, String::new()) {
                let path_bytes = parent_bytes + 1 + key.1.len();
                max_bytes = path_bytes.max(max_bytes);
                directories.extend(inode.is_directory().then_some((inode, path_bytes)));
            }
        }
        max_bytes
    }

    fn check_empty(&self, inode: Inode, path: &StorePath) -> Result<()> {
        match self.list_children(inode, String::new()).next() {
            None => Ok(()),
            Some(_) => {
                Err(format_error!(DirectoryNotEmpty, "directory {:?} is not empty", path.as_str()))
            }
        }
    }

    fn check_replacement(&self, moved: Inode, replaced: Inode, target: &StorePath) -> Result<()> {
        let name = target.as_str();
        match (moved.is_directory(), replaced.is_directory()) {
            (false, true) => Err(format_error!(IsADirectory, "target {name:?} is a directory")),
            (true, false) => Err(format_error!(NotADirectory, "target {name:?} is a file")),
            _ => self.check_empty(replaced, target),
        }
    }

    fn allocate_inode(&mut self, kind: EntryKind, unix_ms: u64) -> Inode {
        self.last_inode_id += 1;
        Inode { id: self.last_inode_id, entry: Entry::new(kind, unix_ms) }
    }

    fn link_inode(&mut self, path: &StorePath, inode: Inode, unix_ms: u64) {
        let mut key = EntryKey::default();
        for name in path.components() {
            if !self.inodes.contains_key(&key) {
                let parent = self.allocate_inode(EntryKind::Directory, unix_ms);
                self.insert_inode(key.clone(), parent, unix_ms);
            }
            key = EntryKey(self.inodes[&key].id, name.into());
        }
        self.insert_inode(key, inode, unix_ms);
    }

    fn insert_inode(&mut self, key: EntryKey, inode: Inode, unix_ms: u64) {
        self.record_modification(key.0, unix_ms);
        self.store_inodes([(key, inode)]);
    }

    pub(super) fn unlink_inode(&mut self, key: &EntryKey, unix_ms: u64) {
        let inode = self.inodes.remove(key).expect("the key names an entry");
        self.directory_keys.remove(&inode.id);
        self.record_modification(key.0, unix_ms);
    }

    fn record_modification(&mut self, directory_id: u64, unix_ms: u64) {
        let key = &self.directory_keys[&directory_id];
        self.inodes[key].entry.modified = ModificationTime::from_unix_ms(unix_ms);
        if let Some(details) = self.details.get_mut(&directory_id) {
            details.changed_unix_ms = None;
        }
    }
}

pub struct Location {
    pub(super) key: EntryKey,
    pub(super) inode: Inode,
}

pub(super) fn describe_existing_path(path: &StorePath) -> Error {
    format_error!(AlreadyExists, "{:?} already exists", path.as_str())
}

pub(super) fn describe_unexpected_directory(path: &StorePath) -> Error {
    format_error!(IsADirectory, "{:?} is a directory", path.as_str())
}

pub(super) fn validate_mode(mode: Option<u16>) -> Result<()> {
    let mode = mode.unwrap_or_default();
    require!(mode <= MAX_MODE, "mode {mode:#o} exceeds {MAX_MODE:#o}");
    Ok(())
}
