//! The membership of a cluster and the placement of its groups, without I/O.
//!
//! Planners turn the cluster map into commands, which the root group logs and then applies here.

pub mod example_maps;
pub mod log_loads;
pub mod membership;
pub mod site_layout;
pub mod site_monitor;
pub mod storage_commands;
pub mod storage_placement;
pub mod validation;
pub mod voter_placement;
