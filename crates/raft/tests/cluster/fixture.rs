//! A simulated cluster, and the state machine that it replicates.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, NodeInfo};
use piecelog_proto::codec::{self, DecodeError};
use piecelog_proto::digest::compute_hash;
use piecelog_raft::{DigestJob, RaftOptions, Replica, SnapshotChunks, StateMachine};
use piecelog_runtime::watch::read_watch;
use piecelog_sim_platform::{Disk, DiskImage, Machine, Simulation};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::node::{FOUNDERS, GROUPS, Node, NodeSettings, create_map, start_node};

/// Appends each number that exceeds the last, so that a repeated command has no effect.
#[derive(Default)]
pub struct NumberList(
    pub Vec<u64>,
    /// The number of steps that the last command has left.
    pub watch::Sender<u32>,
);

/// The command with this number leaves steps.
pub const LONG_NUMBER: u64 = 1 << 60;

impl StateMachine for NumberList {
    /// The number, and padding.
    type Command = (u64, Bytes);
    /// The length of the list.
    type Output = usize;

    fn apply(&mut self, (number, _): Self::Command) -> usize {
        assert_eq!(read_watch(&self.1), 0, "the previous command has steps left");
        if number == LONG_NUMBER {
            self.1.send_replace(100);
        }
        if self.0.last() < Some(&number) {
            self.0.push(number);
        }
        self.0.len()
    }

    /// The driver and the applier's task thus take turns, also within an entry.
    fn is_cheap((number, _): &Self::Command) -> bool {
        number % 5 != 0
    }

    fn continue_command(&mut self) -> bool {
        self.1.send_if_modified(|count| count.checked_sub(1).map(|left| *count = left).is_some())
    }

    fn create_snapshot(&mut self) -> SnapshotChunks {
        Box::new(self.0.chunks(1000).map(codec::encode).collect::<Vec<_>>().into_iter())
    }

    fn prepare_digest(&self) -> DigestJob {
        let numbers = self.0.clone();
        Box::new(move || compute_hash(0, &codec::compact::encode(&numbers)))
    }

    fn restore_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        codec::decode(chunk).map(|numbers: Vec<u64>| self.0.extend(numbers))
    }
}

pub fn create_command(number: u64) -> (u64, Bytes) {
    (number, Bytes::from_static(&[0; 200]))
}

pub struct Cluster {
    pub simulation: Simulation,
    /// The founders, and the machines 4 to 6.
    pub machines: BTreeMap<u64, Machine>,
    pub nodes: BTreeMap<u64, Node<NumberList>>,
    pub map: ClusterMap,
    /// The nodes that found the groups of which they have no replica.
    pub founders: Vec<u64>,
    pub snapshot_frame_bytes: usize,
    pub max_timeout_extension: Duration,
}

/// Runs `scenario` on a cluster that truncates its log after about 100 commands.
pub fn run_cluster<T>(seed: u64, scenario: impl AsyncFnOnce(&mut Cluster) -> T) -> T {
    Simulation::run(seed, async |simulation| scenario(&mut Cluster::start(simulation).await).await)
}

impl Cluster {
    pub async fn start(simulation: Simulation) -> Self {
        let machines: BTreeMap<_, _> =
            (1..=6).map(|id| (id, simulation.add_machine(&id.to_string()))).collect();
        let map = create_map(machines.values().map(|machine| format!("{}:1", machine.host())));
        let mut cluster = Self {
            simulation,
            machines,
            nodes: BTreeMap::new(),
            map,
            founders: FOUNDERS.to_vec(),
            snapshot_frame_bytes: 256,
            max_timeout_extension: RaftOptions::default().max_timeout_extension,
        };
        cluster.start_nodes(&FOUNDERS).await;
        cluster
    }

