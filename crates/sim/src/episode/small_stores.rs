//! Episodes in which small writes fill stores of a few MiB without a pause.

use std::time::Duration;

use anyhow::Result;

use super::Script;
use crate::inspector::Filler;

/// The capacity that a limited store has beyond the space that the fullest store uses.
const ADDED_CAPACITY_BYTES: u64 = 2 << 20;
/// Clients overwrite up to a fifth of a store in each second, and each store reclaims at its own
/// times. The balance under load is therefore that of the means over this time.
const LOAD_WINDOW: Duration = Duration::from_secs(20);

impl Script<'_> {
    /// Restarts the storage nodes with a small capacity, and returns it.
    async fn limit_capacities_above_usage(&self) -> Result<u64> {
        let statuses = self.inspector.fetch_storage_statuses().await?;
        let used_bytes = statuses.values().map(|status| status.used_bytes).max();
        let capacity_bytes = used_bytes.unwrap_or(0) + ADDED_CAPACITY_BYTES;
        self.list_storage_nodes().for_each(|node| node.restart_with_capacity(Some(capacity_bytes)));
        self.inspector.wait_until_healthy(self.cluster).await?;
        Ok(capacity_bytes)
    }

    pub(super) async fn fill_disks_under_load(&self) -> Result<()> {
        self.limit_capacities_above_usage().await?;
        let write_bytes = self.cluster.random().choose_value(&[8_000, 20_000, 50_000]);
        let filler = self.inspector.fill_stores(write_bytes, write_bytes / 8, None).await?;
        self.check_resumption(filler, write_bytes).await?;
        self.remove_capacity_limits().await
    }

    pub(super) async fn add_nodes_under_load(&self) -> Result<()> {
        let filler = self.fill_and_add_nodes(|| {}).await?;
        self.check_growth(filler, LOAD_WINDOW).await
    }

    /// The clients run only while the nodes are added.
    pub(super) async fn add_nodes_to_small_stores(&self) -> Result<()> {
        let clients = &self.cluster.clients;
        clients.kill_processes();
        let filler = self.fill_and_add_nodes(|| clients.start_processes()).await?;
        clients.kill_processes();
        self.check_growth(filler, Duration::ZERO).await?;
        clients.start_processes();
        Ok(())
    }

    async fn fill_and_add_nodes(&self, on_full_stores: impl FnOnce()) -> Result<Filler> {
        let (random, capacity_bytes) =
            (self.cluster.random(), self.limit_capacities_above_usage().await?);
        let filler = self.inspector.fill_stores(32 << 10, 32 << 10, None).await?;
        let node_count = self.list_storage_nodes().count();
        let added_count = if node_count <= 6 { random.choose_value(&[1, node_count]) } else { 1 };
        on_full_stores();
        self.add_limited_nodes(added_count, capacity_bytes).await?;
        Ok(filler)
    }

    async fn check_growth(&self, filler: Filler, window: Duration) -> Result<()> {
        filler.check_content().await?;
        self.inspector.check_balance(self.cluster, window).await?;
        filler.check_content().await?;
        self.remove_capacity_limits().await
    }
}
