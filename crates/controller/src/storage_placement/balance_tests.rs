//! Runs the planner against a model of the bytes in each group.

use std::ops::Range;
use std::time::Duration;

use piecelog_proto::cluster::{Redundancy, SpacePressure};
use piecelog_proto::usage::NodeUsage;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::tests::add_node;
use super::*;

const DISK_BYTES: f64 = 1e12;
const MAX_SPREAD: f64 = 0.1;
const SCHEMES: [Redundancy; 2] = [Redundancy::Replicated, Redundancy::Auto];

#[derive(Default)]
struct Model {
    map: ClusterMap,
    domain_count: u64,
    capacities: BTreeMap<NodeId, f64>,
    slot_bytes: BTreeMap<StorageGroupId, f64>,
    /// The slots that have half of `slot_bytes`.
    short_slots: Range<usize>,
    /// The share of each capacity that was recently overwritten.
    turnover: f64,
    /// The space of each store that is neither free nor taken by pieces.
    overhead_bytes: BTreeMap<NodeId, u64>,
    moved_bytes: f64,
    /// Makes the halves of a split differ, as those of a hash do.
    split_rng: Option<SmallRng>,
}

impl Model {
    /// Each node has the given number of disks.
    fn new(redundancy: Redundancy, domain_count: u64, disk_counts: &[u32]) -> Self {
        let mut model = Self { domain_count, ..Self::default() };
        model.map.settings.redundancy = redundancy;
        model.add_nodes(disk_counts);
        model
    }

    fn add_nodes(&mut self, disk_counts: &[u32]) {
        for &disk_count in disk_counts {
            let number = self.map.nodes.len() as u64 + 1;
            add_node(&mut self.map, number, number % self.domain_count);
            self.capacities.insert(NodeId(number), f64::from(disk_count) * DISK_BYTES);
        }
        self.apply_plans();
    }

    fn get_usage(&self) -> ClusterUsage {
        let mut usage = ClusterUsage::new();
        for (&node, &byte_count) in &self.capacities {
            let (capacity_bytes, free_bytes) = (byte_count as u64, byte_count as u64);
            let [uploaded_bytes, deleted_bytes] = [(self.turnover * byte_count) as u64; 2];
            usage.insert(
                node,
                NodeUsage {
                    capacity_bytes,
                    free_bytes,
                    uploaded_bytes,
                    deleted_bytes,
                    ..NodeUsage::default()
                },
            );
        }
        for (&id, &byte_count) in &self.slot_bytes {
            for (slot, member) in self.map.storage_groups[&id].current.members.iter().enumerate() {
                let byte_count =
                    byte_count / if self.short_slots.contains(&slot) { 2.0 } else { 1.0 };
                let usage = usage.get_mut(member).unwrap();
                usage.group_bytes.insert(id, byte_count as u64);
                usage.free_bytes = usage.free_bytes.saturating_sub(byte_count as u64);
            }
        }
        for (node, usage) in &mut usage {
            let overhead_bytes = self.overhead_bytes.get(node).copied().unwrap_or(0);
            usage.free_bytes = usage.free_bytes.saturating_sub(overhead_bytes);
        }
        usage
    }

    fn apply_plans(&mut self) {
        for _ in 0..100 {
            let usage = annotate_usage(&mut SlotSizes::default(), &self.map, self.get_usage());
            let commands = plan_storage_commands(&self.map, &BTreeSet::new(), &usage);
            if commands.is_empty() {
                return;
            }
            for command in &commands {
                match *command {
                    StorageCommand::ReplaceMember { storage_group, .. } => {
                        self.moved_bytes += self.slot_bytes.get(&storage_group).unwrap_or(&0.0);
                    }
                    StorageCommand::SplitGroup { storage_group, halves, .. } => {
                        let byte_count = self.slot_bytes.remove(&storage_group).unwrap();
                        let rng = self.split_rng.as_mut();
                        let share = rng.map_or(0.5, |rng| rng.random_range(0.42..0.58));
                        let sizes = [share, 1.0 - share].map(|share| share * byte_count);
                        self.slot_bytes.extend(halves.into_iter().zip(sizes));
                    }
                    _ => {}
                }
            }
            apply_storage_commands(&mut self.map, &commands);
            self.map.storage_groups.values_mut().for_each(|group| group.previous.clear());
        }
        panic!("placement did not converge in 100 rounds");
    }