    pub async fn try_start_node(&mut self, id: u64) -> io::Result<()> {
        let options = RaftOptions {
            segment_bytes: 128 << 10,
            log_bytes: 256 << 10,
            retained_entry_bytes: 1000,
            snapshot_frame_bytes: self.snapshot_frame_bytes,
            max_timeout_extension: self.max_timeout_extension,
            ..RaftOptions::default()
        };
        let settings = NodeSettings {
            id: NodeId(id),
            is_founder: self.founders.contains(&id),
            directory: "/raft".into(),
            map: self.map.clone(),
            options,
        };
        self.kill_node(id);
        let environment = self.machines[&id].start_process();
        let listener = environment.network().listen(&self.map.nodes[&NodeId(id)].address).await?;
        self.nodes.insert(id, start_node(environment, listener, settings).await?);
        Ok(())
    }

    pub async fn start_nodes(&mut self, ids: &[u64]) {
        for &id in ids {
            self.try_start_node(id).await.unwrap();
        }
    }

    /// Wipes the disk of node `id`, and starts a node with another ID and `name` at its address.
    pub async fn start_successor(&mut self, id: u64, name: &str) {
        let successor = id + 10;
        self.get_disk(id).restore_files(DiskImage::default());
        self.machines.insert(successor, self.machines[&id].clone());
        let info = NodeInfo { name: name.into(), ..self.map.nodes[&NodeId(id)].clone() };
        self.map.nodes.insert(NodeId(successor), info);
        self.start_nodes(&[successor]).await;
        self.map.nodes.remove(&NodeId(successor));
    }

    /// Sets the hosts of the first group in the map of the nodes that start later.
    pub fn set_hosts(&mut self, ids: &[u64]) {
        self.map.raft_groups.insert(GROUPS[0], ids.iter().copied().map(NodeId).collect());
    }

    pub fn cut_power(&mut self, ids: &[u64]) {
        for id in ids {
            self.machines[id].cut_power();
            self.nodes.remove(id);
        }
    }

    pub fn kill_node(&mut self, id: u64) {
        self.machines[&id].kill_process();
        self.nodes.remove(&id);
    }

    pub fn get_disk(&self, id: u64) -> &Disk {
        self.machines[&id].disk()
    }

    /// Returns a replica of the first group.
    pub fn get_replica(&self, id: u64) -> &Replica<NumberList> {
        &self.nodes[&id].replicas[0]
    }

    pub fn find_leader(&self) -> Option<u64> {
        let states = self.nodes.keys().map(|&id| (id, self.get_replica(id).get_leadership()));
        let leaders = states.filter(|(_, leadership)| leadership.is_leading);
        Some(leaders.max_by_key(|(_, leadership)| leadership.term)?.0)
    }

    pub async fn wait_until(&self, description: &str, mut condition: impl AsyncFnMut() -> bool) {
        let poll = async {
            while !condition().await {
                sleep(Duration::from_millis(5)).await;
            }
        };
        if timeout(Duration::from_secs(30), poll).await.is_err() {
            let statuses = self.nodes.keys().map(|&id| (id, self.get_replica(id).get_status()));
            panic!("timed out waiting for {description}: {:?}", Vec::from_iter(statuses));
        }
    }

    pub async fn wait_for_leader(&self) -> u64 {
        self.wait_until("a leader", async || self.find_leader().is_some()).await;
        self.find_leader().unwrap()
    }

    pub async fn append_numbers(&self, numbers: Range<u64>) {
        for number in numbers {
            let try_commit = async || {
                let leader = self.get_replica(self.wait_for_leader().await);
                leader.execute(create_command(number)).await.is_ok()
            };
            self.wait_until("a commit", try_commit).await;
        }
    }

    /// Waits until each of the nodes `ids` has exactly the numbers below `count`.
    pub async fn wait_for_numbers(&self, ids: &[u64], count: u64) {
        for &id in ids {
            let has_numbers =
                async || self.get_replica(id).read_state().0.iter().copied().eq(0..count);
            self.wait_until(&format!("{count} numbers on node {id}"), has_numbers).await;
        }
    }
}

/// Returns the paths of the log segments, oldest first.
pub fn list_segments(disk: &Disk) -> Vec<PathBuf> {
    let paths = disk.list_files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "segment")).collect()
}
