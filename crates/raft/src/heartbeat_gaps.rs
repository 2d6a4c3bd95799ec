//! Extends the timeouts of elections while the heartbeats of running nodes are often late.
//!
//! On machines that are short of CPU, the successor of a leader stalls just like it, and each election
//! adds load. The leader timeout therefore is at least twice the third-longest recent gap between
//! heartbeats, counting one gap per second. A failure or a single pause changes nothing.

use std::collections::VecDeque;
use std::time::Duration;

use crate::RaftOptions;

const WINDOW_SECONDS: u64 = 30;
/// The groups of a host may see one pause in two adjacent seconds.
const IGNORED_GAP_COUNT: usize = 2;

/// One per host.
#[derive(Default)]
pub(crate) struct HeartbeatGaps {
    /// Each second of the host's uptime in which a long gap has ended, with the longest of them.
    gaps: VecDeque<(u64, Duration)>,
}

impl HeartbeatGaps {
    /// Ignores a gap that is too short to matter, and one that no extension would cover.
    pub fn record_gap(&mut self, gap: Duration, uptime: Duration, options: &RaftOptions) {
        let max_gap = options.leader_timeout + options.max_timeout_extension;
        if !(options.leader_timeout / 2..max_gap).contains(&gap) {
            return;
        }
        match self.gaps.back_mut() {
            Some((second, longest)) if *second == uptime.as_secs() => *longest = gap.max(*longest),
            _ => self.gaps.push_back((uptime.as_secs(), gap)),
        }
    }

    /// Returns the time to add to `leader_timeout` and to `election_timeout`.
    pub fn compute_extension(&mut self, uptime: Duration, options: &RaftOptions) -> Duration {
        self.gaps.retain(|&(second, _)| second + WINDOW_SECONDS > uptime.as_secs());
        let mut gaps = Vec::from_iter(self.gaps.iter().map(|&(_, gap)| gap));
        gaps.sort();
        let gap = gaps.into_iter().nth_back(IGNORED_GAP_COUNT).unwrap_or_default();
        (2 * gap).saturating_sub(options.leader_timeout).min(options.max_timeout_extension)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_and_recent_gaps_extend_the_timeouts() {
        for (gaps_ms, uptime_seconds, expected_ms) in [
            (&[(1, 900), (1, 900), (1, 900), (2, 900)][..], 3, 0),
            (&[(1, 900), (2, 900), (3, 5000), (4, 100)], 5, 0),
            (&[(1, 900), (2, 200), (3, 300)], 30, 150),
            (&[(1, 900), (2, 200), (3, 300)], 31, 0),
            (&[(1, 900), (2, 900), (3, 900)], 4, 750),
        ] {
            let (mut gaps, options) = (HeartbeatGaps::default(), RaftOptions::default());
            for &(second, gap_ms) in gaps_ms {
                gaps.record_gap(
                    Duration::from_millis(gap_ms),
                    Duration::from_secs(second),
                    &options,
                );
            }
            let extension = gaps.compute_extension(Duration::from_secs(uptime_seconds), &options);
            assert_eq!(extension.as_millis(), expected_ms, "{gaps_ms:?}");
        }
    }
}
