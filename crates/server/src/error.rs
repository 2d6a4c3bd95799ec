//! Why a node does not start, or stops.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use piecelog_proto::ClusterId;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("invalid configuration: {0}")]
    Config(piecelog_proto::Error),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error("data directory {0:?} is in use by another process")]
    DirectoryInUse(PathBuf),
    #[error("data directory {directory:?} belongs to cluster {actual}, not to cluster {expected}")]
    OtherCluster { directory: PathBuf, actual: ClusterId, expected: ClusterId },
    #[error(
        "data directory {directory:?} belongs to {actual}, but the configuration is of {expected}"
    )]
    OtherNode { directory: PathBuf, actual: String, expected: String },
    #[error(
        "{path:?} is the identity of node {actual:?}, but the configuration is of node \
         {expected:?}; restore the file, or delete it to give the node a new identity"
    )]
    OtherIdentity { path: PathBuf, actual: String, expected: String },
    #[error("data directory {0:?} belongs to another cluster that was formed from the same files")]
    OtherFormation(PathBuf),
    #[error(transparent)]
    Disk(#[from] io::Error),
    /// The caller should start the node again at once.
    #[error("the node ID is no longer usable, and the next start will take a new one")]
    IdentityLost,
    #[error("the node was removed from the cluster; empty its data directories to add it again")]
    Removed,
    #[error(
        "the node at {address} has this node's name or identity; to replace that node, stop it and \
         empty this node's data directories"
    )]
    Replaced { address: Arc<str> },
    #[error(
        "the node at {address} belongs to an earlier cluster that was formed from the same files; \
         empty this node's data directories to join it, or stop that cluster and delete the file \
         `earlier-cluster` in them"
    )]
    SecondFormation { address: Arc<str> },
}

impl From<piecelog_proto::Error> for NodeError {
    fn from(error: piecelog_proto::Error) -> Self {
        Self::Config(error)
    }
}
