//! Finds the file IDs that the namespace has given up, whose deletion a log group may have lost.

use std::ops::RangeInclusive;

use piecelog_proto::{FileId, FileKey, GroupId};

use super::{FILE_COUNTER_BITS, Namespace};

impl Namespace {
    /// Returns the ascending ranges of the allocated IDs of `group` from `start` that have no inode,
    /// hold or intent. No such file can return. The call visits all files of `group`.
    pub fn list_deleted_files(&self, group: GroupId, start: FileId) -> Vec<RangeInclusive<FileId>> {
        let base_id = u64::from(group.0) << FILE_COUNTER_BITS;
        let end_id = base_id + self.allocated_file_counts.get(&group).unwrap_or(&0) + 1;
        let mut next_id = start.0.max(base_id + 1);
        let live_files = (self.tree.iter_files(group))
            .chain(self.holds.list_unlinked_files())
            .chain(self.spare_files.iter_files())
            .chain(self.intents.keys().copied());
        let select_id = |file: FileKey| Some(file.id.0).filter(|id| (next_id..end_id).contains(id));
        let mut live_ids = Vec::from_iter(live_files.filter_map(select_id).chain([end_id]));
        live_ids.sort_unstable();
        let gaps = live_ids.into_iter().filter_map(|live_id| {
            let first_id = std::mem::replace(&mut next_id, live_id + 1);
            (first_id < live_id).then(|| FileId(first_id)..=FileId(live_id - 1))
        });
        gaps.collect()
    }
}
