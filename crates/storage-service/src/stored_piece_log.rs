//! The pieces that the node has stored recently. Reclamation and repair start from these, so their
//! cost follows the rate of change and not the stored volume.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use piecelog_proto::comparison::PieceDigest;
use piecelog_proto::{GroupId, PieceId, StorageGroupId};
use piecelog_storage::PartId;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;

#[derive(Default)]
pub struct StoredPieceLog {
    /// The pieces that the reclaimer of each log group has not taken yet.
    unchecked: FxHashMap<GroupId, PieceQueue>,
    /// The pieces of each origin that the announcer has not taken yet.
    unannounced: BTreeMap<StorageGroupId, Vec<PieceId>>,
    first_unannounced: Arc<Notify>,
    /// The hashes of the parts of the current and of the previous generation. A lookup takes a
    /// twentieth of the time of one in the index of the store.
    recent_parts: [FxHashSet<u64>; 2],
}

#[derive(Default)]
struct PieceQueue {
    pieces: Vec<PieceId>,
    first_piece: Arc<Notify>,
}

fn hash_part(PartId { piece, slot }: PartId) -> u64 {
    PieceDigest::from_piece(piece).sum.wrapping_add(slot.map_or(0, |slot| u64::from(slot) + 1))
}

impl StoredPieceLog {
    pub fn record_part(&mut self, origin: StorageGroupId, part: PartId) {
        let queue = self.unchecked.entry(part.piece.group).or_default();
        if queue.pieces.is_empty() {
            queue.first_piece.notify_one();
        }
        queue.pieces.push(part.piece);
        if self.unannounced.is_empty() {
            self.first_unannounced.notify_one();
        }
        self.unannounced.entry(origin).or_default().push(part.piece);
        self.recent_parts[0].insert(hash_part(part));
    }

    pub fn take_unchecked(&mut self, log_group: GroupId) -> Vec<PieceId> {
        mem::take(&mut self.unchecked.entry(log_group).or_default().pieces)
    }

    /// The result is notified when `log_group` gets an unchecked piece after it had none.
    pub fn subscribe_unchecked(&mut self, log_group: GroupId) -> Arc<Notify> {
        self.unchecked.entry(log_group).or_default().first_piece.clone()
    }

    pub fn take_unannounced(&mut self) -> BTreeMap<StorageGroupId, Vec<PieceId>> {
        mem::take(&mut self.unannounced)
    }

    /// The result is notified when the log gets an unannounced piece after it had none.
    pub fn subscribe_unannounced(&self) -> Arc<Notify> {
        self.first_unannounced.clone()
    }

    /// Returns whether the node has stored `part` in one of the last two generations. It may have
    /// deleted it since.
    pub fn is_recent(&self, part: PartId) -> bool {
        let hash = hash_part(part);
        self.recent_parts.iter().any(|hashes| hashes.contains(&hash))
    }

    pub fn has_recent_parts(&self) -> bool {
        self.recent_parts.iter().any(|hashes| !hashes.is_empty())
    }

    pub fn begin_generation(&mut self) {
        let mut hashes = FxHashSet::default();
        hashes.reserve(self.recent_parts[0].len());
        self.recent_parts[1] = mem::replace(&mut self.recent_parts[0], hashes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_is_recent_for_two_generations_and_only_in_its_slot() {
        let part = PartId { piece: PieceId::default(), slot: Some(0) };
        let mut stored_piece_log = StoredPieceLog::default();
        stored_piece_log.record_part(StorageGroupId(7), part);
        for slot in [None, Some(1)] {
            assert!(!stored_piece_log.is_recent(PartId { slot, ..part }));
        }
        stored_piece_log.begin_generation();
        assert!(stored_piece_log.is_recent(part));
        stored_piece_log.begin_generation();
        assert!(!stored_piece_log.is_recent(part) && !stored_piece_log.has_recent_parts());
    }
}
