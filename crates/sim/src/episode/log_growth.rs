//! The episode in which a running cluster gets further log groups.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use piecelog_client::File;
use piecelog_proto::GroupId;
use piecelog_proto::cluster::{NodeRoles, REPLICA_COUNT};
use tokio::time::{sleep, timeout};

use super::{FAULT_DURATION, Script};
use crate::inspector::{CONVERGENCE_TIMEOUT, wait_until};

const ADDED_GROUP_COUNT: usize = 2;
/// Shorter than a formation.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

impl Script<'_> {
    pub(super) async fn add_log_groups(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let count_log_nodes =
            || cluster.list_nodes().iter().filter(|node| node.config.roles.log).count();
        let old_count = inspector.fetch_map(cluster).await?.list_log_groups().count();
        let group_count = old_count.max(2) + ADDED_GROUP_COUNT;
        while count_log_nodes() < group_count.max(REPLICA_COUNT + 1) {
            cluster.add_node(NodeRoles { storage: false, log: true })?;
        }
        inspector.wait_until_healthy(cluster).await?;
        for node in cluster.list_nodes() {
            node.restart_with_max_log_groups(group_count as u16);
        }
        let name = timeout(CONVERGENCE_TIMEOUT, self.wait_for_founder()).await;
        let name = name.context("no log group has begun to form")?;
        let nodes = cluster.list_nodes();
        let victim = nodes.iter().find(|node| node.config.name == name).context("no founder")?;
        let script = Script { victim, ..*self };
        sleep(Duration::from_millis(cluster.random().choose_value(&[0, 30, 300]))).await;
        let image = script.choose_image();
        let is_early = cluster.random().sample_bool(0.5);
        if is_early {
            // The longer pause exceeds the timeout of a formation.
            victim.machine.pause_process();
            sleep(cluster.random().choose_value(&[Duration::ZERO, 2 * FAULT_DURATION])).await;
            script.restart_from_image(image.clone());
        }
        cluster.inject_transient_faults(FAULT_DURATION).await;
        wait_until("the log groups are added", async || {
            let map = inspector.fetch_map(cluster).await?;
            ensure!(map.list_log_groups().count() == group_count, "{map:?}");
            Ok(())
        })
        .await?;
        inspector.wait_until_healthy(cluster).await?;
        let files = self.create_file_per_group(group_count).await?;
        if !is_early {
            self.add_transient_faults(async { script.restart_from_image(image) }).await;
            inspector.wait_until_healthy(cluster).await?;
        }
        for (group, file) in files {
            let data = file.read(0, u64::MAX).await?.data;
            ensure!(data == group.to_string(), "the file in log group {group} has {data:?}");
        }
        Ok(())
    }

    /// Returns the name of a founder of the next group that forms.
    async fn wait_for_founder(&self) -> String {
        loop {
            let maps = self.cluster.list_nodes().into_iter().filter_map(|node| node.get_map());
            if let Some(map) = maps.max_by_key(|map| map.version)
                && let Some(group) = map.forming_group
            {
                let founder = self.cluster.random().choose_value(&map.raft_groups[&group]);
                return map.nodes[&founder].name.clone();
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Each file contains the ID of its group.
    async fn create_file_per_group(&self, group_count: usize) -> Result<BTreeMap<GroupId, File>> {
        let mut files = BTreeMap::new();
        for _ in 0..20 * group_count {
            let path = format!("/growth-{}", self.inspector.environment.generate_random());
            let file = self.inspector.client.create(&path, false).await?;
            file.write(0, file.key().group.to_string().into()).await?;
            files.insert(file.key().group, file);
            if files.len() == group_count {
                return Ok(files);
            }
        }
        anyhow::bail!("new files have gone only to the log groups {:?}", files.keys())
    }
}
