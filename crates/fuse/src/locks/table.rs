//! The owners of locks on this mount, and the locks that each call requires.

mod deadlocks;
mod saved_locks;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use fuser::{FileHandle, LockOwner};
use parking_lot::Mutex;
use piecelog_client::{FileKey, LockHolder, RequiredLocks};
use piecelog_proto::log::locks::{LockKind, LockMode};
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use crate::caller::job::Job;
use crate::files::handles::OpenFile;
use crate::locks::requests::{LockRequest, WHOLE_FILE};
use crate::saved_state::SavedState;

/// An owner that holds, requests or releases locks of one kind on one file.
struct Entry {
    holder: LockHolder,
    /// The last request for a lock. The kernel names no process in an unlock.
    request: LockRequest,
    /// Whether the owner has locked a descriptor that follows the latest version.
    has_latest_descriptor: bool,
    /// The job of the last request for an exclusive lock.
    job: Option<Job>,
    /// Identifies the saved records.
    number: u64,
    /// Has a receiver for each [`ClosedHolder`].
    closes: watch::Sender<()>,
}

/// A holder whose locks a close is releasing. The kernel reuses the ID of an owner before it has the
/// response, so each new request with that ID waits until this value is dropped.
pub(crate) struct ClosedHolder {
    pub(super) holder: LockHolder,
    _receiver: watch::Receiver<()>,
}

impl Entry {
    fn is_sender_of(&self, request: &LockRequest) -> bool {
        (self.request.kind, self.request.owner, self.request.inode_number)
            == (request.kind, request.owner, request.inode_number)
    }

    /// A user whom the kernel does not name counts as every user.
    fn protects_caller(&self, user_id: Option<u32>) -> bool {
        self.request.user_id.zip(user_id).is_none_or(|(holder, caller)| holder == caller)
            && self.job.as_ref().is_none_or(Job::includes_caller)
    }

    fn has_lock(&self) -> bool {
        self.holder.excludes(WHOLE_FILE, LockMode::Exclusive)
    }

    fn has_exclusive_lock(&self) -> bool {
        self.holder.excludes(WHOLE_FILE, LockMode::Shared)
    }
}

pub(crate) struct LockTable {
    saved: Arc<SavedState>,
    next_number: AtomicU64,
    entries: Mutex<FxHashMap<FileKey, Vec<Entry>>>,
    /// The blocking `fcntl` requests in progress.
    waits: Mutex<Vec<(FileKey, LockRequest)>>,
}

impl LockTable {
    pub(crate) fn new(saved: Arc<SavedState>) -> Self {
        let next_number = saved.get_counter_start().into();
        Self { saved, next_number, entries: Mutex::default(), waits: Mutex::default() }
    }

    /// Returns the locks that a change by `user_id` requires, if it concerns the files `keys`.
    ///
    /// An exclusive lock may protect any other file, as a lock file or an SQLite database does, and any
    /// process of its user and its job may act for its holder, as the command of flock(1) does.
    pub(crate) fn list_change_locks(
        &self,
        user_id: Option<u32>,
        keys: &[FileKey],
    ) -> RequiredLocks {
        let mut table = self.entries.lock();
        table.retain(|_, entries| {
            entries.retain(|entry| !entry.holder.is_unused());
            !entries.is_empty()
        });
        let entries = table.iter().flat_map(|(key, entries)| {
            let is_changed = keys.contains(key);
            entries.iter().filter(move |entry| match entry.has_exclusive_lock() {
                true => is_changed || entry.protects_caller(user_id),
                false => is_changed && entry.has_latest_descriptor && entry.has_lock(),
            })
        });
        entries.map(|entry| entry.holder.clone()).collect()
    }

    /// Returns the locks on the file `key` of `owner`, and those that were taken through `handle`.
    pub(crate) fn list_read_locks(
        &self,
        key: FileKey,
        handle: FileHandle,
        owner: Option<LockOwner>,
    ) -> RequiredLocks {
        let is_reader =
            |request: &LockRequest| Some(request.owner) == owner || request.handle == handle;
        self.list_holders(key, is_reader).into_iter().collect()
    }

    /// Returns the holders of the `fcntl` locks of `owner`, on any file.
    pub(crate) fn list_owner_holders(&self, owner: LockOwner) -> Vec<LockHolder> {
        (self.entries.lock().values().flatten())
            .filter(|entry| (entry.request.kind, entry.request.owner) == (LockKind::Fcntl, owner))
            .filter(|entry| entry.has_lock())
            .map(|entry| entry.holder.clone())
            .collect()
    }

