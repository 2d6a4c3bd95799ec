//! Decides whether a copy omits the entries beneath one that fills the block.
//!
//! Below feature level 3 it copies those that overlap analysis has not archived, so a chain of
//! restores grows exponentially. A replay must do the same, except where the result would be so
//! large that the command must be assumed to have stopped its replicas.

use super::{BlockIndex, CopySource};
use crate::block::Entry;

/// A replay copies fewer entries into one block unchanged. A replica may have survived them, also
/// beyond `max_index_bytes`, and the size of its index has then decided later commands.
pub(super) const MIN_EXCESSIVE_ENTRY_COUNT: u64 = 1 << 31;

/// `entries` are in the order in which they apply.
pub(super) fn remove_hidden_entries(entries: &mut Vec<Entry>, block_bytes: u32) {
    let base_index = entries.iter().rposition(|entry| entry.count_bytes() == block_bytes);
    entries.drain(..base_index.unwrap_or(0));
}

impl BlockIndex {
    /// Estimates the entries that the pending restores would add to a block without any analysis.
    pub(super) fn estimate_restored_entries(&self, block_index: u64) -> u64 {
        let stored_block = self.blocks.get(block_index);
        let count_stored = |version| {
            let entries = stored_block.into_iter().flat_map(|block| block.iter_visible(version));
            entries.filter(|entry| entry.get_piece().is_some()).count() as u64
        };
        let mut last_version = self.get_last_version(block_index);
        let mut entry_count = stored_block.map_or(0, |block| u64::from(block.usage.run_count));
        // The number of entries in the block after each copy that changes it.
        let (mut counts, mut restored_count) = (Vec::new(), 0_u64);
        for copy in &self.pending_copies {
            let mut added_count = copy.iter_record_entries(block_index).count() as u64;
            if copy.replaces_block(block_index, last_version) {
                added_count += u64::from(entry_count > 0);
                if let CopySource::Restore(source) = copy.source {
                    let pending = counts.iter().rfind(|&&(version, _)| version <= source);
                    let count = pending.map_or_else(|| count_stored(source), |&(_, count)| count);
                    added_count = added_count.saturating_add(count);
                    restored_count = restored_count.saturating_add(count);
                }
            }
            if added_count > 0 && copy.version > last_version {
                (last_version, entry_count) =
                    (copy.version, entry_count.saturating_add(added_count));
                counts.push((last_version, entry_count));
            }
        }
        restored_count
    }
}
