//! The log group's part of a [reconciliation](piecelog_proto::reconciliation).

use piecelog_proto::directory_tags::TaggedContent;
use piecelog_proto::reconciliation::{FileState, MAX_STEP_FILE_COUNT, ReconciliationStep};
use piecelog_proto::{FileId, Result, RpcError, Version, format_error};
use serde::{Deserialize, Serialize};

use super::LogState;
use crate::Command;

/// The numbers are IDs of attempts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ReconciliationPhase {
    #[default]
    Complete,
    Required,
    Restoring(u64),
    Deleting(u64),
}

impl LogState {
    #[inline]
    pub fn is_reconciled(&self) -> bool {
        self.reconciliation == ReconciliationPhase::Complete
    }

    pub(super) fn raise_feature_level(&mut self, level: u32) {
        // No recovery at a lower level was reconciled.
        if level >= 5 && !self.context.has_feature_level(5) && self.has_been_recovered() {
            self.reconciliation = ReconciliationPhase::Required;
        }
        self.context.feature_level = self.context.feature_level.max(level);
    }

    /// Defers the commands of the root group, which would race with the reconciliation, or release
    /// a version whose hold it has yet to restore. A refusal stores no result.
    #[inline]
    pub(super) fn check_reconciliation(&self, command: &Command) -> Result<(), RpcError> {
        let is_deferred = match command {
            Command::DeleteFiles { .. } | Command::EndTrees { .. } => matches!(
                self.reconciliation,
                ReconciliationPhase::Required | ReconciliationPhase::Restoring(_)
            ),
            Command::CreateFile { .. }
            | Command::CreateChargedFile(_)
            | Command::CloneFile { .. }
            | Command::TrashFile(_)
            | Command::RestoreFile(_)
            | Command::UpdateAccounts(_)
            | Command::HoldVersions { .. } => !self.is_reconciled(),
            _ => false,
        };
        if is_deferred { Err(self.describe_pending_reconciliation()) } else { Ok(()) }
    }

    pub fn describe_pending_reconciliation(&self) -> RpcError {
        RpcError::Refused(format!(
            "log group {} waits for its reconciliation with the root group after `node recover`",
            self.group
        ))
    }

    /// Returns the part of `step` that has an effect, if any, and the files that it lists or cannot restore.
    pub fn plan_reconciliation_step(
        &self,
        attempt_id: u64,
        mut step: ReconciliationStep,
    ) -> Result<(Option<ReconciliationStep>, Vec<FileId>)> {
        use ReconciliationPhase::{Deleting, Restoring};
        if ![Restoring(attempt_id), Deleting(attempt_id)].contains(&self.reconciliation) {
            return Err(format_error!(Conflict, "reconciliation attempt {attempt_id} has ended"));
        }
        let mut lost_files = Vec::new();
        let mut needs_repair = |id, is_equal: Option<bool>| {
            lost_files.extend(is_equal.is_none().then_some(id));
            is_equal == Some(false)
        };
        let has_effect = match &mut step {
            ReconciliationStep::ListFiles(ids) => {
                let files = self.files.range(ids.clone()).filter(|(_, file)| {
                    let status = file.get_status();
                    !file.is_deleted && (status.version > Version(0) || status.size > 0)
                });
                return Ok((None, files.map(|(id, _)| id).take(MAX_STEP_FILE_COUNT).collect()));
            }
            ReconciliationStep::RestoreHolds { tree, contents } => {
                let has_ended = self.tree_holds.ended_trees.contains(&tree.0);
                contents.retain(|&(id, content)| {
                    let is_held =
                        self.tree_holds.versions.get(&(tree.0, id)) == Some(&content.version);
                    needs_repair(id, self.has_content(id, content).then_some(is_held))
                });
                has_ended || !contents.is_empty()
            }
            ReconciliationStep::RestoreFiles { states, .. } => {
                states.retain(|&(id, state)| needs_repair(id, self.compare_file_state(id, state)));
                !states.is_empty()
            }
            ReconciliationStep::PermitDeletions | ReconciliationStep::Finish => true,
        };
        Ok((has_effect.then_some(step), lost_files))
    }

    /// A survivor's last entries may not have been committed, and the lost majority may have given
    /// their version numbers to other commits. The times of the commits then differ.
    fn has_content(&self, id: FileId, content: TaggedContent) -> bool {
        self.describe_content(id, content.version).is_ok_and(|own| own == content)
    }

    /// Returns whether the file has `state`, or `None` if it does not exist.
    fn compare_file_state(&self, id: FileId, state: FileState) -> Option<bool> {
        let file = self.files.get(&id).filter(|file| !file.is_deleted)?;
        Some(match state {
            FileState::Linked { account } => {
                !file.is_trashed && !file.is_unlinked && file.versions.account == account
            }
            FileState::Unlinked => !file.is_trashed,
            FileState::Trashed => file.is_trashed,
        })
    }

    pub(super) fn begin_reconciliation(&mut self, attempt_id: u64) {
        self.reconciliation = ReconciliationPhase::Restoring(attempt_id);
        self.revoke_allowances();
    }

    /// They may have been granted for other limits or usage.
    pub(super) fn revoke_allowances(&mut self) {
        for (directory, _) in self.list_accounts() {
            self.context.accounts.update_account(directory, |account| account.allowance_bytes = 0);
        }
    }

    pub(super) fn continue_reconciliation(
        &mut self,
        attempt_id: u64,
        step: ReconciliationStep,
    ) -> Result<()> {
        match self.plan_reconciliation_step(attempt_id, step)?.0 {
            Some(ReconciliationStep::RestoreHolds { tree, contents }) => {
                let versions = contents.into_iter().map(|(id, content)| (id, content.version));
                self.restore_holds(tree, versions);
            }
            Some(ReconciliationStep::RestoreFiles { revision, states }) => {
                // The next request to trash one of the files may still name `revision`.
                let revision = revision.saturating_sub(1);
                for (id, state) in states {
                    match state {
                        FileState::Linked { account } => self.reveal_file(id, revision, account),
                        FileState::Unlinked => self.reveal_file(id, revision, None),
                        FileState::Trashed => self.hide_file(id, revision),
                    }
                }
            }
            Some(ReconciliationStep::PermitDeletions) => {
                self.reconciliation = ReconciliationPhase::Deleting(attempt_id);
            }
            Some(ReconciliationStep::Finish) => self.reconciliation = ReconciliationPhase::Complete,
            Some(ReconciliationStep::ListFiles(_)) | None => {}
        }
        Ok(())
    }
}
