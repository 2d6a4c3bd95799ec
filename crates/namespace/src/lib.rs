//! The replicated namespace: inodes, their directory entries, and the intents that tie them to
//! histories in log groups.
//!
//! A file gets its inode only once its log group has created its history. Discarding the inode
//! records an intent to delete the history. Every inode of a file therefore has a history, and
//! every history has an entry, a hold or an intent.

mod creations;
mod deleted_files;
mod feed;
mod holds;
mod legacy;
mod preconditions;
mod renames;
mod replaced_files;
mod results;
mod snapshot;
#[cfg(test)]
mod tests;
mod tree;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use imbl::OrdMap;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::namespace::{
    ChangeNamespace, ChangeOptions, EntryKind, HoldFiles, Inode, Location, NamespaceChange,
};
use piecelog_proto::publication::UntaggedFile;
use piecelog_proto::{FileId, FileKey, GroupId, InodeId, Result, RpcError};
use serde::{Deserialize, Serialize};

pub use self::creations::Creation;
pub use self::feed::MAX_EVENT_COUNT;
use self::holds::Holds;
use self::legacy::{LegacyCommand, SnapshotConversion};
use self::renames::RenameRevisions;
use self::replaced_files::ReplacedFiles;
pub use self::results::AppliedChange;
use self::results::RecentResults;
pub use self::snapshot::{NamespaceChunk, split_into_chunks};
use self::tree::{ChangeContext, describe_existing_entry, validate_mode};
pub use self::tree::{DirectoryTree, InodeRecord};

/// A file ID is its log group's ID followed by a counter of this many bits. The IDs of a group are
/// therefore dense, and its tombstones merge into few ranges.
const FILE_COUNTER_BITS: u32 = 40;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NamespaceCommand {
    /// The leader has confirmed the leases of `request`, and removed them.
    Change {
        request: Box<ChangeNamespace>,
        unix_ms: u64,
    },
    /// Reports the log group's final answer to an [`Intent::Create`].
    FinishCreation {
        file: FileKey,
        result: Result<()>,
        unix_ms: u64,
    },
    FinishDeletion {
        file: FileKey,
    },
    HoldFiles(HoldFiles),
    ExpireHolder {
        holder: u64,
    },
    /// Records an [`Intent::CloseTags`] for each of `files` that is undecided or a backup.
    BeginClosing {
        files: Vec<UntaggedFile>,
    },
    /// Reports the outcome of an [`Intent::CloseTags`]. Unless `is_closed`, the file had a tag.
    FinishClosing {
        attempt: UntaggedFile,
        is_closed: bool,
        unix_ms: u64,
    },
    Legacy(LegacyCommand),
}

/// How far a [`ChangeNamespace`] request has got.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ChangeProgress {
    Applied(AppliedChange),
    /// This request or another one has an intent for `file` that decides the result. Once that is
    /// finished, the request either has a result or can be applied again.
    Pending {
        file: FileKey,
    },
}

