//! Makes a tree of inodes, in a store or a local directory, equal to that of the source.
//!
//! An inode is *owned* if a pass from the same source created it and nobody has written to it since.
//! Without `overwrite`, only owned inodes are changed, replaced or removed. A new inode is complete
//! and owned before a rename gives it its path. An entry that someone else has given an owned inode
//! is not owned, so each copy records its [`Placements`].

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use async_trait::async_trait;
use futures::{StreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::content::Source;
use crate::pass::{MAX_CONCURRENT_INODES, Pass};
use crate::tree::{
    Attributes, Identity, Node, Tree, choose_backup_path, is_within, join_path, list_ancestors,
    split_path,
};

pub const OVERWRITE_HINT: &str = "use --overwrite to replace it";

/// An entry of the target at the start of the pass.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    /// Identifies the inode at the target.
    pub inode: Identity,
    pub is_directory: bool,
    /// The inode of the source of which a pass has made this one a copy.
    pub origin: Option<Identity>,
    /// Whether someone else has written to the copy.
    pub is_modified: bool,
    /// Whether someone else has renamed or linked the copy to this path.
    pub is_displaced: bool,
}

impl Entry {
    pub fn is_owned(&self) -> bool {
        self.origin.is_some() && !self.is_modified
    }
}

/// The hashes of the directory entries that passes have given a copy, or are about to give it.
/// `None` permits every entry: format version 4 recorded none, and many would not fit into a marker.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Placements(Option<BTreeSet<u32>>);

impl Placements {
    const MAX_COUNT: usize = 1024;

    /// Each item is a directory at the target and a path with the name in it.
    pub fn new<'a>(entries: impl IntoIterator<Item = (Identity, &'a str)>) -> Self {
        let hashes = BTreeSet::from_iter(entries.into_iter().map(Self::hash_entry));
        Self(Some(hashes).filter(|hashes| hashes.len() <= Self::MAX_COUNT))
    }

    pub fn contains_entry(&self, entry: (Identity, &str)) -> bool {
        self.0.as_ref().is_none_or(|hashes| hashes.contains(&Self::hash_entry(entry)))
    }

    pub fn add_entry(&mut self, entry: (Identity, &str)) {
        self.0.iter_mut().for_each(|hashes| _ = hashes.insert(Self::hash_entry(entry)));
    }

    pub fn unite_with(self, other: &Self) -> Self {
        let hashes = self.0.zip(other.0.as_ref()).map(|(own, other)| &own | other);
        Self(hashes.filter(|hashes| hashes.len() <= Self::MAX_COUNT))
    }

    fn hash_entry((directory, path): (Identity, &str)) -> u32 {
        XxHash3_64::oneshot_with_seed(directory.get_number(), split_path(path).1.as_bytes()) as u32
    }
}

/// Removes the origin of each entry that is displaced or lies in a displaced directory, unless
/// `tree` has it at that path too.
pub fn disown_displaced_entries(entries: &mut BTreeMap<String, Entry>, tree: &Tree) {
    let mut displaced_paths = BTreeSet::new();
    for (path, entry) in entries.iter_mut().filter(|(path, _)| !path.is_empty()) {
        let is_displaced =
            entry.is_displaced || list_ancestors(path).any(|path| displaced_paths.contains(path));
        if is_displaced && entry.origin.is_some() && tree.entries.get(path) != entry.origin.as_ref()
        {
            entry.origin = None;
            displaced_paths.insert(path.as_str());
        }
    }
}

/// Where a new inode is built. Only this pass uses the path, so no other can publish the inode.
#[derive(Clone, Copy)]
pub struct Staging<'a> {
    pub path: &'a str,
    /// Whether the path has the incomplete inode of an earlier pass.
    pub is_resumed: bool,
}

/// The operations of a target. They follow no symbolic link. Each that takes an [`Entry`] fails if
/// the path has since been replaced or written.
#[async_trait(?Send)]
pub trait Mirror {
    /// Returns the private directory for temporary entries, relative to a staging directory.
    fn get_private_directory(&self) -> Option<String>;

