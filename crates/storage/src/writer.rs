//! Admits puts, and commits them in groups: one fsync covers everything that was waiting.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{io, iter};

use parking_lot::Mutex;
use piecelog_proto::{PieceId, RpcError, format_error};
use piecelog_runtime::Task;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::appender::{Appender, SpareSegment};
use crate::catalog::SharedCatalog;
use crate::disk::Disk;
use crate::piece::{Piece, PieceInfo};
use crate::record::compute_stored_bytes;

const MAX_JOBS_PER_BATCH: usize = 4096;
/// After a write error, other disks are preferred for this long.
const FAILURE_PENALTY: Duration = Duration::from_secs(5);

pub(crate) type Completion = Box<dyn FnOnce(Result<(), RpcError>) + Send>;

enum Job {
    Put(Piece, Completion),
    Flush(oneshot::Sender<()>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum QueueKind {
    SmallPieces,
    LargePieces,
    Overflow,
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
    pending_pieces: FxHashMap<PieceId, (PieceInfo, u32)>,
}

/// The writers of all disks.
pub(crate) struct Writers {
    admission: Arc<Mutex<Admission>>,
    catalog: SharedCatalog,
    _tasks: Vec<Task>,
}

impl Writers {
    pub fn start(disks: &[Arc<Disk>], catalog: &SharedCatalog) -> Self {
        let admission = Arc::<Mutex<Admission>>::default();
        let mut tasks = Vec::new();
        for disk in disks {
            let spare_segment = Some(SpareSegment::default());
            let overflow_kinds =
                iter::repeat_n(QueueKind::Overflow, disk.options.overflow_writer_count);
            for kind in
                [QueueKind::SmallPieces, QueueKind::LargePieces].into_iter().chain(overflow_kinds)
            {
                let (sender, receiver) = mpsc::unbounded_channel();
                admission.lock().queues.push(Queue {
                    disk: disk.clone(),
                    kind,
                    sender,
                    queued_bytes: 0,
                    failure_time: None,
                });
                let writer = Writer {
                    queue_index: tasks.len(),
                    admission: admission.clone(),
                    catalog: catalog.clone(),
                    appender: Appender::new(disk.clone(), catalog.clone(), spare_segment.clone()),
                };
                tasks.push(disk.environment.spawn(writer.run(receiver)));
            }
        }
        Self { admission, catalog: catalog.clone(), _tasks: tasks }
    }

    pub fn submit_put(&self, piece: Piece, completion: Completion) {
        if let Err(error) = piece.validate() {
            return completion(Err(error.into()));
        }
        let info = piece.compute_info();
        // Sending may wake a thread, which takes too long to do under the lock.
        let admission_result = self.admission.lock().admit_piece(info, &self.catalog);
        match admission_result {
            Ok(Some(sender)) => drop(sender.send(Job::Put(piece, completion))),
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
        info: PieceInfo,
        catalog: &SharedCatalog,
    ) -> Result<Option<mpsc::UnboundedSender<Job>>, RpcError> {
        let id = info.id;
        let (stored_info, is_corrupt) = {
            let catalog = catalog.lock();
            (catalog.index().get(id).map(|piece| piece.info), catalog.is_corrupt(id))
        };
        let known_info = stored_info.or_else(|| Some(self.pending_pieces.get(&id)?.0));
        if known_info.is_some_and(|known_info| !known_info.is_compatible(&info)) {
            return Err(format_error!(
                InvalidArgument,
                "piece {id} already exists with different checksums or in another storage group"
            )
            .into());
        }
        if stored_info.is_some() && !is_corrupt {
            return Ok(None);
        }
        let stored_bytes = compute_stored_bytes(info.length);
        let queue = select_queue(&mut self.queues, stored_bytes)?;
        queue.queued_bytes += stored_bytes;
        queue.disk.consume_free_bytes(stored_bytes);
        self.pending_pieces.entry(id).or_insert((info, 0)).1 += 1;
        Ok(Some(queue.sender.clone()))
    }

    fn release_piece(&mut self, queue_index: usize, piece: &Piece) {
        self.queues[queue_index].queued_bytes -= compute_stored_bytes(piece.data.len() as u32);
        let (info, put_count) = self.pending_pieces.remove(&piece.id).expect("it was admitted");
        if put_count > 1 {
            self.pending_pieces.insert(piece.id, (info, put_count - 1));
        }
    }
}

/// Selects the shortest queue of a healthy disk with space, and on a tie the emptiest disk.
fn select_queue(queues: &mut [Queue], stored_bytes: u64) -> Result<&mut Queue, RpcError> {
    let is_eligible = |queue: &&mut Queue| {
        let is_large = stored_bytes >= queue.disk.options.large_piece_bytes;
        let other_kind = if is_large { QueueKind::SmallPieces } else { QueueKind::LargePieces };
        queue.kind != other_kind && queue.disk.get_free_bytes() >= stored_bytes
    };
    let queue = queues.iter_mut().filter(is_eligible).min_by_key(|queue| {
        let has_failed = queue.failure_time.is_some_and(|time| time.elapsed() < FAILURE_PENALTY);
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
    let queue = queue.ok_or_else(|| {
        format_error!(NoSpace, "no disk of the storage node has space for {stored_bytes} bytes")
    })?;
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
        let mut jobs = Vec::new();
        let (mut pieces, mut completions, mut barriers) = (Vec::new(), Vec::new(), Vec::new());
        while receiver.recv_many(&mut jobs, MAX_JOBS_PER_BATCH).await > 0 {
            for job in jobs.drain(..) {
                match job {
                    Job::Put(piece, completion) => {
                        pieces.push(piece);
                        completions.push(completion);
                    }
                    Job::Flush(barrier) => barriers.push(barrier),
                }
            }
            while !pieces.is_empty() {
                let result = self.commit_batch(&pieces).await;
                let piece_count = *result.as_ref().unwrap_or(&pieces.len());
                self.release_pieces(&pieces[..piece_count]);
                let result = result.map(drop).map_err(|error| self.record_failure(&error));
                completions.drain(..piece_count).for_each(|complete| complete(result.clone()));
                pieces.drain(..piece_count);
            }
            for barrier in barriers.drain(..) {
                barrier.send(()).ok();
            }
        }
    }

    /// Makes a prefix of `pieces` durable and visible, and returns its length.
    async fn commit_batch(&mut self, pieces: &[Piece]) -> io::Result<usize> {
        let stored_pieces = self.appender.append_batch(pieces).await?;
        let byte_count = stored_pieces.iter().map(|piece| u64::from(piece.info.length)).sum();
        self.appender.disk.counters.put_bytes.fetch_add(byte_count, Relaxed);
        let mut catalog = self.catalog.lock();
        stored_pieces.iter().for_each(|&piece| catalog.insert_piece(piece));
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
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                format_error!(NoSpace, "{message}").into()
            }
            _ => RpcError::Interrupted(message),
        }
    }
}
