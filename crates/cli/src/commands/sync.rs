//! `sync`.

use std::cell::RefCell;
use std::convert::Infallible;
use std::io::{IsTerminal, stderr};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use piecelog_client::{Client, Environment, load_config};
use piecelog_sync::{
    Address, Counts, Endpoint, Progress, Report, S3Options, SyncOptions, Synchronizer,
    serve_metrics,
};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::arguments::{GlobalOptions, parse_duration, parse_size};
use crate::exit_code::UsageError;
use crate::output::{escape_control_characters, format_size, print_message};
use crate::process::{listen_for_termination, run_service};
use crate::progress::create_progress_bar;

const BAR_UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// The time between two lines of progress if standard error is no terminal.
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct SyncCommand {
    /// Directory in a store, file:///DIRECTORY or s3://BUCKET/PREFIX
    source: Address,
    /// The same forms; it gets the entries of SOURCE, and is created if necessary
    target: Address,
    /// Keep copying the changes of the source, until SIGTERM
    #[arg(long)]
    follow: bool,
    /// Client configuration of the source [default: --config]
    #[arg(long, value_name = "FILE")]
    source_config: Option<PathBuf>,
    /// Client configuration of the target [default: --config]
    #[arg(long, value_name = "FILE")]
    target_config: Option<PathBuf>,
    /// Remove the entries and tags that sync has written and that the source no longer has
    #[arg(long)]
    delete: bool,
    /// Replace entries and tags that sync has not written, or that have changed since
    #[arg(long)]
    overwrite: bool,
    /// Do not read the written data back
    #[arg(long)]
    no_verify: bool,
    /// Most bytes per second to read from the source
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_rate: Option<u64>,
    /// Bytes of a large file between two points from which its copy can resume
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "128MiB")]
    checkpoint_size: u64,
    /// Time between two scans of the source, which is at least the duration of an idle one
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "500ms")]
    #[arg(requires = "follow")]
    interval: Duration,
    /// Address on which to serve the lag and the counters at /metrics, without authentication
    #[arg(long, value_name = "ADDRESS")]
    metrics_listen: Option<String>,
    /// URL of the S3 server [default: AWS]; the keys come from $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY
    #[arg(long, value_name = "URL", env = "AWS_ENDPOINT_URL")]
    s3_endpoint: Option<String>,
    /// Region of the S3 bucket
    #[arg(long, value_name = "NAME", env = "AWS_REGION", default_value = "us-east-1")]
    s3_region: String,
}

