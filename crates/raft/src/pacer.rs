//! Decides when the paced commands of a host's groups are logged.
//!
//! An entry costs four messages and three durable writes, whatever its size. While several paced
//! commands are in progress, the host therefore starts their entries only once per interval, for all
//! groups together, so that those share the messages to each peer and one batch of the log.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::context::DriverHandle;
use crate::driver::Event;

/// This many commands share the cost of a round well enough, so they wait for only a third of the
/// interval (`journal/decisions/paced-polling.md`).
const FULL_ROUND_COMMAND_COUNT: usize = 6;

#[derive(Default)]
pub(crate) struct Pacer {
    /// The drivers whose queued commands wait for [`Event::CommandsDue`].
    waiting_drivers: Mutex<Vec<Arc<DriverHandle>>>,
    driver_added: Notify,
    /// The paced commands that are not complete.
    command_count: AtomicUsize,
    /// The paced commands since the last round began.
    new_command_count: AtomicUsize,
}

/// Counts one paced command until it is dropped.
pub(crate) struct PacedCommand(Arc<Pacer>);

impl Drop for PacedCommand {
    fn drop(&mut self) {
        self.0.command_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Pacer {
    pub fn count_command(self: &Arc<Self>) -> PacedCommand {
        self.command_count.fetch_add(1, Ordering::Relaxed);
        self.new_command_count.fetch_add(1, Ordering::Relaxed);
        PacedCommand(self.clone())
    }

    pub fn schedule_driver(&self, driver: Arc<DriverHandle>) {
        self.waiting_drivers.lock().push(driver);
        self.driver_added.notify_one();
    }

    pub async fn run(self: Arc<Self>, interval: Duration) {
        loop {
            self.driver_added.notified().await;
            let has_concurrent_commands = self.command_count.load(Ordering::Relaxed) > 1;
            self.new_command_count.store(0, Ordering::Relaxed);
            for driver in self.waiting_drivers.lock().drain(..) {
                driver.send_event(Event::CommandsDue);
            }
            if has_concurrent_commands {
                let start_time = Instant::now();
                sleep_until(start_time + interval / 3).await;
                if self.new_command_count.load(Ordering::Relaxed) < FULL_ROUND_COMMAND_COUNT {
                    sleep_until(start_time + interval).await;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(12);

    /// Returns how long each of three consecutive sets of commands waits beside `other_count` others.
    async fn measure_delays(set_size: usize, other_count: usize) -> Vec<Duration> {
        let (pacer, (events, mut receiver)) = (Arc::<Pacer>::default(), mpsc::unbounded_channel());
        let status = Mutex::new((Default::default(), Instant::now()));
        let driver = Arc::new(DriverHandle { envelopes: mpsc::channel(1).0, events, status });
        let _other_commands = Vec::from_iter((0..other_count).map(|_| pacer.count_command()));
        let send_commands = async {
            let mut delays = Vec::new();
            for _ in 0..3 {
                let _commands = Vec::from_iter((0..set_size).map(|_| pacer.count_command()));
                let start_time = Instant::now();
                pacer.schedule_driver(driver.clone());
                assert!(matches!(receiver.recv().await, Some(Event::CommandsDue)));
                delays.push(start_time.elapsed());
            }
            delays
        };
        tokio::select! {
            biased;
            delays = send_commands => delays,
            () = pacer.clone().run(INTERVAL) => unreachable!(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_concurrent_commands_wait() {
        assert_eq!(measure_delays(1, 0).await, [Duration::ZERO; 3]);
        assert_eq!(measure_delays(1, 1).await, [Duration::ZERO, INTERVAL, INTERVAL]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_round_starts_early() {
        for (set_size, delay) in
            [(FULL_ROUND_COMMAND_COUNT - 1, INTERVAL), (FULL_ROUND_COMMAND_COUNT, INTERVAL / 3)]
        {
            assert_eq!(measure_delays(set_size, 0).await, [Duration::ZERO, delay, delay]);
        }
    }
}
