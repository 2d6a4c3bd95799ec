//! Counters for the status command, and the statistics from which compaction is scheduled.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use piecelog_proto::log::{FileActivity, LogGroupStatus};
use piecelog_proto::{FileId, Version};
use serde::{Deserialize, Serialize};

use super::LogState;
use crate::block::Block;
use crate::file::File;

/// The most runs of a block for which statistics look up the pieces.
const MAX_EXAMINED_RUNS: u32 = 4;
const MAX_BUSY_FILES: usize = 32;

/// Describes the latest version of a block. Overlaps are analyzed in batches, so up to a third of
/// the runs may have overwritten others that are still counted.
#[derive(Clone, Copy, Debug)]
pub struct BlockStatistics {
    pub file: FileId,
    pub block_index: u64,
    /// The number of visible data runs.
    pub run_count: u32,
    /// The runs of writes plus the distinct pieces of images.
    pub piece_count: u32,
    pub image_piece_count: u32,
    /// The bytes of those runs in this block. With at most 4 runs, it includes their share of the
    /// unreferenced parts of their pieces.
    pub stored_bytes: u64,
    pub visible_bytes: u64,
    /// The version of the oldest visible run.
    pub first_version: Version,
    /// The version of the last write.
    pub last_version: Version,
    /// The time from the last write to the last `AdvanceClock`.
    pub idle_ms: u64,
}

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
            file_count: self.file_count,
            lease_count: self.context.leases.active_count,
            pin_count: self.context.totals.pin_count,
            live_piece_count: self.context.totals.piece_count,
            live_piece_bytes: self.context.totals.piece_bytes,
            index_bytes: self.context.estimate_index_bytes(),
            charged_index_bytes: self.context.count_charged_index_bytes(),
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

    /// Lists, in `(file, block index)` order, the blocks whose latest version has more than two
    /// pieces or a partly overwritten run. Other blocks are not visited.
    pub fn list_fragmented_blocks(
        &self,
        start_after: Option<(FileId, u64)>,
        max_count: usize,
    ) -> Vec<BlockStatistics> {
        let first_file = start_after.map_or(Bound::Unbounded, |(id, _)| Bound::Included(id));
        let blocks = self.iter_files(first_file).flat_map(|(id, file)| {
            let previous = start_after.filter(|previous| previous.0 == id);
            let start = previous.map_or(Bound::Unbounded, |(_, index)| Bound::Excluded(index));
            let indexes = file.index.fragmented_blocks.range((start, Bound::Unbounded));
            indexes.filter_map(move |&index| {
                Some(self.describe_block(id, index, file.index.blocks.get(index)?))
            })
        });
        blocks.take(max_count).collect()
    }

    /// Lists the blocks of `file` that have entries and an index in `blocks`.
    pub fn list_blocks(
        &self,
        file: FileId,
        blocks: Range<u64>,
        max_count: usize,
    ) -> Vec<BlockStatistics> {
        let Ok(stored_file) = self.get_file(file) else { return Vec::new() };
        let stored_blocks = stored_file.index.blocks.iter_from(blocks.start).take(max_count);
        stored_blocks
            .take_while(|&(index, _)| index < blocks.end)
            .map(|(index, block)| self.describe_block(file, index, block))
            .collect()
    }

    /// Returns the bytes of the runs that an image of the block at the retained `version` would
    /// replace. It returns `None` if that version has an image, or if an image would be omitted.
    pub fn count_replaceable_bytes(
        &self,
        file: FileId,
        block_index: u64,
        version: Version,
    ) -> Option<u64> {
        let block = self.get_file(file).ok()?.index.blocks.get(block_index)?;
        let list_runs = || block.iter_visible(version).filter(|entry| entry.get_piece().is_some());
        list_runs().find(|entry| !entry.is_image())?;
        block.find_image_version(version, self.context.options.max_rewind_entries)?;
        Some(list_runs().map(|entry| u64::from(entry.count_bytes())).sum())
    }

    pub fn get_file_statistics(&self, file: FileId) -> Option<FileStatistics> {
        Some(self.describe_file(file, self.get_file(file).ok()?))
    }

    pub fn list_file_statistics(
        &self,
        start_after: Option<FileId>,
        max_count: usize,
    ) -> Vec<FileStatistics> {
        let files = self.iter_files(start_after.map_or(Bound::Unbounded, Bound::Excluded));
        files.take(max_count).map(|(id, file)| self.describe_file(id, file)).collect()
    }

    pub(super) fn iter_files(&self, start: Bound<FileId>) -> impl Iterator<Item = (FileId, &File)> {
        let files = self.files.range((start, Bound::Unbounded));
        files.filter(|(_, file)| !file.is_deleted).map(|(&id, file)| (id, file.as_ref()))
    }

    fn describe_file(&self, id: FileId, file: &File) -> FileStatistics {
        let status = file.get_status();
        FileStatistics {
            file: id,
            version: status.version,
            oldest_contiguous_version: status.oldest_contiguous_version,
            history_floor: file.versions.find_floor_by_size(),
            size: status.size,
            block_count: file.index.blocks.len() as u64,
            ingested_bytes: file.versions.ingested_bytes,
            idle_ms: self.context.clock.now_ms - file.versions.last_commit_ms,
        }
    }

    fn describe_block(&self, file: FileId, block_index: u64, block: &Block) -> BlockStatistics {
        let usage = block.usage;
        BlockStatistics {
            file,
            block_index,
            run_count: usage.run_count,
            piece_count: usage.count_pieces(),
            image_piece_count: usage.image_piece_count,
            stored_bytes: match usage.run_count {
                ..=MAX_EXAMINED_RUNS => self.count_piece_shares(block),
                _ => usage.stored_bytes,
            },
            visible_bytes: usage.visible_bytes.min(self.context.options.block_bytes.into()),
            first_version: block.get_first_version(),
            last_version: block.last_version,
            idle_ms: self.context.clock.now_ms - block.last_write_ms,
        }
    }

    fn count_piece_shares(&self, block: &Block) -> u64 {
        let entries = block.iter_visible(block.last_version);
        let shares = entries.map(|entry| self.context.compute_piece_share(&entry));
        block.usage.stored_bytes.max(shares.sum())
    }
}
