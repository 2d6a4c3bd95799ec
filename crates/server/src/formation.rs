//! Forms the cluster exactly once, and gives every node the founding record.
//!
//! The first seed is the coordinator. It forms the cluster only if an operator has started a seed
//! with `--new-cluster`, and every seed answers that it has no founding record. Nodes with empty
//! disks therefore never start a second cluster: they wait for a member, and join under new IDs.
//!
//! If an operator forms a second cluster by mistake, its nodes stop for good as soon as the root
//! leader of the first announces itself.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use piecelog_controller::storage_commands::apply_storage_commands;
use piecelog_controller::storage_placement::{ClusterUsage, plan_storage_commands};
use piecelog_controller::validation::{validate_log_nodes, validate_role_counts};
use piecelog_controller::voter_placement::{compute_min_group_count, place_initial_groups};
use piecelog_legacy::ValueKind;
use piecelog_proto::cluster::{ClusterMap, Endpoint, NodeInfo};
use piecelog_proto::codec::DecodeError;
use piecelog_proto::control::{FormationState, FoundingRecord, GetFormationState};
use piecelog_proto::{FORMAT_VERSION, NodeId, Result, RpcError, require};
use piecelog_rpc::Router;
use piecelog_runtime::control_file::ControlValue;
use piecelog_service::NodeContext;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, SetOnce};
use tokio::time::Instant;

use crate::config::are_distinct;
use crate::data_directories::{DataDirectories, Identity};
use crate::provisioning::generate_id;
use crate::{NodeConfig, NodeError, NodeOptions};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// How many random seeds, and how many random members, a node asks at a time.
const SAMPLE_COUNT: usize = 2;
const CONFLICT_FILE: &str = "earlier-cluster";

/// The address of a member of an earlier formation.
#[derive(Serialize, Deserialize)]
struct ConflictRecord(Arc<str>);

impl ControlValue for ConflictRecord {
    const MAGIC: [u8; 8] = *b"PLGEARLY";

    fn convert_legacy_value(body: &mut &[u8]) -> Result<Vec<u8>, DecodeError> {
        ValueKind::ConflictRecord.convert_value(body)
    }
}

/// Fails if an earlier formation has stopped this node, so that a restart cannot revive its cluster.
pub(crate) async fn check_conflict_record(directories: &DataDirectories) -> Result<(), NodeError> {
    match directories.read_value(CONFLICT_FILE).await? {
        Some(ConflictRecord(address)) => Err(NodeError::SecondFormation { address }),
        None => Ok(()),
    }
}

pub(crate) struct Formation {
    context: NodeContext,
    config: NodeConfig,
    directories: Arc<DataDirectories>,
    /// Stays locked while the identity is written, so that no answer precedes durability.
    state: Mutex<State>,
    /// Whether the operator has asked this process to form the cluster.
    is_new_cluster: bool,
    max_log_group_count: u16,
    /// The address of a member of an earlier formation that lists this node's address.
    earlier_member: SetOnce<Arc<str>>,
}

struct State {
    identity: Identity,
    /// The number of times that this node has told a coordinator that it has no record.
    denial_count: u64,
}

/// What one round of requests to the seeds found.
enum PollResult {
    Formed(FoundingRecord),
    Unformed { nodes: BTreeMap<NodeId, NodeInfo>, errors: Vec<String> },
}

impl Formation {
    pub(crate) fn new(
        context: NodeContext,
        config: NodeConfig,
        directories: Arc<DataDirectories>,
        identity: Identity,
        options: &NodeOptions,
    ) -> Arc<Self> {
        let state = Mutex::new(State { identity, denial_count: 0 });
        Arc::new(Self {
            context,
            config,
            directories,
            state,
            is_new_cluster: options.is_new_cluster,
            max_log_group_count: options.root.max_log_group_count,
            earlier_member: SetOnce::new(),
        })
    }

