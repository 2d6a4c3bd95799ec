//! Has every node verify its identity, and every log node its write-ahead log and its snapshots.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use piecelog_client::Client;
use piecelog_proto::consensus::VerifyRaftFiles;
use serde::Serialize;
use tokio::time::Instant;

/// Applies to nodes without the log role, which read only one small file.
const IDENTITY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, Serialize)]
pub struct RaftFileReport {
    /// The paths of the damaged files, by the name of their node.
    pub damaged_paths: BTreeMap<String, Vec<String>>,
    /// The names of the log nodes that are down, did not answer or run an older release.
    pub unverified_nodes: Vec<String>,
}

pub async fn verify_raft_files(client: &Client) -> RaftFileReport {
    let (router, timeout) = (client.router(), client.options().timeout);
    let map = router.get_map();
    let nodes = map.nodes.iter().filter(|(_, info)| !info.state.is_lost());
    let mut calls = Vec::new();
    for (&node, info) in nodes {
        let (name, endpoint) = (info.name.clone(), map.get_endpoint(node).filter(|_| info.is_up));
        let has_log_role = info.roles.log;
        let deadline =
            Instant::now() + if has_log_role { timeout } else { timeout.min(IDENTITY_TIMEOUT) };
        let call =
            async move { router.call_node(&endpoint?, &VerifyRaftFiles {}, deadline).await.ok() };
        calls.push(async move { (name, has_log_role, call.await) });
    }
    let mut report = RaftFileReport::default();
    for (name, has_log_role, paths) in join_all(calls).await {
        match paths {
            None => report.unverified_nodes.extend(has_log_role.then_some(name)),
            Some(paths) if paths.is_empty() => {}
            Some(paths) => drop(report.damaged_paths.insert(name, paths)),
        }
    }
    report
}

impl std::fmt::Display for RaftFileReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for (name, paths) in &self.damaged_paths {
            writeln!(formatter, "{name} has the damaged files {paths:?}.")?;
        }
        for name in &self.unverified_nodes {
            writeln!(formatter, "The Raft files of {name} are unverified.")?;
        }
        Ok(())
    }
}
