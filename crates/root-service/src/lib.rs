//! The root group, which holds the namespace, the membership and the cluster map.
//!
//! It is not on the data path: open files stay usable while it is unavailable.

mod administration;
mod audit;
mod cache_leases;
mod cache_requests;
mod controller;
mod digest;
mod format_versions;
mod idle_timers;
mod intents;
mod lease_checks;
mod log_groups;
mod losses;
mod machine;
mod path_requests;
mod quotas;
mod reconciliation;
mod removals;
mod rename_order;
mod restricted_queries;
mod silent_holders;
mod site_probes;
mod storage_batches;
mod tag_leader;
mod tag_requests;
mod temporary_files;
pub mod token;
mod tokens;
mod trash;
mod tree_removals;
mod version_hints;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use piecelog_controller::log_loads::LogLoads;
use piecelog_controller::storage_placement::ClusterUsage;
use piecelog_proto::cluster::{ClusterMap, CounterSkip, MAX_LOG_GROUP_COUNT, NodeHealth};
use piecelog_proto::{MIN_FORMAT_VERSION, NodeId, RpcError};
use piecelog_raft::{RaftHost, Replica};
use piecelog_rpc::{Router, Secret, TokenClaims};
use piecelog_service::feature_level::{raise_feature_level, require_migrated_state};
use piecelog_service::{NodeContext, run_while_leading};

use self::controller::{Controller, announce_leader};
use self::idle_timers::IdleTimers;
pub use self::machine::RootMachine;
use self::machine::{RootCommand, RootOutput};
use self::token::sign_token;

#[derive(Clone, Debug)]
pub struct RootOptions {
    pub heartbeat_interval: Duration,
    /// A node without a heartbeat for this long is marked as down.
    pub down_timeout: Duration,
    /// A preferred leader gets its groups back once it has been up for this long.
    pub leader_return_delay: Duration,
    /// A silent mount keeps its open files for this long, or for the lease timeout if that is longer.
    pub hold_timeout: Duration,
    /// The most entries in one page of a directory listing.
    pub max_page_length: usize,
    /// The number of namespace results that are kept for retries. It must be equal on all nodes.
    pub max_result_count: usize,
    /// The cluster adds no log group beyond this number.
    pub max_log_group_count: u16,
}

impl Default for RootOptions {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(500),
            down_timeout: Duration::from_secs(3),
            leader_return_delay: Duration::from_secs(10),
            hold_timeout: Duration::from_hours(24),
            max_page_length: 2048,
            max_result_count: 100_000,
            max_log_group_count: MAX_LOG_GROUP_COUNT,
        }
    }
}

/// Serves the requests to the root group, on every node that may host a replica of it.
pub struct RootService {
    context: NodeContext,
    host: RaftHost,
    options: RootOptions,
    node_token: Secret,
    replica: RwLock<Option<Replica<RootMachine>>>,
    /// Set once this node, as a sole voter, has asked all others for their maps.
    map_comparison: tokio::sync::OnceCell<()>,
    node_timers: IdleTimers<NodeId>,
    /// For how long each node has had no working disk while most others had one.
    disk_timers: IdleTimers<NodeId>,
    /// For how long the log disk of each node has hung.
    log_disk_timers: IdleTimers<NodeId>,
    holder_timers: IdleTimers<u64>,
    intent_waiter_count: tokio::sync::watch::Sender<usize>,
    queued_intents: intents::QueuedIntents,
    recorded_renames: rename_order::RecordedRenames,
    pending_reconciliations: reconciliation::PendingGroups,
    version_hints: version_hints::VersionHints,
    storage_batches: storage_batches::StorageBatches,
    tag_leader: tag_leader::TagLeader,
    quota_leader: quotas::QuotaLeader,
    /// With the term to which they belong.
    cache_leases: Mutex<Option<(u64, cache_leases::CacheLeases)>>,
    chunk_index: Arc<tokio::sync::Mutex<piecelog_namespace::ChunkIndex>>,
    usage: Mutex<ClusterUsage>,
    log_loads: Mutex<LogLoads>,
    /// What each node has reported in this term. The controller copies it into the map.
    reported_health: Mutex<BTreeMap<NodeId, NodeHealth>>,
    /// The nodes that support a later format version than the cluster has.
    reported_format_versions: Mutex<BTreeMap<NodeId, u32>>,
    /// Locked from the comparison of an `AdminRevision` until its change is applied.
    admin_change_count: tokio::sync::Mutex<u64>,
}

