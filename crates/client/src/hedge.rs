//! Decides when a slow upload or fetch is repeated on other nodes.
//!
//! A request is slow if it takes several times as long as the client's recent requests of its
//! kind. Hedges draw on a budget of 5% of all requests, and one that wins is refunded. A slow node
//! therefore never exhausts the budget, whereas an overload of all nodes soon does.

use std::time::Duration;

use tokio::time::Instant;

/// The budget grows by one with each request, and a hedge costs this much.
const HEDGE_COST: u32 = 20;
const MAX_BUDGET: u32 = 32 * HEDGE_COST;
/// A request is hedged after this multiple of the average latency.
const LATENCY_FACTOR: u32 = 3;
/// Requests from this size on have their own average latency, and uploads their own window.
pub(crate) const LARGE_TRANSFER_BYTES: usize = 256 << 10;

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

/// Expires after the hedge delay, and again whenever the age of its request has doubled.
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
        self.due_time = self.start_time + 2 * self.start_time.elapsed();
    }
}

#[derive(Debug)]
pub(crate) struct HedgePolicy {
    min_delay: Duration,
    latencies: [AverageLatency; 4],
    budget: u32,
    /// The size of the fetches that were sent as hedges and are unanswered.
    pub(crate) hedged_fetch_bytes: usize,
}

impl HedgePolicy {
    pub(crate) fn new(min_delay: Duration) -> Self {
        Self { min_delay, latencies: Default::default(), budget: MAX_BUDGET, hedged_fetch_bytes: 0 }
    }

    pub(crate) fn get_delay(&self, transfer: Transfer) -> Duration {
        self.min_delay.max(self.latencies[transfer.get_class_index()].0 * LATENCY_FACTOR)
    }

    /// Returns whether `latency` was below the hedge delay.
    pub(crate) fn record_success(&mut self, transfer: Transfer, latency: Duration) -> bool {
        let is_timely = latency < self.get_delay(transfer);
        self.latencies[transfer.get_class_index()].add_sample(latency);
        self.budget = MAX_BUDGET.min(self.budget + 1);
        is_timely
    }

    pub(crate) fn refund_hedge(&mut self) {
        self.budget = MAX_BUDGET.min(self.budget + HEDGE_COST);
    }

    /// Charges one hedge to the budget, and returns whether the budget allowed it.
    pub(crate) fn try_charge_hedge(&mut self) -> bool {
        let is_allowed = self.budget >= HEDGE_COST;
        if is_allowed {
            self.budget -= HEDGE_COST;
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
            let is_hedged = policy.try_charge_hedge();
            policy.record_success(TRANSFER, LATENCY);
            if is_hedged && do_hedges_win {
                policy.refund_hedge();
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
}
