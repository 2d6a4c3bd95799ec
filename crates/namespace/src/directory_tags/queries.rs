//! Selects a tree, and looks up and lists its entries.

use std::time::Duration;

use piecelog_proto::directory_tags::{
    DirectoryTag, ListDirectoryTags, ListTaggedEntries, LookupTagged, TaggedEntry, TaggedLookup,
    TaggedPage, TreeKey, TreeSelection,
};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::namespace::{EntryKey, Location};
use piecelog_proto::publication::{MAX_PAGE_ITEMS, TagPattern, validate_tag_pattern};
use piecelog_proto::selector::split_selected_name;
use piecelog_proto::{Error, FORMAT_VERSION, InodeId, Result, Version, format_error, require};

use super::chunks::get_top_key;
use super::{DirectoryTags, StoredTree};
use crate::Namespace;
use crate::tree::{MAX_FOLLOWED_LINK_COUNT, require_directory};

/// Bounds the size of a page whose entries have large extended attributes.
const MAX_CHUNKS_PER_PAGE: usize = 64;

impl Namespace {
    /// `clock_ms` is the leader's current time, which the TTL of the tag refers to.
    pub fn look_up_tagged(
        &self,
        request: &LookupTagged,
        clock_ms: u64,
    ) -> Result<Option<TaggedLookup>> {
        self.look_up_checked(request, clock_ms, |_, _| Ok(()))
    }

    /// Calls `check_search` for each directory of the tree before it looks at an entry in it.
    pub(super) fn look_up_checked(
        &self,
        request: &LookupTagged,
        clock_ms: u64,
        mut check_search: impl FnMut(TreeKey, InodeId) -> Result<()>,
    ) -> Result<Option<TaggedLookup>> {
        let LookupTagged { location, min_version, .. } = request;
        let tags = &self.directory_tags;
        let mut selected_unix_ms = None;
        let (key, base, names) = match &request.tree {
            TreeSelection::InPath => {
                let is_wait = !request.poll_timeout.is_zero();
                let Some((directory, selector, names)) =
                    self.split_tagged_location(location, FORMAT_VERSION)
                else {
                    return if is_wait { Ok(()) } else { self.check_former_tags(location) }
                        .map(|()| None);
                };
                match tags.select_tree(directory, &selector, *min_version) {
                    Err(error) if !is_wait => {
                        self.check_former_tags(location)?;
                        tags.check_ended_names(directory, &selector)?;
                        // An ended version may be that of another directory.
                        return Err(match selector {
                            VersionSelector::Number(version) => describe_absent_version(version),
                            _ => error,
                        });
                    }
                    key => {
                        let key = key?;
                        selected_unix_ms = tags.find_selection_unix_ms(key, &selector);
                        (key, directory, names)
                    }
                }
            }
            TreeSelection::Selector(selector) => {
                let directory = self.get_directory_id(location)?;
                (tags.select_tree(directory, selector, *min_version)?, directory, Vec::new())
            }
            &TreeSelection::Key(key) => (key, location.base, location.path.components().collect()),
        };
        let tree = tags.get_tree(key)?;
        let (relative_path, entry) =
            tags.resolve_names(tree, base, &names, location, |directory| {
                check_search(key, directory)
            })?;
        let tag = describe_tree(key, tree, clock_ms);
        let has_path = !matches!(request.tree, TreeSelection::Key(_));
        let tree_path = has_path.then(|| self.build_tree_path(key));
        Ok(Some(TaggedLookup { tag, entry, relative_path, tree_path, selected_unix_ms }))
    }

    pub fn list_directory_tags(
        &self,
        request: &ListDirectoryTags,
        clock_ms: u64,
    ) -> Result<Vec<DirectoryTag>> {
        let directory = self.get_directory_id(&request.location)?;
        let trees = self.directory_tags.iter_directory_trees(directory, request.min_version);
        let trees = trees.filter(|(_, tree)| tree.name.is_some()).take(MAX_PAGE_ITEMS);
        Ok(trees.map(|(&key, tree)| describe_tree(key, tree, clock_ms)).collect())
    }

