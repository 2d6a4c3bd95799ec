//! Tests of real node processes, through the `piecelog` command and the Rust client.
#![allow(clippy::disallowed_methods, reason = "these tests do not run in the simulator")]
#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

mod administration;
mod bad_input;
mod balance;
mod client_operations;
mod coded_pieces;
mod crashes;
mod directory_tags;
mod file_commands;
mod large_files;
mod large_namespace;
mod local_cluster;
mod local_files;
mod log_resources;
mod operations;
mod operator_commands;
mod sealing;
mod storage_faults;
mod support;
mod verification;
mod version_commands;
