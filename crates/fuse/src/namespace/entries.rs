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
    ChangeOptions, CreationHold, ExpectedEntry, MAX_LINK_COUNT, NamespaceChange, Owner,
    Precondition,
};

use crate::error::{Result, convert_error, convert_namespace_error};
use crate::kernel_cache::attributes::{VersionStatus, build_attributes, get_default_owner};
use crate::kernel_cache::covered_files::Candidate;
use crate::kernel_cache::nodes::Node;
use crate::namespace::Namespace;

const SETGID_BIT: u16 = libc::S_ISGID as u16;

/// A name in a directory, whatever the current path of that directory is.
pub(crate) struct ChildEntry {
    pub(crate) key: EntryKey,
    pub(crate) location: Location,
}

impl ChildEntry {
    fn new(directory: &Node, name: &OsStr) -> Result<Self> {
        if name.len() > MAX_NAME_BYTES {
            return Err(Errno::ENAMETOOLONG);
        }
        let (directory, name) = (directory.entry.id, name.to_str().ok_or(Errno::EILSEQ)?);
        let location = Location::from_name(directory, name).map_err(convert_error)?;
        Ok(Self { key: EntryKey::new(directory, name), location })
    }
}

impl Namespace {
    /// Returns an entry that a request changes.
    pub(crate) fn locate_child(&self, parent: INodeNo, name: &OsStr) -> Result<ChildEntry> {
        let directory = self.kernel.get_node(parent)?;
        if directory.tagged.is_some() {
            return Err(Errno::EROFS);
        }
        ChildEntry::new(&directory, name)
    }

