//! Decides when a starting cluster is ready, without creating a file in it.

use std::time::Duration;

use anyhow::{Result, ensure};
use piecelog_admin::{ClusterStatus, Health, collect_cluster_status};
use piecelog_client::{Client, ClientOptions, ClusterAccess, Environment};
use tokio::time::Instant;

use crate::LocalNode;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// How long a cluster that accepts writes may take to regain its full redundancy. Waiting for that
/// lets the caller stop another node at once.
const REDUNDANCY_TIMEOUT: Duration = Duration::from_secs(10);

/// Waits until all of `nodes` are members and the cluster accepts writes.
pub(crate) async fn wait_until_ready(
    access: ClusterAccess,
    nodes: &[&LocalNode],
    timeout: Duration,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    let options = ClientOptions { timeout, ..ClientOptions::default() };
    let client = Client::connect(Environment::from_current_runtime(), access, options).await?;
    let mut writable_since = None;
    loop {
        let status = collect_cluster_status(&client).await;
        match check_writable(&status, nodes) {
            Ok(()) => {
                let elapsed = writable_since.get_or_insert_with(Instant::now).elapsed();
                if !is_regaining_redundancy(&status) || elapsed >= REDUNDANCY_TIMEOUT {
                    return Ok(());
                }
            }
            Err(error) => ensure!(Instant::now() < deadline, error),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn check_writable(status: &ClusterStatus, nodes: &[&LocalNode]) -> Result<()> {
    let problems = status.problems.join(" ");
    for node @ LocalNode { name, .. } in nodes {
        let has_joined = status.nodes.iter().any(|member| member.name == *name && member.is_up);
        ensure!(has_joined || node.is_removed(), "{name} has not joined. {problems}");
    }
    ensure!(status.health != Health::Unavailable, problems);
    Ok(())
}

fn is_regaining_redundancy(status: &ClusterStatus) -> bool {
    let are_all_up = status.nodes.iter().all(|node| node.is_up || node.state.is_lost());
    are_all_up && !status.is_fully_redundant()
}
