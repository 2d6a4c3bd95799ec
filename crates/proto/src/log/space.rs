//! Accounts for the data that a log group keeps live. All sizes count one replica.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{FileId, GroupId, LeaseId, Version, define_methods};

define_methods! {
    330, Reader: GetSpaceReport => SpaceReport;
}

/// The most items that a [`SpaceReport`] selects by one criterion.
pub const MAX_REPORTED_COUNT: usize = 32;

/// The leader scans the index of the whole group, on a thread that does not delay commits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSpaceReport {
    pub group: GroupId,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SpaceReport {
    /// Data that several files share counts once for each.
    pub total: SpaceUsage,
    /// The result of [`select_reported_files`].
    pub files: Vec<FileSpace>,
}

/// Keeps the files that use the most space, and those with the held versions that keep the most
/// bytes. Sorts them by their space, largest first.
pub fn select_reported_files(files: &mut Vec<FileSpace>) {
    let get_space = |file: &FileSpace| Reverse(file.usage.count_bytes());
    files.sort_by_key(get_space);
    let mut smaller_files = files.split_off(files.len().min(MAX_REPORTED_COUNT));
    smaller_files.retain(|file| !file.held_versions.is_empty());
    smaller_files.sort_by_key(|file| Reverse(file.held_versions[0].held_bytes));
    files.extend(smaller_files.into_iter().take(MAX_REPORTED_COUNT));
    files.sort_by_key(get_space);
}

/// Disjoint categories of the bytes that the index refers to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceUsage {
    /// Visible at the latest version. It may include some recently overwritten bytes.
    pub visible_bytes: u64,
    /// Overwritten, and kept by the retention policy or until compaction.
    pub history_bytes: u64,
    /// Kept only for tagged versions.
    pub tagged_bytes: u64,
    /// Kept only for pinned versions.
    pub pinned_bytes: u64,
    /// All data of the files in the trash.
    #[serde(default)]
    pub trash_bytes: u64,
}

impl SpaceUsage {
    pub fn count_bytes(&self) -> u64 {
        self.visible_bytes
            + self.history_bytes
            + self.tagged_bytes
            + self.pinned_bytes
            + self.trash_bytes
    }
}

impl std::ops::AddAssign for SpaceUsage {
    fn add_assign(&mut self, other: Self) {
        self.visible_bytes += other.visible_bytes;
        self.history_bytes += other.history_bytes;
        self.tagged_bytes += other.tagged_bytes;
        self.pinned_bytes += other.pinned_bytes;
        self.trash_bytes += other.trash_bytes;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileSpace {
    pub file: FileId,
    pub is_deleted: bool,
    pub usage: SpaceUsage,
    /// The versions that keep the most otherwise unneeded bytes, largest first.
    pub held_versions: Vec<HeldVersion>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldVersion {
    pub version: Version,
    /// Bytes that several held versions need count for the oldest.
    pub held_bytes: u64,
    pub tags: Vec<String>,
    /// The versions of some of the directory tags that hold it.
    #[serde(default)]
    pub trees: Vec<Version>,
    /// The lease of each pin, with the description of its client.
    pub pins: Vec<(LeaseId, String)>,
}
