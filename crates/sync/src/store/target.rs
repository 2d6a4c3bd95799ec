//! Writes a tree to a store. The state of each copy is in its [`Marker`].

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use piecelog_client::{Client, ErrorKind, Inode, InodeId, Location, Version, VersionSelector};
use piecelog_proto::codec;
use piecelog_proto::namespace::{
    AttributeChanges, ChangeOptions, ExpectedEntry, ModificationTime, NamespaceChange, Precondition,
};
use piecelog_proto::path::{
    SYNC_DIRECTORY_SUFFIX, SYNC_NAME_PREFIX, format_temporary_name, is_temporary_name,
};
use tokio::sync::Mutex;

use super::claim::is_modified;
use super::content::select_version;
use super::directory_tags::{Replay, list_directory_tags, remove_obsolete_tags};
use super::file::FileUpdate;
use super::lock::{TargetLock, format_lock_name};
use super::marker::{MARKER_NAME, Marker, check_token, is_marker_name, set_extended_attribute};
use super::scan::{InodeState, fetch_state, fetch_states, list_entries, list_quota_directories};
use super::writer::FileCopy;
use super::{find_directory, locate_entry, look_up_directory};
use crate::content::{Content, Source, Target, TargetTaken, TargetUpdate};
use crate::lineage::{CopiedVersion, Formation};
use crate::mirror::{
    Entry, Mirror, Placements, Removals, Staging, disown_displaced_entries, is_staging_path,
    update_mirror,
};
use crate::pass::Pass;
use crate::tree::{
    Attributes, FileState, Identity, Kind, Node, ROOT_OWNER, Tags, Tree, is_reserved_name,
    is_within, join_path, list_ancestors, split_path,
};

/// The directory tags of an earlier format version would include a private directory.
const PRIVATE_DIRECTORY_FORMAT_VERSION: u32 = 5;

pub struct StoreTarget {
    client: Client,
    path: String,
    /// Whether another pass has taken the lock from the last one.
    has_lost_lock: Cell<bool>,
}

impl StoreTarget {
    pub fn new(client: Client, path: String) -> Self {
        Self { client, path, has_lost_lock: Cell::new(false) }
    }
}

#[async_trait(?Send)]
impl Target for StoreTarget {
    async fn begin_update<'a>(&'a self, pass: &'a Pass) -> Result<Box<dyn TargetUpdate + 'a>> {
        let client = &self.client;
        check_token(client)?;
        if find_directory(client, &self.path).await?.is_none() {
            let result = client.create_directory(&self.path, true).await;
            result.with_context(|| format!("cannot create directory {:?}", self.path))?;
        }
        let top = look_up_directory(client, &self.path).await?;
        // Otherwise two processes would keep taking the lock from each other.
        let wait_timeout =
            if self.has_lost_lock.take() { client.options().timeout } else { Duration::ZERO };
        let lock = TargetLock::acquire(pass, client, top, wait_timeout).await;
        let lock = lock.context("cannot create the lock file")?;
        let (_, details) = client.fetch_details(top.into()).await?;
        let value = details.extended_attributes.get(&format_formation_name(pass));
        let formation = value.map(|value| codec::decode(value)).transpose()?;
        Ok(Box::new(StoreUpdate { pass, target: self, lock, formation, scan: RefCell::default() }))
    }
}

fn format_formation_name(pass: &Pass) -> String {
    format!("{MARKER_NAME}.{:016x}", pass.hash_source_name())
}

struct StoreUpdate<'a> {
    pass: &'a Pass,
    target: &'a StoreTarget,
    lock: TargetLock<'a>,
    formation: Option<Formation>,
    /// Of `list_copies`.
    scan: RefCell<Option<TargetScan>>,
}

