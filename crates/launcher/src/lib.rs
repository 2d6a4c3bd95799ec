//! Runs a cluster as processes on one machine, for `piecelog cluster` and for tests.
//!
//! A [`LocalCluster`] lives in one directory and outlives the program that started it. A
//! [`TemporaryCluster`] ends with its owner. All functions block.
//!
//! ```text
//! cluster.json       the nodes and their process IDs; written last, so it marks a complete cluster
//! client.toml        the client configuration, with an admin token
//! ca.toml            the certificate authority
//! nodes/NAME.toml    the configuration of a node
//! data/NAME/         its data directory
//! logs/NAME.log      its output
//! ```
#![allow(clippy::disallowed_methods, reason = "this crate does not run in the simulator")]

pub mod config_files;
mod local_cluster;
mod local_node;
mod options;
mod ports;
mod process;
mod readiness;
mod temporary_cluster;

pub use local_cluster::LocalCluster;
pub use local_node::LocalNode;
pub use options::ClusterOptions;
pub use ports::PortAllocator;
pub use temporary_cluster::TemporaryCluster;
