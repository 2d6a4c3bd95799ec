//! Placement in clusters with sites.

use piecelog_proto::usage::NodeUsage;

use super::tests::{
    add_node, add_site_node, assume_empty_nodes, create_sites, get_node, settle_map,
};
use super::*;

const MIRRORED: [RedundancyScheme; 3] = RedundancyScheme::MIRRORED;

fn list_schemes(map: &ClusterMap) -> Vec<RedundancyScheme> {
    let schemes = BTreeSet::from_iter(map.storage_groups.values().map(|group| group.scheme));
    schemes.into_iter().rev().collect()
}

fn assert_groups_span_sites(map: &ClusterMap) {
    assert_eq!(map.list_upload_groups().count(), map.storage_groups.len());
    assert!(map.storage_groups.values().all(|group| map.spans_sites(group)));
}

fn list_site_nodes(map: &ClusterMap, site: &str) -> Vec<u64> {
    let nodes = map.nodes.keys().filter(|&&node| map.get_site(node) == Some(site));
    nodes.map(|node| node.0).collect()
}

/// Returns a settled cluster without sites, and then assigns `site_count` sites in turn.
fn create_labeled_cluster(node_count: u64, site_count: u64) -> ClusterMap {
    let mut map = ClusterMap { version: 1, ..ClusterMap::default() };
    (1..=node_count).for_each(|number| add_node(&mut map, number, number));
    settle_map(&mut map, &[]);
    for number in 1..=node_count {
        assert_eq!(settle_map(&mut map, &[]), 0, "sites matter only once every node has one");
        get_node(&mut map, number).site = Some((number % site_count).to_string());
    }
    map
}

#[test]
fn the_schemes_follow_the_number_and_the_size_of_the_sites() {
    for (node_counts, expected) in [
        (&[2, 2][..], &[MIRRORED[2]][..]),
        (&[2, 9], &[MIRRORED[2]]),
        (&[3, 5], &[MIRRORED[1], MIRRORED[2]]),
        (&[6, 6], &[MIRRORED[0], MIRRORED[2]]),
        (&[40, 30], &[MIRRORED[0], MIRRORED[2]]),
        (&[1, 1, 1], &[RedundancyScheme::REPLICATED]),
        (&[4, 4, 4], &[RedundancyScheme::REPLICATED]),
        (&[2; 6], &[RedundancyScheme::CODED, RedundancyScheme::REPLICATED]),
    ] {
        let map = create_sites(node_counts);
        assert_eq!(list_schemes(&map), expected, "{node_counts:?}");
        assert_groups_span_sites(&map);
        assert!(map.nodes.keys().all(|&node| map.count_groups(node) > 0), "{node_counts:?}");
    }
}

#[test]
fn a_mirror_uses_as_many_racks_as_its_site_has() {
    let mut map = ClusterMap { version: 1, ..ClusterMap::default() };
    (0..12).for_each(|index| add_site_node(&mut map, index as usize % 2, index / 2 % 3));
    settle_map(&mut map, &[]);
    assert_eq!(list_schemes(&map), MIRRORED[1..]);
    for members in map.storage_groups.values().flat_map(|group| group.current.list_mirrors()) {
        let domains = BTreeSet::from_iter(members.iter().map(|node| map.nodes[node].get_domain()));
        assert_eq!(domains.len(), members.len());
    }
}

#[test]
fn a_member_is_replaced_only_within_its_site() {
    for node_counts in [&[7, 7][..], &[3, 3, 3]] {
        let mut map = create_sites(node_counts);
        get_node(&mut map, 1).is_up = false;
        settle_map(&mut map, &[1]);
        assert_eq!(map.count_groups(NodeId(1)), 0);
        assert_groups_span_sites(&map);

        let nodes = list_site_nodes(&map, "0");
        nodes.iter().for_each(|&number| get_node(&mut map, number).is_up = false);
        assert_eq!(settle_map(&mut map, &nodes), 0);
    }
}

