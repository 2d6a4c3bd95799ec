//! A directory of a store, as a source and as a target.

mod claim;
mod content;
mod directory_tags;
mod file;
mod lock;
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
use crate::tree::{list_ancestors, split_path};

pub fn get_cluster_id(client: &Client) -> u64 {
    client.router().pool().get_access().cluster_id.0
}

/// Returns whether `path`, which need not exist, is `directory` or lies below it.
pub async fn is_within_directory(
    client: &Client,
    path: &str,
    (directory_client, directory): (&Client, &str),
) -> Result<bool> {
    match directory_client.resolve_location(&Location::parse(directory)?, false).await {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(false),
        resolved => is_within_inode(client, InodeId::ROOT, path, resolved?.inode.id).await,
    }
}

/// Returns whether `path` below `base`, which need not exist, is `directory` or lies below it.
pub async fn is_within_inode(
    client: &Client,
    base: InodeId,
    path: &str,
    directory: InodeId,
) -> Result<bool> {
    let mut path = path;
    let mut resolved = loop {
        let location = Location { base, ..Location::parse(&format!("/{path}"))? };
        match client.resolve_location(&location, false).await {
            Err(error) if error.kind == ErrorKind::NotFound && !path.is_empty() => {
                path = split_path(path).0;
            }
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

/// Returns `None` if the live directory `path` does not exist, and fails if a directory tag has it.
pub async fn find_directory(client: &Client, path: &str) -> Result<Option<InodeId>> {
    let inode = match client.resolve_location(&Location::parse(path)?, false).await {
        Err(error) if error.kind == ErrorKind::NotFound => {
            for ancestor in list_ancestors(path) {
                ensure!(
                    !matches!(client.find_tagged_path(ancestor).await, Ok(Some(_))),
                    "{ancestor:?} is in a directory tag, but sync needs a live directory; \
                     `piecelog clone` creates one from a tag"
                );
            }
            return Ok(None);
        }
        resolved => resolved.with_context(|| format!("cannot open {path:?}"))?.inode,
    };
    ensure!(inode.is_directory(), "{path:?} is not a directory");
    Ok(Some(inode.id))
}

async fn look_up_directory(client: &Client, path: &str) -> Result<InodeId> {
    find_directory(client, path).await?.with_context(|| format!("{path:?} does not exist"))
}

/// Returns the location of the relative `path` below `top`, which follows no symbolic link.
fn locate_entry(top: InodeId, path: &str) -> piecelog_client::Result<Location> {
    Ok(Location {
        base: top,
        path: StorePath::parse(&format!("/{path}"))?,
        links: LinkPolicy::Never,
    })
}
