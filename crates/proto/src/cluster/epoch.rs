//! The epoch of a cluster, and the numbers with which a recovery begins the next one.

use serde::{Deserialize, Serialize};

use crate::ClusterId;

/// More versions, leases, packs or map changes than the entries that a survivor lacks can cause.
const MAX_LOST_COUNT: u64 = 1 << 32;
const RANDOM_SKIP_BITS: u32 = 44;
/// JSON readers represent all lower numbers exactly.
const MAX_EXACT_NUMBER: u64 = 1 << f64::MANTISSA_DIGITS;

/// Identifies one history of the root group, which begins with a formation or a recovery. Tokens,
/// URLs and pickles are valid in one epoch. A cluster that was formed before format version 4 has
/// the default epoch until its next recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterEpoch {
    /// Random.
    pub id: u64,
    /// The number of recoveries of the root group that have led to this epoch.
    pub recovery_count: u64,
}

impl ClusterEpoch {
    /// Returns the ID under which the file IDs and versions of this epoch are published.
    pub fn get_public_id(self, cluster_id: ClusterId) -> ClusterId {
        if self.id == 0 { cluster_id } else { ClusterId(self.id) }
    }
}

/// Determines how far a recovery advances the counters of a Raft group.
///
/// A recovery may be repeated from a copy of the survivor's disk, so the distance must not follow
/// from the state. No counter grows by a million a second, so the time in microseconds exceeds
/// every value that an earlier repetition has reached. Where the time is too low for that, a random
/// distance makes a common value improbable.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CounterSkip {
    pub unix_ms: u64,
    pub random: u64,
}

impl CounterSkip {
    /// Returns the number of values to skip in a counter whose next value is `next_value`.
    pub fn count_skipped(self, next_value: u64) -> u64 {
        let unix_us = self.unix_ms.saturating_mul(1000);
        if (next_value + MAX_LOST_COUNT..MAX_EXACT_NUMBER).contains(&unix_us) {
            unix_us - next_value
        } else {
            MAX_LOST_COUNT + self.random % (1 << RANDOM_SKIP_BITS)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const START_UNIX_MS: u64 = 1_800_000_000_000;

    /// Recovers 8 times from a random earlier state of one counter, and uses up to 10^5 values a
    /// second in between. Returns the used values.
    fn run_recoveries(seed: u64, read_clock: fn(u64) -> u64) -> Vec<Range<u64>> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut unix_ms, mut histories) = (START_UNIX_MS, Vec::from_iter(Some(1..1_000_000)));
        for _ in 0..8 {
            let copied = histories[rng.random_range(0..histories.len())].clone();
            let next_value = rng.random_range(copied);
            let skip = CounterSkip { unix_ms: read_clock(unix_ms), random: rng.random() };
            let first_value = next_value + skip.count_skipped(next_value);
            let duration_ms = rng.random_range(1..100_000);
            histories.push(first_value..first_value + 100 * duration_ms);
            unix_ms += duration_ms;
        }
        histories
    }

    #[test]
    fn no_recovery_reuses_a_value_whatever_the_clock_shows() {
        let clocks: [fn(u64) -> u64; 3] = [|unix_ms| unix_ms, |_| 0, |_| u64::MAX];
        for (seed, read_clock) in (0..300).zip(clocks.into_iter().cycle()) {
            let mut histories = run_recoveries(seed, read_clock);
            histories.sort_by_key(|values| values.start);
            assert!(histories.is_sorted_by(|low, high| low.end <= high.start), "{histories:?}");
            assert!(histories.last().unwrap().end < MAX_EXACT_NUMBER);
        }
    }

    #[test]
    fn a_repetition_continues_above_the_values_of_the_first_recovery() {
        let [first, second] = [(0, u64::MAX), (1000, 0)].map(|(delay_ms, random)| {
            7 + CounterSkip { unix_ms: START_UNIX_MS + delay_ms, random }.count_skipped(7)
        });
        assert_eq!(second - first, 1_000_000);
    }
}
