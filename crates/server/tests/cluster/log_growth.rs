//! Log groups are added online, and new files and leaders go where there is capacity.

use std::collections::BTreeSet;
use std::time::Duration;

use bytesize::ByteSize;
use futures::future::join_all;
use piecelog_admin::{Health, collect_cluster_status, list_pins, verify_path};
use piecelog_client::{Client, ErrorKind, File, VersionSelector};
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::{GroupId, NodeId};
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, create_spec, read_text, run_unstarted, wait_until_resolved};

/// Runs `scenario` on three nodes, with a client whose map is that of the formation.
pub fn run_with_groups(
    log_group_count: u16,
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client),
) {
    let mut spec = create_spec(3);
    spec.settings.log_group_count = log_group_count;
    spec.settings.max_index_size = ByteSize::mib(1);
    run_unstarted(1, spec, async |cluster| {
        cluster.max_log_group_count = 1024;
        cluster.start_nodes(0..3).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        scenario(cluster, &client).await;
    });
}

pub async fn create_files(client: &Client, name: &str, file_count: usize) -> Vec<File> {
    let mut files = Vec::new();
    for index in 0..file_count {
        let file = client.create(&format!("/{name}{index}"), false).await.unwrap();
        file.write(0, "data".into()).await.unwrap();
        files.push(file);
    }
    files
}

pub fn list_groups(files: &[File]) -> BTreeSet<GroupId> {
    files.iter().map(|file| file.key().group).collect()
}

pub async fn wait_for_group_count(cluster: &TestCluster, group_count: usize) {
    cluster.wait_for_map(|map| map.list_log_groups().count() == group_count).await;
}

pub async fn wait_for_no_pieces(client: &Client) {
    wait_until_resolved(async || {
        let space = collect_cluster_status(client).await.space;
        (space.stored_bytes > 0).then(|| format!("{space:?}"))
    })
    .await;
}

#[test]
fn added_log_nodes_bring_groups_that_earlier_clients_and_storage_nodes_serve() {
    run_with_groups(2, async |cluster, old_client| {
        for _ in 0..3 {
            cluster.add_node().await;
        }
        wait_for_group_count(cluster, 6).await;
        let client = cluster.connect_client().await;
        let files = create_files(&client, "file", 6).await;
        assert_eq!(list_groups(&files).len(), 6);
        for (index, file) in files.iter().enumerate().rev() {
            let _snapshot = file.pin(VersionSelector::Latest).await.unwrap();
            assert_eq!(list_pins(old_client, Some(file.key())).await.unwrap().len(), 1);
            let file = old_client.open(&format!("/file{index}")).await.unwrap();
            file.append(" and more".into()).await.unwrap();
            assert_eq!(read_text(&file).await.unwrap(), "data and more");
        }
        assert!(verify_path(old_client, "/", drop).await.unwrap().is_success());
        for index in 0..6 {
            old_client.remove(&format!("/file{index}")).await.unwrap();
        }
        wait_for_no_pieces(&client).await;
    });
}

/// Adds a node, and returns the group that then begins to form and the index of one of its founders,
/// which does not lead the root group.
pub async fn begin_formation(cluster: &mut TestCluster) -> (GroupId, usize) {
    let mut maps = cluster.get_node(0).context().cluster_router.subscribe_map();
    let index = cluster.add_node().await;
    let map = maps.wait_for(|map| map.forming_group.is_some()).await.unwrap().clone();
    let group = map.forming_group.unwrap();
    assert!(map.raft_groups[&group].contains(&cluster.get_node_id(index)));
    (group, index)
}

#[test]
fn a_group_whose_founder_fails_is_abandoned_without_effect_on_files() {
    for is_wiped in [false, true] {
        run_with_groups(3, async |cluster, client| {
            let (group, index) = begin_formation(cluster).await;
            match is_wiped {
                true => cluster.wipe_node(index),
                false => cluster.cut_power(index),
            }
            assert!(!list_groups(&create_files(client, "file", 8).await).contains(&group));
            assert_eq!(collect_cluster_status(client).await.health, Health::Degraded);
            cluster.wait_for_map(|map| !map.raft_groups.contains_key(&group)).await;
            cluster.start_nodes([index]).await;
            wait_for_group_count(cluster, 4).await;
            assert!(!cluster.get_map().raft_groups.contains_key(&group));
            for index in 0..4 {
                wait_until_resolved(async || {
                    let mut replicas = cluster.list_replicas(client, index).await.into_iter();
                    replicas
                        .find(|status| status.group == group)
                        .map(|status| format!("{status:?}"))
                })
                .await;
            }
        });
    }
}

