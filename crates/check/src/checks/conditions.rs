//! Checks the two reasons for which a commit is rejected: a conflict and a fence.

use piecelog_proto::{ByteRange, ErrorKind};

use super::CheckOptions;
use super::file_history::{FileHistory, Observation};
use super::retention::is_within_window;
use super::unnumbered::UnnumberedCalls;
use crate::{Call, CheckReport, Data, Operation, Promise};

pub fn check_conditional_writes(
    file: &FileHistory,
    options: &CheckOptions,
    report: &mut CheckReport,
) {
    let unnumbered_calls = UnnumberedCalls::new(file, options).calls;
    for &operation in &file.operations {
        let Call::Write { ref ranges, if_unchanged_since: Some(since) } = operation.call else {
            continue;
        };
        if let Some(reply) = operation.reply() {
            let commits = file.get_commits_after(since).iter();
            let first_index = unnumbered_calls.partition_point(|call| call.prior_version < since);
            let earlier_calls = unnumbered_calls[first_index..]
                .iter()
                .take_while(|call| call.prior_version < reply.version)
                .filter(|call| call.max_version < reply.version);
            let mut earlier_commits = commits
                .take_while(|commit| commit.reply.version < reply.version)
                .chain(earlier_calls.map(|call| &call.observation));
            if let Some(commit) = earlier_commits.find(|commit| is_certain_conflict(commit, ranges))
            {
                let message = format!(
                    "{operation} with if_unchanged_since {since} ignored {}",
                    commit.operation
                );
                report.add_violation(Promise::ConditionalWrite, message);
            }
        } else if operation.error_kind() == Some(ErrorKind::Conflict)
            && is_within_window(file, options, operation, since)
        {
            // Outside the window, compaction may widen a change to its whole block.
            let mut later_calls = file.list_later_calls(since, options.add_skew(operation.end_us));
            if !later_calls.any(|call| is_possible_conflict(call, ranges)) {
                let message =
                    format!("{operation}, but no version after {since} touched its bytes");
                report.add_violation(Promise::ConditionalWrite, message);
            }
        }
    }
}

fn is_certain_conflict(commit: &Observation, ranges: &[(u64, Data)]) -> bool {
    match (&commit.operation.call, commit.reply.size) {
        (Call::Write { ranges: other_ranges, .. }, _) => do_writes_overlap(ranges, other_ranges),
        (Call::Append { data }, Some(size)) => {
            do_writes_overlap(ranges, &[(size.saturating_sub(data.len()), data.clone())])
        }
        (Call::Replace { data }, _) => do_writes_overlap(ranges, &[(0, data.clone())]),
        _ => false,
    }
}

fn is_possible_conflict(call: Option<&Call>, ranges: &[(u64, Data)]) -> bool {
    match call {
        Some(Call::Write { ranges: other_ranges, .. }) => do_writes_overlap(ranges, other_ranges),
        _ => true,
    }
}

fn do_writes_overlap(left: &[(u64, Data)], right: &[(u64, Data)]) -> bool {
    let get_range =
        |(offset, data): &(u64, Data)| ByteRange::new(*offset, offset.saturating_add(data.len()));
    left.iter()
        .map(get_range)
        .any(|range| right.iter().any(|other| !range.intersect(get_range(other)).is_empty()))
}

pub fn check_fencing(file: &FileHistory, options: &CheckOptions, report: &mut CheckReport) {
    let is_fence =
        |operation: &Operation| matches!(operation.call, Call::Restore { fence: true, .. });
    // An unnumbered write sorts after the commit of the version that is certain to precede it.
    let numbered = file.get_commits_after(0).iter();
    let mut commits: Vec<_> =
        numbered.map(|commit| (commit.reply.version, commit.operation)).collect();
    let unnumbered =
        UnnumberedCalls::new(file, options).calls.into_iter().filter(|call| call.is_write());
    commits.extend(unnumbered.map(|call| (call.prior_version, call.operation())));
    commits.sort_by_key(|&(version, _)| version);

    let mut last_fence: Option<&Operation> = None;
    for (_, operation) in commits {
        if let Some(fence) = last_fence
            && (operation.client, operation.opened_us) != (fence.client, fence.opened_us)
            && options.is_before(operation.clock, operation.opened_us, fence)
        {
            let message = format!("{operation} used a handle that was opened before {fence}");
            report.add_violation(Promise::Fencing, message);
        }
        if is_fence(operation) {
            last_fence = Some(operation);
        }
    }

    let first_fence =
        file.operations.iter().find(|operation| is_fence(operation) && operation.may_have_effect());
    for operation in &file.operations {
        if operation.error_kind() == Some(ErrorKind::Fenced)
            && first_fence.is_none_or(|fence| options.add_skew(operation.end_us) < fence.start_us)
        {
            report.add_violation(
                Promise::Fencing,
                format!("{operation}, but no restore had fenced it"),
            );
        }
    }
}
