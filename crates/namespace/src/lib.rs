//! The replicated namespace: paths, and the intents that tie them to histories in log groups.
//!
//! Creating a file takes two commands. The first allocates the file ID and records an intent. Once
//! the log group has the history, the second links the path, and only then does the change take
//! effect. Removing a path records an intent to delete the history. Every path therefore names an
//! existing history, and every history has a path, a hold or an intent. Both commands check the
//! preconditions of the request.

mod deleted_files;
mod holds;
mod preconditions;
mod rename_barriers;
mod replaced_files;
mod results;
#[cfg(test)]
mod tests;
mod tree;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use imbl::OrdMap;
use piecelog_proto::cluster::{ClusterMap, QUORUM_COUNT, REPLICA_COUNT};
use piecelog_proto::namespace::{
    ChangeNamespace, ChangeOptions, Entry, EntryKind, HoldFiles, ModificationTime, NamespaceChange,
    Owner,
};
use piecelog_proto::path::StorePath;
use piecelog_proto::publication::UntaggedFile;
use piecelog_proto::{FileId, FileKey, GroupId, Result, RpcError, Version, require};
use serde::{Deserialize, Serialize};

use self::holds::Holds;
pub use self::rename_barriers::BarrierIndexes;
use self::replaced_files::ReplacedFiles;
pub use self::replaced_files::UndecidedFile;
use self::results::RecentResults;
pub use self::tree::EntryKey;
use self::tree::{
    DirectoryTree, Location, describe_existing_path, describe_unexpected_directory, validate_mode,
};

