//! Decides when mirrored groups stop and resume counting a site. It performs no I/O.
//!
//! Each replica of the root group probes some storage nodes of each site that holds mirrors. A site is excluded once
//! none of them serves uploads although another site does, so a slow link or a leader that is cut off
//! from both excludes nothing. The root group must then log the decision.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use piecelog_proto::NodeId;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::repair::StorageCommand;

use crate::storage_placement::is_active_storage_node;

/// The interval at which [`SiteMonitor::advance`] must be called.
pub const SITE_TICK: Duration = Duration::from_millis(100);
/// Together with an election and the distribution of the map, this must stay below 2 s.
const EXCLUSION_TIMEOUT: Duration = Duration::from_millis(800);
/// A site that has answered within this time shows that the leader's own network works.
const MAX_REFERENCE_IDLE_TIME: Duration = Duration::from_millis(200);
/// Most storage nodes of an excluded site must have served for this long, so that an unstable link does
/// not stop the uploads again and again.
const READMISSION_DELAY: Duration = Duration::from_secs(3);
const PROBES_PER_TICK: usize = 3;

#[derive(Default)]
pub struct SiteMonitor {
    map_version: u64,
    sites: BTreeMap<String, SiteHealth>,
}

#[derive(Default)]
struct SiteHealth {
    /// The storage nodes that are not lost.
    nodes: Vec<NodeId>,
    next_probe_index: usize,
    /// The nodes whose latest probe has succeeded.
    serving_nodes: BTreeSet<NodeId>,
    /// The time since the last successful probe, or `None` before the first.
    idle_time: Option<Duration>,
    /// The part of the idle time in which another site has answered.
    silent_time: Duration,
    /// For how long most of the active nodes have been serving, together with another site.
    stable_time: Duration,
}

impl SiteMonitor {
    /// Returns the nodes to probe in this tick.
    pub fn select_probes(&mut self, map: &ClusterMap) -> Vec<NodeId> {
        self.update_sites(map);
        let mut nodes = Vec::new();
        for site in self.sites.values_mut() {
            for _ in 0..PROBES_PER_TICK.min(site.nodes.len()) {
                site.next_probe_index = (site.next_probe_index + 1) % site.nodes.len();
                nodes.push(site.nodes[site.next_probe_index]);
            }
        }
        nodes
    }

    /// `is_serving` says whether `node` has answered, and accepts uploads.
    pub fn record_probe(&mut self, map: &ClusterMap, node: NodeId, is_serving: bool) {
        let Some(site) = map.get_site(node).and_then(|site| self.sites.get_mut(site)) else {
            return;
        };
        if is_serving && !map.nodes[&node].health.has_failed_storage {
            site.serving_nodes.insert(node);
            (site.idle_time, site.silent_time) = (Some(Duration::ZERO), Duration::ZERO);
        } else {
            site.serving_nodes.remove(&node);
        }
    }

    /// Advances the timers by one tick, and returns the command that is due.
    pub fn advance(&mut self, map: &ClusterMap) -> Option<StorageCommand> {
        self.update_sites(map);
        let is_answering =
            |site: &SiteHealth| site.idle_time.is_some_and(|time| time <= MAX_REFERENCE_IDLE_TIME);
        let answering_count = self.sites.values().filter(|site| is_answering(site)).count();
        let member_site_count = self.sites.values().filter(|site| !site.nodes.is_empty()).count();
        for site in self.sites.values_mut() {
            let does_other_answer = answering_count > usize::from(is_answering(site));
            if does_other_answer {
                site.silent_time += SITE_TICK;
            }
            site.idle_time = site.idle_time.map(|time| time + SITE_TICK);
            if site.idle_time > Some(EXCLUSION_TIMEOUT) {
                site.serving_nodes.clear();
            }
            let nodes = site.nodes.iter().filter(|node| is_active_storage_node(&map.nodes[node]));
            let serving_count =
                nodes.clone().filter(|node| site.serving_nodes.contains(node)).count();
            // A replica that reaches only the excluded site is on the wrong side of a partition.
            let is_stable =
                2 * serving_count > nodes.count() && (does_other_answer || member_site_count == 1);
            site.stable_time =
                if is_stable { site.stable_time + SITE_TICK } else { Duration::ZERO };
        }
        match &map.excluded_site {
            // A site without mirrors has been removed.
            Some(name) => (self.sites.get(name))
                .is_none_or(|site| site.stable_time >= READMISSION_DELAY)
                .then(|| StorageCommand::ReadmitSite { site: name.clone() }),
            None => (self.sites.iter_mut())
                .find(|(name, site)| {
                    site.silent_time >= EXCLUSION_TIMEOUT && !map.is_only_complete_site(name)
                })
                .map(|(name, site)| {
                    (site.serving_nodes, site.stable_time) = Default::default();
                    StorageCommand::ExcludeSite { site: name.clone() }
                }),
        }
    }

    fn update_sites(&mut self, map: &ClusterMap) {
        if std::mem::replace(&mut self.map_version, map.version) == map.version {
            return;
        }
        let mirrors = map.storage_groups.values().flat_map(|group| group.current.list_mirrors());
        let names = BTreeSet::from_iter(mirrors.filter_map(|members| {
            let site = map.get_site(members[0])?;
            members.iter().all(|&member| map.get_site(member) == Some(site)).then_some(site)
        }));
        self.sites.retain(|name, _| names.contains(name.as_str()));
        for name in names {
            let nodes = map
                .list_member_nodes()
                .filter(|&node| map.nodes[&node].roles.storage && map.get_site(node) == Some(name));
            self.sites.entry(name.to_owned()).or_default().nodes = nodes.collect();
        }
    }
}

