//! Stores a write exactly once, although the mount is killed during its call.
//!
//! Before a commit is sent, its lease and sequence are saved. A successor ends that lease and asks for the
//! result, so it knows whether the request that the kernel repeats has been stored.

use std::sync::Arc;

use fuser::{Errno, FileHandle};
use futures::TryFutureExt;
use parking_lot::Mutex;
use piecelog_client::{CommitId, File, MAX_TIMEOUT};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::error::{convert_attempt_error, repeat_attempts};
use crate::files::unfinished_calls::UnfinishedCall;
use crate::saved_state::{OpenPart, SavedState, StateKey};

/// The last write request of one thread to one open file.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedWrite {
    pub(crate) request_id: u64,
    /// The state of the call after the response to that request.
    pub(crate) call: UnfinishedCall,
    /// Present while the outcome of the commit is unknown.
    pub(crate) pending_commit: Option<CommitId>,
}

/// The saved records of one writable open file.
pub(crate) struct SavedWrites {
    state: Arc<SavedState>,
    handle: FileHandle,
    /// The writes of the predecessor, by thread, until the next request of that thread.
    inherited: Mutex<FxHashMap<u32, SavedWrite>>,
}

impl SavedWrites {
    pub(crate) fn new(state: Arc<SavedState>, handle: FileHandle) -> Self {
        Self { state, handle, inherited: Mutex::default() }
    }

    /// Returns a handle of `file` that saves each commit of `call` before it is sent.
    pub(crate) fn observe_commits(
        &self,
        file: &File,
        request_id: u64,
        call: &UnfinishedCall,
    ) -> File {
        let (state, key, call) = (self.state.clone(), self.build_key(call), call.clone());
        file.observe_commits(move |commit| {
            let pending_commit = Some(commit);
            state.save_value(key, &SavedWrite { request_id, call: call.clone(), pending_commit });
        })
    }

    /// Must precede the response to each request of the stored `call`.
    pub(crate) fn save_stored_call(&self, request_id: u64, call: &UnfinishedCall) {
        let write =
            SavedWrite { request_id, call: call.clone_without_data(), pending_commit: None };
        self.state.save_value(self.build_key(call), &write);
    }

    pub(crate) fn forget_thread(&self, thread_id: u32) {
        let key = StateKey::for_open(self.handle, OpenPart::Write { thread_id });
        self.state.remove_values(key..=key);
    }

    /// Returns the observer of a `BufferedFile`.
    pub(crate) fn observe_buffer(&self) -> impl Fn(bool) + Send + Sync + use<> {
        let (state, key) = (self.state.clone(), StateKey::for_open(self.handle, OpenPart::Buffer));
        move |is_dirty| match is_dirty {
            true => state.save_value(key, &true),
            // The file may have been closed.
            false => state.update_value(key, |is_dirty| *is_dirty = false),
        }
    }

    /// Returns whether the open has uncommitted writes, or `None` if it has never buffered one.
    pub(crate) fn find_buffer_state(&self) -> Option<bool> {
        self.state.find_value(StateKey::for_open(self.handle, OpenPart::Buffer))
    }

    pub(crate) fn save_failure(&self, error: Errno) {
        self.state.save_value(StateKey::for_open(self.handle, OpenPart::Failure), &error.code());
    }

    pub(crate) fn find_failure(&self) -> Option<Errno> {
        let key = StateKey::for_open(self.handle, OpenPart::Failure);
        self.state.find_value(key).map(Errno::from_i32)
    }

    /// Finds the outcome of each commit to `file` that the predecessor has sent.
    pub(crate) async fn inherit_writes(&self, file: &File) {
        for key in self.state.list_keys(StateKey::select_open(self.handle)) {
            let StateKey::Open { part: OpenPart::Write { thread_id }, .. } = key else { continue };
            let Some(mut write) = self.state.find_value::<SavedWrite>(key) else { continue };
            if let Some(commit) = write.pending_commit {
                let resolve = || file.resolve_commit(commit).map_err(convert_attempt_error);
                match repeat_attempts(MAX_TIMEOUT, Errno::EIO, resolve).await {
                    Ok(Some(result)) => {
                        write.call.record_offset(result.previous_size);
                        write.pending_commit = None;
                    }
                    Ok(None) => continue,
                    Err(_) => {}
                }
            }
            self.inherited.lock().insert(thread_id, write);
        }
    }

    pub(crate) fn take_inherited(&self, thread_id: u32) -> Option<SavedWrite> {
        self.inherited.lock().remove(&thread_id)
    }

    fn build_key(&self, call: &UnfinishedCall) -> StateKey {
        let thread_id = call.first_request.caller.thread_id;
        StateKey::for_open(self.handle, OpenPart::Write { thread_id })
    }
}
