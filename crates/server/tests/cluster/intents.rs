//! The root group creates and deletes histories while log nodes cannot reach it.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use piecelog_client::{Client, File};
use piecelog_proto::{ErrorKind, GroupId};

use crate::fixture::{TestCluster, run_cluster};

pub async fn find_root_leader(cluster: &TestCluster, client: &Client) -> usize {
    client.lookup("/").await.unwrap();
    let leader = client.router().get_presumed_leader(GroupId::ROOT);
    (0..cluster.machines.len()).find(|&index| Some(cluster.get_node_id(index)) == leader).unwrap()
}

/// Creates one file in each log group.
async fn create_files(client: &Client, directory: &str) -> Vec<(String, File)> {
    let paths = Vec::from_iter((0..8).map(|index| format!("{directory}/{index}")));
    let files = try_join_all(paths.iter().map(|path| client.create(path, false))).await.unwrap();
    paths.into_iter().zip(files).collect()
}

#[test]
fn new_file_takes_the_retention_that_was_set_just_before() {
    run_cluster(5, async |cluster, client| {
        for hours in 1..=5 {
            let leader = find_root_leader(cluster, client).await;
            cluster.cut_power(leader);
            let window = Duration::from_hours(hours);
            let update = piecelog_admin::update_settings(client, |settings| {
                settings.retention.window = window
            });
            let settings = update.await.unwrap();
            for (_, file) in create_files(client, &format!("/{hours}")).await {
                assert_eq!(file.get_retention().await, Ok(settings.retention));
            }
            cluster.start_nodes([leader]).await;
            cluster.wait_until_ready().await;
        }
    });
}

#[test]
fn file_accepts_no_write_after_its_removal_is_acknowledged() {
    run_cluster(3, async |cluster, client| {
        let files = create_files(client, "/run").await;
        let leader = find_root_leader(cluster, client).await;
        let hosts = [leader, (leader + 1) % 3].map(|index| cluster.machines[index].host());
        let set_blocked = |is_blocked| {
            cluster.simulation.network.set_link_blocked(hosts[0], hosts[1], is_blocked);
            cluster.simulation.network.set_link_blocked(hosts[1], hosts[0], is_blocked);
        };
        set_blocked(true);
        let writes = files.iter().map(async |(path, file)| {
            client.remove(path).await.unwrap();
            file.truncate(1).await.map_err(|error| error.kind)
        });
        assert_eq!(join_all(writes).await, [Err(ErrorKind::NotFound); 8]);
        set_blocked(false);
    });
}
