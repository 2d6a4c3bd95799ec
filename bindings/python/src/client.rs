//! `piecelog.connect` and `piecelog.Client`.

use std::path::PathBuf;

use futures::{StreamExt, TryStreamExt, stream};
use piecelog_client::{
    ClientOptions, DirectoryEntry, ErrorKind, FileId, FileKey, FileStatus, NewTag, QuotaLimits,
    TaggedTree, TrashPolicy, Version, blocking, find_config_path, load_config,
};
use piecelog_proto::codec::{DecodeError, decode, encode};
use piecelog_proto::namespace::{ChangeOptions, Location, NamespaceChange};
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::arguments::{
    Integer, Ranks, Selector, convert_integer, convert_ranks, convert_seconds, convert_selector,
};
use crate::call::{reject_argument, run_detached, run_signal_handlers};
use crate::file::{File, FileState};
use crate::results::{
    NamedTuple, build_tuple, convert_entry, convert_quota, convert_status, convert_trash_entry,
};
use crate::snapshot::Snapshot;
use crate::trees::{
    EntryTuple, build_tree, convert_directory_tag, convert_tagged_entry, convert_tree_key,
    find_tagged_entries,
};

const MAX_CONCURRENT_STAT_COUNT: usize = 16;

/// Connect to the cluster that the configuration file `config` describes.
///
/// The default is the file that PIECELOG_CONFIG names, or else the default local cluster.
/// Operations are retried for `timeout` seconds.
#[pyfunction]
#[pyo3(signature = (config=None, timeout=60.0))]
pub(crate) fn connect(py: Python<'_>, config: Option<PathBuf>, timeout: f64) -> PyResult<Client> {
    let config_path = run_detached(py, || find_config_path(config.as_deref()))?;
    let options = ClientOptions {
        config_path: Some(config_path.clone()),
        timeout: convert_seconds("timeout", Some(timeout))?.unwrap_or_default(),
        ..ClientOptions::default()
    };
    let handle = run_detached(py, || {
        let access = load_config(Some(&config_path))?;
        blocking::Client::connect_interruptible(access, options, run_signal_handlers)
    })?;
    Ok(Client { handle, config_path, timeout })
}

/// A connection to a cluster. It is thread-safe, usable after fork, and picklable.
#[pyclass(module = "piecelog", frozen)]
pub(crate) struct Client {
    handle: blocking::Client,
    config_path: PathBuf,
    timeout: f64,
}

impl Client {
    /// A pickle holds the path of the configuration, and never the token.
    pub(crate) fn get_connection_arguments(&self) -> (&PathBuf, f64, u64) {
        (&self.config_path, self.timeout, self._cluster_id())
    }

    /// Runs `operation` on the entry `path` of the tree with the directory ID and the version in `key`.
    fn run_on_tree<T: Send>(
        &self,
        py: Python<'_>,
        key: (u64, u64),
        path: &str,
        operation: impl AsyncFnOnce(TaggedTree) -> piecelog_client::Result<T> + Send,
    ) -> PyResult<T> {
        run_detached(py, || self.handle.run_on_tree(convert_tree_key(key), path, operation))
    }
}

#[pymethods]
impl Client {
    /// Create an empty file, at version 0, and its missing parent directories.
    #[pyo3(signature = (path, exist_ok=false))]
    fn create(this: Py<Self>, py: Python<'_>, path: &str, exist_ok: bool) -> PyResult<File> {
        let handle = run_detached(py, || this.get().handle.create(path, exist_ok))?;
        Ok(File::new(this, path, handle))
    }

    /// Open a file. With `allow_stale`, this works without a majority.
    #[pyo3(signature = (path, allow_stale=false))]
    fn open(this: Py<Self>, py: Python<'_>, path: &str, allow_stale: bool) -> PyResult<File> {
        let open = if allow_stale { blocking::Client::open_stale } else { blocking::Client::open };
        let handle = run_detached(py, || open(&this.get().handle, path))?;
        Ok(File::new(this, path, handle))
    }

    /// Pin `PATH@SELECTOR`, `DIRECTORY@SELECTOR/PATH`, or the latest version of `PATH`.
    fn pin(this: Py<Self>, py: Python<'_>, path: &str) -> PyResult<Snapshot> {
        let snapshot = run_detached(py, || this.get().handle.pin(path))?;
        let file = Py::new(py, File::new(this, path, snapshot.file().clone()))?;
        Ok(Snapshot::new(file, snapshot))
    }

