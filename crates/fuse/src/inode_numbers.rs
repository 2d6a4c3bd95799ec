//! Assigns `st_ino`, which programs take for the identity of content.
//!
//! HDF5 reads all files with one number through one descriptor, and tar stores them as links. Each
//! selected version therefore has its own number. The plain name keeps that of its file, which `cp`
//! compares with `stat`, unless the process already reads another version under that number.
//! A tag or pattern likewise keeps one number. `NAME@` has that of its file, so that `cp` and `cat`
//! refuse to copy it onto that file.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::Ordering::SeqCst;

use fuser::INodeNo;
use piecelog_client::{EntryKind, FileKey, Version, VersionSelector};

use crate::handles::{Access, OpenFile};
use crate::mount::Mount;
use crate::nodes::Node;
use crate::thread_status::find_process_id;

/// The two highest bits tell the kinds of numbers apart. They are 0 in that of a file.
const VERSION_PREFIX: u64 = 1 << 62;
const DIRECTORY_PREFIX: u64 = 2 << 62;
const PRIVATE_PREFIX: u64 = 3 << 62;

pub(crate) fn get_file_number(key: FileKey) -> INodeNo {
    INodeNo(key.id.0 + 1)
}

pub(crate) fn get_directory_number(directory_id: u64) -> INodeNo {
    INodeNo(DIRECTORY_PREFIX | directory_id)
}

impl Node {
    /// Returns the `st_ino` of the node while it shows `version`.
    pub(crate) fn compute_inode_number(&self, version: Version) -> INodeNo {
        let EntryKind::File(key) = self.entry.kind else {
            return get_directory_number(self.directory_id.unwrap_or_default());
        };
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let hash = match (&self.selector, self.open_file.upgrade()) {
            (_, Some(file)) if self.shares_number_across_versions() => return file.inode_number,
            (None | Some(VersionSelector::Latest), _) => return get_file_number(key),
            (Some(VersionSelector::Tag(pattern)), _) if self.shares_number_across_versions() => {
                hasher.hash_one((key.id, pattern))
            }
            _ => hasher.hash_one((key.id, Some(version))),
        };
        INodeNo(VERSION_PREFIX | hash >> 2)
    }

    /// Returns whether the version of the name changes in ordinary use, and its number does not.
    pub(crate) fn shares_number_across_versions(&self) -> bool {
        !self.needs_version_number && !matches!(self.selector, Some(VersionSelector::Number(_)))
    }
}

impl OpenFile {
    /// Returns whether one program could take `other` for this file, although it may read another version.
    fn is_ambiguous_with(&self, other: &Self) -> bool {
        (self.inode_number, self.stack_address) == (other.inode_number, other.stack_address)
            && match (&self.access, &other.access) {
                (Access::Snapshot(own), Access::Snapshot(other)) => {
                    own.get_status().version != other.get_status().version
                }
                (Access::Snapshot(_), Access::Latest(writer))
                | (Access::Latest(writer), Access::Snapshot(_)) => !writer.is_writable,
                (Access::Latest(_), Access::Latest(_)) => false,
            }
    }
}

impl Mount {
    /// Returns whether `node` names a tag that has moved to `version` since the process of `thread_id`
    /// opened it. SQLite would reuse that descriptor if `stat` showed its number.
    pub(crate) fn has_open_of_moved_tag(
        &self,
        thread_id: u32,
        node: &Node,
        version: Version,
    ) -> bool {
        if !matches!(&node.selector, Some(VersionSelector::Tag(name)) if !name.contains('*')) {
            return false;
        }
        let number = node.compute_inode_number(version);
        let opens = self.files.list_items(|other| {
            other.inode_number == number
                && matches!(&other.access, Access::Snapshot(pinned) if pinned.get_status().version != version)
        });
        opens.iter().any(|other| other.process_id == find_process_id(thread_id))
    }

    /// Returns whether the process of the new `open_file` has a descriptor that it could take for it.
    /// That includes those of a parent, whose libraries' state it has inherited.
    pub(crate) async fn has_ambiguous_descriptor(&self, open_file: &OpenFile) -> bool {
        let opens = self.files.list_items(|other| open_file.is_ambiguous_with(other));
        let numbers = Vec::from_iter(opens.iter().filter_map(|other| other.number.get().copied()));
        !numbers.is_empty()
            && (self.has_open_node(open_file.process_id, &["fd"], numbers).await).unwrap_or_else(
                |_| opens.iter().any(|other| other.process_id == open_file.process_id),
            )
    }

    /// Like [`Self::has_ambiguous_descriptor`], for the opens that may not have a descriptor yet.
    pub(crate) fn has_ambiguous_open(&self, open_file: &OpenFile) -> bool {
        let is_ambiguous = |other: &OpenFile| {
            open_file.is_ambiguous_with(other)
                && other.process_id == open_file.process_id
                && !other.has_closed_descriptor.load(SeqCst)
        };
        !self.files.list_items(is_ambiguous).is_empty()
    }
}

/// Allocates the numbers that only one open has.
#[derive(Default)]
pub(crate) struct PrivateNumbers(u64);

impl PrivateNumbers {
    pub(crate) fn allocate_number(&mut self) -> INodeNo {
        self.0 += 1;
        INodeNo(PRIVATE_PREFIX | self.0)
    }
}
