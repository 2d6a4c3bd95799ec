//! The root group's part of a [reconciliation](piecelog_proto::reconciliation).

use std::ops::RangeInclusive;

use piecelog_proto::audit::AuditRecord;
use piecelog_proto::directory_tags::TreeKey;
use piecelog_proto::reconciliation::FileState;
use piecelog_proto::{FileId, FileKey, GroupId};
use serde::{Deserialize, Serialize};

use crate::tree::ChangeContext;
use crate::{FILE_COUNTER_BITS, Intent, Namespace, get_inode_range};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReconciliationCommand {
    /// Restarts the unfinished directory tags, whose holds a log group may have lost.
    Begin,
    /// Puts `files` into the trash. They are those of the unknown `ids` that have had any content.
    TrashUnknownFiles {
        ids: RangeInclusive<FileId>,
        files: Vec<FileKey>,
    },
    RecordLostVersions {
        tree: TreeKey,
        files: Vec<FileId>,
    },
    /// Removes the names of files that their log group lacks.
    RemoveLostFiles(Vec<FileKey>),
    /// Removes the group from [`Namespace::unreconciled_groups`].
    Finish(GroupId),
}

impl Intent {
    /// Returns the last ID if this intent of `file` deletes the IDs that a recovery has skipped.
    pub fn find_range_end(&self, file: FileKey) -> Option<FileId> {
        match *self {
            Self::Delete { last_id } if last_id > file.id => Some(last_id),
            _ => None,
        }
    }
}

impl Namespace {
    /// Returns the state of each file of `group` that no intent is about to change.
    pub fn list_file_states(&self, group: GroupId) -> Vec<(FileId, FileState)> {
        let get_state = |file: FileKey| match self.tree.get_entry(file.id.into()) {
            Some(_) => FileState::Linked { account: self.tree.find_file_account(file) },
            None if self.trash.has_deadline(file) => FileState::Trashed,
            None => FileState::Unlinked,
        };
        let files = self.tree.iter_files(group).filter(|&file| !self.has_intent(file));
        files.map(|file| (file.id, get_state(file))).collect()
    }

    /// Returns the first range of IDs of `group` that lost commands may have given a path.
    pub fn find_unknown_files(&self, group: GroupId) -> Option<RangeInclusive<FileId>> {
        let (first_id, last_id) = get_inode_range(group).into_inner();
        let ids = self.unknown_files.overlapping(first_id.0..=last_id.0).next()?;
        Some(FileId(first_id.0.max(*ids.start()))..=FileId(last_id.0.min(*ids.end())))
    }

    /// Returns the ascending ranges of the allocated IDs of `group` that have no inode, hold or
    /// intent, and are not unknown. No such file can return. The call visits all files of `group`.
    pub fn list_deleted_files(&self, group: GroupId) -> Vec<RangeInclusive<FileId>> {
        let base_id = u64::from(group.0) << FILE_COUNTER_BITS;
        let Some(count) = self.allocated_file_counts.get(&group) else { return Vec::new() };
        let mut live_ids = self.unknown_files.clone();
        let live_files = (self.tree.iter_files(group))
            .chain(self.holds.list_unlinked_files())
            .chain(self.spare_files.iter_files());
        live_ids.extend(live_files.map(|file| file.id.0..=file.id.0));
        live_ids.extend(self.list_intents(group).map(|(file, intent)| match intent {
            Intent::Delete { last_id } => file.id.0..=last_id.0,
            _ => file.id.0..=file.id.0,
        }));
        let allocated_ids = base_id + 1..=base_id + count;
        live_ids.gaps(&allocated_ids).map(|ids| FileId(*ids.start())..=FileId(*ids.end())).collect()
    }

    /// Leaves the files whose deletion a recovery has ordered to the reconciliation, which keeps them.
    pub fn take_over_range_deletions(&mut self) {
        for (file, intent) in self.intents.clone() {
            if let Some(last_id) = intent.find_range_end(file) {
                self.record_unknown_files(file, last_id);
            }
        }
    }

    /// Ends any intent of `first_file`.
    pub(crate) fn record_unknown_files(&mut self, first_file: FileKey, last_id: FileId) {
        self.intents.remove(&first_file);
        self.unknown_files.insert(first_file.id.0..=last_id.0);
        self.unreconciled_groups.insert(first_file.group);
    }

    pub(crate) fn apply_reconciliation_command(
        &mut self,
        command: ReconciliationCommand,
        context: ChangeContext,
    ) {
        match command {
            ReconciliationCommand::Begin => self.directory_tags.discard_drafts(),
            ReconciliationCommand::TrashUnknownFiles { ids, files } => {
                for file in files {
                    if self.unknown_files.contains(&file.id.0) {
                        let path = self.trash_unknown_file(file, context);
                        let detail = "the file has lost its path, and is in the trash".into();
                        self.audit_loss(path, Some(file.id), detail, context);
                    }
                }
                self.unknown_files.remove(ids.start().0..=ids.end().0);
            }
            ReconciliationCommand::RecordLostVersions { tree, files } => {
                if let Some((name, count)) = self.directory_tags.record_lost_files(tree, files) {
                    let detail =
                        format!("tag {name:?}: version {} has lost {count} files", tree.version);
                    self.audit_loss(self.tree.describe_path(tree.directory), None, detail, context);
                }
            }
            ReconciliationCommand::RemoveLostFiles(files) => {
                files.into_iter().for_each(|file| self.remove_lost_file(file, context));
            }
            ReconciliationCommand::Finish(group) => drop(self.unreconciled_groups.remove(&group)),
        }
    }

    /// An intent that has begun meanwhile finds the file missing, and discards it.
    fn remove_lost_file(&mut self, file: FileKey, context: ChangeContext) {
        let id = file.id.into();
        if self.has_intent(file) || !self.tree.inodes.contains_key(&id) {
            return;
        }
        let mut paths = Vec::from_iter(self.trash.find_path(file).map(str::to_owned));
        while let Some(entry) = self.tree.get_entry(id).cloned() {
            paths.push(self.tree.build_path(&entry));
            let inode = self.tree.unlink_entry(entry, context);
            self.forget_backup(&inode);
        }
        for path in paths {
            self.audit_loss(path, Some(file.id), "the file is lost".into(), context);
        }
        self.purge_file(file);
    }

    fn audit_loss(
        &mut self,
        path: String,
        file: Option<FileId>,
        detail: String,
        context: ChangeContext,
    ) {
        let record = AuditRecord::new(&Default::default(), context.unix_ms, "node recover", detail);
        self.add_audit_record(AuditRecord { path: Some(path.into()), file, ..record });
    }

    /// Lets the intents prevail over what the lost commands of the root group have done in log groups.
    /// The revision must already exceed theirs.
    pub(crate) fn renew_intents(&mut self) {
        let revision = self.tree.get_revision();
        self.pending_locations.clear();
        for (file, mut intent) in self.intents.clone() {
            match &mut intent {
                // A lost command may have linked the file, and a later one may have deleted it.
                Intent::Create(_) => {
                    self.record_unknown_files(file, file.id);
                    continue;
                }
                Intent::Trash(request) => request.revision = revision,
                Intent::Restore(restoration) => restoration.revision = revision,
                _ => continue,
            }
            self.intents.insert(file, intent);
        }
    }
}
