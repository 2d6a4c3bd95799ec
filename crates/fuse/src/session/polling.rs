//! Serves a series of requests from one caller on one session thread, which stays awake between them.
//!
//! A system call sends two or three requests for each component of its path, one after another. The kernel
//! passes each to the thread that has slept longest, and waking its core takes longer than serving the
//! request. journal/decisions/mount-latency.md has the measurements.

use std::os::fd::{BorrowedFd, RawFd};
use std::sync::OnceLock;
use std::thread::yield_now;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::caller::helper_threads::is_own_thread;

/// The number of threads that copy requests from the kernel.
pub(crate) const SESSION_THREAD_COUNT: usize = 8;
/// The most CPU time that polling adds to one request.
const POLL_DURATION: Duration = Duration::from_micros(200);
/// This many consecutive requests of one thread begin a series.
const MIN_SERIES_LENGTH: usize = 8;
/// A series ends if no request ends within one such interval. Its thread is then idle, or waits in a request.
const SERIES_TIMEOUT: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct RequestPoller {
    connection: OnceLock<RawFd>,
    series: Mutex<Series>,
    series_end: Condvar,
}

#[derive(Default)]
struct Series {
    number: u64,
    thread_id: u32,
    request_count: usize,
    /// The number of the last requests that have named no thread.
    anonymous_count: usize,
    /// The number of the session threads that wait for the end of the series.
    parked_count: usize,
}

impl RequestPoller {
    /// # Safety
    /// `connection` must stay open while any session thread runs.
    pub(crate) unsafe fn set_connection(&self, connection: RawFd) {
        self.connection.get_or_init(|| connection);
    }

    /// Follows each request of `thread_id` on its session thread, and returns when that should read again.
    pub(crate) fn wait_for_turn(&self, thread_id: u32) {
        let mut series = self.series.lock();
        // `release` and `forget` have the ID 0, but so have all callers outside the PID namespace.
        series.anonymous_count = if thread_id == 0 { series.anonymous_count + 1 } else { 0 };
        // A helper thread, such as the listener of `read_guard`, mostly works for the waiting caller.
        if ![0, series.thread_id].contains(&thread_id) && !is_own_thread(thread_id)
            || series.anonymous_count > 2
        {
            self.begin_series(&mut series, thread_id);
        }
        series.request_count += 1;
        if series.request_count < MIN_SERIES_LENGTH {
            return;
        }
        if series.parked_count < SESSION_THREAD_COUNT - 1 {
            return self.park_thread(series);
        }
        drop(series);
        self.poll_connection();
    }

    fn begin_series(&self, series: &mut Series, thread_id: u32) {
        *series = Series { number: series.number + 1, thread_id, ..Series::default() };
        self.series_end.notify_all();
    }

    /// The first parked thread enforces [`SERIES_TIMEOUT`].
    fn park_thread(&self, mut series: MutexGuard<'_, Series>) {
        let (number, is_first) = (series.number, series.parked_count == 0);
        series.parked_count += 1;
        while series.number == number {
            let request_count = series.request_count;
            if !is_first {
                self.series_end.wait(&mut series);
            } else if self.series_end.wait_for(&mut series, SERIES_TIMEOUT).timed_out()
                && (series.number, series.request_count) == (number, request_count)
            {
                self.begin_series(&mut series, 0);
            }
        }
    }

    fn poll_connection(&self) {
        let Some(&connection) = self.connection.get() else { return };
        // SAFETY: The caller of `set_connection` guarantees that.
        let connection = unsafe { BorrowedFd::borrow_raw(connection) };
        let mut sources = [PollFd::new(&connection, PollFlags::IN)];
        let deadline = Instant::now() + POLL_DURATION;
        while poll(&mut sources, Some(&Timespec::default())) == Ok(0) && Instant::now() < deadline {
            yield_now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_thread_returns_once_the_requests_stop() {
        let poller = RequestPoller::default();
        std::thread::scope(|scope| {
            for _ in 0..SESSION_THREAD_COUNT {
                scope.spawn(|| (0..100).for_each(|_| poller.wait_for_turn(7)));
            }
        });
        let series = poller.series.lock();
        assert!(series.number > 1 && series.parked_count == 0);
    }

    #[test]
    fn helper_thread_continues_a_series() {
        let poller = RequestPoller::default();
        for thread_id in [7, std::process::id(), 7] {
            poller.wait_for_turn(thread_id);
        }
        assert_eq!(poller.series.lock().request_count, 3);
    }

    #[test]
    fn concurrent_callers_form_no_series() {
        for thread_ids in [[7, 8], [0, 0]] {
            let poller = RequestPoller::default();
            for thread_id in thread_ids.repeat(MIN_SERIES_LENGTH) {
                poller.wait_for_turn(thread_id);
                assert!((1..=3).contains(&poller.series.lock().request_count));
            }
        }
    }
}
