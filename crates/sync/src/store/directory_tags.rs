//! Gives the directories in a store the tags of their sources.
//!
//! A tag can record only the live tree. So a pass *replays* the missing tags in their order: it
//! makes the directory equal to the tree of each, and tags it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use piecelog_client::{Client, ErrorKind, InodeId, NewTag};
use piecelog_proto::directory_tags::{DirectoryTag, TaggedEntry, TreeKey, TreeSelection};
use piecelog_proto::path::is_temporary_name;

use super::file::compute_ttl_tolerance;
use super::locate_entry;
use super::lock::TargetLock;
use super::marker::{Marker, hash_tag_name};
use super::scan::{InodeState, list_entries};
use super::target::StoreMirror;
use crate::content::Source;
use crate::mirror::{Entry, Mirror, OVERWRITE_HINT, Placements, Removals, update_mirror};
use crate::pass::Pass;
use crate::tree::{Identity, Kind, Tag, Tags, Tree, is_reserved_name, is_within, list_ancestors};

/// The replay of one tag can give the copy of another tagged directory a new origin.
const MAX_ROUND_COUNT: usize = 3;

pub struct Replay<'a> {
    pass: &'a Pass,
    source: &'a dyn Source,
    /// The live tree of the source.
    tree: &'a Tree,
    lock: &'a TargetLock<'a>,
    client: &'a Client,
    top: InodeId,
    start_time: Instant,
    has_changed_target: Cell<bool>,
}

struct MissingTag<'a> {
    path: &'a str,
    directory: Identity,
    name: &'a str,
    tag: Tag,
}

impl<'a> Replay<'a> {
    pub fn new(
        pass: &'a Pass,
        source: &'a dyn Source,
        tree: &'a Tree,
        lock: &'a TargetLock<'a>,
    ) -> Self {
        let (client, top, start_time) = (lock.client, lock.top, Instant::now());
        Self {
            pass,
            source,
            tree,
            lock,
            client,
            top,
            start_time,
            has_changed_target: Cell::new(false),
        }
    }

    pub fn has_changed_target(&self) -> bool {
        self.has_changed_target.get()
    }

    pub async fn copy_directory_tags(&self) -> Result<()> {
        let mut failed_paths = BTreeSet::new();
        self.move_tagged_directories(self.tree).await?;
        for round in 0..MAX_ROUND_COUNT {
            let mut missing = self.list_missing_tags().await?;
            missing.retain(|missing| !failed_paths.contains(missing.path));
            if missing.is_empty() {
                break;
            }
            // In a later round, parents come first, so that none changes a finished directory.
            if round == 0 {
                missing.sort_by_key(|missing| missing.tag.version);
            }
            self.has_changed_target.set(true);
            self.replay_tags(missing, &mut failed_paths).await;
            self.move_tagged_directories(self.tree).await?;
        }
        Ok(())
    }

    /// Records a failure for each tag that the target lacks at the end of a pass without failures.
    pub async fn report_missing_tags(&self) -> Result<()> {
        if self.has_changed_target() && !self.pass.has_failures() {
            for MissingTag { path, name, .. } in self.list_missing_tags().await? {
                self.pass.record_failure(path, &anyhow!("the target lacks the tag {name:?}"));
            }
        }
        Ok(())
    }

    /// Returns the TTL that `tag` has now. It runs only in a store.
    fn compute_ttl(&self, tag: &Tag) -> Option<Duration> {
        let elapsed = self.source.as_store().map(|_| self.start_time.elapsed()).unwrap_or_default();
        tag.ttl_seconds.map(|seconds| Duration::from_secs(seconds).saturating_sub(elapsed))
    }

    /// Only a replay changes the TTL of a copy, so this tolerates all that the passing time explains.
    fn has_current_ttl(&self, tag: &Tag, copy: &DirectoryTag) -> bool {
        let (Some(expected), Some(actual)) = (self.compute_ttl(tag), copy.ttl) else {
            return tag.ttl_seconds.is_none() && copy.ttl.is_none();
        };
        let created_time = SystemTime::UNIX_EPOCH + Duration::from_millis(copy.created_unix_ms);
        let paused_time = match self.source.as_store() {
            Some(_) => Duration::ZERO,
            None => created_time.elapsed().unwrap_or_default().min(expected / 2),
        };
        let tolerance = compute_ttl_tolerance(actual);
        expected <= actual + paused_time + tolerance
            && actual <= expected + self.pass.start_time.elapsed() + tolerance
    }

