//! A simulated machine, which has a disk and a wall clock and runs one process at a time.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use piecelog_runtime::{Environment, FileSystem, Network, Platform};
use tokio::task::AbortHandle;

use crate::network::NetworkInterface;
use crate::simulation::RUNNING_HOST;
use crate::{Disk, Simulation};

const INITIAL_UNIX_MS: i64 = 1_800_000_000_000;
const REQUEST_LOOP_COUNT: usize = 2;
const ACTIVE_LOOP_PERIOD: Duration = Duration::from_secs(7);

/// Clones refer to the same machine.
#[derive(Clone)]
pub struct Machine {
    hardware: Arc<Hardware>,
    process: Arc<Mutex<Option<Arc<Mutex<Scheduler>>>>>,
}

struct Hardware {
    simulation: Simulation,
    interface: NetworkInterface,
    disk: Disk,
    /// The wall clock at the start of the simulation.
    clock_origin_unix_ms: AtomicI64,
}

impl Machine {
    pub(crate) fn new(simulation: Simulation, host: Arc<str>) -> Self {
        let hardware = Hardware {
            interface: NetworkInterface { network: simulation.network.clone(), host },
            disk: Disk::new(simulation.random.clone()),
            clock_origin_unix_ms: AtomicI64::new(INITIAL_UNIX_MS),
            simulation,
        };
        Self { hardware: Arc::new(hardware), process: Arc::default() }
    }

    pub fn host(&self) -> &str {
        &self.hardware.interface.host
    }

    pub fn disk(&self) -> &Disk {
        &self.hardware.disk
    }

    /// Kills any running process, and returns the environment of a new one. Only the tasks that
    /// the environment spawns belong to the process.
    pub fn start_process(&self) -> Environment {
        self.kill_process();
        let scheduler = self.process.lock().insert(Arc::default()).clone();
        Environment::new(Arc::new(Process { hardware: self.hardware.clone(), scheduler }))
    }

    /// Acts like SIGKILL: connections close, and unsynced writes stay in the page cache.
    pub fn kill_process(&self) {
        if let Some(scheduler) = self.process.lock().take() {
            let mut scheduler = scheduler.lock();
            scheduler.state = ProcessState::Killed;
            std::mem::take(&mut scheduler.tasks).values().for_each(AbortHandle::abort);
        }
        self.hardware.interface.close_sockets(true);
        self.disk().release_locks();
    }

    /// Ends the process without closing its connections, and drops or tears unsynced writes.
    pub fn cut_power(&self) {
        self.hardware.interface.close_sockets(false);
        self.kill_process();
        self.disk().discard_unsynced_state();
    }

    /// Acts like SIGSTOP.
    pub fn pause_process(&self) {
        if let Some(scheduler) = &*self.process.lock() {
            scheduler.lock().state = ProcessState::Paused;
        }
    }

    pub fn resume_process(&self) {
        if let Some(scheduler) = &*self.process.lock() {
            let mut scheduler = scheduler.lock();
            scheduler.state = ProcessState::Running;
            scheduler.paused_wakers.drain(..).for_each(Waker::wake);
        }
    }

    /// Steps the wall clock. Monotonic time is unaffected.
    pub fn step_clock(&self, offset_ms: i64) {
        self.hardware.clock_origin_unix_ms.fetch_add(offset_ms, Ordering::Relaxed);
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum ProcessState {
    #[default]
    Running,
    Paused,
    Killed,
}

#[derive(Default)]
struct Scheduler {
    state: ProcessState,
    tasks: BTreeMap<u64, AbortHandle>,
    last_task_number: u64,
    paused_wakers: Vec<Waker>,
}

impl Scheduler {
    fn poll_running(&mut self, context: &Context<'_>) -> Poll<()> {
        if self.state == ProcessState::Paused {
            self.paused_wakers.push(context.waker().clone());
        }
        if self.state == ProcessState::Running { Poll::Ready(()) } else { Poll::Pending }
    }
}

struct Process {
    hardware: Arc<Hardware>,
    scheduler: Arc<Mutex<Scheduler>>,
}

impl Platform for Process {
    fn spawn(&self, mut future: BoxFuture<'static, ()>) -> AbortHandle {
        let task_number = {
            let mut scheduler = self.scheduler.lock();
            scheduler.last_task_number += 1;
            scheduler.last_task_number
        };
        let (scheduler, host) = (self.scheduler.clone(), self.hardware.interface.host.clone());
        #[expect(clippy::disallowed_methods, reason = "this implements Environment::spawn")]
        let task = tokio::spawn(poll_fn(move |context| {
            std::task::ready!(scheduler.lock().poll_running(context));
            RUNNING_HOST.set(Some(host.clone()));
            let result = future.as_mut().poll(context);
            RUNNING_HOST.set(None);
            result.map(|()| drop(scheduler.lock().tasks.remove(&task_number)))
        }));
        let mut scheduler = self.scheduler.lock();
        if scheduler.state == ProcessState::Killed {
            task.abort();
        } else {
            scheduler.tasks.insert(task_number, task.abort_handle());
        }
        task.abort_handle()
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) -> AbortHandle {
        let latency = self.hardware.simulation.random.sample_latency(Duration::from_millis(3));
        self.spawn(Box::pin(async move {
            tokio::time::sleep(latency).await;
            job();
        }))
    }

    fn count_event_loops(&self) -> usize {
        REQUEST_LOOP_COUNT + 1
    }

    /// Changes regularly, so that connections move between loops.
    fn count_active_request_loops(&self) -> usize {
        let elapsed = self.hardware.simulation.start_time.elapsed();
        1 + (elapsed.as_secs() / ACTIVE_LOOP_PERIOD.as_secs()) as usize % REQUEST_LOOP_COUNT
    }

    fn get_system_time(&self) -> SystemTime {
        let origin_ms = self.hardware.clock_origin_unix_ms.load(Ordering::Relaxed).max(0);
        let elapsed = self.hardware.simulation.start_time.elapsed();
        SystemTime::UNIX_EPOCH + Duration::from_millis(origin_ms as u64) + elapsed
    }

    fn generate_random(&self) -> u64 {
        self.hardware.simulation.random.generate_bits()
    }

    fn network(&self) -> &dyn Network {
        &self.hardware.interface
    }

    fn file_system(&self) -> &dyn FileSystem {
        &self.hardware.disk
    }
}
