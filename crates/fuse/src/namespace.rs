//! Looks up, creates, removes, renames and lists entries.

use std::ffi::OsStr;
use std::time::Duration;

use fuser::asynchronous::EntryResponse;
use fuser::{Errno, FileAttr, FileType, Generation, INodeNo, Mode, RenameFlags};
use futures::{StreamExt, TryStreamExt, stream};
use piecelog_client::{DirectoryEntry, EntryKind, ErrorKind, VersionSelector, parse_selector};
use piecelog_proto::limits::MAX_NAME_BYTES;
use piecelog_proto::namespace::{
    ChangeOptions, Entry, ExpectedEntry, NamespaceChange, Precondition,
};
use piecelog_proto::path::StorePath;

use crate::attributes::{VersionStatus, build_attributes, get_file_type};
use crate::error::{Result, convert_error, convert_namespace_error};
use crate::inode_numbers::{get_directory_number, get_file_number};
use crate::mount::Mount;
use crate::nodes::Node;

/// A cached directory entry is never wrong, because every use of the node resolves its path again.
const DIRECTORY_ENTRY_TTL: Duration = Duration::from_secs(1);
/// A listing lacks the IDs of subdirectories, so each needs a lookup.
const MAX_CONCURRENT_LOOKUPS: usize = 64;

/// The entries of a directory at the time of the last read from its start.
pub(crate) type Listing = Vec<(String, INodeNo, FileType)>;

/// The path of a name in a directory, which is valid only while `parent` holds.
pub(crate) struct ChildPath {
    parent: Precondition,
    path: StorePath,
}

impl Mount {
    pub(crate) fn get_node(&self, number: INodeNo) -> Result<Node> {
        self.nodes.lock().get_node(number).cloned()
    }

    pub(crate) fn build_path(&self, parent: INodeNo, name: &OsStr) -> Result<ChildPath> {
        if name.len() > MAX_NAME_BYTES {
            return Err(Errno::ENAMETOOLONG);
        }
        let parent = self.get_node(parent)?.build_precondition()?;
        let path = join_path(parent.path.as_str(), name.to_str().ok_or(Errno::EILSEQ)?);
        Ok(ChildPath { parent, path: StorePath::parse(&path).map_err(convert_error)? })
    }

    pub(crate) async fn look_up_name(
        &self,
        parent: INodeNo,
        name: &OsStr,
    ) -> Result<EntryResponse> {
        let parent_id = self.get_node(parent)?.get_directory_id()?;
        let path = self.build_path(parent, name)?.path;
        let mut node = self.find_node(parent_id, path.as_str()).await?;
        loop {
            self.hold_if_retried(&node).await?;
            match self.fetch_status(&node).await {
                // A rename may have replaced the file since the path was resolved.
                Err(Errno::ENOENT | Errno::EINVAL) => {}
                status => return Ok(self.register_node(node, status?).1),
            }
            let previous_kind = node.entry.kind;
            node = self.find_node(parent_id, path.as_str()).await?;
            if node.entry.kind == previous_kind {
                return Err(Errno::ENOENT);
            }
        }
    }

    pub(crate) fn register_node(
        &self,
        mut node: Node,
        status: VersionStatus,
    ) -> (INodeNo, EntryResponse) {
        node.reported_status = Some(status);
        let attributes = build_attributes(&node, status);
        let entry_ttl =
            if node.directory_id.is_some() { DIRECTORY_ENTRY_TTL } else { Duration::ZERO };
        // In an entry, `ino` is the node. Programs see only the `ino` of a later `getattr`.
        let attributes = FileAttr { ino: self.nodes.lock().add_lookup(node), ..attributes };
        (attributes.ino, EntryResponse::new(Duration::ZERO, entry_ttl, attributes, Generation(0)))
    }

    pub(crate) async fn apply_change(
        &self,
        change: NamespaceChange,
        preconditions: Vec<Precondition>,
        creation_mode: Option<u16>,
    ) -> Result<Entry> {
        let options = ChangeOptions { preconditions, creation_mode };
        self.client.change_namespace_if(change, options).await.map_err(convert_namespace_error)
    }

    pub(crate) async fn create_directory(
        &self,
        ChildPath { parent, path }: ChildPath,
        mode: Mode,
    ) -> Result<EntryResponse> {
        let change = NamespaceChange::CreateDirectory { path: path.clone(), exist_ok: false };
        let entry = self.apply_change(change, vec![parent], Some(mode.bits())).await?;
        // A lookup of the ID could fail, although the directory has been created.
        Ok(self.register_node(Node::new(path.to_string(), entry), VersionStatus::default()).1)
    }

