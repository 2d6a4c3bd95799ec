//! A clock that all processes of a machine share, and a timer with microsecond resolution.

use std::io;
use std::ops::{Add, Sub};
use std::os::fd::OwnedFd;
use std::time::{Duration, SystemTime};

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Microseconds since the Unix epoch. Arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    pub const MAX: Self = Self(u64::MAX);
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Timestamp {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// The machine's monotonic clock, aligned once with the wall clock. A copy in another process
/// gives the same readings.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    boot_time: Timestamp,
}

impl Clock {
    pub fn new() -> Self {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { boot_time: Timestamp(0) + unix_time.saturating_sub(get_monotonic_time()) }
    }

    pub fn now(self) -> Timestamp {
        self.boot_time + get_monotonic_time()
    }
}

fn get_monotonic_time() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("monotonic time is not negative")
}

/// Tokio's timer wakes up to 2 ms late, which an open loop would count as latency.
pub struct PreciseTimer {
    clock: Clock,
    descriptor: AsyncFd<OwnedFd>,
}

impl PreciseTimer {
    pub fn new(clock: Clock) -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing replaces or closes it.
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { clock, descriptor })
    }

    pub async fn sleep_until(&mut self, deadline: Timestamp) -> io::Result<()> {
        while self.clock.now() < deadline {
            let it_value =
                (deadline - self.clock.boot_time).try_into().map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            // Setting the timer also resets its expiration count, so it is never read.
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::ABSTIME, &setting)?;
            self.descriptor.readable().await?.clear_ready();
        }
        Ok(())
    }
}