    /// The clients with the given seeds together store `share` of the capacity, in the groups that
    /// they prefer.
    fn write_data(&mut self, share: f64, seeds: Range<u64>) {
        let is_coded = self.map.storage_groups.values().any(|group| group.scheme.is_coded());
        let client_bytes = share * self.sum_capacities() / (seeds.end - seeds.start) as f64;
        let groups = self.map.storage_groups.iter();
        let groups = groups.filter(|(_, group)| group.scheme.is_coded() == is_coded);
        let min_pressure = groups.clone().map(|(_, group)| group.pressure).min();
        let mut groups =
            Vec::from_iter(groups.filter(|entry| Some(entry.1.pressure) == min_pressure));
        let member_count = groups[0].1.scheme.member_count();
        let group_count = groups.len().min(12 / member_count);
        for seed in seeds {
            groups.sort_by_cached_key(|(id, group)| {
                let uniform: f64 = SmallRng::seed_from_u64(seed << 32 | u64::from(id.0)).random();
                (-uniform.ln() / group.get_weight()).to_bits()
            });
            for (id, _) in &groups[..group_count] {
                *self.slot_bytes.entry(**id).or_default() +=
                    client_bytes / (group_count * member_count) as f64;
            }
        }
    }

    /// Fills `percent` of the capacity in steps of half a percent, with a plan after each.
    fn fill_disks(&mut self, percent: u32, client_count: u64) {
        for _ in 0..2 * percent {
            self.write_data(0.005, 0..client_count);
            self.apply_plans();
        }
    }

    fn sum_capacities(&self) -> f64 {
        self.capacities.values().sum()
    }

    fn compute_spread(&self, is_selected: impl Fn(NodeId) -> bool) -> f64 {
        let usage = self.get_usage();
        let utilizations =
            usage.iter().filter(|(node, _)| is_selected(**node)).map(|(_, usage)| {
                usage.group_bytes.values().sum::<u64>() as f64 / usage.capacity_bytes as f64
            });
        utilizations.clone().fold(0.0, f64::max) - utilizations.fold(1.0, f64::min)
    }

    /// Adds nodes to a cluster that is 90% full, and checks the balance and the moved bytes.
    fn check_growth(mut self, added_disk_counts: &[u32]) {
        let (old_count, old_bytes) = (self.map.nodes.len(), self.sum_capacities());
        self.moved_bytes = 0.0;
        self.add_nodes(added_disk_counts);
        let min_moved_bytes = 0.9 * old_bytes * (1.0 - old_bytes / self.sum_capacities());
        let (spread, ratio) = (self.compute_spread(|_| true), self.moved_bytes / min_moved_bytes);
        println!(
            "{}, {old_count} to {} nodes: spread {spread:.3}, {ratio:.2} times the ideal bytes \
             moved, {} splits",
            self.map.settings.redundancy,
            self.map.nodes.len(),
            self.map.split_groups.len()
        );
        assert!(spread <= MAX_SPREAD && ratio < 2.0);
        assert!(self.map.storage_groups.values().all(|group| self.map.accepts_new_pieces(group)));
    }
}

/// Returns `usage` as the root leader passes it to the planner after 10 s without a change.
fn annotate_usage(
    sizes: &mut SlotSizes,
    map: &ClusterMap,
    mut usage: ClusterUsage,
) -> ClusterUsage {
    for seconds in [0, 10] {
        sizes.annotate_usage(map, &mut usage, Instant::now() + Duration::from_secs(seconds));
    }
    usage
}

