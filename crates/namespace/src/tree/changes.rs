//! The changes of the directory tree. A change that fails has no effect.

use std::sync::Arc;

use piecelog_proto::limits::MAX_PATH_BYTES;
use piecelog_proto::namespace::{
    ChangeOptions, EntryKey, EntryKind, Inode, InodeChange, Location, ModificationTime,
    NamespaceEvent, Owner,
};
use piecelog_proto::{InodeId, Result, format_error, require};

use super::{
    DirectoryTree, FIRST_REVISION, InodeRecord, Resolution, describe_existing_entry,
    describe_missing_entry, describe_unexpected_directory, validate_mode,
};
use crate::FILE_COUNTER_BITS;

/// What all changes of one command share.
#[derive(Clone, Copy)]
pub(crate) struct ChangeContext {
    pub unix_ms: u64,
    pub feature_level: u32,
    /// The revision that the tree has after any change.
    pub revision: u64,
}

impl ChangeContext {
    /// Returns whether the command was logged by format 1 to 3, which had no inode table.
    pub fn is_legacy(self) -> bool {
        self.feature_level < 4
    }
}

impl DirectoryTree {
    pub(crate) fn begin_command(&self, unix_ms: u64, feature_level: u32) -> ChangeContext {
        let context = ChangeContext { unix_ms, feature_level, revision: self.revision };
        ChangeContext { revision: self.revision + u64::from(!context.is_legacy()), ..context }
    }

    /// Skips the revisions and inode IDs that `count` lost commands may have used.
    pub(crate) fn skip_changes(&mut self, count: u64) {
        self.revision += count;
        self.feed.discard_events(self.revision);
        self.last_inode_id.0 += count;
    }

    /// Creates `location` and its missing parents. [`Self::find_inode`] must return `None` for it.
    pub(crate) fn create_inode(
        &mut self,
        location: &Location,
        kind: EntryKind,
        options: &ChangeOptions,
        context: ChangeContext,
    ) -> Inode {
        let mut inode = Inode::new(self.allocate_id(kind), kind, context.unix_ms);
        inode.mode = options.creation_mode.unwrap_or(inode.mode);
        inode.owner = options.creation_owner;
        self.insert_inode(inode, context);
        let entry = self.create_parents(location, context);
        self.link_inode(inode.id, entry, context)
    }

    /// Returns the moved inode, and the inode that it replaced.
    pub(crate) fn rename_inode(
        &mut self,
        source: &Location,
        target: &Location,
        replace: bool,
        context: ChangeContext,
    ) -> Result<(Inode, Option<Inode>)> {
        let moved = self.get_linked_inode(source)?;
        let replaced = self.find_inode(target)?;
        match replaced {
            Some(_) if !replace => return Err(describe_existing_entry(target)),
            Some(replaced) if replaced.id == moved.id => return Ok((moved, None)),
            _ => {}
        }
        let resolution = self.resolve(target)?;
        let mut ancestry = self.iter_ancestry(resolution.record.entry.as_ref());
        require!(
            resolution.record.inode.id != moved.id
                && !ancestry.any(|entry| entry.directory == moved.id),
            "cannot move {source} into itself, to {target}"
        );
        drop(ancestry);
        if context.feature_level >= 2 {
            self.check_moved_paths(source, &resolution)?;
        }
        if let Some(replaced) = replaced {
            self.check_replacement(&moved, &replaced, target)?;
        }
        let target = self.create_parents(target, context);
        let replaced = replaced.map(|replaced| self.unlink_inode(replaced.id, context));
        let source = self.detach_entry(moved.id, context);
        self.attach_entry(moved.id, target.clone(), context);
        self.record_rename(moved.id, context);
        Ok((self.record_event(moved.id, InodeChange::Moved { source, target }, context), replaced))
    }

    pub(crate) fn remove_entry(
        &mut self,
        location: &Location,
        context: ChangeContext,
    ) -> Result<Inode> {
        let inode = self.get_linked_inode(location)?;
        require!(inode.id != InodeId::ROOT, "cannot remove the root directory");
        self.check_empty(&inode, location)?;
        Ok(self.unlink_inode(inode.id, context))
    }

