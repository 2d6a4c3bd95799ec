//! Stores the generation and exchanges it with the nodes that share a Raft group with this one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::{NodeId, define_methods};
use piecelog_rpc::{ClusterRouter, Router};
use piecelog_runtime::{Environment, Task};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, Interval, MissedTickBehavior, sleep};

use crate::Lineage;
use crate::files::GenerationFiles;
use crate::rollback_detector::{RememberedGeneration, RollbackDetector};

/// The number of times per generation interval that pending work is checked.
const POLLS_PER_INTERVAL: u32 = 20;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);

define_methods! {
    750, Node: ExchangeGeneration => RememberedGeneration;
}

/// Asks what the recipient remembers of `sender`, after it has learned `generation`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExchangeGeneration {
    sender: NodeId,
    generation: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct WitnessOptions {
    /// The least time between two steps of the generation.
    pub generation_interval: Duration,
}

impl Default for WitnessOptions {
    fn default() -> Self {
        Self { generation_interval: Duration::from_secs(1) }
    }
}

/// One per node. It stops when the last clone is dropped.
#[derive(Clone)]
pub struct DiskWitness {
    shared: Arc<Shared>,
    is_original: bool,
    _tasks: Arc<[Task; 2]>,
}

struct Shared {
    environment: Environment,
    directory: PathBuf,
    node: NodeId,
    cluster_router: ClusterRouter,
    options: WitnessOptions,
    detector: Mutex<RollbackDetector>,
    has_activity: AtomicBool,
}

impl DiskWitness {
    /// Opens or creates the generation files in `directory`.
    pub async fn open(
        environment: Environment,
        directory: &Path,
        node: NodeId,
        cluster_router: ClusterRouter,
        options: WitnessOptions,
    ) -> io::Result<Self> {
        let (files, record, is_original) =
            GenerationFiles::open(environment.clone(), directory).await?;
        let mut detector = RollbackDetector::new(record, Lineage(environment.generate_random()));
        if !is_original {
            tracing::warn!("the generation files in {} are copies or damaged", directory.display());
            detector.replace_lineage();
        }
        let shared = Arc::new(Shared {
            environment: environment.clone(),
            directory: directory.to_owned(),
            node,
            cluster_router,
            options,
            detector: Mutex::new(detector),
            has_activity: AtomicBool::new(false),
        });
        let tasks = [
            environment.spawn(shared.clone().run_writer(files)),
            environment.spawn(shared.clone().run_exchanges()),
        ];
        Ok(Self { shared, is_original, _tasks: Arc::new(tasks) })
    }

    /// Returns whether, at the start, the generation files were the ones that the node had written.
    pub fn is_original(&self) -> bool {
        self.is_original
    }

    pub fn get_directory(&self) -> &Path {
        &self.shared.directory
    }

    pub fn register_methods(&self, router: &mut Router) {
        router.add_handler(&self.shared, |shared, request: ExchangeGeneration, _, responder| {
            let answer = shared.detector.lock().answer_peer(request.sender, request.generation);
            responder.respond(Ok(answer));
        });
    }

    /// Notes that the node stores something that others will rely on. It costs one atomic store.
    pub fn record_activity(&self) {
        self.shared.has_activity.store(true, Ordering::Relaxed);
    }

    /// Returns the lineage that an up-to-date group member stores. It changes at most twice while
    /// the process runs, and the member then stores it again.
    pub fn get_lineage(&self) -> Lineage {
        self.shared.detector.lock().record.lineage
    }

    /// Returns whether this node and `peer` could resume alone after a power loss, as far as this
    /// node's disk is concerned.
    pub fn is_witnessed_by(&self, peer: NodeId) -> bool {
        self.shared.detector.lock().is_witnessed_by(peer)
    }

