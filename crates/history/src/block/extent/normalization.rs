//! Makes the entries of different blocks alike, so that they merge, and builds a block from them.
//!
//! Up to the floor, only the holds can tell two versions apart, and no further version will ever be
//! held there. Each such version therefore becomes the lowest one after the preceding hold. Its
//! entries become an image, and the pruned writes keep what diffs and conditions need.

use piecelog_proto::Version;

use crate::block::archive::{HiddenEntry, NEVER};
use crate::block::entry::{FIRST_IMAGE_RANK, FIRST_RESTATING_RANK};
use crate::block::{Block, PrunedWrites};
use crate::context::Context;
use crate::versions::VersionLog;

/// A block with more entries stays unsealed, because each query decodes its whole extent.
const MAX_SEALED_ENTRY_COUNT: usize = 128;

/// Returns the lowest rank of the same kind: write, restatement or image.
fn get_first_rank(rank: u32) -> u32 {
    [FIRST_IMAGE_RANK, FIRST_RESTATING_RANK].into_iter().find(|&first| rank >= first).unwrap_or(0)
}

impl Block {
    /// Returns whether the block has no work left, apart from the analysis of new entries.
    pub fn is_sealable(&self) -> bool {
        (1..=MAX_SEALED_ENTRY_COUNT).contains(&self.count_entries())
            && self.archive.bounds.get_next_expiry().is_none()
            && self.iter_redundant_zeros().next().is_none()
    }

    pub fn analyze_all_entries(&mut self, context: &mut Context) {
        while self.first_new_version.is_some() {
            self.analyze_entries(context);
        }
    }

    /// Returns all entries, each with whether a later one overwrites some of it while it is visible.
    /// Entries that do not overlap may get the same rank. New pruned writes are reported to `on_held`.
    pub(super) fn normalize_entries(
        &mut self,
        versions: &VersionLog,
        context: &mut Context,
        mut on_held: impl FnMut(Version),
    ) -> Vec<(HiddenEntry, bool)> {
        let floor = versions.get_floor();
        let normalize_version = |version| match version <= floor {
            true => versions.find_hold_before(version).map_or(Version(1), Version::next),
            false => version,
        };
        let visible = self.entries.iter().map(|entry| HiddenEntry { entry, hidden_at: NEVER });
        let mut originals = Vec::from_iter(visible.chain(self.archive.iter()));
        originals.sort_by_key(|hidden| hidden.entry.get_order());
        let writes = originals.iter().map(|hidden| hidden.entry);
        let writes = writes.filter(|entry| entry.is_write() && entry.version <= floor).collect();
        self.pruned_writes.record_writes(writes, versions, context, &mut on_held);
        self.last_version = normalize_version(self.last_version);

        let mut entries: Vec<(HiddenEntry, bool)> = Vec::with_capacity(originals.len());
        for HiddenEntry { mut entry, hidden_at } in originals {
            let is_old = entry.version <= floor;
            entry.rank = if is_old { FIRST_IMAGE_RANK } else { get_first_rank(entry.rank) };
            entry.version = normalize_version(entry.version);
            for (earlier, is_overwritten) in &mut entries {
                if earlier.entry.start < entry.get_end() && entry.start < earlier.entry.get_end() {
                    *is_overwritten |= entry.version < earlier.hidden_at;
                    if earlier.entry.version == entry.version {
                        entry.rank = entry.rank.max(earlier.entry.rank + 1);
                    }
                }
            }
            entries.push((HiddenEntry { entry, hidden_at: normalize_version(hidden_at) }, false));
        }
        entries
    }

    /// The result awaits the analysis of its overlaps, and a pruning that lists it for its holds.
    pub(super) fn from_sealed(
        mut entries: Vec<HiddenEntry>,
        last_version: Version,
        pruned_writes: PrunedWrites,
    ) -> Self {
        let last_image_version = last_version;
        let mut block = Self { last_version, last_image_version, pruned_writes, ..Self::default() };
        entries.sort_by_key(|hidden| hidden.entry.get_order());
        for (HiddenEntry { mut entry, hidden_at }, index) in entries.into_iter().zip(0..) {
            entry.rank = get_first_rank(entry.rank) + index;
            if hidden_at == NEVER {
                block.usage.add_entry(&mut entry);
                block.entries.push(entry);
            } else {
                block.archive.push(HiddenEntry { entry, hidden_at });
            }
        }
        block.count_image_pieces();
        block.set_analyzed_count(usize::from(block.entries.len() == 1));
        block
    }
}
