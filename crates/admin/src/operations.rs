//! Requests that need an admin token: changes to nodes, settings and tokens.

use std::time::Duration;

use piecelog_client::{Client, Result};
use piecelog_proto::cluster::{ClusterMap, ClusterSettings, NodeState};
use piecelog_proto::membership::{
    ChangeNode, CreateToken, ListTokens, NodeChange, RevokeToken, SetClusterSettings, TokenInfo,
};
use piecelog_proto::{GroupId, NodeId, Request, Role, RpcError, format_error};
use piecelog_rpc::Secret;
use tokio::time::Instant;

/// Finds a node by its name, address or ID. A lost identity matches only if it has no successor.
pub fn find_node(map: &ClusterMap, node: &str) -> Result<NodeId> {
    let matches = map.nodes.iter().filter(|(id, member)| {
        member.name == node || &*member.address == node || id.to_string() == node
    });
    match matches.min_by_key(|(_, member)| member.state == NodeState::Lost) {
        Some((&id, _)) => Ok(id),
        None => Err(format_error!(NotFound, "no node has the name, address or ID {node:?}")),
    }
}

pub async fn change_node(client: &Client, node: NodeId, change: NodeChange) -> Result<()> {
    send_change(client, &ChangeNode { node, change }).await
}

pub async fn set_settings(client: &Client, settings: ClusterSettings) -> Result<()> {
    send_change(client, &SetClusterSettings { settings }).await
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

pub async fn list_tokens(client: &Client) -> Result<Vec<TokenInfo>> {
    Ok(client.router().call_group(GroupId::ROOT, &ListTokens, compute_deadline(client)).await?)
}

pub async fn revoke_token(client: &Client, name: String) -> Result<()> {
    send_change(client, &RevokeToken { name }).await
}

async fn send_change<R: Request>(client: &Client, request: &R) -> Result<R::Response> {
    let call = client.router().call_group(GroupId::ROOT, request, compute_deadline(client));
    call.await.map_err(|failure| match failure.error {
        RpcError::Failed(error) => error,
        error if failure.may_have_applied => {
            format_error!(OutcomeUnknown, "the outcome of {} is unknown: {error}", R::NAME)
        }
        _ => failure.into(),
    })
}

fn compute_deadline(client: &Client) -> Instant {
    Instant::now() + client.options().timeout
}
