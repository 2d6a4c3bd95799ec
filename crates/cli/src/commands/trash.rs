//! `trash ls`, `trash restore`, `trash empty` and `trash policy`.

use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use humantime::format_duration;
use piecelog_client::{Client, FileId, TrashEntry, TrashPolicy};
use serde_json::{Value, json};

use crate::arguments::{GlobalOptions, parse_duration};
use crate::output::{escape_control_characters, format_size, format_table, format_time};

#[derive(Subcommand)]
pub enum TrashCommand {
    /// List the removed files that can be restored
    #[command(alias = "list")]
    Ls {
        /// Former path of a file or directory
        #[arg(default_value = "/")]
        path: String,
    },
    /// Restore the file that was last removed from a path, or all files of a directory, and print them
    Restore {
        /// Former path of a file or directory; in a directory, the paths that exist are skipped
        path: String,
        /// New path [default: the former path]
        #[arg(long, value_name = "TARGET")]
        to: Option<String>,
        /// Select a file by its ID in `trash ls`
        #[arg(long, value_name = "ID")]
        file_id: Option<u64>,
    },
    /// Delete the files in the trash for good, and print their number
    Empty {
        /// Former path of a file or directory
        #[arg(default_value = "/")]
        path: String,
    },
    /// Show or change which files of a directory the trash keeps, and for how long
    Policy(PolicyCommand),
}

#[derive(Args)]
pub struct PolicyCommand {
    /// Directory, whose policy also applies in the subdirectories that have none
    #[arg(default_value = "/")]
    directory: String,
    /// Time for which a removed file is kept; 0s deletes files at once (24h in a new cluster)
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    retention: Option<Duration>,
    /// Also keep the files that have no tag
    #[arg(long, conflicts_with = "tagged_files")]
    all_files: bool,
    /// Keep only the files that have a tag, as a new cluster does
    #[arg(long)]
    tagged_files: bool,
    /// Remove the policy of the directory, so that the one of its parent applies
    #[arg(long, conflicts_with_all = ["retention", "all_files", "tagged_files"])]
    inherit: bool,
}

impl TrashCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Ls { path } => {
                let entries = client.list_trash(&path).await?;
                let headers = [">FILE ID", "REMOVED", "EXPIRES IN", ">SIZE", ">TAGS", "PATH"];
                let table = format_table(headers, entries.iter().map(format_row));
                options.print_report(&Vec::from_iter(entries.iter().map(describe_entry)), table)?;
            }
            Self::Restore { path, to, file_id } => {
                let paths =
                    client.restore_from_trash(&path, to.as_deref(), file_id.map(FileId)).await?;
                let lines =
                    Vec::from_iter(paths.iter().map(|path| escape_control_characters(path)));
                options.print_change(&json!({ "paths": paths }), lines.join("\n"));
            }
            Self::Empty { path } => {
                let file_count = client.empty_trash(&path).await?.len();
                options.print_change(&json!({ "deleted_file_count": file_count }), file_count);
            }
            Self::Policy(command) => command.run(client, options).await?,
        }
        Ok(())
    }
}

impl PolicyCommand {
    async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        if self.inherit {
            client.set_trash_policy(&self.directory, None).await?;
        }
        let all_files = (self.all_files || self.tagged_files).then_some(!self.tagged_files);
        let policy = match (self.retention, all_files) {
            (None, None) => client.get_trash_policy(&self.directory).await?,
            _ => client.update_trash_policy(&self.directory, self.retention, all_files).await?,
        };
        let TrashPolicy { retention, all_files } = policy;
        let report =
            json!({ "retention_seconds": retention.as_secs_f64(), "all_files": all_files });
        let files = if all_files { "all" } else { "tagged" };
        let text = format!("files:     {files}\nretention: {}", format_duration(retention));
        options.print_change(&report, text);
        Ok(())
    }
}

fn describe_entry(entry: &TrashEntry) -> Value {
    json!({
        "path": entry.path,
        "file_id": entry.removal.file.id,
        "size": entry.summary.size,
        "tag_count": entry.summary.tag_count,
        "removed_unix_ms": entry.removed_unix_ms,
        "ttl_seconds": entry.ttl.as_secs_f64(),
    })
}

fn format_row(entry: &TrashEntry) -> [String; 6] {
    [
        entry.removal.file.id.to_string(),
        format_time(entry.removed_unix_ms),
        format_duration(Duration::from_secs(entry.ttl.as_secs())).to_string(),
        format_size(entry.summary.size),
        entry.summary.tag_count.to_string(),
        entry.path.clone(),
    ]
}
