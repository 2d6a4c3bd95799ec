//! Keeps a replaced file that has tags as the backup `NAME.~N~`. Needs feature level 2.
//!
//! Only the file's log group knows whether it has tags. A rename therefore applies at once, and
//! leaves the replaced file *undecided*, without a path. An undecided file or a backup is released
//! only after its log group has *closed* its tags: it has none, and refuses new ones. A file that
//! has tags instead becomes a backup.
//!
//! An [`Intent::CloseTags`] names the tag revision at which it may succeed, and ends only when it
//! has succeeded or that revision has passed. A delayed request therefore has no effect.

use imbl::OrdMap;
use piecelog_proto::namespace::{Entry, EntryKind, Inode, NamespaceChange, Owner};
use piecelog_proto::path::StorePath;
use piecelog_proto::publication::UntaggedFile;
use piecelog_proto::{FileKey, Result, format_error};
use serde::{Deserialize, Serialize};

use super::tree::{describe_unexpected_directory, validate_mode};
use super::{EntryKey, Intent, Namespace};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ReplacedFiles {
    pub undecided: OrdMap<FileKey, UndecidedFile>,
    pub backups: OrdMap<FileKey, EntryKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UndecidedFile {
    /// The rename that replaced the file.
    pub(super) request_id: u128,
    /// The directory and name that the file had.
    pub(super) key: EntryKey,
    pub(super) inode: Inode,
}

impl ReplacedFiles {
    pub(super) fn find_undecided(
        &self,
        is_match: impl Fn(&UndecidedFile) -> bool,
    ) -> Option<FileKey> {
        self.undecided.iter().find(|(_, undecided)| is_match(undecided)).map(|(&file, _)| file)
    }
}

impl Namespace {
    /// Returns the replaced file, or `None` for a directory.
    pub(super) fn begin_replacement(&mut self, replaced: UndecidedFile) -> Option<FileKey> {
        let EntryKind::File(file) = replaced.inode.entry.kind else { return None };
        self.replaced_files.backups.remove(&file);
        self.replaced_files.undecided.insert(file, replaced);
        self.begin_closing(UntaggedFile { file, tag_revision: 0 });
        Some(file)
    }

    /// Applies [`NamespaceChange::LinkBackup`], and returns the replaced file.
    pub(super) fn replace_unlinked_file(
        &mut self,
        request_id: u128,
        path: &StorePath,
        entry: Entry,
        owner: Option<Owner>,
    ) -> Result<Option<FileKey>> {
        validate_mode(Some(entry.mode))?;
        let key = self.tree.resolve_key(path)?;
        if self.tree.inodes.get(&key).is_some_and(|inode| inode.is_directory()) {
            return Err(describe_unexpected_directory(path));
        }
        if !matches!(entry.kind, EntryKind::File(file) if self.holds.take_unlinked_file(file)) {
            return Err(format_error!(
                NotFound,
                "no hold keeps the former file of {:?}",
                path.as_str()
            ));
        }
        let inode = self.tree.allocate_owned_inode(entry, owner);
        Ok(self.begin_replacement(UndecidedFile { request_id, key, inode }))
    }

    pub(super) fn begin_closing(&mut self, UntaggedFile { file, tag_revision }: UntaggedFile) {
        let ReplacedFiles { undecided, backups } = &self.replaced_files;
        if (undecided.contains_key(&file) || backups.contains_key(&file))
            && self.get_closing_revision(file) < Some(tag_revision)
        {
            self.intents.insert(file, Intent::CloseTags { tag_revision });
        }
    }

    pub(super) fn finish_closing(
        &mut self,
        attempt: UntaggedFile,
        is_closed: bool,
        unix_ms: u64,
        feature_level: u32,
    ) {
        let file = attempt.file;
        if self.get_closing_revision(file) != Some(attempt.tag_revision) {
            return;
        }
        self.intents.remove(&file);
        let undecided = self.replaced_files.undecided.remove(&file);
        if is_closed {
            if let Some(key) = self.replaced_files.backups.remove(&file) {
                self.tree.remove_metadata(self.tree.inodes[&key].id);
                self.tree.unlink_inode(&key, unix_ms);
            }
            if let Some(undecided) = undecided {
                self.tree.remove_metadata(undecided.inode.id);
            }
            self.release_file(file);
        } else if let Some(UndecidedFile { key, inode, .. }) = undecided {
            self.replaced_files
                .backups
                .insert(file, self.tree.link_backup(key, inode, unix_ms, feature_level));
            self.tree.record_change(inode.id, unix_ms, feature_level);
        }
    }

    /// Makes a backup that has been renamed or removed an ordinary file.
    pub(super) fn forget_backup(&mut self, entry: Entry) {
        if let EntryKind::File(file) = entry.kind
            && self.replaced_files.backups.remove(&file).is_some()
        {
            self.intents.remove(&file);
        }
    }

    /// Returns a file whose intent decides the result of `change`: a backup to rename that may be
    /// closed, or an undecided file in a directory that must be empty.
    pub(super) fn find_blocking_file(&self, change: &NamespaceChange) -> Option<FileKey> {
        let find_in_directory = |path: &StorePath| {
            let id = self.tree.get_inode(path).ok().filter(|inode| inode.is_directory())?.id;
            self.replaced_files.find_undecided(|undecided| undecided.key.get_directory_id() == id)
        };
        match change {
            NamespaceChange::Remove { path } => find_in_directory(path),
            NamespaceChange::Rename { source, target, .. } => {
                match self.tree.get_entry(source).ok()?.kind {
                    EntryKind::File(file) => self.get_closing_revision(file).map(|_| file),
                    EntryKind::Directory => find_in_directory(target),
                }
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
