//! Locates the pieces of storage groups that have been split.
//!
//! Commit records and piece stores name a piece's *origin*: the group to which it was uploaded. A
//! split replaces a group with two new ones, and a hash of the piece ID selects between them.

use super::{ClusterMap, StorageGroup};
use crate::{PieceId, StorageGroupId};

impl ClusterMap {
    /// Returns the group that now holds `piece`. An `origin` that the map lacks is returned as is.
    pub fn locate_piece(&self, origin: StorageGroupId, piece: PieceId) -> StorageGroupId {
        let mut id = origin;
        while let Some(halves) = self.split_groups.get(&id) {
            id = halves[select_half(id, piece)];
        }
        id
    }

    /// Returns the groups among which the pieces of `origin` are divided.
    pub fn list_successors(&self, origin: StorageGroupId) -> Vec<StorageGroupId> {
        match self.split_groups.get(&origin) {
            Some(halves) => halves.map(|half| self.list_successors(half)).concat(),
            None => vec![origin],
        }
    }

    /// Returns the origins of the pieces of `group`: itself, and then the groups that it is part of.
    pub fn list_origins(&self, group: StorageGroupId) -> Vec<StorageGroupId> {
        let find_parent = |id: &StorageGroupId| {
            Some(*self.split_groups.iter().find(|(_, halves)| halves.contains(id))?.0)
        };
        std::iter::successors(Some(group), find_parent).collect()
    }
}

impl StorageGroup {
    /// Returns the group's share of uploads, relative to that of a group that no split created.
    pub fn get_weight(&self) -> f64 {
        1.0 / f64::from(1_u32 << self.split_depth)
    }
}

/// Part of the stored format. The mixing function is the finalizer of SplitMix64.
fn select_half(group: StorageGroupId, piece: PieceId) -> usize {
    let words = [group.0.into(), piece.group.0.into(), piece.lease.0, piece.sequence.0];
    let hash = words.into_iter().fold(0, |hash: u64, word| {
        let hash = hash ^ word;
        let hash = (hash ^ hash >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let hash = (hash ^ hash >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
        hash ^ hash >> 31
    });
    (hash >> 63) as usize
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GroupId, LeaseId, Sequence};

    #[test]
    fn splits_divide_pieces_evenly_and_by_a_fixed_hash() {
        let ids = [0, 1, 2, 3, 4].map(StorageGroupId);
        let split_groups = [(ids[0], [ids[1], ids[2]]), (ids[2], [ids[3], ids[4]])].into();
        let map = ClusterMap { split_groups, ..ClusterMap::default() };
        let mut piece_counts = [0; 5];
        for sequence in (0..10_000).map(Sequence) {
            let piece = PieceId { group: GroupId(1), lease: LeaseId(7), sequence };
            piece_counts[map.locate_piece(ids[0], piece).0 as usize] += 1;
        }
        assert_eq!(piece_counts, [0, 5005, 0, 2515, 2480]);
        assert_eq!(map.list_successors(ids[0]), [ids[1], ids[3], ids[4]]);
        assert_eq!(map.list_origins(ids[4]), [ids[4], ids[2], ids[0]]);
    }
}