    pub(crate) fn register(self: &Arc<Self>, router: &mut Router) {
        router.add_async_handler(self, Self::get_state);
    }

    async fn get_state(
        self: Arc<Self>,
        request: GetFormationState,
    ) -> Result<FormationState, RpcError> {
        let mut state = self.state.lock().await;
        if let Some(founding) = &state.identity.founding {
            return Ok(FormationState::Formed(founding.clone()));
        }
        self.check_unused().map_err(RpcError::Refused)?;
        state.denial_count += u64::from(request.is_from_coordinator);
        Ok(FormationState::Unformed {
            node: self.context.node_id,
            info: self.config.describe_node(),
            is_new_cluster: self.is_new_cluster,
        })
    }

    /// Notes whether `member`, which has announced itself, belongs to an earlier formation.
    pub(crate) async fn check_announcer(&self, member: &Endpoint) -> Result<(), RpcError> {
        let Some(own) = self.state.lock().await.identity.founding.clone() else { return Ok(()) };
        let request = GetFormationState { is_from_coordinator: false };
        if let FormationState::Formed(other) = self.context.call_node(member, &request).await?
            && other.unix_ms < own.unix_ms
        {
            let _ = self.earlier_member.set(member.address.clone());
        }
        Ok(())
    }

    pub(crate) async fn wait_for_conflict(&self) -> NodeError {
        let address = self.earlier_member.wait().await.clone();
        let record = ConflictRecord(address.clone());
        if let Err(error) = self.directories.write_value(CONFLICT_FILE, &record).await {
            tracing::warn!(%error, "cannot store the address of the earlier cluster");
        }
        NodeError::SecondFormation { address }
    }

    /// Returns the founding record once it is durable on this node.
    pub(crate) async fn obtain_record(&self) -> Result<FoundingRecord, NodeError> {
        let start_time = Instant::now();
        let mut report_time = start_time + REPORT_INTERVAL;
        loop {
            let denial_count = match &*self.state.lock().await {
                State { identity: Identity { founding: Some(founding), .. }, .. } => {
                    return Ok(founding.clone());
                }
                state => state.denial_count,
            };
            match self.poll_seeds().await {
                PollResult::Formed(founding) => self.adopt_record(founding, denial_count).await?,
                PollResult::Unformed { nodes, errors }
                    if self.is_coordinator() && errors.is_empty() =>
                {
                    self.adopt_record(self.create_record(nodes)?, denial_count).await?;
                }
                PollResult::Unformed { errors, .. } => {
                    if Instant::now() >= report_time {
                        report_time = Instant::now() + REPORT_INTERVAL;
                        tracing::warn!(
                            ?errors,
                            "waiting for a member of the cluster; to form a new cluster, run all \
                             seeds, and start one of them with --new-cluster"
                        );
                    }
                    let interval = start_time.elapsed() / 8;
                    tokio::time::sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
                }
            }
        }
    }

    pub(crate) fn get_node_id(&self) -> NodeId {
        self.context.node_id
    }

    /// Stores the identity again, because its file is damaged.
    pub(crate) async fn rewrite_identity(&self) -> io::Result<()> {
        self.directories.store_identity(&self.state.lock().await.identity).await
    }

    pub(crate) async fn has_founded_groups(&self) -> bool {
        self.state.lock().await.identity.has_founded_groups
    }

    pub(crate) async fn record_founded_groups(&self) -> io::Result<()> {
        let identity = &mut self.state.lock().await.identity;
        identity.has_founded_groups = true;
        self.directories.store_identity(identity).await
    }

    /// A node that has lost its identity, but not all of its data, must not help to form a cluster.
    fn check_unused(&self) -> Result<(), String> {
        let name = &self.config.name;
        if let Some(directory) = self.directories.find_used_directory() {
            Err(format!("{directory:?} on {name:?} has the data of a formed cluster"))
        } else if self.context.cluster_router.get_map().version > 0 {
            Err(format!("{name:?} has the map of a formed cluster"))
        } else {
            Ok(())
        }
    }

