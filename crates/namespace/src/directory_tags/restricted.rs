//! The directory tags as a restricted token may see them.
//!
//! The token must be able to search the tagged directory, which must lie in one of its paths. Within the
//! tree, the tagged mode of an inode and its current mode must both permit an access. The token learns
//! the tagged version of a file only if the tagged mode lets it read that.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use piecelog_proto::access::TokenScope;
use piecelog_proto::directory_tags::{
    DENIED_VERSION, ListTaggedEntries, LookupTagged, TaggedEntry, TaggedLookup, TaggedPage,
    TreeKey, TreeSelection,
};
use piecelog_proto::namespace::ACCESS_ACL_NAME;
use piecelog_proto::{FileKey, InodeId, Result, Version, format_error};

use super::ChunkId;
use super::chunks::get_top_key;
use crate::tree::scoped::{READ, SEARCH, check_mode, remove_private_details};
use crate::{Namespace, ScopedTree};

/// The sorted inode IDs of each chunk that a query has needed. It is not replicated.
#[derive(Default)]
pub struct ChunkIndex(BTreeMap<ChunkId, Box<[InodeId]>>);

/// A query may decode every chunk of a tree, so it belongs on a thread that may block.
pub struct ScopedTags<'a> {
    namespace: &'a Namespace,
    scope: &'a TokenScope,
    live: ScopedTree<'a>,
    index: &'a mut ChunkIndex,
    /// The result of [`Self::find_directory`] for each tree and directory.
    directories: BTreeMap<(TreeKey, InodeId), Option<TaggedEntry>>,
}

impl Namespace {
    pub fn has_directory_tags(&self) -> bool {
        !self.directory_tags.trees.is_empty()
    }

    pub fn restrict_tags<'a>(
        &'a self,
        scope: &'a TokenScope,
        index: &'a mut ChunkIndex,
    ) -> ScopedTags<'a> {
        let chunks = &self.directory_tags.chunks.by_id;
        if index.0.len() > 2 * chunks.len() {
            index.0.retain(|id, _| chunks.contains_key(id));
        }
        ScopedTags {
            namespace: self,
            scope,
            live: self.tree.restrict(scope),
            index,
            directories: BTreeMap::new(),
        }
    }
}

