//! Times the maintenance of a disk, which is rare while its containers do not change.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::disk::Disk;

/// An idle disk is still maintained at this interval, because other files can take its space.
const IDLE_INTERVAL: Duration = Duration::from_secs(3);

pub(crate) struct MaintenanceTimer {
    change_time: Mutex<Instant>,
    change: Notify,
}

impl MaintenanceTimer {
    pub fn new() -> Self {
        Self { change_time: Instant::now().into(), change: Notify::new() }
    }

    pub fn record_change(&self) {
        *self.change_time.lock() = Instant::now();
        self.change.notify_waiters();
    }
}

/// Waits for `interval`, and on an idle disk also for a change or for [`IDLE_INTERVAL`]. A disk that
/// is nearly full is never idle, because a put that it refuses changes nothing.
pub(crate) async fn wait_for_maintenance(disk: &Disk, interval: Duration) {
    let (Disk { maintenance_timer: timer, options, .. }, start_time) = (disk, Instant::now());
    let change = timer.change.notified();
    if timer.change_time.lock().elapsed() > 2 * options.reuse_window
        && disk.get_free_bytes() > options.volume_bytes
    {
        let _ = timeout(IDLE_INTERVAL, change).await;
    }
    if let Some(remainder) = interval.checked_sub(start_time.elapsed()) {
        sleep(remainder).await;
    }
}
