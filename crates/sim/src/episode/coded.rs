//! The episodes for coded groups. Each first grows the cluster until it has a spare node.

use std::rc::Rc;

use anyhow::Result;
use piecelog_proto::RpcError;
use piecelog_proto::cluster::RedundancyScheme;
use piecelog_proto::membership::NodeChange;
use piecelog_sim_platform::DiskImage;
use tokio::time::sleep;

use super::{FAULT_DURATION, STORAGE_ROLE, Script};
use crate::node::SimulatedNode;

const MAX_UPLOAD_ATTEMPT_COUNT: usize = 3;

impl Script<'_> {
    /// Returns the storage nodes in random order, but with two that have no log role first.
    async fn prepare_storage_nodes(&self) -> Result<Vec<Rc<SimulatedNode>>> {
        loop {
            let mut nodes = self.cluster.list_nodes();
            nodes.retain(|node| node.config.roles.storage);
            let random = self.cluster.random();
            nodes.sort_by_cached_key(|node| (node.config.roles.log, random.generate_bits()));
            if nodes.len() > RedundancyScheme::CODED.member_count() && !nodes[1].config.roles.log {
                self.inspector.wait_until_healthy(self.cluster).await?;
                self.inspector.write_archive().await?;
                return Ok(nodes);
            }
            self.cluster.add_node(STORAGE_ROLE)?;
        }
    }

    /// Drains and reactivates each of `nodes` in turn, under transient faults.
    async fn drain_in_turn(&self, nodes: &[Rc<SimulatedNode>]) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        self.add_transient_faults(async {
            for node in nodes {
                for change in [NodeChange::Drain, NodeChange::Activate] {
                    let _ = inspector.try_change_node(&node.config.name, change).await;
                    cluster.wait_random_time().await;
                }
            }
        })
        .await;
        // An attempt that timed out may still take effect, so the last change must follow it.
        sleep(FAULT_DURATION).await;
        for node in nodes {
            inspector.change_node(&node.config.name, NodeChange::Activate).await?;
        }
        Ok(())
    }

    pub(super) async fn change_slots(&self) -> Result<()> {
        let nodes = self.prepare_storage_nodes().await?;
        let image = nodes[0].machine.disk().copy_files();
        self.drain_in_turn(&nodes[..self.cluster.random().sample_range(2..=4)]).await?;
        Script { victim: &nodes[0], ..*self }.restart_from_image(image);
        Ok(())
    }

    pub(super) async fn upload_incomplete_pieces(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let nodes = self.prepare_storage_nodes().await?;
        let mut attempt_count = 0;
        let pieces = loop {
            attempt_count += 1;
            match inspector.upload_incomplete_pieces(cluster).await {
                // Rebalancing may begin an epoch at any time.
                Err(error)
                    if attempt_count < MAX_UPLOAD_ATTEMPT_COUNT
                        && error.downcast_ref() == Some(&RpcError::StaleMap) =>
                {
                    inspector.wait_until_healthy(cluster).await?;
                }
                result => break result?,
            }
        };
        self.drain_in_turn(&nodes[..1]).await?;
        inspector.wait_until_healthy(cluster).await?;
        inspector.check_incomplete_pieces(&pieces).await
    }

    pub(super) async fn lose_fifth_shard(&self) -> Result<()> {
        let nodes = self.prepare_storage_nodes().await?;
        let script = Script { victim: &nodes[2], ..*self };
        let image = script.choose_image();
        nodes[..2].iter().for_each(|node| node.machine.pause_process());
        self.inspector.write_archive().await?;
        self.cluster.wait_random_time().await;
        script.restart_from_image(image);
        // A restart discards the shards that wait in the connections of a paused process.
        for node in &nodes[..2] {
            self.cluster.wait_random_time().await;
            node.kill_process();
            node.start_process();
        }
        Ok(())
    }

    pub(super) async fn rebuild_slowly(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let nodes = self.prepare_storage_nodes().await?;
        let rate = cluster.random().choose_value(&[8 << 10, 64 << 10]);
        let old_rates =
            Vec::from_iter(nodes.iter().map(|node| node.restart_with_repair_rate(rate)));
        inspector.write_archive().await?;
        nodes[0].kill_process();
        nodes[0].machine.disk().restore_files(DiskImage::default());
        if cluster.random().sample_bool(0.5) {
            nodes[0].start_process();
        } else {
            inspector.change_node(&nodes[0].config.name, NodeChange::DeclareLost).await?;
        }
        cluster.inject_transient_faults(2 * FAULT_DURATION).await;
        inspector.check_readability().await?;
        for (node, rate) in nodes.iter().zip(old_rates) {
            node.restart_with_repair_rate(rate);
            cluster.wait_random_time().await;
        }
        Ok(())
    }

    pub(super) async fn lose_two_disks(&self) -> Result<()> {
        let nodes = self.prepare_storage_nodes().await?;
        let clients = &self.cluster.clients;
        clients.kill_processes();
        sleep(FAULT_DURATION).await;
        self.inspector.check_replication().await?;
        for node in &nodes[..2] {
            node.kill_process();
            node.machine.disk().restore_files(DiskImage::default());
        }
        clients.start_processes();
        for node in &nodes[..2] {
            self.cluster.wait_random_time().await;
            node.start_process();
        }
        Ok(())
    }
}
