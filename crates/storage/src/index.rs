//! Maps copies and shards to the locations of their records.
//!
//! A client uploads to few storage groups, so the parts of one lease, storage group and slot share a
//! partition, in which each needs only 24 bytes. The index grows without rehash pauses.

mod sequence_map;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use itertools::Itertools;
use piecelog_proto::shard::Shard;
use piecelog_proto::{GroupId, LeaseId, PieceId, Sequence, StorageGroupId};

use self::sequence_map::SequenceMap;
use crate::piece::{PartId, PieceInfo};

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

/// A storage group and a slot, which is `None` for copies.
pub type Partition = (StorageGroupId, Option<u8>);

fn get_partition(info: &PieceInfo) -> Partition {
    (info.storage_group, info.get_part_id().slot)
}

#[derive(Default)]
struct LeasePieces {
    /// The highest sequence ever inserted. The lookup of a new piece ends at this comparison.
    max_sequence: Sequence,
    /// In ascending order. No partition is empty.
    partitions: Vec<(Partition, SequenceMap<Value>)>,
}

#[derive(Default)]
pub(crate) struct PieceIndex {
    /// Every lease has a partition.
    leases: BTreeMap<(GroupId, LeaseId), LeasePieces>,
    /// The number of leases that have each partition.
    lease_counts: BTreeMap<Partition, usize>,
}

impl PieceIndex {
    pub fn get(&self, PartId { piece: id, slot }: PartId) -> Option<StoredPiece> {
        let mut partitions = self.list_lease_partitions(id).filter(|entry| entry.0.1 == slot);
        partitions.find_map(|(key, pieces)| Some(pieces.get(id.sequence)?.to_piece(id, key.0)))
    }

    pub fn list_parts(&self, id: PieceId) -> impl Iterator<Item = StoredPiece> {
        self.list_lease_partitions(id)
            .filter_map(move |(key, pieces)| Some(pieces.get(id.sequence)?.to_piece(id, key.0)))
    }

    fn list_lease_partitions(
        &self,
        id: PieceId,
    ) -> impl Iterator<Item = &(Partition, SequenceMap<Value>)> {
        let lease = self.leases.get(&(id.group, id.lease));
        let lease = lease.filter(|lease| id.sequence <= lease.max_sequence);
        lease.into_iter().flat_map(|lease| &lease.partitions)
    }

    /// The part must be absent.
    pub fn insert(&mut self, piece: StoredPiece) {
        let (id, partition) = (piece.info.id, get_partition(&piece.info));
        let LeasePieces { max_sequence, partitions } =
            self.leases.entry((id.group, id.lease)).or_default();
        *max_sequence = id.sequence.max(*max_sequence);
        let search_result = partitions.binary_search_by_key(&partition, |entry| entry.0);
        let index = search_result.unwrap_or_else(|index| {
            *self.lease_counts.entry(partition).or_default() += 1;
            partitions.insert(index, (partition, SequenceMap::new()));
            index
        });
        partitions[index].1.insert(id.sequence, Value::from_piece(piece));
    }

    /// Replaces the location of a part that is present.
    pub fn update(&mut self, piece: StoredPiece) {
        let (id, partition) = (piece.info.id, get_partition(&piece.info));
        let lease = self.leases.get_mut(&(id.group, id.lease));
        let entry =
            lease.and_then(|lease| lease.partitions.iter_mut().find(|entry| entry.0 == partition));
        let value = entry.and_then(|(_, pieces)| pieces.get_mut(id.sequence));
        *value.expect("the part is present") = Value::from_piece(piece);
    }

    pub fn remove(&mut self, PartId { piece: id, slot }: PartId) -> Option<StoredPiece> {
        let lease = self.leases.get_mut(&(id.group, id.lease));
        let partitions = &mut lease.filter(|lease| id.sequence <= lease.max_sequence)?.partitions;
        let (index, piece) = (partitions.iter_mut().enumerate())
            .filter(|(_, entry)| entry.0.1 == slot)
            .find_map(|(index, (key, pieces))| {
                Some((index, pieces.remove(id.sequence)?.to_piece(id, key.0)))
            })?;
        if partitions[index].1.is_empty() {
            partitions.remove(index);
            if partitions.is_empty() {
                self.leases.remove(&(id.group, id.lease));
            }
            self.decrement_lease_count(get_partition(&piece.info));
        }
        Some(piece)
    }

    fn decrement_lease_count(&mut self, partition: Partition) {
        let entry = self.lease_counts.entry(partition).and_modify(|count| *count -= 1);
        if let Entry::Occupied(count) = entry
            && *count.get() == 0
        {
            count.remove();
        }
    }

    pub fn list_max_sequences(&self) -> BTreeMap<(GroupId, LeaseId), Sequence> {
        self.leases.iter().map(|(&key, lease)| (key, lease.max_sequence)).collect()
    }

    pub fn list_partitions(&self) -> impl Iterator<Item = Partition> {
        self.lease_counts.keys().copied()
    }

    /// Iterates over one part of each piece of `storage_group` whose ID is above `after`, in ID order.
    pub fn iterate_group(
        &self,
        storage_group: StorageGroupId,
        after: Option<PieceId>,
    ) -> impl Iterator<Item = StoredPiece> {
        (self.lease_counts.range((storage_group, None)..=(storage_group, Some(u8::MAX))))
            .map(move |(&partition, _)| self.iterate_partition(partition, after))
            .kmerge_by(|left, right| left.info.id < right.info.id)
            .dedup_by(|left, right| left.info.id == right.info.id)
    }

    /// Iterates over the parts of `partition` whose ID is above `after`, in ID order.
    pub fn iterate_partition(
        &self,
        partition: Partition,
        after: Option<PieceId>,
    ) -> impl Iterator<Item = StoredPiece> {
        self.iterate_partitions(after.map(|id| (id, partition)), move |other| other == partition)
    }

    /// Iterates over all parts that follow `after`, in a fixed order.
    pub fn iterate_all(&self, after: Option<PieceInfo>) -> impl Iterator<Item = StoredPiece> {
        self.iterate_partitions(after.map(|info| (info.id, get_partition(&info))), |_| true)
    }

    fn iterate_partitions(
        &self,
        after: Option<(PieceId, Partition)>,
        is_selected: impl Fn(Partition) -> bool,
    ) -> impl Iterator<Item = StoredPiece> {
        let first_key = after.map(|(id, key)| ((id.group, id.lease), key)).unwrap_or_default();
        let partitions = self.leases.range(first_key.0..).flat_map(|(&lease_key, lease)| {
            lease.partitions.iter().map(move |(key, pieces)| ((lease_key, *key), pieces))
        });
        let selected = partitions.filter(move |&(key, _)| key >= first_key && is_selected(key.1));
        selected.flat_map(move |(key @ ((group, lease), (storage_group, _)), pieces)| {
            let after = after.filter(|_| key == first_key).map(|(id, _)| id.sequence);
            pieces.iter_after(after).map(move |(sequence, value)| {
                value.to_piece(PieceId { group, lease, sequence }, storage_group)
            })
        })
    }
}
