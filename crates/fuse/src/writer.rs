//! A writable descriptor. It keeps each system call whole, although the kernel splits large ones.
//!
//! The parts of a call arrive one after another from its thread. The first part performs the whole
//! call, because the kernel reports a failure of any later part as a short transfer of the earlier
//! ones. A write takes its data from the caller's memory, and a read keeps its data in the mount's.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use fuser::Errno;
use futures::future::OptionFuture;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use piecelog_client::{ByteRange, File, TransactionMode, VersionSelector, WriteRange};
use rustc_hash::FxHashMap;

use crate::append_position::AppendPosition;
use crate::attributes::VersionStatus;
use crate::batch::{Batch, PendingVersion};
use crate::caller::Caller;
use crate::caller_memory::CallerBuffers;
use crate::caller_stop::CallerStop;
use crate::error::{Result, convert_error};
use crate::mount::MountOptions;
use crate::prefetch::concatenate_chunks;
use crate::shutdown::{CallToken, Shutdown};
use crate::system_call::{
    Direction, FirstRequest, MAX_REQUEST_BYTES, SystemCall, inspect_call, is_truncating,
};
use crate::thread_status::find_file_size_limit;

/// The number of chunks of one call that are copied from the caller's memory at a time.
const MAX_CONCURRENT_COPIES: usize = 4;
/// This much of the first request is compared with the caller's memory.
const OVERLAP_BYTES: usize = 4096;

/// One write request from the kernel.
pub(crate) struct WritePart {
    pub(crate) caller: Caller,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    pub(crate) is_append: bool,
}

pub(crate) struct Writer {
    options: MountOptions,
    /// For each thread, the offsets of a stored call whose parts are still to come.
    stored_writes: Mutex<FxHashMap<u32, (ByteRange, CallToken)>>,
    has_failed_write: AtomicBool,
    reads: Mutex<FxHashMap<u32, ReadCall>>,
    batch: Option<tokio::sync::Mutex<Batch>>,
    pub(crate) append_position: Arc<AppendPosition>,
}

struct ReadCall {
    remainder: ByteRange,
    /// The content of `remainder`, up to the end of the file.
    chunks: VecDeque<Bytes>,
    _token: CallToken,
}

/// Reads `range` from the latest version.
async fn fetch_chunks(file: &File, range: ByteRange) -> piecelog_client::Result<VecDeque<Bytes>> {
    if range.len() <= MAX_REQUEST_BYTES.into() {
        return Ok([file.read(range.start, range.len()).await?.data].into());
    }
    let snapshot = file.pin(VersionSelector::Latest).await?;
    snapshot.scan(range.start, range.len()).try_collect().await
}

impl ReadCall {
    fn take_part(&mut self, length: u64) -> Bytes {
        self.remainder.start += length;
        let (mut parts, mut missing_bytes) = (Vec::new(), length as usize);
        while missing_bytes > 0
            && let Some(chunk) = self.chunks.front_mut()
        {
            let part = chunk.split_to(chunk.len().min(missing_bytes));
            missing_bytes -= part.len();
            parts.push(part);
            self.chunks.pop_front_if(|chunk| chunk.is_empty());
        }
        concatenate_chunks(parts)
    }
}

impl Writer {
    pub(crate) fn new(options: MountOptions, device: u64) -> Self {
        Self {
            options,
            stored_writes: Mutex::default(),
            has_failed_write: AtomicBool::new(false),
            reads: Mutex::default(),
            batch: options.batch_writes.then(Default::default),
            append_position: Arc::new(AppendPosition::new(device)),
        }
    }

    pub(crate) async fn write_part(
        &self,
        file: &File,
        part: WritePart,
        shutdown: &Shutdown,
    ) -> Result<()> {
        let (thread_id, start) = (part.caller.thread_id, part.offset);
        let end = start + part.data.len() as u64;
        let stored = self.stored_writes.lock().remove(&thread_id);
        let stored = stored.filter(|(range, _)| range.start == start && end <= range.end);
        let (_guard, (range, token)) = match stored {
            Some(stored) => (None, stored),
            None => {
                let guard = shutdown.admit_request()?;
                let result = self.store_call(file, part).await;
                self.has_failed_write.fetch_or(result.is_err(), Relaxed);
                (Some(guard), (result?, shutdown.register_call()))
            }
        };
        if end < range.end {
            self.stored_writes.lock().insert(thread_id, (ByteRange::new(end, range.end), token));
        }
        Ok(())
    }

