//! Looks up, creates, removes and renames entries.

use std::ffi::OsStr;
use std::time::Duration;

use fuser::asynchronous::EntryResponse;
use fuser::{Errno, FileAttr, Generation, INodeNo, Mode, RenameFlags};
use piecelog_client::{EntryKind, RequiredLocks, VersionSelector, parse_selector};
use piecelog_proto::limits::MAX_NAME_BYTES;
use piecelog_proto::namespace::{
    ChangeOptions, Entry, ExpectedEntry, LookupChild, LookupDetails, NamespaceChange, Owner,
    Precondition,
};
use piecelog_proto::path::StorePath;

use crate::error::{Result, convert_error, convert_namespace_error};
use crate::kernel_cache::attributes::{VersionStatus, build_attributes, get_default_owner};
use crate::kernel_cache::nodes::Node;
use crate::namespace::Namespace;

const SETGID_BIT: u16 = libc::S_ISGID as u16;

/// The path of a name in a directory, which is valid only while `parent` holds.
pub(crate) struct ChildPath {
    pub(crate) parent: Precondition,
    pub(crate) path: StorePath,
}

impl Namespace {
    pub(crate) fn build_path(&self, parent: INodeNo, name: &OsStr) -> Result<ChildPath> {
        if name.len() > MAX_NAME_BYTES {
            return Err(Errno::ENAMETOOLONG);
        }
        let parent = self.kernel.get_node(parent)?.build_precondition()?;
        let path = join_path(parent.path.as_str(), name.to_str().ok_or(Errno::EILSEQ)?);
        Ok(ChildPath { parent, path: StorePath::parse(&path).map_err(convert_error)? })
    }

