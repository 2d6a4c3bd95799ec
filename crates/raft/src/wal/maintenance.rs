//! Prepares and recycles segments in the background, so that a rollover costs the writer nothing.
//!
//! Spare free files are also the reserve for a full disk: the log continues in them, and they are
//! deleted if a snapshot needs their space.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use piecelog_segment::SegmentWriter;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::WriteAheadLog;

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// On a full disk, the log waits this long for a recycled file before it uses its last reserve.
const RECYCLING_TIMEOUT: Duration = Duration::from_secs(5);
/// The log has failed when one operation fails this often in a row, unless the disk is full.
const MAX_FAILURE_COUNT: u32 = 20;

impl WriteAheadLog {
    /// Keeps one empty segment in `segments`, and otherwise replenishes the spare files.
    pub(super) async fn prepare_segments(self: Arc<Self>, segments: mpsc::Sender<SegmentWriter>) {
        let mut failure_count = 0;
        while let Ok(permit) = segments.reserve().await {
            match self.create_segment().await {
                Ok(segment) => permit.send(segment),
                Err(error) => {
                    self.is_space_low.store(true, Ordering::Relaxed);
                    self.wait_before_retry(error, &mut failure_count).await;
                    continue;
                }
            }
            failure_count = 0;
            let mut has_space = true;
            while has_space && segments.capacity() == 0 && self.lacks_spare_files() {
                has_space = self.create_spare_file().await.is_ok();
            }
            self.is_space_low.store(!has_space, Ordering::Relaxed);
        }
    }

    async fn create_segment(&self) -> io::Result<SegmentWriter> {
        let deadline = Instant::now() + RECYCLING_TIMEOUT;
        while !self.has_space_for_segment().await? && Instant::now() < deadline {
            self.is_space_low.store(true, Ordering::Relaxed);
            tokio::time::sleep(self.options.tick_interval).await;
        }
        if self.directory.count_free_files() == 0 {
            self.directory.create_free_file(self.options.segment_bytes).await?;
        }
        self.directory.create_segment().await
    }

    /// Returns whether another segment leaves the space for a snapshot, without which the log could
    /// never be truncated again.
    async fn has_space_for_segment(&self) -> io::Result<bool> {
        let usable_bytes =
            self.read_available_bytes().await?.saturating_add(self.directory.count_free_bytes());
        Ok(usable_bytes >= self.compute_reserve_bytes())
    }

    /// Returns whether the log and the snapshots depend on the spare files.
    pub async fn is_disk_full(&self) -> bool {
        self.read_available_bytes().await.is_ok_and(|bytes| bytes < self.compute_reserve_bytes())
    }

    async fn read_available_bytes(&self) -> io::Result<u64> {
        let file_system = self.environment.file_system();
        Ok(file_system.get_disk_space(self.directory.path()).await?.available_bytes)
    }

    fn compute_reserve_bytes(&self) -> u64 {
        self.retention.lock().compute_spare_count(&self.options) as u64 * self.options.segment_bytes
    }

    fn lacks_spare_files(&self) -> bool {
        self.directory.count_free_files() < self.retention.lock().compute_spare_count(&self.options)
    }

    /// Never takes the last free space, which snapshots and other writers need more.
    async fn create_spare_file(&self) -> io::Result<()> {
        if self.read_available_bytes().await? < 2 * self.compute_reserve_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.directory.create_free_file(self.options.segment_bytes).await
    }

    /// Returns the space of all free files to the file system. The result is whether there were any.
    pub async fn release_spare_files(&self) -> io::Result<bool> {
        let had_files = self.directory.count_free_files() > 0;
        self.directory.trim_pool(0).await.map(|()| had_files)
    }

    pub(super) async fn recycle_segments(self: Arc<Self>) {
        loop {
            self.segment_released.notified().await;
            let mut failure_count = 0;
            while let Err(error) = self.recycle_unused_segments().await {
                self.wait_before_retry(error, &mut failure_count).await;
            }
        }
    }

    async fn recycle_unused_segments(&self) -> io::Result<()> {
        let find_unused_segment = || self.retention.lock().find_unused_segment();
        while let Some(sequence) = find_unused_segment() {
            match self.directory.recycle_segment(sequence).await {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => self.retention.lock().remove_oldest_segment(),
            }
        }
        let max_file_count = self.retention.lock().compute_max_free_count(&self.options);
        self.directory.trim_pool(max_file_count).await
    }

    pub(super) async fn wait_before_retry(&self, error: io::Error, failure_count: &mut u32) {
        tracing::warn!(%error, "an operation on the write-ahead log failed");
        *failure_count += u32::from(error.kind() != io::ErrorKind::StorageFull);
        if *failure_count == MAX_FAILURE_COUNT {
            drop(self.failure.set(error));
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