    /// Returns the holders of locks on the file `key` whose last request satisfies `is_selected`.
    pub(crate) fn list_holders(
        &self,
        key: FileKey,
        is_selected: impl Fn(&LockRequest) -> bool,
    ) -> Vec<LockHolder> {
        (self.entries.lock().get(&key).into_iter().flatten())
            .filter(|entry| is_selected(&entry.request) && entry.has_lock())
            .map(|entry| entry.holder.clone())
            .collect()
    }

    pub(crate) fn find_holder(&self, key: FileKey, request: &LockRequest) -> Option<LockHolder> {
        let table = self.entries.lock();
        let entry = table.get(&key)?.iter().find(|entry| entry.is_sender_of(request));
        entry.map(|entry| entry.holder.clone())
    }

    /// Like [`Self::list_holders`], for the holders whose locks the caller is about to release.
    pub(crate) fn close_holders(
        &self,
        key: FileKey,
        is_selected: impl Fn(&LockRequest) -> bool,
    ) -> Vec<ClosedHolder> {
        (self.entries.lock().get(&key).into_iter().flatten())
            .filter(|entry| is_selected(&entry.request) && entry.has_lock())
            .map(|entry| ClosedHolder {
                holder: entry.holder.clone(),
                _receiver: entry.closes.subscribe(),
            })
            .collect()
    }

    /// Passes the entries of the file `key` to `update`, once the sender of `request` has no [`ClosedHolder`].
    async fn update_after_closes<T>(
        &self,
        key: FileKey,
        request: &LockRequest,
        update: impl FnOnce(&mut Vec<Entry>) -> T,
    ) -> T {
        loop {
            let closes = {
                let mut table = self.entries.lock();
                let entries = table.entry(key).or_default();
                let entry = entries.iter().find(|entry| entry.is_sender_of(request));
                match entry.filter(|entry| !entry.closes.is_closed()) {
                    Some(entry) => entry.closes.clone(),
                    None => {
                        let result = update(entries);
                        if entries.is_empty() {
                            table.remove(&key);
                        }
                        return result;
                    }
                }
            };
            closes.closed().await;
        }
    }

    /// Waits for the closes of the sender of `request`. If it still has locks, returns the handle of its
    /// last request.
    pub(crate) async fn wait_for_closes(
        &self,
        key: FileKey,
        request: &LockRequest,
    ) -> Option<FileHandle> {
        self.update_after_closes(key, request, |entries| {
            let entry = entries.iter().find(|entry| entry.is_sender_of(request))?;
            entry.has_lock().then_some(entry.request.handle)
        })
        .await
    }

    /// Returns the holder that sends `request`, which asks for a lock on `open_file`.
    pub(crate) async fn record_request(
        &self,
        thread_id: u32,
        open_file: &OpenFile,
        request: LockRequest,
    ) -> LockHolder {
        let job =
            (request.mode == LockMode::Exclusive).then(|| Job::new(thread_id, request.process_id));
        self.update_after_closes(open_file.file.key(), &request, |entries| {
            entries.retain(|entry| !entry.holder.is_unused());
            let entry = match entries.iter().position(|entry| entry.is_sender_of(&request)) {
                Some(index) => &mut entries[index],
                None => entries.push_mut(self.create_entry(&open_file.file, request)),
            };
            entry.request = request;
            entry.has_latest_descriptor |= !open_file.is_snapshot();
            entry.job = job.or(entry.job.take());
            self.save_entry(open_file.file.key(), entry);
            entry.holder.clone()
        })
        .await
    }

    pub(crate) fn remove_unused_holders(&self, key: FileKey) {
        let mut table = self.entries.lock();
        if let Some(entries) = table.get_mut(&key) {
            entries.retain(|entry| !entry.holder.is_unused());
            if entries.is_empty() {
                table.remove(&key);
            }
        }
    }

    /// Returns the file of the locks that were taken through `handle`.
    pub(crate) fn find_locked_file(&self, handle: FileHandle) -> Option<FileKey> {
        let table = self.entries.lock();
        let has_handle =
            |entries: &[Entry]| entries.iter().any(|entry| entry.request.handle == handle);
        table.iter().find(|(_, entries)| has_handle(entries)).map(|(&key, _)| key)
    }

    pub(crate) fn has_holders(&self, key: FileKey) -> bool {
        !self.list_holders(key, |_| true).is_empty()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.lock().is_empty()
    }
}
