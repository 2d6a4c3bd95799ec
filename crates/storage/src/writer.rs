//! Queues puts, and commits them in groups: one fsync covers everything that was waiting.
//!
//! A queue has no permanent task. The put that finds its writer idle runs that writer on its own
//! event loop until the queue is empty. Only the system calls of a batch leave that loop, so a disk
//! that hangs cannot block it. All loops share the queues, because a queue per loop would multiply
//! the flushes and the open volumes (`journal/decisions/store-data-path.md`).

mod batch;
mod pacing;
mod queue;

use std::sync::Arc;
use std::{io, iter};

use parking_lot::Mutex;
use piecelog_proto::{RpcError, format_error};
use piecelog_runtime::{Environment, Task, record_paced_request};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use self::batch::{Batch, Put, UnfinishedParts};
use self::pacing::BatchPacer;
pub(crate) use self::queue::QueueKind;
use self::queue::{Job, Queue, select_queue};
use crate::appender::{Appender, Priority, compute_disk_bytes};
use crate::catalog::SharedCatalog;
use crate::disk::{Disk, is_out_of_resources, is_out_of_space};
use crate::piece::{Piece, PutCause};
use crate::segment::appender::SpareSegment;

pub(crate) type Completion = Box<dyn FnOnce(Result<(), RpcError>) + Send>;

/// The writers of all disks. Dropping it stops them, and drops the completions of unfinished puts.
pub(crate) struct Writers(Arc<Shared>);

struct Shared {
    environment: Environment,
    /// No other lock of the store is taken under this one.
    queues: Mutex<Vec<Queue>>,
    unfinished_parts: UnfinishedParts,
}

struct Writer {
    appender: Appender,
    pacer: BatchPacer,
}

impl Writers {
    pub fn new(environment: Environment, catalog: SharedCatalog) -> Self {
        let unfinished_parts = UnfinishedParts::new(catalog);
        Self(Arc::new(Shared { environment, queues: Mutex::default(), unfinished_parts }))
    }

    /// Adds the queues of `disk`, and returns the task that releases the space of its idle writers.
    pub fn add_disk(&self, disk: &Arc<Disk>, catalog: &SharedCatalog) -> Task {
        let spare_segment = Some(SpareSegment::default());
        let create_queue = |kind| {
            let priority = match kind {
                QueueKind::Background => Priority::Background,
                _ => Priority::Foreground,
            };
            let appender =
                Appender::new(disk.clone(), catalog.clone(), priority, spare_segment.clone());
            Queue::new(disk.clone(), kind, Writer { appender, pacer: BatchPacer::default() })
        };
        let overflow_kinds =
            iter::repeat_n(QueueKind::Overflow, disk.options.overflow_writer_count);
        let mut queues = self.0.queues.lock();
        let first_index = queues.len();
        queues.extend(QueueKind::PRIMARY.into_iter().chain(overflow_kinds).map(create_queue));
        let (shared, indexes) = (self.0.clone(), first_index..queues.len());
        let idle_duration = disk.options.reuse_window / 2;
        self.0.environment.spawn(async move {
            loop {
                sleep(idle_duration).await;
                let mut queues = shared.queues.lock();
                for index in indexes.clone() {
                    let queue = &mut queues[index];
                    if !std::mem::take(&mut queue.has_recent_put) && queue.idle_writer.is_some() {
                        shared.submit_job(queue, index, Job::ReleaseSpace);
                    }
                }
            }
        })
    }

    pub fn submit_put(&self, piece: Piece, cause: PutCause, completion: Completion) {
        if let Err(error) = piece.validate(cause) {
            return completion(Err(error.into()));
        }
        let (shared, arrival_time) = (&self.0, Instant::now());
        let mut queues = shared.queues.lock();
        match select_queue(&queues, &piece, cause, arrival_time) {
            Ok(index) => {
                let queue = &mut queues[index];
                queue.disk.consume_free_bytes(compute_disk_bytes(&piece, &queue.disk.options));
                if queue.is_paced {
                    record_paced_request();
                }
                let loop_index = shared.environment.get_event_loop_index();
                let put = Put { cause, completion, loop_index, arrival_time };
                shared.submit_job(queue, index, Job::Put(piece, put));
            }
            Err(error) => {
                drop(queues);
                // The repetition of a put needs neither space nor a writer.
                let is_needed = shared.unfinished_parts.check_put(&piece, cause);
                completion(
                    is_needed.and_then(|is_needed| if is_needed { Err(error) } else { Ok(()) }),
                );
            }
        }
    }

