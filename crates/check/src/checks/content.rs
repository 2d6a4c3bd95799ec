//! Checks the bytes and sizes that operations returned (P2, P4).
//!
//! The commits of a file are replayed in version order. A version that no acknowledged write
//! created must come from a write with an unknown outcome, so the replay continues with one state
//! per candidate. Each read then removes the states that it contradicts, and one must remain.

use std::collections::{BTreeMap, BTreeSet};

use super::CheckOptions;
use super::file_history::{FileHistory, Observation};
use crate::{Call, CheckReport, Data, Operation, Promise, Violation};

/// With more states, the content counts as unknown until a read returns the whole file.
const MAX_STATE_COUNT: usize = 2000;

/// The possible contents of the versions that restores, clones and diffs refer to, by path and
/// version. An empty list means that the content is unknown.
type SavedContents<'a> = BTreeMap<(&'a str, u64), Vec<Data>>;

/// Each possible content, with the indexes of the unknown writes that it is certain to have used.
/// An empty map means that the content is unknown.
type States = BTreeMap<Data, BTreeSet<usize>>;

pub fn check_contents(files: &[FileHistory], options: &CheckOptions, report: &mut CheckReport) {
    let operations = files.iter().flat_map(|file| &file.operations);
    let mut saved: SavedContents =
        operations.filter_map(|&operation| Some((get_reference(operation)?, Vec::new()))).collect();
    // A clone is replayed after its source.
    let mut files: Vec<_> = files.iter().collect();
    files.sort_by_key(|file| find_clone(file).map(|clone| clone.start_us));
    for file in files {
        // A write rarely takes effect long after its call has returned, so the first attempt
        // leaves those candidates out.
        let mut findings = Replay::new(file, options, &mut saved, false).run();
        if !findings.violations.is_empty() {
            findings = Replay::new(file, options, &mut saved, true).run();
        }
        report.verified_read_count += findings.verified_read_count;
        report.unverified_read_count += findings.unverified_read_count;
        for Violation { promise, message } in findings.violations {
            report.add_violation(promise, message);
        }
    }
}

fn get_reference(operation: &Operation) -> Option<(&str, u64)> {
    match &operation.call {
        Call::Restore { version, .. } | Call::Diff { old_version: version, .. } => {
            Some((&operation.path, *version))
        }
        Call::Clone { source, version } => Some((source, *version)),
        _ => None,
    }
}

fn find_clone<'a>(file: &FileHistory<'a>) -> Option<&'a Operation> {
    file.operations.iter().copied().find(|operation| matches!(operation.call, Call::Clone { .. }))
}

#[derive(Default)]
struct Findings {
    violations: Vec<Violation>,
    verified_read_count: u64,
    unverified_read_count: u64,
}

struct Replay<'a, 'b> {
    file: &'b FileHistory<'a>,
    options: &'b CheckOptions,
    saved: &'b mut SavedContents<'a>,
    allows_delayed_writes: bool,
    unknown_writes: Vec<&'a Operation>,
    applied_unknown_count: usize,
    /// Whether an unknown write was applied since the last read of the whole file.
    has_recent_unknown_write: bool,
    version: u64,
    states: States,
    findings: Findings,
}

impl<'a, 'b> Replay<'a, 'b> {
    fn new(
        file: &'b FileHistory<'a>,
        options: &'b CheckOptions,
        saved: &'b mut SavedContents<'a>,
        allows_delayed_writes: bool,
    ) -> Self {
        let mut unknown_writes = file.operations.clone();
        unknown_writes.retain(|operation| operation.call.is_commit() && operation.is_unknown());
        Self {
            file,
            options,
            saved,
            allows_delayed_writes,
            unknown_writes,
            applied_unknown_count: 0,
            has_recent_unknown_write: false,
            version: 0,
            states: States::from([Default::default()]),
            findings: Findings::default(),
        }
    }

    fn run(mut self) -> Findings {
        match find_clone(self.file) {
            Some(clone) => self.apply_commit(clone, 1),
            None => self.set_version(0),
        }
        for &observation in &self.file.observations {
            let Observation { operation, reply } = observation;
            if !operation.call.is_commit() {
                self.apply_unknown_writes(reply.version, operation);
            } else if reply.version > self.version {
                self.apply_unknown_writes(reply.version - 1, operation);
                self.apply_commit(operation, reply.version);
            } else {
                // The reused version is reported by the order check.
                self.states.clear();
            }
            self.check_reply(observation);
        }
        self.findings
    }

    fn add_violation(&mut self, promise: Promise, message: String) {
        self.findings.violations.push(Violation { promise, message });
        self.states.clear();
    }

    fn set_version(&mut self, version: u64) {
        self.version = version;
        if let Some(contents) = self.saved.get_mut(&(self.file.path, version)) {
            *contents = self.states.keys().cloned().collect();
        }
    }

    fn get_referenced_contents(&self, operation: &'a Operation) -> &[Data] {
        get_reference(operation).map_or(&[], |reference| &self.saved[&reference])
    }

    /// Returns the possible results of applying `operation` to `content`, or none if unknown.
    fn compute_results(&self, content: &Data, operation: &'a Operation) -> Vec<Data> {
        match &operation.call {
            Call::Write { ranges, .. } => {
                let write_range =
                    |content: Data, (offset, data): &(u64, Data)| content.overwrite(*offset, data);
                vec![ranges.iter().fold(content.clone(), write_range)]
            }
            Call::Append { data } => vec![content.overwrite(content.len(), data)],
            Call::Truncate { size } => vec![content.resize(*size)],
            Call::Replace { data } => vec![data.clone()],
            _ => self.get_referenced_contents(operation).to_vec(),
        }
    }

