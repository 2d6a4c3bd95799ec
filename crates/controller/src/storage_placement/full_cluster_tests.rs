//! Runs the planner against a model of single pieces on full stores.
//!
//! A write needs only a quorum, a member copies what it lacks only while it has space, and a former
//! member keeps its parts until the change is complete.

use std::time::Duration;

use piecelog_proto::cluster::Redundancy;
use piecelog_proto::storage::REPAIR_RESERVE_SHARE;
use piecelog_proto::usage::NodeUsage;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::tests::{add_node, get_node};
use super::*;

const CAPACITY_BYTES: u64 = 3 << 20;
const PIECE_BYTES: u64 = 32 << 10;
const MAX_SPREAD: f64 = 0.1;
/// A node reports a group as blocked after this many seconds without space for its pieces.
const BLOCKED_SECONDS: u32 = 4;

/// A node, and the slot of its shard or 0 for a copy.
type Part = (NodeId, usize);

struct Model {
    map: ClusterMap,
    rng: SmallRng,
    time: Instant,
    capacities: BTreeMap<NodeId, u64>,
    free_bytes: BTreeMap<NodeId, u64>,
    /// The stored parts of each piece.
    pieces: BTreeMap<StorageGroupId, Vec<BTreeSet<Part>>>,
    blocked_seconds: BTreeMap<(NodeId, StorageGroupId), u32>,
    reports: ClusterUsage,
    slot_sizes: SlotSizes,
}

fn list_required_parts(group: &StorageGroup) -> impl Iterator<Item = Part> + '_ {
    let members = group.current.members.iter().enumerate();
    members.map(|(slot, &node)| (node, if group.scheme.is_coded() { slot } else { 0 }))
}

fn get_part_bytes(group: &StorageGroup) -> u64 {
    PIECE_BYTES / u64::from(group.scheme.data_count)
}

impl Model {
    fn new(seed: u64, redundancy: Redundancy, node_count: usize) -> Self {
        let mut model = Self {
            map: ClusterMap::default(),
            rng: SmallRng::seed_from_u64(seed),
            time: Instant::now(),
            capacities: BTreeMap::new(),
            free_bytes: BTreeMap::new(),
            pieces: BTreeMap::new(),
            blocked_seconds: BTreeMap::new(),
            reports: ClusterUsage::new(),
            slot_sizes: SlotSizes::default(),
        };
        model.map.settings.redundancy = redundancy;
        (0..node_count).for_each(|_| model.add_node(CAPACITY_BYTES));
        (0..5).for_each(|_| model.run_second());
        model
    }

    fn add_node(&mut self, capacity_bytes: u64) {
        let number = self.map.nodes.len() as u64 + 1;
        add_node(&mut self.map, number, number);
        self.capacities.insert(NodeId(number), capacity_bytes);
        self.free_bytes.insert(NodeId(number), capacity_bytes);
    }

    /// Stores a piece in the best group in which a quorum has space, and returns whether one has.
    fn write_piece(&mut self) -> bool {
        let mut groups = Vec::from_iter(&self.map.storage_groups);
        groups.shuffle(&mut self.rng);
        groups.sort_by_key(|(_, group)| (!group.scheme.is_coded(), group.pressure));
        for (&id, group) in groups {
            let part_bytes = get_part_bytes(group);
            let has_space = |(node, _): &Part| {
                let reserve_bytes = (self.capacities[node] as f64 * REPAIR_RESERVE_SHARE) as u64;
                self.map.is_node_up(*node) && self.free_bytes[node] >= part_bytes + reserve_bytes
            };
            let parts = BTreeSet::from_iter(list_required_parts(group).filter(has_space));
            if parts.len() + 1 >= group.scheme.member_count() {
                for (node, _) in &parts {
                    *self.free_bytes.get_mut(node).unwrap() -= part_bytes;
                }
                self.pieces.entry(id).or_default().push(parts);
                return true;
            }
        }
        false
    }