/// A file ID is its log group's ID followed by a counter of this many bits. The IDs of a group are
/// therefore dense, and its tombstones merge into few ranges.
const FILE_COUNTER_BITS: u32 = 40;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NamespaceCommand {
    Change {
        request: ChangeNamespace,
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
    /// Needs feature level 1.
    ChangeIf {
        request: ChangeNamespace,
        options: ChangeOptions,
        unix_ms: u64,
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
    /// Records the latest commit of `file` in its entry, before a rename. Needs feature level 3.
    RecordCommit {
        path: StorePath,
        file: FileKey,
        modified: ModificationTime,
    },
    /// Precedes a rename that has no `RecordCommit`. Needs feature level 3.
    AddBarrier {
        path: StorePath,
    },
    /// Records an applied index that `group` reported after `barrier` was added.
    RecordBarrierIndex {
        group: GroupId,
        barrier: u64,
        applied_index: u64,
    },
    /// Replaces a version that a recovery has lost in the entry of `file`. Needs feature level 3.
    LowerVersion {
        key: EntryKey,
        file: FileKey,
        lost_version: Version,
        modified: ModificationTime,
    },
}

/// How far a [`ChangeNamespace`] request has got.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ChangeProgress {
    Applied {
        entry: Entry,
        unlinked_file: Option<FileKey>,
    },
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
    /// A creation whose options are not the default. Needs feature level 1.
    CreateIf(Creation, ChangeOptions),
    /// Closes the tags of a replaced file, unless it was tagged since `tag_revision`.
    CloseTags {
        tag_revision: u64,
    },
    /// Needs feature level 3.
    CreateOwned(Creation, ChangeOptions, Owner),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Creation {
    request_id: u128,
    path: StorePath,
    exist_ok: bool,
    pub clone_source: Option<(FileKey, Version)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Namespace {
    pub tree: DirectoryTree,
    pub results: RecentResults,
    pub holds: Holds,
    /// A snapshot stores these separately, in chunks.
    #[serde(skip)]
    pub replaced_files: ReplacedFiles,
    #[serde(skip)]
    pub barrier_indexes: BarrierIndexes,
    intents: OrdMap<FileKey, Intent>,
    /// The paths of the creations in `intents`.
    pending_paths: OrdMap<StorePath, FileKey>,
    allocated_file_counts: BTreeMap<GroupId, u64>,
    last_chosen_group: GroupId,
}

impl Namespace {
    pub fn new(max_result_count: usize, unix_ms: u64) -> Self {
        Self {
            tree: DirectoryTree::new(unix_ms),
            results: RecentResults::new(max_result_count),
            holds: Holds::default(),
            replaced_files: ReplacedFiles::default(),
            barrier_indexes: BarrierIndexes::default(),
            intents: OrdMap::new(),
            pending_paths: OrdMap::new(),
            allocated_file_counts: BTreeMap::new(),
            last_chosen_group: GroupId::ROOT,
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
    pub fn skip_changes(&mut self, count: u64, map: &ClusterMap) {
        self.results.skip_revisions(count);
        for group in map.list_log_groups() {
            let first_file = self.allocate_files(group, 1);
            let last_id = self.allocate_files(group, count).id;
            self.intents.insert(first_file, Intent::Delete { last_id });
        }
    }

    /// Only a `Change` or a `ChangeIf` has an output.
    pub fn apply(
        &mut self,
        command: NamespaceCommand,
        map: &ClusterMap,
        feature_level: u32,
    ) -> Result<Option<ChangeProgress>, RpcError> {
        match command {
            NamespaceCommand::Change { request, unix_ms } => {
                return self
                    .apply_request(request, Default::default(), map, feature_level, unix_ms)
                    .map(Some);
            }
            NamespaceCommand::ChangeIf { request, options, unix_ms } => {
                return self.apply_request(request, options, map, feature_level, unix_ms).map(Some);
            }
            NamespaceCommand::FinishCreation { file, result, unix_ms } => {
                self.finish_creation(file, result, unix_ms);
            }
            NamespaceCommand::FinishDeletion { file } => drop(self.intents.remove(&file)),
            NamespaceCommand::BeginClosing { files } => {
                files.into_iter().for_each(|file| self.begin_closing(file));
            }
            NamespaceCommand::FinishClosing { attempt, is_closed, unix_ms } => {
                self.finish_closing(attempt, is_closed, unix_ms, feature_level);
            }
            NamespaceCommand::RecordCommit { path, file, modified } => {
                if self.tree.get_entry(&path).is_ok_and(|entry| {
                    entry.kind == EntryKind::File(file) && entry.modified.version < modified.version
                }) {
                    self.tree.set_attributes(&path, None, Some(modified))?;
                }
            }
            NamespaceCommand::AddBarrier { path } => self.add_barrier(&path),
            NamespaceCommand::RecordBarrierIndex { group, barrier, applied_index } => {
                self.barrier_indexes.record_index(group, barrier, applied_index);
            }
            NamespaceCommand::LowerVersion { key, file, lost_version, modified } => {
                self.tree.lower_version(&key, file, lost_version, modified);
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
        }
        Ok(None)
    }

    fn apply_request(
        &mut self,
        request: ChangeNamespace,
        options: ChangeOptions,
        map: &ClusterMap,
        feature_level: u32,
        unix_ms: u64,
    ) -> Result<ChangeProgress, RpcError> {
        let request_id = request.request_id;
        if let Some(result) = self.results.find_result(&request)? {
            let unlinked_file =
                self.replaced_files.find_undecided(|file| file.request_id == request_id);
            return Ok(ChangeProgress::Applied { entry: result?, unlinked_file });
        }
        let progress = self.apply_change(request, options, map, feature_level, unix_ms);
        match &progress {
            Ok(ChangeProgress::Pending { .. }) => {}
            Ok(ChangeProgress::Applied { entry, .. }) => {
                self.results.record_result(request_id, Ok(*entry));
            }
            Err(error) => self.results.record_result(request_id, Err(error.clone())),
        }
        Ok(progress?)
    }

    fn apply_change(
        &mut self,
        ChangeNamespace { request_id, change, .. }: ChangeNamespace,
        options: ChangeOptions,
        map: &ClusterMap,
        feature_level: u32,
        unix_ms: u64,
    ) -> Result<ChangeProgress> {
        // This comes first, because the pending creation may be an earlier attempt of this request,
        // which must not fail while that attempt can still succeed.
        if let NamespaceChange::CreateFile { path, .. }
        | NamespaceChange::CreateOwned { path, is_directory: false, .. }
        | NamespaceChange::CloneFile { target: path, .. } = &change
            && let Some(&file) = self.pending_paths.get(path)
        {
            return Ok(ChangeProgress::Pending { file });
        }
        validate_mode(options.creation_mode)?;
        self.check_preconditions(&options.preconditions)?;
        if let Some(file) = self.find_blocking_file(&change) {
            return Ok(ChangeProgress::Pending { file });
        }
        let (entry, unlinked_file) = match change {
            NamespaceChange::CreateFile { path, exist_ok } => {
                let creation = Creation { request_id, path, exist_ok, clone_source: None };
                return self.begin_creation(creation, options, None, map);
            }
            NamespaceChange::CloneFile { source, version, target: path } => {
                let clone_source = Some((source, version));
                let creation = Creation { request_id, path, exist_ok: false, clone_source };
                return self.begin_creation(creation, options, None, map);
            }
            NamespaceChange::CreateDirectory { path, exist_ok } => {
                (self.create_directory(&path, exist_ok, options.creation_mode, unix_ms)?, None)
            }
            NamespaceChange::Rename { source, target, replace } => {
                if feature_level >= 2 {
                    self.tree.check_moved_paths(&source, &target)?;
                }
                let (entry, replaced) =
                    self.tree.rename_entry(&source, &target, replace, unix_ms)?;
                if source != target {
                    self.forget_backup(entry);
                    self.tree.record_change(
                        self.tree.get_inode(&target)?.id,
                        unix_ms,
                        feature_level,
                    );
                }
                let unlinked_file =
                    replaced.and_then(|Location { key, inode }| match feature_level {
                        0 | 1 => self.release_entry(inode.entry),
                        _ => self.begin_replacement(UndecidedFile { request_id, key, inode }),
                    });
                (entry, unlinked_file)
            }
            NamespaceChange::Remove { path } => {
                let entry = self.tree.remove_entry(&path, unix_ms)?;
                self.forget_backup(entry);
                (entry, self.release_entry(entry))
            }
            NamespaceChange::SetAttributes { path, mode, modified } => {
                let entry = self.tree.set_attributes(&path, mode, modified)?;
                self.tree.record_change(self.tree.get_inode(&path)?.id, unix_ms, feature_level);
                (entry, None)
            }
            NamespaceChange::CreateOwned { path, is_directory: false, owner } => {
                let creation = Creation { request_id, path, exist_ok: false, clone_source: None };
                return self.begin_creation(creation, options, Some(owner), map);
            }
            NamespaceChange::CreateOwned { path, is_directory: true, owner } => {
                self.create_directory(&path, false, options.creation_mode, unix_ms)?;
                (self.tree.set_owner(&path, owner)?, None)
            }
            NamespaceChange::LinkBackup { path, entry, owner } => {
                (entry, self.replace_unlinked_file(request_id, &path, entry, owner)?)
            }
            NamespaceChange::SetOwner { path, owner } => {
                self.tree.record_change(self.tree.get_inode(&path)?.id, unix_ms, feature_level);
                (self.tree.set_owner(&path, owner)?, None)
            }
        };
        Ok(ChangeProgress::Applied { entry, unlinked_file })
    }

    fn create_directory(
        &mut self,
        path: &StorePath,
        exist_ok: bool,
        mode: Option<u16>,
        unix_ms: u64,
    ) -> Result<Entry> {
        match self.tree.find_entry(path)? {
            None => Ok(self.tree.create_entry(path, EntryKind::Directory, mode, unix_ms)),
            Some(entry) if exist_ok && entry.kind == EntryKind::Directory => Ok(entry),
            Some(_) => Err(describe_existing_path(path)),
        }
    }

    /// Returns the file that already satisfies `creation`, or `None` if its path is free.
    fn find_existing_file(&self, creation: &Creation) -> Result<Option<Entry>> {
        let path = &creation.path;
        match self.tree.find_entry(path)? {
            Some(_) if !creation.exist_ok => Err(describe_existing_path(path)),
            Some(entry) if entry.kind == EntryKind::Directory => {
                Err(describe_unexpected_directory(path))
            }
            entry => Ok(entry),
        }
    }

    fn begin_creation(
        &mut self,
        creation: Creation,
        options: ChangeOptions,
        owner: Option<Owner>,
        map: &ClusterMap,
    ) -> Result<ChangeProgress> {
        if let Some(entry) = self.find_existing_file(&creation)? {
            return Ok(ChangeProgress::Applied { entry, unlinked_file: None });
        }
        let group = match creation.clone_source {
            Some((source, _)) => source.group,
            None => self.choose_group(map),
        };
        require!(map.list_log_groups().any(|id| id == group), "log group {group} does not exist");
        let file = self.allocate_files(group, 1);
        self.pending_paths.insert(creation.path.clone(), file);
        let intent = if let Some(owner) = owner {
            Intent::CreateOwned(creation, options, owner)
        } else if options == ChangeOptions::default() {
            Intent::Create(creation)
        } else {
            Intent::CreateIf(creation, options)
        };
        self.intents.insert(file, intent);
        Ok(ChangeProgress::Pending { file })
    }

    /// Rotates through the groups that have a majority, because the files that are created
    /// together tend to be busy together.
    fn choose_group(&mut self, map: &ClusterMap) -> GroupId {
        // The further hosts of a pending change do not vote yet. Earlier releases count them.
        let host_count = if map.has_format_version(3) { REPLICA_COUNT } else { usize::MAX };
        let next_group = map.list_log_groups().min_by_key(|&group| {
            let hosts = map.raft_groups[&group].iter().take(host_count);
            let up_hosts = hosts.filter(|&&host| map.is_node_up(host));
            (up_hosts.count() < QUORUM_COUNT, group <= self.last_chosen_group)
        });
        self.last_chosen_group = next_group.expect("a cluster has a log group");
        self.last_chosen_group
    }

    /// Returns the last of `file_count` new IDs.
    fn allocate_files(&mut self, group: GroupId, file_count: u64) -> FileKey {
        let count = self.allocated_file_counts.entry(group).or_default();
        *count += file_count;
        assert!(*count < 1 << FILE_COUNTER_BITS, "log group {group} has used all of its file IDs");
        FileKey { group, id: FileId(u64::from(group.0) << FILE_COUNTER_BITS | *count) }
    }

    fn finish_creation(&mut self, file: FileKey, result: Result<()>, unix_ms: u64) {
        let (creation, options, owner) = match self.intents.get(&file).cloned() {
            Some(Intent::Create(creation)) => (creation, ChangeOptions::default(), None),
            Some(Intent::CreateIf(creation, options)) => (creation, options, None),
            Some(Intent::CreateOwned(creation, options, owner)) => (creation, options, Some(owner)),
            Some(Intent::Delete { .. } | Intent::CloseTags { .. }) | None => return,
        };
        self.pending_paths.remove(&creation.path);
        // A rename may have taken the path, or moved a parent, since the creation began.
        let result = result.and_then(|()| self.check_preconditions(&options.preconditions));
        let result = match result.and_then(|()| self.find_existing_file(&creation)).transpose() {
            Some(result) => {
                self.delete_files([file]);
                result
            }
            None => {
                self.intents.remove(&file);
                let (kind, mode) = (EntryKind::File(file), options.creation_mode);
                let entry = self.tree.create_entry(&creation.path, kind, mode, unix_ms);
                owner.map_or(Ok(entry), |owner| self.tree.set_owner(&creation.path, owner))
            }
        };
        self.results.record_result(creation.request_id, result);
    }

    /// Returns the file of an entry that has lost its path, and deletes it unless it is held.
    fn release_entry(&mut self, entry: Entry) -> Option<FileKey> {
        let EntryKind::File(file) = entry.kind else { return None };
        self.release_file(file);
        Some(file)
    }

    fn release_file(&mut self, file: FileKey) {
        if !self.holds.retain_file(file) {
            self.delete_files([file]);
        }
    }

    fn delete_files(&mut self, files: impl IntoIterator<Item = FileKey>) {
        self.intents
            .extend(files.into_iter().map(|file| (file, Intent::Delete { last_id: file.id })));
    }
}

pub fn get_key_range(group: GroupId) -> RangeInclusive<FileKey> {
    FileKey { group, id: FileId(0) }..=FileKey { group, id: FileId(u64::MAX) }
}
