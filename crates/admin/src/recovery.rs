//! `node recover`: continues the Raft groups that have lost their majority from their survivors.

use std::fmt::Display;
use std::time::Duration;

use piecelog_client::{Client, ClientOptions, ClusterAccess, Error, Result};
use piecelog_proto::cluster::{ClusterMap, Endpoint};
use piecelog_proto::membership::{NodeChange, RecoverGroups, RecoveredGroups};
use piecelog_proto::reconciliation::RepeatDeletions;
use piecelog_proto::{FileId, GroupId, NodeId, RpcError, format_error};
use piecelog_rpc::Secret;
use tokio::time::Instant;

use crate::operations::{
    PROBE_TIMEOUT, change_node, compute_deadline, find_identities, locate_node,
};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Within this time, a survivor that a just started seed does not know has contacted that seed.
const DISCOVERY_DELAY: Duration = Duration::from_secs(8);
const LOST_TOKEN_ADVICE: &str = "if the token is then refused, use the table `cluster` of a node's \
    file as the client configuration, and create a new admin token with it";

/// A recovery whose groups are rebuilt.
#[derive(Debug)]
pub struct Recovery {
    pub groups: Vec<GroupId>,
    /// The only valid token, if the root group is among `groups`. It cannot be fetched again.
    pub admin_token: Option<Secret>,
    lost_nodes: Vec<NodeId>,
}

/// Runs [`rebuild_groups`] and [`Recovery::finish`].
pub async fn recover_groups(client: &Client, lost_nodes: &[String]) -> Result<Recovery> {
    let recovery = rebuild_groups(client, lost_nodes).await?;
    recovery.finish(client).await?;
    Ok(recovery)
}

/// Rebuilds every Raft group that lost its majority with `lost_nodes`. Commits that only the lost
/// nodes had are discarded.
pub async fn rebuild_groups(client: &Client, lost_nodes: &[String]) -> Result<Recovery> {
    tokio::time::sleep(DISCOVERY_DELAY).await;
    let map = client.router().fetch_newest_map().await;
    let mut recovery = Recovery { groups: Vec::new(), admin_token: None, lost_nodes: Vec::new() };
    for node in lost_nodes {
        let identities = find_identities(&map, node)?;
        // If the command is repeated, a running substitute may already have the name.
        let has_substitute = identities.len() > 1 && is_running(client, &map, identities[0]).await;
        recovery.lost_nodes.extend(&identities[usize::from(has_substitute)..]);
    }
    let mut survivors = Vec::new();
    for node in map.list_member_nodes().filter(|node| !recovery.lost_nodes.contains(node)) {
        if map.nodes[&node].roles.log {
            let mapped = map.get_endpoint(node).expect("a member is in the map");
            survivors.push((node, locate_node(client, mapped).await));
        }
    }
    // The root group comes last, because its recovery ends the token of `client`.
    let root_hosts =
        survivors.iter().filter(|(id, _)| map.raft_groups[&GroupId::ROOT].contains(id));
    let log_steps = survivors.iter().map(|(_, endpoint)| (endpoint, false));
    for (endpoint, is_root) in log_steps.chain(root_hosts.map(|(_, endpoint)| (endpoint, true))) {
        let request = RecoverGroups { lost_nodes: recovery.lost_nodes.clone(), is_root };
        match send_recovery(client, endpoint, &request).await {
            Ok(RecoveredGroups { groups, admin_token }) => {
                recovery.groups.extend(groups);
                recovery.admin_token = admin_token.map(Secret::from);
            }
            Err(error) if is_root => {
                let cause = format_args!("{error}; {LOST_TOKEN_ADVICE}");
                return Err(describe_incomplete_recovery(cause));
            }
            Err(RpcError::Failed(error)) if recovery.groups.is_empty() => return Err(error),
            Err(error) => {
                let cause = format_args!("{error}; every log node must run or be named as lost");
                return Err(describe_incomplete_recovery(cause));
            }
        }
        if recovery.admin_token.is_some() {
            break;
        }
    }
    recovery.groups.sort();
    Ok(recovery)
}

