//! Identifier types.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_ids {
    ($($(#[$attribute:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the value that follows this one.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

define_ids! {
    /// Identifies a cluster. It is random and below 2^63, so that it fits a TOML integer.
    ClusterId(u64);
    /// The identity of a node's data directory. It is never 0, and an empty disk gets a new one.
    NodeId(u64);
    /// Identifies a Raft group: the root group or a log group.
    GroupId(u16);
    /// Identifies a storage group.
    StorageGroupId(u32);
    /// Numbers the successive memberships of one storage group.
    Epoch(u64);
    /// Identifies a file. File IDs are never reused.
    FileId(u64);
    /// Identifies an inode of the namespace. It survives renames, and is never reused. The inode of
    /// a file has the number of its [`FileId`], and every other inode has a lower number than any file.
    InodeId(u64);
    /// Identifies a lease within one log group, which allocates them in increasing order.
    LeaseId(u64);
    /// Numbers the pieces, requests and pins of one lease, starting at 0.
    Sequence(u64);
    /// A version of a file. Versions are dense, and 0 is the empty file.
    Version(u64);
}

impl GroupId {
    /// The group that holds the namespace and the cluster map. Log groups start at 1.
    pub const ROOT: Self = Self(0);
}

impl InodeId {
    pub const ROOT: Self = Self(1);
}

impl From<FileId> for InodeId {
    fn from(file: FileId) -> Self {
        Self(file.0)
    }
}

/// A file and the log group that holds its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileKey {
    pub group: GroupId,
    pub id: FileId,
}

/// Identifies an immutable piece in the whole cluster.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PieceId {
    pub group: GroupId,
    pub lease: LeaseId,
    pub sequence: Sequence,
}

impl fmt::Display for PieceId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}:{}", self.group, self.lease, self.sequence)
    }
}
