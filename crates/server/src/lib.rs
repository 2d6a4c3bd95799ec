//! The piecelog node: one process with the storage role, the log role or both.
//!
//! [`generate_cluster_configs`] creates the [`NodeConfig`] of every node, and [`Node::start`] runs
//! one. Nodes form the cluster, join it and replace failed members without an operator.

mod address_exchange;
mod address_history;
mod authentication;
mod compaction;
mod config;
mod context;
mod data_directories;
mod disk_faults;
mod error;
mod feature_level;
mod formation;
mod identity_scrub;
mod lease_confirmation;
pub mod log;
mod map_service;
mod monitoring;
mod node;
mod protocol;
mod provisioning;
mod replicas;
mod root;
mod services;
pub mod storage;
mod token;

pub use config::{InitialSettings, Limits, NodeConfig};
pub use context::NodeContext;
pub use error::NodeError;
pub use node::{Node, NodeOptions};
pub use provisioning::{
    ClusterConfigs, ClusterSpec, compute_formation_deadline, generate_cluster_configs,
    generate_node_config,
};
pub use root::RootOptions;
