//! Collects the state of a node, and decides whether it is ready.
//!
//! A node is ready when it counts fully toward every one of its groups and no member of any group
//! is down or lacks a working disk, so that another node may be stopped.

use std::collections::BTreeSet;
use std::sync::Arc;

use piecelog_proto::NodeId;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::consensus::ReplicaStatus;
use piecelog_proto::disks::{DiskStatus, LogDiskFault};
use piecelog_proto::log::LogGroupStatus;
use piecelog_proto::storage::StorageStatus;

use crate::services::Services;

const MISSING_WITNESS: &str = "waits for another voter to store this node's disk generation";

#[derive(Debug)]
pub(crate) struct NodeReport {
    pub(super) node: NodeId,
    pub(super) map: Arc<ClusterMap>,
    /// Whether the root leader has recently confirmed that `map` is current.
    pub(super) is_map_current: bool,
    pub(super) replicas: Vec<ReplicaStatus>,
    pub(super) log_groups: Vec<LogGroupStatus>,
    pub(super) storage: Option<StorageStatus>,
    pub(super) disks: Vec<DiskStatus>,
    log_disk_fault: Option<LogDiskFault>,
}

impl NodeReport {
    pub(crate) fn collect(services: &Services) -> Self {
        let log_role = services.replicas.as_ref();
        Self {
            node: services.context.node_id,
            is_map_current: services.maps.is_map_current(),
            map: services.context.cluster_router.get_map(),
            replicas: log_role.map(|role| role.host.list_replica_statuses()).unwrap_or_default(),
            log_groups: log_role.map(|role| role.log_service.list_statuses()).unwrap_or_default(),
            storage: services.storage.as_ref().map(|storage| storage.get_status()),
            disks: services.list_disks(),
            log_disk_fault: services.get_log_disk_fault(),
        }
    }

    /// Returns the reasons why no other node may be stopped. That node may be in any group.
    pub(super) fn list_readiness_problems(&self) -> Vec<String> {
        let storage_members = self.map.storage_groups.values().map(|group| &group.current.members);
        let storage_members = BTreeSet::from_iter(storage_members.flatten());
        let hosts = BTreeSet::from_iter(self.map.raft_groups.values().flatten());
        let members = hosts.union(&storage_members).filter(|&&&member| member != self.node);
        let member_problems = members.filter_map(|&member| {
            let info = self.map.nodes.get(member)?;
            let problem = if !info.is_up || info.state.is_lost() {
                "is down and not replaced"
            } else if info.health.has_failed_storage && storage_members.contains(member) {
                "has no working disk and is not replaced"
            } else if info.health.has_hung_log_disk() && hosts.contains(member) {
                "has a log disk that hangs, and is not replaced"
            } else {
                return None;
            };
            Some(format!("{:?} {problem}", info.name))
        });
        member_problems.chain(self.list_problems()).collect()
    }

    /// Returns the reasons why the node does not count fully toward its groups.
    pub(crate) fn list_problems(&self) -> Vec<String> {
        let mut problems = Vec::new();
        if !self.is_map_current || !self.map.is_node_up(self.node) {
            problems.push("the root group has not confirmed the node".into());
        }
        for (&group, _) in
            self.map.raft_groups.iter().filter(|(_, hosts)| hosts.contains(&self.node))
        {
            let replica = self.replicas.iter().find(|replica| replica.group == group);
            problems.extend(
                self.find_replica_problem(replica).map(|text| format!("Raft group {group} {text}")),
            );
        }
        if self.storage.as_ref().is_some_and(|storage| !storage.has_rejoined) {
            problems.push("the node has not rejoined its storage groups".into());
        }
        if self.storage.is_some() && self.disks.iter().all(|disk| disk.failure.is_some()) {
            problems.push("every disk has failed".into());
        }
        if self.log_disk_fault.is_some_and(LogDiskFault::is_hung) {
            problems.push("the log disk hangs".into());
        }
        for (id, group) in &self.map.storage_groups {
            if group.current.members.contains(&self.node) && !group.previous.is_empty() {
                problems.push(format!("storage group {id} is synchronizing"));
            }
        }
        problems
    }

    /// Ignores the problems that another node causes, so that an alert names only that node.
    pub(super) fn has_own_problem(&self) -> bool {
        self.list_problems().iter().any(|problem| !problem.ends_with(MISSING_WITNESS))
    }

    fn find_replica_problem(&self, replica: Option<&ReplicaStatus>) -> Option<String> {
        let Some(replica) = replica else { return Some("is not open".into()) };
        if replica.is_diverged {
            Some("has diverged from another replica".into())
        } else if !replica.awaited_nodes.is_empty() {
            let nodes = replica.awaited_nodes.iter().filter_map(|node| self.map.nodes.get(node));
            Some(format!("waits for {:?}", Vec::from_iter(nodes.map(|info| &info.name))))
        } else if replica.leader.is_none() {
            Some("has no leader".into())
        } else if !replica.voters.contains(&self.node) {
            Some("is changing its voters".into())
        } else if !replica.is_caught_up && !replica.is_witnessed_by_all {
            Some(MISSING_WITNESS.into())
        } else if !replica.is_caught_up {
            Some("is catching up, or waits for this node's disk".into())
        } else {
            None
        }
    }
}
