//! The counters and the lag of a synchronizer, which other tasks can read while it runs.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;

/// Totals since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    /// The bytes that the transfers so far must read from the source.
    pub planned_bytes: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// The unchanged bytes that a directory without reflinks has copied from a file to its replacement.
    pub duplicated_bytes: u64,
    /// The bytes that were read back from the target and compared.
    pub verified_bytes: u64,
    /// The versions of files that were copied.
    pub version_count: u64,
    /// The tags that were added or moved.
    pub tag_count: u64,
    /// The entries and tags that were removed.
    pub removed_count: u64,
    pub failure_count: u64,
}

pub struct Progress {
    counts: Mutex<Counts>,
    /// The start of the last pass without a failure, or else of the process.
    synchronized_time: Mutex<Instant>,
}

impl Progress {
    pub(crate) fn new() -> Self {
        Self { counts: Mutex::default(), synchronized_time: Instant::now().into() }
    }

    pub fn get_counts(&self) -> Counts {
        *self.counts.lock()
    }

    /// Returns the age of the newest state of the source that the target has in full.
    pub fn get_lag(&self) -> Duration {
        self.synchronized_time.lock().elapsed()
    }

    pub(crate) fn update_counts(&self, update: impl FnOnce(&mut Counts)) {
        update(&mut self.counts.lock());
    }

    pub(crate) fn record_complete_pass(&self, start_time: Instant) {
        *self.synchronized_time.lock() = start_time;
    }
}
