//! Chooses the storage group of each upload.
//!
//! A client keeps to a few *preferred* groups of each scheme, which bounds its connections.
//! Rendezvous hashing with a random seed selects them, so clients spread evenly and new groups get
//! their share. The replicated ones are subsets of the coded ones where possible, and then need no
//! connections of their own. Each upload goes to the less loaded of two preferred groups.

use piecelog_proto::cluster::{
    ClusterMap, NodeState, RedundancyScheme, SpacePressure, StorageGroup,
};
use piecelog_proto::{NodeId, StorageGroupId};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngCore, SeedableRng};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::hedge::AverageLatency;
use crate::peers::PeerTable;

/// The preferred groups of a scheme have this many slots: four replicated or two coded groups.
const PREFERRED_SLOT_COUNT: usize = 12;
/// The slots of the groups that stand in for preferred ones. Without this bound, an overload would
/// make every client connect to ever more nodes, and the handshakes would sustain the overload.
const RESERVE_SLOT_COUNT: usize = 9;
/// A new client uses one more preferred group whenever it has uploaded this much. That spreads the
/// handshakes of a starting job over several seconds.
const RAMP_BYTES_PER_GROUP: u64 = 1 << 20;
/// The least that one upload counts toward [`RAMP_BYTES_PER_GROUP`].
const MIN_RAMP_CHARGE_BYTES: u64 = 64 << 10;
/// A client prefers other groups whenever it has uploaded this much, so that even a single writer
/// fills all nodes evenly. Each client has a random phase, which spreads a job's handshakes.
const PERIOD_BYTES: u64 = 1 << 30;

#[derive(Default)]
pub(crate) struct GroupLoad {
    pub(crate) upload_count: u32,
    pub(crate) latency: AverageLatency,
}

/// Describes the groups that an attempt may use.
#[derive(Clone, Copy, Default)]
pub(crate) struct GroupFilter<'a> {
    /// Whether the piece is large enough for a coded group.
    pub(crate) allow_coding: bool,
    /// Whether groups other than the preferred and reserve groups may be used.
    pub(crate) allow_any_group: bool,
    /// The group must have a quorum without these nodes.
    pub(crate) excluded_nodes: &'a [NodeId],
}

/// The groups of one scheme that accept pieces, in this client's order of preference.
#[derive(Default)]
struct Ranking {
    groups: Vec<StorageGroupId>,
    preferred_count: usize,
    /// The number of preferred and reserve groups.
    bounded_count: usize,
}

pub(crate) struct Placement {
    rng: SmallRng,
    seed: u64,
    /// The map version and the period for which the rankings were computed.
    ranking_inputs: (u64, u64),
    coded: Ranking,
    replicated: Ranking,
    uploaded_bytes: u64,
    loads: FxHashMap<StorageGroupId, GroupLoad>,
}

impl Placement {
    pub(crate) fn new(mut rng: SmallRng) -> Self {
        Self {
            seed: rng.next_u64(),
            rng,
            ranking_inputs: (0, 0),
            coded: Ranking::default(),
            replicated: Ranking::default(),
            uploaded_bytes: 0,
            loads: FxHashMap::default(),
        }
    }

    /// Returns a coded group if `filter` allows one, unless it lacks a quorum or space and a
    /// replicated group has fewer unusable members. Copies double the bytes on the disks, so neither
    /// one failed member nor any number of slow or silent ones is a reason for them.
    pub(crate) fn choose_group(
        &mut self,
        map: &ClusterMap,
        peers: &PeerTable,
        filter: GroupFilter<'_>,
    ) -> Option<StorageGroupId> {
        self.update_rankings(map);
        let find_unusable_members = |id: &StorageGroupId| {
            Shortfall::new(&map.storage_groups[id], |node| {
                filter.excluded_nodes.contains(&node)
                    || peers.get_confirmed_health(map, node).is_unavailable()
            })
        };
        let is_usable = |id| {
            let Shortfall { lacks_quorum, member_count } = find_unusable_members(&id);
            !lacks_quorum
                && (member_count == 0 || map.storage_groups[&id].pressure != SpacePressure::Full)
        };
        let coded = filter.allow_coding.then(|| self.choose_in_scheme(map, peers, filter, true));
        let coded = coded.flatten();
        if coded.is_some_and(is_usable) {
            return coded;
        }
        let replicated = self.choose_in_scheme(map, peers, filter, false);
        coded.into_iter().chain(replicated).min_by_key(find_unusable_members)
    }

    /// Returns the members of the preferred and reserve groups.
    pub(crate) fn list_bounded_members(&mut self, map: &ClusterMap) -> Vec<NodeId> {
        self.update_rankings(map);
        let groups =
            [&self.coded, &self.replicated].map(|ranking| &ranking.groups[..ranking.bounded_count]);
        groups
            .into_iter()
            .flatten()
            .flat_map(|id| &map.storage_groups[id].current.members)
            .copied()
            .collect()
    }

    fn update_rankings(&mut self, map: &ClusterMap) {
        if (map.version, self.get_period()) != self.ranking_inputs {
            self.coded = self.rank_groups(map, true, &[]);
            let coded_groups = &self.coded.groups[..self.coded.bounded_count];
            self.replicated = self.rank_groups(map, false, coded_groups);
            self.ranking_inputs = (map.version, self.get_period());
        }
    }

