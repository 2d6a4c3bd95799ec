//! Describes the entries that an image would replace, from which compaction is scheduled.

use piecelog_proto::{ByteRange, FileId, Version};

use super::LogState;
use crate::block::{Block, Entry};
use crate::file::File;

/// The rows of a block's latest version are extrapolated from this many runs.
const SAMPLED_RUN_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ImageVersion {
    #[default]
    Latest,
    /// The oldest version that the history size retains once the retention window has passed.
    Base,
    /// A pinned or tagged version below the floor.
    Held(Version),
}

/// The block and the version of an image.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ImageKey {
    pub file: FileId,
    pub version: ImageVersion,
    pub block_index: u64,
}

/// The counts are estimates. They are 0 if an image would be omitted or would replace nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct ImageInputs {
    pub key: ImageKey,
    /// The runs of writes plus the distinct pieces of images.
    pub piece_count: u32,
    pub row_count: u64,
    /// The bytes of the inputs that other inputs overwrite.
    pub hidden_bytes: u64,
    /// The size of the image.
    pub visible_bytes: u64,
    /// The version of the block's last write.
    pub last_version: Version,
    /// The time from that write to the last `AdvanceClock`.
    pub block_idle_ms: u64,
    /// Likewise, from the file's last commit.
    pub file_idle_ms: u64,
    /// The number of entries that were read to compute this.
    pub examined_count: usize,
}

impl LogState {
    /// Iterates from `start` over the blocks of its file that may need its kind of image.
    pub fn iter_image_inputs(&self, start: ImageKey) -> impl Iterator<Item = ImageInputs> {
        let file = self.files.unpacked.get(&start.file).filter(|file| !file.is_removed());
        file.into_iter().flat_map(move |file| {
            let find_successor = |&key: &ImageKey| {
                find_key_from(file, ImageKey { block_index: key.block_index + 1, ..key })
            };
            let keys = std::iter::successors(find_key_from(file, start), find_successor);
            keys.map(|key| self.describe_inputs(file, key))
        })
    }

    pub fn get_image_inputs(&self, key: ImageKey) -> Option<ImageInputs> {
        self.get_file(key.file).ok().map(|file| self.describe_inputs(&file, key))
    }

    /// Counts the pieces of a block's latest version that were written up to `version`.
    pub fn count_surviving_pieces(&self, file: FileId, block_index: u64, version: Version) -> u32 {
        let block =
            self.files.unpacked.get(&file).and_then(|file| file.index.blocks.get(block_index));
        block.map_or(0, |block| {
            block.usage.count_pieces().saturating_sub(block.count_runs_after(version))
        })
    }

    fn describe_inputs(&self, file: &File, key: ImageKey) -> ImageInputs {
        let mut inputs =
            ImageInputs { key, examined_count: SAMPLED_RUN_COUNT, ..Default::default() };
        let Some(block) = file.index.blocks.get(key.block_index) else { return inputs };
        let (versions, options) = (&file.versions, &self.context.options);
        inputs.block_idle_ms = self.context.clock.now_ms - block.last_write_ms;
        inputs.file_idle_ms = self.context.clock.now_ms - versions.last_commit_ms;
        inputs.last_version = block.last_version;
        let accepts_image =
            |version| block.find_image_version(version, options.max_rewind_entries).is_some();
        match key.version {
            _ if block.is_usage_outdated() => {}
            ImageVersion::Latest => inputs.count_latest(block, options.block_bytes.into()),
            ImageVersion::Base => {
                let base = versions.find_floor_by_size();
                if base < block.last_version && accepts_image(base) {
                    inputs.count_older(block, base, block.iter_visible(base));
                }
            }
            ImageVersion::Held(hold) => {
                if versions.is_held(hold) && accepts_image(hold) {
                    inputs.count_older(block, hold, block.iter_exclusive(hold, versions));
                }
            }
        }
        inputs
    }
}

fn find_key_from(file: &File, start: ImageKey) -> Option<ImageKey> {
    let (index, min_index) = (&file.index, start.block_index);
    let (version, block_index) = match start.version {
        ImageVersion::Latest => (start.version, *index.fragmented_blocks.get_next(&min_index)?),
        ImageVersion::Base => (start.version, index.blocks.find_key_from(min_index)?),
        ImageVersion::Held(hold) => {
            let &(hold, block_index) = index.held_blocks.get_next(&(hold, min_index))?;
            (ImageVersion::Held(hold), block_index)
        }
    };
    Some(ImageKey { version, block_index, ..start })
}

fn has_data(entry: &Entry) -> bool {
    entry.get_piece().is_some()
}

impl ImageInputs {
    fn count_latest(&mut self, block: &Block, block_bytes: u64) {
        let usage = block.usage;
        let sample = block.iter_visible(block.last_version).take(SAMPLED_RUN_COUNT);
        let (run_count, row_count) = sample.fold((0, 0), |(run_count, row_count), entry| {
            (run_count + 1, row_count + u64::from(entry.get_rows(0).count))
        });
        self.piece_count = usage.count_pieces();
        self.row_count = row_count * u64::from(usage.run_count) / u64::max(run_count, 1);
        self.visible_bytes = usage.visible_bytes.min(block_bytes);
        // Up to a third of the runs await their analysis, which may remove as many. A larger excess
        // over the block size means that analyses were omitted.
        self.hidden_bytes = usage.stored_bytes - usage.visible_bytes.min(block_bytes * 3 / 2);
    }

    /// `replaced` are the entries that an image at `version` would remove from the index.
    fn count_older(
        &mut self,
        block: &Block,
        version: Version,
        replaced: impl Iterator<Item = Entry>,
    ) {
        let (mut bounds, mut run_bytes) = (None::<ByteRange>, 0);
        for entry in block.iter_visible(version).filter(has_data) {
            let run_bounds = entry.get_rows(0).get_bounds();
            bounds = Some(bounds.unwrap_or(run_bounds).span(run_bounds));
            run_bytes += u64::from(entry.count_bytes());
            self.examined_count += 3;
        }
        self.visible_bytes = bounds.map_or(0, ByteRange::len).min(run_bytes);
        let (mut replaced_bytes, mut piece_count, mut row_count) = (0, 0, 0);
        for entry in replaced.filter(has_data) {
            replaced_bytes += u64::from(entry.count_bytes());
            row_count += u64::from(entry.get_rows(0).count);
            piece_count += u32::from(!entry.is_image() || piece_count == 0);
        }
        if let Some(hidden_bytes) = replaced_bytes.checked_sub(self.visible_bytes) {
            *self = Self { piece_count, row_count, hidden_bytes, ..*self };
        }
    }
}
