//! The episode for nodes that start without one of their disks.

use std::time::Duration;

use anyhow::Result;
use piecelog_proto::membership::NodeChange;
use piecelog_sim_platform::DirectoryFault;
use tokio::time::sleep;

use super::disks::DATA_DIRECTORIES;
use super::{STORAGE_ROLE, Script};

const ADDED_NODE_COUNT: usize = 3;
/// Exceeds the time for which a start waits for a disk that hangs.
const START_DURATION: Duration = Duration::from_secs(35);

impl Script<'_> {
    pub(super) async fn start_without_disks(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let add_node = |_| cluster.add_node_with_directories(STORAGE_ROLE, &DATA_DIRECTORIES);
        let nodes: Vec<_> = (0..ADDED_NODE_COUNT).map(add_node).collect::<Result<_>>()?;
        for _ in 0..3 {
            inspector.wait_until_healthy(cluster).await?;
            inspector.write_archive().await?;
        }
        let mut faults = Vec::new();
        for node in &nodes {
            let fault =
                cluster.random().choose_value(&[DirectoryFault::Dead, DirectoryFault::HungReads]);
            tracing::info!(host = node.machine.host(), ?fault, "a disk is absent");
            node.cut_power();
            node.machine.disk().set_directory_fault(Some((DATA_DIRECTORIES[1].into(), fault)));
            node.start_process();
            faults.push(fault);
        }
        sleep(START_DURATION).await;
        let removal = inspector.change_node(&nodes[0].config.name, NodeChange::Remove);
        self.add_transient_faults(removal).await?;
        for (node, fault) in nodes.iter().zip(faults) {
            node.machine.disk().set_directory_fault(None);
            // A disk that has stopped hanging joins the running node.
            if matches!(fault, DirectoryFault::Dead) {
                node.kill_process();
                node.start_process();
            }
            cluster.wait_random_time().await;
        }
        inspector.wait_for_removal(&nodes[0]).await
    }
}
