//! Runs the futures of a blocking client.

use std::pin::pin;
use std::time::Duration;

use piecelog_proto::{Result, format_error};
use piecelog_runtime::Environment;
use tokio::runtime::{Builder, Runtime};

const WORKER_THREAD_COUNT: usize = 2;
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Called periodically on a thread that is blocked in an operation. Returning true cancels the
/// operation, which then fails with `OutcomeUnknown`.
pub type InterruptCheck = fn() -> bool;

pub(super) struct Executor {
    runtime: Runtime,
    is_interrupted: InterruptCheck,
}

impl Executor {
    pub(super) fn new(is_interrupted: InterruptCheck) -> Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(WORKER_THREAD_COUNT)
            .thread_name("piecelog")
            .enable_all()
            .build()
            .map_err(|error| format_error!(Unavailable, "cannot start the client: {error}"))?;
        Ok(Self { runtime, is_interrupted })
    }

    pub(super) fn create_environment(&self) -> Environment {
        let _context = self.runtime.enter();
        Environment::from_current_runtime()
    }

    pub(super) fn run_interruptible<T>(
        &self,
        future: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut future = pin!(future);
        loop {
            let slice = async { tokio::time::timeout(INTERRUPT_CHECK_INTERVAL, &mut future).await };
            if let Ok(result) = self.run_to_completion(slice) {
                return result;
            }
            // Outside the runtime, the check may itself call the client, as a signal handler might.
            if (self.is_interrupted)() {
                return Err(format_error!(OutcomeUnknown, "the operation was interrupted"));
            }
        }
    }

    pub(super) fn run_to_completion<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }
}