#[test]
fn founders_that_are_restored_to_the_time_of_the_formation_do_not_found_the_group_again() {
    run_with_groups(3, async |cluster, client| {
        let (group, index) = begin_formation(cluster).await;
        let image = cluster.machines[index].disk().copy_files();
        wait_for_group_count(cluster, 4).await;
        let files = create_files(client, "file", 4).await;
        assert!(list_groups(&files).contains(&group));
        cluster.cut_power(index);
        cluster.machines[index].disk().restore_files(image);
        cluster.start_nodes([index]).await;
        cluster.wait_until_ready().await;
        cluster.cut_power(0);
        for file in &files {
            assert_eq!(read_text(file).await.unwrap(), "data");
        }
    });
}

/// Writes one byte to each of many blocks, until the index is full. Fails if the status was healthy
/// before the write that found it full.
pub async fn fill_index(client: &Client, file: &File) {
    for step in 0.. {
        let health = collect_cluster_status(client).await.health;
        let writes = (0..50).map(|index| file.write((step * 50 + index) << 20, "x".into()));
        if let Some(error) = join_all(writes).await.into_iter().find_map(Result::err) {
            assert_eq!((error.kind, health), (ErrorKind::NoSpace, Health::Degraded), "{error}");
            return;
        }
    }
}

#[test]
fn new_files_avoid_a_full_group_until_it_has_space_again() {
    run_with_groups(8, async |cluster, client| {
        let file = client.create("/large", false).await.unwrap();
        fill_index(client, &file).await;
        assert_eq!(list_groups(&create_files(client, "new", 16).await).len(), 7);
        client.remove("/large").await.unwrap();
        cluster.wait_for_map(|map| map.log_pressures.is_empty()).await;
        assert_eq!(list_groups(&create_files(client, "later", 8).await).len(), 8);
        assert_eq!(collect_cluster_status(client).await.health, Health::Healthy);
    });
}

#[test]
fn a_group_is_added_when_most_groups_lack_index_space() {
    run_with_groups(1, async |cluster, client| {
        let file = client.create("/large", false).await.unwrap();
        fill_index(client, &file).await;
        wait_for_group_count(cluster, 2).await;
        assert_eq!(list_groups(&create_files(client, "new", 4).await), [GroupId(2)].into());
    });
}

#[test]
fn busy_groups_with_one_leader_get_different_leaders_and_keep_them() {
    let list_leaders = |map: &ClusterMap, files: &[File]| -> Vec<NodeId> {
        files.iter().map(|file| map.raft_groups[&file.key().group][0]).collect()
    };
    run_with_groups(4, async |cluster, _| {
        let (environment, access) = (cluster.environment.clone(), cluster.configs.client.clone());
        let client = Client::connect(environment, access, Default::default()).await.unwrap();
        let mut files = create_files(&client, "file", 4).await;
        let leaders = list_leaders(&cluster.get_map(), &files);
        let count_groups = |leader| leaders.iter().filter(|&other| other == leader).count();
        let mut is_shared = leaders.iter().map(|leader| count_groups(leader) == 2);
        files.retain(|_| is_shared.next().unwrap());
        assert_eq!(files.len(), 2);
        for file in &files {
            file.set_retention(Some(Duration::ZERO), Some(0)).await.unwrap();
        }

        let end_time = Instant::now() + Duration::from_secs(40);
        let writers = files.iter().map(async |file| {
            while Instant::now() < end_time {
                let writes = join_all((0..30).map(|_| file.write(0, "x".into())));
                let results = tokio::join!(writes, sleep(Duration::from_millis(100))).0;
                assert!(results.iter().all(Result::is_ok), "{results:?}");
            }
        });
        let check_leaders = async {
            cluster
                .wait_for_map(|map| BTreeSet::from_iter(list_leaders(map, &files)).len() == 2)
                .await;
            sleep(Duration::from_secs(2)).await;
            cluster.get_map()
        };
        let map = tokio::join!(join_all(writers), check_leaders).1;
        let get_leader = |file: &File| client.router().get_presumed_leader(file.key().group);
        assert_eq!(Vec::from_iter(files.iter().filter_map(get_leader)), list_leaders(&map, &files));
        sleep(Duration::from_secs(120)).await;
        assert_eq!(cluster.get_map().raft_groups, map.raft_groups);
    });
}
