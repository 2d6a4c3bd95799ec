//! Runs an operation on the file at a path, although a rename may replace that file at any time.
//!
//! The root group resolves the path, and a log group serves the operation. If the file is removed
//! between both, `NotFound` says nothing about the path, which may have existed throughout.

use std::future::ready;

use futures::TryFutureExt;
use piecelog_proto::log::VersionSelector;
use piecelog_proto::{ErrorKind, FileKey, Result, format_error};

use crate::client::get_file_key;
use crate::{Client, parse_selector};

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
        let parts = path.rsplit_once('@').filter(|(_, selector)| !selector.contains('/'));
        let run_on_latest = |key| operation(key, VersionSelector::Latest);
        match (self.run_on_path(path, allow_stale, run_on_latest).await, parts) {
            (Err(error), Some((path, selector)))
                if matches!(error.kind, ErrorKind::NotFound | ErrorKind::InvalidArgument) =>
            {
                let selector = parse_selector(selector).map_err(|error| {
                    format_error!(InvalidArgument, "{:?}: {error}", format!("{path}@{selector}"))
                })?;
                let run_on_selected = |key| operation(key, selector.clone());
                match self.run_on_path(path, allow_stale, run_on_selected).await {
                    // A directory has no versions, so the `@` is part of a missing name.
                    Err(failure) if failure.kind == ErrorKind::IsADirectory => Err(error),
                    result => result,
                }
            }
            (result, _) => result,
        }
    }

    /// Like [`Self::run_on_version`], but repeats `operation` unless `path` still names the same
    /// file afterwards. A replaced file that has tags or is open may get further versions.
    pub async fn run_on_confirmed_version<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        operation: impl Fn(FileKey, VersionSelector) -> F,
    ) -> Result<T> {
        loop {
            let run = |key, selector| operation(key, selector).map_ok(move |value| (key, value));
            let (key, value) = self.run_on_version(path, false, run).await?;
            if self.run_on_version(path, false, |key, _| ready(Ok(key))).await? == key {
                return Ok(value);
            }
        }
    }

    /// Like [`Self::run_on_confirmed_version`], for a `path` without a selector.
    pub async fn run_on_confirmed_path<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        let run = move |key| {
            operation(key).and_then(move |value| self.confirm_path(path, key).map_ok(|()| value))
        };
        self.run_on_path(path, false, run).await
    }

    /// Fails with `NotFound` unless `path` names the file `key`.
    async fn confirm_path(&self, path: &str, key: FileKey) -> Result<()> {
        if get_file_key(path, self.lookup_entry(path, false).await?)? == key {
            return Ok(());
        }
        Err(format_error!(NotFound, "the file of {path:?} was replaced"))
    }

    /// Like [`Self::run_on_path`], for a `path` that was already resolved to `key`.
    pub async fn retry_while_replaced<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        mut key: FileKey,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        loop {
            let error = match operation(key).await {
                Err(error) if error.kind == ErrorKind::NotFound => error,
                result => return result,
            };
            let current_key = get_file_key(path, self.lookup_entry(path, false).await?)?;
            if std::mem::replace(&mut key, current_key) == current_key {
                return Err(error);
            }
        }
    }
}