/// The last stripe of a piece of 20 KB has one chunk, so three data slots have half the size.
fn create_model_of_short_pieces(node_count: usize) -> Model {
    let mut model = Model::new(Redundancy::Auto, 100, &vec![1; node_count]);
    model.short_slots = 1..4;
    model.fill_disks(80, 1);
    model
}

#[test]
fn slots_of_unequal_size_are_balanced() {
    for node_count in [6, 7, 8, 12] {
        let spread = create_model_of_short_pieces(node_count).compute_spread(|_| true);
        println!("{node_count} nodes: spread {spread:.3}");
        assert!(spread <= MAX_SPREAD);
    }
}

#[test]
fn a_member_that_lacks_pieces_is_charged_for_its_whole_slot() {
    let (mut model, node) = (create_model_of_short_pieces(8), NodeId(1));
    let (mut sizes, mut usage) = (SlotSizes::default(), model.get_usage());
    let mut compute_assigned_bytes = |map: &ClusterMap, usage| {
        Space::new(map, &annotate_usage(&mut sizes, map, usage)).nodes[&node].assigned_bytes
    };
    let expected = compute_assigned_bytes(&model.map, usage.clone());
    usage.get_mut(&node).unwrap().group_bytes.clear();
    let mut full_usage = usage.clone();
    full_usage.get_mut(&node).unwrap().free_bytes = 0;
    assert_eq!(compute_assigned_bytes(&model.map, full_usage), expected);
    apply_storage_commands(&mut model.map, &[StorageCommand::Rejoin { node }]);
    assert_eq!(compute_assigned_bytes(&model.map, usage), expected);
}

#[test]
fn overwrites_of_other_data_do_not_widen_the_spread() {
    for redundancy in SCHEMES {
        let mut model = Model::new(redundancy, 100, &[1; 6]);
        model.fill_disks(90, 1);
        model.turnover = 0.3;
        model.check_growth(&[1]);
    }
}

#[test]
fn under_overwrites_only_a_lasting_difference_moves_data() {
    let mut model = Model::new(Redundancy::Replicated, 100, &[1; 6]);
    model.fill_disks(50, 10);
    model.turnover = 0.3;
    let (mut sizes, start_time) = (SlotSizes::default(), Instant::now());
    let mut is_move_planned = |model: &Model, seconds| {
        let (mut usage, time) = (model.get_usage(), start_time + Duration::from_secs(seconds));
        sizes.annotate_usage(&model.map, &mut usage, time);
        let commands = plan_storage_commands(&model.map, &BTreeSet::new(), &usage);
        commands.iter().any(|command| !matches!(command, StorageCommand::SetPressure { .. }))
    };
    assert!(!(0..20).any(|seconds| is_move_planned(&model, seconds)));
    // Each group in turn is much larger for one second.
    let groups = Vec::from_iter(model.map.storage_groups.keys().copied());
    for (seconds, id) in (20..60).zip(groups.into_iter().cycle()) {
        let slot_bytes = model.slot_bytes.clone();
        *model.slot_bytes.entry(id).or_default() += 0.2 * DISK_BYTES;
        assert!(!is_move_planned(&model, seconds), "group {id} has caused a move");
        model.slot_bytes = slot_bytes;
    }
    *model.slot_bytes.entry(StorageGroupId(0)).or_default() += 0.15 * DISK_BYTES;
    let report_count = (1..60).find(|seconds| is_move_planned(&model, 59 + seconds));
    assert!(matches!(report_count, Some(5..=30)), "{report_count:?}");
}

