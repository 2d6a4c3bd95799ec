//! The connection to a cluster, and the operations on its namespace.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{MappedMutexGuard, MutexGuard};
use piecelog_proto::log::{FileStatus, GetFileStatus, VersionSelector};
use piecelog_proto::namespace::{
    ChangeNamespace, ChangeNamespaceIf, ChangeOptions, ChangeUnderLeases, DirectoryPage, Entry,
    EntryKind, ExpectedEntry, GetNamespaceRevision, Inode, ListDirectory, ListDirectoryIf,
    LookupChild, LookupInode, LookupPath, LookupStalePath, NamespaceChange, Precondition,
    StaleEntry,
};
use piecelog_proto::path::StorePath;
use piecelog_proto::{Error, ErrorKind, FileKey, GroupId, Request, Result, format_error};
use piecelog_rpc::{ClusterAccess, ClusterRouter, ConnectionPool, PoolOptions};
use piecelog_runtime::Environment;
use tokio::time::{Instant, timeout};

use crate::config::load_config_again;
use crate::lease::classify_failed_change;
use crate::locks::RequiredLocks;
use crate::observations::ObservedPaths;
use crate::session::Session;
use crate::{ClientOptions, File, Observations, Snapshot};

const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a stale open waits for a majority, which alone knows every fencing restore.
const FENCE_COUNT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    pub name: String,
    pub kind: EntryKind,
}

/// A connection to a cluster. Clones share their network connections and leases.
#[derive(Clone)]
pub struct Client {
    pub(crate) session: Arc<Session>,
}

impl Client {
    /// Authenticates with a seed node and obtains the cluster map. Leases and further connections
    /// are opened on demand.
    pub async fn connect(
        environment: Environment,
        access: ClusterAccess,
        options: ClientOptions,
    ) -> Result<Self> {
        let client = Self::new_unconnected(environment, access, options)?;
        client.router().fetch_first_map(client.session.compute_deadline()).await?;
        Ok(client)
    }

    /// Like [`Self::connect`], for a caller that runs [`ClusterRouter::fetch_first_map`] itself.
    pub fn new_unconnected(
        environment: Environment,
        access: ClusterAccess,
        options: ClientOptions,
    ) -> Result<Self> {
        let pool_options = PoolOptions {
            min_relay_node_count: options.min_relay_node_count,
            ..Default::default()
        };
        let pool = ConnectionPool::new(environment, &access, pool_options)?;
        Self::from_router(ClusterRouter::new(pool), options)
    }

    /// Uses the connections and the cluster map of `router`, such as those of a node.
    pub fn from_router(router: ClusterRouter, options: ClientOptions) -> Result<Self> {
        options.validate()?;
        Ok(Self { session: Arc::new(Session::new(router, options)) })
    }

    pub fn router(&self) -> &ClusterRouter {
        &self.session.router
    }

    pub fn options(&self) -> &ClientOptions {
        &self.session.options
    }

    /// Reads [`ClientOptions::config_path`] at once. It blocks, and changes nothing if it fails.
    pub fn reload_config(&self) -> Result<()> {
        let Some(path) = &self.options().config_path else { return Ok(()) };
        self.router().pool().set_access(load_config_again(path)?)
    }

    /// Returns everything that this client has seen, for a client that continues its work.
    pub fn get_observations(&self) -> Observations {
        self.session.observations.lock().clone()
    }

    /// Makes the stale reads and opens of a new client respect what another has seen.
    pub fn set_observations(&self, observations: Observations) {
        *self.session.observations.lock() = observations;
    }

    /// Ends the client's leases, which releases its pins and uncommitted pieces at once instead of
    /// after the lease timeout. Later writes and pins fail.
    pub async fn close(&self) {
        self.session.leases.close_leases(Instant::now() + CLOSE_TIMEOUT).await;
    }

    /// Creates an empty file, at version 0, and its missing parent directories.
    pub async fn create(&self, path: &str, exist_ok: bool) -> Result<File> {
        let file_path = parse_file_path(path)?;
        // Most of the workers that create one file find it, which needs no log entry.
        if exist_ok {
            match self.open(path).await {
                Err(error) if error.kind == ErrorKind::NotFound => {}
                result => return result,
            }
        }
        let change = NamespaceChange::CreateFile { path: file_path, exist_ok };
        let key = get_file_key(path, self.change_namespace(change).await?)?;
        if !exist_ok {
            return Ok(self.attach_file(key, 0));
        }
        self.retry_while_replaced(path, key, |key| self.open_key(key)).await.map_err(|error| {
            match error.kind {
                ErrorKind::Unavailable => {
                    format_error!(
                        OutcomeUnknown,
                        "{path:?} exists but could not be opened: {error}"
                    )
                }
                _ => error,
            }
        })
    }

