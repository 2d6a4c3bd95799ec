//! The status of a cluster, merged from the answers of all of its nodes.
//!
//! It needs no majority, so it also works during an outage.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use futures::StreamExt;
use piecelog_client::Client;
use piecelog_proto::cluster::{
    ClusterMap, MemberSet, NodeInfo, RedundancyScheme, StorageGroup, StorageMembership,
    compute_majority,
};
use piecelog_proto::disks::LogDiskFault;
use piecelog_proto::log::LogGroupStatus;
use piecelog_proto::storage::StorageStatus;
use piecelog_proto::{Epoch, GroupId, NodeId, StorageGroupId};
use serde::Serialize;

use crate::NodeStatus;
use crate::failure_risks::list_risks;
use crate::operations::locate_node;
use crate::problems::list_problems;
use crate::site_status::{SiteReport, SiteStatus};

pub(crate) const MAX_CONCURRENT_NODES: usize = 256;
/// Members that disagree about their leader are queried again after each of these delays.
const LEADER_RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(200)];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Healthy,
    /// All operations work, but [`ClusterStatus::problems`] is not empty.
    Degraded,
    /// A Raft group lacks a majority, or the storage groups cannot serve some reads or writes.
    Unavailable,
}

impl fmt::Display for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    pub health: Health,
    /// One sentence for each condition that an operator should know about.
    pub problems: Vec<String>,
    /// One sentence for each consequence that the failure of one more node can have.
    pub risks: Vec<String>,
    pub map_version: u64,
    /// The format version that the cluster has enabled.
    pub format_version: u32,
    pub space: SpaceStatus,
    /// The number of piece copies that are known to be missing.
    pub repair_backlog_count: u64,
    /// The bytes that compacting all blocks that are due would write.
    pub compaction_backlog_bytes: u64,
    pub sealed_bytes: u64,
    /// The cold data that waits for its rewrite.
    pub seal_backlog_bytes: u64,
    /// The time until the first index is full, at its recent growth. `None` if no index grows.
    pub index_full_seconds: Option<u64>,
    /// Ordered by name. It is empty if no node has a site.
    pub sites: Vec<SiteStatus>,
    /// Ordered by name.
    pub nodes: Vec<NodeStatus>,
    /// The root group, followed by the log groups.
    pub raft_groups: Vec<RaftGroupStatus>,
    pub storage_groups: Vec<StorageGroupStatus>,
}

