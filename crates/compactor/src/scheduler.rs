//! Assigns the most rewarding blocks of one log group to workers, within a byte budget.
//!
//! A fixed fragment threshold would rewrite a block of small writes dozens of times per byte
//! written. The budget instead follows ingest, which bounds write amplification for any workload.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_history::{BlockStatistics, FileStatistics, HeldBlockStatistics, LogState};
use piecelog_proto::compaction::{
    BLOCK_BYTES, CompactionBacklog, CompactionTask, TakeCompactionTasks,
};
use piecelog_proto::{ByteRange, FileId, FileKey, GroupId, NodeId, Version};
use tokio::time::Instant;

use crate::ImageKey;
use crate::activity::Activity;
use crate::ranking::{BlockContext, Candidate, rate_block, rate_held_block};
use crate::survey::Survey;

const MAX_CANDIDATE_COUNT: usize = 1024;
/// Limits the share of the leader's time that the survey takes, however many workers ask.
const MIN_SURVEY_INTERVAL: Duration = Duration::from_millis(40);
/// While no block is due, the budget is limited to this many blocks.
const MAX_SAVED_BLOCK_COUNT: u64 = 16;
const MAX_RECORDED_BLOCKS_PER_READ: usize = 64;

#[derive(Clone, Debug)]
pub struct SchedulerOptions {
    /// The block size of the index.
    pub block_bytes: u64,
    /// The bytes that compaction may write per byte committed.
    pub budget_ratio: f64,
    /// The additional bytes that it may write per commit, because small writes fragment the most.
    pub budget_bytes_per_commit: u64,
    /// The most budget that is kept for due blocks that the workers have not reached.
    pub max_budget_bytes: u64,
    /// Fetching from one more piece costs a reader as much as transferring this many bytes.
    pub fetch_cost_bytes: u64,
    /// The bytes that are worth writing to free one byte for as long as its file takes to receive
    /// as many bytes as it retains.
    pub space_weight: f64,
    /// The benefit to readers is reduced in proportion while its image is younger than this.
    pub image_lifetime: Duration,
    /// A file without a commit for this long is compacted fully.
    pub idle_delay: Duration,
    /// The blocks of a failed or unreported task are assigned again after this time.
    pub task_timeout: Duration,
}

impl Default for SchedulerOptions {
    fn default() -> Self {
        Self {
            block_bytes: BLOCK_BYTES,
            budget_ratio: 0.2,
            budget_bytes_per_commit: 5 << 10,
            max_budget_bytes: 512 << 20,
            fetch_cost_bytes: 8 << 10,
            space_weight: 1.5,
            image_lifetime: Duration::from_secs(10),
            idle_delay: Duration::from_secs(10),
            task_timeout: Duration::from_secs(15),
        }
    }
}

struct Assignment {
    /// `None` after the task has failed.
    worker: Option<NodeId>,
    expiry_time: Instant,
}

#[derive(Default)]
struct SchedulerState {
    survey: Survey,
    last_survey_time: Option<Instant>,
    /// The best blocks that the survey has found, in ascending order of their last known score.
    candidates: Vec<Candidate>,
    assignments: BTreeMap<ImageKey, Assignment>,
    budget_bytes: u64,
    /// The budget for all commits of the group, when it was last credited.
    credited_bytes: Option<u64>,
}

pub struct Scheduler {
    options: SchedulerOptions,
    state: Mutex<SchedulerState>,
    activity: Mutex<Activity>,
}

impl Scheduler {
    pub fn new(options: SchedulerOptions) -> Self {
        Self { options, state: Mutex::default(), activity: Mutex::new(Activity::new()) }
    }

    /// Raises the priority of the blocks that the ascending `ranges` touch.
    pub fn record_read(&self, file: FileId, ranges: &[ByteRange]) {
        let block_bytes = self.options.block_bytes;
        let list_indexes =
            |range: &ByteRange| range.start / block_bytes..range.end.div_ceil(block_bytes);
        let mut activity = self.activity.lock();
        let mut previous_index = None;
        for index in ranges.iter().flat_map(list_indexes).take(MAX_RECORDED_BLOCKS_PER_READ) {
            if previous_index.replace(index) != Some(index) {
                activity.record_read((file, index));
            }
        }
    }

