//! Admits puts, and commits them in groups: one fsync covers everything that was waiting.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;
use std::{io, iter};

use itertools::izip;
use parking_lot::Mutex;
use piecelog_proto::{RpcError, format_error};
use piecelog_runtime::Task;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior};

use crate::StoreOptions;
use crate::appender::{
    Appender, Destination, Integrity, Priority, compute_disk_bytes, is_large, needs_volume,
};
use crate::catalog::SharedCatalog;
use crate::disk::{Disk, is_out_of_resources, is_out_of_space};
use crate::piece::{PartId, Piece, PieceInfo, PutCause};
use crate::segment::appender::SpareSegment;
use crate::segment::record::compute_stored_bytes;

const MAX_JOBS_PER_BATCH: usize = 4096;
/// After a write error, other disks are preferred for this long.
const FAILURE_PENALTY: Duration = Duration::from_secs(5);

pub(crate) type Completion = Box<dyn FnOnce(Result<(), RpcError>) + Send>;

/// Holds a put, or a barrier that is answered after the earlier puts.
enum Job {
    Put(Piece, PutCause, Completion),
    Flush(oneshot::Sender<()>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum QueueKind {
    SmallPieces,
    MediumPieces,
    LargePieces,
    /// Takes uploads of any size.
    Overflow,
    Background,
}

impl QueueKind {
    fn select(piece: &Piece, cause: PutCause, options: &StoreOptions) -> Self {
        match cause {
            PutCause::Image | PutCause::Repair | PutCause::CorruptPart => Self::Background,
            _ if is_large(piece, options) => Self::LargePieces,
            _ if needs_volume(piece, options) => Self::MediumPieces,
            _ => Self::SmallPieces,
        }
    }
}

struct Queue {
    disk: Arc<Disk>,
    kind: QueueKind,
    sender: mpsc::UnboundedSender<Job>,
    queued_bytes: u64,
    failure_time: Option<Instant>,
}

/// Its lock is taken before the lock of the catalog.
#[derive(Default)]
struct Admission {
    queues: Vec<Queue>,
    /// The pieces in the queues, each with its number of puts.
    pending_pieces: FxHashMap<PartId, (PieceInfo, u32)>,
}

/// The writers of all disks.
pub(crate) struct Writers {
    admission: Arc<Mutex<Admission>>,
    catalog: SharedCatalog,
}

impl Writers {
    pub fn new(catalog: SharedCatalog) -> Self {
        Self { admission: Arc::default(), catalog }
    }

    /// Starts the writers of `disk`, which run until the result is dropped.
    pub fn add_disk(&self, disk: &Arc<Disk>) -> Vec<Task> {
        let spare_segment = Some(SpareSegment::default());
        let overflow_kinds =
            iter::repeat_n(QueueKind::Overflow, disk.options.overflow_writer_count);
        let kinds = [
            QueueKind::SmallPieces,
            QueueKind::MediumPieces,
            QueueKind::LargePieces,
            QueueKind::Background,
        ];
        let mut admission = self.admission.lock();
        let start_writer = |kind| {
            let priority = match kind {
                QueueKind::Background => Priority::Background,
                _ => Priority::Foreground,
            };
            let (sender, receiver) = mpsc::unbounded_channel();
            let (queue_index, catalog) = (admission.queues.len(), self.catalog.clone());
            let queue =
                Queue { disk: disk.clone(), kind, sender, queued_bytes: 0, failure_time: None };
            admission.queues.push(queue);
            let appender =
                Appender::new(disk.clone(), catalog.clone(), priority, spare_segment.clone());
            let writer =
                Writer { queue_index, admission: self.admission.clone(), catalog, appender };
            disk.environment.spawn(writer.run(receiver))
        };
        kinds.into_iter().chain(overflow_kinds).map(start_writer).collect()
    }

    pub fn submit_put(&self, piece: Piece, cause: PutCause, completion: Completion) {
        if let Err(error) = piece.validate(cause) {
            return completion(Err(error.into()));
        }
        let info = piece.compute_info();
        // Sending may wake a thread, which takes too long to do under the lock.
        let admission_result =
            self.admission.lock().admit_piece(&piece, info, cause, &self.catalog);
        match admission_result {
            Ok(Some(sender)) => drop(sender.send(Job::Put(piece, cause, completion))),
            result => completion(result.map(drop)),
        }
    }

    pub fn flush(&self) -> impl Future<Output = ()> + use<> {
        let send_barrier = |queue: &Queue| {
            let (sender, receiver) = oneshot::channel();
            queue.sender.send(Job::Flush(sender)).ok();
            receiver
        };
        let receivers: Vec<_> = self.admission.lock().queues.iter().map(send_barrier).collect();
        async move { drop(futures::future::join_all(receivers).await) }
    }
}

impl Admission {
    /// Returns the queue that must receive the piece, or `None` if it is already stored intact.
    fn admit_piece(
        &mut self,
        piece: &Piece,
        info: PieceInfo,
        cause: PutCause,
        catalog: &SharedCatalog,
    ) -> Result<Option<mpsc::UnboundedSender<Job>>, RpcError> {
        let id = info.get_part_id();
        {
            let catalog = catalog.lock();
            let stored_infos = catalog.index().list_parts(id.piece).map(|part| part.info);
            let mut known_infos = stored_infos.chain(self.pending_pieces.get(&id).map(|put| put.0));
            if !known_infos.all(|known_info| known_info.accepts_part(&info, catalog.is_corrupt(id)))
            {
                return Err(format_error!(
                    InvalidArgument,
                    "piece {} already exists with different checksums or in another storage group",
                    id.piece
                )
                .into());
            }
            if let Some(stored) = catalog.index().get(id) {
                // Only repair restores released chunks. A late upload would restore dead ones.
                let restores_chunks = cause == PutCause::Repair && {
                    let released = catalog.list_released(&stored, 0..stored.info.count_chunks());
                    released != piece.released && released.union(&piece.released) == released
                };
                if cause == PutCause::CorruptPart || !(catalog.is_corrupt(id) || restores_chunks) {
                    return Ok(None);
                }
            }
        }
        let stored_bytes = compute_stored_bytes(info.length);
        let queue = select_queue(&mut self.queues, piece, cause)?;
        queue.queued_bytes += stored_bytes;
        queue.disk.consume_free_bytes(compute_disk_bytes(piece, &queue.disk.options));
        self.pending_pieces.entry(id).or_insert((info, 0)).1 += 1;
        Ok(Some(queue.sender.clone()))
    }

    fn release_piece(&mut self, queue_index: usize, piece: &Piece) {
        self.queues[queue_index].queued_bytes -= compute_stored_bytes(piece.data.len() as u32);
        let id = piece.get_part_id();
        let (info, put_count) = self.pending_pieces.remove(&id).expect("it was admitted");
        if put_count > 1 {
            self.pending_pieces.insert(id, (info, put_count - 1));
        }
    }
}

/// Selects the shortest queue of a healthy disk with space, and on a tie the emptiest disk.
fn select_queue<'a>(
    queues: &'a mut [Queue],
    piece: &Piece,
    cause: PutCause,
) -> Result<&'a mut Queue, RpcError> {
    let stored_bytes = compute_disk_bytes(piece, &queues[0].disk.options);
    let kind = QueueKind::select(piece, cause, &queues[0].disk.options);
    let is_eligible = |(_, queue): &(usize, &Queue)| {
        (queue.kind == kind || (queue.kind == QueueKind::Overflow && cause == PutCause::Upload))
            && queue.disk.has_space(stored_bytes, cause)
    };
    let selection = queues.iter().enumerate().filter(is_eligible).min_by_key(|(_, queue)| {
        let has_failed = queue.failure_time.is_some_and(|time| time.elapsed() < FAILURE_PENALTY)
            || queue.disk.health.has_failed();
        let load_level = queue.queued_bytes / queue.disk.options.overflow_bytes;
        let is_overflow = queue.kind == QueueKind::Overflow;
        (
            has_failed,
            load_level,
            is_overflow,
            queue.queued_bytes,
            Reverse(queue.disk.get_free_bytes()),
        )
    });
    // A failed disk adds no space to working ones that are full.
    let has_failed = |queue: &Queue| queue.disk.health.has_failed();
    let selection =
        selection.filter(|(_, queue)| !has_failed(queue) || queues.iter().all(has_failed));
    // A burst of puts can use up the free space before the dead space of volumes is trimmed.
    let will_have_space = |queue: &Queue| {
        !has_failed(queue) && queue.disk.has_space_after_trimming(stored_bytes, cause)
    };
    if selection.is_none() && queues.iter().any(will_have_space) {
        return Err(RpcError::Overloaded);
    }
    let (index, _) = selection.ok_or_else(|| {
        format_error!(NoSpace, "no disk of the storage node has space for {stored_bytes} bytes")
    })?;
    let queue = &mut queues[index];
    if queue.queued_bytes >= queue.disk.options.max_queued_bytes {
        return Err(RpcError::Overloaded);
    }
    Ok(queue)
}

