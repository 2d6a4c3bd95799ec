//! The Raft groups of a cluster: their voters, and which log groups take new files.

use serde::{Deserialize, Serialize};

use super::ClusterMap;
use crate::{GroupId, NodeId};

pub const MIN_VOTER_COUNT: usize = 3;
pub const MAX_VOTER_COUNT: usize = 5;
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

pub const fn compute_majority(voter_count: usize) -> usize {
    voter_count / 2 + 1
}

impl ClusterMap {
    /// Returns the voters of `group` before any pending change, or none if the group is unknown.
    pub fn list_voters(&self, group: GroupId) -> &[NodeId] {
        let hosts = self.raft_groups.get(&group).map_or(&[][..], Vec::as_slice);
        let voter_count = self.voter_counts.get(&group).copied().unwrap_or(MIN_VOTER_COUNT);
        &hosts[..voter_count.min(hosts.len())]
    }

    pub fn has_voter_change(&self, group: GroupId) -> bool {
        let host_count = self.raft_groups.get(&group).map_or(0, Vec::len);
        host_count > self.list_voters(group).len() || self.shrinking_groups.contains(&group)
    }

    /// Returns whether the site of `node` has a storage node. A node at any other site only breaks
    /// ties between sites: it votes, but passes the leadership on.
    pub fn may_lead(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|info| {
            self.nodes.values().any(|other| other.roles.storage && other.site == info.site)
        })
    }

    /// Adds `group`, or ends its pending change.
    pub fn set_voters(&mut self, group: GroupId, voters: Vec<NodeId>) {
        self.remove_raft_group(group);
        if voters.len() != MIN_VOTER_COUNT {
            self.voter_counts.insert(group, voters.len());
        }
        self.raft_groups.insert(group, voters);
    }

    pub fn remove_raft_group(&mut self, group: GroupId) {
        self.raft_groups.remove(&group);
        self.voter_counts.remove(&group);
        self.shrinking_groups.remove(&group);
    }

    /// Returns the log groups that may have files. Later maps list all of them, and perhaps more.
    pub fn list_log_groups(&self) -> impl Iterator<Item = GroupId> + '_ {
        let groups = self.raft_groups.keys().copied();
        groups.filter(|&group| group != GroupId::ROOT && Some(group) != self.forming_group)
    }

    pub fn get_log_pressure(&self, group: GroupId) -> LogPressure {
        self.log_pressures.get(&group).copied().unwrap_or_default()
    }
}
