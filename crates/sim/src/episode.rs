//! Episodes: periods of faults, each of which begins with a healthy cluster.
//!
//! The fault model allows one node at a time to lose durable data. An episode therefore damages at
//! most one disk, unless all data is fully redundant. Transient faults may strike every machine.

mod absent_disks;
mod coded;
mod disks;
mod five_voters;
mod former_members;
mod log_growth;
mod quotas;
pub(crate) mod recovery;
mod replica_histories;
mod sealing;
pub(crate) mod sites;
mod small_stores;

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use piecelog_proto::cluster::{NodeRoles, REPLICA_COUNT};
use piecelog_proto::membership::NodeChange;
use piecelog_sim_platform::{DiskFaults, DiskImage};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::inspector::{INSPECTOR_HOST, Inspector};
use crate::node::SimulatedNode;
use crate::parameters::SCRUB_INTERVAL;

const FAULT_DURATION: Duration = Duration::from_secs(8);
const STORAGE_ROLE: NodeRoles = NodeRoles { storage: true, log: false };
const BOTH_ROLES: NodeRoles = NodeRoles { storage: true, log: true };

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Episode {
    /// Overlapping crashes, power losses, pauses, partitions, clock steps and client failures.
    TransientFaults,
    /// One node is killed, paused or cut off. Writes and reads must succeed meanwhile.
    SingleFailure,
    /// One node and one client are separated from the rest, and must refuse writes.
    MinorityPartition,
    /// No client reaches the leader of one group, but all nodes do. Writes and reads must succeed.
    UnreachableLeader,
    /// All nodes lose power and all but one return. Writes and reads must succeed meanwhile.
    BareMajority,
    /// Under transient faults, a disk is wiped or restored from an earlier file-level copy.
    DiskRollback,
    /// A and B commit without C. Then B's disk is wiped or rolled back, A stops, and C returns.
    LostSecondCopy,
    /// Under transient faults, reads, writes and fsyncs of one disk fail at random.
    IoErrors,
    /// Bits flip anywhere in the files of one node. No other node fails, because a flip in the
    /// last batch of a log equals a block-level rollback, which needs both peers to be detected.
    BitFlips,
    /// Disks fill up and a node restarts. Reads must succeed meanwhile.
    FullDisks,
    /// Under transient faults, a node is added and another is drained and removed.
    NodeReplacement,
    /// All nodes but three are drained while the disks of those three are full.
    EvacuationToFullDisks,
    /// Clients pause for longer than the lease timeout, so that their uploads are reclaimed.
    ExpiredLeases,
    /// Under transient faults, nodes are drained in turn and return in other slots of coded groups.
    /// The first is then restored from a copy that has the shards of its old slots.
    SlotChanges,
    /// Orphans have too few shards or a wrong one, while a node is drained under transient faults.
    IncompletePieces,
    /// Once every piece is fully redundant, two storage nodes lose their disks at the same time.
    TwoLostDisks,
    /// Writes commit while two storage nodes are paused. A third loses its disk before they restart.
    LostFifthShard,
    /// Overwrites fill the stores. Writes must resume unaided within the retention window plus 60 s.
    OverwritesFillDisks,
    /// Under transient faults, nodes are added to a full cluster. The stores must become balanced.
    FullClusterGrowth,
    /// One of a node's two disks dies or becomes read-only, while it runs or before it starts. The
    /// status must report it, and its pieces must regain full redundancy.
    FailedDataDirectory,
    /// Three nodes start while their second disks are dead or hang. Under transient faults, one of them
    /// is removed, and then the disks return.
    AbsentDisks,
    /// The groups move to new nodes while a member is stopped. The new nodes crash just after the
    /// groups were assigned back, and the stopped member returns.
    FormerMemberReturns,
    /// Two log disks are lost, twice, and `node recover` continues from a survivor that lags. It has a
    /// cluster and a model of its own, and is never chosen at random.
    Recovery,
    /// All nodes lose power. One returns without its snapshots, and another from a file-level copy.
    LostSnapshots,
    /// A voter returns with the log of a second instance of its groups. It must report that, and
    /// catch up once its snapshots are deleted.
    ForkedGroups,
    /// Like `overwrites-fill-disks`, with smaller stores and writes, and with all clients running.
    OverwritesUnderLoad,
    /// Like `full-cluster-growth`, with smaller stores and writes, and with all clients running.
    GrowthUnderLoad,
    /// Like `growth-under-load`, but the clients run only while the nodes are added.
    GrowthOfSmallStores,
    /// Under transient faults, log groups are added. A founder stops, or its disk is wiped or restored
    /// from the time of the formation. Files in the new groups must survive.
    LogGrowth,
    /// Cold files with tags, pins, clones and restores are sealed under transient faults or with full
    /// disks. Their versions, diffs and conditions must not change.
    Sealing,
    /// A storage node is lost or wiped. Transient faults and restarts strike while it is rebuilt at a
    /// low repair rate.
    SlowRebuild,
    /// Under transient faults, the groups grow to five voters. Another episode follows. Then two voters
    /// fail or lose their disks, while writes and reads must succeed. At last the groups shrink again.
    FiveVoters,
    /// Writers fill nested quotas under transient faults. No limit may be exceeded, and no change that
    /// fits may be refused. It is never chosen at random.
    Quotas,
    /// One site, with its clients, loses power, is paused or is cut off. Writes must resume within 2 s,
    /// and no group may move. The site returns with its disks or with empty ones. Like the following
    /// five, this episode has a cluster with sites, and is never chosen at random.
    SiteLoss,
    /// The storage nodes of one site receive nothing for a moment, and then another site fails. Every
    /// acknowledged write must stay readable.
    LaggingSite,
    /// The sites fail in turn, each before or after the last one has caught up.
    AlternatingSites,
    /// The links between two sites fail in one or both directions, while the third reaches both.
    SitePartition,
    /// All sites lose power, perhaps while one is excluded, and one of them returns late.
    SitePowerLoss,
    /// The episodes about sites alternate with those about single nodes. The cluster may start without
    /// sites, and gain them under transient faults.
    Sites,
}