impl RootService {
    pub fn new(
        context: NodeContext,
        host: RaftHost,
        options: RootOptions,
        node_token: Secret,
    ) -> Arc<Self> {
        Arc::new(Self {
            context,
            host,
            options,
            node_token,
            replica: RwLock::default(),
            map_comparison: Default::default(),
            node_timers: IdleTimers::default(),
            disk_timers: IdleTimers::default(),
            holder_timers: IdleTimers::default(),
            intent_waiter_count: Default::default(),
            queued_intents: Default::default(),
            recorded_renames: Default::default(),
            pending_reconciliations: Default::default(),
            version_hints: Default::default(),
            storage_batches: Default::default(),
            tag_leader: Default::default(),
            quota_leader: Default::default(),
            cache_leases: Mutex::default(),
            chunk_index: Arc::default(),
            usage: Mutex::default(),
            log_loads: Mutex::default(),
            reported_health: Mutex::default(),
            reported_format_versions: Mutex::default(),
            log_disk_timers: IdleTimers::default(),
            admin_change_count: Default::default(),
        })
    }

    pub fn register(self: &Arc<Self>, router: &mut Router) {
        self.register_path_requests(router);
        self.register_cache_requests(router);
        self.register_tag_requests(router);
        self.register_trash_requests(router);
        self.register_quota_requests(router);
        self.register_administration(router);
        self.register_audit_requests(router);
        self.add_peer_handler(router, Self::release_holds);
        router.add_async_handler(self, Self::get_file_permissions);
        router.add_async_handler(self, Self::reconcile_group);
        router.add_async_handler(self, Self::repeat_deletions);
        piecelog_service::register_forwarding(router, &self.context);
    }

    pub fn set_replica(&self, replica: Option<Replica<RootMachine>>) {
        *self.replica.write() = replica;
    }

    /// Publishes each map that `replica` applies, and performs the duties of the root leader.
    pub async fn run_replica(self: Arc<Self>, replica: Replica<RootMachine>) {
        let publish_maps = async {
            let mut applied_index = replica.watch_applied_index();
            applied_index.mark_changed();
            while applied_index.changed().await.is_ok() {
                self.publish_map(&replica);
            }
        };
        let (service, replica) = (&self, &replica);
        let lead = run_while_leading(replica, |term| async move {
            raise_feature_level(replica, term, MIN_FORMAT_VERSION).await;
            tokio::join!(
                Controller::new(service, replica, term).run(),
                announce_leader(&service.context),
                removals::drop_departed_nodes(&service.context, replica, term),
                service.form_log_groups(),
                losses::verify_losses(&service.context, replica),
                async {
                    // `record_token_key` fails only if the leadership ends.
                    let _ = service.record_token_key().await;
                },
                intents::drive_intents(service, replica),
                service.expire_trash(replica, term),
                service.drive_tree_removals(replica),
                service.lead_quotas(replica, term),
                service.drive_reconciliations(replica, term),
                intents::expire_spare_files(&service.context, replica),
                service.record_renames(replica),
                service.maintain_caches(replica),
                service.lead_directory_tags(replica, term),
                service.withdraw_announcements(replica),
                service.remove_abandoned_files()
            );
        });
        tokio::join!(publish_maps, lead, site_probes::monitor_sites(&service.context, replica));
    }

