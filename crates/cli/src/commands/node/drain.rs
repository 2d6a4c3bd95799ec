//! Follows the drain or the removal of a node.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressFinish};
use piecelog_admin::collect_cluster_status;
use piecelog_client::Client;
use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, NodeState};
use piecelog_service::departure::{DepartureProgress, wait_for_departure};

/// A drain that completes no group for this long prints the problems of the cluster.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const SPINNER_INTERVAL: Duration = Duration::from_millis(200);
const DEPARTURE_ADVICE: &str = "The node hands over its pieces, and the members of its former groups \
    then read theirs, at `repair_rate`. That waits while a log group or one of those members is down, \
    and while a copy or shard is missing or corrupt; `piecelog fsck` names the files. Start each node \
    with all of its disks. If a node will not return with them, stop it and run `piecelog node \
    remove --lost NAME`.";

/// Has no timeout, because the time grows with the node's data.
pub async fn wait_until_drained(client: &Client, id: NodeId, is_removal: bool) -> Result<()> {
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    spinner.enable_steady_tick(SPINNER_INTERVAL);
    tokio::select! {
        result = follow_drain(client, id, is_removal, &spinner) => result,
        never = report_stalls(client, id, &spinner) => match never {},
    }
}

/// Prints each problem once, even if the numbers in it change.
async fn report_stalls(client: &Client, id: NodeId, spinner: &ProgressBar) -> Infallible {
    let mut printed_problems = BTreeSet::new();
    loop {
        let group_count = client.router().get_map().count_groups(id);
        tokio::time::sleep(STALL_TIMEOUT).await;
        if client.router().get_map().count_groups(id) != group_count {
            continue;
        }
        let mut problems = collect_cluster_status(client).await.problems;
        problems.extend((group_count == 0).then(|| DEPARTURE_ADVICE.into()));
        for problem in problems {
            let words = problem.split(' ').filter(|word| word.parse::<u64>().is_err());
            if printed_problems.insert(String::from_iter(words)) {
                let _ = spinner.suspend(|| writeln!(io::stderr(), "Still waiting: {problem}"));
            }
        }
    }
}

/// The root leader checks the departure of a removed node, and this process that of a drained one.
async fn follow_drain(
    client: &Client,
    id: NodeId,
    is_removal: bool,
    spinner: &ProgressBar,
) -> Result<()> {
    let has_left_groups = |map: &ClusterMap| {
        let group_count = map.count_groups(id);
        spinner.set_message(format!("The node is still in {group_count} groups"));
        group_count == 0
    };
    follow_map(client, id, has_left_groups).await?;
    spinner.set_message("Verifying the former groups of the node");
    let report_progress = |progress| {
        spinner.set_message(match progress {
            DepartureProgress::HandingOver { part_count } => {
                format!("The node has yet to hand over {part_count} pieces")
            }
            DepartureProgress::Verifying { verified_piece_count } => {
                format!("Verified {verified_piece_count} pieces of the node's former groups")
            }
            DepartureProgress::AwaitingRepair { piece } => {
                format!("Waiting for a missing or corrupt part of piece {piece}")
            }
        });
    };
    tokio::select! {
        biased;
        result = follow_map(client, id, |_| false) => result,
        () = wait_for_departure(client.router(), id, report_progress), if !is_removal => Ok(()),
    }
}

/// Returns once the node drains and `condition` holds, or the node has left the map.
async fn follow_map(
    client: &Client,
    id: NodeId,
    condition: impl Fn(&ClusterMap) -> bool,
) -> Result<()> {
    let mut map = client.router().get_map();
    while let Some(node) = map.nodes.get(&id) {
        ensure!(
            node.state != NodeState::Active,
            "{} was activated before it was drained",
            node.name
        );
        if condition(&map) {
            break;
        }
        map = client.router().refresh_map(map.version, None).await;
    }
    Ok(())
}