#[test]
fn under_overwrites_moves_come_in_rounds() {
    let mut model = Model::new(Redundancy::Replicated, 100, &[1; 6]);
    model.fill_disks(50, 10);
    model.turnover = 0.3;
    let (mut sizes, start_time, mut move_seconds) =
        (SlotSizes::default(), Instant::now(), Vec::new());
    for seconds in 0..120 {
        // The busy groups change faster than any move can follow.
        model.slot_bytes.values_mut().for_each(|byte_count| *byte_count *= 0.7);
        model.write_data(0.15, seconds / 5..seconds / 5 + 1);
        let mut usage = model.get_usage();
        sizes.annotate_usage(&model.map, &mut usage, start_time + Duration::from_secs(seconds));
        let mut commands = plan_storage_commands(&model.map, &BTreeSet::new(), &usage);
        commands.retain(|command| matches!(command, StorageCommand::ReplaceMember { .. }));
        move_seconds.extend((!commands.is_empty()).then_some(seconds));
        apply_storage_commands(&mut model.map, &commands);
        model.map.storage_groups.values_mut().for_each(|group| group.previous.clear());
    }
    let rounds = Vec::from_iter(move_seconds.chunk_by(|earlier, later| later - earlier < 12));
    let is_short = |round: &&[u64]| round[round.len() - 1] - round[0] <= 3;
    assert!(rounds.len() > 1 && rounds.iter().all(is_short), "{rounds:?}");
}

/// `metadata_takes_little_of_a_small_store` limits the overhead of pieces in volumes to this quarter.
#[test]
fn a_store_that_overhead_fills_is_balanced() {
    let mut model = Model::new(Redundancy::Replicated, 100, &[1; 6]);
    model.fill_disks(90, 1);
    model.overhead_bytes.insert(NodeId(7), (DISK_BYTES / 4.0) as u64);
    model.add_nodes(&[1]);
    assert!(model.compute_spread(|_| true) <= MAX_SPREAD, "the spread exceeds 10 points");
}

#[test]
fn added_nodes_relieve_a_full_cluster() {
    for redundancy in SCHEMES {
        for (old_disk_counts, added_disk_counts) in [
            (&[1; 3][..], &[1][..]),
            (&[1; 3], &[1; 3]),
            (&[1; 3], &[4; 3]),
            (&[1; 3], &[1; 27]),
            (&[1; 6], &[1]),
            (&[1; 6], &[1; 6]),
            (&[8; 12], &[1]),
            (&[1, 1, 2, 2, 3, 3, 4, 4, 4, 4], &[1, 5]),
        ] {
            for client_count in [1, 50] {
                let mut model = Model::new(redundancy, 100, old_disk_counts);
                model.fill_disks(90, client_count);
                model.check_growth(added_disk_counts);
            }
        }
    }
}

/// Adds random nodes, in random batches, to a full cluster. Describes a spread that remains although no
/// node is so large that it would need two slots of a group.
fn run_random_growth(seed: u64) -> Option<String> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (redundancy, client_count) = (SCHEMES[seed as usize % 2], rng.random_range(1..=8));
    let [old_count, added_count] = match seed % 4 {
        0 | 1 => [3, 3],
        _ => [rng.random_range(3..=9), rng.random_range(1..=6)],
    };
    let mut disk_counts = vec![rng.random_range(1..=3); old_count];
    disk_counts.extend((0..added_count).map(|_| rng.random_range(1..=4)));
    let mut model = Model::new(redundancy, 100, &disk_counts[..old_count]);
    model.split_rng = Some(SmallRng::seed_from_u64(seed));
    for _ in 0..9 {
        model.write_data(0.1, 0..client_count);
        model.apply_plans();
    }
    for batch in disk_counts[old_count..].chunk_by(|_, _| rng.random()) {
        model.add_nodes(batch);
    }
    let schemes = model.slot_bytes.keys().map(|id| model.map.storage_groups[id].scheme);
    let member_count = schemes.map(|scheme| scheme.member_count()).max()? as u32;
    let is_feasible = disk_counts.iter().max()? * member_count <= disk_counts.iter().sum();
    let spread = model.compute_spread(|_| true);
    (is_feasible && spread > MAX_SPREAD)
        .then(|| format!("seed {seed}, {redundancy}, {disk_counts:?}: spread {spread:.3}"))
}

#[test]
fn random_nodes_relieve_a_full_cluster() {
    // In the last two layouts, evening the group counts could reverse a move through a third node.
    let seeds = (0..4000).chain([27208, 28844]);
    let problems = Vec::from_iter(seeds.filter_map(run_random_growth));
    assert!(problems.is_empty(), "{} layouts stay unbalanced: {problems:#?}", problems.len());
}

