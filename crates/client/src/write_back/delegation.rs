//! One delegation: the calls that use its buffer, and the task that acquires, commits and releases it.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use piecelog_proto::log::VersionSelector;
use piecelog_proto::log::delegations::{
    AcquireDelegation, DELEGATION_VALIDITY, DelegationToken, ReleaseDelegation,
};
use piecelog_proto::{ByteRange, ErrorKind, Result, Version, format_error};
use piecelog_runtime::sync::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::Writer;
use super::buffer::{Buffer, Phase};
use super::table::DelegationTable;
use crate::{File, RequiredLocks, TransactionMode, WriteRange};

/// A read fetches the committed data in aligned blocks of this size.
const FETCH_BLOCK_BYTES: u64 = 256 << 10;

pub(super) struct Delegation {
    /// The handle with which it is acquired.
    pub file: File,
    pub token: DelegationToken,
    buffer: Mutex<Buffer>,
    /// Wakes the waiting calls.
    progress: Notify,
    /// Wakes the task.
    work: Notify,
}

impl Delegation {
    pub(super) fn new(file: File) -> Self {
        let token = DelegationToken::from_random(file.session.environment.generate_random());
        let buffer = Mutex::new(Buffer::new(Instant::now()));
        Self { file, token, buffer, progress: Notify::new(), work: Notify::new() }
    }

    fn get_table(&self) -> &DelegationTable {
        &self.file.session.delegations
    }

    pub(super) fn get_phase(&self) -> Phase {
        self.buffer.lock().phase
    }

    /// Passes the buffer to `update`, with whether the client is low on memory.
    fn update_buffer<T>(&self, update: impl FnOnce(&mut Buffer, bool) -> T) -> T {
        let (table, mut buffer) = (self.get_table(), self.buffer.lock());
        let previous_bytes = buffer.charged_bytes;
        let result = update(&mut buffer, table.is_memory_low());
        table.charged_bytes.fetch_add(buffer.charged_bytes.wrapping_sub(previous_bytes), Relaxed);
        result
    }

    /// Repeats `attempt` after each progress, until it has a result or the client's timeout has passed.
    async fn wait_for<T>(
        &self,
        mut attempt: impl FnMut(&mut Buffer, bool) -> Option<T>,
    ) -> Result<T> {
        let deadline = self.file.session.compute_deadline();
        loop {
            let progress = pin!(self.progress.notified());
            if let Some(result) = self.update_buffer(&mut attempt) {
                return Ok(result);
            }
            timeout_at(deadline, progress).await.map_err(|_| {
                let id = self.file.key.id;
                format_error!(Unavailable, "the buffer of the file with ID {id} was not committed or renewed within the timeout")
            })?;
        }
    }

    /// Returns the offset of the data, or `None` if the write must follow the end of the delegation.
    pub(super) async fn write_chunks(
        &self,
        writer: &Arc<Writer>,
        handle: &File,
        offset: Option<u64>,
        chunks: &[Bytes],
    ) -> Result<Option<u64>> {
        let length = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        // Only the log group knows whether a restore has fenced an older handle.
        if handle.fence_count() < self.file.fence_count() || length == 0 {
            self.request_end();
        }
        let try_write = |buffer: &mut Buffer, is_memory_low| {
            let (now, locks) = (Instant::now(), &handle.required_locks);
            if buffer.phase >= Phase::Ending {
                return Some(Ok(None));
            } else if !buffer.is_usable(now) {
                return None;
            } else if !locks.are_known_to_be_held() {
                // A direct commit confirms them, so that a write under a revoked lock fails by itself.
                buffer.phase = Phase::Ending;
                self.work.notify_one();
                return Some(Ok(None));
            } else if !buffer.has_space(locks, is_memory_low) {
                buffer.request_commit();
                self.work.notify_one();
                return None;
            }
            Some(
                writer
                    .get_failure()
                    .and(ByteRange::from_offset(offset.unwrap_or(buffer.size), length))
                    .map(|range| {
                        if buffer.add_write(writer, locks, range, chunks, now) {
                            self.work.notify_one();
                        }
                        self.get_table().buffered_write_count.fetch_add(1, Relaxed);
                        Some(range.start)
                    }),
            )
        };
        self.wait_for(try_write).await?
    }

    /// Returns `None` if the read must follow the end of the delegation.
    pub(super) async fn read_range(&self, range: ByteRange) -> Result<Option<Bytes>> {
        let read_content = |buffer: &Buffer| {
            buffer.content.read_range(ByteRange::new(
                range.start.min(buffer.size),
                range.end.min(buffer.size),
            ))
        };
        loop {
            let try_read = |buffer: &mut Buffer, is_memory_low| {
                let now = Instant::now();
                if buffer.phase >= Phase::Ending {
                    return Some(Ok(None));
                } else if !buffer.is_usable(now) {
                    return None;
                }
                let Some(missing) = buffer.begin_read(range, now) else {
                    return Some(Ok(Some(read_content(buffer))));
                };
                // The cache can shrink only between two commits.
                (buffer.running_batch.is_none() || !buffer.is_cache_full(is_memory_low))
                    .then_some(Err((missing, buffer.committed.version, buffer.eviction_count)))
            };
            let (missing, version, eviction_count) = match self.wait_for(try_read).await? {
                Ok(data) => return Ok(data),
                Err(fetch) => fetch,
            };
            let start = missing.start - missing.start % FETCH_BLOCK_BYTES;
            let length = missing.end.next_multiple_of(FETCH_BLOCK_BYTES) - start;
            let data =
                match self.file.read_version(start, length, VersionSelector::Number(version)).await
                {
                    Err(error) if error.kind == ErrorKind::VersionExpired => return Ok(None),
                    result => result?.data,
                };
            let finish_read = |buffer: &mut Buffer, is_memory_low| {
                (buffer.phase == Phase::Active && buffer.eviction_count == eviction_count).then(
                    || {
                        buffer.add_committed_data(start, &data);
                        let data = read_content(buffer);
                        buffer.trim_cache(is_memory_low);
                        data
                    },
                )
            };
            if let Some(data) = self.update_buffer(finish_read) {
                return Ok(Some(data));
            }
        }
    }

