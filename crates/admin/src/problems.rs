//! Describes what is wrong with a cluster, and what an operator can do about it.

use piecelog_proto::GroupId;
use piecelog_proto::cluster::{ClusterSettings, FULL_INDEX_SHARE, MIN_VOTER_COUNT, NodeState};
use piecelog_proto::consensus::ReplicaStatus;
use piecelog_proto::disks::LogDiskFault;

use crate::{NodeStatus, RaftGroupStatus, StorageGroupStatus};

/// A node is reported when less than this share of its space is free.
const LOW_SPACE_PERCENT: u64 = 10;

pub(crate) fn list_problems(
    settings: &ClusterSettings,
    nodes: &[NodeStatus],
    raft_groups: &[RaftGroupStatus],
    storage_groups: &[StorageGroupStatus],
) -> Vec<String> {
    let mut problems = Vec::new();
    for node in nodes {
        add_node_problems(&mut problems, node, nodes);
        problems.extend(describe_diverged_replicas(node, nodes));
        problems.extend(describe_waiting_sole_voter(node));
        problems.extend(describe_missing_heartbeats(node, raft_groups));
        problems.extend(describe_lagging_replicas(node, nodes, raft_groups));
    }
    add_raft_problems(&mut problems, settings, raft_groups);
    problems.extend(describe_full_indexes(settings, raft_groups));
    add_storage_problems(&mut problems, storage_groups);
    problems.extend(describe_pending_conversion(nodes, storage_groups));
    problems
}

fn describe_full_indexes(settings: &ClusterSettings, groups: &[RaftGroupStatus]) -> Option<String> {
    let min_bytes = FULL_INDEX_SHARE * settings.max_index_bytes as f64;
    let logs = groups.iter().flat_map(|group| &group.log);
    let full = logs.filter(|log| log.charged_index_bytes as f64 >= min_bytes);
    let ids = full.map(|log| log.group.to_string()).collect::<Vec<_>>().join(", ");
    (!ids.is_empty()).then(|| {
        format!(
            "Log groups have used {}% of max_index_size, at which writes to their files fail: {ids}. \
             Raise that setting, or remove files. Add log nodes to get more groups for new files.",
            FULL_INDEX_SHARE * 100.0
        )
    })
}

fn describe_pending_conversion(
    nodes: &[NodeStatus],
    groups: &[StorageGroupStatus],
) -> Option<String> {
    let is_active = |node: &&NodeStatus| node.roles.storage && node.state == NodeState::Active;
    let node_count = nodes.iter().filter(is_active).count();
    let member_count = groups.iter().find(|group| group.scheme.is_coded())?.members.len();
    (node_count < member_count).then(|| {
        format!(
            "Coded groups need {member_count} active storage nodes, and {node_count} remain. They \
             become replicated only if those have space for three copies. Add a storage node."
        )
    })
}

