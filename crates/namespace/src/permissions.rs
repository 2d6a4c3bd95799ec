//! Decides whether a restricted token may make a change. The rules are those of Linux.

use piecelog_proto::namespace::{
    ACCESS_ACL_NAME, AttributeChanges, ChangeOptions, DEFAULT_ACL_NAME, Inode, InodeDetails,
    Location, NamespaceChange, Owner,
};
use piecelog_proto::{FileKey, Result, format_error};

use crate::tree::scoped::{DEFAULT_OWNER, READ, WRITE};
use crate::tree::{DirectoryTree, SETGID_BIT, ScopedTree};

/// Succeeds for an unrestricted caller, and may succeed for a change that fails for another reason.
pub(crate) fn check_permission(
    tree: &DirectoryTree,
    change: &NamespaceChange,
    options: &ChangeOptions,
) -> Result<()> {
    let Some(scope) = options.caller.as_ref().and_then(|caller| caller.scope.as_ref()) else {
        return Ok(());
    };
    let mut tree = tree.restrict(scope);
    for precondition in &options.preconditions {
        tree.check_lookup(&precondition.location.to_last_entry())?;
    }
    match change {
        NamespaceChange::CloneFile { target, .. } if options.has_tagged_source => {
            tree.check_creation(target)
        }
        _ => tree.check_change(change),
    }
}

/// Returns the owner of the inodes that a change creates, if its token has a UID.
pub(crate) fn find_creator(options: &ChangeOptions) -> Option<Owner> {
    let user = options.caller.as_ref()?.scope.as_ref()?.user.as_ref()?;
    let is_permitted = |owner: &Owner| {
        user.user_id == 0
            || (owner.user_id == user.user_id && user.group_ids.contains(&owner.group_id))
    };
    let default_owner = Owner { user_id: user.user_id, group_id: *user.group_ids.first()? };
    Some(options.creation_owner.filter(is_permitted).unwrap_or(default_owner))
}

/// Gives a clone the owner and the permission bits of `source`, less those that would admit other users.
pub fn copy_clone_attributes(options: &mut ChangeOptions, source: &Inode, details: &InodeDetails) {
    options.creation_owner = source.owner;
    let mut mode = source.mode & 0o777;
    if details.extended_attributes.contains_key(ACCESS_ACL_NAME) {
        // The clone has no ACL, which may have refused users that the mode admits.
        mode &= 0o700;
    }
    let group_id = source.owner.unwrap_or(DEFAULT_OWNER).group_id;
    if find_creator(options).is_some_and(|creator| creator.group_id != group_id) {
        let common_bits = mode >> 3 & mode & 0o7;
        mode = mode & 0o700 | common_bits << 3 | common_bits;
    }
    (options.creation_mode, options.creation_umask) = (Some(mode), 0);
}

