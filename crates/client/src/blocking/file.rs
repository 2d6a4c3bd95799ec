//! The blocking form of [`crate::File`].

use std::mem::MaybeUninit;
use std::sync::Arc;
use std::time::Duration;

use super::process_local::ProcessLocal;
use super::{Client, PendingWrite, Snapshot, Transaction, Watch};
use crate::{
    AppendResult, ByteRange, Bytes, CommitResult, Error, FileKey, FileStatus, NewTag, ReadResult,
    Result, RetentionPolicy, Tag, TransactionMode, Version, VersionSelector, VersionSummary,
    WriteRange,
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
        fn copy_range(
            offset: u64,
            selector: VersionSelector,
            allow_stale: bool,
            buffer: &mut [MaybeUninit<u8>]
        ) -> (Version, usize);
        fn add_tag(tag: NewTag, selector: VersionSelector) -> Version;
        fn add_collective_tag(tag: NewTag, rank: u32, rank_count: u32, timeout: Option<Duration>)
            -> Version;
        fn remove_tag(name: &str) -> Version;
        fn list_tags() -> Vec<Tag>;
        fn wait_for_version(selector: VersionSelector, timeout: Option<Duration>) -> Version;
        fn list_versions(before: Option<Version>, max_count: usize) -> Vec<VersionSummary>;
        fn diff(old: VersionSelector, new: VersionSelector) -> Vec<ByteRange>;
        fn restore(selector: VersionSelector, fence: bool) -> Version;
        fn get_retention() -> RetentionPolicy;
        fn set_retention(window: Option<Duration>, history_bytes: Option<u64>) -> ();
    }

    /// See [`crate::File::fence_count`].
    pub fn get_fence_count(&self) -> Result<u64> {
        Ok(self.get_handle()?.fence_count())
    }

    /// See [`crate::File::pin`].
    pub fn pin(&self, selector: VersionSelector) -> Result<Snapshot> {
        self.open_snapshot_with(async |file| file.pin(selector).await)
    }

    /// See [`crate::File::open_unpinned`].
    pub fn open_unpinned(&self, selector: VersionSelector, allow_stale: bool) -> Result<Snapshot> {
        self.open_snapshot_with(async |file| file.open_unpinned(selector, allow_stale).await)
    }

    /// See [`crate::File::open_snapshot`].
    pub fn open_snapshot(&self, selector: VersionSelector, allow_stale: bool) -> Result<Snapshot> {
        self.open_snapshot_with(async |file| file.open_snapshot(selector, allow_stale).await)
    }

    /// See [`crate::File::reselect_version`].
    pub fn reselect_version(
        &self,
        error: Error,
        selector: &VersionSelector,
        allow_stale: bool,
    ) -> Result<Snapshot> {
        self.open_snapshot_with(async |file| {
            file.reselect_version(error, selector, allow_stale).await
        })
    }

    /// See [`crate::File::watch`].
    pub fn watch(&self, selector: VersionSelector, min_version: Version) -> Result<Watch> {
        Ok(Watch::new(self.client.clone(), self.get_handle()?.watch(selector, min_version)))
    }

    /// See [`crate::File::clone_to`].
    pub fn clone_to(&self, target_path: &str, selector: VersionSelector) -> Result<Self> {
        let target = self.run_operation(async |file| file.clone_to(target_path, selector).await)?;
        Ok(Self::new(self.client.clone(), target))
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
        self.client.get_executor()?.end_standby();
        Ok(PendingWrite::new(self.client.clone(), task))
    }

    /// Runs `operation` on the asynchronous file, and blocks until it ends.
    pub fn run_operation<T>(
        &self,
        operation: impl AsyncFnOnce(&crate::File) -> Result<T>,
    ) -> Result<T> {
        self.client.get_executor()?.run_call(operation(self.get_handle()?))
    }

    fn open_snapshot_with(
        &self,
        open: impl AsyncFnOnce(&crate::File) -> Result<crate::Snapshot>,
    ) -> Result<Snapshot> {
        Ok(Snapshot::new(self.clone(), self.run_operation(open)?))
    }

    /// Returns the asynchronous file, for its methods that need no runtime.
    pub fn get_handle(&self) -> Result<&crate::File> {
        self.handle.get_or_replace(|inherited| {
            let session = self.client.get_handle()?.session.clone();
            Ok(crate::File::new(session, inherited.key(), inherited.fence_count()))
        })
    }
}
