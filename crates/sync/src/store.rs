//! A directory of a store, as a source and as a target.

mod content;
mod directory_tags;
mod file;
mod marker;
mod scan;
mod source;
mod target;
mod writer;

use anyhow::{Context, Result, ensure};
use piecelog_client::{Client, ErrorKind, InodeId, Location};
use piecelog_proto::namespace::LinkPolicy;
use piecelog_proto::path::StorePath;

pub use self::source::StoreSource;
pub use self::target::StoreTarget;
use crate::tree::split_path;

pub fn get_cluster_id(client: &Client) -> u64 {
    client.router().pool().get_access().cluster_id.0
}

/// Returns whether `path`, which need not exist, is `directory` or lies below it.
pub async fn is_within_directory(
    client: &Client,
    path: &str,
    (directory_client, directory): (&Client, &str),
) -> Result<bool> {
    let directory = match directory_client.lookup_entry(directory, false).await {
        Err(error) if error.kind == ErrorKind::NotFound => return Ok(false),
        inode => inode?.id,
    };
    let mut path = path;
    let mut resolved = loop {
        match client.resolve_location(&Location::parse(&format!("/{path}"))?, false).await {
            Err(error) if error.kind == ErrorKind::NotFound => path = split_path(path).0,
            resolved => break resolved,
        }
    };
    loop {
        let current = match resolved {
            // The walk has left the paths to which the token is limited.
            Err(error) if error.kind == ErrorKind::PermissionDenied => return Ok(false),
            resolved => resolved?,
        };
        match current.parent {
            Some(parent) if current.inode.id != directory => {
                resolved = client.resolve_location(&parent.into(), false).await;
            }
            _ => return Ok(current.inode.id == directory),
        }
    }
}

async fn look_up_directory(client: &Client, path: &str) -> Result<InodeId> {
    let inode =
        client.lookup_entry(path, false).await.with_context(|| format!("cannot open {path:?}"))?;
    ensure!(inode.is_directory(), "{path:?} is not a directory");
    Ok(inode.id)
}

/// Returns the location of the relative `path` below `top`, which follows no symbolic link.
fn locate_entry(top: InodeId, path: &str) -> piecelog_client::Result<Location> {
    Ok(Location {
        base: top,
        path: StorePath::parse(&format!("/{path}"))?,
        links: LinkPolicy::Never,
    })
}
