//! Images: entries that restate what a version already contains (I5).
//!
//! The entries that an image hides, its *inputs*, stay in the block until the retention floor
//! reaches the image. Until then the image is redundant. A later image of the whole block removes
//! it, so repeated compaction does not multiply the retained bytes.

use piecelog_proto::Version;
use serde::{Deserialize, Serialize};

use super::archive::PruneDecision;
use super::entry::FIRST_IMAGE_RANK;
use super::{Block, Entry, Usage};
use crate::context::Context;
use crate::versions::VersionLog;

/// A superseded image stays if its inputs, which it will release, are this many times larger.
const MIN_INPUT_RATIO: u64 = 3;
/// What an input costs besides its data, in the index and in the piece store.
const INPUT_OVERHEAD_BYTES: u64 = 256;

/// An image that was above the retention floor when it was inserted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RecentImage {
    version: Version,
    data_bytes: u64,
}

impl Block {
    /// Inserts `image` after the entries of `version`, and restarts the analysis.
    /// The caller has counted its piece references.
    pub fn insert_image(
        &mut self,
        version: Version,
        image: &[Entry],
        versions: &VersionLog,
        context: &mut Context,
    ) {
        self.recent_images.retain(|recent| recent.version > versions.get_floor());
        if image[0].count_bytes() == context.options.block_bytes {
            self.remove_superseded_images(version, versions, context);
        }
        if version > versions.get_floor() {
            let data = image.iter().filter(|entry| entry.get_piece().is_some());
            let data_bytes = data.map(|entry| u64::from(entry.count_bytes())).sum();
            self.recent_images.push(RecentImage { version, data_bytes });
        }
        self.last_image_version = self.last_image_version.max(version);
        self.unarchive_entries(version.next());
        let entries = self.entries.unpack_items();
        let same_version = entries.iter().filter(|entry| entry.version == version);
        let first_rank = same_version.map(|entry| entry.rank + 1).fold(FIRST_IMAGE_RANK, u32::max);
        let ranked_image = image.iter().zip(first_rank..);
        entries.extend(ranked_image.map(|(entry, rank)| entry.with_order(version, rank)));
        entries.sort_by_key(Entry::get_order);
        self.usage = Usage::default();
        entries.iter_mut().for_each(|entry| self.usage.add_entry(entry));
        self.is_analysis_forced = true;
        self.set_analyzed_count(0);
        self.count_image_pieces();
    }

    /// Removes the redundant images up to `version`, except those that a held version may read.
    fn remove_superseded_images(
        &mut self,
        version: Version,
        versions: &VersionLog,
        context: &mut Context,
    ) {
        self.recent_images.sort_by_key(|recent| recent.version);
        let mut next_version = version;
        for index in
            (0..self.recent_images.partition_point(|recent| recent.version <= version)).rev()
        {
            let recent = self.recent_images[index];
            if versions.find_hold(recent.version..next_version).is_none() {
                self.recent_images.remove(index);
                if self.is_removable(recent, context.options.max_rewind_entries) {
                    self.remove_image(recent.version, context);
                }
            }
            next_version = recent.version;
        }
    }

    fn is_removable(&self, image: RecentImage, max_rewind_entries: usize) -> bool {
        let inputs = self.archive.iter_hidden_at(image.version);
        let input_sizes = inputs
            .filter(|input| input.get_piece().is_some())
            .map(|input| u64::from(input.count_bytes()) + INPUT_OVERHEAD_BYTES);
        self.count_hidden_after(Version(image.version.0 - 1)) <= max_rewind_entries
            && input_sizes.sum::<u64>() < MIN_INPUT_RATIO * image.data_bytes
    }

    fn remove_image(&mut self, version: Version, context: &mut Context) {
        self.unarchive_entries(version);
        let is_removed = |entry: &mut Entry| entry.version == version && entry.is_image();
        let removed = self.entries.unpack_items().extract_if(.., is_removed);
        removed.for_each(|entry| context.release_entry(&entry));
    }

    /// Appends the entries hidden at `version` or later to `entries`, in no particular order.
    fn unarchive_entries(&mut self, version: Version) {
        self.archive.filter_entries(
            |bounds| bounds.max_hidden_at >= version,
            |hidden| {
                if hidden.hidden_at < version {
                    return PruneDecision::KeepUntilExpiry;
                }
                self.entries.unpack_items().push(hidden.entry);
                PruneDecision::Remove
            },
        );
    }

    pub(super) fn count_image_pieces(&mut self) {
        let images = self.entries.iter().filter(|entry| entry.is_image());
        let mut pieces: Vec<_> = images.filter_map(|entry| Some(entry.get_piece()?.key)).collect();
        pieces.sort_unstable();
        pieces.dedup();
        self.usage.image_piece_count = pieces.len() as u32;
    }
}
