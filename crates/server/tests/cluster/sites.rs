//! Clusters with two halls and a log node at a third site.

use std::time::Duration;

use piecelog_admin::{ClusterStatus, Health, SiteState, collect_cluster_status, verify_path};
use piecelog_client::{Bytes, Client, ClientOptions, File};
use piecelog_proto::ErrorKind;
use piecelog_proto::cluster::{ClusterMap, NodeRoles, RedundancyScheme};
use piecelog_proto::disks::{ListDisks, WriteCause};
use piecelog_proto::membership::NodeChange;
use piecelog_proto::storage::StorageStatus;
use piecelog_rpc::ClusterAccess;
use piecelog_server::ClusterSpec;
use piecelog_sim_platform::DirectoryFault;
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, change_node, create_spec, run_unstarted, wait_until_resolved};
use crate::recovery::list_node_ids;

const SITES: [&str; 3] = ["hall-a", "hall-b", "site-c"];
pub const PIECE_BYTES: usize = 1 << 17;
pub const BATCH_BYTES: usize = 16 * PIECE_BYTES;

fn get_site(index: usize) -> &'static str {
    if index < 3 { SITES[index] } else { SITES[(index - 3) % 2] }
}

fn list_site_indexes(cluster: &TestCluster, site: &str) -> Vec<usize> {
    (0..cluster.configs.nodes.len()).filter(|&index| get_site(index) == site).collect()
}

pub fn create_content(byte_count: usize) -> Bytes {
    (0..byte_count).map(|index| (index % 251) as u8).collect()
}

/// Appends the batch with the number `index` of the content, in several pieces.
pub async fn append_batch(file: &File, index: usize) {
    for data in create_content((index + 1) * BATCH_BYTES)[index * BATCH_BYTES..].chunks(PIECE_BYTES)
    {
        file.append(Bytes::copy_from_slice(data)).await.unwrap();
    }
}

pub async fn assert_content(client: &Client, batch_count: usize) {
    let data = client.open("/grid").await.unwrap().read(0, u32::MAX.into()).await.unwrap().data;
    assert!(data == create_content(batch_count * BATCH_BYTES));
}

/// Runs `scenario` once a file of one batch is fully redundant. The first three nodes have only the log
/// role, and each hall has `storage_count` others.
fn run_halls(
    storage_count: usize,
    has_sites: bool,
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &File),
) {
    run_spec(create_hall_spec(storage_count, has_sites), scenario);
}

pub fn create_hall_spec(storage_count: usize, has_sites: bool) -> ClusterSpec {
    let mut spec = create_spec(3 + 2 * storage_count);
    spec.settings.log_group_count = 2;
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        node.roles = NodeRoles { log: index < 3, storage: index >= 3 };
        node.site = has_sites.then(|| get_site(index).into());
        node.limits.compaction_rate = Some(Default::default());
        // A returning hall then needs several seconds.
        node.limits.repair_rate = Some(bytesize::ByteSize::kib(128));
    }
    spec
}

pub fn run_spec(spec: ClusterSpec, scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &File)) {
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..cluster.configs.nodes.len()).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        let file = client.create("/grid", false).await.unwrap();
        append_batch(&file, 0).await;
        wait_until_redundant(&client).await;
        scenario(cluster, &client, &file).await;
    });
}

pub async fn wait_for_status(
    client: &Client,
    condition: impl Fn(&ClusterStatus) -> bool,
) -> ClusterStatus {
    wait_until_resolved(async || {
        let status = collect_cluster_status(client).await;
        (!condition(&status)).then(|| format!("{:?}, {:?}", status.sites, status.problems))
    })
    .await;
    collect_cluster_status(client).await
}

pub async fn wait_until_redundant(client: &Client) -> ClusterStatus {
    wait_until_resolved(async || {
        let report = verify_path(client, "/", |_| {}).await.unwrap();
        (report.pending_piece_count > 0 || !report.is_success()).then(|| format!("{report:?}"))
    })
    .await;
    wait_for_status(client, |status| status.health == Health::Healthy).await
}

fn sum_site(status: &ClusterStatus, site: &str, get_value: fn(&StorageStatus) -> u64) -> u64 {
    let nodes = status.nodes.iter().filter(|node| node.site.as_deref() == Some(site));
    nodes.flat_map(|node| &node.storage).map(get_value).sum()
}

fn cut_site_power(cluster: &mut TestCluster, site: &str) {
    list_site_indexes(cluster, site).into_iter().for_each(|index| cluster.cut_power(index));
}

