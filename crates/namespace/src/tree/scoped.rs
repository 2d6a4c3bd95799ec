//! The directory tree as a restricted token may see and change it.
//!
//! An inode is *visible* if one of its paths lies in or above a path of the token, and the token may
//! search every directory on that path. This does not depend on how a request names the inode, so a
//! guessed ID or a symbolic link gives no further access.

use std::collections::BTreeMap;

use piecelog_proto::access::{FilePermissions, TokenScope, TokenUser};
use piecelog_proto::namespace::{
    ACCESS_ACL_NAME, EntryKey, Inode, InodeChange, InodeDetails, Location, NamespaceEvent, Owner,
};
use piecelog_proto::path::is_within;
use piecelog_proto::{Error, FileKey, InodeId, Result, format_error};
use serde::{Deserialize, Serialize};

use super::acl::Acl;
use super::{DirectoryTree, Resolution};

pub(crate) const READ: u16 = 4;
pub(crate) const WRITE: u16 = 2;
pub(crate) const SEARCH: u16 = 1;
const STICKY_BIT: u16 = 0o1000;
pub(crate) const DEFAULT_OWNER: Owner = Owner { user_id: 0, group_id: 0 };

/// The last entry of a file that has no entry any more, but may be open.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerEntry {
    pub directory: InodeId,
    pub path: String,
    /// The directories on `path` at the removal, from the innermost. Empty below feature level 5.
    #[serde(default)]
    pub parents: Vec<FormerParent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerParent {
    pub id: InodeId,
    pub mode: u16,
    pub owner: Option<Owner>,
    has_access_acl: bool,
}

impl FormerParent {
    pub fn new(tree: &DirectoryTree, id: InodeId) -> Self {
        let Inode { mode, owner, .. } = tree.get_existing_inode(id);
        Self { id, mode, owner, has_access_acl: tree.get_access_acl(id).is_some() }
    }

    /// The ACL is no longer known, and the mode alone could admit users that it refused. A directory
    /// that had one therefore admits only its owner.
    pub fn get_mode(&self) -> u16 {
        if self.has_access_acl { self.mode & !0o077 } else { self.mode }
    }
}

/// Where a visible entry lies, relative to the paths of the token.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Position {
    /// With the path of the entry, which is empty for the root directory. The token can only look
    /// the entry up, and list those of its children that are visible.
    Above(String),
    Inside,
}

pub struct ScopedTree<'a> {
    tree: &'a DirectoryTree,
    scope: &'a TokenScope,
    /// The results of [`Self::enter_directory`].
    directories: BTreeMap<InodeId, Option<Position>>,
}

impl DirectoryTree {
    pub(crate) fn build_former_entry(&self, entry: &EntryKey, feature_level: u32) -> FormerEntry {
        let parents = self.describe_parents(entry).filter(|_| feature_level >= 5).collect();
        FormerEntry { directory: entry.directory, path: self.build_path(entry), parents }
    }

    /// Iterates over the directories on the path of `entry`, from the innermost.
    pub(crate) fn describe_parents(&self, entry: &EntryKey) -> impl Iterator<Item = FormerParent> {
        self.iter_directories(entry.directory).map(|id| FormerParent::new(self, id))
    }

    fn get_access_acl(&self, id: InodeId) -> Option<&impl AsRef<[u8]>> {
        self.details.get(&id)?.extended_attributes.get(ACCESS_ACL_NAME)
    }

    pub fn restrict<'a>(&'a self, scope: &'a TokenScope) -> ScopedTree<'a> {
        ScopedTree { tree: self, scope, directories: BTreeMap::new() }
    }
}

impl<'a> ScopedTree<'a> {
    /// Succeeds if the token may learn what `location` names, or why it names nothing.
    pub fn check_lookup(&mut self, location: &Location) -> Result<()> {
        self.resolve_visible(location, true).map(drop)
    }

    /// Returns whether the token may list the entries of `directory`.
    pub fn is_listable(&mut self, directory: &Inode) -> bool {
        self.enter_directory(directory.id).is_some() && self.has_permission(directory, READ)
    }

    pub fn is_entry_visible(&mut self, entry: &EntryKey) -> bool {
        self.locate_entry(entry).is_some()
    }

