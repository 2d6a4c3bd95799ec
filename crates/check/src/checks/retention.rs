//! Checks that a version was reported as expired or as not found only when that was allowed.

use std::collections::BTreeMap;
use std::time::Duration;

use piecelog_proto::ErrorKind;
use piecelog_proto::cluster::RetentionPolicy;

use super::CheckOptions;
use super::file_history::FileHistory;
use crate::{Call, CheckReport, Operation, Promise, Selector};

/// A commit counts as at least this many bytes toward the history size.
const MIN_COMMIT_BYTES: u64 = 4096;

/// Returns the least that any policy promises which may have applied to a superseded version.
pub fn find_policy(file: &FileHistory, options: &CheckOptions) -> RetentionPolicy {
    let mut policies = Vec::new();
    let mut initial_policy = Some(options.retention);
    for change in file.operations.iter().filter(|operation| operation.may_have_effect()) {
        let Call::SetRetention { retention_us, history_bytes } = change.call else { continue };
        policies
            .push(RetentionPolicy { window: Duration::from_micros(retention_us), history_bytes });
        let mut commits = file.operations.iter().filter(|operation| operation.call.is_commit());
        if change.reply().is_some() && commits.all(|commit| options.precedes(change, commit)) {
            initial_policy = None;
        }
    }
    let weakest_policy =
        policies.into_iter().chain(initial_policy).reduce(|left, right| RetentionPolicy {
            window: left.window.min(right.window),
            history_bytes: left.history_bytes.min(right.history_bytes),
        });
    weakest_policy.unwrap_or(options.retention)
}

pub fn check_missing_versions(
    file: &FileHistory,
    options: &CheckOptions,
    report: &mut CheckReport,
) {
    for &operation in &file.operations {
        let version = get_requested_version(&operation.call);
        let result = match (operation.error_kind(), version) {
            (Some(ErrorKind::VersionExpired), Some(version)) => {
                check_expiry(file, options, operation, version)
            }
            (Some(ErrorKind::VersionExpired), None) => check_latest_expiry(options, operation),
            (Some(ErrorKind::VersionNotFound | ErrorKind::WaitTimeout), Some(version)) => {
                check_absence(file, options, operation, version)
            }
            (Some(ErrorKind::NotFound), _) => check_pin_expiry(file, options, operation),
            _ => Ok(()),
        };
        if let Err((promise, reason)) = result {
            report.add_violation(promise, format!("{operation}, but {reason}"));
        }
    }
}

/// A lagging replica may still serve an expired version, but nothing can retain it again.
pub fn check_permanent_expiry(
    file: &FileHistory,
    options: &CheckOptions,
    report: &mut CheckReport,
) {
    let mut expiries = BTreeMap::new();
    for &operation in &file.operations {
        let Some(version) = get_requested_version(&operation.call) else { continue };
        match (&operation.call, operation.error_kind()) {
            (Call::Read { .. }, Some(ErrorKind::VersionExpired)) => {
                expiries.entry(version).or_insert(operation);
            }
            (Call::AddTag { .. } | Call::Restore { .. }, None) => {
                if let Some(expiry) =
                    expiries.get(&version).filter(|expiry| options.precedes(expiry, operation))
                {
                    report.add_violation(Promise::Retention, format!("{operation} after {expiry}"));
                }
            }
            _ => {}
        }
    }
}

pub fn is_within_window(
    file: &FileHistory,
    options: &CheckOptions,
    operation: &Operation,
    version: u64,
) -> bool {
    let window_us = options.retention.window.as_micros() as u64;
    options.add_skew(operation.end_us)
        < file.get_earliest_successor_time(version).saturating_add(window_us)
}

type CheckResult = Result<(), (Promise, &'static str)>;

fn get_requested_version(call: &Call) -> Option<u64> {
    match (call, call.selector()) {
        (Call::Restore { version, .. } | Call::Diff { old_version: version, .. }, _)
        | (_, Some(Selector::Version(version) | Selector::Pinned { version, .. })) => {
            Some(*version)
        }
        (Call::Write { if_unchanged_since, .. }, _) => *if_unchanged_since,
        _ => None,
    }
}

fn check_absence(
    file: &FileHistory,
    options: &CheckOptions,
    operation: &Operation,
    version: u64,
) -> CheckResult {
    let created_us =
        version.checked_sub(1).map_or(0, |version| file.get_latest_successor_time(version));
    if options.add_skew(created_us) < operation.start_us {
        return Err((Promise::P3, "the version had been returned before"));
    }
    Ok(())
}

/// The version that was the latest when a read started can expire only if the read is slow.
fn check_latest_expiry(options: &CheckOptions, operation: &Operation) -> CheckResult {
    let duration_us = operation.end_us.saturating_sub(operation.start_us);
    if operation.call.selector() == Some(&Selector::Latest)
        && u128::from(duration_us) < options.retention.window.as_micros()
    {
        return Err((Promise::Retention, "the call took less than the retention window"));
    }
    Ok(())
}

fn check_expiry(
    file: &FileHistory,
    options: &CheckOptions,
    operation: &Operation,
    version: u64,
) -> CheckResult {
    check_pin_expiry(file, options, operation)?;
    if file.removal.is_some_and(|removal| !options.precedes(operation, removal)) {
        return Ok(());
    }
    if is_within_window(file, options, operation, version) {
        return Err((Promise::Retention, "the version was within the retention window"));
    }
    let mut written_bytes = 0u64;
    let mut is_history_full = |call| {
        written_bytes = written_bytes.saturating_add(count_commit_bytes(call));
        written_bytes >= options.retention.history_bytes
    };
    if !file.list_later_calls(version, options.add_skew(operation.end_us)).any(&mut is_history_full)
    {
        return Err((Promise::Retention, "less than the history size had been written since"));
    }
    Ok(())
}

fn check_pin_expiry(
    file: &FileHistory,
    options: &CheckOptions,
    operation: &Operation,
) -> CheckResult {
    if let Some(&Selector::Pinned { since_us, .. }) = operation.call.selector()
        && operation.end_us < find_earliest_lease_expiry(file, options, operation.client, since_us)
    {
        return Err((Promise::Retention, "the version was pinned under a live lease"));
    }
    Ok(())
}

/// Returns an upper bound of what a commit counts toward the history size.
fn count_commit_bytes(call: Option<&Call>) -> u64 {
    MIN_COMMIT_BYTES.max(match call {
        Some(Call::Write { ranges, .. }) => {
            ranges.iter().map(|(_, data)| data.len()).fold(0, u64::saturating_add)
        }
        Some(Call::Append { data } | Call::Replace { data }) => data.len(),
        Some(Call::Truncate { .. }) => 0,
        _ => u64::MAX,
    })
}

/// The lease was renewed after `since_us`, and again by each commit that it was alive for.
fn find_earliest_lease_expiry(
    file: &FileHistory,
    options: &CheckOptions,
    client: u64,
    since_us: u64,
) -> u64 {
    let timeout_us = options.lease_timeout.as_micros() as u64;
    let mut expiry_us = since_us.saturating_add(timeout_us);
    let first_index = file.operations.partition_point(|operation| operation.start_us < since_us);
    for operation in &file.operations[first_index..] {
        if operation.start_us >= expiry_us {
            break;
        }
        let is_renewal =
            operation.client == client && operation.call.is_commit() && operation.reply().is_some();
        if is_renewal && operation.end_us < expiry_us {
            expiry_us = operation.start_us.saturating_add(timeout_us);
        }
    }
    expiry_us
}
