//! Detects a failed disk, and has its pieces replaced on the node's other disks.
//!
//! Nothing is deleted: the pieces count as corrupt until a peer's data replaces them, and those that
//! are still readable are served meanwhile. A disk that works again returns to service.

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;
use std::{io, iter};

use parking_lot::Mutex;
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::disks::DiskStatus;
use piecelog_runtime::{OpenMode, Task};
use piecelog_segment::read_with_retries;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::catalog::{Container, ITEMS_PER_LOCK, SharedCatalog};
use crate::disk::{Disk, is_out_of_resources, is_out_of_space};
use crate::disk_set::DiskSet;

const PROBE_FILE: &str = "probe";
/// The interval between probes of a disk without errors.
const PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// The interval between probes after an error.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A disk has failed after this many failed probes in a row.
const FAILED_PROBE_COUNT: u32 = 3;
/// A disk hangs if one operation of a probe takes this long.
const PROBE_TIMEOUT_SECONDS: u32 = 10;
/// A read fails after this time, so that its piece is replaced.
const READ_TIMEOUT_SECONDS: u32 = 30;
const FAILED_DISK_READ_TIMEOUT_SECONDS: u32 = 2;
const OPENING_REPORT_INTERVAL: Duration = Duration::from_secs(30);
/// While this many pieces wait for repair, further ones are marked slowly, which bounds the memory.
const MAX_MARKED_PIECE_COUNT: usize = 1 << 16;

/// Returns whether an error in opening a directory stems from its disk. The other errors stem from
/// the configuration, the format version or the process, and must stop the node.
pub fn is_disk_failure(error: &io::Error) -> bool {
    use io::ErrorKind::{AlreadyExists, NotADirectory, PermissionDenied, Unsupported};
    !matches!(error.kind(), AlreadyExists | NotADirectory | PermissionDenied | Unsupported)
        && !is_out_of_resources(error)
        && !is_out_of_space(error)
}

/// Logs that the node starts without `directory`, and returns the status of that disk.
pub fn report_unusable_disk(directory: &Path, error: &io::Error) -> DiskStatus {
    let directory = directory.display().to_string();
    tracing::error!(directory, %error, "a disk has failed, and the node starts without it");
    DiskStatus { directory, failure: Some(error.to_string()), ..Default::default() }
}

/// Awaits `opening`, and logs `directory` while that takes long.
pub async fn report_slow_opening<T>(directory: &Path, opening: impl Future<Output = T>) -> T {
    let (mut opening, start_time) = (pin!(opening), Instant::now());
    loop {
        if let Ok(output) = timeout(OPENING_REPORT_INTERVAL, &mut opening).await {
            return output;
        }
        let (directory, seconds) = (directory.display(), start_time.elapsed().as_secs());
        tracing::warn!(%directory, seconds, "a disk is still being opened");
    }
}

#[derive(Default)]
pub(crate) struct DiskHealth {
    /// The time at which the failure was detected, and its error.
    failure: Mutex<Option<(Instant, String)>>,
    /// Whether `failure` is set. Every put reads it.
    has_failed: AtomicBool,
    /// Whether the pieces of a failed disk are being replaced on another one.
    is_evacuating: AtomicBool,
    probe_requests: Notify,
    /// The operations that completed after more than a second, which no cached read takes.
    slow_completion_count: AtomicU64,
    /// Notified when a container becomes unrecoverable.
    pub container_losses: Notify,
}

impl DiskHealth {
    /// Returns the error of a disk that has failed.
    pub fn get_failure(&self) -> Option<String> {
        self.failure.lock().clone().map(|(_, error)| error)
    }