    pub(crate) async fn look_up_name(
        &self,
        thread_id: u32,
        parent: INodeNo,
        name: &OsStr,
    ) -> Result<EntryResponse> {
        let directory = self.kernel.get_node(parent)?;
        let child = ChildEntry::new(&directory, name)?;
        if let Some(tagged) = &directory.tagged {
            return Box::pin(self.look_up_tagged_child(tagged, child.key)).await;
        }
        let mut node = match self.find_node(&child).await {
            Err(Errno::ENOENT) if child.key.name.contains('@') => {
                return Box::pin(self.look_up_tree(child)).await;
            }
            node => node?,
        };
        loop {
            let is_plain_file = node.entry.get_file().is_some() && node.selector.is_none();
            let is_held = self.hold_if_retried(&node).await?;
            if is_plain_file
                && let Some(entry) = self.kernel.find_covered_entry(thread_id, &node).await?
            {
                return Ok(entry);
            }
            let status = if !is_held && node.selector.is_none() {
                // The kernel fetches the attributes again before it uses the size.
                self.directory_lookups.record_lookup(thread_id, &node).await?;
                Ok(None)
            } else {
                self.files.fetch_status(&node).await.map(Some)
            };
            match status {
                // A rename may have replaced the file since the path was resolved.
                Err(Errno::ENOENT | Errno::EINVAL) => {}
                status => {
                    let status = status?;
                    node.needs_version_number = status.is_some_and(|status| {
                        self.files.has_open_of_moved_tag(thread_id, &node, status.version)
                    });
                    let candidate = match is_plain_file {
                        true => Candidate::inspect_lookup(thread_id).await,
                        false => None,
                    };
                    let (number, entry) = self.register_node(node, status);
                    if let Some(candidate) = candidate {
                        self.kernel.nodes.lock().add_candidate(number, candidate)?;
                    }
                    return Ok(entry);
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
        reported_status: Option<VersionStatus>,
    ) -> (INodeNo, EntryResponse) {
        let status = reported_status.unwrap_or_default();
        (node.reported_status, node.cached_size) = (reported_status, status.size);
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
        let options = ChangeOptions { author: self.files.names.get_id(), ..options };
        let result = self.client.change_namespace_under_locks(change, options, locks).await;
        result.map_err(convert_namespace_error)
    }

    /// Creates any kind of entry with the result of `build_change`, and opens nothing.
    pub(crate) async fn create_entry(
        &self,
        parent: INodeNo,
        name: &OsStr,
        creator: Creator,
        build_change: impl FnOnce(Location) -> NamespaceChange,
    ) -> Result<EntryResponse> {
        let ChildEntry { key, location } = self.locate_child(parent, name)?;
        let (directory, change) = (self.kernel.get_node(parent)?, build_change(location));
        let mut options = creator.build_options(&directory);
        if let (NamespaceChange::CreateDirectory { .. }, Some(mode)) =
            (&change, &mut options.creation_mode)
        {
            *mode |= directory.entry.mode & SETGID_BIT;
        }
        let locks = self.locks.table.list_change_locks(Some(creator.owner.uid), &[]);
        let node = Node::new(key, self.apply_change(change, options, &locks).await?);
        Ok(self.register_node(node, None).1)
    }

    /// Gives the inode of the node `number` the further entry `target`.
    pub(crate) async fn link_node(
        &self,
        user_id: Option<u32>,
        number: INodeNo,
        ChildEntry { key, location: target }: ChildEntry,
    ) -> Result<EntryResponse> {
        let source = self.kernel.get_node(number)?;
        if source.selector.is_some() {
            return Err(Errno::EPERM);
        }
        if source.entry.link_count >= MAX_LINK_COUNT {
            return Err(Errno::EMLINK);
        }
        let locks = self.locks.table.list_change_locks(user_id, source.entry.get_file().as_slice());
        let change = NamespaceChange::Link { source: source.entry.id.into(), target };
        let inode = self.apply_change(change, Default::default(), &locks).await;
        let node = Node::new(key, inode.map_err(|error| self.request_new_lookup(&source, error))?);
        self.files.invalidate_attributes(|other| other.entry.id == node.entry.id);
        Ok(self.register_node(node, None).1)
    }

    /// Fails if `name` is no entry, but `NAME@PATTERN` beside a file or a link `NAME`. A new file would hide
    /// the tags that match later. A suffix without `*` may belong to an ordinary name, such as `job@host`.
    pub(crate) async fn refuse_missing_version(&self, parent: INodeNo, name: &OsStr) -> Result<()> {
        let ChildEntry { key, .. } = self.locate_child(parent, name)?;
        let is_pattern = |&(name, suffix): &(&str, &str)| !name.is_empty() && suffix.contains('*');
        let Some((name, _)) = key.name.rsplit_once('@').filter(is_pattern) else { return Ok(()) };
        match self.look_up(&EntryKey::new(key.directory, name)).await {
            Ok(inode) if inode.get_file().is_some() || inode.is_symbolic_link() => {
                self.look_up(&key).await.map(drop)
            }
            Ok(_) | Err(Errno::ENOENT) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns the node, and whether this call has created its file, which then has `hold`.
    pub(crate) async fn create_file(
        &self,
        directory: &Node,
        child: ChildEntry,
        creator: Creator,
        exist_ok: bool,
        hold: CreationHold,
    ) -> Result<(Node, bool)> {
        let change =
            NamespaceChange::CreateFile { location: child.location.clone(), exist_ok: false };
        let options =
            ChangeOptions { creation_hold: Some(hold), ..creator.build_options(directory) };
        let locks = self.locks.table.list_change_locks(Some(creator.owner.uid), &[]);
        loop {
            match self.apply_change(change.clone(), options.clone(), &locks).await {
                Err(Errno::EEXIST) if exist_ok => {}
                inode => return Ok((Node::new(child.key, inode?), true)),
            }
            let node = match self.find_node(&child).await {
                Err(Errno::ENOENT) | Ok(Node { selector: Some(_), .. }) => continue,
                // The kernel repeats the open, and then follows a link or opens a FIFO by itself.
                Ok(node) if node.entry.get_file().is_none() && !node.entry.is_directory() => {
                    return Err(Errno::ESTALE);
                }
                node => node?,
            };
            return Ok((node, false));
        }
    }

    pub(crate) async fn remove_path(
        &self,
        user_id: Option<u32>,
        ChildEntry { key, location }: ChildEntry,
        expected: ExpectedEntry,
    ) -> Result<()> {
        self.files.held_files.release_ended_holds().await;
        let locks = self.locks.prepare_name_change(user_id, None, &key).await?;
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
        let is_exchange = flags == RenameFlags::RENAME_EXCHANGE;
        if !is_exchange && !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        let locks = self.locks.prepare_name_change(user_id, Some(&source.key), &target.key).await?;
        let (keys, source, target) = ([source.key, target.key], source.location, target.location);
        let change = match is_exchange {
            true => NamespaceChange::Exchange { source, target },
            false => NamespaceChange::Rename { source, target, replace: flags.is_empty() },
        };
        let inode = self.apply_change(change, Default::default(), &locks).await?;
        self.files.invalidate_attributes(|node| node.key == keys[1]);
        let exchanged_id = self.kernel.nodes.lock().find_inode(&keys[1]).filter(|_| is_exchange);
        for (id, key) in [(exchanged_id, &keys[0]), (Some(inode.id), &keys[1])] {
            if let Some(id) = id {
                self.directory_lookups.record_rename(id, key);
                self.kernel.nodes.lock().record_rename(id, key);
            }
        }
        Ok(())
    }

    /// Resolves `NAME` or, if that does not exist, `NAME@SELECTOR`.
    async fn find_node(&self, ChildEntry { key, .. }: &ChildEntry) -> Result<Node> {
        match self.look_up(key).await {
            Err(Errno::ENOENT) => {}
            result => return Ok(Node::new(key.clone(), result?)),
        }
        let (name, selector) = key.name.rsplit_once('@').ok_or(Errno::ENOENT)?;
        let selector = match selector {
            "" => Some(VersionSelector::Latest),
            text => Some(parse_selector(text).map_err(|_| Errno::ENOENT)?),
        };
        let key = EntryKey::new(key.directory, name);
        let node = Node::new(key.clone(), self.look_up(&key).await?);
        match node.entry.kind {
            EntryKind::File(_) => Ok(Node { selector, ..node }),
            _ => Err(Errno::ENOENT),
        }
    }
}

/// What the kernel states about the caller that creates an entry.
#[derive(Clone, Copy)]
pub(crate) struct Creator {
    pub(crate) owner: fuser::Owner,
    pub(crate) mode: Mode,
    pub(crate) umask: Mode,
}

impl Creator {
    /// Returns the mode and the owner to store for a new inode in the directory `parent`.
    fn build_options(self, parent: &Node) -> ChangeOptions {
        let inherits_group = parent.entry.mode & SETGID_BIT != 0;
        let group_id = if inherits_group { parent.get_owner().group_id } else { self.owner.gid };
        let owner = Owner { user_id: self.owner.uid, group_id };
        ChangeOptions {
            creation_mode: Some(self.mode.bits()),
            creation_umask: self.umask.bits(),
            creation_owner: (owner != get_default_owner()).then_some(owner),
            ..Default::default()
        }
    }
}
