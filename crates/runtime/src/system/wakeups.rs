//! Corrects when Tokio wakes its worker threads (`journal/small-writes.md`).
//!
//! **Too rarely.** Only a parked worker waits for sockets and timers. If it wakes up for a single long
//! task, the others stay parked, and no event is handled until that task yields. A monitor thread
//! then wakes another worker, which takes over the I/O driver when it parks again.
//!
//! **Too often.** Tokio wakes a worker whenever two tasks are runnable, and that worker wakes the next
//! as soon as it has stolen one. A wakeup costs more than a small request. While a woken worker has
//! not found a task, Tokio wakes no other, so a short sleep at that point lets the running worker
//! finish the tasks by itself.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use tokio::runtime::Handle;

/// While a worker is idle, the I/O driver is polled again within twice this time.
const HANDOFF_DELAY: Duration = Duration::from_millis(1);
/// During batching, a worker sleeps this long before it joins a running one.
const WAKEUP_DELAY: Duration = Duration::from_micros(200);

thread_local! {
    /// Whether this worker is included in `running_count`.
    static IS_COUNTED: Cell<bool> = const { Cell::new(false) };
}

/// Times are in nanoseconds after `start_time`.
pub(super) struct WakeupControl {
    start_time: Instant,
    /// When a worker first woke up after the last one parked, or 0 if none has.
    unpark_time: AtomicU64,
    monitor: OnceLock<Thread>,
    batching_end_time: AtomicU64,
    /// The workers that woke up during batching, and have not parked since.
    running_count: AtomicUsize,
}

impl WakeupControl {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            unpark_time: 0.into(),
            monitor: OnceLock::new(),
            batching_end_time: 0.into(),
            running_count: 0.into(),
        }
    }

    pub fn run_monitor(&self, runtime: &Handle) -> ! {
        self.monitor.get_or_init(thread::current);
        loop {
            let time = self.unpark_time.load(Relaxed);
            thread::sleep(HANDOFF_DELAY);
            if time != 0 && self.unpark_time.compare_exchange(time, 0, Relaxed, Relaxed).is_ok() {
                runtime.spawn(async {});
            }
            thread::park();
        }
    }

    pub fn start_batching(&self, duration: Duration) {
        self.batching_end_time.fetch_max(self.get_time() + duration.as_nanos() as u64, Relaxed);
    }

    /// Calls `sleep` if the calling worker must wait before it runs tasks.
    pub fn handle_unpark(&self, sleep: impl FnOnce(Duration)) {
        let time = self.get_time();
        if self.unpark_time.compare_exchange(0, time, Relaxed, Relaxed).is_ok()
            && let Some(monitor) = self.monitor.get()
        {
            monitor.unpark();
        }
        if time < self.batching_end_time.load(Relaxed) {
            if self.running_count.load(Relaxed) > 0 {
                sleep(WAKEUP_DELAY);
            }
            self.running_count.fetch_add(1, Relaxed);
            IS_COUNTED.set(true);
        }
    }

    pub fn handle_park(&self) {
        self.unpark_time.store(0, Relaxed);
        if IS_COUNTED.take() {
            self.running_count.fetch_sub(1, Relaxed);
        }
    }

    fn get_time(&self) -> u64 {
        self.start_time.elapsed().as_nanos() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZero;
    use std::sync::mpsc;

    use tokio::time::sleep;

    use super::*;
    use crate::run_node_runtime;

    #[test]
    fn a_timer_fires_while_the_worker_that_last_polled_the_driver_is_blocked() {
        let result = run_node_runtime(NonZero::new(4).unwrap(), async |environment| {
            let (sender, receiver) = mpsc::channel();
            let _timer_task = environment.spawn(async move {
                sleep(Duration::from_millis(200)).await;
                sender.send(())
            });
            let blocking_task = environment.spawn(async move {
                sleep(Duration::from_millis(100)).await;
                receiver.recv_timeout(Duration::from_secs(10))
            });
            blocking_task.await
        });
        assert_eq!(result.unwrap(), Ok(()));
    }

    #[test]
    fn only_an_additional_worker_sleeps_and_only_during_batching() {
        let control = WakeupControl::new();
        let is_worker_delayed = || {
            let mut is_delayed = false;
            thread::scope(|scope| {
                scope.spawn(|| {
                    control.handle_unpark(|_| is_delayed = true);
                    control.handle_park();
                });
            });
            is_delayed
        };
        for is_batching in [false, true] {
            control.start_batching(Duration::from_hours(is_batching.into()));
            control.handle_unpark(|_| panic!("no other worker is running"));
            assert_eq!(is_worker_delayed(), is_batching);
            control.handle_park();
            assert!(!is_worker_delayed());
        }
    }
}