    /// Returns the start of each temporary name.
    fn get_temporary_prefix(&self) -> String;

    /// Returns the directory that has the temporary entries for `path`. Renames and links work only
    /// between paths with the same result.
    fn find_staging_directory<'a>(&self, path: &'a str) -> &'a str;

    async fn create_directory(&self, path: &str) -> Result<()>;

    /// Gives the existing copy at `path` the mode, the owner and the ACL of `attributes`.
    async fn update_access(&self, path: &str, attributes: &Attributes) -> Result<()>;

    /// Makes the directory at `path` an owned copy of `node`.
    async fn update_directory(&self, path: &str, identity: Identity, node: &Node) -> Result<()>;

    /// Updates the `existing` copy of `node`, which is no directory, or else builds a new inode at
    /// the staging path and returns true. `paths` are its placements.
    async fn update_inode(
        &self,
        source: &dyn Source,
        (identity, node): (Identity, &Node),
        paths: &[&str],
        existing: Option<(&str, &Entry)>,
        staging: Staging<'_>,
    ) -> Result<bool>;

    /// Returns whether the removal of `entry` would remove tags with it.
    fn has_tags(&self, _entry: &Entry) -> bool {
        false
    }

    /// Gives the copy at `path` the further placement `new_path`.
    async fn add_placement(&self, _path: &str, _new_path: &str) -> Result<()> {
        Ok(())
    }

    async fn create_link(&self, path: &str, temporary_path: &str) -> Result<()>;

    /// Renames `temporary_path` to `path`, which must have the entry `replaced`, or else none.
    async fn rename_entry(
        &self,
        temporary_path: &str,
        path: &str,
        replaced: Option<&Entry>,
    ) -> Result<()>;

    /// Returns false, and removes nothing, for a directory that is not empty.
    async fn remove_entry(&self, path: &str, entry: &Entry) -> Result<bool>;

    /// Renames the directory at `path` to `temporary_path` if it has tags and no entries.
    async fn set_directory_aside(&self, _path: &str, _temporary_path: &str) -> Result<bool> {
        Ok(false)
    }

    /// Removes the entry at `temporary_path`, if there is one.
    async fn remove_temporary_entry(&self, temporary_path: &str) -> Result<()>;

    /// Removes the private directories that have no entries.
    async fn remove_private_directories(&self) -> Result<()> {
        Ok(())
    }
}

/// What an update removes even without `delete`.
#[derive(Clone, Copy, Default)]
pub struct Removals<'a> {
    /// The directories that must have no owned entry which the tree lacks.
    pub exact_directories: &'a [&'a str],
    /// The tree of a later update in this pass. The copies of its files and of its tagged
    /// directories keep a temporary path.
    pub final_tree: Option<&'a Tree>,
}

/// Changes the `entries` of `mirror` into those of `tree`. Returns the inodes that have failed.
pub async fn update_mirror(
    pass: &Pass,
    source: &dyn Source,
    tree: &Tree,
    mirror: &dyn Mirror,
    mut entries: BTreeMap<String, Entry>,
    removals: Removals<'_>,
) -> BTreeSet<Identity> {
    let (private_directory, prefix) =
        (mirror.get_private_directory(), mirror.get_temporary_prefix());
    let is_temporary = |path: &String, _: &mut Entry| parse_temporary_path(path, &prefix).is_some();
    let temporary_entries = entries.extract_if(.., is_temporary).collect();
    let mut owned_paths = BTreeMap::<_, Vec<_>>::new();
    for (path, entry) in entries.iter().filter(|(_, entry)| entry.origin.is_some()) {
        owned_paths.entry(entry.inode).or_default().push(path.clone());
    }
    let mut update = Update {
        pass,
        tree,
        mirror,
        removals,
        private_directory,
        prefix,
        entries,
        owned_paths,
        temporary_entries,
        paths: tree.group_paths(),
        copies: BTreeMap::new(),
        failed: BTreeSet::new(),
        blocked_paths: BTreeSet::new(),
    };
    update.find_copies().await;
    update.remove_obsolete_entries(true).await;
    let directories = update.create_directories().await;
    update.update_inodes(source).await;
    update.remove_obsolete_entries(false).await;
    update.remove_temporary_entries().await;
    pass.check_result("", mirror.remove_private_directories().await);
    update.update_directories(&directories).await;
    update.failed
}

