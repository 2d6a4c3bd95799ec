//! Applies a [`ChangeNamespace`] request at most once.

use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::namespace::{
    ChangeNamespace, ChangeOptions, EntryKey, EntryKind, Inode, Location, NamespaceChange,
};
use piecelog_proto::{FileKey, InodeId, Result, RpcError, require};

use crate::permissions::check_permission;
use crate::tree::{ChangeContext, describe_existing_entry, validate_mode};
use crate::{AppliedChange, ChangeProgress, Creation, Namespace, RecordedRevisions};

impl Namespace {
    pub(crate) fn apply_request(
        &mut self,
        mut request: ChangeNamespace,
        recorded: &RecordedRevisions,
        map: &ClusterMap,
        context: ChangeContext,
    ) -> Result<ChangeProgress, RpcError> {
        if let Some(result) = self.results.find_result(&request)? {
            return Ok(ChangeProgress::Applied(result?));
        }
        let request_id = request.request_id;
        if self.tree_removals.contains_key(&request_id) {
            return Ok(ChangeProgress::RemovingTree);
        }
        let context = context.with_options(&request.options);
        self.fill_kept_settings(&mut request.change, context);
        let audit_drafts =
            self.draft_audit_records(&request.change, &request.options, context.unix_ms);
        let result = match self.apply_change(request, recorded, map, context) {
            Ok(ChangeProgress::Applied(applied)) => Ok(applied),
            Ok(ChangeProgress::RemovingTree) => {
                // The removal is recorded at its start, because an error can leave it partly applied.
                self.finish_audit_records(audit_drafts, &Ok(()));
                return Ok(ChangeProgress::RemovingTree);
            }
            Ok(progress) => return Ok(progress),
            Err(error) => Err(error),
        };
        self.finish_audit_records(audit_drafts, &result);
        self.results.record_result(request_id, result.clone(), context);
        Ok(ChangeProgress::Applied(result?))
    }

    pub(crate) fn apply_change(
        &mut self,
        ChangeNamespace { request_id, change, options, .. }: ChangeNamespace,
        recorded: &RecordedRevisions,
        map: &ClusterMap,
        context: ChangeContext,
    ) -> Result<ChangeProgress> {
        // This comes first, because the pending creation may be an earlier attempt of this request,
        // which must not fail while that attempt can still succeed.
        if let NamespaceChange::CreateFile { location, .. }
        | NamespaceChange::CloneFile { target: location, .. } = &change
            && let Some(&file) = self.pending_locations.get(location)
        {
            return Ok(ChangeProgress::Pending { file });
        }
        if let NamespaceChange::RestoreFile { file, .. } = change
            && self.is_pending(file)
        {
            return Ok(ChangeProgress::Pending { file });
        }
        check_permission(&self.tree, &change, &options)?;
        validate_mode(options.creation_mode)?;
        self.check_preconditions(&options.preconditions)?;
        if context.feature_level >= 5 {
            let scope = options.caller.as_ref().and_then(|caller| caller.scope.as_deref());
            self.check_change_selectors(&change, scope)?;
            self.record_links(&change, scope);
        }
        self.protect_tagged_trees(&change, context.feature_level)?;
        self.protect_directory_settings(&change, &options, context)?;
        self.tree.check_quotas(&change, context)?;
        if let Some(file) = self.find_blocking_file(&change) {
            return Ok(ChangeProgress::Pending { file });
        }
        let applied = match change {
            NamespaceChange::CreateFile { location, exist_ok } => {
                let creation = Creation {
                    request_id,
                    location,
                    exist_ok,
                    clone_source: None,
                    options,
                    account: None,
                };
                return self.begin_creation(creation, map, context);
            }
            NamespaceChange::CloneFile { source, version, target: location } => {
                let clone_source = Some((source, version));
                let creation = Creation {
                    request_id,
                    location,
                    exist_ok: false,
                    clone_source,
                    options,
                    account: None,
                };
                return self.begin_creation(creation, map, context);
            }
            NamespaceChange::CreateDirectory { location, exist_ok } => {
                self.create_directory(&location, exist_ok, &options, context)?.into()
            }
            NamespaceChange::CreateSymbolicLink { location, target } => {
                self.tree.create_symbolic_link(&location, target, &options, context)?.into()
            }
            NamespaceChange::CreateSpecial { location, kind } => {
                self.tree.require_absence(&location)?;
                self.tree
                    .create_inode(&location, EntryKind::Special(kind), &options, context)
                    .into()
            }
            NamespaceChange::Link { source, target } => {
                let inode = self.tree.add_link(&source, &target, context)?;
                self.record_new_path(inode, context);
                inode.into()
            }
            NamespaceChange::Rename { source, target, replace } => {
                let (moved, replaced) =
                    self.tree.check_rename(&source, &target, replace, context)?;
                if replaced == Some(moved) {
                    return Ok(ChangeProgress::Applied(moved.into()));
                }
                match self.announce_change(moved, replaced, recorded, map, context) {
                    Some(progress) => return Ok(progress),
                    None => self.rename_inode(&source, &target, context),
                }
            }
            NamespaceChange::Exchange { source, target } => {
                let [first, second] = self.tree.check_exchange(&source, &target, context)?;
                if first == second {
                    return Ok(ChangeProgress::Applied(first.into()));
                }
                if let Some(progress) =
                    self.announce_change(first, Some(second), recorded, map, context)
                {
                    return Ok(progress);
                }
                self.record_moves(&[(&source, &target), (&target, &source)]);
                let inodes = self.tree.exchange_entries([&source, &target], context);
                inodes.into_iter().for_each(|inode| self.record_new_path(inode, context));
                inodes[0].into()
            }
            NamespaceChange::RemoveTree { location }
                if self.tree.get_entry_inode(&location)?.is_directory() =>
            {
                return self.begin_tree_removal(request_id, &location, options);
            }
            NamespaceChange::Remove { location } | NamespaceChange::RemoveTree { location } => {
                let inode = self.tree.check_removal(&location)?;
                if inode.link_count > 1
                    && let Some(progress) =
                        self.announce_change(inode, None, recorded, map, context)
                {
                    return Ok(progress);
                }
                self.remove_entry(&location, context)
            }
            NamespaceChange::SetAttributes { location, changes } => {
                self.tree.set_attributes(&location, changes, context)?.into()
            }
            NamespaceChange::SetExtendedAttribute { location, change } => {
                self.tree.set_extended_attribute(&location, change, context)?.into()
            }
            NamespaceChange::RestoreFile { file, target } => {
                return self.begin_restoration(request_id, file, target, options, context);
            }
            NamespaceChange::EmptyTrash { path, removals } => {
                self.purge_files(&removals)?;
                self.trash.names.discard_records(path.as_str());
                self.tree.get_existing_inode(InodeId::ROOT).into()
            }
            NamespaceChange::SetTrashPolicy { location, policy, .. } => {
                self.set_trash_policy(&location, policy)?.into()
            }
            NamespaceChange::SetQuota { location, limits, .. } => {
                self.tree.set_quota(&location, limits, context)?.into()
            }
            NamespaceChange::LinkBackup { location, inode } => {
                require!(context.is_legacy(), "the trash has replaced the backups of files");
                let file = self.replace_unlinked_file(&location, inode, context)?;
                AppliedChange { unlinked_file: Some(file), ..inode.into() }
            }
        };
        Ok(ChangeProgress::Applied(applied))
    }

