//! A writable descriptor. It keeps each system call whole, although the kernel splits large ones.
//!
//! The parts of a call arrive one after another from its thread. The first part performs the whole
//! call, because the kernel reports a failure of any later part as a short transfer of the earlier
//! ones. A write takes its data from the caller's memory, and a read keeps its data in the mount's.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use fuser::Errno;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use piecelog_client::{ByteRange, File, TransactionMode, VersionSelector, WriteRange};

use crate::caller::Caller;
use crate::caller::append_position::AppendPosition;
use crate::caller::memory::CallerBuffers;
use crate::caller::short_counts::correct_short_call;
use crate::caller::stop::CallerStop;
use crate::caller::system_call::{
    Direction, MAX_REQUEST_BYTES, Request, SystemCall, inspect_call, is_truncating,
};
use crate::caller::thread_status::find_file_size_limit;
use crate::error::{Result, convert_error, convert_read_error};
use crate::files::ChangeGuard;
use crate::files::pending_version::PendingVersion;
use crate::files::unfinished_calls::{UnfinishedCall, UnfinishedCalls};
use crate::kernel_cache::shutdown::Shutdown;
use crate::options::MountOptions;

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
    calls: UnfinishedCalls,
    has_failed_write: AtomicBool,
    pub(crate) is_writable: bool,
    pub(crate) append_position: Arc<AppendPosition>,
}

/// Reads `range` from the latest version. It fails if the locks that bind `file` were lost by then.
async fn fetch_chunks(file: &File, range: ByteRange) -> piecelog_client::Result<VecDeque<Bytes>> {
    let chunks = if range.len() <= MAX_REQUEST_BYTES.into() {
        [file.read(range.start, range.len()).await?.data].into()
    } else {
        let snapshot = file.pin(VersionSelector::Latest).await?;
        snapshot.scan(range.start, range.len()).try_collect().await?
    };
    file.confirm_lease().await.map(|()| chunks)
}

impl Writer {
    pub(crate) fn new(options: MountOptions, device: u64, is_writable: bool) -> Self {
        Self {
            options,
            calls: UnfinishedCalls::default(),
            has_failed_write: AtomicBool::new(false),
            is_writable,
            append_position: Arc::new(AppendPosition::new(device)),
        }
    }

    /// Only the first part of a call awaits `file`.
    pub(crate) async fn write_part(
        &self,
        file: impl Future<Output = Result<(File, impl ChangeGuard)>>,
        part: WritePart,
        shutdown: &Shutdown,
    ) -> Result<()> {
        let WritePart { caller, offset, data, is_append: has_append_flag } = part;
        let (direction, length) = (Direction::Write, data.len() as u64);
        let request = Request { caller, direction, offset, length, has_append_flag };
        if let Some(mut call) = self.calls.take_continued_call(request).await
            && !is_new_append(&call.take_part(length), &data, &call.arguments.buffers).await
        {
            self.calls.keep_call(call);
            return Ok(());
        }
        let _guard = shutdown.admit_request()?;
        let result = async {
            let (file, locks) = file.await?;
            self.store_call(&file, request, data, locks, shutdown).await
        }
        .await;
        self.has_failed_write.fetch_or(result.is_err(), Relaxed);
        let mut call = result?;
        call.take_part(length);
        self.calls.keep_call(call);
        Ok(())
    }

