//! Trashed files, which keep all their data but answer like deleted ones, unless they were replaced.

use piecelog_proto::trash::{DescribeHistories, HistorySummary, RestoreHistory, TrashHistory};
use piecelog_proto::{FileId, InodeId, Result};

use super::{LogState, describe_absent_file};
use crate::Output;
use crate::file::TrashAccess;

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
        let TrashHistory { file, revision, keeps_untagged, is_replaced, is_held } = request;
        let stored = self.files.get(&file.id).filter(|file| !file.is_deleted);
        let is_kept = match stored {
            Some(stored) if revision <= stored.trash_revision => return Output::Exists(true),
            Some(stored) => keeps_untagged || !stored.tags.is_empty(),
            None => false,
        };
        if is_held {
            if !(is_kept && is_replaced) {
                self.update_stored_file(file.id, |file, _| file.is_unlinked = true);
            }
        } else if is_kept {
            self.move_to_trash(file.id, revision, is_replaced);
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
            self.reveal_file(id, revision, request.account);
        }
        Ok(())
    }

    /// Like a removal, unless the file is in the trash already.
    pub(super) fn hide_file(&mut self, id: FileId, revision: u64) {
        let is_replaced = self.get_file(id).is_ok_and(|file| file.is_trashed);
        self.move_to_trash(id, revision, is_replaced);
    }

    fn move_to_trash(&mut self, id: FileId, revision: u64, is_replaced: bool) {
        self.remove_delegations(id..=id);
        self.update_stored_file(id, |file, context| {
            let had_quota = file.versions.account.is_some() || file.require_writable().is_err();
            file.trash_access = match is_replaced {
                false => TrashAccess::Pinned,
                true if had_quota => TrashAccess::ReadOnly,
                true => TrashAccess::Full,
            };
            (file.is_trashed, file.trash_revision) = (true, revision.max(file.trash_revision));
            file.is_unlinked = false;
            file.versions.set_account(None, &mut context.accounts);
            if !is_replaced {
                file.fail_waiting_requests(context);
            }
        });
    }

    pub(super) fn reveal_file(&mut self, id: FileId, revision: u64, account: Option<InodeId>) {
        self.update_stored_file(id, |file, context| {
            (file.is_trashed, file.trash_revision) = (false, revision.max(file.trash_revision));
            file.is_unlinked = false;
            file.versions.set_account(account, &mut context.accounts);
        });
    }
}