    /// Fails unless `caller` has asked for `size`. After a failed asynchronous write, the kernel
    /// truncates the file to its cached size, which would remove the bytes of other writers.
    pub(crate) async fn require_explicit_truncation(
        &self,
        caller: Caller,
        size: u64,
    ) -> Result<()> {
        match is_truncating(caller, size).await {
            Ok(true) => Ok(()),
            Err(error) if !self.has_failed_write.load(Relaxed) => {
                self.options.accept_unknown_call(caller.thread_id, &error)
            }
            Ok(false) | Err(_) => Err(Errno::EPERM),
        }
    }

    pub(crate) async fn read_part(
        &self,
        file: &File,
        caller: Caller,
        offset: u64,
        length: u64,
        shutdown: &Shutdown,
    ) -> Result<Bytes> {
        let unfinished_call = self.reads.lock().remove(&caller.thread_id);
        let (_guard, mut call) = match unfinished_call.filter(|call| call.remainder.start == offset)
        {
            Some(call) => (None, call),
            None => {
                let guard = shutdown.admit_request()?;
                self.commit_batch().await?;
                let byte_count =
                    self.describe_call(caller, Direction::Read, offset, length).await?.byte_count;
                let remainder = ByteRange::new(offset, offset + byte_count);
                let chunks = fetch_chunks(file, remainder).await.map_err(convert_error)?;
                (Some(guard), ReadCall { remainder, chunks, _token: shutdown.register_call() })
            }
        };
        let data = call.take_part(length);
        if data.len() as u64 == length && !call.remainder.is_empty() {
            self.reads.lock().insert(caller.thread_id, call);
        }
        Ok(data)
    }

    /// Succeeds only if every write that has returned is durable.
    pub(crate) async fn flush_writes(&self, thread_id: u32) -> Result<()> {
        // The thread may have been killed during a call.
        self.stored_writes.lock().remove(&thread_id);
        self.reads.lock().remove(&thread_id);
        self.commit_batch().await
    }

    pub(crate) async fn commit_batch(&self) -> Result<()> {
        match &self.batch {
            Some(batch) => batch.lock().await.commit().await,
            None => Ok(()),
        }
    }

    pub(crate) async fn fetch_status(&self, file: &File) -> Result<VersionStatus> {
        let batch = OptionFuture::from(self.batch.as_ref().map(|batch| batch.lock())).await;
        let mut status = VersionStatus::from(file.stat().await.map_err(convert_error)?);
        status.size = batch.map_or(status.size, |batch| batch.predict_size(status.size));
        Ok(status)
    }

    async fn describe_call(
        &self,
        caller: Caller,
        direction: Direction,
        offset: u64,
        length: u64,
    ) -> Result<SystemCall> {
        inspect_call(FirstRequest { caller, direction, offset, length }).await.or_else(|error| {
            self.options.accept_unknown_call(caller.thread_id, &error)?;
            Ok(SystemCall::from_request(length))
        })
    }

    /// Refuses an append at the kernel's `offset` if its position would stay wrong.
    async fn require_append_position(
        &self,
        file: &File,
        thread_id: u32,
        offset: u64,
    ) -> Result<()> {
        if self.options.allow_cached_size
            || !CallerStop::is_impossible(thread_id)
            || self.fetch_status(file).await?.size == offset
        {
            return Ok(());
        }
        tracing::error!(
            thread_id,
            "refusing an append whose caller has a debugger and blocks SIGURG; pass \
             --allow-cached-size if no program uses the position after an append"
        );
        Err(Errno::EPERM)
    }

