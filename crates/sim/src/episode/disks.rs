//! The episodes for piece stores that reach their capacity, and for a node's failed disk.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use piecelog_proto::cluster::NodeRoles;
use piecelog_proto::storage::MIN_FREE_SHARE;
use piecelog_sim_platform::DirectoryFault;
use tokio::time::sleep;

use super::{STORAGE_ROLE, Script};
use crate::inspector::POLL_INTERVAL;
use crate::node::SimulatedNode;

/// The capacity that a limited store has beyond the space that the fullest store uses.
const ADDED_CAPACITY_BYTES: u64 = 2 << 20;
/// The time after the retention window within which writes must resume on full disks.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(60);
/// The time for which the workload continues after it has filled an added node.
const FULL_STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// A move leaves `MIN_FREE_SHARE` free, and no group is split for less than 1% of a node.
const MIN_TARGET_FREE_SHARE: f64 = MIN_FREE_SHARE + 0.01;
const MAX_FURTHER_NODE_COUNT: usize = 4;
const DATA_DIRECTORIES: [&str; 2] = ["/first", "/second"];

impl Script<'_> {
    fn list_storage_nodes(&self) -> impl Iterator<Item = Rc<SimulatedNode>> {
        self.cluster.list_nodes().into_iter().filter(|node| node.config.roles.storage)
    }

    /// Restarts the storage nodes with a small capacity, and returns it.
    async fn limit_capacities(&self) -> Result<u64> {
        let statuses = self.inspector.fetch_storage_statuses().await?;
        let used_bytes = statuses.values().map(|status| status.used_bytes).max();
        let capacity_bytes = used_bytes.unwrap_or(0) + ADDED_CAPACITY_BYTES;
        self.list_storage_nodes().for_each(|node| node.restart_with_capacity(Some(capacity_bytes)));
        self.inspector.wait_until_healthy(self.cluster).await?;
        Ok(capacity_bytes)
    }

    async fn restore_capacities(&self) -> Result<()> {
        self.inspector.remove_filler_file().await?;
        self.list_storage_nodes().for_each(|node| node.restart_with_capacity(None));
        Ok(())
    }

    pub(super) async fn fill_disks_with_overwrites(&self) -> Result<()> {
        let Self { cluster, inspector, victim } = self;
        self.limit_capacities().await?;
        let write_bytes = cluster.random().choose_value(&[8_000, 20_000, 50_000]);
        let mut filler = inspector.fill_stores(write_bytes, write_bytes / 8).await?;
        if cluster.random().sample_bool(0.5) {
            victim.cut_power();
            victim.start_process();
        }
        let timeout = cluster.settings.retention + RESUMPTION_TIMEOUT;
        tokio::time::timeout(timeout, filler.rewrite_content(write_bytes))
            .await
            .with_context(|| format!("writes did not resume within {timeout:?}"))??;
        filler.check_content().await?;
        self.restore_capacities().await
    }

    pub(super) async fn add_nodes_to_full_cluster(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let (random, capacity_bytes) = (cluster.random(), self.limit_capacities().await?);
        let filler = inspector.fill_stores(32 << 10, 32 << 10).await?;
        let node_count = self.list_storage_nodes().count();
        let added_count = if node_count <= 6 { random.choose_value(&[1, node_count]) } else { 1 };
        let mut added_nodes = Vec::new();
        self.add_transient_faults(async {
            for _ in 0..added_count {
                let capacity_bytes = capacity_bytes * random.sample_range(3..=4) / 4;
                let node = cluster.add_node(STORAGE_ROLE)?;
                node.restart_with_capacity(Some(capacity_bytes));
                added_nodes.push(node);
                sleep(Duration::from_millis(random.choose_value(&[0, 2000]))).await;
            }
            anyhow::Ok(())
        })
        .await?;
        filler.check_content().await?;
        self.check_balance_under_load(&added_nodes, capacity_bytes).await?;
        filler.check_content().await?;
        self.restore_capacities().await
    }

    /// The workload can retain more than the added capacity, and no data can move between full
    /// stores. Only if one of `added_nodes` has been full does the workload therefore stop early.
    /// Another node with `capacity_bytes` is added only if even the emptiest one cannot take a move.
    async fn check_balance_under_load(
        &self,
        added_nodes: &[Rc<SimulatedNode>],
        capacity_bytes: u64,
    ) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let mut balance = Box::pin(inspector.check_balance(cluster));
        tokio::select! {
            biased;
            result = &mut balance => return result,
            () = wait_for_full_store(added_nodes) => {}
        }
        if let Ok(Ok(())) = tokio::time::timeout(FULL_STORE_TIMEOUT, balance).await {
            return Ok(());
        }
        tracing::info!("stopping the workload, which has filled an added node");
        cluster.clients.kill_processes();
        let mut result = inspector.check_balance(cluster).await;
        for _ in 0..MAX_FURTHER_NODE_COUNT {
            if result.is_ok() || !self.is_emptiest_store_full() {
                break;
            }
            tracing::info!(?result, "adding another node");
            cluster.add_node(STORAGE_ROLE)?.restart_with_capacity(Some(capacity_bytes));
            result = inspector.check_balance(cluster).await;
        }
        cluster.clients.start_processes();
        result.context("the workload has stopped")
    }

    fn is_emptiest_store_full(&self) -> bool {
        let usages = self.list_storage_nodes().filter_map(|node| node.measure_usage());
        usages.min_by_key(|usage| usage.compute_utilization().to_bits()).is_some_and(|usage| {
            (usage.free_bytes as f64) < MIN_TARGET_FREE_SHARE * usage.capacity_bytes as f64
        })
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

async fn wait_for_full_store(nodes: &[Rc<SimulatedNode>]) {
    while !nodes.iter().filter_map(|node| node.measure_usage()).any(|usage| usage.is_full()) {
        sleep(POLL_INTERVAL).await;
    }
}