#[async_trait(?Send)]
impl TargetUpdate for StoreUpdate<'_> {
    fn get_formation(&self) -> Option<Formation> {
        self.formation
    }

    async fn list_copies(&self) -> Result<Vec<CopiedVersion>> {
        let scan = TargetScan::fetch(self.pass, &self.lock, "").await?;
        let mut copies = Vec::new();
        for (path, inode) in &scan.inodes {
            let Some((state, marker)) = scan.find_copy(self.pass, inode) else { continue };
            let (identity, path, version, modified_unix_ns) =
                (marker.origin, path.clone(), None, None);
            let copy = CopiedVersion { identity, path, version, modified_unix_ns };
            let Some(status) = state.status else {
                copies.push(copy);
                continue;
            };
            let is_published = !is_reserved_name(split_path(&copy.path).1);
            copies.extend(marker.versions.iter().map(|(&version, &copied_version)| {
                let is_latest = is_published && copied_version == status.version.0;
                let modified_unix_ns = is_latest.then(|| state.get_modified_unix_ns());
                CopiedVersion { version: Some(version), modified_unix_ns, ..copy.clone() }
            }));
            let version = marker.checkpoint.map(|(version, _)| version);
            copies.extend(version.map(|_| CopiedVersion { version, ..copy }));
        }
        self.scan.replace(Some(scan));
        Ok(copies)
    }

    async fn open_copy(&self, copy: &CopiedVersion) -> Result<Option<Arc<dyn Content>>> {
        let selection = self.scan.borrow().as_ref().and_then(|scan| {
            let (state, marker) = scan.find_copy(self.pass, scan.inodes.get(&copy.path)?)?;
            // The head of a file with a checkpoint is a prefix.
            let version = marker.versions.get(&copy.version?).copied();
            Some((state.inode.get_file()?, version.unwrap_or(state.status?.version.0)))
        });
        let Some((key, version)) = selection else { return Ok(None) };
        match self.lock.client.attach_file(key, 0).pin(select_version(version)).await {
            Err(error) if error.kind == ErrorKind::VersionExpired => Ok(None),
            snapshot => Ok(Some(Arc::new(snapshot?))),
        }
    }

    async fn apply_tree(
        &self,
        source: &dyn Source,
        tree: &Tree,
        formation: Option<Formation>,
    ) -> Result<()> {
        let (pass, lock) = (self.pass, &self.lock);
        if formation != self.formation {
            let value = formation.map(|formation| codec::encode(&formation).into());
            set_extended_attribute(lock, lock.top, &format_formation_name(pass), value).await?;
        }
        let replay = Replay::new(pass, source, tree, lock);
        replay.copy_directory_tags().await?;
        // The replay has left the entries of the last tag in each of these directories.
        let tagged = tree.list_tagged_directories().filter(|_| !pass.has_failures());
        let exact_directories = &Vec::from_iter(tagged.map(|(path, ..)| path));
        let scan = match self.scan.take().filter(|_| !replay.has_changed_target()) {
            Some(scan) => scan,
            None => TargetScan::fetch(pass, lock, "").await?,
        };
        let mirror = StoreMirror { removes_tags: true, ..StoreMirror::new(pass, lock, scan) };
        let removals = Removals { exact_directories, final_tree: None };
        update_mirror(pass, source, tree, &mirror, mirror.list_entries(tree), removals).await;
        replay.report_missing_tags().await
    }

    async fn release_target(&self) -> Result<()> {
        let result = self.lock.release().await;
        self.target
            .has_lost_lock
            .set(result.as_ref().is_err_and(|error| error.is::<TargetTaken>()));
        result
    }
}

/// The entries at the time of a scan, and the states of those that may have a marker.
struct TargetScan {
    inodes: BTreeMap<String, Inode>,
    states: BTreeMap<Identity, InodeState>,
    /// The copies that someone else has written.
    modified: BTreeSet<InodeId>,
    quota_directories: BTreeSet<InodeId>,
}

impl TargetScan {
    fn find_copy(&self, pass: &Pass, inode: &Inode) -> Option<(&InodeState, Marker)> {
        let state = self.states.get(&get_identity(inode.id))?;
        Some((state, Marker::decode(state, pass.hash_source_name())?))
    }

