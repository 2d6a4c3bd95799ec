//! Tests of the log state machine through its commands and queries.

#![allow(clippy::unwrap_used)]

mod bounded_work;
mod changed_bytes;
mod copies;
mod digests;
mod expired_locks;
mod extreme_values;
mod feature_levels;
mod harness;
mod idle_files;
mod index_limit;
mod inline_writes;
mod large_collective_tags;
mod leases;
mod locks;
mod model;
mod properties;
mod publication;
mod recovery;
mod restore_chains;
mod retention;
mod scale;
mod sealing;
mod snapshots;
