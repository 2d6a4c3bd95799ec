//! Replicates the timeout of a group's leases or holds.
//!
//! Clients renew at a rate that suits the last value of the setting that they have polled. A lower
//! value therefore applies only after the group has had a leader for [`compute_lowering_delay`].

use std::time::Duration;

use piecelog_raft::{Replica, StateMachine};
use piecelog_rpc::compute_lowering_delay;

use crate::NodeContext;

/// A pause of this process counts as one tick.
const TICK: Duration = Duration::from_millis(200);

pub trait LeaseTimeouts: StateMachine {
    fn get_replicated_timeout(&self) -> Option<Duration>;

    fn build_timeout_command(timeout: Duration) -> Self::Command;
}

pub fn get_enforced_lease_timeout<S: LeaseTimeouts>(
    context: &NodeContext,
    replica: &Replica<S>,
) -> Duration {
    let replicated = replica.read_state().get_replicated_timeout().unwrap_or_default();
    replicated.max(context.cluster_router.get_enforced_lease_timeout())
}

/// Never returns.
pub async fn replicate_lease_timeout<S: LeaseTimeouts>(
    context: &NodeContext,
    replica: &Replica<S>,
    term: u64,
) {
    let (mut setting, mut setting_age) = (Duration::ZERO, Duration::ZERO);
    loop {
        let current = context.cluster_router.get_map().settings.lease_timeout;
        setting_age = if current == setting { setting_age + TICK } else { Duration::ZERO };
        setting = current;
        let replicated = replica.read_state().get_replicated_timeout().unwrap_or_default();
        if setting > replicated
            || (setting < replicated && setting_age >= compute_lowering_delay(replicated))
        {
            let _ = replica.execute_in_term(term, S::build_timeout_command(setting)).await;
        }
        tokio::time::sleep(TICK).await;
    }
}
