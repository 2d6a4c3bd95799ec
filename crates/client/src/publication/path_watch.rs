//! Waits for versions and tags of whichever file a path names.
//!
//! The log group pushes new versions, but knows no paths, so the path is polled beside that.

use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use piecelog_proto::directory_tags::TreeSelection;
use piecelog_proto::log::VersionSelector;
use piecelog_proto::publication::ReachedVersion;
use piecelog_proto::{ErrorKind, FileKey, Result, Version, format_error};
use tokio::time::{Instant, sleep};

use crate::{Client, MAX_TIMEOUT, TaggedTree, Watch};

/// The time between lookups of a path that does not exist.
const CREATION_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time between lookups of a path whose file is being waited on.
const REPLACEMENT_POLL_INTERVAL: Duration = Duration::from_millis(500);

type Target = (FileKey, VersionSelector);

impl Client {
    /// Waits until `PATH@SELECTOR` names a version, or fails with `WaitTimeout` after `timeout`.
    /// The file may be created, replaced, renamed or removed in the meantime. For
    /// `DIRECTORY@SELECTOR`, it returns the version of the directory tag.
    pub async fn wait_for_path(&self, path: &str, timeout: Option<Duration>) -> Result<Version> {
        let watch =
            PathWatch { client: self.clone(), path: path.into(), selector: None, position: None };
        let timeout = timeout.unwrap_or(MAX_TIMEOUT).min(MAX_TIMEOUT);
        let end_time = Instant::now() + timeout;
        let wait = || async {
            if self.parse_tagged_location(path).is_some()
                && let Some(tree) =
                    self.wait_for_tree(path, TreeSelection::InPath, Version(0), end_time).await?
            {
                return Ok(get_tagged_version(&tree));
            }
            use ErrorKind::{IsADirectory, VersionExpired, VersionNotFound};
            let error = match watch.wait_on_current_file(end_time, timeout).await {
                Err(error)
                    if matches!(error.kind, VersionNotFound | VersionExpired | IsADirectory) =>
                {
                    error
                }
                result => return Ok(result?.1.version),
            };
            // A directory has just been created or renamed, or a link has the selector.
            match self.find_tagged_path(&self.expand_path(path).await?).await {
                Err(error) if matches!(error.kind, VersionNotFound | VersionExpired) => {
                    Err(format_error!(NotFound, "{error}"))
                }
                tree => tree?.as_ref().map(get_tagged_version).ok_or(error),
            }
        };
        repeat_while_absent(end_time, wait).await
    }

    /// Like [`crate::File::watch`], for whichever file `path` names. The path must exist at first.
    /// `min_version` applies to that file, and each later file starts at version 0. Without
    /// `selector`, `path` may be `PATH@SELECTOR`.
    pub async fn watch_path(
        &self,
        path: &str,
        selector: Option<VersionSelector>,
        min_version: Version,
    ) -> Result<Watch> {
        let watch = PathWatch { client: self.clone(), path: path.into(), selector, position: None };
        let (file, _) = watch.resolve_target().await?;
        let versions = self.watch_path_from(path, watch.selector, file, min_version);
        Ok(versions.map_ok(|(_, reached)| reached).boxed())
    }

    /// Like [`Self::watch_path`], but `min_version` applies to `file`, and each item names its file.
    pub fn watch_path_from(
        &self,
        path: &str,
        selector: Option<VersionSelector>,
        file: FileKey,
        min_version: Version,
    ) -> BoxStream<'static, Result<(FileKey, ReachedVersion)>> {
        let position = Some((file, min_version));
        let watch = PathWatch { client: self.clone(), path: path.into(), selector, position };
        let versions = stream::try_unfold(watch, async |mut watch| {
            let (key, reached) = watch.wait_for_version().await?;
            watch.position = Some((key, reached.version.next()));
            Ok(Some(((key, reached), watch)))
        });
        versions.boxed()
    }
}

struct PathWatch {
    client: Client,
    path: String,
    selector: Option<VersionSelector>,
    /// A file, and the lowest of its versions that may still be reported.
    position: Option<(FileKey, Version)>,
}

impl PathWatch {
    async fn wait_for_version(&self) -> Result<(FileKey, ReachedVersion)> {
        let end_time = Instant::now() + MAX_TIMEOUT;
        repeat_while_absent(end_time, || self.wait_on_current_file(end_time, MAX_TIMEOUT)).await
    }

    /// Fails with `NotFound` unless the path names one file from the start to the end of the wait.
    async fn wait_on_current_file(
        &self,
        end_time: Instant,
        timeout: Duration,
    ) -> Result<(FileKey, ReachedVersion)> {
        let target = self.resolve_target().await?;
        let (key, selector) = target.clone();
        let position = self.position.filter(|&(previous_key, _)| previous_key == key);
        let min_version = position.map_or(Version(0), |(_, version)| version);
        let file = self.client.attach_file(key, 0);
        let poll_path = async {
            loop {
                sleep(REPLACEMENT_POLL_INTERVAL).await;
                match self.check_target(&target).await {
                    Err(error) if error.kind != ErrorKind::Unavailable => return error,
                    _ => {}
                }
            }
        };
        let reached = tokio::select! {
            biased;
            result = file.wait_until(selector, min_version, end_time, timeout) => result?,
            error = poll_path => return Err(error),
        };
        self.check_target(&target).await?;
        Ok((key, reached))
    }

    async fn check_target(&self, expected: &Target) -> Result<()> {
        if self.resolve_target().await? == *expected {
            return Ok(());
        }
        Err(format_error!(NotFound, "the file of {:?} was replaced", self.path))
    }

    async fn resolve_target(&self) -> Result<Target> {
        let (client, path) = (&self.client, &self.path);
        let accept = |key, selector| std::future::ready(Ok((key, selector)));
        match &self.selector {
            Some(selector) => {
                client.run_on_path(path, false, |key| accept(key, selector.clone())).await
            }
            None => client.run_on_version(path, false, accept).await,
        }
    }
}

fn get_tagged_version(tree: &TaggedTree) -> Version {
    tree.top().content.map_or(tree.tag().key.version, |content| content.version)
}

/// Repeats `wait` while its path does not exist or the cluster is unavailable, until `end_time`.
async fn repeat_while_absent<T, F: Future<Output = Result<T>>>(
    end_time: Instant,
    wait: impl Fn() -> F,
) -> Result<T> {
    loop {
        let error = match wait().await {
            Err(error) if error.kind == ErrorKind::NotFound => error,
            Err(error) if error.kind == ErrorKind::Unavailable && Instant::now() < end_time => {
                error
            }
            result => return result,
        };
        if Instant::now() >= end_time {
            return Err(format_error!(WaitTimeout, "the timeout elapsed, and {error}"));
        }
        sleep(CREATION_POLL_INTERVAL).await;
    }
}