impl SyncCommand {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        ensure!(self.max_rate != Some(0), UsageError("--max-rate must be positive".to_owned()));
        run_service(async {
            let (clients, termination) = (RefCell::default(), listen_for_termination()?);
            let result = tokio::select! {
                result = self.open_and_run(options, &clients) => result,
                () = termination => match self.follow {
                    true => Ok(()),
                    false => Err(anyhow::anyhow!("interrupted; the same command resumes the copy")),
                },
            };
            futures::future::join_all(clients.take().iter().map(Client::close)).await;
            result
        })
    }

    async fn open_and_run(
        &self,
        options: &GlobalOptions,
        clients: &RefCell<Vec<Client>>,
    ) -> Result<()> {
        let s3_options = S3Options {
            endpoint: self.s3_endpoint.clone(),
            region: self.s3_region.clone(),
            timeout: options.get_client_options().timeout,
        };
        let open_endpoint = async |address, config: &Option<PathBuf>| {
            let config = config.clone().or(options.config.clone());
            let options = GlobalOptions { config, ..options.clone() };
            let connect = async || {
                let access = load_config(options.config.as_deref())?;
                let environment = Environment::from_current_runtime();
                let client =
                    Client::connect(environment, access, options.get_client_options()).await?;
                clients.borrow_mut().push(client.clone());
                Ok(client)
            };
            Endpoint::open(address, &s3_options, connect).await
        };
        let source = open_endpoint(&self.source, &self.source_config).await.context("source")?;
        let target = open_endpoint(&self.target, &self.target_config).await.context("target")?;
        let sync_options = SyncOptions {
            delete: self.delete,
            overwrite: self.overwrite,
            verify: !self.no_verify,
            checkpoint_bytes: self.checkpoint_size,
            max_bytes_per_second: self.max_rate,
        };
        let mut synchronizer = Synchronizer::new(source, target, sync_options).await?;
        if let Some(address) = &self.metrics_listen {
            let listener = TcpListener::bind(address).await;
            let listener = listener.with_context(|| format!("cannot listen on {address:?}"))?;
            let url = format!("http://{}/metrics", listener.local_addr()?);
            options.print_report(&json!({ "metrics_url": url }), &url)?;
            tokio::spawn(serve_metrics(listener, synchronizer.get_progress()));
        }
        // An error of the first pass most likely lies in the arguments, so it ends `--follow` too.
        let report = synchronize(&mut synchronizer).await?;
        print_report(&report, options);
        if self.follow {
            match self.follow_source(&mut synchronizer, report, options).await {}
        }
        match report.failures.len() {
            0 => Ok(()),
            count => bail!("{count} of the entries were not copied in full; all others were"),
        }
    }

    /// Reports each pass that changes something or fails in a new way.
    async fn follow_source(
        &self,
        synchronizer: &mut Synchronizer,
        mut last: Report,
        options: &GlobalOptions,
    ) -> Infallible {
        let mut delay = self.interval;
        loop {
            sleep(delay).await;
            let start_time = Instant::now();
            let result = synchronize(synchronizer).await;
            delay = self.interval.max(start_time.elapsed());
            match result {
                Ok(report) => {
                    if (Counts { failure_count: last.counts.failure_count, ..report.counts })
                        != last.counts
                        || report.failures.len() != last.failures.len()
                    {
                        print_report(&report, options);
                        delay = self.interval;
                    }
                    last = report;
                }
                Err(error) => {
                    tracing::warn!("{error:#}");
                    delay = self.interval;
                }
            }
        }
    }
}

async fn synchronize(synchronizer: &mut Synchronizer) -> Result<Report> {
    let progress = synchronizer.get_progress();
    tokio::select! {
        result = synchronizer.synchronize() => result,
        never = show_progress(&progress) => match never {},
    }
}

/// The total grows while the pass plans further files.
async fn show_progress(progress: &Progress) -> Infallible {
    let (start, bar) = (progress.get_counts(), create_progress_bar(Some(0)));
    let is_terminal = stderr().is_terminal();
    loop {
        sleep(if is_terminal { BAR_UPDATE_INTERVAL } else { PROGRESS_LINE_INTERVAL }).await;
        let counts = progress.get_counts();
        let (read, planned) =
            (counts.read_bytes - start.read_bytes, counts.planned_bytes - start.planned_bytes);
        bar.set_length(planned);
        bar.set_position(read);
        if !is_terminal {
            let version_count = counts.version_count - start.version_count;
            let (read, planned) = (format_size(read), format_size(planned));
            print_message(format_args!(
                "read {read} of {planned}; {version_count} versions copied"
            ));
        }
    }
}

fn print_report(report: &Report, options: &GlobalOptions) {
    for failure in &report.failures {
        let path = if failure.path.is_empty() { "." } else { &failure.path };
        print_message(format_args!(
            "error: {path:?}: {}",
            escape_control_characters(&failure.message)
        ));
    }
    let Counts { version_count, tag_count, removed_count, .. } = report.counts;
    let read = format_size(report.counts.read_bytes);
    let written = format_size(report.counts.written_bytes + report.counts.duplicated_bytes);
    let text = format!(
        "{} entries: copied {version_count} versions and {tag_count} tags, removed {removed_count}; \
         read {read}, wrote {written}",
        report.entry_count
    );
    options.print_change(report, text);
}