/// Returns the identity in `path`, if that is a temporary path with `prefix`.
pub fn parse_temporary_path(path: &str, prefix: &str) -> Option<Identity> {
    let name = split_path(path).1.strip_prefix(prefix)?;
    Identity::try_from(name.split_once('.')?.0.to_owned()).ok()
}

/// Returns whether the temporary `path` is that of a [`Staging`], whose inode has never had another.
pub fn is_staging_path(path: &str) -> bool {
    path.rsplit('.').nth(1) == Some("new")
}

struct Update<'a> {
    pass: &'a Pass,
    tree: &'a Tree,
    mirror: &'a dyn Mirror,
    removals: Removals<'a>,
    private_directory: Option<String>,
    /// The start of each temporary name of this source.
    prefix: String,
    entries: BTreeMap<String, Entry>,
    /// The paths in `entries` of each copy at the start, by its inode at the target.
    owned_paths: BTreeMap<Identity, Vec<String>>,
    temporary_entries: BTreeMap<String, Entry>,
    paths: BTreeMap<Identity, Vec<&'a str>>,
    /// The existing copy of each inode that is no directory, with a path that no other one takes.
    copies: BTreeMap<Identity, (String, Entry)>,
    failed: BTreeSet<Identity>,
    /// The directories that could not be created.
    blocked_paths: BTreeSet<&'a str>,
}

impl<'a> Update<'a> {
    fn build_path_prefix(
        &self,
        path: &str,
        identity: Identity,
        purpose: &str,
        is_private: bool,
    ) -> String {
        let mut directory = self.mirror.find_staging_directory(path).to_owned();
        if let Some(private_directory) = self.private_directory.as_ref().filter(|_| is_private) {
            directory = join_path(&directory, private_directory);
        }
        join_path(&directory, &format!("{}{identity}.{purpose}.", self.prefix))
    }

    /// Returns a path that can be renamed to `path`, or linked from it.
    fn get_temporary_path(&self, path: &str, identity: Identity, purpose: &str) -> String {
        format!("{}{:016x}", self.build_path_prefix(path, identity, purpose, true), self.pass.nonce)
    }

    /// Returns a path that [`Self::get_temporary_path`] has given to any pass, also without a
    /// private directory.
    fn find_temporary_path(
        &self,
        path: &str,
        identity: Identity,
        purpose: &str,
    ) -> Option<&String> {
        [true, false].into_iter().find_map(|is_private| {
            let prefix = self.build_path_prefix(path, identity, purpose, is_private);
            let (path, _) = self.temporary_entries.range(prefix.clone()..).next()?;
            path.starts_with(&prefix).then_some(path)
        })
    }

    fn may_replace(&self, entry: &Entry) -> bool {
        entry.is_owned() || self.pass.options.overwrite
    }

    fn is_blocked(&self, path: &str) -> bool {
        list_ancestors(path).chain([""]).any(|ancestor| self.blocked_paths.contains(ancestor))
    }

    /// Returns whether only a later update needs the file or the tagged directory `identity`.
    fn is_deferred(&self, identity: Identity) -> bool {
        let node = self.removals.final_tree.and_then(|tree| tree.nodes.get(&identity));
        node.is_some_and(|node| match node.is_directory() {
            true => node.has_tags(),
            false => node.get_file().is_some() && !self.paths.contains_key(&identity),
        })
    }

