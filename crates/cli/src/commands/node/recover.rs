//! `node recover`.

use anyhow::Result;
use clap::Args;
use piecelog_admin::recover_groups;
use piecelog_client::Client;
use serde_json::json;

use crate::arguments::GlobalOptions;
use crate::output::print_message;

#[derive(Args)]
pub struct RecoverCommand {
    /// Names, addresses or IDs of all nodes that will never return with their data
    #[arg(long = "lost", value_name = "NODE", num_args = 1.., required = true)]
    lost_nodes: Vec<String>,
    /// Confirm that the writes that only the lost nodes had are discarded
    #[arg(long, required = true)]
    accept_data_loss: bool,
}

impl RecoverCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let groups = recover_groups(client, &self.lost_nodes).await?;
        let text = format!("Rebuilt these Raft groups from one member: {}", json!(groups));
        options.print_change(&json!({ "recovered_groups": groups }), text);
        print_message("Start replacements for the lost nodes, and then run `piecelog fsck`.");
        Ok(())
    }
}
