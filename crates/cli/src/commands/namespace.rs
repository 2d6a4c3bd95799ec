//! `create`, `mkdir`, `ln`, `rm` and `mv`. They print nothing unless `--json` is given.

use anyhow::{Context, Result, ensure};
use clap::Args;
use piecelog_client::{Client, EntryKind, ErrorKind};
use piecelog_proto::path::StorePath;
use serde_json::json;

use crate::arguments::{GlobalOptions, resolve_target};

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
pub struct LinkCommand {
    /// Absolute path of the file or, with --symbolic, the content of the link
    target: String,
    /// Absolute path of the new link; missing parent directories are created
    path: String,
    /// Create a symbolic link, whose target should be relative to its directory
    #[arg(long, short)]
    symbolic: bool,
}

impl LinkCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        if self.symbolic {
            client.create_symbolic_link(&self.target, &self.path).await?;
        } else {
            client.create_hard_link(&self.target, &self.path).await?;
        }
        options.print_change(&json!({ "path": self.path, "target": self.target }), "");
        Ok(())
    }
}

#[derive(Args)]
pub struct RemoveCommand {
    /// File or directory
    path: String,
    /// Also remove everything below a directory, which the servers finish even if this command ends
    #[arg(long, short)]
    recursive: bool,
}

impl RemoveCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        if self.recursive && client.get_entry_kind(&self.path).await? == EntryKind::Directory {
            let directory = StorePath::parse(&self.path)?;
            ensure!(directory.as_str() != "/", "cannot remove the root directory");
            let removal = client.remove_tree(directory.as_str()).await;
            removal.with_context(|| format!("{:?} may be partly removed", self.path))?;
        } else {
            client.remove(&self.path).await?;
        }
        options.print_change(&json!({ "path": self.path }), "");
        Ok(())
    }
}

#[derive(Args)]
pub struct MoveCommand {
    /// File or directory
    source: String,
    /// New path or, with a final slash, new directory; missing directories are created
    target: String,
    /// Replace an existing target, which goes to the trash if it has tags
    #[arg(long, short = 'f', visible_alias = "force")]
    replace: bool,
}

impl MoveCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let target = resolve_target(&self.source, &self.target);
        ensure!(
            !(self.replace && is_link_to(client, &self.source, &target).await?),
            "source {:?} is a symbolic link to its target {target:?}",
            self.source
        );
        client.rename(&self.source, &target, self.replace).await?;
        options.print_change(&json!({ "source": self.source, "target": target }), "");
        Ok(())
    }
}

/// Returns whether `path` is a symbolic link to the file whose own name is `file_path`.
async fn is_link_to(client: &Client, path: &str, file_path: &str) -> Result<bool> {
    let compare_files = async {
        Ok(matches!(client.get_entry_kind(path).await?, EntryKind::SymbolicLink { .. })
            && matches!(client.lookup(path).await?, kind @ EntryKind::File(_)
                if kind == client.get_entry_kind(file_path).await?))
    };
    compare_files.await.or_else(|error: piecelog_client::Error| match error.kind {
        ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::InvalidArgument => Ok(false),
        _ => Err(error.into()),
    })
}
