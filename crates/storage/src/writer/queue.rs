//! The queues of the writers, and the choice of one for a put.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::{RpcError, format_error};
use piecelog_runtime::Task;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Writer;
use super::batch::{Put, count_queued_bytes};
use crate::StoreOptions;
use crate::appender::{compute_disk_bytes, is_large, needs_volume};
use crate::disk::Disk;
use crate::piece::{Piece, PutCause};

/// A batch computes for about a microsecond per put, on an event loop and under the catalog's lock.
const MAX_JOBS_PER_BATCH: usize = 1024;
/// After a write error, other disks are preferred for this long.
const FAILURE_PENALTY: Duration = Duration::from_secs(5);

pub(super) enum Job {
    Put(Piece, Put),
    /// Is answered after the earlier puts.
    Flush(oneshot::Sender<()>),
    /// Makes an idle writer give up the volumes that hold dead space.
    ReleaseSpace,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum QueueKind {
    SmallPieces,
    MediumPieces,
    LargePieces,
    /// Takes uploads of any size.
    Overflow,
    Background,
}

impl QueueKind {
    /// Each disk has one queue of each of these kinds.
    pub const PRIMARY: [Self; 4] =
        [Self::SmallPieces, Self::MediumPieces, Self::LargePieces, Self::Background];

    fn select(piece: &Piece, cause: PutCause, options: &StoreOptions) -> Self {
        match cause {
            PutCause::Image | PutCause::Repair | PutCause::CorruptPart => Self::Background,
            _ if is_large(piece, options) => Self::LargePieces,
            _ if needs_volume(piece, options) => Self::MediumPieces,
            _ => Self::SmallPieces,
        }
    }
}

pub(super) struct Queue {
    pub disk: Arc<Disk>,
    kind: QueueKind,
    jobs: VecDeque<Job>,
    /// Includes the puts that are being written.
    queued_bytes: u64,
    failure_time: Option<Instant>,
    /// Set by every put, and cleared by the check for idle writers.
    pub has_recent_put: bool,
    /// Whether the writer spaces its batches.
    pub is_paced: bool,
    /// `None` while `task` runs the writer.
    pub idle_writer: Option<Box<Writer>>,
    pub task: Option<Task>,
}

impl Queue {
    pub fn new(disk: Arc<Disk>, kind: QueueKind, writer: Writer) -> Self {
        Self {
            disk,
            kind,
            jobs: VecDeque::new(),
            queued_bytes: 0,
            failure_time: None,
            has_recent_put: false,
            is_paced: false,
            idle_writer: Some(Box::new(writer)),
            task: None,
        }
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    pub fn count_queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    pub fn push_job(&mut self, job: Job) {
        if let Job::Put(piece, _) = &job {
            self.queued_bytes += count_queued_bytes(piece);
            self.has_recent_put = true;
        }
        self.jobs.push_back(job);
    }

    /// Removes the jobs of the next batch. Their bytes count until [`Self::release_bytes`].
    pub fn take_jobs(&mut self) -> Vec<Job> {
        let mut batch_bytes = 0;
        let jobs = self.jobs.iter().take(MAX_JOBS_PER_BATCH).take_while(|job| {
            let has_space = batch_bytes < self.disk.options.max_batch_bytes;
            batch_bytes += if let Job::Put(piece, _) = job { piece.data.len() as u64 } else { 0 };
            has_space
        });
        let job_count = jobs.count();
        self.jobs.drain(..job_count).collect()
    }

    pub fn release_bytes(&mut self, byte_count: u64) {
        self.queued_bytes -= byte_count;
    }

    /// Returns whether this is the first failure for [`FAILURE_PENALTY`].
    pub fn record_failure(&mut self) -> bool {
        let is_first = !self.has_recent_failure(Instant::now());
        if is_first {
            self.failure_time = Some(Instant::now());
        }
        is_first
    }

    /// Returns what the caller must drop, outside the lock, to stop the writer.
    pub fn close(&mut self) -> impl Sized + use<> {
        (self.task.take(), self.idle_writer.take(), std::mem::take(&mut self.jobs))
    }

    fn has_recent_failure(&self, now: Instant) -> bool {
        self.failure_time.is_some_and(|time| now - time < FAILURE_PENALTY)
    }

    /// Background puts are slow by design, so only their bytes are limited.
    fn is_full(&self, now: Instant) -> bool {
        let options = &self.disk.options;
        let oldest_time = self.jobs.iter().find_map(|job| match job {
            Job::Put(_, put) => Some(put.arrival_time),
            Job::Flush(_) | Job::ReleaseSpace => None,
        });
        self.queued_bytes >= options.max_queued_bytes
            || (self.kind != QueueKind::Background
                && oldest_time.is_some_and(|time| now - time >= options.max_queue_delay))
    }
}

/// Returns the index of the shortest queue of a healthy disk with space, and on a tie of the
/// emptiest disk.
pub(super) fn select_queue(
    queues: &[Queue],
    piece: &Piece,
    cause: PutCause,
    now: Instant,
) -> Result<usize, RpcError> {
    let stored_bytes = compute_disk_bytes(piece, &queues[0].disk.options);
    let kind = QueueKind::select(piece, cause, &queues[0].disk.options);
    let is_eligible = |(_, queue): &(usize, &Queue)| {
        (queue.kind == kind || (queue.kind == QueueKind::Overflow && cause == PutCause::Upload))
            && queue.disk.has_space(stored_bytes, cause)
    };
    let has_failed = |queue: &Queue| queue.disk.health.has_failed();
    let selection = queues.iter().enumerate().filter(is_eligible).min_by_key(|(_, queue)| {
        (
            queue.has_recent_failure(now) || has_failed(queue),
            queue.is_full(now),
            queue.queued_bytes / queue.disk.options.overflow_bytes,
            queue.kind == QueueKind::Overflow,
            queue.queued_bytes,
            Reverse(queue.disk.get_free_bytes()),
        )
    });
    // A failed disk adds no space to working ones that are full.
    let selection =
        selection.filter(|(_, queue)| !has_failed(queue) || queues.iter().all(has_failed));
    // A burst of puts can use up the free space before the dead space of volumes is trimmed.
    let will_have_space = |queue: &Queue| {
        !has_failed(queue) && queue.disk.has_space_after_trimming(stored_bytes, cause)
    };
    match selection {
        Some((index, queue)) if !queue.is_full(now) => Ok(index),
        // `Overloaded` would make clients wait for a disk that hangs, instead of avoiding the node.
        Some((_, queue)) if has_failed(queue) => {
            Err(RpcError::Refused("every disk of the storage node has failed".into()))
        }
        None if !queues.iter().any(will_have_space) => Err(format_error!(
            NoSpace,
            "no disk of the storage node has space for {stored_bytes} bytes"
        )
        .into()),
        _ => Err(RpcError::Overloaded),
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::PieceId;
    use piecelog_proto::shard::Shard;

    use super::*;

    #[test]
    fn a_shard_goes_to_the_queue_for_the_length_of_its_piece() {
        for (piece_length, expected) in
            [(40_000, QueueKind::MediumPieces), (330_000, QueueKind::LargePieces)]
        {
            let id = PieceId {
                group: Default::default(),
                lease: Default::default(),
                sequence: Default::default(),
            };
            let data = vec![0; piece_length as usize / 4].into();
            let mut piece = Piece::from_copy(id, Default::default(), Default::default(), data);
            piece.shard = Some(Shard { slot: 0, data_count: 4, parity_count: 2, piece_length });
            assert!(QueueKind::select(&piece, PutCause::Upload, &Default::default()) == expected);
        }
    }
}
