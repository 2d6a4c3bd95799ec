//! Finds the blocks that have stopped changing, and decides which to seal and which to rewrite first.
//!
//! The leader runs the planner in rounds, each on a copy-on-write snapshot and without the state
//! lock. It visits a file after a change, and when one of its blocks becomes cold, so a sealed file
//! costs nothing. Its decisions affect no content: the state machine checks whatever must be true.

mod file_visit;
mod version_data;

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::compaction::{ImageCopy, SealVersion};
use piecelog_proto::{FileId, Version};

use self::file_visit::FileVisit;
use crate::{ColdBlocks, IndexSnapshot};

/// A block without overlaps or small pieces is sealed after this long at the latest, because that
/// writes no data.
const MAX_UNFRAGMENTED_AGE_MS: u64 = 60_000;
/// A round starts no further file once it has examined this many files, blocks and entries.
const ITEMS_PER_ROUND: usize = 1 << 22;
/// A new leader schedules this many existing files in each round.
const LISTED_FILES_PER_ROUND: usize = 1 << 16;

/// The inputs of one round.
#[derive(Clone, Debug, Default)]
pub struct SealRound {
    /// The replicated clock, continued to the present.
    pub now_ms: u64,
    pub unix_ms: u64,
    /// A block is cold once it has had no write for this long.
    pub min_age_ms: u64,
    pub changed_files: BTreeSet<FileId>,
    /// The number of unfinished rewrites, by file and extent index. No value is 0.
    pub rewrite_counts: imbl::OrdMap<(FileId, u64), u32>,
}

impl SealRound {
    fn get_unfragmented_age_ms(&self) -> u64 {
        self.min_age_ms.min(MAX_UNFRAGMENTED_AGE_MS)
    }

    /// Returns the time of the next visit of a file that is changing.
    fn get_next_visit_ms(&self) -> u64 {
        self.now_ms + self.get_unfragmented_age_ms() / 4
    }
}

/// Blocks whose data a worker must copy into large pieces before they are sealed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewrite {
    pub blocks: ColdBlocks,
    pub version: SealVersion,
    pub copies: Vec<ImageCopy>,
    pub byte_count: u64,
}

#[derive(Debug, Default)]
pub struct SealPlan {
    /// The arguments of `Command::SealBlocks`, each with a bounded amount of work.
    pub batches: Vec<Vec<ColdBlocks>>,
    pub rewrites: Vec<Rewrite>,
    last_batch_entry_count: usize,
}

/// The versions of blocks that wait for the others which share their pieces.
#[derive(Default)]
struct SharedBlocks {
    /// By a hash of the block index and the entries. `None` is the latest version.
    versions: BTreeSet<(u64, FileId, Option<Version>)>,
    keys_by_file: BTreeMap<FileId, Vec<(u64, Option<Version>)>>,
}

pub struct SealPlanner {
    block_bytes: u32,
    /// The first file that has not been scheduled once.
    listing_cursor: Option<FileId>,
    /// The highest `min_age_ms` with which a pending visit may have been scheduled.
    scheduled_age_ms: u64,
    visit_times: BTreeMap<FileId, u64>,
    visits: BTreeSet<(u64, FileId)>,
    shared_blocks: SharedBlocks,
}

impl SealPlanner {
    pub fn new(block_bytes: u32) -> Self {
        let (visit_times, visits, shared_blocks) = Default::default();
        let listing_cursor = Some(FileId(0));
        Self {
            block_bytes,
            listing_cursor,
            scheduled_age_ms: 0,
            visit_times,
            visits,
            shared_blocks,
        }
    }

    /// Schedules the visits that `round` calls for, and returns whether [`Self::plan_round`] has work.
    pub fn schedule_visits(&mut self, round: &SealRound) -> bool {
        if round.min_age_ms < self.scheduled_age_ms - self.scheduled_age_ms / 8 {
            self.scheduled_age_ms = 0;
            self.visit_times.values_mut().for_each(|time_ms| *time_ms = 0);
            self.visits = self.visit_times.keys().map(|&file| (0, file)).collect();
        }
        self.scheduled_age_ms = self.scheduled_age_ms.max(round.min_age_ms);
        for &file in &round.changed_files {
            self.schedule_visit(file, round.get_next_visit_ms());
        }
        self.listing_cursor.is_some() || self.find_due_file(round).is_some()
    }

    fn schedule_visit(&mut self, file: FileId, time_ms: u64) {
        let scheduled_ms = self.visit_times.entry(file).or_insert(u64::MAX);
        if time_ms <= *scheduled_ms {
            self.visits.remove(&(std::mem::replace(scheduled_ms, time_ms), file));
            self.visits.insert((time_ms, file));
        }
    }

    fn find_due_file(&self, round: &SealRound) -> Option<(u64, FileId)> {
        self.visits.first().copied().filter(|&(time_ms, _)| time_ms <= round.now_ms)
    }

    /// `snapshot` must be newer than the inputs of `round`.
    pub fn plan_round(&mut self, snapshot: &IndexSnapshot, round: &SealRound) -> SealPlan {
        if let Some(start) = self.listing_cursor {
            let mut files = snapshot.files.range(start..);
            for (&id, file) in files.by_ref().take(LISTED_FILES_PER_ROUND) {
                if !file.index.blocks.is_empty() {
                    self.schedule_visit(id, round.now_ms);
                }
            }
            self.listing_cursor = files.next().map(|(&id, _)| id);
        }
        let (mut plan, mut item_count, mut next_visits) = (SealPlan::default(), 0, Vec::new());
        while item_count < ITEMS_PER_ROUND
            && let Some(visit @ (_, id)) = self.find_due_file(round)
        {
            self.visits.remove(&visit);
            self.visit_times.remove(&id);
            self.shared_blocks.remove_file(id);
            let file = snapshot.files.get(&id);
            let Some(file) = file.filter(|file| !file.is_removed() || file.versions.has_holds())
            else {
                continue;
            };
            let mut visit = FileVisit::new(snapshot, round, (id, file), self.block_bytes);
            visit.plan_extents(&mut self.shared_blocks, &mut plan);
            item_count += visit.item_count;
            next_visits.extend(visit.next_visit_ms.map(|time_ms| (id, time_ms)));
        }
        for (id, time_ms) in next_visits {
            self.schedule_visit(id, time_ms.max(round.get_next_visit_ms()));
        }
        plan
    }
}

impl SharedBlocks {
    fn remove_file(&mut self, file: FileId) {
        for (hash, version) in self.keys_by_file.remove(&file).unwrap_or_default() {
            self.versions.remove(&(hash, file, version));
        }
    }

    /// Removes and returns the others with `hash` if there are `other_count`, or else adds `copy`.
    fn match_copies(
        &mut self,
        hash: u64,
        copy: ImageCopy,
        other_count: usize,
    ) -> Option<Vec<ImageCopy>> {
        let keys = (hash, FileId(0), None)..=(hash, FileId(u64::MAX), Some(Version(u64::MAX)));
        if self.versions.range(keys.clone()).count() < other_count {
            self.versions.insert((hash, copy.file, copy.version));
            self.keys_by_file.entry(copy.file).or_default().push((hash, copy.version));
            return None;
        }
        let others = self.versions.extract_if(keys, |_| true);
        Some(others.map(|(_, file, version)| ImageCopy { file, version }).collect())
    }
}