#[test]
fn a_cluster_that_gains_two_sites_converts_its_groups_and_keeps_their_parts() {
    for (node_count, expected) in [(4, MIRRORED[2]), (8, MIRRORED[2]), (14, MIRRORED[0])] {
        let old_map = create_labeled_cluster(node_count, 2);
        let mut map = old_map.clone();
        assert!(!map.requires_site_redundancy);
        let commands = plan_storage_commands(&map, &BTreeSet::new(), &assume_empty_nodes(&map));
        apply_storage_commands(&mut map, &commands);
        assert_groups_span_sites(&map);
        assert_eq!(list_schemes(&map)[0], expected);
        for (id, group) in map.storage_groups.iter().filter(|(_, group)| group.scheme.is_coded()) {
            let parts = Vec::from_iter(group.current.list_parts());
            assert!(
                old_map.storage_groups[id].current.list_parts().all(|part| parts.contains(&part))
            );
        }
        settle_map(&mut map, &[]);
        assert_groups_span_sites(&map);
    }
}

#[test]
fn groups_that_do_not_fit_into_both_sites_stay_and_get_no_uploads() {
    let mut map = create_labeled_cluster(12, 2);
    let old_ids = Vec::from_iter(map.storage_groups.keys().copied());
    let measure_usage = |&node| {
        let groups = map.storage_groups.iter().filter(|(_, group)| group.find_slot(node).is_some());
        let group_bytes = groups.map(|(&id, _)| (id, 100)).collect();
        (
            node,
            NodeUsage {
                capacity_bytes: 2000,
                free_bytes: 400,
                group_bytes,
                ..NodeUsage::default()
            },
        )
    };
    let usage = map.nodes.keys().map(measure_usage).collect();
    let commands = plan_storage_commands(&map, &BTreeSet::new(), &usage);
    apply_storage_commands(&mut map, &commands);
    assert!(old_ids.iter().all(|id| !map.storage_groups[id].scheme.is_mirrored));
    let schemes = BTreeSet::from_iter(map.list_upload_groups().map(|(_, group)| group.scheme));
    assert_eq!(schemes, [MIRRORED[0], MIRRORED[2]].into());
}

#[test]
fn a_cluster_that_gains_three_sites_spreads_its_groups_over_them() {
    let mut map = create_labeled_cluster(12, 3);
    settle_map(&mut map, &[]);
    assert!(map.list_upload_groups().all(|(_, group)| !group.scheme.is_coded()));
    for (group, site) in
        map.storage_groups.values().flat_map(|group| ["0", "1", "2"].map(|site| (group, site)))
    {
        let survivors = group.current.select(|node| map.get_site(node) != Some(site));
        assert!(group.current.get_quorum_rule().can_decode(survivors), "{group:?}");
    }
}

#[test]
fn the_groups_lose_their_mirrors_when_an_excluded_site_is_declared_lost() {
    for (node_count, expected) in [(3, RedundancyScheme::REPLICATED), (6, RedundancyScheme::CODED)]
    {
        let mut map = create_sites(&[node_count; 2]);
        apply_storage_commands(&mut map, &[StorageCommand::ExcludeSite { site: "0".into() }]);
        (1..=node_count).for_each(|number| get_node(&mut map, number).is_up = false);
        for number in 1..=node_count {
            assert!(list_schemes(&map).iter().all(|scheme| scheme.is_mirrored));
            get_node(&mut map, number).state = NodeState::Lost;
            settle_map(&mut map, &[]);
        }
        assert_eq!(list_schemes(&map)[0], expected);
        assert!((1..=node_count).all(|number| map.count_groups(NodeId(number)) == 0));
    }
}

#[test]
fn a_site_can_be_drained_into_a_new_one() {
    let mut map = create_sites(&[3, 3]);
    (0..3).for_each(|domain| add_site_node(&mut map, 2, domain));
    settle_map(&mut map, &[]);
    assert_groups_span_sites(&map);
    (1..=3).for_each(|number| get_node(&mut map, number).state = NodeState::DRAINING);
    settle_map(&mut map, &[]);
    assert_groups_span_sites(&map);
    assert_eq!(list_schemes(&map), MIRRORED[1..]);
    assert!((1..=3).all(|number| map.count_groups(NodeId(number)) == 0));
}

#[test]
fn a_node_that_moves_to_the_other_site_leaves_its_mirrors() {
    let mut map = create_sites(&[7, 6]);
    *get_node(&mut map, 1) = NodeInfo {
        site: Some("1".into()),
        failure_domain: "moved".into(),
        ..map.nodes[&NodeId(1)].clone()
    };
    assert!(map.list_upload_groups().all(|(_, group)| group.find_slot(NodeId(1)).is_none()));
    settle_map(&mut map, &[]);
    assert_groups_span_sites(&map);
}
