//! Requests that need an admin token: changes to nodes, settings and tokens.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt::Display;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesOrdered;
use piecelog_client::{Client, Error, ErrorKind, Result, classify_failed_change};
use piecelog_proto::cluster::{ClusterMap, ClusterSettings, Endpoint};
use piecelog_proto::log::GetAppliedIndex;
use piecelog_proto::membership::{
    AdminChange, AdminRevision, ApplyAdminChange, ChangeNode, CreateToken, ListConnectedTokens,
    ListTokens, NodeChange, RecoverGroups, RevokeToken, SetClusterSettings, TokenInfo,
};
use piecelog_proto::namespace::RepeatDeletions;
use piecelog_proto::storage::DeclareDisksLost;
use piecelog_proto::{FileId, GroupId, NodeId, Request, Role, RpcError, format_error};
use piecelog_rpc::Secret;
use tokio::time::Instant;

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Within this time, a survivor that a just started seed does not know has contacted that seed.
const DISCOVERY_DELAY: Duration = Duration::from_secs(8);
const MAX_CONCURRENT_NODES: usize = 256;
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// Finds a node by its name, address or ID. A lost identity matches only if it has no successor.
pub async fn find_node(client: &Client, node: &str) -> Result<NodeId> {
    Ok(find_identities(&*client.router().fetch_newest_map().await, node)?[0])
}

/// Like [`find_node`], but only for a node called `name`, because another may take an address.
pub async fn find_node_with_name(
    client: &Client,
    node: &str,
    name: Option<&str>,
) -> Option<NodeId> {
    let map = client.router().fetch_newest_map().await;
    let id = find_identities(&map, node).ok()?[0];
    (Some(map.nodes[&id].name.as_str()) == name).then_some(id)
}

/// Returns one or more identities, of which the lost ones come last.
fn find_identities(map: &ClusterMap, node: &str) -> Result<Vec<NodeId>> {
    let mut matches = Vec::from_iter(map.nodes.iter().filter(|(id, member)| {
        member.name == node || &*member.address == node || id.to_string() == node
    }));
    if matches.is_empty() {
        return Err(format_error!(NotFound, "no node has the name, address or ID {node:?}"));
    }
    matches.sort_by_key(|(_, member)| member.state.is_lost());
    let (_, first) = matches[0];
    if let Some((_, other)) =
        matches.iter().find(|(_, member)| !member.state.is_lost() && member.name != first.name)
    {
        let names = [&first.name, &other.name];
        return Err(format_error!(InvalidArgument, "{node:?} matches both nodes {names:?}"));
    }
    Ok(matches.into_iter().map(|(&id, _)| id).collect())
}

pub async fn change_node(client: &Client, node: NodeId, change: NodeChange) -> Result<()> {
    let request = ChangeNode { node, change };
    if change != NodeChange::DeclareLost {
        return apply_admin_change(client, async || Ok(AdminChange::Node(request.clone()))).await;
    }
    // This is permanent, so it needs no revision, and a root group without a leader acts on it.
    let result = tokio::select! {
        biased;
        result = send_change(client, &request) => result,
        never = track_root_hosts(client) => match never {},
    };
    result.map_err(|error| match error.kind {
        ErrorKind::Unavailable => format_error!(
            OutcomeUnknown,
            "the root group may have stopped waiting for node {node}; repeat the command: {error}"
        ),
        _ => error,
    })
}

/// Lets the storage groups of `node` stop waiting for its absent disks, and returns their directories.
pub async fn declare_disks_lost(client: &Client, node: NodeId) -> Result<Vec<String>> {
    let call = client.router().call_member(node, &DeclareDisksLost, client.options().timeout);
    call.await.map_err(|error| match error {
        RpcError::Failed(error) => error,
        _ => {
            format_error!(OutcomeUnknown, "node {node} must run and have the storage role: {error}")
        }
    })
}

/// Rebuilds every Raft group that lost its majority with `lost_nodes`, declares those nodes lost,
/// and returns the rebuilt groups. Commits that only the lost nodes had are discarded.
pub async fn recover_groups(client: &Client, lost_nodes: &[String]) -> Result<Vec<GroupId>> {
    tokio::time::sleep(DISCOVERY_DELAY).await;
    let map = client.router().fetch_newest_map().await;
    let mut request = RecoverGroups { lost_nodes: Vec::new() };
    for node in lost_nodes {
        let identities = match find_identities(&map, node) {
            Ok(identities) => identities,
            Err(error) => return Err(repair_after_refusal(client, &map, error).await),
        };
        // If the command is repeated, a running substitute may already have the name.
        let has_substitute = identities.len() > 1 && is_running(client, &map, identities[0]).await;
        request.lost_nodes.extend(&identities[usize::from(has_substitute)..]);
    }
    let survivors = map.nodes.iter().filter(|(id, node)| {
        node.roles.log && !node.state.is_lost() && !request.lost_nodes.contains(id)
    });
    let mut groups = Vec::new();
    for endpoint in survivors.filter_map(|(&id, _)| map.get_endpoint(id)) {
        let endpoint = locate_node(client, endpoint).await;
        match send_recovery(client, &endpoint, &request).await {
            Ok(recovered) => groups.extend(recovered),
            Err(RpcError::Failed(error)) if groups.is_empty() => {
                return Err(repair_after_refusal(client, &map, error).await);
            }
            Err(error) => return Err(describe_incomplete_recovery(error)),
        }
    }
    for &node in &request.lost_nodes {
        change_node(client, node, NodeChange::DeclareLost)
            .await
            .map_err(describe_incomplete_recovery)?;
    }
    // The recovery itself may have enabled that version.
    if map.has_format_version(3) || client.router().fetch_newest_map().await.has_format_version(3) {
        repair_log_groups(client, &map, &groups).await.map_err(describe_incomplete_recovery)?;
    }
    Ok(groups)
}