    pub fn get_failure_time(&self) -> Option<Instant> {
        self.failure.lock().as_ref().map(|&(time, _)| time)
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    pub fn is_evacuating(&self) -> bool {
        self.is_evacuating.load(Relaxed)
    }

    /// Records `error`, unless the disk has already failed.
    pub fn record_failure(&self, error: &io::Error, is_evacuating: bool) {
        let mut failure = self.failure.lock();
        failure.get_or_insert_with(|| (Instant::now(), error.to_string()));
        self.has_failed.store(true, Relaxed);
        self.is_evacuating.fetch_or(is_evacuating, Relaxed);
    }

    fn clear_failure(&self) {
        let mut failure = self.failure.lock();
        *failure = None;
        self.has_failed.store(false, Relaxed);
        self.is_evacuating.store(false, Relaxed);
    }

    pub fn request_probe(&self) {
        self.probe_requests.notify_one();
    }

    /// Fails with `TimedOut` if `read` hangs.
    pub async fn limit_read<T>(&self, read: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let get_timeout_seconds = || {
            if self.has_failed() { FAILED_DISK_READ_TIMEOUT_SECONDS } else { READ_TIMEOUT_SECONDS }
        };
        limit_operation(self, read, get_timeout_seconds).await?
    }

    /// Like [`Self::limit_read`], for a verification. No other node can answer for it, so it also
    /// waits for a failed disk, which may only be slow.
    pub async fn limit_verification<T>(
        &self,
        read: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        limit_operation(self, read, || READ_TIMEOUT_SECONDS).await?
    }
}

/// The timeout counts single seconds, so that a pause of the process does not look like a disk that hangs.
/// The count restarts whenever another slow operation completes, because the disk is then only busy.
async fn limit_operation<T>(
    health: &DiskHealth,
    operation: impl Future<Output = T>,
    get_timeout_seconds: impl Fn() -> u32,
) -> io::Result<T> {
    let (mut operation, mut seconds) = (pin!(operation), 0);
    loop {
        let completion_count = health.slow_completion_count.load(Relaxed);
        if let Ok(output) = timeout(Duration::from_secs(1), &mut operation).await {
            if seconds > 0 {
                health.slow_completion_count.fetch_add(1, Relaxed);
            }
            return Ok(output);
        }
        let is_busy = health.slow_completion_count.load(Relaxed) != completion_count;
        seconds = if is_busy { 1 } else { seconds + 1 };
        if seconds >= get_timeout_seconds() {
            let message = format!("an operation has not completed within {seconds} s");
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
    }
}

pub(crate) async fn monitor_disk(disk: Arc<Disk>, disk_set: Arc<DiskSet>) {
    let catalog = &disk_set.catalog;
    let (mut failure_count, mut marking_task) = (0, None);
    let record_failure = |error: io::Error, marking_task: &mut Option<Task>| {
        if !disk.health.has_failed() {
            tracing::error!(%disk, %error, "a disk has failed");
        }
        let is_evacuating = (disk_set.list_open_disks().iter())
            .any(|other| !Arc::ptr_eq(other, &disk) && !other.health.has_failed());
        disk.health.record_failure(&error, is_evacuating);
        if is_evacuating {
            marking_task.get_or_insert_with(|| {
                disk.environment.spawn(mark_pieces(disk.clone(), catalog.clone(), |_| true))
            });
        }
    };
    loop {
        sleep(RETRY_INTERVAL).await;
        if failure_count == 0 {
            timeout(PROBE_INTERVAL, disk.health.probe_requests.notified()).await.ok();
        }
        let mut probe = pin!(probe_disk(&disk));
        // Another probe of a disk that hangs would only block another thread.
        let result = loop {
            match limit_operation(&disk.health, &mut probe, || PROBE_TIMEOUT_SECONDS).await {
                Ok(result) => break result,
                Err(error) => record_failure(error, &mut marking_task),
            }
        };
        match result {
            Err(error) if is_out_of_resources(&error) => {}
            Err(error) if !is_out_of_space(&error) => {
                failure_count += 1;
                if failure_count >= FAILED_PROBE_COUNT {
                    record_failure(error, &mut marking_task);
                }
            }
            _ => {
                (failure_count, marking_task) = (0, None);
                disk.health.clear_failure();
            }
        }
    }
}

/// Fails unless a file can be created, written durably and read from the device.
async fn probe_disk(disk: &Disk) -> io::Result<()> {
    let (file_system, path, health) =
        (disk.environment.file_system(), disk.directory.path().join(PROBE_FILE), &disk.health);
    let file = count_if_slow(health, file_system.open_file(&path, OpenMode::Create)).await?;
    let round_trip = async {
        count_if_slow(health, file.write_and_sync_at(0, vec![PROBE_FILE.into()])).await?;
        let file = count_if_slow(health, disk.open_uncached_file(&path)).await?;
        count_if_slow(health, read_with_retries(&*file, 0, PROBE_FILE.len())).await
    };
    round_trip.await.and(file_system.remove_file(&path).await)
}

/// Fails with `Unsupported` if the file system cannot return parts of a file, as trimming needs. Any
/// other error is left to the probes.
pub(crate) async fn check_hole_punching(disk: &Disk) -> io::Result<()> {
    let (file_system, path) =
        (disk.environment.file_system(), disk.directory.path().join(PROBE_FILE));
    let Ok(file) = file_system.open_file(&path, OpenMode::Create).await else { return Ok(()) };
    let result = file.deallocate_ranges(iter::once(0..CHUNK_BYTES as u64).collect()).await;
    file_system.remove_file(&path).await.ok();
    match result {
        Err(error)
            if matches!(
                error.kind(),
                io::ErrorKind::Unsupported | io::ErrorKind::PermissionDenied
            ) =>
        {
            let message = format!(
                "the file system of {disk} cannot punch holes ({error}), so it would keep the space \
                 of deleted pieces: use one that can, such as ext4 or XFS"
            );
            Err(io::Error::new(io::ErrorKind::Unsupported, message))
        }
        _ => Ok(()),
    }
}

/// Lets the completion of `operation` restart the timeouts of [`limit_operation`].
async fn count_if_slow<T>(health: &DiskHealth, operation: impl Future<Output = T>) -> T {
    let start_time = Instant::now();
    let output = operation.await;
    if start_time.elapsed() > Duration::from_secs(1) {
        health.slow_completion_count.fetch_add(1, Relaxed);
    }
    output
}

/// Marks the pieces in the selected containers of `disk` as corrupt.
pub(crate) async fn mark_pieces(
    disk: Arc<Disk>,
    catalog: SharedCatalog,
    is_selected: fn(&Container) -> bool,
) {
    let mut cursor = None;
    loop {
        let marked_count = {
            let mut catalog = catalog.lock();
            let page = Vec::from_iter(catalog.index().iterate_all(cursor).take(ITEMS_PER_LOCK));
            let Some(last_piece) = page.last() else { return };
            cursor = Some(last_piece.info);
            for piece in &page {
                let container = &catalog.containers[&piece.location.container];
                if Arc::ptr_eq(&container.disk, &disk) && is_selected(container) {
                    catalog.mark_corrupt(piece);
                }
            }
            catalog.count_corrupt_pieces()
        };
        match marked_count >= MAX_MARKED_PIECE_COUNT {
            true => sleep(RETRY_INTERVAL).await,
            false => tokio::task::yield_now().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_in_a_long_queue_do_not_time_out() {
        piecelog_sim_platform::Simulation::run(1, async |_| {
            let health = DiskHealth::default();
            let reads = (1..30).map(|index| {
                health.limit_read(async move {
                    sleep(Duration::from_secs(3 * index)).await;
                    Ok(())
                })
            });
            futures::future::try_join_all(reads).await.unwrap();
        });
    }
}
