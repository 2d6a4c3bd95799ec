//! Gives the other changes of a file the checks of a write: expired locks, fences and pending batches.

use fuser::Errno;
use piecelog_client::{EntryKind, ErrorKind, File, FileKey};
use piecelog_proto::path::StorePath;

use crate::error::{Result, convert_error};
use crate::mount::Mount;

impl Mount {
    /// Commits the earlier writes to `file`, and returns the handle through which to change its size.
    pub(crate) async fn prepare_size_change(&self, file: &File) -> File {
        self.settle_batches(file.key()).await;
        self.locks.select_write_handle(file, None)
    }

    /// Fails with `ESTALE` if an expired lock forbids writes to the file `key`. The root group does
    /// not know the leases, so this must precede each change of a name or of attributes.
    pub(crate) async fn confirm_locks(&self, key: FileKey) -> Result<()> {
        let file = self.locks.select_write_handle(&self.client.attach_file(key, 0), None);
        file.confirm_lease().await.map_err(convert_error)
    }

    /// Must precede a call that moves, replaces or removes `path`. A file that `is_moved` gets its
    /// new name with all writes that have returned.
    pub(crate) async fn prepare_name_change(&self, path: &StorePath, is_moved: bool) -> Result<()> {
        let needs_commit = is_moved && self.options.batch_writes;
        if self.locks.is_empty() && !needs_commit {
            return Ok(());
        }
        match self.client.lookup(path.as_str()).await {
            Ok(EntryKind::File(key)) => {
                if needs_commit {
                    self.commit_batches(Some(key)).await?;
                }
                self.confirm_locks(key).await
            }
            Err(error) if !matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Err(convert_error(error))
            }
            _ => Ok(()),
        }
    }
}

/// Fails with `ESTALE` if a restore has fenced `file`.
pub(crate) async fn confirm_fence(file: &File) -> Result<()> {
    let is_fenced = file.stat().await.map_err(convert_error)?.fence_count > file.fence_count();
    if is_fenced { Err(Errno::ESTALE) } else { Ok(()) }
}
