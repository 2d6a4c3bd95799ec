//! The versions that the entries of files record, which a recovery of their log group may lose.

use std::collections::BTreeMap;

use piecelog_proto::namespace::{EntryKind, ModificationTime};
use piecelog_proto::{FileId, FileKey, GroupId, Version};

use super::{DirectoryTree, EntryKey};

impl DirectoryTree {
    /// Returns the files of `group` whose entries record a version above 0. It scans all inodes.
    pub fn list_versioned_entries(&self, group: GroupId) -> BTreeMap<FileId, (EntryKey, Version)> {
        let entries = self.inodes.iter().filter_map(|(key, inode)| {
            let EntryKind::File(file) = inode.entry.kind else { return None };
            let version = inode.entry.modified.version;
            (file.group == group && version > Version(0)).then(|| (file.id, (key.clone(), version)))
        });
        entries.collect()
    }

    /// Has no effect unless the entry at `key` still has `file` and `lost_version`.
    pub fn lower_version(
        &mut self,
        key: &EntryKey,
        file: FileKey,
        lost_version: Version,
        modified: ModificationTime,
    ) {
        if let Some(inode) = self.inodes.get_mut(key)
            && inode.entry.kind == EntryKind::File(file)
            && inode.entry.modified.version == lost_version
        {
            inode.entry.modified = modified;
        }
    }
}