    /// Returns whether the update may remove `path` only because the source has lost its inode.
    fn may_delete(&self, path: &str) -> bool {
        let mut exact_directories = self.removals.exact_directories.iter();
        self.pass.may_delete() || exact_directories.any(|directory| is_within(path, directory))
    }

    /// A copy that has none of its new paths gets a temporary link, since another may take its old ones.
    async fn find_copies(&mut self) {
        let mut moved = BTreeMap::new();
        for (path, entry) in self.entries.iter().chain(&self.temporary_entries) {
            let Some(identity) = entry.origin.filter(|_| !entry.is_directory) else { continue };
            if self.tree.entries.get(path) == Some(&identity) {
                self.copies.insert(identity, (path.clone(), *entry));
            } else if Some(path) == self.find_temporary_path(path, identity, "moved") {
                moved.insert(identity, (path, *entry));
            } else if !self.temporary_entries.contains_key(path) {
                moved.entry(identity).or_insert((path, *entry));
            }
        }
        moved.retain(|identity, (path, entry)| {
            let directory = self.mirror.find_staging_directory(path);
            let can_link =
                |paths: &Vec<&str>| self.mirror.find_staging_directory(paths[0]) == directory;
            (self.paths.get(identity).is_some_and(can_link) || self.is_deferred(*identity))
                && !self.copies.contains_key(identity)
                && self.may_replace(entry)
        });
        let link_copy = async |(identity, (path, entry)): (Identity, (&String, Entry))| {
            if self.temporary_entries.contains_key(path) {
                return (identity, Some((path.clone(), entry)));
            }
            let link_path = self.get_temporary_path(path, identity, "moved");
            let result = self.mirror.create_link(path, &link_path).await;
            (identity, self.pass.check_result(path, result).map(|()| (link_path, entry)))
        };
        let links = stream::iter(moved).map(link_copy).buffer_unordered(MAX_CONCURRENT_INODES);
        for (identity, copy) in links.collect::<Vec<_>>().await {
            if let Some((link_path, entry)) = copy {
                self.temporary_entries.insert(link_path.clone(), entry);
                self.copies.insert(identity, (link_path, entry));
            } else {
                self.failed.insert(identity);
            }
        }
    }

    /// Returns whether `tree` has a directory at `path` and the target none, or the reverse, or
    /// whether an ancestor is no directory in `tree`.
    fn has_kind_conflict(&self, path: &str, entry: &Entry) -> bool {
        let is_file = |path| self.tree.get_node(path).is_some_and(|node| !node.is_directory());
        match self.tree.get_node(path) {
            Some(node) => node.is_directory() != entry.is_directory,
            None => list_ancestors(path).any(is_file),
        }
    }

    /// Removes the former paths of inodes, and with `delete` the inodes that the source has lost.
    async fn remove_obsolete_entries(&mut self, only_kind_conflicts: bool) {
        let is_obsolete = |(path, entry): &(&String, &Entry)| {
            let has_conflict = self.has_kind_conflict(path, entry);
            let is_moved = entry.origin.is_some_and(|origin| self.paths.contains_key(&origin));
            let has_failed = entry.origin.is_some_and(|origin| self.failed.contains(&origin));
            let is_replaceable_file = self.pass.options.overwrite && !entry.is_directory;
            match (has_conflict, self.tree.entries.contains_key(*path)) {
                _ if has_conflict != only_kind_conflicts => false,
                (true, true) if is_replaceable_file => true,
                (false, true) => false,
                _ => entry.is_owned() && !has_failed && (is_moved || self.may_delete(path)),
            }
        };
        let obsolete = self.entries.iter().filter(is_obsolete);
        let (directories, others): (Vec<_>, Vec<_>) =
            obsolete.partition(|(_, entry)| entry.is_directory);
        let remove_entry = async |(path, entry): (&String, &Entry)| {
            let result = async {
                let is_deferred =
                    |&origin: &Identity| entry.is_directory && self.is_deferred(origin);
                if let Some(origin) = entry.origin.filter(is_deferred) {
                    let temporary_path = self.get_temporary_path(path, origin, "moved");
                    if self.mirror.set_directory_aside(path, &temporary_path).await? {
                        return Ok(true);
                    }
                }
                self.mirror.remove_entry(path, entry).await
            };
            self.pass.check_result(path, result.await)?.then(|| path.clone())
        };
        let others = stream::iter(others).map(remove_entry).buffer_unordered(MAX_CONCURRENT_INODES);
        let directories = stream::iter(directories.into_iter().rev()).then(remove_entry);
        for path in others.chain(directories).collect::<Vec<_>>().await.into_iter().flatten() {
            self.entries.remove(&path);
            self.pass.progress.update_counts(|counts| counts.removed_count += 1);
        }
    }

