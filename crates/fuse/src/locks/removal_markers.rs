//! Tells the next holder of a lock, without the root group, that its file may have been removed.
//!
//! The holder of a lock file removes it before it unlocks it, and its successor checks `st_nlink`. A stale
//! count would give the name two holders. Before a mount removes a file on which it has a lock, it
//! therefore takes a shared lock beyond all offsets, which the log group of the file stores.

use std::future;

use piecelog_client::{ErrorKind, FileKey};
use piecelog_proto::log::locks::{Lock, LockMode, REMOVAL_MARKER};

use crate::error::{Result, convert_error};
use crate::locks::Locks;

impl Locks {
    pub(crate) async fn add_removal_marker(&self, key: FileKey) -> Result<()> {
        match self.client.attach_file(key, 0).set_lock(REMOVAL_MARKER, future::ready(())).await {
            Err(error) if error.kind != ErrorKind::NotFound => Err(convert_error(error)),
            _ => Ok(()),
        }
    }

    pub(crate) async fn has_removal_marker(&self, key: FileKey) -> Result<bool> {
        let query = Lock { owner: 0, mode: LockMode::Exclusive, ..REMOVAL_MARKER };
        let conflict = self.client.attach_file(key, 0).find_lock_conflict(query).await;
        Ok(conflict.map_err(convert_error)?.is_some())
    }
}
