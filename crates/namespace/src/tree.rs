//! The inode table and the directory entries, and their queries.
//!
//! Both are persistent maps, so a copy for a snapshot takes constant time. Entries are ordered by
//! `(directory, name)`: a page of a listing is one range scan, and renaming a directory moves one
//! entry. Each inode also records its entry, so finding its path takes one step per ancestor.

mod backup_names;
mod changes;
mod file_listing;

use std::iter::successors;
use std::ops::Bound;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use piecelog_proto::limits::MAX_PATH_BYTES;
use piecelog_proto::namespace::{
    DirectoryPage, EntryKey, Inode, ListDirectory, Location, ResolvedInode, WatchResult,
};
use piecelog_proto::path::{StorePath, is_temporary_name};
use piecelog_proto::{Error, FileKey, GroupId, InodeId, Result, format_error, require};
use serde::{Deserialize, Serialize};

pub(crate) use self::changes::ChangeContext;
use crate::feed::Feed;
use crate::get_inode_range;

const MAX_MODE: u16 = 0o7777;
/// The revision does not advance below feature level 4, so all earlier changes have this one.
pub(crate) const FIRST_REVISION: u64 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InodeRecord {
    pub inode: Inode,
    /// The entry that names the inode. The root directory and a removed file have none.
    pub entry: Option<EntryKey>,
    /// The revision at which the inode was last renamed, or 0.
    pub rename_revision: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DirectoryTree {
    /// A snapshot stores these separately, in chunks.
    #[serde(skip)]
    pub(crate) inodes: OrdMap<InodeId, Arc<InodeRecord>>,
    /// An index of `inodes`.
    #[serde(skip)]
    entries: OrdMap<EntryKey, InodeId>,
    /// An index of the files in `inodes` that have a temporary name.
    #[serde(skip)]
    temporary_files: OrdSet<FileKey>,
    /// The last number that an inode has consumed. Files consume one too, but keep their file ID.
    last_inode_id: InodeId,
    #[serde(default = "get_first_revision")]
    revision: u64,
    #[serde(default)]
    pub(crate) feed: Feed,
}

/// How far a location leads through existing inodes.
struct Resolution<'a> {
    /// The last inode that exists.
    record: &'a InodeRecord,
    /// The names below `record` that do not exist.
    missing_names: Vec<&'a str>,
    /// The highest `rename_revision` of the existing inodes.
    rename_revision: u64,
}