    /// Fails unless `caller` has asked for `size`. After a failed asynchronous write, the kernel
    /// truncates the file to its cached size, which would remove the bytes of other writers.
    /// `may_be_rollback` decides about an unknown caller, whose write may have failed without a request.
    pub(crate) async fn require_explicit_truncation(
        &self,
        caller: Caller,
        size: u64,
        may_be_rollback: impl Future<Output = Result<bool>>,
    ) -> Result<()> {
        match is_truncating(caller, size).await {
            Ok(true) => Ok(()),
            Err(error) if !self.has_failed_write.load(Relaxed) => {
                self.options.accept_unknown_call(caller.thread_id, &error)?;
                if may_be_rollback.await? { Err(Errno::EPERM) } else { Ok(()) }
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
        let request =
            Request { caller, direction: Direction::Read, offset, length, has_append_flag: false };
        let (_guard, mut call) = match self.calls.take_continued_call(request).await {
            Some(call) => (None, call),
            None => {
                let guard = shutdown.admit_request()?;
                let arguments = self.describe_call(request).await?;
                let remainder = ByteRange::new(offset, offset + arguments.byte_count);
                let call = UnfinishedCall {
                    first_request: request,
                    arguments,
                    remainder,
                    chunks: fetch_chunks(file, remainder).await.map_err(convert_read_error)?,
                    _token: shutdown.register_call(),
                };
                (Some(guard), call)
            }
        };
        let data = call.take_part(length);
        if data.len() as u64 == length {
            self.calls.keep_call(call);
        }
        Ok(data)
    }

    /// Succeeds only if every write that has returned is durable.
    pub(crate) fn flush_writes(&self, thread_id: u32) -> Result<()> {
        // The thread may have been killed during a call.
        self.calls.remove_call(thread_id);
        Ok(())
    }

    async fn describe_call(&self, request: Request) -> Result<SystemCall> {
        inspect_call(request).await.or_else(|error| {
            self.options.accept_unknown_call(request.caller.thread_id, &error)?;
            Ok(SystemCall::from_request(request.length))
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
            || file.stat().await.map_err(convert_error)?.size == offset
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

    /// Stores the whole call that begins with `request`, whose content is `data`.
    async fn store_call(
        &self,
        file: &File,
        request: Request,
        data: Bytes,
        locks: impl ChangeGuard,
        shutdown: &Shutdown,
    ) -> Result<UnfinishedCall> {
        let Request { caller: Caller { thread_id, .. }, offset, length, .. } = request;
        let arguments = self.describe_call(request).await?;
        let mut byte_count = arguments.byte_count;
        if byte_count > length
            && let Some(limit) = find_file_size_limit(thread_id)?
        {
            byte_count = limit.saturating_sub(offset).clamp(length, byte_count);
        }
        let range = ByteRange::from_offset(offset, byte_count).map_err(|_| Errno::EFBIG)?;
        let is_append = arguments.is_append.unwrap_or(request.has_append_flag);
        let mode = if is_append { TransactionMode::Append } else { TransactionMode::Write };
        let append_descriptor = arguments.moved_descriptor.filter(|_| is_append);
        if append_descriptor.is_some() {
            self.require_append_position(file, thread_id, offset).await?;
        }
        let chunks = read_call_data(arguments.buffers.clone(), range, data).await?;
        let mut call = UnfinishedCall {
            first_request: request,
            arguments,
            remainder: range,
            chunks: VecDeque::new(),
            _token: shutdown.register_call(),
        };
        let mut chunks =
            chunks.inspect_ok(|(_, data)| call.chunks.extend(is_append.then(|| data.clone())));
        let commit = if range.len() <= MAX_REQUEST_BYTES.into()
            && let Some((offset, data)) = chunks.try_next().await?
        {
            let write = WriteRange::new(if is_append { 0 } else { offset }, data);
            let writes = [write.map_err(convert_error)?];
            locks.run_change(file.write_ranges(mode, &writes).map_err(convert_error)).await?
        } else {
            let mut version = PendingVersion::new(file, mode);
            while let Some((offset, data)) = chunks.try_next().await? {
                version.add_part(offset, data).await?;
            }
            locks.run_change(version.commit()).await?
        };
        if let Some(descriptor) = append_descriptor {
            let (position, end) = (&self.append_position, commit.previous_size + range.len());
            let result = position.correct_after_call(thread_id, descriptor, range, end).await;
            if matches!(result, Ok(true)) {
                return Ok(call);
            }
            if let Err(error) = result
                && !self.options.allow_cached_size
            {
                tracing::error!(
                    thread_id,
                    "an append is stored but fails, because the mount cannot set the position \
                     ({error}); pass --allow-cached-size if no program uses it"
                );
                return Err(Errno::EIO);
            }
        }
        complete_byte_count(&call).await;
        Ok(call)
    }
}

/// Makes the stored `call` return its whole length. The kernel would end it at the first later part
/// whose buffer has become inaccessible.
async fn complete_byte_count(call: &UnfinishedCall) {
    let (request, range) = (call.first_request, call.remainder);
    if call.arguments.returns_count && request.length < range.len() {
        let (thread_id, descriptor) = (request.caller.thread_id, call.arguments.moved_descriptor);
        correct_short_call(thread_id, range, range.len() as i64, descriptor, range.end).await;
    }
}

/// Returns whether a request with `data` begins another append from the `buffers` of an abandoned one,
/// which has stored `stored_data` at that offset. That is empty for any other write.
async fn is_new_append(stored_data: &[u8], data: &[u8], buffers: &CallerBuffers) -> bool {
    // The data also differs if another thread modifies the buffers during a call.
    !stored_data.is_empty()
        && stored_data != data
        && buffers.clone().read_bytes(data.len()).await.is_ok_and(|prefix| prefix == data)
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
