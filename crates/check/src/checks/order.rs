//! Checks version numbers against each other and against real time (P1, P2, P3).

use std::collections::BTreeMap;

use super::CheckOptions;
use super::file_history::{FileHistory, Observation};
use crate::{Call, CheckReport, Operation, Promise, Selector};

/// Two acknowledgements of one version mean that the first write was lost.
pub fn check_unique_versions(file: &FileHistory, report: &mut CheckReport) {
    for [first, second] in file.get_commits_after(0).array_windows() {
        if first.reply.version == second.reply.version {
            let message = format!("{} reuses the version of {}", second.operation, first.operation);
            report.add_violation(Promise::P1, message);
        }
    }
}

/// A linearizable operation must not start after any operation of a higher rank has ended, and a
/// stale read must not start after one of the same client has.
pub fn check_real_time_order(file: &FileHistory, options: &CheckOptions, report: &mut CheckReport) {
    let mut earliest_by_clock = BTreeMap::new();
    let mut earliest_by_client = BTreeMap::new();
    for group in file.observations.chunk_by(|left, right| left.get_rank() == right.get_rank()).rev()
    {
        for observation @ &Observation { operation, .. } in group {
            let has_ended = |other: &&Operation| options.precedes(other, operation);
            let predecessor = if observation.is_linearizable() {
                earliest_by_clock.values().copied().find(has_ended)
            } else if operation.call.selector() == Some(&Selector::Stale) {
                earliest_by_client.get(&operation.client).copied().filter(has_ended)
            } else {
                None
            };
            if let Some(predecessor) = predecessor {
                let message = format!("{operation} started after {predecessor} ended");
                report.add_violation(classify_inversion(operation), message);
            }
        }
        for &Observation { operation, .. } in group {
            keep_earliest_end(
                earliest_by_clock.entry(operation.clock).or_insert(operation),
                operation,
            );
            keep_earliest_end(
                earliest_by_client.entry(operation.client).or_insert(operation),
                operation,
            );
        }
    }
}

fn keep_earliest_end<'a>(earliest: &mut &'a Operation, operation: &'a Operation) {
    if operation.end_us < earliest.end_us {
        *earliest = operation;
    }
}

fn classify_inversion(later_operation: &Operation) -> Promise {
    if later_operation.is_final {
        Promise::P1
    } else if later_operation.call.is_commit() {
        Promise::P2
    } else {
        Promise::P3
    }
}

/// A request for a version number must return that version, a watch must advance, and no commit
/// creates version 0.
pub fn check_selectors(file: &FileHistory, report: &mut CheckReport) {
    for &Observation { operation, reply } in &file.observations {
        let is_correct = match operation.call.selector() {
            Some(&(Selector::Version(version) | Selector::Pinned { version, .. })) => {
                reply.version == version
            }
            _ => match operation.call {
                Call::Watch { min_version } => reply.version >= min_version,
                _ => reply.version > 0 || !operation.call.is_commit(),
            },
        };
        if !is_correct {
            report.add_violation(Promise::P2, format!("{operation} returned the wrong version"));
        }
    }
}