fn add_node_problems(problems: &mut Vec<String>, node: &NodeStatus, nodes: &[NodeStatus]) {
    let name = &node.name;
    if node.state.is_lost() {
        problems.push(format!("The data of {name} (ID {}) is lost and not yet replaced.", node.id));
    } else if let Some(error) = &node.error {
        problems.push(format!("{name} is down: {error}."));
    }
    for peer in nodes.iter().filter(|peer| !peer.is_up && node.awaited_nodes.contains(&peer.id)) {
        problems.push(format!(
            "{name} waits for {peer} to complete its recovery. If {peer} will not return with its \
             data, run `piecelog node remove --lost {peer}`.",
            peer = peer.name
        ));
    }
    for (directory, error) in &node.failed_disks {
        problems.push(format!("The disk of {directory:?} on {name} has failed ({error}). Replace it and restart the node."));
    }
    problems.extend(node.log_disk_fault.map(|fault| match fault {
        LogDiskFault::Full => {
            format!("The log disk of {name} is full, so it takes no further Raft group.")
        }
        LogDiskFault::Hung => format!("The log disk of {name} hangs."),
    }));
    let Some(storage) = &node.storage else { return };
    if !storage.has_rejoined {
        problems.push(format!("{name} has not rejoined its storage groups."));
    }
    for directory in &storage.absent_disks {
        problems.push(format!(
            "{name} runs without the disk of {directory:?}, which may hold the last copies of pieces. \
             If this persists, restart {name} with that disk, or run `piecelog node \
             declare-disks-lost {name}`."
        ));
    }
    if node.is_drained && storage.piece_count > 0 {
        problems.push(format!(
            "{name} has yet to hand over {} pieces. If this persists, start all storage nodes with \
             all of their disks, and only then remove the files that `piecelog fsck` reports as \
             unreadable.",
            storage.piece_count
        ));
    }
    if storage.corrupt_piece_count > 0 {
        let piece_count = storage.corrupt_piece_count;
        problems.push(format!("{name} has {piece_count} corrupt pieces that await repair."));
        if node.state.is_draining() {
            problems.push(format!(
                "The drain of {name} waits for each corrupt piece that no other node can supply. If \
                 this persists, remove the files that `piecelog fsck` reports as unreadable."
            ));
        }
    }
    if storage.free_bytes < (storage.free_bytes + storage.used_bytes) / 100 * LOW_SPACE_PERCENT {
        problems.push(format!("{name} has less than {LOW_SPACE_PERCENT}% of its space free."));
    }
    if storage.is_full() && storage.repair_backlog_count > 0 {
        problems.push(format!(
            "{name} is full and lacks its copy or shard of at least {} pieces. If this persists, \
             add storage nodes or remove data.",
            storage.repair_backlog_count
        ));
    }
}

/// The cluster map is outdated while the root group has no leader.
fn describe_missing_heartbeats(node: &NodeStatus, groups: &[RaftGroupStatus]) -> Option<String> {
    let leader = groups.iter().find(|group| group.id == GroupId::ROOT)?.leader.as_ref()?;
    (node.is_up && !node.is_up_in_map && !node.state.is_lost()).then(|| {
        format!(
            "{} answers, but the root leader {leader} receives no heartbeats from it. If this \
             persists, check the network between them.",
            node.name
        )
    })
}

/// Returns whether the replica of `node` is not caught up merely because another member of `group`
/// lags, and has not stored the disk generation of `node`.
fn is_delayed_by_peer(
    node: &NodeStatus,
    nodes: &[NodeStatus],
    group: &RaftGroupStatus,
    groups: &[RaftGroupStatus],
) -> bool {
    let is_cause = |node: &NodeStatus| {
        let mut replicas =
            list_lagging_groups(node, groups).filter_map(|group| node.find_replica(group.id));
        replicas.any(|replica| replica.is_witnessed_by_all)
    };
    let mut members = nodes.iter().filter(|peer| group.members.contains(&peer.name));
    let replica = node.find_replica(group.id);
    replica.is_some_and(|replica| replica.leader.is_some() && replica.awaited_nodes.is_empty())
        && !is_cause(node)
        && members.any(is_cause)
}

/// Also names both sides of a conflict in which each has a quorum of its own membership.
fn describe_diverged_replicas(node: &NodeStatus, nodes: &[NodeStatus]) -> Option<String> {
    let is_contradicted = |group| {
        let mut others = nodes.iter().filter_map(|peer| peer.find_replica(group));
        others.any(|other| !other.is_diverged && other.conflicting_nodes.contains(&node.id))
    };
    let diverged = node
        .replicas
        .iter()
        .filter(|replica| replica.is_diverged || is_contradicted(replica.group));
    let groups = Vec::from_iter(diverged.map(|replica| replica.group));
    (!groups.is_empty()).then(|| describe_divergence(&node.name, &groups))
}

fn describe_waiting_sole_voter(node: &NodeStatus) -> Option<String> {
    let is_waiting = |replica: &ReplicaStatus| replica.is_recovering && replica.voters == [node.id];
    node.replicas.iter().any(is_waiting).then(|| {
        format!(
            "{} has restarted as the only voter of a group, which may have grown since. Start the \
             other log nodes, or repeat `piecelog node recover` if none has joined the group.",
            node.name
        )
    })
}

