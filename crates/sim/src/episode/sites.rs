//! Episodes in clusters with two halls and a log node at a third site, or with three storage sites.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use piecelog_admin::{SiteState, collect_cluster_status};
use piecelog_proto::cluster::{ClusterMap, NodeRoles};
use piecelog_proto::{NodeId, StorageGroupId};
use piecelog_sim_platform::{DiskImage, Random, Simulation};
use tokio::time::{Instant, sleep};

use super::{BOTH_ROLES, Episode, FAULT_DURATION, STORAGE_ROLE, Script};
use crate::cluster::Cluster;
use crate::faults::Partition;
use crate::inspector::{INSPECTOR_HOST, wait_until};
use crate::node::SimulatedNode;

const SITES: [&str; 3] = ["hall-a", "hall-b", "site-c"];
const MAX_OUTAGE: Duration = Duration::from_secs(2);

const SITE_EPISODES: [Episode; 5] = [
    Episode::SiteLoss,
    Episode::LaggingSite,
    Episode::AlternatingSites,
    Episode::SitePartition,
    Episode::SitePowerLoss,
];
const NODE_EPISODES: [Episode; 9] = [
    Episode::TransientFaults,
    Episode::TransientFaults,
    Episode::SingleFailure,
    Episode::DiskRollback,
    Episode::LostSecondCopy,
    Episode::IoErrors,
    Episode::BitFlips,
    Episode::FullDisks,
    Episode::NodeReplacement,
];

impl Episode {
    pub(crate) fn has_sites(self) -> bool {
        self == Self::Sites || SITE_EPISODES.contains(&self)
    }
}

/// With `is_coded`, each hall has enough nodes for a code.
pub(crate) fn start_cluster(
    simulation: Simulation,
    episode: Episode,
    is_coded: bool,
) -> Result<Cluster> {
    let cluster = Cluster::start_in_sites(simulation, |random| {
        let has_sites = episode != Episode::Sites || random.sample_bool(0.6);
        let roles = generate_roles(random, is_coded);
        let select_site = |index| has_sites.then(|| get_site(index, roles[2].storage));
        roles.iter().enumerate().map(|(index, &roles)| (roles, select_site(index))).collect()
    })?;
    for (client, &site) in cluster.clients.clients.iter().zip(SITES[..2].iter().cycle()) {
        client.site.set(Some(site));
    }
    Ok(cluster)
}

/// The first three nodes are in different sites, and the next two in the halls.
fn generate_roles(random: &Random, is_coded: bool) -> Vec<NodeRoles> {
    let log_role = NodeRoles { storage: false, log: true };
    let (third_node, further_count) = match is_coded {
        true => (log_role, 2 * random.choose_value(&[2, 3, 5, 6])),
        false if random.sample_bool(0.3) => (BOTH_ROLES, random.sample_range(0..=3)),
        false => (log_role, 2 * random.sample_range(1..=2)),
    };
    let next_roles = random.choose_value(&[BOTH_ROLES, STORAGE_ROLE]);
    let further = (0..further_count).map(|index| if index < 2 { next_roles } else { STORAGE_ROLE });
    [BOTH_ROLES, BOTH_ROLES, third_node].into_iter().chain(further).collect()
}

fn get_site(node_index: usize, has_three_storage_sites: bool) -> &'static str {
    match node_index < 3 || has_three_storage_sites {
        true => SITES[node_index % 3],
        false => SITES[(node_index - 3) % 2],
    }
}

/// The failure of one site, which ends when this is dropped.
struct Outage<'a> {
    script: &'a Script<'a>,
    site: &'static str,
    _partition: Option<Partition>,
}

impl Drop for Outage<'_> {
    fn drop(&mut self) {
        self.script.set_inspector_blocked(self.site, false);
        for node in self.script.list_site_nodes(self.site) {
            node.machine.resume_process();
            node.start_process();
        }
    }
}

