//! Reads a tree of a store. It needs only a reader token.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use piecelog_client::{
    Client, EntryKind, ErrorKind, File, FileKey, Inode, InodeId, Snapshot, Version, VersionSelector,
};
use piecelog_proto::directory_tags::{TaggedEntry, TreeKey};
use piecelog_proto::path::{SYNC_NAME_PREFIX, is_unpublished_entry};
use piecelog_proto::reconciliation::LOST_VERSION;
use twox_hash::XxHash3_64;

use super::content::select_version;
use super::directory_tags::{list_directory_tags, list_tagged_entries};
use super::scan::{InodeState, fetch_state, fetch_states, has_missed_rename, list_entries};
use super::{get_cluster_id, locate_entry, look_up_directory};
use crate::content::{Content, Source, SourceChanged};
use crate::lineage::Formation;
use crate::pass::{MAX_CONCURRENT_INODES, Pass};
use crate::tree::{FileState, Identity, Kind, Node, Tag, Tags, Tree, is_reserved_name, split_path};

/// A scan pins each file that was written within this time, because its version may expire before the copy.
const ACTIVE_FILE_AGE: Duration = Duration::from_secs(60);
/// The most listings of a scan that renames overtake.
const MAX_LISTING_COUNT: usize = 3;

pub struct StoreSource {
    client: Client,
    path: String,
    keys: RefCell<BTreeMap<Identity, FileKey>>,
    /// The pins of the last scan, and those of the two before it, which are the bases of its diffs.
    /// A pass of `--follow` scans twice.
    pins: RefCell<[BTreeMap<InodeId, Snapshot>; 3]>,
    /// Of the identities.
    scope: Cell<u64>,
}

impl StoreSource {
    pub fn new(client: Client, path: String) -> Self {
        let (keys, pins, scope) = Default::default();
        Self { client, path, keys, pins, scope }
    }

    pub fn get_cluster_id(&self) -> u64 {
        get_cluster_id(&self.client)
    }

    /// Returns the formation with the scope for a new target.
    pub fn get_formation(&self) -> Formation {
        let map = self.client.router().get_map();
        let (id, recovery_count) = (map.formation_id, map.epoch.recovery_count);
        let scope = XxHash3_64::oneshot_with_seed(self.get_cluster_id(), &id.to_le_bytes());
        Formation { id, recovery_count, scope }
    }

    pub fn set_scope(&self, scope: u64) {
        self.scope.set(scope);
    }

    /// Returns the commit time of a retained version of a file that the last scan has listed.
    pub async fn fetch_commit_unix_ns(
        &self,
        identity: Identity,
        version: u64,
    ) -> Result<Option<i64>> {
        let Some(file) = self.find_file(identity) else { return Ok(None) };
        let summaries = match file.list_versions(Some(Version(version + 1)), 1).await {
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
            summaries => summaries?,
        };
        let summary = summaries.first().filter(|summary| summary.version.0 == version);
        Ok(summary.map(|summary| (summary.committed_unix_ms as i64).saturating_mul(1_000_000)))
    }

    /// Like [`Source::open_content`], for a version that need not exist.
    pub async fn open_retained_content(
        &self,
        identity: Identity,
        version: u64,
    ) -> Result<Option<Arc<dyn Content>>> {
        let Some(file) = self.find_file(identity) else { return Ok(None) };
        match file.pin(select_version(version)).await {
            Err(error) if is_missing_version(&error) => Ok(None),
            snapshot => Ok(Some(Arc::new(snapshot?))),
        }
    }

    /// Returns whether a recovery has lost or skipped `version`. Only the message tells that from an expiry.
    pub async fn is_version_skipped(&self, identity: Identity, version: u64) -> Result<bool> {
        let Some(file) = self.find_file(identity) else { return Ok(false) };
        match file.open_unpinned(select_version(version), false).await {
            Err(error) if is_missing_version(&error) => {
                Ok(error.message.contains("lost or skipped"))
            }
            result => Ok(result.map(|_| false)?),
        }
    }

    fn find_file(&self, identity: Identity) -> Option<File> {
        self.keys.borrow().get(&identity).map(|&key| self.client.attach_file(key, 0))
    }