/// For how long each storage site has been counted, and has had a node with working disks.
///
/// The replacement timeout of a storage node runs only during that time. Otherwise a site that is down
/// would be rebuilt in others, and one that returns on the first of its nodes to start.
#[derive(Default)]
pub struct SiteUptimes(BTreeMap<String, Duration>);

impl SiteUptimes {
    pub fn advance(&mut self, map: &ClusterMap, tick: Duration) {
        let nodes = map.nodes.values().filter(|info| {
            info.roles.storage
                && info.is_up
                && !info.health.has_failed_storage
                && info.site != map.excluded_site
        });
        let sites = BTreeSet::from_iter(nodes.filter_map(|info| info.site.as_ref()));
        let add_tick =
            |site: &String| (site.clone(), self.0.get(site).map_or(tick, |&time| time + tick));
        self.0 = sites.into_iter().map(add_tick).collect();
    }

    /// Keeps those of `expired_nodes` whose site has been up for longer than `timeout`.
    pub fn retain_expired(
        &self,
        map: &ClusterMap,
        expired_nodes: &mut BTreeSet<NodeId>,
        timeout: Duration,
    ) {
        if !expired_nodes.is_empty() && map.list_storage_sites().len() > 1 {
            expired_nodes.retain(|&node| {
                map.get_site(node)
                    .is_none_or(|site| self.0.get(site).is_some_and(|&time| time > timeout))
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage_commands::apply_storage_commands;
    use crate::storage_placement::tests::{create_sites, get_node};

    /// Runs `tick_count` ticks in which only `serving_sites` answer. Returns the tick of each command.
    fn run_ticks(
        monitor: &mut SiteMonitor,
        map: &mut ClusterMap,
        serving_sites: &[&str],
        tick_count: u32,
    ) -> Vec<u32> {
        let ticks = (1..=tick_count).filter(|_| {
            for node in monitor.select_probes(map) {
                monitor.record_probe(
                    map,
                    node,
                    serving_sites.contains(&map.get_site(node).unwrap()),
                );
            }
            monitor.advance(map).map(|command| apply_storage_commands(map, &[command])).is_some()
        });
        ticks.collect()
    }

    #[test]
    fn a_site_is_excluded_only_while_another_answers() {
        let (mut map, monitor) = (create_sites(&[3, 3]), &mut SiteMonitor::default());
        assert_eq!(run_ticks(monitor, &mut map, &[], 50), []);
        assert_eq!(run_ticks(monitor, &mut map, &["1"], 7), []);
        assert_eq!(run_ticks(monitor, &mut map, &["0", "1"], 50), []);
        assert_eq!(run_ticks(monitor, &mut map, &[], 50), []);
        assert_eq!(run_ticks(monitor, &mut map, &["0", "1"], 1), []);
        assert_eq!(run_ticks(monitor, &mut map, &["1"], 50), [7]);
        assert_eq!(map.excluded_site.as_deref(), Some("0"));
    }

    #[test]
    fn the_only_complete_site_is_never_excluded() {
        let (mut map, monitor) = (create_sites(&[3, 3]), &mut SiteMonitor::default());
        run_ticks(monitor, &mut map, &["1"], 10);
        assert_eq!(run_ticks(monitor, &mut map, &["0"], 100), []);
        assert_eq!(run_ticks(monitor, &mut map, &["0", "1"], 40), [30]);
        assert_eq!(run_ticks(monitor, &mut map, &["0"], 100), []);
        assert_eq!(map.excluded_site, None);
        assert!(map.is_site_incomplete("0") && !map.is_site_incomplete("1"));
        let expected = map.clone();
        apply_storage_commands(&mut map, &[StorageCommand::ExcludeSite { site: "1".into() }]);
        assert_eq!(map, expected);

        map.storage_groups.values_mut().for_each(|group| group.previous.clear());
        assert_eq!(run_ticks(monitor, &mut map, &["0"], 10), [1]);
        assert_eq!(map.excluded_site.as_deref(), Some("1"));
    }

    #[test]
    fn a_site_that_catches_up_can_be_excluded_again() {
        let (mut map, monitor) = (create_sites(&[3, 3]), &mut SiteMonitor::default());
        for _ in 0..3 {
            assert_eq!(run_ticks(monitor, &mut map, &["1"], 10).len(), 1);
            assert_eq!(run_ticks(monitor, &mut map, &["0", "1"], 40), [30]);
        }
        assert!(map.storage_groups.values().all(|group| group.previous.len() == 2));
    }

    #[test]
    fn the_replacement_timeout_restarts_when_a_site_returns() {
        let (mut map, mut uptimes) = (create_sites(&[3, 3]), SiteUptimes::default());
        let mut count_expired = |map: &ClusterMap, tick_count| {
            (0..tick_count).for_each(|_| uptimes.advance(map, SITE_TICK));
            let mut nodes = BTreeSet::from_iter(
                map.nodes.keys().copied().filter(|&node| !map.is_node_up(node)),
            );
            uptimes.retain_expired(map, &mut nodes, 10 * SITE_TICK);
            nodes.len()
        };
        (1..=3).for_each(|number| get_node(&mut map, number).is_up = false);
        assert_eq!(count_expired(&map, 100), 0);
        get_node(&mut map, 1).is_up = true;
        assert_eq!([count_expired(&map, 10), count_expired(&map, 1)], [0, 2]);
    }
}
