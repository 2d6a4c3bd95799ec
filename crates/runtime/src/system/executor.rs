//! A task executor that uses another thread only when tasks would otherwise wait.
//!
//! Waking a thread costs more than most tasks of a node do, and a write passes through more than a
//! dozen tasks. Tokio's scheduler wakes a thread as soon as two tasks are runnable. Here one thread
//! both polls for I/O and runs the tasks, and others join it while the queue has a delay. Sockets,
//! timers and the blocking pool remain Tokio's. `journal/write-path.md` has the measurements.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};
use std::{io, iter, mem, thread};

use async_task::Runnable;
use futures::future::{BoxFuture, abortable};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::{Builder, Runtime};

use super::SystemPlatform;
use super::run_queue::RunQueue;
use crate::{AbortHandle, Environment};

/// A few times the cost of waking a thread. A task that waits for longer justifies that cost.
const MAX_TASK_DELAY: Duration = Duration::from_micros(150);
/// A task that blocks its thread unexpectedly delays the others by about this long.
const MONITOR_INTERVAL: Duration = Duration::from_millis(2);
/// A busy pool never shrinks, and each of its threads holds about 1 MB. Reads take at most 32.
const MAX_BLOCKING_THREAD_COUNT: usize = 56;
/// While events are closer together than this on average, a worker polls for the next one instead
/// of sleeping. That costs up to one core, so it needs `MIN_BUSY_POLLING_THREAD_COUNT` threads.
const BUSY_POLLING_TIMEOUT: Duration = Duration::from_micros(500);
const MIN_BUSY_POLLING_THREAD_COUNT: usize = 16;
/// Under a backlog, a worker takes or queues this many tasks at a time. The lock of the queue would
/// otherwise limit a node to a few hundred thousand tasks a second.
const MAX_BATCH_TASK_COUNT: usize = 16;

thread_local! {
    /// Present while this thread collects the tasks that it wakes, to queue them together.
    static WOKEN_TASKS: RefCell<Option<Vec<QueuedTask>>> = const { RefCell::new(None) };
    /// Whether this thread runs a short task, and so is about to take the next one from the queue.
    static IS_RUNNING_SHORT_TASK: Cell<bool> = const { Cell::new(false) };
}

/// A process has at most one. Its threads run until the process ends.
pub struct Executor(Arc<Scheduler>);

impl Executor {
    pub fn start(thread_count: NonZero<usize>) -> io::Result<Self> {
        let scheduler = Arc::new(Scheduler {
            runtime: Builder::new_current_thread()
                .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
                .enable_all()
                .build()?,
            state: Mutex::new(State { last_poll_time: Some(Instant::now()), ..State::default() }),
            task_started: Condvar::new(),
            allows_busy_polling: thread_count.get() >= MIN_BUSY_POLLING_THREAD_COUNT,
        });
        let spawn_thread = |name: &str, run: fn(&Scheduler)| {
            let scheduler = scheduler.clone();
            thread::Builder::new().name(name.into()).spawn(move || run(&scheduler))
        };
        spawn_thread("monitor", Scheduler::run_monitor)?;
        for _ in 0..thread_count.get() {
            spawn_thread("executor", Scheduler::run_worker)?;
        }
        Ok(Self(scheduler))
    }

    /// Runs `main` on the calling thread, with an environment whose tasks run on the executor.
    pub fn run_main<T>(self, main: impl AsyncFnOnce(Environment) -> T) -> T {
        let runtime = self.0.runtime.handle();
        runtime.block_on(async {
            let platform = SystemPlatform::with_scheduler(runtime.clone(), self.0.clone());
            main(Environment::new(Arc::new(platform))).await
        })
    }
}

pub(super) struct Scheduler {
    runtime: Runtime,
    state: Mutex<State>,
    task_started: Condvar,
    allows_busy_polling: bool,
}

#[derive(Default)]
struct State {
    queue: RunQueue<QueuedTask>,
    /// When sockets and timers were last polled, or `None` while a worker polls them.
    last_poll_time: Option<Instant>,
    /// Present while the polling worker is blocked and has not been woken.
    poller: Option<Waker>,
    /// The most recent one is woken first, so that few threads hold caches and allocator pages.
    idle_workers: Vec<Arc<Condvar>>,
    /// Whether an idle worker has been woken and has not resumed yet.
    is_worker_resuming: bool,
    running_task_count: usize,
    /// The moving average of the time for which the polling worker waited for a task.
    mean_idle_time: Duration,
    /// Whether a task has started since the monitor's last check.
    has_started_task: bool,
}

struct QueuedTask {
    /// Its metadata says whether the task's last run was long.
    runnable: Runnable<Arc<AtomicBool>>,
    was_long: bool,
    wake_time: Instant,
}