#[test]
fn a_thousand_unequal_nodes_are_balanced() {
    let mut model = Model::new(Redundancy::Auto, 25, &[1, 2, 4].repeat(300));
    model.write_data(0.9, 0..2000);
    model.apply_plans();
    model.check_growth(&[2; 100]);
}

#[test]
fn each_of_three_unequal_domains_is_balanced_in_itself() {
    let mut model = Model::new(Redundancy::Auto, 3, &[1; 6]);
    model.fill_disks(90, 1);
    model.add_nodes(&[3]);
    assert!(model.compute_spread(|_| true) > 0.4);
    for domain in 0..3 {
        assert!(model.compute_spread(|node| node.0 % 3 == domain) <= MAX_SPREAD);
    }
}

#[test]
fn steady_overwrites_keep_the_balance_without_moves() {
    for redundancy in SCHEMES {
        for disk_counts in [&[1; 4][..], &[1; 7], &[1; 12], &[1, 2, 3].repeat(4), &[1; 40]] {
            let mut model = Model::new(redundancy, 100, disk_counts);
            // With disks of 100 GB, a step covers at least this many periods of a client's preference.
            let seed_count = u64::from(disk_counts.iter().sum::<u32>()).div_ceil(6);
            // The disks approach half of their capacity, which is then overwritten five times.
            for step in 0..600 {
                model.slot_bytes.values_mut().for_each(|byte_count| *byte_count *= 0.99);
                model.write_data(0.005, step * seed_count..(step + 1) * seed_count);
                model.apply_plans();
            }
            assert_eq!(model.moved_bytes, 0.0, "{redundancy}, {disk_counts:?}");
            assert!(model.compute_spread(|_| true) <= MAX_SPREAD);
        }
    }
}

#[test]
fn nearly_empty_disks_cause_no_command() {
    let mut model = Model::new(Redundancy::Auto, 100, &[1; 30]);
    let expected = model.map.clone();
    model.write_data(0.0005, 0..1);
    // On a shared file system, the capacities vary with the other data.
    for (index, capacity) in model.capacities.values_mut().enumerate() {
        *capacity *= 1.0 + index as f64 / 1000.0;
    }
    model.apply_plans();
    assert_eq!(model.map, expected);
}

#[test]
fn a_full_member_that_lacks_pieces_is_avoided_and_replaced_within_the_tolerance() {
    let mut model = Model::new(Redundancy::Auto, 100, &[1; 4]);
    model.fill_disks(92, 1);
    let id = StorageGroupId(0);
    let (member, mut usage) = (model.map.storage_groups[&id].current.members[0], model.get_usage());
    let member_usage = usage.get_mut(&member).unwrap();
    (member_usage.free_bytes, member_usage.blocked_groups) = (0, [id].into());
    let commands = plan_storage_commands(&model.map, &BTreeSet::new(), &usage);
    let pressure = SpacePressure::Full;
    assert!(commands.contains(&StorageCommand::SetPressure { storage_group: id, pressure }));
    assert!(matches!(commands.last(), Some(StorageCommand::SplitGroup { .. })), "{commands:?}");
}

