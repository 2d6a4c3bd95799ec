//! The versions below which a client's stale reads must not go (P3), in bounded memory.

use std::sync::Arc;

use piecelog_proto::{FileId, Version};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

const MAX_FILE_COUNT: usize = 200_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ObservedVersions {
    /// The highest version of each file that was written or read, if it exceeds `evicted_version`.
    /// A clone shares it, so that a forked child holds the lock of its parent only briefly.
    by_file: Arc<FxHashMap<FileId, Version>>,
    /// The highest version of any evicted entry. A replica with a lower version of a file that has
    /// no entry answers only after a quorum check.
    evicted_version: Version,
}

impl ObservedVersions {
    /// Returns versions that permit no stale answer which a majority has not confirmed.
    pub(crate) fn new_unknown() -> Self {
        Self { evicted_version: Version(u64::MAX), ..Self::default() }
    }

    pub(crate) fn record_version(&mut self, file: FileId, version: Version) {
        if version <= self.get_min_version(file) {
            return;
        }
        Arc::make_mut(&mut self.by_file).insert(file, version);
        if self.by_file.len() > MAX_FILE_COUNT {
            self.evict_lower_half();
        }
    }

    /// Returns a version that is at least the highest one recorded for `file`.
    pub(crate) fn get_min_version(&self, file: FileId) -> Version {
        self.by_file.get(&file).copied().unwrap_or(self.evicted_version)
    }

    fn evict_lower_half(&mut self) {
        let mut versions = Vec::from_iter(self.by_file.values().copied());
        let (_, &mut median, _) = versions.select_nth_unstable(self.by_file.len() / 2);
        Arc::make_mut(&mut self.by_file).retain(|_, version| *version > median);
        self.evicted_version = median;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_bounds_the_entry_count_and_never_lowers_a_min_version() {
        let mut observed = ObservedVersions::default();
        let entries = (0..3 * MAX_FILE_COUNT as u64).map(|id| (FileId(id), Version(id % 100)));
        for (file, version) in entries.clone() {
            observed.record_version(file, version);
            assert!(observed.by_file.len() <= MAX_FILE_COUNT);
        }
        for (file, version) in entries {
            observed.record_version(file, Version(1));
            assert!(observed.get_min_version(file) >= version);
        }
        assert_eq!(observed.get_min_version(FileId(98)), Version(98));
    }
}
