//! Builds the named tuples of `piecelog.results`.

use piecelog_client::{
    DirectoryEntry, EntryKind, FileStatus, QuotaStatus, Tag, TrashEntry, VersionSummary,
};
use pyo3::call::PyCallArgs;
use pyo3::prelude::*;

/// An instance of a class of `piecelog.results`.
pub(crate) type NamedTuple<'py> = Bound<'py, PyAny>;

pub(crate) fn build_tuple<'py>(
    py: Python<'py>,
    class_name: &str,
    fields: impl PyCallArgs<'py>,
) -> PyResult<NamedTuple<'py>> {
    // A child that is forked while another thread fills a `PyOnceLock` would wait for it for ever.
    py.import("piecelog.results")?.call_method1(class_name, fields)
}

pub(crate) fn convert_status(py: Python<'_>, status: FileStatus) -> PyResult<NamedTuple<'_>> {
    let modified_time = convert_unix_ms(status.modified_unix_ms);
    let fields = (status.version.0, status.size, status.oldest_contiguous_version.0, modified_time);
    build_tuple(py, "FileStatus", fields)
}

pub(crate) fn convert_entry(py: Python<'_>, entry: DirectoryEntry) -> PyResult<NamedTuple<'_>> {
    build_tuple(py, "DirectoryEntry", (entry.name, entry.kind == EntryKind::Directory))
}

pub(crate) fn convert_tag(py: Python<'_>, tag: Tag) -> PyResult<NamedTuple<'_>> {
    build_tuple(py, "Tag", (tag.name, tag.version.0, tag.ttl.map(|ttl| ttl.as_secs_f64())))
}

pub(crate) fn convert_summary(py: Python<'_>, summary: VersionSummary) -> PyResult<NamedTuple<'_>> {
    let VersionSummary { version, kind, size, written_bytes, tags, .. } = summary;
    let kind = format!("{kind:?}").to_lowercase();
    let commit_time = convert_unix_ms(summary.committed_unix_ms);
    build_tuple(py, "VersionSummary", (version.0, kind, size, written_bytes, commit_time, tags))
}

pub(crate) fn convert_trash_entry(py: Python<'_>, entry: TrashEntry) -> PyResult<NamedTuple<'_>> {
    let TrashEntry { path, removal, summary, removed_unix_ms, ttl } = entry;
    let (removal_time, ttl) = (convert_unix_ms(removed_unix_ms), ttl.as_secs_f64());
    let fields = (path, removal.file.id.0, summary.size, summary.tag_count, removal_time, ttl);
    build_tuple(py, "TrashEntry", fields)
}

pub(crate) fn convert_quota(py: Python<'_>, quota: QuotaStatus) -> PyResult<NamedTuple<'_>> {
    let QuotaStatus { path, limits, used_bytes, file_count, .. } = quota;
    build_tuple(py, "Quota", (path, used_bytes, limits.max_bytes, file_count, limits.max_files))
}

fn convert_unix_ms(unix_ms: u64) -> f64 {
    unix_ms as f64 / 1000.0
}