    pub fn get_backlog(&self) -> CompactionBacklog {
        self.state.lock().survey.backlog
    }

    pub fn take_tasks(&self, log: &LogState, request: &TakeCompactionTasks) -> Vec<CompactionTask> {
        let state = &mut *self.state.lock();
        state.release_assignments(request);
        self.credit_budget(state, log);
        if state.last_survey_time.is_none_or(|time| time.elapsed() >= MIN_SURVEY_INTERVAL) {
            state.last_survey_time = Some(Instant::now());
            self.activity.lock().decay_counts();
            let mut candidates =
                state.survey.find_candidates(log, |blocks| self.rate_blocks(log, blocks));
            let held_blocks = state.survey.list_next_held_blocks(log);
            candidates
                .extend(held_blocks.iter().filter_map(|block| self.rate_held_block(log, block)));
            state.merge_candidates(candidates);
        }
        let mut blocks = self.select_blocks(state, log, request.max_block_count as usize);
        if state.candidates.is_empty() {
            // Blocks that are written uniformly become due together. Savings would let them all be
            // compacted at once, in a burst of writes and space that repeats periodically.
            state.budget_bytes =
                state.budget_bytes.min(MAX_SAVED_BLOCK_COUNT * self.options.block_bytes);
        }
        let expiry_time = Instant::now() + self.options.task_timeout;
        for &block in &blocks {
            let assignment = Assignment { worker: Some(request.worker), expiry_time };
            state.assignments.insert(block, assignment);
        }
        blocks.sort_unstable();
        let tasks = blocks.chunk_by(|left, right| {
            (left.file, left.held_version) == (right.file, right.held_version)
        });
        tasks.map(|blocks| self.build_task(log, request.group, blocks)).collect()
    }

    fn credit_budget(&self, state: &mut SchedulerState, log: &LogState) {
        let total_bytes = (log.get_ingested_bytes() as f64 * self.options.budget_ratio) as u64
            + log.get_commit_count() * self.options.budget_bytes_per_commit;
        let previous_bytes = state.credited_bytes.replace(total_bytes).unwrap_or(total_bytes);
        state.budget_bytes += total_bytes.saturating_sub(previous_bytes);
        state.budget_bytes = state.budget_bytes.min(self.options.max_budget_bytes);
    }

    fn is_idle(&self, idle_ms: u64) -> bool {
        Duration::from_millis(idle_ms) >= self.options.idle_delay
    }