impl Script<'_> {
    pub(super) async fn run_episode_in_sites(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        if self.victim.site.borrow().is_none() {
            return self.gain_sites().await;
        }
        let random = cluster.random();
        let episodes = if random.sample_bool(0.4) { &SITE_EPISODES[..] } else { &NODE_EPISODES };
        let episode = random.choose_value(episodes);
        Box::pin(episode.run(cluster, inspector)).await.with_context(|| format!("in {episode:?}"))
    }

    async fn gain_sites(&self) -> Result<()> {
        let nodes = self.cluster.list_nodes();
        self.add_transient_faults(async {
            for (index, node) in nodes.iter().enumerate() {
                node.site.replace(Some(get_site(index, nodes[2].config.roles.storage).into()));
                node.kill_process();
                node.start_process();
                sleep(Duration::from_millis(500)).await;
            }
        })
        .await;
        wait_until("the status reports that the loss of each site is survived", async || {
            let status = collect_cluster_status(&self.inspector.client).await;
            let survived_count = status.sites.iter().filter(|site| site.is_loss_survivable).count();
            ensure!(
                survived_count == SITES.len() && status.problems.is_empty(),
                "{:?}",
                status.problems
            );
            Ok(())
        })
        .await?;
        self.inspector.wait_until_healthy(self.cluster).await?;
        self.lose_site().await
    }

    pub(super) async fn lose_site(&self) -> Result<()> {
        let Self { cluster, inspector, victim } = self;
        let (random, old_map) = (cluster.random(), self.wait_for_settled_map().await?);
        cluster.wait_for_disk_operation(victim).await;
        let (site, start_time) = (random.choose_value(&SITES), Instant::now());
        let outage = self.fail_site(site);
        inspector.write_probe().await.with_context(|| format!("{site} has failed"))?;
        let duration = start_time.elapsed();
        tracing::info!(?duration, "writes have resumed");
        ensure!(duration < MAX_OUTAGE, "the loss of {site} has stopped writes for {duration:?}");
        inspector.write_archive().await?;
        inspector.check_availability().await.with_context(|| format!("{site} has failed"))?;

        sleep(cluster.settings.replacement_timeout.min(FAULT_DURATION) + FAULT_DURATION / 2).await;
        let status = collect_cluster_status(&inspector.client).await;
        let has_mirrors = old_map
            .storage_groups
            .values()
            .any(|group| old_map.find_mirror(&group.current, site).is_some());
        let expected = if has_mirrors { SiteState::Excluded } else { SiteState::Down };
        ensure!(
            status.sites.iter().all(|other| (other.name == site) == (other.state == expected)),
            "{site} must be {expected}: {:?}",
            status.sites
        );
        let list_site_members = |map: &ClusterMap| -> BTreeMap<StorageGroupId, Vec<NodeId>> {
            let groups =
                map.storage_groups.iter().map(|(&id, group)| (id, group.current.members.clone()));
            let mut groups = BTreeMap::from_iter(groups);
            groups
                .values_mut()
                .for_each(|members| members.retain(|&node| map.get_site(node) == Some(site)));
            groups
        };
        let map = inspector.client.router().get_map();
        ensure!(list_site_members(&map) == list_site_members(&old_map), "{site} is being rebuilt");

        if random.sample_bool(0.3) {
            tracing::info!(site, "wiping the disks of the site");
            for node in self.list_site_nodes(site) {
                node.kill_process();
                node.machine.disk().restore_files(DiskImage::default());
            }
        }
        drop(outage);
        Ok(())
    }

    pub(super) async fn lose_site_beside_lagging_one(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let [lagging_site, lost_site] = self.choose_halls();
        let lagging_nodes = self.list_site_nodes(lagging_site);
        let is_lagging = |host: &str| {
            lagging_nodes
                .iter()
                .any(|node| node.config.roles.storage && node.machine.host() == host)
        };
        let partition = cluster.block_links(|_, receiver| is_lagging(receiver));
        self.set_inspector_blocked(lagging_site, true);
        let fail_site = async {
            sleep(Duration::from_millis(cluster.random().sample_range(50..400))).await;
            let outage = self.fail_site(lost_site);
            // The uploads in transit must not arrive late.
            lagging_nodes
                .iter()
                .for_each(|node| cluster.simulation.network.reset_connections(node.machine.host()));
            self.set_inspector_blocked(lagging_site, false);
            drop(partition);
            outage
        };
        let (result, _outage) = tokio::join!(inspector.write_archive(), fail_site);
        result?;
        inspector.check_availability().await.with_context(|| format!("{lost_site} has failed"))?;
        cluster.wait_random_time().await;
        Ok(())
    }

    pub(super) async fn lose_sites_in_turn(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let [mut site, mut other_site] = self.choose_halls();
        let outage = self.fail_site(site);
        inspector.write_archive().await.with_context(|| format!("{site} has failed"))?;
        drop(outage);
        for _ in 0..3 {
            (site, other_site) = (other_site, site);
            cluster.wait_random_time().await;
            let _outage = self.fail_site(site);
            sleep(FAULT_DURATION).await;
            let map = inspector.client.router().fetch_newest_map().await;
            if map.is_only_complete_site(site) {
                ensure!(
                    map.excluded_site.as_deref() != Some(site),
                    "the only complete site is excluded"
                );
                // The same site fails again.
                (site, other_site) = (other_site, site);
            } else if map.excluded_site.as_deref() == Some(site) {
                inspector
                    .check_availability()
                    .await
                    .with_context(|| format!("{site} is excluded"))?;
                inspector.write_archive().await?;
            }
        }
        Ok(())
    }

    pub(super) async fn partition_sites(&self) -> Result<()> {
        let Self { cluster, inspector, .. } = self;
        let halls @ [first, second] = self.choose_halls();
        let (hosts, is_one_way) =
            (halls.map(|site| self.list_site_hosts(site)), cluster.random().sample_bool(0.6));
        tracing::info!(first, second, is_one_way, "blocking the links between two sites");
        let crosses = |sender: &str, receiver: &str| {
            hosts[0].iter().any(|host| host == sender)
                && hosts[1].iter().any(|host| host == receiver)
        };
        let _partition = cluster.block_links(|sender, receiver| {
            crosses(sender, receiver) || (!is_one_way && crosses(receiver, sender))
        });
        let cut_site = match inspector.client.router().get_map().list_storage_sites().len() {
            2 => {
                wait_until("one hall is excluded", async || {
                    inspector
                        .fetch_map(cluster)
                        .await?
                        .excluded_site
                        .as_ref()
                        .map(drop)
                        .context("both count")
                })
                .await?;
                let map = inspector.client.router().get_map();
                if map.excluded_site.as_deref() == Some(first) { first } else { second }
            }
            _ => first,
        };
        self.set_inspector_blocked(cut_site, true);
        for _ in 0..3 {
            inspector.write_archive().await.with_context(|| format!("{cut_site} is cut off"))?;
            inspector
                .check_availability()
                .await
                .with_context(|| format!("{cut_site} is cut off"))?;
            cluster.wait_random_time().await;
        }
        self.set_inspector_blocked(cut_site, false);
        Ok(())
    }

    pub(super) async fn cut_power_of_all_sites(&self) -> Result<()> {
        let Self { cluster, inspector, victim } = self;
        let late_site = cluster.random().choose_value(&SITES);
        if cluster.random().sample_bool(0.5) {
            self.list_site_nodes(late_site).iter().for_each(|node| node.cut_power());
            inspector.write_archive().await.with_context(|| format!("{late_site} has failed"))?;
        }
        cluster.wait_for_disk_operation(victim).await;
        cluster.list_nodes().iter().for_each(|node| node.cut_power());
        cluster.wait_random_time().await;
        for site in SITES.into_iter().filter(|&site| site != late_site) {
            self.list_site_nodes(site).iter().for_each(|node| node.start_process());
        }
        inspector
            .check_availability()
            .await
            .with_context(|| format!("all but {late_site} have restarted"))?;
        inspector.write_archive().await?;
        cluster.wait_random_time().await;
        self.list_site_nodes(late_site).iter().for_each(|node| node.start_process());
        Ok(())
    }

    /// Returns the map once no group has moved for a while, so that a later move has another cause.
    async fn wait_for_settled_map(&self) -> Result<Arc<ClusterMap>> {
        wait_until("the map has settled", async || {
            let version = self.inspector.fetch_map(self.cluster).await?.version;
            sleep(FAULT_DURATION / 2).await;
            ensure!(self.inspector.fetch_map(self.cluster).await?.version == version, "it changes");
            Ok(())
        })
        .await?;
        Ok(self.inspector.client.router().get_map())
    }

    fn choose_halls(&self) -> [&'static str; 2] {
        self.cluster.random().choose_value(&[[SITES[0], SITES[1]], [SITES[1], SITES[0]]])
    }

    fn fail_site(&self, site: &'static str) -> Outage<'_> {
        let (nodes, kind) = (self.list_site_nodes(site), self.cluster.random().sample_range(0..4));
        tracing::info!(site, kind, "a site fails");
        let mut partition = None;
        match kind {
            0 => nodes.iter().for_each(|node| node.kill_process()),
            1 => nodes.iter().for_each(|node| node.cut_power()),
            2 => nodes.iter().for_each(|node| node.machine.pause_process()),
            _ => {
                let hosts = self.list_site_hosts(site);
                partition = Some(
                    self.cluster.isolate_hosts(&Vec::from_iter(hosts.iter().map(String::as_str))),
                );
                self.set_inspector_blocked(site, true);
            }
        }
        Outage { script: self, site, _partition: partition }
    }

    fn list_site_nodes(&self, site: &str) -> Vec<Rc<SimulatedNode>> {
        let mut nodes = self.cluster.list_nodes();
        nodes.retain(|node| node.site.borrow().as_deref() == Some(site));
        nodes
    }

    /// Returns the nodes and the clients of `site`.
    fn list_site_hosts(&self, site: &str) -> Vec<String> {
        let clients =
            self.cluster.clients.clients.iter().filter(|client| client.site.get() == Some(site));
        let nodes =
            self.list_site_nodes(site).into_iter().map(|node| node.machine.host().to_owned());
        nodes.chain(clients.map(|client| client.machine.host().to_owned())).collect()
    }

    fn set_inspector_blocked(&self, site: &str, is_blocked: bool) {
        let network = &self.cluster.simulation.network;
        for node in self.list_site_nodes(site) {
            network.set_link_blocked(INSPECTOR_HOST, node.machine.host(), is_blocked);
            network.set_link_blocked(node.machine.host(), INSPECTOR_HOST, is_blocked);
        }
    }
}
