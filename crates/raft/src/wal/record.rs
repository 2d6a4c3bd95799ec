//! The records of the write-ahead log.
//!
//! The body of a batch is [`TAGGED_BATCH_MARKER`], its number, and tagged records. Batch numbers are
//! consecutive across segments, so that replay notices every lost batch before the last.

use piecelog_proto::GroupId;
use piecelog_witness::Lineage;
use serde::{Deserialize, Serialize};

use crate::log::{EntryId, LogEntry};
use crate::membership::CommittedMembership;

/// A batch of formats 1 to 3 begins with its number, whose first byte is never this one.
pub(super) const TAGGED_BATCH_MARKER: u8 = 0;

/// What a replica stores besides its entries and its snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct DurableState {
    pub term: u64,
    pub vote: u64,
    pub committed_index: u64,
    /// The disk lineage in which the replica was last up to date, unless it has lost data since.
    pub lineage: Option<Lineage>,
    /// Lets a replica that has lost its snapshot report how far the group has moved.
    pub membership: CommittedMembership,
    /// Whether the replica has differed from a peer, and no quorum has confirmed it since.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_diverged: bool,
    /// Whether the removal of the replica has begun, so that its snapshot must be deleted.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_removed: bool,
}

/// Replaces the state of a replica, and all of its entries after `previous`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogUpdate {
    pub state: DurableState,
    pub previous: EntryId,
    pub entries: Vec<LogEntry>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub group: GroupId,
    /// `None` ends the removal of the replica.
    pub update: Option<LogUpdate>,
}

impl Record {
    pub fn get_previous_index(&self) -> Option<u64> {
        self.update.as_ref().map(|update| update.previous.position.index)
    }
}
