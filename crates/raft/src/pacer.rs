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

use crate::context::DriverHandle;
use crate::driver::Event;

#[derive(Default)]
pub(crate) struct Pacer {
    /// The drivers whose queued commands wait for [`Event::CommandsDue`].
    waiting_drivers: Mutex<Vec<Arc<DriverHandle>>>,
    driver_added: Notify,
    /// The paced commands that are not complete.
    command_count: AtomicUsize,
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
            for driver in self.waiting_drivers.lock().drain(..) {
                driver.send_event(Event::CommandsDue);
            }
            if has_concurrent_commands {
                tokio::time::sleep(interval).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;
    use tokio::time::Instant;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(10);

    /// Returns how long each of three consecutive commands waits beside `other_count` others.
    async fn measure_delays(other_count: usize) -> Vec<Duration> {
        let (pacer, (events, mut receiver)) = (Arc::<Pacer>::default(), mpsc::unbounded_channel());
        let status = Mutex::new((Default::default(), Instant::now()));
        let driver = Arc::new(DriverHandle { envelopes: mpsc::channel(1).0, events, status });
        let _other_commands = Vec::from_iter((0..other_count).map(|_| pacer.count_command()));
        let send_commands = async {
            let mut delays = Vec::new();
            for _ in 0..3 {
                let (_command, start_time) = (pacer.count_command(), Instant::now());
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
        assert_eq!(measure_delays(0).await, [Duration::ZERO; 3]);
        assert_eq!(measure_delays(1).await, [Duration::ZERO, INTERVAL, INTERVAL]);
    }
}