    pub async fn open(&self, path: &str) -> Result<File> {
        self.open_path(path, false).await
    }

    /// Opens a file from the state of any replica, which works without a majority.
    pub async fn open_stale(&self, path: &str) -> Result<File> {
        self.open_path(path, true).await
    }

    pub async fn open_key(&self, key: FileKey) -> Result<File> {
        self.open_file(key, false).await
    }

    /// Rebuilds a handle from its [`File::key`] and [`File::fence_count`], without a request.
    pub fn attach_file(&self, key: FileKey, fence_count: u64) -> File {
        File::new(self.session.clone(), key, fence_count)
    }

    /// Opens `PATH` or `PATH@SELECTOR`. A file whose own name matches takes precedence.
    pub async fn open_versioned(
        &self,
        path: &str,
        allow_stale: bool,
    ) -> Result<(File, VersionSelector)> {
        let open =
            |key, selector| async move { Ok((self.open_file(key, allow_stale).await?, selector)) };
        self.run_on_version(path, allow_stale, open).await
    }

    /// Pins `PATH@SELECTOR`, or the latest version of `PATH`.
    pub async fn pin(&self, path: &str) -> Result<Snapshot> {
        Ok(self.pin_with_selector(path).await?.0)
    }

    pub async fn lookup(&self, path: &str) -> Result<EntryKind> {
        Ok(self.lookup_entry(path, false).await?.kind)
    }

    pub async fn stat(&self, path: &str) -> Result<FileStatus> {
        self.run_on_confirmed_path(path, false, |key| self.stat_key(key)).await
    }

    pub async fn stat_key(&self, key: FileKey) -> Result<FileStatus> {
        self.session.fetch_file_status(key, false).await
    }

    /// Returns the entries of a directory, ordered by name. An entry that is added or removed
    /// during the call may be missing.
    pub async fn list(&self, path: &str) -> Result<Vec<DirectoryEntry>> {
        let request = ListDirectory { path: StorePath::parse(path)?, start_after: None };
        let deadline = self.session.compute_deadline();
        while Instant::now() < deadline {
            let start_time = self.lock_observed_paths().begin_call();
            let result = self.session.query_group(GroupId::ROOT, &request).await;
            if let Err(error @ Error { kind: ErrorKind::NotFound, .. }) = &result {
                self.lock_observed_paths().record_lookup(&request.path, Err(error), start_time);
            }
            let page = result?;
            if !page.has_more {
                let entries = Vec::from_iter(list_page_entries(page));
                self.lock_observed_paths().record_listing(&request.path, &entries, start_time);
                return Ok(entries);
            }
            // All pages must come from one directory, although a rename may replace it.
            let expected = ExpectedEntry::Directory(self.lookup_inode(path).await?.id);
            match self.list_if(path, Precondition { path: request.path.clone(), expected }).await {
                Err(error) if error.kind == ErrorKind::Conflict => {}
                result => return result,
            }
        }
        Err(format_error!(Unavailable, "{path:?} was replaced during every listing"))
    }

    /// Like [`Self::list`], with every page from a state in which `precondition` holds.
    pub async fn list_if(
        &self,
        path: &str,
        precondition: Precondition,
    ) -> Result<Vec<DirectoryEntry>> {
        let request = ListDirectory { path: StorePath::parse(path)?, start_after: None };
        let (mut request, mut entries) = (ListDirectoryIf { request, precondition }, Vec::new());
        let start_time = self.lock_observed_paths().begin_call();
        loop {
            let page = self.session.query_group(GroupId::ROOT, &request).await?;
            request.request.start_after = page.entries.last().map(|(name, _)| name.clone());
            let has_more = page.has_more;
            entries.extend(list_page_entries(page));
            if !has_more {
                let path = &request.request.path;
                self.lock_observed_paths().record_listing(path, &entries, start_time);
                return Ok(entries);
            }
        }
    }

    /// Moves a file or directory. An existing target gives `AlreadyExists` unless `replace` is set.
    /// If either path has a final slash, `source` must be a directory.
    pub async fn rename(&self, source: &str, target: &str, replace: bool) -> Result<()> {
        let has_final_slash = source.ends_with('/') || target.ends_with('/');
        let (source, target) = (StorePath::parse(source)?, StorePath::parse(target)?);
        let directory = has_final_slash.then(|| source.clone());
        self.change_entry(NamespaceChange::Rename { source, target, replace }, directory).await
    }

