//! The operations on one file, and the time bounds that they put on each version.

use crate::{Call, Operation, Outcome, Reply, Selector};

/// A successful operation that returned a version.
#[derive(Clone, Copy)]
pub struct Observation<'a> {
    pub operation: &'a Operation,
    pub reply: &'a Reply,
}

impl Observation<'_> {
    /// The position in the file's order: a commit precedes the reads of its version.
    pub fn get_rank(&self) -> (u64, bool) {
        (self.reply.version, !self.operation.call.is_commit())
    }

    pub fn is_whole_read(&self) -> bool {
        let byte_count = self.reply.data.len();
        matches!(self.operation.call, Call::Read { offset: 0, length, .. } if byte_count < length)
    }

    /// Whether the version was the latest at some time during the operation.
    pub fn is_linearizable(&self) -> bool {
        let call = &self.operation.call;
        call.is_commit() || call.selector() == Some(&Selector::Latest)
    }
}

pub struct FileHistory<'a> {
    pub path: &'a str,
    /// Sorted by start.
    pub operations: Vec<&'a Operation>,
    pub removal: Option<&'a Operation>,
    /// Sorted by rank.
    pub observations: Vec<Observation<'a>>,
    /// For each observation, the latest start of a linearizable one up to and including it.
    latest_starts_us: Vec<u64>,
    /// For each observation, the earliest end of any from it on.
    earliest_ends_us: Vec<u64>,
    /// The acknowledged commits, sorted by version.
    commits: Vec<Observation<'a>>,
}

impl<'a> FileHistory<'a> {
    pub fn new(path: &'a str, operations: Vec<&'a Operation>) -> Self {
        let returns_version = |call: &Call| {
            call.is_commit()
                || call.selector().is_some()
                || matches!(call, Call::Diff { .. } | Call::Watch { .. })
        };
        let mut observations: Vec<_> = operations
            .iter()
            .filter(|operation| returns_version(&operation.call))
            .filter(|operation| !matches!(operation.outcome, Outcome::Unnumbered(_)))
            .filter_map(|&operation| Some(Observation { operation, reply: operation.reply()? }))
            .collect();
        observations.sort_by_key(Observation::get_rank);

        let get_start = |observation: &Observation| {
            if observation.is_linearizable() { observation.operation.start_us } else { 0 }
        };
        let latest_starts_us = accumulate_values(observations.iter().map(get_start), u64::max);
        let ends_us = observations.iter().rev().map(|observation| observation.operation.end_us);
        let mut earliest_ends_us = accumulate_values(ends_us, u64::min);
        earliest_ends_us.reverse();
        let mut commits = observations.clone();
        commits.retain(|observation| observation.operation.call.is_commit());
        let removal = operations.iter().copied().find(|operation| operation.call == Call::Remove);
        Self {
            path,
            operations,
            removal,
            observations,
            latest_starts_us,
            earliest_ends_us,
            commits,
        }
    }

    pub fn find_clone(&self) -> Option<&'a Operation> {
        self.operations
            .iter()
            .copied()
            .find(|operation| matches!(operation.call, Call::Clone { .. }))
    }

    /// Returns a version that existed before `time_us`.
    pub fn get_min_version(&self, time_us: u64) -> u64 {
        let count = self.earliest_ends_us.partition_point(|&end_us| end_us < time_us);
        self.observations[..count].last().map_or(0, |observation| observation.reply.version)
    }

    /// Returns a version above which none existed at `time_us`.
    pub fn get_max_version(&self, time_us: u64) -> u64 {
        let index = self.latest_starts_us.partition_point(|&start_us| start_us <= time_us);
        self.observations.get(index).map_or(u64::MAX, |Observation { operation, reply }| {
            reply.version.saturating_sub(operation.call.is_commit().into())
        })
    }

    /// Returns the acknowledged commits of the versions above `version`.
    pub fn get_commits_after(&self, version: u64) -> &[Observation<'a>] {
        &self.commits[self.commits.partition_point(|commit| commit.reply.version <= version)..]
    }

    /// Returns a time at which no version above `version` existed yet.
    pub fn get_earliest_successor_time(&self, version: u64) -> u64 {
        let count = self.observations.partition_point(|observation| {
            observation.get_rank() <= (version.saturating_add(1), false)
        });
        self.latest_starts_us[..count].last().copied().unwrap_or(0)
    }

    /// Returns a time by which a version above `version` existed, or `u64::MAX`.
    pub fn get_latest_successor_time(&self, version: u64) -> u64 {
        let index =
            self.observations.partition_point(|observation| observation.reply.version <= version);
        self.earliest_ends_us.get(index).copied().unwrap_or(u64::MAX)
    }

    /// Returns the call of each version above `version` that may have existed at `time_us`.
    /// A final `None` stands for versions whose calls are not known.
    pub fn list_later_calls(
        &self,
        version: u64,
        time_us: u64,
    ) -> impl Iterator<Item = Option<&'a Call>> {
        let mut commits = self.get_commits_after(version).iter();
        let mut previous_version = Some(version);
        std::iter::from_fn(move || {
            let version = previous_version
                .filter(|&version| self.get_earliest_successor_time(version) <= time_us)?;
            let commit = commits.next().filter(|commit| commit.reply.version - 1 == version);
            previous_version = commit.map(|commit| commit.reply.version);
            Some(commit.map(|commit| &commit.operation.call))
        })
    }
}

fn accumulate_values(values: impl Iterator<Item = u64>, combine: fn(u64, u64) -> u64) -> Vec<u64> {
    let mut results: Vec<u64> = values.collect();
    for index in 1..results.len() {
        results[index] = combine(results[index - 1], results[index]);
    }
    results
}
