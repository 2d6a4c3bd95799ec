//! A writable descriptor. It keeps each system call whole, although the kernel splits large ones.
//!
//! The parts of a call arrive one after another from its thread. The first part performs the whole
//! call, because the kernel reports a failure of any later part as a short transfer of the earlier
//! ones. A write takes its data from the caller's memory, and a read keeps its data in the mount's.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use piecelog_client::{
    BufferedFile, ByteRange, ErrorKind, File, MAX_BUFFERED_CALL_BYTES, TransactionMode,
    VersionSelector,
};

use crate::caller::Caller;
use crate::caller::append_position::AppendPosition;
use crate::caller::memory::CallerBuffers;
use crate::caller::short_counts::correct_short_call;
use crate::caller::stop::has_debugger;
use crate::caller::system_call::{
    Direction, MAX_REQUEST_BYTES, Request, SystemCall, inspect_call, is_truncating,
};
use crate::caller::thread_status::find_file_size_limit;
use crate::error::{
    Result, convert_attempt_error, convert_error, convert_read_error, repeat_attempts,
};
use crate::files::pending_version::PendingVersion;
use crate::files::saved_writes::{SavedWrite, SavedWrites};
use crate::files::unfinished_calls::{UnfinishedCall, UnfinishedCalls};
use crate::options::MountOptions;

/// The number of chunks of one call that are copied from the caller's memory at a time.
const MAX_CONCURRENT_COPIES: usize = 4;
/// This much of the first request is compared with the caller's memory.
const OVERLAP_BYTES: usize = 4096;

/// One write request from the kernel.
pub(crate) struct WritePart {
    pub(crate) request_id: u64,
    /// Whether a killed mount has received the request.
    pub(crate) is_resent: bool,
    pub(crate) caller: Caller,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    pub(crate) is_append: bool,
    /// Whether the call must be durable when it returns. The kernel sends no `fsync` after direct I/O.
    pub(crate) is_synchronous: bool,
    /// The size that the kernel has of the file.
    pub(crate) cached_size: u64,
}

impl WritePart {
    fn describe_request(&self) -> Request {
        let Self { caller, offset, is_append: has_append_flag, .. } = *self;
        let (direction, length) = (Direction::Write, self.data.len() as u64);
        Request { caller, direction, offset, length, has_append_flag }
    }
}

pub(crate) struct Writer {
    options: MountOptions,
    timeout: Duration,
    calls: UnfinishedCalls,
    saved: SavedWrites,
    /// Set by the first read or write with `--write-back`.
    buffered: OnceLock<BufferedFile>,
    failures: Mutex<WriteFailures>,
    pub(crate) is_writable: bool,
    pub(crate) append_position: Arc<AppendPosition>,
}

/// The failed writes of an open file.
#[derive(Clone, Copy, Default)]
struct WriteFailures {
    has_any: bool,
    /// Whether buffered writes were lost in a crash of the mount. Every later call then fails.
    has_lost_buffer: bool,
    /// The error of every close. A child closes its inherited descriptors at `execve`, where nobody
    /// receives an error, so a close does not clear it.
    close_error: Option<Errno>,
    /// The error of the next `fsync`. As on Linux, a later one succeeds.
    sync_error: Option<Errno>,
}

/// Reads `range` from the latest version. It fails if the locks that bind `file` were lost by then.
async fn fetch_chunks(
    file: &File,
    buffered: Option<&BufferedFile>,
    range: ByteRange,
) -> piecelog_client::Result<VecDeque<Bytes>> {
    let chunks = if let Some(buffered) = buffered
        && let Some(data) = buffered.read_buffer(range).await?
    {
        [data].into()
    } else if range.len() <= MAX_REQUEST_BYTES.into() {
        [file.read(range.start, range.len()).await?.data].into()
    } else {
        let snapshot = file.pin(VersionSelector::Latest).await?;
        snapshot.scan(range.start, range.len()).try_collect().await?
    };
    file.get_required_locks().confirm_locks().await.map(|()| chunks)
}

impl Writer {
    pub(crate) fn new(
        options: MountOptions,
        timeout: Duration,
        device: u64,
        saved: SavedWrites,
        is_writable: bool,
    ) -> Self {
        Self {
            options,
            timeout,
            calls: UnfinishedCalls::default(),
            buffered: OnceLock::new(),
            failures: Mutex::default(),
            saved,
            is_writable,
            append_position: Arc::new(AppendPosition::new(device)),
        }
    }

