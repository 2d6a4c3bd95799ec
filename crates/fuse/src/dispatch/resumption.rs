//! Continues the open files and the requests of a killed mount.
//!
//! Reads and writes continue unnoticed. Any other change that was in progress fails with `EIO`, because
//! its outcome is unknown. Locks do not continue: each open of a locked file fails with `ESTALE`, and so
//! does every change by the user of an exclusive lock, until its file is closed.

use fuser::asynchronous::{AsyncFilesystem, RequestContext};
use fuser::{Errno, FileHandle, LockType, OpenFlags};
use parking_lot::Mutex;
use piecelog_client::FileKey;
use rustc_hash::FxHashMap;

use crate::dispatch::Dispatcher;
use crate::error::Result;
use crate::files::saved_opens::{InheritedOpens, OpenRequests};
use crate::saved_state::{OpenPart, StateKey};

/// The kernel sets it in the ID of a request that an earlier process has received.
const RESENT_FLAG: u64 = 1 << 63;

#[derive(Default)]
pub(crate) struct Resumption {
    /// The files that may have locks.
    locked_files: Mutex<FxHashMap<FileKey, LockedFile>>,
    /// The user of each open through which the predecessor had an exclusive lock.
    lost_locks: Mutex<FxHashMap<FileHandle, Option<u32>>>,
    open_requests: Mutex<OpenRequests>,
}

#[derive(Default)]
struct LockedFile {
    running_request_count: usize,
    exclusive_handles: Vec<FileHandle>,
}

/// Keeps its file saved as locked until it is dropped.
pub(crate) struct RunningLockRequest<'a>(&'a Dispatcher, FileKey);

impl Drop for RunningLockRequest<'_> {
    fn drop(&mut self) {
        let mut files = self.0.resumption.locked_files.lock();
        files.entry(self.1).and_modify(|file| file.running_request_count -= 1);
        drop(files);
        self.0.save_unlocks(self.1);
    }
}

pub(crate) fn get_request_id(context: &RequestContext) -> u64 {
    context.request_id().0 & !RESENT_FLAG
}

pub(crate) fn is_resent(context: &RequestContext) -> bool {
    context.request_id().0 & RESENT_FLAG != 0
}

/// `ESTALE` means that a change had no effect, but the predecessor may have stored a resent one.
pub(crate) fn convert_resent_refusal(context: &RequestContext, error: Errno) -> Errno {
    if error == Errno::ESTALE && is_resent(context) { Errno::EIO } else { error }
}

impl Dispatcher {
    /// Must precede each lock request through `handle`.
    pub(crate) fn save_lock(
        &self,
        context: &RequestContext,
        handle: FileHandle,
        lock_type: LockType,
    ) -> Result<RunningLockRequest<'_>> {
        let key = self.files.opens.get_item(handle)?.file.key();
        let mut files = self.resumption.locked_files.lock();
        let file = files.entry(key).or_insert_with(|| {
            self.kernel.saved.save_value(StateKey::Locks { file: key }, &());
            LockedFile::default()
        });
        if lock_type == LockType::Write && !file.exclusive_handles.contains(&handle) {
            file.exclusive_handles.push(handle);
            let state_key = StateKey::for_open(handle, OpenPart::ExclusiveLock);
            self.kernel.saved.save_value(state_key, &context.uid());
        }
        file.running_request_count += 1;
        Ok(RunningLockRequest(self, key))
    }

    /// Must follow each release of locks on the file `key`.
    pub(crate) fn save_unlocks(&self, key: FileKey) {
        let mut files = self.resumption.locked_files.lock();
        if files.get(&key).is_some_and(|file| file.running_request_count == 0)
            && !self.locks.table.has_holders(key)
            && let Some(file) = files.remove(&key)
        {
            self.files.save_pinned_versions(key);
            let parts = file.exclusive_handles.into_iter();
            let parts = parts.map(|handle| StateKey::for_open(handle, OpenPart::ExclusiveLock));
            for state_key in parts.chain([StateKey::Locks { file: key }]) {
                self.kernel.saved.remove_values(state_key..=state_key);
            }
        }
    }

    /// Must follow the release of `handle`.
    pub(crate) fn forget_open(&self, handle: FileHandle) {
        self.kernel.saved.remove_values(StateKey::select_open(handle));
        self.resumption.lost_locks.lock().remove(&handle);
    }

    /// Fails if a lock of the predecessor protected the changes of the caller.
    pub(crate) fn check_lost_locks(&self, context: &RequestContext) -> Result<()> {
        let has_lost_lock =
            self.resumption.lost_locks.lock().values().any(|&id| id == context.uid());
        if has_lost_lock { Err(Errno::ESTALE) } else { Ok(()) }
    }

    /// Must precede each change other than a write.
    pub(crate) fn check_change(&self, context: &RequestContext) -> Result<()> {
        if is_resent(context) {
            tracing::warn!("a change fails, because it was in progress when the mount was killed");
            return Err(Errno::EIO);
        }
        self.check_lost_locks(context)
    }

    /// Closes the file that the resent request of `context` has opened, if any.
    pub(crate) async fn discard_unanswered_open(&self, context: &RequestContext) {
        let open = self.resumption.open_requests.lock().remove(&get_request_id(context));
        if let Some((number, handle)) = open {
            let _ = self.release(number, handle, OpenFlags(0), None, false).await;
        }
    }

    /// Reads the saved opens. It sends no request.
    pub(crate) fn inherit_opens(&self) -> InheritedOpens {
        let saved = &self.kernel.saved;
        let mut lock_keys = saved.list_keys(..);
        lock_keys.retain(|key| matches!(key, StateKey::Locks { .. }));
        let is_locked = |file| lock_keys.binary_search(&StateKey::Locks { file }).is_ok();
        let opens = self.files.inherit_opens(is_locked);
        for handle in saved.list_handles(OpenPart::ExclusiveLock) {
            let user_id = saved.find_value(StateKey::for_open(handle, OpenPart::ExclusiveLock));
            self.resumption.lost_locks.lock().insert(handle, user_id.flatten());
        }
        if !lock_keys.is_empty() {
            tracing::warn!(file_count = lock_keys.len(), "locked files must be opened again");
        }
        lock_keys.into_iter().for_each(|key| saved.remove_values(key..=key));
        opens
    }

    pub(crate) async fn restore_opens(&self, opens: InheritedOpens) {
        *self.resumption.open_requests.lock() = self.files.restore_opens(opens).await;
    }

    pub(crate) async fn refresh_restored_sizes(&self) {
        let requests = self.resumption.open_requests.lock().clone();
        self.files.refresh_restored_sizes(&requests).await;
    }
}
