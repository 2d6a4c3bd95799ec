//! Clones and restores a tree. Both make live entries equal to tagged ones, one entry at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, stream};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::namespace::{
    AttributeChanges, ChangeOptions, EntryKind, ExtendedAttributeChange, Inode, Location,
    NamespaceChange,
};
use piecelog_proto::{ErrorKind, Result, format_error};

use super::MAX_CONCURRENT_REQUESTS;
use super::live_tree::{Entries, ignore_absence};
use crate::{Client, TaggedTree};

impl TaggedTree {
    /// Creates `target_path` with the entries, links, modes and owners of this tree. No data is copied.
    ///
    /// A directory appears whole or not at all. It is built beside `target_path`, so the token must
    /// be able to create entries there.
    pub async fn clone_to(&self, target_path: &str) -> Result<()> {
        let target = Location::parse(target_path)?;
        if !self.top().inode.is_directory() {
            let copy = TreeCopy::new(self, target, Entries::new()).await?;
            return copy.describe_failure(copy.apply_changes(false).await);
        }
        let build = |top| async move {
            TreeCopy::new(self, top, Entries::new()).await?.apply_changes(false).await
        };
        self.client.publish_directory(target, build).await
    }

    /// Makes the live entries at the path of the top equal to this tree, and removes all others there.
    /// The trash keeps the removed files, also those without a tag. A file that still has its path gets
    /// a new version, like [`crate::File::restore`], and any other is cloned. No data is copied.
    ///
    /// It is not atomic: a failure after the first change gives `OutcomeUnknown`. It can be repeated.
    pub async fn restore(&self, fence: bool) -> Result<()> {
        let top = self.locate_live_top()?;
        let live = self.client.walk_live_tree(&top).await?;
        let mut copy = TreeCopy::new(self, top, live).await?;
        let result = match copy.apply_changes(fence).await {
            Err(error) if error.kind == ErrorKind::QuotaExceeded => {
                Box::pin(copy.shrink_and_apply_changes(fence)).await
            }
            result => result,
        };
        copy.describe_failure(result)
    }
}

struct TreeCopy<'a> {
    client: &'a Client,
    top: Location,
    tagged: Entries,
    live: Entries,
    has_changed: AtomicBool,
}

impl<'a> TreeCopy<'a> {
    async fn new(tree: &'a TaggedTree, top: Location, live: Entries) -> Result<Self> {
        let tagged = Entries::from_iter(tree.walk().await?);
        Ok(Self { client: &tree.client, top, tagged, live, has_changed: false.into() })
    }

    fn describe_failure(&self, result: Result<()>) -> Result<()> {
        result.map_err(|error| match self.has_changed.load(Ordering::Relaxed) {
            true => {
                format_error!(OutcomeUnknown, "the tree is only partly cloned or restored: {error}")
            }
            false => error,
        })
    }

    /// Fences the writers first, and removes last what no tagged entry needs the name of.
    async fn apply_changes(&self, fence: bool) -> Result<()> {
        let (kept_paths, missing_paths): (Vec<&str>, Vec<&str>) =
            self.tagged.keys().map(String::as_str).partition(|path| self.is_kept(path));
        // The first path of each inode, to which its further paths are linked.
        let mut first_paths = BTreeMap::new();
        for &path in kept_paths.iter().chain(&missing_paths) {
            first_paths.entry(self.tagged[path].inode.id).or_insert(path);
        }
        let get_first_path = |path: &str| first_paths[&self.tagged[path].inode.id];
        let is_first = |path: &&str| get_first_path(path) == *path;

        let restored_paths = Vec::from_iter(kept_paths.iter().copied().filter(is_first));
        run_for_paths(&restored_paths, |path| self.restore_entry(path, fence)).await?;

        let obsolete_paths =
            self.live.keys().map(String::as_str).filter(|path| !self.is_kept(path));
        let (blocking_paths, extra_paths) =
            obsolete_paths.partition(|path| self.blocks_creation(path));
        self.remove_entries(blocking_paths).await?;
        let (created_paths, linked_paths): (Vec<_>, Vec<_>) =
            missing_paths.into_iter().partition(is_first);
        for paths in group_by_depth(created_paths.clone()).into_values() {
            run_for_paths(&paths, |path| self.create_entry(path)).await?;
        }
        run_for_paths(&linked_paths, |path| self.link_entry(get_first_path(path), path)).await?;
        self.remove_entries(extra_paths).await?;

        // The mode or the default ACL of a directory must not affect the creation of its entries.
        let paths = created_paths.into_iter().chain(restored_paths);
        let directories = paths.filter(|&path| self.tagged[path].inode.is_directory()).collect();
        for paths in group_by_depth(directories).into_values().rev() {
            run_for_paths(&paths, |path| self.restore_directory(path)).await?;
        }
        Ok(())
    }