    /// Lists `directory` and its ancestors. Their other entries count as not owned, unless temporary.
    async fn fetch(pass: &Pass, lock: &TargetLock<'_>, directory: &str) -> Result<Self> {
        let (client, top) = (lock.client, lock.top);
        let is_related = |path: &str| {
            is_within(path, directory)
                || is_within(directory, path)
                || is_reserved_name(split_path(path).1)
        };
        let mut inodes =
            list_entries(pass, client, top, async |path, _| Ok(is_related(path))).await?;
        inodes.remove(&format_lock_name(pass));
        inodes.retain(|path, _| !is_temporary_name(path));
        let marked =
            inodes.iter().filter(|(path, inode)| inode.has_extended_attributes && is_related(path));
        let (states, mut modified) = (fetch_states(pass, client, marked).await?, BTreeSet::new());
        for state in states.values() {
            if is_state_modified(pass, client, state).await? == Some(true) {
                modified.insert(state.inode.id);
            }
        }
        let states = states.into_iter().map(|(id, state)| (get_identity(id), state)).collect();
        let quota_directories = list_quota_directories(client, top).await?;
        Ok(Self { inodes, states, modified, quota_directories })
    }
}

/// Returns `None` unless `state` is the copy of a file.
async fn is_state_modified(
    pass: &Pass,
    client: &Client,
    state: &InodeState,
) -> Result<Option<bool>> {
    let marker = Marker::decode(state, pass.hash_source_name());
    let (Some(marker), Some(key), Some(status)) = (marker, state.inode.get_file(), state.status)
    else {
        return Ok(None);
    };
    Ok(Some(is_modified(&client.attach_file(key, 0), &marker, status.version.0).await?))
}

pub struct StoreMirror<'a> {
    pass: &'a Pass,
    lock: &'a TargetLock<'a>,
    client: &'a Client,
    top: InodeId,
    /// Whether the nodes of the update have all their tags, which those of a replay do not.
    removes_tags: bool,
    scan: TargetScan,
    /// The scanned directories and the created ones.
    directories: RefCell<BTreeMap<String, InodeId>>,
    /// The copies to which someone else has given a further entry.
    shared_inodes: RefCell<BTreeSet<Identity>>,
    /// The private directories that the update has used.
    private_paths: Mutex<BTreeSet<String>>,
}

fn get_identity(inode: InodeId) -> Identity {
    Identity::new(0, inode.0)
}

impl<'a> StoreMirror<'a> {
    pub async fn scan(pass: &'a Pass, lock: &'a TargetLock<'a>, directory: &str) -> Result<Self> {
        Ok(Self::new(pass, lock, TargetScan::fetch(pass, lock, directory).await?))
    }

    fn new(pass: &'a Pass, lock: &'a TargetLock<'a>, scan: TargetScan) -> Self {
        let directories = scan.inodes.iter().filter(|(_, inode)| inode.is_directory());
        let directories = directories.map(|(path, inode)| (path.clone(), inode.id));
        Self {
            pass,
            lock,
            client: lock.client,
            top: lock.top,
            removes_tags: false,
            directories: RefCell::new(directories.collect()),
            scan,
            shared_inodes: RefCell::default(),
            private_paths: Mutex::default(),
        }
    }

    /// Returns the entries for an update to `tree`.
    pub fn list_entries(&self, tree: &Tree) -> BTreeMap<String, Entry> {
        let inodes = self.scan.inodes.iter().filter(|(path, _)| !self.is_private_directory(path));
        let mut entries = BTreeMap::from_iter(
            inodes.map(|(path, inode)| (path.clone(), self.build_entry(path, inode))),
        );
        disown_displaced_entries(&mut entries, tree);
        let foreign = entries.values().filter(|entry| entry.origin.is_none());
        self.shared_inodes.replace(foreign.map(|entry| entry.inode).collect());
        entries
    }

    fn decode_marker(&self, state: &InodeState) -> Option<Marker> {
        Marker::decode(state, self.pass.hash_source_name())
    }

    fn build_entry(&self, path: &str, inode: &Inode) -> Entry {
        let state = self.scan.states.get(&get_identity(inode.id));
        let marker = state.and_then(|state| self.decode_marker(state));
        let placement = self.find_placement(path).filter(|_| !is_reserved_name(split_path(path).1));
        let placements = marker.as_ref().map(|marker| &marker.placements).zip(placement);
        Entry {
            inode: get_identity(inode.id),
            is_directory: inode.is_directory(),
            is_modified: self.scan.modified.contains(&inode.id),
            is_displaced: placements
                .is_some_and(|(placements, entry)| !placements.contains_entry(entry)),
            origin: marker.map(|marker| marker.origin),
        }
    }

