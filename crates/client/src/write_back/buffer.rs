//! The state of one delegation, without I/O.
//!
//! Writes collect in the open batch, and one earlier batch at a time is committed as one version.
//! Invariant: each byte of the latest content is in `content`, or else in the committed version, or
//! else zero.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::log::PinnedVersion;
use piecelog_proto::{ByteRange, Result, Version};
use rangemap::RangeSet;
use tokio::time::Instant;

use super::Writer;
use super::content::{Content, compute_charge};
use crate::RequiredLocks;

/// A batch is committed once it has this age or this size. Writers wait while it has the maximum size.
const MAX_BATCH_AGE: Duration = Duration::from_millis(200);
const FULL_BATCH_BYTES: u64 = 4 << 20;
const MAX_BATCH_BYTES: u64 = 16 << 20;
/// A file that is also read keeps this much committed data.
const MAX_CACHED_BYTES: u64 = 64 << 20;
/// A delegation that is not used for this long is released, so that a later failure delays nobody.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    Acquiring,
    Active,
    /// The buffer serves no more calls. It commits its batches, and then releases the delegation.
    Ending,
    Ended,
}

#[derive(Default)]
pub(super) struct Batch {
    ranges: RangeSet<u64>,
    charged_bytes: u64,
    /// The time of the first write.
    start_time: Option<Instant>,
    /// Every write of the batch requires exactly these.
    pub locks: RequiredLocks,
    writers: Vec<Arc<Writer>>,
}

pub(super) struct Buffer {
    pub phase: Phase,
    /// Until then, no other client can have used the file.
    pub expiry_time: Instant,
    use_time: Instant,
    pub committed: PinnedVersion,
    pub size: u64,
    pub content: Content,
    /// An upper bound of the memory of `content`.
    pub charged_bytes: u64,
    /// Rises whenever `content` loses an extent that it has had.
    pub eviction_count: u64,
    has_reads: bool,
    pub open_batch: Batch,
    /// The batch that is being committed, and the size of the file after it.
    pub running_batch: Option<(Batch, u64)>,
    /// The number of batches that have been committed or lost.
    pub ended_batch_count: u64,
    /// Whether a call waits for the commit of the open batch.
    is_commit_requested: bool,
}