/// Once a rebuilt group has regrown, the map forgets its lost nodes. The repetition of an incomplete
/// recovery then looks like a mistake and gets `refusal`, but must still do the last step.
async fn repair_after_refusal(client: &Client, map: &ClusterMap, refusal: Error) -> Error {
    let probe = tokio::time::timeout(PROBE_TIMEOUT, client.lookup("/"));
    if !map.has_format_version(3) || !matches!(probe.await, Ok(Ok(_))) {
        return refusal;
    }
    let outcome = match repair_log_groups(client, map, &[]).await {
        Ok(()) => "has been repeated for the log groups that answer".to_owned(),
        Err(error) if error.kind == ErrorKind::PermissionDenied => return refusal,
        Err(error) => format!("could not be repeated: {error}"),
    };
    let message = format!("{}; the last step of any earlier recovery {outcome}", refusal.message);
    Error::new(refusal.kind, message)
}

/// The last step of a recovery. It is idempotent, and needs format version 3.
pub(crate) async fn repair_log_groups(
    client: &Client,
    map: &ClusterMap,
    rebuilt_groups: &[GroupId],
) -> Result<()> {
    for group in list_repairable_groups(client, map, rebuilt_groups).await {
        repeat_deletions(client, group).await?;
    }
    Ok(())
}

/// Returns the rebuilt log groups and all others that answer, because an interrupted command may
/// have rebuilt a group that has regrown since.
async fn list_repairable_groups(
    client: &Client,
    map: &ClusterMap,
    rebuilt_groups: &[GroupId],
) -> Vec<GroupId> {
    let deadline = Instant::now() + DISCOVERY_DELAY;
    let probes = map.list_log_groups().map(|group| async move {
        let request = GetAppliedIndex { group };
        (rebuilt_groups.contains(&group)
            || client.router().call_group(group, &request, deadline).await.is_ok())
        .then_some(group)
    });
    join_all(Vec::from_iter(probes)).await.into_iter().flatten().collect()
}

/// The survivor of `group` may have missed deletions that the root group counts as complete.
async fn repeat_deletions(client: &Client, group: GroupId) -> Result<()> {
    let mut next_start = Some(FileId(0));
    while let Some(start) = next_start {
        let (request, deadline) = (RepeatDeletions { group, start }, compute_deadline(client));
        next_start = client.router().call_group(GroupId::ROOT, &request, deadline).await?;
    }
    Ok(())
}

/// Also searches the seeds, because a root group without a majority records no new address.
pub(crate) async fn locate_node(client: &Client, mapped: Endpoint) -> Endpoint {
    let router = client.router();
    let seeds = router.pool().get_access().seeds.clone();
    let seeds = seeds.into_iter().map(|seed| Endpoint { node: mapped.node, address: seed.into() });
    let probes = std::iter::once(mapped.clone()).chain(seeds).map(|endpoint| async move {
        let answer = router.fetch_node_map(&endpoint, Instant::now() + PROBE_TIMEOUT).await;
        answer.ok().map(|_| endpoint)
    });
    let mut answers = FuturesOrdered::from_iter(probes).filter_map(std::future::ready);
    answers.next().await.unwrap_or(mapped)
}

/// Keeps the router informed of the root group's hosts that have moved.
async fn track_root_hosts(client: &Client) -> Infallible {
    loop {
        let map = client.router().get_map();
        let hosts = map.raft_groups.get(&GroupId::ROOT).into_iter().flatten();
        let hosts = Vec::from_iter(hosts.filter_map(|&host| map.get_endpoint(host)));
        for host in join_all(hosts.into_iter().map(|host| locate_node(client, host))).await {
            client.router().record_address(&host);
        }
        tokio::time::sleep(PROBE_TIMEOUT).await;
    }
}

async fn is_running(client: &Client, map: &ClusterMap, node: NodeId) -> bool {
    let endpoint = map.get_endpoint(node).expect("the node is in the map");
    client.router().fetch_node_map(&endpoint, Instant::now() + PROBE_TIMEOUT).await.is_ok()
}

