//! `wait` and `watch`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use futures::TryStreamExt;
use piecelog_admin::VersionEvent;
use piecelog_client::{Client, Version};
use serde_json::json;

use crate::arguments::GlobalOptions;

/// `--timeout` limits the wait, and may be too short for connecting and opening the file.
const MIN_OPERATION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
#[command(
    after_help = "Without --timeout, it waits indefinitely. After --timeout, it exits with 4."
)]
pub struct WaitCommand {
    /// File or directory, which may be created or replaced later, with a version number, tag or tag pattern
    #[arg(value_name = "PATH@SELECTOR")]
    path: String,
}

impl WaitCommand {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let timeout = options.timeout.map(|timeout| timeout.max(MIN_OPERATION_TIMEOUT));
        GlobalOptions { timeout, ..options.clone() }.run_with_client(async |client| {
            let version = client.wait_for_path(&self.path, options.timeout).await?;
            options.print_report(&json!({ "path": self.path, "version": version }), version)
        })
    }
}

#[derive(Args)]
pub struct WatchCommand {
    /// File; with a tag or tag pattern, only the versions that it selects are printed
    #[arg(value_name = "PATH[@SELECTOR]")]
    path: String,
    /// Resume after this version [default: begin with the current version]
    #[arg(long, value_name = "VERSION")]
    after: Option<u64>,
    /// Exit after this many lines
    #[arg(long, short = 'n', value_name = "N")]
    count: Option<usize>,
}

impl WatchCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let min_version = Version(self.after.map_or(0, |version| version.saturating_add(1)));
        let mut watch = client.watch_path(&self.path, None, min_version).await?;
        for _ in 0..self.count.unwrap_or(usize::MAX) {
            let Some(reached) = watch.try_next().await? else { break };
            let report = VersionEvent::from(reached);
            options.print_report(&report, report.version)?;
        }
        Ok(())
    }
}
