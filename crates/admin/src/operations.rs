//! Requests that need an admin token: changes to nodes, settings and tokens.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesOrdered;
use piecelog_client::{Client, ErrorKind, Result, classify_failed_change};
use piecelog_proto::access::TokenScope;
use piecelog_proto::cluster::{ClusterMap, ClusterSettings, Endpoint};
use piecelog_proto::membership::{
    AdminChange, AdminRevision, ApplyAdminChange, ChangeNode, CreateToken, ListTokens, NodeChange,
    RevokeToken, SetClusterSettings, TokenInfo,
};
use piecelog_proto::storage::DeclareDisksLost;
use piecelog_proto::{GroupId, NodeId, Request, Role, RpcError, format_error, require};
use piecelog_rpc::Secret;
use tokio::time::Instant;

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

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
pub(crate) fn find_identities(map: &ClusterMap, node: &str) -> Result<Vec<NodeId>> {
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
    // The root leader may be cut off from a node that runs.
    let router = client.router();
    if let Some(endpoint) = router.get_endpoint(node) {
        let answer = router.fetch_node_map(&endpoint, Instant::now() + PROBE_TIMEOUT).await;
        require!(answer.is_err(), "the node at {endpoint} answers, so it is not lost");
    }
    // A loss is permanent, so its declaration needs no revision. A root group without a leader acts on it too.
    let result = tokio::select! {
        biased;
        result = router.call_group(GroupId::ROOT, &request, compute_deadline(client)) => result,
        never = track_root_hosts(client) => match never {},
    };
    // Each replica probes the node itself, so a refusal says nothing about the other attempts.
    result.map_err(|failure| match failure.error {
        RpcError::Failed(error) if !failure.may_have_applied => error,
        error => format_error!(
            OutcomeUnknown,
            "the root group may have stopped waiting for node {node}; repeat the command: {error}"
        ),
    })
}

/// Lets the storage groups of `node` stop waiting for its absent disks, and returns their directories.
pub async fn declare_disks_lost(client: &Client, node: NodeId) -> Result<Vec<String>> {
    if let Some(info) = client.router().get_map().nodes.get(&node) {
        require!(
            info.roles.storage,
            "{} has no storage role, and so no disk with pieces",
            info.name
        );
    }
    let call = client.router().call_member(node, &DeclareDisksLost {}, client.options().timeout);
    call.await.map_err(|error| match error {
        RpcError::Failed(error) => error,
        _ => format_error!(OutcomeUnknown, "node {node} and the root group must run: {error}"),
    })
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
    create_restricted_token(client, name, role, lifetime, TokenScope::default()).await
}

/// Like [`create_token`], for a token that `scope` restricts unless it is the default.
pub async fn create_restricted_token(
    client: &Client,
    name: String,
    role: Role,
    lifetime: Option<Duration>,
    scope: TokenScope,
) -> Result<Secret> {
    let scope = Some(scope).filter(|scope| *scope != TokenScope::default());
    let id = client.router().pool().environment().generate_random();
    Ok(send_change(client, &CreateToken { id, name, role, lifetime, scope }).await?.into())
}

pub async fn list_tokens(client: &Client) -> Result<Vec<TokenInfo>> {
    Ok(client.router().call_group(GroupId::ROOT, &ListTokens {}, compute_deadline(client)).await?)
}

pub async fn revoke_token(client: &Client, name: String) -> Result<()> {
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
        // The revision that an attempt has missed may be the result of its own duplicate.
        result = attempt.await.map_err(|error| match error.kind {
            kind if may_have_applied && kind != ErrorKind::OutcomeUnknown => {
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

pub(crate) fn compute_deadline(client: &Client) -> Instant {
    Instant::now() + client.options().timeout
}
