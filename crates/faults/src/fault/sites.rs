//! The faults of whole sites.

use std::thread::sleep;
use std::time::Duration;

use anyhow::ensure;

use super::{Injection, is_among};

const LAG_DURATION: Duration = Duration::from_millis(300);

impl Injection<'_> {
    /// Returns the node indexes of each site, in the order of the targets.
    pub(super) fn list_sites(&self) -> anyhow::Result<Vec<Vec<usize>>> {
        let names = &self.cluster.nodes.options().sites;
        let get_site = |&index: &usize| names.iter().cycle().nth(index);
        let mut sites = Vec::<Vec<_>>::new();
        for index in &self.targets {
            match sites.iter_mut().find(|site| get_site(&site[0]) == get_site(index)) {
                Some(site) => site.push(*index),
                None => sites.push(vec![*index]),
            }
        }
        ensure!(sites.len() >= 3, "the faults of sites need --sites with three sites");
        Ok(sites)
    }

    /// Returns the node indexes of two sites with storage nodes.
    fn select_storage_sites(&self) -> anyhow::Result<[Vec<usize>; 2]> {
        let (mut sites, storage_nodes) =
            (self.list_sites()?, self.list_targets(|roles| roles.storage));
        sites.retain(|site| site.iter().any(|index| storage_nodes.contains(index)));
        Ok([sites.remove(0), sites.remove(0)])
    }

    pub(super) fn kill_site(&mut self, wipes_disks: bool) -> anyhow::Result<()> {
        let site = self.list_sites()?.remove(0);
        self.kill_nodes(&site)?;
        self.hold_fault()?;
        if wipes_disks {
            self.wipe_disks(&site)?;
        }
        self.start_nodes(&site)
    }

    pub(super) fn block_site_link(&self) -> anyhow::Result<()> {
        let [first, second] = self.select_storage_sites()?;
        self.block_links(|sender, recipient| {
            is_among(sender, &first) && is_among(recipient, &second)
        })
    }

    /// The killed site loses its disks, so that a write which only it has acknowledged would be lost.
    pub(super) fn kill_site_after_lag(&mut self) -> anyhow::Result<()> {
        let [lagging_site, lost_site] = self.select_storage_sites()?;
        self.start_blocking(|_, recipient| is_among(recipient, &lagging_site));
        sleep(LAG_DURATION);
        lost_site.iter().try_for_each(|&index| self.cluster.nodes.pause_node(index))?;
        self.cluster.proxy.reset_connections();
        self.heal_links();
        self.kill_nodes(&lost_site)?;
        sleep(self.duration);
        // On a loaded machine, the lag may last until the lagging site is excluded.
        if self.is_site_dispensable(&lost_site) {
            self.cluster.probe_writes()?;
            self.wipe_disks(&lost_site)?;
        }
        self.start_nodes(&lost_site)
    }

    /// Writes may stop while the second site is down, because it may be the only one with all data.
    pub(super) fn alternate_sites(&mut self) -> anyhow::Result<()> {
        let [first, second] = self.select_storage_sites()?;
        self.kill_nodes(&first)?;
        self.hold_fault()?;
        self.start_nodes(&first)?;
        sleep(self.duration / 2);
        self.kill_nodes(&second)?;
        sleep(self.duration);
        self.start_nodes(&second)
    }

    /// Returns whether the root group has a leader, and another site than that of `indexes` has all data.
    fn is_site_dispensable(&self, indexes: &[usize]) -> bool {
        let status = self.cluster.get_status();
        let name = &self.cluster.nodes.nodes()[indexes[0]].name;
        let site =
            status.nodes.iter().find(|node| node.name == *name).and_then(|node| node.site.as_ref());
        status.raft_groups.iter().all(|group| group.is_available())
            && site.is_some_and(|site| {
                !self.cluster.client.router().get_map().is_only_complete_site(site)
            })
    }
}