    /// Only the first part of a call calls `bind_file`. Returns the end of the data of an append.
    pub(crate) async fn write_part(
        &self,
        bind_file: impl FnOnce() -> File,
        part: WritePart,
    ) -> Result<Option<u64>> {
        let write = async {
            self.require_intact_buffer()?;
            let inherited = self.saved.take_inherited(part.caller.thread_id);
            let has_predecessor = inherited.is_some();
            let (call, needs_correction) = match self.find_stored_call(&part, inherited).await? {
                // The kill of the predecessor has also ended its correction.
                Some(call) => (call, has_predecessor),
                // The predecessor may have buffered and committed it.
                None if part.is_resent && self.saved.find_buffer_state().is_some() => {
                    return Err(Errno::EIO);
                }
                None => (self.store_call(&bind_file(), &part).await?, true),
            };
            // A successor refuses a resent request of such an open, unless it finds its commit.
            if call.get_range().len() > part.data.len() as u64
                || self.saved.find_buffer_state().is_none()
            {
                self.saved.save_stored_call(part.request_id, &call);
            }
            if needs_correction {
                self.correct_result(&call).await?;
            }
            let append_end = call.append_offset.map(|offset| offset + call.get_range().len());
            self.calls.keep_call(call);
            Ok(append_end)
        };
        write.await.inspect_err(|&error| self.record_failure(error))
    }

    fn get_buffered_file(&self, file: &File) -> Option<&BufferedFile> {
        let create_file = || BufferedFile::new(file, self.saved.observe_buffer());
        self.options.write_back.then(|| self.buffered.get_or_init(create_file))
    }

    pub(crate) fn is_buffered(&self) -> bool {
        self.buffered.get().is_some_and(BufferedFile::has_delegation)
    }

    fn require_intact_buffer(&self) -> Result<()> {
        if self.failures.lock().has_lost_buffer { Err(Errno::EIO) } else { Ok(()) }
    }

    pub(crate) fn find_buffer_loss(&self) -> Option<Errno> {
        let find_failure = || self.buffered.get()?.get_failure().err().map(convert_error);
        self.require_intact_buffer().err().or_else(find_failure)
    }

    /// Must precede the response to `close` and `fsync`.
    pub(crate) async fn commit_writes(&self) {
        let commit = async {
            self.require_intact_buffer()?;
            let Some(buffered) = self.buffered.get() else { return Ok(()) };
            buffered.commit_writes().await.map_err(convert_error)
        };
        commit.await.unwrap_or_else(|error| self.record_failure(error));
    }

    /// Should precede each change that is committed directly, which would otherwise wait for a recall.
    pub(crate) async fn release_delegation(&self) -> Result<()> {
        self.require_intact_buffer()?;
        let Some(buffered) = self.buffered.get() else { return Ok(()) };
        buffered.release_delegation().await.map_err(convert_error)
    }

    /// Takes over the failure and the writes of a killed mount.
    pub(crate) async fn restore_writes(&self, file: &File) {
        self.saved.find_failure().inspect(|&error| self.record_failure(error));
        if self.saved.find_buffer_state() == Some(true) {
            tracing::error!(file = %file.key().id, "buffered writes may be lost in the crash of the mount");
            self.failures.lock().has_lost_buffer = true;
            self.record_failure(Errno::EIO);
        }
        self.saved.inherit_writes(file).await;
    }

    /// Returns the stored call to which `part` belongs, advanced beyond it. `inherited` is the last write
    /// of its thread that a killed mount has saved.
    async fn find_stored_call(
        &self,
        part: &WritePart,
        inherited: Option<SavedWrite>,
    ) -> Result<Option<UnfinishedCall>> {
        match inherited {
            Some(write) if write.request_id == part.request_id => {
                return if write.pending_commit.is_none() {
                    Ok(Some(write.call))
                } else {
                    Err(Errno::EIO)
                };
            }
            Some(SavedWrite { call, pending_commit: None, .. }) => self.calls.keep_call(call),
            _ => {}
        }
        // All threads outside the PID namespace have the ID 0, and replace each other's saved writes.
        if part.is_resent && part.caller.thread_id == 0 {
            return Err(Errno::EIO);
        }
        let request = part.describe_request();
        let Some(mut call) = self.calls.take_continued_call(request).await else { return Ok(None) };
        let stored_data = call.take_part(request.length);
        let is_new = is_new_append(&stored_data, &part.data, &call.arguments.buffers).await;
        Ok((!is_new).then_some(call))
    }

