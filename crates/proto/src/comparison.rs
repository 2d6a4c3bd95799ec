//! Requests with which the members of a storage group find the pieces that they lack.

use std::ops::{AddAssign, SubAssign};

use serde::{Deserialize, Serialize};

use crate::codec::compact;
use crate::digest::compute_hash;
use crate::repair::ListingScope;
use crate::{Epoch, GroupId, LeaseId, NodeId, PieceId, Sequence, StorageGroupId, define_methods};

define_methods! {
    801, Node: ListPieces => PiecePage;
    802, Node: AnnouncePieces => ();
    830, Node: ListPieceDigests => DigestPage;
    831, Node: GetSynchronization => bool;
}

/// An interval of piece IDs. The default has all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceRange {
    pub start_after: Option<PieceId>,
    pub last: Option<PieceId>,
}

impl PieceRange {
    pub fn from_start(start_after: Option<PieceId>) -> Self {
        Self { start_after, last: None }
    }
}

/// Identifies a multiset of piece IDs. The digest of a union is the sum of those of its parts.
///
/// The hash of an ID is the product of the hashes of its lease and of its sequence, so an index can
/// keep sums of sequences alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceDigest {
    pub count: u64,
    pub sum: u64,
}

impl PieceDigest {
    pub fn from_piece(id: PieceId) -> Self {
        Self::from_sequence(id.sequence).apply_lease(id.group, id.lease)
    }

    pub fn from_sequence(sequence: Sequence) -> Self {
        Self { count: 1, sum: compute_hash(0, &sequence.0.to_le_bytes()) }
    }

    /// Converts the digest of sequences to that of the pieces that they name in `lease`.
    #[must_use]
    pub fn apply_lease(self, group: GroupId, lease: LeaseId) -> Self {
        let key = u128::from(group.0) << 64 | u128::from(lease.0);
        Self { sum: self.sum.wrapping_mul(compute_hash(0, &key.to_le_bytes()) | 1), ..self }
    }
}

impl AddAssign for PieceDigest {
    fn add_assign(&mut self, other: Self) {
        *self = Self { count: self.count + other.count, sum: self.sum.wrapping_add(other.sum) };
    }
}

impl SubAssign for PieceDigest {
    fn sub_assign(&mut self, other: Self) {
        *self = Self { count: self.count - other.count, sum: self.sum.wrapping_sub(other.sum) };
    }
}

impl std::iter::Sum for PieceDigest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        let mut total = Self::default();
        digests.for_each(|digest| total += digest);
        total
    }
}

/// Lists the recipient's pieces of `origin` in `range`, in ID order. It answers only once it has
/// sealed every epoch before `epoch`, so the pages include all that it acknowledged under them and
/// still has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPieces {
    pub origin: StorageGroupId,
    pub epoch: Epoch,
    pub range: PieceRange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PiecePage {
    #[serde(with = "compact")]
    pub pieces: Vec<PieceId>,
    /// `None` on the last page.
    pub next_start_after: Option<PieceId>,
    pub scope: ListingScope,
}

/// Like [`ListPieces`], but returns the digests of consecutive ranges, over the parts of all slots of
/// those pieces of `origin` that are in `storage_group`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPieceDigests {
    pub storage_group: StorageGroupId,
    pub origin: StorageGroupId,
    pub epoch: Epoch,
    pub start_after: Option<PieceId>,
    /// The digest of all of the caller's pieces of `origin`. If the recipient has the same, it
    /// returns no range.
    pub total: PieceDigest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DigestPage {
    /// The last ID and the digest of each range. The range that ends the listing has no last ID.
    #[serde(with = "compact")]
    pub ranges: Vec<(Option<PieceId>, PieceDigest)>,
    pub scope: ListingScope,
}

/// Tells another member of each group which pieces `source` has stored recently.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnouncePieces {
    pub source: NodeId,
    #[serde(with = "compact")]
    pub pieces: Vec<(StorageGroupId, Vec<PieceId>)>,
    /// The groups with pieces that `source` has not announced, which need a full comparison.
    pub unannounced_groups: Vec<StorageGroupId>,
}

/// Returns whether the recipient holds its parts of the pieces of all epochs before `epoch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSynchronization {
    pub storage_group: StorageGroupId,
    pub epoch: Epoch,
}
