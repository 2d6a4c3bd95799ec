//! The checkers. Each reports only what no correct cluster could have produced.

mod availability;
mod buffered_writes;
mod conditions;
mod content;
mod file_history;
mod known_ranges;
mod lookahead;
mod naming;
mod order;
mod replay;
mod replies;
mod retention;
mod unnumbered;

use std::collections::BTreeMap;
use std::time::Duration;

use piecelog_proto::cluster::RetentionPolicy;

use crate::{Call, CheckReport, Entry, Operation};
use availability::{FaultFreeInterval, Machines};
use file_history::FileHistory;

#[derive(Clone, Copy, Debug)]
pub struct CheckOptions {
    /// The largest difference between two clocks of the history.
    pub clock_skew: Duration,
    /// The cluster's policy. The default assumes only that the latest version is retained.
    pub retention: RetentionPolicy,
    /// The cluster's lease timeout. The default assumes that a pin may be lost at any time.
    pub lease_timeout: Duration,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self {
            clock_skew: Duration::ZERO,
            retention: RetentionPolicy { window: Duration::ZERO, history_bytes: 0 },
            lease_timeout: Duration::ZERO,
        }
    }
}

impl CheckOptions {
    fn add_skew(&self, time_us: u64) -> u64 {
        time_us.saturating_add(self.clock_skew.as_micros() as u64)
    }

    fn subtract_skew(&self, time_us: u64) -> u64 {
        time_us.saturating_sub(self.clock_skew.as_micros() as u64)
    }

    /// Whether `time_us` on `clock` is certain to precede the start of `operation`.
    fn is_before(&self, clock: u32, time_us: u64, operation: &Operation) -> bool {
        let latest_us = if clock == operation.clock { time_us } else { self.add_skew(time_us) };
        latest_us < operation.start_us
    }

    /// Whether `first` is certain to have ended before `second` started.
    fn precedes(&self, first: &Operation, second: &Operation) -> bool {
        self.is_before(first.clock, first.end_us, second)
    }
}

/// The history must hold every call that may have changed its files, from their creation on.
pub fn check_history(history: &[Entry], options: &CheckOptions) -> CheckReport {
    let mut options = *options;
    let mut operations = Vec::new();
    let mut isolations = availability::Isolations::default();
    let mut fault_free_intervals = Vec::new();
    for entry in history {
        match *entry {
            Entry::Operation(ref operation) => operations.push(&**operation),
            Entry::Isolation { client, start_us, end_us } => {
                isolations.by_client.entry(client).or_default().push(start_us..end_us);
            }
            Entry::RecorderIsolation { clock, start_us, end_us } => {
                isolations.by_clock.entry(clock).or_default().push(start_us..end_us);
            }
            Entry::FaultFree { clock, start_us, end_us } => {
                let (times_us, machines) = (start_us..end_us, Machines::Simulated);
                fault_free_intervals.push(FaultFreeInterval { clock, times_us, machines });
            }
            Entry::NoInjectedFault { clock, start_us, end_us, timeout_us } => {
                let (times_us, machines) = (start_us..end_us, Machines::Real { timeout_us });
                fault_free_intervals.push(FaultFreeInterval { clock, times_us, machines });
            }
            Entry::Settings { retention_us, history_bytes, lease_timeout_us } => {
                let window = Duration::from_micros(retention_us);
                options.retention = RetentionPolicy { window, history_bytes };
                options.lease_timeout = Duration::from_micros(lease_timeout_us);
            }
        }
    }
    operations.sort_by_key(|operation| operation.start_us);

    let mut report = count_outcomes(&operations);
    buffered_writes::extract_and_check_files(&mut operations, &options, &mut report);
    let files = split_files(&operations);
    for file in &files {
        let options = CheckOptions { retention: retention::find_policy(file, &options), ..options };
        order::check_unique_versions(file, &mut report);
        order::check_real_time_order(file, &options, &mut report);
        order::check_selectors(file, &mut report);
        retention::check_missing_versions(file, &options, &mut report);
        retention::check_permanent_expiry(file, &options, &mut report);
        conditions::check_conditional_writes(file, &options, &mut report);
        conditions::check_fencing(file, &options, &mut report);
    }
    content::check_contents(&files, &options, &mut report);
    naming::check_names(&operations, &options, &mut report);
    availability::check_isolated_clients(&operations, &isolations, &mut report);
    availability::check_errors(&operations, &fault_free_intervals, &mut report);
    report
}

fn split_files<'a>(operations: &[&'a Operation]) -> Vec<FileHistory<'a>> {
    let mut files = BTreeMap::<&str, Vec<_>>::new();
    for &operation in operations {
        files.entry(&operation.path).or_default().push(operation);
    }
    files.into_iter().map(|(path, operations)| FileHistory::new(path, operations)).collect()
}

fn count_outcomes(operations: &[&Operation]) -> CheckReport {
    let mut report = CheckReport { operation_count: operations.len() as u64, ..Default::default() };
    for operation in operations {
        let kind =
            operation.error_kind().map_or_else(|| "Ok".to_owned(), |kind| format!("{kind:?}"));
        *report
            .outcome_counts
            .entry(operation.call.name())
            .or_default()
            .entry(kind)
            .or_default() += 1;
        let counts = report.interface_counts.entry(operation.interface).or_default();
        counts.operation_count += 1;
        if operation.reply().is_some() {
            counts.write_count += u64::from(operation.call.is_commit());
            counts.read_count += u64::from(matches!(operation.call, Call::Read { .. }));
        }
        if operation.call.is_commit() {
            report.acknowledged_write_count += u64::from(operation.reply().is_some());
            report.unknown_write_count += u64::from(operation.is_unknown());
        }
    }
    report
}
