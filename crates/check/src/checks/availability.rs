//! Checks what must fail without a majority (P5), and what must succeed after all faults (P1).

use std::collections::BTreeMap;
use std::ops::Range;

use piecelog_proto::ErrorKind;

use crate::{Call, CheckReport, Interface, Operation, Outcome, Promise, Selector};

/// The intervals during which one client, or all clients of a clock, were cut off from the majority.
#[derive(Default)]
pub struct Isolations {
    pub by_client: BTreeMap<u64, Vec<Range<u64>>>,
    pub by_clock: BTreeMap<u32, Vec<Range<u64>>>,
}

/// An interval on `clock` in which the cluster had recovered and no fault was injected.
pub struct FaultFreeInterval {
    pub clock: u32,
    pub times_us: Range<u64>,
    pub machines: Machines,
}

pub enum Machines {
    Simulated,
    /// The load of real machines can delay a read beyond the clients' timeout.
    Real {
        timeout_us: Option<u64>,
    },
}

pub fn check_isolated_clients(
    operations: &[&Operation],
    isolations: &Isolations,
    report: &mut CheckReport,
) {
    for &operation in operations {
        let lists = [
            isolations.by_client.get(&operation.client),
            isolations.by_clock.get(&operation.clock),
        ];
        let mut intervals = lists.into_iter().flatten().flatten();
        if !intervals.any(|interval| is_within(operation, interval)) {
            continue;
        }
        report.isolated_operation_count += 1;
        if operation.reply().is_some() && needs_majority(&operation.call) {
            report.add_violation(Promise::P5, format!("{operation} succeeded without a majority"));
        }
    }
}

fn needs_majority(call: &Call) -> bool {
    match call {
        Call::Read { selector, .. } | Call::Stat { selector } => {
            matches!(selector, Selector::Latest | Selector::Tag(_))
        }
        Call::Diff { .. } | Call::Watch { .. } | Call::Log { .. } => false,
        _ => true,
    }
}

/// Checks an operation that has failed, if it is a read within one of `intervals`.
fn check_failed_read(read: &Operation, intervals: &[FaultFreeInterval], report: &mut CheckReport) {
    let contains_read = |interval: &&FaultFreeInterval| {
        interval.clock == read.clock && is_within(read, &interval.times_us)
    };
    let (Call::Read { .. }, Some(interval)) = (&read.call, intervals.iter().find(contains_read))
    else {
        return;
    };
    if let Machines::Real { timeout_us } = interval.machines {
        // Mounts and gateways have faults of their own, and a call that never returned belongs to a
        // client that the workload has crashed.
        if matches!(read.interface, Interface::Mount | Interface::Http)
            || read.outcome == Outcome::never_returned()
        {
            return;
        }
        let duration_us = read.end_us.saturating_sub(read.start_us);
        if read.error_kind() == Some(ErrorKind::Unavailable)
            && timeout_us.is_some_and(|timeout_us| duration_us >= timeout_us)
        {
            report.timed_out_read_count += 1;
            return;
        }
    }
    report.add_violation(Promise::P1, format!("{read} without a fault"));
}

fn is_within(operation: &Operation, interval: &Range<u64>) -> bool {
    interval.start < operation.start_us && operation.end_us < interval.end
}

/// Covers the error kinds for which no other check looks for a cause.
pub fn check_errors(
    operations: &[&Operation],
    fault_free_intervals: &[FaultFreeInterval],
    report: &mut CheckReport,
) {
    use ErrorKind::*;
    for &operation in operations {
        match operation.error_kind() {
            Some(Unavailable | OutcomeUnknown | Corruption | NoSpace | WaitTimeout) => {
                if operation.is_final {
                    report.add_violation(
                        Promise::P1,
                        format!("{operation} although all faults had ended or its timeout outlasted them"),
                    );
                } else {
                    check_failed_read(operation, fault_free_intervals, report);
                }
            }
            None | Some(NotFound | VersionNotFound | VersionExpired | Conflict | Fenced) => {}
            Some(_) => {
                report.add_violation(Promise::Errors, format!("{operation} for a valid call"))
            }
        }
    }
}
