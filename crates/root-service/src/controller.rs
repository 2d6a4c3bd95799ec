//! The root leader's control loop: it detects failures and moves groups to healthy nodes.
//!
//! It keeps no durable state of its own. A new leader restarts every timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use piecelog_controller::membership::{Membership, MembershipCommand};
use piecelog_controller::site_monitor::SiteUptimes;
use piecelog_controller::storage_placement::{SlotSizes, plan_storage_commands};
use piecelog_controller::voter_placement::{plan_new_group, plan_raft_commands};
use piecelog_namespace::NamespaceCommand;
use piecelog_proto::cluster::{ClusterMap, Endpoint};
use piecelog_proto::control::AnnounceMember;
use piecelog_proto::disks::LogDiskFault;
use piecelog_proto::{FileId, FileKey, GroupId, NodeId, RpcError};
use piecelog_raft::Replica;
use piecelog_service::NodeContext;
use piecelog_service::lease_timeout::{get_enforced_lease_timeout, replicate_lease_timeout};
use tokio::time::Instant;

use super::machine::RootCommand;
use super::{RootMachine, RootService};

const TICK: Duration = Duration::from_millis(100);
/// The interval at which placement is planned for new usage reports alone.
const PLAN_INTERVAL: Duration = Duration::from_secs(1);
/// Each node adds this to the interval, which bounds the share of time that planning takes.
const PLAN_INTERVAL_PER_NODE: Duration = Duration::from_millis(5);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);

/// The nodes that have been unable to serve each role for longer than the replacement timeout.
#[derive(Default, PartialEq)]
struct ExpiredNodes {
    log: BTreeSet<NodeId>,
    storage: BTreeSet<NodeId>,
}

pub(super) struct Controller<'a> {
    service: &'a RootService,
    replica: &'a Replica<RootMachine>,
    term: u64,
    /// The map version and the expired nodes of the last plan that was executed.
    planned_inputs: (u64, ExpiredNodes),
    next_plan_time: Instant,
    slot_sizes: SlotSizes,
    site_uptimes: SiteUptimes,
}

impl<'a> Controller<'a> {
    pub(super) fn new(
        service: &'a RootService,
        replica: &'a Replica<RootMachine>,
        term: u64,
    ) -> Self {
        service.disk_timers.clear();
        service.log_disk_timers.clear();
        service.reported_health.lock().clear();
        service.reported_format_versions.lock().clear();
        service.node_timers.clear();
        service.holder_timers.clear();
        service.usage.lock().clear();
        *service.log_loads.lock() = Default::default();
        let (planned_inputs, next_plan_time) = (Default::default(), Instant::now());
        Self {
            service,
            replica,
            term,
            planned_inputs,
            next_plan_time,
            slot_sizes: SlotSizes::default(),
            site_uptimes: SiteUptimes::default(),
        }
    }

    pub(super) async fn run(self) {
        let replication = replicate_lease_timeout(&self.service.context, self.replica, self.term);
        futures::join!(replication, self.run_ticks());
    }

    async fn run_ticks(mut self) {
        loop {
            tokio::time::sleep(TICK).await;
            if let Err(error) = self.run_tick().await {
                tracing::debug!(%error, "a controller command failed");
            }
        }
    }

    async fn run_tick(&mut self) -> Result<(), RpcError> {
        let map = self.replica.read_state().membership.map.clone();
        let down_timeout = self.service.options.down_timeout;
        let nodes = map
            .nodes
            .iter()
            .map(|(&node, info)| (node, if info.is_up { Duration::ZERO } else { down_timeout }));
        let idle_times = self.service.node_timers.advance(nodes, TICK);
        self.update_liveness(&map, &idle_times).await?;
        self.update_health(&map).await?;
        let replacement_timeout = down_timeout.max(map.settings.replacement_timeout);
        let list_expired = |durations: BTreeMap<NodeId, Duration>| {
            let expired = durations.into_iter().filter(|&(_, time)| time > replacement_timeout);
            BTreeSet::from_iter(expired.map(|(node, _)| node))
        };
        let down_nodes = list_expired(idle_times);
        let log = &down_nodes | &list_expired(self.measure_log_disk_hangs(&map));
        let mut storage = &down_nodes | &list_expired(self.measure_disk_failures(&map));
        self.site_uptimes.advance(&map, TICK);
        self.site_uptimes.retain_expired(&map, &mut storage, replacement_timeout);
        self.update_placement(ExpiredNodes { log, storage }).await?;
        let lease_timeout = get_enforced_lease_timeout(&self.service.context, self.replica);
        self.expire_holders(lease_timeout.max(map.settings.lease_timeout)).await
    }

    /// A node without a working disk is replaced like one that is down, and stays active. If most
    /// nodes have none, the cause is shared, and the others could not hold their data.
    fn measure_disk_failures(&self, map: &ClusterMap) -> BTreeMap<NodeId, Duration> {
        let nodes = map.nodes.iter().filter(|(_, info)| info.roles.storage && info.is_up);
        let (mut failed_nodes, working_nodes): (Vec<_>, Vec<_>) = nodes
            .map(|(&node, _)| (node, Duration::ZERO))
            .partition(|(node, _)| map.nodes[node].health.has_failed_storage);
        if failed_nodes.len() > working_nodes.len() {
            failed_nodes.clear();
        }
        self.service.disk_timers.advance(failed_nodes.into_iter(), TICK)
    }