    /// Like [`Self::apply_changes`], but first frees everything that the tagged tree does not need, so
    /// that the usage of a quota then only grows to that of the tagged tree.
    async fn shrink_and_apply_changes(&mut self, fence: bool) -> Result<()> {
        self.live = self.client.walk_live_tree(&self.top).await?;
        let (mut kept_paths, obsolete_paths): (Vec<&str>, _) =
            self.live.keys().map(String::as_str).partition(|path| self.is_kept(path));
        let get_size =
            |entries: &Entries, path: &str| entries[path].content.map(|content| content.size);
        kept_paths.retain(|path| get_size(&self.tagged, path) <= get_size(&self.live, path));
        run_for_paths(&kept_paths, |path| self.restore_entry(path, fence)).await?;
        self.remove_entries(obsolete_paths).await?;
        self.live = self.client.walk_live_tree(&self.top).await?;
        self.apply_changes(fence).await
    }

    /// Returns whether the live entry at `path` is the tagged file, or an equal entry of another kind.
    fn is_kept(&self, path: &str) -> bool {
        self.tagged.get(path).zip(self.live.get(path)).is_some_and(|(tagged, live)| {
            tagged.inode.kind == live.inode.kind
                && tagged.details.link_target == live.details.link_target
        })
    }

    fn blocks_creation(&self, path: &str) -> bool {
        let ancestors = path.match_indices('/').map(|(index, _)| &path[..index]);
        ancestors
            .chain(["", path])
            .any(|path| self.tagged.contains_key(path) && !self.is_kept(path))
    }

    fn locate_path(&self, path: &str) -> Result<Location> {
        let path = Location::parse(&format!("{}/{path}", self.top.path))?.path;
        Ok(Location { path, ..self.top.clone() })
    }

    async fn send_change(&self, change: NamespaceChange, options: ChangeOptions) -> Result<Inode> {
        let result = self.client.change_namespace_if(change, options).await;
        result.inspect(|_| self.has_changed.store(true, Ordering::Relaxed))
    }

    async fn restore_entry(&self, path: &str, fence: bool) -> Result<()> {
        let (tagged, live) = (&self.tagged[path], &self.live[path]);
        if let Some((key, version)) = tagged.get_file_version()
            && (fence || live.content != tagged.content)
        {
            self.client
                .open_key(key)
                .await?
                .restore(VersionSelector::Number(version), fence)
                .await?;
            self.has_changed.store(true, Ordering::Relaxed);
        }
        match tagged.inode.is_directory() {
            true => Ok(()),
            false => self.restore_attributes(path, live.inode).await,
        }
    }

    async fn restore_directory(&self, path: &str) -> Result<()> {
        let inode = self.client.send_lookup(&self.locate_path(path)?, None).await?.inode;
        self.restore_attributes(path, inode).await
    }

    async fn remove_entries(&self, paths: Vec<&str>) -> Result<()> {
        for paths in group_by_depth(paths).into_values().rev() {
            run_for_paths(&paths, |path| self.remove_entry(path)).await?;
        }
        Ok(())
    }

    async fn remove_entry(&self, path: &str) -> Result<()> {
        let change = NamespaceChange::Remove { location: self.locate_path(path)? };
        let options = ChangeOptions { trashes_untagged_file: true, ..Default::default() };
        ignore_absence(self.send_change(change, options).await).map(drop)
    }

