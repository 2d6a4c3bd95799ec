//! Directory tags while files are replaced, machines fail and groups are recovered.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{BufferedFile, Client, TaggedTree, VersionSelector};
use piecelog_proto::ErrorKind;
use tokio::time::{Instant, sleep};

use crate::directory_tags::{count_stored_files, read_path, run_tag_scenario, write_text};
use crate::fixture::TestCluster;
use crate::intents::find_root_leader;
use crate::lock_holders::{block_links, connect_machine};
use crate::log_service::create_tag;
use crate::recovery::list_node_ids;

const FILE_COUNT: usize = 16;
/// The faults of one seed are this many, at evenly spaced times within the duration of a tag.
const FAULT_COUNT: u32 = 12;

/// The last acknowledged counter of each file.
type Counters = [Cell<u64>; FILE_COUNT];

/// Raises the counter in a file: in place for an even `index`, and else by a rename over it.
async fn advance_file(
    client: &Client,
    index: usize,
    counters: &Counters,
) -> piecelog_proto::Result<()> {
    let (counter, path) = (counters[index].get() + 1, format!("/run/{index}"));
    let nonce = client.router().pool().environment().generate_random();
    let written_path =
        if index.is_multiple_of(2) { path.clone() } else { format!("/staging/{nonce}") };
    client.create(&written_path, true).await?.write(0, format!("{counter:08}").into()).await?;
    if written_path != path {
        client.rename(&written_path, &path, true).await?;
    }
    counters[index].set(counter);
    Ok(())
}

async fn read_counters(tree: &TaggedTree) -> Vec<u64> {
    let reads = (0..FILE_COUNT).map(async |index| {
        let snapshot =
            tree.attach_snapshot(&tree.look_up(&index.to_string()).await.unwrap()).unwrap();
        str::from_utf8(&snapshot.read(0, 8).await.unwrap()).unwrap().parse().unwrap()
    });
    join_all(reads).await
}

fn set_isolated(cluster: &TestCluster, index: usize, is_isolated: bool) {
    for (other_index, other) in cluster.machines.iter().enumerate() {
        let (network, host) = (&cluster.simulation.network, cluster.machines[index].host());
        network.set_link_blocked(host, other.host(), is_isolated && other_index != index);
    }
}

async fn inject_fault(cluster: &mut TestCluster, kind: u64, root_leader: usize) {
    let stopped_nodes = match kind {
        0 => vec![root_leader],
        1 => vec![(root_leader + 1) % 3],
        2 => vec![0, 1, 2],
        3 => Vec::new(),
        _ => {
            return cluster
                .simulation
                .network
                .reset_connections(cluster.machines[root_leader].host());
        }
    };
    stopped_nodes.iter().for_each(|&index| cluster.cut_power(index));
    set_isolated(cluster, root_leader, kind == 3);
    sleep(Duration::from_secs(4)).await;
    set_isolated(cluster, root_leader, false);
    cluster.start_nodes(stopped_nodes).await;
}

