//! Writes a tree to a store. The state of each copy is in its [`Marker`].

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use piecelog_client::{Client, ErrorKind, Inode, InodeId, Location, Version, VersionSelector};
use piecelog_proto::namespace::{
    AttributeChanges, ChangeOptions, ExpectedEntry, ModificationTime, NamespaceChange, Precondition,
};

use piecelog_proto::path::{SYNC_NAME_PREFIX, format_temporary_name};

use super::directory_tags::{Replay, list_directory_tags, remove_obsolete_tags};
use super::file::FileUpdate;
use super::marker::{MARKER_NAME, Marker, check_token, set_extended_attribute};
use super::scan::{InodeState, fetch_state, fetch_states, list_entries, list_quota_directories};
use super::writer::FileCopy;
use super::{locate_entry, look_up_directory};
use crate::content::{Source, Target};
use crate::mirror::{Entry, Mirror, Removals, Staging, is_staging_path, update_mirror};
use crate::pass::Pass;
use crate::tree::{
    Attributes, FileState, Identity, Kind, Node, Tags, Tree, is_reserved_name, is_within,
    join_path, list_ancestors, split_path,
};

pub struct StoreTarget {
    pub client: Client,
    pub path: String,
}

#[async_trait(?Send)]
impl Target for StoreTarget {
    async fn apply_tree(&self, pass: &Pass, source: &dyn Source, tree: &Tree) -> Result<()> {
        let client = &self.client;
        check_token(client)?;
        if client.lookup(&self.path).await.is_err_and(|error| error.kind == ErrorKind::NotFound) {
            let result = client.create_directory(&self.path, true).await;
            result.with_context(|| format!("cannot create directory {:?}", self.path))?;
        }
        let top = look_up_directory(client, &self.path).await?;
        let replay = Replay { pass, source, tree, client, top };
        replay.copy_directory_tags().await?;
        // The replay has left the entries of the last tag in each of these directories.
        let tagged = tree.list_tagged_directories().filter(|_| !pass.has_failures());
        let exact_directories = &Vec::from_iter(tagged.map(|(path, ..)| path));
        let mirror =
            StoreMirror { removes_tags: true, ..StoreMirror::scan(pass, client, top, "").await? };
        let removals = Removals { exact_directories, final_tree: None };
        update_mirror(pass, source, tree, &mirror, mirror.list_entries(), removals).await;
        Ok(())
    }
}

pub struct StoreMirror<'a> {
    pass: &'a Pass,
    client: &'a Client,
    top: InodeId,
    /// Whether the nodes of the update have all their tags, which those of a replay do not.
    removes_tags: bool,
    /// The entries at the time of the scan, and the states of those that may have a marker.
    inodes: BTreeMap<String, Inode>,
    states: BTreeMap<Identity, InodeState>,
    quota_directories: BTreeSet<InodeId>,
}

fn get_identity(inode: InodeId) -> Identity {
    Identity::new(0, inode.0)
}

impl<'a> StoreMirror<'a> {
    /// Lists `directory` and its ancestors. Their other entries count as not owned, unless temporary.
    pub async fn scan(
        pass: &'a Pass,
        client: &'a Client,
        top: InodeId,
        directory: &str,
    ) -> Result<Self> {
        let is_related = |path: &str| is_within(path, directory) || is_within(directory, path);
        let inodes = list_entries(pass, client, top, async |path, _| Ok(is_related(path))).await?;
        let marked = inodes.iter().filter(|(path, inode)| {
            inode.has_extended_attributes
                && (is_related(path) || is_reserved_name(split_path(path).1))
        });
        let states = fetch_states(pass, client, marked).await?;
        let states = states.into_iter().map(|(id, state)| (get_identity(id), state)).collect();
        let quota_directories = list_quota_directories(client, top).await?;
        Ok(Self { pass, client, top, removes_tags: false, states, inodes, quota_directories })
    }

    pub fn list_entries(&self) -> BTreeMap<String, Entry> {
        self.inodes.iter().map(|(path, inode)| (path.clone(), self.build_entry(inode))).collect()
    }

    fn decode_marker(&self, state: &InodeState) -> Option<Marker> {
        Marker::decode(state, self.pass.hash_source_name())
    }

