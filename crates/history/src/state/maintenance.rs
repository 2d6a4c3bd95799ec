//! Time-driven work: expiry of versions, tags and results, and background pruning.

use std::time::Duration;

use piecelog_proto::log::locks::EXPIRED_LOCK_RETENTION;
use piecelog_proto::{FileId, LeaseId};
use serde::{Deserialize, Serialize};

use super::LogState;
use crate::context::{Clock, compute_deadline};
use crate::file::File;

/// For this long after a commit, the clock advances at least every [`IDLE_CLOCK_INTERVAL_MS`], so
/// that compaction sees files become idle.
const IDLE_TRACKING_MS: u64 = 120_000;
const IDLE_CLOCK_INTERVAL_MS: u64 = 1000;
/// A file is not packed if its next maintenance is due sooner.
const MIN_PACKED_MS: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Timer {
    /// Starts the result retention of an ended lease.
    RetainResults(LeaseId),
    ExpireResults(LeaseId),
    MaintainFile(FileId),
    /// Starts the retention of the expired locks that a lease has on a file.
    RetainLocks(LeaseId, FileId),
    DiscardLocks(LeaseId, FileId),
}

impl LogState {
    /// Returns the replicated monotonic clock.
    pub fn get_clock_ms(&self) -> u64 {
        self.context.clock.now_ms
    }

    /// Returns how long after the last `AdvanceClock` the next has work, if any is scheduled.
    pub fn get_maintenance_delay(&self) -> Option<Duration> {
        if !self.is_reconciled() {
            return None;
        }
        let now_ms = self.context.clock.now_ms;
        let timer_delay = self.timers.get_min().map(|timer| timer.0.saturating_sub(now_ms));
        let is_tracking = self.context.totals.block_count > 0
            && now_ms - self.context.totals.last_commit_ms < IDLE_TRACKING_MS;
        let idle_delay = is_tracking.then_some(IDLE_CLOCK_INTERVAL_MS);
        timer_delay.into_iter().chain(idle_delay).min().map(Duration::from_millis)
    }

    /// Whether the last `AdvanceClock` exhausted its budget, so that the next should follow at once.
    pub fn has_maintenance_backlog(&self) -> bool {
        self.has_maintenance_backlog
    }

    pub(super) fn advance_clock(&mut self, clock: Clock) {
        let previous = self.context.clock;
        let now_ms = previous.now_ms.max(clock.now_ms);
        let applied_commit_count = previous.applied_commit_count.max(clock.applied_commit_count);
        self.context.clock = Clock { now_ms, applied_commit_count, ..clock };
        // A version whose hold a recovery has lost must not expire.
        if !self.is_reconciled() {
            self.has_maintenance_backlog = false;
            return;
        }
        while let Some(timer) = self.context.pop_due_timer(&mut self.timers) {
            match timer {
                Timer::RetainResults(lease) => {
                    let timeout_ms =
                        self.context.leases.get(lease).map_or(0, |lease| lease.retry_timeout_ms);
                    let retention = Duration::from_millis(timeout_ms.into())
                        .max(self.context.options.result_retention);
                    let deadline_ms = compute_deadline(now_ms, retention);
                    self.timers.insert((deadline_ms, Timer::ExpireResults(lease)));
                }
                Timer::ExpireResults(lease) => self.context.leases.expire_results(lease),
                Timer::MaintainFile(id) => self.maintain_file(id),
                Timer::RetainLocks(lease, file) => {
                    let deadline_ms = compute_deadline(now_ms, EXPIRED_LOCK_RETENTION);
                    self.timers.insert((deadline_ms, Timer::DiscardLocks(lease, file)));
                }
                Timer::DiscardLocks(lease, file) => {
                    self.update_stored_file(file, |file, _| {
                        file.locks.discard_expired_locks(|id| id == lease)
                    });
                }
            }
        }
        self.has_maintenance_backlog = self.timers.get_min().is_some_and(|timer| timer.0 <= now_ms);
    }

    fn maintain_file(&mut self, id: FileId) {
        let commit_count = self.get_stored_file_mut(id).versions.count_new_versions();
        self.busy_files.record_commits(id, commit_count, self.context.clock.now_ms);
        let maintenance_ms = self.update_with_sources(id, File::run_maintenance);
        let file = self.get_stored_file_mut(id);
        file.maintenance_ms = maintenance_ms;
        if file.is_removable() {
            self.context.totals.version_count -= 1;
            self.files.unpacked.remove(&id);
            return;
        }
        self.timers.extend(maintenance_ms.map(|time_ms| (time_ms, Timer::MaintainFile(id))));
        let min_time_ms = self.context.clock.now_ms.saturating_add(MIN_PACKED_MS);
        if maintenance_ms.is_none_or(|time_ms| time_ms >= min_time_ms) {
            self.files.pack_file(id);
        }
    }
}