    /// Removes a file or an empty directory. With a final slash, `path` must be a directory.
    pub async fn remove(&self, path: &str) -> Result<()> {
        let (has_final_slash, path) = (path.ends_with('/'), StorePath::parse(path)?);
        let directory = has_final_slash.then(|| path.clone());
        self.change_entry(NamespaceChange::Remove { path }, directory).await
    }

    pub async fn create_directory(&self, path: &str, exist_ok: bool) -> Result<()> {
        let path = StorePath::parse(path)?;
        self.change_namespace(NamespaceChange::CreateDirectory { path, exist_ok }).await.map(drop)
    }

    /// Applies `change` at most once, and returns the entry that it created, moved or removed.
    pub async fn change_namespace(&self, change: NamespaceChange) -> Result<Entry> {
        self.send_change(change, |request| request).await
    }

    /// Like [`Self::change_namespace`], atomically with the checks of `options.preconditions`.
    pub async fn change_namespace_if(
        &self,
        change: NamespaceChange,
        options: ChangeOptions,
    ) -> Result<Entry> {
        self.send_change(change, |request| ChangeNamespaceIf { request, options }).await
    }

    /// Like [`Self::change_namespace_if`], but fails with `Fenced` if one of `locks` is revoked before
    /// the request arrives.
    pub async fn change_namespace_under_locks(
        &self,
        change: NamespaceChange,
        options: ChangeOptions,
        locks: &RequiredLocks,
    ) -> Result<Entry> {
        let deadline = self.session.compute_deadline();
        loop {
            let (leases, options) = (locks.list_leases().await?, options.clone());
            if leases.is_empty() {
                return self.change_namespace_if(change, options).await;
            }
            let build_request = |request| ChangeUnderLeases {
                request: ChangeNamespaceIf { request, options },
                leases,
            };
            match self.send_change(change.clone(), build_request).await {
                Err(error) if error.kind == ErrorKind::Fenced => {
                    locks.prepare_repetition(deadline).await?;
                }
                result => return result,
            }
        }
    }

    /// Like [`Self::lookup`], but also returns the mode and the modification time.
    pub async fn lookup_entry(&self, path: &str, allow_stale: bool) -> Result<Entry> {
        let mut request = LookupPath { path: StorePath::parse(path)?, allow_stale };
        let StaleEntry { entry, required_consistency } = loop {
            let start_time = self.lock_observed_paths().begin_call();
            let result = self.send_lookup(&request).await;
            let kind = result.as_ref().map(|response| response.entry.kind);
            let mut observed = self.lock_observed_paths();
            let may_be_outdated = |kind| !observed.permits_answer(&request.path, kind);
            if request.allow_stale && kind.is_ok_and(may_be_outdated) {
                request.allow_stale = false;
                continue;
            }
            observed.record_lookup(&request.path, kind, start_time);
            break result?;
        };
        if allow_stale && let EntryKind::File(key) = entry.kind {
            // An earlier version may precede the rename that gave the file this path.
            self.session.observe_version(key, entry.modified.version);
            if let Some(consistency) = required_consistency {
                let request = GetFileStatus { file: key, consistency };
                match Box::pin(self.session.query_group(key.group, &request)).await {
                    // The path may name another file by now.
                    Err(error) if error.kind == ErrorKind::NotFound => {
                        return Box::pin(self.lookup_entry(path, false)).await;
                    }
                    status => self.session.observe_version(key, status?.version),
                }
            }
        }
        if path.ends_with('/') && entry.kind != EntryKind::Directory {
            return Err(format_error!(NotADirectory, "{path:?} is not a directory"));
        }
        Ok(entry)
    }

    /// Like [`Self::lookup_entry`], with the ID that tells two directories of the same path apart.
    pub async fn lookup_inode(&self, path: &str) -> Result<Inode> {
        let request = LookupInode { path: StorePath::parse(path)? };
        let start_time = self.lock_observed_paths().begin_call();
        let result = self.session.query_group(GroupId::ROOT, &request).await;
        let kind = result.as_ref().map(|inode| inode.entry.kind);
        self.lock_observed_paths().record_lookup(&request.path, kind, start_time);
        result
    }