    /// Returns those of `blocks` that are due.
    fn rate_blocks(&self, log: &LogState, blocks: &[BlockStatistics]) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for blocks in blocks.chunk_by(|left, right| left.file == right.file) {
            let file = log.get_file_statistics(blocks[0].file).expect("a block has a file");
            candidates.extend(blocks.iter().filter_map(|block| self.rate_block(log, &file, block)));
        }
        candidates
    }

    fn rate_block(
        &self,
        log: &LogState,
        file: &FileStatistics,
        block: &BlockStatistics,
    ) -> Option<Candidate> {
        let is_idle = self.is_idle(file.idle_ms);
        let replaceable_base_bytes = find_base_version(file, block)
            .filter(|_| is_idle)
            .and_then(|base| log.count_replaceable_bytes(block.file, block.block_index, base));
        let (key, activity) = ((block.file, block.block_index), self.activity.lock());
        let context = BlockContext {
            file,
            image_age: activity.get_image_age(key),
            read_count: activity.get_read_count(key),
            is_idle,
            replaceable_base_bytes: replaceable_base_bytes.unwrap_or(0),
        };
        rate_block(block, context, &self.options)
    }

    fn rate_held_block(&self, log: &LogState, block: &HeldBlockStatistics) -> Option<Candidate> {
        let file = log.get_file_statistics(block.file)?;
        rate_held_block(block, &file, self.is_idle(file.idle_ms), &self.options)
    }

    fn update_rating(&self, log: &LogState, key: ImageKey) -> Option<Candidate> {
        match key.held_version {
            Some(version) => {
                self.rate_held_block(log, &log.get_held_block(key.file, version, key.block_index)?)
            }
            None => self.rate_blocks(log, get_statistics(log, key).as_slice()).pop(),
        }
    }

    /// Takes the best candidates that are still due, and charges them to the budget.
    fn select_blocks(
        &self,
        state: &mut SchedulerState,
        log: &LogState,
        max_count: usize,
    ) -> Vec<ImageKey> {
        let (mut blocks, mut deferred) = (Vec::new(), Vec::new());
        // Images that are uploaded together delay the writes behind them, so a worker takes one
        // block at a time unless the budget has accumulated.
        let saved_bytes = MAX_SAVED_BLOCK_COUNT * self.options.block_bytes;
        let mut quota_bytes = self.options.block_bytes * (state.budget_bytes / saved_bytes).max(1);
        while blocks.len() < max_count
            && let Some(known) = state.candidates.pop()
        {
            // Cheaper blocks must not spend the budget for which a better one waits.
            let is_affordable = quota_bytes > 0 && known.cost_bytes <= state.budget_bytes;
            if !known.is_idle && (!deferred.is_empty() || !is_affordable) {
                deferred.push(known);
                continue;
            }
            if let Some(current) = self.update_rating(log, known.block)
                && (current.is_idle || !known.is_idle)
            {
                let cost_bytes = if current.is_idle { 0 } else { current.cost_bytes };
                state.budget_bytes = state.budget_bytes.saturating_sub(cost_bytes);
                quota_bytes = quota_bytes.saturating_sub(cost_bytes);
                if let ImageKey { file, held_version: None, block_index } = current.block {
                    self.activity.lock().record_image((file, block_index));
                }
                blocks.push(current.block);
            }
        }
        state.candidates.extend(deferred.into_iter().rev());
        blocks
    }

    /// Returns one task for `blocks`, which are ascending and belong to one version of one file.
    fn build_task(&self, log: &LogState, group: GroupId, blocks: &[ImageKey]) -> CompactionTask {
        let (id, block_bytes) = (blocks[0].file, self.options.block_bytes);
        let get_range = |&ImageKey { block_index, .. }| {
            ByteRange::new(block_index * block_bytes, (block_index + 1) * block_bytes)
        };
        let idle_file = log.get_file_statistics(id).filter(|file| self.is_idle(file.idle_ms));
        let find_base = |&block| find_base_version(&idle_file?, &get_statistics(log, block)?);
        let base_version = blocks[0].held_version.or_else(|| blocks.iter().find_map(find_base));
        CompactionTask {
            file: FileKey { group, id },
            ranges: blocks.iter().map(get_range).collect(),
            base_version,
        }
    }
}

/// Returns the oldest version that an idle file will retain, if it differs in `block`.
fn find_base_version(file: &FileStatistics, block: &BlockStatistics) -> Option<Version> {
    (Version(1)..block.last_version).contains(&file.history_floor).then_some(file.history_floor)
}

fn get_statistics(log: &LogState, key: ImageKey) -> Option<BlockStatistics> {
    log.list_blocks(key.file, key.block_index..key.block_index + 1, 1).pop()
}

impl SchedulerState {
    fn release_assignments(&mut self, request: &TakeCompactionTasks) {
        let now = Instant::now();
        self.assignments.retain(|_, assignment| {
            let has_ended = assignment.worker.take_if(|node| *node == request.worker).is_some();
            assignment.expiry_time > now && (request.has_failed || !has_ended)
        });
    }

    /// Keeps the best blocks of busy files and, separately, of idle files, which need no budget.
    fn merge_candidates(&mut self, mut candidates: Vec<Candidate>) {
        candidates.retain(|candidate| !self.assignments.contains_key(&candidate.block));
        candidates.append(&mut self.candidates);
        // The sort is stable, so the newest rating of each block remains.
        candidates.sort_by_key(|candidate| candidate.block);
        candidates.dedup_by_key(|candidate| candidate.block);
        candidates.sort_by(|left, right| right.score.total_cmp(&left.score));
        let mut counts = [0; 2];
        candidates.retain(|candidate| {
            counts[usize::from(candidate.is_idle)] += 1;
            counts[usize::from(candidate.is_idle)] <= MAX_CANDIDATE_COUNT
        });
        candidates.reverse();
        self.candidates = candidates;
    }
}
