//! Keeps the tags of a file that a thread removes in order to create another with its name.
//!
//! `tar x`, `install` and `mv` from another file system replace their target in that way. The mount
//! holds a tagged file beyond its removal, and makes it a backup if the creation follows.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::Errno;
use parking_lot::Mutex;
use piecelog_client::EntryKey;
use piecelog_proto::namespace::NamespaceChange;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use crate::caller::thread_status::find_process_id;
use crate::error::{Result, convert_error};
use crate::files::holds::OpenFileReference;
use crate::namespace::Namespace;
use crate::namespace::entries::ChildEntry;

/// The longest time between a removal and the start of the creation.
const CREATION_TIMEOUT: Duration = Duration::from_secs(10);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct RemovedFile {
    backup: NamespaceChange,
    _hold: OpenFileReference,
}

/// By the ID of the removing thread and the entry.
#[derive(Default)]
pub(crate) struct RemovedFiles(Mutex<FxHashMap<(u32, EntryKey), Weak<RemovedFile>>>);

impl RemovedFiles {
    /// Keeps `file` until the thread exits or [`CREATION_TIMEOUT`] elapses.
    pub(crate) fn insert_file(&self, thread_id: u32, key: EntryKey, file: RemovedFile) {
        let (file, mut files) = (Arc::new(file), self.0.lock());
        files.retain(|_, file| file.strong_count() > 0);
        files.insert((thread_id, key), Arc::downgrade(&file));
        let deadline = Instant::now() + CREATION_TIMEOUT;
        tokio::spawn(async move {
            while Instant::now() < deadline && find_process_id(thread_id).is_some() {
                sleep(EXIT_POLL_INTERVAL).await;
            }
            drop(file);
        });
    }
}

impl Namespace {
    /// Holds the file of `child`, which is about to be removed, if it has tags.
    pub(crate) async fn hold_tagged_file(&self, child: &ChildEntry) -> Result<Option<RemovedFile>> {
        let inode = self.look_up(&child.key).await?;
        let Some(key) = inode.get_file() else { return Ok(None) };
        let has_tags =
            match self.client.attach_file(key, 0).list_tags().await.map_err(convert_error) {
                Err(Errno::ENOENT) => false,
                tags => !tags?.is_empty(),
            };
        if !has_tags {
            return Ok(None);
        }
        let backup = NamespaceChange::LinkBackup { location: child.location.clone(), inode };
        Ok(Some(RemovedFile { backup, _hold: self.files.held_files.hold_file(key).await? }))
    }

    /// Precedes the creation of `child`, so that no failure leaves a new file without the backup.
    pub(crate) async fn link_backup(
        &self,
        thread_id: u32,
        user_id: Option<u32>,
        child: &ChildEntry,
    ) -> Result<()> {
        let key = (thread_id, child.key.clone());
        let Some(file) = self.removed_files.0.lock().get(&key).and_then(Weak::upgrade) else {
            return Ok(());
        };
        let locks = self.locks.table.list_change_locks(user_id, &[]);
        match self.apply_change(file.backup.clone(), Default::default(), &locks).await {
            // An earlier attempt has linked the file, or its hold has expired.
            Ok(_) | Err(Errno::ENOENT) => self.removed_files.0.lock().remove(&key),
            Err(error) => return Err(error),
        };
        Ok(())
    }
}
