//! Write-back: buffers the writes to a file that no other client is using.
//!
//! A [`BufferedFile`] commits its first write directly. If nobody else has created a version since, the
//! next write acquires the file's [delegation](piecelog_proto::log::delegations). Writes and reads then
//! use a buffer, until another request recalls the delegation or the file is closed or idle.
//!
//! Any other handle of the same client works as usual. Its status queries commit the buffer, and its
//! other requests recall the delegation like those of another client.

mod buffer;
mod content;
mod delegation;
mod table;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::{ByteRange, Error, Result, Version};
use piecelog_runtime::sync::Mutex;
use tokio::sync::RwLock;
use tokio::time::Instant;

use self::delegation::Delegation;
pub(crate) use self::table::DelegationTable;
pub use self::table::WriteBackStatistics;
use crate::{File, TransactionMode, WriteRange};

/// The longest write that a [`BufferedFile`] accepts, and the longest read that it serves.
pub const MAX_BUFFERED_CALL_BYTES: u64 = 16 << 20;
/// After another client has used a file, its writes are committed directly for at least this long.
const SHARING_INTERVAL: Duration = Duration::from_secs(1);

/// One open of a file. If its buffered writes are lost, each of its later calls fails.
pub struct BufferedFile {
    file: File,
    usage: Arc<FileUsage>,
    writer: Arc<Writer>,
}

/// The outcome of the buffered writes of one [`BufferedFile`].
struct Writer {
    /// The number of uncommitted batches with its data, and the error of a lost one.
    state: Mutex<(usize, Option<Error>)>,
    observer: Box<dyn Fn(bool) + Send + Sync>,
}

/// What all [`BufferedFile`]s of one file share.
struct FileUsage {
    file: File,
    /// Each direct write has a read guard, so that an acquisition does not refuse it.
    direct_writes: RwLock<()>,
    commits: Mutex<RecentCommits>,
}

/// The direct commits of this client since its last attempt of an acquisition.
#[derive(Clone, Copy, Default)]
struct RecentCommits {
    count: u64,
    /// The lowest and the highest of their versions.
    bounds: Option<(Version, Version)>,
    /// No delegation is acquired before this time.
    retry_time: Option<Instant>,
}

impl BufferedFile {
    /// `observer` receives true before the first uncommitted write returns, and false once all are
    /// committed. It must not call the client.
    pub fn new(file: &File, observer: impl Fn(bool) + Send + Sync + 'static) -> Self {
        let writer = Arc::new(Writer { state: Mutex::default(), observer: Box::new(observer) });
        Self { file: file.clone(), usage: file.session.delegations.acquire_usage(file), writer }
    }

    /// Writes the concatenation of `chunks` at `offset`, or else at the end of the file, and returns its
    /// offset. No version has only a part of it. `handle` has the locks that the write requires.
    pub async fn write_chunks(
        &self,
        handle: &File,
        offset: Option<u64>,
        chunks: &[Bytes],
    ) -> Result<u64> {
        loop {
            self.writer.get_failure()?;
            if let Some(delegation) = self.find_delegation() {
                match delegation.write_chunks(&self.writer, handle, offset, chunks).await? {
                    Some(offset) => return Ok(offset),
                    None => delegation.wait_for_end().await?,
                }
            } else if self.usage.commits.lock().is_acquisition_due() {
                self.begin_acquisition().await;
            } else {
                let _guard = self.usage.direct_writes.read().await;
                if self.find_delegation().is_none() {
                    self.writer.get_failure()?;
                    return self.commit_chunks(handle, offset, chunks).await;
                }
            }
        }
    }

    /// Reads the latest content. Returns `None` if the caller must read it through its [`File`].
    pub async fn read_buffer(&self, range: ByteRange) -> Result<Option<Bytes>> {
        let mut data = None;
        if let Some(delegation) = self.find_delegation() {
            if range.len() <= MAX_BUFFERED_CALL_BYTES {
                data = delegation.read_range(range).await?;
            }
            if data.is_none() {
                delegation.end_and_wait().await?;
            }
        }
        self.writer.get_failure().map(|()| data)
    }