impl QueuedTask {
    /// Returns whether the run was long, and its duration.
    fn run(self, runtime: &Runtime) -> (bool, Duration) {
        let (is_long, start_time) = (self.runnable.metadata().clone(), Instant::now());
        IS_RUNNING_SHORT_TASK.set(!self.was_long);
        // `block_on` provides Tokio's context, and the budget that makes a busy task yield.
        runtime.handle().block_on(async { self.runnable.run() });
        IS_RUNNING_SHORT_TASK.set(false);
        let duration = start_time.elapsed();
        is_long.store(duration > MAX_TASK_DELAY, Relaxed);
        (duration > MAX_TASK_DELAY, duration)
    }
}

impl State {
    fn push_tasks(&mut self, tasks: impl IntoIterator<Item = QueuedTask>) {
        for task @ QueuedTask { was_long, .. } in tasks {
            self.queue.push_back(task, was_long);
        }
    }
}

impl Scheduler {
    pub(super) fn spawn(self: &Arc<Self>, future: BoxFuture<'static, ()>) -> AbortHandle {
        let ((future, abort_handle), scheduler) = (abortable(future), self.clone());
        let (runnable, task) = async_task::Builder::new()
            .metadata(Arc::default())
            .spawn(|_| future, move |runnable| scheduler.queue_task(runnable));
        task.detach();
        runnable.schedule();
        AbortHandle::Executor(abort_handle)
    }

    fn queue_task(&self, runnable: Runnable<Arc<AtomicBool>>) {
        let was_long = runnable.metadata().load(Relaxed);
        let mut task = Some(QueuedTask { runnable, was_long, wake_time: Instant::now() });
        let mut earlier_tasks = Vec::new();
        let _ = WOKEN_TASKS.try_with(|tasks| match &mut *tasks.borrow_mut() {
            Some(tasks) if tasks.len() < MAX_BATCH_TASK_COUNT => tasks.extend(task.take()),
            Some(tasks) => earlier_tasks.append(tasks),
            None => {}
        });
        if task.is_none() {
            return;
        }
        let mut state = self.state.lock();
        state.push_tasks(earlier_tasks.into_iter().chain(task));
        if let Some(poller) = state.poller.take_if(|_| !IS_RUNNING_SHORT_TASK.get()) {
            drop(state);
            poller.wake();
        }
    }

    /// A worker becomes idle only while another one polls, so one is always awake or wakeable.
    fn run_worker(&self) {
        let is_needed = Arc::new(Condvar::new());
        let mut state = self.state.lock();
        loop {
            let is_due = |time: Instant| state.queue.is_empty() || time.elapsed() > MAX_TASK_DELAY;
            if state.last_poll_time.is_some_and(is_due) {
                self.poll_events(&mut state);
            }
            if let Some(task) = state.queue.pop_front() {
                self.run_tasks(&mut state, task);
            } else if state.last_poll_time.is_none() {
                state.idle_workers.push(is_needed.clone());
                is_needed.wait(&mut state);
                state.is_worker_resuming = false;
            }
        }
    }

    /// Polls sockets and timers, and blocks until a task is queued.
    fn poll_events(&self, state: &mut MutexGuard<'_, State>) {
        state.last_poll_time = None;
        if !state.queue.is_empty() || state.running_task_count > 1 {
            self.poll_ready_events(state);
        }
        if state.queue.is_empty() {
            self.wait_for_task(state);
        }
        state.last_poll_time = Some(Instant::now());
    }

    fn poll_ready_events(&self, state: &mut MutexGuard<'_, State>) {
        collect_woken_tasks(state, || self.runtime.block_on(tokio::task::yield_now()));
    }

    fn wait_for_task(&self, state: &mut MutexGuard<'_, State>) {
        let start_time = Instant::now();
        while self.allows_busy_polling
            && state.queue.is_empty()
            && state.running_task_count == 0
            && start_time.elapsed().max(state.mean_idle_time) < BUSY_POLLING_TIMEOUT
        {
            MutexGuard::unlocked(state, thread::yield_now);
            self.poll_ready_events(state);
        }
        let task_queued = poll_fn(|context| {
            let mut state = self.state.lock();
            state.poller = state.queue.is_empty().then(|| context.waker().clone());
            if state.queue.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        });
        MutexGuard::unlocked(state, || self.runtime.block_on(task_queued));
        state.mean_idle_time = (state.mean_idle_time * 31 + start_time.elapsed()) / 32;
    }

