//! The log groups of a cluster, and which of them take new files.

use serde::{Deserialize, Serialize};

use super::ClusterMap;
use crate::GroupId;

pub const MAX_LOG_GROUP_COUNT: u16 = 1024;
/// From this share of `max_index_size`, a log group counts as full, and the status reports it. The
/// rest is left to the files that it has.
pub const FULL_INDEX_SHARE: f64 = 0.8;

/// New files go to the log groups with the least pressure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LogPressure {
    #[default]
    Normal,
    /// The group has a larger index or more commits than the others.
    High,
    /// The index has reached [`FULL_INDEX_SHARE`] of its limit.
    Full,
}

impl ClusterMap {
    /// Returns the log groups that may have files. Later maps list all of them, and perhaps more.
    pub fn list_log_groups(&self) -> impl Iterator<Item = GroupId> + '_ {
        let groups = self.raft_groups.keys().copied();
        groups.filter(|&group| group != GroupId::ROOT && Some(group) != self.forming_group)
    }

    pub fn get_log_pressure(&self, group: GroupId) -> LogPressure {
        self.log_pressures.get(&group).copied().unwrap_or_default()
    }
}
