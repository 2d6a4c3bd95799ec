//! Runs the futures of a blocking client.
//!
//! Waking another thread costs as much as a local round trip. A blocked caller therefore runs the
//! client's tasks and polls its sockets itself. Two helper threads do the same, for large transfers
//! and between calls. While short calls follow each other, the helpers *stand by*, so that those
//! calls wake no other thread.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Context;
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use futures::future::{BoxFuture, maybe_done};
use piecelog_proto::{Result, format_error};
use piecelog_runtime::library_threads::{
    compute_stack_bytes, run_with_blocked_signals, spawn_thread,
};
use piecelog_runtime::{AbortHandle, Environment, FileSystem, Network, Platform};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::suspended_calls::{poll_suspended_calls, run_while_suspended};
use super::thread_exit::run_with_thread_locals;

const HELPER_THREAD_COUNT: usize = 2;
/// A call is short if it takes less than this. The helpers resume when none ends for this long.
const STANDBY_INTERVAL: Duration = Duration::from_millis(5);
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Called periodically on a thread that is blocked in an operation. Returning true cancels the
/// operation, which then fails with `OutcomeUnknown`.
pub type InterruptCheck = fn() -> bool;

type TaskQueue = async_executor::Executor<'static>;

pub(super) struct Executor {
    shared: Arc<Shared>,
    helpers: Vec<JoinHandle<()>>,
    is_interrupted: InterruptCheck,
}

struct Shared {
    /// Provides sockets and timers. The first thread that blocks on it polls them.
    runtime: Runtime,
    tasks: DrainedTaskQueue,
    has_short_call: AtomicBool,
    is_stopped: AtomicBool,
    standby: Notify,
}

/// Frees the tasks that dropping the runtime has cancelled, which refer back to their queue.
struct DrainedTaskQueue(Arc<TaskQueue>);

impl Drop for DrainedTaskQueue {
    fn drop(&mut self) {
        while self.0.try_tick() {}
    }
}

impl Executor {
    pub(super) fn new(is_interrupted: InterruptCheck) -> std::io::Result<Self> {
        let shared = Arc::new(Shared {
            runtime: Builder::new_current_thread()
                .enable_all()
                .thread_stack_size(compute_stack_bytes())
                .build()?,
            tasks: DrainedTaskQueue(Arc::default()),
            has_short_call: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
            standby: Notify::new(),
        });
        let mut executor = Self { shared, helpers: Vec::new(), is_interrupted };
        for _ in 0..HELPER_THREAD_COUNT {
            let shared = executor.shared.clone();
            executor.helpers.push(spawn_thread("piecelog", move || shared.run_helper())?);
        }
        Ok(executor)
    }

    pub(super) fn create_environment(&self) -> Environment {
        let system = run_with_thread_locals(|| {
            let _context = self.shared.runtime.enter();
            Environment::from_current_runtime()
        });
        Environment::new(Arc::new(QueuePlatform {
            system,
            runtime: self.shared.runtime.handle().clone(),
            tasks: self.shared.tasks.0.clone(),
        }))
    }

    /// Runs an operation that leaves no work in the background.
    pub(super) fn run_call<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let (mut future, mut poll_count, start_time) = (pin!(future), 0_u64, Instant::now());
        let result = self.run_interruptible(poll_fn(|context| {
            poll_count += 1;
            future.as_mut().poll(context)
        }));
        // A call that never waited has run no task, so it cannot stand in for the helpers.
        if poll_count > 1 && start_time.elapsed() < STANDBY_INTERVAL {
            self.shared.has_short_call.store(true, Ordering::Relaxed);
            self.shared.standby.notify_waiters();
        }
        result
    }

    /// Runs one step of an operation whose tasks continue between its steps.
    pub(super) fn run_step<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        self.end_standby();
        self.run_interruptible(future)
    }

    pub(super) fn run_to_completion<T>(&self, future: impl Future<Output = T>) -> T {
        run_with_thread_locals(|| self.shared.run_tasks_until(future))
    }

    fn run_interruptible<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let mut future = pin!(maybe_done(future));
        loop {
            let calls = poll_fn(|context| {
                poll_suspended_calls(self, context);
                future.as_mut().poll(context)
            });
            let slice = async { tokio::time::timeout(INTERRUPT_CHECK_INTERVAL, calls).await };
            if self.run_to_completion(slice).is_ok() {
                return future.take_output().expect("the future is complete");
            }
            let poll_call = |executor: &Self, context: &mut Context<'_>| {
                if Arc::ptr_eq(&executor.shared, &self.shared) {
                    let _ = future.as_mut().poll(context);
                }
            };
            // Outside the runtime, the check may itself call the client, as a signal handler might.
            if run_while_suspended(poll_call, self.is_interrupted) {
                return Err(format_error!(OutcomeUnknown, "the operation was interrupted"));
            }
        }
    }

    pub(super) fn end_standby(&self) {
        self.shared.has_short_call.store(false, Ordering::Relaxed);
        self.helpers.iter().for_each(|helper| helper.thread().unpark());
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::SeqCst);
        self.shared.standby.notify_waiters();
        self.end_standby();
        self.helpers.drain(..).for_each(|helper| drop(helper.join()));
    }
}

impl Shared {
    fn run_tasks_until<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(self.tasks.0.run(future))
    }

    fn run_helper(&self) {
        loop {
            let standby = self.standby.notified();
            if self.is_stopped.load(Ordering::SeqCst) {
                return;
            }
            self.run_tasks_until(standby);
            while self.has_short_call.swap(false, Ordering::Relaxed) {
                thread::park_timeout(STANDBY_INTERVAL);
            }
        }
    }
}

/// The operating system, with tasks that any of the executor's threads may run.
struct QueuePlatform {
    system: Environment,
    runtime: Handle,
    tasks: Arc<TaskQueue>,
}

impl Platform for QueuePlatform {
    fn spawn(&self, future: BoxFuture<'static, ()>) -> AbortHandle {
        // The Tokio task only owns the queued one, which is cancelled when it is dropped.
        self.runtime.spawn(self.tasks.spawn(future)).abort_handle()
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) -> AbortHandle {
        run_with_blocked_signals(|| self.runtime.spawn_blocking(job)).abort_handle()
    }

    fn get_system_time(&self) -> SystemTime {
        self.system.get_system_time()
    }

    fn generate_random(&self) -> u64 {
        self.system.generate_random()
    }

    fn network(&self) -> &dyn Network {
        self.system.network()
    }

    fn file_system(&self) -> &dyn FileSystem {
        self.system.file_system()
    }
}