#[test]
fn a_full_former_member_resumes_the_slot_that_its_successor_has_no_space_for() {
    let mut model = Model::new(Redundancy::Auto, 100, &[1; 4]);
    let storage_group = StorageGroupId(0);
    model.slot_bytes.insert(storage_group, 0.01 * DISK_BYTES);
    let (mut usage, current) =
        (model.get_usage(), &model.map.storage_groups[&storage_group].current);
    let spare = *usage.keys().find(|node| !current.members.contains(node)).unwrap();
    let (member, epoch) = (current.members[0], current.epoch);
    let create_command = |epoch, old_member, new_member| StorageCommand::ReplaceMember {
        storage_group,
        epoch,
        old_member,
        new_member,
    };
    // The restarts keep the other groups from evening the loads.
    let restarts = usage.keys().map(|&node| StorageCommand::Rejoin { node });
    let commands =
        Vec::from_iter([create_command(epoch, member, spare)].into_iter().chain(restarts));
    let epoch = apply_storage_commands(&mut model.map, &commands);
    usage.values_mut().for_each(|usage| usage.free_bytes = 0);
    usage.get_mut(&spare).unwrap().blocked_groups.insert(storage_group);
    let commands = plan_storage_commands(&model.map, &BTreeSet::new(), &usage);
    assert_eq!(commands.last(), Some(&create_command(epoch, spare, member)));

    // Each node has the given stored and free bytes. Both lack pieces that the other members have.
    for (member_bytes, spare_bytes, is_return_expected) in
        [((900, 0), (800, 0), true), ((800, 200), (900, 0), true), ((900, 0), (900, 0), false)]
    {
        for (node, (stored_bytes, free_bytes)) in [(member, member_bytes), (spare, spare_bytes)] {
            let usage = usage.get_mut(&node).unwrap();
            usage.group_bytes.insert(storage_group, stored_bytes);
            usage.free_bytes = free_bytes;
        }
        let commands = plan_storage_commands(&model.map, &BTreeSet::new(), &usage);
        assert_eq!(commands.contains(&create_command(epoch, spare, member)), is_return_expected);
    }
}

#[test]
fn a_full_node_receives_no_slot_to_even_the_group_counts() {
    let mut model = Model::new(Redundancy::Auto, 100, &[1; 4]);
    add_node(&mut model.map, 5, 5);
    model.capacities.insert(NodeId(5), DISK_BYTES);
    for free_bytes in [DISK_BYTES as u64, 0] {
        let mut usage = model.get_usage();
        usage.get_mut(&NodeId(5)).unwrap().free_bytes = free_bytes;
        let space = Space::new(&model.map, &usage);
        assert_eq!(space.may_gain_slot(StorageGroupId(0), NodeId(5)), free_bytes > 0);
    }
}

#[test]
fn a_full_member_gives_up_another_group_if_no_node_may_take_its_blocked_slot() {
    let mut model = Model::new(Redundancy::Auto, 100, &[1; 7]);
    model.fill_disks(70, 50);
    let mut usage = model.get_usage();
    let mut groups = model.map.storage_groups.iter_mut();
    let (&blocked_group, group) = groups.find(|(_, group)| group.scheme.is_coded()).unwrap();
    // The only other node has held another slot, which it keeps until the change completes.
    let mut previous = group.current.clone();
    previous.members[1] = *usage.keys().find(|node| !previous.members.contains(node)).unwrap();
    group.previous.push(previous);
    let member = group.current.members[0];
    let member_usage = usage.get_mut(&member).unwrap();
    (member_usage.free_bytes, member_usage.blocked_groups) = (0, [blocked_group].into());
    let commands = plan_storage_commands(&model.map, &BTreeSet::new(), &usage);
    let Some(&StorageCommand::ReplaceMember { storage_group, old_member, .. }) = commands.last()
    else {
        panic!("no slot moves: {commands:?}");
    };
    assert!(old_member == member && storage_group != blocked_group);
}

#[test]
fn coded_groups_wait_for_a_sixth_node_if_their_copies_would_not_fit() {
    for (percent, is_conversion_expected) in [(20, true), (60, false)] {
        let mut model = Model::new(Redundancy::Auto, 100, &[1; 6]);
        model.fill_disks(percent, 50);
        model.map.nodes.get_mut(&NodeId(1)).unwrap().state = NodeState::DRAINING;
        model.apply_plans();
        let is_converted = !model.map.storage_groups.values().any(|group| group.scheme.is_coded());
        assert_eq!(is_converted, is_conversion_expected, "at {percent}%");
        model.add_nodes(&[1]);
        assert_eq!(model.map.count_groups(NodeId(1)), 0);
    }
}