    /// Describe the latest version of a file.
    fn stat<'py>(&self, py: Python<'py>, path: &str) -> PyResult<NamedTuple<'py>> {
        convert_status(py, run_detached(py, || self.handle.stat(path))?)
    }

    /// Return the entries of a directory, ordered by name.
    #[pyo3(signature = (path="/"))]
    fn list<'py>(&self, py: Python<'py>, path: &str) -> PyResult<Vec<NamedTuple<'py>>> {
        let entries = run_detached(py, || self.handle.list(path))?;
        entries.into_iter().map(|entry| convert_entry(py, entry)).collect()
    }

    /// Move a file or directory. An existing target is an error unless `replace` is set.
    #[pyo3(signature = (source, target, replace=false))]
    fn rename(&self, py: Python<'_>, source: &str, target: &str, replace: bool) -> PyResult<()> {
        run_detached(py, || self.handle.rename(source, target, replace))
    }

    /// Remove a file or an empty directory. A file with tags goes to the trash.
    fn remove(&self, py: Python<'_>, path: &str) -> PyResult<()> {
        run_detached(py, || self.handle.remove(path))
    }

    /// Remove `path` and everything below it, on the servers. An error may leave a part of it.
    fn remove_tree(&self, py: Python<'_>, path: &str) -> PyResult<()> {
        run_detached(py, || self.handle.remove_tree(path))
    }

    /// Replace the limits of the directory `path`. It needs an admin token.
    #[pyo3(signature = (path, max_bytes=None, max_files=None))]
    fn set_quota(
        &self,
        py: Python<'_>,
        path: &str,
        max_bytes: Option<u64>,
        max_files: Option<u64>,
    ) -> PyResult<()> {
        run_detached(py, || self.handle.set_quota(path, QuotaLimits { max_bytes, max_files }))
    }

    /// Remove the quota of the directory `path`. It needs an admin token.
    fn remove_quota(&self, py: Python<'_>, path: &str) -> PyResult<()> {
        run_detached(py, || self.handle.remove_quota(path))
    }

    /// Return the quotas at, above and below `path`, with their usage.
    #[pyo3(signature = (path="/"))]
    fn list_quotas<'py>(&self, py: Python<'py>, path: &str) -> PyResult<Vec<NamedTuple<'py>>> {
        let quotas = run_detached(py, || self.handle.list_quotas(path))?;
        quotas.into_iter().map(|quota| convert_quota(py, quota)).collect()
    }

    /// Return the files in the trash whose former path is `path` or lies below it.
    #[pyo3(signature = (path="/"))]
    fn list_trash<'py>(&self, py: Python<'py>, path: &str) -> PyResult<Vec<NamedTuple<'py>>> {
        let entries = run_detached(py, || self.handle.list_trash(path))?;
        entries.into_iter().map(|entry| convert_trash_entry(py, entry)).collect()
    }

    /// Restore the last file of `path`, or of each free path below it, and return the new paths.
    #[pyo3(signature = (path, target=None, file_id=None))]
    fn restore_from_trash(
        &self,
        py: Python<'_>,
        path: &str,
        target: Option<&str>,
        file_id: Option<u64>,
    ) -> PyResult<Vec<String>> {
        run_detached(py, || self.handle.restore_from_trash(path, target, file_id.map(FileId)))
    }

    /// Delete the files that `list_trash` returns, and return their number. It needs an admin token.
    #[pyo3(signature = (path="/"))]
    fn empty_trash(&self, py: Python<'_>, path: &str) -> PyResult<usize> {
        Ok(run_detached(py, || self.handle.empty_trash(path))?.len())
    }

    /// Return the trash policy that applies in the directory `path`.
    #[pyo3(signature = (path="/"))]
    fn get_trash_policy<'py>(&self, py: Python<'py>, path: &str) -> PyResult<NamedTuple<'py>> {
        let policy = run_detached(py, || self.handle.get_trash_policy(path))?;
        build_tuple(py, "TrashPolicy", (policy.retention.as_secs_f64(), policy.all_files))
    }

    /// Keep the removed files of a directory for `retention` seconds. It needs an admin token.
    #[pyo3(signature = (path, retention=86400.0, all_files=false))]
    fn set_trash_policy(
        &self,
        py: Python<'_>,
        path: &str,
        retention: f64,
        all_files: bool,
    ) -> PyResult<()> {
        let retention = convert_seconds("retention", Some(retention))?.unwrap_or_default();
        let policy = TrashPolicy { retention, all_files };
        run_detached(py, || self.handle.set_trash_policy(path, Some(policy)))
    }

    /// Let the trash policy of its parent apply in the directory `path`. It needs an admin token.
    fn remove_trash_policy(&self, py: Python<'_>, path: &str) -> PyResult<()> {
        run_detached(py, || self.handle.set_trash_policy(path, None))
    }

    /// Return "file", "directory", "link" or "special", without following a link at `path`.
    fn get_entry_kind(&self, py: Python<'_>, path: &str) -> PyResult<&'static str> {
        Ok(run_detached(py, || self.handle.get_entry_kind(path))?.get_name())
    }

    /// Create the symbolic link `path`. Clients follow only a relative `target` that stays in the store.
    fn create_symbolic_link(&self, py: Python<'_>, target: &str, path: &str) -> PyResult<()> {
        run_detached(py, || self.handle.create_symbolic_link(target, path))
    }

    /// Give the entry `source`, which is no directory, the further name `path`.
    fn create_hard_link(&self, py: Python<'_>, source: &str, path: &str) -> PyResult<()> {
        run_detached(py, || self.handle.create_hard_link(source, path))
    }

    /// Return the target of the symbolic link `path`.
    fn read_link(&self, py: Python<'_>, path: &str) -> PyResult<String> {
        run_detached(py, || self.handle.read_link(path))
    }

    /// Create a directory and its missing parents.
    #[pyo3(signature = (path, exist_ok=false))]
    fn create_directory(&self, py: Python<'_>, path: &str, exist_ok: bool) -> PyResult<()> {
        run_detached(py, || self.handle.create_directory(path, exist_ok))
    }

    /// Tag the entries below a directory, with the latest version of each file.
    ///
    /// The other arguments are those of `File.add_tag`. Return the version of the tag.
    #[pyo3(signature = (path, name, ttl=None, *, rank=None, rank_count=None, timeout=None, replace=false))]
    #[expect(clippy::too_many_arguments, reason = "these are Python keyword arguments")]
    fn add_directory_tag(
        &self,
        py: Python<'_>,
        path: &str,
        name: String,
        ttl: Option<f64>,
        rank: Option<Integer>,
        rank_count: Option<Integer>,
        timeout: Option<f64>,
        replace: bool,
    ) -> PyResult<u64> {
        let tag = NewTag { name, ttl: convert_seconds("ttl", ttl)?, replace };
        let version = match convert_ranks(rank, rank_count, timeout)? {
            None => run_detached(py, || self.handle.add_directory_tag(path, tag)),
            Some(Ranks { rank, rank_count, timeout }) => run_detached(py, || {
                self.handle.add_collective_directory_tag(path, tag, rank, rank_count, timeout)
            }),
        };
        Ok(version?.0)
    }

    /// Remove a tag of a directory, and return its version.
    fn remove_directory_tag(&self, py: Python<'_>, path: &str, name: &str) -> PyResult<u64> {
        Ok(run_detached(py, || self.handle.remove_directory_tag(path, name))?.0)
    }

    /// Return the tags of a directory, ordered by version.
    fn list_directory_tags<'py>(
        &self,
        py: Python<'py>,
        path: &str,
    ) -> PyResult<Vec<NamedTuple<'py>>> {
        let tags = run_detached(py, || self.handle.list_directory_tags(path))?;
        tags.into_iter().map(|tag| convert_directory_tag(py, tag)).collect()
    }

    /// Return the `Tree` of the directory tag that `selector` selects, by default of the newest.
    #[pyo3(signature = (path, selector=None))]
    fn open_tree<'py>(
        this: Bound<'py, Self>,
        path: &str,
        selector: Option<Selector>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (handle, selector) = (&this.get().handle, convert_selector(selector)?);
        let open = async |client: &piecelog_client::Client| client.open_tree(path, selector).await;
        let tree = run_detached(this.py(), || handle.run_operation(open))?;
        build_tree(this.into_any(), path, &tree)
    }

    /// Block until `selector` selects a tag of a directory with at least `min_version`, and return its `Tree`.
    #[pyo3(signature = (path, selector, timeout=None, min_version=0))]
    fn wait_for_directory_tag<'py>(
        this: Bound<'py, Self>,
        path: &str,
        selector: Selector,
        timeout: Option<f64>,
        min_version: Integer,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (handle, selector) = (&this.get().handle, convert_selector(Some(selector))?);
        let min_version = Version(convert_integer("min_version", min_version)?);
        let timeout = convert_seconds("timeout", timeout)?;
        let wait = async |client: &piecelog_client::Client| {
            client.wait_for_directory_tag(path, selector, min_version, timeout).await
        };
        let tree = run_detached(this.py(), || handle.run_operation(wait))?;
        build_tree(this.into_any(), path, &tree)
    }

    /// Pin the file `path` of a tree, and give its `File` the path `full_path`.
    fn _pin_in_tree(
        this: Py<Self>,
        py: Python<'_>,
        key: (u64, u64),
        path: &str,
        full_path: &str,
    ) -> PyResult<Snapshot> {
        let key = convert_tree_key(key);
        let snapshot = run_detached(py, || this.get().handle.pin_in_tree(key, path))?;
        let file = Py::new(py, File::new(this, full_path, snapshot.file().clone()))?;
        Ok(Snapshot::new(file, snapshot))
    }

    fn _stat_in_tree<'py>(
        &self,
        py: Python<'py>,
        key: (u64, u64),
        path: &str,
    ) -> PyResult<NamedTuple<'py>> {
        let stat = async |tree: TaggedTree| tree.get_file_status();
        convert_status(py, self.run_on_tree(py, key, path, stat)?)
    }

    fn _list_in_tree<'py>(
        &self,
        py: Python<'py>,
        key: (u64, u64),
        path: &str,
    ) -> PyResult<Vec<NamedTuple<'py>>> {
        let entries =
            self.run_on_tree(py, key, path, async |tree| tree.list("").await)?.into_iter();
        entries
            .map(|(name, entry)| convert_entry(py, DirectoryEntry { name, kind: entry.inode.kind }))
            .collect()
    }

    fn _diff_tree(
        &self,
        py: Python<'_>,
        key: (u64, u64),
        new_path: Option<&str>,
    ) -> PyResult<Vec<(String, &'static str)>> {
        let differences = self.run_on_tree(py, key, "", async |tree| tree.diff(new_path).await)?;
        Ok(differences
            .into_iter()
            .map(|difference| (difference.path, difference.kind.get_name()))
            .collect())
    }

    fn _clone_tree(&self, py: Python<'_>, key: (u64, u64), target_path: &str) -> PyResult<()> {
        self.run_on_tree(py, key, "", async |tree| tree.clone_to(target_path).await)
    }

    fn _restore_tree(&self, py: Python<'_>, key: (u64, u64), fence: bool) -> PyResult<()> {
        self.run_on_tree(py, key, "", async |tree| tree.restore(fence).await)
    }

    /// Return `path`, with the targets in place of its symbolic links if one of them has a selector.
    fn _expand_path(&self, py: Python<'_>, path: &str) -> PyResult<String> {
        run_detached(py, || {
            self.handle.run_operation(async |client| client.expand_path(path).await)
        })
    }

    /// See `find_tagged_entries`.
    fn _find_tagged_entries<'py>(
        &self,
        py: Python<'py>,
        path: &str,
        lists_directory: bool,
    ) -> PyResult<Option<Vec<EntryTuple<'py>>>> {
        let find = async |client: &piecelog_client::Client| {
            find_tagged_entries(client, path, lists_directory).await
        };
        let entries = run_detached(py, || self.handle.run_operation(find))?;
        entries
            .map(|entries| {
                entries.into_iter().map(|entry| convert_tagged_entry(py, entry)).collect()
            })
            .transpose()
    }

    /// Release the client's pins and uncommitted data. Later writes and pins fail.
    fn close(&self, py: Python<'_>) {
        py.detach(|| self.handle.close());
    }

    /// Identifies the cluster. File IDs and versions are unique only within one cluster.
    #[getter]
    pub(crate) fn _cluster_id(&self) -> u64 {
        self.handle.get_cluster_id().0
    }

    /// Return the path, ID and status of each of `paths` that is a file.
    fn _stat_files<'py>(
        &self,
        py: Python<'py>,
        paths: Vec<String>,
    ) -> PyResult<Vec<(String, u64, NamedTuple<'py>)>> {
        let stat_all = async |client: &piecelog_client::Client| {
            let calls = stream::iter(paths).map(|path| find_file_status(client, path));
            calls.buffered(MAX_CONCURRENT_STAT_COUNT).try_collect::<Vec<_>>().await
        };
        let files = run_detached(py, || self.handle.run_operation(stat_all))?.into_iter().flatten();
        files.map(|(path, id, status)| Ok((path, id.0, convert_status(py, status)?))).collect()
    }

    /// Return the modification time of a directory, in seconds since the Unix epoch.
    fn _get_entry_time(&self, py: Python<'_>, path: &str) -> PyResult<f64> {
        let entry = run_detached(py, || {
            self.handle.run_operation(async |client| client.lookup_entry(path, false).await)
        })?;
        Ok(entry.modified.unix_ns as f64 / 1e9)
    }

    /// Clone `snapshot` to a file at `path` that only its owner can access through a mount.
    fn _create_private_clone(
        &self,
        py: Python<'_>,
        snapshot: &Snapshot,
        path: &str,
    ) -> PyResult<()> {
        let snapshot = snapshot.get_handle()?;
        let (source, version) = (snapshot.file().key(), snapshot.version());
        run_detached(py, || {
            let change =
                NamespaceChange::CloneFile { source, version, target: Location::parse(path)? };
            let options = ChangeOptions { creation_mode: Some(0o600), ..Default::default() };
            self.handle
                .run_operation(async |client| client.change_namespace_if(change, options).await)
        })?;
        Ok(())
    }

    /// Return a client that shares this one's threads and sockets, but closes independently.
    fn _open_session(&self, py: Python<'_>) -> PyResult<Self> {
        let handle = run_detached(py, || self.handle.open_session())?;
        Ok(Self { handle, config_path: self.config_path.clone(), timeout: self.timeout })
    }

    /// Rebuild a pickled file.
    fn _attach_file(this: Py<Self>, py: Python<'_>, path: &str, state: &[u8]) -> PyResult<File> {
        let (key, fence_count, observations): FileState = decode(state).map_err(reject_pickle)?;
        let handle = run_detached(py, || {
            let file = this.get().handle.attach_file(key, fence_count)?;
            file.get_handle()?.merge_observations(&observations);
            Ok(file)
        })?;
        Ok(File::new(this, path, handle))
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        let state = run_detached(py, || Ok(encode(&self.handle.get_handle()?.get_observations())))?;
        let restore_client = py.import("piecelog.pickling")?.getattr("restore_client")?;
        (restore_client, self.get_connection_arguments(), state).into_pyobject(py)
    }

    fn __setstate__(&self, py: Python<'_>, state: &[u8]) -> PyResult<()> {
        let observations = decode(state).map_err(reject_pickle)?;
        run_detached(py, || self.handle.get_handle())?.set_observations(observations);
        Ok(())
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, py: Python<'_>, _exception: &Bound<'_, PyTuple>) {
        self.close(py);
    }

    fn __repr__(&self) -> String {
        format!("<piecelog.Client config={:?}>", self.config_path)
    }
}

/// Returns `None` if `path` is not a file.
async fn find_file_status(
    client: &piecelog_client::Client,
    path: String,
) -> piecelog_client::Result<Option<(String, FileId, FileStatus)>> {
    use ErrorKind::{InvalidArgument, IsADirectory, NotADirectory, NotFound};
    let stat = |key: FileKey| async move { Ok((key.id, client.stat_key(key).await?)) };
    match client.run_on_confirmed_path(&path, false, stat).await {
        Ok((id, status)) => Ok(Some((path, id, status))),
        Err(error)
            if matches!(error.kind, NotFound | NotADirectory | IsADirectory | InvalidArgument) =>
        {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

fn reject_pickle(error: DecodeError) -> PyErr {
    reject_argument(format!("the pickle is not from this release of piecelog: {error}"))
}
