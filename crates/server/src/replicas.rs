//! Opens and removes Raft replicas, so that a node hosts those that the cluster map assigns to it.
//!
//! A replica is removed only after a linearizable read from the root group shows that the node is
//! not a host, because a restarted node's map can be older than its replicas. The group itself must
//! confirm that too, because a root group that was recovered from one member can be outdated.

mod disk_faults;
mod leader;
mod leader_watches;
mod load_reports;
mod recovery;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use piecelog_log_service::{LogMachine, LogService};
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::consensus::{GetReplicaStatus, ReplicaStatus};
use piecelog_proto::control::{
    FoundingRecord, GetGroupAssignment, ReachesSuitableLeader, WaitForReplicas,
};
use piecelog_proto::disks::LogDiskFault;
use piecelog_proto::membership::RecoverGroups;
use piecelog_proto::{GroupId, NodeId, RpcError};
use piecelog_raft::{GroupOrigin, RaftHost, Replica, StateMachine};
use piecelog_root_service::{RootMachine, RootService};
use piecelog_rpc::{ClusterRouter, Router};
use piecelog_runtime::Task;
use piecelog_service::audit::spawn_audited;
use piecelog_service::{CALL_TIMEOUT, NodeContext};
use piecelog_witness::DiskWitness;
use tokio::sync::watch;
use tokio::time::timeout;

use self::leader::{LeaderDuties, find_suitable_leader};
use self::leader_watches::LeaderWatches;
use crate::formation::Formation;
use crate::peer_router::create_cluster_router;
use crate::{NodeConfig, NodeError, NodeOptions};

const REMOVAL_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The services of the log role.
pub(crate) struct ReplicaManager {
    context: NodeContext,
    options: NodeOptions,
    directory: PathBuf,
    pub(crate) disk_fault: parking_lot::Mutex<Option<LogDiskFault>>,
    pub(crate) host: RaftHost,
    /// Has connections that only Raft uses, so that bulk data never delays its messages.
    pub(crate) raft_router: ClusterRouter,
    node_name: String,
    pub(crate) witness: DiskWitness,
    root_service: Arc<RootService>,
    pub(crate) log_service: Arc<LogService>,
    log_replicas: Mutex<BTreeMap<GroupId, Replica<LogMachine>>>,
    leader_watches: Arc<LeaderWatches>,
    /// The empty replicas that a recovery needs in the founding state, each with its voters.
    groups_to_refound: Mutex<BTreeMap<GroupId, Vec<NodeId>>>,
    /// The latest map version whose assignments are in effect.
    reconciled_version: watch::Sender<u64>,
    /// Every replica has a receiver, which it drops once this is true and it does not lead.
    is_stopping: watch::Sender<bool>,
}

/// The background tasks of each open replica.
type OpenReplicas = BTreeMap<GroupId, Vec<Task>>;

impl ReplicaManager {
    /// Recovers the write-ahead log under `directory`. [`Self::run`] opens the replicas.
    pub(crate) async fn open(
        context: &NodeContext,
        config: &NodeConfig,
        options: &NodeOptions,
        directory: &Path,
    ) -> Result<Arc<Self>, NodeError> {
        let (environment, node) = (&context.environment, context.node_id);
        let consensus_loop =
            environment.clone().bind_to_event_loop(environment.get_consensus_loop_index());
        let raft_router = create_cluster_router(&consensus_loop, config, node)?;
        raft_router.install_map(context.cluster_router.get_map());
        let witness = DiskWitness::open(
            environment.clone(),
            &directory.join("witness"),
            node,
            raft_router.clone(),
            options.witness.clone(),
        )
        .await?;
        let host = RaftHost::open(
            environment.clone(),
            &directory.join("raft"),
            node,
            raft_router.clone(),
            witness.clone(),
            options.raft.clone(),
        )
        .await?;
        let node_token = config.cluster.token.clone();
        Ok(Arc::new(Self {
            root_service: RootService::new(
                context.clone(),
                host.clone(),
                options.root.clone(),
                node_token,
            ),
            log_service: LogService::new(context.clone(), options.scheduler.clone()),
            context: context.clone(),
            options: options.clone(),
            directory: directory.to_owned(),
            disk_fault: Default::default(),
            host,
            node_name: config.name.clone(),
            witness,
            raft_router,
            log_replicas: Mutex::default(),
            leader_watches: Arc::new(LeaderWatches { node, groups: Mutex::default() }),
            groups_to_refound: Mutex::default(),
            reconciled_version: watch::Sender::default(),
            is_stopping: watch::Sender::default(),
        }))
    }

    pub(crate) fn register(self: &Arc<Self>, router: &mut Router) {
        self.host.register_methods(router, self.node_name.clone());
        self.witness.register_methods(router);
        self.root_service.register(router);
        self.log_service.register(router);
        router.add_async_handler(&self.leader_watches, LeaderWatches::wait_for_leader);
        router.add_async_handler(self, Self::wait_for_replicas);
        router.add_async_handler(self, async |manager, ReachesSuitableLeader { group }| {
            Ok(find_suitable_leader(&manager.context, group).await.is_some())
        });
        router.add_handler(self, |manager, request: RecoverGroups, _, responder| {
            let detail = if request.is_root { "the root group" } else { "log groups" };
            let (router, recovery) =
                (&manager.context.cluster_router, manager.clone().recover_groups(request));
            spawn_audited(router, responder, ("node recover", detail.into(), None), recovery);
        });
    }

