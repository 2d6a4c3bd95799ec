//! Maps copies and shards to the locations of their records.
//!
//! A client uploads to few storage groups, so the parts of one lease, storage group and slot share a
//! partition, in which each needs only 24 bytes. Each partition, and each run of up to 64 of its parts,
//! has a digest, which every insertion and removal updates.

mod sequence_map;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use piecelog_proto::comparison::{PieceDigest, PieceRange};
use piecelog_proto::shard::Shard;
use piecelog_proto::{GroupId, LeaseId, PieceId, Sequence, StorageGroupId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::sequence_map::{SequenceMap, SequenceRange};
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

type LeaseKey = (GroupId, LeaseId);

#[derive(Default)]
struct PartitionSummary {
    digest: PieceDigest,
    /// The leases that have the partition.
    leases: BTreeSet<LeaseKey>,
}

#[derive(Default)]
pub(crate) struct PieceIndex {
    /// Every lease has a partition. One table for each log group keeps the rehash pauses short.
    leases: BTreeMap<GroupId, FxHashMap<LeaseId, LeasePieces>>,
    /// No summary is empty.
    summaries: BTreeMap<Partition, PartitionSummary>,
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

    fn get_lease(&self, (group, lease): LeaseKey) -> Option<&LeasePieces> {
        self.leases.get(&group)?.get(&lease)
    }

    fn list_lease_partitions(
        &self,
        id: PieceId,
    ) -> impl Iterator<Item = &(Partition, SequenceMap<Value>)> {
        let lease = self.get_lease((id.group, id.lease));
        let lease = lease.filter(|lease| id.sequence <= lease.max_sequence);
        lease.into_iter().flat_map(|lease| &lease.partitions)
    }

    /// The part must be absent.
    pub fn insert(&mut self, piece: StoredPiece) {
        let (id, partition) = (piece.info.id, get_partition(&piece.info));
        let LeasePieces { max_sequence, partitions } =
            self.leases.entry(id.group).or_default().entry(id.lease).or_default();
        *max_sequence = id.sequence.max(*max_sequence);
        let summary = self.summaries.entry(partition).or_default();
        summary.digest += PieceDigest::from_piece(id);
        let search_result = partitions.binary_search_by_key(&partition, |entry| entry.0);
        let index = search_result.unwrap_or_else(|index| {
            summary.leases.insert((id.group, id.lease));
            partitions.insert(index, (partition, SequenceMap::new()));
            index
        });
        partitions[index].1.insert(id.sequence, Value::from_piece(piece));
    }

    /// Replaces the location of a part that is present.
    pub fn update(&mut self, piece: StoredPiece) {
        let (id, partition) = (piece.info.id, get_partition(&piece.info));
        let lease = self.leases.get_mut(&id.group).and_then(|leases| leases.get_mut(&id.lease));
        let entry =
            lease.and_then(|lease| lease.partitions.iter_mut().find(|entry| entry.0 == partition));
        let value = entry.and_then(|(_, pieces)| pieces.get_mut(id.sequence));
        *value.expect("the part is present") = Value::from_piece(piece);
    }

    /// Removes and returns the parts of the piece `id` whose slots are selected.
    pub fn remove_parts(
        &mut self,
        id: PieceId,
        is_selected: impl Fn(Option<u8>) -> bool,
    ) -> SmallVec<[StoredPiece; 1]> {
        let mut parts = SmallVec::new();
        let Some(leases) = self.leases.get_mut(&id.group) else { return parts };
        let lease = leases.get_mut(&id.lease).filter(|lease| id.sequence <= lease.max_sequence);
        let Some(LeasePieces { partitions, .. }) = lease else { return parts };
        partitions.retain_mut(|(partition, pieces)| {
            if is_selected(partition.1)
                && let Some(value) = pieces.remove(id.sequence)
            {
                parts.push(value.to_piece(id, partition.0));
                let summary = self.summaries.get_mut(partition).expect("it has a summary");
                summary.digest -= PieceDigest::from_piece(id);
                if summary.digest.count == 0 {
                    self.summaries.remove(partition);
                } else if pieces.is_empty() {
                    summary.leases.remove(&(id.group, id.lease));
                }
            }
            !pieces.is_empty()
        });
        if partitions.is_empty() {
            leases.remove(&id.lease);
        }
        parts
    }

    pub fn list_max_sequences(&self) -> BTreeMap<LeaseKey, Sequence> {
        let leases = self.leases.iter().flat_map(|(&group, leases)| {
            leases.iter().map(move |(&id, lease)| ((group, id), lease.max_sequence))
        });
        leases.collect()
    }

    pub fn list_partitions(&self) -> impl Iterator<Item = Partition> {
        self.summaries.keys().copied()
    }

    pub fn list_group_partitions(&self, group: StorageGroupId) -> impl Iterator<Item = Partition> {
        self.summaries.range((group, None)..=(group, Some(u8::MAX))).map(|(&key, _)| key)
    }

    pub fn get_digest(&self, partition: Partition) -> PieceDigest {
        self.summaries.get(&partition).map(|summary| summary.digest).unwrap_or_default()
    }

    /// Iterates over one part of each piece of `storage_group` in `range`, in ID order.
    pub fn iterate_group(
        &self,
        storage_group: StorageGroupId,
        range: PieceRange,
    ) -> impl Iterator<Item = StoredPiece> {
        (self.list_group_partitions(storage_group))
            .map(move |partition| self.iterate_partition(partition, range))
            .kmerge_by(|left, right| left.info.id < right.info.id)
            .dedup_by(|left, right| left.info.id == right.info.id)
    }

    /// Iterates over the parts of `partition` in `range`, in ID order.
    pub fn iterate_partition(
        &self,
        partition: Partition,
        range: PieceRange,
    ) -> impl Iterator<Item = StoredPiece> {
        self.iterate_leases(partition, range).flat_map(move |((group, lease), pieces, range)| {
            pieces.iter_range(range).map(move |(sequence, value)| {
                value.to_piece(PieceId { group, lease, sequence }, partition.0)
            })
        })
    }

    /// Divides the parts of `partition` in `range` into runs, and returns the last ID and the digest
    /// of each.
    pub fn iterate_digests(
        &self,
        partition: Partition,
        range: PieceRange,
    ) -> impl Iterator<Item = (PieceId, PieceDigest)> {
        self.iterate_leases(partition, range).flat_map(|((group, lease), pieces, range)| {
            pieces.iter_digests(range).map(move |(sequence, digest)| {
                (PieceId { group, lease, sequence }, digest.apply_lease(group, lease))
            })
        })
    }

    /// Iterates over all parts that follow `after`, in a fixed order.
    pub fn iterate_all(&self, after: Option<PieceInfo>) -> impl Iterator<Item = StoredPiece> {
        let first_partition = after.as_ref().map(get_partition).unwrap_or_default();
        self.summaries.range(first_partition..).flat_map(move |(&partition, _)| {
            let after = after.filter(|_| partition == first_partition).map(|info| info.id);
            self.iterate_partition(partition, PieceRange::from_start(after))
        })
    }

    fn iterate_leases(
        &self,
        partition: Partition,
        PieceRange { start_after, last }: PieceRange,
    ) -> impl Iterator<Item = (LeaseKey, &SequenceMap<Value>, SequenceRange)> {
        let get_key = |id: PieceId| (id.group, id.lease);
        let first_key = start_after.map(get_key).unwrap_or_default();
        let summary = self.summaries.get(&partition).into_iter();
        let keys = summary.flat_map(move |summary| summary.leases.range(first_key..));
        keys.take_while(move |&&key| last.is_none_or(|last| key <= get_key(last))).map(
            move |&key| {
                let partitions =
                    &self.get_lease(key).expect("a summary lists the lease").partitions;
                let index = partitions.partition_point(|entry| entry.0 < partition);
                let [after, last] = [start_after, last]
                    .map(|id| id.filter(|&id| get_key(id) == key).map(|id| id.sequence));
                (key, &partitions[index].1, (after, last.unwrap_or(Sequence(u64::MAX))))
            },
        )
    }
}
