//! Requests with which storage nodes change epochs, and copy and verify pieces.

use serde::{Deserialize, Serialize};

use crate::checksum::ChunkChecksums;
use crate::cluster::{REPLICA_COUNT, RedundancyScheme, SpacePressure};
use crate::codec::compact;
use crate::shard::{ChunkRanges, Shard};
use crate::{Epoch, NodeId, PieceId, StorageGroupId, define_methods};

define_methods! {
    800, Node: ChangeStorageGroups => Epoch;
    805, Node: FetchStoredParts => StoredParts;
    809, Reader: GetShardBytes => u64;
    810, Reader: VerifyParts => Vec<(CopyStatus, ChunkRanges)>;
    811, Reader: RestoreChunks => ();
    812, Node: OfferPieces => Vec<bool>;
    820, Node: RebuildShards => StoredParts;
}

/// Asks a member whether it stores its part of each of `pieces`, which were uploaded to `origin`. It
/// repairs the missing ones afterwards, also from `source`, which has left their group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfferPieces {
    pub source: NodeId,
    pub origin: StorageGroupId,
    /// The slot of the source's shards, which only the member of that slot can confirm in a coded
    /// group. `None` for copies.
    pub slot: Option<u8>,
    #[serde(with = "compact")]
    pub pieces: Vec<PieceId>,
}

/// Asks a member of a coded group to compute the shard of `slot` for a prefix of `pieces`, which were
/// uploaded to `origin` and are in `storage_group`. A piece without a part in the response proves nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RebuildShards {
    pub origin: StorageGroupId,
    pub storage_group: StorageGroupId,
    pub slot: u8,
    #[serde(with = "compact")]
    pub pieces: Vec<PieceId>,
}

/// Asks a node whose part of `piece` has released some of `live_chunks` to obtain them from the other
/// holders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreChunks {
    pub piece: PieceId,
    /// Chunks of the whole piece, also for a shard.
    pub live_chunks: ChunkRanges,
}

/// The most pieces in one request that reads whole pieces.
pub const MAX_PIECES_PER_READ: usize = 256;

/// Asks the root group to apply `commands`. It returns the number that it gave, or would have
/// given, to their new epochs: one above the version of the cluster map before the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeStorageGroups {
    pub commands: Vec<StorageCommand>,
}

/// A change to the storage groups of the cluster map. A command has no effect unless its `epoch`
/// is current, and every command is safe to delay or repeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageCommand {
    CreateGroup {
        storage_group: StorageGroupId,
        members: [NodeId; REPLICA_COUNT],
    },
    /// Begins an epoch in which `new_member` replaces `old_member`.
    ReplaceMember {
        storage_group: StorageGroupId,
        epoch: Epoch,
        old_member: NodeId,
        new_member: NodeId,
    },
    /// Begins an epoch with unchanged members in every group of a node that has restarted.
    Rejoin {
        node: NodeId,
    },
    /// States that every member of `epoch` holds the pieces of all earlier epochs.
    CompleteChange {
        storage_group: StorageGroupId,
        epoch: Epoch,
    },
    CreateCodedGroup {
        storage_group: StorageGroupId,
        scheme: RedundancyScheme,
        members: Vec<NodeId>,
        subsets: Vec<StorageGroupId>,
    },
    /// Begins an epoch in which `members` hold copies of the pieces of a coded group.
    ConvertToReplicated {
        storage_group: StorageGroupId,
        epoch: Epoch,
        members: [NodeId; REPLICA_COUNT],
    },
    /// Replaces a group with two new ones that have its members and incomplete epochs, and about
    /// half of its pieces each.
    SplitGroup {
        storage_group: StorageGroupId,
        epoch: Epoch,
        halves: [StorageGroupId; 2],
    },
    SetPressure {
        storage_group: StorageGroupId,
        pressure: SpacePressure,
    },
    /// Like `ReplaceMember`, but `old_member` keeps its copies until it takes a slot back.
    SubstituteMember {
        storage_group: StorageGroupId,
        epoch: Epoch,
        old_member: NodeId,
        new_member: NodeId,
    },
    /// Sets `StorageGroup::unverified_loss` in the groups that may wait for an absent disk of `node`.
    RecordLostDisks {
        node: NodeId,
    },
    /// Clears `StorageGroup::unverified_loss` if it is still `loss`.
    RecordVerification {
        storage_group: StorageGroupId,
        loss: Epoch,
    },
    /// Has no effect if a member is in the excluded site.
    CreateMirroredGroup {
        storage_group: StorageGroupId,
        scheme: RedundancyScheme,
        members: Vec<NodeId>,
    },
    /// Begins an epoch with other mirrors, or without any. `scheme` must be replicated, or have the
    /// code of the group. It has no effect if a member is in the excluded site.
    ChangeMirrors {
        storage_group: StorageGroupId,
        epoch: Epoch,
        scheme: RedundancyScheme,
        members: Vec<NodeId>,
    },
    /// Begins an epoch in every group with a mirror in `site`, in which that mirror does not count. It
    /// has no effect if a site is excluded, or if `site` is the only one with complete data.
    ExcludeSite {
        site: String,
    },
    /// Ends the exclusion of `site`: begins an epoch that counts both mirrors in each affected group.
    ReadmitSite {
        site: String,
    },
}

/// What the absence of a piece from a node's answer proves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListingScope {
    /// The first epoch since the node's last restart. It may have lost pieces of earlier ones.
    pub first_epoch: Epoch,
    /// Whether the node runs without a disk that may hold pieces of the epochs before `first_epoch`.
    pub has_absent_disk: bool,
}

impl ListingScope {
    /// Returns the scope of a listing that consists of answers with both scopes.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        Self {
            first_epoch: self.first_epoch.max(other.first_epoch),
            has_absent_disk: self.has_absent_disk || other.has_absent_disk,
        }
    }
}

/// Reads the whole copies and shards of a prefix of `pieces`, which includes the first. The response
/// payload is the concatenation of the valid parts, without their released chunks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchStoredParts {
    pub epoch: Epoch,
    /// Whether the recipient returns the parts as they are on its device, without verifying them.
    pub is_unverified: bool,
    #[serde(with = "compact")]
    pub pieces: Vec<PieceId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredParts {
    /// `None` if the recipient had not sealed the epochs before the requested one.
    pub scope: Option<ListingScope>,
    /// For each piece, the parts that the recipient stores. An unreadable part is `None`.
    pub parts: Vec<Vec<Option<StoredPart>>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredPart {
    /// Includes the released chunks.
    pub length: u32,
    /// The writer's checksums.
    pub checksums: ChunkChecksums,
    pub shard: Option<Shard>,
    pub stripe_checksums: ChunkChecksums,
    pub released: ChunkRanges,
}

/// Reads the recipient's part of each piece from the device, and returns its status and its released
/// chunks. The response covers a prefix of `pieces` that is not empty. The recipient repairs the
/// corrupt parts afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyParts {
    #[serde(with = "compact")]
    pub pieces: Vec<PieceId>,
    /// The recipient also verifies the metadata of their files, unless it has within this time.
    pub max_metadata_age_ms: u32,
    /// Whether the reads count toward the recipient's repair rate.
    pub is_throttled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyStatus {
    Valid {
        length: u32,
    },
    Missing,
    Corrupt,
    ValidShard(Shard),
    /// The part has released a chunk that a retained version shows. Only `fsck` can tell that.
    Incomplete,
}

/// Estimates how many of the recipient's `StorageStatus::piece_bytes` belong to shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetShardBytes {}
