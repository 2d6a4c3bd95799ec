//! `node recover`.

use anyhow::{Result, ensure};
use clap::Args;
use piecelog_admin::rebuild_groups;
use piecelog_client::Client;
use serde_json::json;

use crate::arguments::GlobalOptions;
use crate::output::print_message;
use crate::standard_streams::is_output_closed;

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
        ensure!(
            !is_output_closed(),
            "standard output is closed, so a new admin token would be lost"
        );
        let recovery = rebuild_groups(client, &self.lost_nodes).await?;
        let (groups, token) = (json!(recovery.groups), recovery.admin_token.as_ref());
        print_message(format_args!("Rebuilt these Raft groups from one member: {groups}"));
        if token.is_some() {
            print_message(
                "All tokens have ended. Set the key `token` of your client configuration to this \
                 admin token, which cannot be shown again, and create the other tokens anew:",
            );
        }
        // The token is printed first, because a repetition of the command needs it.
        let report = json!({ "recovered_groups": groups, "admin_token": token });
        options.print_change(&report, token.map_or("", |token| token.as_str()));
        for group in recovery.finish(client).await? {
            print_message(format_args!(
                "Log group {group} had no survivor, so its files are lost."
            ));
        }
        print_message(
            "Start replacements for the lost nodes, and then run `piecelog fsck`. A rebuilt group \
             accepts writes once a second node has copied it. `piecelog audit` names the lost files, \
             the directory tags that have lost some, and the files that are in the trash because \
             their paths are lost.",
        );
        Ok(())
    }
}