    pub(super) fn get_directory_id(&self, location: &Location) -> Result<InodeId> {
        let inode = self.tree.get_inode(location)?;
        require_directory(&inode, location).map(|()| inode.id)
    }
}

impl DirectoryTags {
    pub fn list_entries(
        &self,
        request: &ListTaggedEntries,
        max_count: usize,
    ) -> Result<TaggedPage> {
        let ListTaggedEntries { tree, start_after, includes_all_directories } = request;
        let tree = self.get_tree(*tree)?;
        let ids = &tree.chunk_ids;
        let ids = &ids[self.chunks.find_index(ids, start_after)..];
        let mut entries = Vec::new();
        for &id in ids.iter().take(MAX_CHUNKS_PER_PAGE) {
            for (key, entry) in self.decode_entries(tree, id)? {
                let has_more = *includes_all_directories || key.directory <= start_after.directory;
                if !has_more || entries.len() == max_count {
                    return Ok(TaggedPage { entries, has_more });
                }
                entries.extend((key > *start_after).then_some((key, entry)));
            }
        }
        Ok(TaggedPage { entries, has_more: ids.len() > MAX_CHUNKS_PER_PAGE })
    }

    pub(super) fn find_newest_name(&self, directory: InodeId) -> Option<&str> {
        let mut trees = self.iter_directory_trees(directory, Version(0)).rev();
        trees.find_map(|(_, tree)| tree.name.as_deref())
    }

    pub(super) fn select_tree(
        &self,
        directory: InodeId,
        selector: &VersionSelector,
        min_version: Version,
    ) -> Result<TreeKey> {
        let pattern = match selector {
            &VersionSelector::Number(version) => {
                let key = TreeKey { directory, version };
                return self.get_tree(key).map(|_| key);
            }
            VersionSelector::Latest => "*",
            VersionSelector::Tag(pattern) => pattern,
        };
        validate_tag_pattern(pattern)?;
        let key = if pattern.contains('*') {
            let pattern = TagPattern::new(pattern);
            let is_match =
                |tree: &StoredTree| tree.name.as_ref().is_some_and(|name| pattern.matches(name));
            let mut trees = self.iter_directory_trees(directory, min_version).rev();
            trees.find(|(_, tree)| is_match(tree)).map(|(&key, _)| key)
        } else {
            self.find_named_tree(directory, pattern).filter(|key| key.version >= min_version)
        };
        key.ok_or_else(|| {
            format_error!(VersionNotFound, "no tag of the directory matches {pattern:?}")
        })
    }

    /// Fails with `VersionExpired` if `selector` matches the name of a tag that has ended.
    fn check_ended_names(&self, directory: InodeId, selector: &VersionSelector) -> Result<()> {
        let pattern = match selector {
            &VersionSelector::Number(version) => {
                let has_ended_name = self.ended_names.find_name(directory, "*").is_some();
                let key = TreeKey { directory, version };
                return if has_ended_name { self.get_tree(key).map(drop) } else { Ok(()) };
            }
            VersionSelector::Latest => "*",
            VersionSelector::Tag(pattern) => pattern,
        };
        self.ended_names.find_name(directory, pattern).map_or(Ok(()), |name| {
            Err(format_error!(
                VersionExpired,
                "the directory tag {name:?} has been removed or has expired"
            ))
        })
    }

    pub(super) fn get_tree(&self, key @ TreeKey { version, .. }: TreeKey) -> Result<&StoredTree> {
        self.trees.get(&key).ok_or_else(|| match self.ended_versions.contains(&version.0) {
            true => format_error!(
                VersionExpired,
                "the directory tag with version {version} has been removed or has expired"
            ),
            false => describe_absent_version(version),
        })
    }

