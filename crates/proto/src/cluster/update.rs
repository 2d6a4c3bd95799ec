//! Incremental distribution of the cluster map.
//!
//! The map carries a bounded journal of the keys that its recent versions changed. Any holder of
//! the map can therefore bring any recent older map up to date, with a message whose size follows
//! the change and not the size of the cluster.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::ClusterMap;
use crate::{NodeId, StorageGroupId};

/// The journal keeps this many changes, or one for every four storage groups if that is more.
const MIN_JOURNAL_LENGTH: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum MapKey {
    Node(NodeId),
    StorageGroup(StorageGroupId),
}

/// The nodes and storage groups that each version after `base_version` changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapJournal {
    base_version: u64,
    changes: VecDeque<(u64, MapKey)>,
}

impl MapJournal {
    fn list_changes_after(&self, version: u64) -> impl Iterator<Item = (u64, MapKey)> + '_ {
        self.changes.range(self.changes.partition_point(|change| change.0 <= version)..).copied()
    }

    fn drop_old_changes(&mut self, group_count: usize) {
        while self.changes.len() > MIN_JOURNAL_LENGTH.max(group_count / 4)
            && let Some((version, _)) = self.changes.pop_front()
        {
            self.base_version = version;
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MapUpdate {
    Complete(#[serde(with = "super::packing")] Arc<ClusterMap>),
    /// A map that has only the nodes and storage groups that its journal names.
    Partial(Box<ClusterMap>),
}

impl ClusterMap {
    /// Makes this modified copy of `previous` its next version.
    pub fn record_changes(&mut self, previous: &Self) {
        self.version = previous.version + 1;
        let nodes = list_changed_keys(&previous.nodes, &self.nodes).map(MapKey::Node);
        let groups = list_changed_keys(&previous.storage_groups, &self.storage_groups);
        for key in nodes.chain(groups.map(MapKey::StorageGroup)) {
            self.journal.changes.push_back((self.version, key));
        }
        self.journal.drop_old_changes(self.storage_groups.len());
    }

    /// Advances the version by `count`. The holders of all earlier versions get the complete map.
    pub fn skip_versions(&mut self, count: u64) {
        self.version += count;
        self.journal = MapJournal { base_version: self.version, changes: VecDeque::new() };
    }

    /// Returns what a holder of `known_version` lacks, or `None` if this map is not newer.
    pub fn create_update(self: &Arc<Self>, known_version: u64) -> Option<MapUpdate> {
        if self.version <= known_version {
            return None;
        }
        if known_version == 0 || known_version < self.journal.base_version {
            return Some(MapUpdate::Complete(self.clone()));
        }
        let journal = MapJournal { base_version: known_version, changes: VecDeque::new() };
        let mut partial = Self { version: known_version, journal, ..Self::default() };
        partial.copy_changes(self);
        Some(MapUpdate::Partial(Box::new(partial)))
    }

    /// Returns the map that `update` leads to, unless it is not newer, has a newer base, or is of
    /// another formation.
    pub fn apply_update(&self, update: MapUpdate) -> Option<Arc<Self>> {
        let formation_id = match &update {
            MapUpdate::Complete(map) => map.formation_id,
            MapUpdate::Partial(map) => map.formation_id,
        };
        if self.version > 0 && formation_id != self.formation_id {
            return None;
        }
        match update {
            MapUpdate::Complete(map) => (map.version > self.version).then_some(map),
            MapUpdate::Partial(partial) => {
                (partial.journal.base_version..partial.version).contains(&self.version).then(|| {
                    let mut map = self.clone();
                    map.copy_changes(&partial);
                    map.journal.drop_old_changes(map.storage_groups.len());
                    Arc::new(map)
                })
            }
        }
    }

    fn copy_changes(&mut self, source: &Self) {
        let Self {
            version,
            formation_id,
            epoch,
            format_version,
            settings,
            nodes,
            raft_groups,
            voter_counts,
            shrinking_groups,
            forming_group,
            log_pressures,
            storage_groups,
            split_groups,
            excluded_site,
            requires_site_redundancy,
            revoked_tokens,
            journal,
        } = source;
        for change in journal.list_changes_after(self.version) {
            match change.1 {
                MapKey::Node(node) => copy_value(nodes, &mut self.nodes, node),
                MapKey::StorageGroup(group) => {
                    copy_value(storage_groups, &mut self.storage_groups, group);
                    copy_value(split_groups, &mut self.split_groups, group);
                }
            }
            self.journal.changes.push_back(change);
        }
        self.version = *version;
        self.formation_id = *formation_id;
        self.epoch = *epoch;
        self.format_version = *format_version;
        self.settings = *settings;
        self.raft_groups.clone_from(raft_groups);
        self.voter_counts.clone_from(voter_counts);
        self.shrinking_groups.clone_from(shrinking_groups);
        self.forming_group = *forming_group;
        self.log_pressures.clone_from(log_pressures);
        self.excluded_site.clone_from(excluded_site);
        self.requires_site_redundancy = *requires_site_redundancy;
        self.revoked_tokens.clone_from(revoked_tokens);
    }
}

fn list_changed_keys<'a, K: Copy + Ord, V: PartialEq>(
    old: &'a BTreeMap<K, V>,
    new: &'a BTreeMap<K, V>,
) -> impl Iterator<Item = K> {
    let removed = old.keys().filter(|key| !new.contains_key(key));
    let written = new.iter().filter(|(key, value)| old.get(key) != Some(value));
    removed.chain(written.map(|(key, _)| key)).copied()
}

fn copy_value<K: Ord, V: Clone>(source: &BTreeMap<K, V>, target: &mut BTreeMap<K, V>, key: K) {
    match source.get(&key) {
        Some(value) => target.insert(key, value.clone()),
        None => target.remove(&key),
    };
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{RedundancyScheme, StorageGroup};
    use crate::{Epoch, codec};

    /// Returns successive maps, each of which writes one storage group and removes another.
    fn create_history(version_count: u32) -> Vec<Arc<ClusterMap>> {
        let mut maps = vec![Arc::new(ClusterMap::default())];
        for step in 0..version_count {
            let previous = maps.last().unwrap();
            let mut map = ClusterMap::clone(previous);
            let members = [1, 2, 3].map(NodeId).into();
            let group =
                StorageGroup::new(RedundancyScheme::REPLICATED, Epoch(step.into()), members);
            map.storage_groups.insert(StorageGroupId(step * 7 % 500), group);
            map.storage_groups.remove(&StorageGroupId(step * 13 % 499));
            map.record_changes(previous);
            maps.push(Arc::new(map));
        }
        maps
    }

    #[test]
    fn every_older_map_is_updated_to_the_latest() {
        let maps = create_history(1500);
        let (latest, older) = maps.split_last().unwrap();
        for (index, map) in older.iter().enumerate() {
            let update = latest.create_update(older[index.saturating_sub(3)].version).unwrap();
            assert_eq!(map.apply_update(update).as_ref(), Some(latest));
        }
        assert!(latest.create_update(latest.version).is_none());
    }

    #[test]
    fn a_recent_update_is_small_and_needs_its_base() {
        let maps = create_history(600);
        let update = maps[600].create_update(599).unwrap();
        let byte_count = codec::encode(&update).len();
        assert!(byte_count < 550, "the update has {byte_count} bytes");
        assert_eq!(maps[598].apply_update(update), None);
    }
}
