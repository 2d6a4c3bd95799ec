//! Runs the [`SiteMonitor`] on each replica of the root group. A cluster without mirrored groups sends no
//! probe. Only the leader acts, but its successor then need not begin the timeout after its election.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use piecelog_controller::site_monitor::{SITE_TICK, SiteMonitor};
use piecelog_proto::RpcError;
use piecelog_proto::storage::GetStorageStatus;
use piecelog_raft::Replica;
use piecelog_service::NodeContext;
use tokio::time::{Instant, sleep_until};

use super::machine::{RootCommand, RootMachine};

/// Longer than the exclusion timeout, so that the late answers over a slow link count.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn monitor_sites(context: &NodeContext, replica: &Replica<RootMachine>) {
    let (router, mut monitor) = (&context.cluster_router, SiteMonitor::default());
    let (mut maps, mut probes) = (router.subscribe_map(), FuturesUnordered::new());
    loop {
        let map = maps.borrow_and_update().clone();
        let (nodes, tick_time) = (monitor.select_probes(&map), Instant::now() + SITE_TICK);
        if nodes.is_empty() && map.excluded_site.is_none() {
            maps.changed().await.expect("the context keeps the router");
            continue;
        }
        for (node, endpoint) in
            nodes.into_iter().filter_map(|node| Some((node, map.get_endpoint(node)?)))
        {
            let call =
                router.pool().call(&endpoint, &GetStorageStatus {}, Instant::now() + PROBE_TIMEOUT);
            probes.push(async move {
                let is_serving = |error| error == RpcError::Overloaded;
                (node, call.await.map_or_else(is_serving, |status| status.has_rejoined))
            });
        }
        loop {
            tokio::select! {
                biased;
                Some((node, is_serving)) = probes.next() => monitor.record_probe(&map, node, is_serving),
                () = sleep_until(tick_time) => break,
            }
        }
        let map = router.get_map();
        let leadership = replica.get_leadership();
        if let Some(command) = monitor.advance(&map).filter(|_| leadership.is_leading) {
            tracing::warn!(?command, "changing the counted sites");
            // The next tick repeats a command that fails.
            let _ =
                replica.execute_in_term(leadership.term, RootCommand::Storage(vec![command])).await;
        }
    }
}
