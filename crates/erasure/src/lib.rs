//! The systematic Reed-Solomon code of coded storage groups. It performs no I/O.
//!
//! [`EncodedPiece`] divides a piece into `data_count` data shards, as [`Striping`] describes, and
//! adds `parity_count` parity shards. Any `data_count` shards determine all the others. Every shard
//! carries one *stripe checksum* per chunk, which covers that chunk of all shards. Decoding verifies
//! its result against them, so a corrupt or foreign source gives an error and never wrong bytes (I4).
//!
//! The code is part of the stored format, which `crates/erasure/README.md` defines.

mod code;
mod decode;
mod encode;
mod striping;

use bytes::Bytes;
use piecelog_proto::checksum::ChunkChecksums;
use piecelog_proto::shard::{ChunkRanges, Shard};

pub use decode::{DecodeError, decode_stripes, rebuild_shard};
pub use encode::{EncodedPiece, encode_piece};
pub use striping::Striping;

/// A whole shard, or consecutive chunks of one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardData {
    pub shard: Shard,
    pub data: Bytes,
    /// The checksum of each chunk of `data`.
    pub checksums: ChunkChecksums,
    /// The stripe checksum of each chunk of `data`.
    pub stripe_checksums: ChunkChecksums,
    /// The chunks that are dead. Their data and both of their checksums are meaningless.
    pub released: ChunkRanges,
}
