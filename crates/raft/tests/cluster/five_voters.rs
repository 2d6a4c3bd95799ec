//! Groups of five voters, of which any two may be down or lose data.

use std::path::Path;
use std::time::Duration;

use itertools::{Itertools, iproduct};
use piecelog_proto::NodeId;
use piecelog_sim_platform::DiskImage;
use tokio::time::{Instant, sleep, timeout};

use crate::damaged_files::write_file;
use crate::divergence::read_log_files;
use crate::fixture::{Cluster, create_command, list_segments, run_cluster};
use crate::membership::change_voters;

const VOTERS: [u64; 5] = [1, 2, 3, 4, 5];

/// Runs `scenario` once five voters have the numbers below 5, and node 1 leads.
fn run_five_voters(seed: u64, scenario: impl AsyncFnOnce(&mut Cluster)) {
    run_cluster(seed, async |cluster| {
        cluster.start_nodes(&[4, 5]).await;
        change_voters(cluster, VOTERS).await;
        cluster.founders.clear();
        cluster.append_numbers(0..5).await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.find_leader(), Some(1));
        scenario(cluster).await;
    });
}

/// Commits the numbers from 5 to 9 so slowly that a stopped node misses too many disk generations to
/// confirm any other.
async fn append_slowly(cluster: &Cluster) {
    for number in 5..10 {
        cluster.append_numbers(number..number + 1).await;
        sleep(Duration::from_secs(2)).await;
    }
}

#[test]
fn a_disk_that_ignored_its_last_flushes_loses_nothing_while_another_voter_is_down() {
    for (seed, restarts_holder) in iproduct!(0..10, [false, true]) {
        run_five_voters(seed, async |cluster| {
            cluster.cut_power(&[4, 5]);
            let old_contents = read_log_files(cluster.get_disk(2)).await;
            cluster.append_numbers(5..6).await;
            cluster.cut_power(&[1, 2]);
            for (content, path) in old_contents {
                write_file(cluster.get_disk(2), &path, content).await;
            }
            cluster.start_nodes(if restarts_holder { &[2, 3, 4, 5] } else { &[2, 4, 5] }).await;
            cluster.append_numbers(6..7).await;
            cluster.wait_for_numbers(&[2, 3, 4, 5], 7).await;
        });
    }
}

#[test]
fn any_three_voters_resume_after_a_power_loss_although_one_had_no_contact() {
    for survivors in VOTERS.into_iter().combinations(3) {
        run_five_voters(0, async |cluster| {
            cluster.cut_power(&[5]);
            append_slowly(cluster).await;
            cluster.cut_power(&VOTERS);
            cluster.start_nodes(&survivors).await;
            cluster.append_numbers(10..11).await;
            cluster.wait_for_numbers(&survivors, 11).await;
        });
    }
}

/// To nodes 4 and 5, node 3 looks the same if it was restored from a volume snapshot.
#[test]
fn a_voter_that_no_survivor_can_confirm_waits_for_a_witness() {
    run_five_voters(0, async |cluster| {
        cluster.cut_power(&[4, 5]);
        append_slowly(cluster).await;
        cluster.cut_power(&VOTERS);
        cluster.start_nodes(&[3, 4, 5]).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.find_leader(), None);
        assert_eq!(cluster.get_replica(3).get_status().awaited_nodes, [1, 2].map(NodeId));
        cluster.start_nodes(&[2]).await;
        cluster.append_numbers(10..11).await;
        cluster.wait_for_numbers(&[2, 4, 5], 11).await;
    });
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Down,
    Restored,
    Emptied,
    CorruptLog,
    CorruptSnapshot,
}

#[test]
fn any_two_voters_may_be_down_or_lose_data() {
    use Fault::*;
    let faults = [Down, Restored, Emptied, CorruptLog, CorruptSnapshot];
    for (first, second, is_power_lost) in iproduct!(faults, faults, [false, true]) {
        println!("{first:?} and {second:?}, power loss: {is_power_lost}");
        run_five_voters(0, async |cluster| {
            let backups = [1, 2].map(|id| cluster.get_disk(id).copy_files());
            cluster.cut_power(&[4, 5]);
            cluster.append_numbers(5..20).await;
            sleep(Duration::from_millis(200)).await;
            cluster.cut_power(if is_power_lost { &[1, 2, 3] } else { &[1, 2] });
            let mut running = if is_power_lost { vec![3, 4, 5] } else { vec![4, 5] };
            for ((id, fault), backup) in [(1, first), (2, second)].into_iter().zip(backups) {
                let disk = cluster.get_disk(id);
                match fault {
                    Down => continue,
                    Restored => disk.restore_files(backup),
                    Emptied => disk.restore_files(DiskImage::default()),
                    CorruptLog => disk.flip_bit(&list_segments(disk)[0], 12 * 4096 + 41),
                    CorruptSnapshot => disk.flip_bit(Path::new("/raft/snapshots/1.snapshot"), 10),
                }
                running.push(id);
            }
            cluster.start_nodes(&running).await;
            cluster.append_numbers(20..25).await;
            cluster.wait_for_numbers(&[3, 4, 5], 25).await;

            cluster
                .start_nodes(&Vec::from_iter([1, 2].into_iter().filter(|id| !running.contains(id))))
                .await;
            cluster.wait_for_numbers(&VOTERS, 25).await;
            sleep(Duration::from_secs(1)).await;
            cluster.cut_power(&[3, 4]);
            cluster.append_numbers(25..30).await;
        });
    }
}

