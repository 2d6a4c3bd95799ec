//! Selects, pins, tags and restores the version that `PATH[@SELECTOR]` names.

use piecelog_proto::log::VersionSelector;
use piecelog_proto::path::StorePath;
use piecelog_proto::publication::{
    ChangeAtPath, NewTag, VersionAction, VersionChange, validate_tag_name,
};
use piecelog_proto::{Result, Version};

use crate::client::is_status_hidden;
use crate::path_resolution::{check_deadline, split_selector};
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
                let fetch_fence_count = async {
                    match self.stat_key(key).await {
                        Err(error) if is_status_hidden(&error) => Ok(0),
                        status => status.map(|status| status.fence_count),
                    }
                };
                let (snapshot, fence_count) =
                    tokio::try_join!(biased; snapshot, fetch_fence_count)?;
                snapshot.file().raise_fence_count(fence_count);
                Ok((snapshot, selector))
            }
        };
        self.run_on_confirmed_version(path, open).await
    }

    /// Tags `PATH@SELECTOR`, or the latest version of `PATH`, and returns that version.
    pub async fn add_tag(&self, path: &str, tag: NewTag) -> Result<Version> {
        validate_tag_name(&tag.name)?;
        self.change_version(path, VersionAction::AddTag(tag)).await
    }

    /// Like [`File::restore`], for `PATH@SELECTOR` or the latest version of `PATH`.
    pub async fn restore_path(&self, path: &str, fence: bool) -> Result<Version> {
        self.change_version(path, VersionAction::Restore { fence }).await
    }

    async fn change_version(&self, path: &str, action: VersionAction) -> Result<Version> {
        let deadline = self.session.compute_deadline();
        loop {
            let (file, selector) = self.open_versioned(path, false).await?;
            let path = &match selector {
                VersionSelector::Latest => path.to_owned(),
                _ => self.expand_path(path).await?,
            };
            if matches!(selector, VersionSelector::Number(_))
                && self.find_tagged_path(path).await?.is_some()
            {
                return match action {
                    VersionAction::AddTag(tag) => file.add_tag(tag, selector).await,
                    VersionAction::Restore { fence } => file.restore(selector, fence).await,
                };
            }
            let parts = split_selector(path).filter(|_| selector != VersionSelector::Latest);
            let file_path = StorePath::parse(parts.map_or(path, |(file_path, _)| file_path))?;
            if let Some(version) = file.change_at_path(file_path, selector, &action).await? {
                return Ok(version);
            }
            check_deadline(format_args!("{path:?}"), deadline)?;
        }
    }
}

impl File {
    /// Returns `None` if `path` no longer names this file.
    async fn change_at_path(
        &self,
        path: StorePath,
        selector: VersionSelector,
        action: &VersionAction,
    ) -> Result<Option<Version>> {
        let build_request = |header| ChangeAtPath {
            path: path.clone(),
            change: VersionChange {
                header,
                file: self.key,
                fence_count: self.fence_count(),
                selector: selector.clone(),
                action: action.clone(),
            },
        };
        let (version, _) = self.send_request(build_request).await?;
        Ok(version.inspect(|&version| self.session.observe_version(self.key, version)))
    }
}
