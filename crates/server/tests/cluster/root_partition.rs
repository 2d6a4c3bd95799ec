//! The root leader reaches only one member of a log group.

use piecelog_proto::GroupId;

use crate::fixture::{run_cluster, wait_until_resolved};

#[test]
fn the_only_member_that_the_root_leader_reaches_becomes_the_leader() {
    run_cluster(6, async |cluster, client| {
        let map = cluster.get_map();
        let root_hosts = &map.raft_groups[&GroupId::ROOT];
        let mut groups = map.raft_groups.iter();
        let (&group, hosts) = groups
            .find(|(_, hosts)| hosts[..2].iter().all(|host| !root_hosts.contains(host)))
            .unwrap();
        let (network, root_leader) = (&cluster.simulation.network, &map.nodes[&root_hosts[0]].name);
        let set_blocked = |is_blocked| {
            for host in &hosts[..2] {
                network.set_link_blocked(root_leader, &map.nodes[host].name, is_blocked);
                network.set_link_blocked(&map.nodes[host].name, root_leader, is_blocked);
            }
        };
        set_blocked(true);
        let index = (0..6).find(|&index| cluster.get_node_id(index) == hosts[2]).unwrap();
        wait_until_resolved(async || {
            let replicas = cluster.list_replicas(client, index).await;
            let status = replicas.iter().find(|status| status.group == group).unwrap();
            (status.leader != Some(hosts[2])).then(|| format!("{status:?}"))
        })
        .await;
        set_blocked(false);
    });
}
