//! `wait` and `watch`.

use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use futures::TryStreamExt;
use piecelog_admin::VersionEvent;
use piecelog_client::{Client, ErrorKind, File, Version, VersionSelector};
use piecelog_proto::format_error;
use serde_json::json;

use crate::arguments::GlobalOptions;

/// `--timeout` limits the wait, and may be too short for connecting and opening the file.
const MIN_OPERATION_TIMEOUT: Duration = Duration::from_secs(5);
const CREATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
#[command(
    after_help = "Without --timeout, it waits indefinitely. After --timeout, it exits with 4."
)]
pub struct WaitCommand {
    /// File, which need not exist yet, with a version number, tag or tag pattern
    #[arg(value_name = "PATH@SELECTOR")]
    path: String,
}

impl WaitCommand {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let deadline = options.timeout.map(|timeout| Instant::now() + timeout);
        let timeout = options.timeout.map(|timeout| timeout.max(MIN_OPERATION_TIMEOUT));
        GlobalOptions { timeout, ..options.clone() }.run_with_client(async |client| {
            let (file, selector) = self.wait_for_file(client, deadline).await?;
            let timeout = deadline.map(|deadline| deadline - Instant::now());
            let version = file.wait_for_version(selector, timeout).await?;
            options.print_report(&json!({ "path": self.path, "version": version }), version)
        })
    }

    async fn wait_for_file(
        &self,
        client: &Client,
        deadline: Option<Instant>,
    ) -> piecelog_client::Result<(File, VersionSelector)> {
        loop {
            let error = match client.open_versioned(&self.path, false).await {
                Err(error) if error.kind == ErrorKind::NotFound => error,
                result => return result,
            };
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Err(format_error!(WaitTimeout, "the timeout elapsed, and {error}"));
            }
            tokio::time::sleep(CREATION_POLL_INTERVAL).await;
        }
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
        let (file, selector) = client.open_versioned(&self.path, false).await?;
        let min_version = Version(self.after.map_or(0, |version| version.saturating_add(1)));
        let mut watch = file.watch(selector, min_version);
        for _ in 0..self.count.unwrap_or(usize::MAX) {
            let Some(reached) = watch.try_next().await? else { break };
            let report = VersionEvent::from(reached);
            options.print_report(&report, report.version)?;
        }
        Ok(())
    }
}