pub(crate) fn describe_divergence(node_name: &str, groups: &[GroupId]) -> String {
    let ids = groups.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
    format!(
        "{node_name} has diverged from the other replicas of the Raft groups {ids}, and may have \
         writes that they lack. See \"Repair a diverged replica\" in docs/operations/recovery.md."
    )
}

/// Such a replica may lack commits, so its group cannot afford to lose another disk.
fn describe_lagging_replicas(
    node: &NodeStatus,
    nodes: &[NodeStatus],
    groups: &[RaftGroupStatus],
) -> Option<String> {
    let lagging = list_lagging_groups(node, groups)
        .filter(|group| !is_delayed_by_peer(node, nodes, group, groups));
    let ids = lagging.map(|group| group.id.to_string()).collect::<Vec<_>>().join(", ");
    (!ids.is_empty()).then(|| format!("{} has not caught up in the Raft groups {ids}.", node.name))
}

fn list_lagging_groups<'a>(
    node: &NodeStatus,
    groups: &'a [RaftGroupStatus],
) -> impl Iterator<Item = &'a RaftGroupStatus> {
    groups.iter().filter(|group| {
        let is_expected = node.is_up && group.is_available() && group.members.contains(&node.name);
        is_expected
            && !node
                .find_replica(group.id)
                .is_some_and(|replica| replica.is_caught_up || replica.is_diverged)
    })
}

fn add_raft_problems(
    problems: &mut Vec<String>,
    settings: &ClusterSettings,
    groups: &[RaftGroupStatus],
) {
    let unavailable = groups.iter().filter(|group| !group.is_available()).map(|group| group.id);
    let (root, logs): (Vec<_>, Vec<_>) = unavailable.partition(|&id| id == GroupId::ROOT);
    if !root.is_empty() {
        problems.push("The root group has no leader, so paths cannot be opened.".to_owned());
    }
    if !logs.is_empty() {
        let ids = logs.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
        problems.push(format!("Log groups without a leader refuse writes to their files: {ids}."));
    }
    for (voter_counts, problem) in [
        (
            1..2,
            "with one voter refuse writes until a second node with the log role has copied them"
                .into(),
        ),
        (
            2..MIN_VOTER_COUNT,
            format!("with fewer than {MIN_VOTER_COUNT} voters tolerate no failure of a voter"),
        ),
        (
            MIN_VOTER_COUNT..settings.log_replica_count,
            format!("have yet to get {} voters", settings.log_replica_count),
        ),
    ] {
        let incomplete = groups.iter().filter(|group| voter_counts.contains(&group.voter_count));
        let ids = incomplete.map(|group| group.id.to_string()).collect::<Vec<_>>().join(", ");
        problems.extend((!ids.is_empty()).then(|| format!("Raft groups {problem}: {ids}.")));
    }
}

fn add_storage_problems(problems: &mut Vec<String>, groups: &[StorageGroupStatus]) {
    let group_count = groups.len();
    let unavailable_count = groups.iter().filter(|group| !group.is_available()).count();
    if unavailable_count > 0 {
        problems.push(format!(
            "{unavailable_count} of {group_count} storage groups have too few \
             members that accept uploads."
        ));
    }
    let unverified_count = groups.iter().filter(|group| group.may_lack_pieces).count();
    if unverified_count > 0 {
        problems.push(format!(
            "{unverified_count} of {group_count} storage groups may have lost pieces with the disks \
             of their members, and are being verified. If this persists, restart those nodes with \
             their disks, or remove the files that `piecelog fsck` reports as unreadable."
        ));
    }
    let changing_count = groups.iter().filter(|group| group.is_changing).count();
    if changing_count > 0 {
        problems.push(format!(
            "{changing_count} of {group_count} storage groups are copying pieces to a new or \
             restarted member."
        ));
    }
}
