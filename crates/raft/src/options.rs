//! Timeouts, sizes and limits of a Raft host.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct RaftOptions {
    /// The time between heartbeats, and the resolution of all timeouts.
    pub tick_interval: Duration,
    /// Followers start an election within a tick after their leader has been silent for this long.
    /// Heartbeats arrive at every tick whatever the round-trip time, so it can be short.
    pub leader_timeout: Duration,
    /// The time that an election may take, and for which a leader may have no answer from a quorum.
    pub election_timeout: Duration,
    /// Both timeouts grow by up to this much while heartbeats are often late.
    pub max_timeout_extension: Duration,
    /// A restarted replica whose disk is intact waits this long for a silent member.
    pub recovery_timeout: Duration,
    /// A leader whose disk or network is slower than a follower's for this long steps down.
    pub slow_leader_timeout: Duration,
    /// A shorter round-trip time never counts as slow.
    pub slow_round_trip: Duration,
    /// The least time between two comparisons of the states of a group that is in use.
    pub state_check_interval: Duration,
    /// The size of one file of the write-ahead log.
    pub segment_bytes: u64,
    /// Snapshots keep the write-ahead log at this size, or at twice their own if that is more.
    pub log_bytes: u64,
    /// Each replica keeps this much of the log before its snapshot in memory, for slow followers.
    pub retained_entry_bytes: usize,
    /// Snapshots are checksummed and transferred in frames of at most this size.
    pub snapshot_frame_bytes: usize,
    /// An entry takes no more commands, and a message no more entries, once it has this size.
    pub max_entry_bytes: usize,
    /// While this many entries are uncommitted, new commands accumulate for the next one. A slow
    /// network raises the limit.
    pub max_uncommitted_entries: u64,
    /// The time between the entries of concurrent paced commands, or a third of it if many wait. A
    /// timer rounds it up to whole milliseconds.
    pub pacing_interval: Duration,
    /// A replica refuses commands while this many bytes wait to be logged or applied.
    pub max_backlog_bytes: usize,
}

impl Default for RaftOptions {
    fn default() -> Self {
        Self {
            tick_interval: Duration::from_millis(50),
            leader_timeout: Duration::from_millis(250),
            election_timeout: Duration::from_millis(400),
            max_timeout_extension: Duration::from_millis(750),
            recovery_timeout: Duration::from_millis(500),
            slow_leader_timeout: Duration::from_millis(1500),
            slow_round_trip: Duration::from_millis(40),
            state_check_interval: Duration::from_secs(60),
            segment_bytes: 8 << 20,
            log_bytes: 48 << 20,
            retained_entry_bytes: 4 << 20,
            snapshot_frame_bytes: 1 << 20,
            max_entry_bytes: 256 << 10,
            max_uncommitted_entries: 4,
            pacing_interval: Duration::from_micros(1500),
            max_backlog_bytes: 32 << 20,
        }
    }
}

impl RaftOptions {
    pub(crate) fn count_election_ticks(&self) -> usize {
        (self.election_timeout.div_duration_f64(self.tick_interval).round() as usize).max(2)
    }

    /// A replica with at most this many bytes of entries after its snapshot releases old segments
    /// by logging those entries again, which is cheaper than a snapshot.
    pub(crate) fn get_max_rewrite_bytes(&self) -> u64 {
        self.segment_bytes / 32
    }
}