    /// Waits until the writes of this open are durable.
    pub async fn commit_writes(&self) -> Result<()> {
        if self.writer.state.lock().0 > 0 {
            self.file.commit_buffer().await?;
        }
        self.writer.get_failure()
    }

    /// Commits the buffer and releases the delegation, which is faster than the recall by a direct change.
    pub async fn release_delegation(&self) -> Result<()> {
        if let Some(delegation) = self.find_delegation() {
            delegation.end_and_wait().await?;
        }
        // The version of that change must not pass for one of another client.
        let mut commits = self.usage.commits.lock();
        (commits.count, commits.bounds) = (0, None);
        drop(commits);
        self.writer.get_failure()
    }

    /// Fails if buffered writes of this open are lost.
    pub fn get_failure(&self) -> Result<()> {
        self.writer.get_failure()
    }

    pub fn has_delegation(&self) -> bool {
        self.find_delegation().is_some()
    }

    fn find_delegation(&self) -> Option<Arc<Delegation>> {
        self.file.session.delegations.find_delegation(self.file.key)
    }

    async fn begin_acquisition(&self) {
        let _guard = self.usage.direct_writes.write().await;
        let commits = {
            let mut commits = self.usage.commits.lock();
            if !commits.is_acquisition_due() {
                return;
            }
            std::mem::take(&mut *commits)
        };
        let version = commits.bounds.filter(|(first, last)| last.0 - first.0 + 1 == commits.count);
        let table = &self.file.session.delegations;
        if !version.is_some_and(|(_, last)| table.start_delegation(&self.file, last)) {
            self.usage.record_sharing();
        }
    }

    async fn commit_chunks(
        &self,
        handle: &File,
        offset: Option<u64>,
        chunks: &[Bytes],
    ) -> Result<u64> {
        let mut end = offset.unwrap_or(0);
        let ranges = WriteRange::from_pairs(chunks.iter().map(|chunk| {
            let start = end;
            end = end.saturating_add(chunk.len() as u64);
            (start, chunk.clone())
        }))?;
        let mode = if offset.is_some() { TransactionMode::Write } else { TransactionMode::Append };
        let result = handle.write_ranges(mode, &ranges).await?;
        self.usage.commits.lock().add_version(result.version);
        Ok(offset.unwrap_or(result.previous_size))
    }
}

impl File {
    /// Waits until the writes that this client has buffered for the file are committed or lost.
    pub async fn commit_buffer(&self) -> Result<()> {
        self.session.delegations.commit_buffer(self.key).await.map(drop)
    }
}

impl Writer {
    fn get_failure(&self) -> Result<()> {
        self.state.lock().1.clone().map_or(Ok(()), Err)
    }

    fn begin_batch(&self) {
        let (batch_count, _) = &mut *self.state.lock();
        *batch_count += 1;
        if *batch_count == 1 {
            (self.observer)(true);
        }
    }

    fn end_batch(&self, result: &Result<()>) {
        let (batch_count, failure) = &mut *self.state.lock();
        *batch_count -= 1;
        *failure = failure.take().or_else(|| result.clone().err());
        if *batch_count == 0 && failure.is_none() {
            (self.observer)(false);
        }
    }
}

impl FileUsage {
    fn record_sharing(&self) {
        self.commits.lock().retry_time = Some(Instant::now() + SHARING_INTERVAL);
    }
}

impl Drop for FileUsage {
    fn drop(&mut self) {
        self.file.session.delegations.remove_usage(self.file.key);
    }
}

impl RecentCommits {
    fn is_acquisition_due(&self) -> bool {
        self.count > 0 && self.retry_time.is_none_or(|time| time <= Instant::now())
    }

    fn add_version(&mut self, version: Version) {
        let (first, last) = self.bounds.unwrap_or((version, version));
        (self.bounds, self.count) = (Some((first.min(version), last.max(version))), self.count + 1);
    }
}
