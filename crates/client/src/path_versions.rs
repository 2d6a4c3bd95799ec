//! Selects, pins and tags the version that `PATH[@SELECTOR]` names.

use piecelog_proto::log::VersionSelector;
use piecelog_proto::publication::NewTag;
use piecelog_proto::{Result, Version};

use crate::{Client, File, Snapshot};

impl Client {
    /// Like [`Self::pin`], but also returns the selector of `path`.
    pub(crate) async fn pin_with_selector(
        &self,
        path: &str,
    ) -> Result<(Snapshot, VersionSelector)> {
        let pin = |file: File, selector| async move { file.pin(selector).await };
        self.open_confirmed_snapshot(path, pin).await
    }

    /// Returns an unpinned snapshot, whose version may expire, and the selector of `path`.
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
        let (file, selector) = self.open_versioned(path, false).await?;
        file.add_tag(tag, selector).await
    }
}
