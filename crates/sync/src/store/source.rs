//! Reads a tree of a store. It needs only a reader token.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use piecelog_client::{Client, EntryKind, ErrorKind, FileKey, InodeId, Snapshot, VersionSelector};
use piecelog_proto::path::is_temporary_name;

use super::content::select_version;
use super::marker::MARKER_NAME;
use super::scan::{InodeState, fetch_states, list_entries};
use super::{get_cluster_id, look_up_directory};
use crate::content::{Content, Source, SourceChanged};
use crate::pass::{MAX_CONCURRENT_INODES, Pass};
use crate::tree::{Attributes, FileState, Identity, Kind, Node, Tag, Tree, is_reserved_name};

/// A scan pins each file that was written within this time, because its version may expire before the copy.
const ACTIVE_FILE_AGE: Duration = Duration::from_secs(60);

pub struct StoreSource {
    client: Client,
    path: String,
    keys: RefCell<BTreeMap<Identity, FileKey>>,
    /// The pins of the last scan, and those of the scan before it, which are the bases of its diffs.
    pins: RefCell<[BTreeMap<InodeId, Snapshot>; 2]>,
}

impl StoreSource {
    pub fn new(client: Client, path: String) -> Self {
        Self { client, path, keys: RefCell::default(), pins: RefCell::default() }
    }

    fn get_identity(&self, inode: InodeId) -> Identity {
        Identity::new(get_cluster_id(&self.client), inode.0)
    }

    /// Pins the latest version of an active file, and makes that the version of `state`.
    async fn pin_active_file(&self, state: &mut InodeState) -> Result<Option<(InodeId, Snapshot)>> {
        let (Some(key), Some(status)) = (state.inode.get_file(), &mut state.status) else {
            return Ok(None);
        };
        let modified_time = SystemTime::UNIX_EPOCH + Duration::from_millis(status.modified_unix_ms);
        if modified_time.elapsed().is_ok_and(|age| age > ACTIVE_FILE_AGE) {
            return Ok(None);
        }
        let earlier_pin = self.pins.borrow()[0].get(&state.inode.id).cloned();
        let snapshot = match earlier_pin.filter(|pin| pin.version() == status.version) {
            Some(snapshot) => snapshot,
            None => match self.client.attach_file(key, 0).pin(VersionSelector::Latest).await {
                Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
                snapshot => snapshot?,
            },
        };
        (status.version, status.size) = (snapshot.version(), snapshot.size());
        Ok(Some((state.inode.id, snapshot)))
    }
}

#[async_trait(?Send)]
impl Source for StoreSource {
    async fn scan_tree(&self, pass: &Pass) -> Result<Tree> {
        let top = look_up_directory(&self.client, &self.path).await?;
        let is_listed = |name: &str| !is_reserved_name(name) && !is_temporary_name(name);
        let entries = list_entries(pass, &self.client, top, is_listed).await?;
        let mut states = fetch_states(pass, &self.client, entries.iter()).await?;
        let pins = stream::iter(states.values_mut()).map(|state| self.pin_active_file(state));
        let pins = pins.buffer_unordered(MAX_CONCURRENT_INODES).try_filter_map(futures::future::ok);
        let pins = pins.try_collect().await?;
        self.pins.replace_with(|[previous, _]| [pins, std::mem::take(previous)]);
        let (mut tree, mut keys) = (Tree::default(), BTreeMap::new());
        for (path, inode) in &entries {
            if let Some(state) = states.get(&inode.id).filter(|_| tree.has_parent_directory(path)) {
                let identity = self.get_identity(inode.id);
                tree.insert_entry(path, identity, &build_node(state)?);
                keys.extend(inode.get_file().map(|key| (identity, key)));
            }
        }
        tree.get_node("").with_context(SourceChanged::default)?;
        self.keys.replace(keys);
        Ok(tree)
    }

    async fn open_content(&self, identity: Identity, version: u64) -> Result<Arc<dyn Content>> {
        let key = *self.keys.borrow().get(&identity).with_context(SourceChanged::default)?;
        let pin = self.pins.borrow()[0].get(&key.id.into()).cloned();
        if let Some(snapshot) = pin.filter(|snapshot| snapshot.version().0 == version) {
            return Ok(Arc::new(snapshot));
        }
        match self.client.attach_file(key, 0).pin(select_version(version)).await {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::VersionExpired) => {
                Err(error).with_context(SourceChanged::default)
            }
            snapshot => Ok(Arc::new(snapshot?)),
        }
    }
}

fn build_node(state: &InodeState) -> Result<Node> {
    let kind = match state.inode.kind {
        EntryKind::Directory => Kind::Directory,
        EntryKind::File(_) => {
            let status = state.status.context("the file has no status")?;
            let tags = state.tags.iter().map(|tag| {
                let ttl_seconds = tag.ttl.map(|ttl| ttl.as_secs_f64().ceil().max(1.0) as u64);
                (tag.name.clone(), Tag { version: tag.version.0, ttl_seconds })
            });
            Kind::File(FileState {
                version: status.version.0,
                size: status.size,
                tags: tags.collect(),
            })
        }
        EntryKind::SymbolicLink { .. } => {
            Kind::SymbolicLink(state.details.link_target.clone().context("the link has no target")?)
        }
        EntryKind::Special(kind) => Kind::Special(kind),
    };
    let mut extended = state.details.extended_attributes.clone();
    extended.remove(MARKER_NAME);
    let (mode, owner) = (state.inode.mode, state.inode.owner);
    let modified_unix_ns = state.get_modified_unix_ns();
    Ok(Node { kind, attributes: Attributes { mode, owner, modified_unix_ns, extended } })
}
