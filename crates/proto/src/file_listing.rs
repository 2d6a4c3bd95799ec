//! Listings of files that renames cannot disturb, for `fsck` and `node recover`.

use serde::{Deserialize, Serialize};

use crate::log::FileStatus;
use crate::path::StorePath;
use crate::reclamation::{LivePieceCursor, LivePieces};
use crate::{FileId, FileKey, GroupId, define_methods};

define_methods! {
    230, Reader: ListFiles => FilePage;
    505, Reader: ListStoredFiles => StoredFiles;
    506, Reader: ListStoredPieces => LivePieces;
}

/// Lists the file at `path`, or the files below it, in the order of their keys. The pages therefore
/// include each file that stays below `path`, whatever its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListFiles {
    pub path: StorePath,
    /// The last key of the previous page.
    pub start_after: Option<FileKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FilePage {
    /// The path and the key of each file.
    pub files: Vec<(String, FileKey)>,
    pub has_more: bool,
}

/// Lists the files of a log group that retain a version, with or without a path. Needs format
/// version 3.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListStoredFiles {
    pub group: GroupId,
    pub start: FileId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredFiles {
    /// Ascending. A deleted file, which only a pin or a pending clone keeps, has no status.
    pub files: Vec<(FileId, Option<FileStatus>)>,
    /// `None` on the last page.
    pub next_start: Option<FileId>,
}

/// Like [`crate::reclamation::ListLivePieces`], for any file of [`ListStoredFiles`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListStoredPieces {
    pub file: FileKey,
    pub cursor: LivePieceCursor,
}
