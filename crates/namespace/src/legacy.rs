//! The commands and snapshot chunks of formats 1 to 3 whose conversion depends on the state.
//!
//! In those formats a file had an inode ID of its own, by which a separate table stored its owner
//! and its change time.

use imbl::OrdMap;
use piecelog_proto::namespace::{EntryKey, Inode, Location, ModificationTime, Owner};
use piecelog_proto::{FileKey, InodeId, Version};
use serde::{Deserialize, Serialize};

use crate::tree::FIRST_REVISION;
use crate::{InodeRecord, Namespace};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LegacyCommand {
    /// Stores the time of the latest commit of `file` in its inode, if `location` names it.
    RecordCommit { location: Location, file: FileKey, modified: ModificationTime },
    /// Replaces the time of a commit that a recovery has lost, if `entry` names `file`.
    LowerVersion {
        entry: EntryKey,
        file: FileKey,
        lost_version: Version,
        modified: ModificationTime,
    },
    /// A command that changed only state which no longer exists.
    Obsolete,
}

/// Each [`Inode`] here has its former ID.
#[derive(Serialize, Deserialize)]
pub enum LegacyChunk {
    Entries(Vec<(EntryKey, Inode)>),
    Details(Vec<(InodeId, InodeDetails)>),
    UndecidedFiles(Vec<(EntryKey, Inode)>),
    Obsolete,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InodeDetails {
    owner: Option<Owner>,
    changed_unix_ms: Option<u64>,
}

/// Relates the chunks of one snapshot to each other, until the next command.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct SnapshotConversion {
    /// The current ID of each restored inode, by its former ID.
    inode_ids: OrdMap<InodeId, InodeId>,
    /// The details of the undecided files, whose chunks come later, by their former IDs.
    early_details: OrdMap<InodeId, InodeDetails>,
    /// The number of the restored subdirectories of each directory, which may come later.
    subdirectory_counts: OrdMap<InodeId, u32>,
}

impl SnapshotConversion {
    pub(crate) fn finish(&mut self) {
        if !self.inode_ids.is_empty() {
            *self = Self::default();
        }
    }
}

impl Namespace {
    pub(crate) fn apply_legacy_command(&mut self, command: LegacyCommand) {
        let (file, modified) = match command {
            LegacyCommand::RecordCommit { location, file, modified }
                if self.tree.get_inode(&location).is_ok_and(|inode| {
                    inode.get_file() == Some(file) && inode.modified.version < modified.version
                }) =>
            {
                (file, modified)
            }
            LegacyCommand::LowerVersion { entry, file, lost_version, modified }
                if self.tree.inodes.get(&InodeId::from(file.id)).is_some_and(|record| {
                    record.entry == Some(entry.clone())
                        && record.to_inode(file.id.into()).modified.version == lost_version
                }) =>
            {
                (file, modified)
            }
            _ => return,
        };
        self.tree.update_inode(file.id.into(), |inode| inode.modified = modified);
    }

    pub(crate) fn restore_legacy_chunk(&mut self, chunk: LegacyChunk) {
        match chunk {
            LegacyChunk::Entries(entries) => {
                for (entry, inode) in entries {
                    let entry = Some(entry).filter(|_| inode.id != InodeId::ROOT);
                    self.restore_legacy_inode(entry, Inode { link_count: 1, ..inode });
                }
            }
            LegacyChunk::Details(details) => {
                for (former_id, details) in details {
                    match self.conversion.inode_ids.get(&former_id) {
                        Some(&id) => {
                            self.tree.update_inode(id, |inode| details.apply_to(inode));
                        }
                        None => drop(self.conversion.early_details.insert(former_id, details)),
                    }
                }
            }
            LegacyChunk::UndecidedFiles(files) => {
                for (entry, inode) in files {
                    self.replaced_files.undecided.extend(inode.get_file().zip(Some(entry)));
                    self.restore_legacy_inode(None, inode);
                }
            }
            LegacyChunk::Obsolete => {}
        }
    }

    fn restore_legacy_inode(&mut self, entry: Option<EntryKey>, mut inode: Inode) {
        let id = inode.get_file().map_or(inode.id, |file| file.id.into());
        self.conversion.inode_ids.insert(inode.id, id);
        self.conversion.early_details.remove(&inode.id).unwrap_or_default().apply_to(&mut inode);
        let rename_revision = if id == InodeId::ROOT { 0 } else { FIRST_REVISION };
        let counts = &mut self.conversion.subdirectory_counts;
        if let Some(&EntryKey { directory, .. }) = entry.as_ref().filter(|_| inode.is_directory()) {
            *counts.entry(directory).or_default() += 1;
            if self.tree.inodes.contains_key(&directory) {
                self.tree.update_inode(directory, |inode| inode.subdirectory_count += 1);
            }
        }
        let subdirectory_count = counts.get(&id).copied().unwrap_or(0);
        let inode = Inode { id, revision: FIRST_REVISION, subdirectory_count, ..inode };
        self.tree.store_record(InodeRecord { inode, entry, rename_revision });
    }
}

impl InodeDetails {
    fn apply_to(self, inode: &mut Inode) {
        (inode.owner, inode.changed_unix_ms) = (self.owner, self.changed_unix_ms);
    }
}
