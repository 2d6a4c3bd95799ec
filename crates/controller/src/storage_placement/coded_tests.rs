//! The placement of coded groups and of their subsets.

use piecelog_proto::cluster::Redundancy;

use super::creation::count_groups_per_node;
use super::tests::{add_node, create_cluster, get_node, settle_map};
use super::*;

/// Returns a settled cluster that had replicated groups before coding was enabled.
fn create_coded_cluster(node_count: u64, domain_count: u64) -> ClusterMap {
    let mut map = create_cluster(node_count, domain_count);
    map.settings.redundancy = Redundancy::Auto;
    settle_map(&mut map, &[]);
    map
}

fn list_coded_groups(map: &ClusterMap) -> impl Iterator<Item = &StorageGroup> {
    map.storage_groups.values().filter(|group| group.scheme.is_coded())
}

fn count_coded_groups_per_node(map: &ClusterMap) -> usize {
    count_groups_per_node(RedundancyScheme::CODED, map.nodes.len())
}

fn assert_coded_placement(map: &ClusterMap) {
    for group in list_coded_groups(map) {
        assert!(map.accepts_new_pieces(group), "{group:?}");
        let subsets = group.subsets.iter().map(|id| &map.storage_groups[id].current.members);
        assert_eq!(BTreeSet::from_iter(subsets.flatten()), group.current.members.iter().collect());
    }
    for node in list_active_nodes(map).filter(|&node| map.is_node_up(node)) {
        let coded_count = list_coded_groups(map).filter_map(|group| group.find_slot(node)).count();
        let replicated_count = map.count_groups(node) - coded_count;
        let [coded, replicated] = [RedundancyScheme::CODED, RedundancyScheme::REPLICATED]
            .map(|scheme| count_groups_per_node(scheme, map.nodes.len()));
        let coded_counts = (coded - 1).max(6)..=coded + 1;
        assert!(coded_counts.contains(&coded_count), "node {node} has {coded_count} coded groups");
        assert!(
            (replicated - 1..=replicated * 6 / 5).contains(&replicated_count),
            "node {node} has {replicated_count} others"
        );
    }
}

#[test]
fn coding_needs_six_failure_domains_of_similar_size() {
    for (node_count, domain_count) in [(5, 5), (30, 5)] {
        assert_eq!(list_coded_groups(&create_coded_cluster(node_count, domain_count)).count(), 0);
    }
    let mut map = create_coded_cluster(100, 5);
    add_node(&mut map, 101, 5);
    settle_map(&mut map, &[]);
    assert_eq!(list_coded_groups(&map).count(), 0);
}

#[test]
fn coded_groups_are_even_unions_of_replicated_groups() {
    for (node_count, domain_count) in [(6, 6), (7, 7), (12, 12), (60, 6), (1000, 25)] {
        let map = create_coded_cluster(node_count, domain_count);
        assert_coded_placement(&map);
        for &node in map.nodes.keys() {
            let slots = list_coded_groups(&map).filter_map(|group| group.find_slot(node));
            let data_slot_count = slots.filter(|&slot| slot < 4).count();
            assert!(
                node_count > 12 || data_slot_count <= 5,
                "{node}: {data_slot_count} data slots"
            );
        }
    }
}

#[test]
fn enabling_coding_moves_almost_no_replicated_data() {
    let (before, after) = (create_cluster(300, 20), create_coded_cluster(300, 20));
    let groups = before.storage_groups.iter();
    let moved = groups.filter(|(id, group)| after.storage_groups[id].current != group.current);
    assert!(moved.count() <= before.storage_groups.len() / 20);
}

#[test]
fn nodes_that_join_one_by_one_end_up_spread() {
    let mut map = ClusterMap::default();
    for number in 1..=30 {
        add_node(&mut map, number, number);
        let command_count = settle_map(&mut map, &[]);
        if number >= 6 {
            assert_coded_placement(&map);
            let max_count = 4 * count_coded_groups_per_node(&map);
            assert!(command_count <= max_count, "{command_count} commands");
        }
    }
}

#[test]
fn subsets_follow_the_replacement_of_an_expired_node() {
    let mut map = create_coded_cluster(12, 12);
    get_node(&mut map, 5).is_up = false;
    assert_eq!(settle_map(&mut map, &[]), 0);
    settle_map(&mut map, &[5]);
    assert_eq!(map.count_groups(NodeId(5)), 0);
    assert_coded_placement(&map);
}

#[test]
fn a_holder_takes_another_slot_during_a_change_except_in_entries_of_format_3() {
    [3, 4].into_iter().for_each(check_change_of_slot);
}

fn check_change_of_slot(format_version: u32) {
    let mut map = ClusterMap { format_version, ..create_coded_cluster(7, 7) };
    let mut groups = map.storage_groups.clone().into_iter();
    let (storage_group, group) = groups.find(|(_, group)| group.scheme.is_coded()).unwrap();
    let members = group.current.members;
    let spare = *map.nodes.keys().find(|node| !members.contains(node)).unwrap();
    let mut replace_member = |old_member, new_member| {
        let epoch = map.storage_groups[&storage_group].current.epoch;
        let command =
            StorageCommand::ReplaceMember { storage_group, epoch, old_member, new_member };
        apply_storage_commands(&mut map, &[command]);
        map.storage_groups[&storage_group].current.members[..2].to_vec()
    };
    assert_eq!(replace_member(members[0], spare), [spare, members[1]]);
    let second_member = members[usize::from(format_version < 4)];
    assert_eq!(replace_member(members[1], members[0]), [spare, second_member]);
    assert_eq!(replace_member(spare, second_member), [spare, second_member]);
}

#[test]
fn groups_become_replicated_only_when_too_few_nodes_are_active() {
    let mut map = create_coded_cluster(6, 6);
    get_node(&mut map, 1).is_up = false;
    settle_map(&mut map, &[1]);
    assert_eq!(list_coded_groups(&map).count(), 6);
    get_node(&mut map, 1).state = NodeState::DRAINING;
    settle_map(&mut map, &[]);
    assert_eq!((list_coded_groups(&map).count(), map.count_groups(NodeId(1))), (0, 0));
}

#[test]
fn draining_one_of_six_domains_keeps_the_groups_but_closes_them() {
    let mut map = create_coded_cluster(12, 6);
    for number in [6, 12] {
        get_node(&mut map, number).state = NodeState::DRAINING;
    }
    settle_map(&mut map, &[]);
    assert_eq!([6, 12].map(|number| map.count_groups(NodeId(number))), [0, 0]);
    assert_eq!(list_coded_groups(&map).filter(|group| !map.accepts_new_pieces(group)).count(), 12);
}