    /// Returns the directories that take the attributes of the source: those that are new, owned or empty.
    async fn create_directories(&mut self) -> Vec<&'a str> {
        let parents =
            BTreeSet::from_iter(self.entries.keys().skip(1).map(|path| split_path(path).0));
        let mut directories = Vec::new();
        for (path, identity) in &self.tree.entries {
            let node = &self.tree.nodes[identity];
            if !node.is_directory() || self.is_blocked(path) {
                continue;
            }
            let result = async {
                match self.entries.get(path) {
                    Some(entry) if !entry.is_directory => bail!(
                        "the target has a file instead of this directory; use --delete if sync \
                         wrote it, and --overwrite otherwise"
                    ),
                    // A stricter mode must apply before the content that it protects arrives.
                    Some(entry) if entry.is_owned() => {
                        return self
                            .mirror
                            .update_access(path, &node.attributes)
                            .await
                            .map(|()| true);
                    }
                    Some(_) if parents.contains(path.as_str()) => return Ok(false),
                    Some(_) => {}
                    None => self.mirror.create_directory(path).await?,
                }
                self.mirror.update_directory(path, *identity, node).await.map(|()| true)
            };
            match self.pass.check_result(path, result.await) {
                Some(is_owned) => directories.extend(is_owned.then_some(path.as_str())),
                None => _ = self.blocked_paths.insert(path),
            }
        }
        directories
    }

    async fn update_inodes(&mut self, source: &dyn Source) {
        let mut identities = Vec::from_iter(self.paths.keys().copied().filter(|identity| {
            !self.tree.nodes[identity].is_directory() && !self.failed.contains(identity)
        }));
        // Readers wait for tags.
        identities.sort_by_key(|identity| !self.tree.nodes[identity].has_tags());
        let update_inode = async |identity| {
            let paths = &self.paths[&identity];
            let is_updated = !paths.iter().any(|path| self.is_blocked(path))
                && self
                    .pass
                    .check_result(paths[0], self.update_inode(source, identity).await)
                    .is_some();
            (!is_updated).then_some(identity)
        };
        let updates = stream::iter(identities).map(update_inode);
        let failed: Vec<_> = updates.buffer_unordered(MAX_CONCURRENT_INODES).collect().await;
        self.failed.extend(failed.into_iter().flatten());
    }

    async fn update_inode(&self, source: &dyn Source, identity: Identity) -> Result<()> {
        let paths = &self.paths[&identity];
        for entry in paths.iter().filter_map(|&path| self.entries.get(path)) {
            ensure!(
                !entry.is_directory,
                "the target has a directory instead of this entry; --delete removes it if sync \
                 wrote all that it contains"
            );
            ensure!(
                self.may_replace(entry),
                "the target has an entry that was not copied from this source, or that has changed \
                 since; {OVERWRITE_HINT}"
            );
        }
        let copy = self.copies.get(&identity).map(|(path, entry)| (path.as_str(), entry));
        let (node, staging_path) =
            (&self.tree.nodes[&identity], self.get_temporary_path(paths[0], identity, "new"));
        let earlier_path = self.find_temporary_path(paths[0], identity, "new");
        if let Some(earlier_path) = earlier_path {
            self.mirror.rename_entry(earlier_path, &staging_path, None).await?;
        }
        let staging = Staging { path: &staging_path, is_resumed: earlier_path.is_some() };
        // The former paths stay owned until they are removed.
        let former_paths = copy.and_then(|(_, entry)| self.owned_paths.get(&entry.inode));
        let former_paths = former_paths.into_iter().flatten().map(String::as_str);
        let placements = Vec::from_iter(paths.iter().copied().chain(former_paths).unique());
        let is_staged =
            self.mirror.update_inode(source, (identity, node), &placements, copy, staging).await?;
        for path in paths {
            self.keep_replaced_tags(path, identity).await?;
        }
        if staging.is_resumed && !is_staged {
            self.mirror.remove_temporary_entry(&staging_path).await?;
        }
        let (linked_path, inode, other_paths) = match copy {
            Some((path, entry)) if !is_staged => (path, Some(entry.inode), &paths[..]),
            _ => {
                self.mirror
                    .rename_entry(&staging_path, paths[0], self.entries.get(paths[0]))
                    .await?;
                (paths[0], None, &paths[1..])
            }
        };
        let link_path = self.get_temporary_path(linked_path, identity, "link");
        for &path in other_paths {
            let replaced = self.entries.get(path);
            if replaced.is_none_or(|entry| Some(entry.inode) != inode) {
                self.mirror.create_link(linked_path, &link_path).await?;
                self.mirror.rename_entry(&link_path, path, replaced).await?;
            }
        }
        Ok(())
    }

    /// Links a copy with tags that `identity` is about to replace at `path` to `NAME.~N~`, as an
    /// archive does.
    async fn keep_replaced_tags(&self, path: &str, identity: Identity) -> Result<()> {
        let Some(entry) = self.entries.get(path) else { return Ok(()) };
        let is_lost = |origin| {
            origin != identity && !self.paths.contains_key(&origin) && !self.is_deferred(origin)
        };
        if !entry.origin.is_some_and(is_lost)
            || !self.mirror.has_tags(entry)
            || self.may_delete(path)
        {
            return Ok(());
        }
        let is_used =
            |path: &str| self.entries.contains_key(path) || self.tree.entries.contains_key(path);
        // An interrupted pass may have created the link.
        if self.owned_paths[&entry.inode].iter().all(|path| self.tree.entries.contains_key(path)) {
            let backup_path = choose_backup_path(path, is_used);
            self.mirror.add_placement(path, &backup_path).await?;
            self.mirror.create_link(path, &backup_path).await?;
        }
        Ok(())
    }

    /// Keeps the entries from which the copy of a failed or deferred inode can resume.
    async fn remove_temporary_entries(&self) {
        let remove_entry = async |(path, entry): (&String, &Entry)| {
            let is_needed = |identity| match entry.is_directory {
                // Its tags are the only ones, until the directory has another copy.
                true if self.removals.final_tree.is_some() || self.pass.has_failures() => true,
                true => !self.paths.contains_key(&identity) && !self.pass.may_delete(),
                false => self.failed.contains(&identity) || self.is_deferred(identity),
            };
            if !parse_temporary_path(path, &self.prefix).is_some_and(is_needed) {
                self.pass.check_result(path, self.mirror.remove_temporary_entry(path).await);
            }
        };
        let entries = stream::iter(&self.temporary_entries);
        entries.for_each_concurrent(MAX_CONCURRENT_INODES, remove_entry).await;
    }

    /// This comes last, because each change of an entry sets the modification time of its directory.
    async fn update_directories(&self, paths: &[&str]) {
        let update_directory = async |&path: &&str| {
            let identity = self.tree.entries[path];
            let result = self.mirror.update_directory(path, identity, &self.tree.nodes[&identity]);
            self.pass.check_result(path, result.await);
        };
        stream::iter(paths).for_each_concurrent(MAX_CONCURRENT_INODES, update_directory).await;
    }
}
