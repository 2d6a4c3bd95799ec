//! Tells the root leader how full and how busy each log group is that this node leads.

use std::time::Duration;

use piecelog_log_service::LogMachine;
use piecelog_proto::GroupId;
use piecelog_proto::cluster::FULL_INDEX_SHARE;
use piecelog_proto::control::ReportLogLoad;
use piecelog_raft::Replica;
use piecelog_service::{NodeContext, run_while_leading};
use tokio::time::{Instant, sleep, timeout};

/// The interval between reports while the group applies entries, and while it is idle.
const BUSY_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// A group whose index becomes full reports that after at most this time.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

pub(super) async fn report_load(context: NodeContext, replica: Replica<LogMachine>) {
    let (context, replica) = (&context, &replica);
    run_while_leading(replica, |_| async move {
        let mut applied_index = replica.watch_applied_index();
        let (mut due_time, mut was_full) = (Instant::now(), false);
        loop {
            let report = measure_load(replica);
            let is_full = report.index_share >= FULL_INDEX_SHARE;
            if Instant::now() >= due_time || (is_full && !was_full) {
                (due_time, was_full) = (Instant::now() + BUSY_INTERVAL, is_full);
                // The next report supersedes one that fails.
                let _ = context.call_group_directly(GroupId::ROOT, &report, due_time).await;
            }
            let _ = timeout(IDLE_INTERVAL, applied_index.changed()).await;
            sleep(CHECK_INTERVAL).await;
        }
    })
    .await;
}

fn measure_load(replica: &Replica<LogMachine>) -> ReportLogLoad {
    let state = replica.read_state();
    let status = state.get_status();
    ReportLogLoad {
        group: status.group,
        commit_count: status.commit_count,
        index_share: status.charged_index_bytes as f64 / state.get_max_index_bytes() as f64,
    }
}