    /// Runs `task`, and this worker's share of any backlog of short tasks.
    fn run_tasks(&self, state: &mut MutexGuard<'_, State>, task: QueuedTask) {
        let was_long = task.was_long;
        state.running_task_count += 1;
        if !mem::replace(&mut state.has_started_task, true) {
            self.task_started.notify_one();
        }
        let is_delayed = |task: &QueuedTask| was_long || task.wake_time.elapsed() > MAX_TASK_DELAY;
        let is_work_delayed = state.queue.iter_oldest().any(is_delayed)
            || (was_long && state.last_poll_time.is_some());
        if is_work_delayed {
            wake_worker(state);
        }
        let share_count = state.queue.count_short_tasks() / (state.running_task_count + 3);
        if was_long || share_count < 2 {
            let (is_long, duration) = MutexGuard::unlocked(state, || task.run(&self.runtime));
            state.queue.record_run(is_long, duration);
        } else {
            let others = state.queue.drain_short_tasks(share_count.min(MAX_BATCH_TASK_COUNT));
            let tasks = Vec::from_iter(iter::once(task).chain(others));
            let runs = tasks.into_iter().map(|task| task.run(&self.runtime));
            for (is_long, duration) in collect_woken_tasks(state, || Vec::from_iter(runs)) {
                state.queue.record_run(is_long, duration);
            }
        }
        state.running_task_count -= 1;
    }

    /// Adds a worker while long tasks occupy those that are awake. It sleeps while no task runs.
    fn run_monitor(&self) {
        let mut state = self.state.lock();
        loop {
            if !mem::take(&mut state.has_started_task) && state.running_task_count == 0 {
                self.task_started.wait(&mut state);
                state.has_started_task = false;
            }
            MutexGuard::unlocked(&mut state, || thread::sleep(MONITOR_INTERVAL));
            let wake_times = state.queue.iter_oldest().map(|task| task.wake_time);
            if wake_times
                .chain(state.last_poll_time)
                .any(|time| time.elapsed() > 2 * MAX_TASK_DELAY)
            {
                wake_worker(&mut state);
            }
        }
    }
}

/// Runs `job` without the lock, and queues the tasks that it wakes in batches.
fn collect_woken_tasks<T>(state: &mut MutexGuard<'_, State>, job: impl FnOnce() -> T) -> T {
    WOKEN_TASKS.set(Some(Vec::new()));
    let output = MutexGuard::unlocked(state, job);
    state.push_tasks(WOKEN_TASKS.take().unwrap_or_default());
    output
}

fn wake_worker(state: &mut MutexGuard<'_, State>) {
    if let Some(poller) = state.poller.take() {
        MutexGuard::unlocked(state, || poller.wake());
    } else if !state.is_worker_resuming
        && let Some(worker) = state.idle_workers.pop()
    {
        state.is_worker_resuming = true;
        MutexGuard::unlocked(state, || worker.notify_one());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures::future::join_all;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    fn run_test(thread_count: usize, test: impl AsyncFnOnce(Environment)) {
        Executor::start(NonZero::new(thread_count).unwrap()).unwrap().run_main(test);
    }

    #[test]
    fn sockets_timers_and_blocking_jobs_wake_their_tasks() {
        for thread_count in [1, 4] {
            run_test(thread_count, async |environment| {
                let transfer_byte = async |environment: Environment, byte: u8| {
                    let mut listener = environment.network().listen("127.0.0.1:0").await?;
                    let mut sender =
                        environment.network().connect(&listener.get_address()?).await?;
                    let receiver =
                        environment.spawn(async move { listener.accept().await?.read_u8().await });
                    tokio::time::sleep(Duration::from_millis(byte.into())).await;
                    sender.write_u8(environment.run_blocking(move || byte).await).await?;
                    receiver.await
                };
                let tasks =
                    (0..50).map(|byte| environment.spawn(transfer_byte(environment.clone(), byte)));
                assert!(join_all(tasks).await.into_iter().map(Result::unwrap).eq(0..50));
            });
        }
    }

    #[test]
    fn every_task_of_a_backlog_runs() {
        for thread_count in [1, 4] {
            run_test(thread_count, async |environment| {
                let sum_in_tasks = async |environment: Environment| {
                    let tasks = (0..50).map(|value| environment.spawn(async move { value }));
                    join_all(tasks).await.iter().sum::<u32>()
                };
                let tasks = (0..500).map(|_| environment.spawn(sum_in_tasks(environment.clone())));
                assert_eq!(join_all(tasks).await, [1225; 500]);
            });
        }
    }

    #[test]
    fn a_task_that_blocks_its_thread_does_not_stop_the_others() {
        run_test(3, async |environment| {
            let barrier = Arc::new(Barrier::new(3));
            let tasks = [0, 0, 20].map(|delay_ms| {
                let barrier = barrier.clone();
                environment.spawn(async move {
                    tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                    usize::from(barrier.wait().is_leader())
                })
            });
            assert_eq!(join_all(tasks).await.iter().sum::<usize>(), 1);
        });
    }

    #[test]
    fn a_task_that_is_always_ready_yields_and_can_be_cancelled() {
        run_test(1, async |environment| {
            let (guard, cancellation) = oneshot::channel::<()>();
            let task = environment.spawn(async move {
                let (_guard, (sender, mut receiver)) = (guard, mpsc::unbounded_channel());
                while sender.send(()).is_ok() {
                    receiver.recv().await;
                }
            });
            environment.spawn(tokio::time::sleep(Duration::from_millis(5))).await;
            drop(task);
            assert!(cancellation.await.is_err());
        });
    }
}