impl ScopedTags<'_> {
    pub fn look_up(
        &mut self,
        request: &LookupTagged,
        clock_ms: u64,
    ) -> Result<Option<TaggedLookup>> {
        let (namespace, location) = (self.namespace, &request.location);
        let directory = match request.tree {
            TreeSelection::Key(key) => Some(key.directory),
            TreeSelection::InPath => {
                self.live.check_lookup(location)?;
                namespace.check_selector(location, self.scope)?;
                None
            }
            TreeSelection::Selector(_) => {
                self.live.check_lookup(location)?;
                namespace.tree.get_inode(location).ok().map(|inode| inode.id)
            }
        };
        directory.map(|directory| self.live.check_tag_access(directory, SEARCH)).transpose()?;
        let check_search = |tree, directory| self.check_directory(tree, directory, SEARCH);
        let mut lookup = namespace.look_up_checked(request, clock_ms, check_search)?;
        lookup.iter_mut().for_each(|lookup| self.filter_details(&mut lookup.entry));
        Ok(lookup)
    }

    /// Fails instead of omitting entries, because a copy of the tree would then be incomplete.
    pub fn list_entries(
        &mut self,
        request: &ListTaggedEntries,
        max_count: usize,
    ) -> Result<TaggedPage> {
        self.live.check_tag_access(request.tree.directory, SEARCH)?;
        let mut page = self.namespace.directory_tags.list_entries(request, max_count)?;
        if !request.includes_all_directories {
            self.check_directory(request.tree, request.start_after.directory, READ)?;
        }
        for (key, entry) in &mut page.entries {
            self.check_directory(request.tree, key.directory, READ)?;
            self.filter_details(entry);
        }
        Ok(page)
    }

    /// Returns whether some tree lets the token read `version` of `file`. Unless `holding_trees` is empty,
    /// it considers only the trees with those sorted versions.
    pub fn is_readable(
        &mut self,
        file: FileKey,
        version: Version,
        holding_trees: &[Version],
    ) -> Result<bool> {
        for &tree in self.namespace.directory_tags.trees.keys().rev() {
            let is_candidate =
                holding_trees.is_empty() || holding_trees.binary_search(&tree.version).is_ok();
            if !is_candidate || self.live.check_tag_access(tree.directory, SEARCH).is_err() {
                continue;
            }
            for (parent, entry) in self.find_entries(tree, file.id.into())? {
                if entry.get_file_version() == Some((file, version))
                    && self.has_permission(&entry, READ)
                    && self.check_directory(tree, parent, SEARCH).is_ok()
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the entry of `version` of `file` in the newest tree that has it, whatever the token may see.
    /// `holding_trees` is as in [`Self::is_readable`].
    pub fn find_version(
        &mut self,
        file: FileKey,
        version: Version,
        holding_trees: &[Version],
    ) -> Result<Option<TaggedEntry>> {
        for &tree in self.namespace.directory_tags.trees.keys().rev() {
            if (holding_trees.is_empty() || holding_trees.binary_search(&tree.version).is_ok())
                && let Some((_, entry)) = self.find_entries(tree, file.id.into())?.pop()
                && entry.get_file_version() == Some((file, version))
            {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    fn check_directory(&mut self, tree: TreeKey, id: InodeId, permission: u16) -> Result<()> {
        if self.live.get_user().is_none()
            || self
                .find_directory(tree, id)?
                .is_some_and(|entry| self.has_permission(&entry, permission))
        {
            return Ok(());
        }
        Err(format_error!(
            PermissionDenied,
            "the token's user may not search or list directory {id} of the directory tag"
        ))
    }

    /// Returns the entry of the directory `id`, if the token may search it and its ancestors in `tree`.
    fn find_directory(&mut self, tree: TreeKey, id: InodeId) -> Result<Option<TaggedEntry>> {
        let (mut descendants, mut ancestor) = (Vec::new(), id);
        let mut is_searchable = loop {
            if let Some(known) = self.directories.get(&(tree, ancestor)) {
                break known.is_some();
            }
            let Some((parent, entry)) = self.find_entries(tree, ancestor)?.pop() else {
                return Ok(None);
            };
            descendants.push(entry);
            if parent == get_top_key().directory {
                break true;
            }
            ancestor = parent;
        };
        for entry in descendants.into_iter().rev() {
            is_searchable &= self.has_permission(&entry, SEARCH);
            self.directories.insert((tree, entry.inode.id), is_searchable.then_some(entry));
        }
        Ok(self.directories[&(tree, id)].clone())
    }

    /// Returns each entry of the inode `id` in `tree`, with its directory.
    fn find_entries(&mut self, tree: TreeKey, id: InodeId) -> Result<Vec<(InodeId, TaggedEntry)>> {
        let (tags, mut matches) = (&self.namespace.directory_tags, Vec::new());
        let tree = tags.get_tree(tree)?;
        for &chunk_id in tree.chunk_ids.iter() {
            let decode_entries = || tags.decode_entries(tree, chunk_id);
            let ids = match self.index.0.entry(chunk_id) {
                Entry::Occupied(item) => item.into_mut(),
                Entry::Vacant(item) => {
                    let mut ids =
                        Box::from_iter(decode_entries()?.iter().map(|(_, entry)| entry.inode.id));
                    ids.sort_unstable();
                    item.insert(ids)
                }
            };
            if ids.binary_search(&id).is_ok() {
                let entries =
                    decode_entries()?.into_iter().filter(|(_, entry)| entry.inode.id == id);
                matches.extend(entries.map(|(key, entry)| (key.directory, entry)));
            }
        }
        Ok(matches)
    }

    fn has_permission(
        &self,
        TaggedEntry { inode, details, .. }: &TaggedEntry,
        permission: u16,
    ) -> bool {
        let current = self.namespace.tree.get_inode(&inode.id.into()).ok();
        check_mode(
            self.live.get_user(),
            inode,
            details.extended_attributes.get(ACCESS_ACL_NAME),
            permission,
        ) && current.is_none_or(|current| self.live.has_permission(&current, permission))
    }

    fn filter_details(&self, entry: &mut TaggedEntry) {
        if self.has_permission(entry, READ) {
            return;
        }
        remove_private_details(&mut entry.details);
        // The log group goes by the live mode.
        let live = self.namespace.tree.get_inode(&entry.inode.id.into());
        if let Some(content) = &mut entry.content
            && live.is_ok_and(|live| self.live.has_permission(&live, READ))
        {
            content.version = DENIED_VERSION;
        }
    }
}