    pub(crate) fn set_attributes(
        &mut self,
        location: &Location,
        mode: Option<u16>,
        modified: Option<ModificationTime>,
        owner: Option<Owner>,
        context: ChangeContext,
    ) -> Result<Inode> {
        let id = self.get_inode(location)?.id;
        validate_mode(mode)?;
        let inode = &mut self.get_record_mut(id).inode;
        inode.mode = mode.unwrap_or(inode.mode);
        inode.modified = modified.unwrap_or(inode.modified);
        inode.owner = owner.or(inode.owner);
        self.record_change_time(id, context);
        Ok(self.record_event(id, InodeChange::AttributesSet, context))
    }

    /// Returns the entry that a file has or would have at `location`, whose directory must exist.
    pub(crate) fn resolve_file_entry(&self, location: &Location) -> Result<EntryKey> {
        let Resolution { record, missing_names, .. } = self.resolve(location)?;
        match missing_names[..] {
            [] if record.inode.is_directory() => Err(describe_unexpected_directory(location)),
            [] => record.entry.clone().ok_or_else(|| describe_missing_entry(location)),
            [name] => Ok(EntryKey::new(record.inode.id, name)),
            _ => Err(format_error!(NotFound, "{location} has no parent directory")),
        }
    }

    pub(crate) fn allocate_id(&mut self, kind: EntryKind) -> InodeId {
        self.last_inode_id = self.last_inode_id.next();
        let id = self.last_inode_id;
        assert!(id.0 < 1 << FILE_COUNTER_BITS, "inode ID {id} is in the range of file IDs");
        match kind {
            EntryKind::File(file) => file.id.into(),
            EntryKind::Directory => id,
        }
    }

    /// Adds an inode that has no entry yet.
    pub(crate) fn insert_inode(&mut self, inode: Inode, context: ChangeContext) {
        let inode = Inode { link_count: 0, revision: context.revision, ..inode };
        // A converted snapshot does not tell which inodes were renamed, so all of that age count.
        let rename_revision = if context.is_legacy() { FIRST_REVISION } else { 0 };
        self.store_record(Arc::new(InodeRecord { inode, entry: None, rename_revision }));
    }

    /// Removes an inode that has no entry, if it exists.
    pub(crate) fn discard_inode(&mut self, id: InodeId) {
        let entry = self.inodes.remove(&id).and_then(|record| record.entry.clone());
        assert!(entry.is_none(), "inode {id} is discarded while it has the entry {entry:?}");
    }

    pub(super) fn link_inode(
        &mut self,
        id: InodeId,
        entry: EntryKey,
        context: ChangeContext,
    ) -> Inode {
        self.attach_entry(id, entry.clone(), context);
        self.record_event(id, InodeChange::Linked(entry), context)
    }

    /// Removes the entry of an inode. The inode of a file stays until [`Self::discard_inode`].
    pub(crate) fn unlink_inode(&mut self, id: InodeId, context: ChangeContext) -> Inode {
        let entry = self.detach_entry(id, context);
        let inode = self.record_event(id, InodeChange::Unlinked(entry), context);
        if inode.is_directory() {
            self.discard_inode(id);
        }
        inode
    }

    pub(super) fn record_rename(&mut self, id: InodeId, context: ChangeContext) {
        self.get_record_mut(id).rename_revision = context.revision;
        self.record_change_time(id, context);
    }

    pub(crate) fn get_record_mut(&mut self, id: InodeId) -> &mut InodeRecord {
        Arc::make_mut(self.inodes.get_mut(&id).expect("the inode exists"))
    }

    fn get_linked_inode(&self, location: &Location) -> Result<Inode> {
        let inode = self.get_inode(location)?;
        if inode.link_count == 0 { Err(describe_missing_entry(location)) } else { Ok(inode) }
    }