    pub fn get_details(&mut self, inode: &Inode) -> InodeDetails {
        let mut details = self.tree.get_details(inode.id);
        if self.locate_inode(inode) != Some(Position::Inside) || !self.has_permission(inode, READ) {
            remove_private_details(&mut details);
        }
        details
    }

    /// Returns the only names that are visible in `directory`, or `None` if all of them are.
    pub fn list_visible_names(&mut self, directory: InodeId) -> Option<Vec<&'a str>> {
        let path = match self.enter_directory(directory) {
            Some(Position::Inside) => return None,
            Some(Position::Above(path)) => path,
            None => return Some(Vec::new()),
        };
        let find_name =
            |prefix: &'a str| prefix.strip_prefix(&path)?.strip_prefix('/')?.split('/').next();
        let mut names =
            Vec::from_iter(self.scope.paths.iter().filter_map(|prefix| find_name(prefix.as_str())));
        names.sort_unstable();
        names.dedup();
        Some(names)
    }

    pub fn get_file_permissions(&mut self, file: FileKey) -> FilePermissions {
        let inode = self.tree.get_inode(&InodeId::from(file.id).into()).ok();
        let inode = inode.filter(|inode| inode.get_file() == Some(file));
        let visible = inode.filter(|inode| self.locate_inode(inode) == Some(Position::Inside));
        FilePermissions {
            revision: self.tree.get_revision(),
            has_inode: inode.is_some(),
            has_path: inode.is_some_and(|inode| inode.link_count > 0),
            is_visible: visible.is_some(),
            is_readable: visible.is_some_and(|inode| self.has_permission(&inode, READ)),
            is_writable: visible.is_some_and(|inode| self.has_permission(&inode, WRITE)),
            is_owned: visible.is_some_and(|inode| self.is_owner(&inode)),
            readable_versions: Vec::new(),
        }
    }

    /// Returns whether the token could look up the first `depth` names of the former path of `file`,
    /// which lies in one of its paths.
    pub fn may_search_former_path(&mut self, file: FileKey, depth: usize) -> bool {
        let entry = self.tree.former_entries.get(&InodeId::from(file.id));
        entry.is_some_and(|entry| self.may_search_former_entry(entry, depth))
    }

    pub(crate) fn may_search_former_entry(&mut self, entry: &FormerEntry, depth: usize) -> bool {
        let FormerEntry { path, parents, .. } = entry;
        self.locate_path(path.clone()) == Some(Position::Inside)
            && self.may_search_parents(&parents[parents.len().saturating_sub(depth)..])
    }

    /// Returns whether the removed `file` appears in a listing of the first `depth` names of its path.
    pub fn is_removed_file_listed(&mut self, file: FileKey, depth: usize) -> bool {
        let id = InodeId::from(file.id);
        let entry = self.tree.former_entries.get(&id).zip(self.tree.get_inode(&id.into()).ok());
        entry.is_some_and(|(entry, inode)| self.is_former_entry_listed(entry, &inode, depth))
    }

    /// Unless its user owns `inode`, the token must be able to list each directory after the first
    /// `depth` names, which it has given.
    pub(crate) fn is_former_entry_listed(
        &mut self,
        entry: &FormerEntry,
        inode: &Inode,
        depth: usize,
    ) -> bool {
        let FormerEntry { directory, path, parents } = entry;
        let count = path.matches('/').count().saturating_sub(depth);
        self.locate_former_entry(entry, inode) == Some(Position::Inside)
            && (self.is_owner(inode)
                || match parents.is_empty() {
                    true => self
                        .may_list_directories(self.tree.iter_directories(*directory).take(count)),
                    false => self.may_list_parents(&parents[..count.min(parents.len())]),
                })
    }

    /// Returns whether the token could learn the path of the directory `id` from listings that start at
    /// `top`. That holds if `id` is not below `top`, or belongs to the token's user.
    pub fn may_discover_directory(&self, top: InodeId, id: InodeId) -> bool {
        let parents = Vec::from_iter(self.tree.iter_directories(id).skip(1));
        parents.iter().position(|&parent| parent == top).is_none_or(|index| {
            self.is_owner(&self.tree.get_existing_inode(id))
                || self.may_list_directories(parents[..=index].iter().copied())
        })
    }

    fn may_list_directories(&self, mut ids: impl Iterator<Item = InodeId>) -> bool {
        ids.all(|id| {
            self.tree.get_inode(&id.into()).is_ok_and(|inode| self.has_permission(&inode, READ))
        })
    }

    fn may_list_parents(&self, parents: &[FormerParent]) -> bool {
        parents.iter().all(|parent| match self.tree.get_inode(&parent.id.into()) {
            Ok(inode) => self.has_permission(&inode, READ),
            Err(_) => self.has_former_permission(parent, READ),
        })
    }

    fn has_former_permission(&self, parent: &FormerParent, permission: u16) -> bool {
        let directory =
            Inode { mode: parent.get_mode(), owner: parent.owner, ..Inode::new_root(0) };
        check_mode(self.get_user(), &directory, None::<&[u8; 0]>, permission)
    }

    /// Returns what the token may learn of `event`. It judges each entry by its directory as it is now.
    pub fn filter_event(&mut self, event: NamespaceEvent) -> Option<NamespaceEvent> {
        let tree = self.tree;
        let mut is_listed = |entry: &EntryKey| {
            let directory = tree.get_inode(&entry.directory.into());
            directory.is_ok_and(|directory| self.is_listable(&directory))
                && self.is_entry_visible(entry)
        };
        let change = match event.change {
            InodeChange::Moved { source, target } => match (is_listed(&source), is_listed(&target))
            {
                (true, true) => InodeChange::Moved { source, target },
                (true, false) => InodeChange::Unlinked(source),
                (false, true) => InodeChange::Linked(target),
                (false, false) => return None,
            },
            InodeChange::AttributesSet => {
                tree.iter_entries(event.inode).any(is_listed).then_some(event.change)?
            }
            change => change.list_entries().into_iter().all(is_listed).then_some(change)?,
        };
        Some(NamespaceEvent { change, author: None, ..event })
    }

    /// Returns the inode at `location` if it exists, which must then lie in a path of the token.
    pub(crate) fn find_changeable_inode(
        &mut self,
        location: &Location,
        may_follow_last: bool,
    ) -> Result<Option<Inode>> {
        match self.resolve_visible(location, may_follow_last)? {
            Some((resolution, _)) if !resolution.missing_names.is_empty() => Ok(None),
            Some((resolution, Position::Inside)) => Ok(Some(resolution.inode)),
            Some((_, Position::Above(_))) => Err(describe_outer_location(location)),
            None => Ok(None),
        }
    }

    /// Succeeds if the token may create `location`, or if the creation fails or has no effect.
    pub(crate) fn check_creation(&mut self, location: &Location) -> Result<()> {
        match self.resolve_visible(location, false)? {
            Some((resolution, _)) if resolution.missing_names.is_empty() => Ok(()),
            Some((resolution, Position::Inside)) => {
                self.check_directory(&resolution.inode, location)
            }
            Some((_, Position::Above(_))) => Err(describe_outer_location(location)),
            None => Ok(()),
        }
    }

    /// Succeeds if the token may take the entry `location` from its inode, and returns that inode if
    /// there is one.
    pub(crate) fn check_unlink(&mut self, location: &Location) -> Result<Option<Inode>> {
        let Some((Resolution { inode, entry, missing_names, .. }, _)) =
            self.resolve_visible(location, false)?
        else {
            return Ok(None);
        };
        if !missing_names.is_empty() || inode.link_count == 0 {
            return Ok(None);
        }
        // An inode ID stands for the first entry of the inode, which need not be the visible one.
        let entry = entry.filter(|entry| self.locate_entry(entry) == Some(Position::Inside));
        let entry = entry.ok_or_else(|| describe_outer_location(location))?;
        let directory = self.tree.get_existing_inode(entry.directory);
        self.check_directory(&directory, location)?;
        if directory.mode & STICKY_BIT != 0 && !self.is_owner(&directory) && !self.is_owner(&inode)
        {
            return Err(format_error!(
                PermissionDenied,
                "{location} belongs to another user, and its directory has the sticky bit"
            ));
        }
        Ok(Some(inode))
    }

    /// Returns the directory that has or would have the entry `location`, if that exists.
    pub(crate) fn find_parent(&self, location: &Location) -> Option<InodeId> {
        let resolution = self.tree.resolve_entry(location).ok()?;
        match resolution.missing_names.len() {
            0 => Some(resolution.entry?.directory),
            length => (length == 1).then_some(resolution.inode.id),
        }
    }

    /// Returns `None` if no mode binds the token.
    pub(crate) fn get_user(&self) -> Option<&'a TokenUser> {
        self.scope.user.as_ref().filter(|user| user.user_id != 0)
    }

    pub(crate) fn is_owner(&self, inode: &Inode) -> bool {
        let owner = inode.owner.unwrap_or(DEFAULT_OWNER);
        self.get_user().is_none_or(|user| user.user_id == owner.user_id)
    }

    /// Returns whether the mode or the access ACL of `inode` grants all of the bits `permission`.
    pub(crate) fn has_permission(&self, inode: &Inode, permission: u16) -> bool {
        check_mode(self.get_user(), inode, self.tree.get_access_acl(inode.id), permission)
    }

    /// Succeeds if the token has `permission` for the tags of the inode `id`, or if that is no directory.
    pub(crate) fn check_tag_access(&mut self, id: InodeId, permission: u16) -> Result<()> {
        // A tree that has lost its name can outlive its directory.
        if self.tree.get_inode(&id.into()).is_ok_and(|inode| {
            !inode.is_directory()
                || (self.enter_directory(id) == Some(Position::Inside)
                    && self.has_permission(&inode, permission))
        }) {
            return Ok(());
        }
        Err(format_error!(
            PermissionDenied,
            "the token may not {} the tags of directory {id}",
            if permission == WRITE { "change" } else { "read" }
        ))
    }

    /// Succeeds if the token may list the tags of the directory at `location`, or with `is_change` change them.
    pub fn check_tags(&mut self, location: &Location, is_change: bool) -> Result<()> {
        let inode = self.find_changeable_inode(location, true)?;
        inode.map_or(Ok(()), |inode| {
            self.check_tag_access(inode.id, if is_change { WRITE } else { SEARCH })
        })
    }

    fn check_directory(&self, directory: &Inode, location: &Location) -> Result<()> {
        if self.has_permission(directory, WRITE | SEARCH) {
            return Ok(());
        }
        Err(format_error!(
            PermissionDenied,
            "the token's user may not write to the directory of {location}"
        ))
    }

    /// Fails unless everything that decides the resolution of `location` is visible. Returns `None` if
    /// the resolution fails.
    fn resolve_visible<'b>(
        &mut self,
        location: &'b Location,
        may_follow_last: bool,
    ) -> Result<Option<(Resolution<'b>, Position)>>
    where
        'a: 'b,
    {
        let (tree, mut inodes) = (self.tree, Vec::new());
        let result = tree.walk_path(location, may_follow_last, |inode| inodes.push(inode));
        let describe_denial = || describe_hidden_location(location);
        if !inodes.iter().all(|inode| self.locate_inode(inode).is_some()) {
            return Err(describe_denial());
        }
        let Ok(resolution) = result else {
            // The target of a symbolic link may be missing from the last directory.
            let directory = inodes.last().filter(|inode| inode.is_directory());
            return match directory.map(|directory| self.enter_directory(directory.id)) {
                None | Some(Some(Position::Inside)) => Ok(None),
                Some(_) => Err(describe_denial()),
            };
        };
        let position = match (&resolution.missing_names[..], resolution.entry) {
            ([], Some(entry)) if inodes.len() > 1 => self.locate_entry(entry),
            ([], _) => self.locate_inode(&resolution.inode),
            (names, _) => self.enter_directory(resolution.inode.id).and_then(|position| {
                let mut children = names.iter();
                let child = children
                    .try_fold(position.clone(), |parent, name| self.locate_child(parent, name));
                // `NAME@SELECTOR` of a path of the token may be found missing, but not be created.
                child.or_else(|| {
                    let tagged = self.locate_child(position, names[0].rsplit_once('@')?.0)?;
                    (tagged == Position::Inside).then_some(Position::Above(String::new()))
                })
            }),
        };
        Ok(Some((resolution, position.ok_or_else(describe_denial)?)))
    }

    fn locate_inode(&mut self, inode: &Inode) -> Option<Position> {
        let tree = self.tree;
        if inode.id == InodeId::ROOT {
            return self.locate_path(String::new());
        }
        if inode.link_count > 0 {
            return tree.iter_entries(inode.id).filter_map(|entry| self.locate_entry(entry)).max();
        }
        self.locate_former_entry(tree.former_entries.get(&inode.id)?, inode)
    }

    fn locate_former_entry(&mut self, entry: &FormerEntry, inode: &Inode) -> Option<Position> {
        let FormerEntry { directory, path, parents } = entry;
        let is_reachable = self.is_owner(inode)
            || match parents.is_empty() {
                true => self.enter_directory(*directory).is_some(),
                false => self.may_search_parents(parents),
            };
        self.locate_path(path.clone()).filter(|_| is_reachable)
    }

    /// A directory that has been removed counts with its former mode.
    fn may_search_parents(&mut self, parents: &[FormerParent]) -> bool {
        for parent @ &FormerParent { id, .. } in parents {
            if self.tree.inodes.contains_key(&id) {
                return self.enter_directory(id).is_some();
            }
            if !self.has_former_permission(parent, SEARCH) {
                return false;
            }
        }
        true
    }

    fn locate_entry(&mut self, entry: &EntryKey) -> Option<Position> {
        let parent = self.enter_directory(entry.directory)?;
        self.locate_child(parent, &entry.name)
    }

    /// Returns the position of the directory `id` if it is visible and the token may search it.
    fn enter_directory(&mut self, id: InodeId) -> Option<Position> {
        let (tree, mut descendants, mut ancestor) = (self.tree, Vec::new(), id);
        let mut position = loop {
            if let Some(position) = self.directories.get(&ancestor) {
                break position.clone();
            }
            let Some(entry) = tree.get_entry(ancestor) else {
                let is_searchable = ancestor == InodeId::ROOT
                    && self.has_permission(&tree.get_existing_inode(ancestor), SEARCH);
                break self.locate_path(String::new()).filter(|_| is_searchable);
            };
            descendants.push((ancestor, &entry.name));
            ancestor = entry.directory;
        };
        for (id, name) in descendants.into_iter().rev() {
            position = (position.and_then(|parent| self.locate_child(parent, name)))
                .filter(|_| self.has_permission(&tree.get_existing_inode(id), SEARCH));
            self.directories.insert(id, position.clone());
        }
        position
    }

    fn locate_child(&self, parent: Position, name: &str) -> Option<Position> {
        match parent {
            Position::Inside => Some(Position::Inside),
            Position::Above(path) => self.locate_path(path + "/" + name),
        }
    }

    fn locate_path(&self, path: String) -> Option<Position> {
        let mut prefixes =
            self.scope.paths.iter().map(|prefix| prefix.as_str().trim_end_matches('/'));
        if self.scope.paths.is_empty() || prefixes.clone().any(|prefix| is_within(&path, prefix)) {
            return Some(Position::Inside);
        }
        prefixes.any(|prefix| is_within(prefix, &path)).then_some(Position::Above(path))
    }
}