    /// Begins the epoch `epoch_id` with this node as the only voter, and returns its admin token.
    pub async fn force_sole_voter(
        &self,
        map: Arc<ClusterMap>,
        epoch_id: u64,
        skip: CounterSkip,
    ) -> Result<Secret, RpcError> {
        let replica = self.get_any_replica()?;
        replica.force_sole_voter(RootCommand::BeginEpoch { map, epoch_id, skip }).await?;
        self.publish_map(&replica);
        let epoch = replica.read_state().membership.map.epoch;
        Ok(sign_token(&TokenClaims::new_admin(epoch), &self.node_token))
    }

    pub fn get_applied_map(&self) -> Result<Arc<ClusterMap>, RpcError> {
        Ok(self.get_any_replica()?.read_state().membership.map.clone())
    }

    fn publish_map(&self, replica: &Replica<RootMachine>) {
        if replica.require_undiverged_state().is_ok() {
            let map = replica.read_state().membership.map.clone();
            self.context.cluster_router.install_map(map);
        }
    }

    fn get_replica(&self) -> Result<Replica<RootMachine>, RpcError> {
        let replica = self.get_any_replica()?;
        replica.require_undiverged_state()?;
        self.require_newest_state(&replica).map(|()| replica)
    }

    /// A sole voter creates every map of its epoch, so a later map shows that it is an old copy.
    fn require_newest_state(&self, replica: &Replica<RootMachine>) -> Result<(), RpcError> {
        if !replica.is_sole_voter() {
            return Ok(());
        }
        let known_map = self.context.cluster_router.get_map();
        let own_map = replica.read_state().membership.map.clone();
        if known_map.epoch != own_map.epoch || known_map.version <= own_map.version {
            return Ok(());
        }
        Err(RpcError::Refused(format!(
            "the only voter of the root group has map version {}, but version {} exists",
            own_map.version, known_map.version
        )))
    }

    /// Must precede each request that makes a log group give up data. A later recovery may replace the
    /// state of a sole voter with one that needs the data.
    fn require_second_voter(&self) -> Result<(), RpcError> {
        match self.get_any_replica()?.is_sole_voter() {
            true => {
                Err(RpcError::Refused("the only voter of the root group deletes nothing".into()))
            }
            false => Ok(()),
        }
    }

    /// Like [`Self::get_replica`], but a sole voter first asks all nodes for their maps, once.
    async fn get_checked_replica(&self) -> Result<Replica<RootMachine>, RpcError> {
        if self.get_any_replica()?.is_sole_voter() {
            let fetch_map = async || drop(self.context.cluster_router.fetch_newest_map().await);
            Box::pin(self.map_comparison.get_or_init(fetch_map)).await;
        }
        self.get_replica()
    }

    /// Also returns a diverged replica, from which an operator may recover the group.
    fn get_any_replica(&self) -> Result<Replica<RootMachine>, RpcError> {
        self.replica.read().clone().ok_or(RpcError::StaleMap)
    }

    /// Returns the replica if it believes that it leads, which takes no round trip.
    fn get_leading_replica(&self) -> Result<Replica<RootMachine>, RpcError> {
        let replica = self.get_replica()?;
        let leadership = replica.get_leadership();
        let leader = leadership.leader.filter(|&leader| leader != self.context.node_id);
        if !leadership.is_leading {
            return Err(RpcError::NotLeader { leader });
        }
        require_migrated_state(&replica).map(|()| replica)
    }

    /// Runs `query` on a state that reflects every command committed before the call.
    async fn query_latest<T>(&self, query: impl FnOnce(&RootMachine) -> T) -> Result<T, RpcError> {
        let replica = self.get_checked_replica().await?;
        replica.wait_for_read_barrier().await?;
        require_migrated_state(&replica)?;
        Ok(query(&replica.read_state()))
    }

    /// When this returns, the map that the node serves reflects `command`.
    async fn execute_command(&self, command: RootCommand) -> Result<RootOutput, RpcError> {
        let replica = self.get_checked_replica().await?;
        let output = replica.execute(command).await?;
        self.publish_map(&replica);
        output
    }
}
