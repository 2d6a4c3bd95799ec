//! `node`: runs one node, or changes its membership.

mod recover;
mod run;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use indicatif::{ProgressBar, ProgressFinish};
use piecelog_admin::{
    change_node, collect_cluster_status, fetch_settings, find_node, find_node_with_name,
};
use piecelog_client::Client;
use piecelog_proto::cluster::{ClusterMap, NodeState};
use piecelog_proto::membership::NodeChange;
use piecelog_proto::storage::GetStorageStatus;
use piecelog_proto::{NodeId, format_error};
use serde_json::json;
use tokio::time::Instant;

use crate::arguments::GlobalOptions;

/// A drain that completes no group for this long prints the problems of the cluster.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const SPINNER_INTERVAL: Duration = Duration::from_millis(200);
const HANDOVER_ADVICE: &str = "A node must hand over its pieces. A removal also waits while a log \
    group is down or a piece is missing or known to be corrupt, because the node may have it on an \
    absent disk; `piecelog fsck` names the files. Start each node with all of its disks. If a node \
    will not return with them, stop it and run `piecelog node remove --lost NAME`. Before `piecelog \
    upgrade`, a removal also waits for all other removed nodes, and for removed files that `piecelog \
    node recover` has revived, which `fsck` omits and the upgrade deletes.";

#[derive(Subcommand)]
pub enum NodeCommand {
    /// Run one node in the foreground; SIGTERM stops it, and SIGHUP reloads its certificates
    Run(run::RunCommand),
    /// Move all groups of a node to other nodes, and wait until it holds no data
    Drain(DrainArguments),
    /// Drain a node and remove it from the cluster, whereupon its process exits
    Remove {
        #[command(flatten)]
        arguments: DrainArguments,
        /// State that the node is down and will never return with its data; does not wait
        #[arg(long)]
        lost: bool,
    },
    /// Resume after the permanent loss of a majority of a group, which may lose recent writes
    Recover(recover::RecoverCommand),
    /// Cancel the draining or removal of a node
    Activate {
        /// Name, address or ID of the node
        node: String,
    },
}

#[derive(Args)]
pub struct DrainArguments {
    /// Name, address or ID of the node
    node: String,
    /// Return once the change has begun
    #[arg(long)]
    no_wait: bool,
}

impl NodeCommand {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let (node, change, should_wait) = match self {
            Self::Run(command) => return command.run(options),
            Self::Recover(command) => {
                return options.run_with_client(async |client| command.run(client, options).await);
            }
            Self::Drain(arguments) => (arguments.node, NodeChange::Drain, !arguments.no_wait),
            Self::Remove { arguments, lost: false } => {
                (arguments.node, NodeChange::Remove, !arguments.no_wait)
            }
            Self::Remove { arguments, lost: true } => {
                (arguments.node, NodeChange::DeclareLost, false)
            }
            Self::Activate { node } => (node, NodeChange::Activate, false),
        };
        options.run_with_client(async |client| {
            let mut id = find_node(client, &node).await?;
            let name = client.router().get_map().nodes.get(&id).map(|member| member.name.clone());
            loop {
                change_node(client, id, change).await?;
                if change == NodeChange::DeclareLost {
                    break;
                }
                // This fetches the root leader's map, which has the change.
                fetch_settings(client).await.map_err(|error| {
                    format_error!(
                        OutcomeUnknown,
                        "the change has begun; repeat the command: {error}"
                    )
                })?;
                if should_wait {
                    wait_until_drained(client, id, change == NodeChange::Remove).await?;
                }
                // The node may have taken a new identity meanwhile.
                match find_node_with_name(client, &node, name.as_deref()).await {
                    Some(successor) if successor != id => id = successor,
                    _ => break,
                }
            }
            options.print_change(&json!({ "node": node, "id": id }), "");
            Ok(())
        })
    }
}

/// Has no timeout, because the time grows with the node's data.
async fn wait_until_drained(client: &Client, id: NodeId, is_removal: bool) -> Result<()> {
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
        problems.extend((group_count == 0).then(|| HANDOVER_ADVICE.into()));
        for problem in problems {
            let words = problem.split(' ').filter(|word| word.parse::<u64>().is_err());
            if printed_problems.insert(String::from_iter(words)) {
                let _ = spinner.suspend(|| writeln!(io::stderr(), "Still waiting: {problem}"));
            }
        }
    }
}

async fn follow_drain(
    client: &Client,
    id: NodeId,
    is_removal: bool,
    spinner: &ProgressBar,
) -> Result<()> {
    let mut map = client.router().get_map();
    let (mut has_begun, mut has_shown_pieces) = (false, false);
    while let Some(node) = map.nodes.get(&id) {
        let is_active = node.state == NodeState::Active;
        ensure!(!(has_begun && is_active), "{} was activated before it was drained", node.name);
        has_begun = !is_active;
        let group_count = map.count_groups(id);
        spinner.set_message(format!("{} is still in {group_count} groups", node.name));
        if has_begun && group_count == 0 {
            let piece_count = fetch_piece_count(client, &map, id).await;
            // A node that was down from the start has no known pieces.
            let is_empty = piece_count.map_or(!node.is_up && !has_shown_pieces, |count| count == 0);
            if is_empty && !is_removal {
                break;
            }
            if let Some(count @ 1..) = piece_count {
                has_shown_pieces = true;
                spinner.set_message(format!("{} has yet to hand over {count} pieces", node.name));
            }
        }
        map = client.router().refresh_map(map.version, None).await;
    }
    Ok(())
}

/// Returns `None` if the node does not answer.
async fn fetch_piece_count(client: &Client, map: &ClusterMap, id: NodeId) -> Option<u64> {
    if !map.nodes[&id].roles.storage {
        return Some(0);
    }
    let (endpoint, deadline) = (map.get_endpoint(id)?, Instant::now() + QUERY_TIMEOUT);
    let status = client.router().call_node(&endpoint, &GetStorageStatus, deadline).await.ok()?;
    Some(status.piece_count)
}
