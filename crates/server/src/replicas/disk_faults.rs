//! Detects that the log disk is full or hangs.
//!
//! Such a node still sends heartbeats, so it would otherwise be chosen and kept as a voter.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::time::Duration;

use piecelog_proto::disks::LogDiskFault;
use piecelog_runtime::OpenMode;
use tokio::time::{sleep, timeout};

use super::ReplicaManager;

const PROBE_FILE: &str = "probe";
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const INTERVALS_PER_PROBE: u32 = 10;

impl ReplicaManager {
    pub(super) async fn detect_disk_faults(&self) -> Infallible {
        loop {
            for _ in 0..INTERVALS_PER_PROBE {
                sleep(REPORT_INTERVAL).await;
                let is_full = self.host.is_disk_full().await;
                *self.disk_fault.lock() = is_full.then_some(LogDiskFault::Full);
            }
            // Counting intervals leaves out a pause of the process.
            let (mut probe, mut duration) = (pin!(self.write_probe()), Duration::ZERO);
            while timeout(REPORT_INTERVAL, &mut probe).await.is_err() {
                duration += REPORT_INTERVAL;
                if duration >= LogDiskFault::MIN_HANG_DURATION {
                    *self.disk_fault.lock() = Some(LogDiskFault::Hung);
                }
            }
        }
    }

    /// A node without replicas writes nothing else. Errors are left to the write-ahead log.
    async fn write_probe(&self) -> io::Result<()> {
        let path = self.directory.join(PROBE_FILE);
        let file =
            self.context.environment.file_system().open_file(&path, OpenMode::Create).await?;
        file.write_and_sync_at(0, vec![vec![0].into()]).await
    }
}
