//! Verifies the file `identity`, which a running node otherwise never reads.
//!
//! A start that finds it damaged takes a new identity, which discards all Raft state of the node.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;

use crate::data_directories::DataDirectories;
use crate::formation::Formation;

const SCRUB_INTERVAL: Duration = Duration::from_secs(300);

pub(crate) struct IdentityScrubber {
    directories: Arc<DataDirectories>,
    formation: Arc<Formation>,
    /// Stays locked during a verification, so that a disk that hangs blocks only one read.
    is_discarded: Mutex<bool>,
}

impl IdentityScrubber {
    pub(crate) fn new(directories: Arc<DataDirectories>, formation: Arc<Formation>) -> Arc<Self> {
        Arc::new(Self { directories, formation, is_discarded: Mutex::new(false) })
    }

    pub(crate) async fn scrub_identity(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SCRUB_INTERVAL).await;
            self.verify_identity().await;
        }
    }

    /// Replaces the file if it is damaged, absent or of another node, and then returns its path.
    pub(crate) async fn verify_identity(&self) -> Option<PathBuf> {
        let is_discarded = self.is_discarded.lock().await;
        if *is_discarded {
            return None;
        }
        let damage = self.directories.find_identity_damage(self.formation.get_node_id()).await?;
        tracing::warn!(error = %damage, "replacing the damaged identity");
        if let Err(error) = self.formation.rewrite_identity().await {
            tracing::warn!(%error, "cannot store the identity");
            // A disk that fails reads and writes is reported as a whole.
            if !matches!(damage.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) {
                return None;
            }
        }
        Some(self.directories.get_identity_path())
    }

    /// Removes the file, and keeps later verifications from restoring it.
    pub(crate) async fn discard_identity(&self) -> io::Result<()> {
        *self.is_discarded.lock().await = true;
        self.directories.discard_identity().await
    }
}
