//! The addresses of sources and targets.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use piecelog_client::{Client, InodeId};
use piecelog_proto::path::StorePath;

use crate::S3Options;
use crate::archive::{CompleteArchive, S3Bucket};
use crate::content::{Source, Target};
use crate::local::{
    LocalSource, LocalTarget, find_mounted_ancestor, is_within_local_directory,
    list_mounted_directories,
};
use crate::store::{
    StoreSource, StoreTarget, find_directory, get_cluster_id, is_within_directory, is_within_inode,
};

/// `/PATH`, `file:///DIRECTORY` or `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug, PartialEq)]
pub enum Address {
    Store(StorePath),
    Directory(PathBuf),
    S3 { bucket: String, prefix: String },
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        if text.starts_with('/') {
            return Ok(Self::Store(StorePath::parse(text)?));
        }
        let (scheme, rest) = text.split_once("://").unwrap_or_default();
        match scheme.to_ascii_lowercase().as_str() {
            "file" => {
                ensure!(
                    rest.starts_with('/'),
                    "expected an absolute path, as in file:///DIRECTORY"
                );
                Ok(Self::Directory(percent_decode_str(rest).decode_utf8()?.into_owned().into()))
            }
            "s3" => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                ensure!(
                    bucket.starts_with(|first: char| first.is_ascii_alphanumeric())
                        && bucket
                            .bytes()
                            .all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte)),
                    "{bucket:?} is no bucket name"
                );
                let prefix = StorePath::parse(&format!("/{prefix}"))?.as_str()[1..].to_owned();
                Ok(Self::S3 { bucket: bucket.to_owned(), prefix })
            }
            _ => bail!(
                "expected an absolute path in a store, file:///DIRECTORY or s3://BUCKET/PREFIX"
            ),
        }
    }
}

/// A source or a target, with the means to access it.
pub struct Endpoint(Access);

enum Access {
    Store(Client, String),
    /// The path has no symbolic link.
    Directory(PathBuf),
    S3(Arc<S3Bucket>, String),
}

impl Endpoint {
    /// Calls `connect` if `address` is in a store.
    pub async fn open(
        address: &Address,
        s3_options: &S3Options,
        connect: impl AsyncFnOnce() -> Result<Client>,
    ) -> Result<Self> {
        Ok(Self(match address {
            Address::Store(path) => Access::Store(connect().await?, path.to_string()),
            Address::Directory(path) => Access::Directory(
                resolve_path(path).with_context(|| format!("cannot resolve {path:?}"))?,
            ),
            Address::S3 { bucket, prefix } => {
                Access::S3(S3Bucket::new(bucket, prefix, s3_options)?.into(), prefix.clone())
            }
        }))
    }

    /// Returns a name that no other endpoint has.
    pub(crate) fn get_name(&self) -> String {
        match &self.0 {
            Access::Store(client, path) => format!("cluster {}:{path}", get_cluster_id(client)),
            Access::Directory(path) => format!("file://{}", path.display()),
            Access::S3(bucket, prefix) => format!("{}{prefix}", bucket.get_url()),
        }
    }

    pub(crate) async fn is_within(&self, other: &Self) -> Result<bool> {
        Ok(match (&self.0, &other.0) {
            (Access::Store(client, path), Access::Store(other_client, other_path)) => {
                get_cluster_id(client) == get_cluster_id(other_client)
                    && is_within_directory(client, path, (other_client, other_path)).await?
            }
            (Access::Directory(path), Access::Directory(other_path)) => {
                path.starts_with(other_path) || is_within_local_directory(path, other_path)
            }
            (Access::Directory(path), Access::Store(client, directory)) => {
                let inode = find_mounted_ancestor(path, client);
                match inode.zip(find_directory(client, directory).await.ok().flatten()) {
                    Some((inode, directory)) => {
                        is_within_inode(client, inode, "", directory).await?
                    }
                    None => false,
                }
            }
            (Access::Store(client, path), Access::Directory(directory)) => {
                for directory in list_mounted_directories(directory, client) {
                    if is_within_inode(client, InodeId::ROOT, path, directory).await? {
                        return Ok(true);
                    }
                }
                false
            }
            _ => self.get_name() == other.get_name(),
        })
    }

    pub(crate) fn into_source(self) -> Box<dyn Source> {
        match self.0 {
            Access::Store(client, path) => Box::new(StoreSource::new(client, path)),
            Access::Directory(path) => Box::new(LocalSource::new(path)),
            Access::S3(bucket, _) => Box::new(CompleteArchive::new(bucket)),
        }
    }

    pub(crate) fn into_target(self) -> Box<dyn Target> {
        match self.0 {
            Access::Store(client, path) => Box::new(StoreTarget::new(client, path)),
            Access::Directory(path) => {
                Box::new(LocalTarget { path, collection: Default::default() })
            }
            Access::S3(bucket, _) => Box::new(CompleteArchive::new(bucket)),
        }
    }
}

/// Resolves the symbolic links in the part of `path` that exists.
fn resolve_path(path: &Path) -> std::io::Result<PathBuf> {
    match (path.canonicalize(), path.parent().zip(path.file_name())) {
        (Err(error), Some((parent, name))) if error.kind() == std::io::ErrorKind::NotFound => {
            Ok(resolve_path(parent)?.join(name))
        }
        (result, _) => result,
    }
}
