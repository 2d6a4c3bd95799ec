//! Times the operations of one worker process and collects them into batches.

use std::collections::BTreeSet;
use std::ops::Range;

use parking_lot::Mutex;

use crate::clock::{Clock, Timestamp};
use crate::operation::{Batch, Operation, Outcome};

pub struct Recorder {
    clock: Clock,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    completed: Vec<Operation>,
    /// The start time and a unique number of each running operation.
    running: BTreeSet<(Timestamp, u64)>,
    started_count: u64,
    measured_interval: Option<Range<Timestamp>>,
}

/// Holds the watermark back until it is finished.
#[must_use]
pub struct RunningOperation<'a> {
    recorder: &'a Recorder,
    file_index: u32,
    due: Timestamp,
    key: (Timestamp, u64),
}

impl Recorder {
    pub fn new(clock: Clock) -> Self {
        Self { clock, state: Mutex::default() }
    }

    pub fn clock(&self) -> Clock {
        self.clock
    }

    /// Operations that are due from `start` on count in the statistics.
    pub fn start_measurement(&self, start: Timestamp) {
        self.state.lock().measured_interval = Some(start..Timestamp::MAX);
    }

    pub fn stop_measurement(&self) {
        if let Some(interval) = &mut self.state.lock().measured_interval {
            interval.end = interval.end.min(self.clock.now());
        }
    }

    /// Without `due`, the operation is due now.
    pub fn start_operation(&self, file_index: u32, due: Option<Timestamp>) -> RunningOperation<'_> {
        let mut state = self.state.lock();
        let key = (self.clock.now(), state.started_count);
        state.started_count += 1;
        state.running.insert(key);
        RunningOperation { recorder: self, file_index, due: due.unwrap_or(key.0), key }
    }

    /// Records an outcome that concerns no file, and that took from `due` until now.
    pub fn record_event(&self, due: Timestamp, outcome: Outcome) {
        self.start_operation(0, Some(due)).finish(outcome);
    }

    pub fn record_phase(&self, name: &str, start: Timestamp) {
        self.record_event(start, Outcome::Phase { name: name.to_owned() });
    }

    /// Records the duration and the bandwidth of a phase that has just ended.
    pub fn record_transfer(&self, name: &str, start: Timestamp, length_bytes: u64) {
        self.record_phase(name, start);
        let value = length_bytes as f64 / (self.clock.now() - start).as_secs_f64();
        self.record_event(
            start,
            Outcome::Metric { name: format!("{name}_bytes_per_second"), value },
        );
    }

    pub fn take_batch(&self) -> Batch {
        let mut state = self.state.lock();
        let capacity = state.completed.len();
        Batch {
            operations: std::mem::replace(&mut state.completed, Vec::with_capacity(capacity)),
            watermark: state.running.first().map_or_else(|| self.clock.now(), |key| key.0),
            measurement_start: state.measured_interval.as_ref().map(|interval| interval.start),
        }
    }
}

impl RunningOperation<'_> {
    pub fn finish(self, outcome: Outcome) {
        let Self { recorder, file_index, due, key } = self;
        let (start, end) = (key.0, recorder.clock.now());
        let mut state = recorder.state.lock();
        state.running.remove(&key);
        let is_measured =
            state.measured_interval.as_ref().is_some_and(|range| range.contains(&due));
        state.completed.push(Operation { file_index, due, start, end, is_measured, outcome });
    }
}
