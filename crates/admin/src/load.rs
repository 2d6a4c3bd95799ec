//! Which tokens, machines and directories cause the load of the cluster.

use futures::StreamExt;
use futures::future::join_all;
use piecelog_client::Client;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::load::{GetLoad, Load, NodeLoad, rank_loads};
use piecelog_proto::namespace::MAX_FIND_FILES;
use piecelog_proto::{FileId, GroupId};
use serde::Serialize;
use tokio::time::Instant;

use crate::cluster_status::MAX_CONCURRENT_NODES;
use crate::node_status::NODE_TIMEOUT;
use crate::{ClusterStatus, NodeStatus, find_paths};

/// The most rows of each list, which bounds the series of the metrics.
const MAX_ROW_COUNT: usize = 32;
/// The paths of this many of the busiest files are looked up.
const MAX_FILE_COUNT: usize = 8192;

/// Amounts per second over about the last 10 s. Each list is in descending order of cost.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterLoad {
    pub total: Load,
    pub tokens: Vec<LoadRow>,
    pub machines: Vec<LoadRow>,
    /// Each counts the commits and read plans of its own files. Their `read_bytes` are unknown.
    pub directories: Vec<LoadRow>,
}

#[derive(Clone, Debug, Serialize)]
pub struct LoadRow {
    pub name: String,
    #[serde(flatten)]
    pub per_second: Load,
}

/// Asks the nodes that are up in `status`. It omits the directories if the root group is unavailable.
pub async fn collect_load(client: &Client, status: &ClusterStatus) -> ClusterLoad {
    let fetch_load = async |node: &NodeStatus| {
        let endpoint = Endpoint { node: Some(node.id), address: node.address.as_str().into() };
        client.router().call_node(&endpoint, &GetLoad {}, Instant::now() + NODE_TIMEOUT).await
    };
    let calls = Vec::from_iter(status.nodes.iter().filter(|node| node.is_up).map(fetch_load));
    let results: Vec<_> =
        futures::stream::iter(calls).buffer_unordered(MAX_CONCURRENT_NODES).collect().await;
    let mut sum = NodeLoad::default();
    for load in results.into_iter().flatten() {
        sum.total += load.total;
        sum.tokens.extend(load.tokens);
        sum.machines.extend(load.machines);
        sum.files.extend(load.files);
    }
    let has_root =
        status.raft_groups.iter().any(|group| group.id == GroupId::ROOT && group.is_available());
    let files = rank_loads(sum.files, if has_root { MAX_FILE_COUNT } else { 0 });
    ClusterLoad {
        total: sum.total,
        tokens: rank_rows(sum.tokens),
        machines: rank_rows(sum.machines),
        directories: rank_rows(find_directories(client, &files).await),
    }
}

/// Replaces each file with its directory, and omits those without a known path.
async fn find_directories(client: &Client, files: &[(FileId, Load)]) -> Vec<(String, Load)> {
    let batches =
        files.chunks(MAX_FIND_FILES).map(|batch| batch.iter().map(|&(file, _)| file).collect());
    let paths = join_all(Vec::from_iter(batches.map(|batch| find_paths(client, batch)))).await;
    let loads = paths.into_iter().flatten().zip(files).filter_map(|(path, &(_, load))| {
        let mut path = path.path?;
        path.truncate(path.rfind('/')?.max(1));
        Some((path, load))
    });
    loads.collect()
}

fn rank_rows<K: Ord + ToString>(loads: Vec<(K, Load)>) -> Vec<LoadRow> {
    let rows = rank_loads(loads, MAX_ROW_COUNT).into_iter();
    rows.map(|(name, per_second)| LoadRow { name: name.to_string(), per_second }).collect()
}
