//! Disks whose free space another program takes, and the files that reserve space for snapshots.

use std::time::Duration;

use piecelog_sim_platform::Disk;
use tokio::time::{sleep, timeout};

use crate::fixture::{create_command, run_cluster};
use crate::membership::change_voters;
use crate::node::FOUNDERS;

/// Takes all space as soon as it is free.
async fn keep_disk_full(disk: &Disk) {
    loop {
        let used_bytes = disk.count_used_bytes();
        disk.update_faults(|faults| faults.capacity_bytes = faults.capacity_bytes.min(used_bytes));
        disk.wait_for_operation_count(disk.count_operations() + 1).await;
    }
}

#[test]
fn commits_continue_while_another_program_keeps_two_disks_full() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..10).await;
        let commit_numbers = async {
            for number in 10..2000 {
                let commit = async {
                    loop {
                        let replica = cluster.get_replica(cluster.find_leader().unwrap_or(1));
                        if replica.execute(create_command(number)).await.is_ok() {
                            break;
                        }
                        sleep(Duration::from_millis(100)).await;
                    }
                };
                let result = timeout(Duration::from_secs(60), commit).await;
                assert!(result.is_ok(), "the group stopped committing at number {number}");
            }
        };
        tokio::select! {
            biased;
            () = keep_disk_full(cluster.get_disk(1)) => {}
            () = keep_disk_full(cluster.get_disk(2)) => {}
            () = commit_numbers => {}
        }
    });
}

#[test]
fn a_leader_whose_disk_stays_full_is_replaced() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..50).await;
        cluster.start_nodes(&[4]).await;
        assert_eq!(cluster.find_leader(), Some(1));
        let change = timeout(Duration::from_secs(10), change_voters(cluster, [2, 3, 4]));
        tokio::select! {
            biased;
            () = keep_disk_full(cluster.get_disk(1)) => {}
            result = change => assert!(result.is_ok(), "the new member got no snapshot"),
        }
    });
}

#[test]
fn the_reserved_space_grows_with_the_state() {
    run_cluster(0, async |cluster| {
        let leader = cluster.get_replica(cluster.wait_for_leader().await);
        let commands = (0..30_000).map(|number| leader.execute(create_command(number)));
        futures::future::try_join_all(commands).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        tokio::select! {
            biased;
            () = keep_disk_full(cluster.get_disk(1)) => {}
            () = keep_disk_full(cluster.get_disk(2)) => {}
            () = cluster.append_numbers(30_000..32_000) => {}
        }
        assert!(cluster.get_replica(2).get_status().snapshot_index > 1500);
    });
}

/// With node 3 down, node 2 votes again only if it has lost neither its snapshot nor its log.
#[test]
fn a_crash_at_each_step_of_a_snapshot_keeps_a_snapshot() {
    for (seed, step) in (0..).zip((0..20).cycle().take(80)) {
        run_cluster(seed, async |cluster| {
            cluster.append_numbers(0..300).await;
            cluster.cut_power(&[3]);
            sleep(Duration::from_secs(1)).await;
            let disk = cluster.get_disk(2);
            let read_spare_file = || {
                let mut paths = disk.list_files().into_iter().map(|(path, _)| path);
                paths.find(|path| path.ends_with("1.spare")).map(|path| disk.read_file(&path))
            };
            let wait_for_step = async {
                let old_content = read_spare_file();
                while read_spare_file() == old_content {
                    disk.wait_for_operation_count(disk.count_operations() + 1).await;
                }
                disk.wait_for_operation_count(disk.count_operations() + step).await;
            };
            tokio::select! {
                biased;
                () = wait_for_step => {}
                () = cluster.append_numbers(300..1000) => panic!("node 2 wrote no snapshot"),
            }
            cluster.cut_power(&FOUNDERS);
            cluster.start_nodes(&[1, 2]).await;
            assert!(cluster.get_replica(2).get_status().snapshot_index > 1);
            cluster.append_numbers(1000..1001).await;
        });
    }
}
