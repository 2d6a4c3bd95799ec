//! Assigns the due images of one log group to workers, the most rewarding first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_history::{ImageInputs, ImageKey, ImageVersion, LogState};
use piecelog_proto::compaction::{
    CompactionBacklog, CompactionTask, SealTask, TakeCompactionTasks, TakeSealTask,
};
use piecelog_proto::plan::ReadPlan;
use piecelog_proto::{ByteRange, FileId, FileKey, GroupId, NodeId};
use tokio::time::Instant;

use crate::SealQueue;
use crate::byte_budgets::ByteBudgets;
use crate::candidate_scanner::CandidateScanner;
use crate::failures::Failures;
use crate::ranking::Rating;
use crate::read_costs::ReadCosts;

const MAX_CANDIDATE_COUNT: usize = 1024;
/// Limits the share of the leader's time that the scanner takes, however many workers ask.
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(40);
/// The image of a block with this many inputs, or this many overwritten bytes, is urgent. Otherwise an
/// outage would let its reads exceed one plan, or its garbage fill the disks.
const URGENT_PIECE_COUNT: u32 = 2048;
const URGENT_HIDDEN_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug)]
pub struct SchedulerOptions {
    /// The bytes that are worth writing to save readers one fetch.
    pub fetch_cost_bytes: u64,
    /// The bytes of disk space that are worth as much as the index memory of one piece.
    pub piece_cost_bytes: u64,
    /// The value of the memory and space that an image frees rises for this long after a write. The
    /// clock of an idle log group may stop after 120 s.
    pub stabilization_time: Duration,
    /// The blocks of a failed or unreported task are assigned again after this time.
    pub task_timeout: Duration,
}

