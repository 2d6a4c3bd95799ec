//! Requests with which an operator finds and ends the pins of any client.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{FileId, FileKey, GroupId, LeaseId, Version, define_methods};

define_methods! {
    340, Admin: ListPins => Vec<PinSummary>;
    341, Admin: ReleasePins => u64;
}

/// The most items in the response to [`ListPins`]. A shorter page is the last.
pub const MAX_LISTED_PINS: usize = 65_536;

/// Lists pins in the order of their keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPins {
    pub group: GroupId,
    /// `None` selects all files, including removed ones.
    pub file: Option<FileId>,
    /// The last key of the previous page.
    pub start_after: Option<PinKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PinKey {
    pub file: FileId,
    pub version: Version,
    /// `None` for timed pins.
    pub lease: Option<LeaseId>,
}

/// All pins with one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinSummary {
    pub key: PinKey,
    pub pin_count: u64,
    /// The description of the lease's client.
    pub client: Option<String>,
    /// The time until the last of the timed pins ends.
    pub remaining_time: Option<Duration>,
}

/// Ends the pins that a file has when the request arrives, and returns their number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleasePins {
    pub file: FileKey,
    /// `None` selects all versions.
    pub version: Option<Version>,
}
