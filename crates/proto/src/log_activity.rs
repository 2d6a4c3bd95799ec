//! The long poll with which a storage node learns which log groups have background work for it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{GroupId, define_methods};

define_methods! {
    510, Node: WaitForLogActivity => LogActivity;
}

pub const ACTIVITY_POLL_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the events after `cursor` of the log groups that the recipient leads, as soon as there is
/// one, or none after [`ACTIVITY_POLL_TIMEOUT`]. Events only tell the caller when to ask a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForLogActivity {
    pub cursor: ActivityCursor,
}

/// A cursor of another process means the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivityCursor {
    /// Random.
    pub process_id: u64,
    pub revision: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogActivity {
    pub events: Vec<(GroupId, LogEvent)>,
    pub next_cursor: ActivityCursor,
}

/// A new leader reports dead pieces and dead chunks once, whether or not it has any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LogEvent {
    /// A death queue has grown.
    DeadPieces,
    /// The queue of partly dead pieces has grown.
    DeadChunks,
    /// The scheduler may have a task. The event is repeated for as long as that holds.
    CompactionWork,
}

impl LogEvent {
    pub const ALL: [Self; 3] = [Self::DeadPieces, Self::DeadChunks, Self::CompactionWork];
}
