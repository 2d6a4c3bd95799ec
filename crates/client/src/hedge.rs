//! Decides when a slow upload or fetch is repeated on other nodes.
//!
//! A request is slow if it takes several times as long as the client's recent requests of its
//! kind. The hedges of fetches draw on a budget of 5% of all fetches, and one that wins is refunded.
//! A slow node therefore never exhausts that budget, whereas an overload of all nodes soon does.
//! The hedge of an upload costs the nodes much more, and has the stricter [`UploadBudget`].

use std::time::Duration;

use tokio::time::Instant;

/// The budget grows by one with each fetch, and a hedge costs this much.
const HEDGE_COST: u32 = 20;
const MAX_BUDGET: u32 = 32 * HEDGE_COST;
/// A request is hedged after this multiple of the average latency.
const LATENCY_FACTOR: u32 = 3;
/// Requests from this size on have their own average latency, and uploads their own window.
pub(crate) const LARGE_TRANSFER_BYTES: usize = 256 << 10;

/// Until a client has completed a large upload, one is slow only below this many bytes per second.
/// The clients of a starting job would otherwise all hedge their first pieces.
const MIN_FIRST_UPLOAD_RATE: f64 = (1 << 20) as f64;

/// The longest interval between two expiries of a [`HedgeTimer`].
const MAX_TIMER_INTERVAL: Duration = Duration::from_secs(1);

/// An exponentially weighted moving average, which is zero until the first sample.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AverageLatency(pub(crate) Duration);

