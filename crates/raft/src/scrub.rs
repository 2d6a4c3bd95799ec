//! Verifies the log and the snapshots, which a running replica otherwise never reads.
//!
//! A replica has its entries and its state in memory, so it replaces a damaged file without a peer.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::context::HostContext;
use crate::driver::Event;

/// Applies while the log grows.
const LENGTH_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The content is verified every five minutes.
const CHECKS_PER_CONTENT_CHECK: u32 = 150;

#[derive(Clone, Copy)]
pub(crate) enum VerificationDepth {
    /// Finds deleted and truncated files.
    Length,
    /// Reads each file from the device.
    Content,
}

pub(crate) async fn scrub_files(host: Arc<HostContext>) {
    let mut checked_log_end = None;
    for check_number in (1..=CHECKS_PER_CONTENT_CHECK).cycle() {
        tokio::time::sleep(LENGTH_CHECK_INTERVAL).await;
        let log_end = host.wal.get_log_end();
        if check_number == CHECKS_PER_CONTENT_CHECK
            || host.wal.find_sentinel_change().await.is_some()
        {
            verify_files(&host, VerificationDepth::Content).await;
        } else if log_end != checked_log_end {
            verify_files(&host, VerificationDepth::Length).await;
        }
        checked_log_end = log_end;
    }
}

/// Returns the paths of the damaged files, and starts their replacement.
pub(crate) async fn verify_files(host: &HostContext, depth: VerificationDepth) -> Vec<PathBuf> {
    let _guard = host.verification_lock.lock().await;
    let sentinel_time_ns = match depth {
        VerificationDepth::Length => None,
        VerificationDepth::Content => host.wal.find_sentinel_change().await,
    };
    let mut damaged_paths = host.wal.verify_segments(depth).await;
    let drivers = host.drivers.read().clone();
    for (group, driver) in drivers {
        if let Err(error) = host.snapshots.verify_snapshot(group, depth).await {
            tracing::warn!(%group, %error, "replacing a damaged snapshot");
            driver.send_event(Event::SnapshotUnreadable);
            damaged_paths.push(host.snapshots.build_snapshot_path(group));
        }
    }
    if let Some(time_ns) = sentinel_time_ns.filter(|_| damaged_paths.is_empty()) {
        host.wal.accept_sentinel_change(time_ns).await;
    }
    damaged_paths
}
