//! The inode table and the directory entries, and their queries.
//!
//! Both are persistent maps, so a copy for a snapshot takes constant time. Entries are ordered by
//! `(directory, name)`: a page of a listing is one range scan, and renaming a directory moves one
//! entry. Each inode also records one of its entries, so finding its path takes one step per ancestor.

mod acl;
mod attributes;
mod backup_names;
mod changes;
mod expansion;
mod file_listing;
mod quotas;
mod resolution;
pub(crate) mod scoped;
mod stored_inode;

use std::iter::successors;
use std::ops::Bound;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use piecelog_proto::limits::MAX_PATH_BYTES;
use piecelog_proto::namespace::{
    DirectoryPage, EntryKey, Inode, InodeDetails, ListDirectory, Location, ResolvedInode,
    WatchResult,
};
use piecelog_proto::path::{StorePath, find_lock_file_name, is_temporary_name};
use piecelog_proto::{Error, FileKey, GroupId, InodeId, Result, format_error, require};
use serde::{Deserialize, Serialize};

pub(crate) use self::attributes::SETGID_BIT;
pub(crate) use self::changes::ChangeContext;
pub use self::quotas::AssignmentResult;
use self::quotas::Quotas;
pub(crate) use self::resolution::Resolution;
pub(crate) use self::resolution::{Expansion, MAX_FOLLOWED_LINK_COUNT, join_names};
use self::scoped::FormerEntry;
pub use self::scoped::ScopedTree;
pub(crate) use self::stored_inode::StoredInode;
use crate::feed::Feed;
use crate::get_inode_range;

const MAX_MODE: u16 = 0o7777;
/// The revision does not advance below feature level 4, so all earlier changes have this one.
pub(crate) const FIRST_REVISION: u64 = 1;

/// The form of an inode in a snapshot. See [`StoredInode`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InodeRecord {
    pub inode: Inode,
    pub entry: Option<EntryKey>,
    pub rename_revision: u64,
}

impl InodeRecord {
    pub(crate) fn new(id: InodeId, stored: &StoredInode) -> Self {
        let (entry, rename_revision) = (stored.entry.clone(), stored.rename_revision);
        Self { inode: stored.to_inode(id), entry, rename_revision }
    }
}

/// A snapshot stores the first three maps separately, in chunks, and the next two are indexes of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DirectoryTree {
    #[serde(skip)]
    pub(crate) inodes: OrdMap<InodeId, Arc<StoredInode>>,
    /// The entries of each inode other than [`StoredInode::entry`].
    #[serde(skip)]
    pub(crate) further_entries: OrdSet<(InodeId, EntryKey)>,
    /// Only symbolic links and inodes with extended attributes have an item.
    #[serde(skip)]
    pub(crate) details: OrdMap<InodeId, Arc<InodeDetails>>,
    #[serde(skip)]
    entries: OrdMap<EntryKey, InodeId>,
    /// The keys of `entries` that have the name of a temporary file or a staging directory.
    #[serde(skip)]
    temporary_entries: OrdSet<EntryKey>,
    /// The last number that an inode has consumed. Files consume one too, but keep their file ID.
    last_inode_id: InodeId,
    #[serde(default = "get_first_revision")]
    revision: u64,
    #[serde(default)]
    pub(crate) feed: Feed,
    #[serde(default)]
    quotas: Quotas,
    /// An item for each file that has lost its last entry at feature level 4.
    #[serde(default)]
    former_entries: OrdMap<InodeId, FormerEntry>,
}

