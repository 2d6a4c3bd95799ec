//! Random faults and membership changes under load. `RAFT_TEST_SEEDS=100..200` selects the seeds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use piecelog_proto::{NodeId, RpcError};
use piecelog_raft::Replica;
use piecelog_sim_platform::{DiskFaults, DiskImage, MessageFaults, Random, Simulation};
use tokio::time::sleep;
use tracing_subscriber::EnvFilter;

use crate::fixture::{Cluster, NumberList, create_command};
use crate::membership::change_voters;
use crate::node::FOUNDERS;

/// What clients have been told.
#[derive(Default)]
struct History {
    /// The acknowledged numbers, by their index in the list.
    acknowledged: BTreeMap<usize, u64>,
    refused: Vec<u64>,
}

fn send_requests(replica: &Replica<NumberList>, number: u64, history: &Arc<Mutex<History>>) {
    let (reader, expected) =
        (replica.clone(), history.lock().acknowledged.values().last().copied());
    replica.request_read_barrier(move |result| {
        assert!(result.is_err() || reader.read_state().0.last().copied() >= expected, "stale read");
    });
    let history = history.clone();
    let on_completion = move |result: Result<usize, _>| match result {
        Ok(length) => assert_eq!(history.lock().acknowledged.insert(length - 1, number), None),
        Err(RpcError::Interrupted(_)) => {}
        Err(_) => history.lock().refused.push(number),
    };
    match number % 7 {
        0..3 => replica.propose(create_command(number), on_completion),
        3..6 => replica.propose_paced(create_command(number), on_completion),
        _ => {
            if let Err(error) = replica.propose_lazily(create_command(number)) {
                on_completion(Err(error));
            }
        }
    }
}

/// Only a minority of the voters loses data in a run, which is what the fault model tolerates.
struct UnreliableDisk {
    id: u64,
    backup: DiskImage,
}

#[derive(Clone, Copy)]
struct GroupShape {
    nodes: &'static [u64],
    /// Each membership change chooses one of these numbers of voters.
    voter_counts: &'static [usize],
}

const THREE_VOTERS: GroupShape = GroupShape { nodes: &[1, 2, 3, 4, 5], voter_counts: &[3] };
const FIVE_VOTERS: GroupShape = GroupShape { nodes: &[1, 2, 3, 4, 5, 6], voter_counts: &[5] };
const RESIZED_GROUP: GroupShape = GroupShape { voter_counts: &[3, 5], ..FIVE_VOTERS };

/// Draws no random number for a single value.
fn choose_value<T: Clone>(random: &Random, values: &[T]) -> T {
    if let [value] = values { value.clone() } else { random.choose_value(values) }
}

async fn inject_fault(cluster: &mut Cluster, shape: GroupShape, disks: &mut [UnreliableDisk]) {
    let Simulation { random, network, .. } = cluster.simulation.clone();
    let unreliable = &mut disks[choose_value(&random, &Vec::from_iter(0..disks.len()))];
    let id = cluster
        .find_leader()
        .filter(|_| random.sample_bool(0.3))
        .unwrap_or(random.choose_value(shape.nodes));
    let fault_index = random.sample_range(0..16);
    tracing::info!(fault_index, id, unreliable.id, time = ?cluster.simulation.start_time.elapsed());
    match fault_index {
        0 => cluster.kill_node(id),
        1 => cluster.cut_power(&[id]),
        2 => cluster.cut_power(shape.nodes),
        3 => cluster.machines[&id].pause_process(),
        4 => {
            for (sender, receiver) in
                shape.nodes.iter().flat_map(|other| [(&id, other), (other, &id)])
            {
                network.set_link_blocked(
                    &sender.to_string(),
                    &receiver.to_string(),
                    random.sample_bool(0.7),
                );
            }
        }
        5 => cluster.get_disk(id).set_faults(DiskFaults {
            write_error_rate: random.choose_value(&[0.0, 0.05]),
            max_latency: Duration::from_millis(random.choose_value(&[2, 50, 1000])),
            ..DiskFaults::default()
        }),
        6 => network.stall_connections(0.3, Duration::from_millis(random.sample_range(0..2000))),
        7 => unreliable.backup = cluster.get_disk(unreliable.id).copy_files(),
        8 => {
            cluster.cut_power(&[unreliable.id]);
            cluster.get_disk(unreliable.id).restore_files(unreliable.backup.clone());
            drop(cluster.try_start_node(unreliable.id).await);
        }
        9 | 10 => {
            let mut voters = Vec::from_iter(shape.nodes.iter().copied().map(NodeId));
            let voter_count = choose_value(&random, shape.voter_counts);
            while voters.len() > voter_count {
                voters.swap_remove(random.sample_range(0..voters.len()));
            }
            if let Some(leader) = cluster.find_leader().map(|id| cluster.get_replica(id)) {
                leader.change_voters(leader.get_leadership().term, voters).now_or_never();
            }
        }
        11 | 12 => drop(cluster.try_start_node(id).await),
        _ => heal_faults(cluster, shape).await,
    }
}