async fn send_recovery(
    client: &Client,
    endpoint: &Endpoint,
    request: &RecoverGroups,
) -> Result<Vec<GroupId>, RpcError> {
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

/// Returns the current settings. The client's own map may stem from a node that lags or is cut off.
pub async fn fetch_settings(client: &Client) -> Result<ClusterSettings> {
    // Only the root leader answers a lookup, after a quorum check.
    client.lookup("/").await?;
    let router = client.router();
    let leader = router.get_presumed_leader(GroupId::ROOT).and_then(|id| router.get_endpoint(id));
    let leader = leader.ok_or_else(|| format_error!(Unavailable, "the root leader was removed"))?;
    let result = router.fetch_node_map(&leader, compute_deadline(client)).await;
    result.map_err(|error| format_error!(Unavailable, "cannot fetch the settings: {error}"))?;
    Ok(router.get_map().settings)
}

/// Applies `update` to the current settings atomically, and returns the result.
pub async fn update_settings(
    client: &Client,
    update: impl Fn(&mut ClusterSettings),
) -> Result<ClusterSettings> {
    let mut settings = ClusterSettings::default();
    let create_change = async || {
        settings = fetch_settings(client).await?;
        update(&mut settings);
        Ok(AdminChange::Settings(SetClusterSettings { settings }))
    };
    apply_admin_change(client, create_change).await?;
    Ok(settings)
}

/// Returns the text of a new token. Without a `lifetime`, it never expires.
pub async fn create_token(
    client: &Client,
    name: String,
    role: Role,
    lifetime: Option<Duration>,
) -> Result<Secret> {
    let id = client.router().pool().environment().generate_random();
    Ok(send_change(client, &CreateToken { id, name, role, lifetime }).await?.into())
}

/// Includes the tokens whose creation a recovery has lost, if they have connected to a node.
pub async fn list_tokens(client: &Client) -> Result<Vec<TokenInfo>> {
    let (router, map) = (client.router(), client.router().get_map());
    let nodes = map.list_member_nodes().filter(|&node| map.is_node_up(node));
    let endpoints = Vec::from_iter(nodes.filter_map(|node| map.get_endpoint(node)));
    let calls = futures::stream::iter(endpoints).map(|endpoint| async move {
        let deadline = Instant::now() + PROBE_TIMEOUT;
        router.call_node(&endpoint, &ListConnectedTokens, deadline).await.unwrap_or_default()
    });
    // These come first, so that the root group lists every one of them that it has registered.
    let connected = calls.buffer_unordered(MAX_CONCURRENT_NODES).concat().await;
    let mut unknown = BTreeMap::from_iter(connected.into_iter().map(|token| (token.id, token)));
    let tokens = router.call_group(GroupId::ROOT, &ListTokens, compute_deadline(client)).await?;
    tokens.iter().for_each(|token| drop(unknown.remove(&token.id)));
    Ok(unknown.into_values().chain(tokens).collect())
}

pub async fn revoke_token(client: &Client, name: String) -> Result<()> {
    // The root group would register and revoke any ID, so a mistyped one would leave a token valid.
    if TokenInfo::from_unknown_name(&name).is_some()
        && !list_tokens(client).await?.iter().any(|token| token.name == name)
    {
        return Err(format_error!(
            NotFound,
            "no token is called {name:?}, and none with that ID has connected to a running node"
        ));
    }
    let change = AdminChange::Revocation(RevokeToken { name });
    apply_admin_change(client, async || Ok(change.clone())).await
}

/// Applies the result of `create_change`, such that no other change lies between the two.
async fn apply_admin_change(
    client: &Client,
    mut create_change: impl AsyncFnMut() -> Result<AdminChange>,
) -> Result<()> {
    // The first attempt only obtains the revision.
    let request =
        ApplyAdminChange { revision: AdminRevision::default(), change: create_change().await? };
    let mut result =
        client.router().call_group(GroupId::ROOT, &request, compute_deadline(client)).await?;
    let mut may_have_applied = false;
    while let Err(revision) = result {
        let attempt = async {
            send_change(client, &ApplyAdminChange { revision, change: create_change().await? })
                .await
        };
        result = attempt.await.map_err(|error| match error.kind {
            ErrorKind::Unavailable | ErrorKind::PermissionDenied if may_have_applied => {
                format_error!(OutcomeUnknown, "an earlier attempt may have taken effect: {error}")
            }
            _ => error,
        })?;
        may_have_applied = true;
    }
    Ok(())
}

pub(crate) async fn send_change<R: Request>(client: &Client, request: &R) -> Result<R::Response> {
    let call = client.router().call_group(GroupId::ROOT, request, compute_deadline(client));
    call.await.map_err(classify_failed_change)
}

fn compute_deadline(client: &Client) -> Instant {
    Instant::now() + client.options().timeout
}
