//! Maps piece IDs to the locations of their records.
//!
//! A client uploads to few storage groups, so the pieces of one lease and storage group share a
//! partition, in which each needs only 24 bytes. The index grows without rehash pauses.

mod sequence_map;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use piecelog_proto::shard::Shard;
use piecelog_proto::{GroupId, LeaseId, PieceId, Sequence, StorageGroupId};

use self::sequence_map::SequenceMap;
use crate::piece::PieceInfo;

/// Identifies a container of any disk. It is not stored, and not reused while the process runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ContainerId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    pub container: ContainerId,
    pub offset: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StoredPiece {
    pub info: PieceInfo,
    pub location: Location,
}

/// Set in [`Value::length`] for a shard.
const SHARD_FLAG: u32 = 1 << 31;

#[derive(Clone, Copy)]
struct Value {
    location: Location,
    /// For a shard, the length of its piece.
    length: u32,
    /// For a shard, the upper 12 bits hold the slot, the data count and the parity count.
    digest: u32,
}

impl Value {
    fn from_piece(StoredPiece { info, location }: StoredPiece) -> Self {
        let PieceInfo { length, digest, .. } = info;
        let Some(shard) = info.shard else { return Self { location, length, digest } };
        let fields = [shard.slot, shard.data_count, shard.parity_count];
        let fields = fields.into_iter().fold(0, |bits, field| bits << 4 | u32::from(field));
        Self { location, length: shard.piece_length | SHARD_FLAG, digest: fields << 20 | digest }
    }

    fn to_piece(self, id: PieceId, storage_group: StorageGroupId) -> StoredPiece {
        let Self { location, length, digest } = self;
        let mut info = PieceInfo { id, storage_group, length, digest, shard: None };
        if length & SHARD_FLAG != 0 {
            let [slot, data_count, parity_count] =
                [28, 24, 20].map(|shift| (digest >> shift) as u8 & 0xF);
            let shard =
                Shard { slot, data_count, parity_count, piece_length: length & !SHARD_FLAG };
            (info.length, info.digest, info.shard) =
                (shard.get_length(), digest & 0xF_FFFF, Some(shard));
        }
        StoredPiece { info, location }
    }
}

#[derive(Default)]
struct LeasePieces {
    /// The highest sequence ever inserted. The lookup of a new piece ends at this comparison.
    max_sequence: Sequence,
    /// In ascending order of their storage groups. No partition is empty.
    partitions: Vec<(StorageGroupId, SequenceMap<Value>)>,
}

#[derive(Default)]
pub(crate) struct PieceIndex {
    /// Every lease has a partition.
    leases: BTreeMap<(GroupId, LeaseId), LeasePieces>,
    partition_counts: BTreeMap<StorageGroupId, usize>,
}

impl PieceIndex {
    pub fn get(&self, id: PieceId) -> Option<StoredPiece> {
        let lease = self.leases.get(&(id.group, id.lease));
        let mut partitions =
            lease.filter(|lease| id.sequence <= lease.max_sequence)?.partitions.iter();
        partitions.find_map(|(group, pieces)| Some(pieces.get(id.sequence)?.to_piece(id, *group)))
    }

    /// The piece must be absent.
    pub fn insert(&mut self, piece: StoredPiece) {
        let PieceInfo { id, storage_group, .. } = piece.info;
        let LeasePieces { max_sequence, partitions } =
            self.leases.entry((id.group, id.lease)).or_default();
        *max_sequence = id.sequence.max(*max_sequence);
        let search_result = partitions.binary_search_by_key(&storage_group, |entry| entry.0);
        let index = search_result.unwrap_or_else(|index| {
            *self.partition_counts.entry(storage_group).or_default() += 1;
            partitions.insert(index, (storage_group, SequenceMap::new()));
            index
        });
        partitions[index].1.insert(id.sequence, Value::from_piece(piece));
    }

    /// Replaces the location of a piece that is present.
    pub fn update(&mut self, piece: StoredPiece) {
        let PieceInfo { id, storage_group, .. } = piece.info;
        let lease = self.leases.get_mut(&(id.group, id.lease));
        let partition = lease
            .and_then(|lease| lease.partitions.iter_mut().find(|entry| entry.0 == storage_group));
        let value = partition.and_then(|(_, pieces)| pieces.get_mut(id.sequence));
        *value.expect("the piece is present") = Value::from_piece(piece);
    }

    pub fn remove(&mut self, id: PieceId) -> Option<StoredPiece> {
        let lease = self.leases.get_mut(&(id.group, id.lease));
        let partitions = &mut lease.filter(|lease| id.sequence <= lease.max_sequence)?.partitions;
        let (index, piece) = partitions.iter_mut().enumerate().find_map(|(index, entry)| {
            Some((index, entry.1.remove(id.sequence)?.to_piece(id, entry.0)))
        })?;
        if partitions[index].1.is_empty() {
            partitions.remove(index);
            if partitions.is_empty() {
                self.leases.remove(&(id.group, id.lease));
            }
            self.decrement_partition_count(piece.info.storage_group);
        }
        Some(piece)
    }

    fn decrement_partition_count(&mut self, storage_group: StorageGroupId) {
        let entry = self.partition_counts.entry(storage_group).and_modify(|count| *count -= 1);
        if let Entry::Occupied(count) = entry
            && *count.get() == 0
        {
            count.remove();
        }
    }

    pub fn list_max_sequences(&self) -> BTreeMap<(GroupId, LeaseId), Sequence> {
        self.leases.iter().map(|(&key, lease)| (key, lease.max_sequence)).collect()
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
        let first_key = after.map(|(id, group)| ((id.group, id.lease), group)).unwrap_or_default();
        let partitions = self.leases.range(first_key.0..).flat_map(|(&lease_key, lease)| {
            lease.partitions.iter().map(move |(group, pieces)| ((lease_key, *group), pieces))
        });
        let selected = partitions.filter(move |&(key, _)| key >= first_key && is_selected(key.1));
        selected.flat_map(move |(key @ ((group, lease), storage_group), pieces)| {
            let after = after.filter(|_| key == first_key).map(|(id, _)| id.sequence);
            pieces.iter_after(after).map(move |(sequence, value)| {
                value.to_piece(PieceId { group, lease, sequence }, storage_group)
            })
        })
    }
}
