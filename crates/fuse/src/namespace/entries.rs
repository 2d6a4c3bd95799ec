//! Looks up, creates, removes and renames entries.

use std::ffi::OsStr;
use std::time::Duration;

use fuser::asynchronous::EntryResponse;
use fuser::{Errno, FileAttr, Generation, INodeNo, Mode, RenameFlags};
use piecelog_client::{
    EntryKey, EntryKind, Inode, Location, RequiredLocks, VersionSelector, parse_selector,
};
use piecelog_proto::limits::MAX_NAME_BYTES;
use piecelog_proto::namespace::{
    ChangeOptions, ExpectedEntry, NamespaceChange, Owner, Precondition,
};

use crate::error::{Result, convert_error, convert_namespace_error};
use crate::kernel_cache::attributes::{VersionStatus, build_attributes, get_default_owner};
use crate::kernel_cache::nodes::Node;
use crate::namespace::Namespace;

const SETGID_BIT: u16 = libc::S_ISGID as u16;

/// A name in a directory, whatever the current path of that directory is.
pub(crate) struct ChildEntry {
    pub(crate) key: EntryKey,
    pub(crate) location: Location,
}

impl Namespace {
    pub(crate) fn locate_child(&self, parent: INodeNo, name: &OsStr) -> Result<ChildEntry> {
        if name.len() > MAX_NAME_BYTES {
            return Err(Errno::ENAMETOOLONG);
        }
        let (directory, name) =
            (self.kernel.get_node(parent)?.entry.id, name.to_str().ok_or(Errno::EILSEQ)?);
        let location = Location::from_name(directory, name).map_err(convert_error)?;
        Ok(ChildEntry { key: EntryKey::new(directory, name), location })
    }

    pub(crate) async fn look_up_name(
        &self,
        thread_id: u32,
        parent: INodeNo,
        name: &OsStr,
    ) -> Result<EntryResponse> {
        let child = self.locate_child(parent, name)?;
        let mut node = self.find_node(&child).await?;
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
            node = self.find_node(&child).await?;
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
        options: ChangeOptions,
        locks: &RequiredLocks,
    ) -> Result<Inode> {
        let result = self.client.change_namespace_under_locks(change, options, locks).await;
        result.map_err(convert_namespace_error)
    }

    pub(crate) async fn create_directory(
        &self,
        directory: &Node,
        ChildEntry { key, location }: ChildEntry,
        mode: Mode,
        creator: fuser::Owner,
    ) -> Result<EntryResponse> {
        let mode = mode.bits() | directory.entry.mode & SETGID_BIT;
        let change = NamespaceChange::CreateDirectory { location, exist_ok: false };
        let options = build_creation_options(directory, mode, creator);
        let locks = self.locks.table.list_change_locks(Some(creator.uid), &[]);
        let node = Node::new(key, self.apply_change(change, options, &locks).await?);
        Ok(self.register_node(node, VersionStatus::default()).1)
    }

    /// Returns the node, and whether this call has created its file.
    pub(crate) async fn create_file(
        &self,
        directory: &Node,
        child: ChildEntry,
        mode: Mode,
        creator: fuser::Owner,
        exist_ok: bool,
    ) -> Result<(Node, bool)> {
        let change =
            NamespaceChange::CreateFile { location: child.location.clone(), exist_ok: false };
        let options = build_creation_options(directory, mode.bits(), creator);
        let locks = self.locks.table.list_change_locks(Some(creator.uid), &[]);
        loop {
            match self.apply_change(change.clone(), options.clone(), &locks).await {
                Err(Errno::EEXIST) if exist_ok => {}
                inode => return Ok((Node::new(child.key, inode?), true)),
            }
            let node = match self.find_node(&child).await {
                Err(Errno::ENOENT) | Ok(Node { selector: Some(_), .. }) => continue,
                node => node?,
            };
            return Ok((node, false));
        }
    }

    pub(crate) async fn remove_path(
        &self,
        user_id: Option<u32>,
        ChildEntry { location, .. }: ChildEntry,
        expected: ExpectedEntry,
    ) -> Result<()> {
        let locks = self.locks.prepare_name_change(user_id, None, &location).await?;
        let preconditions = vec![Precondition { location: location.clone(), expected }];
        let change = NamespaceChange::Remove { location };
        let options = ChangeOptions { preconditions, ..Default::default() };
        let inode = self.apply_change(change, options, &locks).await?;
        self.files.invalidate_attributes(|node| node.entry.id == inode.id);
        Ok(())
    }

    pub(crate) async fn rename_path(
        &self,
        user_id: Option<u32>,
        source: ChildEntry,
        target: ChildEntry,
        flags: RenameFlags,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        let locks = self
            .locks
            .prepare_name_change(user_id, Some(&source.location), &target.location)
            .await?;
        let change = NamespaceChange::Rename {
            source: source.location,
            target: target.location,
            replace: flags.is_empty(),
        };
        let inode = self.apply_change(change, Default::default(), &locks).await?;
        self.files.invalidate_attributes(|node| node.key == target.key);
        self.directory_lookups.record_rename(inode.id, &target.key);
        self.kernel.nodes.lock().record_rename(inode.id, &target.key);
        Ok(())
    }

    /// Resolves `NAME` or, if that does not exist, `NAME@SELECTOR`.
    async fn find_node(&self, ChildEntry { key, location }: &ChildEntry) -> Result<Node> {
        match self.look_up(location).await {
            Err(Errno::ENOENT) => {}
            result => return Ok(Node::new(key.clone(), result?.inode)),
        }
        let (name, selector) = key.name.rsplit_once('@').ok_or(Errno::ENOENT)?;
        let selector = match selector {
            "" => Some(VersionSelector::Latest),
            text => Some(parse_selector(text).map_err(|_| Errno::ENOENT)?),
        };
        let location = Location::from_name(key.directory, name).map_err(|_| Errno::ENOENT)?;
        let node =
            Node::new(EntryKey::new(key.directory, name), self.look_up(&location).await?.inode);
        match node.entry.kind {
            EntryKind::File(_) => Ok(Node { selector, ..node }),
            EntryKind::Directory => Err(Errno::ENOENT),
        }
    }
}

/// Returns the mode and the owner to store for an inode that `creator` adds to the directory `parent`.
fn build_creation_options(parent: &Node, mode: u16, creator: fuser::Owner) -> ChangeOptions {
    let inherits_group = parent.entry.mode & SETGID_BIT != 0;
    let group_id = if inherits_group { parent.get_owner().group_id } else { creator.gid };
    let owner = Owner { user_id: creator.uid, group_id };
    let creation_owner = (owner != get_default_owner()).then_some(owner);
    ChangeOptions { creation_mode: Some(mode), creation_owner, ..Default::default() }
}
