//! The commands and the state of the namespace.

pub mod conversion;

use std::collections::BTreeMap;

use piecelog_proto::path::StorePath;
use serde::{Deserialize, Serialize};

use crate::common::*;

#[derive(Deserialize)]
#[expect(dead_code, reason = "the conversion drops some fields")]
pub enum NamespaceCommand {
    Change { request: ChangeNamespace, unix_ms: u64 },
    FinishCreation { file: FileKey, result: Result<(), Error>, unix_ms: u64 },
    FinishDeletion { file: FileKey },
    HoldFiles(HoldFiles),
    ExpireHolder { holder: u64 },
    ChangeIf { request: ChangeNamespace, options: ChangeOptions, unix_ms: u64 },
    BeginClosing { files: Vec<UntaggedFile> },
    FinishClosing { attempt: UntaggedFile, is_closed: bool, unix_ms: u64 },
    RecordCommit { path: StorePath, file: FileKey, modified: ModificationTime },
    AddBarrier { path: StorePath },
    RecordBarrierIndex { group: GroupId, barrier: u64, applied_index: u64 },
    LowerVersion { key: EntryKey, file: FileKey, lost_version: Version, modified: ModificationTime },
}

#[derive(Serialize, Deserialize)]
pub struct Namespace {
    tree: DirectoryTree,
    results: RecentResults,
    holds: Holds,
    intents: BTreeMap<FileKey, Intent>,
    #[serde(rename = "pending_locations", serialize_with = "conversion::serialize_locations")]
    pending_paths: BTreeMap<StorePath, FileKey>,
    allocated_file_counts: BTreeMap<GroupId, u64>,
    last_chosen_group: GroupId,
}

#[derive(Deserialize)]
pub enum Intent {
    Create(Creation),
    Delete { last_id: FileId },
    CreateIf(Creation, ChangeOptions),
    CloseTags { tag_revision: u64 },
    CreateOwned(Creation, ChangeOptions, Owner),
}

#[derive(Deserialize)]
pub struct Creation {
    request_id: u128,
    path: StorePath,
    exist_ok: bool,
    clone_source: Option<(FileKey, Version)>,
}

#[derive(Deserialize)]
pub struct ChangeNamespace {
    request_id: u128,
    known_revision: u64,
    change: NamespaceChange,
}

#[derive(Clone, Deserialize)]
pub enum NamespaceChange {
    CreateFile { path: StorePath, exist_ok: bool },
    CreateDirectory { path: StorePath, exist_ok: bool },
    Rename { source: StorePath, target: StorePath, replace: bool },
    Remove { path: StorePath },
    CloneFile { source: FileKey, version: Version, target: StorePath },
    SetAttributes { path: StorePath, mode: Option<u16>, modified: Option<ModificationTime> },
    CreateOwned { path: StorePath, is_directory: bool, owner: Owner },
    SetOwner { path: StorePath, owner: Owner },
    LinkBackup { path: StorePath, entry: Entry, owner: Option<Owner> },
}

#[derive(Deserialize)]
pub struct ChangeOptions {
    preconditions: Vec<Precondition>,
    creation_mode: Option<u16>,
}

#[derive(Deserialize)]
pub struct Precondition {
    path: StorePath,
    expected: ExpectedEntry,
}

#[derive(Deserialize)]
pub enum ExpectedEntry {
    Directory(u64),
    File(FileKey),
    AnyFile,
    AnyDirectory,
}

#[derive(Serialize, Deserialize)]
pub struct HoldFiles {
    holder: u64,
    revision: u64,
    files: Vec<FileKey>,
}

#[derive(Deserialize)]
pub struct Inode {
    id: u64,
    entry: Entry,
}

#[derive(Serialize, Deserialize)]
pub struct InodeDetails {
    owner: Option<Owner>,
    changed_unix_ms: Option<u64>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Entry {
    kind: EntryKind,
    mode: u16,
    modified: ModificationTime,
}

#[derive(Clone, Copy, Deserialize)]
pub enum EntryKind {
    File(FileKey),
    Directory,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ModificationTime {
    unix_ns: i64,
    version: Version,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Owner {
    user_id: u32,
    group_id: u32,
}

#[derive(Serialize, Deserialize)]
pub struct DirectoryTree {
    last_inode_id: u64,
}

#[derive(Deserialize)]
pub struct EntryKey(u64, String);

#[derive(Serialize, Deserialize)]
pub struct RecentResults {
    #[serde(serialize_with = "conversion::serialize_results")]
    by_request_id: BTreeMap<u128, Result<Entry, Error>>,
    request_ids: Vec<u128>,
    #[serde(rename = "total_count")]
    revision: u64,
    max_count: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Holds {
    by_holder: BTreeMap<u64, HeldFiles>,
    unlinked_files: Vec<FileKey>,
}

#[derive(Serialize, Deserialize)]
pub struct HeldFiles {
    revision: u64,
    files: Vec<FileKey>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "the conversion drops some fields")]
pub struct BarrierIndexes {
    last_barrier: u64,
    by_group: BTreeMap<GroupId, Vec<(u64, u64)>>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "the conversion drops some fields")]
pub struct UndecidedFile {
    request_id: u128,
    key: EntryKey,
    inode: Inode,
}