    pub(crate) async fn look_up_name(
        &self,
        thread_id: u32,
        parent: INodeNo,
        name: &OsStr,
    ) -> Result<EntryResponse> {
        let parent_id = self.kernel.get_node(parent)?.get_directory_id()?;
        let path = self.build_path(parent, name)?.path;
        let mut node = self.find_node(parent_id, path.as_str()).await?;
        loop {
            self.hold_if_retried(&node).await?;
            match self.files.fetch_status(&node).await {
                // A rename may have replaced the file since the path was resolved.
                Err(Errno::ENOENT | Errno::EINVAL) => {}
                status => {
                    self.directory_lookups.record_lookup(thread_id, &node).await?;
                    let status = status?;
                    node.needs_version_number =
                        self.files.has_open_of_moved_tag(thread_id, &node, status.version);
                    return Ok(self.register_node(node, status).1);
                }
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
        (node.reported_status, node.cached_size) = (Some(status), status.size);
        let attributes = build_attributes(&node, status);
        // In an entry, `ino` is the node. Programs see only the `ino` of a later `getattr`.
        let attributes = FileAttr { ino: self.kernel.nodes.lock().add_lookup(node), ..attributes };
        (
            attributes.ino,
            EntryResponse::new(Duration::ZERO, Duration::ZERO, attributes, Generation(0)),
        )
    }

    pub(crate) async fn apply_change(
        &self,
        change: NamespaceChange,
        preconditions: Vec<Precondition>,
        creation_mode: Option<u16>,
        locks: &RequiredLocks,
    ) -> Result<Entry> {
        let options = ChangeOptions { preconditions, creation_mode };
        let result = self.client.change_namespace_under_locks(change, options, locks).await;
        result.map_err(convert_namespace_error)
    }

    /// Returns the owner to store for an entry that `creator` adds to the directory `parent`.
    fn select_owner(&self, parent: &Node, creator: fuser::Owner) -> Option<Owner> {
        let inherits_group = parent.entry.mode & SETGID_BIT != 0;
        let group_id = if inherits_group { parent.get_owner().group_id } else { creator.gid };
        let owner = Owner { user_id: creator.uid, group_id };
        (owner != get_default_owner() && self.has_inode_details()).then_some(owner)
    }

    pub(crate) async fn create_directory(
        &self,
        directory: &Node,
        ChildPath { parent, path }: ChildPath,
        mode: Mode,
        creator: fuser::Owner,
    ) -> Result<EntryResponse> {
        let (name, owner) = (path.to_string(), self.select_owner(directory, creator));
        let change = match owner {
            Some(owner) => NamespaceChange::CreateOwned { path, is_directory: true, owner },
            None => NamespaceChange::CreateDirectory { path, exist_ok: false },
        };
        let mode = mode.bits() | directory.entry.mode & SETGID_BIT;
        let locks = self.locks.table.list_change_locks(Some(creator.uid), &[]);
        let entry = self.apply_change(change, vec![parent], Some(mode), &locks).await?;
        let mut node = Node::new(name, entry);
        node.details.owner = owner;
        // A lookup of the ID could fail, although the directory has been created.
        Ok(self.register_node(node, VersionStatus::default()).1)
    }

    /// Returns the node, and whether this call has created its file.
    pub(crate) async fn create_file(
        &self,
        directory: &Node,
        ChildPath { parent, path }: ChildPath,
        mode: Mode,
        creator: fuser::Owner,
        exist_ok: bool,
    ) -> Result<(Node, bool)> {
        let (name, owner) = (path.to_string(), self.select_owner(directory, creator));
        let change = match owner {
            Some(owner) => NamespaceChange::CreateOwned { path, is_directory: false, owner },
            None => NamespaceChange::CreateFile { path, exist_ok: false },
        };
        let (mode, locks) =
            (Some(mode.bits()), self.locks.table.list_change_locks(Some(creator.uid), &[]));
        loop {
            match self.apply_change(change.clone(), vec![parent.clone()], mode, &locks).await {
                Err(Errno::EEXIST) if exist_ok => {}
                entry => {
                    let mut node = Node::new(name, entry?);
                    node.details.owner = owner;
                    return Ok((node, true));
                }
            }
            let node = match self.find_node(directory.get_directory_id()?, &name).await {
                Err(Errno::ENOENT) | Ok(Node { selector: Some(_), .. }) => continue,
                node => node?,
            };
            return Ok((node, false));
        }
    }

    pub(crate) async fn remove_path(
        &self,
        user_id: Option<u32>,
        ChildPath { parent, path }: ChildPath,
        expected: ExpectedEntry,
    ) -> Result<()> {
        let locks = self.locks.prepare_name_change(user_id, None, &path).await?;
        let preconditions = vec![parent, Precondition { path: path.clone(), expected }];
        let change = NamespaceChange::Remove { path };
        let entry = self.apply_change(change, preconditions, None, &locks).await?;
        self.files.invalidate_attributes(|node| node.entry.kind == entry.kind);
        Ok(())
    }

    pub(crate) async fn rename_path(
        &self,
        user_id: Option<u32>,
        source: ChildPath,
        target: ChildPath,
        flags: RenameFlags,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        let locks =
            self.locks.prepare_name_change(user_id, Some(&source.path), &target.path).await?;
        let change = NamespaceChange::Rename {
            source: source.path.clone(),
            target: target.path.clone(),
            replace: flags.is_empty(),
        };
        self.apply_change(change, vec![source.parent, target.parent], None, &locks).await?;
        self.files.invalidate_attributes(|node| node.path == target.path.as_str());
        self.directory_lookups.record_rename(source.path.as_str(), target.path.as_str());
        self.kernel.nodes.lock().record_rename(source.path.as_str(), target.path.as_str());
        Ok(())
    }

    /// Resolves `PATH` or, if that does not exist, `PATH@SELECTOR`. It names the parent by ID,
    /// because the kernel does not repeat a `mkdir` whose lookup fails with `ESTALE`.
    async fn find_node(&self, parent_id: u64, path: &str) -> Result<Node> {
        let name_start = path.rfind('/').map_or(0, |index| index + 1);
        let look_up_child = |path: &str| {
            let request = LookupChild { directory_id: parent_id, name: path[name_start..].into() };
            self.look_up_details(LookupDetails::Child(request))
        };
        match look_up_child(path).await {
            Err(Errno::ENOENT) => {}
            result => return Ok(Node::from_inode(path, result?)),
        }
        let (path, selector) =
            path.rsplit_once('@').filter(|(_, text)| !text.contains('/')).ok_or(Errno::ENOENT)?;
        let selector = match selector {
            "" => Some(VersionSelector::Latest),
            text => Some(parse_selector(text).map_err(|_| Errno::ENOENT)?),
        };
        let node = Node::from_inode(path, look_up_child(path).await?);
        match node.entry.kind {
            EntryKind::File(_) => Ok(Node { selector, ..node }),
            EntryKind::Directory => Err(Errno::ENOENT),
        }
    }
}

fn join_path(directory: &str, name: &str) -> String {
    format!("{}/{name}", directory.trim_end_matches('/'))
}
