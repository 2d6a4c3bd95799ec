//! Changes the attributes of inodes, and derives those of a new inode from its directory.

use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::limits::MAX_NAME_BYTES;
use piecelog_proto::namespace::{
    ACCESS_ACL_NAME, AttributeChanges, ChangeOptions, DEFAULT_ACL_NAME, ExtendedAttributeChange,
    Inode, InodeChange, Location, MAX_EXTENDED_ATTRIBUTE_BYTES, Owner,
};
use piecelog_proto::{InodeId, Result, format_error, require};

use super::acl::Acl;
use super::scoped::DEFAULT_OWNER;
use super::{ChangeContext, DirectoryTree, validate_mode};

const SETUID_BIT: u16 = 0o4000;
pub(crate) const SETGID_BIT: u16 = 0o2000;
const GROUP_EXECUTE_BIT: u16 = 0o010;
const PERMISSION_BITS: u16 = 0o777;
/// Applies to a change without a `creation_mode`.
const DEFAULT_UMASK: u16 = 0o022;

impl DirectoryTree {
    pub(crate) fn set_attributes(
        &mut self,
        location: &Location,
        changes: AttributeChanges,
        context: ChangeContext,
    ) -> Result<Inode> {
        let Inode { id, mut mode, .. } = self.get_inode(location)?;
        validate_mode(changes.mode)?;
        if changes.clears_privileges && !self.get_existing_inode(id).is_directory() {
            let clears_setgid = changes.is_outside_group || mode & GROUP_EXECUTE_BIT != 0;
            mode &= !if clears_setgid { SETUID_BIT | SETGID_BIT } else { SETUID_BIT };
        }
        let mode = changes.mode.unwrap_or(mode);
        if let Some((mut acl, _)) = self.find_acl(id, ACCESS_ACL_NAME) {
            acl.set_permission_bits(mode);
            self.store_extended_attribute(id, ACCESS_ACL_NAME, acl.encode_extended_list());
        }
        self.update_inode(id, |inode| {
            inode.mode = mode;
            inode.modified = changes.modified.unwrap_or(inode.modified);
            inode.accessed_unix_ns = changes.accessed_unix_ns.or(inode.accessed_unix_ns);
            inode.owner = changes.owner.or(inode.owner);
            if changes.omits_root_owner && context.feature_level >= 5 {
                inode.owner.take_if(|owner| *owner == DEFAULT_OWNER);
            }
        });
        self.record_change_time(id, context);
        Ok(self.record_event(id, InodeChange::AttributesSet, context))
    }

    pub(crate) fn set_extended_attribute(
        &mut self,
        location: &Location,
        ExtendedAttributeChange { name, value, must_exist, clears_setgid }: ExtendedAttributeChange,
        context: ChangeContext,
    ) -> Result<Inode> {
        let inode = self.get_inode(location)?;
        let Inode { id, mut mode, .. } = inode;
        require!(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains('\0'),
            "the name of an extended attribute must have 1 to {MAX_NAME_BYTES} bytes other than NUL"
        );
        let mut others = self.get_details(id).extended_attributes;
        match (others.remove(&name).is_some(), must_exist) {
            (false, Some(true)) => {
                return Err(format_error!(NotFound, "{location} has no attribute {name:?}"));
            }
            (true, Some(false)) => {
                return Err(format_error!(AlreadyExists, "{location} has the attribute {name:?}"));
            }
            _ => {}
        }
        let attributes = others.iter().chain(value.as_ref().map(|value| (&name, value)));
        // With the NUL that ends each name in the result of `listxattr`.
        let byte_count: usize = attributes.map(|(name, value)| name.len() + 1 + value.len()).sum();
        if value.is_some() && byte_count > MAX_EXTENDED_ATTRIBUTE_BYTES {
            return Err(format_error!(
                NoSpace,
                "{byte_count} bytes of extended attributes exceed the limit of \
                 {MAX_EXTENDED_ATTRIBUTE_BYTES} for {location}"
            ));
        }
        let value = match (name.as_str(), value) {
            (ACCESS_ACL_NAME, Some(value)) => {
                let acl = Acl::parse(&value)?;
                mode = mode & !PERMISSION_BITS | acl.get_permission_bits();
                acl.encode_extended_list()
            }
            (DEFAULT_ACL_NAME, Some(value)) => {
                require!(
                    inode.is_directory(),
                    "{location} is no directory, so it has no default ACL"
                );
                Acl::parse(&value).map(|_| Some(value))?
            }
            (_, value) => value,
        };
        self.store_extended_attribute(id, &name, value);
        let mode = if clears_setgid { mode & !SETGID_BIT } else { mode };
        self.update_inode(id, |inode| inode.mode = mode);
        self.record_change_time(id, context);
        Ok(self.record_event(id, InodeChange::AttributesSet, context))
    }

    /// Sets the owner, the mode and the ACLs of the inode `id`, which is about to enter `directory`.
    pub(super) fn initialize_attributes(
        &mut self,
        id: InodeId,
        directory: InodeId,
        options: &ChangeOptions,
    ) {
        let inode = self.get_existing_inode(id);
        let (mut mode, umask) = match options.creation_mode {
            Some(mode) => (mode, options.creation_umask & PERMISSION_BITS),
            None => (inode.mode | DEFAULT_UMASK, DEFAULT_UMASK),
        };
        match self.find_acl(directory, DEFAULT_ACL_NAME) {
            _ if inode.is_symbolic_link() => mode = PERMISSION_BITS,
            None => mode &= !umask,
            Some((mut acl, value)) => {
                mode &= !PERMISSION_BITS | acl.get_permission_bits();
                acl.set_permission_bits(mode);
                self.store_extended_attribute(id, ACCESS_ACL_NAME, acl.encode_extended_list());
                let value = inode.is_directory().then_some(value);
                self.store_extended_attribute(id, DEFAULT_ACL_NAME, value);
            }
        }
        self.update_inode(id, |inode| (inode.mode, inode.owner) = (mode, options.creation_owner));
    }

    /// Makes `creator` the owner of the new inode `id`, with the group of a setgid `directory`.
    pub(super) fn assign_creator(&mut self, id: InodeId, directory: InodeId, creator: Owner) {
        let directory = self.get_existing_inode(directory);
        self.update_inode(id, |inode| {
            let mut group_id = creator.group_id;
            if directory.mode & SETGID_BIT != 0 {
                group_id = directory.owner.unwrap_or(DEFAULT_OWNER).group_id;
                if inode.is_directory() {
                    inode.mode |= SETGID_BIT;
                } else if group_id != creator.group_id {
                    inode.mode &= !SETGID_BIT;
                }
            }
            inode.owner = Some(Owner { group_id, ..creator });
        });
    }

    pub(super) fn find_acl(&self, id: InodeId, name: &str) -> Option<(Acl, Bytes)> {
        let value = self.details.get(&id)?.extended_attributes.get(name)?;
        Some((Acl::parse(value).ok()?, value.clone()))
    }

    fn store_extended_attribute(&mut self, id: InodeId, name: &str, value: Option<Bytes>) {
        let mut details = self.get_details(id);
        match value {
            Some(value) => details.extended_attributes.insert(name.into(), value),
            None => details.extended_attributes.remove(name),
        };
        let has_attributes = !details.extended_attributes.is_empty();
        self.update_inode(id, |inode| inode.has_extended_attributes = has_attributes);
        if has_attributes || details.link_target.is_some() {
            self.details.insert(id, Arc::new(details));
        } else {
            self.details.remove(&id);
        }
    }
}
