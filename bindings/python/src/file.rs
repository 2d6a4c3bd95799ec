//! `piecelog.File`.

use std::{future, process};

use piecelog_client::{
    FileKey, Lock, LockKind, LockMode, NewTag, Observations, TransactionMode, Version, blocking,
};
use piecelog_proto::codec::encode;
use piecelog_proto::namespace::WRITER_LOCK_RANGE;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};

use crate::arguments::{
    Integer, Ranks, Selector, convert_condition, convert_integer, convert_range, convert_ranks,
    convert_seconds, convert_selector, convert_version,
};
use crate::buffer::{InputBuffer, WriteArguments};
use crate::call::{reject_argument, run_detached};
use crate::client::Client;
use crate::results::{NamedTuple, build_tuple, convert_status, convert_summary, convert_tag};
use crate::snapshot::{Snapshot, read_bytes};
use crate::transaction::Transaction;

/// A longer read first learns the file size, so that it can fill its result in place.
const MAX_COPIED_READ_BYTES: u64 = 4 << 20;
const WRITER_LOCK_OWNER: u64 = 1;

/// The key, the fence count and the observations in the pickle of a file.
pub(crate) type FileState = (FileKey, u64, Observations);

/// An open file. Each write is one durable version, and each read returns exactly one version.
#[pyclass(module = "piecelog", frozen)]
pub(crate) struct File {
    pub(crate) handle: blocking::File,
    client: Py<Client>,
    /// The path under which the file was opened.
    #[pyo3(get)]
    pub(crate) path: String,
}

impl File {
    pub(crate) fn new(client: Py<Client>, path: &str, handle: blocking::File) -> Self {
        Self { handle, client, path: path.to_owned() }
    }

    fn commit_write(
        &self,
        py: Python<'_>,
        arguments: &WriteArguments,
        if_unchanged_since: Option<Integer>,
    ) -> PyResult<u64> {
        let mode = convert_condition(if_unchanged_since)?;
        Ok(run_detached(py, || self.handle.write_ranges(mode, &arguments.list_ranges()?))?
            .version
            .0)
    }
}

#[pymethods]
impl File {
    /// Identifies the file in its cluster. An ID survives renames and is never reused.
    #[getter]
    fn id(&self) -> u64 {
        self.handle.key().id.0
    }

    #[getter]
    fn _cluster_id(&self) -> u64 {
        self.client.get()._cluster_id()
    }

    /// Write `data` at `offset`, and return the new version.
    ///
    /// Raise ConflictError if a version after `if_unchanged_since` touched these bytes.
    #[pyo3(signature = (offset, data, if_unchanged_since=None))]
    fn write(
        &self,
        py: Python<'_>,
        offset: Integer,
        data: InputBuffer,
        if_unchanged_since: Option<Integer>,
    ) -> PyResult<u64> {
        self.commit_write(py, &WriteArguments::new(offset, data)?, if_unchanged_since)
    }

    /// Write each `(offset, data)` of `ranges` as one version. A later range wins an overlap.
    #[pyo3(signature = (ranges, if_unchanged_since=None))]
    fn writev(
        &self,
        ranges: &Bound<'_, PyAny>,
        if_unchanged_since: Option<Integer>,
    ) -> PyResult<u64> {
        self.commit_write(ranges.py(), &WriteArguments::from_pairs(ranges)?, if_unchanged_since)
    }

    /// Write `data` in rows of `length` bytes, of which row `i` goes to `offset + i * stride`.
    #[pyo3(signature = (offset, length, stride, data, if_unchanged_since=None))]
    fn write_strided(
        &self,
        py: Python<'_>,
        offset: Integer,
        length: Integer,
        stride: Integer,
        data: InputBuffer,
        if_unchanged_since: Option<Integer>,
    ) -> PyResult<u64> {
        let arguments = WriteArguments::new_strided(offset, length, stride, data)?;
        self.commit_write(py, &arguments, if_unchanged_since)
    }

