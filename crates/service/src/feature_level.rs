//! The feature level of a Raft group, which selects the rules by which it applies commands.
//!
//! Entries of formats 1 to 3 are replayed at the level that they were logged at. The first entry
//! with tagged fields raises the level to [`MIN_FORMAT_VERSION`], below which no client is served.
//! The root leader raises its level further once all nodes support that, which sets the format
//! version of the cluster map, and the leaders of log groups follow the map.

use std::time::Duration;

use piecelog_proto::{GroupId, MIN_FORMAT_VERSION, RpcError};
use piecelog_raft::{Replica, StateMachine};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// A state machine whose replicated feature level determines the commands that may be logged.
pub trait FeatureLevels: StateMachine {
    fn get_level(&self) -> u32;

    fn build_raise_command(level: u32) -> Self::Command;
}

/// Refuses a request unless this replica has reached level [`MIN_FORMAT_VERSION`].
pub fn require_migrated_state<S: FeatureLevels>(replica: &Replica<S>) -> Result<(), RpcError> {
    if replica.read_state().get_level() >= MIN_FORMAT_VERSION {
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
    Err(RpcError::Refused(format!("{name} is not at feature level {MIN_FORMAT_VERSION} yet")))
}

/// Returns once the group has `level`.
pub async fn raise_feature_level<S: FeatureLevels>(replica: &Replica<S>, term: u64, level: u32) {
    while replica.read_state().get_level() < level {
        let command = S::build_raise_command(level);
        if replica.execute_in_term(term, command).await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
