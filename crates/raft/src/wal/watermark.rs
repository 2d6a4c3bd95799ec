//! Records, outside the log's directory, how far the log reaches.
//!
//! Replay cannot tell a log that was shortened or restored from one that simply ends there. The
//! watermark is a lower bound, so a failed write of it only leaves a weaker one.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::checksum::compute_checksum;
use piecelog_proto::codec;
use piecelog_runtime::{Environment, File, OpenMode};
use piecelog_segment::{ALIGNMENT_BYTES, SegmentDirectory, SegmentWriter};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify};

const MAGIC: [u8; 8] = *b"PLWATERM";
const FILE_NAME: &str = "log-watermark";
/// An empty file among the segments that never changes, so that a copy alters its ctime.
const SENTINEL_NAME: &str = "sentinel";
const WRITE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Watermark {
    /// The number of a durable batch, and the sequence number and file length of its segment.
    pub batch_number: u64,
    segment_sequence: u64,
    segment_length: u64,
    sentinel_change_time_ns: Option<i64>,
}

impl Watermark {
    fn encode_block(&self) -> Vec<u8> {
        let mut block = codec::compact::encode(&(MAGIC, self));
        block.extend(compute_checksum(&block).to_le_bytes());
        block.resize(ALIGNMENT_BYTES as usize, 0);
        block
    }

    fn decode_block(block: &[u8]) -> Option<Self> {
        let mut rest = block;
        let (magic, watermark): ([u8; 8], _) = codec::compact::take(&mut rest).ok()?;
        let checksum = compute_checksum(&block[..block.len() - rest.len()]);
        (magic == MAGIC && rest.starts_with(&checksum.to_le_bytes())).then_some(watermark)
    }
}

pub(super) struct WatermarkFile {
    environment: Environment,
    directory: PathBuf,
    /// The file is overwritten in place, which needs no free space.
    file: Mutex<Option<Arc<dyn File>>>,
    sentinel: Mutex<Option<Arc<dyn File>>>,
    latest: parking_lot::Mutex<Watermark>,
    batch_recorded: Notify,
}

impl WatermarkFile {
    /// Also returns the watermark in `directory`, unless that is missing or damaged.
    pub async fn open(
        environment: &Environment,
        directory: &Path,
        segments: &SegmentDirectory,
    ) -> io::Result<(Self, Option<Watermark>)> {
        let sentinel = match create_file(environment, segments.path(), SENTINEL_NAME).await {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => None,
            file => Some(file?),
        };
        let sentinel_change_time_ns = match &sentinel {
            Some(file) => Some(file.get_metadata().await?.change_time_ns),
            None => None,
        };
        let path = directory.join(FILE_NAME);
        let stored = match environment.file_system().open_file(&path, OpenMode::Existing).await {
            Ok(file) => {
                file.wait_for_direct_writer().await?;
                let file = piecelog_segment::SalvagingFile::new(file);
                Watermark::decode_block(&file.read_at(0, ALIGNMENT_BYTES as usize).await?)
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => return Err(error),
        };
        let file = Self {
            environment: environment.clone(),
            directory: directory.to_owned(),
            file: Mutex::default(),
            sentinel: sentinel.into(),
            latest: Watermark { sentinel_change_time_ns, ..Watermark::default() }.into(),
            batch_recorded: Notify::new(),
        };
        Ok((file, stored))
    }

    /// Returns whether `segments`, which end with `last_batch_number`, are the log that had reached
    /// the watermark `stored`.
    pub async fn is_log_complete(
        &self,
        stored: Watermark,
        segments: &SegmentDirectory,
        last_batch_number: u64,
    ) -> io::Result<bool> {
        let is_truncated = match segments.open_segment_file(stored.segment_sequence).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            file => file?.get_metadata().await?.length < stored.segment_length,
        };
        let change_time_ns = self.latest.lock().sentinel_change_time_ns;
        let is_copy =
            stored.sentinel_change_time_ns.is_some_and(|time| Some(time) != change_time_ns);
        Ok(last_batch_number >= stored.batch_number && !is_truncated && !is_copy)
    }

    /// Notes the last batch of `segment`, which is durable. If a deletion or truncation of the
    /// segment would otherwise go unnoticed, it waits until the watermark is stored.
    pub async fn record_batch(&self, batch_number: u64, segment: &SegmentWriter) {
        let mut watermark = Watermark { batch_number, ..*self.latest.lock() };
        let is_covered = watermark.segment_sequence == segment.sequence()
            && watermark.segment_length >= segment.end_offset();
        if !is_covered {
            let metadata = segment.file().get_metadata().await;
            watermark.segment_length = metadata.map_or(segment.end_offset(), |file| file.length);
            watermark.segment_sequence = segment.sequence();
        }
        {
            let mut latest = self.latest.lock();
            watermark.sentinel_change_time_ns = latest.sentinel_change_time_ns;
            *latest = watermark;
        }
        if is_covered { self.batch_recorded.notify_one() } else { self.store_latest().await }
    }

    /// Returns the sentinel's ctime if it has changed, as by `chmod`. A deleted sentinel is created
    /// again, which changes its ctime too.
    pub async fn find_sentinel_change(&self, segments: &SegmentDirectory) -> Option<i64> {
        let mut sentinel = self.sentinel.lock().await;
        if let Some(file) = sentinel.as_ref().filter(|file| file.check_linked().is_ok())
            && self.is_sentinel_time(file.get_metadata().await.ok()?.change_time_ns)
        {
            return None;
        }
        let file = create_file(&self.environment, segments.path(), SENTINEL_NAME).await.ok()?;
        let time_ns = sentinel.insert(file).get_metadata().await.ok()?.change_time_ns;
        (!self.is_sentinel_time(time_ns)).then_some(time_ns)
    }

    fn is_sentinel_time(&self, time_ns: i64) -> bool {
        self.latest.lock().sentinel_change_time_ns == Some(time_ns)
    }

    /// Stores `time_ns` together with the last batch, whose number reveals any earlier restore.
    pub async fn accept_sentinel_change(&self, time_ns: i64) {
        self.latest.lock().sentinel_change_time_ns = Some(time_ns);
        // Until the first batch, which stores the watermark, the last number is only on the disk.
        if self.latest.lock().batch_number > 0 {
            self.store_latest().await;
        }
    }

    pub async fn run_updates(self: Arc<Self>) {
        loop {
            self.batch_recorded.notified().await;
            self.store_latest().await;
            tokio::time::sleep(WRITE_INTERVAL).await;
        }
    }

    async fn store_latest(&self) {
        let mut slot = self.file.lock().await;
        let write = async {
            let file = match slot.take().filter(|file| file.check_linked().is_ok()) {
                Some(file) => file,
                None => create_file(&self.environment, &self.directory, FILE_NAME).await?,
            };
            let block = self.latest.lock().encode_block();
            slot.insert(file).write_direct_at(0, vec![block.into()]).await
        };
        if let Err(error) = write.await {
            tracing::warn!(%error, "cannot store the watermark of the write-ahead log");
        }
    }
}

/// Opens or durably creates the file `name`.
async fn create_file(
    environment: &Environment,
    directory: &Path,
    name: &str,
) -> io::Result<Arc<dyn File>> {
    let file_system = environment.file_system();
    let file = file_system.open_file(&directory.join(name), OpenMode::Create).await?;
    file_system.sync_directory(directory).await.map(|()| file)
}