    fn find_entry(&self, tree: &StoredTree, key: &EntryKey) -> Result<Option<TaggedEntry>> {
        let Some(&id) = tree.chunk_ids.get(self.chunks.find_index(&tree.chunk_ids, key)) else {
            return Ok(None);
        };
        let mut entries = self.decode_entries(tree, id)?.into_iter();
        Ok(entries.find(|(other, _)| other == key).map(|(_, entry)| entry))
    }

    /// Resolves `names` from the directory `base`, or from the top if they are empty. It follows the
    /// symbolic links that `location` permits, if they stay below `base`. Returns the path without links.
    fn resolve_names(
        &self,
        tree: &StoredTree,
        base: InodeId,
        names: &[&str],
        location: &Location,
        mut check_search: impl FnMut(InodeId) -> Result<()>,
    ) -> Result<(String, TaggedEntry)> {
        let describe_absence =
            || format_error!(NotFound, "{location} does not exist in the directory tag");
        let mut names = Vec::from_iter(names.iter().rev().map(|&name| name.to_owned()));
        let (mut ancestry, mut link_count) = (Vec::<(String, TaggedEntry)>::new(), 0);
        // The first `own_name_count` of `names` are not from the target of a link.
        let mut own_name_count = names.len();
        while let Some(name) = names.pop() {
            let is_from_link = names.len() >= own_name_count;
            own_name_count = own_name_count.min(names.len());
            let directory = ancestry.last().map(|(_, entry)| &entry.inode);
            directory.map_or(Ok(()), |inode| require_directory(inode, location))?;
            let key = EntryKey::new(directory.map_or(base, |inode| inode.id), &name);
            check_search(key.directory)?;
            let entry = match name.as_str() {
                "" | "." => continue,
                ".." => {
                    require!(
                        ancestry.pop().is_some(),
                        "a symbolic link in {location} leaves the directory tag"
                    );
                    continue;
                }
                _ => {
                    let entry = self.find_entry(tree, &key)?;
                    require!(
                        entry.is_some() || !is_from_link || split_selected_name(&name).is_none(),
                        "the target of a symbolic link in {location} has the selector {name:?}, \
                         which cannot be followed within a directory tag"
                    );
                    entry.ok_or_else(describe_absence)?
                }
            };
            let is_followed = location.links.follows_link(names.is_empty());
            match entry.details.link_target.as_deref().filter(|_| is_followed) {
                None => ancestry.push((name, entry)),
                Some(target) => {
                    link_count += 1;
                    require!(
                        link_count <= MAX_FOLLOWED_LINK_COUNT && !target.starts_with('/'),
                        "{location} leads through an absolute symbolic link, or through more than \
                         {MAX_FOLLOWED_LINK_COUNT} links"
                    );
                    names.extend(target.rsplit('/').map(str::to_owned));
                }
            }
        }
        let path = Vec::from_iter(ancestry.iter().map(|(name, _)| name.as_str())).join("/");
        let entry = match ancestry.pop() {
            Some((_, entry)) => Some(entry),
            None => self.find_entry(tree, &get_top_key())?.filter(|top| top.inode.id == base),
        };
        Ok((path, entry.ok_or_else(describe_absence)?))
    }
}

fn describe_absent_version(version: Version) -> Error {
    format_error!(VersionNotFound, "the directory has no tag with version {version}")
}

fn describe_tree(key: TreeKey, tree: &StoredTree, clock_ms: u64) -> DirectoryTag {
    DirectoryTag {
        key,
        name: tree.name.as_deref().unwrap_or_default().to_owned(),
        ttl: tree
            .deadline_ms
            .map(|deadline_ms| Duration::from_millis(deadline_ms.saturating_sub(clock_ms))),
        created_unix_ms: tree.created_unix_ms,
        entry_count: tree.entry_count,
        lost_file_count: tree.lost_files.len() as u64,
    }
}
