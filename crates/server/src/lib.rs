//! The piecelog node: one process with the storage role, the log role or both.

pub mod compaction;
mod config;
mod context;
pub mod log;
mod provisioning;
pub mod storage;
mod token;

pub use config::{InitialSettings, NodeConfig};
pub use context::NodeContext;
pub use provisioning::{
    ClusterConfigs, ClusterSpec, NodeSpec, generate_cluster_configs, generate_node_config,
};