    pub(crate) async fn create_file(
        &self,
        ChildPath { parent, path }: ChildPath,
        mode: Mode,
        exist_ok: bool,
    ) -> Result<Node> {
        let change = NamespaceChange::CreateFile { path: path.clone(), exist_ok };
        let entry = self.apply_change(change, vec![parent], Some(mode.bits())).await?;
        Ok(Node::new(path.to_string(), entry))
    }

    pub(crate) async fn remove_path(
        &self,
        ChildPath { parent, path }: ChildPath,
        expected: ExpectedEntry,
    ) -> Result<()> {
        self.prepare_name_change(&path, false).await?;
        let preconditions = vec![parent, Precondition { path: path.clone(), expected }];
        self.apply_change(NamespaceChange::Remove { path }, preconditions, None).await.map(drop)
    }

    pub(crate) async fn rename_path(
        &self,
        source: ChildPath,
        target: ChildPath,
        flags: RenameFlags,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        self.prepare_name_change(&source.path, true).await?;
        self.prepare_name_change(&target.path, false).await?;
        let change = NamespaceChange::Rename {
            source: source.path.clone(),
            target: target.path.clone(),
            replace: flags.is_empty(),
        };
        self.apply_change(change, vec![source.parent, target.parent], None).await?;
        self.nodes.lock().record_rename(source.path.as_str(), target.path.as_str());
        Ok(())
    }

    pub(crate) async fn list_directory(&self, number: INodeNo) -> Result<Listing> {
        let node = self.get_node(number)?;
        let directory_id = node.get_directory_id()?;
        let (precondition, path) = (node.build_precondition()?, node.path);
        let parent_path = &path[..path.rfind('/').unwrap_or(0).max(1)];
        let entries = self.client.list_if(&path, precondition).await;
        let describe_entry = |entry: DirectoryEntry| async move {
            let number = match entry.kind {
                EntryKind::File(key) => Ok(get_file_number(key)),
                EntryKind::Directory => {
                    let inode = match entry.name.as_str() {
                        ".." => self.client.lookup_inode(parent_path).await,
                        name => self.client.lookup_child(directory_id, name).await,
                    };
                    inode.map(|inode| get_directory_number(inode.id))
                }
            };
            match number.map_err(convert_error) {
                Err(Errno::ENOENT) => Ok(None),
                number => Ok(Some((entry.name, number?, get_file_type(entry.kind)))),
            }
        };
        let parent = DirectoryEntry { name: "..".to_owned(), kind: EntryKind::Directory };
        let entries = [parent].into_iter().chain(entries.map_err(convert_namespace_error)?);
        let entries: Result<Vec<_>> = stream::iter(entries)
            .map(describe_entry)
            .buffered(MAX_CONCURRENT_LOOKUPS)
            .try_collect()
            .await;
        let mut listing =
            vec![(".".to_owned(), get_directory_number(directory_id), FileType::Directory)];
        listing.extend(entries?.into_iter().flatten());
        Ok(listing)
    }

    /// Resolves `PATH` or, if that does not exist, `PATH@SELECTOR`. It names the parent by ID,
    /// because the kernel does not repeat a `mkdir` whose lookup fails with `ESTALE`.
    async fn find_node(&self, parent_id: u64, path: &str) -> Result<Node> {
        let name_start = path.rfind('/').map_or(0, |index| index + 1);
        match self.client.lookup_child(parent_id, &path[name_start..]).await {
            Err(error) if error.kind == ErrorKind::NotFound => {}
            result => return Ok(Node::from_inode(path, result.map_err(convert_error)?)),
        }
        let (path, selector) =
            path.rsplit_once('@').filter(|(_, text)| !text.contains('/')).ok_or(Errno::ENOENT)?;
        let selector = match selector {
            "" => Some(VersionSelector::Latest),
            text => Some(parse_selector(text).map_err(|_| Errno::ENOENT)?),
        };
        let inode = self.client.lookup_child(parent_id, &path[name_start..]).await;
        let entry = inode.map_err(convert_error)?.entry;
        match entry.kind {
            EntryKind::File(_) => Ok(Node { selector, ..Node::new(path.to_owned(), entry) }),
            EntryKind::Directory => Err(Errno::ENOENT),
        }
    }
}

fn join_path(directory: &str, name: &str) -> String {
    format!("{}/{name}", directory.trim_end_matches('/'))
}
