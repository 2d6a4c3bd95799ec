//! An operator's client, which no fault strikes. It checks liveness, self-healing and reclamation.

mod shards;
mod space;

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use piecelog_client::{Client, ClientOptions, File};
use piecelog_proto::cluster::{ClusterMap, NodeState};

use piecelog_proto::log::GetLogStatus;
use piecelog_proto::membership::{ChangeNode, NodeChange};
use piecelog_proto::storage::GetStorageStatus;
use piecelog_proto::{GroupId, NodeId, Request};
use piecelog_runtime::Environment;
use tokio::time::{Instant, sleep};

pub(crate) use self::space::Filler;
use crate::cluster::Cluster;
use crate::node::SimulatedNode;

/// The time within which the cluster must reach an expected state once all faults have ended.
pub(crate) const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time that a healthy cluster needs to rewrite and seal a cold file, and to reclaim its pieces.
const SEALING_DURATION: Duration = Duration::from_secs(8);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const INSPECTOR_HOST: &str = "inspector";

pub(crate) struct Inspector {
    pub(crate) environment: Environment,
    pub(crate) client: Client,
    /// A file that holds the number of successful availability checks.
    probe_file: File,
    probe_count: Cell<u64>,
    archive_file: File,
    archive_content: RefCell<Vec<u8>>,
}

impl Inspector {
    pub(crate) async fn connect(cluster: &Cluster) -> Result<Self> {
        let environment = cluster.simulation.add_machine(INSPECTOR_HOST).start_process();
        let access = cluster.clients.access.clone();
        // A probe must need the storage nodes too.
        let options = ClientOptions { max_inline_bytes: 0, ..ClientOptions::default() };
        let client = Client::connect(environment.clone(), access, options).await?;
        let probe_file = client.create("/probe", false).await?;
        let archive_file = client.create("/archive", false).await?;
        let (probe_count, archive_content) = Default::default();
        Ok(Self { environment, client, probe_file, probe_count, archive_file, archive_content })
    }

    pub(crate) async fn check_availability(&self) -> Result<()> {
        self.write_probe().await?;
        self.check_readability().await
    }

    pub(crate) async fn check_readability(&self) -> Result<()> {
        let result = self.probe_file.read(0, 8).await.context("the probe read failed")?;
        let expected = self.probe_count.get();
        ensure!(
            result.version.0 == expected && *result.data == expected.to_le_bytes(),
            "the probe read expected version and content {expected}, but got {result:?}"
        );
        let length = self.archive_content.borrow().len() as u64;
        let result = self.archive_file.read(0, length).await.context("the archive read failed")?;
        ensure!(result.data == *self.archive_content.borrow(), "the archive has wrong content");
        Ok(())
    }

    /// Returns the leader of the root group, or else that of the probe file's log group.
    pub(crate) async fn find_leader_name(&self, is_root: bool) -> Result<String> {
        self.client.lookup("/").await?;
        let group = if is_root { GroupId::ROOT } else { self.probe_file.key().group };
        let router = self.client.router();
        let leader = router.get_presumed_leader(group).context("no leader has answered")?;
        Ok(router.get_map().nodes[&leader].name.clone())
    }

    /// Waits until every group has only intact members.
    pub(crate) async fn wait_until_healthy(&self, cluster: &Cluster) -> Result<()> {
        wait_until("the cluster is healthy", async || {
            let map = self.fetch_map(cluster).await?;
            check_map(&map, cluster)?;
            for node in cluster.list_nodes() {
                let problems = node.list_problems();
                ensure!(problems.is_empty(), "{}: {problems:?}", node.config.name);
            }
            for (&node, info) in &map.nodes {
                if info.roles.storage {
                    let status = self.call_node(node, GetStorageStatus {}).await?;
                    ensure!(status.corrupt_piece_count == 0, "{}: {status:?}", info.name);
                }
            }
            ensure!(self.fetch_map(cluster).await?.version == map.version, "the map is changing");
            Ok(())
        })
        .await?;
        self.check_availability().await
    }

    pub(crate) async fn fetch_map(&self, cluster: &Cluster) -> Result<Arc<ClusterMap>> {
        for node in cluster.list_nodes() {
            let address = node.config.address.as_str().into();
            self.client.router().fetch_map(address, Instant::now() + CALL_TIMEOUT).await?;
        }
        Ok(self.client.router().get_map())
    }

    async fn call_node<R: Request>(&self, node: NodeId, request: R) -> Result<R::Response> {
        Ok(self.call_with_payload(node, request, Bytes::new()).await?.0)
    }

    async fn call_with_payload<R: Request>(
        &self,
        node: NodeId,
        request: R,
        payload: Bytes,
    ) -> Result<(R::Response, Bytes)> {
        let (router, deadline) = (self.client.router(), Instant::now() + CALL_TIMEOUT);
        let endpoint = router.get_endpoint(node).context("the node has left the map")?;
        Ok(router.pool().call_with_payload(&endpoint, &request, payload, deadline).await?)
    }

    pub(crate) async fn change_node(&self, name: &str, change: NodeChange) -> Result<()> {
        wait_until("the node change is accepted", async || self.try_change_node(name, change).await)
            .await
    }

    pub(crate) async fn try_change_node(&self, name: &str, change: NodeChange) -> Result<()> {
        let (router, map) = (self.client.router(), self.client.router().get_map());
        let (&node, _) =
            map.nodes.iter().find(|(_, info)| info.name == name).context("unknown node")?;
        let deadline = Instant::now() + CALL_TIMEOUT;
        Ok(router.call_group(GroupId::ROOT, &ChangeNode { node, change }, deadline).await?)
    }

