//! Opens the services of a node's roles, and runs their background work.

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::{OptionFuture, join};
use piecelog_proto::cluster::{NodeHealth, NodeState};
use piecelog_proto::consensus::VerifyRaftFiles;
use piecelog_proto::control::AnnounceMember;
use piecelog_proto::disks::{DiskStatus, GetLogDiskFault, ListDisks, LogDiskFault};
use piecelog_proto::load::GetLoad;
use piecelog_proto::statistics::GetRequestStatistics;
use piecelog_rpc::Router;
use piecelog_runtime::{DiskSpace, Environment, Task};
use piecelog_service::NodeContext;
use piecelog_storage_service::StorageService;

use crate::address_exchange::AddressExchange;
use crate::address_history::AddressHistory;
use crate::authentication::TokenAuthenticator;
use crate::compaction::run_compaction;
use crate::data_directories::DataDirectories;
use crate::formation::{Formation, check_conflict_record};
use crate::identity_scrub::IdentityScrubber;
use crate::map_service::MapService;
use crate::peer_router::create_cluster_router;
use crate::replicas::ReplicaManager;
use crate::{NodeConfig, NodeError, NodeOptions};

pub(crate) struct Services {
    pub(crate) context: NodeContext,
    pub(crate) authenticator: Arc<TokenAuthenticator>,
    pub(crate) maps: Arc<MapService>,
    /// `None` without the log role.
    pub(crate) replicas: Option<Arc<ReplicaManager>>,
    /// `None` without the storage role.
    pub(crate) storage: Option<StorageService>,
    _compactor: Option<Task>,
    address_exchange: Arc<AddressExchange>,
    formation: Arc<Formation>,
    identity_scrubber: Arc<IdentityScrubber>,
    _identity_scrub: Task,
    directories: Arc<DataDirectories>,
}

impl Services {
    pub(crate) async fn open(
        environment: &Environment,
        config: &NodeConfig,
        options: &NodeOptions,
    ) -> Result<Arc<Self>, NodeError> {
        let directories = Arc::new(DataDirectories::open(environment.clone(), config).await?);
        check_conflict_record(&directories).await?;
        let identity = directories.load_identity(&config.name).await?;
        let context = NodeContext {
            environment: environment.clone(),
            node_id: identity.node_id,
            data_directories: directories.list_paths(),
            cluster_router: create_cluster_router(environment, config, identity.node_id)?,
        };
        if let Some(map) = directories.load_map().await? {
            context.cluster_router.install_map(map);
        }
        let (address, map) = (config.address.as_str().into(), context.cluster_router.get_map());
        let (node, machine_id) = (context.node_id, options.machine_id.clone());
        let addresses =
            AddressHistory::open(directories.clone(), node, address, machine_id, &map).await?;
        let directory = directories.get_identity_directory(context.node_id);
        let roles = config.roles;
        let (replicas, storage) = join(
            OptionFuture::from(
                roles.log.then(|| ReplicaManager::open(&context, config, options, &directory)),
            ),
            OptionFuture::from(roles.storage.then(|| {
                let unopened = directories.take_unopened_directories(&context.cluster_router);
                StorageService::start(&context, unopened, options.storage.clone())
            })),
        )
        .await;
        let heartbeat_interval = options.root.heartbeat_interval;
        let replicas = replicas.transpose()?;
        // From format version 3, only an operator causes a missing address record.
        if !map.has_format_version(3)
            && replicas.as_ref().is_some_and(|role| !role.witness.is_original())
        {
            addresses.mark_as_copy().await;
        }
        let formation =
            Formation::new(context.clone(), config.clone(), directories.clone(), identity, options);
        let identity_scrubber = IdentityScrubber::new(directories.clone(), formation.clone());
        let storage = storage.transpose()?;
        let compactor = storage.as_ref().filter(|_| options.compactor.max_bytes_per_second > 0);
        let compactor = compactor.map(|storage| {
            let activity = storage.share_log_activity();
            environment.spawn(run_compaction(context.clone(), activity, options.compactor.clone()))
        });
        Ok(Arc::new(Self {
            address_exchange: AddressExchange::new(
                context.clone(),
                config,
                addresses.clone(),
                replicas.clone(),
            ),
            replicas,
            storage,
            _compactor: compactor,
            authenticator: TokenAuthenticator::new(context.clone(), config.cluster.token.clone()),
            formation,
            _identity_scrub: environment.spawn(identity_scrubber.clone().scrub_identity()),
            identity_scrubber,
            maps: MapService::new(
                context.clone(),
                config.describe_node(),
                addresses,
                heartbeat_interval,
            ),
            context,
            directories,
        }))
    }

