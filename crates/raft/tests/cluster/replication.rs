//! Commands, read barriers, snapshots and full disks.

use std::time::Duration;

use futures::future::{join, join_all};
use piecelog_proto::{ErrorKind, NodeId, RpcError};
use piecelog_raft::MAX_COMMAND_BYTES;
use piecelog_sim_platform::DiskFaults;
use tokio::time::{sleep, timeout};

use crate::fixture::{LONG_NUMBER, create_command, list_segments, run_cluster};
use crate::node::FOUNDERS;

#[test]
fn concurrent_commands_share_entries_and_receive_their_own_outputs() {
    run_cluster(0, async |cluster| {
        let leader = cluster.get_replica(cluster.wait_for_leader().await);
        let outputs =
            join_all((0..5000).map(|number| leader.execute(create_command(number)))).await;
        assert!(outputs.into_iter().eq((1..=5000).map(Ok)));
        assert!(*leader.watch_applied_index().borrow() < 100);
        assert_eq!(leader.wait_for_read_barrier().await, Ok(()));
        cluster.wait_for_numbers(&FOUNDERS, 5000).await;
    });
}

#[test]
fn other_tasks_read_the_state_between_the_steps_of_a_command() {
    run_cluster(0, async |cluster| {
        let leader = cluster.get_replica(cluster.wait_for_leader().await);
        let mut step_counts = leader.read_state().1.subscribe();
        let read_between_steps = async {
            step_counts.wait_for(|&count| count > 0).await.unwrap();
            leader.read_state().0.last().copied()
        };
        let numbers = LONG_NUMBER - 40..LONG_NUMBER + 40;
        let executions = join_all(numbers.map(|number| leader.execute(create_command(number))));
        let (outputs, last_number) =
            join(executions, timeout(Duration::from_secs(1), read_between_steps)).await;
        assert!(outputs.into_iter().eq((1..=80).map(Ok)));
        assert_eq!(last_number, Ok(Some(LONG_NUMBER)));
    });
}

#[test]
fn refused_commands_are_not_applied() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..1).await;
        cluster.wait_for_numbers(&FOUNDERS, 1).await;
        let (leader, follower) = (cluster.get_replica(1), cluster.get_replica(2));
        let not_leader = RpcError::NotLeader { leader: Some(NodeId(1)) };
        assert_eq!(follower.execute(create_command(7)).await, Err(not_leader.clone()));
        assert_eq!(follower.wait_for_read_barrier().await, Err(not_leader.clone()));
        assert_eq!(leader.execute_in_term(1, create_command(8)).await, Err(not_leader));
        let result = leader.execute((9, vec![0; MAX_COMMAND_BYTES].into())).await;
        assert!(
            matches!(result, Err(RpcError::Failed(error)) if error.kind == ErrorKind::InvalidArgument)
        );

        let large_command = (1, vec![0; MAX_COMMAND_BYTES - 100].into());
        let results = join(leader.execute(large_command), leader.execute(create_command(10))).await;
        assert_eq!(results, (Ok(2), Err(RpcError::Overloaded)));
        cluster.wait_for_numbers(&FOUNDERS, 2).await;
    });
}

#[test]
fn a_leader_without_followers_confirms_neither_commands_nor_reads() {
    run_cluster(0, async |cluster| {
        assert_eq!(cluster.wait_for_leader().await, 1);
        cluster.cut_power(&[2, 3]);
        let leader = cluster.get_replica(1);
        let (command, read) =
            join(leader.execute(create_command(0)), leader.wait_for_read_barrier()).await;
        assert!(matches!(command, Err(RpcError::Interrupted(_))));
        assert_eq!(read, Err(RpcError::NotLeader { leader: None }));
        assert!(leader.read_state().0.is_empty());
    });
}

#[test]
fn the_log_is_truncated_despite_an_idle_group_and_a_stopped_follower() {
    run_cluster(0, async |cluster| {
        let idle_replica = &cluster.nodes[&1].replicas[1];
        cluster
            .wait_until("a commit", async || idle_replica.execute(create_command(77)).await.is_ok())
            .await;
        cluster.cut_power(&[3]);
        cluster.append_numbers(0..1000).await;
        cluster
            .wait_until("truncation", async || list_segments(cluster.get_disk(1)).len() <= 4)
            .await;
        cluster.start_nodes(&[3]).await;
        cluster.wait_for_numbers(&FOUNDERS, 1000).await;

        cluster.cut_power(&FOUNDERS);
        cluster.start_nodes(&FOUNDERS).await;
        assert!(cluster.get_replica(3).get_status().snapshot_index > 500);
        cluster.wait_for_numbers(&FOUNDERS, 1000).await;
        for node in cluster.nodes.values() {
            cluster
                .wait_until("the idle group", async || node.replicas[1].read_state().0 == [77])
                .await;
        }
    });
}

#[test]
fn commits_snapshots_and_restarts_work_on_full_disks() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..10).await;
        for disk in FOUNDERS.map(|id| cluster.get_disk(id)) {
            disk.set_faults(DiskFaults {
                capacity_bytes: disk.count_used_bytes(),
                ..DiskFaults::default()
            });
        }
        for round in 0..10 {
            cluster.append_numbers(round * 200..round * 200 + 200).await;
            cluster.cut_power(&FOUNDERS);
            cluster.start_nodes(&FOUNDERS).await;
        }
        cluster.wait_for_numbers(&FOUNDERS, 2000).await;
    });
}

#[test]
fn a_failed_disk_is_reported_and_acknowledges_nothing() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..10).await;
        cluster.cut_power(&[3]);
        cluster
            .get_disk(2)
            .set_faults(DiskFaults { write_error_rate: 1.0, ..DiskFaults::default() });
        tokio::select! {
            result = cluster.get_replica(1).execute(create_command(10)) => panic!("got {result:?}"),
            error = cluster.nodes[&2].host.wait_for_failure() => {
                assert!(error.to_string().starts_with("/raft/wal"));
            }
        }
    });
}

#[test]
fn a_large_snapshot_is_refreshed_once_after_the_load_ends() {
    run_cluster(0, async |cluster| {
        let leader = cluster.get_replica(cluster.wait_for_leader().await);
        join_all((0..5000).map(|number| leader.execute(create_command(number)))).await;
        sleep(Duration::from_secs(2)).await;
        cluster.append_numbers(5000..5001).await;
        sleep(Duration::from_secs(20)).await;
        assert_eq!(leader.get_status().snapshot_index, leader.get_status().last_index);

        let operation_count = cluster.get_disk(1).count_operations();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(cluster.get_disk(1).count_operations(), operation_count);
    });
}