impl DirectoryTree {
    pub fn new(unix_ms: u64) -> Self {
        let inode = Inode { revision: FIRST_REVISION, ..Inode::new_root(unix_ms) };
        Self {
            inodes: OrdMap::unit(InodeId::ROOT, Arc::new(StoredInode::new(inode, None, 0))),
            further_entries: OrdSet::new(),
            details: OrdMap::new(),
            entries: OrdMap::new(),
            temporary_entries: OrdSet::new(),
            last_inode_id: InodeId::ROOT,
            revision: FIRST_REVISION,
            feed: Feed::default(),
            quotas: Quotas::default(),
            former_entries: OrdMap::new(),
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
    pub fn iter_inodes(&self) -> impl Iterator<Item = InodeRecord> {
        self.inodes.iter().map(|(&id, stored)| InodeRecord::new(id, stored))
    }

    /// Iterates over the files of `group` that have an inode, in the order of their IDs.
    pub fn iter_files(&self, group: GroupId) -> impl Iterator<Item = FileKey> {
        let inodes = self.inodes.range(get_inode_range(group));
        inodes.filter_map(|(&id, stored)| stored.to_inode(id).get_file())
    }

    /// Iterates over the entries that name the inode `id`.
    pub fn iter_entries(&self, id: InodeId) -> impl Iterator<Item = &EntryKey> {
        let further_entries = self.further_entries.range((id, EntryKey::new(InodeId(0), ""))..);
        let further_entries = further_entries.take_while(move |&&(other_id, _)| other_id == id);
        self.get_entry(id).into_iter().chain(further_entries.map(|(_, entry)| entry))
    }

    pub fn list_temporary_files(&self) -> Vec<(FileKey, EntryKey)> {
        let find_file =
            |entry: &EntryKey| Some((self.find_child(entry)?.get_file()?, entry.clone()));
        let entries = self.temporary_entries.iter().filter(|entry| is_temporary_name(&entry.name));
        entries.filter_map(find_file).collect()
    }

    /// Returns the staging directories that have lost their lock file, so that no clone can publish them.
    pub fn list_abandoned_directories(&self) -> Vec<EntryKey> {
        let is_abandoned = |entry: &&EntryKey| {
            find_lock_file_name(&entry.name).is_some_and(|name| {
                self.find_child(entry).is_some_and(|inode| inode.is_directory())
                    && self.find_child(&EntryKey::new(entry.directory, name)).is_none()
            })
        };
        self.temporary_entries.iter().filter(is_abandoned).cloned().collect()
    }

    pub fn look_up(&self, location: &Location) -> Result<ResolvedInode> {
        let Resolution { inode, entry, missing_names, rename_revision } = self.resolve(location)?;
        if !missing_names.is_empty() {
            return Err(describe_missing_entry(location));
        }
        let parent = entry.map(|entry| entry.directory);
        Ok(ResolvedInode { inode, parent, rename_revision, earlier_version: None })
    }

    pub fn get_inode(&self, location: &Location) -> Result<Inode> {
        Ok(self.look_up(location)?.inode)
    }

    pub fn find_child(&self, entry: &EntryKey) -> Option<Inode> {
        self.entries.get(entry).map(|&id| self.get_existing_inode(id))
    }

    pub fn get_details(&self, id: InodeId) -> InodeDetails {
        self.details.get(&id).map(|details| InodeDetails::clone(details)).unwrap_or_default()
    }

    /// Returns the inode of the last entry of `location`, or `None` if that entry could be created.
    pub fn find_inode(&self, location: &Location) -> Result<Option<Inode>> {
        let resolution = self.resolve_entry(location)?;
        self.check_path_length(&resolution, location)?;
        Ok(resolution.missing_names.is_empty().then_some(resolution.inode))
    }

    /// Returns `None` for a file without a path, and for a path that is too long to use.
    pub fn find_path(&self, id: InodeId) -> Option<StorePath> {
        StorePath::parse(&self.build_path(self.get_entry(id)?)).ok()
    }

    /// Returns the absolute path that the last entry of `location` has or would have.
    pub fn describe_entry(&self, location: &Location) -> String {
        match self.resolve_entry(location) {
            Ok(Resolution { entry, missing_names, .. })
                if entry.is_some() || !missing_names.is_empty() =>
            {
                let mut path = entry.map(|entry| self.build_path(entry)).unwrap_or_default();
                path.extend(missing_names.into_iter().flat_map(|name| ["/", name]));
                path
            }
            _ if location.base == InodeId::ROOT => location.path.to_string(),
            _ => location.to_string(),
        }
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
        let entries = page.map(|(key, &id)| (key.name.to_string(), self.get_existing_inode(id)));
        let (entries, has_more) = (entries.collect(), children.next().is_some());
        Ok(DirectoryPage { revision: self.revision, directory, entries, has_more })
    }

    /// Iterates over the entries below `directory`. Each comes with the number of bytes that its
    /// path has beyond that of `directory`.
    pub fn iter_subtree(
        &self,
        directory: InodeId,
    ) -> impl Iterator<Item = (&EntryKey, Inode, usize)> {
        self.iter_pruned_subtree(directory, |_, _| false)
    }

    /// Like [`Self::iter_subtree`], without the entries that satisfy `is_pruned` and those below them.
    pub(crate) fn iter_pruned_subtree(
        &self,
        directory: InodeId,
        is_pruned: impl Fn(&EntryKey, &Inode) -> bool,
    ) -> impl Iterator<Item = (&EntryKey, Inode, usize)> {
        let mut stack = vec![(self.iter_children(directory, ""), 0)];
        std::iter::from_fn(move || {
            loop {
                let (children, parent_bytes) = stack.last_mut()?;
                let Some((key, &id)) = children.next() else {
                    stack.pop();
                    continue;
                };
                let (inode, path_bytes) =
                    (self.get_existing_inode(id), *parent_bytes + 1 + key.name.len());
                if is_pruned(key, &inode) {
                    continue;
                }
                if inode.is_directory() {
                    stack.push((self.iter_children(id, ""), path_bytes));
                }
                return Some((key, inode, path_bytes));
            }
        })
    }

    /// Iterates over the log group of each file that is `inode` or lies below it.
    pub fn iter_groups(&self, inode: Inode) -> impl Iterator<Item = GroupId> {
        let inodes = self.iter_subtree(inode.id).map(|(_, inode, _)| inode).chain([inode]);
        inodes.filter_map(|inode| Some(inode.get_file()?.group))
    }

    /// Returns the entry by which [`Self::find_path`] names the inode `id`.
    pub fn get_entry(&self, id: InodeId) -> Option<&EntryKey> {
        self.inodes.get(&id)?.entry.as_ref()
    }

    /// Adds an inode and its entry, without any other effect.
    pub(crate) fn store_record(
        &mut self,
        InodeRecord { inode, entry, rename_revision }: InodeRecord,
    ) {
        if let Some(entry) = &entry {
            self.index_entry(entry.clone(), inode.id);
        }
        self.inodes.insert(inode.id, Arc::new(StoredInode::new(inode, entry, rename_revision)));
    }

    /// Adds an entry of an inode that has another one, without any other effect.
    pub(crate) fn store_further_entry(&mut self, id: InodeId, entry: EntryKey) {
        self.index_entry(entry.clone(), id);
        self.further_entries.insert((id, entry));
    }

    /// Describes a contradiction between restored inodes, which would make a later change panic.
    pub(crate) fn validate(&self) -> Result<(), String> {
        let root = self.inodes.get(&InodeId::ROOT);
        if !root
            .is_some_and(|root| root.to_inode(InodeId::ROOT).is_directory() && root.entry.is_none())
        {
            return Err("the root directory is missing".into());
        }
        let mut entry_count = 0;
        for InodeRecord { inode, entry, .. } in
            self.iter_inodes().filter(|record| record.inode.id != InodeId::ROOT)
        {
            let (id, count) = (inode.id, self.iter_entries(inode.id).count());
            let max_count = if entry.is_none() {
                0
            } else if inode.is_directory() {
                1
            } else {
                count
            };
            if count != inode.link_count as usize || count > max_count {
                return Err(format!(
                    "inode {id} has {count} entries and the link count {}",
                    inode.link_count
                ));
            }
            if self.iter_entries(id).any(|entry| self.entries.get(entry) != Some(&id)) {
                return Err(format!("an entry of inode {id} also names another one"));
            }
            entry_count += count;
        }
        if entry_count != self.entries.len() {
            return Err("two inodes have the same ID, or an entry has no inode".into());
        }
        match entry_count - self.iter_subtree(InodeId::ROOT).count() {
            0 => Ok(()),
            count => Err(format!("{count} entries cannot be reached from the root directory")),
        }
    }

    pub(crate) fn get_existing_inode(&self, id: InodeId) -> Inode {
        self.inodes[&id].to_inode(id)
    }

    fn index_entry(&mut self, entry: EntryKey, id: InodeId) {
        if is_temporary_name(&entry.name) || find_lock_file_name(&entry.name).is_some() {
            self.temporary_entries.insert(entry.clone());
        }
        self.entries.insert(entry, id);
    }

    /// Returns the length of the absolute path of `resolution`, which is 0 for the root directory.
    fn measure_path(&self, resolution: &Resolution) -> usize {
        self.iter_names(resolution).map(|name| 1 + name.len()).sum()
    }

    /// Iterates over the components of the absolute path of `resolution`, in no particular order.
    fn iter_names<'a>(&'a self, resolution: &'a Resolution) -> impl Iterator<Item = &'a str> {
        let names = self.iter_ancestry(resolution.entry).map(|entry| &*entry.name);
        names.chain(resolution.missing_names.iter().copied())
    }

    fn check_path_length(&self, resolution: &Resolution, location: &Location) -> Result<()> {
        if !resolution.missing_names.is_empty() {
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

    /// Iterates over `directory` and its ancestors.
    pub(crate) fn iter_directories(&self, directory: InodeId) -> impl Iterator<Item = InodeId> {
        successors(Some(directory), |&id| Some(self.get_entry(id)?.directory))
    }

    /// Returns the first entry below `directory` that has no entries itself.
    pub(crate) fn find_first_leaf(&self, directory: InodeId) -> Option<&EntryKey> {
        let find_first_child = |id| self.iter_children(id, "").next();
        let path = successors(find_first_child(directory), |&(_, &id)| find_first_child(id));
        path.last().map(|(entry, _)| entry)
    }

    pub(crate) fn build_path(&self, entry: &EntryKey) -> String {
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
