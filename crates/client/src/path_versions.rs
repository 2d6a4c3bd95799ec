//! Selects and tags only versions that a file had while `PATH[@SELECTOR]` named it.

use std::future::ready;

use piecelog_proto::log::VersionSelector;
use piecelog_proto::publication::NewTag;
use piecelog_proto::{ErrorKind, Result, Version, format_error};

use crate::{Client, File, Snapshot};

impl Client {
    /// Like [`Self::pin`], but also returns the selector of `path`.
    pub async fn pin_with_selector(&self, path: &str) -> Result<(Snapshot, VersionSelector)> {
        let pin = |file: File, selector| async move { file.pin(selector).await };
        self.open_confirmed_snapshot(path, pin).await
    }

    /// Like [`Self::pin_with_selector`] without the pin, so the version may expire.
    pub async fn select_version(&self, path: &str) -> Result<(Snapshot, VersionSelector)> {
        let select =
            |file: File, selector| async move { file.open_unpinned(selector, false).await };
        self.open_confirmed_snapshot(path, select).await
    }

    /// Fetches the fence count concurrently, because all requests must fit between two renames.
    async fn open_confirmed_snapshot<F: Future<Output = Result<Snapshot>>>(
        &self,
        path: &str,
        open_snapshot: impl Fn(File, VersionSelector) -> F,
    ) -> Result<(Snapshot, VersionSelector)> {
        let open = |key, selector: VersionSelector| {
            let snapshot = open_snapshot(self.attach_file(key, 0), selector.clone());
            async move {
                let (snapshot, status) = tokio::try_join!(biased; snapshot, self.stat_key(key))?;
                snapshot.file().raise_fence_count(status.fence_count);
                Ok((snapshot, selector))
            }
        };
        self.run_on_confirmed_version(path, open).await
    }

    /// Tags `PATH@SELECTOR`, or the latest version of `PATH`, and returns that version.
    pub async fn add_tag(&self, path: &str, tag: NewTag) -> Result<Version> {
        let (confirmed, selector) = self.pin_with_selector(path).await?;
        let file = confirmed.file();
        // With the pinned version, concurrent calls could move a tag backwards.
        let version = file.add_tag(tag.clone(), selector).await?;
        if version == confirmed.version() {
            return Ok(version);
        }
        let result = match self.run_on_version(path, false, |key, _| ready(Ok(key))).await {
            Ok(key) if key == file.key() => Ok(version),
            Err(error) if error.kind == ErrorKind::Unavailable => Err(error),
            _ => {
                let selector = VersionSelector::Number(confirmed.version());
                file.add_tag(NewTag { replace: true, ..tag }, selector).await
            }
        };
        result.map_err(|error| match error.kind {
            // The file was removed, and the tag with it.
            ErrorKind::NotFound => error,
            _ => format_error!(
                OutcomeUnknown,
                "version {version} was tagged, but {path:?} may have been replaced before: {error}"
            ),
        })
    }
}
