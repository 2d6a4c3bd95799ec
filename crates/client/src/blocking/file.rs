//! The blocking form of [`crate::File`].

use std::sync::Arc;

use super::process_local::ProcessLocal;
use super::{Client, PendingWrite, Snapshot, Transaction};
use crate::{
    AppendResult, Bytes, CommitResult, FileKey, FileStatus, ReadResult, Result, TransactionMode,
    Version, VersionSelector, WriteRange,
};

#[derive(Clone)]
pub struct File {
    pub(super) client: Client,
    handle: Arc<ProcessLocal<crate::File>>,
}

impl File {
    pub(super) fn new(client: Client, handle: crate::File) -> Self {
        Self { client, handle: Arc::new(ProcessLocal::new(handle)) }
    }

    pub fn key(&self) -> FileKey {
        self.handle.get_original().key()
    }

    forward_methods! { File:
        fn stat() -> FileStatus;
        fn write(offset: u64, data: Bytes) -> Version;
        fn writev(ranges: Vec<(u64, Bytes)>) -> Version;
        fn write_strided(offset: u64, length: u64, stride: u64, data: Bytes) -> Version;
        fn write_ranges(mode: TransactionMode, ranges: &[WriteRange<'_>]) -> CommitResult;
        fn append(data: Bytes) -> AppendResult;
        fn truncate(size: u64) -> Version;
        fn read(offset: u64, length: u64) -> ReadResult;
        fn read_version(offset: u64, length: u64, selector: VersionSelector) -> ReadResult;
        fn read_stale(offset: u64, length: u64) -> ReadResult;
        fn read_selected(offset: u64, length: u64, selector: VersionSelector, allow_stale: bool)
            -> ReadResult;
    }

    /// See [`crate::File::pin`].
    pub fn pin(&self, selector: VersionSelector) -> Result<Snapshot> {
        let snapshot = self.run_operation(async |file| file.pin(selector).await)?;
        Ok(Snapshot::new(self.clone(), snapshot))
    }

    /// See [`crate::File::open_unpinned`].
    pub fn open_unpinned(&self, selector: VersionSelector, allow_stale: bool) -> Result<Snapshot> {
        let snapshot =
            self.run_operation(async |file| file.open_unpinned(selector, allow_stale).await)?;
        Ok(Snapshot::new(self.clone(), snapshot))
    }

    /// See [`crate::File::begin_transaction`].
    pub fn begin_transaction(&self, mode: TransactionMode) -> Result<Transaction> {
        Ok(Transaction::new(self.client.clone(), self.get_handle()?.begin_transaction(mode)))
    }

    /// Runs [`Self::write_ranges`] in the background.
    pub fn start_write(
        &self,
        mode: TransactionMode,
        ranges: Vec<WriteRange<'static>>,
    ) -> Result<PendingWrite> {
        let file = self.get_handle()?.clone();
        let environment = file.session.environment.clone();
        let task = environment.spawn(async move { file.write_ranges(mode, &ranges).await });
        Ok(PendingWrite::new(self.client.clone(), task))
    }

    /// Runs `operation` on the asynchronous file, and blocks until it ends.
    pub fn run_operation<T>(
        &self,
        operation: impl AsyncFnOnce(&crate::File) -> Result<T>,
    ) -> Result<T> {
        self.client.run_future(operation(self.get_handle()?))
    }

    pub(super) fn get_handle(&self) -> Result<&crate::File> {
        self.handle.get_or_replace(|inherited| {
            let session = self.client.get_handle()?.session.clone();
            Ok(crate::File::new(session, inherited.key(), inherited.fence_count()))
        })
    }
}
