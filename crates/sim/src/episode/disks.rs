//! The episodes for piece stores that reach their capacity, and for a node's failed disk.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use piecelog_proto::cluster::NodeRoles;
use piecelog_sim_platform::DirectoryFault;
use tokio::time::sleep;

use super::{STORAGE_ROLE, Script};
use crate::inspector::Filler;
use crate::node::SimulatedNode;

/// Eight times the fixed overhead of a simulated store, and twice what the workload retains.
const CAPACITY_BYTES: u64 = 6 << 20;
/// Like real disks, the stores take many usage reports to fill up.
const FILL_BYTES_PER_SECOND: Option<f64> = Some(1e6);
/// A client with this mean pause retains less than the space of one added node.
const LIGHT_WORKLOAD_PAUSE: Duration = Duration::from_millis(500);
/// The time after the retention window within which writes must resume on full disks.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(60);
pub(super) const DATA_DIRECTORIES: [&str; 2] = ["/first", "/second"];

impl Script<'_> {
    pub(super) fn list_storage_nodes(&self) -> impl Iterator<Item = Rc<SimulatedNode>> {
        self.cluster.list_nodes().into_iter().filter(|node| node.config.roles.storage)
    }

    /// Restarts the storage nodes with a small capacity. It stops the workload, which would take any
    /// space that becomes free.
    async fn limit_capacities(&self) -> Result<()> {
        self.cluster.clients.kill_processes();
        self.list_storage_nodes().for_each(|node| node.restart_with_capacity(Some(CAPACITY_BYTES)));
        self.inspector.wait_for_stores_below(CAPACITY_BYTES * 2 / 3).await?;
        self.inspector.wait_until_healthy(self.cluster).await
    }

    async fn restore_capacities(&self) -> Result<()> {
        self.remove_capacity_limits().await?;
        self.cluster.clients.start_processes();
        Ok(())
    }

    pub(super) async fn remove_capacity_limits(&self) -> Result<()> {
        self.inspector.remove_filler_file().await?;
        self.list_storage_nodes().for_each(|node| node.restart_with_capacity(None));
        Ok(())
    }

    pub(super) async fn fill_disks_with_overwrites(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        self.limit_capacities().await?;
        let write_bytes = cluster.random().choose_value(&[30_000, 70_000, 200_000]);
        let filler =
            inspector.fill_stores(write_bytes, write_bytes / 8, FILL_BYTES_PER_SECOND).await?;
        self.check_resumption(filler, write_bytes).await?;
        self.restore_capacities().await
    }

    pub(super) async fn check_resumption(
        &self,
        mut filler: Filler,
        write_bytes: usize,
    ) -> Result<()> {
        let Self { cluster, victim, .. } = self;
        if cluster.random().sample_bool(0.5) {
            victim.cut_power();
            victim.start_process();
        }
        let timeout = cluster.settings.retention + RESUMPTION_TIMEOUT;
        tokio::time::timeout(timeout, filler.rewrite_content(write_bytes))
            .await
            .with_context(|| format!("writes did not resume within {timeout:?}"))??;
        filler.check_content().await
    }

    pub(super) async fn add_nodes_to_full_cluster(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let random = cluster.random();
        self.limit_capacities().await?;
        let filler = inspector.fill_stores(128 << 10, 128 << 10, FILL_BYTES_PER_SECOND).await?;
        let node_count = self.list_storage_nodes().count();
        // Fewer nodes might not even hold the copies and shards that the full ones lack.
        let is_doubled = node_count <= 6 && random.sample_bool(0.5);
        let added_count = if is_doubled { node_count } else { node_count.div_ceil(6) };
        cluster.clients.start_process_with_pause(cluster.choose_client(), LIGHT_WORKLOAD_PAUSE);
        self.add_limited_nodes(added_count, CAPACITY_BYTES).await?;
        cluster.clients.kill_processes();
        inspector.check_balance(cluster, Duration::ZERO).await?;
        filler.check_content().await?;
        self.restore_capacities().await
    }

    /// Under transient faults, adds `added_count` nodes with all or 3/4 of `max_capacity_bytes`.
    pub(super) async fn add_limited_nodes(
        &self,
        added_count: usize,
        max_capacity_bytes: u64,
    ) -> Result<()> {
        let (cluster, random) = (self.cluster, self.cluster.random());
        self.add_transient_faults(async {
            for _ in 0..added_count {
                let capacity_bytes = max_capacity_bytes * random.sample_range(3..=4) / 4;
                cluster.add_node(STORAGE_ROLE)?.restart_with_capacity(Some(capacity_bytes));
                sleep(Duration::from_millis(random.choose_value(&[0, 2000]))).await;
            }
            anyhow::Ok(())
        })
        .await
    }

    pub(super) async fn fail_data_directory(&self) -> Result<()> {
        let Self { cluster, inspector, victim } = self;
        let random = cluster.random();
        let roles = NodeRoles { storage: true, ..victim.config.roles };
        let node = cluster.add_node_with_directories(roles, &DATA_DIRECTORIES)?;
        for _ in 0..3 {
            inspector.wait_until_healthy(cluster).await?;
            inspector.write_archive().await?;
        }
        let (disk, directory) = (node.machine.disk(), random.choose_value(&DATA_DIRECTORIES));
        let fault = random.choose_value(&[DirectoryFault::Dead, DirectoryFault::ReadOnly]);
        let is_at_start = random.sample_bool(0.5);
        cluster.wait_for_disk_operation(&node).await;
        tracing::info!(host = node.machine.host(), directory, ?fault, is_at_start, "a disk fails");
        if is_at_start {
            node.cut_power();
        }
        disk.set_directory_fault(Some((directory.into(), fault)));
        node.start_process();
        inspector.check_availability().await.context("a disk has failed")?;
        inspector.wait_for_disk_report(&node, directory).await?;
        inspector.check_path_replication("/archive").await?;
        if random.sample_bool(0.5) {
            inspector.wait_until_healthy(cluster).await?;
        }
        // The disk returns with its old content.
        node.cut_power();
        disk.set_directory_fault(None);
        node.start_process();
        Ok(())
    }
}