    fn find_placement<'b>(&self, path: &'b str) -> Option<(Identity, &'b str)> {
        Some((get_identity(*self.directories.borrow().get(split_path(path).0)?), path))
    }

    /// A replay sees only a part of the target, so it keeps the placements of `marker`.
    fn build_placements(&self, marker: Option<&Marker>, paths: &[&str]) -> Placements {
        let placements = Placements::new(paths.iter().filter_map(|path| self.find_placement(path)));
        match marker.filter(|_| !self.removes_tags) {
            Some(marker) => placements.unite_with(&marker.placements),
            None => placements,
        }
    }

    fn is_private_directory(&self, path: &str) -> bool {
        split_path(path).1 == self.format_private_name()
    }

    fn format_private_name(&self) -> String {
        format!("{SYNC_NAME_PREFIX}{:016x}{SYNC_DIRECTORY_SUFFIX}", self.pass.hash_source_name())
    }

    /// Returns the location of the new entry `path`, and creates its directory if that is a private one.
    async fn locate_new_entry(&self, path: &str) -> Result<Location> {
        let (directory, mut private_paths) = (split_path(path).0, self.private_paths.lock().await);
        if self.is_private_directory(directory) && !private_paths.contains(directory) {
            let location = locate_entry(self.top, directory)?;
            let change = NamespaceChange::CreateDirectory { location, exist_ok: true };
            let options = ChangeOptions { creation_mode: Some(0o700), ..Default::default() };
            let inode = self.lock.change_namespace_if(change, options).await?;
            ensure!(
                inode.mode & 0o077 == 0 && inode.owner.is_none_or(|owner| owner.user_id == 0),
                "other users have access to the directory {directory:?} of the target; remove it"
            );
            private_paths.insert(directory.to_owned());
        }
        Ok(locate_entry(self.top, path)?)
    }

    /// Returns options under which a change fails unless `path` still has the scanned `entry`.
    async fn require_entry(&self, path: &str, entry: &Entry) -> Result<ChangeOptions> {
        let inode = self.scan.inodes[path];
        if entry.origin.is_some() && inode.get_file().is_some() && !self.pass.options.overwrite {
            let mut state = fetch_state(self.client, inode).await?;
            while is_state_modified(self.pass, self.client, &state).await? != Some(false) {
                // This pass may have updated the file through another link after the marker was read.
                let earlier = std::mem::replace(&mut state, fetch_state(self.client, inode).await?);
                ensure!(
                    self.decode_marker(&earlier) != self.decode_marker(&state),
                    "another client has written to the target during the copy"
                );
            }
        }
        let (location, expected) = (locate_entry(self.top, path)?, ExpectedEntry::Inode(inode.id));
        Ok(ChangeOptions {
            preconditions: vec![Precondition { location, expected }],
            ..Default::default()
        })
    }

    /// Returns a new inode at the staging path, or the file that an earlier pass has left there.
    async fn stage_inode(&self, kind: &Kind, staging: Staging<'_>) -> Result<InodeState> {
        let location = self.locate_new_entry(staging.path).await?;
        if staging.is_resumed {
            let inode = self.client.resolve_location(&location, false).await?.inode;
            if let (Some(key), Kind::File(_), 1) = (inode.get_file(), kind, inode.link_count) {
                // The fence stops the earlier pass, which may still run.
                self.client.open_key(key).await?.restore(VersionSelector::Latest, true).await?;
                return Ok(fetch_state(self.client, inode).await?);
            }
            self.remove_temporary_entry(staging.path).await?;
        }
        let change = match kind {
            Kind::File(_) => NamespaceChange::CreateFile { location, exist_ok: false },
            Kind::SymbolicLink(target) => {
                NamespaceChange::CreateSymbolicLink { location, target: target.clone() }
            }
            &Kind::Special(kind) => NamespaceChange::CreateSpecial { location, kind },
            Kind::Directory(_) => bail!("a directory cannot be staged"),
        };
        let creation_mode = (!matches!(kind, Kind::SymbolicLink(_))).then_some(0o600);
        let options = ChangeOptions { creation_mode, ..Default::default() };
        let inode = self.lock.change_namespace_if(change, options).await?;
        Ok(fetch_state(self.client, inode).await?)
    }

    /// Gives an abandoned staging file a temporary name and removes its tags, after which no trash
    /// policy keeps it. Returns its location.
    async fn exempt_from_trash(&self, path: &str) -> piecelog_client::Result<Location> {
        let source = locate_entry(self.top, path)?;
        let inode = self.client.resolve_location(&source, false).await?.inode;
        let Some(key) = inode.get_file().filter(|_| inode.link_count == 1) else {
            return Ok(source);
        };
        // The rename keeps a concurrent pass from publishing the file without its tags.
        let name = format_temporary_name(inode.id.0.into());
        let target = locate_entry(self.top, &join_path(split_path(path).0, &name))?;
        let rename = NamespaceChange::Rename { source, target: target.clone(), replace: false };
        self.lock.change_namespace(rename).await?;
        let file = self.client.open_key(key).await?;
        for tag in file.list_tags().await? {
            match file.remove_tag(&tag.name).await {
                Err(error) if error.kind != ErrorKind::VersionNotFound => return Err(error),
                _ => {}
            }
        }
        Ok(target)
    }

    /// Returns the latest version at the target.
    async fn update_file(
        &self,
        source: &dyn Source,
        (identity, expected): (Identity, &FileState),
        paths: &[&str],
        state: &InodeState,
        is_staged: bool,
    ) -> Result<Version> {
        let (key, status) =
            state.inode.get_file().zip(state.status).context("the copy is no file")?;
        let saved_marker = self.decode_marker(state).filter(|marker| marker.origin == identity);
        let new_marker = || Marker::new(self.pass.hash_source_name(), identity, state.inode.id);
        let placements = self.build_placements(saved_marker.as_ref(), paths);
        let copy = FileCopy {
            lock: self.lock,
            file: self.client.attach_file(key, status.fence_count),
            is_staged,
            marker: Marker { placements, ..saved_marker.clone().unwrap_or_else(new_marker) }.into(),
            saved_marker: saved_marker.into(),
            head: (status.version.0, status.size).into(),
        };
        let tags = state.tags.iter().map(|tag| (tag.name.as_str(), tag)).collect();
        let update = FileUpdate { pass: self.pass, source, copy, expected, tags };
        update.run().await?;
        if self.removes_tags {
            update.remove_obsolete_tags().await?;
        }
        Ok(Version(update.copy.get_head_version()))
    }

    async fn mark_inode(
        &self,
        state: &InodeState,
        identity: Identity,
        paths: &[&str],
    ) -> Result<()> {
        let saved = self.decode_marker(state);
        let mut marker = Marker::new(self.pass.hash_source_name(), identity, state.inode.id);
        match saved.clone() {
            Some(saved) if saved.origin == identity => marker = saved,
            // The tags of a directory stay when another directory of the source takes its path.
            Some(saved) => marker.tags = saved.tags,
            None => {}
        }
        marker.placements = self.build_placements(saved.as_ref(), paths);
        if saved.as_ref() != Some(&marker) {
            marker.save(self.lock).await?;
        }
        Ok(())
    }

    /// Returns whether an update of `state` to `node` would change the file at an entry of someone else.
    fn would_change_foreign_link(&self, state: &InodeState, node: &Node) -> bool {
        let Some((file, status)) = node.get_file().zip(state.status) else { return false };
        self.shared_inodes.borrow().contains(&get_identity(state.inode.id))
            && self
                .decode_marker(state)
                .is_some_and(|marker| marker.versions.get(&file.version) != Some(&status.version.0))
    }

    async fn set_access(&self, state: &InodeState, expected: &Attributes) -> Result<()> {
        if state.build_attributes().has_same_access(expected) {
            return Ok(());
        }
        self.set_attributes(state, None, expected).await
    }

    /// Changes the attributes of `state` that differ. `version` is the latest one of a file, and
    /// without it the modification time stays.
    async fn set_attributes(
        &self,
        state: &InodeState,
        version: Option<Version>,
        expected: &Attributes,
    ) -> Result<()> {
        let (mut inode, current) = (state.inode, &state.details.extended_attributes);
        let removed_names = current.keys().filter(|name| !expected.extended.contains_key(*name));
        for name in
            removed_names.chain(expected.extended.keys()).filter(|name| !is_marker_name(name))
        {
            let value = expected.extended.get(name);
            if current.get(name) != value {
                inode = set_extended_attribute(self.lock, inode.id, name, value.cloned()).await?;
            }
        }
        let unix_ns = expected.modified_unix_ns;
        let modified = version.map(|version| ModificationTime { unix_ns, version });
        // No request removes an owner, and an inode without one belongs to root.
        let owner = expected.owner.or(inode.owner.and(Some(ROOT_OWNER)));
        let changes = AttributeChanges {
            mode: Some(expected.mode)
                .filter(|&mode| mode != inode.mode && !inode.is_symbolic_link()),
            owner: owner.filter(|&owner| Some(owner) != inode.owner),
            modified: modified.filter(|&modified| modified != inode.modified),
            ..Default::default()
        };
        if changes != AttributeChanges::default() {
            let change = NamespaceChange::SetAttributes { location: inode.id.into(), changes };
            self.lock.change_namespace(change).await?;
        }
        Ok(())
    }
}

