//! Has the replicas of each Raft group compare their states, and finds those that differ.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use piecelog_client::Client;
use piecelog_proto::consensus::CompareReplicas;
use piecelog_proto::{GroupId, NodeId};
use tokio::time::Instant;

/// Returns the groups of the diverged replicas of each node.
pub async fn find_diverged_replicas(client: &Client) -> BTreeMap<NodeId, BTreeSet<GroupId>> {
    let (router, deadline) = (client.router(), Instant::now() + client.options().timeout);
    let map = router.get_map();
    let hosts = BTreeSet::from_iter(map.raft_groups.values().flatten().copied());
    let compare_replicas = async |host| {
        let endpoint = map.get_endpoint(host).filter(|_| map.is_node_up(host))?;
        Some((host, router.call_node(&endpoint, &CompareReplicas {}, deadline).await.ok()?))
    };
    let answers = join_all(Vec::from_iter(hosts.into_iter().map(compare_replicas)));
    let mut diverged = BTreeMap::<_, BTreeSet<_>>::new();
    for (host, replicas) in answers.await.into_iter().flatten() {
        for replica in replicas {
            // A follower answers before the comparison, whose result the leader reports.
            let nodes = match (replica.is_diverged, replica.leader == Some(host)) {
                (true, _) => vec![host],
                (false, true) => replica.conflicting_nodes,
                (false, false) => Vec::new(),
            };
            for node in nodes {
                diverged.entry(node).or_default().insert(replica.group);
            }
        }
    }
    diverged
}
