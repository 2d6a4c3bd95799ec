//! Spaces the batches of a writer while many clients use it.
//!
//! A batch costs about 50 µs of CPU time and a flush, whatever its size. A disk that is faster than
//! the puts arrive would get one batch per put. A delay lowers the rate of a client that waits for
//! each write, so it applies only if the puts come from so many clients that none depends on it.

use std::hash::BuildHasher;
use std::time::Duration;

use piecelog_proto::PieceId;
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;

/// Timers fire on whole milliseconds, so one paced batch starts in each millisecond.
const MIN_BATCH_INTERVAL: Duration = Duration::from_micros(1);
/// The fixed cost of a batch of this size is small, so it starts at once.
const FULL_BATCH_BYTES: u64 = 512 << 10;
const SAMPLE_PUT_COUNT: u32 = 64;
/// The puts of a sample set this many of 64 bits if they come from about 100 leases or more.
const MIN_LEASE_BIT_COUNT: u32 = 33;

#[derive(Default)]
pub(super) struct BatchPacer {
    last_start_time: Option<Instant>,
    /// The bit of each lease's hash in the current sample.
    lease_bits: u64,
    sampled_put_count: u32,
    /// The result of the last complete sample.
    has_many_clients: bool,
}

impl BatchPacer {
    pub fn record_put(&mut self, id: PieceId) {
        self.lease_bits |= 1 << (FxBuildHasher.hash_one((id.group, id.lease)) % 64);
        self.sampled_put_count += 1;
        if self.sampled_put_count == SAMPLE_PUT_COUNT {
            self.has_many_clients = self.lease_bits.count_ones() >= MIN_LEASE_BIT_COUNT;
            (self.lease_bits, self.sampled_put_count) = (0, 0);
        }
    }

    pub fn has_many_clients(&self) -> bool {
        self.has_many_clients
    }

    pub fn record_start(&mut self) {
        self.last_start_time = Some(Instant::now());
    }

    /// Returns the deadline of the timer that a batch of `byte_count` must wait for, if it must.
    pub fn find_start_time(&self, byte_count: u64) -> Option<Instant> {
        let start_time = self.last_start_time? + MIN_BATCH_INTERVAL;
        (self.has_many_clients && byte_count < FULL_BATCH_BYTES).then_some(start_time)
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::{GroupId, LeaseId, Sequence};
    use rand::prelude::*;

    use super::*;

    /// Returns the percentage of batches that wait while `lease_count` leases write.
    fn measure_paced_percent(pacer: &mut BatchPacer, lease_count: u64, byte_count: u64) -> usize {
        let mut rng = SmallRng::seed_from_u64(lease_count);
        let is_paced = |_: &u32| {
            for _ in 0..2 * SAMPLE_PUT_COUNT {
                let lease = LeaseId(rng.random_range(0..lease_count));
                pacer.record_put(PieceId { group: GroupId(1), lease, sequence: Sequence(1) });
            }
            pacer.record_start();
            pacer.find_start_time(byte_count).is_some()
        };
        (0..100).filter(is_paced).count()
    }

    #[tokio::test(start_paused = true)]
    async fn only_small_batches_of_many_clients_wait() {
        let mut pacer = BatchPacer::default();
        assert!(measure_paced_percent(&mut pacer, 600, 40_000) >= 95);
        for lease_count in [1, 8, 32] {
            assert_eq!(measure_paced_percent(&mut pacer, lease_count, 40_000), 0);
        }
        assert_eq!(measure_paced_percent(&mut pacer, 12_000, FULL_BATCH_BYTES), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn one_paced_batch_starts_in_each_millisecond() {
        let mut pacer = BatchPacer { has_many_clients: true, ..BatchPacer::default() };
        for (pause_ms, expected_ms) in [(0, 1), (0, 1), (1, 0), (5, 0), (0, 1)] {
            pacer.record_start();
            tokio::time::advance(Duration::from_millis(pause_ms)).await;
            let arrival_time = Instant::now();
            tokio::time::sleep_until(pacer.find_start_time(40_000).unwrap()).await;
            assert_eq!(arrival_time.elapsed(), Duration::from_millis(expected_ms));
        }
    }
}
