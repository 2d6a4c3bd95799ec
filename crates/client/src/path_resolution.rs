//! Runs an operation on the file at a path, although a rename may replace that file at any time.
//!
//! The root group resolves the path, and a log group serves the operation. If the file is removed
//! between both, `NotFound` says nothing about the path, which may have existed throughout.

use std::time::Duration;

use piecelog_proto::log::VersionSelector;
use piecelog_proto::namespace::Entry;
use piecelog_proto::{Error, ErrorKind, FileKey, Result, format_error};
use tokio::time::{Instant, timeout};

use crate::client::get_file_key;
use crate::{Client, Snapshot, parse_selector};

/// How long a stale read waits for a majority of the root group, which alone knows every rename.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Runs `operation` on the file at `path`, and again whenever that file has been replaced.
    pub async fn run_on_path<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        allow_stale: bool,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        let key = get_file_key(path, self.lookup_entry(path, allow_stale).await?)?;
        self.retry_while_replaced(path, key, operation).await
    }

    /// Like [`Self::run_on_path`], for `PATH` or `PATH@SELECTOR`. A file whose own name matches
    /// takes precedence.
    pub async fn run_on_version<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        allow_stale: bool,
        operation: impl Fn(FileKey, VersionSelector) -> F,
    ) -> Result<T> {
        let operation = &operation;
        run_with_selector(path, |path, selector| {
            self.run_on_path(path, allow_stale, move |key| operation(key, selector.clone()))
        })
        .await
    }

    /// Like [`Self::run_on_version`], but repeats `operation` if it may have seen a version from
    /// after a rename. A replaced file that has tags or is open may get further versions.
    pub async fn run_on_confirmed_version<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        operation: impl Fn(FileKey, VersionSelector) -> F,
    ) -> Result<T> {
        let operation = &operation;
        run_with_selector(path, |path, selector| async move {
            let reads_tags = matches!(selector, VersionSelector::Tag(_));
            self.run_on_confirmed_path(path, reads_tags, |key| operation(key, selector.clone()))
                .await
        })
        .await
    }

    /// Like [`crate::File::pin_if_possible`] with `allow_stale`, for `PATH` or `PATH@SELECTOR`. It
    /// confirms the path afterwards, with a majority if one answers.
    pub async fn open_stale_snapshot(&self, path: &str) -> Result<Snapshot> {
        run_with_selector(path, |path, selector| async move {
            let reads_tags = matches!(selector, VersionSelector::Tag(_));
            let selector = &selector;
            let open = |key| async move {
                self.attach_file(key, 0).pin_if_possible(selector.clone(), true).await
            };
            self.run_until_confirmed(path, reads_tags, true, open).await
        })
        .await
    }

    /// Like [`Self::run_on_confirmed_version`], for a `path` without a selector.
    pub async fn run_on_confirmed_path<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        reads_tags: bool,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        self.run_until_confirmed(path, reads_tags, false, operation).await
    }

    async fn run_until_confirmed<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        reads_tags: bool,
        allow_stale: bool,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        let deadline = self.session.compute_deadline();
        let mut entry = self.lookup_entry(path, allow_stale).await?;
        loop {
            let key = get_file_key(path, entry)?;
            let result = match operation(key).await {
                Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
                result => result,
            };
            // The file had the version of its entry at the lookup, but a tag may be newer.
            let seen_version = self.session.observations.lock().versions.get_min_version(key.id);
            if result.is_ok() && !reads_tags && seen_version == entry.modified.version {
                return result;
            }
            // Only a majority can confirm `NotFound`.
            entry = if allow_stale && result.is_ok() {
                Box::pin(self.lookup_newest_entry(path)).await?
            } else {
                self.lookup_entry(path, false).await?
            };
            if get_file_key(path, entry)? == key {
                return result;
            }
            check_deadline(path, deadline)?;
            if allow_stale {
                // Only a stale lookup excludes the versions from before the new file had `path`.
                entry = self.lookup_entry(path, true).await?;
            }
        }
    }

    /// Asks a majority, or any replica after [`CONFIRMATION_TIMEOUT`].
    async fn lookup_newest_entry(&self, path: &str) -> Result<Entry> {
        match timeout(CONFIRMATION_TIMEOUT, self.lookup_entry(path, false)).await {
            Err(_) | Ok(Err(Error { kind: ErrorKind::Unavailable, .. })) => {
                self.lookup_entry(path, true).await
            }
            Ok(result) => result,
        }
    }

    /// Like [`Self::run_on_path`], for a `path` that was already resolved to `key`.
    pub async fn retry_while_replaced<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        mut key: FileKey,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        let deadline = self.session.compute_deadline();
        loop {
            let error = match operation(key).await {
                Err(error) if error.kind == ErrorKind::NotFound => error,
                result => return result,
            };
            let current_key = get_file_key(path, self.lookup_entry(path, false).await?)?;
            if std::mem::replace(&mut key, current_key) == current_key {
                return Err(error);
            }
            check_deadline(path, deadline)?;
        }
    }
}

pub(crate) fn split_selector(path: &str) -> Option<(&str, &str)> {
    path.rsplit_once('@').filter(|(_, selector)| !selector.contains('/'))
}

pub(crate) fn check_deadline(path: &str, deadline: Instant) -> Result<()> {
    if Instant::now() < deadline {
        return Ok(());
    }
    Err(format_error!(Unavailable, "{path:?} was replaced during every attempt until the timeout"))
}

/// Runs `operation` on `path` or, if no file has that name, on the parts of `PATH@SELECTOR`.
async fn run_with_selector<'a, T, F: Future<Output = Result<T>>>(
    path: &'a str,
    operation: impl Fn(&'a str, VersionSelector) -> F,
) -> Result<T> {
    match (operation(path, VersionSelector::Latest).await, split_selector(path)) {
        (Err(error), Some((file_path, selector)))
            if matches!(error.kind, ErrorKind::NotFound | ErrorKind::InvalidArgument) =>
        {
            let selector = parse_selector(selector)
                .map_err(|error| format_error!(InvalidArgument, "{path:?}: {error}"))?;
            match operation(file_path, selector).await {
                // A directory has no versions, so the `@` is part of a missing name.
                Err(failure) if failure.kind == ErrorKind::IsADirectory => Err(error),
                result => result,
            }
        }
        (result, _) => result,
    }
}
