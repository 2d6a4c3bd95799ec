//! The write-ahead log that all groups of a host share.
//!
//! Records become durable in the order of their submission. One batch, and so one fdatasync, takes
//! all records that are waiting.

mod maintenance;
mod record;
mod replay;
mod retention;
mod verification;
mod watermark;
mod writer;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use piecelog_proto::{GroupId, codec};
use piecelog_runtime::{Environment, Task};
use piecelog_segment::SegmentDirectory;
use tokio::sync::{Notify, SetOnce, mpsc, oneshot};

pub(crate) use self::record::{DurableState, LogUpdate, Record};
pub(crate) use self::replay::RecoveredLog;
use self::replay::Replay;
use self::retention::Retention;
use self::watermark::WatermarkFile;
use self::writer::Writer;
use crate::RaftOptions;
use crate::snapshot::SnapshotFile;

struct Submission {
    group: GroupId,
    previous_index: Option<u64>,
    on_durable: Box<dyn FnOnce() + Send>,
}

/// The next batch.
#[derive(Default)]
struct Queue {
    records: Vec<u8>,
    submissions: Vec<Submission>,
}

pub(crate) struct WriteAheadLog {
    environment: Environment,
    options: RaftOptions,
    directory: SegmentDirectory,
    watermarks: Arc<WatermarkFile>,
    queue: Mutex<Queue>,
    /// The size of the records that are not durable yet.
    queued_bytes: AtomicUsize,
    record_queued: Notify,
    retention: Mutex<Retention>,
    segment_released: Notify,
    /// Whether the spare files cannot be replenished. The log then shrinks as far as it can.
    is_space_low: AtomicBool,
    failure: SetOnce<io::Error>,
}

impl WriteAheadLog {
    /// Also returns the recovered log of each group, and the tasks that write and recycle segments.
    pub async fn open(
        environment: &Environment,
        path: &Path,
        watermark_directory: &Path,
        options: &RaftOptions,
    ) -> io::Result<(Arc<Self>, BTreeMap<GroupId, RecoveredLog>, Vec<Task>)> {
        let (directory, sequences) = SegmentDirectory::open(environment, path).await?;
        let mut replay = Replay::read_segments(&directory, &sequences).await?;
        let (watermarks, stored) =
            WatermarkFile::open(environment, watermark_directory, &directory).await?;
        if let Some(stored) = stored
            && !watermarks.is_log_complete(stored, &directory, replay.last_batch_number).await?
        {
            replay.record_lost_tail(stored.batch_number);
        }
        let watermarks = Arc::new(watermarks);
        let wal = Arc::new(Self {
            environment: environment.clone(),
            options: options.clone(),
            directory,
            watermarks: watermarks.clone(),
            queue: Mutex::default(),
            queued_bytes: AtomicUsize::new(0),
            record_queued: Notify::new(),
            retention: Mutex::new(replay.retention),
            segment_released: Notify::new(),
            is_space_low: AtomicBool::new(false),
            failure: SetOnce::new(),
        });
        let (segment_sender, segment_receiver) = mpsc::channel(1);
        let writer = Writer::new(
            wal.clone(),
            watermarks.clone(),
            segment_receiver,
            replay.last_batch_number,
        );
        let tasks = vec![
            environment.spawn_on_event_loop(environment.get_consensus_loop_index(), writer.run()),
            environment.spawn(watermarks.run_updates()),
            environment.spawn(wal.clone().prepare_segments(segment_sender)),
            environment.spawn(wal.clone().recycle_segments()),
        ];
        Ok((wal, replay.logs, tasks))
    }

    pub fn submit_update(
        &self,
        group: GroupId,
        update: LogUpdate,
        on_durable: impl FnOnce() + Send + 'static,
    ) {
        self.submit_record(&Record { group, update: Some(update) }, Box::new(on_durable));
    }

    /// Discards the records of `group`, whose snapshot must be deleted durably.
    pub fn submit_removal(&self, group: GroupId) {
        self.submit_record(&Record { group, update: None }, Box::new(|| ()));
    }

    /// Waits until `update` is durable. `None` removes the group.
    pub async fn write_update(&self, group: GroupId, update: Option<LogUpdate>) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel::<()>();
        self.submit_record(&Record { group, update }, Box::new(|| drop(sender)));
        tokio::select! {
            biased;
            error = self.wait_for_failure() => Err(error),
            _ = receiver => Ok(()),
        }
    }

    /// Releases the entries that `snapshot` includes.
    pub fn record_snapshot(&self, group: GroupId, snapshot: &SnapshotFile) {
        let index = snapshot.metadata.position().index;
        self.retention.lock().set_snapshot(group, index, snapshot.length);
        self.segment_released.notify_one();
    }

    /// Returns whether `group` keeps the log above its budget, and so must create a snapshot or
    /// submit its entries again.
    pub fn is_release_due(&self, group: GroupId) -> bool {
        let retention = self.retention.lock();
        let is_space_low = self.is_space_low.load(Ordering::Relaxed);
        let budget =
            if is_space_low { 1 } else { retention.compute_segment_budget(group, &self.options) };
        retention.needs_older_segment(group, budget) || retention.needs_damaged_segment(group)
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.queued_bytes.load(Ordering::Relaxed)
    }

    /// The checksum of the entry matches, so a copy from a peer would not help.
    pub fn report_invalid_entry(&self, group: GroupId, index: u64, error: &codec::DecodeError) {
        let message = format!("cannot decode entry {index} of group {group}: {error}");
        drop(self.failure.set(io::Error::other(message)));
    }

    pub async fn wait_for_failure(&self) -> io::Error {
        let error = self.failure.wait().await;
        io::Error::new(error.kind(), format!("{}: {error}", self.directory.path().display()))
    }

    fn submit_record(&self, record: &Record, on_durable: Box<dyn FnOnce() + Send>) {
        let mut queue = self.queue.lock();
        let start_offset = queue.records.len();
        record.encode_into(&mut queue.records);
        self.queued_bytes.fetch_add(queue.records.len() - start_offset, Ordering::Relaxed);
        let previous_index = record.get_previous_index();
        queue.submissions.push(Submission { group: record.group, previous_index, on_durable });
        drop(queue);
        if start_offset == 0 {
            self.record_queued.notify_one();
        }
    }
}
