//! A read-only HTTP interface to a cluster: file contents, JSON reports, events and a dashboard.
//!
//! Range readers do not send `If-Match`, so the gateway keeps them on one version. A URL without a
//! version number never returns content. It redirects to an immutable URL, whose version the
//! cluster keeps pinned.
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
mod mutable_urls;
mod origin;
mod pins;
#[cfg(test)]
mod replaced_path_tests;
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
