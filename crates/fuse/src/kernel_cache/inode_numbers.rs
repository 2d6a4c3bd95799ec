//! Assigns `st_ino`, which programs take for the identity of content.
//!
//! HDF5 reads all files with one number through one descriptor, and tar stores them as links. Each
//! selected version therefore has its own number. The plain name keeps that of its file, which `cp`
//! compares with `stat`, unless the process already reads another version under that number.
//! A tag or pattern likewise keeps one number. `NAME@` has that of its file, so that `cp` and `cat`
//! refuse to copy it onto that file.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use fuser::INodeNo;
use piecelog_client::{EntryKind, FileKey, InodeId, Version, VersionSelector};

use crate::kernel_cache::nodes::Node;

/// The two highest bits tell the kinds of numbers apart. They are 0 in that of a file.
const VERSION_PREFIX: u64 = 1 << 62;
const OTHER_KIND_PREFIX: u64 = 2 << 62;
const PRIVATE_PREFIX: u64 = 3 << 62;

pub(crate) fn get_file_number(key: FileKey) -> INodeNo {
    INodeNo(key.id.0 + 1)
}

/// Returns the number of an inode of any other kind than a file.
pub(crate) fn get_other_number(id: InodeId) -> INodeNo {
    INodeNo(OTHER_KIND_PREFIX | id.0)
}

impl Node {
    /// Returns the `st_ino` of the node while it shows `version`.
    pub(crate) fn compute_inode_number(&self, version: Version) -> INodeNo {
        let EntryKind::File(key) = self.entry.kind else {
            return get_other_number(self.entry.id);
        };
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let selection = self.tagged.as_ref().map(|tagged| (tagged.tree, tagged.selected_unix_ms));
        let hash = match (&self.selector, self.find_first_open()) {
            (_, Some(file)) if self.shares_number_across_versions() => {
                return file.get_inode_number();
            }
            (None | Some(VersionSelector::Latest), _) => return get_file_number(key),
            (Some(VersionSelector::Tag(pattern)), _) if self.shares_number_across_versions() => {
                hasher.hash_one((key.id, pattern))
            }
            // The same version can have other attributes in another tree.
            _ => hasher.hash_one((key.id, version, selection)),
        };
        INodeNo(VERSION_PREFIX | hash >> 2)
    }

    /// Returns whether the version of the name changes in ordinary use, and its number does not.
    pub(crate) fn shares_number_across_versions(&self) -> bool {
        !self.needs_version_number && !matches!(self.selector, Some(VersionSelector::Number(_)))
    }
}

/// Allocates the numbers that only one open has.
pub(crate) struct PrivateNumbers(pub(crate) u64);

impl PrivateNumbers {
    pub(crate) fn allocate_number(&mut self) -> INodeNo {
        self.0 += 1;
        INodeNo(PRIVATE_PREFIX | self.0)
    }
}
