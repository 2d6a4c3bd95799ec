//! Enables a new format version, once every node supports it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use piecelog_client::{Client, ErrorKind, Result};
use piecelog_proto::cluster::{ClusterMap, Redundancy};
use piecelog_proto::membership::{GetFormatVersion, UpgradeFormat};
use piecelog_proto::{FORMAT_VERSION, NodeId, format_error};
use tokio::time::Instant;

use crate::operations::{fetch_settings, repair_log_groups, send_change, update_settings};

pub(crate) const MAX_CONCURRENT_NODES: usize = 256;
const NODE_TIMEOUT: Duration = Duration::from_secs(5);

/// Enables [`FORMAT_VERSION`] for good, and returns false if the cluster already had it.
/// It also returns the resulting redundancy, which `None` leaves unchanged.
/// In both cases, it completes the recoveries that ran before format version 3.
pub async fn upgrade_format(
    client: &Client,
    redundancy: Option<Redundancy>,
) -> Result<(bool, Redundancy)> {
    let previous_redundancy = fetch_settings(client).await?.redundancy;
    let map = client.router().get_map();
    let needs_upgrade = !map.has_format_version(FORMAT_VERSION);
    let redundancy = if needs_upgrade {
        let redundancy = redundancy.unwrap_or(previous_redundancy);
        let verified_nodes = verify_nodes(client, &map).await?;
        let request = UpgradeFormat { format_version: FORMAT_VERSION, redundancy, verified_nodes };
        send_change(client, &request).await?;
        redundancy
    } else if let Some(redundancy) = redundancy.filter(|&value| value != previous_redundancy) {
        update_settings(client, |settings| settings.redundancy = redundancy).await?.redundancy
    } else {
        map.settings.redundancy
    };
    repair_log_groups(client, &map, &[]).await.map_err(|error| match error.kind {
        ErrorKind::PermissionDenied => error,
        _ => format_error!(
            OutcomeUnknown,
            "format version {FORMAT_VERSION} is enabled, but removed files may keep their space; \
             repeat the command: {error}"
        ),
    })?;
    Ok((needs_upgrade, redundancy))
}

/// Returns all nodes that are not lost, provided that each supports [`FORMAT_VERSION`].
async fn verify_nodes(client: &Client, map: &ClusterMap) -> Result<BTreeSet<NodeId>> {
    let nodes = BTreeSet::from_iter(map.list_member_nodes());
    let queries = futures::stream::iter(nodes.clone()).map(|node| async move {
        let endpoint = map.get_endpoint(node).expect("the node is in the map");
        let deadline = Instant::now() + NODE_TIMEOUT;
        let result = client.router().call_node(&endpoint, &GetFormatVersion, deadline).await;
        (!result.is_ok_and(|supported| supported >= FORMAT_VERSION)).then_some(node)
    });
    let results: Vec<_> = queries.buffered(MAX_CONCURRENT_NODES).collect().await;
    let names = BTreeSet::from_iter(results.iter().flatten().map(|node| &map.nodes[node].name));
    if !names.is_empty() {
        return Err(format_error!(
            Unavailable,
            "the nodes {:?} are down or lack format version {FORMAT_VERSION}: upgrade and start \
             them, or remove them",
            Vec::from_iter(names)
        ));
    }
    Ok(nodes)
}