async fn start_site(cluster: &mut TestCluster, site: &str) {
    cluster.start_nodes(list_site_indexes(cluster, site)).await;
}

#[test]
fn large_pieces_take_three_times_their_size_and_readers_use_their_own_site() {
    for (storage_count, expected_factor) in [(2, 4), (3, 3), (6, 3)] {
        run_halls(storage_count, true, async |cluster, client, _| {
            let status = collect_cluster_status(client).await;
            assert_eq!(status.space.stored_bytes, (expected_factor * BATCH_BYTES) as u64);
            assert_eq!(status.space.unique_bytes, BATCH_BYTES as u64);
            assert!(status.sites.iter().all(|site| site.is_loss_survivable));
            for site in &SITES[..2] {
                let access = ClusterAccess {
                    site: Some(site.to_string()),
                    ..cluster.configs.client.clone()
                };
                let options =
                    ClientOptions { min_hedge_delay: Duration::from_secs(1), ..Default::default() };
                let reader =
                    Client::connect(cluster.environment.clone(), access, options).await.unwrap();
                let seeds = reader.router().pool().list_connected_addresses();
                assert_content(&reader, 1).await;
                for (index, node) in cluster.configs.nodes.iter().enumerate().skip(3) {
                    let address = node.address.as_str().into();
                    let is_used =
                        reader.router().pool().list_connected_addresses().contains(&address);
                    assert!(
                        get_site(index) == *site || !is_used || seeds.contains(&address),
                        "{site} reads {address}"
                    );
                }
            }
        });
    }
}

#[test]
fn a_returning_hall_copies_only_what_it_missed_and_counts_only_afterwards() {
    run_halls(3, true, async |cluster, client, file| {
        let old_map = cluster.get_map();
        cut_site_power(cluster, "hall-a");
        let start_time = Instant::now();
        append_batch(file, 1).await;
        assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
        // The first transfers precede the throttle, and would copy a single batch before the readmission.
        for index in 2..9 {
            append_batch(file, index).await;
        }
        let missed_bytes = 8 * BATCH_BYTES * 3 / 2;
        sleep(3 * old_map.settings.replacement_timeout).await;
        let status = collect_cluster_status(client).await;
        assert_eq!((status.health, status.sites[0].state), (Health::Degraded, SiteState::Excluded));
        assert!(!status.sites[1].is_loss_survivable && !status.sites[2].is_loss_survivable);
        // An attempt from before the exclusion may have left one piece.
        let stored_bytes = sum_site(&status, "hall-b", |storage| storage.piece_bytes) as usize;
        let max_bytes = BATCH_BYTES * 3 / 2 + missed_bytes + 2 * PIECE_BYTES;
        assert!(stored_bytes <= max_bytes, "{stored_bytes}");

        start_site(cluster, "hall-a").await;
        wait_for_status(client, |status| status.sites[0].state == SiteState::Synchronizing).await;
        cut_site_power(cluster, "hall-b");
        let error = file.append(create_content(PIECE_BYTES)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable);
        let problems = collect_cluster_status(client).await.problems;
        assert!(
            problems.iter().any(|text| text.contains("hall-b is down, and is the only one")),
            "{problems:?}"
        );

        start_site(cluster, "hall-b").await;
        wait_until_redundant(client).await;
        let mut copied_bytes = 0;
        for index in list_site_indexes(cluster, "hall-a").into_iter().skip(1) {
            let node = cluster.get_node_id(index);
            let call = client.router().call_member(node, &ListDisks {}, Duration::from_secs(5));
            let writes = call.await.unwrap().into_iter().flat_map(|disk| disk.written_bytes);
            let repairs = writes.filter(|&(cause, _)| cause == WriteCause::Repair);
            copied_bytes += repairs.map(|(_, byte_count)| byte_count as usize).sum::<usize>();
        }
        // The pieces of the two failed attempts may have been copied too.
        let expected_range = missed_bytes..=missed_bytes + 2 * PIECE_BYTES * 3 / 2;
        assert!(expected_range.contains(&copied_bytes), "{copied_bytes} for {missed_bytes}");
        for (id, group) in &old_map.storage_groups {
            assert_eq!(cluster.get_map().storage_groups[id].current.members, group.current.members);
        }
        cut_site_power(cluster, "hall-b");
        append_batch(file, 9).await;
        assert_content(client, 10).await;
    });
}

