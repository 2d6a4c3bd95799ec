//! Moves a pinned version to the one that a lock protects.

use std::mem;

use fuser::Errno;
use piecelog_client::{Version, VersionSelector};

use crate::error::{Result, convert_error};
use crate::files::handles::{Access, OpenFile};
use crate::files::pinned_version::{PinnedVersion, Usage};
use crate::locks::Locks;

impl Locks {
    /// Moves any pin of `open_file` to `version`, unless its name selects a version. Returns false if it
    /// is at an earlier one and its usage exceeds `max_usage`.
    pub(crate) async fn advance_pin(
        &self,
        open_file: &OpenFile,
        version: Version,
        max_usage: Usage,
    ) -> Result<bool> {
        let (Access::Snapshot(pinned), Some(&number), false) =
            (&open_file.access, open_file.number.get(), open_file.has_selected_version)
        else {
            return Ok(true);
        };
        // Another thread may have closed the file.
        let Ok(node) = self.kernel.get_node(number) else { return Ok(true) };
        let _guard = node.open_lock.lock().await;
        if pinned.get_status().version >= version {
            return Ok(true);
        } else if pinned.state.lock().usage > max_usage {
            return Ok(false);
        }
        let file = &open_file.file;
        let snapshot = match file.pin(VersionSelector::Number(version)).await {
            // A writer that takes no lock has superseded it.
            Err(error) if error.kind == piecelog_client::ErrorKind::VersionExpired => {
                file.pin(VersionSelector::Latest).await
            }
            result => result,
        };
        let mut latest =
            PinnedVersion::new(snapshot.map_err(convert_error)?, &VersionSelector::Latest)
                .await?
                .state
                .into_inner();
        let previous = {
            let mut state = pinned.state.lock();
            if state.usage > max_usage {
                return Ok(false);
            }
            latest.usage = state.usage;
            mem::replace(&mut *state, latest)
        };
        // The kernel drops the pages of the previous version, because the time changes.
        let result =
            self.kernel.cache.set_exact_size(file.key(), number, pinned.get_status()).await;
        result.inspect_err(|_| *pinned.state.lock() = previous)?;
        self.files.save_pinned_versions(file.key());
        Ok(true)
    }
}

pub(crate) async fn fetch_latest_version(open_file: &OpenFile) -> Result<Version> {
    Ok(open_file.file.stat().await.map_err(convert_error)?.version)
}

pub(crate) fn refuse_outdated_descriptor() -> Errno {
    tracing::warn!(
        "a read-only descriptor has been read at a version that precedes a lock of its process; \
         open the file again, or open it read-write or as NAME@ to follow the latest version"
    );
    Errno::ESTALE
}
