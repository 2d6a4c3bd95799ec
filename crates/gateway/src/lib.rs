//! A read-only HTTP interface to a cluster: file contents, JSON reports, events and a dashboard.
//!
//! A range request must name its version, by an immutable URL or an ETag, so that no reader can
//! combine ranges of two versions. The cluster keeps the version of an immutable URL pinned.
#![allow(clippy::disallowed_methods, reason = "this crate does not run in the simulator")]

mod api;
mod authentication;
mod cached;
mod content;
mod dashboard;
mod downloads;
mod error;
mod events;
mod failed_transfer;
mod file_request;
mod metrics;
mod origin;
mod pins;
#[cfg(test)]
mod replaced_path_tests;
mod restricted_sessions;
mod routes;
mod sampler;
mod server;
mod signature;
mod state;
mod tls;
mod token_cache;
mod token_claims;

pub use server::{Gateway, GatewayOptions};
pub use tls::CertificateFiles;