    /// Returns whether a member that stored `lineage` before the restart has lost nothing, in the
    /// judgement of at least `reachable_peers`. The result may become true as answers arrive.
    pub fn is_intact(&self, lineage: Lineage, reachable_peers: &[NodeId]) -> bool {
        self.shared.detector.lock().is_intact(lineage, reachable_peers)
    }

    /// Returns whether a rollback has shown since a member stored `lineage`, or one of
    /// `reachable_peers` has yet to answer. For a disk that no peer confirms, both this and
    /// [`Self::is_intact`] are false.
    pub fn may_be_rolled_back(&self, lineage: Lineage, reachable_peers: &[NodeId]) -> bool {
        self.shared.detector.lock().may_be_rolled_back(lineage, reachable_peers)
    }
}

impl Shared {
    async fn run_writer(self: Arc<Self>, mut files: GenerationFiles) {
        let interval = self.options.generation_interval;
        let mut next_write_time = Instant::now();
        let mut polls = self.create_poll_interval();
        for poll_index in (0..POLLS_PER_INTERVAL).cycle() {
            let is_write_due = polls.tick().await >= next_write_time;
            if is_write_due
                && self.has_activity.load(Ordering::Relaxed)
                && self.detector.lock().raise_generation()
            {
                self.has_activity.store(false, Ordering::Relaxed);
            }
            let mut record = self.detector.lock().get_pending_record(is_write_due);
            if record.is_none() && is_write_due && poll_index == 0 && files.is_changed().await {
                record = Some(self.detector.lock().record.clone());
            }
            let Some(record) = record else { continue };
            next_write_time = Instant::now() + interval;
            match files.write_record(&record).await {
                Ok(()) => self.detector.lock().durable_record = record,
                Err(error) => {
                    tracing::warn!(%error, "cannot store the disk generation");
                    sleep(interval).await;
                }
            }
        }
    }

    async fn run_exchanges(self: Arc<Self>) {
        let mut exchanges: BTreeMap<NodeId, Task> = BTreeMap::new();
        let mut first_activity_time = None;
        let mut polls = self.create_poll_interval();
        for poll_index in (0..POLLS_PER_INTERVAL).cycle() {
            let now = polls.tick().await;
            let peers = list_peers(&self.cluster_router.get_map(), self.node);
            let mut detector = self.detector.lock();
            if self.has_activity.load(Ordering::Relaxed) {
                let deadline =
                    *first_activity_time.get_or_insert(now) + self.options.generation_interval;
                if now >= deadline || peers.iter().all(|&peer| detector.has_answer(peer)) {
                    detector.abandon_confirmation();
                }
            }
            exchanges.retain(|_, exchange| exchange.now_or_never().is_none());
            for peer in
                peers.into_iter().filter(|&peer| detector.is_exchange_due(peer, poll_index == 0))
            {
                let start_exchange =
                    || self.environment.spawn(self.clone().exchange_generation(peer));
                exchanges.entry(peer).or_insert_with(start_exchange);
            }
        }
    }

    fn create_poll_interval(&self) -> Interval {
        let mut polls =
            tokio::time::interval(self.options.generation_interval / POLLS_PER_INTERVAL);
        polls.set_missed_tick_behavior(MissedTickBehavior::Skip);
        polls
    }

    async fn exchange_generation(self: Arc<Self>, peer: NodeId) {
        let Some(endpoint) = self.cluster_router.get_endpoint(peer) else { return };
        let generation = self.detector.lock().get_announcement(peer);
        let request = ExchangeGeneration { sender: self.node, generation };
        let deadline = Instant::now() + EXCHANGE_TIMEOUT;
        if let Ok(answer) = self.cluster_router.pool().call(&endpoint, &request, deadline).await {
            self.detector.lock().record_answer(peer, answer);
        }
    }
}

fn list_peers(map: &ClusterMap, node: NodeId) -> BTreeSet<NodeId> {
    let groups = map.raft_groups.values().filter(|members| members.contains(&node));
    groups.flatten().copied().filter(|&peer| peer != node).collect()
}
