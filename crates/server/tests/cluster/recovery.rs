//! An operator revives groups that have lost their majority.

use std::time::Duration;

use piecelog_admin::list_tokens;
use piecelog_client::Client;
use piecelog_proto::{ErrorKind, Role};
use piecelog_sim_platform::DirectoryFault;
use tokio::time::sleep;

use crate::directory_tags::{read_path, write_text};
use crate::fixture::{
    TestCluster, assign_roles, create_spec, read_text, run_cluster, run_unstarted,
    wait_until_resolved,
};
use crate::log_service::create_tag;
use crate::namespace::wait_for_history_count;
use crate::security::create_access;

pub fn list_node_ids(cluster: &TestCluster, indexes: &[usize]) -> Vec<String> {
    indexes.iter().map(|&index| cluster.get_node_id(index).to_string()).collect()
}

#[test]
fn an_outdated_survivor_loses_only_what_it_missed_and_reuses_no_id() {
    run_cluster(3, async |cluster, client| {
        let lost_nodes = list_node_ids(cluster, &[1, 2]);
        let refusal = piecelog_admin::recover_groups(client, &lost_nodes).await.unwrap_err();
        assert!(refusal.to_string().contains("is not lost"), "{refusal}");
        let old_handle = client.open("/sentinel").await.unwrap();
        cluster.cut_power(0);
        let mut missed_keys = Vec::new();
        for index in 0..8 {
            let file = client.create(&format!("/missed/{index}"), false).await.unwrap();
            file.append("missed".into()).await.unwrap();
            missed_keys.push(file.key());
        }
        sleep(Duration::from_secs(5)).await;
        (1..3).for_each(|index| cluster.wipe_node(index));
        cluster.start_nodes(0..3).await;

        let client = cluster.connect_client().await;
        assert_eq!(cluster.recover_groups(&client, &lost_nodes).await.len(), 9);
        cluster.wait_for_map(|map| map.nodes.len() == 3).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        assert_eq!(client.lookup("/missed").await.unwrap_err().kind, ErrorKind::NotFound);
        let file = client.create("/new", false).await.unwrap();
        assert!(!missed_keys.contains(&file.key()));
        wait_for_history_count(cluster, &client, 2).await;
        let old_handle = client.attach_file(old_handle.key(), 0);
        assert_eq!(old_handle.append("stale".into()).await.unwrap_err().kind, ErrorKind::Fenced);
        cluster.cut_power(0);
    });
}

#[test]
fn a_recovery_waits_for_a_survivor_that_is_loading_its_replicas() {
    for [older, newer] in [[0, 1], [1, 0]] {
        let mut spec = create_spec(8);
        assign_roles(&mut spec, 5);
        spec.settings.log_replicas = 5;
        run_unstarted(1, spec, async |cluster| {
            cluster.start_nodes(0..8).await;
            cluster.wait_until_ready().await;
            let client = cluster.connect_client().await;
            cluster.cut_power(older);
            write_text(&client, "/later", "new").await;
            sleep(Duration::from_secs(2)).await;
            let lost_nodes = list_node_ids(cluster, &[2, 3, 4]);
            (2..5).for_each(|index| cluster.wipe_node(index));
            cluster.cut_power(newer);
            let disk = cluster.machines[newer].disk().clone();
            let mut paths = disk.list_files().into_iter().map(|(path, _)| path);
            let snapshot = paths.find(|path| path.ends_with("snapshots/0.snapshot")).unwrap();
            let directory = snapshot.parent().unwrap().to_owned();
            disk.set_directory_fault(Some((directory, DirectoryFault::HungReads)));
            cluster.start_nodes([older, newer]).await;

            let finish_loading = async {
                sleep(Duration::from_secs(20)).await;
                disk.set_directory_fault(None);
            };
            let (groups, ()) =
                tokio::join!(cluster.recover_groups(&client, &lost_nodes), finish_loading);
            assert_eq!(groups.len(), 9);
            assert_eq!(read_path(&cluster.connect_client().await, "/later").await.unwrap(), "new");
        });
    }
}