    fn create_directory(
        &mut self,
        location: &Location,
        exist_ok: bool,
        options: &ChangeOptions,
        context: ChangeContext,
    ) -> Result<Inode> {
        if self.tree.find_inode(location)?.is_none() {
            return Ok(self.tree.create_inode(location, EntryKind::Directory, options, context));
        }
        let directory = self.tree.get_inode(location).ok().filter(Inode::is_directory);
        directory.filter(|_| exist_ok).ok_or_else(|| describe_existing_entry(location))
    }

    fn rename_inode(
        &mut self,
        source: &Location,
        target: &Location,
        context: ChangeContext,
    ) -> AppliedChange {
        self.record_moves(&[(source, target)]);
        self.record_removed_name(target, context);
        let (inode, entry, replaced) = self.tree.rename_inode(source, target, context);
        self.record_new_path(inode, context);
        let unlinked_file =
            replaced.and_then(|inode| self.record_lost_entry(inode, &entry, context));
        if let Some(file) = unlinked_file {
            self.renames.record_rename(EntryKind::File(file), context.revision);
            if matches!(context.feature_level, 2 | 3) {
                self.begin_replacement(file, entry);
            } else {
                replaced.inspect(|inode| self.forget_backup(inode));
                self.release_file(file, context);
            }
        }
        AppliedChange { unlinked_file, ..inode.into() }
    }

    fn remove_entry(&mut self, location: &Location, context: ChangeContext) -> AppliedChange {
        self.record_removed_name(location, context);
        let (inode, entry) = self.tree.remove_entry(location, context);
        self.forget_backup(&inode);
        let unlinked_file = self.record_lost_entry(inode, &entry, context);
        unlinked_file.inspect(|&file| self.release_file(file, context));
        AppliedChange { unlinked_file, ..inode.into() }
    }

    pub(crate) fn record_new_path(&mut self, inode: Inode, context: ChangeContext) {
        self.forget_backup(&inode);
        self.renames.record_rename(inode.kind, context.revision);
    }

    /// Returns the file of `inode` if `entry` was its last one.
    fn record_lost_entry(
        &mut self,
        inode: Inode,
        entry: &EntryKey,
        context: ChangeContext,
    ) -> Option<FileKey> {
        if inode.link_count == 0 {
            self.trash.policies.remove(&inode.id);
            return inode.get_file().inspect(|&file| self.record_removal(file, entry, context));
        }
        self.renames.record_rename(inode.kind, context.revision);
        None
    }
}