    fn build_entry(&self, inode: &Inode) -> Entry {
        let state = self.states.get(&get_identity(inode.id));
        let marker = state.and_then(|state| self.decode_marker(state));
        let head_version =
            state.and_then(|state| state.status).map_or(0, |status| status.version.0);
        Entry {
            inode: get_identity(inode.id),
            is_directory: inode.is_directory(),
            is_modified: marker.as_ref().is_some_and(|marker| head_version > marker.max_version),
            origin: marker.map(|marker| marker.origin),
        }
    }

    /// Returns options under which a change fails unless `path` still has the scanned `entry`.
    async fn require_entry(&self, path: &str, entry: &Entry) -> Result<ChangeOptions> {
        let inode = self.inodes[path];
        if entry.origin.is_some() && inode.get_file().is_some() && !self.pass.options.overwrite {
            let state = fetch_state(self.client, inode).await?;
            let (marker, status) = (self.decode_marker(&state), state.status);
            ensure!(
                marker
                    .zip(status)
                    .is_some_and(|(marker, status)| status.version.0 <= marker.max_version),
                "another client has written to the target during the copy"
            );
        }
        let (location, expected) = (locate_entry(self.top, path)?, ExpectedEntry::Inode(inode.id));
        Ok(ChangeOptions {
            preconditions: vec![Precondition { location, expected }],
            ..Default::default()
        })
    }

