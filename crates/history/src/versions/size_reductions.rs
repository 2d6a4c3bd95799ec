//! The versions that made a file smaller. The index has no entry for a hole that they removed.

use std::ops::RangeInclusive;

use piecelog_proto::{ByteRange, Version};

use super::VersionLog;

impl VersionLog {
    /// Returns the bytes of the retained `version` that a later one has removed, if there are any.
    pub fn find_removed_range(&self, version: Version) -> Option<ByteRange> {
        let (_, &min_size) = self.size_reductions.get_next(&version.next())?;
        let size = self.get_info(version).ok()?.size;
        (min_size < size).then(|| ByteRange::new(min_size, size))
    }

    /// Records that the next version reduces the size to `size`.
    pub(super) fn record_size_reduction(&mut self, size: u64) {
        while let Some(&(version, other_size)) = self.size_reductions.get_max()
            && other_size >= size
        {
            self.size_reductions.remove(&version);
        }
        self.size_reductions.insert(self.get_next(), size);
    }

    /// Removes the reductions in `versions` that are not the first after any retained version.
    pub(super) fn prune_size_reductions(&mut self, versions: RangeInclusive<Version>) {
        let (mut min_version, max_version) =
            (*versions.start(), self.get_floor().min(*versions.end()));
        while let Some((&version, _)) = self.size_reductions.get_next(&min_version)
            && version <= max_version
        {
            let hold = self.find_hold_before(version);
            if hold.and_then(|hold| self.find_next_reduction(hold)) != Some(version) {
                self.size_reductions.remove(&version);
            }
            min_version = version.next();
        }
    }

    pub(super) fn find_next_reduction(&self, version: Version) -> Option<Version> {
        Some(*self.size_reductions.get_next(&version.next())?.0)
    }
}