impl Episode {
    pub(crate) async fn run(self, cluster: &Cluster, inspector: &Inspector) -> Result<()> {
        let victim = &*cluster.choose_node();
        tracing::info!(episode = ?self, victim = victim.machine.host(), "episode begins");
        let script = Script { cluster, inspector, victim };
        match self {
            Self::TransientFaults => cluster.inject_transient_faults(FAULT_DURATION).await,
            Self::SingleFailure => script.fail_single_node().await?,
            Self::MinorityPartition => script.isolate_minority().await,
            Self::UnreachableLeader => script.separate_clients_from_leader().await?,
            Self::BareMajority => script.restart_bare_majority().await?,
            Self::DiskRollback => script.add_transient_faults(script.roll_back_disk()).await,
            Self::LostSecondCopy => script.lose_second_copy().await,
            Self::IoErrors => script.add_transient_faults(script.inject_io_errors()).await,
            Self::BitFlips => script.flip_bits().await,
            Self::FullDisks => script.fill_disks().await?,
            Self::NodeReplacement => script.replace_node().await?,
            Self::EvacuationToFullDisks => script.evacuate_to_full_disks().await?,
            Self::ExpiredLeases => script.expire_leases().await,
            Self::SlotChanges => script.change_slots().await?,
            Self::IncompletePieces => script.upload_incomplete_pieces().await?,
            Self::TwoLostDisks => script.lose_two_disks().await?,
            Self::LostFifthShard => script.lose_fifth_shard().await?,
            Self::OverwritesFillDisks => script.fill_disks_with_overwrites().await?,
            Self::FullClusterGrowth => script.add_nodes_to_full_cluster().await?,
            Self::FailedDataDirectory => script.fail_data_directory().await?,
            Self::AbsentDisks => script.start_without_disks().await?,
            Self::FormerMemberReturns => script.return_former_member().await?,
            Self::Recovery => unreachable!("`run_seed` runs this episode in place of the workload"),
            Self::LostSnapshots => script.lose_snapshots().await?,
            Self::ForkedGroups => script.fork_groups().await?,
            Self::OverwritesUnderLoad => script.fill_disks_under_load().await?,
            Self::GrowthUnderLoad => script.add_nodes_under_load().await?,
            Self::GrowthOfSmallStores => script.add_nodes_to_small_stores().await?,
            Self::LogGrowth => script.add_log_groups().await?,
            Self::Sealing => script.seal_cold_files().await?,
            Self::SlowRebuild => script.rebuild_slowly().await?,
            Self::FiveVoters => script.run_with_five_voters().await?,
            Self::Quotas => script.fill_quotas().await?,
            Self::SiteLoss => script.lose_site().await?,
            Self::LaggingSite => script.lose_site_beside_lagging_one().await?,
            Self::AlternatingSites => script.lose_sites_in_turn().await?,
            Self::SitePartition => script.partition_sites().await?,
            Self::SitePowerLoss => script.cut_power_of_all_sites().await?,
            Self::Sites => script.run_episode_in_sites().await?,
        }
        tracing::info!(episode = ?self, "episode ends");
        Ok(())
    }
}

