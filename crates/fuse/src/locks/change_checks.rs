//! The locks and fences that a change depends on.

use fuser::Errno;
use piecelog_client::{EntryKey, ErrorKind, File, FileKey, FileStatus, RequiredLocks};

use crate::error::{Result, convert_error};
use crate::locks::Locks;

impl Locks {
    /// Returns the handle through which `user_id` changes the content of `file`.
    pub(crate) fn bind_change(&self, user_id: Option<u32>, file: &File) -> File {
        file.require_locks(self.table.list_change_locks(user_id, &[file.key()]))
    }

    /// Returns the locks under which `user_id` moves the entry at `moved`, and removes or replaces
    /// the one at `removed`.
    pub(crate) async fn prepare_name_change(
        &self,
        user_id: Option<u32>,
        moved: Option<&EntryKey>,
        removed: &EntryKey,
    ) -> Result<RequiredLocks> {
        if self.table.is_empty() {
            return Ok(RequiredLocks::default());
        }
        let mut keys = Vec::from_iter(self.find_file(removed).await?);
        if let Some(entry) = moved {
            keys.extend(self.find_file(entry).await?);
        }
        Ok(self.table.list_change_locks(user_id, &keys))
    }

    async fn find_file(&self, entry: &EntryKey) -> Result<Option<FileKey>> {
        match self.files.names.find_entry(entry).await {
            Ok(inode) => Ok(inode.and_then(|inode| inode.get_file())),
            Err(error) if !matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Err(convert_error(error))
            }
            _ => Ok(None),
        }
    }
}

/// Returns the status of `file`, or `ESTALE` if a restore has fenced it.
pub(crate) async fn confirm_fence(file: &File) -> Result<FileStatus> {
    let status = file.stat().await.map_err(convert_error)?;
    if status.fence_count > file.fence_count() { Err(Errno::ESTALE) } else { Ok(status) }
}
