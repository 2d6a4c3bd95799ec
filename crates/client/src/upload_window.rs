//! Congestion control for uploads: limits the bytes that one client has in flight.
//!
//! The limit shrinks while uploads are delayed by queues, and grows otherwise. In an overload, the
//! backlog therefore waits in the clients that cause it. There it needs no memory on nodes, causes
//! no retries or hedges, and does not delay other clients.
//!
//! Small and large pieces have separate limits and queues, as they have on nodes. A small piece
//! therefore never waits for a checkpoint of its own client.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::{Result, format_error};
use piecelog_runtime::sync::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::hedge::LARGE_TRANSFER_BYTES;

/// Added to the size of each upload, for the work that does not depend on its size.
const OVERHEAD_BYTES: usize = 1 << 10;
/// Lets 16 small uploads share system calls. With fewer, an overloaded node completes less work.
const MIN_LIMIT_BYTES: usize = 80 << 10;
const INITIAL_LIMIT_BYTES: usize = 4 << 20;
/// Below the limit of a connection's send queue.
const MAX_LIMIT_BYTES: usize = 48 << 20;
/// The limit shrinks when an upload takes this much longer than the fastest one.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(50);
/// One more upload starts whenever none has started for this long, because those in flight may be
/// waiting for an unavailable group.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct UploadWindow {
    small_pieces: ClassWindow,
    large_pieces: ClassWindow,
}

/// The window of one size class.
#[derive(Clone)]
struct ClassWindow(Arc<Mutex<State>>);

struct State {
    /// An upload of any size may start while fewer bytes are in flight.
    limit_bytes: usize,
    in_flight_bytes: usize,
    min_latency: Duration,
    /// Uploads that started before this time do not reflect the current limit.
    decrease_time: Instant,
    /// The charge of each waiting upload, and the receiver of its permit.
    waiters: VecDeque<(usize, oneshot::Sender<UploadPermit>)>,
    last_start_time: Instant,
}

/// Counts as in flight until it is dropped.
pub(crate) struct UploadPermit {
    window: ClassWindow,
    byte_count: usize,
    start_time: Instant,
}

impl UploadWindow {
    pub(crate) fn new() -> Self {
        Self { small_pieces: ClassWindow::new(), large_pieces: ClassWindow::new() }
    }

    pub(crate) fn acquire_permit(
        &self,
        byte_count: usize,
        deadline: Instant,
    ) -> impl Future<Output = Result<UploadPermit>> {
        let is_large = byte_count >= LARGE_TRANSFER_BYTES;
        let window = if is_large { &self.large_pieces } else { &self.small_pieces };
        window.acquire_permit(byte_count, deadline)
    }
}

