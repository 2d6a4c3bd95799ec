//! `fsck`.

use anyhow::{Result, ensure};
use clap::Args;
use piecelog_admin::verify_path;
use piecelog_client::Client;

use crate::arguments::GlobalOptions;
use crate::progress::create_progress_bar;

#[derive(Args)]
pub struct FsckCommand {
    /// A file, or a directory with all files below it
    #[arg(default_value = "/")]
    path: String,
}

impl FsckCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let progress_bar = create_progress_bar(None);
        let on_progress = move |byte_count| progress_bar.inc(byte_count);
        let report = verify_path(client, &self.path, on_progress).await?;
        let raft_files = piecelog_admin::verify_raft_files(client).await;
        let mut fields = serde_json::to_value(&report)?;
        fields["raft_files"] = serde_json::to_value(&raft_files)?;
        let printed = options.print_report(&fields, format_args!("{raft_files}{report}"));
        ensure!(
            report.diverged_replicas.is_empty(),
            "some Raft replicas have diverged from their groups, and refuse requests"
        );
        ensure!(
            report.damaged_files.is_empty(),
            "some pieces are damaged; the nodes now repair those that have a valid copy"
        );
        ensure!(report.is_success(), "full nodes lack pieces; add storage nodes or remove data");
        ensure!(
            raft_files.damaged_paths.is_empty(),
            "some Raft or identity files are damaged; their nodes now replace them"
        );
        printed
    }
}