fn check_tags_under_faults(fault_kind: u64) {
    run_tag_scenario(fault_kind, 3, async |cluster, client| {
        let counters = Counters::default();
        for index in 0..FILE_COUNT {
            advance_file(client, index, &counters).await.unwrap();
        }
        let start_time = Instant::now();
        client.add_directory_tag("/run", create_tag("timing")).await.unwrap();
        let (tag_duration, mut trees) = (start_time.elapsed(), Vec::new());
        for step in 0..FAULT_COUNT {
            let (leader, name) = (find_root_leader(cluster, client).await, format!("step-{step}"));
            let is_running = Cell::new(true);
            let writers = (0..FILE_COUNT).map(async |index| {
                while is_running.get() {
                    advance_file(client, index, &counters).await.unwrap();
                }
            });
            let add_tag = async {
                sleep(tag_duration * 3).await;
                let acknowledged = counters.each_ref().map(Cell::get);
                let inject = async {
                    sleep(tag_duration * step / (FAULT_COUNT - 2)).await;
                    inject_fault(cluster, fault_kind, leader).await;
                };
                // The reader sees the tag as soon as it exists.
                let read = async {
                    let selector = VersionSelector::Tag(name.clone());
                    let tree = client
                        .wait_for_directory_tag("/run", selector, Default::default(), None)
                        .await
                        .unwrap();
                    (read_counters(&tree).await, tree)
                };
                let add = async {
                    let version =
                        client.add_directory_tag("/run", create_tag(&name)).await.unwrap();
                    is_running.set(false);
                    version
                };
                let (version, (tagged, tree), ()) = tokio::join!(biased; add, read, inject);
                assert_eq!(tree.tag().key.version, version);
                let has_all_writes =
                    tagged.iter().zip(acknowledged).all(|(&tagged, counter)| tagged >= counter);
                assert!(
                    has_all_writes,
                    "{name} has {tagged:?}; expected at least {acknowledged:?}"
                );
                trees.push((tree, tagged));
            };
            tokio::join!(biased; join_all(writers), add_tag);
            cluster.wait_until_ready().await;
        }
        sleep(Duration::from_secs(30)).await;
        for (step, (tree, expected)) in trees.into_iter().enumerate() {
            assert_eq!(read_counters(&tree).await, expected);
            let leader = find_root_leader(cluster, client).await;
            let inject = async {
                sleep(tag_duration * step as u32 / FAULT_COUNT).await;
                inject_fault(cluster, fault_kind, leader).await;
            };
            let (version, ()) =
                tokio::join!(biased; client.remove_directory_tag("/run", &tree.tag().name), inject);
            assert_eq!(version, Ok(tree.tag().key.version));
            cluster.wait_until_ready().await;
        }
    });
}

#[test]
fn tags_survive_the_loss_of_the_root_leader_at_each_step() {
    check_tags_under_faults(0);
}

#[test]
fn tags_survive_the_loss_of_log_leaders_at_each_step() {
    check_tags_under_faults(1);
}

#[test]
fn tags_survive_a_power_loss_of_all_nodes_at_each_step() {
    check_tags_under_faults(2);
}

#[test]
fn tags_survive_a_partition_of_the_root_leader_at_each_step() {
    check_tags_under_faults(3);
}

#[test]
fn tags_survive_lost_responses_at_each_step() {
    check_tags_under_faults(4);
}

/// The recall of a silent writer's delegation delays the holds of its log group.
#[test]
fn a_file_that_is_replaced_during_a_tag_stays_in_it() {
    run_tag_scenario(1, 3, async |cluster, client| {
        for index in 0..FILE_COUNT {
            write_text(client, &format!("/run/{index}"), "old").await;
            write_text(client, &format!("/staging/{index}"), "new").await;
        }
        let (writer, machine) = connect_machine(cluster, "writer").await;
        let mut buffered_files = Vec::new();
        for index in 0..FILE_COUNT {
            let file = writer.create(&format!("/run/buffered-{index}"), false).await.unwrap();
            buffered_files.push((BufferedFile::new(&file, |_| {}), file));
        }
        let write_twice = buffered_files.iter().map(async |(buffered, file)| {
            for _ in 0..2 {
                buffered.write_chunks(file, None, &["a".into()]).await.unwrap();
            }
        });
        join_all(write_twice).await;
        block_links(cluster, &machine, true, true);
        let renames = (0..FILE_COUNT).map(async |index| {
            sleep(Duration::from_millis(100)).await;
            let start_time = Instant::now();
            client
                .rename(&format!("/staging/{index}"), &format!("/run/{index}"), true)
                .await
                .unwrap();
            assert!(
                start_time.elapsed() < Duration::from_millis(300),
                "the tag has delayed a rename"
            );
        });
        let add = client.add_directory_tag("/run", create_tag("step"));
        tokio::join!(biased; add, join_all(renames)).0.unwrap();
        for index in 0..FILE_COUNT {
            assert_eq!(read_path(client, &format!("/run@step/{index}")).await.unwrap(), "old");
        }
        machine.kill_process();
    });
}