    /// Write `data` at the end of the file, and return the version and the offset.
    fn append<'py>(&self, py: Python<'py>, data: InputBuffer) -> PyResult<NamedTuple<'py>> {
        let arguments = WriteArguments::new(0, data)?;
        let append =
            || self.handle.write_ranges(TransactionMode::Append, &arguments.list_ranges()?);
        let result = run_detached(py, append)?;
        build_tuple(py, "AppendResult", (result.version.0, result.previous_size))
    }

    /// Shrink the file, or extend it with a hole.
    fn truncate(&self, py: Python<'_>, size: Integer) -> PyResult<u64> {
        let size = convert_integer("size", size)?;
        Ok(run_detached(py, || self.handle.truncate(size))?.0)
    }

    /// Start a write that streams any amount of data and becomes one version.
    ///
    /// In mode "append", offsets are relative to the end of the file. Mode "replace" discards the
    /// previous content.
    #[pyo3(signature = (mode="write", if_unchanged_since=None))]
    fn begin_transaction(
        &self,
        py: Python<'_>,
        mode: &str,
        if_unchanged_since: Option<Integer>,
    ) -> PyResult<Transaction> {
        let mode = match (mode, if_unchanged_since) {
            ("write", _) => convert_condition(if_unchanged_since)?,
            ("append", None) => TransactionMode::Append,
            ("replace", None) => TransactionMode::Replace,
            _ => {
                return Err(reject_argument(format!(
                    "mode {mode:?} must be \"write\" or, without if_unchanged_since, \"append\" \
                     or \"replace\""
                )));
            }
        };
        run_detached(py, || self.handle.begin_transaction(mode)).map(Transaction::new)
    }

    /// Read a range of `version`, by default the latest. The data is short at the end of the file.
    ///
    /// With `allow_stale`, any replica's latest version may be returned, even without a majority.
    #[pyo3(signature = (offset=0, length=None, version=None, allow_stale=false))]
    fn read<'py>(
        &self,
        py: Python<'py>,
        offset: Integer,
        length: Option<Integer>,
        version: Option<Selector>,
        allow_stale: bool,
    ) -> PyResult<NamedTuple<'py>> {
        let (offset, length) = convert_range(offset, length)?;
        let selector = convert_selector(version)?;
        let (version, data) = if length <= MAX_COPIED_READ_BYTES {
            let read = || self.handle.read_selected(offset, length, selector, allow_stale);
            let result = run_detached(py, read)?;
            (result.version, PyBytes::new(py, &result.data))
        } else {
            let open = || self.handle.open_snapshot(selector.clone(), allow_stale);
            let mut snapshot = run_detached(py, open)?;
            loop {
                snapshot = match read_bytes(py, &snapshot, offset, length)? {
                    Ok(data) => break (snapshot.version(), data),
                    Err(error) => run_detached(py, || {
                        self.handle.reselect_version(error, &selector, allow_stale)
                    })?,
                };
            }
        };
        build_tuple(py, "ReadResult", (version.0, data))
    }

    /// Describe the latest version.
    fn stat<'py>(&self, py: Python<'py>) -> PyResult<NamedTuple<'py>> {
        convert_status(py, run_detached(py, || self.handle.stat())?)
    }

    /// Keep `version`, by default the latest, readable until the returned snapshot is closed.
    #[pyo3(signature = (version=None))]
    fn pin(this: Py<Self>, py: Python<'_>, version: Option<Selector>) -> PyResult<Snapshot> {
        Snapshot::acquire(py, this, convert_selector(version)?)
    }

    /// Tag `version`, by default the latest, for `ttl` seconds or else for good, and return it.
    ///
    /// With `rank` and `rank_count`, block until every rank has called, for at most `timeout`
    /// seconds, then tag the latest version. `replace` moves an existing tag.
    #[pyo3(signature = (
        name, version=None, ttl=None, *, rank=None, rank_count=None, timeout=None, replace=false
    ))]
    #[expect(clippy::too_many_arguments, reason = "these are Python keyword arguments")]
    fn add_tag(
        &self,
        py: Python<'_>,
        name: String,
        version: Option<Selector>,
        ttl: Option<f64>,
        rank: Option<Integer>,
        rank_count: Option<Integer>,
        timeout: Option<f64>,
        replace: bool,
    ) -> PyResult<u64> {
        let tag = NewTag { name, ttl: convert_seconds("ttl", ttl)?, replace };
        let tagged_version = match (version, convert_ranks(rank, rank_count, timeout)?) {
            (version, None) => {
                let selector = convert_selector(version)?;
                run_detached(py, || self.handle.add_tag(tag, selector))
            }
            (None, Some(Ranks { rank, rank_count, timeout })) => {
                run_detached(py, || self.handle.add_collective_tag(tag, rank, rank_count, timeout))
            }
            (Some(_), Some(_)) => Err(reject_argument("a collective tag takes no version")),
        };
        Ok(tagged_version?.0)
    }

    /// Remove a tag, and return the version that it named.
    fn remove_tag(&self, py: Python<'_>, name: &str) -> PyResult<u64> {
        Ok(run_detached(py, || self.handle.remove_tag(name))?.0)
    }

    /// Return the tags, ordered by name.
    fn list_tags<'py>(&self, py: Python<'py>) -> PyResult<Vec<NamedTuple<'py>>> {
        let tags = run_detached(py, || self.handle.list_tags())?;
        tags.into_iter().map(|tag| convert_tag(py, tag)).collect()
    }

    /// Block until a version or tag exists, and return its version.
    ///
    /// Raise WaitTimeoutError after `timeout` seconds.
    #[pyo3(signature = (selector, timeout=None))]
    fn wait_for_version(
        &self,
        py: Python<'_>,
        selector: Selector,
        timeout: Option<f64>,
    ) -> PyResult<u64> {
        let selector = convert_selector(Some(selector))?;
        let timeout = convert_seconds("timeout", timeout)?;
        Ok(run_detached(py, || self.handle.wait_for_version(selector, timeout))?.0)
    }

    /// Iterate over the increasing versions, from `min_version` on, that `selector` selects.
    ///
    /// The default selects the latest version. Versions that appear in quick succession coalesce.
    #[pyo3(signature = (selector=None, min_version=0))]
    fn watch(
        &self,
        py: Python<'_>,
        selector: Option<Selector>,
        min_version: Integer,
    ) -> PyResult<Watch> {
        let selector = convert_selector(selector)?;
        let min_version = Version(convert_integer("min_version", min_version)?);
        run_detached(py, || self.handle.watch(selector, min_version)).map(Watch)
    }

    /// Describe up to `max_count` retained versions below `before`, newest first.
    #[pyo3(signature = (max_count=100, before=None))]
    fn list_versions<'py>(
        &self,
        py: Python<'py>,
        max_count: Integer,
        before: Option<Integer>,
    ) -> PyResult<Vec<NamedTuple<'py>>> {
        let before = convert_version("before", before)?;
        let max_count = convert_integer("max_count", max_count)?;
        let summaries = run_detached(py, || self.handle.list_versions(before, max_count))?;
        summaries.into_iter().map(|summary| convert_summary(py, summary)).collect()
    }

    /// Return `(offset, length)` ranges that cover every byte in which two versions differ.
    #[pyo3(signature = (old_selector, new_selector=None))]
    fn diff(
        &self,
        py: Python<'_>,
        old_selector: Selector,
        new_selector: Option<Selector>,
    ) -> PyResult<Vec<(u64, u64)>> {
        let (old, new) = (convert_selector(Some(old_selector))?, convert_selector(new_selector)?);
        let ranges = run_detached(py, || self.handle.diff(old, new))?;
        Ok(ranges.into_iter().map(|range| (range.start, range.len())).collect())
    }

    /// Create `target_path` with the content of `version`, without copying data.
    #[pyo3(signature = (target_path, version=None))]
    fn clone(
        &self,
        py: Python<'_>,
        target_path: &str,
        version: Option<Selector>,
    ) -> PyResult<Self> {
        let selector = convert_selector(version)?;
        let handle = run_detached(py, || self.handle.clone_to(target_path, selector))?;
        Ok(Self::new(self.client.clone_ref(py), target_path, handle))
    }

    /// Create a new version with the content of an old one, without copying data.
    ///
    /// With `fence`, writes through every other handle opened before raise FencedError.
    #[pyo3(signature = (selector, fence=false))]
    fn restore(&self, py: Python<'_>, selector: Selector, fence: bool) -> PyResult<u64> {
        let selector = convert_selector(Some(selector))?;
        Ok(run_detached(py, || self.handle.restore(selector, fence))?.0)
    }

    /// Return the retention policy that applies to the file.
    fn get_retention<'py>(&self, py: Python<'py>) -> PyResult<NamedTuple<'py>> {
        let policy = run_detached(py, || self.handle.get_retention())?;
        build_tuple(py, "RetentionPolicy", (policy.window.as_secs_f64(), policy.history_bytes))
    }

    /// Change the given fields of the file's retention policy.
    #[pyo3(signature = (window=None, history_bytes=None))]
    fn set_retention(
        &self,
        py: Python<'_>,
        window: Option<f64>,
        history_bytes: Option<Integer>,
    ) -> PyResult<()> {
        let window = convert_seconds("window", window)?;
        let history_bytes =
            history_bytes.map(|value| convert_integer("history_bytes", value)).transpose()?;
        run_detached(py, || self.handle.set_retention(window, history_bytes))
    }

    /// Take or release the lock that shows that the writer of a temporary file is alive.
    fn _set_writer_lock(&self, py: Python<'_>, is_locked: bool) -> PyResult<()> {
        let mode = if is_locked { LockMode::Shared } else { LockMode::Unlocked };
        let (owner, process_id) = (WRITER_LOCK_OWNER, process::id());
        let lock = Lock {
            kind: LockKind::Fcntl,
            owner,
            process_id,
            range: WRITER_LOCK_RANGE,
            mode,
            is_ofd_wait: false,
        };
        run_detached(py, || {
            self.handle.run_operation(async |file| file.set_lock(lock, future::ready(())).await)
        })?;
        Ok(())
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        let file = run_detached(py, || self.handle.get_handle())?;
        let state: FileState = (file.key(), file.fence_count(), file.get_observations());
        let arguments = (self.client.get().get_connection_arguments(), &self.path, encode(&state));
        (py.import("piecelog.pickling")?.getattr("restore_file")?, arguments).into_pyobject(py)
    }

    fn __repr__(&self) -> String {
        format!("<piecelog.File path={:?}>", self.path)
    }
}

/// The iterator that `File.watch` returns.
#[pyclass(module = "piecelog")]
pub(crate) struct Watch(blocking::Watch);

#[pymethods]
impl Watch {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&mut self, py: Python<'_>) -> PyResult<Option<u64>> {
        Ok(run_detached(py, || self.0.next().transpose())?.map(|reached| reached.version.0))
    }
}
