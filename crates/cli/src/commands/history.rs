//! `log`, `diff`, `clone`, `restore` and `retention`.

use anyhow::{Result, ensure};
use clap::Args;
use piecelog_client::{Client, VersionSelector, VersionSummary};
use serde_json::json;

use super::settings::RetentionArguments;
use super::trees::{clone_tree, diff_tree, find_tagged_directory, restore_tree};
use crate::arguments::{GlobalOptions, remove_selector, resolve_target};
use crate::exit_code::UsageError;
use crate::output::{format_size, format_table, format_time, print_message};

#[derive(Args)]
pub struct LogCommand {
    /// File; with a selector, the list begins at that version
    #[arg(value_name = "PATH[@SELECTOR]")]
    path: String,
    /// Maximum number of versions
    #[arg(long, short = 'n', value_name = "N", default_value_t = 1000)]
    count: usize,
}

impl LogCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let (snapshot, _) = client.select_version(&self.path).await?;
        let (file, newest) = (snapshot.file(), snapshot.version());
        let mut versions =
            file.list_versions(Some(newest.next()), self.count.saturating_add(1)).await?;
        let next_version = versions.get(self.count).map(|summary| summary.version);
        versions.truncate(self.count);
        let headers = [">VERSION", "TIME", "CHANGE", ">WRITTEN", ">SIZE", "TAGS"];
        options.print_report(&versions, format_table(headers, versions.iter().map(format_row)))?;
        if let Some(version) = next_version {
            print_message(format_args!("The history continues at version {version}; see --count."));
        }
        Ok(())
    }
}

fn format_row(summary: &VersionSummary) -> [String; 6] {
    [
        summary.version.to_string(),
        format_time(summary.committed_unix_ms),
        format!("{:?}", summary.kind).to_lowercase(),
        format_size(summary.written_bytes),
        format_size(summary.size),
        summary.tags.join(", "),
    ]
}

#[derive(Args)]
pub struct DiffCommand {
    /// One version of a file, or a directory tag
    #[arg(value_name = "PATH@A")]
    old: String,
    /// Another version of the same file, or another tagged or live directory [default: the latest]
    #[arg(value_name = "PATH@B")]
    new: Option<String>,
}

impl DiffCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let new_path = self.new.as_deref();
        if let Some(tree) = find_tagged_directory(client, &self.old).await? {
            return diff_tree(&tree, new_path, options).await;
        }
        let pin_versions = |key, selector| async move {
            let file = client.attach_file(key, 0);
            let old = file.pin(selector).await?;
            let new = match new_path {
                // An error of this path says nothing about the other.
                Some(path) => client.pin(path).await,
                None => Ok(file.pin(VersionSelector::Latest).await?),
            };
            Ok((old, new))
        };
        let (old, new) = client.run_on_confirmed_version(&self.old, pin_versions).await?;
        let new = new?;
        if let Some(new_path) = new_path {
            ensure!(
                new.file().key() == old.file().key(),
                UsageError(format!(
                    "{:?} and {new_path:?} are versions of different files",
                    self.old
                ))
            );
        }
        let [old_selector, new_selector] =
            [old.version(), new.version()].map(VersionSelector::Number);
        let ranges = old.file().diff(old_selector, new_selector).await?;
        let ranges = ranges.iter().map(|range| (range.start, range.end - range.start));
        let report =
            ranges.clone().map(|(offset, length)| json!({ "offset": offset, "length": length }));
        let rows = ranges.map(|(offset, length)| [offset.to_string(), length.to_string()]);
        options.print_report(&Vec::from_iter(report), format_table([">OFFSET", ">LENGTH"], rows))
    }
}

#[derive(Args)]
pub struct CloneCommand {
    /// Version or directory tag to copy [default: the latest]
    #[arg(value_name = "PATH[@SELECTOR]")]
    source: String,
    /// Path of the copy or, with a final slash, its parent directory
    target: String,
}

impl CloneCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        if let Some(tree) =
            client.find_tagged_path(&client.expand_path(&self.source).await?).await?
        {
            return clone_tree(&tree, &self.source, &self.target, options).await;
        }
        let source = client.pin(&self.source).await?;
        let path = remove_selector(client, &self.source, &source, false).await;
        let target = resolve_target(path, &self.target);
        source.file().clone_to(&target, VersionSelector::Number(source.version())).await?;
        options.print_change(&json!({ "source": self.source, "target": target }), "");
        Ok(())
    }
}

#[derive(Args)]
pub struct RestoreCommand {
    /// Version whose content the new version gets, or a directory tag; files that it lacks go to the trash
    #[arg(value_name = "PATH@SELECTOR")]
    path: String,
    /// Make writes fail through every handle that was opened before the restore
    #[arg(long)]
    fence: bool,
}

impl RestoreCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let Self { path, fence } = self;
        if let Some(tree) = client.find_tagged_path(&client.expand_path(&path).await?).await? {
            return restore_tree(&tree, &path, fence, options).await;
        }
        ensure!(
            fence || client.open_versioned(&path, false).await?.1 != VersionSelector::Latest,
            UsageError(format!("{path:?} names no version; expected PATH@SELECTOR"))
        );
        let version = client.restore_path(&path, fence).await?;
        options.print_change(&json!({ "path": path, "version": version }), version);
        Ok(())
    }
}

#[derive(Args)]
pub struct RetentionCommand {
    /// File
    path: String,
    #[command(flatten)]
    changes: RetentionArguments,
}

impl RetentionCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let file = client.open(&self.path).await?;
        let policy = self.changes.apply(file.get_retention().await?);
        if self.changes != RetentionArguments::default() {
            file.set_retention(self.changes.retention, self.changes.history_size).await?;
        }
        let report = json!({
            "retention_seconds": policy.window.as_secs_f64(),
            "history_bytes": policy.history_bytes,
        });
        let (window, size) =
            (humantime::format_duration(policy.window), format_size(policy.history_bytes));
        options.print_change(&report, format_args!("retention:    {window}\nhistory size: {size}"));
        Ok(())
    }
}
