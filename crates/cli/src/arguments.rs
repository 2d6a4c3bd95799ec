//! The options that all commands share, and the parsers of their values.

use std::fmt::Display;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Parser};
use piecelog_client::{
    Client, ClientOptions, Environment, Snapshot, describe_current_process, find_config_path,
    get_host_name, load_config,
};
pub use piecelog_proto::duration::parse_duration;
pub use piecelog_proto::size::parse_size;
use serde::Serialize;

use crate::commands::Command;
use crate::logging::LogFormat;
use crate::output::{print_message, print_text};
use crate::{exit_code, process};

/// A distributed file store in which every write is a version and every read sees one version.
///
/// Paths are absolute, such as /run7/grid.nc. PATH@SELECTOR names a version by its number, by a tag
/// or by a tag pattern such as step-*. Sizes accept 4096, 40KB and 1MiB. Durations accept 500ms,
/// 30s and 72h.
#[derive(Parser)]
#[command(name = "piecelog", version, max_term_width = 100, after_long_help = exit_code::HELP)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub options: GlobalOptions,
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Client configuration [default: $PIECELOG_CONFIG, else that of the default local cluster]
    #[arg(long, global = true, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    pub json: bool,
    /// Time after which an operation stops retrying [default: 60s, and none for a running mount]
    #[arg(long, global = true, value_name = "DURATION", value_parser = parse_duration)]
    pub timeout: Option<Duration>,
    /// Format of the log on standard error; $PIECELOG_LOG sets its level
    #[arg(long, global = true, value_name = "FORMAT")]
    #[arg(env = "PIECELOG_LOG_FORMAT", default_value = "text")]
    pub log_format: LogFormat,
}

impl GlobalOptions {
    pub fn get_client_options(&self) -> ClientOptions {
        let defaults = ClientOptions::default();
        ClientOptions {
            name: describe_current_process(),
            host_name: get_host_name(),
            config_path: find_config_path(self.config.as_deref()).ok(),
            timeout: self.timeout.unwrap_or(defaults.timeout),
            ..defaults
        }
    }

    /// Connects, runs `operation` and closes the client, which releases its pins at once.
    pub fn run_with_client<T>(
        &self,
        operation: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<T> {
        let access = load_config(self.config.as_deref())?;
        process::run_command(async {
            let environment = Environment::from_current_runtime();
            let client = Client::connect(environment, access, self.get_client_options()).await?;
            let result = operation(&client).await;
            client.close().await;
            result
        })
    }

    /// Prints `value` as one line of JSON with `--json`, and `text` without.
    pub fn print_report(&self, value: &impl Serialize, text: impl Display) -> Result<()> {
        print_text(&if self.json { serde_json::to_string(value)? } else { text.to_string() })
    }

    /// Like [`Self::print_report`], after a change. It cannot fail, because a failure would tell
    /// the caller that nothing was applied.
    pub fn print_change(&self, value: &impl Serialize, text: impl Display) {
        if let Err(error) = self.print_report(value, text) {
            print_message(format_args!("warning: the change was applied, but {error:#}"));
        }
    }
}

/// Returns the last component of `path`, including any selector.
pub fn get_file_name(path: &str) -> &str {
    path.rsplit('/').find(|component| !component.is_empty()).unwrap_or_default()
}

/// Returns `path`, which has opened `snapshot`, without its selector. An entry may have `@` in its name.
pub async fn remove_selector<'a>(
    client: &Client,
    path: &'a str,
    snapshot: &Snapshot,
    allow_stale: bool,
) -> &'a str {
    let Some((prefix, _)) = path.rsplit_once('@') else { return path };
    let inode = client.lookup_entry(prefix, allow_stale).await;
    if inode.is_ok_and(|inode| inode.get_file() == Some(snapshot.file().key())) {
        prefix
    } else {
        path
    }
}

/// Returns `target`, followed by the name of `source` if a final slash makes it a directory.
pub fn resolve_target(source: &str, target: &str) -> String {
    target.to_owned() + if target.ends_with('/') { get_file_name(source) } else { "" }
}

/// Refuses 0, which means "never" in many programs, but would end a tag or a token at once.
pub fn parse_ttl(text: &str) -> Result<Duration, String> {
    match parse_duration(text)? {
        Duration::ZERO => Err("a TTL of 0 would end at once; omit --ttl for no expiry".to_owned()),
        ttl => Ok(ttl),
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn command_definitions_are_consistent() {
        Arguments::command().debug_assert();
    }
}
