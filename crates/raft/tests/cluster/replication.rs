//! Commands, read barriers, failover and snapshots.

use std::sync::mpsc;

use bytes::Bytes;
use futures::executor::block_on;
use piecelog_proto::{ErrorKind, NodeId, RpcError};
use piecelog_raft::MAX_COMMAND_BYTES;

use crate::fixture::FOUNDERS;
use crate::{start_cluster, start_truncating_cluster, wait_until};

#[test]
fn concurrent_commands_share_entries_and_receive_their_own_outputs() {
    let cluster = start_cluster();
    let leader = cluster.get_replica(cluster.wait_for_leader());
    let (sender, receiver) = mpsc::channel();
    for number in 0..20_000 {
        let sender = sender.clone();
        leader
            .propose((number, Bytes::new()), move |output| sender.send((number, output)).unwrap());
    }
    for (number, output) in receiver.iter().take(20_000) {
        assert_eq!(output, Ok(number as usize + 1));
    }
    assert!(*leader.watch_applied_index().borrow() < 20_000);
    assert_eq!(block_on(leader.wait_for_read_barrier()), Ok(()));
    cluster.wait_for_numbers(&FOUNDERS, 20_000);
}

#[test]
fn refused_commands_are_not_applied() {
    let cluster = start_cluster();
    cluster.append_numbers(0..1);
    cluster.wait_for_numbers(&FOUNDERS, 1);
    let leader_id = cluster.wait_for_leader();
    let (leader, follower) =
        (cluster.get_replica(leader_id), cluster.get_replica(leader_id % 3 + 1));
    let not_leader = RpcError::NotLeader { leader: Some(NodeId(leader_id)) };
    assert_eq!(block_on(follower.execute((7, Bytes::new()))), Err(not_leader.clone()));
    assert_eq!(block_on(follower.wait_for_read_barrier()), Err(not_leader.clone()));
    assert_eq!(block_on(leader.execute_in_term(1, (8, Bytes::new()))), Err(not_leader));
    let result = block_on(leader.execute((9, vec![0; MAX_COMMAND_BYTES].into())));
    assert!(
        matches!(result, Err(RpcError::Failed(error)) if error.kind == ErrorKind::InvalidArgument)
    );
    cluster.append_numbers(1..2);
    cluster.wait_for_numbers(&FOUNDERS, 2);
}

#[test]
fn a_leader_without_followers_confirms_neither_commands_nor_reads() {
    let mut cluster = start_cluster();
    let leader_id = cluster.wait_for_leader();
    cluster.nodes.retain(|&id, _| id == leader_id);
    let leader = cluster.get_replica(leader_id);
    let requests =
        futures::future::join(leader.execute((0, Bytes::new())), leader.wait_for_read_barrier());
    let (command, read) = block_on(requests);
    assert!(matches!(command, Err(RpcError::Interrupted(_) | RpcError::NotLeader { .. })));
    assert_eq!(read, Err(RpcError::NotLeader { leader: None }));
    assert!(leader.read_state().0.is_empty());
}

#[test]
fn commands_survive_the_loss_of_each_leader() {
    let mut cluster = start_cluster();
    for round in 0..3 {
        let leader = cluster.wait_for_leader();
        cluster.stop_node(leader);
        cluster.append_numbers(round * 10..round * 10 + 10);
        cluster.start_node(leader);
        cluster.wait_for_numbers(&FOUNDERS, round * 10 + 10);
    }
}

#[test]
fn the_log_is_truncated_despite_an_idle_group_and_a_stopped_follower() {
    let mut cluster = start_truncating_cluster();
    wait_until("a commit in the idle group", || {
        let mut replicas = cluster.nodes.values().map(|node| &node.replicas[1]);
        replicas.any(|replica| block_on(replica.execute((77, Bytes::new()))).is_ok())
    });
    cluster.stop_node(3);
    cluster.append_numbers(0..200);
    wait_until("truncation", || cluster.list_segments(1).len() <= 4);
    cluster.start_node(3);
    cluster.wait_for_numbers(&FOUNDERS, 200);
    wait_until("a downloaded snapshot", || {
        cluster.get_replica(3).get_status().snapshot_index > 100
    });

    cluster.nodes.clear();
    FOUNDERS.into_iter().for_each(|id| cluster.start_node(id));
    cluster.wait_for_numbers(&FOUNDERS, 200);
    for node in cluster.nodes.values() {
        wait_until("the idle group's number", || node.replicas[1].read_state().0 == [77]);
    }
}

#[test]
fn leadership_moves_to_the_requested_voter() {
    let cluster = start_cluster();
    for target in [2, 3, 1] {
        wait_until("the transfer", || {
            let leader = cluster.wait_for_leader();
            cluster.get_replica(leader).transfer_leadership(NodeId(target));
            leader == target
        });
    }
}
