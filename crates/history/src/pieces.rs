//! Counts the references from index entries to pieces.
//!
//! A piece is live while any entry refers to it. Most pieces are exactly one entry, and cost only
//! their bits in the [`Liveness`] map of their lease.

use imbl::OrdMap;
use piecelog_proto::plan::PieceLocation;
use piecelog_proto::record::UploadedPiece;
use piecelog_proto::{GroupId, LeaseId, PieceId, Result, Sequence, StorageGroupId, format_error};
use serde::{Deserialize, Serialize};

use crate::block::Entry;
use crate::context::Context;
use crate::leases::{LeaseTable, Liveness};

/// The deaths that a log group with fewer live pieces keeps.
const MIN_DEATH_QUEUE_LENGTH: u64 = 1 << 15;

/// Identifies a piece, a request or a pin within one log group.
pub(crate) type SequenceKey = (LeaseId, Sequence);

/// The pieces whose liveness is [`Liveness::Counted`].
pub(crate) type PieceTable = OrdMap<SequenceKey, LivePiece>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PieceAddress {
    pub key: SequenceKey,
    pub storage_group: StorageGroupId,
}

impl PieceAddress {
    pub fn to_location(self, group: GroupId) -> PieceLocation {
        let (lease, sequence) = self.key;
        PieceLocation { id: PieceId { group, lease, sequence }, storage_group: self.storage_group }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LivePiece {
    /// The length that the first record stated. Another record may state a different one.
    pub length: u32,
    /// The reference count: the number of index entries that refer to the piece.
    pub entry_count: u64,
    /// The total length of those entries.
    pub referenced_bytes: u64,
}

impl LivePiece {
    pub fn new(length: u32) -> Self {
        Self { length, entry_count: 0, referenced_bytes: 0 }
    }

    pub fn add_reference(&mut self, byte_count: u32) {
        self.entry_count += 1;
        self.referenced_bytes += u64::from(byte_count);
    }
}

impl LeaseTable {
    pub fn get_liveness(&self, (id, sequence): SequenceKey) -> Liveness {
        self.get(id).map_or(Liveness::Unreferenced, |lease| lease.pieces.get_liveness(sequence))
    }
}

impl Context {
    /// Fails if a request of `lease` names a piece that may already be dead (I6).
    pub fn check_unsettled(&self, lease: LeaseId, pieces: &[UploadedPiece]) -> Result<()> {
        let owner = self.leases.get(lease).expect("the lease of a running request exists");
        if let Some(piece) = pieces.iter().find(|piece| owner.is_settled(piece.sequence)) {
            return Err(format_error!(
                InvalidArgument,
                "piece sequence {} of lease {lease} is already settled",
                piece.sequence
            ));
        }
        Ok(())
    }

    /// Adds the references of `piece` to those that it may already have.
    pub fn add_references(&mut self, key: SequenceKey, mut piece: LivePiece) {
        if piece.entry_count == 0 {
            return;
        }
        let lease = self.leases.get_mut(key.0).expect("a referenced lease exists");
        let (is_settled, pieces) = (lease.is_settled(key.1), &mut lease.pieces);
        match pieces.get_liveness(key.1) {
            Liveness::Unreferenced => {
                assert!(!is_settled, "I6: the dead piece {key:?} gets a reference");
                self.totals.piece_count += 1;
                self.totals.piece_bytes += u64::from(piece.length);
            }
            Liveness::Exclusive => piece.add_reference(piece.length),
            Liveness::Sealed => panic!("I6: the sealed piece {key:?} gets a reference"),
            Liveness::Counted => {
                let counted = &mut self.pieces[&key];
                counted.entry_count += piece.entry_count;
                counted.referenced_bytes += piece.referenced_bytes;
                return;
            }
        }
        if (piece.entry_count, piece.referenced_bytes) == (1, piece.length.into()) {
            pieces.replace_liveness(key.1, Liveness::Exclusive);
        } else {
            pieces.replace_liveness(key.1, Liveness::Counted);
            self.pieces.insert(key, piece);
        }
    }

    /// Drops the reference count of a settled piece, if its only references are the `block_count`
    /// entries of a span that shows all of it.
    pub fn seal_piece(&mut self, key: SequenceKey, block_count: u32) {
        let Some(counted) = self.pieces.get(&key) else { return };
        self.changes.record_piece(key);
        let lease = self.leases.get_mut(key.0).expect("a referenced lease exists");
        if counted.entry_count == block_count.into() && lease.is_settled(key.1) {
            let liveness = if block_count == 1 { Liveness::Exclusive } else { Liveness::Sealed };
            lease.pieces.replace_liveness(key.1, liveness);
            self.pieces.remove(&key);
        }
    }

    /// Reverts [`Self::seal_piece`] for the piece of a span of `length` bytes.
    pub fn unseal_piece(&mut self, key: SequenceKey, block_count: u32, length: u32) {
        if self.leases.get_liveness(key) == Liveness::Sealed {
            let lease = self.leases.get_mut(key.0).expect("a referenced lease exists");
            lease.pieces.replace_liveness(key.1, Liveness::Counted);
            let (entry_count, referenced_bytes) = (block_count.into(), length.into());
            self.pieces.insert(key, LivePiece { length, entry_count, referenced_bytes });
        }
    }

    /// Counts the piece references of copies of entries that are in the index.
    pub fn share_entries(&mut self, entries: &[Entry]) {
        for same_piece in entries.chunk_by(|left, right| left.get_piece() == right.get_piece()) {
            if let Some(number) = same_piece[0].get_pack_number() {
                for entry in same_piece {
                    self.packs.add_reference(number, entry.get_piece_offsets());
                    if self.has_feature_level(4) {
                        self.packs.record_copy(number, entry.count_bytes());
                    }
                }
            } else if let Some(address) = same_piece[0].get_piece() {
                let mut piece = LivePiece::new(same_piece[0].count_bytes());
                same_piece.iter().for_each(|entry| piece.add_reference(entry.count_bytes()));
                self.add_references(address.key, piece);
            }
        }
    }

    /// Drops the piece reference of an entry that has left the index.
    pub fn release_entry(&mut self, entry: &Entry) {
        if let Some(number) = entry.get_pack_number() {
            self.release_pack_reference(number, entry.get_piece_offsets());
        } else if let Some(piece) = entry.get_piece() {
            self.release_piece(piece, entry.count_bytes());
        }
    }

    /// Drops a reference to `length` bytes of `piece`.
    pub fn release_piece(&mut self, piece: PieceAddress, mut length: u32) {
        let (id, sequence) = piece.key;
        let lease = self.leases.get_mut(id).expect("a referenced lease exists");
        let liveness = lease.pieces.replace_liveness(sequence, Liveness::Unreferenced);
        assert!(
            matches!(liveness, Liveness::Exclusive | Liveness::Counted),
            "I6: the released piece {:?} is {liveness:?}",
            piece.key
        );
        if liveness == Liveness::Counted {
            self.changes.record_piece(piece.key);
            let counted = &mut self.pieces[&piece.key];
            counted.entry_count -= 1;
            counted.referenced_bytes = counted.referenced_bytes.saturating_sub(length.into());
            if counted.entry_count > 0 {
                lease.pieces.replace_liveness(sequence, Liveness::Counted);
                return;
            }
            length = counted.length;
            self.pieces.remove(&piece.key);
        }
        self.changes.record_death(piece.key);
        self.totals.piece_count -= 1;
        self.totals.piece_bytes = self.totals.piece_bytes.saturating_sub(length.into());
        // An unsettled piece needs no death notice, because no replica has reported it as live.
        if lease.is_settled(sequence) {
            // A longer queue would cost a reader more than a comparison of all live pieces does.
            let useful_length = self.totals.piece_count.max(MIN_DEATH_QUEUE_LENGTH);
            self.deaths.record_death(piece, useful_length.min(self.options.death_queue_length));
        }
        if lease.is_removable() {
            self.leases.by_id.remove(id.0);
            self.leases.expired_count -= 1;
        }
    }
}
