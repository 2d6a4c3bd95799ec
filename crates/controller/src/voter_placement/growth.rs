//! Decides when a cluster gets another log group.

use piecelog_proto::GroupId;
use piecelog_proto::cluster::ClusterMap;

use super::Placement;
use crate::membership::{Membership, MembershipCommand};

/// Each group costs every storage node some work, and 64 leaders commit millions of writes a second.
const MAX_COUNT_FOR_NODES: usize = 64;
/// A lack of index space adds groups until the log nodes have this many replicas each, like those of
/// the smallest default cluster. It bounds their memory.
const MAX_REPLICAS_PER_NODE: usize = 8;

/// Returns the number of log groups with which each node that may lead does so. If every node votes
/// in every group, further groups spread no work.
pub fn compute_min_group_count(map: &ClusterMap) -> u16 {
    let placement = Placement::new(map, Default::default());
    let leader_count = placement.list_candidates(&[]).filter(|&node| map.may_lead(node)).count();
    match count_usable_nodes(map) > map.settings.log_replica_count {
        true => leader_count.clamp(1, MAX_COUNT_FOR_NODES) as u16,
        false => 1,
    }
}

fn count_usable_nodes(map: &ClusterMap) -> usize {
    Placement::new(map, Default::default()).list_candidates(&[]).count()
}

/// Returns the command that begins a log group, if one is due.
pub fn plan_new_group(
    membership: &Membership,
    lacks_space: bool,
    max_group_count: u16,
) -> Option<MembershipCommand> {
    let map = &*membership.map;
    let mut group_count = usize::from(compute_min_group_count(map));
    if lacks_space {
        group_count =
            count_usable_nodes(map) * MAX_REPLICAS_PER_NODE / map.settings.log_replica_count;
    }
    // A recovered root group must first regain its voters, or another recovery could reuse the ID.
    let is_due = map.list_log_groups().count() < group_count.min(max_group_count.into())
        && map.forming_group.is_none()
        && membership.get_next_log_group().is_some()
        && map.raft_groups[&GroupId::ROOT].iter().all(|&host| !map.is_node_lost(host));
    let voters = is_due.then(|| Placement::from_membership(membership).choose_first_voters())??;
    Some(MembershipCommand::BeginLogGroup { voters })
}
