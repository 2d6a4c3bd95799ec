//! Lists a tree of a store, and fetches what the listing lacks of each inode.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use piecelog_client::{
    Client, EntryKind, Error, ErrorKind, FileStatus, GroupId, Inode, InodeChange, InodeId, Tag,
    WatchResult,
};
use piecelog_proto::namespace::{EntryKey, InodeDetails, WatchNamespace};
use piecelog_proto::quota::ListQuotas;
use tokio::time::Instant;

use super::marker::is_marker_name;
use crate::pass::{MAX_CONCURRENT_INODES, Pass};
use crate::tree::{Attributes, Kind, join_path};

#[derive(Clone)]
pub struct InodeState {
    pub inode: Inode,
    pub details: InodeDetails,
    /// Of a file.
    pub status: Option<FileStatus>,
    /// None is newer than `status`.
    pub tags: Vec<Tag>,
}

/// Returns the inode of each relative path. It calls `enter_directory` before each listing, and
/// lists the directory only if that returns true.
pub async fn list_entries(
    pass: &Pass,
    client: &Client,
    top: InodeId,
    enter_directory: impl AsyncFn(&str, InodeId) -> piecelog_client::Result<bool>,
) -> Result<BTreeMap<String, Inode>> {
    let top_inode = client.resolve_location(&top.into(), false).await?.inode;
    let mut entries = BTreeMap::from([(String::new(), top_inode)]);
    let mut directories = vec![(String::new(), top)];
    while !directories.is_empty() {
        let list_directory = async |(path, id): (String, InodeId)| {
            let children = match enter_directory(&path, id).await {
                Ok(true) => client.list_inodes(&id.into()).await.map(|page| page.entries),
                result => result.map(|_| Vec::new()),
            };
            let children =
                if id == top { Some(children?) } else { skip_unreadable(pass, &path, children)? };
            anyhow::Ok((path, children.unwrap_or_default()))
        };
        let listings = stream::iter(std::mem::take(&mut directories)).map(list_directory);
        let mut listings = listings.buffer_unordered(MAX_CONCURRENT_INODES);
        while let Some((directory, children)) = listings.try_next().await? {
            for (name, inode) in children {
                let path = join_path(&directory, &name);
                directories.extend(inode.is_directory().then(|| (path.clone(), inode.id)));
                entries.insert(path, inode);
            }
        }
    }
    Ok(entries)
}

/// Returns the directories above and below `top` that have a quota.
pub async fn list_quota_directories(client: &Client, top: InodeId) -> Result<BTreeSet<InodeId>> {
    let request = ListQuotas { location: top.into(), includes_descendants: true };
    let deadline = Instant::now() + client.options().timeout;
    let quotas = client.router().call_group(GroupId::ROOT, &request, deadline).await;
    Ok(quotas.map_err(Error::from)?.into_iter().map(|quota| quota.directory).collect())
}

/// Returns whether `entries`, listed after `revision`, may lack an older inode that has moved between
/// two of their directories, or have one at both its paths.
pub async fn has_missed_rename(
    client: &Client,
    entries: &BTreeMap<String, Inode>,
    mut revision: u64,
) -> Result<bool> {
    let path_counts = entries.values().counts_by(|inode| inode.id);
    if entries.values().any(|inode| path_counts[&inode.id] > inode.link_count.max(1) as usize) {
        return Ok(true);
    }
    let mut known = BTreeSet::from_iter(path_counts.keys().copied());
    // The entries that unlisted inodes have got since `revision`.
    let mut new_entries = BTreeSet::new();
    let (end_revision, deadline) =
        (client.get_namespace_revision().await?, Instant::now() + client.options().timeout);
    while revision < end_revision {
        let request = WatchNamespace { after_revision: revision, poll_timeout: Duration::ZERO };
        let result = client.router().call_group(GroupId::ROOT, &request, deadline).await;
        let WatchResult::Events { events, revision: next_revision } =
            result.map_err(Error::from)?
        else {
            return has_changed_directory(client, entries, revision).await;
        };
        for event in events.into_iter().filter(|event| !path_counts.contains_key(&event.inode)) {
            let (old_entry, new_entry) = match event.change {
                InodeChange::Linked(entry) => (None, Some(entry)),
                InodeChange::Unlinked(entry) => (Some(entry), None),
                InodeChange::Moved { source, target } => (Some(source), Some(target)),
                InodeChange::AttributesSet => continue,
            };
            let is_listed = |entry: &EntryKey| known.contains(&entry.directory);
            let (old_entry, new_entry) = (old_entry.filter(is_listed), new_entry.filter(is_listed));
            let is_older =
                old_entry.is_some_and(|entry| !new_entries.remove(&(event.inode, entry)));
            if let Some(entry) = new_entry {
                new_entries.insert((event.inode, entry));
                known.insert(event.inode);
            }
            if is_older && known.contains(&event.inode) {
                return Ok(true);
            }
        }
        revision = next_revision;
    }
    Ok(false)
}

