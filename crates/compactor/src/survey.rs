//! Visits the blocks of a log group in small steps, so that no step delays a commit noticeably.
//!
//! One cursor cycles through the fragmented blocks. A slower one cycles through all blocks, to find
//! those that keep a large piece alive although most of it was overwritten in other blocks. A third
//! cycles through the blocks that pins and tags keep.

use piecelog_history::{BlockStatistics, HeldBlockStatistics, LogState};
use piecelog_proto::compaction::CompactionBacklog;

use crate::BlockKey;
use crate::ranking::Candidate;

const FRAGMENTED_BLOCKS_PER_STEP: usize = 1024;
const OTHER_BLOCKS_PER_STEP: usize = 256;
/// A step visits held blocks until it has seen this many runs.
const HELD_RUNS_PER_STEP: usize = 2048;
const MIN_RUNS_PER_HELD_BLOCK: usize = 16;
const MAX_FILES_PER_STEP: usize = 64;

#[derive(Default)]
pub(crate) struct Survey {
    last_fragmented_block: Option<BlockKey>,
    next_other_block: BlockKey,
    last_held_block: Option<HeldBlockStatistics>,
    partial_backlog: CompactionBacklog,
    /// The result of the last complete cycle through the fragmented blocks.
    pub backlog: CompactionBacklog,
}

impl Survey {
    /// Visits the next blocks, and returns those that `rate_blocks` accepts.
    pub fn find_candidates(
        &mut self,
        log: &LogState,
        rate_blocks: impl Fn(&[BlockStatistics]) -> Vec<Candidate>,
    ) -> Vec<Candidate> {
        let blocks =
            log.list_fragmented_blocks(self.last_fragmented_block, FRAGMENTED_BLOCKS_PER_STEP);
        let mut candidates = rate_blocks(&blocks);
        for candidate in &candidates {
            self.partial_backlog.block_count += 1;
            self.partial_backlog.byte_count += candidate.cost_bytes;
        }
        let last_block = blocks.get(FRAGMENTED_BLOCKS_PER_STEP - 1);
        self.last_fragmented_block = last_block.map(|block| (block.file, block.block_index));
        if last_block.is_none() {
            self.backlog = std::mem::take(&mut self.partial_backlog);
        }
        candidates.extend(rate_blocks(&self.list_next_blocks(log)));
        candidates
    }

    pub fn list_next_held_blocks(&mut self, log: &LogState) -> Vec<HeldBlockStatistics> {
        let (mut blocks, mut run_count) = (Vec::new(), 0);
        for block in log.iter_held_blocks(self.last_held_block.take()) {
            blocks.push(block);
            run_count += block.run_count.max(MIN_RUNS_PER_HELD_BLOCK);
            if run_count >= HELD_RUNS_PER_STEP {
                self.last_held_block = Some(block);
                break;
            }
        }
        blocks
    }

    fn list_next_blocks(&mut self, log: &LogState) -> Vec<BlockStatistics> {
        let mut blocks = Vec::new();
        for _ in 0..MAX_FILES_PER_STEP {
            let (file, first_index) = self.next_other_block;
            let max_count = OTHER_BLOCKS_PER_STEP - blocks.len();
            blocks.extend(log.list_blocks(file, first_index..u64::MAX, max_count));
            if let Some(last_block) = blocks.get(OTHER_BLOCKS_PER_STEP - 1) {
                self.next_other_block = (file, last_block.block_index + 1);
                break;
            }
            let next_file = log.list_file_statistics(Some(file), 1).pop();
            self.next_other_block = next_file.map(|next| (next.file, 0)).unwrap_or_default();
            if next_file.is_none() {
                break;
            }
        }
        blocks
    }
}