    async fn create_entry(&self, path: &str) -> Result<()> {
        let (location, tagged) = (self.locate_path(path)?, &self.tagged[path]);
        let change = match tagged.inode.kind {
            EntryKind::File(source) => {
                let version = tagged.content.expect("a tagged file has content").version;
                NamespaceChange::CloneFile { source, version, target: location }
            }
            EntryKind::Directory => NamespaceChange::CreateDirectory { location, exist_ok: false },
            EntryKind::SymbolicLink { .. } => {
                let target = tagged.details.link_target.clone().unwrap_or_default();
                NamespaceChange::CreateSymbolicLink { location, target }
            }
            EntryKind::Special(kind) => NamespaceChange::CreateSpecial { location, kind },
        };
        let owner_bits = if tagged.inode.is_directory() { 0o700 } else { 0 };
        let (creation_mode, creation_owner) =
            (Some(tagged.inode.mode | owner_bits), tagged.inode.owner);
        let inode = self
            .send_change(
                change,
                ChangeOptions { creation_mode, creation_owner, ..Default::default() },
            )
            .await?;
        match inode.is_directory() {
            true => Ok(()),
            false => self.restore_attributes(path, inode).await,
        }
    }

    async fn link_entry(&self, first_path: &str, path: &str) -> Result<()> {
        let (source, target) = (self.locate_path(first_path)?, self.locate_path(path)?);
        self.send_change(NamespaceChange::Link { source, target }, Default::default())
            .await
            .map(drop)
    }

    /// Gives `inode` the extended attributes and the mode of the tagged entry `path`, and to a kept
    /// entry also its owner.
    async fn restore_attributes(&self, path: &str, mut inode: Inode) -> Result<()> {
        let (tagged, location) = (&self.tagged[path], Location::from(inode.id));
        let expected = &tagged.details.extended_attributes;
        let actual = match inode.has_extended_attributes {
            true => self.client.fetch_details(location.clone()).await?.1.extended_attributes,
            false => BTreeMap::new(),
        };
        // Removals come first, because the size of all attributes is limited.
        let names = BTreeSet::from_iter(
            actual.keys().chain(expected.keys()).map(|name| (expected.contains_key(name), name)),
        );
        for (_, name) in
            names.into_iter().filter(|(_, name)| expected.get(*name) != actual.get(*name))
        {
            let (name, value) = (name.clone(), expected.get(name).cloned());
            let change = ExtendedAttributeChange { name, value, ..Default::default() };
            let change =
                NamespaceChange::SetExtendedAttribute { location: location.clone(), change };
            inode = self.send_change(change, Default::default()).await?;
        }
        let changes = AttributeChanges {
            mode: Some(tagged.inode.mode).filter(|&mode| mode != inode.mode),
            owner: tagged
                .inode
                .owner
                .filter(|&owner| Some(owner) != inode.owner && self.is_kept(path)),
            ..Default::default()
        };
        if changes != AttributeChanges::default() {
            self.send_change(
                NamespaceChange::SetAttributes { location, changes },
                Default::default(),
            )
            .await?;
        }
        Ok(())
    }
}

fn group_by_depth(paths: Vec<&str>) -> BTreeMap<usize, Vec<&str>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for path in paths {
        groups.entry(path.split_terminator('/').count()).or_default().push(path);
    }
    groups
}

/// After a failure it starts no further operation, and completes those that run.
async fn run_for_paths<'a, F: Future<Output = Result<()>>>(
    paths: &[&'a str],
    operation: impl Fn(&'a str) -> F,
) -> Result<()> {
    let (mut remaining_paths, mut running, mut result) =
        (paths.iter(), stream::FuturesUnordered::new(), Ok(()));
    loop {
        while result.is_ok()
            && running.len() < MAX_CONCURRENT_REQUESTS
            && let Some(path) = remaining_paths.next()
        {
            running.push(operation(path));
        }
        let Some(outcome) = running.next().await else { return result };
        result = result.and(outcome);
    }
}