    /// Waits until each present write is committed or lost.
    pub(super) async fn commit_buffer(&self) -> Result<()> {
        let batch_count = self.buffer.lock().request_commit();
        self.work.notify_one();
        self.wait_for(|buffer, _| (buffer.ended_batch_count >= batch_count).then_some(())).await
    }

    pub(super) fn has_batch(&self, is_selected: impl Fn(&RequiredLocks) -> bool) -> bool {
        let buffer = self.buffer.lock();
        let running_batch = buffer.running_batch.iter().map(|(batch, _)| batch);
        running_batch.chain([&buffer.open_batch]).any(|batch| is_selected(&batch.locks))
    }

    pub(super) fn extend_validity(&self, request_time: Instant) {
        self.buffer.lock().expiry_time = request_time + DELEGATION_VALIDITY;
        self.progress.notify_waiters();
    }

    pub(super) fn request_end(&self) {
        self.update_buffer(|buffer, _| buffer.phase = buffer.phase.max(Phase::Ending));
        self.work.notify_one();
    }

    pub(super) async fn wait_for_end(&self) -> Result<()> {
        self.wait_for(|buffer, _| (buffer.phase == Phase::Ended).then_some(())).await
    }

    pub(super) async fn end_and_wait(&self) -> Result<()> {
        self.request_end();
        self.wait_for_end().await
    }

    /// Acquires the delegation if `version` is the latest, and serves it until its end.
    pub(super) async fn run_lifetime(self: Arc<Self>, version: Version) {
        let (file, token, table) = (self.file.key, self.token, self.get_table());
        let (request_time, fence_count, holder) =
            (Instant::now(), self.file.fence_count(), table.get_holder(&self.file.session));
        let build_request =
            |header| AcquireDelegation { header, file, fence_count, version, token, holder };
        let result = self.file.send_request(build_request).await.map(|(latest, _)| latest);
        if let Ok(latest) = result {
            self.buffer.lock().record_grant(
                latest,
                request_time + DELEGATION_VALIDITY,
                Instant::now(),
            );
            self.progress.notify_waiters();
            table.start_renewals(&self.file);
            self.commit_batches().await;
        } else {
            table.record_sharing(file);
        }
        if result.err().is_none_or(|error| error.kind == ErrorKind::OutcomeUnknown) {
            // After a failure, the next user of the file revokes the delegation.
            let _ = self.file.query_log(&ReleaseDelegation { file, token }).await;
        }
        table.remove_delegation(file);
        self.update_buffer(|buffer, _| {
            (buffer.phase, buffer.content, buffer.charged_bytes) =
                (Phase::Ended, Default::default(), 0);
        });
        self.progress.notify_waiters();
    }

    async fn commit_batches(&self) {
        loop {
            let due_time = self.buffer.lock().get_due_time();
            if Instant::now() < due_time {
                let _ = timeout_at(due_time, self.work.notified()).await;
                continue;
            }
            let batch = self.update_buffer(|buffer, _| {
                let batch = buffer.begin_commit();
                if batch.is_none() {
                    buffer.phase = Phase::Ending;
                }
                batch
            });
            self.progress.notify_waiters();
            let Some((parts, locks)) = batch else { return };
            let result = self.commit_parts(parts, locks).await;
            if let Err(error) = &result {
                tracing::error!(file = %self.file.key.id, %error, "buffered writes may be lost");
                self.get_table().lost_buffer_count.fetch_add(1, Relaxed);
            }
            self.update_buffer(|buffer, is_memory_low| buffer.end_commit(result, is_memory_low));
            self.progress.notify_waiters();
        }
    }

    async fn commit_parts(
        &self,
        parts: Vec<(u64, Bytes)>,
        locks: RequiredLocks,
    ) -> Result<Version> {
        let session = &self.file.session;
        let file = File::new(session.clone(), self.file.key, self.token.to_fence_count());
        let (file, ranges) = (file.require_locks(locks), WriteRange::from_pairs(parts)?);
        let (start_time, deadline) = (Instant::now(), session.compute_deadline());
        loop {
            match file.write_ranges(TransactionMode::Write, &ranges).await {
                Err(error) if error.kind == ErrorKind::Unavailable && Instant::now() < deadline => {
                    session.wait_before_retry(start_time, session.router.get_map().version).await;
                }
                result => return Ok(result?.version),
            }
        }
    }
}