    async fn wait_for_replicas(
        self: Arc<Self>,
        WaitForReplicas { map_version }: WaitForReplicas,
    ) -> Result<(), RpcError> {
        let mut versions = self.reconciled_version.subscribe();
        if timeout(CALL_TIMEOUT, versions.wait_for(|&version| version >= map_version))
            .await
            .is_err()
        {
            return Err(RpcError::Refused(format!("map version {map_version} has not arrived")));
        }
        // A new voter with a full disk could exhaust its reserve, and stall the group.
        if self.host.is_disk_full().await {
            return Err(piecelog_proto::format_error!(NoSpace, "the log disk is full").into());
        }
        Ok(())
    }

    /// Returns once other nodes lead all groups.
    pub(crate) async fn hand_over_leadership(&self) {
        self.is_stopping.send_replace(true);
        self.is_stopping.closed().await;
    }

    /// Fails when the disk does.
    pub(crate) async fn run(
        &self,
        formation: &Formation,
        founding: &FoundingRecord,
    ) -> io::Result<Infallible> {
        tokio::select! {
            biased;
            error = self.host.wait_for_failure() => Err(error),
            never = self.detect_disk_faults() => Ok(never),
            result = self.forward_maps() => result,
            result = self.follow_map(formation, founding) => result,
        }
    }

    async fn forward_maps(&self) -> io::Result<Infallible> {
        let mut maps = self.context.cluster_router.subscribe_map();
        loop {
            self.raft_router.install_map(maps.borrow_and_update().clone());
            maps.changed().await.expect("the context keeps the router");
        }
    }

    async fn follow_map(
        &self,
        formation: &Formation,
        founding: &FoundingRecord,
    ) -> io::Result<Infallible> {
        let mut replicas = OpenReplicas::new();
        if !formation.has_founded_groups().await {
            let groups = self.list_assigned_groups(&founding.map).into_iter().map(|group| {
                (group, GroupOrigin::Founder { voters: founding.map.raft_groups[&group].clone() })
            });
            self.open_replicas(&mut replicas, groups.collect(), founding).await?;
            formation.record_founded_groups().await?;
        }
        let mut maps = self.context.cluster_router.subscribe_map();
        loop {
            let map = maps.borrow_and_update().clone();
            let assigned_groups = self.list_assigned_groups(&map);
            let stored_groups = BTreeSet::from_iter(self.host.list_groups());
            let new_group = (map.forming_group)
                .filter(|group| assigned_groups.contains(group) && !stored_groups.contains(group));
            let groups = assigned_groups.union(&stored_groups);
            let groups = groups.filter(|&&group| Some(group) != new_group);
            let groups = groups.map(|&group| (group, GroupOrigin::Learner)).collect();
            self.open_replicas(&mut replicas, groups, founding).await?;
            self.reconciled_version.send_replace(map.version);
            if let Some(group) = new_group
                && let Some(voters) = self.fetch_founders(group).await
            {
                let groups = vec![(group, GroupOrigin::Founder { voters })];
                self.open_replicas(&mut replicas, groups, founding).await?;
            }
            let groups_to_refound = std::mem::take(&mut *self.groups_to_refound.lock());
            for (group, voters) in groups_to_refound {
                if select_status(self.host.list_replica_statuses(), group).last_index == 0 {
                    self.remove_replica(&mut replicas, group).await?;
                    let groups = vec![(group, GroupOrigin::Founder { voters })];
                    self.open_replicas(&mut replicas, groups, founding).await?;
                }
            }
            let checks = stored_groups.difference(&assigned_groups).map(|&group| async move {
                self.is_replica_obsolete(group).await.then_some(group)
            });
            for group in join_all(Vec::from_iter(checks)).await.into_iter().flatten() {
                self.remove_replica(&mut replicas, group).await?;
            }
            let _ = timeout(REMOVAL_RETRY_INTERVAL, maps.changed()).await;
        }
    }

    /// Returns `None` unless the root group confirms that `group` is still forming, and this node has
    /// space for it. A group that may have files must never be founded again (I9).
    async fn fetch_founders(&self, group: GroupId) -> Option<Vec<NodeId>> {
        let request = GetGroupAssignment { group };
        let assignment = self.context.call_group(GroupId::ROOT, &request).await.ok()?;
        (assignment.is_forming && !self.host.is_disk_full().await).then_some(assignment.hosts)
    }

    fn list_assigned_groups(&self, map: &ClusterMap) -> BTreeSet<GroupId> {
        let groups = map.raft_groups.iter();
        let assigned = groups.filter(|(_, hosts)| hosts.contains(&self.context.node_id));
        assigned.map(|(&group, _)| group).collect()
    }

