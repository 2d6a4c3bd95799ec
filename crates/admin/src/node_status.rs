//! The status of one node, from the cluster map and from its own answers.

use std::collections::BTreeSet;
use std::time::Duration;

use piecelog_client::Client;
use piecelog_proto::cluster::{Endpoint, NodeInfo, NodeRoles, NodeState};
use piecelog_proto::consensus::{GetReplicaStatus, ReplicaStatus};
use piecelog_proto::disks::{DiskStatus, GetLogDiskFault, ListDisks, LogDiskFault};
use piecelog_proto::log::{CommitRequest, GetLogStatus, LogGroupStatus};
use piecelog_proto::repair::GetShardBytes;
use piecelog_proto::statistics::{GetRequestStatistics, RequestSample};
use piecelog_proto::storage::{GetStorageStatus, StorageStatus};
use piecelog_proto::{GroupId, NodeId, Request, RpcError};
use serde::{Serialize, Serializer};
use tokio::time::Instant;

/// A node that takes longer to answer is reported as down.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub name: String,
    pub address: String,
    pub roles: NodeRoles,
    pub failure_domain: String,
    pub site: Option<String>,
    #[serde(serialize_with = "serialize_state")]
    pub state: NodeState,
    /// Whether the node answered, directly or through a relay.
    pub is_up: bool,
    /// Whether the cluster map says that the root leader receives the node's heartbeats.
    #[serde(skip)]
    pub(crate) is_up_in_map: bool,
    /// Whether the node is draining, and has left all of its groups.
    #[serde(skip)]
    pub(crate) is_drained: bool,
    /// Why the node did not answer.
    pub error: Option<String>,
    /// The nodes that must answer, or be declared lost, before this one completes its recovery.
    pub awaited_nodes: BTreeSet<NodeId>,
    pub storage: Option<StorageStatus>,
    /// An estimate of the part of `storage.piece_bytes` that belongs to shards.
    pub shard_bytes: u64,
    /// The directory and the error of each disk that the node no longer uses.
    pub failed_disks: Vec<(String, String)>,
    #[serde(skip)]
    pub disks: Vec<DiskStatus>,
    #[serde(skip)]
    pub(crate) log_disk_fault: Option<LogDiskFault>,
    /// The durations of the commits that the node has served since it started.
    #[serde(skip)]
    pub commits: RequestSample,
    #[serde(skip)]
    pub(crate) replicas: Vec<ReplicaStatus>,
    #[serde(skip)]
    pub(crate) logs: Vec<LogGroupStatus>,
}

fn serialize_state<S: Serializer>(state: &NodeState, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(state)
}

impl NodeStatus {
    pub(crate) async fn fetch(client: &Client, id: NodeId, member: &NodeInfo) -> Self {
        let mut status = Self {
            id,
            name: member.name.clone(),
            address: member.address.to_string(),
            roles: member.roles,
            failure_domain: member.failure_domain.clone(),
            site: member.site.clone(),
            state: member.state,
            is_up: false,
            is_up_in_map: member.is_up,
            is_drained: false,
            error: None,
            awaited_nodes: BTreeSet::new(),
            storage: None,
            shard_bytes: 0,
            failed_disks: Vec::new(),
            disks: Vec::new(),
            log_disk_fault: None,
            commits: RequestSample::default(),
            replicas: Vec::new(),
            logs: Vec::new(),
        };
        match status.query_node(client).await {
            Ok(()) => status.is_up = true,
            Err(error) => status.error = Some(error.to_string()),
        }
        status
    }

    async fn query_node(&mut self, client: &Client) -> Result<(), RpcError> {
        let router = client.router();
        let endpoint = Endpoint { node: Some(self.id), address: self.address.as_str().into() };
        let deadline = Instant::now() + NODE_TIMEOUT.min(client.options().timeout);
        if self.roles.storage {
            let storage = router.call_node(&endpoint, &GetStorageStatus {}, deadline).await?;
            self.awaited_nodes.extend(&storage.awaited_nodes);
            self.storage = Some(storage);
            self.shard_bytes = router.call_node(&endpoint, &GetShardBytes {}, deadline).await?;
        }
        let disks = router.call_node(&endpoint, &ListDisks {}, deadline).await.unwrap_or_default();
        self.disks.clone_from(&disks);
        self.failed_disks =
            disks.into_iter().filter_map(|disk| Some((disk.directory, disk.failure?))).collect();
        if self.roles.log {
            self.replicas = router.call_node(&endpoint, &GetReplicaStatus {}, deadline).await?;
            self.awaited_nodes
                .extend(self.replicas.iter().flat_map(|replica| &replica.awaited_nodes));
            self.logs = router.call_node(&endpoint, &GetLogStatus {}, deadline).await?;
            self.log_disk_fault = router
                .call_node(&endpoint, &GetLogDiskFault {}, deadline)
                .await
                .unwrap_or_default();
            let methods = router.call_node(&endpoint, &GetRequestStatistics {}, deadline).await?;
            for method in methods {
                if method.method == CommitRequest::METHOD {
                    self.commits.add_sample(&method.sample);
                }
            }
        }
        router.fetch_node_map(&endpoint, deadline).await
    }

    pub(crate) fn accepts_uploads(&self) -> bool {
        let have_all_disks_failed =
            !self.disks.is_empty() && self.failed_disks.len() == self.disks.len();
        self.storage.as_ref().is_some_and(|storage| storage.has_rejoined) && !have_all_disks_failed
    }

    pub(crate) fn find_replica(&self, group: GroupId) -> Option<&ReplicaStatus> {
        self.replicas.iter().find(|replica| replica.group == group)
    }
}