    /// Each plan but the first sees reports that precede the last plan, as in the root leader.
    fn run_second(&mut self) {
        self.time += Duration::from_secs(1);
        self.report_usage();
        let is_down = |node: &NodeId| !self.map.is_node_up(*node);
        let expired_nodes = self.map.nodes.keys().copied().filter(is_down).collect();
        for _ in 0..4 {
            let mut usage = self.reports.clone();
            self.slot_sizes.annotate_usage(&self.map, &mut usage, self.time);
            let commands = plan_storage_commands(&self.map, &expired_nodes, &usage);
            apply_storage_commands(&mut self.map, &commands);
            for command in commands {
                if let StorageCommand::SplitGroup { storage_group, halves, .. } = command {
                    for piece in self.pieces.remove(&storage_group).unwrap_or_default() {
                        let half = halves.choose(&mut self.rng).unwrap();
                        self.pieces.entry(*half).or_default().push(piece);
                    }
                }
            }
            self.repair_pieces();
            self.complete_changes();
        }
    }

    fn report_usage(&mut self) {
        let mut reports = ClusterUsage::from_iter(self.capacities.iter().map(|(&node, &bytes)| {
            let (capacity_bytes, free_bytes) = (bytes, self.free_bytes[&node]);
            (node, NodeUsage { capacity_bytes, free_bytes, ..NodeUsage::default() })
        }));
        for (&id, pieces) in &self.pieces {
            for (node, _) in pieces.iter().flatten() {
                *reports.get_mut(node).unwrap().group_bytes.entry(id).or_default() +=
                    get_part_bytes(&self.map.storage_groups[&id]);
            }
        }
        let previous = std::mem::take(&mut self.blocked_seconds);
        for (id, _, (node, _)) in self.list_missing_parts() {
            if self.free_bytes[&node] < get_part_bytes(&self.map.storage_groups[&id]) {
                let seconds = previous.get(&(node, id)).unwrap_or(&0) + 1;
                self.blocked_seconds.insert((node, id), seconds);
                let blocked_groups = &mut reports.get_mut(&node).unwrap().blocked_groups;
                blocked_groups.extend((seconds > BLOCKED_SECONDS).then_some(id));
            }
        }
        self.reports = reports;
        self.reports.retain(|&node, _| self.map.is_node_up(node));
    }

    /// Returns the group, the index of the piece, and the part.
    fn list_missing_parts(&self) -> Vec<(StorageGroupId, usize, Part)> {
        let mut missing_parts = Vec::new();
        for (&id, pieces) in &self.pieces {
            for (index, parts) in pieces.iter().enumerate() {
                let required_parts = list_required_parts(&self.map.storage_groups[&id]);
                let missing = required_parts.filter(|part| !parts.contains(part));
                missing_parts.extend(missing.map(|part| (id, index, part)));
            }
        }
        missing_parts
    }

    fn repair_pieces(&mut self) {
        let mut missing_parts = self.list_missing_parts();
        missing_parts.shuffle(&mut self.rng);
        for (id, index, part @ (node, _)) in missing_parts {
            let part_bytes = get_part_bytes(&self.map.storage_groups[&id]);
            let free_bytes = self.free_bytes.get_mut(&node).unwrap();
            if self.map.is_node_up(node) && *free_bytes >= part_bytes {
                *free_bytes -= part_bytes;
                self.pieces.get_mut(&id).unwrap()[index].insert(part);
            }
        }
    }

    /// Completes the changes without missing parts, and drops the parts that no listed epoch assigns.
    fn complete_changes(&mut self) {
        let missing_parts = self.list_missing_parts();
        for (&id, group) in &mut self.map.storage_groups {
            if missing_parts.iter().all(|row| row.0 != id) {
                group.previous.clear();
            }
            for (index, parts) in self.pieces.get_mut(&id).into_iter().flatten().enumerate() {
                let is_obsolete = |&(node, slot): &Part| {
                    let is_missing =
                        |row: &(_, _, Part)| (row.0, row.1, row.2.1) == (id, index, slot);
                    group.list_assigned_parts(node).all(|part| slot != part.unwrap_or(0).into())
                        && self.reports.contains_key(&node)
                        && !missing_parts.iter().any(is_missing)
                };
                for (node, _) in parts.extract_if(.., is_obsolete) {
                    *self.free_bytes.get_mut(&node).unwrap() += get_part_bytes(group);
                }
            }
        }
    }