impl Default for SchedulerOptions {
    fn default() -> Self {
        Self {
            fetch_cost_bytes: 4 << 10,
            piece_cost_bytes: 1 << 10,
            stabilization_time: Duration::from_secs(120),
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
    scanner: CandidateScanner,
    byte_budgets: ByteBudgets,
    /// By the result of [`get_task_key`].
    failures: Failures,
    last_scan_time: Option<Instant>,
    /// The best images that the scanner has found, in ascending order of their last known score,
    /// divided by their penalty for failures.
    candidates: Vec<Rating>,
    /// By the result of [`get_task_key`].
    assignments: BTreeMap<ImageKey, Assignment>,
    seal_queue: SealQueue,
}

pub struct Scheduler {
    options: SchedulerOptions,
    /// `Some` while this node leads.
    state: Mutex<Option<SchedulerState>>,
    /// Likewise, with the files whose costs have risen since the last step of the scanner. It has its
    /// own lock, so that no read waits for a step.
    reads: Mutex<Option<(ReadCosts, BTreeSet<FileId>)>>,
}

impl Scheduler {
    /// The scheduler starts disabled.
    pub fn new(options: SchedulerOptions) -> Self {
        Self { options, state: Mutex::default(), reads: Mutex::default() }
    }

    /// Discards all state. While it is enabled, the caller must report every changed file.
    pub fn set_enabled(&self, is_enabled: bool) {
        *self.state.lock() = is_enabled.then(SchedulerState::default);
        *self.reads.lock() = is_enabled.then(|| (ReadCosts::new(), BTreeSet::new()));
    }

    pub fn record_changes(&self, files: &[FileId]) {
        let files = BTreeSet::from_iter(files);
        if let Some(state) = &mut *self.state.lock() {
            for &file in files {
                state.scanner.add_file(file);
                state.seal_queue.record_change(file);
            }
        }
    }

    /// Does nothing while the scheduler is disabled.
    pub fn update_seal_queue<T>(&self, update: impl FnOnce(&mut SealQueue) -> T) -> Option<T> {
        self.state.lock().as_mut().map(|state| update(&mut state.seal_queue))
    }

    pub fn take_seal_task(&self, log: &LogState, request: &TakeSealTask) -> Option<SealTask> {
        self.update_seal_queue(|queue| queue.take_task(log, request, self.options.task_timeout))?
    }

    /// Counts the fetches of `plan` toward the images of its blocks.
    pub fn record_read(&self, log: &LogState, file: FileId, plan: &ReadPlan) {
        if plan.pieces.len() > 1
            && let Some((costs, files)) = &mut *self.reads.lock()
            && costs.record_plan(log, file, plan)
        {
            files.insert(file);
        }
    }

    pub fn get_backlog(&self) -> CompactionBacklog {
        self.state.lock().as_ref().map(|state| state.scanner.get_backlog()).unwrap_or_default()
    }

    /// Returns false only if no request for a task would return one or make progress.
    /// Workers ask only while it is true.
    pub fn has_work(&self) -> bool {
        let is_busy = |state: &SchedulerState| {
            !(state.scanner.is_idle()
                && state.candidates.is_empty()
                && state.assignments.is_empty())
                || state.seal_queue.has_work()
        };
        self.state.lock().as_ref().is_some_and(is_busy)
            || self.reads.lock().as_ref().is_some_and(|(_, files)| !files.is_empty())
    }

    pub fn take_tasks(&self, log: &LogState, request: &TakeCompactionTasks) -> Vec<CompactionTask> {
        let Some(state) = &mut *self.state.lock() else { return Vec::new() };
        state.release_assignments(request);
        if state.last_scan_time.is_none_or(|time| time.elapsed() >= MIN_SCAN_INTERVAL) {
            state.last_scan_time = Some(Instant::now());
            let read_files = self.reads.lock().as_mut().map(|(_, files)| std::mem::take(files));
            read_files.into_iter().flatten().for_each(|file| state.scanner.add_file(file));
            state.byte_budgets.remove_expired();
            let rate_inputs = |inputs: &_| self.rate_inputs(log, inputs, &state.byte_budgets);
            let images = state.scanner.find_due_images(log, rate_inputs);
            state.merge_candidates(images);
        }
        let mut keys = self.assign_images(state, log, request);
        keys.sort_unstable();
        let describe_task = |key: &ImageKey| (key.file, key.version, is_urgent(log, *key));
        let tasks = keys.chunk_by(|left, right| describe_task(left) == describe_task(right));
        tasks.map(|keys| build_task(log, request.group, keys)).collect()
    }

    fn rate_inputs(
        &self,
        log: &LogState,
        inputs: &ImageInputs,
        byte_budgets: &ByteBudgets,
    ) -> Rating {
        let ImageKey { file, version, block_index } = inputs.key;
        let fetch_count = match (version, &*self.reads.lock()) {
            (ImageVersion::Latest, Some((costs, _))) => {
                costs.count_fetches(log, (file, block_index))
            }
            _ => 0.0,
        };
        Rating::new(inputs, fetch_count.into(), byte_budgets.has_budget(file), &self.options)
    }

    /// Takes the best candidates that are still due.
    fn assign_images(
        &self,
        state: &mut SchedulerState,
        log: &LogState,
        request: &TakeCompactionTasks,
    ) -> Vec<ImageKey> {
        let expiry_time = Instant::now() + self.options.task_timeout;
        // Images that are uploaded together delay the writes behind them, so a worker takes only as
        // many whole blocks as their score.
        let (mut keys, mut quota_bytes) = (Vec::new(), f64::from(log.options().block_bytes));
        while keys.len() < request.max_block_count as usize
            && let Some(known) = (state.candidates).pop_if(|known| {
                keys.is_empty() || known.cost_bytes as f64 / known.score <= quota_bytes
            })
        {
            let task_key = get_task_key(known.key);
            let current = (log.get_image_inputs(known.key))
                .map(|inputs| self.rate_inputs(log, &inputs, &state.byte_budgets))
                .filter(|current| current.is_due && !state.assignments.contains_key(&task_key));
            let Some(current) = current else {
                continue;
            };
            quota_bytes -= current.cost_bytes as f64 / current.score;
            state
                .assignments
                .insert(task_key, Assignment { worker: Some(request.worker), expiry_time });
            state.failures.record_start(request.worker, task_key);
            let earned_bytes =
                current.cost_bytes as i64 * if current.score >= 1.0 { 1 } else { -1 };
            let budget_expiry_time = Instant::now() + self.options.stabilization_time;
            state.byte_budgets.add_bytes(current.key.file, earned_bytes, budget_expiry_time);
            // A base image shares its unchanged bytes with this one, and frees the inputs of both.
            let base_key = ImageKey { version: ImageVersion::Base, ..current.key };
            let includes_base = current.key.version == ImageVersion::Latest
                && current.have_writes_ended
                && log.get_image_inputs(base_key).is_some_and(|base| base.piece_count > 0);
            keys.push(if includes_base { base_key } else { current.key });
        }
        keys
    }
}

/// The task of a base image also writes the image of the latest version.
fn get_task_key(key: ImageKey) -> ImageKey {
    match key.version {
        ImageVersion::Base => ImageKey { version: ImageVersion::Latest, ..key },
        _ => key,
    }
}

fn is_urgent(log: &LogState, key: ImageKey) -> bool {
    log.get_image_inputs(get_task_key(key)).is_some_and(|inputs| {
        inputs.piece_count >= URGENT_PIECE_COUNT || inputs.hidden_bytes >= URGENT_HIDDEN_BYTES
    })
}

/// `keys` are ascending, belong to one version of one file, and are equally urgent.
fn build_task(log: &LogState, group: GroupId, keys: &[ImageKey]) -> CompactionTask {
    let (id, block_bytes) = (keys[0].file, u64::from(log.options().block_bytes));
    let get_range = |&ImageKey { block_index, .. }| {
        ByteRange::new(block_index * block_bytes, (block_index + 1) * block_bytes)
    };
    let base_version = match keys[0].version {
        ImageVersion::Latest => None,
        ImageVersion::Base => log.get_file_statistics(id).map(|file| file.history_floor),
        ImageVersion::Held(version) => Some(version),
    };
    let ranges = keys.iter().map(get_range).collect();
    CompactionTask {
        file: FileKey { group, id },
        ranges,
        base_version,
        is_urgent: is_urgent(log, keys[0]),
    }
}

impl SchedulerState {
    fn release_assignments(&mut self, request: &TakeCompactionTasks) {
        self.failures.record_result(request.worker, request.has_failed);
        let now = Instant::now();
        self.assignments.retain(|_, assignment| {
            let has_ended = assignment.worker.take_if(|node| *node == request.worker).is_some();
            assignment.expiry_time > now && (request.has_failed || !has_ended)
        });
    }

    fn merge_candidates(&mut self, mut candidates: Vec<Rating>) {
        candidates.retain(|rating| !self.assignments.contains_key(&get_task_key(rating.key)));
        candidates.append(&mut self.candidates);
        // The sort is stable, so the newest rating of each image remains.
        candidates.sort_by_key(|rating| rating.key);
        candidates.dedup_by_key(|rating| rating.key);
        // The bits of a float that is not negative have its order.
        candidates.sort_by_cached_key(|rating| {
            Reverse((rating.score / self.failures.get_penalty(get_task_key(rating.key))).to_bits())
        });
        candidates.truncate(MAX_CANDIDATE_COUNT);
        candidates.reverse();
        self.candidates = candidates;
    }
}
