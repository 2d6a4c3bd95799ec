//! `stat` and `ls`.

use std::fmt;

use anyhow::Result;
use clap::Args;
use piecelog_admin::{PathStatus, get_path_status, list_directory};
use piecelog_client::Client;

use crate::arguments::GlobalOptions;
use crate::output::{escape_control_characters, format_size, format_table, format_time};

#[derive(Args)]
pub struct StatCommand {
    /// File or directory, optionally with a selector or in a directory tag
    #[arg(value_name = "PATH[@SELECTOR]")]
    path: String,
}

impl StatCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let status = get_path_status(client, &self.path).await?;
        options.print_report(&status, fmt::from_fn(|formatter| write_status(formatter, &status)))
    }
}

fn write_status(formatter: &mut fmt::Formatter<'_>, status: &PathStatus) -> fmt::Result {
    writeln!(formatter, "path:     {}", escape_control_characters(&status.path))?;
    writeln!(formatter, "kind:     {}", status.kind)?;
    if let Some(version) = status.tag_version {
        writeln!(formatter, "tag:      version {version}")?;
    }
    let Some(file) = &status.file else { return Ok(()) };
    writeln!(formatter, "version:  {}", file.version)?;
    writeln!(formatter, "size:     {} ({})", file.size, format_size(file.size))?;
    let (oldest, latest) = (file.oldest_contiguous_version, file.latest_version);
    writeln!(formatter, "history:  versions {oldest} to {latest}")?;
    writeln!(formatter, "modified: {}", format_time(file.modified_unix_ms))
}

#[derive(Args)]
pub struct ListCommand {
    /// Directory or file, which may be in a directory tag
    #[arg(default_value = "/")]
    path: String,
    /// Also show the version, size and modification time of each file
    #[arg(long, short)]
    long: bool,
}

impl ListCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let entries = list_directory(client, &self.path, self.long || options.json).await?;
        let text = if self.long {
            format_table([">VERSION", ">SIZE", "MODIFIED", "NAME"], entries.iter().map(format_row))
        } else {
            entries.iter().map(|entry| format_name(entry) + "\n").collect()
        };
        options.print_report(&entries, text)
    }
}

fn format_name(entry: &PathStatus) -> String {
    let suffix = match &entry.link_target {
        Some(target) => format!(" -> {target}"),
        None => if entry.is_directory() { "/" } else { "" }.into(),
    };
    escape_control_characters(&format!("{}{suffix}", entry.name))
}

fn format_row(entry: &PathStatus) -> [String; 4] {
    let [version, size, modified] = match &entry.file {
        Some(file) => {
            [file.version.to_string(), format_size(file.size), format_time(file.modified_unix_ms)]
        }
        None => ["-"; 3].map(String::from),
    };
    [version, size, modified, format_name(entry)]
}
