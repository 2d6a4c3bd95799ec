//! The rewrites of sealing that wait for a worker or are running, oldest first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use piecelog_history::{BLOCKS_PER_EXTENT, ColdBlocks, LogState, Rewrite, SealRound};
use piecelog_proto::compaction::{BLOCKS_PER_SEALED_PIECE, SealTask, SealVersion, TakeSealTask};
use piecelog_proto::{ByteRange, FileId, FileKey, NodeId};
use tokio::time::Instant;

/// A rewrite has up to 64 blocks and may wait for those of other log groups, so it has this many
/// times the timeout of a compaction task.
const TIMEOUT_FACTOR: u32 = 8;

/// A file and the index of one of its extents.
type ExtentKey = (FileId, u64);

#[derive(Default)]
pub struct SealQueue {
    waiting: VecDeque<Rewrite>,
    /// Each has the time at which it is abandoned.
    running: BTreeMap<NodeId, (Rewrite, Instant)>,
    /// Each has the time from which it may be planned again, in ascending order.
    failed: VecDeque<(Rewrite, Instant)>,
    /// The number of rewrites of each extent, in all three collections.
    rewrite_counts: imbl::OrdMap<ExtentKey, u32>,
    backlog_bytes: u64,
    /// The files that have changed, or whose rewrites have ended, since the last round.
    changed_files: BTreeSet<FileId>,
}

impl SealQueue {
    pub fn get_backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    pub(crate) fn has_work(&self) -> bool {
        !(self.waiting.is_empty() && self.running.is_empty())
    }

    pub(crate) fn record_change(&mut self, file: FileId) {
        self.changed_files.insert(file);
    }

    /// Returns a round with the inputs that the queue knows.
    pub fn begin_round(&mut self) -> SealRound {
        let now = Instant::now();
        let abandoned = self.running.extract_if(.., |_, (_, time)| *time <= now);
        for (_, (rewrite, _)) in Vec::from_iter(abandoned) {
            self.end_rewrite(&rewrite);
        }
        while let Some((rewrite, _)) = self.failed.pop_front_if(|(_, time)| *time <= now) {
            self.end_rewrite(&rewrite);
        }
        let changed_files = std::mem::take(&mut self.changed_files);
        SealRound {
            changed_files,
            rewrite_counts: self.rewrite_counts.clone(),
            ..Default::default()
        }
    }

    pub fn add_rewrites(&mut self, rewrites: Vec<Rewrite>) {
        for rewrite in rewrites {
            *self.rewrite_counts.entry(get_extent_key(&rewrite)).or_default() += 1;
            self.backlog_bytes += rewrite.byte_count;
            self.waiting.push_back(rewrite);
        }
    }

    fn end_rewrite(&mut self, rewrite: &Rewrite) {
        let key = get_extent_key(rewrite);
        self.rewrite_counts[&key] -= 1;
        if self.rewrite_counts[&key] == 0 {
            self.rewrite_counts.remove(&key);
        }
        self.backlog_bytes -= rewrite.byte_count;
        self.changed_files.insert(key.0);
    }

    /// The blocks of a failed task are planned again after `task_timeout`.
    pub(crate) fn take_task(
        &mut self,
        log: &LogState,
        request: &TakeSealTask,
        task_timeout: Duration,
    ) -> Option<SealTask> {
        let now = Instant::now();
        match self.running.remove(&request.worker) {
            Some((rewrite, _)) if request.has_failed => {
                self.failed.push_back((rewrite, now + task_timeout));
            }
            Some((rewrite, _)) => self.end_rewrite(&rewrite),
            None => {}
        }
        while let Some(rewrite) = self.waiting.pop_front() {
            // A block that has been written meanwhile is no longer cold, but a held version is.
            let mut cold = rewrite.blocks;
            if matches!(rewrite.version, SealVersion::Held(_)) {
                cold.max_version.0 = u64::MAX;
            }
            cold.blocks = log.select_cold_blocks(cold);
            if cold.blocks == 0 {
                self.end_rewrite(&rewrite);
                continue;
            }
            let task = SealTask {
                file: FileKey { group: request.group, id: cold.file },
                version: rewrite.version,
                ranges: list_piece_ranges(cold, log.options().block_bytes.into()),
                copies: rewrite.copies.clone(),
            };
            self.running.insert(request.worker, (rewrite, now + TIMEOUT_FACTOR * task_timeout));
            return Some(task);
        }
        None
    }
}

fn get_extent_key(rewrite: &Rewrite) -> ExtentKey {
    (rewrite.blocks.file, rewrite.blocks.extent_index)
}

/// Divides the blocks into consecutive ones that do not cross the boundary of a sealed piece.
fn list_piece_ranges(cold: ColdBlocks, block_bytes: u64) -> Vec<ByteRange> {
    let offsets = (0..BLOCKS_PER_EXTENT).filter(|offset| cold.blocks >> offset & 1 == 1);
    let indexes =
        Vec::from_iter(offsets.map(|offset| cold.extent_index * BLOCKS_PER_EXTENT + offset));
    let pieces = indexes.chunk_by(|left, right| {
        left + 1 == *right && !right.is_multiple_of(BLOCKS_PER_SEALED_PIECE)
    });
    let get_range = |indexes: &[u64]| {
        ByteRange::new(indexes[0] * block_bytes, (indexes[0] + indexes.len() as u64) * block_bytes)
    };
    pieces.map(get_range).collect()
}

#[cfg(test)]
mod tests {
    use piecelog_proto::Version;

    use super::*;

    #[test]
    fn ranges_end_at_gaps_and_at_the_boundaries_of_pieces() {
        let blocks = 0b1101_1111_1110 | 1 << 63;
        let cold = ColdBlocks { file: FileId(1), extent_index: 1, blocks, max_version: Version(1) };
        let ranges = list_piece_ranges(cold, 10).into_iter().map(|range| (range.start, range.end));
        let expected = [(650, 680), (680, 720), (720, 730), (740, 760), (1270, 1280)];
        assert_eq!(Vec::from_iter(ranges), expected);
    }
}
