//! Enables the newest behavior of a Raft group once a rolling upgrade has reached all of its hosts.
//!
//! Level N also needs format version N, so it implies that all nodes and clients support that.

use std::time::Duration;

use futures::future::try_join_all;
use piecelog_proto::{FIRST_FORMAT_VERSION, GroupId, Request, RpcError};
use piecelog_raft::{Replica, StateMachine};

use crate::NodeContext;

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// A state machine whose replicated feature level determines the commands that may be logged.
pub trait FeatureLevels: StateMachine {
    /// Asks a node for its `MAX_LEVEL`.
    type Query: Request<Response = u32>;
    const QUERY: Self::Query;
    /// The highest level that this build supports.
    const MAX_LEVEL: u32;

    fn get_level(&self) -> u32;

    fn build_raise_command(level: u32) -> Self::Command;
}

/// Refuses a request whose command the hosts of the group may be unable to decode.
pub fn require_feature_level<S: FeatureLevels>(
    replica: &Replica<S>,
    level: u32,
) -> Result<(), RpcError> {
    if replica.read_state().get_level() >= level {
        return Ok(());
    }
    // A follower may be empty or behind.
    let leadership = replica.get_leadership();
    if !leadership.is_leading {
        return Err(RpcError::NotLeader { leader: leadership.leader });
    }
    let name = match replica.get_group() {
        GroupId::ROOT => "the root group".into(),
        group => format!("log group {group}"),
    };
    Err(RpcError::Refused(format!(
        "{name} lacks feature level {level}: upgrade and start all of its nodes"
    )))
}

/// Returns once the group has [`FeatureLevels::MAX_LEVEL`].
pub async fn raise_feature_level<S: FeatureLevels>(
    context: &NodeContext,
    replica: &Replica<S>,
    term: u64,
) {
    let get_current_level = || replica.read_state().get_level();
    while get_current_level() < S::MAX_LEVEL {
        if context.cluster_router.get_map().has_format_version(get_current_level() + 1)
            && let Ok(level) = fetch_supported_level::<S>(context, replica.get_group()).await
            && level > get_current_level()
        {
            let _ = replica.execute_in_term(term, S::build_raise_command(level)).await;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Fails if a host is down, or if its build is too old to know the request.
async fn fetch_supported_level<S: FeatureLevels>(
    context: &NodeContext,
    group: GroupId,
) -> Result<u32, RpcError> {
    let map = context.cluster_router.get_map();
    if map.has_format_version(FIRST_FORMAT_VERSION + 1) {
        // The upgrade that enabled the format version has checked every node.
        return Ok(S::MAX_LEVEL.min(map.format_version));
    }
    let hosts = map.raft_groups.get(&group).ok_or(RpcError::StaleMap)?;
    let endpoints = hosts.iter().filter_map(|&host| map.get_endpoint(host));
    let calls = Vec::from_iter(endpoints.map(|host| context.call_node(&host, &S::QUERY)));
    Ok(try_join_all(calls).await?.into_iter().fold(FIRST_FORMAT_VERSION, u32::min))
}
