//! `pin ls`, `pin release` and `pin release-mounts`.

use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use piecelog_admin::{PinStatus, list_pins, release_holds, release_pins};
use piecelog_client::{Client, VersionSelector};
use piecelog_proto::FileId;
use serde_json::json;

use crate::arguments::GlobalOptions;
use crate::output::format_table;

#[derive(Subcommand)]
pub enum PinCommand {
    /// List the pinned versions and their holders
    #[command(alias = "list")]
    Ls {
        /// File [default: all files, including removed ones]
        path: Option<String>,
    },
    /// End the pins of a version or file, and print their number; reads that rely on them may fail
    Release(ReleaseCommand),
    /// Free the removed files that are open on mounts which have been silent for the lease timeout,
    /// and print the number of those mounts; a mount that returns has lost these files
    ReleaseMounts,
}

#[derive(Args)]
pub struct ReleaseCommand {
    /// Pinned version [default: all versions of the file]
    #[arg(value_name = "PATH[@SELECTOR]", required_unless_present = "file_id")]
    path: Option<String>,
    /// Select all versions of a file by its ID in `pin ls`, which also works for a removed file
    #[arg(long, value_name = "ID", conflicts_with = "path")]
    file_id: Option<u64>,
}

impl PinCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Ls { path } => {
                let file = match path {
                    Some(path) => Some(client.open(&path).await?.key()),
                    None => None,
                };
                let pins = list_pins(client, file).await?;
                let headers = [">FILE ID", "PATH", ">VERSION", ">PINS", "HOLDER"];
                options.print_report(&pins, format_table(headers, pins.iter().map(format_row)))
            }
            Self::ReleaseMounts => {
                let mount_count = release_holds(client).await?;
                options.print_change(&json!({ "released_mount_count": mount_count }), mount_count);
                Ok(())
            }
            Self::Release(command) => {
                let pin_count = command.release_pins(client).await?;
                options.print_change(&json!({ "released_pin_count": pin_count }), pin_count);
                Ok(())
            }
        }
    }
}

impl ReleaseCommand {
    async fn release_pins(self, client: &Client) -> Result<u64> {
        if let Some(id) = self.file_id {
            return Ok(release_pins(client, None, FileId(id), None).await?);
        }
        let path = self.path.expect("the parser requires a path or --file-id");
        let (snapshot, selector) = client.select_version(&path).await?;
        let version = (selector != VersionSelector::Latest).then(|| snapshot.version());
        let key = snapshot.file().key();
        Ok(release_pins(client, Some(key.group), key.id, version).await?)
    }
}

fn format_row(pin: &PinStatus) -> [String; 5] {
    let holder = match pin.lease {
        Some(lease) => format!("lease {lease} {}", pin.client.as_deref().unwrap_or_default()),
        None => {
            let seconds = pin.remaining_seconds.unwrap_or_default().ceil() as u64;
            format!("timed, for {}", humantime::format_duration(Duration::from_secs(seconds)))
        }
    };
    let placeholder = if pin.path.is_removed { "(removed)" } else { "(unknown)" };
    let path = pin.path.path.as_deref().unwrap_or(placeholder).to_owned();
    [pin.file_id.to_string(), path, pin.version.to_string(), pin.pin_count.to_string(), holder]
}