async fn has_changed_directory(
    client: &Client,
    entries: &BTreeMap<String, Inode>,
    revision: u64,
) -> Result<bool> {
    let is_changed =
        async |inode: &Inode| match client.resolve_location(&inode.id.into(), false).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(true),
            resolved => anyhow::Ok(resolved?.inode.revision > revision),
        };
    let directories = stream::iter(entries.values().filter(|inode| inode.is_directory()));
    let results = directories.map(is_changed).buffer_unordered(MAX_CONCURRENT_INODES);
    results.try_any(std::future::ready).await
}

/// Returns the state of each inode in `entries` that still exists.
pub async fn fetch_states<'a>(
    pass: &Pass,
    client: &Client,
    entries: impl Iterator<Item = (&'a String, &'a Inode)>,
) -> Result<BTreeMap<InodeId, InodeState>> {
    let inodes = BTreeMap::from_iter(entries.map(|(path, inode)| (inode.id, (path, *inode))));
    let fetch = async |(path, inode): (&String, Inode)| {
        let state = skip_unreadable(pass, path, fetch_state(client, inode).await)?;
        Ok(state.map(|state| (inode.id, state)))
    };
    let states = stream::iter(inodes.into_values()).map(fetch);
    let states = states.buffer_unordered(MAX_CONCURRENT_INODES);
    states.try_filter_map(futures::future::ok).try_collect().await
}

pub async fn fetch_state(client: &Client, inode: Inode) -> piecelog_client::Result<InodeState> {
    let (inode, details) = match inode.has_extended_attributes || inode.is_symbolic_link() {
        true => client.fetch_details(inode.id.into()).await?,
        false => (inode, InodeDetails::default()),
    };
    let mut state = InodeState { inode, details, status: None, tags: Vec::new() };
    if let Some(key) = inode.get_file() {
        let file = client.attach_file(key, 0);
        state.tags = file.list_tags().await?;
        state.status = Some(file.stat().await?);
    }
    Ok(state)
}

/// Returns `None` for an inode that has been removed, or that the token may not read.
fn skip_unreadable<T>(
    pass: &Pass,
    path: &str,
    result: piecelog_client::Result<T>,
) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        Err(error) if error.kind == ErrorKind::PermissionDenied => {
            Ok(pass.check_result(path, Err(error.into())))
        }
        result => Ok(Some(result?)),
    }
}

impl InodeState {
    /// Returns whether the inode can be updated to `kind`.
    pub fn has_kind(&self, kind: &Kind) -> bool {
        match kind {
            Kind::Directory(_) => self.inode.is_directory(),
            Kind::File(_) => self.status.is_some(),
            Kind::SymbolicLink(target) => self.details.link_target.as_ref() == Some(target),
            &Kind::Special(kind) => self.inode.kind == EntryKind::Special(kind),
        }
    }

    pub fn build_attributes(&self) -> Attributes {
        let mut extended = self.details.extended_attributes.clone();
        extended.retain(|name, _| !is_marker_name(name));
        let (mode, owner) = (self.inode.mode, self.inode.owner);
        Attributes { mode, owner, modified_unix_ns: self.get_modified_unix_ns(), extended }
    }

    pub fn get_modified_unix_ns(&self) -> i64 {
        match self.status {
            Some(status) if status.version != self.inode.modified.version => {
                (status.modified_unix_ms as i64).saturating_mul(1_000_000)
            }
            _ => self.inode.modified.unix_ns,
        }
    }
}