#[test]
fn a_tag_fails_without_a_trace_while_a_log_group_has_no_majority() {
    run_tag_scenario(1, 7, async |cluster, client| {
        for index in 0..FILE_COUNT {
            write_text(client, &format!("/run/{index}"), "data").await;
        }
        let map = cluster.get_map();
        let root_hosts = &map.raft_groups[&piecelog_proto::GroupId::ROOT];
        let has_root_majority =
            |hosts: &&[_]| hosts.iter().filter(|host| root_hosts.contains(host)).count() < 2;
        let hosts =
            map.raft_groups.values().map(|hosts| &hosts[..2]).find(has_root_majority).unwrap();
        let indexes =
            Vec::from_iter((0..7).filter(|&index| hosts.contains(&cluster.get_node_id(index))));
        indexes.iter().for_each(|&index| cluster.cut_power(index));
        let add = client.add_collective_directory_tag(
            "/run",
            create_tag("step"),
            0,
            1,
            Some(Duration::from_secs(60)),
        );
        assert_eq!(add.await.unwrap_err().kind, ErrorKind::Unavailable);
        cluster.start_nodes(indexes).await;
        cluster.wait_until_ready().await;
        assert_eq!(client.list_directory_tags("/run").await.unwrap(), []);
    });
}

/// With five nodes, a recovery rebuilds some groups from an outdated survivor, and leaves the others.
#[test]
fn a_recovery_keeps_earlier_tags_and_leaks_no_lost_or_removed_one() {
    for outdated_index in 0..5 {
        run_tag_scenario(1, 5, async |cluster, client| {
            for index in 0..FILE_COUNT {
                write_text(client, &format!("/run/{index}"), "kept").await;
            }
            for name in ["kept", "removed"] {
                client.add_directory_tag("/run", create_tag(name)).await.unwrap();
            }
            sleep(Duration::from_secs(5)).await;
            let lost_indexes = [1, 2].map(|distance| (outdated_index + distance) % 5);
            let lost_nodes = list_node_ids(cluster, &lost_indexes);
            cluster.cut_power(outdated_index);
            client.remove_directory_tag("/run", "removed").await.unwrap();
            let missed_version =
                client.add_directory_tag("/run", create_tag("missed")).await.unwrap();
            sleep(Duration::from_secs(3)).await;
            lost_indexes.into_iter().for_each(|index| cluster.wipe_node(index));
            cluster.start_nodes([outdated_index]).await;
            sleep(Duration::from_secs(30)).await;
            cluster.recover_groups(&cluster.connect_client().await, &lost_nodes).await;
            cluster.wait_for_map(|map| map.nodes.len() == 3).await;
            let client = cluster.connect_client().await;
            assert!(
                client.add_directory_tag("/run", create_tag("new")).await.unwrap() > missed_version
            );
            for index in 0..FILE_COUNT {
                client.remove(&format!("/run/{index}")).await.unwrap();
                assert_eq!(
                    read_path(&client, &format!("/run@kept/{index}")).await.unwrap(),
                    "kept"
                );
            }
            assert_eq!(count_stored_files(&client).await, FILE_COUNT);
        });
    }
}

/// The root group keeps the tag, while a log group is rebuilt from a replica that missed it.
#[test]
fn a_recovery_keeps_the_files_of_a_tag_that_its_survivor_missed() {
    run_tag_scenario(1, 7, async |cluster, client| {
        for index in 0..FILE_COUNT {
            write_text(client, &format!("/run/{index}"), "data").await;
        }
        sleep(Duration::from_secs(5)).await;
        let map = cluster.get_map();
        let root_hosts = &map.raft_groups[&piecelog_proto::GroupId::ROOT];
        let has_root_majority = |hosts: &&Vec<_>| {
            hosts[..2].iter().filter(|host| root_hosts.contains(host)).count() < 2
        };
        let hosts = map.raft_groups.values().find(has_root_majority).unwrap();
        let [first, second, survivor] = [0, 1, 2]
            .map(|rank| (0..7).find(|&index| cluster.get_node_id(index) == hosts[rank]).unwrap());
        let lost_nodes = list_node_ids(cluster, &[first, second]);
        cluster.cut_power(survivor);
        client.add_directory_tag("/run", create_tag("missed")).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        [first, second].into_iter().for_each(|index| cluster.wipe_node(index));
        cluster.start_nodes([survivor]).await;
        sleep(Duration::from_secs(30)).await;
        cluster.recover_groups(&cluster.connect_client().await, &lost_nodes).await;
        cluster.wait_for_map(|map| map.nodes.len() == 5).await;
        let client = cluster.connect_client().await;
        for index in 0..FILE_COUNT {
            client.remove(&format!("/run/{index}")).await.unwrap();
        }
        sleep(Duration::from_secs(5)).await;
        for index in 0..FILE_COUNT {
            assert_eq!(read_path(&client, &format!("/run@missed/{index}")).await.unwrap(), "data");
        }
    });
}
