//! The platform of a real process: Tokio and the operating system.
#![expect(clippy::disallowed_methods, reason = "this module implements the injected interfaces")]

mod direct_read;
mod direct_write;
mod event_loops;
pub(crate) mod file_read;
mod file_system;
pub(crate) mod network;
mod page_residency;
mod writeback;

use std::io;
use std::mem::ManuallyDrop;
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use rand::TryRngCore;
use rand::rngs::OsRng;
use tokio::runtime::{Builder, Handle};

use self::direct_write::WriteRing;
use self::event_loops::EventLoops;
use self::file_system::LocalFileSystem;
use crate::{AbortHandle, Environment, FileSystem, Network, Platform};

/// For each disk, so that disks that hang leave threads to the others. The pool never shrinks, and
/// each of its threads holds about 1 MB. The reads of one disk take at most 32.
const MAX_BLOCKING_THREAD_COUNT: usize = 56;
/// Tokio panics if its blocking pool is empty while the process cannot create a thread.
const BLOCKING_THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// Runs `main` on the calling thread, with an environment that writes through io_uring. Its pool
/// has `thread_count` threads, and its event loops at most one more. They run until the process ends.
pub fn run_node_runtime<T>(
    thread_count: NonZero<usize>,
    disk_count: usize,
    main: impl AsyncFnOnce(Environment) -> T,
) -> io::Result<T> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(thread_count.get())
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT * disk_count.max(1))
        .thread_keep_alive(BLOCKING_THREAD_IDLE_TIMEOUT)
        .enable_all()
        .build()?;
    let event_loops = EventLoops::start(thread_count.get(), runtime.handle())?;
    // Dropping the runtime would wait for any thread that a failed disk blocks.
    Ok(ManuallyDrop::new(runtime).block_on(async {
        let mut platform = SystemPlatform::new(Handle::current());
        platform.event_loops = Some(event_loops);
        match WriteRing::create() {
            Ok((ring, completion_task)) => {
                platform.runtime.spawn(completion_task);
                platform.file_system = LocalFileSystem::new(Some(ring));
            }
            Err(error) => {
                tracing::info!(%error, "io_uring is unavailable, so all writes use the page cache");
            }
        }
        main(Environment::new(Arc::new(platform))).await
    }))
}

pub(crate) struct SystemPlatform {
    runtime: Handle,
    file_system: LocalFileSystem,
    network: network::TcpNetwork,
    /// Without them, the tasks of event loops run on `runtime` too.
    event_loops: Option<EventLoops>,
}

impl SystemPlatform {
    pub(crate) fn new(runtime: Handle) -> Self {
        let file_system = LocalFileSystem::new(None);
        Self { runtime, file_system, network: Default::default(), event_loops: None }
    }
}

impl Platform for SystemPlatform {
    fn spawn(&self, future: BoxFuture<'static, ()>) -> AbortHandle {
        self.runtime.spawn(future).abort_handle()
    }

    fn count_event_loops(&self) -> usize {
        self.event_loops.as_ref().map_or(2, |loops| loops.runtimes.len())
    }

    fn count_active_request_loops(&self) -> usize {
        self.event_loops.as_ref().map_or(1, EventLoops::count_active_request_loops)
    }

    fn spawn_on_event_loop(&self, index: usize, future: BoxFuture<'static, ()>) -> AbortHandle {
        let runtime =
            self.event_loops.as_ref().map_or(&self.runtime, |loops| &loops.runtimes[index]);
        runtime.spawn(future).abort_handle()
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) -> AbortHandle {
        self.runtime.spawn_blocking(job).abort_handle()
    }

    fn get_system_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn generate_random(&self) -> u64 {
        // A generator in process memory would repeat its output in a forked child.
        OsRng.try_next_u64().expect("getrandom succeeds")
    }

    fn network(&self) -> &dyn Network {
        &self.network
    }

    fn file_system(&self) -> &dyn FileSystem {
        &self.file_system
    }
}
