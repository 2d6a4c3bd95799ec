//! The replicated namespace: inodes, their directory entries, and the intents that tie them to
//! histories in log groups.
//!
//! A file gets its inode only once its log group has created its history. Discarding the inode
//! records an intent to delete the history. Every inode of a file therefore has a history, and
//! every history has an entry, a hold or an intent, or is spare or in the trash.

mod audit;
mod changes;
mod creations;
mod directory_settings;
mod directory_tags;
mod feed;
mod holds;
mod legacy;
mod permissions;
mod preconditions;
mod quotas;
mod reconciliation;
mod renames;
mod replaced_files;
mod results;
mod snapshot;
mod spare_files;
#[cfg(test)]
mod tests;
mod trash;
mod tree;
mod tree_removals;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use piecelog_proto::audit::AuditLog;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::namespace::{CacheId, ChangeNamespace, EntryKind, HoldFiles, Inode, Location};
use piecelog_proto::publication::UntaggedFile;
use piecelog_proto::trash::TrashHistory;
use piecelog_proto::{FileId, FileKey, GroupId, InodeId, Result, RpcError};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

pub use self::creations::Creation;
pub use self::directory_tags::{
    Attempt, AttemptId, Chunk, ChunkIndex, DirectoryTags, ScopedTags, StoredTree, TagCommand,
    TreeCapture,
};
pub use self::feed::MAX_EVENT_COUNT;
pub use self::holds::HolderState;
use self::holds::Holds;
use self::legacy::{LegacyCommand, SnapshotConversion};
pub use self::permissions::copy_clone_attributes;
pub use self::reconciliation::ReconciliationCommand;
pub use self::renames::RecordedRevisions;
use self::renames::RenameRevisions;
use self::replaced_files::ReplacedFiles;
pub use self::results::AppliedChange;
use self::results::RecentResults;
pub use self::snapshot::{NamespaceChunk, split_into_chunks};
use self::spare_files::SpareFiles;
pub use self::spare_files::{SPARE_FILE_TTL_MS, SpareOrder};
pub use self::trash::{NameRecord, RemovedFile, Restoration, Trash};
use self::tree::ChangeContext;
pub use self::tree::{AssignmentResult, DirectoryTree, InodeRecord, ScopedTree};
pub use self::tree_removals::TreeRemoval;

