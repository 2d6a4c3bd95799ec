//! Prepares and recycles segments in the background, so that a rollover costs the writer nothing.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use piecelog_segment::SegmentWriter;
use tokio::sync::mpsc;

use super::WriteAheadLog;

pub(super) const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Files that are kept beyond the budget, for what is logged while snapshots are being written.
const SPARE_FILE_COUNT: usize = 2;

impl WriteAheadLog {
    /// Keeps one empty segment in `segments`.
    pub(super) async fn prepare_segments(self: Arc<Self>, segments: mpsc::Sender<SegmentWriter>) {
        while let Ok(permit) = segments.reserve().await {
            let result = self.create_segment().await;
            let is_disk_full =
                result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::StorageFull);
            self.is_disk_full.store(is_disk_full, Ordering::Relaxed);
            match result {
                Ok(segment) => permit.send(segment),
                Err(error) => {
                    tracing::warn!(%error, "cannot create a log segment");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    async fn create_segment(&self) -> io::Result<SegmentWriter> {
        if self.directory.count_free_files() == 0 {
            self.directory.create_free_file(self.options.segment_bytes).await?;
        }
        self.directory.create_segment().await
    }

    pub(super) async fn recycle_segments(self: Arc<Self>) {
        loop {
            self.segment_released.notified().await;
            while let Err(error) = self.recycle_unused_segments().await {
                tracing::warn!(%error, "cannot recycle a log segment");
                tokio::time::sleep(RETRY_DELAY).await;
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
        let unused_budget = {
            let retention = self.retention.lock();
            let budget = retention.compute_segment_budget(&self.options);
            budget.saturating_sub(retention.count_segments())
        };
        self.directory.trim_pool(unused_budget + SPARE_FILE_COUNT).await
    }
}