/// Totals over the nodes that answered.
#[derive(Clone, Debug, Serialize)]
pub struct SpaceStatus {
    /// One copy of the pieces to which a retained version refers, without their freed chunks.
    /// `None` while a log group has no leader that knows its share.
    pub retained_bytes: Option<u64>,
    /// An estimate of one copy of the other stored pieces: dead, orphaned or not yet committed.
    pub awaiting_reclamation_bytes: Option<u64>,
    /// An estimate of one copy of all stored pieces.
    pub unique_bytes: u64,
    /// All copies and shards of all pieces that have not been reclaimed.
    pub stored_bytes: u64,
    /// The size of all segment files.
    pub used_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct RaftGroupStatus {
    pub id: GroupId,
    /// The name of the node that leads in the highest term that any member reports.
    pub leader: Option<String>,
    pub term: u64,
    pub members: Vec<String>,
    /// The number of voters that the leader reports, or 0 without a leader.
    pub voter_count: usize,
    /// A majority of the voters in the cluster map, or of those that the leader reports if they are fewer.
    pub quorum_count: usize,
    /// The number of members that answered and may vote.
    pub available_member_count: usize,
    /// The number of available members that have caught up, and whose disks all others know.
    pub caught_up_member_count: usize,
    /// The counters of a log group, from its leader or else from any member.
    pub log: Option<LogGroupStatus>,
    /// Whether `voter_count` has reached the setting `log_replicas`.
    #[serde(skip)]
    has_all_voters: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct StorageGroupStatus {
    pub id: StorageGroupId,
    pub scheme: RedundancyScheme,
    pub epoch: Epoch,
    pub members: Vec<String>,
    /// The number of members that answered and accept uploads.
    pub available_member_count: usize,
    /// The lowest number of members that answered, among the epochs that may hold pieces.
    pub readable_member_count: usize,
    /// Whether the members are still copying the pieces of an earlier epoch.
    pub is_changing: bool,
    /// Whether the group has lost several members or a disk, and its pieces are not all verified.
    pub may_lack_pieces: bool,
    #[serde(skip)]
    pub(crate) margins: Margins,
}

/// How far a storage group is from refusing uploads and reads.
#[derive(Clone, Debug)]
pub(crate) struct Margins {
    pub(crate) has_quorum: bool,
    /// The available members without each of which the others would be no quorum.
    pub(crate) critical_members: Vec<String>,
    /// The least number of further failures that make a fully redundant piece unreadable.
    pub(crate) fatal_failure_count: usize,
}

impl Margins {
    pub(crate) fn new(
        group: &StorageGroup,
        accepts_uploads: impl Fn(NodeId) -> bool,
        is_up: impl Fn(NodeId) -> bool,
        get_name: impl Fn(NodeId) -> String,
    ) -> Self {
        let (rule, available) =
            (group.current.get_quorum_rule(), group.current.select(accepts_uploads));
        let members = group.current.members.iter().enumerate();
        let critical_members = members.filter(|&(index, _)| {
            available.contains(index) && !rule.is_quorum(available & !MemberSet::from_index(index))
        });
        let count_fatal_failures = |membership: &StorageMembership| {
            let rule = membership.get_quorum_rule();
            rule.count_fatal_losses(membership.select(&is_up) & rule.get_counted_members())
        };
        Self {
            has_quorum: rule.is_quorum(available),
            critical_members: critical_members.map(|(_, &member)| get_name(member)).collect(),
            fatal_failure_count: (group.previous.iter().map(count_fatal_failures))
                .fold(count_fatal_failures(&group.current), usize::min),
        }
    }
}

/// Queries every node, which also brings the client's cluster map up to date.
pub async fn collect_cluster_status(client: &Client) -> ClusterStatus {
    loop {
        let queried_map = client.router().get_map();
        let nodes = fetch_node_statuses(client, &queried_map).await;
        if !nodes.iter().any(|node| node.is_up) {
            // All addresses in the map may be outdated, in which case a seed has the new ones.
            client.router().refresh_map(queried_map.version, None).await;
        }
        let map = client.router().get_map();
        let mut node_ids = map.nodes.keys().chain(queried_map.nodes.keys());
        if node_ids.all(|&id| map.get_endpoint(id) == queried_map.get_endpoint(id)) {
            return ClusterStatus::new(&map, nodes);
        }
    }
}

async fn fetch_node_statuses(client: &Client, map: &ClusterMap) -> Vec<NodeStatus> {
    let mut nodes = query_nodes(client, map, map.nodes.keys().copied().collect()).await;
    // The answers are no snapshot, so they may stem from both sides of a leadership transfer.
    for delay in LEADER_RETRY_DELAYS {
        let node_ids = list_disagreeing_members(map, &nodes);
        if node_ids.is_empty() {
            break;
        }
        tokio::time::sleep(delay).await;
        nodes.retain(|node| !node_ids.contains(&node.id));
        nodes.extend(query_nodes(client, map, node_ids).await);
    }
    query_moved_nodes(client, map, &mut nodes).await;
    nodes.sort_by_cached_key(|node| (node.name.len(), node.name.clone()));
    nodes
}

/// Without a root leader, a log node's new address is only among the seeds.
async fn query_moved_nodes(client: &Client, map: &ClusterMap, nodes: &mut [NodeStatus]) {
    let is_mapped = |seed: &String| nodes.iter().any(|node| node.address == *seed);
    let mut replicas = nodes.iter().filter_map(|node| node.find_replica(GroupId::ROOT));
    if replicas.any(|replica| replica.leader.is_some())
        || client.router().pool().get_access().seeds.iter().all(is_mapped)
    {
        return;
    }
    let down_nodes = nodes.iter_mut().filter(|node| node.roles.log && !node.is_up);
    let queries = down_nodes.map(async |node| {
        let mapped = map.get_endpoint(node.id).expect("the node is in the map");
        let address = locate_node(client, mapped).await.address;
        if *address != node.address {
            let member = NodeInfo { address, ..map.nodes[&node.id].clone() };
            *node = NodeStatus::fetch(client, node.id, &member).await;
        }
    });
    futures::future::join_all(Vec::from_iter(queries)).await;
}

async fn query_nodes(client: &Client, map: &ClusterMap, ids: BTreeSet<NodeId>) -> Vec<NodeStatus> {
    let queries = ids.into_iter().map(|id| NodeStatus::fetch(client, id, &map.nodes[&id]));
    let queries = futures::stream::iter(Vec::from_iter(queries));
    queries.buffer_unordered(MAX_CONCURRENT_NODES).collect().await
}

/// Returns the members that answered, of each Raft group in which they do not all name one leader.
fn list_disagreeing_members(map: &ClusterMap, nodes: &[NodeStatus]) -> BTreeSet<NodeId> {
    let mut node_ids = BTreeSet::new();
    for (&group, member_ids) in &map.raft_groups {
        let members = nodes.iter().filter(|node| node.is_up && member_ids.contains(&node.id));
        let replicas = members.clone().filter_map(|node| node.find_replica(group));
        let leaders = BTreeSet::from_iter(replicas.map(|replica| replica.leader));
        if leaders.len() > 1 || leaders.contains(&None) {
            node_ids.extend(members.map(|node| node.id));
        }
    }
    node_ids
}

impl ClusterStatus {
    fn new(map: &ClusterMap, mut nodes: Vec<NodeStatus>) -> Self {
        for node in &mut nodes {
            node.is_up_in_map = map.is_node_up(node.id);
            node.is_drained = node.state.is_draining() && map.count_groups(node.id) == 0;
        }
        let raft_groups = map.raft_groups.iter().filter(|(id, _)| map.forming_group != Some(**id));
        let raft_groups: Vec<_> =
            raft_groups.map(|(&id, _)| RaftGroupStatus::new(id, map, &nodes)).collect();
        let storage_groups = map.storage_groups.iter();
        let storage_groups: Vec<_> =
            storage_groups.map(|(&id, group)| StorageGroupStatus::new(id, group, &nodes)).collect();
        let SiteReport { sites, mut problems, risks: site_risks } = SiteReport::new(map, &nodes);
        problems.extend(list_problems(&map.settings, &nodes, &raft_groups, &storage_groups));
        // Clients upload to any group with a quorum, and a replicated one accepts every piece.
        let is_available = raft_groups
            .iter()
            .all(|group| group.is_available() && group.voter_count > 1)
            && storage_groups.iter().any(|group| group.is_available() && !group.scheme.is_coded())
            && storage_groups.iter().all(StorageGroupStatus::is_readable);
        Self {
            health: match (is_available, problems.is_empty()) {
                (false, _) => Health::Unavailable,
                (true, false) => Health::Degraded,
                (true, true) => Health::Healthy,
            },
            problems,
            risks: [site_risks, list_risks(&nodes, &raft_groups, &storage_groups)].concat(),
            sites,
            map_version: map.version,
            format_version: map.format_version,
            space: SpaceStatus::new(&nodes, &raft_groups, &storage_groups),
            repair_backlog_count: sum_storage(&nodes, |storage| storage.repair_backlog_count),
            compaction_backlog_bytes: sum_logs(&raft_groups, |log| {
                log.compaction_backlog.byte_count
            }),
            sealed_bytes: sum_logs(&raft_groups, |log| log.sealed_bytes),
            seal_backlog_bytes: sum_logs(&raft_groups, |log| log.sealing.backlog_bytes),
            index_full_seconds: (raft_groups.iter())
                .filter_map(|group| Some(group.log.as_ref()?.sealing.time_until_full?.as_secs()))
                .min(),
            nodes,
            raft_groups,
            storage_groups,
        }
    }

    /// Adds up one counter of all log groups.
    pub fn sum_logs(&self, get_value: fn(&LogGroupStatus) -> u64) -> u64 {
        sum_logs(&self.raft_groups, get_value)
    }

    /// Returns whether every group has all of its members, and tolerates as many failures as the settings allow.
    pub fn is_fully_redundant(&self) -> bool {
        let mut storage_groups = self.storage_groups.iter();
        self.nodes.iter().all(|node| node.is_up_in_map || !node.is_up)
            && self.raft_groups.iter().all(|group| {
                group.has_all_voters && group.caught_up_member_count == group.members.len()
            })
            && storage_groups.all(|group| {
                group.available_member_count == group.members.len() && !group.is_changing
            })
    }
}

fn sum_storage(nodes: &[NodeStatus], get_value: fn(&StorageStatus) -> u64) -> u64 {
    nodes.iter().flat_map(|node| &node.storage).map(get_value).sum()
}

fn sum_logs(groups: &[RaftGroupStatus], get_value: fn(&LogGroupStatus) -> u64) -> u64 {
    groups.iter().flat_map(|group| &group.log).map(get_value).sum()
}

impl SpaceStatus {
    fn new(
        nodes: &[NodeStatus],
        groups: &[RaftGroupStatus],
        storage_groups: &[StorageGroupStatus],
    ) -> Self {
        let log_groups = groups.iter().filter(|group| group.id != GroupId::ROOT);
        let retained_bytes: Option<u64> =
            log_groups.map(|group| group.log.as_ref()?.get_retained_bytes()).sum();
        let stored_bytes = sum_storage(nodes, |storage| storage.piece_bytes);
        let shard_bytes = nodes.iter().map(|node| node.shard_bytes).sum::<u64>().min(stored_bytes);
        let reporting_nodes = nodes.iter().filter(|node| node.storage.is_some());
        let names = BTreeSet::from_iter(reporting_nodes.map(|node| &node.name));
        // `byte_count` covers only the members that answered.
        let estimate_unique_bytes = |is_coded: bool, byte_count: u64| {
            let groups = storage_groups.iter().filter(|group| group.scheme.is_coded() == is_coded);
            let data_count: usize =
                groups.clone().map(|group| usize::from(group.scheme.data_count)).sum();
            let members = groups.flat_map(|group| &group.members);
            let member_count = members.filter(|name| names.contains(name)).count();
            let product = u128::from(byte_count) * data_count as u128;
            product.checked_div(member_count as u128).unwrap_or_default() as u64
        };
        let unique_bytes = estimate_unique_bytes(false, stored_bytes - shard_bytes)
            + estimate_unique_bytes(true, shard_bytes);
        Self {
            retained_bytes,
            awaiting_reclamation_bytes: retained_bytes
                .map(|bytes| unique_bytes.saturating_sub(bytes)),
            unique_bytes,
            stored_bytes,
            used_bytes: sum_storage(nodes, |storage| storage.used_bytes),
            free_bytes: sum_storage(nodes, |storage| storage.free_bytes),
        }
    }
}

impl RaftGroupStatus {
    fn new(id: GroupId, map: &ClusterMap, nodes: &[NodeStatus]) -> Self {
        let members = nodes.iter().filter(|node| map.raft_groups[&id].contains(&node.id));
        let replicas = members.clone().filter_map(|node| Some((node, node.find_replica(id)?)));
        let replicas = Vec::from_iter(replicas.filter(|(_, replica)| !replica.is_diverged));
        let term = replicas.iter().map(|(_, replica)| replica.term).max().unwrap_or_default();
        let leader = replicas
            .iter()
            .find(|(node, replica)| replica.term == term && replica.leader == Some(node.id));
        let available = replicas.iter().filter(|(node, replica)| {
            replica.awaited_nodes.is_empty()
                && replica.voters.contains(&node.id)
                && !node.log_disk_fault.is_some_and(LogDiskFault::is_hung)
        });
        let logs = members.clone().flat_map(|node| &node.logs).filter(|log| log.group == id);
        let voter_count = leader.map(|(_, replica)| replica.voters.len());
        let recorded_count = map.list_voters(id).len();
        Self {
            id,
            leader: leader.map(|(node, _)| node.name.clone()),
            term,
            members: members.map(|node| node.name.clone()).collect(),
            voter_count: voter_count.unwrap_or(0),
            quorum_count: compute_majority(voter_count.unwrap_or(usize::MAX).min(recorded_count)),
            available_member_count: available.clone().count(),
            caught_up_member_count: available
                .filter(|(_, replica)| replica.is_caught_up && replica.is_witnessed_by_all)
                .count(),
            log: logs.max_by_key(|log| log.is_leader).cloned(),
            has_all_voters: voter_count >= Some(map.settings.log_replica_count),
        }
    }

    pub fn is_available(&self) -> bool {
        self.leader.is_some() && self.available_member_count >= self.quorum_count
    }
}

impl StorageGroupStatus {
    fn new(id: StorageGroupId, group: &StorageGroup, nodes: &[NodeStatus]) -> Self {
        let members = nodes.iter().filter(|node| group.current.members.contains(&node.id));
        let count_readable = |membership: &StorageMembership| {
            nodes.iter().filter(|node| node.is_up && membership.members.contains(&node.id)).count()
        };
        let find_node = |id| nodes.iter().find(|node| node.id == id);
        let margins = Margins::new(
            group,
            |id| find_node(id).is_some_and(NodeStatus::accepts_uploads),
            |id| find_node(id).is_some_and(|node| node.is_up),
            |id| find_node(id).map(|node| node.name.clone()).unwrap_or_default(),
        );
        Self {
            id,
            margins,
            scheme: group.scheme,
            epoch: group.current.epoch,
            members: members.clone().map(|node| node.name.clone()).collect(),
            available_member_count: members.filter(|node| node.accepts_uploads()).count(),
            readable_member_count: group
                .previous
                .iter()
                .map(count_readable)
                .fold(count_readable(&group.current), usize::min),
            is_changing: !group.previous.is_empty(),
            may_lack_pieces: group.unverified_loss.is_some(),
        }
    }

    pub fn is_available(&self) -> bool {
        self.margins.has_quorum
    }

    /// Returns whether the members that answered suffice to read every fully redundant piece.
    fn is_readable(&self) -> bool {
        self.margins.fatal_failure_count > 0
    }
}
