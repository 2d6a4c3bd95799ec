//! Clones and restores a tree. Both make live entries equal to tagged ones, one entry at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, stream};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::namespace::{
    AttributeChanges, ChangeOptions, EntryKind, ExtendedAttributeChange, Inode, Location,
    NamespaceChange, Owner,
};
use piecelog_proto::path::is_temporary_name;
use piecelog_proto::{ErrorKind, Result, format_error};

use super::MAX_CONCURRENT_REQUESTS;
use super::live_tree::{Entries, ignore_absence};
use crate::{Client, TaggedTree};

const OWNER_WRITE_BIT: u16 = 0o200;
const WRITE_BITS: u16 = 0o222;
const ROOT_OWNER: Owner = Owner { user_id: 0, group_id: 0 };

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
        let live = self.client.walk_all_entries(&top).await?;
        let mut copy = TreeCopy::new(self, top, live).await?;
        let result = Box::pin(copy.restore_tree(self, fence)).await;
        copy.describe_failure(result)
    }

    /// Returns the copy of the tagged directories above the top that no longer exist.
    async fn plan_parents(&self) -> Result<TreeCopy<'_>> {
        let (key, top_path, mut tagged) = (self.tag().key, self.top_path(), Entries::new());
        for path in top_path.rmatch_indices('/').map(|(index, _)| &top_path[..index]) {
            let location = Location::from_name(key.directory, path)?;
            if ignore_absence(self.client.send_lookup(&location, None).await)?.is_some() {
                break;
            }
            tagged.insert(path.into(), self.client.open_tree_entry(key, path).await?.top().clone());
        }
        let (client, top) = (&self.client, key.directory.into());
        Ok(TreeCopy { client, top, tagged, live: Entries::new(), has_changed: false.into() })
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

    async fn restore_tree(&mut self, tree: &TaggedTree, fence: bool) -> Result<()> {
        let parents = tree.plan_parents().await?;
        if fence {
            self.client.fence_directory_tags(self.top.clone()).await?;
        }
        for (path, tagged) in &parents.tagged {
            // A concurrent restore of another entry may create the same directory.
            let location = parents.locate_path(path)?;
            let change = NamespaceChange::CreateDirectory { location, exist_ok: true };
            self.send_change(change, build_creation_options(&tagged.inode)).await?;
        }
        match self.apply_changes(fence).await {
            Err(error) if error.kind == ErrorKind::QuotaExceeded => {
                Box::pin(self.shrink_and_apply_changes(fence)).await?
            }
            result => result?,
        }
        for path in parents.tagged.keys().rev() {
            parents.restore_directory(path).await?;
        }
        if fence {
            // A surviving rank may have reported during the restore.
            self.client.fence_directory_tags(self.top.clone()).await?;
        }
        Ok(())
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

        // Without its temporary file, a writer or a clone can no longer publish anything.
        let temporary_paths = self.live.keys().map(String::as_str).filter(|path| {
            path.rsplit('/').next().is_some_and(is_temporary_name)
                && self.live[*path].inode.get_file().is_some()
        });
        self.remove_entries(temporary_paths.collect()).await?;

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
        self.live = self.client.walk_all_entries(&self.top).await?;
        let (mut kept_paths, obsolete_paths): (Vec<&str>, _) =
            self.live.keys().map(String::as_str).partition(|path| self.is_kept(path));
        let get_size =
            |entries: &Entries, path: &str| entries[path].content.map(|content| content.size);
        kept_paths.retain(|path| get_size(&self.tagged, path) <= get_size(&self.live, path));
        run_for_paths(&kept_paths, |path| self.restore_entry(path, fence)).await?;
        self.remove_entries(obsolete_paths).await?;
        self.live = self.client.walk_all_entries(&self.top).await?;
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

    /// If `operation` is denied, repeats it after making the entry `path` writable for its owner. The
    /// caller must restore the mode of that entry later.
    async fn run_with_write_permission<T, F: Future<Output = Result<T>>>(
        &self,
        path: &str,
        operation: impl Fn() -> F,
    ) -> Result<T> {
        let denial = match operation().await {
            Err(error) if error.kind == ErrorKind::PermissionDenied => error,
            result => return result,
        };
        let inode = self.fetch_inode(path).await?;
        if inode.mode & OWNER_WRITE_BIT != 0 {
            // A concurrent operation in the same directory may have set it.
            return operation().await;
        }
        let changes =
            AttributeChanges { mode: Some(inode.mode | OWNER_WRITE_BIT), ..Default::default() };
        match self.set_attributes(&inode, changes).await {
            Err(error) if error.kind == ErrorKind::PermissionDenied => Err(denial),
            Err(error) => Err(error),
            Ok(()) => operation().await,
        }
    }

    /// Sends a change that creates or removes the entry `path`.
    async fn send_entry_change(
        &self,
        path: &str,
        change: NamespaceChange,
        options: ChangeOptions,
    ) -> Result<Inode> {
        let send_change = || self.send_change(change.clone(), options.clone());
        match path.rsplit_once('/') {
            _ if path.is_empty() => send_change().await,
            Some((parent, _)) => self.run_with_write_permission(parent, send_change).await,
            None => self.run_with_write_permission("", send_change).await,
        }
    }

    async fn fetch_inode(&self, path: &str) -> Result<Inode> {
        Ok(self.client.send_lookup(&self.locate_path(path)?.to_last_entry(), None).await?.inode)
    }

    async fn set_attributes(&self, inode: &Inode, changes: AttributeChanges) -> Result<()> {
        let change = NamespaceChange::SetAttributes { location: inode.id.into(), changes };
        self.send_change(change, Default::default()).await.map(drop)
    }

    async fn restore_entry(&self, path: &str, fence: bool) -> Result<()> {
        let (tagged, live) = (&self.tagged[path], &self.live[path]);
        let (is_unchanged, mut inode) = (live.content == tagged.content, live.inode);
        if let Some((key, version)) = tagged.get_file_version()
            && (fence || !is_unchanged)
        {
            let file = self.client.open_key(key).await?;
            let restore_content = || file.restore(VersionSelector::Number(version), fence);
            match self.run_with_write_permission(path, restore_content).await {
                // The mode lets no user write to the file, so it needs no fence.
                Err(error)
                    if error.kind == ErrorKind::PermissionDenied
                        && is_unchanged
                        && inode.mode & WRITE_BITS == 0 => {}
                result => result.map(|_| self.has_changed.store(true, Ordering::Relaxed))?,
            }
            if inode.mode & OWNER_WRITE_BIT == 0 {
                inode = self.fetch_inode(path).await?;
            }
        }
        match tagged.inode.is_directory() {
            true => Ok(()),
            false => self.restore_attributes(path, inode).await,
        }
    }

    async fn restore_directory(&self, path: &str) -> Result<()> {
        self.restore_attributes(path, self.fetch_inode(path).await?).await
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
        ignore_absence(self.send_entry_change(path, change, options).await).map(drop)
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
        let inode =
            self.send_entry_change(path, change, build_creation_options(&tagged.inode)).await?;
        match inode.is_directory() {
            true => Ok(()),
            false => self.restore_attributes(path, inode).await,
        }
    }

    async fn link_entry(&self, first_path: &str, path: &str) -> Result<()> {
        let (source, target) = (self.locate_path(first_path)?, self.locate_path(path)?);
        self.send_entry_change(path, NamespaceChange::Link { source, target }, Default::default())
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
            let send_change = || self.send_change(change.clone(), Default::default());
            inode = self.run_with_write_permission(path, send_change).await?;
        }
        let Inode { mode, owner, .. } = tagged.inode;
        let mode_change = AttributeChanges { mode: Some(mode), ..Default::default() };
        if owner != inode.owner && self.is_kept(path) {
            let (omits_root_owner, owner) = (owner.is_none(), owner.or(Some(ROOT_OWNER)));
            let changes = AttributeChanges { owner, omits_root_owner, ..mode_change };
            match self.set_attributes(&inode, changes).await {
                // A user keeps an own entry that only root could give away, as when creating it.
                Err(error) if error.kind == ErrorKind::PermissionDenied => {}
                result => return result,
            }
        } else if mode == inode.mode {
            return Ok(());
        }
        self.set_attributes(&inode, mode_change).await
    }
}

/// A directory stays accessible to its owner until its entries exist.
fn build_creation_options(inode: &Inode) -> ChangeOptions {
    let owner_bits = if inode.is_directory() { 0o700 } else { 0 };
    let (creation_mode, creation_owner) = (Some(inode.mode | owner_bits), inode.owner);
    ChangeOptions { creation_mode, creation_owner, ..Default::default() }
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
