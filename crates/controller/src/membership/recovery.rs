//! Restores the changes of the map that the last replica of the root group has missed.
//!
//! Storage nodes delete the pieces of the groups that the map does not assign to them, so a
//! recovery must never publish an earlier assignment than any node has seen.

use std::sync::Arc;

use piecelog_proto::cluster::{ClusterMap, NodeState, REPLICA_COUNT};
use piecelog_proto::control::VoterChange;
use piecelog_proto::membership::UpgradeFormat;

use super::Membership;

impl Membership {
    /// Continues from `map` if it is newer, and enables format version 3, which has this command.
    pub fn adopt_map(&mut self, map: Arc<ClusterMap>) {
        if map.version > self.map.version {
            for &node in self.map.nodes.keys().filter(|node| !map.nodes.contains_key(node)) {
                self.departed_nodes.insert(node, self.get_final_standing(node));
            }
            self.pending_removals.retain(|node| {
                map.nodes.get(node).is_some_and(|info| info.state != NodeState::Active)
            });
            for (&group, hosts) in &map.raft_groups {
                self.voter_changes.remove(&group);
                // The target of a change in progress is unknown, so this returns to its origin.
                if hosts.len() > REPLICA_COUNT {
                    let voters = hosts[..REPLICA_COUNT].to_vec();
                    self.voter_changes
                        .insert(group, VoterChange { map_version: map.version, voters });
                }
            }
            self.map = map;
        }
        let upgrade = UpgradeFormat {
            format_version: 3,
            redundancy: self.map.settings.redundancy,
            verified_nodes: self.map.list_member_nodes().collect(),
        };
        self.upgrade_format(&upgrade).expect("verified_nodes has all members");
    }
}
