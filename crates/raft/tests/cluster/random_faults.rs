//! Random faults and membership changes under load. `RAFT_TEST_SEEDS=100..200` selects the seeds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use piecelog_proto::{NodeId, RpcError};
use piecelog_raft::Replica;
use piecelog_sim_platform::{DiskFaults, DiskImage, MessageFaults, Simulation};
use tokio::time::sleep;
use tracing_subscriber::EnvFilter;

use crate::fixture::{Cluster, NumberList, create_command};
use crate::membership::change_voters;
use crate::node::FOUNDERS;

const NODES: [u64; 5] = [1, 2, 3, 4, 5];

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

/// Only one node per run loses data, which is what the fault model tolerates.
struct UnreliableDisk {
    id: u64,
    backup: DiskImage,
}

async fn inject_fault(cluster: &mut Cluster, unreliable: &mut UnreliableDisk) {
    let Simulation { random, network, .. } = cluster.simulation.clone();
    let id = cluster
        .find_leader()
        .filter(|_| random.sample_bool(0.3))
        .unwrap_or(random.choose_value(&NODES));
    let fault_index = random.sample_range(0..16);
    tracing::info!(fault_index, id, unreliable.id, time = ?cluster.simulation.start_time.elapsed());
    match fault_index {
        0 => cluster.kill_node(id),
        1 => cluster.cut_power(&[id]),
        2 => cluster.cut_power(&NODES),
        3 => cluster.machines[&id].pause_process(),
        4 => {
            for (sender, receiver) in NODES.iter().flat_map(|other| [(&id, other), (other, &id)]) {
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
            let mut voters = NODES.map(NodeId).to_vec();
            while voters.len() > 3 {
                voters.swap_remove(random.sample_range(0..voters.len()));
            }
            if let Some(leader) = cluster.find_leader().map(|id| cluster.get_replica(id)) {
                leader.change_voters(leader.get_leadership().term, voters).now_or_never();
            }
        }
        11 | 12 => drop(cluster.try_start_node(id).await),
        _ => heal_faults(cluster).await,
    }
}

async fn heal_faults(cluster: &mut Cluster) {
    for id in NODES {
        for other in NODES {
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
async fn run_scenario(simulation: Simulation) -> Vec<u64> {
    let random = simulation.random.clone();
    let fault_rate = random.choose_value(&[0.0, 0.02, 0.1]);
    let inspect_message = piecelog_rpc::inspect_frame;
    simulation.network.set_message_faults(MessageFaults { inspect_message, fault_rate });
    let mut cluster = Cluster::start(simulation).await;
    cluster.wait_for_leader().await;
    let id = random.choose_value(&NODES);
    heal_faults(&mut cluster).await;
    let mut unreliable = UnreliableDisk { id, backup: cluster.get_disk(id).copy_files() };
    let (history, mut number) = (Arc::default(), 0);
    for _ in 0..60 {
        inject_fault(&mut cluster, &mut unreliable).await;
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

    heal_faults(&mut cluster).await;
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
        Simulation::run(seed, run_scenario);
    }
}

#[test]
fn a_seed_determines_the_run() {
    assert_eq!(Simulation::run(0, run_scenario), Simulation::run(0, run_scenario));
}
