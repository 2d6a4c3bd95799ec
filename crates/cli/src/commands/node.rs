//! `node`: runs one node, or changes its membership.

pub mod directories;
mod drain;
mod recover;
mod run;

use anyhow::Result;
use clap::{Args, Subcommand};
use piecelog_admin::{
    change_node, declare_disks_lost, fetch_settings, find_node, find_node_with_name,
};
use piecelog_proto::format_error;
use piecelog_proto::membership::NodeChange;
use serde_json::json;

use self::drain::wait_until_drained;
use crate::arguments::GlobalOptions;

#[derive(Subcommand)]
pub enum NodeCommand {
    /// Run one node in the foreground; SIGTERM stops it, and SIGHUP reloads its certificates
    Run(run::RunCommand),
    /// Move all groups of a node to other nodes, and wait until those have verified its data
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
    /// State that the disks that a running node has started without will never return
    DeclareDisksLost {
        /// Name, address or ID of the node
        node: String,
    },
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
            Self::DeclareDisksLost { node } => {
                return options.run_with_client(async |client| {
                    let directories =
                        declare_disks_lost(client, find_node(client, &node).await?).await?;
                    let text = match directories.is_empty() {
                        true => format!("{node} has no absent disk."),
                        false => format!("The disks of {directories:?} are lost."),
                    };
                    options
                        .print_change(&json!({ "node": node, "directories": directories }), text);
                    Ok(())
                });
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
