//! The changes of the directory tree. A change that fails has no effect.

use std::sync::Arc;

use piecelog_proto::limits::MAX_PATH_BYTES;
use piecelog_proto::namespace::{
    CacheId, ChangeOptions, EntryKey, EntryKind, Inode, InodeChange, InodeDetails, Location,
    MAX_LINK_COUNT, ModificationTime, NamespaceEvent, Owner,
};
use piecelog_proto::path::find_lock_file_name;
use piecelog_proto::{InodeId, Result, format_error, require};

use super::{
    DirectoryTree, FIRST_REVISION, InodeRecord, Resolution, StoredInode, describe_existing_entry,
    describe_missing_entry, describe_unexpected_directory,
};
use crate::FILE_COUNTER_BITS;
use crate::permissions::find_creator;

/// What all changes of one command share.
#[derive(Clone, Copy)]
pub(crate) struct ChangeContext {
    pub unix_ms: u64,
    pub feature_level: u32,
    /// The revision that the tree has after any change.
    pub revision: u64,
    pub author: Option<CacheId>,
    /// The owner of every new inode, if the token has a UID.
    pub creator: Option<Owner>,
    pub trashes_untagged_file: bool,
}

impl ChangeContext {
    pub fn with_options(self, options: &ChangeOptions) -> Self {
        let ChangeOptions { author, trashes_untagged_file, .. } = *options;
        Self { author, creator: find_creator(options), trashes_untagged_file, ..self }
    }

    /// Returns whether the command was logged by format 1 to 3, which had no inode table.
    pub fn is_legacy(self) -> bool {
        self.feature_level < 4
    }
}

impl DirectoryTree {
    pub(crate) fn begin_command(&self, unix_ms: u64, feature_level: u32) -> ChangeContext {
        let context = ChangeContext {
            unix_ms,
            feature_level,
            revision: self.revision,
            author: None,
            creator: None,
            trashes_untagged_file: false,
        };
        ChangeContext { revision: self.revision + u64::from(!context.is_legacy()), ..context }
    }

    /// Skips the revisions and inode IDs that `count` lost commands may have used.
    pub(crate) fn skip_changes(&mut self, count: u64) {
        self.revision += count;
        self.feed.discard_events(self.revision);
        self.last_inode_id.0 += count;
    }

    /// Advances the revision without changing an inode.
    pub(crate) fn advance_revision(&mut self, context: ChangeContext) {
        self.revision = context.revision;
    }

    /// Creates `location` and its missing parents. [`Self::find_inode`] must return `None` for it.
    pub(crate) fn create_inode(
        &mut self,
        location: &Location,
        kind: EntryKind,
        options: &ChangeOptions,
        context: ChangeContext,
    ) -> Inode {
        let id = self.allocate_id(kind);
        let entry = self.create_parents(location, context);
        self.create_child(Inode::new(id, kind, context.unix_ms), entry, options, context)
    }

    pub(crate) fn create_symbolic_link(
        &mut self,
        location: &Location,
        target: String,
        options: &ChangeOptions,
        context: ChangeContext,
    ) -> Result<Inode> {
        require!(
            (1..MAX_PATH_BYTES).contains(&target.len()) && !target.contains('\0'),
            "the target of a symbolic link must have 1 to {} bytes other than NUL",
            MAX_PATH_BYTES - 1
        );
        self.require_absence(location)?;
        let kind = EntryKind::SymbolicLink { target_length: target.len() as u16 };
        let inode = self.create_inode(location, kind, options, context);
        let details = InodeDetails { link_target: Some(target), ..Default::default() };
        self.details.insert(inode.id, Arc::new(details));
        Ok(inode)
    }

    pub(crate) fn add_link(
        &mut self,
        source: &Location,
        target: &Location,
        context: ChangeContext,
    ) -> Result<Inode> {
        let inode = self.get_linked_inode(source)?;
        if inode.is_directory() {
            return Err(describe_unexpected_directory(source));
        }
        require!(
            inode.link_count < MAX_LINK_COUNT,
            "{source} has the limit of {MAX_LINK_COUNT} links"
        );
        self.require_absence(target)?;
        Ok(self.link_at_location(inode.id, target, context).0)
    }

    /// Gives the inode `id` the entry `location`, which must pass [`Self::require_absence`].
    pub(crate) fn link_at_location(
        &mut self,
        id: InodeId,
        location: &Location,
        context: ChangeContext,
    ) -> (Inode, EntryKey) {
        let entry = self.create_parents(location, context);
        self.record_rename(id, context);
        (self.link_inode(id, entry.clone(), context), entry)
    }