    /// The later tags of a directory wait for one that has failed, which keeps their order.
    async fn replay_tags(&self, tags: Vec<MissingTag<'a>>, failed_paths: &mut BTreeSet<&'a str>) {
        for missing in tags {
            if !failed_paths.contains(missing.path) {
                let result = self.replay_tag(&missing).await;
                let result = result.with_context(|| format!("cannot copy tag {:?}", missing.name));
                if self.pass.check_result(missing.path, result).is_none() {
                    failed_paths.insert(missing.path);
                }
            }
        }
    }

    /// Returns the tags of each directory from the first that the target lacks, ordered by path.
    async fn list_missing_tags(&self) -> Result<Vec<MissingTag<'a>>> {
        let mut missing = Vec::new();
        for (path, directory, tags) in self.tree.list_tagged_directories() {
            let (marker, copies) = self.fetch_copy(path).await?.unzip();
            let versions =
                marker.filter(|marker| marker.origin == directory).map(|marker| marker.versions);
            let (versions, copies) = (versions.unwrap_or_default(), copies.unwrap_or_default());
            let is_copied = |(name, tag): &(&String, &Tag)| {
                copies.get(*name).is_some_and(|copy| {
                    versions.get(&tag.version) == Some(&copy.key.version.0)
                        && copy.lost_file_count == 0
                        && self.has_current_ttl(tag, copy)
                })
            };
            let mut tags = Vec::from_iter(tags);
            tags.retain(|(_, tag)| self.compute_ttl(tag) != Some(Duration::ZERO));
            tags.sort_by_key(|(_, tag)| tag.version);
            let tags = tags.into_iter().skip_while(is_copied);
            missing.extend(tags.map(|(name, &tag)| MissingTag { path, directory, name, tag }));
        }
        Ok(missing)
    }

    /// Returns the marker and the tags of the owned directory at `path`.
    async fn fetch_copy(
        &self,
        path: &str,
    ) -> Result<Option<(Marker, BTreeMap<String, DirectoryTag>)>> {
        let (inode, details) = match self.client.fetch_details(locate_entry(self.top, path)?).await
        {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return Ok(None);
            }
            result => result?,
        };
        let state = InodeState { inode, details, status: None, tags: Vec::new() };
        let marker = Marker::decode(&state, self.pass.hash_source_name());
        let Some(marker) = marker.filter(|_| inode.is_directory()) else { return Ok(None) };
        let tags = list_directory_tags(self.client, inode.id).await?.into_iter();
        Ok(Some((marker, tags.map(|tag| (tag.name.clone(), tag)).collect())))
    }

    /// Renames the copy of each tagged directory to its path in `tree`, if that path is unused.
    async fn move_tagged_directories(&self, tree: &Tree) -> Result<()> {
        let tagged = BTreeSet::from_iter(
            self.tree.list_tagged_directories().map(|(_, directory, _)| directory),
        );
        let mut scan = None;
        for (path, &directory) in
            tree.entries.iter().filter(|(_, identity)| tagged.contains(identity))
        {
            let location = locate_entry(self.top, path)?;
            let lookup = self.client.resolve_location(&location, false).await;
            if !lookup.is_err_and(|error| error.kind == ErrorKind::NotFound) {
                continue;
            }
            let (mirror, entries) = match &mut scan {
                Some(scan) => scan,
                None => {
                    let mirror = StoreMirror::scan(self.pass, self.lock, "").await?;
                    let entries = mirror.list_entries(self.tree);
                    scan.insert((mirror, entries))
                }
            };
            let copy = entries.iter().find(|(old_path, entry)| {
                entry.is_directory && entry.origin == Some(directory) && !is_within(path, old_path)
            });
            let Some((old_path, _)) = copy else { continue };
            self.has_changed_target.set(true);
            let ancestors = Vec::from_iter(list_ancestors(path).skip(1));
            for ancestor in ancestors.into_iter().rev().filter(|path| !entries.contains_key(*path))
            {
                let identity = tree.entries[ancestor];
                mirror.create_directory(ancestor).await?;
                mirror.update_directory(ancestor, identity, &tree.nodes[&identity]).await?;
            }
            mirror.add_placement(old_path, path).await?;
            mirror.rename_entry(old_path, path, None).await?;
            scan = None;
        }
        Ok(())
    }

    async fn replay_tag(&self, missing: &MissingTag<'_>) -> Result<()> {
        let (pass, MissingTag { path, directory, name, tag }) = (self.pass, missing);
        let tagged = self.source.load_tagged_tree(*directory, tag.version).await?;
        let tree = self.embed_tree(path, &tagged);
        self.move_tagged_directories(&tree).await?;
        let mirror = StoreMirror::scan(pass, self.lock, path).await?;
        let entries = mirror.list_entries(&tree);
        let is_refused = |(entry_path, entry): &(&String, &Entry)| {
            !entry.is_directory && !entry.is_owned() && tree.entries.contains_key(*entry_path)
        };
        // A replay that cannot end would leave the live tree with old files of this tag.
        if let Some((entry_path, _)) = entries.iter().find(is_refused) {
            ensure!(
                pass.options.overwrite,
                "the target has {entry_path:?}, which was not copied from this source or has \
                 changed since; {OVERWRITE_HINT}"
            );
        }
        let foreign = entries.iter().find(|(entry_path, entry)| {
            is_compared(entry_path, path)
                && !entry.is_owned()
                && !tree.entries.contains_key(*entry_path)
        });
        if let Some((entry_path, _)) = foreign {
            bail!(
                "the target has {entry_path:?}, which the tag lacks and sync does not own; remove it"
            );
        }
        let failure_count = pass.count_failures();
        let removals = Removals { exact_directories: &[path], final_tree: Some(self.tree) };
        update_mirror(pass, self.source, &tree, &mirror, entries, removals).await;
        ensure!(pass.count_failures() == failure_count, "one of its entries was not copied");
        let is_related =
            async |other: &str, _| Ok(is_within(other, path) || is_within(path, other));
        let inodes = list_entries(pass, self.client, self.top, is_related).await?;
        let remaining = inodes.keys().find(|entry_path| {
            is_compared(entry_path, path) && !tree.entries.contains_key(*entry_path)
        });
        if let Some(entry_path) = remaining {
            bail!("the target has {entry_path:?}, which the tag lacks; --delete removes its tags");
        }
        let inode = inodes.get(*path).context("the directory was removed during the copy")?.id;
        let key = self.add_tag(inode, missing).await?;
        if let Err(error) = self.verify_tag(key, &tagged).await {
            self.client.remove_directory_tag_at(inode.into(), name).await?;
            return Err(error);
        }
        self.record_tag(path, tag.version, key).await?;
        pass.progress.update_counts(|counts| counts.tag_count += 1);
        Ok(())
    }

    /// Returns a tree that has `tagged` at `path`. Each file has those of its tags that precede its version.
    fn embed_tree(&self, path: &str, tagged: &Tree) -> Tree {
        let mut tree = Tree::default();
        for (relative_path, &identity) in &tagged.entries {
            let mut node = tagged.nodes[&identity].clone();
            if let (Kind::File(file), Some(tags)) =
                (&mut node.kind, self.tree.nodes.get(&identity).and_then(|node| node.get_tags()))
            {
                file.tags = tags.clone();
                file.tags.retain(|_, tag| tag.version <= file.version);
            }
            let names = [path, relative_path].into_iter().filter(|name| !name.is_empty());
            tree.insert_entry(&Vec::from_iter(names).join("/"), identity, &node);
        }
        for ancestor in list_ancestors(path).chain([""]).skip(1) {
            let identity = self.tree.entries[ancestor];
            tree.insert_entry(ancestor, identity, &self.tree.nodes[&identity]);
        }
        tree
    }

    /// Claims the name in the marker, and then adds the tag.
    async fn add_tag(&self, inode: InodeId, missing: &MissingTag<'_>) -> Result<TreeKey> {
        let (marker, copies) = self.fetch_copy(missing.path).await?.unzip();
        let mut marker = match marker {
            Some(marker) => marker,
            None => Marker {
                placements: Placements::default(),
                ..Marker::new(self.pass.hash_source_name(), missing.directory, inode)
            },
        };
        let copies = match copies {
            Some(copies) => copies.into_keys().collect(),
            None => Vec::from_iter(
                list_directory_tags(self.client, inode).await?.into_iter().map(|tag| tag.name),
            ),
        };
        let (name, replace) =
            (missing.name.to_owned(), copies.iter().any(|name| name == missing.name));
        ensure!(
            !marker.tags.insert(hash_tag_name(&name)) || !replace || self.pass.options.overwrite,
            "the target has a tag of this name that was not copied from this source; {OVERWRITE_HINT}"
        );
        marker.save(self.lock).await?;
        let ttl = self.compute_ttl(&missing.tag).map(|ttl| ttl.max(Duration::from_secs(1)));
        let tag = NewTag { name, ttl, replace };
        let version = self.client.add_directory_tag_at(inode.into(), tag).await?;
        Ok(TreeKey { directory: inode, version })
    }

    /// Fails if another client has changed the directory between its update and the tag.
    async fn verify_tag(&self, key: TreeKey, expected: &Tree) -> Result<()> {
        let entries = list_tagged_entries(self.client, key).await?;
        let is_expected =
            |(path, TaggedEntry { inode, details, content }): (String, TaggedEntry)| {
                let state = InodeState {
                    inode,
                    details,
                    status: content.map(Into::into),
                    tags: Vec::new(),
                };
                let Some(node) = expected.get_node(&path).filter(|node| state.has_kind(&node.kind))
                else {
                    return false;
                };
                let Some((file, content)) = node.get_file().zip(content) else { return true };
                Marker::decode(&state, self.pass.hash_source_name()).is_some_and(|marker| {
                    marker.origin == expected.entries[&path]
                        && marker.versions.get(&file.version) == Some(&content.version.0)
                })
            };
        ensure!(
            entries.len() == expected.entries.len() && entries.into_iter().all(is_expected),
            "another client has changed the directory at the target during the copy"
        );
        Ok(())
    }

    /// Adds the copy `key` of the tag with `version` to the marker, which forgets the tags that have ended.
    async fn record_tag(&self, path: &str, version: u64, key: TreeKey) -> Result<()> {
        let (mut marker, copies) =
            self.fetch_copy(path).await?.context("the directory has lost its marker")?;
        let versions = BTreeSet::from_iter(copies.values().map(|tag| tag.key.version.0));
        let hashes = BTreeSet::from_iter(copies.keys().map(|name| hash_tag_name(name)));
        marker.versions.retain(|_, version| versions.contains(version));
        marker.tags.retain(|hash| hashes.contains(hash));
        marker.versions.insert(version, key.version.0);
        marker.save(self.lock).await.map(drop)
    }
}