    /// Creates the missing directories above `location`, and returns its entry.
    fn create_parents(&mut self, location: &Location, context: ChangeContext) -> EntryKey {
        let Resolution { record, missing_names, .. } =
            self.resolve(location).expect("the caller has resolved the location");
        let mut names = Vec::from_iter(missing_names.into_iter().map(Arc::<str>::from));
        let Some(name) = names.pop() else {
            return record.entry.clone().expect("the caller has checked that the inode is linked");
        };
        let mut directory = record.inode.id;
        for name in names {
            let id = self.allocate_id(EntryKind::Directory);
            self.insert_inode(Inode::new(id, EntryKind::Directory, context.unix_ms), context);
            directory = self.link_inode(id, EntryKey { directory, name }, context).id;
        }
        EntryKey { directory, name }
    }

    fn attach_entry(&mut self, id: InodeId, entry: EntryKey, context: ChangeContext) {
        assert!(
            !self.entries.contains_key(&entry),
            "{entry:?} exists, so inode {id} cannot have it"
        );
        self.record_modification(entry.directory, context);
        let record = self.get_record_mut(id);
        record.inode.link_count += 1;
        record.entry = Some(entry.clone());
        let inode = record.inode;
        self.index_entry(entry, &inode);
    }

    fn detach_entry(&mut self, id: InodeId, context: ChangeContext) -> EntryKey {
        let record = self.get_record_mut(id);
        let entry = record.entry.take().expect("the inode has an entry");
        record.inode.link_count = 0;
        if let Some(file) = record.inode.get_file() {
            self.temporary_files.remove(&file);
        }
        self.entries.remove(&entry);
        self.record_modification(entry.directory, context);
        entry
    }

    fn record_modification(&mut self, directory: InodeId, context: ChangeContext) {
        let inode = &mut self.get_record_mut(directory).inode;
        inode.modified = ModificationTime::from_unix_ms(context.unix_ms);
        (inode.changed_unix_ms, inode.revision) = (None, context.revision);
    }

    fn record_change_time(&mut self, id: InodeId, context: ChangeContext) {
        if context.feature_level >= 3 {
            self.get_record_mut(id).inode.changed_unix_ms = Some(context.unix_ms);
        }
    }

    /// Gives the inode and the tree the revision of the command, and returns the inode.
    fn record_event(&mut self, id: InodeId, change: InodeChange, context: ChangeContext) -> Inode {
        let revision = context.revision;
        self.revision = revision;
        let inode = &mut self.get_record_mut(id).inode;
        inode.revision = revision;
        let inode = *inode;
        if !context.is_legacy() {
            self.feed.push_event(NamespaceEvent { revision, inode: id, kind: inode.kind, change });
        }
        inode
    }

    /// Fails if moving `source` to `target` would make the path of an entry in it too long. If the
    /// path of `source` grows, the time grows with the size of its subtree.
    fn check_moved_paths(&self, source: &Location, target: &Resolution) -> Result<()> {
        let (moved, target_bytes) = (self.resolve(source)?, self.measure_path(target));
        if target_bytes > self.measure_path(&moved) {
            let subpath_bytes = self.iter_subtree(moved.record.inode.id).map(|(_, bytes)| bytes);
            let length = target_bytes + subpath_bytes.max().unwrap_or(0);
            require!(
                length <= MAX_PATH_BYTES,
                "path length {length} would exceed the limit of {MAX_PATH_BYTES} bytes for an \
                 entry in {source}"
            );
        }
        Ok(())
    }

    fn check_empty(&self, inode: &Inode, location: &Location) -> Result<()> {
        match self.iter_children(inode.id, "").next() {
            None => Ok(()),
            Some(_) => Err(format_error!(DirectoryNotEmpty, "directory {location} is not empty")),
        }
    }

    fn check_replacement(&self, moved: &Inode, replaced: &Inode, target: &Location) -> Result<()> {
        match (moved.is_directory(), replaced.is_directory()) {
            _ if replaced.link_count == 0 => Err(describe_missing_entry(target)),
            (false, true) => Err(format_error!(IsADirectory, "target {target} is a directory")),
            (true, false) => Err(format_error!(NotADirectory, "target {target} is a file")),
            _ => self.check_empty(replaced, target),
        }
    }
}
