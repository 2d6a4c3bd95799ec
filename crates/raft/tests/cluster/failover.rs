//! Changes of the leader. Durations are in virtual time.

use std::time::Duration;

use futures::future::join_all;
use piecelog_proto::NodeId;
use piecelog_sim_platform::DiskFaults;
use tokio::time::{Instant, sleep};

use crate::fixture::{Cluster, run_cluster};
use crate::node::FOUNDERS;

/// Checks that another node leads within `limit_ms` after `inject_fault` has hit node 1.
fn check_failover(limit_ms: u128, inject_fault: impl Fn(&mut Cluster)) {
    for seed in 0..30 {
        run_cluster(seed, async |cluster| {
            cluster.append_numbers(0..10 + seed).await;
            assert_eq!(cluster.find_leader(), Some(1));
            inject_fault(cluster);
            let start_time = Instant::now();
            cluster.wait_until("a new leader", async || cluster.find_leader() > Some(1)).await;
            let elapsed_ms = start_time.elapsed().as_millis();
            assert!(elapsed_ms < limit_ms, "seed {seed} took {elapsed_ms} ms");
        });
    }
}

#[test]
fn a_killed_leader_is_replaced_before_the_election_timeout() {
    check_failover(450, |cluster| cluster.kill_node(1));
}

#[test]
fn a_silent_leader_is_replaced_after_the_leader_timeout() {
    check_failover(480, |cluster| cluster.cut_power(&[1]));
    check_failover(480, |cluster| cluster.machines[&1].pause_process());
}

#[test]
fn a_leader_that_sends_but_receives_nothing_is_replaced() {
    check_failover(850, |cluster| {
        for sender in ["2", "3"] {
            cluster.simulation.network.set_link_blocked(sender, "1", true);
        }
    });
}

#[test]
fn a_leader_with_a_slow_network_is_replaced() {
    for latency in [50, 150, 200, 400].map(Duration::from_millis) {
        check_failover(4000, |cluster| cluster.simulation.network.set_added_latency("1", latency));
    }
}

#[test]
fn a_leader_with_a_very_slow_network_is_replaced_like_a_silent_one() {
    for latency in [200, 250, 400].map(Duration::from_millis) {
        check_failover(480, |cluster| cluster.simulation.network.set_added_latency("1", latency));
    }
}

#[test]
fn a_leader_with_a_slow_disk_delays_no_command_and_is_replaced() {
    run_cluster(0, async |cluster| {
        assert_eq!(cluster.wait_for_leader().await, 1);
        let max_latency = Duration::from_secs(600);
        cluster.get_disk(1).set_faults(DiskFaults { max_latency, ..DiskFaults::default() });
        for number in 0..2000 {
            let start_time = Instant::now();
            cluster.append_numbers(number..number + 1).await;
            assert!(start_time.elapsed() < Duration::from_millis(100));
        }
        assert_ne!(cluster.wait_for_leader().await, 1);
    });
}

#[test]
fn leadership_moves_to_the_requested_voter_unless_that_is_slow() {
    run_cluster(0, async |cluster| {
        cluster.wait_for_leader().await;
        cluster.simulation.network.set_added_latency("3", Duration::from_millis(50));
        for (target, expected) in [(2, 2), (3, 2), (1, 1)] {
            sleep(Duration::from_secs(1)).await;
            cluster
                .get_replica(cluster.wait_for_leader().await)
                .transfer_leadership(NodeId(target));
            sleep(Duration::from_secs(1)).await;
            assert_eq!(cluster.find_leader(), Some(expected));
        }
    });
}

#[test]
fn a_follower_that_receives_nothing_is_not_caught_up() {
    run_cluster(0, async |cluster| {
        let is_caught_up = async || cluster.get_replica(3).get_status().is_caught_up;
        cluster.append_numbers(0..1).await;
        cluster.wait_until("a current follower", is_caught_up).await;
        for sender in ["1", "2"] {
            cluster.simulation.network.set_link_blocked(sender, "3", true);
        }
        cluster.append_numbers(1..2).await;
        sleep(Duration::from_secs(3)).await;
        assert!(!is_caught_up().await);
    });
}

/// Takes about half of the time of each node for a minute, in pauses whose lengths are exponentially
/// distributed. Returns the number of elections.
async fn count_elections_during_pauses(cluster: &Cluster, mean_pause: Duration) -> u64 {
    let get_term = async || cluster.get_replica(cluster.wait_for_leader().await).get_status().term;
    let (start_term, end_time) = (get_term().await, Instant::now() + Duration::from_secs(60));
    let random = &cluster.simulation.random;
    let sample_duration = || mean_pause.mul_f64(-random.sample_range(1e-9..1.0_f64).ln());
    join_all(FOUNDERS.map(async |id| {
        while Instant::now() < end_time {
            sleep(sample_duration()).await;
            cluster.machines[&id].pause_process();
            sleep(sample_duration()).await;
            cluster.machines[&id].resume_process();
        }
    }))
    .await;
    get_term().await - start_term
}

/// Checks that the extension of the timeouts prevents three quarters of the elections.
fn check_elections_during_pauses(mean_pause: Duration, seed_count: u64) {
    let [fixed_count, extended_count] = [false, true].map(|is_extended| {
        let counts = (0..seed_count).map(|seed| {
            run_cluster(seed, async |cluster| {
                cluster.max_timeout_extension *= u32::from(is_extended);
                cluster.start_nodes(&FOUNDERS).await;
                count_elections_during_pauses(cluster, mean_pause).await
            })
        });
        counts.sum::<u64>()
    });
    println!("{fixed_count} elections, or {extended_count} with the extension");
    assert!(fixed_count >= 100, "{fixed_count} elections are too few for a ratio");
    assert!(4 * extended_count <= fixed_count);
}

#[test]
fn frequent_pauses_of_50_ms_cause_few_elections() {
    check_elections_during_pauses(Duration::from_millis(50), 200);
}

#[test]
fn frequent_pauses_of_100_ms_cause_few_elections() {
    check_elections_during_pauses(Duration::from_millis(100), 40);
}

#[test]
fn frequent_pauses_of_200_ms_cause_few_elections() {
    check_elections_during_pauses(Duration::from_millis(200), 20);
}

#[test]
fn frequent_pauses_delay_only_the_replacement_of_a_silent_leader_and_only_for_a_while() {
    for (idle_seconds, is_killed, limit_ms) in [(1, true, 450), (1, false, 1230), (31, false, 480)]
    {
        for seed in 0..5 {
            run_cluster(seed, async |cluster| {
                count_elections_during_pauses(cluster, Duration::from_millis(200)).await;
                sleep(Duration::from_secs(idle_seconds)).await;
                let leader = cluster.wait_for_leader().await;
                if is_killed {
                    cluster.kill_node(leader)
                } else {
                    cluster.cut_power(&[leader])
                }
                let start_time = Instant::now();
                cluster.wait_for_leader().await;
                let elapsed_ms = start_time.elapsed().as_millis();
                assert!(elapsed_ms < limit_ms, "seed {seed} took {elapsed_ms} of {limit_ms} ms");
            });
        }
    }
}
