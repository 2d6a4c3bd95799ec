//! Checks that the copies at a target descend from the history that a source in a store has now.
//!
//! A cluster that is formed again repeats the inode IDs and versions of its predecessor, and a
//! recovery can lose versions of which the target has the last copy.

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::content::{BLOCK_BYTES, Content, Source, TargetUpdate};
use crate::pass::{MAX_CONCURRENT_INODES, Pass};
use crate::store::StoreSource;
use crate::tree::{Identity, Tree};

/// A recovery advances the versions of each file by at least this number.
pub const MIN_SKIPPED_VERSION_COUNT: u64 = 1 << 32;
const MAX_CONCURRENT_COMPARISONS: usize = 8;

/// What a target records about the cluster of its source.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Formation {
    pub id: u64,
    /// The recoveries of the root group.
    pub recovery_count: u64,
    /// Of the identities at the target. Format version 4 recorded no formation, and used the cluster ID.
    pub scope: u64,
}

/// What a target has of an inode of the source.
#[derive(Clone)]
pub struct CopiedVersion {
    pub identity: Identity,
    /// Empty if the inode has no path at the target.
    pub path: String,
    /// Of a file. The target may have only a prefix of it.
    pub version: Option<u64>,
    /// Present if `version` was the latest one of the file.
    pub modified_unix_ns: Option<i64>,
}

/// Scans `source`, and fails if its tree would replace the copy of another history without `overwrite`.
pub async fn scan_source(
    pass: &Pass,
    source: &dyn Source,
    update: &dyn TargetUpdate,
) -> Result<(Tree, Option<Formation>)> {
    let scan_tree = async || {
        let tree = source.scan_tree(pass).await;
        tree.with_context(|| format!("cannot read the source {}", pass.source_name))
    };
    let Some(store) = source.as_store() else {
        let mut tree = scan_tree().await?;
        omit_outdated_files(pass, update, &mut tree).await?;
        return Ok((tree, None));
    };
    let (current, recorded) = (store.get_formation(), update.get_formation());
    let (copies, cluster_id) = (update.list_copies().await?, store.get_cluster_id());
    let list_copies =
        |scope| Vec::from_iter(copies.iter().filter(|copy| copy.identity.get_scope() == scope));
    let scope = match recorded {
        Some(recorded) => Some(recorded.scope).filter(|_| recorded.id == current.id),
        None => Some(cluster_id).filter(|&scope| !list_copies(scope).is_empty()),
    };
    let mut is_same = recorded.map(|recorded| recorded.id == current.id);
    if let Some(scope) = scope {
        store.set_scope(scope);
        let (tree, copies) = (scan_tree().await?, list_copies(scope));
        if is_same.is_none() {
            is_same = is_same_formation(store, update, &tree, &copies).await?;
        }
        if is_same.unwrap_or_else(|| has_file_at_copied_path(&tree, &copies)) {
            let is_recovered =
                recorded.is_some_and(|recorded| recorded.recovery_count < current.recovery_count);
            if !pass.options.overwrite {
                check_losses(store, &tree, &copies, is_recovered && pass.options.delete).await?;
            }
            return Ok((tree, Some(Formation { scope, ..current })));
        } else if is_same.is_none() {
            tracing::warn!(
                "the target may be the copy of an earlier formation, so its entries count as \
                 replaced; without --delete, those with tags stay as NAME.~N~"
            );
        }
    }
    ensure!(
        is_same != Some(false) || pass.options.overwrite,
        "the target is the copy of an earlier formation of this cluster; use --overwrite to \
         continue it from this one"
    );
    store.set_scope(current.scope);
    Ok((scan_tree().await?, Some(current)))
}

/// Removes from `tree` each outdated file of which the target has a later version.
async fn omit_outdated_files(
    pass: &Pass,
    update: &dyn TargetUpdate,
    tree: &mut Tree,
) -> Result<()> {
    let outdated = pass.take_outdated_files();
    if outdated.is_empty() {
        return Ok(());
    }
    for copy in update.list_copies().await? {
        let file = tree.nodes.get(&copy.identity).and_then(|node| node.get_file());
        if outdated.contains(&copy.identity)
            && file.is_some_and(|file| Some(file.version) < copy.version)
        {
            tree.nodes.remove(&copy.identity);
        }
    }
    tree.entries.retain(|_, identity| tree.nodes.contains_key(identity));
    Ok(())
}

