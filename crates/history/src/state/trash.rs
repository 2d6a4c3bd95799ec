//! Trashed files, which keep all their data but answer like deleted ones.

use piecelog_proto::trash::{DescribeHistories, HistorySummary, RestoreHistory, TrashHistory};
use piecelog_proto::{FileId, Result};

use super::{LogState, describe_absent_file};
use crate::Output;

impl LogState {
    pub fn describe_histories(
        &self,
        request: &DescribeHistories,
    ) -> Result<Vec<Option<HistorySummary>>> {
        Ok(request.files.iter().map(|&id| self.describe_history(id)).collect())
    }

    fn describe_history(&self, id: FileId) -> Option<HistorySummary> {
        let file = self.files.get(&id).filter(|file| !file.is_deleted)?;
        let (size, tag_count) = (file.versions.get_latest_info().size, file.tags.count_tags());
        Some(HistorySummary { size, tag_count: tag_count as u64 })
    }

    pub(super) fn trash_file(&mut self, request: TrashHistory) -> Output {
        let TrashHistory { file, revision, keeps_untagged } = request;
        let stored = self.files.get(&file.id).filter(|file| !file.is_deleted);
        let is_kept = match stored {
            Some(stored) if revision <= stored.trash_revision => return Output::Exists(true),
            Some(stored) => keeps_untagged || !stored.tags.is_empty(),
            None => false,
        };
        if is_kept {
            self.remove_delegations(file.id..=file.id);
            self.update_stored_file(file.id, |file, context| {
                (file.is_trashed, file.trash_revision) = (true, revision);
                file.versions.set_account(None, &mut context.accounts);
                file.fail_waiting_requests(context);
            });
        } else {
            self.delete_files(file.id..=file.id);
        }
        Output::Exists(is_kept)
    }

    pub(super) fn restore_file(&mut self, request: RestoreHistory) -> Result<()> {
        let (id, revision) = (request.file.id, request.revision);
        let stored = self.files.get(&id).filter(|file| !file.is_deleted);
        if revision > stored.ok_or_else(|| describe_absent_file(id))?.trash_revision {
            // A root replica that lacks the removal must not lead a stale read to later versions.
            self.record_rename(revision);
            self.update_stored_file(id, |file, context| {
                (file.is_trashed, file.trash_revision) = (false, revision);
                file.versions.set_account(request.account, &mut context.accounts);
            });
        }
        Ok(())
    }
}
