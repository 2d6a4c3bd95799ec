//! A node that returns after its replacement.

use std::time::Duration;

use piecelog_proto::GroupId;
use piecelog_proto::membership::NodeChange;
use tokio::time::sleep;

use crate::fixture::{change_node, run_cluster, wait_until_resolved};

#[test]
fn a_former_member_keeps_a_replica_until_its_group_confirms_the_removal() {
    run_cluster(6, async |cluster, client| {
        let (former, old_map) = (cluster.get_node_id(5), cluster.get_map());
        cluster.cut_power(5);
        change_node(client, former, NodeChange::Drain).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        let map = cluster.get_map();
        let root_leader = map.raft_groups[&GroupId::ROOT][0];
        let mut groups = map.raft_groups.iter().filter(|(_, hosts)| !hosts.contains(&root_leader));
        let (&group, hosts) =
            groups.find(|(group, _)| old_map.raft_groups[group].contains(&former)).unwrap();
        let (network, machine) = (cluster.simulation.network.clone(), cluster.machines[5].clone());
        let set_blocked = |is_blocked| {
            for host in hosts {
                network.set_link_blocked(machine.host(), &map.nodes[host].name, is_blocked);
            }
        };
        set_blocked(true);
        cluster.start_nodes([5]).await;
        sleep(Duration::from_secs(30)).await;
        assert!(cluster.list_replicas(client, 5).await.iter().any(|status| status.group == group));

        set_blocked(false);
        wait_until_resolved(async || {
            cluster.list_replicas(client, 5).await.first().map(|status| format!("{status:?}"))
        })
        .await;
    });
}