    fn get_identity(&self, inode: InodeId) -> Identity {
        Identity::new(self.scope.get(), inode.0)
    }

    /// Returns the states of `entries`. If a listed inode is gone, its path gets the one that has replaced it.
    async fn fetch_current_states(
        &self,
        pass: &Pass,
        top: InodeId,
        entries: &mut BTreeMap<String, Inode>,
    ) -> Result<BTreeMap<InodeId, InodeState>> {
        let mut states = fetch_states(pass, &self.client, entries.iter()).await?;
        let missing = entries.iter().filter(|(_, inode)| !states.contains_key(&inode.id));
        let missing = missing.map(|(path, inode)| (path.clone(), inode.id));
        let fetch_replacement = async |(path, id): (String, InodeId)| {
            let inode = match self.client.resolve_location(&locate_entry(top, &path)?, false).await
            {
                // The failure of an unreadable inode has been recorded.
                Err(error)
                    if matches!(error.kind, ErrorKind::NotFound | ErrorKind::PermissionDenied) =>
                {
                    return Ok(None);
                }
                resolved => resolved.map(|resolved| resolved.inode),
            };
            let state = match inode {
                Ok(inode) if inode.id == id => return Ok(None),
                Ok(inode) if !inode.is_directory() => fetch_state(&self.client, inode).await.ok(),
                _ => None,
            };
            let state = pass.check_result(&path, state.with_context(SourceChanged::default));
            anyhow::Ok(state.map(|state| (path, state)))
        };
        let replacements = stream::iter(missing).map(fetch_replacement);
        let replacements = replacements.buffer_unordered(MAX_CONCURRENT_INODES);
        let replacements: Vec<_> =
            replacements.try_filter_map(futures::future::ok).try_collect().await?;
        // Such an inode no longer has the path at which it was built.
        let moved =
            replacements.iter().map(|(_, state)| state.inode).filter(|inode| inode.link_count == 1);
        let moved = BTreeSet::from_iter(moved.map(|inode| inode.id));
        entries.retain(|_, inode| !moved.contains(&inode.id));
        for (path, state) in replacements {
            entries.insert(path, state.inode);
            states.insert(state.inode.id, state);
        }
        Ok(states)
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
    async fn check_top(&self) -> Result<()> {
        look_up_directory(&self.client, &self.path).await.map(drop)
    }

    fn as_store(&self) -> Option<&StoreSource> {
        Some(self)
    }

    async fn scan_tree(&self, pass: &Pass) -> Result<Tree> {
        let top = look_up_directory(&self.client, &self.path).await?;
        // The tags come before the entries, so that no tag is newer than the tree.
        let directory_tags = RefCell::new(BTreeMap::new());
        let enter_directory = async |path: &str, directory: InodeId| {
            if is_unpublished_entry(split_path(path).1, EntryKind::Directory) {
                return Ok(false);
            }
            let tags = list_directory_tags(&self.client, directory).await?.into_iter();
            let tags = tags.map(|tag| (tag.name, build_tag(tag.key.version, tag.ttl)));
            directory_tags.borrow_mut().insert(directory, Tags::from_iter(tags));
            Ok(true)
        };
        let mut attempt_count = 0;
        let mut entries = loop {
            let revision = self.client.get_namespace_revision().await?;
            let mut entries = list_entries(pass, &self.client, top, &enter_directory).await?;
            // A file that leaves the private directory of another pass is new.
            entries.retain(|path, inode| !inode.is_directory() || is_copied_entry(path, inode));
            attempt_count += 1;
            if !has_missed_rename(&self.client, &entries, revision).await? {
                break entries;
            } else if attempt_count == MAX_LISTING_COUNT {
                // The failure keeps the pass from removing the copy of the missed inode.
                pass.record_failure("", &SourceChanged::default().into());
                break entries;
            }
        };
        entries.retain(|path, inode| is_copied_entry(path, inode));
        let mut states = self.fetch_current_states(pass, top, &mut entries).await?;
        let pins = stream::iter(states.values_mut()).map(|state| self.pin_active_file(state));
        let pins = pins.buffer_unordered(MAX_CONCURRENT_INODES).try_filter_map(futures::future::ok);
        let pins = pins.try_collect().await?;
        self.pins.replace_with(|[last, earlier, _]| {
            [pins, std::mem::take(last), std::mem::take(earlier)]
        });
        let (mut tree, mut keys) = (Tree::default(), BTreeMap::new());
        for (path, inode) in &entries {
            if let Some(state) = states.get(&inode.id).filter(|_| tree.has_parent_directory(path)) {
                let identity = self.get_identity(inode.id);
                let tags = directory_tags.borrow_mut().remove(&inode.id).unwrap_or_default();
                tree.insert_entry(path, identity, &build_node(state, tags)?);
                keys.extend(inode.get_file().map(|key| (identity, key)));
            }
        }
        tree.get_node("").with_context(SourceChanged::default)?;
        self.keys.replace(keys);
        Ok(tree)
    }

    async fn load_tagged_tree(&self, directory: Identity, version: u64) -> Result<Tree> {
        let key = TreeKey { directory: InodeId(directory.get_number()), version: Version(version) };
        let entries = report_source_change(list_tagged_entries(&self.client, key).await)?;
        let mut tree = Tree::default();
        for (path, TaggedEntry { inode, details, content }) in entries {
            if is_copied_entry(&path, &inode) && tree.has_parent_directory(&path) {
                // A partial replay would leave staging files that block the copy of the live files.
                ensure!(
                    content.is_none_or(|content| content.version != LOST_VERSION),
                    "a recovery has lost its version of {path:?}; remove the tag at the source"
                );
                let state = InodeState {
                    inode,
                    details,
                    status: content.map(Into::into),
                    tags: Vec::new(),
                };
                let identity = self.get_identity(inode.id);
                tree.insert_entry(&path, identity, &build_node(&state, Tags::new())?);
                self.keys.borrow_mut().extend(inode.get_file().map(|key| (identity, key)));
            }
        }
        Ok(tree)
    }

    async fn open_content(&self, identity: Identity, version: u64) -> Result<Arc<dyn Content>> {
        let key = *self.keys.borrow().get(&identity).with_context(SourceChanged::default)?;
        let pin = self.pins.borrow()[0].get(&key.id.into()).cloned();
        if let Some(snapshot) = pin.filter(|snapshot| snapshot.version().0 == version) {
            return Ok(Arc::new(snapshot));
        }
        let file = self.client.attach_file(key, 0);
        Ok(Arc::new(report_source_change(file.pin(select_version(version)).await)?))
    }
}

fn is_missing_version(error: &piecelog_client::Error) -> bool {
    matches!(
        error.kind,
        ErrorKind::NotFound | ErrorKind::VersionExpired | ErrorKind::VersionNotFound
    )
}

fn report_source_change<T>(result: piecelog_client::Result<T>) -> Result<T> {
    match result {
        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::VersionExpired) => {
            Err(error).with_context(SourceChanged::default)
        }
        result => Ok(result?),
    }
}

fn is_copied_entry(path: &str, inode: &Inode) -> bool {
    let (_, name) = split_path(path);
    // A directory tag omits each file with the prefix, but only those with a hash are temporary.
    !is_reserved_name(name)
        && (name.starts_with(SYNC_NAME_PREFIX) || !is_unpublished_entry(name, inode.kind))
}

fn build_tag(version: Version, ttl: Option<Duration>) -> Tag {
    Tag { version: version.0, ttl_seconds: ttl.map(|ttl| ttl.as_secs_f64().ceil().max(1.0) as u64) }
}

fn build_node(state: &InodeState, directory_tags: Tags) -> Result<Node> {
    let kind = match state.inode.kind {
        EntryKind::Directory => Kind::Directory(directory_tags),
        EntryKind::File(_) => {
            let status = state.status.context("the file has no status")?;
            let tags =
                state.tags.iter().map(|tag| (tag.name.clone(), build_tag(tag.version, tag.ttl)));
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
    Ok(Node { kind, attributes: state.build_attributes() })
}
