//! Changes of the voters, and removal of replicas.

use piecelog_proto::NodeId;

use crate::fixture::{Cluster, create_command, run_cluster};
use crate::node::{FOUNDERS, GROUPS};

pub async fn change_voters<const N: usize>(cluster: &Cluster, voters: [u64; N]) {
    let voters = voters.map(NodeId).to_vec();
    let try_change = async || {
        let leader = cluster.get_replica(cluster.wait_for_leader().await);
        leader.change_voters(leader.get_leadership().term, voters.clone()).await.is_ok()
    };
    cluster.wait_until("the membership change", try_change).await;
    let status = cluster.get_replica(cluster.wait_for_leader().await).get_status();
    assert_eq!((status.voters, status.learners), (voters, Vec::new()));
}

#[test]
fn a_learner_replaces_a_dead_voter() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..10).await;
        cluster.cut_power(&[3]);
        cluster.start_nodes(&[4]).await;
        change_voters(cluster, [1, 2, 4]).await;
        cluster.append_numbers(10..20).await;
        cluster.cut_power(&[1]);
        cluster.append_numbers(20..30).await;
        cluster.wait_for_numbers(&[2, 4], 30).await;
    });
}

#[test]
fn a_group_moves_to_other_nodes_and_an_old_replica_is_removed() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..10).await;
        cluster.start_nodes(&[4, 5, 6]).await;
        change_voters(cluster, [4, 5, 6]).await;
        cluster.append_numbers(10..20).await;

        let host = &cluster.nodes[&1].host;
        host.remove_group(GROUPS[0]).await.unwrap();
        assert_eq!(host.list_groups(), [GROUPS[1]]);
        assert!(
            !cluster.get_disk(1).list_files().iter().any(|(path, _)| path.ends_with("1.snapshot"))
        );
        cluster.cut_power(&FOUNDERS);
        cluster.append_numbers(20..30).await;
        cluster.wait_for_numbers(&[4, 5, 6], 30).await;
    });
}

#[test]
fn a_forced_survivor_keeps_its_log_across_a_restart_and_regains_three_voters() {
    for survivor in [1, 2] {
        run_cluster(0, async |cluster| {
            cluster.append_numbers(0..10).await;
            cluster.wait_for_numbers(&FOUNDERS, 10).await;
            cluster.cut_power(&[3 - survivor, 3]);
            cluster.get_replica(survivor).force_sole_voter(create_command(10)).await.unwrap();
            cluster.cut_power(&[survivor]);
            cluster.start_nodes(&[survivor, 4, 5]).await;
            change_voters(cluster, [survivor, 4, 5]).await;
            cluster.append_numbers(11..20).await;
            cluster.wait_for_numbers(&[survivor, 4, 5], 20).await;
        });
    }
}

#[test]
fn a_restored_former_voter_does_not_revive_an_outdated_membership() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..10).await;
        let backup = cluster.get_disk(2).copy_files();
        cluster.kill_node(3);
        cluster.start_nodes(&[4, 5]).await;
        change_voters(cluster, [1, 4, 5]).await;
        cluster.kill_node(2);
        cluster.get_disk(2).restore_files(backup);
        cluster.start_nodes(&[2, 3]).await;
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        for id in [2, 3] {
            assert_eq!(cluster.get_replica(id).get_leadership().leader, None);
        }
    });
}

#[test]
fn a_learner_downloads_a_snapshot_that_exceeds_the_largest_message() {
    run_cluster(0, async |cluster| {
        cluster.snapshot_frame_bytes = piecelog_raft::RaftOptions::default().snapshot_frame_bytes;
        cluster.start_nodes(&[1, 2, 3, 4]).await;
        // Each of these numbers takes 10 bytes.
        let numbers = (1 << 63..).take(piecelog_proto::limits::MAX_BODY_BYTES / 9);
        for id in FOUNDERS {
            cluster.get_replica(id).write_state().0.extend(numbers.clone());
        }
        change_voters(cluster, [1, 2, 4]).await;
        assert!(cluster.get_replica(4).read_state().0.iter().copied().eq(numbers));
    });
}
