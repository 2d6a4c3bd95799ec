//! The threads of a node's event loops, and the number of them that serve requests.

use std::cell::Cell;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};

/// Eight loops decrypt over 10 GB/s. Each takes a thread and several descriptors.
const MAX_REQUEST_LOOP_COUNT: usize = 8;
/// A loop measures its busy time over at least this long. Shorter samples would mistake bursts for
/// saturation, and each change moves connections (`journal/decisions/event-loops.md`).
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A sample above this utilization doubles the number of active loops.
const MAX_UTILIZATION: f64 = 0.97;
/// After this long without such a sample, the number falls to what [`TARGET_UTILIZATION`] needs.
const SHRINK_INTERVAL: Duration = Duration::from_secs(2);
const TARGET_UTILIZATION: f64 = 0.85;

thread_local! {
    /// Set on the threads of event loops, which share the blocking threads of the pool.
    static POOL: OnceLock<Handle> = const { OnceLock::new() };
    /// Set on request loops: when the current sample began, and how long the loop has waited since.
    static SAMPLE: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
    static PARK_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Returns the runtime whose threads run the blocking calls of the current task.
pub(super) fn get_blocking_runtime() -> Handle {
    POOL.with(|pool| pool.get().cloned()).unwrap_or_else(Handle::current)
}

/// All other time is busy, also while the thread has no core, because requests then wait too.
fn record_idle_time() {
    if let (Some((start_time, idle_time)), Some(park_time)) = (SAMPLE.get(), PARK_TIME.take()) {
        SAMPLE.set(Some((start_time, idle_time + park_time.elapsed())));
    }
}

pub(super) struct EventLoops {
    /// The request loops, and then the consensus loop.
    pub(super) runtimes: Vec<Handle>,
    active_count: AtomicUsize,
    load: Mutex<Load>,
}

impl EventLoops {
    /// Starts threads that run until the process ends.
    pub(super) fn start(thread_count: usize, pool: &Handle) -> io::Result<Self> {
        let request_loop_count = thread_count.min(MAX_REQUEST_LOOP_COUNT);
        let start_loop = |index| {
            let runtime = Builder::new_current_thread()
                .enable_all()
                .on_thread_park(|| PARK_TIME.set(Some(Instant::now())))
                .on_thread_unpark(record_idle_time)
                .build()?;
            let (handle, pool) = (runtime.handle().clone(), pool.clone());
            let is_request_loop = index < request_loop_count;
            let name =
                if is_request_loop { format!("requests-{index}") } else { "consensus".into() };
            std::thread::Builder::new().name(name).spawn(move || {
                POOL.with(|cell| drop(cell.set(pool)));
                SAMPLE.set(is_request_loop.then(|| (Instant::now(), Duration::ZERO)));
                runtime.block_on(std::future::pending::<()>());
            })?;
            Ok(handle)
        };
        Ok(Self {
            runtimes: (0..=request_loop_count).map(start_loop).collect::<io::Result<_>>()?,
            active_count: AtomicUsize::new(1),
            load: Mutex::new(Load::new(request_loop_count, Instant::now())),
        })
    }

    /// On a request loop, this also samples the load of that loop.
    pub(super) fn count_active_request_loops(&self) -> usize {
        if let Some((start_time, idle_time)) = SAMPLE.get()
            && start_time.elapsed() >= SAMPLE_INTERVAL
        {
            let (now, mut load) = (Instant::now(), self.load.lock());
            SAMPLE.set(Some((now, Duration::ZERO)));
            load.record_sample(start_time, now, (now - start_time).saturating_sub(idle_time));
            self.active_count.store(load.active_count, Relaxed);
        }
        self.active_count.load(Relaxed)
    }
}

struct Load {
    max_count: usize,
    active_count: usize,
    /// When a loop was last saturated, or the count was last reduced.
    start_time: Instant,
    /// The busy time of all request loops since `start_time`.
    busy_time: Duration,
}

impl Load {
    fn new(max_count: usize, start_time: Instant) -> Self {
        Self { max_count, active_count: 1, start_time, busy_time: Duration::ZERO }
    }

    fn record_sample(&mut self, start_time: Instant, end_time: Instant, busy_time: Duration) {
        let elapsed = end_time.saturating_duration_since(self.start_time);
        self.busy_time += busy_time;
        if busy_time.div_duration_f64(end_time - start_time) > MAX_UTILIZATION {
            // A sample that began before the last change describes the earlier count.
            if start_time < self.start_time {
                return;
            }
            self.active_count = self.max_count.min(2 * self.active_count);
        } else if elapsed >= SHRINK_INTERVAL {
            let needed_count = self.busy_time.div_duration_f64(elapsed) / TARGET_UTILIZATION;
            self.active_count = (needed_count.ceil() as usize).clamp(1, self.active_count);
        } else {
            return;
        }
        (self.start_time, self.busy_time) = (end_time, Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Spreads `core_count` of work evenly over the active loops for `duration`.
    fn apply_load(load: &mut Load, now: &mut Instant, core_count: f64, duration: Duration) {
        for _ in 0..duration.as_millis() / SAMPLE_INTERVAL.as_millis() {
            let loop_count = load.active_count;
            let busy_time = SAMPLE_INTERVAL.mul_f64((core_count / loop_count as f64).min(1.0));
            (0..loop_count)
                .for_each(|_| load.record_sample(*now, *now + SAMPLE_INTERVAL, busy_time));
            *now += SAMPLE_INTERVAL;
        }
    }

    #[test]
    fn the_number_of_active_loops_follows_the_load() {
        let mut now = Instant::now();
        let mut load = Load::new(6, now);
        for (core_count, duration, expected) in [
            (0.7, 3 * SHRINK_INTERVAL, 1),
            (2.0, 5 * SAMPLE_INTERVAL, 4),
            (20.0, 2 * SAMPLE_INTERVAL, 6),
            (1.5, SHRINK_INTERVAL / 2, 6),
            (1.5, 3 * SHRINK_INTERVAL, 2),
            (0.1, 3 * SHRINK_INTERVAL, 1),
        ] {
            apply_load(&mut load, &mut now, core_count, duration);
            assert_eq!(load.active_count, expected, "with a load of {core_count} cores");
        }
    }
}
