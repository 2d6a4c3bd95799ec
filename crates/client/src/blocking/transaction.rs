//! Writes that span several blocking calls.

use futures::FutureExt;
use piecelog_runtime::Task;

use super::process_local::ProcessLocal;
use super::{Client, File};
use crate::{Bytes, CommitResult, Result, WriteRange};

/// See [`crate::Transaction`].
pub struct Transaction {
    handle: ProcessLocal<crate::Transaction>,
    client: Client,
}

impl Transaction {
    pub(super) fn new(client: Client, handle: crate::Transaction) -> Self {
        Self { client, handle: ProcessLocal::new(handle) }
    }

    pub fn write(&mut self, offset: u64, data: Bytes) -> Result<()> {
        self.write_ranges(&[WriteRange::new(offset, data)?])
    }

    pub fn writev(&mut self, ranges: Vec<(u64, Bytes)>) -> Result<()> {
        self.write_ranges(&WriteRange::from_pairs(ranges)?)
    }

    pub fn write_strided(
        &mut self,
        offset: u64,
        length: u64,
        stride: u64,
        data: Bytes,
    ) -> Result<()> {
        self.write_ranges(&[WriteRange::new_strided(offset, length, stride, data)?])
    }

    pub fn write_ranges(&mut self, ranges: &[WriteRange<'_>]) -> Result<()> {
        self.client.get_executor()?.run_step(self.handle.get_mut()?.write_ranges(ranges))
    }

    pub fn set_file(&mut self, file: &File) -> Result<()> {
        self.handle.get_mut()?.set_file(file.get_handle()?.clone())
    }

    pub fn commit(self) -> Result<CommitResult> {
        self.client.get_executor()?.run_step(self.handle.into_inner()?.commit())
    }

    pub fn abort(self) {}
}

/// A write that runs in the background. Dropping it cancels the write, with an unknown outcome.
pub struct PendingWrite {
    task: ProcessLocal<Task<Result<CommitResult>>>,
    result: Option<Result<CommitResult>>,
    client: Client,
}

impl PendingWrite {
    pub(super) fn new(client: Client, task: Task<Result<CommitResult>>) -> Self {
        Self { task: ProcessLocal::new(task), result: None, client }
    }

    /// Returns whether [`Self::wait`] would return at once.
    pub fn is_finished(&mut self) -> bool {
        if self.result.is_none() {
            self.result = match self.task.get_mut() {
                Ok(task) => task.now_or_never(),
                Err(error) => Some(Err(error)),
            };
        }
        self.result.is_some()
    }

    /// Blocks until the write is durable or has failed.
    pub fn wait(self) -> Result<CommitResult> {
        self.result.unwrap_or_else(|| self.client.get_executor()?.run_step(self.task.into_inner()?))
    }
}
