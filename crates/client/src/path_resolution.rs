//! Runs an operation on the file at a path, although a rename may replace that file at any time.
//!
//! The root group resolves the path, and a log group serves the operation. If the file is removed
//! between both, `NotFound` says nothing about the path, which may have existed throughout.

use std::fmt::Display;
use std::time::Duration;

use piecelog_proto::log::{GetRenameRevision, VersionSelector};
use piecelog_proto::namespace::{Location, ResolvedInode};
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
        let location = self.locate_file(path).await?;
        let inode = self.resolve_file_location(&location, allow_stale).await?.inode;
        self.retry_while_replaced(&location, get_file_key(&location, inode)?, operation).await
    }

    /// Like [`Self::run_on_path`], for `PATH`, `PATH@SELECTOR` or `DIRECTORY@SELECTOR/PATH`. An entry
    /// whose own name matches takes precedence.
    pub async fn run_on_version<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        allow_stale: bool,
        operation: impl Fn(FileKey, VersionSelector) -> F,
    ) -> Result<T> {
        let operation = &operation;
        let result = self.run_with_selector(path, allow_stale, |path, selector| {
            self.run_on_path(path, allow_stale, move |key| operation(key, selector.clone()))
        });
        self.retry_in_tag(result.await, path, operation).await
    }

    /// Like [`Self::run_on_version`], but repeats `operation` if it may have seen a version from
    /// after a rename. A replaced file that has tags or is open may get further versions.
    pub async fn run_on_confirmed_version<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        operation: impl Fn(FileKey, VersionSelector) -> F,
    ) -> Result<T> {
        let result = self.run_on_live_version(path, &operation).await;
        self.retry_in_tag(result, path, &operation).await
    }

    /// Like [`Self::run_on_confirmed_version`], for `PATH` or `PATH@SELECTOR`.
    async fn run_on_live_version<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        operation: &impl Fn(FileKey, VersionSelector) -> F,
    ) -> Result<T> {
        let result = self.run_with_selector(path, false, |path, selector| async move {
            let reads_tags = matches!(selector, VersionSelector::Tag(_));
            self.run_on_confirmed_path(path, reads_tags, |key| operation(key, selector.clone()))
                .await
        });
        result.await
    }

    /// Like [`crate::File::pin_if_possible`] with `allow_stale`, for `PATH` or `PATH@SELECTOR`. It
    /// confirms the path afterwards, with a majority if one answers.
    pub async fn open_stale_snapshot(&self, path: &str) -> Result<Snapshot> {
        let result = self.run_with_selector(path, true, |path, selector| async move {
            let reads_tags = matches!(selector, VersionSelector::Tag(_));
            let selector = &selector;
            let open = |key| async move {
                self.attach_file(key, 0).pin_if_possible(selector.clone(), true).await
            };
            let location = self.locate_file(path).await?;
            self.run_until_confirmed(&location, reads_tags, true, open).await
        });
        let open = |key, selector| async move {
            self.attach_file(key, 0).pin_if_possible(selector, true).await
        };
        self.retry_in_tag(result.await, path, open).await
    }

    /// Like [`Self::run_on_confirmed_version`], for a `path` without a selector.
    pub async fn run_on_confirmed_path<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        reads_tags: bool,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        self.run_on_location(&self.locate_file(path).await?, reads_tags, operation).await
    }

    /// Like [`Self::run_on_confirmed_path`], for any location.
    pub async fn run_on_location<T, F: Future<Output = Result<T>>>(
        &self,
        location: &Location,
        reads_tags: bool,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        self.run_until_confirmed(location, reads_tags, false, operation).await
    }

    /// Like [`Self::run_on_path`], for a `location` that was already resolved to `key`.
    pub(crate) async fn retry_while_replaced<T, F: Future<Output = Result<T>>>(
        &self,
        location: &Location,
        mut key: FileKey,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        let deadline = self.session.compute_deadline();
        loop {
            let error = match operation(key).await {
                Err(error) if error.kind == ErrorKind::NotFound => error,
                result => return result,
            };
            let current_key =
                get_file_key(location, self.send_lookup(location, None).await?.inode)?;
            if std::mem::replace(&mut key, current_key) == current_key {
                return Err(error);
            }
            check_deadline(location, deadline)?;
        }
    }

    /// Returns `result`, unless it is the error of a `path` that is `DIRECTORY@SELECTOR/PATH`. It then
    /// runs `operation` on that file and the number of its tagged version. It also follows a link whose
    /// target has a selector.
    async fn retry_in_tag<T, F: Future<Output = Result<T>>>(
        &self,
        result: Result<T>,
        path: &str,
        operation: impl Fn(FileKey, VersionSelector) -> F,
    ) -> Result<T> {
        let error = match result {
            Err(error)
                if matches!(error.kind, ErrorKind::NotFound | ErrorKind::InvalidArgument) =>
            {
                error
            }
            result => return result,
        };
        let expanded_path = match error.kind {
            ErrorKind::InvalidArgument => Box::pin(self.expand_path(path)).await?,
            _ => path.to_owned(),
        };
        match Box::pin(self.find_tagged_path(&expanded_path)).await? {
            Some(tree) => Box::pin(tree.run_on_version(operation)).await,
            None if expanded_path == path => Err(error),
            None => Box::pin(self.run_on_live_version(&expanded_path, &operation)).await,
        }
    }

    /// Parses `path`. One with a final slash names no file, so it gives the error of its lookup.
    async fn locate_file(&self, path: &str) -> Result<Location> {
        let location = self.parse_location(path)?;
        if path.ends_with('/') {
            get_file_key(&location, Box::pin(self.lookup_entry(path, false)).await?)?;
        }
        Ok(location)
    }

    /// Like [`Self::resolve_location`], for a caller to which any other kind than a file is an error. Only a majority
    /// can give an error (I3).
    async fn resolve_file_location(
        &self,
        location: &Location,
        allow_stale: bool,
    ) -> Result<ResolvedInode> {
        let resolved = self.resolve_location(location, allow_stale).await?;
        if !allow_stale || resolved.inode.get_file().is_some() {
            return Ok(resolved);
        }
        get_file_key(location, Box::pin(self.send_lookup(location, None)).await?.inode)?;
        Box::pin(self.resolve_location(location, true)).await
    }

    async fn run_until_confirmed<T, F: Future<Output = Result<T>>>(
        &self,
        location: &Location,
        reads_tags: bool,
        allow_stale: bool,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        let deadline = self.session.compute_deadline();
        let mut resolved = self.resolve_file_location(location, allow_stale).await?;
        loop {
            let key = get_file_key(location, resolved.inode)?;
            let result = match operation(key).await {
                Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
                result => result,
            };
            // A version that precedes the lookup needs no confirmation, but a tag may be newer.
            let seen_version = self.session.get_minimum_state(key, false).version;
            let earlier_version =
                resolved.earlier_version.max(Some(resolved.inode.modified.version));
            if result.is_ok() && !reads_tags && Some(seen_version) == earlier_version {
                return result;
            }
            // Only a majority can confirm `NotFound`.
            let current = if allow_stale && result.is_ok() {
                Box::pin(self.look_up_after_stale_read(location, key, reads_tags)).await?
            } else {
                self.send_lookup(location, None).await?
            };
            // The revisions differ if the file has left the location and returned.
            if (current.inode.id, current.rename_revision)
                == (resolved.inode.id, resolved.rename_revision)
            {
                return result;
            }
            check_deadline(location, deadline)?;
            // Only a stale lookup excludes the versions from before the new file had `location`.
            resolved = if allow_stale {
                self.resolve_file_location(location, true).await?
            } else {
                current
            };
        }
    }

    /// Returns a state of `location` that includes each rename before what the client has seen of `file`.
    async fn look_up_after_stale_read(
        &self,
        location: &Location,
        file: FileKey,
        reads_tags: bool,
    ) -> Result<ResolvedInode> {
        if let Some(result) = self.try_majority_lookup(location).await {
            return result;
        }
        let consistency = self.session.get_consistency(file, reads_tags, true);
        let request = GetRenameRevision { file, consistency };
        let rename_revision = self.session.query_group(file.group, &request).await?;
        self.send_stale_lookup(location, rename_revision.max(self.get_seen_revision())).await
    }

    /// Returns `None` if no majority answers within [`CONFIRMATION_TIMEOUT`].
    async fn try_majority_lookup(&self, location: &Location) -> Option<Result<ResolvedInode>> {
        let result = timeout(CONFIRMATION_TIMEOUT, self.send_lookup(location, None)).await.ok();
        result.filter(|result| !matches!(result, Err(Error { kind: ErrorKind::Unavailable, .. })))
    }

    /// Returns whether no majority answers, and `path` is absent from a replica that has reached the
    /// revision that this client has seen.
    async fn is_absent_from_minority(&self, path: &str) -> Result<bool> {
        let Ok(location) = self.parse_location(path) else { return Ok(false) };
        if self.try_majority_lookup(&location).await.is_some() {
            return Ok(false);
        }
        match self.send_lookup(&location, Some(self.get_seen_revision())).await {
            Err(error) if error.kind == ErrorKind::Unavailable => Err(error),
            result => Ok(result.is_err()),
        }
    }

    /// Runs `operation` on `path` or, if no file has that name, on the parts of `PATH@SELECTOR`.
    async fn run_with_selector<'a, T, F: Future<Output = Result<T>>>(
        &self,
        path: &'a str,
        allow_stale: bool,
        operation: impl Fn(&'a str, VersionSelector) -> F,
    ) -> Result<T> {
        let parts = split_selector(path);
        // A minority may choose between the two meanings of `path`, but may not report an error.
        if let Some((file_path, selector)) = parts.filter(|_| allow_stale)
            && let Ok(selector) = parse_selector(selector)
            && Box::pin(self.is_absent_from_minority(path)).await?
            && let result @ (Ok(_) | Err(Error { kind: ErrorKind::Unavailable, .. })) =
                operation(file_path, selector).await
        {
            return result;
        }
        match (operation(path, VersionSelector::Latest).await, parts) {
            (Err(error), Some((file_path, selector)))
                if matches!(error.kind, ErrorKind::NotFound | ErrorKind::InvalidArgument) =>
            {
                let selector = parse_selector(selector)
                    .map_err(|error| format_error!(InvalidArgument, "{path:?}: {error}"))?;
                match operation(file_path, selector).await {
                    // The `@` is part of a missing name, or selects a directory tag.
                    Err(failure) if failure.kind == ErrorKind::IsADirectory => Err(error),
                    result => result,
                }
            }
            (result, _) => result,
        }
    }
}

pub(crate) fn split_selector(path: &str) -> Option<(&str, &str)> {
    path.rsplit_once('@').filter(|(_, selector)| !selector.contains('/'))
}

pub(crate) fn check_deadline(location: impl Display, deadline: Instant) -> Result<()> {
    if Instant::now() < deadline {
        return Ok(());
    }
    Err(format_error!(
        Unavailable,
        "{location} was replaced during every attempt until the timeout"
    ))
}