    fn measure_log_disk_hangs(&self, map: &ClusterMap) -> BTreeMap<NodeId, Duration> {
        let nodes = map.nodes.iter().filter(|(_, info)| info.health.has_hung_log_disk());
        let nodes = nodes.map(|(&node, _)| (node, LogDiskFault::MIN_HANG_DURATION));
        self.service.log_disk_timers.advance(nodes, TICK)
    }

    async fn update_health(&self, map: &ClusterMap) -> Result<(), RpcError> {
        let mut changes = Vec::new();
        self.service.reported_health.lock().retain(|&node, &mut health| {
            let info = map.nodes.get(&node).filter(|info| info.is_up);
            changes.extend(info.filter(|info| info.health != health).map(|_| (node, health)));
            info.is_some()
        });
        if changes.is_empty() {
            return Ok(());
        }
        tracing::info!(?changes, "the health of nodes changed");
        self.execute_command(RootCommand::Membership(MembershipCommand::SetHealth(changes))).await
    }

    async fn update_liveness(
        &self,
        map: &ClusterMap,
        idle_times: &BTreeMap<NodeId, Duration>,
    ) -> Result<(), RpcError> {
        let mut changes = Vec::new();
        for (node, info) in &map.nodes {
            let is_up = idle_times[node] <= self.service.options.down_timeout;
            if is_up != info.is_up && !info.state.is_lost() {
                tracing::info!(%node, name = info.name, is_up, "the liveness of a node changed");
                changes.push((*node, is_up));
            }
        }
        if changes.is_empty() {
            return Ok(());
        }
        self.execute_command(RootCommand::Membership(MembershipCommand::SetLiveness(changes))).await
    }

    async fn update_placement(&mut self, expired_nodes: ExpiredNodes) -> Result<(), RpcError> {
        let inputs = (self.replica.read_state().membership.map.version, expired_nodes);
        if inputs == self.planned_inputs && Instant::now() < self.next_plan_time {
            return Ok(());
        }
        let membership = self.replica.read_state().membership.clone();
        for command in self.plan_log_commands(&membership, &inputs.1.log) {
            tracing::info!(?command, "changing the membership");
            self.execute_command(RootCommand::Membership(command)).await?;
        }
        self.service.usage.lock().retain(|&node, _| membership.map.is_node_up(node));
        let mut usage = self.service.usage.lock().clone();
        self.slot_sizes.annotate_usage(&membership.map, &mut usage, Instant::now());
        let storage_commands = plan_storage_commands(&membership.map, &inputs.1.storage, &usage);
        if !storage_commands.is_empty() {
            tracing::info!(group_count = storage_commands.len(), "changing storage groups");
            tracing::debug!(?storage_commands, ?usage);
            self.execute_command(RootCommand::Storage(storage_commands)).await?;
        }
        self.planned_inputs = inputs;
        self.next_plan_time = Instant::now()
            + PLAN_INTERVAL
            + PLAN_INTERVAL_PER_NODE * membership.map.nodes.len() as u32;
        Ok(())
    }

    /// A new group comes first, because it gives a new node its share without a snapshot transfer.
    fn plan_log_commands(
        &self,
        membership: &Membership,
        expired_nodes: &BTreeSet<NodeId>,
    ) -> Vec<MembershipCommand> {
        let (loads, map) = (self.service.log_loads.lock(), &membership.map);
        let max_group_count = self.service.options.max_log_group_count;
        match plan_new_group(membership, loads.lacks_space(map), max_group_count) {
            Some(command) => vec![command],
            None => plan_raft_commands(membership, expired_nodes, &loads.list_busy_groups(map)),
        }
    }

    async fn expire_holders(&self, timeout: Duration) -> Result<(), RpcError> {
        // A request resets the timer before it changes the state, so the state is read first.
        let holds = self.replica.read_state().namespace.holds.clone();
        let holders = holds.list_holders().into_iter().map(|holder| (holder, Duration::ZERO));
        let idle_times = self.service.holder_timers.advance(holders, TICK);
        if idle_times.values().any(|time| (timeout / 2..timeout / 2 + TICK).contains(time)) {
            // A silent holder may be waiting for a stalled log. This command, which has no effect,
            // then stops the timers.
            let file = FileKey { group: GroupId::ROOT, id: FileId(0) };
            let command = NamespaceCommand::FinishDeletion { file };
            self.execute_command(RootCommand::Namespace(command)).await?;
        }
        for (holder, idle_time) in idle_times {
            if idle_time > timeout
                && (idle_time > self.service.options.hold_timeout || !holds.has_files(holder))
            {
                let command = NamespaceCommand::ExpireHolder {
                    holder,
                    silent_state: holds.find_state(holder),
                };
                self.execute_command(RootCommand::Namespace(command)).await?;
            }
        }
        Ok(())
    }

    async fn execute_command(&self, command: RootCommand) -> Result<(), RpcError> {
        self.replica.execute_in_term(self.term, command).await?.map(drop)
    }
}

pub(super) async fn announce_leader(context: &NodeContext) {
    loop {
        tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await;
        let map = context.cluster_router.get_map();
        let Some(member) = context.cluster_router.get_endpoint(context.node_id) else { continue };
        let announcement = AnnounceMember { member };
        for info in map.nodes.values().filter(|info| !info.is_up) {
            let endpoint = Endpoint { node: None, address: info.address.clone() };
            let _ = context.cluster_router.pool().notify(&endpoint, &announcement, Vec::new());
        }
    }
}
