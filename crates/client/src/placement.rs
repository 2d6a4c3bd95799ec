//! Chooses the storage group of each upload, and tracks the load and health of nodes.
//!
//! A client keeps to a few *preferred* groups, which bounds its connections. Rendezvous hashing
//! with a random seed selects them, so clients spread evenly and new groups get their share. Each
//! upload goes to the less loaded of two preferred groups.

use std::time::Duration;

use piecelog_proto::cluster::{ClusterMap, NodeState, QUORUM_COUNT, StorageGroup};
use piecelog_proto::{NodeId, StorageGroupId};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngCore, SeedableRng};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::hedge::AverageLatency;

const PREFERRED_GROUP_COUNT: usize = 4;
/// The groups that stand in for preferred ones. Without this bound, an overload would make every
/// client connect to ever more nodes, and the handshakes would sustain the overload.
const RESERVE_GROUP_COUNT: usize = 3;
/// A new client uses one more preferred group whenever it has uploaded this much. That spreads the
/// handshakes of a starting job over several seconds.
const RAMP_BYTES_PER_GROUP: u64 = 1 << 20;
/// The least that one upload counts toward [`RAMP_BYTES_PER_GROUP`].
const MIN_RAMP_CHARGE_BYTES: u64 = 64 << 10;
/// How long a node is avoided after a request to it failed or was slow.
const SUSPICION_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct GroupLoad {
    pub(crate) upload_count: u32,
    pub(crate) latency: AverageLatency,
}

pub(crate) struct Placement {
    rng: SmallRng,
    seed: u64,
    /// The version of the map from which `preferred_groups` was selected.
    map_version: u64,
    preferred_groups: Vec<StorageGroupId>,
    reserve_groups: Vec<StorageGroupId>,
    uploaded_bytes: u64,
    loads: FxHashMap<StorageGroupId, GroupLoad>,
    suspicion_times: FxHashMap<NodeId, Instant>,
    /// The bytes that each node has been asked for and has not delivered.
    pending_fetch_bytes: FxHashMap<NodeId, usize>,
}

impl Placement {
    pub(crate) fn new(mut rng: SmallRng) -> Self {
        Self {
            seed: rng.next_u64(),
            rng,
            map_version: 0,
            preferred_groups: Vec::new(),
            reserve_groups: Vec::new(),
            uploaded_bytes: 0,
            loads: FxHashMap::default(),
            suspicion_times: FxHashMap::default(),
            pending_fetch_bytes: FxHashMap::default(),
        }
    }

    /// Returns a group of `map` that has a quorum without `excluded_nodes`. It is a preferred or
    /// reserve group unless `allow_any_group` is set.
    pub(crate) fn choose_group(
        &mut self,
        map: &ClusterMap,
        excluded_nodes: &[NodeId],
        allow_any_group: bool,
    ) -> Option<StorageGroupId> {
        if map.version != self.map_version {
            self.select_preferred_groups(map);
        }
        let count_usable_members = |id: &StorageGroupId| {
            let is_usable = |node| !excluded_nodes.contains(&node) && !self.is_suspected(node);
            count_members(&map.storage_groups[id], is_usable)
        };
        let best_count = self.preferred_groups.iter().map(count_usable_members).max()?;
        if best_count < QUORUM_COUNT {
            let eligible_groups = map.storage_groups.iter().filter(|(_, group)| {
                count_members(group, |node| !excluded_nodes.contains(&node)) >= QUORUM_COUNT
            });
            return eligible_groups
                .map(|(&id, _)| id)
                .filter(|id| {
                    allow_any_group
                        || self.preferred_groups.contains(id)
                        || self.reserve_groups.contains(id)
                })
                .max_by_key(|id| (count_usable_members(id), compute_rank(self.seed, id.0.into())));
        }
        let mut candidates: SmallVec<[_; PREFERRED_GROUP_COUNT]> = self.preferred_groups[..].into();
        candidates.retain(|id| count_usable_members(id) == best_count);
        candidates.truncate(1 + (self.uploaded_bytes / RAMP_BYTES_PER_GROUP) as usize);
        // Drawing with replacement lets a slow group be sampled again, so that it can recover.
        let choices = [*candidates.choose(&mut self.rng)?, *candidates.choose(&mut self.rng)?];
        choices.into_iter().min_by_key(|id| {
            self.loads
                .get(id)
                .map(|load| (load.latency.0 * (load.upload_count + 1), load.upload_count))
        })
    }

