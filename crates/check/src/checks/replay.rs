//! Replays the commits of a file in version order, and compares each reply with the result.
//!
//! A version that no write returned must come from an unnumbered write or from one with an unknown
//! outcome, so the replay continues with one state per candidate. Each read then removes the states
//! that it contradicts, and one must remain.

use std::collections::{BTreeMap, BTreeSet};

use super::CheckOptions;
use super::file_history::{FileHistory, Observation};
use super::known_ranges::KnownRanges;
use super::lookahead::{Lookahead, Requirement, Writes};
use super::replies::compare_reply;
use super::unnumbered::{Progress, UnnumberedCall, UnnumberedCalls};
use crate::{Call, Data, Operation, Outcome, Promise, Reply, Violation};

/// With more states, the replay uses a `Lookahead`. If it still has more, the content counts as
/// unknown until a numbered read returns the whole file.
const MAX_STATE_COUNT: usize = 2000;

/// The possible contents of the versions that restores, clones and diffs refer to, by path and
/// version. An empty list means that the content is unknown.
pub type SavedContents<'a> = BTreeMap<(&'a str, u64), Vec<Data>>;

/// Each possible content and progress, with the indexes of the unknown writes that it is certain to
/// have used. An empty map means that the content is unknown.
type States = BTreeMap<(Data, Progress), BTreeSet<usize>>;

/// A write that may have created a version, with the progress and the used indexes after it.
type Candidate<'a> = (&'a Operation, Progress, BTreeSet<usize>);

pub fn get_reference(operation: &Operation) -> Option<(&str, u64)> {
    match &operation.call {
        Call::Restore { version, .. } | Call::Diff { old_version: version, .. } => {
            Some((&operation.path, *version))
        }
        Call::Clone { source, version } => Some((source, *version)),
        _ => None,
    }
}

#[derive(Default)]
pub struct Findings {
    pub violations: Vec<Violation>,
    pub violated_versions: BTreeSet<u64>,
    /// The versions whose content was unknown.
    pub unknown_versions: BTreeSet<u64>,
    pub verified_read_count: u64,
    pub unverified_read_count: u64,
    pub unverified_write_count: u64,
}

pub struct Replay<'a, 'b> {
    file: &'b FileHistory<'a>,
    options: &'b CheckOptions,
    saved: &'b mut SavedContents<'a>,
    /// How long after its call an unknown write may take effect.
    max_delay_us: u64,
    unknown_writes: Vec<&'a Operation>,
    unnumbered: UnnumberedCalls<'a, 'b>,
    /// The number of unnumbered calls that `findings` includes.
    counted_call_count: usize,
    /// The replay does not resume at a lower unnumbered call, so that it reports each one once.
    min_resume_index: usize,
    /// The indexes of the unnumbered reads that have matched a state.
    matched_read_indexes: BTreeSet<usize>,
    /// The reads that have differed from every state so far. The state that such a read contradicts
    /// may end before another, whose own pending calls are then not the cause of the violation.
    unmatched_read_indexes: BTreeSet<usize>,
    /// How many more versions the unknown and the unnumbered writes can explain.
    remaining_write_count: usize,
    /// Whether an unknown write was applied since the last read of the whole file.
    has_recent_unknown_write: bool,
    version: u64,
    states: States,
    /// Empty unless the content is unknown.
    known_ranges: KnownRanges,
    lookahead: Option<Lookahead<'a>>,
    findings: Findings,
}

impl<'a, 'b> Replay<'a, 'b> {
    pub fn new(
        file: &'b FileHistory<'a>,
        options: &'b CheckOptions,
        saved: &'b mut SavedContents<'a>,
        max_delay_us: u64,
    ) -> Self {
        let mut unknown_writes = file.operations.clone();
        unknown_writes.retain(|operation| operation.call.is_commit() && operation.is_unknown());
        let unnumbered = UnnumberedCalls::new(file, options);
        let unnumbered_count = unnumbered.calls.iter().filter(|call| call.is_write()).count();
        Self {
            file,
            options,
            saved,
            max_delay_us,
            remaining_write_count: unknown_writes.len() + unnumbered_count,
            unknown_writes,
            unnumbered,
            counted_call_count: 0,
            min_resume_index: 0,
            matched_read_indexes: BTreeSet::new(),
            unmatched_read_indexes: BTreeSet::new(),
            has_recent_unknown_write: false,
            version: 0,
            states: States::from([Default::default()]),
            known_ranges: KnownRanges::default(),
            lookahead: None,
            findings: Findings::default(),
        }
    }