    pub(crate) fn list_disks(&self) -> Vec<DiskStatus> {
        let disks = self.storage.iter().flat_map(StorageService::list_disks);
        disks.chain(self.directories.failed_disks.clone()).collect()
    }

    fn get_health(&self) -> NodeHealth {
        NodeHealth {
            has_failed_storage: self.storage.iter().any(|role| role.have_all_disks_failed()),
            log_disk_fault: self.get_log_disk_fault(),
        }
    }

    pub(crate) fn get_log_disk_fault(&self) -> Option<LogDiskFault> {
        *self.replicas.as_ref()?.disk_fault.lock()
    }

    /// Returns the space of the file system with the Raft logs, or `None` without the log role.
    pub(crate) async fn read_log_disk_space(&self) -> Option<DiskSpace> {
        self.replicas.as_ref()?;
        let directory = self.directories.get_identity_directory(self.context.node_id);
        self.context.environment.file_system().get_disk_space(&directory).await.ok()
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        let mut router = Router::new(self.context.environment.clone());
        router.add_handler(self, |services, ListDisks {}, _, responder| {
            responder.respond(Ok(services.list_disks()))
        });
        router.add_handler(self, |services, GetLogDiskFault {}, _, responder| {
            responder.respond(Ok(services.get_log_disk_fault()))
        });
        router.add_handler(
            &router.statistics().clone(),
            |statistics, GetRequestStatistics {}, _, responder| {
                responder.respond(Ok(statistics.list_methods()));
            },
        );
        router.add_async_handler(&router.load_table().clone(), async |table, GetLoad {}| {
            Ok(table.compute_rates())
        });
        piecelog_rpc::register_relay(&mut router, &self.context.cluster_router);
        router.add_async_handler(self, |services, VerifyRaftFiles {}| async move {
            let mut paths = Vec::from_iter(services.identity_scrubber.verify_identity().await);
            if let Some(replicas) = &services.replicas {
                paths.extend(replicas.host.verify_files().await);
            }
            Ok(paths.iter().map(|path| path.display().to_string()).collect())
        });
        self.formation.register(&mut router);
        router.add_async_handler(self, |services, AnnounceMember { member }| async move {
            services.formation.check_announcer(&member).await?;
            services.maps.check_registration(member).await
        });
        self.address_exchange.register(&mut router);
        self.maps.register(&mut router);
        if let Some(replicas) = &self.replicas {
            replicas.register(&mut router);
        }
        if let Some(storage) = &self.storage {
            storage.register(&mut router);
        }
        router
    }

    pub(crate) async fn run(self: Arc<Self>) -> Result<Infallible, NodeError> {
        let founding = self.formation.obtain_record().await?;
        self.directories.claim_directories(founding.map.formation_id).await?;
        self.context.cluster_router.install_map(founding.map.clone());
        let run_replicas = self.replicas.as_ref().map(|role| role.run(&self.formation, &founding));
        tokio::select! {
            biased;
            Some(result) = OptionFuture::from(run_replicas) => {
                Ok(result?)
            }
            state = self.maps.run_heartbeats(|| self.get_health()) => match state? {
                NodeState::Removed => Err(NodeError::Removed),
                _ => { self.identity_scrubber.discard_identity().await?; Err(NodeError::IdentityLost) }
            },
            never = self.maps.run_map_cache(&self.directories) => Ok(never),
            error = self.formation.wait_for_conflict() => Err(error),
            never = self.address_exchange.run() => Ok(never),
            never = self.authenticator.run_revocations() => Ok(never),
        }
    }
}
