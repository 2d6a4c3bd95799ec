//! Maps the versions of a file to dense indexes, around the numbers that recoveries have skipped.

use std::ops::Range;

use piecelog_proto::Version;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Numbering {
    /// Ascending and disjoint.
    skipped: Vec<Range<u64>>,
}

impl Numbering {
    pub fn is_dense(&self) -> bool {
        self.skipped.is_empty()
    }

    pub fn is_valid(&self) -> bool {
        let bounds = self.skipped.iter().flat_map(|range| [range.start, range.end]);
        [1].into_iter().chain(bounds).chain([1 << 62]).is_sorted()
    }

    /// `first` must be above all versions and skipped numbers.
    pub fn skip_versions(&mut self, first: Version, count: u64) {
        self.skipped.push(first.0..first.0 + count);
    }

    pub fn get_version(&self, index: u64) -> Version {
        Version(self.skipped.iter().fold(index, |number, range| match number < range.start {
            true => number,
            false => number.saturating_add(range.end - range.start),
        }))
    }

    /// Returns the index of the lowest version from `version` that was not skipped.
    pub fn get_index(&self, version: Version) -> u64 {
        let count_below = |range: &Range<u64>| range.end.min(version.0).saturating_sub(range.start);
        version.0 - self.skipped.iter().map(count_below).sum::<u64>()
    }

    pub fn is_skipped(&self, version: Version) -> bool {
        self.skipped.iter().any(|range| range.contains(&version.0))
    }
}