/// The delays lie around `recovery_timeout`, so that exemptions begin and end during the recoveries.
#[test]
fn staggered_restarts_with_two_restored_disks_lose_no_commit() {
    for seed in 0..12 {
        run_five_voters(seed, async |cluster| {
            let random = cluster.simulation.random.clone();
            let choose_voter = || VOTERS[random.sample_range(0..VOTERS.len())];
            let backups =
                [choose_voter(), choose_voter()].map(|id| (id, cluster.get_disk(id).copy_files()));
            cluster.cut_power(&[choose_voter(), choose_voter()]);
            cluster.append_numbers(5..10).await;
            cluster.cut_power(&VOTERS);
            backups.into_iter().for_each(|(id, backup)| cluster.get_disk(id).restore_files(backup));
            for _ in 0..16 {
                let id = choose_voter();
                cluster.cut_power(&[id]);
                if random.sample_range(0..4) > 0 {
                    cluster.start_nodes(&[id]).await;
                }
                sleep(Duration::from_millis(random.sample_range(0..1200))).await;
                if let Some(leader) = cluster.find_leader() {
                    let replica = cluster.get_replica(leader);
                    if replica.wait_for_read_barrier().await.is_ok() {
                        assert_eq!(replica.read_state().0, Vec::from_iter(0..10), "seed {seed}");
                    }
                }
            }
            let stopped = VOTERS.into_iter().filter(|id| !cluster.nodes.contains_key(id));
            cluster.start_nodes(&Vec::from_iter(stopped)).await;
            cluster.append_numbers(10..11).await;
            cluster.wait_for_numbers(&VOTERS, 11).await;
        });
    }
}

#[test]
fn two_restored_voters_wait_for_the_third_with_the_lost_commits() {
    run_five_voters(0, async |cluster| {
        let backups = [2, 3].map(|id| (id, cluster.get_disk(id).copy_files()));
        cluster.cut_power(&[4, 5]);
        cluster.append_numbers(5..10).await;
        cluster.cut_power(&VOTERS);
        backups.into_iter().for_each(|(id, backup)| cluster.get_disk(id).restore_files(backup));
        cluster.start_nodes(&[2, 3, 4, 5]).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.find_leader(), None);
        cluster.start_nodes(&[1]).await;
        cluster.wait_for_numbers(&VOTERS, 10).await;
    });
}

#[test]
fn nobody_waits_for_the_longest_log_of_a_voter_that_is_blocked() {
    run_five_voters(0, async |cluster| {
        cluster.cut_power(&[2, 3, 4, 5]);
        cluster.get_replica(1).propose(create_command(5), drop);
        sleep(Duration::from_millis(100)).await;
        cluster.cut_power(&[1]);
        cluster.get_disk(1).restore_files(cluster.get_disk(1).copy_files());
        cluster.start_nodes(&[1, 3, 4, 5]).await;
        cluster.append_numbers(5..10).await;
        cluster.wait_for_numbers(&[3, 4, 5], 10).await;
    });
}

/// Node 2 loses the last commits undetected, node 3 has them but is blocked, and node 1 is down.
#[test]
fn the_commits_of_a_blocked_voter_outlive_an_undetected_loss_and_a_failure() {
    for (seed, start_delay_ms) in iproduct!(0..5, [0, 3000]) {
        run_five_voters(seed, async |cluster| {
            cluster.cut_power(&[4, 5]);
            let old_contents = read_log_files(cluster.get_disk(2)).await;
            cluster.append_numbers(5..8).await;
            cluster.cut_power(&[1, 2, 3]);
            for (content, path) in old_contents {
                write_file(cluster.get_disk(2), &path, content).await;
            }
            cluster.get_disk(3).restore_files(cluster.get_disk(3).copy_files());
            cluster.start_nodes(&[3]).await;
            sleep(Duration::from_millis(start_delay_ms)).await;
            cluster.start_nodes(&[2, 4, 5]).await;
            cluster.append_numbers(8..9).await;
            cluster.wait_for_numbers(&[2, 4, 5], 9).await;
            cluster.start_nodes(&[1]).await;
            cluster.wait_for_numbers(&VOTERS, 9).await;
        });
    }
}

