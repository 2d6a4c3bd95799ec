//! Has every log node verify its write-ahead log and its snapshots.

use std::collections::BTreeMap;

use futures::future::join_all;
use piecelog_client::Client;
use piecelog_proto::cluster::NodeState;
use piecelog_proto::consensus::VerifyRaftFiles;
use serde::Serialize;
use tokio::time::Instant;

#[derive(Clone, Debug, Default, Serialize)]
pub struct RaftFileReport {
    /// The paths of the damaged files, by the name of their node.
    pub damaged_paths: BTreeMap<String, Vec<String>>,
    /// The names of the log nodes that are down, did not answer or run an older release.
    pub unverified_nodes: Vec<String>,
}

pub async fn verify_raft_files(client: &Client) -> RaftFileReport {
    let (router, deadline) = (client.router(), Instant::now() + client.options().timeout);
    let map = router.get_map();
    let nodes =
        map.nodes.iter().filter(|(_, info)| info.roles.log && info.state != NodeState::Lost);
    let mut calls = Vec::new();
    for (&node, info) in nodes {
        let (name, endpoint) = (info.name.clone(), map.get_endpoint(node).filter(|_| info.is_up));
        let call =
            async move { router.call_node(&endpoint?, &VerifyRaftFiles, deadline).await.ok() };
        calls.push(async move { (name, call.await) });
    }
    let mut report = RaftFileReport::default();
    for (name, paths) in join_all(calls).await {
        match paths {
            None => report.unverified_nodes.push(name),
            Some(paths) if paths.is_empty() => {}
            Some(paths) => drop(report.damaged_paths.insert(name, paths)),
        }
    }
    report
}

impl std::fmt::Display for RaftFileReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for (name, paths) in &self.damaged_paths {
            writeln!(formatter, "{name} has the damaged Raft files {paths:?}.")?;
        }
        for name in &self.unverified_nodes {
            writeln!(formatter, "The Raft files of {name} are unverified.")?;
        }
        Ok(())
    }
}
