//! The episode in which a node returns with the replicas of an outdated membership.

use std::time::Duration;

use anyhow::Result;
use piecelog_proto::cluster::REPLICA_COUNT;
use piecelog_proto::membership::NodeChange;
use tokio::time::sleep;

use super::{BOTH_ROLES, FAULT_DURATION, Script};

/// Exceeds the controller's tick, and is shorter than the time after which a node counts as down.
const ASSIGNMENT_DELAY: Duration = Duration::from_millis(500);

impl Script<'_> {
    pub(super) async fn return_former_member(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let mut old_nodes = cluster.list_nodes();
        old_nodes.retain(|node| node.config.roles.log);
        let new_nodes = (0..REPLICA_COUNT).map(|_| cluster.add_node(BOTH_ROLES));
        let new_nodes = new_nodes.collect::<Result<Vec<_>>>()?;
        let new_names = Vec::from_iter(new_nodes.iter().map(|node| node.config.name.as_str()));
        let former = old_nodes.swap_remove(cluster.random().sample_range(0..old_nodes.len()));
        former.machine.pause_process();
        if cluster.random().sample_bool(0.5) {
            former.kill_process();
        }
        for node in old_nodes.iter().chain([&former]) {
            inspector.change_node(&node.config.name, NodeChange::Drain).await?;
        }
        inspector.wait_for_hosts(&new_names).await?;
        sleep(FAULT_DURATION).await;
        inspector.check_availability().await?;

        // The pause keeps the leaders from sending their state to the new replicas.
        old_nodes.iter().for_each(|node| node.machine.pause_process());
        for node in &old_nodes {
            inspector.change_node(&node.config.name, NodeChange::Activate).await?;
        }
        for name in &new_names[1..] {
            inspector.change_node(name, NodeChange::Drain).await?;
        }
        sleep(ASSIGNMENT_DELAY).await;
        new_nodes[1..].iter().for_each(|node| node.kill_process());
        let partition = cluster.block_links(|sender, receiver| {
            [sender, receiver] == [new_names[0], former.machine.host()]
        });
        sleep(ASSIGNMENT_DELAY).await;
        old_nodes.iter().chain([&former]).for_each(|node| node.machine.resume_process());
        former.start_process();
        sleep(FAULT_DURATION).await;

        drop(partition);
        new_nodes.iter().for_each(|node| node.start_process());
        for node in new_nodes.iter().chain([&former]) {
            inspector.change_node(&node.config.name, NodeChange::Activate).await?;
        }
        Ok(())
    }
}