/// Returns whether a tag of `directory` would have the entry at `path`.
fn is_compared(path: &str, directory: &str) -> bool {
    let is_omitted = |name: &str| is_reserved_name(name) || is_temporary_name(name);
    is_within(path, directory) && !path.split('/').any(is_omitted)
}

/// With `delete`, removes the owned tags of the directory of `marker` that `expected` lacks.
pub async fn remove_obsolete_tags(
    pass: &Pass,
    lock: &TargetLock<'_>,
    marker: &Marker,
    expected: &Tags,
) -> Result<()> {
    let client = lock.client;
    if !pass.may_delete() || marker.tags.is_empty() {
        return Ok(());
    }
    for tag in list_directory_tags(client, marker.inode).await? {
        if marker.tags.contains(&hash_tag_name(&tag.name)) && !expected.contains_key(&tag.name) {
            lock.confirm_held().await?;
            client.remove_directory_tag_at(marker.inode.into(), &tag.name).await?;
            pass.progress.update_counts(|counts| counts.removed_count += 1);
        }
    }
    Ok(())
}

/// Omits the trees whose tags have moved to another one.
pub async fn list_directory_tags(
    client: &Client,
    directory: InodeId,
) -> piecelog_client::Result<Vec<DirectoryTag>> {
    let mut tags = client.list_directory_tags_at(directory.into()).await?;
    tags.retain(|tag| !tag.name.is_empty());
    Ok(tags)
}

pub async fn list_tagged_entries(
    client: &Client,
    key: TreeKey,
) -> piecelog_client::Result<Vec<(String, TaggedEntry)>> {
    match client.look_up_tagged(key.directory.into(), TreeSelection::Key(key)).await? {
        Some(tree) => tree.walk().await,
        None => Err(piecelog_proto::format_error!(VersionExpired, "{key:?} has ended")),
    }
}
