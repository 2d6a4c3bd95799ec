//! Bounds the repeated attempts of all calls of one process to a group.
//!
//! Calls accumulate during an outage or an overload. If each repeated its request, the load on the
//! group would grow with that backlog and sustain the overload. The calls therefore share one
//! attempt per backoff interval of the oldest, and each final answer resumes two more calls.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

/// The attempts double with each round trip while they succeed.
const RESUMPTIONS_PER_SUCCESS: usize = 2;

#[derive(Default)]
pub(crate) struct RetryGate {
    /// When the last attempt was admitted, and when the next one may be.
    interval: Option<(Instant, Instant)>,
    waiters: VecDeque<oneshot::Sender<()>>,
}

impl RetryGate {
    pub(crate) fn record_success(&mut self) {
        self.interval = None;
        let waiters = std::iter::from_fn(|| self.waiters.pop_front());
        waiters
            .filter_map(|waiter| waiter.send(()).ok())
            .take(RESUMPTIONS_PER_SUCCESS)
            .for_each(drop);
    }

    /// `backoff` is the delay that the call would keep between its attempts if it were alone.
    pub(crate) fn admit_attempt(&mut self, backoff: Duration) -> bool {
        let now = Instant::now();
        if let Some((start_time, end_time)) = &mut self.interval
            && now < *end_time
        {
            *end_time = (*end_time).max(*start_time + backoff);
            return false;
        }
        self.interval = Some((now, now + backoff));
        true
    }

    /// The receiver resolves when the success of another call admits an attempt.
    pub(crate) fn add_waiter(&mut self) -> oneshot::Receiver<()> {
        while self.waiters.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
        let (sender, receiver) = oneshot::channel();
        self.waiters.push_back(sender);
        receiver
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORT: Duration = Duration::from_millis(10);
    const LONG: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn the_oldest_call_sets_the_interval() {
        let mut gate = RetryGate::default();
        assert_eq!([SHORT, LONG].map(|backoff| gate.admit_attempt(backoff)), [true, false]);
        tokio::time::advance(SHORT).await;
        assert!(!gate.admit_attempt(SHORT));
        tokio::time::advance(LONG - SHORT).await;
        assert!(gate.admit_attempt(SHORT));
    }

    #[test]
    fn a_success_resumes_the_two_oldest_calls_that_still_wait() {
        let mut gate = RetryGate::default();
        let mut waiters = Vec::from_iter((0..4).map(|_| gate.add_waiter()));
        waiters.remove(1);
        gate.record_success();
        let is_resumed = waiters.iter_mut().map(|waiter| waiter.try_recv().is_ok());
        assert_eq!(Vec::from_iter(is_resumed), [true, true, false]);
    }
}
