//! `tag add`, `tag ls` and `tag rm`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use piecelog_admin::{TagSummary, list_tag_summaries};
use piecelog_client::{Client, NewTag, VersionSelector};
use serde_json::json;

use crate::arguments::{GlobalOptions, parse_duration};
use crate::exit_code::UsageError;
use crate::output::format_table;

#[derive(Subcommand)]
pub enum TagCommand {
    /// Name a version, which then stays readable, and print that version
    Add(AddCommand),
    /// List the tags of a file, ordered by version
    #[command(alias = "list")]
    Ls {
        /// File
        path: String,
    },
    /// Remove a tag
    #[command(alias = "remove")]
    Rm {
        /// File
        path: String,
        /// Name of the tag
        name: String,
    },
}

#[derive(Args)]
pub struct AddCommand {
    /// Version to tag [default: the latest]
    #[arg(value_name = "PATH[@SELECTOR]")]
    path: String,
    /// Name of the tag, which must not be all digits
    name: String,
    /// Time after which the tag is removed [default: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    ttl: Option<Duration>,
    /// Move the tag if it names another version
    #[arg(long, short = 'f', visible_alias = "force")]
    replace: bool,
    /// Report this rank, counted from 0, and tag the latest version once all ranks have reported
    #[arg(long, value_name = "R", requires = "rank_count")]
    rank: Option<u32>,
    /// Number of ranks that must report within --timeout
    #[arg(long, value_name = "N", requires = "rank")]
    rank_count: Option<u32>,
}

impl TagCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Add(command) => command.run(client, options).await,
            Self::Ls { path } => {
                let tags = list_tag_summaries(&client.open(&path).await?).await?;
                let table = format_table(["TAG", ">VERSION", "TTL"], tags.iter().map(format_row));
                options.print_report(&tags, table)
            }
            Self::Rm { path, name } => {
                let version = client.open(&path).await?.remove_tag(&name).await?;
                options.print_change(&json!({ "name": name, "version": version }), "");
                Ok(())
            }
        }
    }
}

impl AddCommand {
    async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let tag = NewTag { name: self.name.clone(), ttl: self.ttl, replace: self.replace };
        let version = match self.rank.zip(self.rank_count) {
            Some((rank, rank_count)) => {
                let (file, selector) = client.open_versioned(&self.path, false).await?;
                ensure!(
                    selector == VersionSelector::Latest,
                    UsageError(format!("--rank tags the latest version, not {:?}", self.path))
                );
                file.add_collective_tag(tag, rank, rank_count, options.timeout).await?
            }
            None => client.add_tag(&self.path, tag).await?,
        };
        options.print_change(&json!({ "name": self.name, "version": version }), version);
        Ok(())
    }
}

fn format_row(tag: &TagSummary) -> [String; 3] {
    let format_seconds = |seconds| humantime::format_duration(Duration::from_secs(seconds));
    let ttl = tag.ttl_seconds.map(|seconds| format_seconds(seconds.ceil() as u64).to_string());
    [tag.name.clone(), tag.version.to_string(), ttl.unwrap_or_else(|| "-".to_owned())]
}
