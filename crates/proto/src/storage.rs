//! Requests from clients to storage nodes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::access::Capability;
use crate::checksum::ChunkChecksums;
use crate::codec::{self, DecodeError, compact};
use crate::shard::Shard;
use crate::{Epoch, NodeId, PieceId, Request, Role, StorageGroupId, define_methods};

define_methods! {
    401, Reader: FetchParts => Vec<FragmentStatus>;
    402, Reader: GetStorageStatus => StorageStatus;
    403, Admin: DeclareDisksLost => Vec<String>;
}

/// A node counts as full while less than this share of its space is free.
pub const MIN_FREE_SHARE: f64 = 0.05;
/// Uploads leave this share of each disk's capacity to repair. A write needs only a quorum, so writes
/// could otherwise take the space of each other's last copies.
pub const REPAIR_RESERVE_SHARE: f64 = 0.03;

/// Stores the frame's payload as a copy or shard. Success means that it is durable on the recipient under
/// `epoch`. A recipient whose map has a later epoch answers `StaleMap`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadPart {
    pub piece: PieceId,
    pub storage_group: StorageGroupId,
    pub epoch: Epoch,
    pub checksums: ChunkChecksums,
    pub cause: UploadCause,
    /// The description and the stripe checksums of a shard. `None` for a copy.
    pub shard: Option<(Shard, ChunkChecksums)>,
    /// A restricted token needs the answer to [`crate::access::GetUploadCapability`].
    pub capability: Option<Capability>,
}

/// A message with further fields must take the tagged form, which every recipient also accepts.
impl Request for UploadPart {
    const METHOD: u16 = 400;
    const NAME: &'static str = "UploadPart";
    const ROLE: Role = Role::Writer;
    type Response = ();

    fn encode_body(&self, buffer: &mut Vec<u8>) {
        let Self { piece, storage_group, epoch, checksums, cause, shard, capability } = self;
        let fields = (piece, storage_group, epoch, checksums, cause, shard, capability);
        compact::encode_short_form(&fields, buffer);
    }

    fn decode_body(body: &[u8]) -> Result<Self, DecodeError> {
        let [compact::SHORT_FORM_MARKER, fields @ ..] = body else { return codec::decode(body) };
        let (piece, storage_group, epoch, checksums, cause, shard, capability) =
            compact::decode(fields)?;
        Ok(Self { piece, storage_group, epoch, checksums, cause, shard, capability })
    }
}

/// Selects the priority of an upload on the disk, and the counter of its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadCause {
    Write,
    Image,
}

/// One span of a copy or a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    pub piece: PieceId,
    pub offset: u32,
    pub length: u32,
}

/// Returns one status per fragment. The response payload is the concatenation of those found. A
/// fragment of at least `min_length` bytes may be `Unverified`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchParts {
    #[serde(with = "compact")]
    pub parts: Vec<(Fragment, PartKind)>,
    pub min_length: u32,
    /// A restricted token needs one for each of `parts`, from the read plan.
    #[serde(default, with = "compact", skip_serializing_if = "Vec::is_empty")]
    pub capabilities: Vec<Capability>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartKind {
    Copy,
    /// A span of the shard of this slot.
    Slot(u8),
    /// Whole chunks for decoding, of the shard of this slot or else of any that the node has. The offset
    /// and the length are multiples of the chunk size, and may extend beyond the end of the shard.
    Stripes(u8),
}

impl PartKind {
    pub fn is_stripes(self) -> bool {
        matches!(self, Self::Stripes(_))
    }
}

/// Describes the `length` bytes of a payload that answer [`PartKind::Stripes`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeHeader {
    pub shard: Shard,
    pub length: u32,
    pub checksums: ChunkChecksums,
    pub stripe_checksums: ChunkChecksums,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FragmentStatus {
    /// `checksum` covers the returned bytes. The node computes it from the buffer that it verifies
    /// against the writer's chunk checksums, so the bytes are never unprotected.
    Found {
        checksum: u32,
    },
    /// The node lacks the piece, which proves nothing about other members.
    NotFound,
    Corrupt,
    /// The payload has the `length` bytes of the whole chunks that the fragment touches, and these
    /// are the writer's checksums. A mismatch does not prove corruption, because the node may have
    /// reused the space while it was sending. A verified fetch decides that.
    Unverified {
        length: u32,
        checksums: ChunkChecksums,
    },
    Stripes(Box<StripeHeader>),
    /// The read is slow, and the node has answered the other fragments without it. It may be asked again.
    Delayed,
}

/// States that the absent disks of the recipient will not return, and returns their directories.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeclareDisksLost {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStorageStatus {}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StorageStatus {
    pub piece_count: u64,
    /// The total length of the stored pieces.
    pub piece_bytes: u64,
    /// The size of all segment files.
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// The number of pieces that the node knows it must still copy from other members.
    pub repair_backlog_count: u64,
    /// The number of pieces that failed a checksum and have not been replaced yet.
    pub corrupt_piece_count: u64,
    /// The peers whose pieces the node must still obtain before its groups can complete a change.
    /// For a peer that is down, that lasts until it returns or an operator declares it lost.
    pub awaited_nodes: BTreeSet<NodeId>,
    /// The directories of the disks that the node has started without, and that its groups may need.
    pub absent_disks: Vec<String>,
    /// Whether the node accepts uploads. After a start, that needs one answer from the root group.
    pub has_rejoined: bool,
    /// The length of the pieces stored since the process started.
    pub put_bytes: u64,
    /// The length of the pieces copied from peers since the process started.
    pub repaired_bytes: u64,
    /// The bytes written to disk since the process started, including padding and cleaning.
    pub written_bytes: u64,
}

impl StorageStatus {
    pub fn is_full(&self) -> bool {
        self.free_bytes as f64 <= MIN_FREE_SHARE * (self.used_bytes + self.free_bytes) as f64
    }
}
