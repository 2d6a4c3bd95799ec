//! The handle through which a process uses its platform.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::oneshot;

use crate::event_loop::label_polls;
use crate::system::SystemPlatform;
use crate::{AbortHandle, FileSystem, Network, Task};

/// What the operating system, or the simulator, provides to one process.
pub trait Platform: Send + Sync + 'static {
    fn spawn(&self, future: BoxFuture<'static, ()>) -> AbortHandle;
    /// Runs `job` where it does not delay asynchronous tasks.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) -> AbortHandle;
    fn get_system_time(&self) -> SystemTime;
    fn generate_random(&self) -> u64;
    fn network(&self) -> &dyn Network;
    fn file_system(&self) -> &dyn FileSystem;

    /// Includes the consensus loop, so it is at least 2.
    fn count_event_loops(&self) -> usize {
        2
    }

    /// Returns how many of the first event loops the current load needs.
    fn count_active_request_loops(&self) -> usize {
        1
    }

    fn spawn_on_event_loop(&self, _index: usize, future: BoxFuture<'static, ()>) -> AbortHandle {
        self.spawn(future)
    }
}

#[derive(Clone)]
pub struct Environment {
    platform: Arc<dyn Platform>,
    network_override: Option<Arc<dyn Network>>,
    bound_loop_index: Option<usize>,
}

impl Environment {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        Self { platform, network_override: None, bound_loop_index: None }
    }

    /// Uses `network` instead of the network of the platform.
    pub fn with_network(self, network: Arc<dyn Network>) -> Self {
        Self { network_override: Some(network), ..self }
    }

    /// Makes [`Self::spawn`] use the event loop `index` instead of the pool.
    pub fn bind_to_event_loop(self, index: usize) -> Self {
        Self { bound_loop_index: Some(index), ..self }
    }

    pub fn is_bound_to_consensus_loop(&self) -> bool {
        self.bound_loop_index == Some(self.get_consensus_loop_index())
    }

    /// Uses the operating system and the current Tokio runtime.
    pub fn from_current_runtime() -> Self {
        Self::new(Arc::new(SystemPlatform::new(tokio::runtime::Handle::current())))
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        match self.bound_loop_index {
            Some(index) => self.spawn_on_event_loop(index, future),
            None => start_task(future, |future| self.platform.spawn(future)),
        }
    }

    /// `future` must not compute for long, because it delays all connections of that loop.
    pub fn spawn_on_event_loop<T: Send + 'static>(
        &self,
        index: usize,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        start_task(label_polls(index, future), |future| {
            self.platform.spawn_on_event_loop(index, future)
        })
    }

    /// Includes the consensus loop.
    pub fn count_event_loops(&self) -> usize {
        self.platform.count_event_loops()
    }

    pub(crate) fn count_active_request_loops(&self) -> usize {
        self.platform.count_active_request_loops()
    }

    /// Runs CPU-intensive work on another thread. `job` must not wait for any other task, because
    /// the simulator has only one thread.
    pub fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Task<T> {
        let (sender, receiver) = oneshot::channel();
        Task::new(self.platform.spawn_blocking(Box::new(|| drop(sender.send(job())))), receiver)
    }

    /// Returns the wall clock, which may step in either direction. Use it only for display.
    pub fn get_system_time(&self) -> SystemTime {
        self.platform.get_system_time()
    }

    /// Returns the wall clock in milliseconds since the Unix epoch.
    pub fn get_unix_ms(&self) -> u64 {
        let elapsed = self.get_system_time().duration_since(SystemTime::UNIX_EPOCH);
        elapsed.unwrap_or_default().as_millis() as u64
    }

    /// Returns 64 random bits, which are cryptographically secure outside the simulator.
    pub fn generate_random(&self) -> u64 {
        self.platform.generate_random()
    }

    /// Returns a fast generator for decisions that need no secrecy.
    pub fn create_rng(&self) -> SmallRng {
        SmallRng::seed_from_u64(self.generate_random())
    }

    /// Returns a random duration between 0.5 and 1.5 times `duration`.
    pub fn add_jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(0.5 + self.generate_random() as f64 / u64::MAX as f64)
    }

    pub fn network(&self) -> &dyn Network {
        self.network_override.as_deref().unwrap_or(self.platform.network())
    }

    pub fn file_system(&self) -> &dyn FileSystem {
        self.platform.file_system()
    }
}

fn start_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
    spawn: impl FnOnce(BoxFuture<'static, ()>) -> AbortHandle,
) -> Task<T> {
    let (sender, receiver) = oneshot::channel();
    let future = futures::FutureExt::map(future, |output| drop(sender.send(output)));
    Task::new(spawn(Box::pin(future)), receiver)
}
