//! Finds replicas of a log group that have another history of a file than the leader.
//!
//! Raft identifies an entry by its term and index. It therefore cannot notice a replica that has
//! committed other entries in a second instance of its group, as after a rollback.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use piecelog_client::Client;
use piecelog_proto::consensus::GetReplicaStatus;
use piecelog_proto::log::{Consistency, FileStatus, GetAppliedIndex, GetFileStatus};
use piecelog_proto::{ErrorKind, FileKey, GroupId, NodeId, Request, Result, RpcError, Version};
use tokio::time::{Instant, sleep};

/// A replica that is silent or lags for this long is not compared again.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The properties of a file's latest version that never change.
#[derive(Clone, Copy, PartialEq)]
struct LatestVersion {
    version: Version,
    size: u64,
    modified_unix_ms: u64,
}

impl From<FileStatus> for LatestVersion {
    fn from(FileStatus { version, size, modified_unix_ms, .. }: FileStatus) -> Self {
        Self { version, size, modified_unix_ms }
    }
}

pub struct ReplicaComparer<'a> {
    client: &'a Client,
    skipped_replicas: Mutex<BTreeSet<(GroupId, NodeId)>>,
}

impl<'a> ReplicaComparer<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, skipped_replicas: Mutex::default() }
    }

    /// Returns the hosts whose latest version of `file` is not the leader's. Below format version
    /// 3, it compares nothing.
    pub async fn list_diverged_hosts(&self, file: FileKey) -> Result<Vec<NodeId>> {
        let map = self.client.router().get_map();
        let Some(hosts) = map.raft_groups.get(&file.group).filter(|_| map.has_format_version(3))
        else {
            return Ok(Vec::new());
        };
        let hosts = Vec::from_iter(hosts.iter().copied().filter(|&host| map.is_node_up(host)));
        let versions = join_all(hosts.iter().map(|&host| self.fetch_version(host, file, 0))).await;
        let versions = Vec::from_iter(versions.into_iter().flatten());
        if versions.iter().all(|version| *version == versions[0]) {
            return Ok(Vec::new());
        }

        // Once a correct replica has `min_index`, its state lies between the leader's two answers.
        let earliest = self.fetch_leader_version(file).await?;
        let min_index =
            self.call_leader(file.group, &GetAppliedIndex { group: file.group }).await?;
        let fetches = hosts.iter().map(|&host| self.fetch_current_version(host, file, min_index));
        let versions = join_all(fetches).await;
        let latest = self.fetch_leader_version(file).await?;
        let is_possible = |actual: Option<LatestVersion>| match (earliest, actual, latest) {
            _ if actual == earliest || actual == latest => true,
            (Some(earliest), Some(actual), Some(latest)) => {
                earliest.version < actual.version && actual.version < latest.version
            }
            // The file may have been created or removed in between.
            _ => earliest.is_some() != latest.is_some(),
        };
        let diverged = (hosts.into_iter().zip(versions))
            .filter(|(_, answer)| answer.is_some_and(|version| !is_possible(version)));
        Ok(diverged.map(|(host, _)| host).collect())
    }

    async fn fetch_leader_version(&self, file: FileKey) -> Result<Option<LatestVersion>> {
        let request = GetFileStatus { file, consistency: Consistency::Linearizable };
        match self.call_leader(file.group, &request).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            result => Ok(Some(result?.into())),
        }
    }

    /// Like [`Self::fetch_version`], but `Some(None)` always means that the replica lacks `file`.
    async fn fetch_current_version(
        &self,
        host: NodeId,
        file: FileKey,
        min_index: u64,
    ) -> Option<Option<LatestVersion>> {
        self.wait_for_index(host, file.group, min_index).await?;
        let version = self.fetch_version(host, file, min_index).await?;
        if version.is_none() {
            // The replica may have been replaced by an empty one.
            (self.fetch_applied_index(host, file.group).await? >= min_index).then_some(())?;
        }
        Some(version)
    }

    /// Returns `None` without an answer, and `Some(None)` if the replica lacks `file` or `min_index`.
    async fn fetch_version(
        &self,
        host: NodeId,
        file: FileKey,
        min_index: u64,
    ) -> Option<Option<LatestVersion>> {
        let request = GetFileStatus { file, consistency: Consistency::Applied { min_index } };
        match self.call_replica(host, file.group, &request).await? {
            Ok(status) => Some(Some(status.into())),
            Err(RpcError::NotLeader { .. }) => Some(None),
            Err(RpcError::Failed(error)) if error.kind == ErrorKind::NotFound => Some(None),
            Err(_) => self.skip_replica(host, file.group),
        }
    }

    async fn wait_for_index(&self, host: NodeId, group: GroupId, min_index: u64) -> Option<()> {
        let deadline = Instant::now() + REPLICA_TIMEOUT;
        while self.fetch_applied_index(host, group).await? < min_index {
            if Instant::now() >= deadline {
                return self.skip_replica(host, group);
            }
            sleep(POLL_INTERVAL).await;
        }
        Some(())
    }

    async fn fetch_applied_index(&self, host: NodeId, group: GroupId) -> Option<u64> {
        let statuses = self.call_replica(host, group, &GetReplicaStatus).await?;
        let status = statuses.into_iter().flatten().find(|status| status.group == group);
        status.map(|status| status.applied_index).or_else(|| self.skip_replica(host, group))
    }

    fn skip_replica<T>(&self, host: NodeId, group: GroupId) -> Option<T> {
        self.skipped_replicas.lock().insert((group, host));
        None
    }

    /// Returns `None` for a replica that is skipped.
    async fn call_replica<R: Request>(
        &self,
        host: NodeId,
        group: GroupId,
        request: &R,
    ) -> Option<Result<R::Response, RpcError>> {
        let is_skipped = self.skipped_replicas.lock().contains(&(group, host));
        let endpoint = self.client.router().get_endpoint(host).filter(|_| !is_skipped)?;
        let deadline = Instant::now() + REPLICA_TIMEOUT;
        Some(self.client.router().call_node(&endpoint, request, deadline).await)
    }

    async fn call_leader<R: Request>(&self, group: GroupId, request: &R) -> Result<R::Response> {
        let deadline = Instant::now() + self.client.options().timeout;
        Ok(self.client.router().call_group(group, request, deadline).await?)
    }
}