#[test]
fn each_group_is_recovered_by_its_own_survivor() {
    for second_index in 1..5 {
        run_cluster(5, async |cluster, client| {
            let paths: Vec<_> = (0..8).map(|index| format!("/{index}")).collect();
            for path in &paths {
                client
                    .create(path, false)
                    .await
                    .unwrap()
                    .append(path.clone().into())
                    .await
                    .unwrap();
            }
            sleep(Duration::from_secs(1)).await;
            let lost_nodes = list_node_ids(cluster, &[0, second_index]);
            [0, second_index].into_iter().for_each(|index| cluster.wipe_node(index));
            sleep(Duration::from_secs(30)).await;
            cluster.recover_groups(client, &lost_nodes).await;
            cluster.wait_for_map(|map| map.nodes.len() == 3).await;
            let client = cluster.connect_client().await;
            for path in paths {
                assert_eq!(read_text(&client.open(&path).await.unwrap()).await.unwrap(), path);
            }
        });
    }
}

#[test]
fn a_survivor_keeps_a_tag_that_was_compacted_in_its_absence() {
    let mut spec = create_spec(6);
    assign_roles(&mut spec, 3);
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..6).await;
        let client = cluster.connect_client().await;
        cluster.wait_until_ready().await;
        let file = client.create("/grid", false).await.unwrap();
        file.set_retention(Some(Duration::ZERO), Some(0)).await.unwrap();
        let writes = (0..200).map(|index| file.write(index * 5000, vec![1; 5000].into()));
        futures::future::try_join_all(writes).await.unwrap();
        file.add_tag(create_tag("step"), Default::default()).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        let hosts = cluster.get_map().raft_groups[&file.key().group].clone();
        let find_index = |&host| (0..6).find(|&index| cluster.get_node_id(index) == host).unwrap();
        let indexes = Vec::from_iter(hosts.iter().map(find_index));
        let lost_nodes = list_node_ids(cluster, &indexes[1..]);
        cluster.cut_power(indexes[0]);
        for _ in 0..20 {
            file.read(0, 1_000_000).await.unwrap();
        }
        sleep(Duration::from_secs(12)).await;
        indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes(indexes.clone()).await;
        let client = cluster.connect_client().await;
        cluster.recover_groups(&client, &lost_nodes).await;
        // Storage nodes must not act on the deaths that only the lost voters knew.
        sleep(Duration::from_secs(30)).await;
        let client = cluster.connect_client().await;
        let snapshot = client.pin("/grid@step").await.unwrap();
        let data = snapshot.read(0, 1_000_000).await.expect("the tagged version is unreadable");
        assert!(data == vec![1; 1_000_000]);
    });
}

#[test]
fn dead_data_is_kept_for_an_absent_voter_until_space_is_short() {
    const LENGTH: usize = 96 << 20;
    run_cluster(3, async |cluster, client| {
        let measure_bytes = |cluster: &TestCluster| -> u64 {
            cluster.get_node(1).measure_usage().unwrap().group_bytes.values().sum()
        };
        for is_space_short in [false, true] {
            let file = client.create("/large", false).await.unwrap();
            file.append(vec![1; LENGTH].into()).await.unwrap();
            sleep(Duration::from_secs(5)).await;
            cluster.cut_power(0);
            client.remove("/large").await.unwrap();
            sleep(Duration::from_secs(60)).await;
            assert!(measure_bytes(cluster) >= LENGTH as u64);
            let disk = cluster.machines[1].disk().clone();
            if is_space_short {
                let capacity_bytes = disk.count_used_bytes();
                disk.update_faults(|faults| faults.capacity_bytes = capacity_bytes);
            } else {
                cluster.start_nodes([0]).await;
            }
            wait_until_resolved(async || {
                let usage = cluster.get_node(1).measure_usage();
                (measure_bytes(cluster) >= 1 << 20).then(|| format!("dead data remains: {usage:?}"))
            })
            .await;
            disk.update_faults(|faults| faults.capacity_bytes = 1 << 40);
        }
    });
}