#[test]
fn the_data_of_a_cluster_that_gains_sites_survives_the_loss_of_a_hall() {
    for storage_count in [3, 6] {
        run_halls(storage_count, false, async |cluster, client, file| {
            for index in 0..cluster.configs.nodes.len() {
                cluster.shut_down_node(index).await;
                cluster.configs.nodes[index].site = Some(get_site(index).into());
                cluster.start_nodes([index]).await;
                let status =
                    wait_for_status(client, |status| status.nodes[index].site.is_some()).await;
                assert_ne!(status.health, Health::Healthy);
                assert_content(client, 1).await;
            }
            let status = wait_until_redundant(client).await;
            assert!(status.sites.iter().all(|site| site.is_loss_survivable));
            cut_site_power(cluster, "hall-b");
            append_batch(file, 1).await;
            assert_content(client, 2).await;
        });
    }
}

#[test]
fn a_destroyed_hall_is_declared_lost_and_replaced_by_a_new_one() {
    run_halls(3, true, async |cluster, client, file| {
        let indexes = list_site_indexes(cluster, "hall-a");
        let nodes = Vec::from_iter(indexes.iter().map(|&index| cluster.get_node_id(index)));
        cut_site_power(cluster, "hall-a");
        append_batch(file, 1).await;
        for &node in &nodes[1..] {
            change_node(client, node, NodeChange::DeclareLost).await.unwrap();
        }
        cluster
            .wait_for_map(|map| {
                let mut groups = map.storage_groups.values();
                map.excluded_site.is_none()
                    && groups.all(|group| {
                        group.scheme == RedundancyScheme::REPLICATED && group.previous.is_empty()
                    })
            })
            .await;
        append_batch(file, 2).await;
        let problems = collect_cluster_status(client).await.problems;
        assert!(
            problems.iter().any(|text| text.starts_with("The loss of site hall-b can")),
            "{problems:?}"
        );

        indexes.iter().for_each(|&index| cluster.wipe_node(index));
        start_site(cluster, "hall-a").await;
        wait_until_redundant(client).await;
        cut_site_power(cluster, "hall-b");
        assert_content(client, 3).await;
    });
}

#[test]
fn a_storage_node_without_a_site_cannot_join() {
    run_halls(2, true, async |cluster, _, _| {
        let (node_count, index) = (cluster.get_map().nodes.len(), cluster.add_node().await);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.get_map().nodes.len(), node_count);
        cluster.cut_power(index);
        cluster.configs.nodes[index].site = Some(SITES[0].into());
        cluster.start_nodes([index]).await;
        cluster.wait_for_map(|map| map.nodes.len() > node_count).await;
    });
}

#[test]
fn data_that_is_rewritten_during_an_exclusion_reaches_a_returning_hall_with_a_wiped_node() {
    for storage_count in [2, 3, 6] {
        let mut spec = create_hall_spec(storage_count, true);
        (spec.settings.retention, spec.settings.history_size) = Default::default();
        spec.settings.seal_after = Duration::from_secs(10);
        spec.nodes.iter_mut().for_each(|node| node.limits.compaction_rate = None);
        run_spec(spec, async |cluster, client, _| {
            let access = cluster.configs.client.clone();
            let writer = Client::connect(cluster.environment.clone(), access, Default::default());
            let file = writer.await.unwrap().create("/overwritten", false).await.unwrap();
            let mut expected = vec![0; 1 << 19];
            // The shorter writes are inline.
            let mut overwrite_ranges = async |steps: std::ops::Range<usize>| {
                for step in steps {
                    let (offset, length) = (step * 7919 % 400_000, [300, 5000, 40_000][step % 3]);
                    file.write(offset as u64, vec![step as u8; length].into()).await.unwrap();
                    expected[offset..][..length].fill(step as u8);
                }
            };
            file.write(0, vec![0; 1 << 19].into()).await.unwrap();
            overwrite_ranges(0..100).await;
            cut_site_power(cluster, "hall-a");
            overwrite_ranges(100..200).await;
            sleep(Duration::from_secs(60)).await;
            overwrite_ranges(200..220).await;
            cluster.wipe_node(3);
            start_site(cluster, "hall-a").await;
            wait_for_status(client, |status| status.sites[0].state != SiteState::Excluded).await;
            overwrite_ranges(220..240).await;
            cluster.wait_for_map(|map| !map.is_site_incomplete("hall-a")).await;

            cut_site_power(cluster, "hall-b");
            assert!(file.read(0, 1 << 19).await.unwrap().data == expected);
            assert_content(&cluster.connect_client().await, 1).await;
        });
    }
}

