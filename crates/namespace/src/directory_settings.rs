//! The rules that the quota and the trash policy of a directory share. They apply from feature level 5.

use piecelog_proto::namespace::{ChangeOptions, NamespaceChange};
use piecelog_proto::{Result, format_error};

use crate::Namespace;
use crate::tree::ChangeContext;

impl Namespace {
    /// Gives the settings that `change` keeps their current values, which its sender may not know.
    pub(crate) fn fill_kept_settings(&self, change: &mut NamespaceChange, context: ChangeContext) {
        match change {
            _ if context.feature_level < 5 => {}
            NamespaceChange::SetQuota {
                location,
                limits: Some(limits),
                keeps_max_bytes,
                keeps_max_files,
            } => {
                let Ok(inode) = self.tree.get_inode(location) else { return };
                let current = self.tree.find_limits(inode.id).unwrap_or_default();
                if *keeps_max_bytes {
                    limits.max_bytes = current.max_bytes;
                }
                if *keeps_max_files {
                    limits.max_files = current.max_files;
                }
            }
            NamespaceChange::SetTrashPolicy {
                location,
                policy: Some(policy),
                keeps_retention,
                keeps_all_files,
            } => {
                let Ok(inode) = self.tree.get_inode(location) else { return };
                let current = self.find_trash_policy(inode.id);
                if *keeps_retention {
                    policy.retention = current.retention;
                }
                if *keeps_all_files {
                    policy.all_files = current.all_files;
                }
            }
            _ => {}
        }
    }

    /// Fails if a caller that is no admin would remove a quota or a trash policy with its directory.
    pub(crate) fn protect_directory_settings(
        &self,
        change: &NamespaceChange,
        options: &ChangeOptions,
        context: ChangeContext,
    ) -> Result<()> {
        let find_id = |location| Some(self.tree.get_entry_inode(location).ok()?.id);
        let removed = match change {
            _ if context.feature_level < 5 || !options.protects_directory_settings => return Ok(()),
            NamespaceChange::Remove { location } | NamespaceChange::RemoveTree { location } => {
                location
            }
            NamespaceChange::Rename { source, target, replace: true }
                if find_id(source) != find_id(target) =>
            {
                target
            }
            _ => return Ok(()),
        };
        let setting = match find_id(removed) {
            Some(id) if self.tree.find_limits(id).is_some() => "quota",
            Some(id) if self.trash.policies.contains_key(&id) => "trash policy",
            _ => return Ok(()),
        };
        Err(format_error!(
            PermissionDenied,
            "directory {removed} has a {setting}, so only an admin token may remove it"
        ))
    }
}
