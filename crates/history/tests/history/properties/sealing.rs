//! Seals blocks at random and as the planner decides. Neither changes the model.

use piecelog_history::{BLOCKS_PER_EXTENT, ColdBlocks, Command};
use piecelog_proto::compaction::{ImageCopy, SealVersion};
use piecelog_proto::{ByteRange, FileKey, Version};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Profile, Scenario};
use crate::harness::FILE;
use crate::sealing::{list_piece_ranges, plan_round};

impl Scenario {
    pub fn seal_random_blocks(&mut self, file: FileKey) {
        let extent_bytes = BLOCKS_PER_EXTENT * u64::from(self.options.block_bytes);
        let selections = (0..=4 * self.max_offset / extent_bytes).map(|extent_index| {
            let blocks = if self.rng.random_bool(0.7) { u64::MAX } else { self.rng.random() };
            ColdBlocks { file: file.id, extent_index, blocks, max_version: Version(u64::MAX) }
        });
        let command = Command::SealBlocks(selections.collect());
        // Only blocks without pending work are sealed.
        match self.rng.random_range(0..3) {
            0 => self.harness.expire_history(),
            1 => self.harness.advance_clock(0),
            _ => {}
        }
        self.harness.apply(command).unwrap();
        self.sealed_bytes += self.harness.state.get_status().sealed_bytes;
    }

    /// Plays the leader and a worker, which stops before each image with `stop_probability`.
    /// Returns the number of planned rewrites.
    pub fn run_planner(&mut self, stop_probability: f64) -> usize {
        let changed_files = self.files.keys().map(|file| file.id).collect();
        let plan = plan_round(&mut self.planner, &self.harness, 0, changed_files);
        for batch in plan.batches {
            self.harness.apply(Command::SealBlocks(batch)).unwrap();
        }
        let rewrite_count = plan.rewrites.len();
        if self.profile == Profile::Exact {
            return rewrite_count;
        }
        for rewrite in plan.rewrites {
            let file = FileKey { id: rewrite.blocks.file, ..FILE };
            let latest = self.files[&file].get_latest();
            let versions = match rewrite.version {
                SealVersion::Latest => vec![latest],
                SealVersion::LatestWithBase(base) => vec![latest, base],
                SealVersion::Held(version) => vec![version],
            };
            for range in list_piece_ranges(rewrite.blocks, self.options.block_bytes.into()) {
                for &version in &versions {
                    if self.rng.random_bool(stop_probability) {
                        return rewrite_count;
                    }
                    self.harness.image_copies = rewrite.copies.clone();
                    self.commit_image(file, version, range, false, false);
                }
            }
        }
        rewrite_count
    }

    /// Checks that the planner stops rewriting files that no longer change.
    pub fn check_end_of_rewrites(&mut self) {
        self.settle_staged_piece();
        let rewrite_counts = Vec::from_iter((0..8).map(|_| {
            self.harness.advance_clock(0);
            self.run_planner(0.0)
        }));
        assert!(rewrite_counts.ends_with(&[0, 0]), "rewrites per round: {rewrite_counts:?}");
    }

    /// Names any versions as copies, of which only those with the same content may get the image.
    pub fn commit_image_with_random_copies(&mut self, file: FileKey) {
        for _ in 0..3 {
            let files = self.files.iter().filter(|(_, model)| !model.is_deleted);
            let other = *files.choose(&mut self.rng).unwrap().0;
            let version = Some(self.choose_retained(other)).filter(|_| self.rng.random_bool(0.7));
            self.harness.image_copies.push(ImageCopy { file: other.id, version });
        }
        let (version, block_bytes) =
            (self.choose_retained(file), u64::from(self.options.block_bytes));
        let start = self.rng.random_range(0..self.max_offset) / block_bytes * block_bytes;
        let range = ByteRange::new(start, start + self.rng.random_range(1..4) * block_bytes);
        self.commit_image(file, version, range, false, false);
    }
}
