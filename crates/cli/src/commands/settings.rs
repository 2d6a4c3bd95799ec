//! `settings`, and the flags that it shares with `cluster up` and `init`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use humantime::format_duration;
use piecelog_admin::{fetch_settings, update_settings};
use piecelog_client::Client;
use piecelog_proto::cluster::{ClusterSettings, Redundancy, RetentionPolicy};
use serde_json::json;

use crate::arguments::{GlobalOptions, parse_duration, parse_size};
use crate::output::format_size;

#[derive(Args, Default, PartialEq)]
pub struct RetentionArguments {
    /// Time for which a superseded version stays readable (60s in a new cluster)
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub retention: Option<Duration>,
    /// Keep a version for up to 24h while less than this was written since (256MiB in a new cluster)
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub history_size: Option<u64>,
}

impl RetentionArguments {
    /// Returns `policy` with the values that the command line gives.
    pub fn apply(&self, policy: RetentionPolicy) -> RetentionPolicy {
        RetentionPolicy {
            window: self.retention.unwrap_or(policy.window),
            history_bytes: self.history_size.unwrap_or(policy.history_bytes),
        }
    }
}

#[derive(Args, Default, PartialEq)]
pub struct SettingsArguments {
    #[command(flatten)]
    retention: RetentionArguments,
    /// Time after which a silent client loses its pins and uncommitted data (60s in a new cluster)
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    lease_timeout: Option<Duration>,
    /// Time after which a node that is down is replaced in its groups (2m in a new cluster)
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    replacement_timeout: Option<Duration>,
    /// With auto, new large pieces are erasure-coded given six failure domains (auto in a new cluster)
    #[arg(long, ignore_case = true, value_parser = create_redundancy_parser())]
    redundancy: Option<Redundancy>,
    /// Limit for the index memory of each log group (16GiB in a new cluster)
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_index_size: Option<u64>,
    /// Time without a write after which data is sealed into large extents (30m in a new cluster)
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    seal_after: Option<Duration>,
    /// Voters of each Raft group: 3 survive the loss of one log node, and 5 that of two (5 in a new cluster with five failure domains of log nodes, else 3)
    #[arg(long, value_name = "3|5")]
    log_replicas: Option<usize>,
}

fn create_redundancy_parser() -> impl TypedValueParser<Value = Redundancy> {
    PossibleValuesParser::new(["auto", "replicated"]).map(|name| {
        if name.eq_ignore_ascii_case("auto") { Redundancy::Auto } else { Redundancy::Replicated }
    })
}

impl SettingsArguments {
    /// Returns `settings` with the values that the command line gives.
    pub fn apply(&self, mut settings: ClusterSettings) -> ClusterSettings {
        settings.retention = self.retention.apply(settings.retention);
        settings.lease_timeout = self.lease_timeout.unwrap_or(settings.lease_timeout);
        settings.replacement_timeout =
            self.replacement_timeout.unwrap_or(settings.replacement_timeout);
        settings.redundancy = self.redundancy.unwrap_or(settings.redundancy);
        settings.max_index_bytes = self.max_index_size.unwrap_or(settings.max_index_bytes);
        settings.seal_after = self.seal_after.unwrap_or(settings.seal_after);
        settings.log_replica_count = self.log_replicas.unwrap_or(settings.log_replica_count);
        settings
    }

    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let settings = match self == Self::default() {
            true => fetch_settings(client).await?,
            false => update_settings(client, |settings| *settings = self.apply(*settings)).await?,
        };
        let report = json!({
            "retention_seconds": settings.retention.window.as_secs_f64(),
            "history_bytes": settings.retention.history_bytes,
            "lease_timeout_seconds": settings.lease_timeout.as_secs_f64(),
            "replacement_timeout_seconds": settings.replacement_timeout.as_secs_f64(),
            "redundancy": settings.redundancy,
            "max_index_bytes": settings.max_index_bytes,
            "seal_after_seconds": settings.seal_after.as_secs_f64(),
            "log_replicas": settings.log_replica_count,
        });
        let text = format!(
            "retention:           {}\n\
             history size:        {}\n\
             lease timeout:       {}\n\
             replacement timeout: {}\n\
             redundancy:          {}\n\
             max index size:      {}\n\
             seal after:          {}\n\
             log replicas:        {}",
            format_duration(settings.retention.window),
            format_size(settings.retention.history_bytes),
            format_duration(settings.lease_timeout),
            format_duration(settings.replacement_timeout),
            settings.redundancy,
            format_size(settings.max_index_bytes),
            format_duration(settings.seal_after),
            settings.log_replica_count,
        );
        options.print_change(&report, text);
        Ok(())
    }
}
