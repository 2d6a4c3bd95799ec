//! Saves the owners of locks, and restores those of a killed mount.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fuser::{FileHandle, INodeNo, LockOwner};
use piecelog_client::{ByteRange, Client, File, FileKey, LockHolder, SavedHolder};
use piecelog_proto::log::locks::{LockKind, LockMode};
use serde::{Deserialize, Serialize};

use super::{Entry, LockTable};
use crate::caller::job::Job;
use crate::locks::requests::LockRequest;
use crate::saved_state::{SavedState, StateKey};

#[derive(Serialize, Deserialize)]
struct SavedEntry {
    file: FileKey,
    #[serde(with = "SavedRequest")]
    request: LockRequest,
    has_latest_descriptor: bool,
    job: Option<Job>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "LockRequest")]
struct SavedRequest {
    #[serde(with = "SavedHandle")]
    handle: FileHandle,
    #[serde(with = "SavedInodeNumber")]
    inode_number: INodeNo,
    kind: LockKind,
    #[serde(with = "SavedOwner")]
    owner: LockOwner,
    range: ByteRange,
    mode: LockMode,
    process_id: u32,
    user_id: Option<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "FileHandle")]
struct SavedHandle(u64);

#[derive(Serialize, Deserialize)]
#[serde(remote = "INodeNo")]
struct SavedInodeNumber(u64);

#[derive(Serialize, Deserialize)]
#[serde(remote = "LockOwner")]
struct SavedOwner(u64);

/// The records of one entry. They last as long as its holder, which may still be releasing its locks.
struct SavedRecords {
    state: Arc<SavedState>,
    number: u64,
}

impl SavedRecords {
    fn build_key(&self, is_holder: bool) -> StateKey {
        StateKey::Lock { number: self.number, is_holder }
    }

    fn into_observer(self) -> impl Fn(SavedHolder) + Send + Sync {
        move |holder| self.state.save_value(self.build_key(true), &holder)
    }
}

impl Drop for SavedRecords {
    fn drop(&mut self) {
        self.state.remove_values(self.build_key(false)..=self.build_key(true));
    }
}

impl LockTable {
    pub(super) fn create_entry(&self, file: &File, request: LockRequest) -> Entry {
        let number = self.next_number.fetch_add(1, Relaxed);
        let observer = SavedRecords { state: self.saved.clone(), number }.into_observer();
        let holder = LockHolder::with_observer(file, request.kind, observer);
        let closes = Default::default();
        Entry { holder, request, has_latest_descriptor: false, job: None, number, closes }
    }

    pub(super) fn save_entry(&self, file: FileKey, entry: &Entry) {
        let Entry { request, has_latest_descriptor, number, .. } = *entry;
        let saved = SavedEntry { file, request, has_latest_descriptor, job: entry.job.clone() };
        self.saved.save_value(StateKey::Lock { number, is_holder: false }, &saved);
    }

    /// Returns the holders of the killed mount, which [`LockHolder::inherit_locks`] must continue.
    pub(crate) fn restore_entries(&self, client: &Client) -> Vec<LockHolder> {
        let mut holders = Vec::new();
        for key in self.saved.list_keys(..) {
            let StateKey::Lock { number, is_holder: false } = key else { continue };
            let records = SavedRecords { state: self.saved.clone(), number };
            let Some(mut holder) = self.saved.find_value::<SavedHolder>(records.build_key(true))
            else {
                continue;
            };
            let SavedEntry { file, request, has_latest_descriptor, job } =
                self.saved.find_value(key).expect("the key is listed");
            // The release of that open has begun.
            if self.saved.list_keys(StateKey::select_open(request.handle)).is_empty() {
                holder.discard_locks();
            }
            let holder = LockHolder::from_saved(client, holder, records.into_observer());
            holders.push(holder.clone());
            let closes = Default::default();
            let entry = Entry { holder, request, has_latest_descriptor, job, number, closes };
            self.entries.lock().entry(file).or_default().push(entry);
        }
        holders
    }
}