struct Writer {
    queue_index: usize,
    admission: Arc<Mutex<Admission>>,
    catalog: SharedCatalog,
    appender: Appender,
}

impl Writer {
    async fn run(mut self, mut receiver: mpsc::UnboundedReceiver<Job>) {
        let mut idle_checks = tokio::time::interval(self.appender.disk.options.reuse_window / 2);
        idle_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut jobs, mut is_idle) = (Vec::new(), false);
        loop {
            tokio::select! {
                biased;
                1.. = receiver.recv_many(&mut jobs, MAX_JOBS_PER_BATCH) => {
                    self.run_jobs(&mut jobs).await;
                    is_idle = false;
                }
                _ = idle_checks.tick() => {
                    if std::mem::replace(&mut is_idle, true) {
                        self.appender.volumes.release_unused_space().await;
                    }
                }
            }
        }
    }

    async fn run_jobs(&mut self, jobs: &mut Vec<Job>) {
        let (mut puts, mut barriers) =
            ([(); 2].map(|()| (Vec::new(), Vec::new(), Vec::new())), Vec::new());
        for job in jobs.drain(..) {
            match job {
                Job::Put(piece, cause, completion) => {
                    let (pieces, causes, completions) =
                        &mut puts[usize::from(needs_volume(&piece, &self.appender.disk.options))];
                    pieces.push(piece);
                    causes.push(cause);
                    completions.push(completion);
                }
                Job::Flush(barrier) => barriers.push(barrier),
            }
        }
        for (mut pieces, mut causes, mut completions) in puts {
            while !pieces.is_empty() {
                let result = self.commit_batch(&pieces, &causes).await;
                let piece_count = *result.as_ref().unwrap_or(&pieces.len());
                self.release_pieces(&pieces[..piece_count]);
                let result = result.map(drop).map_err(|error| self.record_failure(&error));
                for (piece, cause, complete) in izip!(
                    pieces.drain(..piece_count),
                    causes.drain(..piece_count),
                    completions.drain(..piece_count)
                ) {
                    if result.is_ok() {
                        self.appender.disk.count_write(cause.into(), piece.count_retained_bytes());
                    }
                    complete(result.clone());
                }
            }
        }
        for barrier in barriers {
            barrier.send(()).ok();
        }
    }

    /// Makes a prefix of `pieces` durable and visible, and returns its length.
    async fn commit_batch(&mut self, pieces: &[Piece], causes: &[PutCause]) -> io::Result<usize> {
        let integrity = match causes.contains(&PutCause::CorruptPart) {
            true => Integrity::Corrupt,
            false => Integrity::Intact,
        };
        let stored_pieces =
            self.appender.append_batch(pieces, Destination::Volumes, integrity).await?;
        let mut catalog = self.catalog.lock();
        for (stored, piece, &cause) in izip!(&stored_pieces, pieces, causes) {
            let (actual, expected) = (stored.info.get_part_id(), piece.get_part_id());
            assert_eq!(actual, expected, "a put is acknowledged only for a synced record (I7)");
            if cause != PutCause::CorruptPart {
                catalog.insert_piece(*stored);
            } else if catalog.index().get(actual).is_none() {
                catalog.insert_absent_piece(*stored);
                catalog.mark_corrupt(stored);
            }
        }
        Ok(stored_pieces.len())
    }

    fn release_pieces(&self, pieces: &[Piece]) {
        let mut admission = self.admission.lock();
        pieces.iter().for_each(|piece| admission.release_piece(self.queue_index, piece));
    }

    fn record_failure(&self, error: &io::Error) -> RpcError {
        let queue = &mut self.admission.lock().queues[self.queue_index];
        let message = format!("failed to write pieces to {}: {error}", queue.disk);
        if queue.failure_time.is_none_or(|time| time.elapsed() >= FAILURE_PENALTY) {
            tracing::error!("{message}");
            queue.failure_time = Some(Instant::now());
        }
        if is_out_of_space(error) {
            format_error!(NoSpace, "{message}").into()
        } else if is_out_of_resources(error) {
            RpcError::Overloaded
        } else {
            RpcError::Interrupted(message)
        }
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
