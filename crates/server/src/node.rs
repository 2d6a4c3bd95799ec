//! Starts and stops a node.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use piecelog_compactor::{SchedulerOptions, WorkerOptions};
use piecelog_history::HistoryOptions;
use piecelog_proto::usage::NodeUsage;
use piecelog_raft::RaftOptions;
use piecelog_rpc::{ClusterAccess, Server, ServerIdentity, ServerOptions};
use piecelog_runtime::{Environment, Listener, Task};
use piecelog_service::NodeContext;
use piecelog_storage_service::StorageOptions;
use piecelog_witness::WitnessOptions;
use tokio::time::timeout;

use crate::monitoring::{Monitor, NodeReport};
use crate::services::Services;
use crate::{Limits, NodeConfig, NodeError, RootOptions};

/// The limits for the two steps of a graceful shutdown.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);
const LAST_HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(200);

/// Sizes and intervals, which tests make small. [`NodeConfig::limits`] overrides some of them.
#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    /// Lets the seeds form a cluster if none of them has belonged to one. It must be true only at
    /// the first start, because seeds that have all lost their disks would form a second cluster.
    pub is_new_cluster: bool,
    /// Distinguishes this machine from one that has a block-level clone of its data directory.
    pub machine_id: Option<String>,
    /// The default of `limits.memory`.
    pub available_memory_bytes: Option<u64>,
    pub server: ServerOptions,
    pub raft: RaftOptions,
    pub witness: WitnessOptions,
    pub root: RootOptions,
    pub history: HistoryOptions,
    pub storage: StorageOptions,
    pub scheduler: SchedulerOptions,
    pub compactor: WorkerOptions,
}

impl NodeOptions {
    /// Lowers the limits of connections and cached files, so that they leave 3/16 of
    /// `descriptor_limit` for the Raft log, new volumes and the connections of other nodes.
    pub fn apply_descriptor_limit(&mut self, descriptor_limit: usize, disk_count: usize) {
        for (count, divisor) in [
            (&mut self.server.max_client_connection_count, 2),
            (&mut self.server.max_handshake_count, 16),
            (&mut self.storage.store.max_open_file_count, 4 * disk_count.max(1)),
        ] {
            *count = descriptor_limit.div_ceil(divisor).min(*count);
        }
    }

    fn apply_limits(&mut self, limits: &Limits, disk_count: usize) {
        if let Some(byte_count) = limits.memory.map(|size| size.0).or(self.available_memory_bytes) {
            self.storage.apply_memory_limit(byte_count, disk_count);
        }
        let store = &mut self.storage.store;
        store.capacity_bytes = limits.disk_capacity.map(|size| size.0).or(store.capacity_bytes);
        for (rate, limit) in [
            (&mut self.compactor.max_bytes_per_second, limits.compaction_rate),
            (&mut self.storage.repair_bytes_per_second, limits.repair_rate),
            (&mut self.storage.scrub_bytes_per_second, limits.scrub_rate),
        ] {
            *rate = limit.map_or(*rate, |limit| limit.0);
        }
    }
}

/// A running node. Dropping it stops it abruptly.
pub struct Node {
    server: Arc<Server>,
    main_task: Task<Result<Infallible, NodeError>>,
    _monitor_task: Option<Task>,
    services: Arc<Services>,
}

impl Node {
    /// Returns once the node listens. It then forms or joins the cluster in the background.
    pub async fn start(
        environment: Environment,
        config: NodeConfig,
        mut options: NodeOptions,
    ) -> Result<Self, NodeError> {
        config.validate()?;
        options.apply_limits(&config.limits, config.data_directories.len());
        let services = Services::open(&environment, &config, &options).await?;
        let address = config.listen_address.as_ref().unwrap_or(&config.address);
        let (cluster_id, node_id) = (config.cluster.cluster_id, services.context.node_id);
        let router = services.create_router();
        let statistics = router.statistics().clone();
        let server = Arc::new(Server::start(
            open_listener(&environment, address).await?,
            ServerIdentity { cluster_id, node_id, certificate: config.tls },
            services.authenticator.clone(),
            router,
            options.server,
        )?);
        let mut monitor_task = None;
        if let Some(address) = &config.metrics_address {
            let listener = open_listener(&environment, address).await?;
            let monitor = Arc::new(Monitor {
                services: services.clone(),
                server: server.clone(),
                statistics,
            });
            monitor_task = Some(environment.spawn(monitor.serve_connections(listener)));
        }
        tracing::info!(%node_id, name = config.name, address, "the node is listening");
        let main_task = environment.spawn(services.clone().run());
        Ok(Self { server, main_task, _monitor_task: monitor_task, services })
    }

    pub fn context(&self) -> &NodeContext {
        &self.services.context
    }

    /// Returns why the node does not count fully toward all of its groups, or nothing if it does.
    pub fn list_problems(&self) -> Vec<String> {
        NodeReport::collect(&self.services).list_problems()
    }

    /// Returns the space of the node's pieces, or `None` without the storage role.
    pub fn measure_usage(&self) -> Option<NodeUsage> {
        Some(self.services.storage.as_ref()?.measure_usage())
    }

    /// Resolves, once, when the node cannot continue. The process should then exit.
    pub async fn wait_for_failure(&mut self) -> NodeError {
        let Err(error) = (&mut self.main_task).await;
        error
    }

    /// Uses the seeds, the certificate and the trusted CAs of `config` for all later connections.
    /// An error leaves all of them unchanged.
    pub fn reload_config(&self, config: &NodeConfig) -> Result<(), NodeError> {
        let pool = self.context().cluster_router.pool();
        let set_access = |access: &ClusterAccess| {
            if let Some(replicas) = &self.services.replicas {
                replicas.raft_router.pool().set_access(access.clone())?;
            }
            pool.set_access(access.clone())
        };
        let old_access = pool.get_access();
        // `set_access` refuses another `cluster_id`.
        let (cluster_id, seeds) = (config.cluster.cluster_id, config.cluster.seeds.clone());
        let mut access = ClusterAccess { cluster_id, seeds, ..ClusterAccess::clone(&old_access) };
        let tls = config.tls.as_ref().zip(config.cluster.ca_certificate.as_ref());
        if let Some((_, trusted)) = tls {
            access.ca_certificate = Some(trusted.clone());
        }
        set_access(&access)?;
        if let Some((certificate, _)) = tls
            && let Err(error) = self.server.set_certificate(certificate)
        {
            set_access(&old_access)?;
            return Err(error.into());
        }
        Ok(())
    }

    /// Passes the leadership of all groups to other nodes, reports the node as down, and stops.
    pub async fn shut_down(self) {
        if let Some(replicas) = &self.services.replicas {
            let _ = timeout(HANDOVER_TIMEOUT, replicas.hand_over_leadership()).await;
        }
        drop(self.main_task);
        let _ = timeout(LAST_HEARTBEAT_TIMEOUT, self.services.maps.send_heartbeat(None)).await;
        tracing::info!("the node has stopped");
    }
}

async fn open_listener(
    environment: &Environment,
    address: &str,
) -> Result<Box<dyn Listener>, NodeError> {
    let listener = environment.network().listen(address).await;
    listener.map_err(|cause| NodeError::Listen { address: address.into(), cause })
}
