//! The commands that seal blocks, and that give one image to several versions.

use piecelog_proto::compaction::ImageCopy;
use piecelog_proto::log::{CommitImage, VersionSelector};
use piecelog_proto::{FileId, Result, Version};
use serde::{Deserialize, Serialize};

use super::LogState;
use crate::block::{BLOCKS_PER_EXTENT, BlockMask, Entry};
use crate::index::IndexView;

/// Blocks of one extent that have had no write after `max_version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColdBlocks {
    pub file: FileId,
    pub extent_index: u64,
    pub blocks: BlockMask,
    pub max_version: Version,
}

impl LogState {
    pub fn count_charged_index_bytes(&self) -> u64 {
        self.context.count_charged_index_bytes()
    }

    /// Returns those of the blocks that are still unsealed and unchanged.
    pub fn select_cold_blocks(&self, cold: ColdBlocks) -> BlockMask {
        self.files.get(&cold.file).map_or(0, |file| {
            file.index.select_unchanged_blocks(cold.extent_index, cold.blocks, cold.max_version)
        })
    }

    pub(super) fn seal_blocks(&mut self, selections: Vec<ColdBlocks>) {
        for cold in selections {
            let blocks = self.select_cold_blocks(cold);
            if blocks != 0 && self.context.has_feature_level(4) {
                self.update_stored_file(cold.file, |file, context| {
                    if file.index.accepts_sealing() {
                        file.index.seal_blocks(cold.extent_index, blocks, &file.versions, context);
                    }
                });
            }
        }
    }

    /// Applies an image, also to each of its copies whose entries prove the same content.
    pub(super) fn insert_image(&mut self, mut image: CommitImage) -> Result<()> {
        let copies = std::mem::take(&mut image.copies).into_iter();
        let copies = Vec::from_iter(copies.filter_map(|copy| self.verify_copy(&image, copy)));
        self.update_file(image.file.id, |file, context| file.apply_image(image.clone(), context))?;
        for (id, version) in copies {
            let copy = CommitImage { version, ..image.clone() };
            // A copy that fails is omitted, like any other image that would be useless.
            let _ = self.update_file(id, |file, context| file.apply_image(copy, context));
        }
        Ok(())
    }

    /// Returns the file and version of `copy`, if it has the same entries as the version of `image`
    /// in all blocks of `image`.
    fn verify_copy(&self, image: &CommitImage, copy: ImageCopy) -> Option<(FileId, Version)> {
        let block_bytes = u64::from(self.context.options.block_bytes);
        let &[range] = image.cleared.as_slice() else { return None };
        image.record.validate().ok()?;
        let mut bounds = image.record.runs.iter().map(|run| run.rows.get_bounds());
        if range.is_empty()
            || range.len() > BLOCKS_PER_EXTENT * block_bytes
            || bounds.any(|bounds| bounds.intersect(range) != bounds)
        {
            return None;
        }
        let selector = copy.version.map_or(VersionSelector::Latest, VersionSelector::Number);
        let version = self.get_file(copy.file).ok()?.select_version(&selector).ok()?.version;
        let mut indexes = range.start / block_bytes..range.end.div_ceil(block_bytes);
        let is_equal = indexes.all(|index| {
            self.list_content(image.file.id, image.version, index)
                == self.list_content(copy.file, version, index)
        });
        is_equal.then_some((copy.file, version))
    }

    fn list_content(&self, id: FileId, version: Version, block_index: u64) -> Option<Vec<Entry>> {
        let file = self.files.get(&id)?;
        let view = IndexView { index: &file.index, sources: &self.list_clone_sources(&file) };
        Some(view.list_content(block_index, version, self.context.options.block_bytes))
    }
}