    fn choose_in_scheme(
        &mut self,
        map: &ClusterMap,
        peers: &PeerTable,
        filter: GroupFilter<'_>,
        is_coded: bool,
    ) -> Option<StorageGroupId> {
        let Ranking { groups, preferred_count, bounded_count } =
            if is_coded { &self.coded } else { &self.replicated };
        let is_excluded = |node| filter.excluded_nodes.contains(&node);
        let is_avoided = |node| is_excluded(node) || peers.get_health(map, node).is_suspected();
        let find_avoided_members = |id| Shortfall::new(&map.storage_groups[id], is_avoided);
        let mut candidates: SmallVec<[_; 4]> =
            groups[..*preferred_count].iter().map(|id| (find_avoided_members(id), id)).collect();
        let &(min_shortfall, _) = candidates.iter().min()?;
        if min_shortfall.lacks_quorum {
            let group_count = if filter.allow_any_group { groups.len() } else { *bounded_count };
            let eligible_groups = (groups[..group_count].iter())
                .filter(|id| !Shortfall::new(&map.storage_groups[id], is_excluded).lacks_quorum);
            return eligible_groups.min_by_key(|id| find_avoided_members(id)).copied();
        }
        candidates.retain(|(shortfall, _)| *shortfall == min_shortfall);
        candidates.truncate(1 + (self.uploaded_bytes / RAMP_BYTES_PER_GROUP) as usize);
        // Drawing with replacement lets a slow group be sampled again, so that it can recover.
        let choices = [*candidates.choose(&mut self.rng)?.1, *candidates.choose(&mut self.rng)?.1];
        choices.into_iter().min_by_key(|id| {
            self.loads
                .get(id)
                .map(|load| (load.latency.0 * (load.upload_count + 1), load.upload_count))
        })
    }

    pub(crate) fn record_upload(&mut self, byte_count: usize) {
        self.uploaded_bytes += MIN_RAMP_CHARGE_BYTES.max(byte_count as u64);
    }

    fn get_period(&self) -> u64 {
        (self.uploaded_bytes + self.seed % PERIOD_BYTES) / PERIOD_BYTES
    }

    pub(crate) fn get_load(&mut self, group: StorageGroupId) -> &mut GroupLoad {
        self.loads.entry(group).or_default()
    }

    /// Returns the fixed seed of this client, and a new one.
    pub(crate) fn generate_seeds(&mut self) -> (u64, u64) {
        (self.seed, self.rng.next_u64())
    }

    /// Orders the groups of one scheme by their members that are down, full or being replaced, then
    /// by their space pressure, then by the first of `supersets` that contains them. Only the best
    /// groups by the first two criteria are preferred.
    fn rank_groups(
        &self,
        map: &ClusterMap,
        is_coded: bool,
        supersets: &[StorageGroupId],
    ) -> Ranking {
        let is_active = |node| {
            map.nodes.get(&node).is_some_and(|info| info.is_up && info.state == NodeState::Active)
        };
        let find_superset = |members: &[NodeId]| {
            let contains = |id, node| map.storage_groups[id].current.members.contains(node);
            supersets.iter().position(|id| members.iter().all(|node| contains(id, node)))
        };
        let seed = compute_rank(self.seed, self.get_period());
        let mut keys: Vec<_> = (map.list_upload_groups())
            .filter(|(_, group)| group.scheme.is_coded() == is_coded)
            .map(|(id, group)| {
                let Shortfall { lacks_quorum, member_count } =
                    Shortfall::new(group, |node| !is_active(node));
                // Without mirrors, the number of inactive members alone determines the quorum.
                let lacks_mirror = lacks_quorum && group.scheme.is_mirrored;
                let superset_index = find_superset(&group.current.members).unwrap_or(usize::MAX);
                let full_count = usize::from(group.pressure == SpacePressure::Full);
                // Of exponential variates, each is the least with a probability proportional to its rate.
                let uniform = compute_rank(seed, id.0.into()) as f64 / u64::MAX as f64;
                let rank = (uniform.ln().abs() / group.get_weight()).to_bits();
                (
                    (lacks_mirror, member_count + full_count, group.pressure),
                    superset_index,
                    rank,
                    id,
                )
            })
            .collect();
        keys.sort_unstable();
        let Some(healthiest) = keys.chunk_by(|left, right| left.0 == right.0).next() else {
            return Ranking::default();
        };
        // A client needs several groups to avoid slow nodes, so no group counts for more than six slots.
        let slot_count = (map.storage_groups[&healthiest[0].3].scheme.member_count())
            .min(RedundancyScheme::CODED.member_count());
        let preferred_count = healthiest.len().min(PREFERRED_SLOT_COUNT.div_ceil(slot_count));
        Ranking {
            preferred_count,
            bounded_count: keys.len().min(preferred_count + RESERVE_SLOT_COUNT / slot_count),
            groups: keys.into_iter().map(|(.., id)| id).collect(),
        }
    }
}

/// Returns the position of `key` in the pseudorandom order that `seed` selects.
pub(crate) fn compute_rank(seed: u64, key: u64) -> u64 {
    SmallRng::seed_from_u64(seed ^ key).next_u64()
}

/// What a group lacks without some of its counted members. The least is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shortfall {
    lacks_quorum: bool,
    member_count: usize,
}

impl Shortfall {
    fn new(group: &StorageGroup, is_missing: impl Fn(NodeId) -> bool) -> Self {
        let rule = group.current.get_quorum_rule();
        let missing = group.current.select(is_missing) & rule.get_counted_members();
        let lacks_quorum = !missing.is_empty() && !rule.is_quorum(!missing);
        Self { lacks_quorum, member_count: missing.len() }
    }
}

#[cfg(test)]
pub(crate) mod tests;