struct Script<'a> {
    cluster: &'a Cluster,
    inspector: &'a Inspector,
    victim: &'a SimulatedNode,
}

impl Script<'_> {
    async fn add_transient_faults<T>(&self, steps: impl Future<Output = T>) -> T {
        tokio::join!(steps, self.cluster.inject_transient_faults(FAULT_DURATION)).0
    }

    async fn fail_single_node(&self) -> Result<()> {
        let Self { cluster, inspector, victim } = self;
        cluster.wait_for_disk_operation(victim).await;
        let mut _partition = None;
        match cluster.random().sample_range(0..4) {
            0 => victim.kill_process(),
            1 => victim.cut_power(),
            2 => victim.machine.pause_process(),
            _ => _partition = Some(cluster.isolate_hosts(&[victim.machine.host()])),
        }
        for _ in 0..3 {
            inspector.check_availability().await.context("one node has failed")?;
            cluster.wait_random_time().await;
        }
        victim.machine.resume_process();
        victim.start_process();
        Ok(())
    }

    async fn isolate_minority(&self) {
        let client = self.cluster.choose_client();
        let _partition =
            self.cluster.isolate_hosts(&[self.victim.machine.host(), client.machine.host()]);
        let start_time = Instant::now() + Duration::from_millis(1);
        sleep(FAULT_DURATION / 2).await;
        self.cluster.clients.recorder.record_isolation(
            client.client_id.get(),
            start_time,
            Instant::now(),
        );
    }

    /// Blocks or restores the links between the node `name` and all clients, with the inspector.
    fn set_clients_blocked(&self, name: &str, is_blocked: bool) {
        let client_hosts = self.cluster.clients.clients.iter().map(|client| client.machine.host());
        for host in client_hosts.chain([INSPECTOR_HOST]) {
            self.cluster.simulation.network.set_link_blocked(host, name, is_blocked);
            self.cluster.simulation.network.set_link_blocked(name, host, is_blocked);
        }
    }

    async fn separate_clients_from_leader(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let leader = inspector.find_leader_name(cluster.random().sample_bool(0.5)).await?;
        self.set_clients_blocked(&leader, true);
        for _ in 0..3 {
            inspector.client.lookup("/").await.context("a leader is unreachable")?;
            inspector.check_availability().await.context("a leader is unreachable")?;
            cluster.wait_random_time().await;
        }
        self.set_clients_blocked(&leader, false);
        Ok(())
    }

    async fn restart_bare_majority(&self) -> Result<()> {
        self.cluster.wait_for_disk_operation(self.victim).await;
        for node in self.cluster.list_nodes() {
            node.cut_power();
            node.start_process();
        }
        self.victim.kill_process();
        self.inspector.check_availability().await.context("all nodes but one have restarted")?;
        self.cluster.wait_random_time().await;
        self.victim.start_process();
        Ok(())
    }

    /// Returns a copy of the victim's disk, or an empty image.
    fn choose_image(&self) -> DiskImage {
        let is_wiped = self.cluster.random().sample_bool(0.4);
        tracing::info!(is_wiped, "chose the disk image");
        if is_wiped { DiskImage::default() } else { self.victim.machine.disk().copy_files() }
    }

    fn restart_from_image(&self, image: DiskImage) {
        tracing::info!("restoring the disk image");
        self.victim.kill_process();
        self.victim.machine.disk().restore_files(image);
        self.victim.start_process();
    }

    async fn roll_back_disk(&self) {
        self.cluster.wait_random_time().await;
        let image = self.choose_image();
        self.cluster.wait_random_time().await;
        self.restart_from_image(image);
    }

    async fn lose_second_copy(&self) {
        let mut others = self.cluster.list_nodes();
        others.retain(|node| node.config.name != self.victim.config.name);
        let [first_holder, bystander] = [(); 2]
            .map(|()| others.swap_remove(self.cluster.random().sample_range(0..others.len())));
        let image = self.choose_image();
        let partition = self.cluster.isolate_hosts(&[bystander.machine.host()]);
        self.cluster.wait_random_time().await;
        tracing::info!(stopped = first_holder.machine.host(), bystander = bystander.machine.host());
        first_holder.kill_process();
        self.restart_from_image(image);
        self.cluster.simulation.network.reset_connections(bystander.machine.host());
        drop(partition);
        sleep(FAULT_DURATION).await;
        first_holder.start_process();
    }

    async fn inject_io_errors(&self) {
        let set_error_rates = |[read_rate, write_rate]: [f64; 2]| {
            tracing::info!(read_rate, write_rate, "setting the I/O error rates");
            self.victim.machine.disk().update_faults(|faults| {
                (faults.read_error_rate, faults.write_error_rate) = (read_rate, write_rate);
            });
        };
        set_error_rates([(); 2].map(|()| self.cluster.random().choose_value(&[0.0, 0.01, 0.2])));
        sleep(FAULT_DURATION / 2).await;
        set_error_rates([0.0; 2]);
        self.cluster.wait_random_time().await;
        // Pages whose fsync failed are lost only when the page cache is.
        self.victim.cut_power();
        self.victim.start_process();
    }

    async fn flip_bits(&self) {
        let (random, disk) = (self.cluster.random(), self.victim.machine.disk());
        for _ in 0..random.choose_value(&[1, 5, 30]) {
            if let Some((path, offset)) = disk.choose_written_byte() {
                tracing::info!(?path, offset, "flipping a bit");
                disk.flip_bit(&path, offset);
            }
        }
        if random.sample_bool(0.5) {
            self.cluster.wait_random_time().await;
        }
        self.victim.kill_process();
        self.victim.start_process();
        // Until the scrubber has found the damage, the cluster only seems healthy.
        sleep(2 * SCRUB_INTERVAL).await;
    }

    async fn fill_disks(&self) -> Result<()> {
        let Self { cluster, inspector, victim } = self;
        let (random, mut nodes) = (cluster.random(), cluster.list_nodes());
        nodes.retain(|_| random.sample_bool(0.8));
        for disk in nodes.iter().map(|node| node.machine.disk()) {
            let capacity_bytes = disk.count_used_bytes() + random.choose_value(&[0, 256 << 10]);
            disk.update_faults(|faults| faults.capacity_bytes = capacity_bytes);
        }
        sleep(FAULT_DURATION / 2).await;
        victim.kill_process();
        victim.start_process();
        sleep(FAULT_DURATION / 2).await;
        inspector.check_readability().await.context("disks are full")?;
        nodes.iter().for_each(|node| node.machine.disk().set_faults(DiskFaults::default()));
        Ok(())
    }

    async fn replace_node(&self) -> Result<()> {
        let Self { cluster, inspector, victim } = self;
        self.add_transient_faults(async {
            cluster.add_similar_node(victim)?;
            cluster.wait_random_time().await;
            inspector.change_node(&victim.config.name, NodeChange::Remove).await
        })
        .await?;
        inspector.wait_for_removal(victim).await
    }

    /// Repair cannot copy for a while, so the drained nodes hold the only copies of many pieces.
    async fn evacuate_to_full_disks(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let has_both_roles = |node: &Rc<SimulatedNode>| node.config.roles == BOTH_ROLES;
        while cluster.list_nodes().len() < 2 * REPLICA_COUNT
            || !cluster.list_nodes().iter().rev().take(REPLICA_COUNT).all(has_both_roles)
        {
            cluster.add_node(BOTH_ROLES)?;
        }
        inspector.wait_until_healthy(cluster).await?;
        inspector.write_archive().await?;
        let nodes = cluster.list_nodes();
        let (sources, targets) = nodes.split_at(nodes.len() - REPLICA_COUNT);
        for disk in targets.iter().map(|node| node.machine.disk()) {
            let capacity_bytes = disk.count_used_bytes();
            disk.update_faults(|faults| faults.capacity_bytes = capacity_bytes);
        }
        for node in sources {
            inspector.change_node(&node.config.name, NodeChange::Drain).await?;
        }
        sleep(FAULT_DURATION).await;
        inspector.fetch_map(cluster).await?;
        inspector.check_readability().await.context("the evacuation is suspended")?;
        targets.iter().for_each(|node| node.machine.disk().set_faults(DiskFaults::default()));
        for node in sources {
            inspector.change_node(&node.config.name, NodeChange::Activate).await?;
        }
        Ok(())
    }

    async fn expire_leases(&self) {
        let clients = &self.cluster.clients.clients[1..];
        for client in clients {
            self.cluster.wait_for_disk_operation(self.victim).await;
            client.machine.pause_process();
        }
        sleep(self.cluster.settings.lease_timeout).await;
        self.cluster.wait_random_time().await;
        clients.iter().for_each(|client| client.machine.resume_process());
    }
}
