//! Converts directory tags and their entries.

use piecelog_client::{
    Client, DirectoryTag, InodeId, Result, Tag, TaggedEntry, TaggedTree, TreeKey, Version,
};
use pyo3::prelude::*;

use crate::results::{NamedTuple, convert_status, convert_tag};

/// The name and the kind of an entry, and the ID and the status of a file.
pub(crate) type EntryTuple<'py> = (String, &'static str, u64, Option<NamedTuple<'py>>);

/// Builds a `piecelog.Tree`.
pub(crate) fn build_tree<'py>(
    client: Bound<'py, PyAny>,
    directory: &str,
    tree: &TaggedTree,
) -> PyResult<Bound<'py, PyAny>> {
    let (module, tag) = (client.py().import("piecelog.tree")?, tree.tag());
    let (TreeKey { directory: id, version }, path) = (tag.key, tree.format_tree_path(directory));
    module.call_method1("Tree", (client, directory, &tag.name, version.0, path, id.0))
}

pub(crate) fn convert_tree_key((directory_id, version): (u64, u64)) -> TreeKey {
    TreeKey { directory: InodeId(directory_id), version: Version(version) }
}

pub(crate) fn convert_directory_tag(py: Python<'_>, tag: DirectoryTag) -> PyResult<NamedTuple<'_>> {
    convert_tag(py, Tag { name: tag.name, version: tag.key.version, ttl: tag.ttl })
}

pub(crate) fn convert_tagged_entry(
    py: Python<'_>,
    (name, entry): (String, TaggedEntry),
) -> PyResult<EntryTuple<'_>> {
    let status = entry.content.map(|content| convert_status(py, content.into())).transpose()?;
    Ok((name, entry.inode.kind.get_name(), entry.inode.id.0, status))
}

/// Returns the entry at `path` with an empty name or, if it is a directory and `lists_directory`
/// is set, its entries. A `path` that is in no directory tag gives `None`.
pub(crate) async fn find_tagged_entries(
    client: &Client,
    path: &str,
    lists_directory: bool,
) -> Result<Option<Vec<(String, TaggedEntry)>>> {
    Ok(match client.find_tagged_path(path).await? {
        Some(tree) if lists_directory && tree.top().inode.is_directory() => {
            Some(tree.list("").await?)
        }
        tree => tree.map(|tree| vec![(String::new(), tree.top().clone())]),
    })
}
