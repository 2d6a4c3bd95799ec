//! Replays how formats 2 and 3 kept a replaced file that has tags as the backup `NAME.~N~`.
//!
//! A rename left the replaced file *undecided*, without a path. An undecided file or a backup was
//! released only after its log group had *closed* its tags: it had none, and refused new ones. From
//! feature level 4, a backup is an ordinary file, and each unfinished [`Intent::CloseTags`] ends as
//! a removal, so that the trash keeps a file with tags.

use imbl::{OrdMap, OrdSet};
use piecelog_proto::namespace::{EntryKey, EntryKind, Inode, Location, NamespaceChange};
use piecelog_proto::publication::UntaggedFile;
use piecelog_proto::{FileKey, Result, format_error};

use super::tree::{ChangeContext, validate_mode};
use super::{Intent, Namespace};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ReplacedFiles {
    /// Each file with the entry that it had.
    pub undecided: OrdMap<FileKey, EntryKey>,
    pub backups: OrdSet<FileKey>,
}

impl Namespace {
    /// Makes `file` undecided, which has lost `entry` to another file.
    pub(super) fn begin_replacement(&mut self, file: FileKey, entry: EntryKey) {
        self.replaced_files.backups.remove(&file);
        self.replaced_files.undecided.insert(file, entry);
        self.begin_closing(UntaggedFile { file, tag_revision: 0 });
    }

    /// Applies [`NamespaceChange::LinkBackup`], and returns the replaced file.
    pub(super) fn replace_unlinked_file(
        &mut self,
        location: &Location,
        inode: Inode,
        context: ChangeContext,
    ) -> Result<FileKey> {
        validate_mode(Some(inode.mode))?;
        let entry = self.tree.resolve_file_entry(location)?;
        let Some(file) = inode.get_file().filter(|&file| self.holds.take_unlinked_file(file))
        else {
            return Err(format_error!(NotFound, "no hold keeps the former file of {location}"));
        };
        let id = self.tree.allocate_id(inode.kind);
        if !self.tree.inodes.contains_key(&id) {
            self.tree.insert_inode(Inode { id, ..inode }, context);
        }
        self.begin_replacement(file, entry);
        Ok(file)
    }

    pub(super) fn begin_closing(&mut self, UntaggedFile { file, tag_revision }: UntaggedFile) {
        let ReplacedFiles { undecided, backups } = &self.replaced_files;
        if (undecided.contains_key(&file) || backups.contains(&file))
            && self.get_closing_revision(file) < Some(tag_revision)
        {
            self.intents.insert(file, Intent::CloseTags { tag_revision });
        }
    }

    pub(super) fn finish_closing(
        &mut self,
        attempt: UntaggedFile,
        is_closed: bool,
        context: ChangeContext,
    ) {
        let file = attempt.file;
        if self.get_closing_revision(file) != Some(attempt.tag_revision) {
            return;
        }
        self.intents.remove(&file);
        let former_entry = self.replaced_files.undecided.remove(&file);
        if is_closed {
            let entry = former_entry.unwrap_or_else(|| {
                self.replaced_files.backups.remove(&file);
                let entry =
                    self.tree.get_entry(file.id.into()).expect("a backup has one entry").clone();
                self.tree.unlink_entry(entry.clone(), context);
                entry
            });
            self.record_removal(file, &entry, context);
            self.release_file(file, context);
        } else if let Some(entry) = former_entry {
            self.tree.link_backup(file.id.into(), entry, context);
            self.renames.record_rename(EntryKind::File(file), context.revision);
            self.replaced_files.backups.insert(file);
        }
    }

    /// Makes a backup that has been renamed, linked or removed an ordinary file.
    pub(super) fn forget_backup(&mut self, inode: &Inode) {
        if let Some(file) = inode.get_file()
            && self.replaced_files.backups.remove(&file).is_some()
        {
            self.intents.remove(&file);
        }
    }

    /// Returns a file whose intent decides the result of `change`: a backup to rename or link that may be
    /// closed, an undecided file in a directory that must be empty, or a file that a hold may keep.
    pub(super) fn find_blocking_file(&self, change: &NamespaceChange) -> Option<FileKey> {
        let find_in_directory = |location| {
            let id = self.tree.get_entry_inode(location).ok().filter(Inode::is_directory)?.id;
            let mut undecided = self.replaced_files.undecided.iter();
            undecided.find(|(_, entry)| entry.directory == id).map(|(&file, _)| file)
        };
        let find_closing_file = |location| {
            let file = self.tree.get_entry_inode(location).ok()?.get_file()?;
            self.get_closing_revision(file).map(|_| file)
        };
        match change {
            NamespaceChange::Remove { location } => find_in_directory(location),
            NamespaceChange::Rename { source, target, .. } => {
                match self.tree.get_entry_inode(source).ok()?.kind {
                    EntryKind::Directory => find_in_directory(target),
                    _ => find_closing_file(source),
                }
            }
            NamespaceChange::Link { source, .. } => find_closing_file(source),
            NamespaceChange::Exchange { source, target } => {
                find_closing_file(source).or_else(|| find_closing_file(target))
            }
            _ => None,
        }
    }

    fn get_closing_revision(&self, file: FileKey) -> Option<u64> {
        match self.intents.get(&file)? {
            Intent::CloseTags { tag_revision } => Some(*tag_revision),
            _ => None,
        }
    }
}
