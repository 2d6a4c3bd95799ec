//! `diff`, `clone` and `restore` for the trees of directory tags.

use anyhow::Result;
use piecelog_client::{Client, TaggedTree};
use serde_json::json;

use crate::arguments::{GlobalOptions, resolve_target};
use crate::output::format_table;

/// Returns the tree if `path` is a directory of a directory tag.
pub async fn find_tagged_directory(client: &Client, path: &str) -> Result<Option<TaggedTree>> {
    let tree = client.find_tagged_path(&client.expand_path(path).await?).await?;
    Ok(tree.filter(|tree| tree.top().inode.is_directory()))
}

pub async fn diff_tree(old: &TaggedTree, new: Option<&str>, options: &GlobalOptions) -> Result<()> {
    let differences = old.diff(new).await?;
    let rows = differences.iter().map(|difference| {
        let path = if difference.path.is_empty() { "." } else { &difference.path };
        [difference.kind.get_name().to_owned(), path.to_owned()]
    });
    let report = rows.clone().map(|[change, path]| json!({ "path": path, "change": change }));
    options.print_report(&Vec::from_iter(report), format_table(["CHANGE", "PATH"], rows))
}

pub async fn clone_tree(
    tree: &TaggedTree,
    source: &str,
    target: &str,
    options: &GlobalOptions,
) -> Result<()> {
    // A selector is not part of the source's name.
    let parts = source.rsplit_once('@').filter(|_| tree.top_path().is_empty());
    let target = resolve_target(parts.map_or(source, |(path, _)| path), target);
    tree.clone_to(&target).await?;
    options.print_change(&json!({ "source": source, "target": target }), "");
    Ok(())
}

pub async fn restore_tree(
    tree: &TaggedTree,
    path: &str,
    fence: bool,
    options: &GlobalOptions,
) -> Result<()> {
    tree.restore(fence).await?;
    options.print_change(&json!({ "path": path, "restored_version": tree.tag().key.version }), "");
    Ok(())
}