impl Buffer {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            phase: Phase::Acquiring,
            expiry_time: now,
            use_time: now,
            committed: PinnedVersion { version: Version(0), size: 0 },
            size: 0,
            content: Content::default(),
            charged_bytes: 0,
            eviction_count: 0,
            has_reads: false,
            open_batch: Batch::default(),
            running_batch: None,
            ended_batch_count: 0,
            is_commit_requested: false,
        }
    }

    pub(super) fn is_usable(&self, now: Instant) -> bool {
        self.phase == Phase::Active && now < self.expiry_time
    }

    pub(super) fn record_grant(
        &mut self,
        latest: PinnedVersion,
        expiry_time: Instant,
        now: Instant,
    ) {
        (self.committed, self.size) = (latest, latest.size);
        (self.expiry_time, self.use_time) = (expiry_time, now);
        self.phase = self.phase.max(Phase::Active);
    }

    /// Returns whether the open batch can take a write that requires `locks`.
    pub(super) fn has_space(&self, locks: &RequiredLocks, is_memory_low: bool) -> bool {
        // If a revoked lock fails the running batch, it must lose only writes that require that lock.
        if self.running_batch.as_ref().is_some_and(|(batch, _)| !locks.has_holders(&batch.locks)) {
            return false;
        }
        let batch = &self.open_batch;
        batch.start_time.is_none()
            || !is_memory_low
                && batch.charged_bytes < MAX_BATCH_BYTES
                && batch.locks.has_same_holders(locks)
    }

    /// Returns whether the time of the next commit has changed.
    pub(super) fn add_write(
        &mut self,
        writer: &Arc<Writer>,
        locks: &RequiredLocks,
        range: ByteRange,
        chunks: &[Bytes],
        now: Instant,
    ) -> bool {
        let batch = &mut self.open_batch;
        let (is_first, was_full) =
            (batch.start_time.is_none(), batch.charged_bytes >= FULL_BATCH_BYTES);
        if is_first {
            (batch.start_time, batch.locks) = (Some(now), locks.clone());
        }
        if !batch.writers.iter().any(|other| Arc::ptr_eq(other, writer)) {
            writer.begin_batch();
            batch.writers.push(writer.clone());
        }
        batch.ranges.insert(range.start..range.end);
        let mut offset = range.start;
        for chunk in chunks {
            batch.charged_bytes += compute_charge(chunk);
            self.charged_bytes += compute_charge(chunk);
            self.content.insert_data(offset, chunk.clone());
            offset += chunk.len() as u64;
        }
        (self.size, self.use_time) = (self.size.max(range.end), now);
        is_first || !was_full && batch.charged_bytes >= FULL_BATCH_BYTES
    }

    /// Returns the part of the committed version that a read of `range` needs.
    pub(super) fn begin_read(&mut self, range: ByteRange, now: Instant) -> Option<ByteRange> {
        (self.has_reads, self.use_time) = (true, now);
        let gaps = self.content.list_gaps(range.intersect(ByteRange::new(0, self.committed.size)));
        gaps.into_iter().reduce(ByteRange::span)
    }

    /// Adds `data` of a version that was the committed one after the last eviction.
    pub(super) fn add_committed_data(&mut self, offset: u64, data: &Bytes) {
        self.charged_bytes += data.len() as u64;
        for gap in self.content.list_gaps(ByteRange::new(offset, offset + data.len() as u64)) {
            let part = data.slice((gap.start - offset) as usize..(gap.end - offset) as usize);
            self.content.insert_data(gap.start, part);
            self.charged_bytes += compute_charge(&Bytes::new());
        }
    }

    pub(super) fn is_cache_full(&self, is_memory_low: bool) -> bool {
        is_memory_low || self.charged_bytes > MAX_CACHED_BYTES
    }

    /// Discards the committed data, unless reads may need it and there is memory for it.
    pub(super) fn trim_cache(&mut self, is_memory_low: bool) {
        if self.running_batch.is_none() && (!self.has_reads || self.is_cache_full(is_memory_low)) {
            self.content.retain_ranges(&self.open_batch.ranges);
            self.charged_bytes = self.open_batch.charged_bytes;
            self.eviction_count += 1;
        }
    }

    /// Returns the value of `ended_batch_count` at which all present writes have ended.
    pub(super) fn request_commit(&mut self) -> u64 {
        let has_open_batch = self.open_batch.start_time.is_some();
        self.is_commit_requested |= has_open_batch;
        self.ended_batch_count + u64::from(self.running_batch.is_some()) + u64::from(has_open_batch)
    }

    /// Returns when the open batch must be committed, or if it is empty, when the delegation must end.
    pub(super) fn get_due_time(&self) -> Instant {
        let is_urgent = self.phase == Phase::Ending
            || self.is_commit_requested
            || self.open_batch.charged_bytes >= FULL_BATCH_BYTES;
        match self.open_batch.start_time {
            _ if is_urgent => self.use_time,
            Some(start_time) => start_time + MAX_BATCH_AGE,
            None => self.use_time + IDLE_TIMEOUT,
        }
    }

    /// Closes the open batch, and returns its data and its locks. Returns `None` if it is empty.
    pub(super) fn begin_commit(&mut self) -> Option<(Vec<(u64, Bytes)>, RequiredLocks)> {
        self.open_batch.start_time?;
        self.is_commit_requested = false;
        let (batch, _) = self.running_batch.insert((mem::take(&mut self.open_batch), self.size));
        let ranges = batch.ranges.iter().map(|range| ByteRange::new(range.start, range.end));
        Some((
            ranges.flat_map(|range| self.content.iter_parts(range)).collect(),
            batch.locks.clone(),
        ))
    }

    /// A failure also loses the open batch, whose writes may depend on the failed ones.
    pub(super) fn end_commit(&mut self, result: Result<Version>, is_memory_low: bool) {
        let (batch, size) = self.running_batch.take().expect("a commit is running");
        let mut batches = vec![batch];
        match result {
            Ok(version) => self.committed = PinnedVersion { version, size },
            Err(_) => {
                batches.push(mem::take(&mut self.open_batch));
                self.phase = Phase::Ending;
            }
        }
        self.ended_batch_count += batches.len() as u64;
        let result = result.map(drop);
        batches
            .iter()
            .flat_map(|batch| &batch.writers)
            .for_each(|writer| writer.end_batch(&result));
        self.trim_cache(is_memory_low);
    }
}
