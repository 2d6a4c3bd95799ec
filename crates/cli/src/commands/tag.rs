//! `tag add`, `tag ls` and `tag rm`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use piecelog_admin::{TagSummary, list_directory_tag_summaries, list_tag_summaries};
use piecelog_client::{Client, ErrorKind, NewTag, Version, VersionSelector};
use serde_json::json;

use crate::arguments::{GlobalOptions, parse_ttl};
use crate::exit_code::UsageError;
use crate::output::format_table;

#[derive(Subcommand)]
pub enum TagCommand {
    /// Name a version of a file or the state of a directory tree, which then stays readable, and print that version
    Add(AddCommand),
    /// List the tags of a file or directory, ordered by version
    #[command(alias = "list")]
    Ls {
        /// File or directory
        path: String,
    },
    /// Remove a tag
    #[command(alias = "remove")]
    Rm {
        /// File or directory
        path: String,
        /// Name of the tag
        name: String,
    },
}

#[derive(Args)]
pub struct AddCommand {
    /// Directory, or version of a file to tag [default: the latest]
    #[arg(value_name = "PATH[@SELECTOR]")]
    path: String,
    /// Name of the tag, which must not be all digits
    name: String,
    /// Time after which the tag is removed [default: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_ttl)]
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
                let tags = match client.open(&path).await {
                    Err(error) if error.kind == ErrorKind::IsADirectory => {
                        list_directory_tag_summaries(client, &path).await?
                    }
                    file => list_tag_summaries(&file?).await?,
                };
                let table = format_table(["TAG", ">VERSION", "TTL"], tags.iter().map(format_row));
                options.print_report(&tags, table)
            }
            Self::Rm { path, name } => {
                let version = match client.open(&path).await {
                    Err(error) if error.kind == ErrorKind::IsADirectory => {
                        client.remove_directory_tag(&path, &name).await?
                    }
                    file => file?.remove_tag(&name).await?,
                };
                options.print_change(&json!({ "name": name, "version": version }), "");
                Ok(())
            }
        }
    }
}

impl AddCommand {
    async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let tag = NewTag { name: self.name.clone(), ttl: self.ttl, replace: self.replace };
        let ranks = self.rank.zip(self.rank_count);
        let is_directory = |error: &anyhow::Error| {
            error
                .downcast_ref()
                .is_some_and(|error: &piecelog_client::Error| error.kind == ErrorKind::IsADirectory)
        };
        let version = match (self.tag_file(client, tag.clone(), options).await, ranks) {
            (Err(error), None) if is_directory(&error) => {
                client.add_directory_tag(&self.path, tag).await?
            }
            (Err(error), Some((rank, rank_count))) if is_directory(&error) => {
                client
                    .add_collective_directory_tag(
                        &self.path,
                        tag,
                        rank,
                        rank_count,
                        options.timeout,
                    )
                    .await?
            }
            (version, _) => version?,
        };
        options.print_change(&json!({ "name": self.name, "version": version }), version);
        Ok(())
    }

    async fn tag_file(
        &self,
        client: &Client,
        tag: NewTag,
        options: &GlobalOptions,
    ) -> Result<Version> {
        Ok(match self.rank.zip(self.rank_count) {
            Some((rank, rank_count)) => {
                let (file, selector) = client.open_versioned(&self.path, false).await?;
                ensure!(
                    selector == VersionSelector::Latest,
                    UsageError(format!("--rank tags the latest version, not {:?}", self.path))
                );
                file.add_collective_tag(tag, rank, rank_count, options.timeout).await?
            }
            None => client.add_tag(&self.path, tag).await?,
        })
    }
}

fn format_row(tag: &TagSummary) -> [String; 3] {
    let format_seconds = |seconds| humantime::format_duration(Duration::from_secs(seconds));
    let ttl = tag.ttl_seconds.map(|seconds| format_seconds(seconds.ceil() as u64).to_string());
    let loss = tag.lost_file_count.map(|count| format!(" (lost files: {count})"));
    [
        tag.name.clone() + &loss.unwrap_or_default(),
        tag.version.to_string(),
        ttl.unwrap_or_else(|| "-".to_owned()),
    ]
}
