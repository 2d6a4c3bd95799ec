//! Limits of the fault model, which `docs/internals/consensus.md` describes. Each test is expected to fail at its last assertion.

use std::time::Duration;

use tokio::time::sleep;

use crate::divergence::lose_last_commit;
use crate::fixture::run_cluster;

#[test]
#[should_panic(expected = "a leader lacks an acknowledged command")]
fn a_disk_that_ignored_its_last_flushes_waits_for_the_third_member() {
    run_cluster(0, async |cluster| {
        lose_last_commit(cluster, Duration::ZERO).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.find_leader(), None, "a leader lacks an acknowledged command");
    });
}

/// The nodes 1 and 2 first stand for the clones, and then for their originals.
#[test]
#[should_panic(expected = "a leader lacks an acknowledged command")]
fn the_originals_of_a_majority_of_block_level_clones_elect_no_leader() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..5).await;
        sleep(Duration::from_secs(3)).await;
        cluster.cut_power(&[1, 2]);
        let originals = [1, 2].map(|node| (node, cluster.get_disk(node).clone_device()));
        cluster.start_nodes(&[1, 2]).await;
        cluster.append_numbers(5..6).await;
        cluster.cut_power(&[1, 2, 3]);
        for (node, original) in originals {
            cluster.get_disk(node).restore_device(original);
        }
        cluster.start_nodes(&[1, 2]).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.find_leader(), None, "a leader lacks an acknowledged command");
    });
}

#[test]
#[should_panic(expected = "two intact members have no leader")]
fn two_members_that_had_no_contact_resume_after_a_power_loss() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..1).await;
        cluster.cut_power(&[3]);
        for number in 1..6 {
            cluster.append_numbers(number..number + 1).await;
            sleep(Duration::from_secs(2)).await;
        }
        cluster.cut_power(&[1, 2]);
        cluster.start_nodes(&[2, 3]).await;
        sleep(Duration::from_secs(60)).await;
        assert!(cluster.find_leader().is_some(), "two intact members have no leader");
    });
}