    /// Returns the inode that a rename moves, and that at its target. If they are the same, the rename
    /// has no effect.
    pub(crate) fn check_rename(
        &self,
        source: &Location,
        target: &Location,
        replace: bool,
        context: ChangeContext,
    ) -> Result<(Inode, Option<Inode>)> {
        let moved = self.get_linked_inode(source)?;
        let replaced = self.find_inode(target)?;
        match replaced {
            Some(_) if !replace => return Err(describe_existing_entry(target)),
            Some(replaced) if replaced.id == moved.id => return Ok((moved, Some(replaced))),
            _ => self.check_move(source, target, context)?,
        }
        if let Some(replaced) = replaced {
            self.check_replacement(&moved, &replaced, target)?;
        }
        Ok((moved, replaced))
    }

    /// Applies a rename of different inodes that has passed [`Self::check_rename`]. Returns the moved
    /// inode, its new entry, and the inode that it replaced.
    pub(crate) fn rename_inode(
        &mut self,
        source: &Location,
        target: &Location,
        context: ChangeContext,
    ) -> (Inode, EntryKey, Option<Inode>) {
        let (source, target) =
            (self.create_parents(source, context), self.create_parents(target, context));
        let is_replacement = self.entries.contains_key(&target);
        let replaced = is_replacement.then(|| self.unlink_entry(target.clone(), context));
        let id = self.detach_entry(&source, context);
        self.attach_entry(id, target.clone(), context);
        self.record_rename(id, context);
        let change = InodeChange::Moved { source, target: target.clone() };
        (self.record_event(id, change, context), target, replaced)
    }

    /// Returns the inodes that an exchange swaps. If they are the same, it has no effect.
    pub(crate) fn check_exchange(
        &self,
        source: &Location,
        target: &Location,
        context: ChangeContext,
    ) -> Result<[Inode; 2]> {
        let inodes = [self.get_linked_inode(source)?, self.get_linked_inode(target)?];
        if inodes[0].id != inodes[1].id {
            self.check_move(source, target, context)?;
            self.check_move(target, source, context)?;
        }
        Ok(inodes)
    }

    /// Applies an exchange of different inodes that has passed [`Self::check_exchange`].
    pub(crate) fn exchange_entries(
        &mut self,
        locations: [&Location; 2],
        context: ChangeContext,
    ) -> [Inode; 2] {
        let entries = locations.map(|location| self.create_parents(location, context));
        let ids = entries.each_ref().map(|entry| self.detach_entry(entry, context));
        // With these events, no entry of a reader of the feed has two inodes.
        for (id, entry) in ids.into_iter().zip(entries.clone()) {
            self.record_event(id, InodeChange::Unlinked(entry), context);
            self.record_rename(id, context);
        }
        let [source, target] = entries;
        [self.link_inode(ids[0], target, context), self.link_inode(ids[1], source, context)]
    }

    /// Returns the inode whose entry a removal of `location` would take.
    pub(crate) fn check_removal(&self, location: &Location) -> Result<Inode> {
        let inode = self.get_linked_inode(location)?;
        require!(inode.id != InodeId::ROOT, "cannot remove the root directory");
        self.check_empty(&inode, location).map(|()| inode)
    }

    /// Applies a removal that has passed [`Self::check_removal`].
    pub(crate) fn remove_entry(
        &mut self,
        location: &Location,
        context: ChangeContext,
    ) -> (Inode, EntryKey) {
        let entry = self.create_parents(location, context);
        (self.unlink_entry(entry.clone(), context), entry)
    }

    pub(crate) fn require_absence(&self, location: &Location) -> Result<()> {
        self.find_inode(location)?.map_or(Ok(()), |_| Err(describe_existing_entry(location)))
    }

    /// Returns the inode of the last entry of `location`.
    pub(crate) fn get_entry_inode(&self, location: &Location) -> Result<Inode> {
        let Resolution { inode, missing_names, .. } = self.resolve_entry(location)?;
        if missing_names.is_empty() { Ok(inode) } else { Err(describe_missing_entry(location)) }
    }