    /// Appends pieces that are large enough to be coded. They fill whole blocks, so compaction
    /// leaves them alone.
    pub(crate) async fn write_archive(&self) -> Result<()> {
        for _ in 0..3 {
            let data = self.environment.generate_random().to_le_bytes()[..3].repeat(16 << 10);
            self.archive_content.borrow_mut().extend(&data);
            self.archive_file.append(data.into()).await.context("the archive write failed")?;
        }
        Ok(())
    }

    /// Writes to the probe file without reading it.
    pub(crate) async fn write_probe(&self) -> Result<()> {
        self.probe_count.update(|count| count + 1);
        let data = self.probe_count.get().to_le_bytes().to_vec();
        self.probe_file.write(0, data.into()).await.context("the probe write failed").map(drop)
    }

    /// Waits until some data is sealed, and the chunks that this has made dead are released.
    pub(crate) async fn wait_until_sealed(&self) -> Result<()> {
        wait_until("cold data is sealed", async || {
            let status = piecelog_admin::collect_cluster_status(&self.client).await;
            ensure!(status.sealed_bytes > 0, "no block is sealed");
            Ok(())
        })
        .await?;
        sleep(SEALING_DURATION).await;
        Ok(())
    }

    /// Waits until the nodes `names` are the only hosts of all Raft groups.
    pub(crate) async fn wait_for_hosts(&self, names: &[&str]) -> Result<()> {
        wait_until("the Raft groups have moved", async || {
            self.client.router().request_map_refresh(None);
            let map = self.client.router().get_map();
            let mut hosts = map.raft_groups.values().flatten();
            ensure!(hosts.all(|host| names.contains(&map.nodes[host].name.as_str())), "{map:?}");
            Ok(())
        })
        .await
    }

    pub(crate) async fn wait_for_removal(&self, node: &SimulatedNode) -> Result<()> {
        wait_until("the node is removed", async || {
            self.client.router().request_map_refresh(None);
            ensure!(node.is_removed(), "{:?}", self.client.router().get_map());
            Ok(())
        })
        .await
    }

    /// Waits until every retained piece has all copies or shards. No client may be writing.
    pub(crate) async fn check_replication(&self) -> Result<()> {
        wait_until("every piece is fully redundant", async || {
            self.run_fsck("/").await?;
            self.check_shards().await
        })
        .await
    }

    /// Waits until the pieces of a file that no client writes have all copies or shards.
    pub(crate) async fn check_path_replication(&self, path: &str) -> Result<()> {
        wait_until(&format!("{path} is fully redundant"), async || self.run_fsck(path).await).await
    }

    async fn run_fsck(&self, path: &str) -> Result<()> {
        let report = piecelog_admin::verify_path(&self.client, path, |_| {}).await?;
        ensure!(report.pending_piece_count == 0 && report.is_success(), "{report:?}");
        Ok(())
    }

    /// Removes every file, and waits until no node holds a piece or a history.
    pub(crate) async fn check_reclamation(&self, cluster: &Cluster) -> Result<()> {
        wait_until("all pieces are reclaimed", async || {
            self.remove_files().await?;
            for (&node, info) in &self.fetch_map(cluster).await?.nodes {
                if info.roles.log {
                    for status in self.call_node(node, GetLogStatus {}).await? {
                        ensure!(
                            status.file_count + status.live_piece_count == 0,
                            "{}: {status:?}",
                            info.name
                        );
                    }
                }
                if info.roles.storage {
                    let status = self.call_node(node, GetStorageStatus {}).await?;
                    ensure!(status.piece_count == 0, "{}: {status:?}", info.name);
                }
            }
            cluster.list_nodes().iter().try_for_each(|node| space::check_volumes_removed(node))
        })
        .await
    }

    async fn remove_files(&self) -> Result<()> {
        for entry in self.client.list("/").await? {
            self.client.remove_tree(&format!("/{}", entry.name)).await?;
        }
        self.client.empty_trash("/").await?;
        Ok(())
    }
}

fn check_map(map: &ClusterMap, cluster: &Cluster) -> Result<()> {
    ensure!(
        map.nodes.len() == cluster.list_nodes().len()
            && map.nodes.values().all(|info| info.is_up && info.state == NodeState::Active),
        "the nodes are {:?}",
        map.nodes
    );
    ensure!(map.excluded_site.is_none(), "site {:?} is excluded", map.excluded_site);
    let is_complete = |members: &[NodeId], member_count| {
        members.len() == member_count && members.iter().all(|node| map.nodes.contains_key(node))
    };
    for (id, members) in &map.raft_groups {
        ensure!(
            is_complete(members, map.settings.log_replica_count) && !map.has_voter_change(*id),
            "Raft group {id} has the members {members:?}"
        );
    }
    for (id, group) in &map.storage_groups {
        ensure!(
            is_complete(&group.current.members, group.scheme.member_count()),
            "storage group {id} is {group:?}"
        );
    }
    for (id, group) in &map.storage_groups {
        ensure!(
            group.previous.is_empty(),
            "a change is incomplete in storage group {id}: {group:?}"
        );
    }
    Ok(())
}

/// Repeats `check` until it succeeds, and otherwise returns its last error.
pub(crate) async fn wait_until(condition: &str, check: impl AsyncFn() -> Result<()>) -> Result<()> {
    let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
    loop {
        sleep(POLL_INTERVAL).await;
        let result = check().await;
        if result.is_ok() || Instant::now() >= deadline {
            return result.with_context(|| format!("timed out waiting until {condition}"));
        }
    }
}
