//! Checks what must fail without a majority (P5), and what must succeed after all faults (P1).

use std::collections::BTreeMap;
use std::ops::Range;

use piecelog_proto::ErrorKind;

use crate::failed_reads::is_read_failure;
use crate::{Call, CheckReport, Interface, Operation, Outcome, Promise, Selector};

/// The intervals during which one client, or all clients of a clock, were cut off from the majority.
#[derive(Default)]
pub struct Isolations {
    pub by_client: BTreeMap<u64, Vec<Range<u64>>>,
    pub by_clock: BTreeMap<u32, Vec<Range<u64>>>,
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

fn is_fault_free_read(operation: &Operation, intervals: &[(u32, Range<u64>)]) -> bool {
    matches!(operation.call, Call::Read { .. })
        && intervals
            .iter()
            .any(|(clock, interval)| *clock == operation.clock && is_within(operation, interval))
}

/// Counts the reads that failed within `intervals`. Mounts and gateways have faults of their own,
/// and a call that never returned belongs to a client that the workload has crashed.
pub fn count_unexplained_failures(
    operations: &[&Operation],
    intervals: &[(u32, Range<u64>)],
) -> u64 {
    let is_unexplained = |operation: &Operation| {
        matches!(operation.interface, Interface::Rust | Interface::Python)
            && operation.error_kind().is_some_and(is_read_failure)
            && operation.outcome != Outcome::never_returned()
            && is_fault_free_read(operation, intervals)
    };
    operations.iter().filter(|operation| is_unexplained(operation)).count() as u64
}

fn is_within(operation: &Operation, interval: &Range<u64>) -> bool {
    interval.start < operation.start_us && operation.end_us < interval.end
}

/// Covers the error kinds for which no other check looks for a cause. Each of
/// `fault_free_intervals` has the clock to which it applies.
pub fn check_errors(
    operations: &[&Operation],
    fault_free_intervals: &[(u32, Range<u64>)],
    report: &mut CheckReport,
) {
    use ErrorKind::*;
    for &operation in operations {
        match operation.error_kind() {
            Some(Unavailable | OutcomeUnknown | Corruption | NoSpace | WaitTimeout) => {
                if operation.is_final {
                    report.add_violation(
                        Promise::P1,
                        format!("{operation} after all faults had ended"),
                    );
                } else if is_fault_free_read(operation, fault_free_intervals) {
                    report.add_violation(Promise::P1, format!("{operation} without a fault"));
                }
            }
            None | Some(NotFound | VersionNotFound | VersionExpired | Conflict | Fenced) => {}
            Some(_) => {
                report.add_violation(Promise::Errors, format!("{operation} for a valid call"))
            }
        }
    }
}