async fn heal_faults(cluster: &mut Cluster, shape: GroupShape) {
    for &id in shape.nodes {
        for other in shape.nodes {
            cluster.simulation.network.set_link_blocked(&id.to_string(), &other.to_string(), false);
        }
        cluster.get_disk(id).set_faults(DiskFaults::default());
        cluster.machines[&id].resume_process();
        if !cluster.nodes.contains_key(&id) {
            cluster.start_nodes(&[id]).await;
        }
    }
}

/// Returns the final list.
async fn run_scenario(simulation: Simulation, shape: GroupShape) -> Vec<u64> {
    let random = simulation.random.clone();
    let fault_rate = random.choose_value(&[0.0, 0.02, 0.1]);
    let inspect_message = piecelog_rpc::inspect_frame;
    simulation.network.set_message_faults(MessageFaults { inspect_message, fault_rate });
    let mut cluster = Cluster::start(simulation).await;
    cluster.wait_for_leader().await;
    let id = random.choose_value(shape.nodes);
    heal_faults(&mut cluster, shape).await;
    let mut ids = vec![id];
    if shape.voter_counts == [5] {
        change_voters(&cluster, [1, 2, 3, 4, 5]).await;
        ids.push(id % 6 + 1);
    }
    let create_disk = |id| UnreliableDisk { id, backup: cluster.get_disk(id).copy_files() };
    let mut disks = Vec::from_iter(ids.into_iter().map(create_disk));
    let (history, mut number) = (Arc::default(), 0);
    for _ in 0..60 {
        inject_fault(&mut cluster, shape, &mut disks).await;
        for _ in 0..random.choose_value(&[1, 3, 10, 40, 80]) {
            for node in cluster.nodes.values() {
                let status = node.replicas[0].get_status();
                assert!(!status.is_diverged && status.conflicting_nodes.is_empty(), "{status:?}");
                number += 1;
                send_requests(&node.replicas[0], number, &history);
            }
            sleep(Duration::from_millis(random.sample_range(0..40))).await;
        }
    }

    heal_faults(&mut cluster, shape).await;
    change_voters(&cluster, FOUNDERS).await;
    cluster.append_numbers(number + 1..number + 2).await;
    let numbers = cluster.get_replica(cluster.wait_for_leader().await).read_state().0.clone();
    for id in FOUNDERS {
        cluster
            .wait_until("equal states", async || cluster.get_replica(id).read_state().0 == numbers)
            .await;
        let is_confirmed = async || cluster.get_replica(id).require_confirmed_state().is_ok();
        cluster.wait_until("a confirmed state", is_confirmed).await;
    }
    let History { acknowledged, refused } = &*history.lock();
    assert!(acknowledged.iter().all(|(&index, number)| numbers.get(index) == Some(number)));
    assert!(refused.iter().all(|number| numbers.binary_search(number).is_err()));
    numbers
}

#[test]
fn acknowledged_commands_survive_and_reads_are_current() {
    run_seeds(THREE_VOTERS);
}

#[test]
fn acknowledged_commands_survive_two_unreliable_disks_among_five_voters() {
    run_seeds(FIVE_VOTERS);
}

#[test]
fn acknowledged_commands_survive_changes_of_the_number_of_voters() {
    run_seeds(RESIZED_GROUP);
}

fn run_seeds(shape: GroupShape) {
    drop(
        tracing_subscriber::fmt()
            .without_time()
            .with_env_filter(EnvFilter::from_default_env())
            .try_init(),
    );
    let seeds = std::env::var("RAFT_TEST_SEEDS").unwrap_or("0..20".into());
    let (start, end) = seeds.split_once("..").unwrap();
    for seed in start.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        Simulation::run(seed, async |simulation| run_scenario(simulation, shape).await);
    }
}

#[test]
fn a_seed_determines_the_run() {
    let run =
        || Simulation::run(0, async |simulation| run_scenario(simulation, THREE_VOTERS).await);
    assert_eq!(run(), run());
}
