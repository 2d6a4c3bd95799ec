//! Requests with which an operator finds and ends the pins of any client.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{FileId, FileKey, GroupId, LeaseId, Sequence, Version, define_methods};

define_methods! {
    340, Admin: ListPins => Vec<PinSummary>;
    342, Admin: SelectPins => Vec<PinId>;
    343, Admin: ReleaseSelectedPins => ();
}

/// The most items in the response to [`ListPins`] or [`SelectPins`]. A shorter page is the last.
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

/// Returns the pins that a file has when the request arrives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SelectPins {
    pub file: FileKey,
    /// `None` selects all versions.
    pub version: Option<Version>,
}

/// Ends the result of [`SelectPins`]. A repeated or delayed request ends no later pin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseSelectedPins {
    pub file: FileKey,
    pub pins: Vec<PinId>,
}

/// Identifies one pin of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PinId {
    Leased(LeaseId, Sequence),
    /// The ID of a timed pin changes once, when the duration of the pin starts.
    Timed(TimedPin),
}

impl PinId {
    /// Returns whether the ID will still change. A later pin may then get the same one.
    pub fn is_pending(&self) -> bool {
        matches!(self, Self::Timed(pin) if pin.pending_duration.is_some())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimedPin {
    pub version: Version,
    pub pending_duration: Option<Duration>,
    pub deadline_ms: u64,
}

impl TimedPin {
    pub fn get_remaining_time(self, now_ms: u64) -> Duration {
        let remaining_ms = self.deadline_ms.saturating_sub(now_ms);
        self.pending_duration.unwrap_or(Duration::from_millis(remaining_ms))
    }
}
