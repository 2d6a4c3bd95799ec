//! The state of each disk of a node.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::define_methods;

define_methods! {
    450, Reader: ListDisks => Vec<DiskStatus>;
    451, Reader: GetLogDiskFault => Option<LogDiskFault>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDisks {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLogDiskFault {}

/// A fault of the disk with the Raft logs, during which the node keeps running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogDiskFault {
    Full,
    Hung,
}

impl LogDiskFault {
    /// A write that takes this long counts as hung.
    pub const MIN_HANG_DURATION: Duration = Duration::from_secs(10);

    pub fn is_hung(self) -> bool {
        self == Self::Hung
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    pub directory: String,
    /// The error of a disk that has failed. The node continues with its other disks.
    pub failure: Option<String>,
    /// The bytes that the piece store has written since the process started.
    pub written_bytes: Vec<(WriteCause, u64)>,
    pub volumes: VolumeCounters,
}

/// What has happened to the blocks of a disk's volumes since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeCounters {
    /// The length of the shards that were written.
    pub shard_bytes: u64,
    /// The dead chunks of live pieces that have given up their blocks.
    pub released_bytes: u64,
    /// The blocks that were written to reopened volumes.
    pub reused_bytes: u64,
    /// The blocks that were returned to the file system.
    pub trimmed_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteCause {
    Upload,
    Image,
    Repair,
    Cleaning,
    /// Checksums, headers, footers, tables and directories.
    Metadata,
    /// The zeros that complete the last block of a piece or batch.
    Padding,
    /// The zeros that prepare a new segment file for fast fsyncs.
    ZeroFill,
}

impl WriteCause {
    pub const ALL: [Self; 7] = [
        Self::Upload,
        Self::Image,
        Self::Repair,
        Self::Cleaning,
        Self::Metadata,
        Self::Padding,
        Self::ZeroFill,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Upload => "upload",
            Self::Image => "image",
            Self::Repair => "repair",
            Self::Cleaning => "cleaning",
            Self::Metadata => "metadata",
            Self::Padding => "padding",
            Self::ZeroFill => "zero_fill",
        }
    }
}