impl ClassWindow {
    fn new() -> Self {
        let state = State {
            limit_bytes: INITIAL_LIMIT_BYTES,
            in_flight_bytes: 0,
            min_latency: Duration::MAX,
            decrease_time: Instant::now(),
            waiters: VecDeque::new(),
            last_start_time: Instant::now(),
        };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Fails shortly before `deadline`. In a lasting overload, every upload would otherwise start
    /// too late to succeed.
    async fn acquire_permit(&self, byte_count: usize, deadline: Instant) -> Result<UploadPermit> {
        let charge_bytes = byte_count + OVERHEAD_BYTES;
        if let Some(permit) = self.try_acquire_permit(charge_bytes) {
            return Ok(permit);
        }
        let max_wait = (deadline - Instant::now()).mul_f64(0.9);
        Box::pin(timeout(max_wait, self.wait_for_permit(charge_bytes))).await.map_err(|_| {
            format_error!(
                Unavailable,
                "a piece of {byte_count} bytes waited {max_wait:.1?} for the client's earlier \
                 uploads: the storage groups are overloaded or unavailable"
            )
        })
    }

    async fn wait_for_permit(&self, byte_count: usize) -> UploadPermit {
        let (sender, mut receiver) = oneshot::channel();
        self.0.lock().waiters.push_back((byte_count, sender));
        loop {
            self.admit_waiters(self.0.lock());
            if let Ok(permit) = timeout(STALL_TIMEOUT, &mut receiver).await {
                return permit.expect("a waiter is removed only with a permit");
            }
        }
    }

    /// Admits all waiters that fit at once, so that their requests share system calls.
    fn admit_waiters(&self, mut state: MutexGuard<'_, State>) {
        let mut admitted = SmallVec::<[_; 4]>::new();
        while !state.waiters.is_empty()
            && (state.has_capacity() || state.last_start_time.elapsed() >= STALL_TIMEOUT)
            && let Some((byte_count, sender)) = state.waiters.pop_front()
        {
            if !sender.is_closed() {
                admitted.push((sender, self.create_permit(&mut state, byte_count)));
            }
        }
        drop(state);
        admitted.into_iter().for_each(|(sender, permit)| drop(sender.send(permit)));
    }

    fn try_acquire_permit(&self, byte_count: usize) -> Option<UploadPermit> {
        let mut state = self.0.lock();
        (state.waiters.is_empty() && state.has_capacity())
            .then(|| self.create_permit(&mut state, byte_count))
    }

    fn create_permit(&self, state: &mut State, byte_count: usize) -> UploadPermit {
        state.in_flight_bytes += byte_count;
        state.last_start_time = Instant::now();
        UploadPermit { window: self.clone(), byte_count, start_time: state.last_start_time }
    }
}

impl State {
    fn has_capacity(&self) -> bool {
        self.in_flight_bytes < self.limit_bytes
    }
}

impl UploadPermit {
    /// Adjusts the limit to the latency of the upload.
    pub(crate) fn record_success(self) {
        let now = Instant::now();
        let latency = now - self.start_time;
        let mut state = self.window.0.lock();
        state.min_latency = state.min_latency.min(latency);
        if self.start_time < state.decrease_time {
            return;
        }
        let State { limit_bytes, in_flight_bytes, min_latency, .. } = *state;
        let congestion = (latency - min_latency).div_duration_f64(MAX_QUEUEING_DELAY + min_latency);
        if congestion > 1.0 {
            let reduced_bytes = limit_bytes.min(in_flight_bytes) as f64 / congestion.min(2.0);
            state.limit_bytes = MIN_LIMIT_BYTES.max(reduced_bytes as usize);
            state.decrease_time = now;
        } else if limit_bytes < INITIAL_LIMIT_BYTES.max(2 * in_flight_bytes) {
            // Without any queueing, the limit doubles in each round trip.
            let added_bytes = self.byte_count as f64 * (1.0 - congestion);
            state.limit_bytes = MAX_LIMIT_BYTES.min(limit_bytes + added_bytes as usize);
        }
    }
}

impl Drop for UploadPermit {
    fn drop(&mut self) {
        let mut state = self.window.0.lock();
        state.in_flight_bytes -= self.byte_count;
        self.window.admit_waiters(state);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use piecelog_proto::ErrorKind;
    use tokio::time::sleep_until;

    use super::*;

    const PIECE_BYTES: usize = 64 << 10;
    const PIECE_COUNT: u32 = 4000;
    const TRANSFER_TIME: Duration = Duration::from_millis(2);

    /// Uploads all pieces at once through one FIFO queue. Returns the utilization of that queue,
    /// and the longest wait in it during the second half.
    async fn simulate_backlog(round_trip: Duration) -> (f64, Duration) {
        let (window, start_time) = (ClassWindow::new(), Instant::now());
        let idle_time = Mutex::new(start_time);
        let delays = join_all((0..PIECE_COUNT).map(async |_| {
            let deadline = start_time + Duration::from_secs(3600);
            let permit = window.acquire_permit(PIECE_BYTES, deadline).await.unwrap();
            let delay = *idle_time.lock() - Instant::now();
            let end_time = Instant::now() + delay + TRANSFER_TIME;
            *idle_time.lock() = end_time;
            sleep_until(end_time + round_trip).await;
            permit.record_success();
            delay
        }))
        .await;
        let utilization = (TRANSFER_TIME * PIECE_COUNT).div_duration_f64(start_time.elapsed());
        (utilization, *delays[delays.len() / 2..].iter().max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_saturates_the_nodes_with_a_short_queue_at_any_round_trip() {
        for round_trip in [1, 200].map(Duration::from_millis) {
            let (utilization, max_delay) = simulate_backlog(round_trip).await;
            assert!(utilization > 0.95, "{utilization} at {round_trip:?}");
            assert!(max_delay < (MAX_QUEUEING_DELAY + round_trip) * 3 / 2, "{max_delay:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn waiters_are_admitted_without_waiting_for_each_other_to_run() {
        let (window, deadline) = (ClassWindow::new(), Instant::now() + STALL_TIMEOUT);
        let permit = window.acquire_permit(INITIAL_LIMIT_BYTES, deadline).await.unwrap();
        let mut waiters = [1, 2].map(|length| Box::pin(window.acquire_permit(length, deadline)));
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        drop(permit);
        assert!(waiters.iter_mut().rev().all(|waiter| waiter.now_or_never().is_some()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_of_one_size_class_does_not_delay_the_other() {
        for (backlog_bytes, other_bytes) in [(1 << 20, 40_000), (40_000, 1 << 20)] {
            let (window, deadline) = (UploadWindow::new(), Instant::now() + STALL_TIMEOUT);
            let acquire_permit = |byte_count| Box::pin(window.acquire_permit(byte_count, deadline));
            let _permits =
                Vec::from_iter(std::iter::from_fn(|| acquire_permit(backlog_bytes).now_or_never()));
            let mut waiter = acquire_permit(backlog_bytes);
            assert!((&mut waiter).now_or_never().is_none());
            assert!(acquire_permit(other_bytes).now_or_never().unwrap().is_ok());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_upload_delays_the_next_only_until_the_stall_timeout() {
        let window = ClassWindow::new();
        let _stalled = window.acquire_permit(INITIAL_LIMIT_BYTES, Instant::now()).await.unwrap();

        let deadline = Instant::now() + STALL_TIMEOUT / 2;
        let error = window.acquire_permit(1, deadline).await.err().unwrap();
        assert_eq!(error.kind, ErrorKind::Unavailable);
        assert!(Instant::now() < deadline);

        assert!(window.acquire_permit(1, Instant::now() + STALL_TIMEOUT * 2).await.is_ok());
    }
}
