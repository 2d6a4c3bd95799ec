//! The form in which the inode table keeps an inode in memory.

use piecelog_proto::namespace::{EntryKey, EntryKind, Inode, ModificationTime, Owner, SpecialKind};
use piecelog_proto::{FileId, FileKey, GroupId, InodeId};

/// An [`Inode`] without its ID, which is the key of the table, and without the padding of its options.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct StoredInode {
    /// One of the entries that name the inode. The root directory and a removed file have none.
    pub entry: Option<EntryKey>,
    /// The revision at which the inode last gained or lost a name after its creation, or 0.
    pub rename_revision: u64,
    kind: StoredKind,
    mode: u16,
    link_count: u32,
    subdirectory_count: u32,
    revision: u64,
    modified: ModificationTime,
    owner: Owner,
    changed_unix_ms: u64,
    accessed_unix_ns: i64,
    has_owner: bool,
    has_change_time: bool,
    has_access_time: bool,
    has_extended_attributes: bool,
}

// With the counters of its `Arc` and the header of the allocator, that is 128 bytes.
const _: () = assert!(size_of::<StoredInode>() <= 104);

#[derive(Clone, Copy, Debug, PartialEq)]
enum StoredKind {
    File(GroupId),
    Directory,
    SymbolicLink(u16),
    Special(SpecialKind),
}

impl StoredInode {
    pub(crate) fn new(inode: Inode, entry: Option<EntryKey>, rename_revision: u64) -> Self {
        Self {
            entry,
            rename_revision,
            kind: match inode.kind {
                EntryKind::File(file) => StoredKind::File(file.group),
                EntryKind::Directory => StoredKind::Directory,
                EntryKind::SymbolicLink { target_length } => {
                    StoredKind::SymbolicLink(target_length)
                }
                EntryKind::Special(kind) => StoredKind::Special(kind),
            },
            mode: inode.mode,
            link_count: inode.link_count,
            subdirectory_count: inode.subdirectory_count,
            revision: inode.revision,
            modified: inode.modified,
            owner: inode.owner.unwrap_or(Owner { user_id: 0, group_id: 0 }),
            changed_unix_ms: inode.changed_unix_ms.unwrap_or(0),
            accessed_unix_ns: inode.accessed_unix_ns.unwrap_or(0),
            has_owner: inode.owner.is_some(),
            has_change_time: inode.changed_unix_ms.is_some(),
            has_access_time: inode.accessed_unix_ns.is_some(),
            has_extended_attributes: inode.has_extended_attributes,
        }
    }

    pub(crate) fn to_inode(&self, id: InodeId) -> Inode {
        Inode {
            id,
            kind: match self.kind {
                StoredKind::File(group) => EntryKind::File(FileKey { group, id: FileId(id.0) }),
                StoredKind::Directory => EntryKind::Directory,
                StoredKind::SymbolicLink(target_length) => {
                    EntryKind::SymbolicLink { target_length }
                }
                StoredKind::Special(kind) => EntryKind::Special(kind),
            },
            mode: self.mode,
            owner: self.has_owner.then_some(self.owner),
            modified: self.modified,
            changed_unix_ms: self.has_change_time.then_some(self.changed_unix_ms),
            link_count: self.link_count,
            subdirectory_count: self.subdirectory_count,
            accessed_unix_ns: self.has_access_time.then_some(self.accessed_unix_ns),
            has_extended_attributes: self.has_extended_attributes,
            revision: self.revision,
        }
    }
}