    pub fn run(mut self) -> Findings {
        match self.file.find_clone() {
            Some(clone) => self.apply_commit(clone, 1),
            None => self.set_version(0),
        }
        for &observation in &self.file.observations {
            let Observation { operation, reply } = observation;
            if !operation.call.is_commit() {
                self.infer_versions(reply.version, operation);
            } else if reply.version > self.version {
                self.infer_versions(reply.version - 1, operation);
                self.apply_commit(operation, reply.version);
            } else {
                // The reused version is reported by the order check.
                self.states.clear();
                self.known_ranges = KnownRanges::default();
            }
            self.check_reply(observation);
        }
        while let Some(call) = self.find_unexplained_call() {
            self.infer_versions(self.version + 1, call.operation());
        }
        self.count_unnumbered_calls(self.unnumbered.calls.len(), !self.states.is_empty());
        self.findings
    }

    /// Returns a pending unnumbered call if every state has one.
    fn find_unexplained_call(&self) -> Option<UnnumberedCall<'a>> {
        let index = self.states.keys().map(|(_, progress)| progress.first_pending_index).max()?;
        self.unnumbered.calls.get(index).copied()
    }

    fn count_unnumbered_calls(&mut self, end_index: usize, is_verified: bool) {
        for index in self.counted_call_count..end_index {
            let call = self.unnumbered.calls[index];
            self.count_read(call.operation(), is_verified);
            self.findings.unverified_write_count += u64::from(call.is_write() && !is_verified);
            self.counted_call_count = index + 1;
        }
    }

    fn count_read(&mut self, operation: &Operation, is_verified: bool) {
        if matches!(operation.call, Call::Read { .. }) {
            self.findings.verified_read_count += u64::from(is_verified);
            self.findings.unverified_read_count += u64::from(!is_verified);
        }
    }

    fn add_violation(&mut self, promise: Promise, message: String) {
        self.findings.violations.push(Violation { promise, message });
        self.findings.violated_versions.insert(self.version);
        self.states.clear();
    }

    fn set_version(&mut self, version: u64) {
        self.version = version;
        self.findings.unknown_versions.extend(self.states.is_empty().then_some(version));
        if !self.unnumbered.calls.is_empty() {
            self.check_unnumbered_calls();
        }
        if let Some(contents) = self.saved.get_mut(&(self.file.path, version)) {
            *contents = self.states.keys().map(|(content, _)| content.clone()).collect();
            contents.dedup();
        }
    }

    /// Completes the unnumbered reads that match the current version, because no later version can
    /// serve them better, and removes the states in which a call has missed its last version.
    fn check_unnumbered_calls(&mut self) {
        let mut overdue_call = None;
        let mut unexplained_calls = Vec::new();
        for ((content, mut progress), used_indexes) in std::mem::take(&mut self.states) {
            let mut ready = self.unnumbered.list_ready(&progress);
            while let Some(call) = ready.iter().find(|call| self.match_read(call, &content)) {
                progress.complete_call(call);
                ready = self.unnumbered.list_ready(&progress);
            }
            match ready.iter().copied().find(|call| call.max_version <= self.version) {
                Some(call) => {
                    overdue_call = Some(call);
                    unexplained_calls.extend(ready);
                }
                None => insert_state(&mut self.states, (content, progress), &used_indexes),
            }
        }
        let indexes = self.states.keys().map(|(_, progress)| progress.first_pending_index);
        match (indexes.min(), overdue_call) {
            (Some(index), _) => self.count_unnumbered_calls(index, true),
            (None, Some(call)) => {
                self.min_resume_index = call.index + 1;
                self.unmatched_read_indexes.remove(&call.index);
                let is_lost_write = call.is_write() && self.unmatched_read_indexes.is_empty();
                let promise = if is_lost_write { Promise::P1 } else { Promise::P2 };
                unexplained_calls.retain(|other| other.index != call.index);
                let others = self.describe_calls(unexplained_calls);
                self.add_violation(
                    promise,
                    format!("no order of the writes explains {call}{others}"),
                );
            }
            (None, None) => {}
        }
    }

    /// Returns whether `call` is a read that may have returned `content` as the current version.
    fn match_read(&mut self, call: &UnnumberedCall, content: &Data) -> bool {
        if call.is_write() || call.prior_version > self.version {
            return false;
        }
        let is_match = compare_reply(call.observation, content, &[]).is_ok();
        if is_match {
            self.matched_read_indexes.insert(call.index);
            self.unmatched_read_indexes.remove(&call.index);
        } else if !self.matched_read_indexes.contains(&call.index) {
            self.unmatched_read_indexes.insert(call.index);
        }
        is_match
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

    /// Applies to each state the candidates that its progress and used indexes allow, and keeps the
    /// results that satisfy `requirement`. Returns `None` if the resulting content is unknown.
    fn compute_states(
        &self,
        requirement: Option<&Requirement>,
        list_candidates: impl Fn(&Progress, &BTreeSet<usize>) -> Vec<Candidate<'a>>,
    ) -> Option<States> {
        let mut states = States::new();
        for ((content, progress), used_indexes) in &self.states {
            for (operation, progress, used_indexes) in list_candidates(progress, used_indexes) {
                let results = self.compute_results(content, operation);
                if results.is_empty() || states.len() > MAX_STATE_COUNT {
                    return None;
                }
                let is_possible = |result: &Data| {
                    has_size(operation, result)
                        && requirement.is_none_or(|requirement| requirement.allows_content(result))
                };
                for result in results.into_iter().filter(is_possible) {
                    insert_state(&mut states, (result, progress.clone()), &used_indexes);
                }
            }
        }
        (!self.states.is_empty()).then_some(states)
    }

    fn apply_commit(&mut self, operation: &'a Operation, version: u64) {
        let states = self.compute_states(None, |progress, used_indexes| {
            vec![(operation, progress.clone(), used_indexes.clone())]
        });
        self.states = states.unwrap_or_default();
        if self.states.is_empty() {
            self.known_ranges.apply_commit(operation);
        }
        self.set_version(version);
    }

    /// Returns the indexes of the unknown writes that may have created the successor of `version`.
    fn list_unknown_indexes(&self, version: u64) -> Vec<usize> {
        let earliest_us = self.file.get_earliest_successor_time(version);
        let latest_us = self.options.add_skew(self.file.get_latest_successor_time(version));
        let is_candidate = |&index: &usize| {
            let write = self.unknown_writes[index];
            write.start_us <= latest_us
                && self.options.add_skew(write.end_us).saturating_add(self.max_delay_us)
                    >= earliest_us
        };
        (0..self.unknown_writes.len()).filter(is_candidate).collect()
    }

    /// Returns the unnumbered and unknown writes that may have created the next version of a state.
    fn list_candidates(
        &self,
        progress: &Progress,
        used_indexes: &BTreeSet<usize>,
        unknown_indexes: &[usize],
    ) -> Vec<Candidate<'a>> {
        let mut candidates = Vec::new();
        let ready = self.unnumbered.list_ready(progress);
        for call in
            ready.iter().filter(|call| call.is_write() && call.prior_version <= self.version)
        {
            let mut progress = progress.clone();
            progress.complete_call(call);
            candidates.push((call.operation(), progress, used_indexes.clone()));
        }
        if self.unnumbered.is_version_needed(progress, self.version + 1) {
            return candidates;
        }
        for &index in unknown_indexes {
            let (write, mut used_indexes) = (self.unknown_writes[index], used_indexes.clone());
            if used_indexes.insert(index) && !self.unnumbered.is_preceded(write, &ready) {
                candidates.push((write, progress.clone(), used_indexes));
            }
        }
        candidates
    }

    /// A wrong unnumbered read shows as a missing write, because no later write can pass it.
    fn describe_ready_calls(&self) -> String {
        self.describe_calls(
            self.states.keys().flat_map(|(_, progress)| self.unnumbered.list_ready(progress)),
        )
    }

    fn describe_calls(&self, calls: impl IntoIterator<Item = UnnumberedCall<'a>>) -> String {
        let descriptions: BTreeSet<_> = calls
            .into_iter()
            .filter(|call| call.prior_version <= self.version)
            .chain(self.unmatched_read_indexes.iter().map(|&index| self.unnumbered.calls[index]))
            .map(|call| format!("; still unexplained: {call}"))
            .collect();
        descriptions.into_iter().collect()
    }

    fn create_lookahead(&self) -> Option<Lookahead<'a>> {
        // `saved` holds the contents of later versions only from an earlier replay.
        let get_results = |write: &'a Operation| match write.call {
            Call::Restore { version, .. } if version > self.version => &[],
            _ => self.get_referenced_contents(write),
        };
        let list_writes = |version: u64| -> Writes {
            let unknown_indexes = self.list_unknown_indexes(version - 1).into_iter();
            let unnumbered_writes = self.unnumbered.calls.iter().filter(|call| {
                call.is_write() && call.prior_version < version && version <= call.max_version
            });
            (unknown_indexes.map(|index| self.unknown_writes[index]))
                .chain(unnumbered_writes.map(UnnumberedCall::operation))
                .map(|write| (write, get_results(write)))
                .collect()
        };
        Lookahead::new(self.file, self.version, list_writes, get_results)
    }

    /// Returns the states of the next version, which no numbered write has created.
    fn infer_states(&mut self, unknown_indexes: &[usize]) -> Option<States> {
        let next_version = self.version + 1;
        let compute_states = |replay: &Self| {
            let lookahead = replay.lookahead.as_ref();
            let requirement = lookahead.and_then(|item| item.get_requirement(next_version));
            replay.compute_states(requirement, |progress, used_indexes| {
                replay.list_candidates(progress, used_indexes, unknown_indexes)
            })
        };
        self.lookahead.take_if(|lookahead| lookahead.get_requirement(next_version).is_none());
        let states = compute_states(self);
        if states.is_some() || self.states.is_empty() || self.lookahead.is_some() {
            return states;
        }
        self.lookahead = self.create_lookahead();
        self.lookahead.as_ref().and_then(|_| compute_states(self))
    }

    /// Advances to `version`, whose existence `witness` proves.
    fn infer_versions(&mut self, version: u64, witness: &Operation) {
        while self.version < version {
            self.known_ranges = KnownRanges::default();
            let unknown_indexes = self.list_unknown_indexes(self.version);
            let states = self.infer_states(&unknown_indexes);
            if self.remaining_write_count == 0 || states.as_ref().is_some_and(States::is_empty) {
                let condition = self.lookahead.take().map_or_else(String::new, |lookahead| {
                    format!(", given the replies up to {}", lookahead.last_observation.operation)
                });
                let message = format!(
                    "{witness} shows that version {} exists, which no acknowledged write and no \
                     write with an unknown outcome can have created{condition}{}",
                    self.version + 1,
                    self.describe_ready_calls()
                );
                self.version += 1;
                self.add_violation(Promise::P4, message);
                return self.set_version(version);
            }
            self.remaining_write_count -= 1;
            self.has_recent_unknown_write |= !unknown_indexes.is_empty();
            self.states = states.unwrap_or_default();
            self.set_version(self.version + 1);
        }
    }

    fn check_reply(&mut self, observation: Observation<'a>) {
        let Observation { operation, reply } = observation;
        let is_known = !self.states.is_empty();
        let mut states = std::mem::take(&mut self.states);
        let mut difference = String::new();
        let mut unexplained_calls = Vec::new();
        states.retain(|(content, progress), _| {
            let result =
                compare_reply(observation, content, self.get_referenced_contents(operation));
            let Err(message) = result else { return true };
            difference = message;
            unexplained_calls.extend(self.unnumbered.list_ready(progress));
            false
        });
        self.states = states;
        if is_known && self.states.is_empty() {
            let promise = if self.has_recent_unknown_write { Promise::P4 } else { Promise::P2 };
            let others = self.describe_calls(unexplained_calls);
            self.add_violation(promise, format!("{operation}: {difference}{others}"));
        } else if let Call::Read { offset, length, .. } = operation.call {
            self.count_read(operation, is_known);
            if !is_known
                && let Err(difference) = self.known_ranges.check_read(offset, length, &reply.data)
            {
                self.add_violation(Promise::P2, format!("{operation}: {difference}"));
            }
            if observation.is_whole_read() {
                self.has_recent_unknown_write = false;
                if !is_known {
                    self.resume_replay(reply.data.clone());
                }
            }
            self.set_version(self.version);
        }
    }

    /// Continues from the `content` of the current version. An unnumbered write that may have taken
    /// effect before or after that version counts as one with an unknown outcome.
    fn resume_replay(&mut self, content: Data) {
        let index = self.unnumbered.calls.partition_point(|call| call.prior_version < self.version);
        let progress = Progress::new(index.max(self.min_resume_index));
        for index in self.counted_call_count..progress.first_pending_index {
            let call = self.unnumbered.calls[index];
            if call.is_write() && call.max_version > self.version {
                self.unknown_writes.push(call.operation());
            }
        }
        self.count_unnumbered_calls(progress.first_pending_index, false);
        self.unmatched_read_indexes.clear();
        self.known_ranges = KnownRanges::default();
        self.states.insert((content, progress), BTreeSet::new());
    }
}

/// Whether `result` has the size that an unnumbered write returned, if it returned one.
fn has_size(write: &Operation, result: &Data) -> bool {
    match write.outcome {
        Outcome::Unnumbered(Reply { size: Some(size), .. }) => size == result.len(),
        _ => true,
    }
}

/// Equal states merge, and keep the used indexes that they have in common.
fn insert_state(states: &mut States, key: (Data, Progress), used_indexes: &BTreeSet<usize>) {
    let common_indexes = states.entry(key).or_insert_with(|| used_indexes.clone());
    common_indexes.retain(|index| used_indexes.contains(index));
}
