//! Copies a tree with its tags between stores, local directories and S3.
//!
//! A *pass* scans the source into a `tree::Tree`, and makes the target equal to it. `mirror` does
//! that entry by entry in a store or a local directory, and `archive` by replacing one manifest.
//! Both copy each version of a file with `transfer`. All state is at the target, so any process can
//! continue after a crash.
#![allow(clippy::disallowed_methods, reason = "this crate does not run in the simulator")]

mod archive;
mod content;
mod endpoint;
mod lineage;
mod local;
mod metrics;
mod mirror;
mod pass;
mod progress;
mod store;
mod synchronizer;
mod transfer;
mod tree;

pub use archive::S3Options;
pub use endpoint::{Address, Endpoint};
pub use metrics::serve_metrics;
pub use pass::{Failure, SyncOptions};
pub use progress::{Counts, Progress};
pub use synchronizer::{Report, Synchronizer};