/// An idempotent step in a log group, which the leader repeats until it is answered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Intent {
    Create(Creation),
    /// Deletes the intent's file, and those after it up to `last_id`.
    Delete {
        last_id: FileId,
    },
    /// Closes the tags of a replaced file, unless it was tagged since `tag_revision`.
    CloseTags {
        tag_revision: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Namespace {
    pub tree: DirectoryTree,
    pub results: RecentResults,
    pub holds: Holds,
    #[serde(default)]
    pub renames: RenameRevisions,
    /// A snapshot stores these separately, in chunks.
    #[serde(skip)]
    pub replaced_files: ReplacedFiles,
    intents: OrdMap<FileKey, Intent>,
    /// The locations of the creations in `intents`.
    pending_locations: OrdMap<Location, FileKey>,
    allocated_file_counts: BTreeMap<GroupId, u64>,
    last_chosen_group: GroupId,
    #[serde(skip)]
    conversion: SnapshotConversion,
}

impl Namespace {
    pub fn new(max_result_count: usize, unix_ms: u64) -> Self {
        Self {
            tree: DirectoryTree::new(unix_ms),
            results: RecentResults::new(max_result_count),
            holds: Holds::default(),
            renames: RenameRevisions::default(),
            replaced_files: ReplacedFiles::default(),
            intents: OrdMap::new(),
            pending_locations: OrdMap::new(),
            allocated_file_counts: BTreeMap::new(),
            last_chosen_group: GroupId::ROOT,
            conversion: SnapshotConversion::default(),
        }
    }

    pub fn has_intent(&self, file: FileKey) -> bool {
        self.intents.contains_key(&file)
    }

    /// Returns whether an intent has yet to decide if `file` has a path.
    pub fn is_pending(&self, file: FileKey) -> bool {
        !matches!(self.intents.get(&file), None | Some(Intent::Delete { .. }))
    }

    pub fn list_intents(&self, group: GroupId) -> impl Iterator<Item = (&FileKey, &Intent)> {
        self.intents.range(get_key_range(group))
    }

    /// Acts as if `count` changes had been applied whose results are no longer known, and deletes
    /// any histories that they created.
    pub fn skip_changes(&mut self, count: u64, map: &ClusterMap, feature_level: u32) {
        self.results.skip_results(count);
        if !self.tree.begin_command(0, feature_level).is_legacy() {
            self.tree.skip_changes(count);
        }
        for group in map.list_log_groups() {
            let first_file = self.allocate_files(group, 1);
            let last_id = self.allocate_files(group, count).id;
            self.intents.insert(first_file, Intent::Delete { last_id });
        }
    }

    /// Only a `Change` has an output.
    pub fn apply(
        &mut self,
        command: NamespaceCommand,
        map: &ClusterMap,
        feature_level: u32,
    ) -> Result<Option<ChangeProgress>, RpcError> {
        self.conversion.finish();
        let begin_command = |unix_ms| self.tree.begin_command(unix_ms, feature_level);
        match command {
            NamespaceCommand::Change { request, unix_ms } => {
                return self.apply_request(*request, map, begin_command(unix_ms)).map(Some);
            }
            NamespaceCommand::FinishCreation { file, result, unix_ms } => {
                self.finish_creation(file, result, begin_command(unix_ms));
            }
            NamespaceCommand::FinishDeletion { file } => drop(self.intents.remove(&file)),
            NamespaceCommand::BeginClosing { files } => {
                files.into_iter().for_each(|file| self.begin_closing(file));
            }
            NamespaceCommand::FinishClosing { attempt, is_closed, unix_ms } => {
                self.finish_closing(attempt, is_closed, begin_command(unix_ms));
            }
            NamespaceCommand::HoldFiles(request) => {
                self.holds.check_capacity(&request)?;
                let released_files = self.holds.set_files(request);
                self.delete_files(released_files);
            }
            NamespaceCommand::ExpireHolder { holder } => {
                let released_files = self.holds.remove_holder(holder);
                self.delete_files(released_files);
            }
            NamespaceCommand::Legacy(command) => self.apply_legacy_command(command),
        }
        Ok(None)
    }

    fn apply_request(
        &mut self,
        request: ChangeNamespace,
        map: &ClusterMap,
        context: ChangeContext,
    ) -> Result<ChangeProgress, RpcError> {
        if let Some(result) = self.results.find_result(&request)? {
            return Ok(ChangeProgress::Applied(result?));
        }
        let request_id = request.request_id;
        let result = match self.apply_change(request, map, context) {
            Ok(progress @ ChangeProgress::Pending { .. }) => return Ok(progress),
            Ok(ChangeProgress::Applied(applied)) => Ok(applied),
            Err(error) => Err(error),
        };
        self.results.record_result(request_id, result.clone(), context);
        Ok(ChangeProgress::Applied(result?))
    }

    fn apply_change(
        &mut self,
        ChangeNamespace { request_id, change, options, .. }: ChangeNamespace,
        map: &ClusterMap,
        context: ChangeContext,
    ) -> Result<ChangeProgress> {
        // This comes first, because the pending creation may be an earlier attempt of this request,
        // which must not fail while that attempt can still succeed.
        if let NamespaceChange::CreateFile { location, .. }
        | NamespaceChange::CloneFile { target: location, .. } = &change
            && let Some(&file) = self.pending_locations.get(location)
        {
            return Ok(ChangeProgress::Pending { file });
        }
        validate_mode(options.creation_mode)?;
        self.check_preconditions(&options.preconditions)?;
        if let Some(file) = self.find_blocking_file(&change) {
            return Ok(ChangeProgress::Pending { file });
        }
        let applied = match change {
            NamespaceChange::CreateFile { location, exist_ok } => {
                let creation =
                    Creation { request_id, location, exist_ok, clone_source: None, options };
                return self.begin_creation(creation, map);
            }
            NamespaceChange::CloneFile { source, version, target: location } => {
                let clone_source = Some((source, version));
                let creation =
                    Creation { request_id, location, exist_ok: false, clone_source, options };
                return self.begin_creation(creation, map);
            }
            NamespaceChange::CreateDirectory { location, exist_ok } => {
                self.create_directory(&location, exist_ok, &options, context)?.into()
            }
            NamespaceChange::Rename { source, target, replace } => {
                self.rename_inode(&source, &target, replace, context)?
            }
            NamespaceChange::Remove { location } => {
                let inode = self.tree.remove_entry(&location, context)?;
                self.forget_backup(&inode);
                let unlinked_file = inode.get_file();
                unlinked_file.inspect(|&file| self.release_file(file, context));
                AppliedChange { inode, unlinked_file }
            }
            NamespaceChange::SetAttributes { location, mode, modified, owner } => {
                self.tree.set_attributes(&location, mode, modified, owner, context)?.into()
            }
            NamespaceChange::LinkBackup { location, inode } => {
                let file = self.replace_unlinked_file(&location, inode, context)?;
                AppliedChange { inode, unlinked_file: Some(file) }
            }
        };
        Ok(ChangeProgress::Applied(applied))
    }

    fn create_directory(
        &mut self,
        location: &Location,
        exist_ok: bool,
        options: &ChangeOptions,
        context: ChangeContext,
    ) -> Result<Inode> {
        match self.tree.find_inode(location)? {
            None => Ok(self.tree.create_inode(location, EntryKind::Directory, options, context)),
            Some(inode) if exist_ok && inode.is_directory() => Ok(inode),
            Some(_) => Err(describe_existing_entry(location)),
        }
    }

    fn rename_inode(
        &mut self,
        source: &Location,
        target: &Location,
        replace: bool,
        context: ChangeContext,
    ) -> Result<AppliedChange> {
        let is_unmoved = self.tree.get_inode(source).ok() == self.tree.get_inode(target).ok();
        let (inode, replaced) = self.tree.rename_inode(source, target, replace, context)?;
        if !is_unmoved {
            self.forget_backup(&inode);
            self.renames.record_rename(inode.kind, context.revision);
        }
        let unlinked_file = replaced.and_then(|replaced| replaced.get_file());
        match unlinked_file {
            Some(file) if context.feature_level < 2 => self.release_file(file, context),
            Some(file) => {
                let entry = self.tree.get_entry(inode.id).expect("a moved inode has an entry");
                self.begin_replacement(file, entry.clone());
                self.renames.record_rename(EntryKind::File(file), context.revision);
            }
            None => {}
        }
        Ok(AppliedChange { inode, unlinked_file })
    }

    /// Deletes a file that has lost its entry, unless it is held.
    fn release_file(&mut self, file: FileKey, context: ChangeContext) {
        if !self.holds.retain_file(file) {
            self.delete_files([file]);
        } else if context.is_legacy() {
            self.tree.discard_inode(file.id.into());
        } else {
            // Open handles can still write to the file.
            self.renames.record_rename(EntryKind::File(file), self.tree.get_revision());
        }
    }

    fn delete_files(&mut self, files: impl IntoIterator<Item = FileKey>) {
        for file in files {
            self.tree.discard_inode(file.id.into());
            self.intents.insert(file, Intent::Delete { last_id: file.id });
        }
    }
}

pub fn get_key_range(group: GroupId) -> RangeInclusive<FileKey> {
    FileKey { group, id: FileId(0) }..=FileKey { group, id: FileId(u64::MAX) }
}

fn get_inode_range(group: GroupId) -> RangeInclusive<InodeId> {
    let base_id = u64::from(group.0) << FILE_COUNTER_BITS;
    InodeId(base_id)..=InodeId(base_id + ((1 << FILE_COUNTER_BITS) - 1))
}
