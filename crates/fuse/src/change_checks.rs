//! Gives the other changes of a file the checks of a write: expired locks, fences and pending batches.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use fuser::Errno;
use futures::future::try_join_all;
use piecelog_client::{EntryKind, ErrorKind, File, FileKey};
use piecelog_proto::path::StorePath;

use crate::error::{Result, convert_error};
use crate::mount::Mount;
use crate::thread_status::find_process_id;

impl Mount {
    /// Runs `change` unless the process of `thread_id` has lost an exclusive `fcntl` lock, which gives
    /// `ESTALE`. That lock may protect other files, as that of an SQLite database protects its journal.
    pub(crate) async fn run_under_process_locks<T>(
        &self,
        thread_id: u32,
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let locked_files = self.list_process_locks(thread_id);
        if locked_files.is_empty() {
            return change.await;
        }
        let lease_timeout = self.client.router().poll_lease_timeout();
        run_while_confirmed(lease_timeout, || confirm_leases(&locked_files), change).await
    }

    /// Like [`Self::run_under_process_locks`], but returns the handle through which to change `file`.
    pub(crate) async fn bind_to_process_locks(&self, thread_id: u32, file: &File) -> Result<File> {
        let locked_files = self.list_process_locks(thread_id);
        // The commit itself checks a lock on `file`.
        if locked_files.is_empty() || locked_files.iter().any(|other| other.key() == file.key()) {
            return Ok(file.clone());
        }
        // A pause that ends the locks after their confirmation also ends this lease.
        let file = file.bind_lease().await.map_err(convert_error)?;
        confirm_leases(&locked_files).await.map(|()| file)
    }

    pub(crate) fn list_process_locks(&self, thread_id: u32) -> Vec<File> {
        let holders = self.locks.list_exclusive_holders();
        // All processes outside the PID namespace have the ID 0.
        let process_id = LazyCell::new(|| find_process_id(thread_id).unwrap_or(0));
        holders.into_iter().filter(|(id, _)| *id == *process_id).map(|(_, file)| file).collect()
    }

    /// Commits the earlier writes to `file`, and returns the handle through which to change its size.
    pub(crate) async fn prepare_size_change(&self, file: &File) -> File {
        self.settle_batches(file.key()).await;
        self.locks.select_write_handle(file, None)
    }

    /// Fails with `ESTALE` if an expired lock forbids writes to the file `key`. The root group does
    /// not know the leases, so this must precede each change of a name or of attributes. Returns a
    /// handle that is bound to the lease of the file's locks.
    pub(crate) async fn confirm_locks(&self, key: FileKey) -> Result<File> {
        let file = self.locks.select_write_handle(&self.client.attach_file(key, 0), None);
        file.confirm_lease().await.map(|()| file).map_err(convert_error)
    }

    /// Must precede a call that moves, replaces or removes `path`. A file that `is_moved` gets its
    /// new name with all writes that have returned. Returns the handle of [`Self::confirm_locks`].
    pub(crate) async fn prepare_name_change(
        &self,
        path: &StorePath,
        is_moved: bool,
    ) -> Result<Option<File>> {
        let needs_commit = is_moved && self.options.batch_writes;
        if self.locks.is_empty() && !needs_commit {
            return Ok(None);
        }
        match self.client.lookup(path.as_str()).await {
            Ok(EntryKind::File(key)) => {
                if needs_commit {
                    self.commit_batches(Some(key)).await?;
                }
                let file = self.confirm_locks(key).await?;
                if !is_moved && self.locks.has_holders(key) {
                    self.add_removal_marker(key).await?;
                }
                Ok(Some(file))
            }
            Err(error) if !matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Err(convert_error(error))
            }
            _ => Ok(None),
        }
    }
}

/// Polls `change` only within `lease_timeout` of the start of a successful `confirm_locks`, so that it
/// sends no request after a pause of the mount has ended the locks. It then fails with `EIO`, because
/// an earlier request may have been applied.
async fn run_while_confirmed<T, F: Future<Output = Result<()>>>(
    lease_timeout: Duration,
    mut confirm_locks: impl FnMut() -> F,
    change: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (mut change, mut has_begun) = (pin!(change), false);
    loop {
        let deadline = Instant::now() + lease_timeout;
        confirm_locks().await.map_err(|error| if has_begun { Errno::EIO } else { error })?;
        let attempt = poll_fn(|context| {
            if Instant::now() < deadline {
                has_begun = true;
                change.as_mut().poll(context).map(Some)
            } else {
                Poll::Ready(None)
            }
        });
        if let Some(result) = attempt.await {
            return result;
        }
    }
}

pub(crate) async fn confirm_leases(files: &[File]) -> Result<()> {
    let leases = files.iter().map(|file| ((file.key().group, file.get_bound_lease_id()), file));
    let confirmations =
        Vec::from_iter(BTreeMap::from_iter(leases).into_values().map(File::confirm_lease));
    try_join_all(confirmations).await.map(drop).map_err(convert_error)
}

/// Fails with `ESTALE` if a restore has fenced `file`.
pub(crate) async fn confirm_fence(file: &File) -> Result<()> {
    let is_fenced = file.stat().await.map_err(convert_error)?.fence_count > file.fence_count();
    if is_fenced { Err(Errno::ESTALE) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn change_continues_after_a_pause_only_if_its_locks_are_valid() {
        let lease_timeout = Duration::from_millis(20);
        for (later_confirmation, expected) in
            [(Ok(()), Ok(())), (Err(Errno::ESTALE), Err(Errno::EIO))]
        {
            let change = async {
                std::thread::sleep(lease_timeout);
                tokio::task::yield_now().await;
                Ok(())
            };
            let mut confirmation = Ok(());
            let confirm_locks =
                || std::future::ready(std::mem::replace(&mut confirmation, later_confirmation));
            assert_eq!(run_while_confirmed(lease_timeout, confirm_locks, change).await, expected);
        }
    }
}
