//! What a client has seen, which its stale reads and opens must not contradict (P3).
//!
//! Versions are ordered, so a replica checks those itself. The states of tags and paths carry no
//! order, so the client checks a stale answer, and asks a majority if it might be outdated.

mod paths;
mod tags;

use piecelog_proto::FileId;
use serde::{Deserialize, Serialize};

use crate::observed_versions::ObservedVersions;

pub(crate) use paths::ObservedPaths;
pub(crate) use tags::{ObservedTags, TagState};

/// The approximate memory limit of the observed paths, and that of the observed tags.
const MAX_TABLE_BYTES: usize = 8 << 20;
/// The approximate memory of an entry, without its name.
const ENTRY_BYTES: usize = 128;

/// Orders the starts and ends of calls. Calls that overlap may have taken effect in either order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogicalTime(u64);

impl LogicalTime {
    fn advance(&mut self) -> Self {
        self.0 += 1;
        *self
    }
}

/// The versions, tags and paths that a client has seen. See [`crate::Client::get_observations`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Observations {
    pub(crate) versions: ObservedVersions,
    pub(crate) tags: ObservedTags,
    pub(crate) paths: ObservedPaths,
}

impl Observations {
    /// Returns observations that permit no stale answer which a majority has not confirmed.
    pub(crate) fn new_unknown() -> Self {
        let mut unknown = Self { versions: ObservedVersions::new_unknown(), ..Self::default() };
        unknown.tags.discard_entries();
        unknown.paths.discard_entries();
        unknown
    }

    pub(crate) fn select_file(&self, file: FileId) -> Self {
        let mut selected = Self::default();
        selected.merge_file(file, self);
        selected
    }

    pub(crate) fn merge_file(&mut self, file: FileId, other: &Self) {
        self.versions.record_version(file, other.versions.get_min_version(file));
        self.tags.merge_file(file, &other.tags);
    }
}
