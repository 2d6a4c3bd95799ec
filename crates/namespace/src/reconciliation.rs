//! The root group's part of a [reconciliation](piecelog_proto::reconciliation).

use std::ops::RangeInclusive;

use piecelog_proto::audit::AuditRecord;
use piecelog_proto::directory_tags::TreeKey;
use piecelog_proto::reconciliation::FileState;
use piecelog_proto::{FileId, FileKey, GroupId};
use serde::{Deserialize, Serialize};

use crate::tree::ChangeContext;
use crate::{FILE_COUNTER_BITS, Intent, Namespace};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReconciliationCommand {
    /// Restarts the unfinished directory tags, whose holds a log group may have lost.
    Begin,
    RecordLostVersions {
        tree: TreeKey,
        files: Vec<FileId>,
    },
    /// Removes the names of files that their log group lacks.
    RemoveLostFiles(Vec<FileKey>),
    /// Removes the group from [`Namespace::unreconciled_groups`].
    Finish(GroupId),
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

    /// Returns the ascending ranges of the allocated IDs of `group` that have no inode,
    /// hold or intent. No such file can return. The call visits all files of `group`.
    pub fn list_deleted_files(&self, group: GroupId) -> Vec<RangeInclusive<FileId>> {
        let base_id = u64::from(group.0) << FILE_COUNTER_BITS;
        let end_id = base_id + self.allocated_file_counts.get(&group).unwrap_or(&0) + 1;
        let mut next_id = base_id + 1;
        let live_files = (self.tree.iter_files(group))
            .chain(self.holds.list_unlinked_files())
            .chain(self.spare_files.iter_files())
            .chain(self.intents.keys().copied());
        let select_id = |file: FileKey| Some(file.id.0).filter(|id| (next_id..end_id).contains(id));
        let mut live_ids = Vec::from_iter(live_files.filter_map(select_id).chain([end_id]));
        live_ids.sort_unstable();
        let gaps = live_ids.into_iter().filter_map(|live_id| {
            let first_id = std::mem::replace(&mut next_id, live_id + 1);
            (first_id < live_id).then(|| FileId(first_id)..=FileId(live_id - 1))
        });
        gaps.collect()
    }

    pub(crate) fn apply_reconciliation_command(
        &mut self,
        command: ReconciliationCommand,
        context: ChangeContext,
    ) {
        match command {
            ReconciliationCommand::Begin => self.directory_tags.discard_drafts(),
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
                Intent::Create(_) => intent = Intent::Delete { last_id: file.id },
                Intent::Trash(request) => request.revision = revision,
                Intent::Restore(restoration) => restoration.revision = revision,
                _ => continue,
            }
            self.intents.insert(file, intent);
        }
    }
}
