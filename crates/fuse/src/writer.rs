//! A writable descriptor. It keeps each system call whole, although the kernel splits large ones.
//!
//! The parts of a call arrive one after another from its thread. Those of a write are uploaded as
//! they arrive, and the last one commits them all. Those of a read come from one pinned version.

use std::sync::OnceLock;

use bytes::Bytes;
use fuser::Errno;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use piecelog_client::{ByteRange, File, TransactionMode, VersionSelector, WriteRange};
use rustc_hash::FxHashMap;

use crate::attributes::VersionStatus;
use crate::batch::{Batch, PendingVersion};
use crate::error::{Result, convert_error};
use crate::mount::MountOptions;
use crate::prefetch::Prefetcher;
use crate::system_call::{SystemCall, inspect_call};

/// One write request from the kernel.
pub(crate) struct WritePart {
    pub(crate) thread_id: u32,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    pub(crate) is_append: bool,
}

pub(crate) struct Writer {
    allow_split_calls: bool,
    /// The unfinished call of each thread.
    writes: Mutex<FxHashMap<u32, WriteCall>>,
    reads: Mutex<FxHashMap<u32, ReadCall>>,
    batch: Option<tokio::sync::Mutex<Batch>>,
    /// If a later part of a call fails, the kernel reports the earlier parts as a short write,
    /// although they were discarded. Every further write, fsync and close then returns this error.
    failure: OnceLock<Errno>,
}

struct WriteCall {
    /// The offsets of the parts that are still to come.
    remainder: ByteRange,
    mode: TransactionMode,
    /// The parts so far, unless the mount batches writes.
    version: Option<PendingVersion>,
    /// The parts so far, which join the batch only when they are complete.
    batch_parts: Vec<(u64, Bytes)>,
}

struct ReadCall {
    remainder: ByteRange,
    prefetcher: Prefetcher,
}

impl Writer {
    pub(crate) fn new(options: MountOptions) -> Self {
        Self {
            allow_split_calls: options.allow_split_calls,
            writes: Mutex::default(),
            reads: Mutex::default(),
            batch: options.batch_writes.then(Default::default),
            failure: OnceLock::new(),
        }
    }

    pub(crate) async fn write_part(&self, file: &File, part: WritePart) -> Result<()> {
        self.check_failure()?;
        let unfinished_call = self.writes.lock().remove(&part.thread_id);
        if let Some(call) = unfinished_call {
            let result = self.continue_write(file, call, part).await;
            return result.map_err(|number| *self.failure.get_or_init(|| number));
        }
        let call = self.begin_write(&part).await?;
        if call.remainder.len() > part.data.len() as u64 || self.batch.is_some() {
            return self.continue_write(file, call, part).await;
        }
        let offset = if call.mode == TransactionMode::Append { 0 } else { part.offset };
        let range = WriteRange::new(offset, part.data).map_err(convert_error)?;
        file.write_ranges(call.mode, &[range]).await.map(drop).map_err(convert_error)
    }

    pub(crate) async fn read_part(
        &self,
        file: &File,
        thread_id: u32,
        offset: u64,
        length: u64,
    ) -> Result<Bytes> {
        let unfinished_call = self.reads.lock().remove(&thread_id);
        let mut call = match unfinished_call.filter(|call| call.remainder.start == offset) {
            Some(call) => call,
            None => {
                self.commit_batch().await?;
                let byte_count = self.describe_call(thread_id, offset, length).await?.byte_count;
                if byte_count == length {
                    return Ok(file.read(offset, length).await.map_err(convert_error)?.data);
                }
                let snapshot = file.pin(VersionSelector::Latest).await.map_err(convert_error)?;
                let remainder = ByteRange::new(offset, offset + byte_count);
                ReadCall { remainder, prefetcher: Prefetcher::for_range(snapshot, remainder) }
            }
        };
        let data = call.prefetcher.read_range(offset, length).await?;
        call.remainder.start += length;
        if data.len() as u64 == length && !call.remainder.is_empty() {
            self.reads.lock().insert(thread_id, call);
        }
        Ok(data)
    }

    /// Succeeds only if every write that has returned is durable.
    pub(crate) async fn flush_writes(&self, thread_id: u32) -> Result<()> {
        // The thread was killed during the call, or the rest of its buffer was not readable.
        let abandoned_call = self.writes.lock().remove(&thread_id);
        self.commit_batch().await?;
        self.check_failure()?;
        if abandoned_call.is_some() { Err(Errno::EIO) } else { Ok(()) }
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

    fn check_failure(&self) -> Result<()> {
        self.failure.get().copied().map_or(Ok(()), Err)
    }

    async fn describe_call(&self, thread_id: u32, offset: u64, length: u64) -> Result<SystemCall> {
        inspect_call(thread_id, offset, length).await.or_else(|error| {
            if self.allow_split_calls {
                return Ok(SystemCall::new(length));
            }
            tracing::error!(
                thread_id,
                "refusing a call whose length is unknown ({error}); give the mount CAP_SYS_PTRACE, \
                 or pass --allow-split-calls"
            );
            Err(Errno::EPERM)
        })
    }

    async fn begin_write(&self, part: &WritePart) -> Result<WriteCall> {
        let call = self.describe_call(part.thread_id, part.offset, part.data.len() as u64).await?;
        let remainder =
            ByteRange::from_offset(part.offset, call.byte_count).map_err(|_| Errno::EFBIG)?;
        let is_append = part.is_append || call.is_append;
        let mode = if is_append { TransactionMode::Append } else { TransactionMode::Write };
        Ok(WriteCall { remainder, mode, version: None, batch_parts: Vec::new() })
    }

    async fn continue_write(
        &self,
        file: &File,
        mut call: WriteCall,
        part: WritePart,
    ) -> Result<()> {
        let WritePart { thread_id, offset, data, .. } = part;
        if offset != call.remainder.start || data.len() as u64 > call.remainder.len() {
            tracing::error!(thread_id, offset, ?call.remainder, "a write ended before its last part");
            return Err(Errno::EIO);
        }
        call.remainder.start += data.len() as u64;
        if self.batch.is_some() {
            call.batch_parts.push((offset, data));
        } else {
            let version = call.version.get_or_insert_with(|| PendingVersion::new(file, call.mode));
            version.add_part(offset, data).await?;
        }

        if !call.remainder.is_empty() {
            self.writes.lock().insert(thread_id, call);
        } else if let Some(version) = call.version {
            version.commit().await?;
        } else if let Some(batch) = &self.batch {
            batch.lock().await.add_call(file, call.mode, call.batch_parts).await?;
        }
        Ok(())
    }
}