    /// Returns the entry that a file has or would have at `location`, whose directory must exist.
    pub(crate) fn resolve_file_entry(&self, location: &Location) -> Result<EntryKey> {
        let Resolution { inode, entry, missing_names, .. } = self.resolve_entry(location)?;
        match missing_names[..] {
            [] if inode.is_directory() => Err(describe_unexpected_directory(location)),
            [] => entry.cloned().ok_or_else(|| describe_missing_entry(location)),
            [name] => Ok(EntryKey::new(inode.id, name)),
            _ => Err(format_error!(NotFound, "{location} has no parent directory")),
        }
    }

    pub(crate) fn allocate_id(&mut self, kind: EntryKind) -> InodeId {
        self.last_inode_id = self.last_inode_id.next();
        let id = self.last_inode_id;
        assert!(id.0 < 1 << FILE_COUNTER_BITS, "inode ID {id} is in the range of file IDs");
        match kind {
            EntryKind::File(file) => file.id.into(),
            _ => id,
        }
    }

    /// Adds an inode that has no entry yet.
    pub(crate) fn insert_inode(&mut self, inode: Inode, context: ChangeContext) {
        let inode = Inode { link_count: 0, revision: context.revision, ..inode };
        // A converted snapshot does not tell which inodes were renamed, so all of that age count.
        let rename_revision = if context.is_legacy() { FIRST_REVISION } else { 0 };
        self.store_record(InodeRecord { inode, entry: None, rename_revision });
    }

    /// Adds the inode of a file as if it had lost `entry`.
    pub(crate) fn insert_removed_file(
        &mut self,
        inode: Inode,
        entry: &EntryKey,
        context: ChangeContext,
    ) {
        self.insert_inode(inode, context);
        self.former_entries.insert(inode.id, self.build_former_entry(entry, context.feature_level));
        self.advance_revision(context);
    }

