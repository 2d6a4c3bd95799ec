//! Maps piece IDs to the locations of their records.
//!
//! A client uploads to few storage groups, so the pieces of one lease and storage group share a
//! partition, and each needs only 24 bytes in a B-tree. B-trees grow without rehash pauses.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{Bound, RangeInclusive};

use piecelog_proto::{GroupId, LeaseId, PieceId, Sequence, StorageGroupId};

use crate::piece::PieceInfo;

/// Identifies a segment of any disk. It is not stored, and not reused while the process runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct SegmentId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    pub segment: SegmentId,
    pub offset: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StoredPiece {
    pub info: PieceInfo,
    pub location: Location,
}

type PartitionKey = (GroupId, LeaseId, StorageGroupId);

#[derive(Clone, Copy)]
struct Value {
    location: Location,
    length: u32,
    digest: u32,
}

#[derive(Default)]
pub(crate) struct PieceIndex {
    /// No partition is empty.
    partitions: BTreeMap<PartitionKey, BTreeMap<Sequence, Value>>,
    partition_counts: BTreeMap<StorageGroupId, usize>,
}

impl PieceIndex {
    pub fn get(&self, id: PieceId) -> Option<StoredPiece> {
        self.partitions.range(get_lease_keys(id)).find_map(|(&key, partition)| {
            partition.get_key_value(&id.sequence).map(|entry| expand_entry(key, entry))
        })
    }

    /// The piece must be absent.
    pub fn insert(&mut self, StoredPiece { info, location }: StoredPiece) {
        let PieceInfo { id, storage_group, length, digest } = info;
        let entry = self.partitions.entry((id.group, id.lease, storage_group));
        if matches!(entry, Entry::Vacant(_)) {
            *self.partition_counts.entry(storage_group).or_default() += 1;
        }
        entry.or_default().insert(id.sequence, Value { location, length, digest });
    }

    pub fn remove(&mut self, id: PieceId) -> Option<StoredPiece> {
        let (key, value, is_empty) =
            self.partitions.range_mut(get_lease_keys(id)).find_map(|(&key, partition)| {
                Some((key, partition.remove(&id.sequence)?, partition.is_empty()))
            })?;
        if is_empty {
            self.remove_partition(key);
        }
        Some(expand_entry(key, (&id.sequence, &value)))
    }

    fn remove_partition(&mut self, key @ (_, _, storage_group): PartitionKey) {
        self.partitions.remove(&key);
        let count = self.partition_counts.entry(storage_group).or_default();
        *count -= 1;
        if *count == 0 {
            self.partition_counts.remove(&storage_group);
        }
    }

    pub fn list_storage_groups(&self) -> Vec<StorageGroupId> {
        self.partition_counts.keys().copied().collect()
    }

    /// Iterates over the pieces of `storage_group` whose ID is above `after`, in ID order.
    pub fn iterate_group(
        &self,
        storage_group: StorageGroupId,
        after: Option<PieceId>,
    ) -> impl Iterator<Item = StoredPiece> {
        let cursor = after.map(|id| (id, storage_group));
        self.iterate_partitions(cursor, move |group| group == storage_group)
    }

    /// Iterates over all pieces that follow `after`, in a fixed order.
    pub fn iterate_all(&self, after: Option<PieceInfo>) -> impl Iterator<Item = StoredPiece> {
        self.iterate_partitions(after.map(|info| (info.id, info.storage_group)), |_| true)
    }

    fn iterate_partitions(
        &self,
        after: Option<(PieceId, StorageGroupId)>,
        is_selected: impl Fn(StorageGroupId) -> bool,
    ) -> impl Iterator<Item = StoredPiece> {
        let first_key = after.map(|(id, group)| (id.group, id.lease, group)).unwrap_or_default();
        let partitions = self.partitions.range(first_key..);
        partitions.filter(move |(key, _)| is_selected(key.2)).flat_map(move |(&key, partition)| {
            let start = match after {
                Some((id, _)) if key == first_key => Bound::Excluded(id.sequence),
                _ => Bound::Unbounded,
            };
            partition.range((start, Bound::Unbounded)).map(move |entry| expand_entry(key, entry))
        })
    }
}

fn get_lease_keys(id: PieceId) -> RangeInclusive<PartitionKey> {
    (id.group, id.lease, StorageGroupId(0))..=(id.group, id.lease, StorageGroupId(u32::MAX))
}

fn expand_entry(key: PartitionKey, (&sequence, value): (&Sequence, &Value)) -> StoredPiece {
    let (group, lease, storage_group) = key;
    let Value { location, length, digest } = *value;
    let id = PieceId { group, lease, sequence };
    StoredPiece { info: PieceInfo { id, storage_group, length, digest }, location }
}