/// Returns whether one of the copied files has its inode ID at its path in `tree`. This decides if the
/// source retains no copied version. A directory is no evidence, since each formation repeats its ID.
fn has_file_at_copied_path(tree: &Tree, copies: &[&CopiedVersion]) -> bool {
    let mut files = copies.iter().filter(|copy| copy.version.is_some());
    files.any(|copy| tree.entries.get(&copy.path) == Some(&copy.identity))
}

/// Compares the formations for a target without a recorded one. One copy with the commit time of its
/// version proves it. Without one, all copies must have the bytes of their versions. Returns `None`
/// if the source retains none of those versions.
async fn is_same_formation(
    store: &StoreSource,
    update: &dyn TargetUpdate,
    tree: &Tree,
    copies: &[&CopiedVersion],
) -> Result<Option<bool>> {
    let versions = || stream::iter(copies.iter().filter_map(|&copy| Some((copy, copy.version?))));
    let has_commit_time = async |(copy, version): (&CopiedVersion, u64)| {
        let Some(unix_ns) = copy.modified_unix_ns else { return Ok(false) };
        anyhow::Ok(store.fetch_commit_unix_ns(copy.identity, version).await? == Some(unix_ns))
    };
    let proofs = versions().map(has_commit_time).buffer_unordered(MAX_CONCURRENT_INODES);
    if proofs.try_any(std::future::ready).await? {
        return Ok(Some(true));
    }
    let has_equal_bytes = async |(copy, version): (&CopiedVersion, u64)| {
        let file = tree.nodes.get(&copy.identity).and_then(|node| node.get_file());
        if file.is_some_and(|file| file.version < version) {
            return Ok(Some(false));
        }
        let original = store.open_retained_content(copy.identity, version).await?;
        let Some(original) = original else { return Ok(None) };
        let Some(copy) = update.open_copy(copy).await? else { return Ok(None) };
        is_prefix(&*copy, &*original).await.map(Some)
    };
    let mut results = versions().map(has_equal_bytes).buffer_unordered(MAX_CONCURRENT_COMPARISONS);
    let mut is_same = None;
    while is_same != Some(false)
        && let Some(is_equal) = results.try_next().await?
    {
        is_same = is_equal.or(is_same);
    }
    Ok(is_same)
}

async fn is_prefix(prefix: &dyn Content, content: &dyn Content) -> Result<bool> {
    let bounds = 0..prefix.get_size();
    if bounds.end > content.get_size() {
        return Ok(false);
    }
    let mut ranges = prefix.list_data_ranges(bounds.clone()).await?;
    ranges.extend(content.list_data_ranges(bounds).await?);
    for mut range in ranges {
        while !range.is_empty() {
            let part = range.start..range.end.min((range.start + 1).next_multiple_of(BLOCK_BYTES));
            range.start = part.end;
            let part = std::slice::from_ref(&part);
            if prefix.read_ranges(part).await? != content.read_ranges(part).await? {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Fails if the source has lost the version of a copy, or with `needs_all_inodes` lacks its inode.
async fn check_losses(
    store: &StoreSource,
    tree: &Tree,
    copies: &[&CopiedVersion],
    needs_all_inodes: bool,
) -> Result<()> {
    let check_copy = async |copy: &&CopiedVersion| {
        let is_lost =
            match (tree.nodes.get(&copy.identity), copy.modified_unix_ns.and(copy.version)) {
                (None, _) => needs_all_inodes && !copy.path.is_empty(),
                (Some(node), Some(version)) => match node.get_file() {
                    Some(file) if file.version < version => true,
                    Some(file) if file.version - version >= MIN_SKIPPED_VERSION_COUNT => {
                        store.is_version_skipped(copy.identity, version).await?
                    }
                    _ => false,
                },
                _ => false,
            };
        if is_lost {
            bail!(
                "the target has data of {:?} that the source lacks since a recovery; restore what \
                 you need from the target, and then use --overwrite",
                copy.path
            );
        }
        Ok(())
    };
    stream::iter(copies).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_INODES, check_copy).await
}
