//! Restores the changes of the map that the last replica of the root group has missed.
//!
//! Storage nodes delete the pieces of the groups that the map does not assign to them, so a
//! recovery must never publish an earlier assignment than any node has seen.

use std::sync::Arc;

use piecelog_proto::MIN_FORMAT_VERSION;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::control::VoterChange;
use piecelog_proto::membership::UpgradeFormat;

use super::Membership;

impl Membership {
    /// Continues from `map` if it is newer, and enables at least format version 3.
    pub fn adopt_map(&mut self, mut map: Arc<ClusterMap>) {
        // The raise to format version 4 takes a map version that the lost majority may have used.
        let is_missed_change = map.version == self.map.version
            && self.map.has_format_version(MIN_FORMAT_VERSION)
            && !map.has_format_version(MIN_FORMAT_VERSION);
        if map.version > self.map.version || is_missed_change {
            for (&node, own) in &self.map.nodes {
                let final_state = own.state.get_final_state();
                let has_details = map.has_format_version(MIN_FORMAT_VERSION);
                let Some(info) = Arc::make_mut(&mut map).nodes.get_mut(&node) else {
                    self.departed_nodes.insert(node, final_state);
                    continue;
                };
                // A map of an earlier format shows neither a removal nor the cause of a drain.
                if !has_details && info.state.is_lost() {
                    info.state = final_state;
                } else if !has_details && info.state.is_draining() && own.state.is_draining() {
                    info.state = own.state;
                }
            }
            for &group in map.raft_groups.keys() {
                self.voter_changes.remove(&group);
                // The target of a change in progress is unknown, so this returns to its origin.
                if map.has_voter_change(group) {
                    let voters = map.list_voters(group).to_vec();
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