impl ScopedTree<'_> {
    fn check_change(&mut self, change: &NamespaceChange) -> Result<()> {
        match change {
            NamespaceChange::CreateFile { location, .. }
            | NamespaceChange::CreateSymbolicLink { location, .. }
            | NamespaceChange::CreateSpecial { location, .. } => self.check_creation(location),
            NamespaceChange::CreateDirectory { location, exist_ok } => {
                // With `exist_ok`, the result can be the target of a symbolic link.
                exist_ok.then(|| self.check_lookup(location)).transpose()?;
                self.check_creation(location)
            }
            NamespaceChange::CloneFile { source, target, .. } => {
                let permissions = self.get_file_permissions(*source);
                if !permissions.has_inode {
                    return Err(describe_removed_file(*source));
                }
                require_permission(permissions.is_readable, "clone the source of", target)?;
                self.check_creation(target)
            }
            NamespaceChange::Link { source, target } => {
                // As with `fs.protected_hardlinks`, nobody can keep a file that others protect.
                let is_permitted = self.find_changeable_inode(source, false)?.is_none_or(|inode| {
                    self.is_owner(&inode) || self.has_permission(&inode, READ | WRITE)
                });
                require_permission(is_permitted, "link", source)?;
                self.check_creation(target)
            }
            NamespaceChange::Rename { source, target, replace } => {
                self.check_move(source, target)?;
                replace.then(|| self.check_unlink(target)).transpose()?;
                self.check_creation(target)
            }
            NamespaceChange::Exchange { source, target } => {
                self.check_move(source, target)?;
                self.check_move(target, source)
            }
            NamespaceChange::Remove { location } | NamespaceChange::RemoveTree { location } => {
                self.check_unlink(location).map(drop)
            }
            NamespaceChange::SetAttributes { location, changes } => {
                let inode = self.find_changeable_inode(location, true)?;
                let is_permitted =
                    inode.is_none_or(|inode| self.may_set_attributes(&inode, changes));
                require_permission(is_permitted, "set these attributes of", location)
            }
            NamespaceChange::SetExtendedAttribute { location, change } => {
                let inode = self.find_changeable_inode(location, true)?;
                let is_permitted = inode.is_none_or(|inode| match change.name.as_str() {
                    ACCESS_ACL_NAME | DEFAULT_ACL_NAME => self.is_owner(&inode),
                    name if name.starts_with("user.") => {
                        self.has_permission(&inode, WRITE)
                            && (!change.clears_setgid || self.is_owner(&inode))
                    }
                    _ => self.get_user().is_none(),
                });
                require_permission(is_permitted, "set this extended attribute of", location)
            }
            NamespaceChange::RestoreFile { file, target } => {
                let permissions = self.get_file_permissions(*file);
                if !permissions.has_inode {
                    return Err(describe_removed_file(*file));
                }
                let is_permitted =
                    permissions.is_owned || (permissions.is_readable && permissions.is_writable);
                require_permission(is_permitted, "restore this file at", target)?;
                self.check_creation(target)
            }
            NamespaceChange::EmptyTrash { .. }
            | NamespaceChange::SetTrashPolicy { .. }
            | NamespaceChange::SetQuota { .. }
            | NamespaceChange::LinkBackup { .. } => {
                Err(format_error!(PermissionDenied, "a restricted token may not make this change"))
            }
        }
    }

    /// A directory that changes its parent must be writable, because its entry `..` changes.
    fn check_move(&mut self, source: &Location, target: &Location) -> Result<()> {
        let directory = self.check_unlink(source)?.filter(Inode::is_directory);
        let is_permitted = directory.is_none_or(|directory| {
            self.has_permission(&directory, WRITE)
                || self.find_parent(source) == self.find_parent(target)
        });
        require_permission(is_permitted, "move the directory", source)
    }

    /// A writer may set the times, because a request does not tell whether they are the current time.
    fn may_set_attributes(&self, inode: &Inode, changes: &AttributeChanges) -> bool {
        let Some(user) = self.get_user() else { return true };
        let old_owner = inode.owner.unwrap_or(DEFAULT_OWNER);
        let new_owner = changes.owner.unwrap_or(old_owner);
        if !self.is_owner(inode) {
            return changes.mode.is_none()
                && new_owner == old_owner
                && self.has_permission(inode, WRITE);
        }
        let sets_setgid = changes.mode.is_some_and(|mode| mode & !inode.mode & SETGID_BIT != 0);
        let needs_membership = sets_setgid || new_owner.group_id != old_owner.group_id;
        new_owner.user_id == user.user_id
            && (!needs_membership || user.group_ids.contains(&new_owner.group_id))
    }
}

fn require_permission(is_permitted: bool, action: &str, location: &Location) -> Result<()> {
    if is_permitted {
        return Ok(());
    }
    Err(format_error!(PermissionDenied, "the token may not {action} {location}"))
}

fn describe_removed_file(file: FileKey) -> piecelog_proto::Error {
    format_error!(NotFound, "the file with ID {} has been removed or does not exist", file.id)
}