    /// Like [`Self::lookup_inode`], for `name` in a directory, whatever its current path is.
    pub async fn lookup_child(&self, directory_id: u64, name: &str) -> Result<Inode> {
        let request = LookupChild { directory_id, name: name.into() };
        self.session.query_group(GroupId::ROOT, &request).await
    }

    async fn send_lookup(&self, request: &LookupPath) -> Result<StaleEntry> {
        if request.allow_stale {
            return Box::pin(self.send_stale_lookup(request)).await;
        }
        let entry = self.session.query_group(GroupId::ROOT, request).await?;
        Ok(StaleEntry { entry, required_consistency: None })
    }

    /// An upgraded replica answers `request` with `StaleMap` if the path has a rename barrier.
    async fn send_stale_lookup(&self, request: &LookupPath) -> Result<StaleEntry> {
        let mut maps = self.router().subscribe_map();
        let upgrade = async { maps.wait_for(|map| map.has_format_version(3)).await.map(drop) };
        tokio::select! {
            biased;
            _ = upgrade => {}
            entry = self.session.query_group(GroupId::ROOT, request) => {
                return Ok(StaleEntry { entry: entry?, required_consistency: None });
            }
        }
        let request = LookupStalePath { path: request.path.clone() };
        self.session.query_group(GroupId::ROOT, &request).await
    }

    /// Applies `change`, or fails with `NotADirectory` if `directory` is the path of a file.
    async fn change_entry(
        &self,
        change: NamespaceChange,
        directory: Option<StorePath>,
    ) -> Result<()> {
        let Some(path) = directory else { return self.change_namespace(change).await.map(drop) };
        let preconditions = vec![Precondition { path, expected: ExpectedEntry::AnyDirectory }];
        let options = ChangeOptions { preconditions, ..Default::default() };
        self.change_namespace_if(change, options).await.map(drop)
    }

    async fn send_change<R: Request<Response = Entry>>(
        &self,
        change: NamespaceChange,
        build_request: impl FnOnce(ChangeNamespace) -> R,
    ) -> Result<Entry> {
        let (router, environment) = (self.router(), &self.session.environment);
        let deadline = self.session.compute_deadline();
        let known_revision =
            router.call_group(GroupId::ROOT, &GetNamespaceRevision, deadline).await?;
        let [high, low] = [(); 2].map(|()| u128::from(environment.generate_random()));
        let request_id = high << 64 | low;
        let request =
            build_request(ChangeNamespace { request_id, known_revision, change: change.clone() });
        let start_time = self.lock_observed_paths().begin_call();
        let result = router.call_group(GroupId::ROOT, &request, deadline).await;
        let entry = result.map_err(classify_failed_change).inspect_err(|error| {
            self.lock_observed_paths().record_failed_change(&change, error.kind, start_time);
        })?;
        self.lock_observed_paths().record_change(&change, entry.kind, start_time);
        Ok(entry)
    }

    fn lock_observed_paths(&self) -> MappedMutexGuard<'_, ObservedPaths> {
        MutexGuard::map(self.session.observations.lock(), |observations| &mut observations.paths)
    }

    async fn open_path(&self, path: &str, allow_stale: bool) -> Result<File> {
        self.run_on_path(path, allow_stale, |key| self.open_file(key, allow_stale)).await
    }

    async fn open_file(&self, key: FileKey, allow_stale: bool) -> Result<File> {
        if allow_stale
            && let Ok(Ok(status)) = Box::pin(timeout(FENCE_COUNT_TIMEOUT, self.stat_key(key))).await
        {
            return Ok(self.attach_file(key, status.fence_count));
        }
        let status = self.session.fetch_file_status(key, allow_stale).await?;
        Ok(self.attach_file(key, status.fence_count))
    }
}

/// Parses the path of a file that is about to be created.
pub(crate) fn parse_file_path(path: &str) -> Result<StorePath> {
    if path.ends_with('/') {
        return Err(format_error!(
            IsADirectory,
            "{path:?} ends with a slash, so it is a directory"
        ));
    }
    StorePath::parse(path)
}

pub(crate) fn get_file_key(path: &str, entry: Entry) -> Result<FileKey> {
    match entry.kind {
        EntryKind::File(key) => Ok(key),
        EntryKind::Directory => Err(format_error!(IsADirectory, "{path:?} is a directory")),
    }
}

fn list_page_entries(page: DirectoryPage) -> impl Iterator<Item = DirectoryEntry> {
    page.entries.into_iter().map(|(name, entry)| DirectoryEntry { name, kind: entry.kind })
}