    /// Removes an inode that has no entry, if it exists.
    pub(crate) fn discard_inode(&mut self, id: InodeId) {
        self.details.remove(&id);
        self.discard_quota(id);
        self.former_entries.remove(&id);
        let entry = self.inodes.remove(&id).and_then(|stored| stored.entry.clone());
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

    /// Removes `entry`. The inode of a file without entries stays until [`Self::discard_inode`].
    pub(crate) fn unlink_entry(&mut self, entry: EntryKey, context: ChangeContext) -> Inode {
        let id = self.detach_entry(&entry, context);
        if self.get_entry(id).is_some() {
            self.record_rename(id, context);
        } else if !context.is_legacy() {
            self.former_entries.insert(id, self.build_former_entry(&entry, context.feature_level));
        }
        let directory = entry.directory;
        let inode = self.record_event(id, InodeChange::Unlinked(entry), context);
        if inode.link_count == 0 && inode.get_file().is_none() {
            self.record_account_removal(&inode, directory, context);
            self.discard_inode(id);
        }
        inode
    }

    pub(super) fn record_rename(&mut self, id: InodeId, context: ChangeContext) {
        self.get_stored_inode_mut(id).rename_revision = context.revision;
        self.record_change_time(id, context);
    }

    /// Returns the updated inode.
    pub(crate) fn update_inode(&mut self, id: InodeId, update: impl FnOnce(&mut Inode)) -> Inode {
        let stored = self.get_stored_inode_mut(id);
        let mut inode = stored.to_inode(id);
        update(&mut inode);
        *stored = StoredInode::new(inode, stored.entry.take(), stored.rename_revision);
        inode
    }

    fn get_stored_inode_mut(&mut self, id: InodeId) -> &mut StoredInode {
        Arc::make_mut(self.inodes.get_mut(&id).expect("the inode exists"))
    }

    fn get_linked_inode(&self, location: &Location) -> Result<Inode> {
        let inode = self.get_entry_inode(location)?;
        if inode.link_count == 0 { Err(describe_missing_entry(location)) } else { Ok(inode) }
    }

    /// Creates the missing directories above `location`, and returns its entry.
    fn create_parents(&mut self, location: &Location, context: ChangeContext) -> EntryKey {
        let Resolution { inode, entry, missing_names, .. } =
            self.resolve_entry(location).expect("the caller has resolved the location");
        let mut names = Vec::from_iter(missing_names.into_iter().map(Arc::<str>::from));
        let Some(name) = names.pop() else {
            return entry.expect("the caller has checked that the inode is linked").clone();
        };
        let mut directory = inode.id;
        for name in names {
            let kind = EntryKind::Directory;
            let inode = Inode::new(self.allocate_id(kind), kind, context.unix_ms);
            self.create_child(inode, EntryKey { directory, name }, &Default::default(), context);
            directory = inode.id;
        }
        EntryKey { directory, name }
    }

    fn create_child(
        &mut self,
        inode: Inode,
        entry: EntryKey,
        options: &ChangeOptions,
        context: ChangeContext,
    ) -> Inode {
        self.insert_inode(inode, context);
        self.initialize_attributes(inode.id, entry.directory, options);
        if let Some(creator) = context.creator {
            self.assign_creator(inode.id, entry.directory, creator);
        }
        self.link_inode(inode.id, entry, context)
    }

    fn attach_entry(&mut self, id: InodeId, entry: EntryKey, context: ChangeContext) {
        assert!(
            !self.entries.contains_key(&entry),
            "{entry:?} exists, so inode {id} cannot have it"
        );
        let inode = self.update_inode(id, |inode| inode.link_count += 1);
        self.former_entries.remove(&id);
        self.record_modification(entry.directory, inode.is_directory().into(), context);
        self.count_quota_entry(entry.directory, 1);
        match &mut self.get_stored_inode_mut(id).entry {
            Some(_) => self.store_further_entry(id, entry),
            first_entry => {
                *first_entry = Some(entry.clone());
                self.index_entry(entry, id);
            }
        }
    }

    /// Returns the inode that `entry` has named.
    fn detach_entry(&mut self, entry: &EntryKey, context: ChangeContext) -> InodeId {
        let id = self.entries.remove(entry).expect("the entry exists");
        self.temporary_entries.remove(entry);
        if self.further_entries.remove(&(id, entry.clone())).is_none() {
            let next_entry = self.iter_entries(id).nth(1).cloned();
            if let Some(next_entry) = next_entry.clone() {
                self.further_entries.remove(&(id, next_entry));
            }
            self.get_stored_inode_mut(id).entry = next_entry;
        }
        let inode = self.update_inode(id, |inode| inode.link_count -= 1);
        self.record_modification(entry.directory, -i32::from(inode.is_directory()), context);
        self.record_quota_detachment(id, entry, context);
        id
    }

    fn record_modification(
        &mut self,
        directory: InodeId,
        added_subdirectory_count: i32,
        context: ChangeContext,
    ) {
        self.update_inode(directory, |inode| {
            inode.modified = ModificationTime::from_unix_ms(context.unix_ms);
            (inode.changed_unix_ms, inode.revision) = (None, context.revision);
            inode.subdirectory_count =
                inode.subdirectory_count.saturating_add_signed(added_subdirectory_count);
        });
    }

    pub(super) fn record_change_time(&mut self, id: InodeId, context: ChangeContext) {
        if context.feature_level >= 3 {
            self.update_inode(id, |inode| inode.changed_unix_ms = Some(context.unix_ms));
        }
    }

    /// Gives the inode and the tree the revision of the command, and returns the inode.
    pub(super) fn record_event(
        &mut self,
        id: InodeId,
        change: InodeChange,
        context: ChangeContext,
    ) -> Inode {
        let revision = context.revision;
        self.revision = revision;
        let inode = self.update_inode(id, |inode| inode.revision = revision);
        if !context.is_legacy() {
            let (kind, author) = (inode.kind, context.author);
            self.feed.push_event(NamespaceEvent { revision, inode: id, kind, change, author });
        }
        inode
    }

    /// Fails if `target` lies in `source`, or if the move would make the path of an entry too long. If
    /// the path of `source` grows, the time grows with the size of its subtree.
    fn check_move(
        &self,
        source: &Location,
        target: &Location,
        context: ChangeContext,
    ) -> Result<()> {
        let (moved, destination) = (self.resolve_entry(source)?, self.resolve_entry(target)?);
        let id = moved.inode.id;
        require!(
            destination.inode.id != id
                && !self.iter_ancestry(destination.entry).any(|entry| entry.directory == id),
            "cannot move {source} into itself, to {target}"
        );
        // The root group removes an abandoned staging directory regardless of the modes in it.
        require!(
            context.feature_level < 5
                || !moved.inode.is_directory()
                || self.iter_names(&destination).all(|name| find_lock_file_name(name).is_none()),
            "cannot move the directory {source} to {target}, whose path is reserved for the \
             staging directory of a clone"
        );
        let target_bytes = self.measure_path(&destination);
        if context.feature_level >= 2 && target_bytes > self.measure_path(&moved) {
            let subpath_bytes = self.iter_subtree(id).map(|(_, _, bytes)| bytes);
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
            (true, false) => Err(format_error!(NotADirectory, "target {target} is no directory")),
            _ => self.check_empty(replaced, target),
        }
    }
}
