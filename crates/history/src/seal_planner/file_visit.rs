//! Plans the unsealed blocks of one file, an extent at a time.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use piecelog_proto::compaction::{
    BLOCKS_PER_SEALED_PIECE, ImageCopy, MAX_IMAGE_COPIES, SealVersion,
};
use piecelog_proto::{FileId, Version};
use rustc_hash::FxBuildHasher;

use super::version_data::{VersionData, list_older_holds};
use super::{Rewrite, SealPlan, SealRound, SharedBlocks};
use crate::block::{BLOCKS_PER_EXTENT, Block, BlockMask, iter_offsets, locate_block};
use crate::file::File;
use crate::index::IndexView;
use crate::{ColdBlocks, IndexSnapshot};

/// A batch ends once sealing it handles this many entries, which takes about a millisecond.
const ENTRIES_PER_BATCH: usize = 1024;
/// The fixed cost of sealing blocks of one extent, in entries.
const ENTRIES_PER_EXTENT: usize = 8;

/// The blocks and the bytes of each rewrite of one extent.
type Rewrites = BTreeMap<(SealVersion, Vec<ImageCopy>), (BlockMask, u64)>;

pub(super) struct FileVisit<'a> {
    snapshot: &'a IndexSnapshot,
    round: &'a SealRound,
    id: FileId,
    file: &'a File,
    block_bytes: u32,
    /// When a visit may have work, even if the file does not change.
    pub next_visit_ms: Option<u64>,
    pub item_count: usize,
}

