//! The records of the write-ahead log.
//!
//! The body of a batch is its number followed by records, all encoded with postcard. Batch numbers
//! are consecutive across segments, so that replay notices every lost batch before the last.

use piecelog_proto::GroupId;
use piecelog_witness::Lineage;
use serde::{Deserialize, Serialize};

use crate::log::{LogEntry, LogPosition};

/// What a replica stores besides its entries and its snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DurableState {
    pub term: u64,
    pub vote: u64,
    pub committed_index: u64,
    /// The disk lineage in which the replica was last up to date, unless it has lost data since.
    pub lineage: Option<Lineage>,
}

/// Replaces the state of a replica, and all of its entries after `previous`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogUpdate {
    pub state: DurableState,
    pub previous: LogPosition,
    pub entries: Vec<LogEntry>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub group: GroupId,
    /// `None` removes the replica.
    pub update: Option<LogUpdate>,
}

impl Record {
    pub fn get_previous_index(&self) -> Option<u64> {
        self.update.as_ref().map(|update| update.previous.index)
    }
}