impl Recovery {
    /// Declares the nodes lost, and waits for the reconciliation of all log groups. Returns those that
    /// have restarted empty because all their voters are lost.
    pub async fn finish(&self, client: &Client) -> Result<Vec<GroupId>> {
        let steps = async {
            let admin = self.connect_admin(client).await?;
            let client = admin.as_ref().unwrap_or(client);
            for &node in &self.lost_nodes {
                change_node(client, node, NodeChange::DeclareLost).await?;
            }
            let map = client.router().fetch_newest_map().await;
            let mut empty_groups = Vec::from_iter(map.list_log_groups());
            empty_groups.retain(|group| {
                !self.groups.contains(group)
                    && map.list_voters(*group).iter().all(|&voter| map.is_node_lost(voter))
            });
            for &group in &empty_groups {
                self.refound_group(client, group).await?;
            }
            for group in map.list_log_groups() {
                wait_for_reconciliation(client, group).await?;
            }
            Ok::<_, Error>(empty_groups)
        };
        steps.await.map_err(describe_incomplete_recovery)
    }

    /// Recovers `group` on the nodes that the root group assigns in place of its lost voters.
    async fn refound_group(&self, client: &Client, group: GroupId) -> Result<()> {
        let deadline = compute_deadline(client);
        let request = RecoverGroups { lost_nodes: self.lost_nodes.clone(), is_root: false };
        while Instant::now() < deadline {
            let map = client.router().fetch_newest_map().await;
            let hosts = map.raft_groups[&group].iter().filter(|&&host| !map.is_node_lost(host));
            let endpoints = Vec::from_iter(hosts.filter_map(|&host| map.get_endpoint(host)));
            for endpoint in &endpoints {
                let result = send_recovery(client, endpoint, &request).await;
                result.map_err(|error| format_error!(Unavailable, "log group {group}: {error}"))?;
            }
            if !endpoints.is_empty() {
                return Ok(());
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Err(format_error!(
            Unavailable,
            "log group {group} has lost all its voters, and no log node can take it: start one"
        ))
    }

    /// Returns `None` if the token of `client` is still valid.
    async fn connect_admin(&self, client: &Client) -> Result<Option<Client>> {
        let Some(token) = self.admin_token.clone() else { return Ok(None) };
        let (pool, map) = (client.router().pool(), client.router().get_map());
        let mut access = ClusterAccess { token, ..ClusterAccess::clone(&pool.get_access()) };
        // The seeds may be lost, or may not know the survivor, and so not learn of the new epoch.
        let hosts = map.raft_groups[&GroupId::ROOT].iter();
        access.seeds.extend(hosts.map(|host| map.nodes[host].address.to_string()));
        let options = ClientOptions { config_path: None, ..client.options().clone() };
        Client::connect(pool.environment().clone(), access, options).await.map(Some)
    }
}

/// Its duration follows the number of files, so it waits for as long as an attempt runs.
async fn wait_for_reconciliation(client: &Client, group: GroupId) -> Result<()> {
    let mut next_start = Some(FileId(0));
    while let Some(start) = next_start {
        let (request, deadline) = (RepeatDeletions { group, start }, compute_deadline(client));
        next_start = client.router().call_group(GroupId::ROOT, &request, deadline).await?;
    }
    Ok(())
}

async fn is_running(client: &Client, map: &ClusterMap, node: NodeId) -> bool {
    let endpoint = map.get_endpoint(node).expect("the node is in the map");
    client.router().fetch_node_map(&endpoint, Instant::now() + PROBE_TIMEOUT).await.is_ok()
}

async fn send_recovery(
    client: &Client,
    endpoint: &Endpoint,
    request: &RecoverGroups,
) -> Result<RecoveredGroups, RpcError> {
    let deadline = compute_deadline(client);
    loop {
        match client.router().pool().call(endpoint, request, deadline).await {
            Err(RpcError::Refused(_) | RpcError::StaleMap)
                if Instant::now() + RETRY_DELAY < deadline => {}
            result => return result,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

fn describe_incomplete_recovery(cause: impl Display) -> Error {
    format_error!(OutcomeUnknown, "the recovery is incomplete and can be repeated: {cause}")
}
