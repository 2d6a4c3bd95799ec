//! `quota set`, `quota ls` and `quota rm`.

use anyhow::Result;
use clap::Subcommand;
use piecelog_client::{Client, QuotaLimits, QuotaStatus};
use serde_json::{Value, json};

use crate::arguments::{GlobalOptions, parse_size};
use crate::output::{format_size, format_table};

#[derive(Subcommand)]
pub enum QuotaCommand {
    /// Limit the bytes or the files below a directory; a limit that is not given stays as it is
    Set {
        /// Existing directory
        directory: String,
        /// Limit for the sum of the file sizes, including holes
        #[arg(long, value_name = "SIZE", value_parser = parse_size, required_unless_present = "files")]
        bytes: Option<u64>,
        /// Limit for the number of files, directories and links
        #[arg(long, value_name = "COUNT")]
        files: Option<u64>,
    },
    /// List the quotas at, above and below a path, with their usage
    #[command(alias = "list")]
    Ls {
        /// File or directory
        #[arg(default_value = "/")]
        path: String,
    },
    /// Remove both limits of a directory
    #[command(alias = "remove")]
    Rm {
        /// Directory with a quota
        directory: String,
    },
}

impl QuotaCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Set { directory, bytes, files } => {
                let changes = QuotaLimits { max_bytes: bytes, max_files: files };
                let QuotaLimits { max_bytes, max_files } =
                    client.update_quota(&directory, changes).await?;
                let report =
                    json!({ "path": directory, "max_bytes": max_bytes, "max_files": max_files });
                options.print_change(&report, "");
            }
            Self::Ls { path } => {
                let quotas = client.list_quotas(&path).await?;
                let headers = ["DIRECTORY", ">BYTES", ">LIMIT", ">FILES", ">LIMIT"];
                let table = format_table(headers, quotas.iter().map(format_row));
                options.print_report(&Vec::from_iter(quotas.iter().map(describe_quota)), table)?;
            }
            Self::Rm { directory } => {
                client.remove_quota(&directory).await?;
                options.print_change(&json!({ "path": directory }), "");
            }
        }
        Ok(())
    }
}

fn describe_quota(quota: &QuotaStatus) -> Value {
    json!({
        "path": quota.path,
        "used_bytes": quota.used_bytes,
        "max_bytes": quota.limits.max_bytes,
        "file_count": quota.file_count,
        "max_files": quota.limits.max_files,
    })
}

fn format_row(quota: &QuotaStatus) -> [String; 5] {
    [
        quota.path.clone(),
        format_size(quota.used_bytes),
        quota.limits.max_bytes.map_or("-".into(), format_size),
        quota.file_count.to_string(),
        quota.limits.max_files.map_or("-".into(), |count| count.to_string()),
    ]
}