impl<'a> FileVisit<'a> {
    pub fn new(
        snapshot: &'a IndexSnapshot,
        round: &'a SealRound,
        (id, file): (FileId, &'a File),
        block_bytes: u32,
    ) -> Self {
        Self { snapshot, round, id, file, block_bytes, next_visit_ms: None, item_count: 1 }
    }

    pub fn plan_extents(&mut self, shared: &mut SharedBlocks, plan: &mut SealPlan) {
        // The pending work changes the file, which causes another visit.
        if !self.file.index.accepts_sealing() {
            return;
        }
        let (blocks, mut min_index) = (&self.file.index.blocks, 0);
        while let Some(first_index) = blocks.find_key_from(min_index) {
            let (extent_index, _) = locate_block(first_index);
            min_index = (extent_index + 1) * BLOCKS_PER_EXTENT;
            if !self.round.rewrite_counts.contains_key(&(self.id, extent_index)) {
                let blocks = blocks.iter_from(first_index).take_while(|(i, _)| *i < min_index);
                let blocks = Vec::from_iter(blocks.map(|(index, block)| (index, block.as_ref())));
                self.plan_extent(extent_index, &blocks, shared, plan);
            }
        }
    }

    /// Returns whether `age_ms` has passed since `start_ms`, or else schedules a visit for then.
    fn check_age(&mut self, start_ms: u64, age_ms: u64) -> bool {
        let due_ms = start_ms.saturating_add(age_ms);
        if due_ms > self.round.now_ms {
            self.request_visit(due_ms);
        }
        due_ms <= self.round.now_ms
    }

    fn request_visit(&mut self, time_ms: u64) {
        self.next_visit_ms = Some(self.next_visit_ms.unwrap_or(u64::MAX).min(time_ms));
    }

    fn plan_extent(
        &mut self,
        extent_index: u64,
        blocks: &[(u64, &Block)],
        shared: &mut SharedBlocks,
        plan: &mut SealPlan,
    ) {
        let (mut rewrites, mut sealed_blocks, mut entry_count) = (Rewrites::new(), 0, 0);
        let last_write_ms = blocks.iter().map(|(_, block)| block.last_write_ms).max().unwrap_or(0);
        self.item_count += blocks.len();
        for &(index, block) in blocks.iter().filter(|(_, block)| !block.is_usage_outdated()) {
            // A deleted file accepts no image, but a directory tag may keep it for long.
            let is_final = self.file.is_removed()
                || self.plan_rewrites((index, block), last_write_ms, shared, &mut rewrites);
            if is_final && block.is_sealable() {
                sealed_blocks |= 1 << locate_block(index).1;
                entry_count += block.count_entries();
            }
        }
        let max_version = self.file.versions.get_latest();
        let selection = ColdBlocks { file: self.id, extent_index, blocks: 0, max_version };
        if sealed_blocks != 0 {
            let previous = self.file.index.extents.get(extent_index);
            entry_count += previous.map_or(0, |extent| {
                extent.blocks.count_ones() as usize + extent.estimate_decoding_units()
            });
            plan.add_blocks(ColdBlocks { blocks: sealed_blocks, ..selection }, entry_count);
            // The command is not repeated if it fails.
            self.request_visit(self.round.now_ms);
        }
        extend_base_rewrite(&mut rewrites, self.file.versions.get_floor());
        plan.rewrites.extend(rewrites.into_iter().map(
            |((version, copies), (blocks, byte_count))| Rewrite {
                blocks: ColdBlocks { blocks, ..selection },
                version,
                copies,
                byte_count,
            },
        ));
    }

    /// Returns whether the block is idle and needs no rewrite. `last_write_ms` is that of its extent.
    fn plan_rewrites(
        &mut self,
        (index, block): (u64, &Block),
        last_write_ms: u64,
        shared: &mut SharedBlocks,
        rewrites: &mut Rewrites,
    ) -> bool {
        // Blocks that become cold together share their pieces, so each waits for the others.
        let min_age_ms = self.round.min_age_ms;
        let start_ms = last_write_ms.min(block.last_write_ms.saturating_add(min_age_ms));
        let is_cold = self.check_age(start_ms, min_age_ms);
        let is_idle = is_cold
            || (!block.is_fragmented()
                && self.check_age(block.last_write_ms, self.round.get_unfragmented_age_ms()));
        let holds_need_rewrite = self.plan_holds((index, block), is_cold, shared, rewrites);
        is_idle
            && !self.plan_latest((index, block), is_cold, shared, rewrites)
            && !holds_need_rewrite
    }

    fn describe_version(&mut self, block: &Block, version: Version) -> VersionData {
        let versions = &self.file.versions;
        let data = VersionData::new(block, version, versions, self.snapshot, self.block_bytes);
        self.item_count += data.row_count as usize;
        data
    }

    /// Plans the pinned and tagged versions below the floor. Returns whether one needs a rewrite,
    /// now or later.
    fn plan_holds(
        &mut self,
        (index, block): (u64, &Block),
        is_cold: bool,
        shared: &mut SharedBlocks,
        rewrites: &mut Rewrites,
    ) -> bool {
        let (versions, mut needs_rewrite) = (&self.file.versions, false);
        let Some(oldest_hold) = versions.find_hold(Version(0)..versions.get_floor()) else {
            return false;
        };
        if !is_cold && block.is_fragmented() && !self.check_hold_age(oldest_hold) {
            return true;
        }
        for hold in list_older_holds(block, versions) {
            let data = self.describe_version(block, hold);
            let copy_count = data.count_required_copies(data.byte_count);
            if let Some(copy_count) = copy_count.filter(|_| data.is_fragmented) {
                needs_rewrite = true;
                if is_cold || self.check_hold_age(hold) {
                    let version = SealVersion::Held(hold);
                    self.add_rewrite((index, block), version, copy_count, &data, shared, rewrites);
                }
            }
        }
        needs_rewrite
    }

    fn check_hold_age(&mut self, hold: Version) -> bool {
        let info = self.file.versions.get_info(hold).expect("a held version is retained");
        let age_ms = self.round.unix_ms.saturating_sub(info.committed_unix_ms);
        self.check_age(self.round.now_ms, self.round.min_age_ms.saturating_sub(age_ms))
    }

    /// Plans the versions from the floor on. Returns whether they need a rewrite, now or later.
    fn plan_latest(
        &mut self,
        (index, block): (u64, &Block),
        is_cold: bool,
        shared: &mut SharedBlocks,
        rewrites: &mut Rewrites,
    ) -> bool {
        let versions = &self.file.versions;
        let (floor, latest) =
            (versions.get_floor(), self.describe_version(block, block.last_version));
        if block.last_version <= floor {
            let copy_count = latest.count_required_copies(latest.byte_count);
            let Some(copy_count) = copy_count.filter(|_| latest.is_fragmented) else {
                return false;
            };
            if is_cold {
                let version = SealVersion::Latest;
                self.add_rewrite((index, block), version, copy_count, &latest, shared, rewrites);
            }
            return true;
        }
        // While the file changes, its floor soon passes the block.
        let base = self.describe_version(block, floor);
        if is_cold
            && base.is_fragmented
            && base.count_required_copies(latest.byte_count) == Some(1)
            && self.check_age(versions.last_commit_ms, self.round.min_age_ms)
        {
            let version = SealVersion::LatestWithBase(floor);
            self.add_rewrite((index, block), version, 1, &latest, shared, rewrites);
        }
        latest.is_fragmented || base.is_fragmented
    }

    fn add_rewrite(
        &mut self,
        (index, block): (u64, &Block),
        version: SealVersion,
        copy_count: u64,
        data: &VersionData,
        shared: &mut SharedBlocks,
        rewrites: &mut Rewrites,
    ) {
        let (hold, oldest_version) = match version {
            SealVersion::Latest => (None, block.last_version),
            SealVersion::LatestWithBase(base) => (None, base),
            SealVersion::Held(hold) => (Some(hold), hold),
        };
        let max_rewind_entries = self.snapshot.max_rewind_entries;
        if block.find_image_version(oldest_version, max_rewind_entries).is_none() {
            return;
        }
        let mut copies = Some(Vec::new());
        if copy_count > 1 {
            let view = IndexView { index: &self.file.index, sources: &[] };
            let content = view.list_content(index, oldest_version, self.block_bytes);
            let (hash, file) = (FxBuildHasher.hash_one((index, content)), self.id);
            let other_count = copy_count as usize - 1;
            copies = (shared.match_copies(hash, ImageCopy { file, version: hold }, other_count))
                .filter(|copies| copies.len() <= MAX_IMAGE_COPIES);
        }
        match copies {
            Some(copies) => {
                let (blocks, byte_count) = rewrites.entry((version, copies)).or_default();
                *blocks |= 1 << locate_block(index).1;
                *byte_count += data.byte_count;
            }
            // The removal of another file that shares the pieces does not change this one.
            None => self.request_visit(self.round.now_ms.saturating_add(self.round.min_age_ms)),
        }
    }
}

/// Moves the blocks that would share a piece with one that needs a base image into its rewrite.
fn extend_base_rewrite(rewrites: &mut Rewrites, floor: Version) {
    let keys = [SealVersion::LatestWithBase(floor), SealVersion::Latest].map(|key| (key, vec![]));
    let [Some(base), Some(latest)] = keys.each_ref().map(|key| rewrites.get(key).copied()) else {
        return;
    };
    let piece_blocks = BLOCKS_PER_SEALED_PIECE as u32;
    let pieces = iter_offsets(base.0)
        .map(|offset| ((1 << piece_blocks) - 1) << (offset - offset % piece_blocks));
    let moved_blocks = pieces.fold(0, |all, blocks: BlockMask| all | blocks) & latest.0;
    let moved_bytes =
        latest.1 * u64::from(moved_blocks.count_ones()) / u64::from(latest.0.count_ones());
    let [base_key, latest_key] = keys;
    rewrites.insert(base_key, (base.0 | moved_blocks, base.1 + moved_bytes));
    rewrites.insert(latest_key, (latest.0 & !moved_blocks, latest.1 - moved_bytes));
    rewrites.retain(|_, (blocks, _)| *blocks != 0);
}

impl SealPlan {
    fn add_blocks(&mut self, blocks: ColdBlocks, entry_count: usize) {
        match self.batches.last_mut() {
            Some(batch) if self.last_batch_entry_count < ENTRIES_PER_BATCH => batch.push(blocks),
            _ => {
                self.batches.push(vec![blocks]);
                self.last_batch_entry_count = 0;
            }
        }
        self.last_batch_entry_count += entry_count + ENTRIES_PER_EXTENT;
    }
}
