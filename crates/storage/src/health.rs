//! Detects a failed disk, and has its pieces replaced on the node's other disks.
//!
//! Nothing is deleted: the pieces count as corrupt until a peer's data replaces them, and those that
//! are still readable are served meanwhile. A disk that works again returns to service.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_proto::disks::DiskStatus;
use piecelog_runtime::OpenMode;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::catalog::{ITEMS_PER_LOCK, SharedCatalog};
use crate::disk::{Disk, is_out_of_resources, is_out_of_space};

const PROBE_FILE: &str = "probe";
/// The interval between probes of a disk without errors.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// The interval between probes after an error.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A disk has failed after this many failed probes in a row.
const FAILED_PROBE_COUNT: u32 = 3;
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

#[derive(Default)]
pub(crate) struct DiskHealth {
    failure: Mutex<Option<String>>,
    probe_requests: Notify,
}

impl DiskHealth {
    /// Returns the error of a disk that has failed.
    pub fn get_failure(&self) -> Option<String> {
        self.failure.lock().clone()
    }

    pub fn has_failed(&self) -> bool {
        self.failure.lock().is_some()
    }

    pub fn request_probe(&self) {
        self.probe_requests.notify_one();
    }
}

pub(crate) async fn monitor_disk(
    disk: Arc<Disk>,
    all_disks: Vec<Arc<Disk>>,
    catalog: SharedCatalog,
) {
    let (mut failure_count, mut marking_task) = (0, None);
    loop {
        sleep(RETRY_INTERVAL).await;
        if failure_count == 0 {
            timeout(PROBE_INTERVAL, disk.health.probe_requests.notified()).await.ok();
        }
        match probe_disk(&disk).await {
            Err(error) if is_out_of_resources(&error) => {}
            Err(error) if !is_out_of_space(&error) => {
                failure_count += 1;
                if failure_count == FAILED_PROBE_COUNT {
                    tracing::error!(%disk, %error, "a disk has failed");
                    *disk.health.failure.lock() = Some(error.to_string());
                }
            }
            _ => (failure_count, marking_task, *disk.health.failure.lock()) = (0, None, None),
        }
        if disk.health.has_failed() && all_disks.iter().any(|other| !other.health.has_failed()) {
            marking_task.get_or_insert_with(|| {
                disk.environment.spawn(mark_pieces(disk.clone(), catalog.clone()))
            });
        }
    }
}

/// Fails unless a file can be created and written durably.
async fn probe_disk(disk: &Disk) -> io::Result<()> {
    let (file_system, path) =
        (disk.environment.file_system(), disk.directory.path().join(PROBE_FILE));
    let file = file_system.open_file(&path, OpenMode::Create).await?;
    let result = file.write_and_sync_at(0, vec![PROBE_FILE.into()]).await;
    result.and(file_system.remove_file(&path).await)
}

async fn mark_pieces(disk: Arc<Disk>, catalog: SharedCatalog) {
    let mut cursor = None;
    loop {
        let marked_count = {
            let mut catalog = catalog.lock();
            let page = Vec::from_iter(catalog.index().iterate_all(cursor).take(ITEMS_PER_LOCK));
            let Some(last_piece) = page.last() else { return };
            cursor = Some(last_piece.info);
            for piece in &page {
                if Arc::ptr_eq(catalog.get_disk(piece), &disk) {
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
