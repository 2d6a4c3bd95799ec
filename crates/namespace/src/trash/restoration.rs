//! The restoration of a file from the trash, which takes two commands like a creation.
//!
//! The first records an intent. Once the log group serves the file again, the second links it. If that
//! has become impossible, the file returns to the trash.

use piecelog_proto::namespace::{ChangeOptions, Inode, Location, NamespaceChange};
use piecelog_proto::{FileKey, InodeId, Result, format_error};
use serde::{Deserialize, Serialize};

use crate::permissions::check_permission;
use crate::tree::ChangeContext;
use crate::{ChangeProgress, Intent, Namespace};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restoration {
    /// The revision of the first command.
    pub revision: u64,
    /// The directory whose quota the file is charged to.
    pub account: Option<InodeId>,
    request_id: u128,
    pub(crate) target: Location,
    options: ChangeOptions,
}

impl Namespace {
    /// `file` must not be pending.
    pub(crate) fn begin_restoration(
        &mut self,
        request_id: u128,
        file: FileKey,
        target: Location,
        options: ChangeOptions,
        context: ChangeContext,
    ) -> Result<ChangeProgress> {
        if !self.trash.files.contains_key(&file) {
            return Err(format_error!(
                NotFound,
                "the file with ID {} is not in the trash",
                file.id
            ));
        }
        self.tree.require_absence(&target)?;
        self.holds.take_unlinked_file(file);
        self.trash.update_file(file, |record| {
            (record.policy.all_files, record.deadline_ms) = (!record.needs_tag(), None);
        });
        self.tree.advance_revision(context);
        let account = self.tree.find_new_account(&target);
        let restoration =
            Restoration { revision: context.revision, account, request_id, target, options };
        self.intents.insert(file, Intent::Restore(restoration));
        Ok(ChangeProgress::Pending { file })
    }

    pub(crate) fn finish_restoration(
        &mut self,
        file: FileKey,
        revision: u64,
        result: Result<()>,
        context: ChangeContext,
    ) {
        let restoration = match self.intents.get(&file) {
            Some(Intent::Restore(restoration)) if restoration.revision == revision => {
                restoration.clone()
            }
            _ => return,
        };
        self.intents.remove(&file);
        let context = context.with_options(&restoration.options);
        if self.tree.is_outdated_account(&restoration.target, restoration.account, context) {
            // Without a result, the request is applied again.
            self.tree.advance_revision(context);
            return self.release_file(file, context);
        }
        let change = NamespaceChange::RestoreFile { file, target: restoration.target.clone() };
        let drafts = self.draft_audit_records(&change, &restoration.options, context.unix_ms);
        let result = (result
            .and_then(|()| check_permission(&self.tree, &change, &restoration.options)))
        .and_then(|()| self.link_restored_file(file, &restoration, context));
        self.finish_audit_records(drafts, &result);
        if result.is_err() {
            self.tree.advance_revision(context);
            self.release_file(file, context);
        }
        self.results.record_result(restoration.request_id, result.map(Into::into), context);
    }

    /// The missing directories that correspond to former ones get their modes and owners.
    fn link_restored_file(
        &mut self,
        file: FileKey,
        Restoration { target, options, account, .. }: &Restoration,
        context: ChangeContext,
    ) -> Result<Inode> {
        self.check_preconditions(&options.preconditions)?;
        self.tree.require_absence(target)?;
        self.tree.check_entry_limits(target, 0)?;
        let created_count = self.tree.resolve_entry(target)?.missing_names.len() - 1;
        let record =
            self.trash.remove_file(file).expect("a file that is being restored has a record");
        self.trash.names.mark_file_restored(file.id.into());
        let (inode, entry) = self.tree.link_at_location(file.id.into(), target, context);
        let former_count = match self.tree.build_path(&entry) == *record.path {
            true => created_count,
            false if context.feature_level >= 5 => options.former_directory_count,
            false => 0,
        };
        let directories = self.tree.iter_directories(entry.directory);
        let directories = directories.take(created_count.min(former_count));
        for (id, &(mode, owner)) in Vec::from_iter(directories.zip(&record.parents)) {
            self.tree.update_inode(id, |inode| (inode.mode, inode.owner) = (mode, owner));
        }
        // A running assignment may know the former path of the file.
        if self.tree.find_account(inode.id) != *account || self.tree.has_unassigned_inodes() {
            self.tree.mark_unassigned(inode.id, context);
        }
        self.record_new_path(inode, context);
        Ok(inode)
    }
}
