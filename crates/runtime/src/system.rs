//! The platform of a real process: Tokio and the operating system.
#![expect(clippy::disallowed_methods, reason = "this module implements the injected interfaces")]

mod direct_write;
mod executor;
pub(crate) mod file_read;
mod file_system;
pub(crate) mod network;
mod page_residency;
mod run_queue;
mod writeback;

use std::sync::Arc;
use std::time::SystemTime;

use futures::future::BoxFuture;
use rand::TryRngCore;
use rand::rngs::OsRng;
use tokio::runtime::Handle;

use self::direct_write::WriteRing;
pub use self::executor::Executor;
use self::executor::Scheduler;
use self::file_system::LocalFileSystem;
use crate::{AbortHandle, FileSystem, Network, Platform};

pub(crate) struct SystemPlatform {
    runtime: Handle,
    /// Without one, tasks run on `runtime`.
    scheduler: Option<Arc<Scheduler>>,
    file_system: LocalFileSystem,
    network: network::TcpNetwork,
}

impl SystemPlatform {
    pub(crate) fn new(runtime: Handle) -> Self {
        Self {
            runtime,
            scheduler: None,
            file_system: LocalFileSystem::new(None),
            network: Default::default(),
        }
    }

    fn with_scheduler(runtime: Handle, scheduler: Arc<Scheduler>) -> Self {
        let ring = match WriteRing::create() {
            Ok((ring, completion_task)) => {
                scheduler.spawn(Box::pin(completion_task));
                Some(ring)
            }
            Err(error) => {
                tracing::info!(%error, "io_uring is unavailable, so all writes use the page cache");
                None
            }
        };
        Self {
            runtime,
            scheduler: Some(scheduler),
            file_system: LocalFileSystem::new(ring),
            network: Default::default(),
        }
    }
}

impl Platform for SystemPlatform {
    fn spawn(&self, future: BoxFuture<'static, ()>) -> AbortHandle {
        match &self.scheduler {
            Some(scheduler) => scheduler.spawn(future),
            None => AbortHandle::Tokio(self.runtime.spawn(future).abort_handle()),
        }
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) -> AbortHandle {
        AbortHandle::Tokio(self.runtime.spawn_blocking(job).abort_handle())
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