    pub(crate) fn record_upload(&mut self, byte_count: usize) {
        self.uploaded_bytes += MIN_RAMP_CHARGE_BYTES.max(byte_count as u64);
    }

    pub(crate) fn get_load(&mut self, group: StorageGroupId) -> &mut GroupLoad {
        self.loads.entry(group).or_default()
    }

    pub(crate) fn get_pending_fetch_bytes(&mut self, node: NodeId) -> &mut usize {
        self.pending_fetch_bytes.entry(node).or_default()
    }

    /// Returns the position of `node` in a fixed order that differs between clients.
    pub(crate) fn rank_node(&self, node: NodeId) -> u64 {
        compute_rank(self.seed, node.0)
    }

    pub(crate) fn generate_seed(&mut self) -> u64 {
        self.rng.next_u64()
    }

    pub(crate) fn suspect_node(&mut self, node: NodeId) {
        self.suspicion_times.insert(node, Instant::now());
    }

    pub(crate) fn clear_suspicion(&mut self, node: NodeId) {
        self.suspicion_times.remove(&node);
    }

    pub(crate) fn is_suspected(&self, node: NodeId) -> bool {
        self.suspicion_times.get(&node).is_some_and(|time| time.elapsed() < SUSPICION_DURATION)
    }

    /// Selects among the groups with the most members that are up and not being replaced.
    fn select_preferred_groups(&mut self, map: &ClusterMap) {
        let is_healthy = |node| {
            map.nodes.get(&node).is_some_and(|info| info.is_up && info.state == NodeState::Active)
        };
        let mut groups: Vec<_> = (map.storage_groups.iter())
            .map(|(&id, group)| {
                (count_members(group, is_healthy), compute_rank(self.seed, id.0.into()), id)
            })
            .collect();
        groups.sort_unstable();
        let healthiest = groups.chunk_by(|left, right| left.0 == right.0).next_back();
        let preferred = healthiest.unwrap_or_default().iter().take(PREFERRED_GROUP_COUNT);
        self.preferred_groups = preferred.map(|&(_, _, id)| id).collect();
        let other_groups = groups
            .iter()
            .rev()
            .map(|&(_, _, id)| id)
            .filter(|id| !self.preferred_groups.contains(id));
        self.reserve_groups = other_groups.take(RESERVE_GROUP_COUNT).collect();
        self.map_version = map.version;
    }
}

/// Returns the position of `key` in the pseudorandom order that `seed` selects.
pub(crate) fn compute_rank(seed: u64, key: u64) -> u64 {
    SmallRng::seed_from_u64(seed ^ key).next_u64()
}

fn count_members(group: &StorageGroup, predicate: impl Fn(NodeId) -> bool) -> usize {
    group.current.members.iter().filter(|&&node| predicate(node)).count()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use piecelog_proto::Epoch;
    use piecelog_proto::cluster::RedundancyScheme;

    use super::*;

    fn create_map() -> ClusterMap {
        let mut map = ClusterMap { version: 1, ..ClusterMap::default() };
        for index in 0..100 {
            let members = [0, 1, 2].map(|offset| NodeId(3 * u64::from(index) + offset));
            let group = StorageGroup::new(RedundancyScheme::REPLICATED, Epoch(1), members.into());
            map.storage_groups.insert(StorageGroupId(index), group);
        }
        map
    }

    #[test]
    fn a_new_client_adds_groups_as_it_uploads_more() {
        let (map, mut placement) = (create_map(), Placement::new(SmallRng::seed_from_u64(1)));
        let mut groups = BTreeSet::new();
        for (upload_count, expected) in [(15, 1), (16, 2), (200, PREFERRED_GROUP_COUNT)] {
            for _ in 0..upload_count {
                placement.record_upload(1);
                groups.extend(placement.choose_group(&map, &[], false));
            }
            assert_eq!(groups.len(), expected);
        }
    }

    #[test]
    fn a_client_that_suspects_every_node_keeps_to_a_bounded_set_of_groups() {
        let map = create_map();
        let bounded_count = PREFERRED_GROUP_COUNT + RESERVE_GROUP_COUNT;
        for (allow_any_group, expected) in [(false, bounded_count), (true, 50)] {
            let mut placement = Placement::new(SmallRng::seed_from_u64(1));
            let mut groups = BTreeSet::new();
            for _ in 0..50 {
                let group = placement.choose_group(&map, &[], allow_any_group).unwrap();
                for &node in &map.storage_groups[&group].current.members {
                    placement.suspect_node(node);
                }
                groups.insert(group);
            }
            assert_eq!(groups.len(), expected);
        }
    }
}
