//! What every service of a node shares.

use std::path::PathBuf;
use std::sync::Arc;

use piecelog_proto::NodeId;
use piecelog_rpc::ClusterRouter;
use piecelog_runtime::Environment;

#[derive(Clone)]
pub struct NodeContext {
    pub environment: Environment,
    pub node_id: NodeId,
    /// One locked directory per disk, in which each service uses a subdirectory of its own. The
    /// node ID belongs to the first, so any other may be empty after a restart.
    pub data_directories: Arc<[PathBuf]>,
    /// Has node credentials. Its map is the one that the node serves. The map's version never
    /// decreases while the process runs, but a restart may begin with an older or the empty map.
    pub cluster_router: ClusterRouter,
}
