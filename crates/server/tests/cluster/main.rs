//! Runs whole nodes and real clients on the simulated platform, in virtual time.
#![expect(clippy::unwrap_used, reason = "the helpers of tests fail by panicking")]

mod client;
mod coded_groups;
mod compaction;
mod dead_chunks;
mod detours;
mod failed_reads;
mod fixture;
mod formation;
mod former_members;
mod inline_writes;
mod intents;
mod log_disks;
mod log_service;
mod long_waits;
mod membership;
mod monitoring;
mod moved_nodes;
mod namespace;
mod operator_requests;
mod outages;
mod outdated_handles;
mod partial_recovery;
mod path_races;
mod permissions;
mod raft_files;
mod recovery;
mod rename_barriers;
mod replaced_files;
mod replaced_machines;
mod root_partition;
mod scale;
mod security;
mod status;
mod unavailable_group;
mod verification;