    /// Applies each candidate to each state. A candidate has an index if its outcome is unknown.
    /// Returns `None` if the resulting content is unknown.
    fn compute_states(&self, candidates: &[(Option<usize>, &'a Operation)]) -> Option<States> {
        let mut states = States::new();
        for (content, used_indexes) in &self.states {
            for &(index, operation) in candidates {
                let mut used_indexes = used_indexes.clone();
                if index.is_some_and(|index| !used_indexes.insert(index)) {
                    continue;
                }
                let results = self.compute_results(content, operation);
                if results.is_empty() || states.len() > MAX_STATE_COUNT {
                    return None;
                }
                for result in results {
                    let common_indexes =
                        states.entry(result).or_insert_with(|| used_indexes.clone());
                    common_indexes.retain(|index| used_indexes.contains(index));
                }
            }
        }
        (!self.states.is_empty()).then_some(states)
    }

    fn apply_commit(&mut self, operation: &'a Operation, version: u64) {
        self.states = self.compute_states(&[(None, operation)]).unwrap_or_default();
        self.set_version(version);
    }

    /// Returns the unknown writes that may have created the next version.
    fn list_candidates(&self) -> Vec<(Option<usize>, &'a Operation)> {
        let earliest_us = self.file.get_earliest_successor_time(self.version);
        let latest_us = self.options.add_skew(self.file.get_latest_successor_time(self.version));
        let is_candidate = |write: &Operation| {
            write.start_us <= latest_us
                && (self.allows_delayed_writes
                    || self.options.add_skew(write.end_us) >= earliest_us)
        };
        (0..)
            .map(Some)
            .zip(self.unknown_writes.iter().copied())
            .filter(|(_, write)| is_candidate(write))
            .collect()
    }

    /// Advances to `version`, whose existence `witness` proves.
    fn apply_unknown_writes(&mut self, version: u64, witness: &Operation) {
        while self.version < version {
            let states = self.compute_states(&self.list_candidates());
            if self.applied_unknown_count == self.unknown_writes.len()
                || states.as_ref().is_some_and(States::is_empty)
            {
                let message = format!(
                    "{witness} shows that version {} exists, which no acknowledged write and no \
                     write with an unknown outcome can have created",
                    self.version + 1
                );
                self.add_violation(Promise::P4, message);
                return self.set_version(version);
            }
            self.applied_unknown_count += 1;
            self.has_recent_unknown_write = true;
            self.states = states.unwrap_or_default();
            self.set_version(self.version + 1);
        }
    }

    fn check_reply(&mut self, observation: Observation<'a>) {
        let Observation { operation, reply } = observation;
        let is_known = !self.states.is_empty();
        let mut states = std::mem::take(&mut self.states);
        let mut difference = String::new();
        states.retain(|content, _| {
            self.compare_reply(content, observation).map_err(|message| difference = message).is_ok()
        });
        self.states = states;
        if is_known && self.states.is_empty() {
            let promise = if self.has_recent_unknown_write { Promise::P4 } else { Promise::P2 };
            self.add_violation(promise, format!("{operation}: {difference}"));
        } else if let Call::Read { offset, length, .. } = operation.call {
            self.findings.verified_read_count += u64::from(is_known);
            self.findings.unverified_read_count += u64::from(!is_known);
            if offset == 0 && reply.data.len() < length {
                self.has_recent_unknown_write = false;
                if !is_known {
                    self.states.insert(reply.data.clone(), BTreeSet::new());
                }
            }
            self.set_version(self.version);
        }
    }

    fn compare_reply(
        &self,
        content: &Data,
        Observation { operation, reply }: Observation<'a>,
    ) -> Result<(), String> {
        if let Some(size) = reply.size.filter(|&size| size != content.len()) {
            return Err(format!("the size is {size}, expected {}", content.len()));
        }
        match operation.call {
            Call::Read { offset, length, .. } => {
                compare_bytes(&reply.data, &content.slice(offset, length), offset)
            }
            Call::Diff { .. } => {
                let old_contents = self.get_referenced_contents(operation).iter();
                old_contents
                    .map(|old| check_diff(old, content, &reply.ranges))
                    .reduce(Result::or)
                    .unwrap_or(Ok(()))
            }
            _ => Ok(()),
        }
    }
}

fn compare_bytes(actual: &Data, expected: &Data, offset: u64) -> Result<(), String> {
    let Some(index) = actual.find_difference(expected) else { return Ok(()) };
    let [actual, expected] = [actual, expected].map(|data| data.slice(index, 4).to_bytes());
    Err(format!(
        "the bytes at offset {} are {actual:?}, expected {expected:?}",
        offset.saturating_add(index)
    ))
}

/// Copying `ranges` from the new content must turn the old content into the new one.
fn check_diff(old: &Data, new: &Data, ranges: &[(u64, u64)]) -> Result<(), String> {
    let copy_range = |content: Data, &(offset, length): &(u64, u64)| {
        content.overwrite(offset, &new.slice(offset, length))
    };
    match ranges.iter().fold(old.resize(new.len()), copy_range).find_difference(new) {
        Some(offset) => {
            Err(format!("the ranges {ranges:?} omit the changed byte at offset {offset}"))
        }
        None => Ok(()),
    }
}