#[test]
fn clients_with_the_map_of_an_exclusion_use_both_halls_after_the_return() {
    for storage_count in [2, 3, 6] {
        run_halls(storage_count, true, async |cluster, client, file| {
            cut_site_power(cluster, "hall-a");
            append_batch(file, 1).await;
            let (reader, writer) = (cluster.connect_client().await, cluster.connect_client().await);
            let file = writer.open("/grid").await.unwrap();
            start_site(cluster, "hall-a").await;
            wait_until_redundant(client).await;
            append_batch(&file, 2).await;
            cut_site_power(cluster, "hall-b");
            assert_content(&reader, 3).await;
        });
    }
}

#[test]
fn the_remaining_hall_rebuilds_a_lost_node_and_survives_the_loss_of_another() {
    run_halls(4, true, async |cluster, client, file| {
        cut_site_power(cluster, "hall-a");
        append_batch(file, 1).await;
        let is_complete =
            |map: &ClusterMap| map.storage_groups.values().all(|group| group.previous.is_empty());
        cluster.wait_for_map(is_complete).await;
        let node = cluster.get_node_id(4);
        cluster.wipe_node(4);
        append_batch(file, 2).await;
        cluster.wait_for_map(|map| map.count_groups(node) == 0 && is_complete(map)).await;
        cluster.wipe_node(6);
        append_batch(file, 3).await;
        assert_content(client, 4).await;
    });
}

#[test]
fn the_destruction_of_the_only_complete_hall_is_reported() {
    run_halls(3, true, async |cluster, client, file| {
        cut_site_power(cluster, "hall-a");
        for index in 1..12 {
            append_batch(file, index).await;
        }
        list_site_indexes(cluster, "hall-b").into_iter().for_each(|index| cluster.wipe_node(index));
        start_site(cluster, "hall-a").await;
        sleep(Duration::from_secs(10)).await;
        start_site(cluster, "hall-b").await;
        wait_for_status(client, |status| {
            status.problems.iter().any(|text| text.contains("may have lost pieces"))
        })
        .await;
        assert_eq!(file.read(0, u32::MAX.into()).await.unwrap_err().kind, ErrorKind::Unavailable);
        assert!(
            file.read(0, BATCH_BYTES as u64).await.unwrap().data == create_content(BATCH_BYTES)
        );
        append_batch(file, 12).await;
    });
}

#[test]
fn a_returning_hall_is_incomplete_while_its_repairs_are_not_durable() {
    for storage_count in [2, 3] {
        for fault in [DirectoryFault::HungWrites, DirectoryFault::ReadOnly] {
            run_halls(storage_count, true, async |cluster, client, file| {
                cut_site_power(cluster, "hall-a");
                for index in 1..5 {
                    append_batch(file, index).await;
                }
                start_site(cluster, "hall-a").await;
                cluster.wait_for_map(|map| map.excluded_site.is_none()).await;
                let set_fault = |cluster: &TestCluster, fault: Option<DirectoryFault>| {
                    for &index in &list_site_indexes(cluster, "hall-a")[1..] {
                        let disk = cluster.machines[index].disk();
                        disk.set_directory_fault(fault.map(|fault| ("/".into(), fault)));
                    }
                };
                set_fault(cluster, Some(fault));
                // Without the fault, the hall would need less than half of this time.
                sleep(Duration::from_secs(120)).await;
                assert!(cluster.get_map().is_site_incomplete("hall-a"));

                cut_site_power(cluster, "hall-a");
                set_fault(cluster, None);
                start_site(cluster, "hall-a").await;
                cluster.wait_for_map(|map| !map.is_site_incomplete("hall-a")).await;
                cut_site_power(cluster, "hall-b");
                assert_content(client, 5).await;
            });
        }
    }
}

#[test]
fn a_recovery_during_an_exclusion_keeps_the_writes_of_the_remaining_hall() {
    for storage_count in [2, 3] {
        run_halls(storage_count, true, async |cluster, _, file| {
            let lost_nodes = list_node_ids(cluster, &[0, 2]);
            cut_site_power(cluster, "hall-a");
            append_batch(file, 1).await;
            sleep(Duration::from_secs(1)).await;
            [0, 2].into_iter().for_each(|index| cluster.wipe_node(index));
            let client = cluster.connect_client().await;
            cluster.recover_groups(&client, &lost_nodes).await;
            start_site(cluster, "site-c").await;
            let client = &cluster.connect_client().await;
            assert!(cluster.get_map().is_only_complete_site("hall-b"));
            append_batch(&client.open("/grid").await.unwrap(), 2).await;

            start_site(cluster, "hall-a").await;
            wait_until_redundant(client).await;
            cut_site_power(cluster, "hall-b");
            assert_content(client, 3).await;
        });
    }
}