/// Node 5 needs a snapshot, so only the voters that have not restarted can copy the entry of node 1.
#[test]
fn a_lagging_voter_votes_although_a_blocked_one_has_the_longest_log() {
    for seed in 0..5 {
        run_five_voters(seed, async |cluster| {
            cluster.cut_power(&[5]);
            cluster.append_numbers(5..300).await;
            cluster.wait_for_numbers(&[3, 4], 300).await;
            cluster.cut_power(&[2]);
            let network = cluster.simulation.network.clone();
            ["3", "4"].into_iter().for_each(|host| network.set_link_blocked("1", host, true));
            cluster.get_replica(1).propose(create_command(300), drop);
            sleep(Duration::from_millis(100)).await;
            cluster.cut_power(&[1]);
            cluster.get_disk(1).restore_files(cluster.get_disk(1).copy_files());
            ["3", "4"].into_iter().for_each(|host| network.set_link_blocked("1", host, false));
            cluster.start_nodes(&[1, 5]).await;
            cluster.append_numbers(300..302).await;
            cluster.wait_for_numbers(&[3, 4, 5], 302).await;
        });
    }
}

#[test]
fn an_idle_group_does_not_shrink_to_voters_that_have_just_failed() {
    for seed in 0..3 {
        run_five_voters(seed, async |cluster| {
            cluster.cut_power(&[4, 5]);
            let leader = cluster.get_replica(1);
            let change =
                leader.change_voters(leader.get_leadership().term, [1, 4, 5].map(NodeId).to_vec());
            timeout(Duration::from_secs(10), change).await.unwrap_err();
            cluster.append_numbers(5..6).await;
            change_voters(cluster, [1, 2, 3]).await;
        });
    }
}

/// Checks that a command commits on the other voters within `limit_ms` after `inject_fault` has hit
/// the leader and one follower, as when a site fails.
fn check_failover(limit_ms: u128, inject_fault: impl Fn(&mut Cluster, &str, &str)) {
    for (seed, follower) in iproduct!(0..5, 2..=5) {
        run_five_voters(seed, async |cluster| {
            cluster.append_numbers(5..10 + seed).await;
            let others = VOTERS.into_iter().filter(|&id| id != 1 && id != follower);
            for (inside, outside) in iproduct!([1, follower], others.clone()) {
                inject_fault(cluster, &inside.to_string(), &outside.to_string());
            }
            let start_time = Instant::now();
            let has_leader = async || others.clone().any(|id| cluster.find_leader() == Some(id));
            cluster.wait_until("a leader at another site", has_leader).await;
            cluster.append_numbers(100..101).await;
            let elapsed_ms = start_time.elapsed().as_millis();
            assert!(elapsed_ms < limit_ms, "seed {seed}, follower {follower}: {elapsed_ms} ms");
        });
    }
}

#[test]
fn the_leader_of_a_site_that_fails_or_is_cut_off_is_replaced() {
    check_failover(700, |cluster, inside, _| cluster.cut_power(&[inside.parse().unwrap()]));
    for (blocks_sending, blocks_receiving) in [(true, true), (true, false), (false, true)] {
        check_failover(900, |cluster, inside, outside| {
            cluster.simulation.network.set_link_blocked(inside, outside, blocks_sending);
            cluster.simulation.network.set_link_blocked(outside, inside, blocks_receiving);
        });
    }
}

/// Restarts node 3 while node 2 is down, cut off from it in one direction, or slow.
async fn check_restart_beside_faulty_voter(cluster: &mut Cluster, fault_index: u64) {
    cluster.cut_power(&[3]);
    let network = cluster.simulation.network.clone();
    match fault_index {
        0 => cluster.cut_power(&[2]),
        1 => network.set_link_blocked("2", "3", true),
        2 => network.set_link_blocked("3", "2", true),
        _ => network.set_added_latency("2", Duration::from_millis(1 << (fault_index + 2))),
    }
    cluster.start_nodes(&[3]).await;
    sleep(Duration::from_millis(600)).await;
    cluster.get_replica(3).require_undiverged_state().unwrap();
}

#[test]
fn a_slow_or_silent_voter_delays_the_answers_of_a_restarted_one_by_under_600_ms() {
    for (seed, fault_index) in iproduct!(0..3, 0..10) {
        let check = async |cluster: &mut Cluster| {
            check_restart_beside_faulty_voter(cluster, fault_index).await;
        };
        run_five_voters(seed, check);
        run_cluster(seed, async |cluster| {
            cluster.append_numbers(0..5).await;
            check(cluster).await;
        });
    }
}