    fn is_coordinator(&self) -> bool {
        self.config.address == self.config.cluster.seeds[0]
    }

    async fn poll_seeds(&self) -> PollResult {
        let request = GetFormationState { is_from_coordinator: self.is_coordinator() };
        let mut calls: FuturesUnordered<_> = self
            .select_addresses()
            .into_iter()
            .map(|address| Endpoint { node: None, address })
            .map(|endpoint| self.context.call_node(&endpoint, &request))
            .collect();
        let (mut nodes, mut errors) = (BTreeMap::new(), Vec::from_iter(self.check_unused().err()));
        let mut is_requested = self.is_new_cluster;
        while let Some(result) = calls.next().await {
            match result {
                Ok(FormationState::Formed(founding)) => return PollResult::Formed(founding),
                Ok(FormationState::Unformed { node, info, is_new_cluster }) => {
                    is_requested |= is_new_cluster;
                    nodes.insert(node, info);
                }
                Err(error) => errors.push(error.to_string()),
            }
        }
        if self.is_coordinator() && !is_requested {
            errors.push("no seed was started with --new-cluster".into());
        }
        PollResult::Unformed { nodes, errors }
    }

    /// The coordinator asks all other seeds. Any node also asks members that it has heard of.
    fn select_addresses(&self) -> Vec<Arc<str>> {
        let (coordinator, others) = self.config.cluster.seeds.split_at(1);
        let rng = &mut self.context.environment.create_rng();
        let seeds: Vec<_> = match self.is_coordinator() {
            true => others.iter().collect(),
            false => others.choose_multiple(rng, SAMPLE_COUNT).chain(coordinator).collect(),
        };
        let map = self.context.cluster_router.get_map();
        let members = map.nodes.values().map(|info| info.address.clone());
        let seeds = seeds.into_iter().map(|seed| seed.as_str().into());
        seeds.chain(members.choose_multiple(rng, SAMPLE_COUNT)).collect()
    }

    fn create_record(&self, other_seeds: BTreeMap<NodeId, NodeInfo>) -> Result<FoundingRecord> {
        let mut map = ClusterMap { nodes: other_seeds, ..ClusterMap::default() };
        let settings = &self.config.initial_settings;
        map.nodes.insert(self.context.node_id, self.config.describe_node());
        let names: Vec<_> = map.nodes.values().map(|info| &info.name).collect();
        require!(are_distinct(&names), "the names {names:?} of the seeds must be distinct");
        validate_role_counts(map.nodes.values().map(|info| info.roles))?;
        map.format_version = FORMAT_VERSION;
        map.formation_id = generate_id(&self.context.environment);
        map.epoch.id = map.formation_id;
        map.settings = settings.to_cluster_settings();
        validate_log_nodes(map.nodes.values(), map.settings.log_replica_count)?;
        let min_group_count = compute_min_group_count(&map).min(self.max_log_group_count);
        place_initial_groups(&mut map, settings.log_group_count.max(min_group_count));
        let commands = plan_storage_commands(&map, &BTreeSet::new(), &ClusterUsage::new());
        apply_storage_commands(&mut map, &commands);
        map.record_changes(&ClusterMap::default());
        tracing::info!(node_count = map.nodes.len(), "forming the cluster");
        Ok(FoundingRecord { map: Arc::new(map), unix_ms: self.context.environment.get_unix_ms() })
    }

    /// Has no effect if this node has denied having a record since it asked for `founding`. The
    /// sender may have been wiped in between, and its successor may be forming the cluster anew.
    async fn adopt_record(&self, founding: FoundingRecord, denial_count: u64) -> io::Result<()> {
        let mut state = self.state.lock().await;
        if state.denial_count == denial_count {
            let identity = Identity { founding: Some(founding), ..state.identity.clone() };
            self.directories.store_identity(&identity).await?;
            state.identity = identity;
        }
        Ok(())
    }
}