/// Wipes the nodes 1 and 2, recovers from node 0, and returns a client with the new admin token.
async fn recover_from_first_node(cluster: &mut TestCluster) -> Client {
    let names = [1, 2].map(|index| cluster.configs.nodes[index].name.clone());
    (1..3).for_each(|index| cluster.wipe_node(index));
    cluster.start_nodes([0]).await;
    cluster.recover_groups(&cluster.connect_client().await, &names).await;
    cluster.connect_client().await
}

#[test]
fn a_token_whose_creation_was_lost_is_listed_or_refused() {
    run_cluster(3, async |cluster, client| {
        let known = create_access(cluster, client, "old", Role::Writer, None).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        cluster.cut_power(0);
        let lost = create_access(cluster, client, "job", Role::Writer, None).await.unwrap();
        let first_admin = cluster.configs.client.clone();
        let admin = recover_from_first_node(cluster).await;
        cluster.start_nodes(1..3).await;
        cluster.wait_until_ready().await;
        for access in [known, lost, first_admin] {
            let error = cluster.connect_with(access).await.err().expect("the token is accepted");
            assert!(error.message.contains("node recover"), "{error}");
        }
        assert_eq!(client.lookup("/").await.unwrap_err().kind, ErrorKind::PermissionDenied);
        let new = create_access(cluster, &admin, "job", Role::Writer, None).await.unwrap();
        cluster.connect_with(new).await.unwrap().create("/new", false).await.unwrap();
        let tokens = list_tokens(&admin).await.unwrap();
        assert_eq!(Vec::from_iter(tokens.iter().map(|token| &*token.name)), ["admin", "job"]);
    });
}

#[test]
fn a_new_formation_accepts_only_the_token_of_init_and_has_another_public_id() {
    run_unstarted(1, create_spec(3), async |cluster| {
        cluster.start_nodes(0..3).await;
        let first = cluster.connect_client().await;
        let access = create_access(cluster, &first, "job", Role::Writer, None).await.unwrap();
        (0..3).for_each(|index| cluster.wipe_node(index));
        cluster.start_nodes(0..3).await;
        let second = cluster.connect_client().await;
        assert_ne!(first.router().get_public_id(), second.router().get_public_id());
        let error = cluster.connect_with(access).await.err().unwrap();
        assert_eq!(error.kind, ErrorKind::PermissionDenied);
    });
}

#[test]
fn a_restored_survivor_reuses_no_version() {
    // A sole voter notices only a file-level copy, and then waits for another recovery.
    for (is_copied_after_recovery, is_block_level) in [(false, false), (true, false), (true, true)]
    {
        run_cluster(3, async |cluster, _| {
            if is_copied_after_recovery {
                recover_from_first_node(cluster).await;
            }
            cluster.cut_power(0);
            let (image, access) =
                (cluster.machines[0].disk().copy_files(), cluster.configs.client.clone());
            let device_image = cluster.machines[0].disk().clone_device();
            let mut versions = Vec::new();
            for _ in 0..2 {
                (0..3).for_each(|index| cluster.wipe_node(index));
                cluster.configs.client = access.clone();
                if is_block_level {
                    cluster.machines[0].disk().restore_device(device_image.clone());
                } else {
                    cluster.machines[0].disk().restore_files(image.clone());
                    recover_from_first_node(cluster).await;
                }
                cluster.start_nodes(0..3).await;
                cluster.wait_until_ready().await;
                let file = cluster.connect_client().await.open("/sentinel").await.unwrap();
                versions.push(file.truncate(6).await.unwrap());
            }
            assert_ne!(versions[0], versions[1]);
        });
    }
}

pub async fn wait_until_fully_redundant(client: &Client) {
    wait_until_resolved(async || {
        let status = piecelog_admin::collect_cluster_status(client).await;
        (!status.is_fully_redundant()).then(|| format!("{:?}", status.raft_groups))
    })
    .await;
}

