//! `create`, `mkdir`, `symlink`, `chown`, `rm` and `mv`. They print nothing unless `--json` is given.

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::TryStreamExt;
use piecelog_client::{Client, DirectoryEntry, EntryKind, Owner};
use piecelog_proto::path::StorePath;
use serde_json::json;

use crate::arguments::{GlobalOptions, resolve_target};

const MAX_CONCURRENT_REMOVALS: usize = 64;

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
pub struct SymlinkCommand {
    /// Path relative to the link's directory; only a mount follows an absolute one, on its machine
    target: String,
    /// Absolute path of the link; missing parent directories are created
    path: String,
}

impl SymlinkCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        client.create_symlink(&self.target, &self.path).await?;
        options.print_change(&json!({ "path": self.path, "link_target": self.target }), "");
        Ok(())
    }
}

#[derive(Args)]
pub struct ChangeOwnerCommand {
    /// Numeric IDs; an omitted one stays unchanged
    #[arg(value_name = "[UID][:GID]", value_parser = parse_owner)]
    owner: Owner,
    /// File, directory or symbolic link
    path: String,
}

impl ChangeOwnerCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        client.set_owner(&self.path, self.owner).await?;
        options.print_change(&json!({ "path": self.path }), "");
        Ok(())
    }
}

fn parse_owner(text: &str) -> Result<Owner> {
    // Linux reserves the highest ID.
    let parse_id = |text: &str| match text.trim() {
        "" => Ok(None),
        text => (text.parse().ok().filter(|&id| id < u32::MAX).map(Some))
            .with_context(|| format!("{text:?} is not a numeric ID below {}", u32::MAX)),
    };
    let (user, group) = text.split_once(':').unwrap_or((text, ""));
    let owner = Owner { user_id: parse_id(user)?, group_id: parse_id(group)? };
    ensure!(owner != Owner::default(), "a user ID or a group ID is required");
    Ok(owner)
}

#[derive(Args)]
pub struct RemoveCommand {
    /// File, directory or symbolic link
    path: String,
    /// Also remove everything below a directory, one entry at a time
    #[arg(long, short)]
    recursive: bool,
}

impl RemoveCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        if self.recursive && client.lookup_inode(&self.path).await?.is_directory() {
            let directory = StorePath::parse(&self.path)?;
            ensure!(directory.as_str() != "/", "cannot remove the root directory");
            let removal = remove_entries(client, directory.as_str()).await;
            removal.with_context(|| format!("{:?} may be partly removed", self.path))?;
        }
        client.remove(&self.path).await?;
        options.print_change(&json!({ "path": self.path }), "");
        Ok(())
    }
}

async fn remove_entries(client: &Client, directory: &str) -> Result<()> {
    let get_path = |entry: &DirectoryEntry| format!("{directory}/{}", entry.name);
    let entries = client.list(directory).await?;
    for entry in entries.iter().filter(|entry| entry.kind == EntryKind::Directory) {
        Box::pin(remove_entries(client, &get_path(entry))).await?;
    }
    let paths = futures::stream::iter(entries.iter().map(get_path).map(Ok));
    Ok(paths
        .try_for_each_concurrent(MAX_CONCURRENT_REMOVALS, async |path| client.remove(&path).await)
        .await?)
}

#[derive(Args)]
pub struct MoveCommand {
    /// File or directory
    source: String,
    /// Its new path or, with a final slash, its new directory; missing directories are created
    target: String,
    /// Replace an existing target, which is deleted, or kept as TARGET.~N~ if it has tags
    #[arg(long, short = 'f', visible_alias = "force")]
    replace: bool,
}

impl MoveCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let target = resolve_target(&self.source, &self.target);
        client.rename(&self.source, &target, self.replace).await?;
        options.print_change(&json!({ "source": self.source, "target": target }), "");
        Ok(())
    }
}