    /// Opens those of `groups` that are not open yet, in parallel.
    async fn open_replicas(
        &self,
        replicas: &mut OpenReplicas,
        mut groups: Vec<(GroupId, GroupOrigin)>,
        founding: &FoundingRecord,
    ) -> io::Result<()> {
        groups.retain(|(group, _)| !replicas.contains_key(group));
        let openings = groups.into_iter().map(|(group, origin)| async move {
            let tasks = match group {
                GroupId::ROOT => self.open_root_replica(origin, founding).await?,
                _ => self.open_log_replica(group, origin).await?,
            };
            io::Result::Ok((group, tasks))
        });
        replicas.extend(futures::future::try_join_all(openings).await?);
        Ok(())
    }

    async fn open_root_replica(
        &self,
        origin: GroupOrigin,
        founding: &FoundingRecord,
    ) -> io::Result<Vec<Task>> {
        let state = RootMachine::new(founding, &self.options.root);
        let replica = self.host.open_group(GroupId::ROOT, origin, move || state.clone()).await?;
        self.root_service.set_replica(Some(replica.clone()));
        let root_duties = self.root_service.clone().run_replica(replica.clone());
        let environment = &self.context.environment;
        Ok(vec![environment.spawn(root_duties), environment.spawn(self.run_leader_duties(replica))])
    }

    async fn open_log_replica(&self, group: GroupId, origin: GroupOrigin) -> io::Result<Vec<Task>> {
        let create_state = LogMachine::create_factory(group, self.options.history.clone());
        let replica = self.host.open_group(group, origin, create_state).await?;
        self.log_replicas.lock().insert(group, replica.clone());
        self.log_service.attach_replica(group, replica.clone());
        let (environment, duties) =
            (self.context.environment.clone(), self.run_leader_duties(replica.clone()));
        let reports = load_reports::report_load(self.context.clone(), replica.clone());
        // The duties add the second voter, with which writes resume.
        let duties = async move {
            recovery::repeat_recovery(&environment, &replica).await;
            duties.await;
        };
        Ok(vec![self.context.environment.spawn(duties), self.context.environment.spawn(reports)])
    }

    fn run_leader_duties<S: StateMachine>(
        &self,
        replica: Replica<S>,
    ) -> impl Future<Output = ()> + use<S> {
        self.leader_watches.groups.lock().insert(replica.get_group(), replica.watch_leadership());
        let duties = LeaderDuties {
            context: self.context.clone(),
            replica,
            leader_return_delay: self.options.root.leader_return_delay,
        };
        duties.run(self.is_stopping.subscribe())
    }

    /// Returns whether the root group confirms that this node is no host of `group`, and a host has
    /// a later state of the group in which this node is no member. An abandoned group has no hosts.
    async fn is_replica_obsolete(&self, group: GroupId) -> bool {
        let (context, node) = (&self.context, self.context.node_id);
        let hosts = match context.call_group(GroupId::ROOT, &GetGroupAssignment { group }).await {
            Ok(assignment) if assignment.is_abandoned => return true,
            Ok(assignment) if !assignment.hosts.contains(&node) => assignment.hosts,
            _ => return false,
        };
        let local = select_status(self.host.list_replica_statuses(), group);
        if local.is_diverged || !local.conflicting_nodes.is_empty() {
            // A diverged replica may have the only copy of acknowledged writes.
            return false;
        }
        let supersedes_local = |remote: ReplicaStatus| {
            !remote.voters.is_empty()
                && !remote.is_diverged
                && !remote.voters.contains(&node)
                && !remote.learners.contains(&node)
                && (remote.committed_index >= local.committed_index || remote.term > local.term)
        };
        let calls = hosts.into_iter().map(|host| fetch_replica_status(context, host, group));
        FuturesUnordered::from_iter(calls)
            .any(|result| std::future::ready(result.is_ok_and(supersedes_local)))
            .await
    }

    async fn remove_replica(&self, replicas: &mut OpenReplicas, group: GroupId) -> io::Result<()> {
        self.leader_watches.groups.lock().remove(&group);
        tracing::info!(%group, "removing a replica");
        replicas.remove(&group);
        self.log_replicas.lock().remove(&group);
        match group {
            GroupId::ROOT => self.root_service.set_replica(None),
            _ => self.log_service.detach_replica(group),
        }
        self.host.remove_group(group).await
    }
}

/// Returns the status of an empty replica if `node` has none of `group`.
async fn fetch_replica_status(
    context: &NodeContext,
    node: NodeId,
    group: GroupId,
) -> Result<ReplicaStatus, RpcError> {
    let endpoint = context.cluster_router.get_endpoint(node).ok_or(RpcError::StaleMap)?;
    Ok(select_status(context.call_node(&endpoint, &GetReplicaStatus {}).await?, group))
}

fn select_status(statuses: Vec<ReplicaStatus>, group: GroupId) -> ReplicaStatus {
    statuses.into_iter().find(|status| status.group == group).unwrap_or_default()
}
