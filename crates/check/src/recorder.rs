//! Collects the history of any number of clients that share one clock.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use piecelog_proto::{Error, ErrorKind};
use tokio::time::Instant;

use crate::{Call, Entry, Operation, Outcome, Reply};

#[derive(Clone)]
pub struct Recorder {
    origin: Instant,
    /// Replaces the time since `origin`.
    time_source: Option<Arc<dyn Fn() -> u64 + Send + Sync>>,
    clock: u32,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    history: Vec<Entry>,
    last_time_us: u64,
}

impl Recorder {
    /// Records times relative to `origin`.
    pub fn new(origin: Instant) -> Self {
        Self { origin, time_source: None, clock: 0, state: Arc::default() }
    }

    /// Takes times from `read_time_us`, for a history that is merged with those of other processes.
    pub fn with_clock(clock: u32, read_time_us: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self { clock, time_source: Some(Arc::new(read_time_us)), ..Self::new(Instant::now()) }
    }

    fn convert_time(&self, time: Instant) -> u64 {
        (time - self.origin).as_micros() as u64
    }

    /// Times since `origin` increase strictly, which orders the events of one simulated instant.
    pub(crate) fn read_clock(&self) -> u64 {
        if let Some(read_time_us) = &self.time_source {
            return read_time_us();
        }
        let mut state = self.state.lock();
        state.last_time_us = self.convert_time(Instant::now()).max(state.last_time_us + 1);
        state.last_time_us
    }

    /// States that `client` could reach no node that could reach a majority.
    pub fn record_isolation(&self, client: u64, start: Instant, end: Instant) {
        let (start_us, end_us) = (self.convert_time(start), self.convert_time(end));
        self.add_entries([Entry::Isolation { client, start_us, end_us }]);
    }

    /// States that the cluster had recovered at `start`, and that no fault was injected before `end`.
    pub fn record_fault_free_interval(&self, start: Instant, end: Instant) {
        let (start_us, end_us) = (self.convert_time(start), self.convert_time(end));
        self.add_entries([Entry::FaultFree { clock: self.clock, start_us, end_us }]);
    }

    pub fn add_entries(&self, entries: impl IntoIterator<Item = Entry>) {
        self.state.lock().history.extend(entries);
    }

    /// Returns the entries so far. Operations that are still running have unknown outcomes.
    /// No operation may start afterwards.
    pub fn take_history(&self) -> Vec<Entry> {
        std::mem::take(&mut self.state.lock().history)
    }

    /// Sets the clock and the times of `operation`, whose outcome stands until it is finished.
    pub(crate) fn start_operation(&self, operation: Operation) -> RunningOperation<'_> {
        let start_us = self.read_clock();
        let operation = Operation { clock: self.clock, start_us, end_us: u64::MAX, ..operation };
        let history = &mut self.state.lock().history;
        history.push(Entry::Operation(Box::new(operation)));
        RunningOperation { recorder: self, index: history.len() - 1, outcome: None }
    }

    /// Returns the paths that a client has tried to write and none has tried to remove.
    pub(crate) fn list_written_paths(&self) -> Vec<String> {
        let mut is_removed = BTreeMap::new();
        for entry in &self.state.lock().history {
            if let Entry::Operation(operation) = entry
                && (operation.call.is_commit() || operation.call == Call::Remove)
            {
                *is_removed.entry(operation.path.clone()).or_insert(false) |=
                    operation.call == Call::Remove;
            }
        }
        is_removed.into_iter().filter(|(_, is_removed)| !is_removed).map(|(path, _)| path).collect()
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.state.lock().history.len()
    }

    /// Returns the results of `select` for the operations among the entries at `indexes`.
    pub(crate) fn select_operations<T>(
        &self,
        indexes: Range<usize>,
        select: impl Fn(&Operation) -> Option<T>,
    ) -> Vec<T> {
        let select_entry = |entry: &Entry| match entry {
            Entry::Operation(operation) => select(operation),
            _ => None,
        };
        self.state.lock().history[indexes].iter().filter_map(select_entry).collect()
    }

    /// Returns the first result of `select` among the last `max_count` entries, newest first.
    pub(crate) fn find_recent<T>(
        &self,
        max_count: usize,
        mut select: impl FnMut(&Operation) -> Option<T>,
    ) -> Option<T> {
        self.state.lock().history.iter().rev().take(max_count).find_map(|entry| match entry {
            Entry::Operation(operation) => select(operation),
            _ => None,
        })
    }
}

/// Records the end of an operation when dropped.
pub(crate) struct RunningOperation<'a> {
    recorder: &'a Recorder,
    index: usize,
    outcome: Option<Outcome>,
}

impl RunningOperation<'_> {
    pub(crate) fn set_outcome(mut self, outcome: Outcome) {
        self.outcome = Some(outcome);
    }

    pub(crate) fn finish(mut self, result: Result<Reply, &Error>) {
        self.outcome = Some(match result {
            Ok(reply) => Outcome::Ok(reply),
            Err(error) => Outcome::Error { kind: error.kind, message: error.message.clone() },
        });
    }
}

impl Drop for RunningOperation<'_> {
    fn drop(&mut self) {
        let end_us = self.recorder.read_clock();
        if let Some(Entry::Operation(operation)) =
            self.recorder.state.lock().history.get_mut(self.index)
        {
            operation.end_us = end_us;
            if let Some(outcome) = self.outcome.take() {
                operation.outcome = outcome;
            }
        }
    }
}

impl Outcome {
    pub(crate) fn never_returned() -> Self {
        Self::Error {
            kind: ErrorKind::OutcomeUnknown,
            message: "the call never returned".to_owned(),
        }
    }
}
