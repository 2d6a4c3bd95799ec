//! Counters of the group and its files.

use std::collections::BTreeMap;
use std::ops::Bound;

use piecelog_proto::log::{FileActivity, LogGroupStatus};
use piecelog_proto::{FileId, Version};
use serde::{Deserialize, Serialize};

use super::LogState;
use crate::file::File;

const MAX_BUSY_FILES: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct FileStatistics {
    pub file: FileId,
    pub version: Version,
    pub oldest_contiguous_version: Version,
    /// The oldest version that the history size retains once the retention window has passed.
    pub history_floor: Version,
    pub size: u64,
    pub block_count: u64,
    /// The total bytes of all of its commits.
    pub ingested_bytes: u64,
    /// The time from the last commit to the last `AdvanceClock`.
    pub idle_ms: u64,
}

/// The files with the most commits between two clock commands, preferring those of the latest
/// second.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct BusyFiles {
    /// The second and the commit count of the last activity of each file.
    scores: BTreeMap<FileId, (u64, u64)>,
}

impl BusyFiles {
    pub fn record_commits(&mut self, file: FileId, commit_count: u64, now_ms: u64) {
        if commit_count > 0 {
            self.scores.insert(file, (now_ms / 1000, commit_count));
        }
        if self.scores.len() > MAX_BUSY_FILES
            && let Some((&lowest, _)) = self.scores.iter().min_by_key(|(_, score)| *score)
        {
            self.scores.remove(&lowest);
        }
    }
}

impl LogState {
    /// The fields that are not replicated have their default values.
    pub fn get_status(&self) -> LogGroupStatus {
        let busy_files = self.busy_files.scores.keys().filter_map(|&file| {
            let versions = &self.get_file(file).ok()?.versions;
            Some(FileActivity {
                file,
                version: versions.get_latest(),
                ingested_bytes: versions.ingested_bytes,
            })
        });
        LogGroupStatus {
            group: self.group,
            feature_level: self.context.feature_level,
            file_count: self.context.file_count,
            lease_count: self.context.leases.active_count,
            pin_count: self.context.totals.pin_count,
            live_piece_count: self.context.totals.piece_count,
            live_piece_bytes: self.context.totals.piece_bytes,
            index_bytes: self.context.estimate_index_bytes(),
            charged_index_bytes: self.context.count_charged_index_bytes(),
            sealed_bytes: self.context.sealed_totals.data_bytes,
            inline_bytes: self.context.packs.inline_bytes,
            commit_count: self.get_commit_count(),
            ingested_bytes: self.get_ingested_bytes(),
            busy_files: busy_files.collect(),
            ..LogGroupStatus::default()
        }
    }

    /// Returns the total bytes of all commits so far, without images.
    pub fn get_ingested_bytes(&self) -> u64 {
        self.context.totals.ingested_bytes
    }

    /// Returns the number of versions created so far.
    pub fn get_commit_count(&self) -> u64 {
        self.context.totals.commit_count
    }

    pub fn get_file_statistics(&self, id: FileId) -> Option<FileStatistics> {
        self.get_file(id).ok().map(|file| self.describe_file(id, &file))
    }

    /// Omits the packed files, which have no unsealed block.
    pub fn list_file_statistics(
        &self,
        start_after: Option<FileId>,
        max_count: usize,
    ) -> Vec<FileStatistics> {
        let start = start_after.map_or(Bound::Unbounded, Bound::Excluded);
        let files = self.files.unpacked.range((start, Bound::Unbounded));
        let files = files.filter(|(_, file)| !file.is_removed()).take(max_count);
        files.map(|(&id, file)| self.describe_file(id, file)).collect()
    }

    fn describe_file(&self, id: FileId, file: &File) -> FileStatistics {
        let status = file.get_status();
        FileStatistics {
            file: id,
            version: status.version,
            oldest_contiguous_version: status.oldest_contiguous_version,
            history_floor: file.versions.find_floor_by_size(),
            size: status.size,
            block_count: file.index.count_blocks(),
            ingested_bytes: file.versions.ingested_bytes,
            idle_ms: self.context.clock.now_ms - file.versions.last_commit_ms,
        }
    }
}