    pub fn flush(&self) -> impl Future<Output = ()> + use<> {
        let submit_barrier = |(index, queue)| {
            let (sender, receiver) = oneshot::channel();
            self.0.submit_job(queue, index, Job::Flush(sender));
            receiver
        };
        let receivers =
            Vec::from_iter(self.0.queues.lock().iter_mut().enumerate().map(submit_barrier));
        async move { drop(futures::future::join_all(receivers).await) }
    }
}

impl Drop for Writers {
    fn drop(&mut self) {
        let remainders = Vec::from_iter(self.0.queues.lock().iter_mut().map(Queue::close));
        drop(remainders);
    }
}

impl Shared {
    fn submit_job(self: &Arc<Self>, queue: &mut Queue, index: usize, job: Job) {
        queue.push_job(job);
        if let Some(writer) = queue.idle_writer.take() {
            queue.task = Some(self.environment.spawn_local(self.clone().run_writer(index, writer)));
        }
    }

    /// Runs the jobs of the queue `index` until it has none.
    async fn run_writer(self: Arc<Self>, index: usize, mut writer: Box<Writer>) {
        loop {
            let queued_bytes = {
                let queue = &mut self.queues.lock()[index];
                queue.is_paced = writer.pacer.has_many_clients();
                if !queue.has_jobs() {
                    return queue.idle_writer = Some(writer);
                }
                queue.count_queued_bytes()
            };
            if let Some(start_time) = writer.pacer.find_start_time(queued_bytes) {
                sleep_until(start_time).await;
            }
            let jobs = self.queues.lock()[index].take_jobs();
            let (mut batches, mut barriers) = (<[Batch; 2]>::default(), Vec::new());
            for job in jobs {
                match job {
                    Job::Put(piece, put) => {
                        writer.pacer.record_put(piece.id);
                        let uses_volume = writer.appender.uses_volume(&piece);
                        batches[usize::from(uses_volume)].push(piece, put);
                    }
                    Job::Flush(barrier) => barriers.push(barrier),
                    Job::ReleaseSpace => writer.appender.volumes.release_unused_space().await,
                }
            }
            for batch in batches.into_iter().filter(|batch| !batch.is_empty()) {
                writer.pacer.record_start();
                // Most tasks end after one batch, so they do not carry the state of its I/O.
                Box::pin(self.commit_batch(index, &mut writer.appender, batch)).await;
            }
            barriers.into_iter().for_each(|barrier| barrier.send(()).unwrap_or_default());
        }
    }

    async fn commit_batch(&self, index: usize, appender: &mut Appender, mut batch: Batch) {
        let complete_puts = |batch: Batch, results: &mut dyn Iterator<Item = _>| {
            self.queues.lock()[index].release_bytes(batch.count_queued_bytes());
            batch.complete_puts(&self.environment, results);
        };
        let (answered, results) =
            self.unfinished_parts.begin_batch(&mut batch, &appender.disk.options);
        if !answered.is_empty() {
            complete_puts(answered, &mut results.into_iter());
        }
        while !batch.is_empty() {
            let result = self.unfinished_parts.write_prefix(&mut batch, appender).await;
            let finished = batch.split_prefix(*result.as_ref().unwrap_or(&usize::MAX));
            self.unfinished_parts.end_batch(&finished);
            let result = result.map(drop).map_err(|error| self.record_failure(index, &error));
            complete_puts(finished, &mut iter::repeat(result));
        }
    }

    fn record_failure(&self, index: usize, error: &io::Error) -> RpcError {
        let (disk, is_first) = {
            let queue = &mut self.queues.lock()[index];
            (queue.disk.clone(), queue.record_failure())
        };
        let message = format!("failed to write pieces to {disk}: {error}");
        if is_first {
            tracing::error!("{message}");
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