impl DirectoryTree {
    pub fn new(unix_ms: u64) -> Self {
        let inode = Inode { revision: FIRST_REVISION, ..Inode::new_root(unix_ms) };
        let root = InodeRecord { inode, entry: None, rename_revision: 0 };
        Self {
            inodes: OrdMap::unit(InodeId::ROOT, Arc::new(root)),
            entries: OrdMap::new(),
            temporary_files: OrdSet::new(),
            last_inode_id: InodeId::ROOT,
            revision: FIRST_REVISION,
            feed: Feed::default(),
        }
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Returns the events after `after_revision`, up to the revision of the `max_count`-th.
    pub fn list_events(&self, after_revision: u64, max_count: usize) -> WatchResult {
        self.feed.list_events(after_revision, self.revision, max_count)
    }

    /// Iterates in the order of the inode IDs.
    pub fn iter_inodes(&self) -> impl Iterator<Item = &InodeRecord> {
        self.inodes.values().map(Arc::as_ref)
    }

    /// Iterates over the files of `group` that have an inode, in the order of their IDs.
    pub fn iter_files(&self, group: GroupId) -> impl Iterator<Item = FileKey> {
        self.inodes.range(get_inode_range(group)).filter_map(|(_, record)| record.inode.get_file())
    }

    pub fn list_temporary_files(&self) -> Vec<(FileKey, EntryKey)> {
        let find_entry = |&file: &FileKey| Some((file, self.get_entry(file.id.into())?.clone()));
        self.temporary_files.iter().filter_map(find_entry).collect()
    }

    pub fn look_up(&self, location: &Location) -> Result<ResolvedInode> {
        let Resolution { record, missing_names, rename_revision } = self.resolve(location)?;
        if !missing_names.is_empty() {
            return Err(describe_missing_entry(location));
        }
        let parent = record.entry.as_ref().map(|entry| entry.directory);
        Ok(ResolvedInode { inode: record.inode, parent, rename_revision, earlier_version: None })
    }

    pub fn get_inode(&self, location: &Location) -> Result<Inode> {
        Ok(self.look_up(location)?.inode)
    }

    /// Returns `None` if `location` could be created.
    pub fn find_inode(&self, location: &Location) -> Result<Option<Inode>> {
        let resolution = self.resolve(location)?;
        self.check_path_length(&resolution, location)?;
        Ok(resolution.missing_names.is_empty().then_some(resolution.record.inode))
    }

    /// Returns `None` for a file without a path, and for a path that is too long to use.
    pub fn find_path(&self, id: InodeId) -> Option<StorePath> {
        StorePath::parse(&self.build_path(self.get_entry(id)?)).ok()
    }

    pub fn list_directory(
        &self,
        ListDirectory { location, start_after }: &ListDirectory,
        max_count: usize,
    ) -> Result<DirectoryPage> {
        let directory = self.look_up(location)?;
        require_directory(&directory.inode, location)?;
        let mut children = self.iter_children(directory.inode.id, start_after);
        let page = children.by_ref().take(max_count);
        let entries = page.map(|(key, id)| (key.name.to_string(), self.inodes[id].inode)).collect();
        let has_more = children.next().is_some();
        Ok(DirectoryPage { revision: self.revision, directory, entries, has_more })
    }

    /// Iterates over the entries below `directory`. Each comes with the number of bytes that its
    /// path has beyond that of `directory`.
    pub fn iter_subtree(&self, directory: InodeId) -> impl Iterator<Item = (&InodeRecord, usize)> {
        let mut stack = vec![(self.iter_children(directory, ""), 0)];
        std::iter::from_fn(move || {
            loop {
                let (children, parent_bytes) = stack.last_mut()?;
                let Some((key, id)) = children.next() else {
                    stack.pop();
                    continue;
                };
                let (record, path_bytes) = (&*self.inodes[id], *parent_bytes + 1 + key.name.len());
                if record.inode.is_directory() {
                    stack.push((self.iter_children(*id, ""), path_bytes));
                }
                return Some((record, path_bytes));
            }
        })
    }

    /// Adds an inode and its entry, without any other effect.
    pub(crate) fn store_record(&mut self, record: Arc<InodeRecord>) {
        if let Some(entry) = &record.entry {
            self.index_entry(entry.clone(), &record.inode);
        }
        self.inodes.insert(record.inode.id, record);
    }

    /// Describes a contradiction between restored inodes, which would make a later change panic.
    pub(crate) fn validate(&self) -> Result<(), String> {
        let root = self.inodes.get(&InodeId::ROOT);
        if !root.is_some_and(|root| root.inode.is_directory() && root.entry.is_none()) {
            return Err("the root directory is missing".into());
        }
        let entry_count = self.iter_inodes().filter(|record| record.entry.is_some()).count();
        let is_consistent = |(key, id): (&EntryKey, &InodeId)| self.get_entry(*id) == Some(key);
        if entry_count != self.entries.len() || !self.entries.iter().all(is_consistent) {
            return Err("two inodes have the same entry, or the same ID".into());
        }
        match entry_count - self.iter_subtree(InodeId::ROOT).count() {
            0 => Ok(()),
            count => Err(format!("{count} entries cannot be reached from the root directory")),
        }
    }

    pub(crate) fn get_entry(&self, id: InodeId) -> Option<&EntryKey> {
        self.inodes.get(&id)?.entry.as_ref()
    }

    fn index_entry(&mut self, entry: EntryKey, inode: &Inode) {
        self.temporary_files.extend(inode.get_file().filter(|_| is_temporary_name(&entry.name)));
        self.entries.insert(entry, inode.id);
    }

    fn resolve<'a>(&'a self, location: &'a Location) -> Result<Resolution<'a>> {
        let mut record =
            self.inodes.get(&location.base).ok_or_else(|| describe_missing_entry(location))?;
        let mut rename_revision = record.rename_revision;
        let mut names = location.path.components().peekable();
        while let Some(name) = names.peek() {
            if !record.inode.is_directory() {
                let file_name = record.entry.as_ref().map_or("", |entry| &entry.name);
                return Err(format_error!(NotADirectory, "{file_name:?} in {location} is a file"));
            }
            let Some(id) = self.entries.get(&EntryKey::new(record.inode.id, name)) else { break };
            record = &self.inodes[id];
            rename_revision = rename_revision.max(record.rename_revision);
            names.next();
        }
        Ok(Resolution { record, missing_names: names.collect(), rename_revision })
    }

    /// Returns the length of the absolute path of `resolution`, which is 0 for the root directory.
    fn measure_path(&self, resolution: &Resolution) -> usize {
        let existing_names = self.iter_ancestry(resolution.record.entry.as_ref());
        let names = existing_names.map(|entry| &*entry.name);
        names.chain(resolution.missing_names.iter().copied()).map(|name| 1 + name.len()).sum()
    }

    fn check_path_length(&self, resolution: &Resolution, location: &Location) -> Result<()> {
        // `StorePath` limits the length of a path that starts at the root directory.
        if location.base != InodeId::ROOT && !resolution.missing_names.is_empty() {
            let length = self.measure_path(resolution);
            require!(
                length <= MAX_PATH_BYTES,
                "path length {length} of {location} exceeds the limit of {MAX_PATH_BYTES} bytes"
            );
        }
        Ok(())
    }

    /// Iterates over `entry` and the entries of its ancestors.
    fn iter_ancestry<'a>(
        &'a self,
        entry: Option<&'a EntryKey>,
    ) -> impl Iterator<Item = &'a EntryKey> {
        successors(entry, |entry| self.get_entry(entry.directory))
    }

    fn build_path(&self, entry: &EntryKey) -> String {
        let names = Vec::from_iter(self.iter_ancestry(Some(entry)).map(|entry| &*entry.name));
        names.into_iter().rev().flat_map(|name| ["/", name]).collect()
    }

    fn iter_children<'a>(
        &'a self,
        directory: InodeId,
        start_after: &str,
    ) -> impl Iterator<Item = (&'a EntryKey, &'a InodeId)> + use<'a> {
        let start = Bound::Excluded(EntryKey::new(directory, start_after));
        let entries = self.entries.range((start, Bound::Unbounded));
        entries.take_while(move |(key, _)| key.directory == directory)
    }
}

fn get_first_revision() -> u64 {
    FIRST_REVISION
}

fn describe_missing_entry(location: &Location) -> Error {
    format_error!(NotFound, "{location} does not exist")
}

pub(crate) fn describe_existing_entry(location: &Location) -> Error {
    format_error!(AlreadyExists, "{location} already exists")
}

pub(crate) fn describe_unexpected_directory(location: &Location) -> Error {
    format_error!(IsADirectory, "{location} is a directory")
}

pub(crate) fn require_directory(inode: &Inode, location: &Location) -> Result<()> {
    if !inode.is_directory() {
        return Err(format_error!(NotADirectory, "{location} is not a directory"));
    }
    Ok(())
}

pub(crate) fn validate_mode(mode: Option<u16>) -> Result<()> {
    let mode = mode.unwrap_or_default();
    require!(mode <= MAX_MODE, "mode {mode:#o} exceeds {MAX_MODE:#o}");
    Ok(())
}
