//! Orders the successful calls that return no version number, as those through the mount do.
//!
//! Each takes effect at one instant during the call: a write creates a version, and a read returns
//! the latest one. Numbered operations bound that version from both sides. Within the bounds, the
//! replay tries every order that agrees with real time.

use std::collections::BTreeSet;
use std::fmt;

use super::CheckOptions;
use super::file_history::{FileHistory, Observation};
use crate::{Operation, Outcome};

/// The number of pending writes that [`UnnumberedCalls::is_version_needed`] considers.
const LOOKAHEAD_WRITE_COUNT: usize = 32;

#[derive(Clone, Copy)]
pub struct UnnumberedCall<'a> {
    pub index: usize,
    /// The version of the reply is meaningless.
    pub observation: Observation<'a>,
    /// A version that existed before the call started.
    pub prior_version: u64,
    /// No higher version existed when the call ended.
    pub max_version: u64,
}

impl<'a> UnnumberedCall<'a> {
    pub fn operation(&self) -> &'a Operation {
        self.observation.operation
    }

    pub fn is_write(&self) -> bool {
        self.operation().call.is_commit()
    }
}

impl fmt::Display for UnnumberedCall<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let min_version = self.prior_version.saturating_add(self.is_write().into());
        write!(formatter, "{} in versions {min_version}..={}", self.operation(), self.max_version)
    }
}

/// The unnumbered calls that have taken effect in one possible order.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Progress {
    /// All calls with a lower index have taken effect.
    pub first_pending_index: usize,
    later_indexes: BTreeSet<usize>,
}

impl Progress {
    pub fn new(first_pending_index: usize) -> Self {
        Self { first_pending_index, later_indexes: BTreeSet::new() }
    }

    pub fn complete_call(&mut self, call: &UnnumberedCall) {
        self.later_indexes.insert(call.index);
        while self.later_indexes.remove(&self.first_pending_index) {
            self.first_pending_index += 1;
        }
    }
}

pub struct UnnumberedCalls<'a, 'b> {
    file: &'b FileHistory<'a>,
    options: &'b CheckOptions,
    /// Sorted by start, and therefore by `prior_version`.
    pub calls: Vec<UnnumberedCall<'a>>,
}

impl<'a, 'b> UnnumberedCalls<'a, 'b> {
    pub fn new(file: &'b FileHistory<'a>, options: &'b CheckOptions) -> Self {
        let mut calls = Vec::new();
        for &operation in &file.operations {
            let Outcome::Unnumbered(reply) = &operation.outcome else { continue };
            calls.push(UnnumberedCall {
                index: calls.len(),
                observation: Observation { operation, reply },
                prior_version: file.get_min_version(options.subtract_skew(operation.start_us)),
                max_version: file.get_max_version(options.add_skew(operation.end_us)),
            });
        }
        Self { file, options, calls }
    }

    pub fn list_pending(&self, progress: &Progress) -> impl Iterator<Item = UnnumberedCall<'a>> {
        let calls = self.calls[progress.first_pending_index..].iter().copied();
        calls.filter(|call| !progress.later_indexes.contains(&call.index))
    }

    /// Returns the pending calls that no other pending call precedes.
    pub fn list_ready(&self, progress: &Progress) -> Vec<UnnumberedCall<'a>> {
        let mut ready = Vec::new();
        let mut earliest_end_us = u64::MAX;
        for call in self.list_pending(progress) {
            if self.options.add_skew(earliest_end_us) < call.operation().start_us {
                break;
            }
            earliest_end_us = earliest_end_us.min(call.operation().end_us);
            if !self.is_preceded(call.operation(), &ready) {
                ready.push(call);
            }
        }
        ready
    }

    pub fn is_preceded(&self, operation: &Operation, calls: &[UnnumberedCall]) -> bool {
        calls.iter().any(|call| self.options.precedes(call.operation(), operation))
    }

    /// Whether the pending writes outnumber the versions above `version` that are left for them.
    pub fn is_version_needed(&self, progress: &Progress, version: u64) -> bool {
        let writes = self.list_pending(progress).filter(UnnumberedCall::is_write);
        let mut max_versions: Vec<_> =
            writes.take(LOOKAHEAD_WRITE_COUNT).map(|call| call.max_version.max(version)).collect();
        max_versions.sort_unstable();
        let count_commits = |version| self.file.get_commits_after(version).len() as u64;
        (1..).zip(max_versions).any(|(write_count, max_version)| {
            let commit_count = count_commits(version) - count_commits(max_version);
            max_version - version < commit_count + write_count
        })
    }
}