impl AverageLatency {
    pub(crate) fn add_sample(&mut self, latency: Duration) {
        self.0 = if self.0.is_zero() { latency } else { (self.0 * 7 + latency) / 8 };
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Transfer {
    Upload { byte_count: usize },
    Fetch { byte_count: usize },
}

impl Transfer {
    fn get_class_index(self) -> usize {
        match self {
            Self::Upload { byte_count } => usize::from(byte_count >= LARGE_TRANSFER_BYTES),
            Self::Fetch { byte_count } => 2 + usize::from(byte_count >= LARGE_TRANSFER_BYTES),
        }
    }
}

/// Expires after the hedge delay, and again whenever the age of its request has doubled, up to an
/// interval of one second.
#[derive(Clone, Copy)]
pub(crate) struct HedgeTimer {
    pub(crate) start_time: Instant,
    pub(crate) due_time: Instant,
}

impl HedgeTimer {
    pub(crate) fn new(start_time: Instant, delay: Duration) -> Self {
        Self { start_time, due_time: start_time + delay }
    }

    pub(crate) fn postpone_expiry(&mut self) {
        self.due_time = Instant::now() + self.start_time.elapsed().min(MAX_TIMER_INTERVAL);
    }
}

/// Allows hedges for 1% of a client's recent uploads, and for one more every 10 s. Nothing is
/// refunded, and little can be saved, because thousands of clients meet the same stall at once.
#[derive(Debug)]
struct UploadBudget {
    /// Decays or grows exponentially toward `IDLE_HEDGE_COUNT`.
    hedge_count: f64,
    update_time: Instant,
}

impl UploadBudget {
    const IDLE_HEDGE_COUNT: f64 = 2.0;
    const HEDGES_PER_UPLOAD: f64 = 0.01;
    const TIME_CONSTANT: Duration = Duration::from_secs(10);

    fn add_hedges(&mut self, hedge_count: f64) {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let decay = (-elapsed.div_duration_f64(Self::TIME_CONSTANT)).exp();
        let surplus = (self.hedge_count - Self::IDLE_HEDGE_COUNT) * decay;
        self.hedge_count = Self::IDLE_HEDGE_COUNT + surplus + hedge_count;
    }

    /// Charges one hedge to the budget, and returns whether the budget allowed it.
    fn try_charge_hedge(&mut self) -> bool {
        self.add_hedges(0.0);
        let is_allowed = self.hedge_count >= 1.0;
        self.hedge_count -= f64::from(is_allowed);
        is_allowed
    }
}

#[derive(Debug)]
pub(crate) struct HedgePolicy {
    min_delay: Duration,
    latencies: [AverageLatency; 4],
    upload_budget: UploadBudget,
    fetch_budget: u32,
    /// The size of the fetches that were sent as hedges and are unanswered.
    pub(crate) hedged_fetch_bytes: usize,
}

impl HedgePolicy {
    pub(crate) fn new(min_delay: Duration) -> Self {
        let upload_budget = UploadBudget {
            hedge_count: UploadBudget::IDLE_HEDGE_COUNT,
            update_time: Instant::now(),
        };
        Self {
            min_delay,
            latencies: Default::default(),
            upload_budget,
            fetch_budget: MAX_BUDGET,
            hedged_fetch_bytes: 0,
        }
    }

    pub(crate) fn get_delay(&self, transfer: Transfer) -> Duration {
        self.min_delay.max(self.latencies[transfer.get_class_index()].0 * LATENCY_FACTOR)
    }

    /// Returns whether `latency` was below the hedge delay.
    pub(crate) fn record_success(&mut self, transfer: Transfer, latency: Duration) -> bool {
        let is_timely = latency < self.get_delay(transfer);
        self.latencies[transfer.get_class_index()].add_sample(latency);
        match transfer {
            Transfer::Upload { .. } => {
                self.upload_budget.add_hedges(UploadBudget::HEDGES_PER_UPLOAD)
            }
            Transfer::Fetch { .. } => self.fetch_budget = MAX_BUDGET.min(self.fetch_budget + 1),
        }
        is_timely
    }

    /// Charges the hedge of an upload of `age` to the budget, and returns whether it is allowed.
    pub(crate) fn try_charge_upload_hedge(&mut self, byte_count: usize, age: Duration) -> bool {
        let latency = self.latencies[Transfer::Upload { byte_count }.get_class_index()].0;
        let is_first_large_upload = latency.is_zero() && byte_count >= LARGE_TRANSFER_BYTES;
        (!is_first_large_upload || age.as_secs_f64() * MIN_FIRST_UPLOAD_RATE >= byte_count as f64)
            && self.upload_budget.try_charge_hedge()
    }

    pub(crate) fn refund_fetch_hedge(&mut self) {
        self.fetch_budget = MAX_BUDGET.min(self.fetch_budget + HEDGE_COST);
    }

    /// Charges one hedge to the budget, and returns whether the budget allowed it.
    pub(crate) fn try_charge_fetch_hedge(&mut self) -> bool {
        let is_allowed = self.fetch_budget >= HEDGE_COST;
        if is_allowed {
            self.fetch_budget -= HEDGE_COST;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRANSFER: Transfer = Transfer::Fetch { byte_count: 4096 };
    const LATENCY: Duration = Duration::from_millis(10);

    fn count_hedges(request_count: u32, do_hedges_win: bool) -> u32 {
        let mut policy = HedgePolicy::new(LATENCY);
        let hedges = (0..request_count).filter(|_| {
            let is_hedged = policy.try_charge_fetch_hedge();
            policy.record_success(TRANSFER, LATENCY);
            if is_hedged && do_hedges_win {
                policy.refund_fetch_hedge();
            }
            is_hedged
        });
        hedges.count() as u32
    }

    #[test]
    fn losing_hedges_are_limited_to_five_percent() {
        assert!((500..=532).contains(&count_hedges(10_000, false)));
    }

    #[test]
    fn winning_hedges_are_not_limited() {
        assert_eq!(count_hedges(10_000, true), 10_000);
    }

    #[test]
    fn the_first_large_upload_is_hedged_late() {
        let (mut policy, byte_count) = (HedgePolicy::new(LATENCY), 4 << 20);
        assert!(!policy.try_charge_upload_hedge(byte_count, Duration::from_secs(3)));
        assert!(policy.try_charge_upload_hedge(byte_count, Duration::from_secs(4)));
        policy.record_success(Transfer::Upload { byte_count }, LATENCY);
        assert!(policy.try_charge_upload_hedge(byte_count, LATENCY * LATENCY_FACTOR));
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_cannot_save_upload_hedges_for_a_stall() {
        let mut policy = HedgePolicy::new(LATENCY);
        let mut hedge_counts = [0, 0];
        // Four uploads a second: an hour without a slow one, and then a minute of only slow ones.
        for index in 0..4 * 3660 {
            while index >= 4 * 3600 && policy.upload_budget.try_charge_hedge() {
                hedge_counts[usize::from(index > 4 * 3600)] += 1;
            }
            policy.record_success(Transfer::Upload { byte_count: 40_000 }, LATENCY);
            tokio::time::advance(Duration::from_millis(250)).await;
        }
        assert_eq!(hedge_counts, [2, 11]);
    }
}