    /// Makes `fsync` and `close` fail too, because some libraries ignore the result of a write.
    pub(crate) fn record_failure(&self, error: Errno) {
        let mut failures = self.failures.lock();
        failures.has_any = true;
        // A local file system would refuse such arguments too.
        if !matches!(error, Errno::EFAULT | Errno::EFBIG | Errno::EINVAL) {
            (failures.close_error, failures.sync_error) = (Some(error), Some(error));
            self.saved.save_failure(error);
        }
    }

    pub(crate) fn take_sync_error(&self) -> Result<()> {
        self.failures.lock().sync_error.take().map_or(Ok(()), Err)
    }

    pub(crate) fn get_close_error(&self) -> Result<()> {
        self.failures.lock().close_error.map_or(Ok(()), Err)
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
        let has_failed_write = self.failures.lock().has_any;
        self.release_delegation().await?;
        match is_truncating(caller, size).await {
            Ok(true) => Ok(()),
            Err(error) if !has_failed_write => {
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
    ) -> Result<Bytes> {
        let request =
            Request { caller, direction: Direction::Read, offset, length, has_append_flag: false };
        let mut call = match self.calls.take_continued_call(request).await {
            Some(call) => call,
            None => {
                let arguments = self.describe_call(request).await?;
                let arguments = arguments.unwrap_or_else(|| SystemCall::from_request(length));
                let remainder = ByteRange::new(offset, offset + arguments.byte_count);
                self.require_intact_buffer()?;
                let attempt = || {
                    fetch_chunks(file, self.get_buffered_file(file), remainder).map_err(|error| {
                        match error.kind {
                            // An outage has ended the pin of the version.
                            ErrorKind::VersionExpired => Errno::EAGAIN,
                            _ => convert_read_error(error),
                        }
                    })
                };
                let chunks = repeat_attempts(self.timeout, Errno::ETIMEDOUT, attempt).await?;
                UnfinishedCall {
                    first_request: request,
                    arguments,
                    remainder,
                    chunks,
                    append_offset: None,
                }
            }
        };
        let data = call.take_part(length);
        if data.len() as u64 == length {
            self.calls.keep_call(call);
        }
        Ok(data)
    }

    /// Discards the remainder of any call during which `thread_id` was killed.
    pub(crate) fn forget_call(&self, thread_id: u32) {
        self.calls.remove_call(thread_id);
        self.saved.forget_thread(thread_id);
    }

    /// Returns `None` for an unknown call that the options accept.
    async fn describe_call(&self, request: Request) -> Result<Option<SystemCall>> {
        inspect_call(request).await.map(Some).or_else(|error| {
            self.options.accept_unknown_call(request.caller.thread_id, &error).map(|()| None)
        })
    }

    /// Stores the whole call that begins with `part`, and returns it advanced beyond that.
    async fn store_call(&self, file: &File, part: &WritePart) -> Result<UnfinishedCall> {
        let request = part.describe_request();
        let arguments = self.describe_call(request).await?;
        let is_append =
            arguments.as_ref().and_then(|call| call.is_append).unwrap_or(part.is_append);
        let mode = match (is_append, &arguments) {
            (true, _) => TransactionMode::Append,
            (false, None) if part.offset == part.cached_size => {
                select_ambiguous_mode(file, part).await?
            }
            (false, _) => TransactionMode::Write,
        };
        let arguments = arguments.unwrap_or_else(|| SystemCall::from_request(request.length));
        let range = compute_call_range(request, arguments.byte_count)?;
        let mut call = UnfinishedCall {
            first_request: request,
            arguments,
            remainder: ByteRange::new(range.start + request.length, range.end),
            chunks: VecDeque::new(),
            append_offset: is_append.then_some(0),
        };
        if is_append && call.arguments.moved_descriptor.is_some() {
            self.require_append_position(file, request).await?;
        }
        let file = self.saved.observe_commits(file, part.request_id, &call);
        let buffered = self.get_buffered_file(&file).filter(|_| {
            !part.is_synchronous
                && range.len() <= MAX_BUFFERED_CALL_BYTES
                && !matches!(mode, TransactionMode::WriteIfUnchangedSince(_))
        });
        if buffered.is_none() {
            self.release_delegation().await?;
        }
        let attempt = || try_commit(&file, buffered, mode, &call, part.data.clone());
        let (offset, chunks) = repeat_attempts(self.timeout, Errno::EIO, attempt).await?;
        call.record_offset(offset);
        (call.remainder, call.chunks) = (range, chunks);
        call.take_part(request.length);
        Ok(call)
    }

    /// Refuses an append at the kernel's offset of `request` if its position would stay wrong.
    async fn require_append_position(&self, file: &File, request: Request) -> Result<()> {
        let thread_id = request.caller.thread_id;
        if self.options.allow_cached_size
            || !has_debugger(thread_id)
            || file.stat().await.map_err(convert_error)?.size == request.offset
        {
            return Ok(());
        }
        tracing::error!(
            thread_id,
            "refusing an append after that of another writer, because its caller has a debugger; \
             pass --allow-cached-size if no program uses the position after an append"
        );
        Err(Errno::EPERM)
    }

    /// Corrects the count and the position that the kernel computes for the stored `call`.
    async fn correct_result(&self, call: &UnfinishedCall) -> Result<()> {
        let (thread_id, range) = (call.first_request.caller.thread_id, call.get_range());
        if let Some((descriptor, offset)) = call.arguments.moved_descriptor.zip(call.append_offset)
        {
            let end = offset + range.len();
            match self.append_position.correct_after_call(thread_id, descriptor, range, end).await {
                Ok(true) => return Ok(()),
                Err(error) if !self.options.allow_cached_size => {
                    tracing::error!(
                        thread_id,
                        "an append is stored but fails, because the mount cannot set the position \
                         ({error}); pass --allow-cached-size if no program uses it"
                    );
                    return Err(Errno::EIO);
                }
                Ok(false) | Err(_) => {}
            }
        }
        complete_byte_count(call).await;
        Ok(())
    }
}

/// Returns the mode for a `part` of an unknown call at the kernel's cached size. With `RWF_APPEND`, an
/// append has the same request, so the part is stored only if both calls would have the same effect.
async fn select_ambiguous_mode(file: &File, part: &WritePart) -> Result<TransactionMode> {
    let status = file.stat().await.map_err(convert_error)?;
    if status.size == part.offset {
        return Ok(TransactionMode::WriteIfUnchangedSince(status.version));
    }
    tracing::error!(
        thread_id = part.caller.thread_id,
        "refusing an unknown call that may write at offset {} or append at {}; give the mount \
         CAP_SYS_PTRACE, or append with O_APPEND",
        part.offset,
        status.size
    );
    Err(Errno::EPERM)
}

/// Returns the range that the kernel transfers in a call of `byte_count` that begins with `request`.
fn compute_call_range(request: Request, mut byte_count: u64) -> Result<ByteRange> {
    if byte_count > request.length
        && let Some(limit) = find_file_size_limit(request.caller.thread_id)?
    {
        byte_count = limit.saturating_sub(request.offset).clamp(request.length, byte_count);
    }
    ByteRange::from_offset(request.offset, byte_count).map_err(|_| Errno::EFBIG)
}

/// Commits `call`, whose first request has `first_part`, or passes it to `buffered`. It returns the offset
/// and the data of an append.
async fn try_commit(
    file: &File,
    buffered: Option<&BufferedFile>,
    mode: TransactionMode,
    call: &UnfinishedCall,
    first_part: Bytes,
) -> Result<(u64, VecDeque<Bytes>)> {
    let (range, is_append) = (call.get_range(), mode == TransactionMode::Append);
    let mut appended_chunks = VecDeque::new();
    let mut chunks = read_call_data(call.arguments.buffers.clone(), range, first_part)
        .await?
        .inspect_ok(|(_, data)| appended_chunks.extend(is_append.then(|| data.clone())));
    if let Some(buffered) = buffered {
        let chunks: Vec<Bytes> = chunks.map_ok(|(_, data)| data).try_collect().await?;
        let write = buffered.write_chunks(file, (!is_append).then_some(range.start), &chunks);
        return Ok((write.await.map_err(convert_attempt_error)?, appended_chunks));
    }
    let mut version = PendingVersion::new(file, mode);
    while let Some((offset, data)) = chunks.try_next().await? {
        version.add_part(offset, data).await?;
    }
    drop(chunks);
    Ok((version.commit().await?.previous_size, appended_chunks))
}

/// Makes the stored `call` return its whole length. The kernel would end it at the first later part
/// whose buffer has become inaccessible.
async fn complete_byte_count(call: &UnfinishedCall) {
    let (request, range) = (call.first_request, call.get_range());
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
