//! Tests of the log state machine through its commands and queries.

#![allow(clippy::unwrap_used)]

mod harness;
mod leases;
mod locks;
mod model;
mod properties;
mod publication;
mod retention;
mod scale;
