//! Tells the cluster which nodes are up but have no working disk, which the cluster map cannot show.
//!
//! Such a node notifies every host of the root group, so a new leader knows of it at once. The hosts
//! keep the reports in memory, and a fault ends when its reports do.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::control::{DiskFault, DiskFaults, ListDiskFaults, ReportDiskFault};
use piecelog_proto::{GroupId, NodeId};
use piecelog_rpc::ClusterRouter;
use tokio::time::{Instant, sleep};

use crate::NodeContext;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_LIFETIME: Duration = Duration::from_secs(5);
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);

/// The latest report of each node, with the time of its arrival.
#[derive(Default)]
pub struct DiskFaultTable(Mutex<BTreeMap<NodeId, (Instant, DiskFault)>>);

impl DiskFaultTable {
    pub fn record_report(&self, ReportDiskFault { node, fault }: ReportDiskFault) {
        self.0.lock().insert(node, (Instant::now(), fault));
    }

    pub fn list_faults(&self) -> DiskFaults {
        let mut reports = self.0.lock();
        reports.retain(|_, (time, _)| time.elapsed() < REPORT_LIFETIME);
        reports.iter().map(|(&node, &(_, fault))| (node, fault)).collect()
    }
}

pub async fn report_disk_faults(
    context: &NodeContext,
    get_fault: impl Fn() -> DiskFault,
) -> Infallible {
    let (node, router) = (context.node_id, &context.cluster_router);
    loop {
        sleep(REPORT_INTERVAL).await;
        let fault = get_fault();
        if fault != DiskFault::default() {
            for host in list_root_hosts(router) {
                let _ = router.pool().notify(&host, &ReportDiskFault { node, fault }, Vec::new());
            }
        }
    }
}

/// Returns the faults that any reachable host of the root group knows.
pub async fn fetch_disk_faults(router: &ClusterRouter) -> DiskFaults {
    let (hosts, deadline) = (list_root_hosts(router), Instant::now() + QUERY_TIMEOUT);
    let calls = hosts.iter().map(|host| router.pool().call(host, &ListDiskFaults, deadline));
    join_all(calls).await.into_iter().flatten().flatten().collect()
}

fn list_root_hosts(router: &ClusterRouter) -> Vec<Endpoint> {
    let map = router.get_map();
    let hosts = map.raft_groups.get(&GroupId::ROOT).into_iter().flatten();
    hosts.filter(|&&host| map.is_node_up(host)).filter_map(|&host| map.get_endpoint(host)).collect()
}
