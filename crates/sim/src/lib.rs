//! Runs the production server and client code on simulated machines, under random faults.
//!
//! A seed determines the cluster's shape and options, the workload and a few [`Episode`]s of
//! faults. The cluster must become healthy after each episode. At the end, the recorded history
//! must satisfy every promise, and removing all files must reclaim every piece.

mod clients;
mod cluster;
mod episode;
mod faults;
mod inspector;
mod node;
mod parameters;
mod scenario;

pub use episode::Episode;
pub use scenario::{Summary, run_seed};
