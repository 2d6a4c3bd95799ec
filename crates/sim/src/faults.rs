//! Transient faults. They destroy no durable data, so any number may strike any machines at once.

use std::time::Duration;

use futures::future::join_all;
use piecelog_sim_platform::{DiskFaults, Machine, SimulatedNetwork};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::Cluster;
use crate::node::SimulatedNode;

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillNode,
    CutPower,
    CutAllPower,
    PauseNode,
    SlowDisk,
    SlowNetwork,
    StepClock,
    IsolateNode,
    BlockLinks,
    ResetConnections,
    StallConnections,
    DisturbMessages,
    KillClient,
    PauseClient,
}

const FAULTS: &[Fault] = &[
    Fault::KillNode,
    Fault::CutPower,
    Fault::CutAllPower,
    Fault::PauseNode,
    Fault::SlowDisk,
    Fault::SlowNetwork,
    Fault::StepClock,
    Fault::IsolateNode,
    Fault::BlockLinks,
    Fault::ResetConnections,
    Fault::StallConnections,
    Fault::DisturbMessages,
    Fault::KillClient,
    Fault::PauseClient,
];

/// Blocks links until it is dropped.
pub(crate) struct Partition {
    network: SimulatedNetwork,
    links: Vec<(Machine, Machine)>,
}

impl Partition {
    fn set_blocked(&self, is_blocked: bool) {
        for (sender, receiver) in &self.links {
            self.network.set_link_blocked(sender.host(), receiver.host(), is_blocked);
        }
    }
}

impl Drop for Partition {
    fn drop(&mut self) {
        self.set_blocked(false);
    }
}

impl Cluster {
    /// Blocks each link for which `is_blocked(sender, receiver)` holds.
    pub(crate) fn block_links(&self, is_blocked: impl Fn(&str, &str) -> bool) -> Partition {
        let machines = self.list_machines();
        let links = machines
            .iter()
            .flat_map(|sender| machines.iter().map(|receiver| (sender.clone(), receiver.clone())))
            .filter(|(sender, receiver)| {
                sender.host() != receiver.host() && is_blocked(sender.host(), receiver.host())
            });
        let partition =
            Partition { network: self.simulation.network.clone(), links: links.collect() };
        partition.set_blocked(true);
        partition
    }

    /// Separates `hosts` from all other machines.
    pub(crate) fn isolate_hosts(&self, hosts: &[&str]) -> Partition {
        self.block_links(|sender, receiver| hosts.contains(&sender) != hosts.contains(&receiver))
    }

    /// Sleeps for 10 ms to 10 s, which spans the election, lease and replacement timeouts.
    pub(crate) async fn wait_random_time(&self) {
        let exponent = self.random().sample_range(0.0..1.0_f64).sqrt() * 3.0 - 2.0;
        sleep(Duration::from_secs_f64(10.0_f64.powf(exponent))).await;
    }

    /// Injects overlapping faults of a few kinds for about `duration`, and ends them all.
    pub(crate) async fn inject_transient_faults(&self, duration: Duration) {
        let random = self.random();
        let kinds: Vec<_> =
            (0..random.sample_range(1..=6)).map(|_| random.choose_value(FAULTS)).collect();
        let deadline = Instant::now() + duration;
        let inject_sequence = async |_| {
            while Instant::now() < deadline {
                self.wait_random_time().await;
                let (fault, node) = (random.choose_value(&kinds), self.choose_node());
                tracing::info!(?fault, node = node.machine.host(), "fault begins");
                self.inject_fault(fault, &node).await;
                tracing::info!(?fault, node = node.machine.host(), "fault ends");
            }
        };
        join_all((0..random.sample_range(1..=3)).map(inject_sequence)).await;
    }

    async fn inject_fault(&self, fault: Fault, node: &SimulatedNode) {
        let (random, network, machine) = (self.random(), &self.simulation.network, &node.machine);
        let sample_delay = || Duration::from_millis(random.choose_value(&[20, 200, 2000]));
        match fault {
            Fault::KillNode => {
                self.wait_for_disk_operation(node).await;
                node.kill_process();
                self.wait_random_time().await;
                node.start_process();
            }
            Fault::CutPower => {
                self.wait_for_disk_operation(node).await;
                node.cut_power();
                self.wait_random_time().await;
                node.start_process();
            }
            Fault::CutAllPower => {
                self.wait_for_disk_operation(node).await;
                let nodes = self.list_nodes();
                nodes.iter().for_each(|node| node.cut_power());
                join_all(nodes.iter().map(async |node| {
                    self.wait_random_time().await;
                    node.start_process();
                }))
                .await;
            }
            Fault::PauseNode => self.pause_machine(machine).await,
            Fault::SlowDisk => {
                machine.disk().update_faults(|faults| faults.max_latency = sample_delay());
                self.wait_random_time().await;
                machine
                    .disk()
                    .update_faults(|faults| faults.max_latency = DiskFaults::default().max_latency);
            }
            Fault::SlowNetwork => {
                network.set_added_latency(machine.host(), sample_delay());
                self.wait_random_time().await;
                network.set_added_latency(machine.host(), Duration::ZERO);
            }
            Fault::StepClock => {
                let max_step_ms = random.choose_value(&[60_000, 30 * 86_400_000]);
                machine.step_clock(random.sample_range(-max_step_ms..max_step_ms));
            }
            Fault::IsolateNode => {
                let (blocks_sending, blocks_receiving) =
                    random.choose_value(&[(true, true), (true, false), (false, true)]);
                let _partition = self.block_links(|sender, receiver| {
                    (blocks_sending && sender == machine.host())
                        || (blocks_receiving && receiver == machine.host())
                });
                self.wait_random_time().await;
            }
            Fault::BlockLinks => {
                let _partition = self.block_links(|_, _| random.sample_bool(0.25));
                self.wait_random_time().await;
            }
            Fault::ResetConnections => {
                for _ in 0..random.sample_range(1..50) {
                    network.reset_connections(random.choose_value(&self.list_machines()).host());
                    sleep(Duration::from_millis(random.sample_range(1..100))).await;
                }
            }
            Fault::StallConnections => network.stall_connections(0.2, 2 * sample_delay()),
            Fault::DisturbMessages => {
                self.set_message_fault_rate(random.choose_value(&[0.05, 0.5]));
                self.wait_random_time().await;
                self.set_message_fault_rate(0.0);
            }
            Fault::KillClient => {
                self.wait_for_disk_operation(node).await;
                self.clients.start_process(self.choose_client());
            }
            Fault::PauseClient => {
                self.wait_for_disk_operation(node).await;
                self.pause_machine(&self.choose_client().machine).await;
            }
        }
    }

    async fn pause_machine(&self, machine: &Machine) {
        machine.pause_process();
        self.wait_random_time().await;
        machine.resume_process();
    }

    /// Times a fault to fall within an operation, because most instants lie between operations.
    pub(crate) async fn wait_for_disk_operation(&self, node: &SimulatedNode) {
        let disk = node.machine.disk();
        let count = disk.count_operations() + self.random().sample_range(1..30);
        let _ = timeout(Duration::from_secs(1), disk.wait_for_operation_count(count)).await;
    }
}
