//! The episode in which the Raft groups have five voters for a while.

use std::rc::Rc;

use anyhow::{Context, Result};
use piecelog_proto::cluster::{ClusterSettings, MAX_VOTER_COUNT, MIN_VOTER_COUNT, NodeRoles};

use super::{Episode, Script};
use crate::inspector::wait_until;
use crate::node::SimulatedNode;

const LOG_ROLE: NodeRoles = NodeRoles { storage: false, log: true };
/// These episodes neither count on three voters nor drain log nodes without a substitute.
const INNER_EPISODES: &[Episode] = &[
    Episode::TransientFaults,
    Episode::MinorityPartition,
    Episode::BareMajority,
    Episode::DiskRollback,
    Episode::LostSecondCopy,
    Episode::IoErrors,
    Episode::BitFlips,
    Episode::FullDisks,
    Episode::NodeReplacement,
    Episode::LostSnapshots,
];

impl Script<'_> {
    pub(super) async fn run_with_five_voters(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        while self.list_nodes(|roles| roles.log).len() < MAX_VOTER_COUNT
            || self.list_nodes(|roles| roles == LOG_ROLE).len() < 2
        {
            cluster.add_node(LOG_ROLE)?;
        }
        self.change_voter_count(MAX_VOTER_COUNT).await?;
        let episode = cluster.random().choose_value(INNER_EPISODES);
        let result = Box::pin(episode.run(cluster, inspector)).await;
        result.with_context(|| format!("during {episode:?}"))?;
        for _ in 0..2 {
            inspector.wait_until_healthy(cluster).await?;
            self.fail_two_voters().await?;
        }
        inspector.wait_until_healthy(cluster).await?;
        self.change_voter_count(MIN_VOTER_COUNT).await
    }

    fn list_nodes(&self, has_roles: impl Fn(NodeRoles) -> bool) -> Vec<Rc<SimulatedNode>> {
        self.cluster.list_nodes().into_iter().filter(|node| has_roles(node.config.roles)).collect()
    }

    /// Sometimes reverses the change once while it is in progress.
    async fn change_voter_count(&self, voter_count: usize) -> Result<()> {
        let other_count = MIN_VOTER_COUNT + MAX_VOTER_COUNT - voter_count;
        let counts = [voter_count, other_count, voter_count];
        let start_index = self.cluster.random().choose_value(&[0, 2]);
        self.add_transient_faults(async {
            for &count in &counts[start_index..] {
                let update = |settings: &mut ClusterSettings| settings.log_replica_count = count;
                wait_until("the setting is accepted", async || {
                    piecelog_admin::update_settings(&self.inspector.client, update).await?;
                    Ok(())
                })
                .await?;
                self.cluster.wait_random_time().await;
            }
            anyhow::Ok(())
        })
        .await?;
        self.inspector.wait_until_healthy(self.cluster).await
    }

    /// At most one of the two nodes stores pieces, because a storage group tolerates only one failure.
    async fn fail_two_voters(&self) -> Result<()> {
        let (cluster, random) = (self.cluster, self.cluster.random());
        let first = random.choose_value(&self.list_nodes(|roles| roles == LOG_ROLE));
        let mut others = self.list_nodes(|roles| roles.log);
        others.retain(|node| !Rc::ptr_eq(node, &first));
        let victims = [first, random.choose_value(&others)];
        let scripts = victims.each_ref().map(|victim| Script { victim, ..*self });
        let images = scripts.each_ref().map(Script::choose_image);
        cluster.wait_random_time().await;
        cluster.wait_for_disk_operation(&victims[0]).await;
        if random.sample_bool(0.3) {
            tracing::info!("all nodes lose power");
            cluster.list_nodes().iter().for_each(|node| node.cut_power());
            cluster.list_nodes().iter().for_each(|node| node.start_process());
        }
        let mut partitions = Vec::new();
        for (script, image) in scripts.iter().zip(images) {
            let (victim, fault_index) = (script.victim, random.sample_range(0..6));
            tracing::info!(victim = victim.machine.host(), fault_index, "a voter fails");
            match fault_index {
                0 => victim.cut_power(),
                1 => victim.machine.pause_process(),
                2 => partitions.push(cluster.isolate_hosts(&[victim.machine.host()])),
                _ => script.restart_from_image(image),
            }
        }
        for _ in 0..3 {
            self.inspector.check_availability().await.context("two voters have failed")?;
            cluster.wait_random_time().await;
        }
        for victim in &victims {
            victim.machine.resume_process();
            victim.start_process();
        }
        Ok(())
    }
}
