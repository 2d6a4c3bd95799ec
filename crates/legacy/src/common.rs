//! The types that both state machines store.

use serde::{Deserialize, Serialize};
use std::time::Duration;

pub type Epoch = u64;
pub type FileId = u64;
pub type GroupId = u16;
pub type LeaseId = u64;
pub type NodeId = u64;
pub type Sequence = u64;
pub type StorageGroupId = u32;
pub type Version = u64;

#[derive(Clone, Copy, Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileKey {
    pub group: GroupId,
    pub id: FileId,
}

#[derive(Serialize, Deserialize)]
pub struct Error {
    kind: ErrorKind,
    message: String,
}

#[derive(Serialize, Deserialize)]
pub enum ErrorKind {
    NotFound,
    AlreadyExists,
    InvalidArgument,
    PermissionDenied,
    VersionExpired,
    VersionNotFound,
    Conflict,
    Fenced,
    NoSpace,
    Corruption,
    Unavailable,
    OutcomeUnknown,
    WaitTimeout,
    NotADirectory,
    IsADirectory,
    DirectoryNotEmpty,
}

#[derive(Serialize, Deserialize)]
pub struct RetentionPolicy {
    pub window: Duration,
    pub history_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct UntaggedFile {
    file: FileKey,
    tag_revision: u64,
}