    /// Stores the whole call that begins with `part`, and returns its offsets.
    async fn store_call(&self, file: &File, part: WritePart) -> Result<ByteRange> {
        let length = part.data.len() as u64;
        let mut call =
            self.describe_call(part.caller, Direction::Write, part.offset, length).await?;
        if call.byte_count > length
            && let Some(limit) = find_file_size_limit(part.caller.thread_id)?
        {
            call.byte_count = limit.saturating_sub(part.offset).clamp(length, call.byte_count);
        }
        let range =
            ByteRange::from_offset(part.offset, call.byte_count).map_err(|_| Errno::EFBIG)?;
        let is_append = call.is_append.unwrap_or(part.is_append);
        let mode = if is_append { TransactionMode::Append } else { TransactionMode::Write };
        let append_descriptor = call.moved_descriptor.filter(|_| is_append && self.batch.is_none());
        if append_descriptor.is_some() {
            self.require_append_position(file, part.caller.thread_id, part.offset).await?;
        }
        let mut chunks = pin!(read_call_data(call.buffers, range, part.data).await?);
        if let Some(batch) = &self.batch {
            let chunks = chunks.try_collect().await?;
            batch.lock().await.add_call(file, mode, chunks).await?;
            return Ok(range);
        }
        let commit = if range.len() <= MAX_REQUEST_BYTES.into()
            && let Some((offset, data)) = chunks.try_next().await?
        {
            let write = WriteRange::new(if is_append { 0 } else { offset }, data);
            let writes = [write.map_err(convert_error)?];
            file.write_ranges(mode, &writes).await.map_err(convert_error)?
        } else {
            let mut version = PendingVersion::new(file, mode);
            while let Some((offset, data)) = chunks.try_next().await? {
                version.add_part(offset, data).await?;
            }
            version.commit().await?
        };
        if let Some(descriptor) = append_descriptor {
            let (position, end) = (&self.append_position, commit.previous_size + range.len());
            let result = position
                .correct_after_call(part.caller.thread_id, descriptor, range.end, end)
                .await;
            if let Err(error) = result
                && !self.options.allow_cached_size
            {
                tracing::error!(
                    thread_id = part.caller.thread_id,
                    "an append is stored but fails, because the mount cannot set the position \
                     ({error}); pass --allow-cached-size if no program uses it"
                );
                return Err(Errno::EIO);
            }
        }
        Ok(range)
    }
}

/// Streams the offset and the data of each chunk of a call that writes `range`.
async fn read_call_data(
    mut buffers: CallerBuffers,
    range: ByteRange,
    first_part: Bytes,
) -> Result<impl Stream<Item = Result<(u64, Bytes)>>> {
    let get_length = move |offset: u64| (range.end - offset).min(MAX_REQUEST_BYTES.into()) as usize;
    let first_chunk = complete_chunk(&mut buffers, first_part, get_length(range.start)).await?;
    let offsets = (range.start..range.end).step_by(MAX_REQUEST_BYTES as usize).skip(1);
    let reads = stream::iter(offsets).map(move |offset| {
        let read = buffers.read_bytes(get_length(offset));
        async move { Ok((offset, read.await?.into())) }
    });
    Ok(stream::iter([Ok((range.start, first_chunk))]).chain(reads.buffered(MAX_CONCURRENT_COPIES)))
}

/// Returns the next `length` bytes of `buffers`, of which the kernel has sent `known_prefix`.
async fn complete_chunk(
    buffers: &mut CallerBuffers,
    known_prefix: Bytes,
    length: usize,
) -> Result<Bytes> {
    if buffers.count_bytes() <= known_prefix.len() as u64 {
        return Ok(known_prefix);
    }
    let (skipped, overlap) =
        known_prefix.split_at(known_prefix.len().saturating_sub(OVERLAP_BYTES));
    buffers.skip_bytes(skipped.len());
    let data = buffers.read_bytes(length - skipped.len()).await?;
    if !data.starts_with(overlap) {
        tracing::error!("refusing a write whose buffer differs from its first request");
        return Err(Errno::EIO);
    }
    Ok([skipped, &data].concat().into())
}
