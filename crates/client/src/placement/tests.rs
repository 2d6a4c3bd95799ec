use std::collections::BTreeSet;

use piecelog_proto::Epoch;
use piecelog_proto::cluster::{NodeInfo, NodeRoles, Redundancy, RedundancyScheme};
use piecelog_rpc::ConnectionState;

use super::*;
use crate::peers::Health;

/// Has the nodes 0 to 5.
pub(crate) const CODED_GROUP: StorageGroupId = StorageGroupId(0);
/// Has the nodes 0 to 2.
pub(crate) const REPLICATED_GROUP: StorageGroupId = StorageGroupId(1);
const LARGE_PIECE: GroupFilter<'_> =
    GroupFilter { allow_coding: true, allow_any_group: false, excluded_nodes: &[] };

/// Each six consecutive nodes form one coded and two replicated groups.
pub(crate) fn create_map(node_count: u64) -> ClusterMap {
    let mut map = ClusterMap { version: 1, ..ClusterMap::default() };
    let nodes = Vec::from_iter((0..node_count).map(NodeId));
    for &node in &nodes {
        let info = NodeInfo {
            name: node.to_string(),
            address: node.to_string().into(),
            roles: NodeRoles { storage: true, log: false },
            failure_domain: node.to_string(),
            site: None,
            is_up: true,
            state: NodeState::Active,
            health: Default::default(),
        };
        map.nodes.insert(node, info);
    }
    for nodes in nodes.chunks(6) {
        for scheme in [RedundancyScheme::CODED, RedundancyScheme::REPLICATED] {
            for members in nodes.chunks(scheme.member_count()) {
                let id = StorageGroupId(map.storage_groups.len() as u32);
                map.storage_groups.insert(id, StorageGroup::new(scheme, Epoch(1), members.into()));
            }
        }
    }
    map
}

fn create_placement() -> (Placement, PeerTable) {
    (Placement::new(SmallRng::seed_from_u64(1)), PeerTable::default())
}

#[test]
fn a_new_client_adds_groups_as_it_uploads_more() {
    let (map, (mut placement, peers)) = (create_map(300), create_placement());
    let mut groups = BTreeSet::new();
    for (upload_count, expected) in [(15, 1), (16, 2), (200, 4)] {
        for _ in 0..upload_count {
            placement.record_upload(1);
            groups.extend(placement.choose_group(&map, &peers, GroupFilter::default()));
        }
        assert_eq!(groups.len(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_suspects_every_node_keeps_to_a_bounded_set_of_groups() {
    let map = create_map(300);
    for (allow_any_group, expected) in [(false, 7), (true, 50)] {
        let (mut placement, mut peers) = create_placement();
        let filter = GroupFilter { allow_any_group, ..GroupFilter::default() };
        let mut groups = BTreeSet::new();
        for _ in 0..50 {
            let group = placement.choose_group(&map, &peers, filter).unwrap();
            for &node in &map.storage_groups[&group].current.members {
                peers.record_health(node, Health::Failed);
            }
            groups.insert(group);
        }
        assert_eq!(groups.len(), expected);
    }
}

#[test]
fn both_schemes_together_need_twelve_connections() {
    let (map, (mut placement, peers)) = (create_map(300), create_placement());
    placement.record_upload(100 << 20);
    let filters = [LARGE_PIECE, GroupFilter::default()].into_iter().cycle().take(200);
    let groups: BTreeSet<_> =
        filters.map(|filter| placement.choose_group(&map, &peers, filter).unwrap()).collect();
    let members = groups.iter().flat_map(|id| &map.storage_groups[id].current.members);
    assert_eq!((groups.len(), BTreeSet::from_iter(members).len()), (6, 12));
}

#[tokio::test(start_paused = true)]
async fn large_pieces_are_replicated_only_while_two_members_have_failed() {
    let (mut map, (mut placement, mut peers)) = (create_map(6), create_placement());
    for node in [4, 5].map(NodeId) {
        peers.record_health(node, Health::Slow);
        peers.record_connection(node, ConnectionState::Silent);
    }
    assert_eq!(placement.choose_group(&map, &peers, LARGE_PIECE), Some(CODED_GROUP));
    for (node, expected) in [(4, CODED_GROUP), (5, REPLICATED_GROUP)] {
        peers.record_health(NodeId(node), Health::Failed);
        assert_eq!(placement.choose_group(&map, &peers, LARGE_PIECE), Some(expected));
    }
    peers = PeerTable::default();
    let hedge_filter = GroupFilter { excluded_nodes: &[NodeId(4), NodeId(5)], ..LARGE_PIECE };
    assert_eq!(placement.choose_group(&map, &peers, hedge_filter), Some(REPLICATED_GROUP));

    (map.version, map.settings.redundancy) = (2, Redundancy::Replicated);
    assert_ne!(placement.choose_group(&map, &peers, LARGE_PIECE).unwrap(), CODED_GROUP);
}

#[test]
fn one_writer_spreads_by_weight_and_avoids_groups_under_space_pressure() {
    let (mut map, (mut placement, peers)) = (create_map(300), create_placement());
    map.settings.redundancy = Redundancy::Replicated;
    // Of each six consecutive groups, those with the remainders 1, 2, 4 and 5 are replicated.
    for (id, group) in &mut map.storage_groups {
        match id.0 % 6 {
            2 => group.split_depth = 2,
            4 => group.pressure = SpacePressure::High,
            5 => group.pressure = SpacePressure::Full,
            _ => {}
        }
    }
    let mut upload_counts = [0; 6];
    for _ in 0..1000 {
        placement.record_upload(PERIOD_BYTES as usize);
        let id = placement.choose_group(&map, &peers, GroupFilter::default()).unwrap();
        upload_counts[id.0 as usize % 6] += 1;
    }
    assert!(matches!(upload_counts, [0, 750..850, 150..250, 0, 0, 0]), "{upload_counts:?}");
}
