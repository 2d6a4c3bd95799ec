//! A recursive listing of files that renames cannot disturb, for `fsck`.

use serde::{Deserialize, Serialize};

use crate::path::StorePath;
use crate::{FileKey, define_methods};

define_methods! {
    230, Reader: ListFiles => FilePage;
}

/// Lists the file at `path`, or the files below it, in the order of their keys. The pages therefore
/// include each file that stays below `path`, whatever its name. Needs format version 3.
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