/// Returns whether the mode of `inode`, or its `access_acl`, grants `user` all of the bits `permission`.
pub(crate) fn check_mode(
    user: Option<&TokenUser>,
    inode: &Inode,
    access_acl: Option<&impl AsRef<[u8]>>,
    permission: u16,
) -> bool {
    let (Some(user), owner) = (user, inode.owner.unwrap_or(DEFAULT_OWNER)) else { return true };
    let shift = if user.user_id == owner.user_id {
        6
    } else if let Some(acl) = access_acl.and_then(|value| Acl::parse(value.as_ref()).ok()) {
        return acl.permits_non_owner(user, owner.group_id, permission);
    } else if user.group_ids.contains(&owner.group_id) {
        3
    } else {
        0
    };
    inode.mode >> shift & permission == permission
}

/// Of an inode that a token may not read, only the ACLs and the target of a link are visible.
pub(crate) fn remove_private_details(details: &mut InodeDetails) {
    details.extended_attributes.retain(|name, _| name.starts_with("system."));
}

fn describe_outer_location(location: &Location) -> Error {
    format_error!(PermissionDenied, "{location} is outside the token's paths")
}

/// One message covers both causes, because the cause could reveal whether an entry exists.
fn describe_hidden_location(location: &Location) -> Error {
    format_error!(
        PermissionDenied,
        "{location} is outside the token's paths, or in a directory that its user may not search"
    )
}
