//! Requests about the cluster map and its nodes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::cluster::ClusterMap;
use crate::define_methods;

define_methods! {
    100, Reader: GetClusterMap => Option<Arc<ClusterMap>>;
}

/// Returns the recipient's map if it is newer than `known_version`. Any node answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetClusterMap {
    pub known_version: u64,
}