/// A file ID is its log group's ID followed by a counter of this many bits. The IDs of a group are
/// therefore dense, and its tombstones merge into few ranges.
const FILE_COUNTER_BITS: u32 = 40;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NamespaceCommand {
    /// The leader has confirmed the leases of `request`, and removed them.
    Change {
        request: Box<ChangeNamespace>,
        unix_ms: u64,
        /// Present if an earlier command has returned [`ChangeProgress::Announced`].
        #[serde(default)]
        recorded_revisions: RecordedRevisions,
    },
    /// Ends the announcements up to `last_revision`. A change that still needs one announces it again.
    WithdrawAnnouncements {
        last_revision: u64,
    },
    /// Reports the log group's final answer to an [`Intent::Create`] or an [`Intent::Prepare`].
    FinishCreation {
        file: FileKey,
        result: Result<()>,
        unix_ms: u64,
    },
    FinishDeletion {
        file: FileKey,
    },
    /// Reports that the caches have seen the removal of the file of an [`Intent::Release`].
    FinishRelease {
        file: FileKey,
        /// The answer to [`Namespace::build_release_request`]. Below feature level 5, it is absent.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        is_kept: Option<bool>,
    },
    ExpireSpareFiles {
        unix_ms: u64,
    },
    OpenCache(CacheId),
    CloseCaches(Vec<CacheId>),
    HoldFiles(HoldFiles),
    ExpireHolder {
        holder: u64,
        /// The state in which the leader has found the holder silent. In any other, the command has no
        /// effect from feature level 5.
        #[serde(default)]
        silent_state: Option<HolderState>,
    },
    /// Reports the answer to an [`Intent::Trash`].
    FinishTrashing {
        request: TrashHistory,
        is_kept: bool,
    },
    /// Reports the log group's final answer to the [`Intent::Restore`] with `revision`.
    FinishRestoration {
        file: FileKey,
        revision: u64,
        result: Result<()>,
        unix_ms: u64,
    },
    /// Reports that the log groups know the accounts of the files at and below these inodes.
    FinishAssignments(Vec<AssignmentResult>),
    /// At least `elapsed` has passed since the previous such command.
    ExpireTrash {
        elapsed: Duration,
    },
    /// Has an output unless the removal has ended.
    ContinueTreeRemoval {
        request_id: u128,
        unix_ms: u64,
        recorded_revisions: RecordedRevisions,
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
    /// `clock_ms` is the clock of the tags at the start of the leader's term, plus the time since then.
    DirectoryTag {
        command: TagCommand,
        clock_ms: u64,
        unix_ms: u64,
    },
    Reconciliation {
        command: ReconciliationCommand,
        unix_ms: u64,
    },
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
    /// The request can be applied again once the log groups of the files that are, or lie below,
    /// these inodes have recorded their last rename.
    Announced {
        inode: Inode,
        other: Option<Inode>,
    },
    /// The request gets its result from a later [`NamespaceCommand::ContinueTreeRemoval`].
    RemovingTree,
}

/// An idempotent step, mostly in a log group, which the leader repeats until it is answered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Intent {
    Create(Creation),
    /// Creates the history of a spare file.
    Prepare(SpareOrder),
    /// Deletes the intent's file, and those after it up to `last_id`.
    Delete {
        last_id: FileId,
    },
    /// Deletes a removed file, unless the trash keeps it.
    Trash(TrashHistory),
    Restore(Restoration),
    /// Formats 2 and 3 closed the tags of a replaced file, unless it was tagged since `tag_revision`.
    CloseTags {
        tag_revision: u64,
    },
    /// Waits until every cache has seen the removal of the file. A client that has opened the file
    /// through its cache sends its hold before it acknowledges that. From feature level 5, it then
    /// tells the log group of a held file about the removal.
    Release,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Namespace {
    pub tree: DirectoryTree,
    pub results: RecentResults,
    pub holds: Holds,
    #[serde(default)]
    pub renames: RenameRevisions,
    /// Includes each cache whose lease may be valid, for which a new leader must wait.
    #[serde(default)]
    pub caches: OrdSet<CacheId>,
    /// A snapshot stores these separately, in chunks.
    #[serde(skip)]
    pub replaced_files: ReplacedFiles,
    #[serde(default)]
    pub directory_tags: DirectoryTags,
    /// A snapshot stores it separately, in chunks.
    #[serde(skip)]
    pub audit: AuditLog,
    #[serde(default)]
    pub trash: Trash,
    /// By request ID.
    #[serde(default)]
    pub tree_removals: OrdMap<u128, TreeRemoval>,
    /// The log groups that have not been reconciled since the last recovery of the root group.
    #[serde(default)]
    pub unreconciled_groups: BTreeSet<GroupId>,
    /// The file IDs that lost commands may have given a path, until the reconciliation has listed them.
    #[serde(default)]
    unknown_files: RangeInclusiveSet<u64>,
    intents: OrdMap<FileKey, Intent>,
    /// The locations of the creations in `intents`.
    pending_locations: OrdMap<Location, FileKey>,
    #[serde(default)]
    spare_files: SpareFiles,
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
            caches: OrdSet::new(),
            replaced_files: ReplacedFiles::default(),
            directory_tags: DirectoryTags::default(),
            audit: AuditLog::default(),
            trash: Trash::default(),
            tree_removals: OrdMap::new(),
            unreconciled_groups: BTreeSet::new(),
            unknown_files: RangeInclusiveSet::new(),
            intents: OrdMap::new(),
            pending_locations: OrdMap::new(),
            spare_files: SpareFiles::default(),
            allocated_file_counts: BTreeMap::new(),
            last_chosen_group: GroupId::ROOT,
            conversion: SnapshotConversion::default(),
        }
    }

    pub fn has_intent(&self, file: FileKey) -> bool {
        self.intents.contains_key(&file)
    }

    pub fn count_intents(&self) -> usize {
        self.intents.len()
    }

    pub fn find_intent(&self, file: FileKey) -> Option<&Intent> {
        self.intents.get(&file)
    }

    /// Returns whether an intent has yet to decide if `file` has a path, or if a hold keeps it.
    pub fn is_pending(&self, file: FileKey) -> bool {
        !matches!(self.intents.get(&file), None | Some(Intent::Delete { .. }))
    }

    pub fn list_intents(&self, group: GroupId) -> impl Iterator<Item = (&FileKey, &Intent)> {
        self.intents.range(get_key_range(group))
    }

    /// Acts as if `count` changes had been applied whose results are no longer known. Any histories
    /// that they created are deleted, or from feature level 5 go to the trash.
    pub fn skip_changes(&mut self, count: u64, map: &ClusterMap, feature_level: u32) {
        self.results.skip_results(count);
        // A lost command may have ended them.
        self.tree_removals.clear();
        // A lost command may have given a spare file a path, and a client may have written to it.
        let spare_files = self.take_spare_files();
        match feature_level >= 5 {
            true => {
                spare_files.into_iter().for_each(|file| self.record_unknown_files(file, file.id))
            }
            false => self.delete_files(spare_files),
        }
        if !self.tree.begin_command(0, feature_level).is_legacy() {
            self.tree.skip_changes(count);
            self.directory_tags.skip_versions(count);
            self.record_skipped_versions(count);
        }
        for group in map.list_log_groups() {
            let first_file = self.allocate_files(group, 1);
            let last_id = self.allocate_files(group, count).id;
            self.intents.insert(first_file, Intent::Delete { last_id });
        }
        if feature_level >= 5 {
            self.renew_intents();
            self.take_over_range_deletions();
        }
    }

    pub fn apply(
        &mut self,
        command: NamespaceCommand,
        map: &ClusterMap,
        feature_level: u32,
    ) -> Result<Option<ChangeProgress>, RpcError> {
        self.conversion.finish();
        let begin_command = |unix_ms| self.tree.begin_command(unix_ms, feature_level);
        match command {
            NamespaceCommand::Change { request, unix_ms, recorded_revisions } => {
                let context = begin_command(unix_ms);
                return self.apply_request(*request, &recorded_revisions, map, context).map(Some);
            }
            NamespaceCommand::WithdrawAnnouncements { last_revision } => {
                self.renames.withdraw_announcements(last_revision);
            }
            NamespaceCommand::FinishCreation { file, result, unix_ms } => {
                self.finish_creation(file, result, begin_command(unix_ms));
            }
            NamespaceCommand::FinishDeletion { file } => drop(self.intents.remove(&file)),
            NamespaceCommand::FinishRelease { file, is_kept } => {
                self.finish_release(file, is_kept, feature_level);
            }
            NamespaceCommand::ExpireSpareFiles { unix_ms } => self.expire_spare_files(unix_ms),
            NamespaceCommand::OpenCache(cache) => drop(self.caches.insert(cache)),
            NamespaceCommand::CloseCaches(caches) => {
                for cache in caches {
                    self.caches.remove(&cache);
                }
            }
            NamespaceCommand::FinishTrashing { request, is_kept } => {
                self.finish_trashing(request, is_kept)
            }
            NamespaceCommand::FinishRestoration { file, revision, result, unix_ms } => {
                self.finish_restoration(file, revision, result, begin_command(unix_ms));
            }
            NamespaceCommand::FinishAssignments(results) => {
                results.into_iter().for_each(|result| self.tree.finish_assignment(result));
            }
            NamespaceCommand::ExpireTrash { elapsed } => self.expire_trash(elapsed),
            NamespaceCommand::ContinueTreeRemoval { request_id, unix_ms, recorded_revisions } => {
                let context = begin_command(unix_ms);
                return Ok(self.continue_tree_removal(
                    request_id,
                    &recorded_revisions,
                    map,
                    context,
                ));
            }
            NamespaceCommand::BeginClosing { files } => {
                files.into_iter().for_each(|file| self.begin_closing(file));
            }
            NamespaceCommand::FinishClosing { attempt, is_closed, unix_ms } => {
                self.finish_closing(attempt, is_closed, begin_command(unix_ms));
            }
            NamespaceCommand::HoldFiles(request) => {
                self.holds.check_capacity(request.holder, request.files.len())?;
                let released_files = self.holds.set_files(request);
                self.delete_files(released_files);
            }
            NamespaceCommand::ExpireHolder { holder, silent_state } => {
                let silent_state = silent_state.filter(|_| feature_level >= 5);
                if silent_state.is_none() || silent_state == self.holds.find_state(holder) {
                    let released_files = self.holds.remove_holder(holder);
                    self.delete_files(released_files);
                }
            }
            NamespaceCommand::DirectoryTag { command, clock_ms, unix_ms } => {
                let (retention, context) = (map.settings.retention.window, begin_command(unix_ms));
                self.apply_tag_command(command, clock_ms, retention, context)?;
            }
            NamespaceCommand::Reconciliation { command, unix_ms } => {
                self.apply_reconciliation_command(command, begin_command(unix_ms));
            }
            NamespaceCommand::Legacy(command) => self.apply_legacy_command(command),
        }
        Ok(None)
    }

    /// Deletes a file that has lost its entry, unless it is held.
    fn release_file(&mut self, file: FileKey, context: ChangeContext) {
        let needs_request = context.feature_level >= 5 && self.holds.is_held(file);
        if !self.caches.is_empty() || context.author.is_some() || needs_request {
            self.intents.insert(file, Intent::Release);
        } else if !self.holds.retain_file(file) {
            return self.delete_files([file]);
        } else if context.is_legacy() {
            return self.tree.discard_inode(file.id.into());
        }
        // Open handles can still write to the file.
        self.renames.record_rename(EntryKind::File(file), self.tree.get_revision());
    }

    /// Deletes `files`, except those that the trash keeps.
    fn delete_files(&mut self, files: impl IntoIterator<Item = FileKey>) {
        for file in files {
            let intent = self.build_trash_intent(file).unwrap_or_else(|| {
                self.tree.discard_inode(file.id.into());
                Intent::Delete { last_id: file.id }
            });
            self.intents.insert(file, intent);
        }
    }
}

pub fn get_key_range(group: GroupId) -> RangeInclusive<FileKey> {
    FileKey { group, id: FileId(0) }..=FileKey { group, id: FileId(u64::MAX) }
}

/// Returns the key of the file whose inode has `id`, or `None` for the ID of another kind.
pub fn find_file_key(id: InodeId) -> Option<FileKey> {
    let group = GroupId((id.0 >> FILE_COUNTER_BITS).try_into().ok()?);
    (group != GroupId::ROOT).then_some(FileKey { group, id: FileId(id.0) })
}

fn get_inode_range(group: GroupId) -> RangeInclusive<InodeId> {
    let base_id = u64::from(group.0) << FILE_COUNTER_BITS;
    InodeId(base_id)..=InodeId(base_id + ((1 << FILE_COUNTER_BITS) - 1))
}
