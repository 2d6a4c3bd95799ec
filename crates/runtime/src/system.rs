//! The platform of a real process: Tokio and the operating system.
#![expect(clippy::disallowed_methods, reason = "this module implements the injected interfaces")]

mod file_read;
mod file_system;
pub(crate) mod network;

use std::time::SystemTime;

use futures::future::BoxFuture;
use rand::TryRngCore;
use rand::rngs::OsRng;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use crate::{FileSystem, Network, Platform};

pub(crate) struct SystemPlatform {
    runtime: Handle,
}

impl SystemPlatform {
    pub(crate) fn new(runtime: Handle) -> Self {
        Self { runtime }
    }
}

impl Platform for SystemPlatform {
    fn spawn(&self, future: BoxFuture<'static, ()>) -> AbortHandle {
        self.runtime.spawn(future).abort_handle()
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
        &network::TcpNetwork
    }

    fn file_system(&self) -> &dyn FileSystem {
        &file_system::LocalFileSystem
    }
}