    /// Writes `share` of the capacity per second, and returns false once a write has failed.
    fn write_for_second(&mut self, share: f64) -> bool {
        let capacity_bytes: u64 = self.capacities.values().sum();
        let piece_count = (share * capacity_bytes as f64 / (2 * PIECE_BYTES) as f64) as usize;
        let has_space = (0..piece_count.max(1)).all(|_| self.write_piece());
        self.run_second();
        has_space
    }

    /// Returns the share of the capacity that all copies and shards need.
    fn compute_demand(&self) -> f64 {
        let group_bytes = self.pieces.iter().map(|(id, pieces)| {
            let group = &self.map.storage_groups[id];
            (pieces.len() * group.scheme.member_count()) as u64 * get_part_bytes(group)
        });
        group_bytes.sum::<u64>() as f64 / self.capacities.values().sum::<u64>() as f64
    }

    fn find_problem(&self) -> Option<String> {
        let utilizations =
            Vec::from_iter(self.reports.values().map(NodeUsage::compute_utilization));
        let min_utilization = utilizations.iter().copied().fold(1.0, f64::min);
        let missing_count = self.list_missing_parts().len();
        (missing_count > 0 || utilizations.iter().any(|share| share - min_utilization > MAX_SPREAD))
            .then(|| {
                format!(
                    "{missing_count} parts are missing at a demand of {:.3}: {utilizations:.2?}",
                    self.compute_demand()
                )
            })
    }
}

/// Fills a cluster and adds a node, whose space the writers take too while another node may fail.
/// Returns the problem that remains 120 s later.
fn run_growth(seed: u64) -> Option<String> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let redundancy = *[Redundancy::Replicated, Redundancy::Auto].choose(&mut rng).unwrap();
    let mut model = Model::new(seed, redundancy, rng.random_range(3..=10));
    let fill_share = *[0.03, 0.1, 0.3].choose(&mut rng).unwrap();
    while model.write_for_second(fill_share) {}
    model.add_node(CAPACITY_BYTES * rng.random_range(3..=4) / 4);
    let (victim, outage_start) = (rng.random_range(1..=3), rng.random_range(0..12));
    for second in 0..8 {
        get_node(&mut model.map, victim).is_up =
            !(outage_start..outage_start + 3).contains(&second);
        model.write_for_second(0.05);
    }
    get_node(&mut model.map, victim).is_up = true;
    (0..120).try_for_each(|_| {
        model.run_second();
        model.find_problem().map(drop)
    })?;
    model.find_problem().map(|problem| format!("seed {seed}, {redundancy}: {problem}"))
}

#[test]
fn one_added_node_restores_the_redundancy_of_a_full_cluster() {
    assert_eq!(Vec::from_iter((0..200).filter_map(run_growth)), [""; 0]);
}

#[test]
fn a_full_holder_of_another_slot_replaces_no_member() {
    let mut model = Model::new(0, Redundancy::Auto, 7);
    while model.write_for_second(0.03) {}
    (0..20).for_each(|_| model.run_second());
    let (&storage_group, _) = model.pieces.iter().max_by_key(|(_, pieces)| pieces.len()).unwrap();
    let current = model.map.storage_groups[&storage_group].current.clone();
    let (epoch, old_member) = (current.epoch, current.members[0]);
    let new_member = *model.map.nodes.keys().find(|node| !current.members.contains(node)).unwrap();
    let command = StorageCommand::ReplaceMember { storage_group, epoch, old_member, new_member };
    model.map.format_version = piecelog_proto::FORMAT_VERSION;
    apply_storage_commands(&mut model.map, &[command]);
    let failed_member = current.members[1];
    get_node(&mut model.map, failed_member.0).is_up = false;
    for (free_bytes, is_replaced) in [(0, false), (10 * CAPACITY_BYTES, true)] {
        model.reports.get_mut(&old_member).unwrap().free_bytes = free_bytes;
        let mut map = model.map.clone();
        let commands = plan_storage_commands(&map, &[failed_member].into(), &model.reports);
        apply_storage_commands(&mut map, &commands);
        let members = &map.storage_groups[&storage_group].current.members;
        assert_eq!(members.contains(&old_member), is_replaced);
    }
}
