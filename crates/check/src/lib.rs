//! Records what clients send and receive, and checks the record against piecelog's promises.
//!
//! The checker does no I/O and shares no logic with the servers or the client. The recording
//! workload uses only the public client and the injected environment, so the simulator and real
//! clusters run the same one.

mod checks;
mod data;
mod failed_reads;
mod history;
mod quotas;
mod recorder;
mod report;
mod workload;

pub use checks::{CheckOptions, check_history};
pub use data::Data;
pub use failed_reads::repeat_failed_reads;
pub use history::{
    Call, Entry, Interface, Operation, Outcome, ParseError, Reply, Selector, format_history,
    parse_history,
};
pub use quotas::{QuotaCounts, QuotaFailure, run_quota_round};
pub use recorder::Recorder;
pub use report::{CheckReport, InterfaceCounts, Promise, Violation};
pub use workload::{WorkloadOptions, read_back, run_buffered_client, run_client};
