//! Identifiers, messages, errors and limits that clients and servers share.
//!
//! Messages and stored records have tagged fields; [`codec`] states which changes are compatible.

pub mod access;
pub mod audit;
pub mod checksum;
pub mod cluster;
pub mod codec;
pub mod compaction;
pub mod comparison;
pub mod consensus;
pub mod control;
pub mod digest;
pub mod directory_tags;
pub mod disks;
pub mod duration;
mod error;
pub mod file_listing;
pub mod gateway;
mod id;
pub mod limits;
pub mod load;
pub mod log;
pub mod log_activity;
pub mod membership;
mod method;
pub mod namespace;
pub mod path;
pub mod plan;
pub mod publication;
pub mod quota;
mod range;
pub mod reclamation;
pub mod reconciliation;
pub mod record;
pub mod repair;
pub mod selector;
pub mod shard;
pub mod size;
pub mod statistics;
pub mod storage;
pub mod trash;
pub mod usage;

pub use error::{Error, ErrorKind, Result, RpcError};
pub use id::*;
pub use method::{Request, Role};
pub use range::{ByteRange, StridedRange};

/// The highest version of the wire protocol and the stored formats that this build supports.
/// [`cluster::ClusterMap::format_version`] is the one that a cluster has enabled.
pub const FORMAT_VERSION: u32 = 5;
/// The first format with tagged fields. Earlier data is converted, and earlier programs are refused.
pub const MIN_FORMAT_VERSION: u32 = 4;
/// The version in the headers of the layouts that have never changed, which every release reads.
pub const FIRST_FORMAT_VERSION: u32 = 1;
