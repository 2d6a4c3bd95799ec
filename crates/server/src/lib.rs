//! The piecelog node: one process with the storage role, the log role or both.
//!
//! [`generate_cluster_configs`] creates the [`NodeConfig`] of every node, and [`Node::start`] runs
//! one. Once an operator has formed the cluster, nodes join it and
//! replace failed members without an operator.

mod address_exchange;
mod address_history;
mod authentication;
mod compaction;
mod config;
mod data_directories;
mod error;
mod formation;
mod identity_scrub;
mod map_service;
mod monitoring;
mod node;
mod peer_router;
mod provisioning;
mod replicas;
mod services;

pub use config::{InitialSettings, Limits, NodeConfig};
pub use data_directories::has_joined_cluster;
pub use error::NodeError;
pub use node::{Node, NodeOptions};
pub use piecelog_root_service::RootOptions;
pub use piecelog_storage_service::StorageOptions;
pub use provisioning::{
    ClusterConfigs, ClusterSpec, describe_sites, generate_cluster_configs, generate_node_config,
};
