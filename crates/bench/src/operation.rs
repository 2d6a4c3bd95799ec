//! What a worker records about each operation.

use piecelog_proto::{ByteRange, StridedRange, Version};
use serde::{Deserialize, Serialize};

use crate::clock::Timestamp;
use crate::content::Content;

/// The operations that a process or machine has completed since its previous batch.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub operations: Vec<Operation>,
    /// Every operation of the sender that started before this time is in this or an earlier batch.
    pub watermark: Timestamp,
    /// The start of the measured interval, once it is known.
    pub measurement_start: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub file_index: u32,
    /// When the operation should have started. Latency is measured from here.
    pub due: Timestamp,
    pub start: Timestamp,
    pub end: Timestamp,
    /// False during start-up, warm-up and read-back, which are verified but not timed.
    pub is_measured: bool,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Committed {
        version: Version,
        change: Change,
    },
    /// The change may have created a version.
    Unknown {
        change: Change,
        message: String,
    },
    Failed {
        message: String,
    },
    /// `digest` covers the bytes that a request for `range` returned.
    Read {
        kind: ReadKind,
        version: Version,
        range: ByteRange,
        length: u64,
        digest: u64,
    },
    /// The latest version was pinned.
    Pinned {
        version: Version,
        size: u64,
    },
    Unpinned {
        version: Version,
    },
    /// `version` was created with the content of the pinned `source_version`, which ends that pin.
    Restored {
        version: Version,
        source_version: Version,
    },
    /// A piece was uploaded without a commit.
    Orphaned,
    /// An overloaded open loop ended before it sent `count` writes that were due.
    Unsent {
        count: u64,
    },
    /// A part of the workload that has its own latency distribution.
    Phase {
        name: String,
    },
    /// A workload-specific result. The report has the mean of all values of a name.
    Metric {
        name: String,
        value: f64,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Change {
    Write {
        rows: StridedRange,
        content: Content,
    },
    /// The offsets of `content` are relative to the previous end of the file.
    Append {
        length: u64,
        content: Content,
    },
    Truncate {
        size: u64,
    },
}

impl Change {
    pub fn count_bytes(&self) -> u64 {
        match self {
            Self::Write { rows, .. } => rows.count_bytes(),
            Self::Append { length, .. } => *length,
            Self::Truncate { .. } => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadKind {
    Latest,
    Pinned,
    /// One chunk of a prefetching scan of a pinned version, which has no latency of its own.
    Scan,
}
