//! The episodes in which a replica returns without its snapshot, or with another history.

use std::path::Path;
use std::rc::Rc;

use anyhow::{Result, ensure};
use piecelog_proto::GroupId;
use piecelog_runtime::FileSystem;
use tokio::time::sleep;

use super::{FAULT_DURATION, Script};
use crate::inspector::wait_until;
use crate::node::SimulatedNode;

impl Script<'_> {
    pub(super) async fn lose_snapshots(&self) -> Result<()> {
        let [damaged, restored] = self.choose_root_voters().await?;
        self.cluster.wait_for_disk_operation(&damaged).await;
        self.cluster.list_nodes().iter().for_each(|node| node.cut_power());
        delete_snapshots(&damaged).await?;
        restored.machine.disk().restore_files(restored.machine.disk().copy_files());
        self.cluster.list_nodes().iter().for_each(|node| node.start_process());
        self.inspector.check_readability().await
    }

    /// No client sees the other history, because its writes would be lost by design.
    pub(super) async fn fork_groups(&self) -> Result<()> {
        let (cluster, [forked]) = (self.cluster, self.choose_root_voters().await?);
        let (nodes, disk) = (cluster.list_nodes(), forked.machine.disk());
        let set_clients_blocked = |is_blocked| {
            nodes.iter().for_each(|node| self.set_clients_blocked(node.machine.host(), is_blocked));
        };
        set_clients_blocked(true);
        nodes.iter().for_each(|node| node.cut_power());
        let images = Vec::from_iter(nodes.iter().map(|node| node.machine.disk().clone_device()));
        nodes.iter().for_each(|node| node.start_process());
        wait_for_problems(&forked, "the other history has begun", <[_]>::is_empty).await?;
        nodes.iter().for_each(|node| node.cut_power());
        let other_history = disk.copy_files();
        for (node, image) in nodes.iter().zip(images) {
            node.machine.disk().restore_device(image);
        }
        let is_raft_file = |path: &Path| path.iter().any(|name| name == "raft");
        disk.restore_files(disk.copy_files().replace_files(other_history, is_raft_file));

        set_clients_blocked(false);
        nodes
            .iter()
            .filter(|node| !Rc::ptr_eq(node, &forked))
            .for_each(|node| node.start_process());
        self.inspector.check_availability().await?;
        forked.start_process();
        let has_diverged =
            |problems: &[String]| problems.iter().any(|problem| problem.contains("has diverged"));
        wait_for_problems(&forked, "the fork is reported", has_diverged).await?;
        sleep(FAULT_DURATION / 2).await;
        self.inspector.check_availability().await?;
        forked.kill_process();
        delete_snapshots(&forked).await?;
        forked.start_process();
        Ok(())
    }

    async fn choose_root_voters<const COUNT: usize>(&self) -> Result<[Rc<SimulatedNode>; COUNT]> {
        let map = self.inspector.fetch_map(self.cluster).await?;
        let mut nodes = self.cluster.list_nodes();
        let hosts = &map.raft_groups[&GroupId::ROOT];
        nodes.retain(|node| hosts.iter().any(|host| map.nodes[host].name == node.config.name));
        let random = self.cluster.random();
        Ok([(); COUNT].map(|()| nodes.swap_remove(random.sample_range(0..nodes.len()))))
    }
}

async fn wait_for_problems(
    node: &SimulatedNode,
    description: &str,
    is_expected: impl Fn(&[String]) -> bool,
) -> Result<()> {
    wait_until(description, async || {
        let problems = node.list_problems();
        ensure!(is_expected(&problems), "{}: {problems:?}", node.config.name);
        Ok(())
    })
    .await
}

async fn delete_snapshots(node: &SimulatedNode) -> Result<()> {
    let disk = node.machine.disk();
    for (path, _) in disk.list_files() {
        if path.extension().is_some_and(|extension| extension == "snapshot") {
            disk.remove_file(&path).await?;
        }
    }
    Ok(())
}
