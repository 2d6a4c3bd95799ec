//! `create`, `mkdir`, `rm` and `mv`. They print nothing unless `--json` is given.

use anyhow::Result;
use clap::Args;
use piecelog_client::Client;
use serde_json::json;

use crate::arguments::GlobalOptions;

#[derive(Args)]
pub struct CreateCommand {
    /// Absolute path; missing parent directories are created
    path: String,
    /// Succeed, and change nothing, if the file exists
    #[arg(long)]
    exist_ok: bool,
}

impl CreateCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        client.create(&self.path, self.exist_ok).await?;
        options.print_change(&json!({ "path": self.path }), "");
        Ok(())
    }
}

#[derive(Args)]
pub struct MakeDirectoryCommand {
    /// Absolute path; missing parent directories are created
    path: String,
    /// Succeed if the directory exists
    #[arg(long, short = 'p')]
    exist_ok: bool,
}

impl MakeDirectoryCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        client.create_directory(&self.path, self.exist_ok).await?;
        options.print_change(&json!({ "path": self.path }), "");
        Ok(())
    }
}

#[derive(Args)]
pub struct RemoveCommand {
    /// File or empty directory
    path: String,
}

impl RemoveCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        client.remove(&self.path).await?;
        options.print_change(&json!({ "path": self.path }), "");
        Ok(())
    }
}

#[derive(Args)]
pub struct MoveCommand {
    /// File or directory
    source: String,
    /// Its new path; missing parent directories are created
    target: String,
    /// Replace an existing target, which removes all of its versions
    #[arg(long, short = 'f', visible_alias = "force")]
    replace: bool,
}

impl MoveCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        client.rename(&self.source, &self.target, self.replace).await?;
        options.print_change(&json!({ "source": self.source, "target": self.target }), "");
        Ok(())
    }
}