/// Runs `test` while the only running log node is a volume snapshot of a sole voter, from before
/// "/file" got 100,000 bytes of 1, and "/later" was created. The storage nodes from index
/// `stopped_node_count` on keep running.
fn run_with_copy_of_sole_voter(
    stopped_node_count: usize,
    test: impl AsyncFnOnce(&mut TestCluster) + 'static,
) {
    let mut spec = create_spec(6);
    assign_roles(&mut spec, 3);
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..6).await;
        cluster.connect_client().await.create("/file", false).await.unwrap();
        cluster.wait_until_ready().await;
        cluster.cut_power(0);
        recover_from_first_node(cluster).await;
        sleep(Duration::from_secs(3)).await;
        let image = cluster.machines[0].disk().clone_device();
        cluster.start_nodes(1..3).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        // Nodes 1 and 2 can resume without node 0 only once they have witnessed each other's disks.
        wait_until_fully_redundant(&client).await;
        let file = client.open("/file").await.unwrap();
        file.append(vec![1; 100_000].into()).await.unwrap();
        client.create_directory("/later", false).await.unwrap();

        (0..stopped_node_count).for_each(|index| cluster.cut_power(index));
        cluster.machines[0].disk().restore_device(image);
        cluster.start_nodes([0]).await;
        sleep(Duration::from_secs(120)).await;
        test(cluster).await;
    });
}

/// The maps of the storage nodes show that the group has grown.
#[test]
fn a_block_level_copy_of_a_sole_voter_serves_no_old_version() {
    run_with_copy_of_sole_voter(3, async |cluster| {
        let client = cluster.connect_client().await;
        if let Ok(status) = async { client.open("/file").await?.stat().await }.await {
            assert_eq!(status.size, 100_000, "the copy serves an old version");
        }
    });
}

async fn check_later_directory(cluster: &mut TestCluster) {
    let result = cluster.connect_client().await.lookup("/later").await;
    let kind = result.err().map(|error| error.kind);
    assert_ne!(kind, Some(ErrorKind::NotFound), "the copy serves an old namespace");
}

#[test]
fn a_block_level_copy_of_a_sole_voter_serves_no_old_namespace() {
    run_with_copy_of_sole_voter(3, check_later_directory);
}

/// Known issue: nothing on the disk of the copy shows that the root group has grown.
#[test]
#[should_panic(expected = "the copy serves an old namespace")]
fn a_block_level_copy_of_a_sole_voter_that_runs_alone_serves_no_old_namespace() {
    run_with_copy_of_sole_voter(6, check_later_directory);
}

#[test]
fn a_block_level_copy_of_a_sole_voter_causes_no_deletion() {
    run_with_copy_of_sole_voter(3, async |cluster| {
        cluster.cut_power(0);
        cluster.start_nodes(1..3).await;
        let snapshot = cluster.connect_client().await.pin("/file").await.unwrap();
        let data = snapshot.read(0, 100_000).await.expect("the acknowledged data is unreadable");
        assert!(data == vec![1; 100_000]);
    });
}

/// Known issue: the second epoch has random lease IDs above the time, which the repeated recovery
/// takes for future ones.
#[test]
#[should_panic(expected = "the lost piece remains")]
fn a_repeated_recovery_reclaims_the_pieces_of_two_lost_epochs() {
    let mut spec = create_spec(6);
    assign_roles(&mut spec, 3);
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..6).await;
        cluster.connect_client().await.create("/file", false).await.unwrap();
        cluster.wait_until_ready().await;
        cluster.cut_power(0);
        let image = cluster.machines[0].disk().copy_files();
        recover_from_first_node(cluster).await;
        cluster.cut_power(0);
        cluster.start_nodes(0..3).await;
        cluster.wait_until_ready().await;
        let file = cluster.connect_client().await.open("/file").await.unwrap();
        file.append("lost".into()).await.unwrap();

        cluster.cut_power(0);
        cluster.machines[0].disk().restore_files(image);
        recover_from_first_node(cluster).await;
        cluster.start_nodes(1..3).await;
        wait_until_resolved(async || {
            let usage = cluster.get_node(3).measure_usage().unwrap();
            usage
                .group_bytes
                .values()
                .any(|&bytes| bytes > 0)
                .then(|| "the lost piece remains".into())
        })
        .await;
    });
}
