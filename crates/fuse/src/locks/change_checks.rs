//! Gives the other changes of a file the checks of a write: expired locks and fences.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use fuser::{Errno, LockOwner};
use futures::future::try_join_all;
use piecelog_client::{EntryKind, ErrorKind, File, FileKey, GroupId};
use piecelog_proto::LeaseId;
use piecelog_proto::path::StorePath;

use crate::caller::thread_status::find_process_id;
use crate::error::{Result, convert_error};
use crate::files::ChangeGuard;
use crate::locks::Locks;

/// The leases of the exclusive `fcntl` locks that protect a change.
#[derive(Default)]
pub(crate) struct ProcessLocks {
    /// One locked file for each lease.
    files: BTreeMap<(GroupId, Option<LeaseId>), File>,
    lease_timeout: Duration,
}

impl ProcessLocks {
    pub(crate) async fn confirm_leases(&self) -> Result<()> {
        let confirmations = Vec::from_iter(self.files.values().map(File::confirm_lease));
        try_join_all(confirmations).await.map(drop).map_err(convert_error)
    }
}

impl ChangeGuard for ProcessLocks {
    /// Runs `change` only while the leases are known to be valid.
    async fn run_change<T>(&self, change: impl Future<Output = Result<T>>) -> Result<T> {
        if self.files.is_empty() {
            return change.await;
        }
        run_while_confirmed(self.lease_timeout, || self.confirm_leases(), change).await
    }
}

impl Locks {
    /// Runs `change` unless the process of `thread_id` has lost an exclusive `fcntl` lock, which gives
    /// `ESTALE`. That lock may protect other files, as that of an SQLite database protects its journal.
    pub(crate) async fn run_under_process_locks<T>(
        &self,
        thread_id: u32,
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.check_failed_releases(thread_id)?;
        self.collect_locks(self.list_process_locks(thread_id)).run_change(change).await
    }

    /// Returns the handle through which `thread_id` changes `file`, and the locks under which that must run.
    pub(crate) async fn bind_to_process_locks(
        &self,
        thread_id: u32,
        file: &File,
    ) -> Result<(File, ProcessLocks)> {
        self.check_failed_releases(thread_id)?;
        let mut locked_files = self.list_process_locks(thread_id);
        let lock_count = locked_files.len();
        // The commit itself checks a lock on `file`.
        locked_files.retain(|other| other.key() != file.key());
        let file = file.require_leases(&locked_files);
        if lock_count == 0 || locked_files.len() < lock_count {
            return Ok((file, self.collect_locks(locked_files)));
        }
        // Below format version 3, the leader confirms no other lease. A pause or a partition that delays
        // a request beyond the locks normally also ends this one.
        Ok((file.bind_lease().await.map_err(convert_error)?, self.collect_locks(locked_files)))
    }

    /// Like [`Self::bind_to_process_locks`], and also binds the handle to the locks on `file` itself.
    pub(crate) async fn bind_change(
        &self,
        thread_id: u32,
        file: &File,
    ) -> Result<(File, ProcessLocks)> {
        let (file, locks) = self.bind_to_process_locks(thread_id, file).await?;
        Ok((self.table.select_write_handle(&file, None), locks))
    }

    /// Fails with `ESTALE` if the process of `thread_id` has failed to release an exclusive range. The
    /// cluster may have applied that request, while SQLite continues as the exclusive holder.
    fn check_failed_releases(&self, thread_id: u32) -> Result<()> {
        let process_id = LazyCell::new(|| find_process_id(thread_id).unwrap_or(0));
        let is_fenced = self.table.list_uncertain_processes().iter().any(|id| id == &*process_id);
        if is_fenced { Err(Errno::ESTALE) } else { Ok(()) }
    }

    /// Fails with `ESTALE` unless all `fcntl` locks of `owner` are valid. It must follow the grant of a
    /// range, or `owner` could combine the states before and after another holder's transaction. The
    /// grant has confirmed its own lease, which does not suffice if the call `has_pins` that it advanced later.
    pub(crate) async fn confirm_owner_locks(&self, owner: LockOwner, has_pins: bool) -> Result<()> {
        let locks = self.collect_locks(self.table.list_owner_locks(owner));
        if has_pins || locks.files.len() > 1 { locks.confirm_leases().await } else { Ok(()) }
    }

    fn collect_locks(&self, locked_files: Vec<File>) -> ProcessLocks {
        if locked_files.is_empty() {
            return ProcessLocks::default();
        }
        let add_lease = |file: File| ((file.key().group, file.get_bound_lease_id()), file);
        ProcessLocks {
            files: locked_files.into_iter().map(add_lease).collect(),
            lease_timeout: self.client.router().poll_lease_timeout(),
        }
    }

    pub(crate) fn list_process_locks(&self, thread_id: u32) -> Vec<File> {
        let holders = self.table.list_exclusive_holders();
        // All processes outside the PID namespace have the ID 0.
        let process_id = LazyCell::new(|| find_process_id(thread_id).unwrap_or(0));
        holders.into_iter().filter(|(id, _)| *id == *process_id).map(|(_, file)| file).collect()
    }

    /// Fails with `ESTALE` if an expired lock forbids writes to the file `key`. The root group does
    /// not know the leases, so this must precede each change of a name or of attributes. Returns a
    /// handle that is bound to the lease of the file's locks.
    pub(crate) async fn confirm_locks(&self, key: FileKey) -> Result<File> {
        let file = self.table.select_write_handle(&self.client.attach_file(key, 0), None);
        file.confirm_lease().await.map(|()| file).map_err(convert_error)
    }

    /// Must precede a call that moves, replaces or removes `path`. The file keeps a name if it
    /// `is_moved`. Returns the handle of [`Self::confirm_locks`].
    pub(crate) async fn prepare_name_change(
        &self,
        path: &StorePath,
        is_moved: bool,
    ) -> Result<Option<File>> {
        if self.table.is_empty() {
            return Ok(None);
        }
        match self.client.lookup(path.as_str()).await {
            Ok(EntryKind::File(key)) => {
                let file = self.confirm_locks(key).await?;
                if !is_moved && self.table.has_holders(key) {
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
