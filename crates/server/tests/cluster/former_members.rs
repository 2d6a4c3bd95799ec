//! A node that returns after its replacement.

use std::time::Duration;

use piecelog_proto::GroupId;
use piecelog_proto::cluster::{ClusterMap, REPLICA_COUNT};
use piecelog_proto::membership::NodeChange;
use tokio::time::sleep;

use crate::fixture::{
    assign_roles, change_node, create_spec, read_text, run_unstarted, wait_until_resolved,
};

#[test]
fn a_former_member_keeps_a_replica_until_its_group_confirms_the_removal() {
    // The root group and the log group get three nodes each, and the seventh replaces the former member.
    const NODE_COUNT: usize = 7;
    const GROUP: GroupId = GroupId(1);
    let mut spec = create_spec(NODE_COUNT);
    spec.settings.log_group_count = 1;
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..NODE_COUNT).await;
        let client = &cluster.connect_client().await;
        let file = client.create("/file", false).await.unwrap();
        file.append("data".into()).await.unwrap();
        cluster.wait_until_ready().await;
        let former = cluster.get_map().raft_groups[&GROUP][0];
        let index = (0..NODE_COUNT).find(|&index| cluster.get_node_id(index) == former).unwrap();
        cluster.cut_power(index);
        change_node(client, former, NodeChange::Drain).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        let map = cluster.get_map();
        let (root_leader, hosts) = (map.raft_groups[&GroupId::ROOT][0], &map.raft_groups[&GROUP]);
        assert!(!hosts.contains(&root_leader) && !hosts.contains(&former), "{hosts:?}");
        let (network, machine) =
            (cluster.simulation.network.clone(), cluster.machines[index].clone());
        let set_blocked = |is_blocked| {
            for host in hosts {
                network.set_link_blocked(machine.host(), &map.nodes[host].name, is_blocked);
            }
        };
        set_blocked(true);
        cluster.start_nodes([index]).await;
        sleep(Duration::from_secs(30)).await;
        assert!(
            cluster.list_replicas(client, index).await.iter().any(|status| status.group == GROUP)
        );

        set_blocked(false);
        wait_until_resolved(async || {
            cluster.list_replicas(client, index).await.first().map(|status| format!("{status:?}"))
        })
        .await;
        file.append(" and more".into()).await.unwrap();
        assert_eq!(read_text(&file).await.unwrap(), "data and more");
    });
}

/// Block-level copies revive the former membership, which no rule of the Raft host can prevent.
#[test]
fn a_revived_membership_does_not_replace_the_recorded_voters() {
    const LOG_NODE_COUNT: usize = 9;
    const GROUP: GroupId = GroupId(1);
    let mut spec = create_spec(LOG_NODE_COUNT + 3);
    spec.settings.log_group_count = 1;
    assign_roles(&mut spec, LOG_NODE_COUNT);
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..LOG_NODE_COUNT + 3).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        let file = client.create("/file", false).await.unwrap();
        let ids = Vec::from_iter((0..LOG_NODE_COUNT).map(|index| cluster.get_node_id(index)));
        let list_hosts = |map: &ClusterMap| {
            let find_index = |host| ids.iter().position(|id| id == host).unwrap();
            Vec::from_iter(map.raft_groups[&GROUP].iter().map(find_index))
        };
        sleep(Duration::from_secs(5)).await;
        let former = list_hosts(&cluster.get_map());
        former.iter().for_each(|&index| cluster.cut_power(index));
        let images = [0, 1, 2].map(|rank| cluster.machines[former[rank]].disk().clone_device());
        cluster.start_nodes(former.clone()).await;
        for &index in &former {
            change_node(&client, ids[index], NodeChange::Drain).await.unwrap();
        }
        cluster.wait_for_map(|map| list_hosts(map).iter().all(|host| !former.contains(host))).await;
        file.append("acknowledged".into()).await.unwrap();

        // Two former voters become the substitutes of two voters that are down.
        let voters = list_hosts(&cluster.get_map());
        for index in [former[0], voters[0], voters[1]] {
            cluster.cut_power(index);
        }
        for &index in &former[1..] {
            change_node(&client, ids[index], NodeChange::Activate).await.unwrap();
        }
        cluster.wait_for_map(|map| former[1..].iter().all(|i| list_hosts(map).contains(i))).await;
        for (&index, image) in former.iter().zip(images) {
            cluster.cut_power(index);
            cluster.machines[index].disk().restore_device(image);
        }
        // The third former voter would otherwise delete its replica before the election.
        let [source, target] =
            [former[0], voters[2]].map(|index| cluster.machines[index].host().to_owned());
        cluster.simulation.network.set_link_blocked(&source, &target, true);
        cluster.start_nodes(former.clone()).await;
        sleep(Duration::from_secs(5)).await;
        cluster.simulation.network.set_link_blocked(&source, &target, false);
        sleep(Duration::from_secs(30)).await;

        let revived = cluster.list_replicas(&client, former[1]).await.remove(0);
        assert!(revived.leader.is_some(), "the former membership was not revived: {revived:?}");
        assert_eq!(list_hosts(&cluster.get_map())[..REPLICA_COUNT], voters);
        assert!(revived.learners.is_empty() && revived.voters.contains(&ids[former[0]]));
    });
}