#[async_trait(?Send)]
impl Mirror for StoreMirror<'_> {
    fn get_private_directory(&self) -> Option<String> {
        let map = self.client.router().get_map();
        map.has_format_version(PRIVATE_DIRECTORY_FORMAT_VERSION).then(|| self.format_private_name())
    }

    fn get_temporary_prefix(&self) -> String {
        format!("{SYNC_NAME_PREFIX}{:016x}-", self.pass.hash_source_name())
    }

    fn find_staging_directory<'a>(&self, path: &'a str) -> &'a str {
        let has_quota = |inode: &Inode| self.scan.quota_directories.contains(&inode.id);
        let mut directories = list_ancestors(path).skip(1);
        directories
            .find(|&path| self.scan.inodes.get(path).is_some_and(has_quota))
            .unwrap_or_default()
    }

    async fn create_directory(&self, path: &str) -> Result<()> {
        let location = locate_entry(self.top, path)?;
        let change = NamespaceChange::CreateDirectory { location, exist_ok: false };
        let options = ChangeOptions { creation_mode: Some(0o700), ..Default::default() };
        let inode = self.lock.change_namespace_if(change, options).await?;
        self.directories.borrow_mut().insert(path.to_owned(), inode.id);
        Ok(())
    }

    async fn update_access(&self, path: &str, attributes: &Attributes) -> Result<()> {
        self.set_access(&self.scan.states[&get_identity(self.scan.inodes[path].id)], attributes)
            .await
    }

    async fn update_directory(&self, path: &str, identity: Identity, node: &Node) -> Result<()> {
        let (inode, details) = self.client.fetch_details(locate_entry(self.top, path)?).await?;
        ensure!(inode.is_directory(), "the directory at the target was replaced during the copy");
        let state = InodeState { inode, details, status: None, tags: Vec::new() };
        self.mark_inode(&state, identity, &[path]).await?;
        if let Some((marker, tags)) = self.decode_marker(&state).zip(node.get_tags())
            && self.removes_tags
        {
            remove_obsolete_tags(self.pass, self.lock, &marker, tags).await?;
        }
        self.set_attributes(&state, Some(Version(0)), &node.attributes).await
    }

    async fn update_inode(
        &self,
        source: &dyn Source,
        (identity, node): (Identity, &Node),
        paths: &[&str],
        existing: Option<(&str, &Entry)>,
        staging: Staging<'_>,
    ) -> Result<bool> {
        let existing = existing.map(|(_, entry)| &self.scan.states[&entry.inode]);
        let existing = existing.filter(|state| {
            state.has_kind(&node.kind) && !self.would_change_foreign_link(state, node)
        });
        let state = match existing {
            Some(state) => self.set_access(state, &node.attributes).await.map(|()| state)?,
            None => &self.stage_inode(&node.kind, staging).await?,
        };
        let version = match node.get_file() {
            Some(file) => {
                self.update_file(source, (identity, file), paths, state, existing.is_none()).await?
            }
            None => self.mark_inode(state, identity, paths).await.map(|()| Version(0))?,
        };
        self.set_attributes(state, Some(version), &node.attributes).await?;
        Ok(existing.is_none())
    }

    fn has_tags(&self, entry: &Entry) -> bool {
        self.scan.states.get(&entry.inode).is_some_and(|state| !state.tags.is_empty())
    }

    async fn add_placement(&self, path: &str, new_path: &str) -> Result<()> {
        let (inode, details) = self.client.fetch_details(locate_entry(self.top, path)?).await?;
        let state = InodeState { inode, details, status: None, tags: Vec::new() };
        let mut marker = self.decode_marker(&state).context("the copy has lost its marker")?;
        marker
            .placements
            .add_entry(self.find_placement(new_path).context("the copy has no parent")?);
        marker.save(self.lock).await.map(drop)
    }

    async fn create_link(&self, path: &str, temporary_path: &str) -> Result<()> {
        let (source, target) =
            (locate_entry(self.top, path)?, self.locate_new_entry(temporary_path).await?);
        self.lock.change_namespace(NamespaceChange::Link { source, target }).await?;
        Ok(())
    }

    async fn rename_entry(
        &self,
        temporary_path: &str,
        path: &str,
        replaced: Option<&Entry>,
    ) -> Result<()> {
        let (source, target) =
            (locate_entry(self.top, temporary_path)?, self.locate_new_entry(path).await?);
        let options = match replaced {
            Some(entry) => self.require_entry(path, entry).await?,
            None => ChangeOptions::default(),
        };
        let change = NamespaceChange::Rename { source, target, replace: replaced.is_some() };
        self.lock.change_namespace_if(change, options).await?;
        Ok(())
    }

    async fn remove_entry(&self, path: &str, entry: &Entry) -> Result<bool> {
        let marker = self.scan.states.get(&entry.inode).and_then(|state| self.decode_marker(state));
        if let Some(marker) = marker.filter(|_| entry.is_directory) {
            remove_obsolete_tags(self.pass, self.lock, &marker, &Tags::new()).await?;
            if !list_directory_tags(self.client, marker.inode).await?.is_empty() {
                return Ok(false);
            }
        }
        let change = NamespaceChange::Remove { location: locate_entry(self.top, path)? };
        // Like the restore of a tree, a replay removes files that nobody has asked to delete.
        let trashes_untagged_file = !self.pass.options.delete;
        let options =
            ChangeOptions { trashes_untagged_file, ..self.require_entry(path, entry).await? };
        match self.lock.change_namespace_if(change, options).await {
            Err(error) if error.kind == ErrorKind::DirectoryNotEmpty => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    async fn set_directory_aside(&self, path: &str, temporary_path: &str) -> Result<bool> {
        let directory = self.scan.inodes[path].id;
        if self.get_private_directory().is_none()
            || list_directory_tags(self.client, directory).await?.is_empty()
            || !self.client.list_inodes(&directory.into()).await?.entries.is_empty()
        {
            return Ok(false);
        }
        self.rename_entry(path, temporary_path, None).await.map(|()| true)
    }

    async fn remove_temporary_entry(&self, temporary_path: &str) -> Result<()> {
        let remove_entry = async {
            let mut location = locate_entry(self.top, temporary_path)?;
            if is_staging_path(temporary_path) {
                location = self.exempt_from_trash(temporary_path).await?;
            } else if self.scan.inodes.get(temporary_path).is_some_and(Inode::is_directory) {
                for tag in self.client.list_directory_tags_at(location.clone()).await? {
                    if !tag.name.is_empty() {
                        self.client.remove_directory_tag_at(location.clone(), &tag.name).await?;
                    }
                }
            }
            self.lock.change_namespace(NamespaceChange::Remove { location }).await
        };
        match remove_entry.await {
            Err(error) if error.kind != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    async fn remove_private_directories(&self) -> Result<()> {
        let mut paths = std::mem::take(&mut *self.private_paths.lock().await);
        paths.extend(
            self.scan.inodes.keys().filter(|path| self.is_private_directory(path)).cloned(),
        );
        // An interrupted `exempt_from_trash` leaves such a file.
        let abandoned = self.scan.inodes.keys().filter(|path| {
            let (directory, name) = split_path(path);
            self.is_private_directory(directory) && is_temporary_name(name)
        });
        for path in abandoned.chain(&paths) {
            let location = locate_entry(self.top, path)?;
            match self.lock.change_namespace(NamespaceChange::Remove { location }).await {
                Err(error)
                    if matches!(error.kind, ErrorKind::DirectoryNotEmpty | ErrorKind::NotFound) => {
                }
                result => _ = result?,
            }
        }
        Ok(())
    }
}
