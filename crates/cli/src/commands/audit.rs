//! `audit`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use piecelog_admin::collect_audit_records;
use piecelog_client::Client;
use piecelog_proto::audit::AuditRecord;
use piecelog_proto::path::StorePath;

use crate::arguments::{GlobalOptions, parse_duration};
use crate::output::{format_table, format_time, print_message};

#[derive(Args)]
pub struct AuditCommand {
    /// Show only what concerns this path, the entries below it and the directories above it
    #[arg(value_parser = StorePath::parse)]
    path: Option<StorePath>,
    /// Show only the records of this last period, such as 24h
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    since: Option<Duration>,
}

impl AuditCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let now_unix_ms = u128::from(client.router().pool().environment().get_unix_ms());
        let since_unix_ms =
            self.since.map_or(0, |since| now_unix_ms.saturating_sub(since.as_millis()));
        let report =
            collect_audit_records(client, self.path.as_ref(), since_unix_ms as u64).await?;
        if let Some(time) = report.discarded_unix_ms.map(format_time) {
            print_message(format_args!(
                "warning: the log is full, so the most active tokens lack records up to {time}"
            ));
        }
        let headers = ["TIME", "TOKEN", "MACHINE", "ACTION", "PATH", "DETAIL"];
        options.print_report(&report, format_table(headers, report.records.iter().map(format_row)))
    }
}

fn format_row(record: &AuditRecord) -> [String; 6] {
    let removed_file = record.file.map(|file| format!("removed file {file}"));
    [
        format_time(record.unix_ms),
        record.token.to_string(),
        record.machine.to_string(),
        format!("{}{}", record.action, if record.is_denied { " (denied)" } else { "" }),
        record.path.as_deref().map(str::to_owned).or(removed_file).unwrap_or_default(),
        record.target.as_ref().map_or(record.detail.to_string(), |target| format!("to {target}")),
    ]
}