    /// Returns a new inode at the staging path, or the file that an earlier pass has left there.
    async fn stage_inode(&self, kind: &Kind, staging: Staging<'_>) -> Result<InodeState> {
        let location = locate_entry(self.top, staging.path)?;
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
        let inode = self.client.change_namespace_if(change, options).await?;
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
        self.client.change_namespace(rename).await?;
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
        state: &InodeState,
        is_staged: bool,
    ) -> Result<Version> {
        let (key, status) =
            state.inode.get_file().zip(state.status).context("the copy is no file")?;
        let saved_marker = self.decode_marker(state).filter(|marker| marker.origin == identity);
        let new_marker = || Marker::new(self.pass.hash_source_name(), identity, state.inode.id);
        let copy = FileCopy {
            client: self.client,
            file: self.client.attach_file(key, status.fence_count),
            is_staged,
            marker: saved_marker.clone().unwrap_or_else(new_marker).into(),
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

    async fn mark_inode(&self, state: &InodeState, identity: Identity) -> Result<()> {
        let marker = self.decode_marker(state);
        if marker.as_ref().is_none_or(|marker| marker.origin != identity) {
            // The tags of a directory stay when another directory of the source takes its path.
            let tags = marker.map(|marker| marker.tags).unwrap_or_default();
            let marker = Marker::new(self.pass.hash_source_name(), identity, state.inode.id);
            Marker { tags, ..marker }.save(self.client).await?;
        }
        Ok(())
    }

    /// Changes the attributes of `state` that differ. `version` is the latest one of a file.
    async fn set_attributes(
        &self,
        state: &InodeState,
        version: Version,
        expected: &Attributes,
    ) -> Result<()> {
        let (mut inode, current) = (state.inode, &state.details.extended_attributes);
        let removed_names = current.keys().filter(|name| !expected.extended.contains_key(*name));
        for name in
            removed_names.chain(expected.extended.keys()).filter(|name| *name != MARKER_NAME)
        {
            let value = expected.extended.get(name);
            if current.get(name) != value {
                inode = set_extended_attribute(self.client, inode.id, name, value.cloned()).await?;
            }
        }
        let modified = ModificationTime { unix_ns: expected.modified_unix_ns, version };
        let changes = AttributeChanges {
            mode: Some(expected.mode)
                .filter(|&mode| mode != inode.mode && !inode.is_symbolic_link()),
            owner: expected.owner.filter(|&owner| Some(owner) != inode.owner),
            modified: Some(modified).filter(|&modified| modified != inode.modified),
            ..Default::default()
        };
        if changes != AttributeChanges::default() {
            let change = NamespaceChange::SetAttributes { location: inode.id.into(), changes };
            self.client.change_namespace(change).await?;
        }
        Ok(())
    }
}

#[async_trait(?Send)]
impl Mirror for StoreMirror<'_> {
    fn get_temporary_prefix(&self) -> String {
        SYNC_NAME_PREFIX.to_owned()
    }

    fn find_staging_directory<'a>(&self, path: &'a str) -> &'a str {
        let has_quota = |inode: &Inode| self.quota_directories.contains(&inode.id);
        let mut directories = list_ancestors(path).skip(1);
        directories.find(|&path| self.inodes.get(path).is_some_and(has_quota)).unwrap_or_default()
    }

    async fn create_directory(&self, path: &str) -> Result<()> {
        let location = locate_entry(self.top, path)?;
        self.client
            .change_namespace(NamespaceChange::CreateDirectory { location, exist_ok: false })
            .await?;
        Ok(())
    }

    async fn update_directory(&self, path: &str, identity: Identity, node: &Node) -> Result<()> {
        let (inode, details) = self.client.fetch_details(locate_entry(self.top, path)?).await?;
        ensure!(inode.is_directory(), "the directory at the target was replaced during the copy");
        let state = InodeState { inode, details, status: None, tags: Vec::new() };
        self.mark_inode(&state, identity).await?;
        if let Some((marker, tags)) = self.decode_marker(&state).zip(node.get_tags())
            && self.removes_tags
        {
            remove_obsolete_tags(self.pass, self.client, &marker, tags).await?;
        }
        self.set_attributes(&state, Version(0), &node.attributes).await
    }

    async fn update_inode(
        &self,
        source: &dyn Source,
        (identity, node): (Identity, &Node),
        existing: Option<(&str, &Entry)>,
        staging: Staging<'_>,
    ) -> Result<bool> {
        let existing = existing.map(|(_, entry)| &self.states[&entry.inode]);
        let existing = existing.filter(|state| state.has_kind(&node.kind));
        let state = match existing {
            Some(state) => state,
            None => &self.stage_inode(&node.kind, staging).await?,
        };
        let version = match node.get_file() {
            Some(file) => {
                self.update_file(source, (identity, file), state, existing.is_none()).await?
            }
            None => self.mark_inode(state, identity).await.map(|()| Version(0))?,
        };
        self.set_attributes(state, version, &node.attributes).await?;
        Ok(existing.is_none())
    }

    async fn create_link(&self, path: &str, temporary_path: &str) -> Result<()> {
        let (source, target) =
            (locate_entry(self.top, path)?, locate_entry(self.top, temporary_path)?);
        self.client.change_namespace(NamespaceChange::Link { source, target }).await?;
        Ok(())
    }

    async fn rename_entry(
        &self,
        temporary_path: &str,
        path: &str,
        replaced: Option<&Entry>,
    ) -> Result<()> {
        let (source, target) =
            (locate_entry(self.top, temporary_path)?, locate_entry(self.top, path)?);
        let options = match replaced {
            Some(entry) => self.require_entry(path, entry).await?,
            None => ChangeOptions::default(),
        };
        let change = NamespaceChange::Rename { source, target, replace: replaced.is_some() };
        self.client.change_namespace_if(change, options).await?;
        Ok(())
    }

    async fn remove_entry(&self, path: &str, entry: &Entry) -> Result<bool> {
        let marker = self.states.get(&entry.inode).and_then(|state| self.decode_marker(state));
        if let Some(marker) = marker.filter(|_| entry.is_directory) {
            remove_obsolete_tags(self.pass, self.client, &marker, &Tags::new()).await?;
            if !list_directory_tags(self.client, marker.inode).await?.is_empty() {
                return Ok(false);
            }
        }
        let change = NamespaceChange::Remove { location: locate_entry(self.top, path)? };
        match self.client.change_namespace_if(change, self.require_entry(path, entry).await?).await
        {
            Err(error) if error.kind == ErrorKind::DirectoryNotEmpty => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    async fn remove_temporary_entry(&self, temporary_path: &str) -> Result<()> {
        let remove_entry = async {
            let mut location = locate_entry(self.top, temporary_path)?;
            if is_staging_path(temporary_path) {
                location = self.exempt_from_trash(temporary_path).await?;
            }
            self.client.change_namespace(NamespaceChange::Remove { location }).await
        };
        match remove_entry.await {
            Err(error) if error.kind != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}
