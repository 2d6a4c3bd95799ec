use piecelog_proto::ErrorKind;

use super::*;
use crate::example_maps::{create_map, create_node_info};
use crate::voter_placement::tests::run_plans;

fn create_membership(node_count: u64) -> Membership {
    Membership::new(Arc::new(create_map(node_count, node_count)))
}

fn change_node(
    membership: &mut Membership,
    node: u64,
    change: NodeChange,
) -> Result<(), ErrorKind> {
    membership.change_node(ChangeNode { node: NodeId(node), change }).map_err(|error| error.kind)
}

#[test]
fn a_wiped_node_replaces_its_predecessor_for_good() {
    let mut membership = create_membership(3);
    let (old, new, info) = (NodeId(2), NodeId(20), create_node_info(2, 3));
    membership.register_node(new, info.clone(), Some(old)).unwrap();
    membership.drop_departed_nodes();
    assert_eq!(membership.map.nodes[&old].state, NodeState::Lost);
    let delayed = membership.register_node(NodeId(21), info.clone(), Some(old));
    assert!(matches!(delayed, Err(RpcError::Refused(_))));

    run_plans(&mut membership, &[]);
    membership.drop_departed_nodes();
    membership.register_node(old, info, Some(new)).unwrap();
    assert_eq!(membership.get_node_state(old), Some(NodeState::Lost));
    assert_eq!((membership.map.nodes.len(), membership.map.count_groups(new)), (3, 9));
}

#[test]
fn a_name_moves_to_another_address_only_while_its_owner_is_down() {
    let mut membership = create_membership(3);
    let info = NodeInfo { address: "other:7000".into(), ..create_node_info(2, 3) };
    let result = membership.register_node(NodeId(20), info.clone(), Some(NodeId(2)));
    assert!(
        matches!(result, Err(RpcError::Failed(error)) if error.kind == ErrorKind::AlreadyExists)
    );
    membership.set_liveness(vec![(NodeId(2), false)]);
    membership.register_node(NodeId(20), info, Some(NodeId(2))).unwrap();
    assert_eq!(membership.find_name_owner("server-2.test"), Some(NodeId(20)));
}

#[test]
fn removal_keeps_three_active_nodes() {
    let mut membership = create_membership(4);
    change_node(&mut membership, 1, NodeChange::Remove).unwrap();
    for change in [NodeChange::Drain, NodeChange::Remove] {
        assert_eq!(change_node(&mut membership, 2, change), Err(ErrorKind::InvalidArgument));
    }
    assert_eq!(change_node(&mut membership, 9, NodeChange::Drain), Err(ErrorKind::NotFound));
    run_plans(&mut membership, &[]);
    membership.drop_departed_nodes();
    assert_eq!(membership.get_node_state(NodeId(1)), Some(NodeState::Removed));
    assert_eq!(change_node(&mut membership, 1, NodeChange::Remove), Ok(()));
}

#[test]
fn a_superseded_voter_change_keeps_all_hosts_until_the_last_is_finished() {
    let mut membership = create_membership(3);
    let group = GroupId(1);
    let versions = [4, 5].map(|node| {
        membership.begin_voter_change(group, [1, 2, node].map(NodeId).to_vec());
        membership.map.version
    });
    let host_counts = versions.map(|map_version| {
        membership.finish_voter_change(FinishVoterChange { group, map_version });
        membership.get_assignment(group).hosts.len()
    });
    assert_eq!(host_counts, [5, 3]);
}

/// Removes the nodes 4 and 5. Only node 4 has handed over its pieces.
#[test]
fn a_handover_delays_no_other_removal() {
    let mut membership = create_membership(5);
    for node in [4, 5] {
        change_node(&mut membership, node, NodeChange::Remove).unwrap();
    }
    run_plans(&mut membership, &[]);
    let candidates = membership.list_droppable_nodes();
    assert_eq!(candidates, [NodeId(4), NodeId(5)]);
    membership.apply(MembershipCommand::DropNodes(vec![NodeId(4)])).unwrap();
    assert!(membership.map.nodes.contains_key(&NodeId(5)));
    assert!(!membership.map.nodes.contains_key(&NodeId(4)), "the empty node was not dropped");
}

#[test]
fn a_replayed_change_of_a_drain_keeps_the_map_version_and_cancels_a_removal() {
    for (format_version, expected_version, then_remove) in [(3, 2, false), (4, 3, true)] {
        let mut membership =
            Membership::new(Arc::new(ClusterMap { format_version, ..create_map(4, 4) }));
        for change in [NodeChange::DrainFailedDisks, NodeChange::Remove, NodeChange::Drain] {
            change_node(&mut membership, 1, change).unwrap();
        }
        let expected_state = NodeState::Draining { cause: DrainCause::Operator, then_remove };
        assert_eq!(membership.get_node_state(NodeId(1)), Some(expected_state));
        assert_eq!(membership.map.version, expected_version);
    }
}

#[test]
fn a_successor_continues_a_removal_but_not_a_drain_for_failed_disks() {
    let removal = NodeState::Draining { cause: DrainCause::Operator, then_remove: true };
    for (change, expected) in [
        (NodeChange::Remove, [NodeState::Removed, removal]),
        (NodeChange::DrainFailedDisks, [NodeState::Lost, NodeState::Active]),
    ] {
        let mut membership = create_membership(4);
        change_node(&mut membership, 2, change).unwrap();
        membership.register_node(NodeId(20), create_node_info(2, 4), Some(NodeId(2))).unwrap();
        assert_eq!([2, 20].map(|node| membership.map.nodes[&NodeId(node)].state), expected);
    }
}

#[test]
fn a_recovery_during_the_migration_adopts_a_missed_change_and_keeps_a_removal() {
    let mut membership = create_membership(5);
    change_node(&mut membership, 1, NodeChange::Remove).unwrap();
    let mut old_map = ClusterMap { format_version: 3, ..ClusterMap::clone(&membership.map) };
    for node in [1, 2] {
        old_map.nodes.get_mut(&NodeId(node)).unwrap().state = NodeState::DRAINING;
    }
    membership.adopt_map(old_map.into());
    let states = [1, 2].map(|node| membership.map.nodes[&NodeId(node)].state);
    let removal = NodeState::Draining { cause: DrainCause::Operator, then_remove: true };
    assert_eq!(states, [removal, NodeState::DRAINING]);
}
