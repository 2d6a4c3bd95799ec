//! Counts, for each block, the fetches that recent reads needed beyond the one of an image.
//!
//! A count falls in proportion as the pieces that caused it are overwritten. A block whose writes
//! would soon fragment its image again therefore collects little, however long it is read.

use std::time::Duration;

use piecelog_history::LogState;
use piecelog_proto::plan::{ReadPlan, RunSource};
use piecelog_proto::{FileId, Version};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// A block that is not read during a whole generation is forgotten.
const GENERATION_TIME: Duration = Duration::from_mins(30);
const MAX_BLOCKS_PER_GENERATION: usize = 200_000;

/// A file and the index of one of its blocks.
type BlockKey = (FileId, u64);

#[derive(Clone, Copy)]
struct ReadCost {
    /// The highest version that was read.
    version: Version,
    /// The mean number of fetches from each additional piece up to `version`.
    fetches_per_piece: f32,
}

pub(crate) struct ReadCosts {
    /// The newer generation is first.
    generations: [FxHashMap<BlockKey, ReadCost>; 2],
    generation_start_time: Instant,
}

impl ReadCosts {
    pub fn new() -> Self {
        Self { generations: Default::default(), generation_start_time: Instant::now() }
    }

    /// Returns whether the count of any block has risen.
    pub fn record_plan(&mut self, log: &LogState, file: FileId, plan: &ReadPlan) -> bool {
        let block_shift = log.options().block_bytes.ilog2();
        let mut last_blocks = vec![u64::MAX; plan.pieces.len()];
        let mut has_risen = false;
        for runs in (plan.runs)
            .chunk_by(|left, right| (left.rows.offset ^ right.rows.offset) >> block_shift == 0)
        {
            let block_index = runs[0].rows.offset >> block_shift;
            let first_runs = runs.iter().filter(|run| {
                matches!(run.source, RunSource::Piece { piece_index, .. } if
                    std::mem::replace(&mut last_blocks[piece_index as usize], block_index) != block_index)
            });
            if let piece_count @ 2.. = first_runs.count() {
                has_risen |=
                    self.add_fetches(log, (file, block_index), plan.version, piece_count - 1);
            }
        }
        has_risen
    }

    fn add_fetches(
        &mut self,
        log: &LogState,
        block: BlockKey,
        version: Version,
        count: usize,
    ) -> bool {
        // An image of the latest version saves no fetch from a piece that has been overwritten.
        let added_count = count_additional_pieces(log, block, version).min(count as f32);
        if added_count == 0.0 {
            return false;
        }
        let version = self.find_cost(block).map_or(version, |cost| cost.version.max(version));
        let fetches_per_piece = (self.count_fetches(log, block) + added_count)
            / count_additional_pieces(log, block, version);
        let [newer, older] = &mut self.generations;
        if newer.len() >= MAX_BLOCKS_PER_GENERATION
            || self.generation_start_time.elapsed() >= GENERATION_TIME
        {
            (*older, self.generation_start_time) = (std::mem::take(newer), Instant::now());
        }
        newer.insert(block, ReadCost { version, fetches_per_piece });
        true
    }

    pub fn count_fetches(&self, log: &LogState, block: BlockKey) -> f32 {
        self.find_cost(block).map_or(0.0, |cost| {
            cost.fetches_per_piece * count_additional_pieces(log, block, cost.version)
        })
    }

    fn find_cost(&self, block: BlockKey) -> Option<ReadCost> {
        self.generations.iter().find_map(|costs| costs.get(&block)).copied()
    }
}

fn count_additional_pieces(log: &LogState, (file, block_index): BlockKey, version: Version) -> f32 {
    log.count_surviving_pieces(file, block_index, version).saturating_sub(1) as f32
}
