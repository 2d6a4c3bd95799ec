//! Limits the work of the costly commands that have been proposed and not yet applied.
//!
//! Cheap commands bypass this queue, so they wait for at most that work. Files take turns, so a
//! burst on one file does not delay the costly commands of another either.

use std::sync::Arc;

use parking_lot::Mutex;
use piecelog_history::{Command, Output};
use piecelog_proto::{FileId, RpcError};
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::LogGroup;

/// About 7 ms, in the budget units of the state machine.
const MAX_ADMITTED_UNITS: usize = 300_000;
/// Further costly commands for one file are refused as overload.
const MAX_WAITING_COMMAND_COUNT: usize = 16_384;

type FileQueue = Arc<tokio::sync::Mutex<()>>;

pub(super) struct Admission {
    units: Semaphore,
    /// Only the holder of a file's lock waits for `units`.
    file_queues: Mutex<FxHashMap<FileId, FileQueue>>,
}

impl Default for Admission {
    fn default() -> Self {
        Self { units: Semaphore::new(MAX_ADMITTED_UNITS), file_queues: Mutex::default() }
    }
}

impl Admission {
    /// Runs `operation` after the earlier ones for `file`. The future must not be cancelled.
    async fn run_in_turn<T>(
        &self,
        file: FileId,
        operation: impl Future<Output = Result<T, RpcError>>,
    ) -> Result<T, RpcError> {
        let queue = self.file_queues.lock().entry(file).or_default().clone();
        let result = if Arc::strong_count(&queue) <= MAX_WAITING_COMMAND_COUNT {
            let _turn = queue.lock().await;
            operation.await
        } else {
            Err(RpcError::Overloaded)
        };
        let mut queues = self.file_queues.lock();
        drop(queue);
        if Arc::strong_count(&queues[&file]) == 1 {
            queues.remove(&file);
        }
        result
    }

    async fn acquire_units(&self, unit_count: usize) -> SemaphorePermit<'_> {
        let permit = self.units.acquire_many(unit_count.min(MAX_ADMITTED_UNITS) as u32).await;
        permit.expect("the semaphore is never closed")
    }
}

impl LogGroup {
    /// Executes a command, after its admission if it is costly.
    pub(super) async fn execute_command(&self, command: Command) -> Result<Output, RpcError> {
        command.check_limits()?;
        let _permit = self.admit_command(&command).await?;
        self.refresh_clock()?;
        self.replica.execute(command).await?
    }

    /// The caller holds the permit until `command` has been applied.
    pub(super) async fn admit_command(
        &self,
        command: &Command,
    ) -> Result<Option<SemaphorePermit<'_>>, RpcError> {
        let Some(file) = command.find_costly_file() else { return Ok(None) };
        let is_commit = command.get_commit().is_some()
            || matches!(command, Command::CommitStep(_) | Command::BoundedChange { .. });
        let admit = async {
            while is_commit && self.replica.read_state().has_copy_backlog(file) {
                let advance = Command::AdvanceCopies { file };
                let _permit = self.acquire_permit(&advance).await;
                self.replica.execute(advance).await??;
            }
            Ok(Some(self.acquire_permit(command).await))
        };
        self.admission.run_in_turn(file, admit).await
    }

    async fn acquire_permit(&self, command: &Command) -> SemaphorePermit<'_> {
        let unit_count = self.replica.read_state().estimate_command_units(command);
        self.admission.acquire_units(unit_count).await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_burst_on_one_file_is_bounded_and_lets_another_file_pass() {
        let (admission, order) = (Admission::default(), Mutex::new(Vec::new()));
        let execute = async |file| {
            let acquire = async { Ok(admission.acquire_units(MAX_ADMITTED_UNITS / 2).await) };
            let _permit = admission.run_in_turn(FileId(file), acquire).await;
            order.lock().push(file);
            tokio::task::yield_now().await;
        };
        join_all([1; 20].into_iter().chain([2]).map(execute)).await;
        assert_eq!(order.lock().iter().position(|&file| file == 2), Some(3));
        assert!(admission.file_queues.lock().is_empty());
    }
}
