//! The threads of a node's event loops.

mod load;
mod sampler;

use std::cell::RefCell;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};

use self::load::Load;
use self::sampler::Sampler;

/// Eight loops decrypt over 10 GB/s. Each takes a thread and several descriptors.
const MAX_REQUEST_LOOP_COUNT: usize = 8;

thread_local! {
    /// Set on the threads of event loops, which share the blocking threads of the pool.
    static POOL: OnceLock<Handle> = const { OnceLock::new() };
    /// Set on request loops.
    static SAMPLER: RefCell<Option<Sampler>> = const { RefCell::new(None) };
}

/// Returns the runtime whose threads run the blocking calls of the current task.
pub(super) fn get_blocking_runtime() -> Handle {
    POOL.with(|pool| pool.get().cloned()).unwrap_or_else(Handle::current)
}

/// Returns `None` unless the thread is a request loop.
fn update_sampler<T>(update: impl FnOnce(&mut Sampler) -> T) -> Option<T> {
    SAMPLER.with_borrow_mut(|sampler| sampler.as_mut().map(update))
}

/// Runs when a loop has no task left. Nothing wakes a thread that sleeps here, which saves each
/// sender an interrupt of another core.
fn delay_next_poll() {
    if let Some(delay) = update_sampler(|sampler| sampler.begin_idle_time(Instant::now())) {
        std::thread::sleep(delay);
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
        let start_loop = |index: usize| {
            let runtime = Builder::new_current_thread()
                .enable_all()
                .on_thread_park(delay_next_poll)
                .on_thread_unpark(|| {
                    update_sampler(|sampler| sampler.end_idle_time(Instant::now()));
                })
                .build()?;
            let (handle, pool) = (runtime.handle().clone(), pool.clone());
            let is_request_loop = index < request_loop_count;
            let name =
                if is_request_loop { format!("requests-{index}") } else { "consensus".into() };
            std::thread::Builder::new().name(name).spawn(move || {
                POOL.with(|cell| drop(cell.set(pool)));
                SAMPLER.set(is_request_loop.then(|| Sampler::new(Instant::now())));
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

    /// A request loop calls this for each poll of a connection, and samples its load here.
    pub(super) fn count_active_request_loops(&self) -> usize {
        if let Some(Some(sample)) = update_sampler(|sampler| sampler.record_poll(Instant::now())) {
            let mut load = self.load.lock();
            load.record_sample(sample);
            self.active_count.store(load.active_count, Relaxed);
        }
        self.active_count.load(Relaxed)
    }
}
