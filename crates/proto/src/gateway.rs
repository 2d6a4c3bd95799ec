//! Requests for the state that gateways keep in the cluster, so that it outlives each of them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::log::{PinnedVersion, VersionSelector};
use crate::{FileKey, Version, define_methods};

define_methods! {
    1000, Reader: AddTimedPin => PinnedVersion;
    1002, Reader: HasTimedPin => bool;
}

/// The longest `duration` of [`AddTimedPin`].
pub const MAX_PIN_DURATION: Duration = Duration::from_secs(16 * 24 * 3600);
/// The most timed pins of one file, including the timeouts of its tags.
pub const MAX_TIMED_PINS_PER_FILE: usize = 1 << 18;

/// Identifies immutable content, even if another file takes over the path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionKey {
    pub file: FileKey,
    pub version: Version,
}

/// Makes a log group retain a version for at least `duration`, even if its file is removed.
/// It needs no lease, and a repetition only adds another pin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddTimedPin {
    pub file: FileKey,
    pub selector: VersionSelector,
    pub duration: Duration,
}

/// Asks a log group whether a timed pin retains `version` for at least `duration`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HasTimedPin {
    pub version: VersionKey,
    pub duration: Duration,
}
