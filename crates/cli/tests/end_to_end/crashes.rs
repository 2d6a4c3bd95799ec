//! SIGKILL under load loses no acknowledged write, applies none twice and causes no client error.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use piecelog_client::blocking::File;
use piecelog_client::{Bytes, ClientOptions, Version, VersionSelector};
use piecelog_launcher::ClusterOptions;

use crate::support::{TestCluster, assert_bytes_equal, generate_data, wait_until};

const PATH: &str = "/grid";
const WRITER_COUNT: usize = 8;
/// Overwrites go to this first part of the file, and appends after it.
const OVERWRITTEN_BYTES: u64 = 2 << 20;
const MAX_WRITE_BYTES: u64 = 3000;

struct AcknowledgedWrite {
    offset: u64,
    data: Bytes,
}

/// Counts the writes that have begun. The writers stop when it is dropped.
#[derive(Default)]
pub struct Load(Arc<AtomicU64>);

impl Load {
    pub fn wait_for_progress(&self) {
        let target_count = self.0.load(Ordering::Relaxed) + 200;
        wait_until("the writers progress", || self.0.load(Ordering::Relaxed) >= target_count);
    }
}

fn run_writer(file: &File, counter: &Weak<AtomicU64>) -> Vec<(Version, AcknowledgedWrite)> {
    let seeds = std::iter::from_fn(|| Some(counter.upgrade()?.fetch_add(1, Ordering::Relaxed)));
    let writes = seeds.map(|seed| {
        let data = generate_data(seed, (1 + seed * 7919 % MAX_WRITE_BYTES) as usize);
        let (version, offset) = if seed % 2 == 0 {
            let result = file.append(data.clone()).unwrap();
            (result.version, result.offset)
        } else {
            let offset = seed * 104_729 % (OVERWRITTEN_BYTES - MAX_WRITE_BYTES);
            (file.write(offset, data.clone()).unwrap(), offset)
        };
        (version, AcknowledgedWrite { offset, data })
    });
    writes.collect()
}

/// Runs `inject_faults` while clients write, and then compares the file with their records.
pub fn verify_under_load(
    cluster: &mut TestCluster,
    inject_faults: impl FnOnce(&mut TestCluster, &Load),
) {
    cluster.connect().create(PATH, false).unwrap().truncate(OVERWRITTEN_BYTES).unwrap();
    let writes: Vec<_> = std::thread::scope(|scope| {
        let load = Load::default();
        let writers = [(); WRITER_COUNT].map(|()| {
            let (file, counter) = (cluster.connect().open(PATH).unwrap(), Arc::downgrade(&load.0));
            scope.spawn(move || run_writer(&file, &counter))
        });
        load.wait_for_progress();
        inject_faults(cluster, &load);
        load.wait_for_progress();
        drop(load);
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });

    let latest_version = Version(writes.len() as u64 + 1);
    let writes = BTreeMap::from_iter(writes);
    assert!(
        writes.keys().copied().eq((2..=latest_version.0).map(Version)),
        "versions are not dense"
    );
    let mut expected = vec![0; OVERWRITTEN_BYTES as usize];
    for AcknowledgedWrite { offset, data } in writes.into_values() {
        expected.resize(expected.len().max(offset as usize + data.len()), 0);
        expected[offset as usize..][..data.len()].copy_from_slice(&data);
    }
    assert_eq!(cluster.connect().stat(PATH).unwrap().version, latest_version);
    assert_bytes_equal(&cluster.cli.read_bytes(&format!("read {PATH}")), &expected);
}

fn kill_each_node(cluster: &mut TestCluster, load: &Load) {
    for index in 0..cluster.nodes().len() {
        cluster.kill_node(index).unwrap();
        load.wait_for_progress();
        assert_eq!(cluster.start().unwrap(), [index]);
    }
}

#[test]
fn killing_any_one_node_loses_nothing() {
    verify_under_load(&mut TestCluster::start(), kill_each_node);
}

#[test]
fn killing_any_one_node_with_separate_roles_loses_nothing() {
    let options =
        ClusterOptions { node_count: 7, log_node_count: Some(3), ..ClusterOptions::default() };
    verify_under_load(&mut TestCluster::start_with(&options), kill_each_node);
}

#[test]
fn killing_all_nodes_at_once_loses_nothing() {
    verify_under_load(&mut TestCluster::start_without_retention(), |cluster, load| {
        for _ in 0..3 {
            cluster.kill().unwrap();
            assert_eq!(cluster.start().unwrap(), [0, 1, 2]);
            load.wait_for_progress();
        }
    });
}

#[test]
fn bare_majority_resumes_after_all_nodes_were_killed() {
    verify_under_load(&mut TestCluster::start(), |cluster, _| {
        cluster.kill().unwrap();
        cluster.start_node(1).unwrap();
        cluster.start_node(2).unwrap();
    });
}

#[test]
fn wiping_each_node_in_turn_loses_nothing() {
    verify_under_load(&mut TestCluster::start(), |cluster, _| {
        for index in 0..3 {
            cluster.wipe_node(index).unwrap();
            cluster.start().unwrap();
            wait_until("repair completes", || {
                cluster.cli.read_json("status")["health"] == "healthy"
            });
        }
    });
}

#[test]
fn minority_refuses_writes_and_serves_stale_reads() {
    let mut cluster = TestCluster::start();
    let cli = cluster.cli.clone();
    let text = "saved".repeat(1000);
    cli.run_with_input("put - /file", text.as_str());
    let survivor_index = cluster.find_leader_index("/file");
    wait_until("every node has the piece", || {
        cli.read_json("status")["space"]["stored_bytes"].as_u64().unwrap() >= 3 * 5000
    });
    for index in (0..3).filter(|&index| index != survivor_index) {
        cluster.kill_node(index).unwrap();
    }
    cli.assert_failure("write /file --offset 0 --timeout 2s", 1, "error: ");
    cli.assert_failure("read /file --timeout 2s", 1, "error: ");
    cli.build_command("read /file --allow-stale")
        .assert()
        .stdout(text.clone())
        .stderr("version 1\n");
    assert_eq!(cli.read_json("status")["health"], "unavailable");

    cluster.start().unwrap();
    assert_eq!(cli.run_with_input("append /file", "!"), "2");
    assert_eq!(cli.run("read /file"), text + "!");
}

#[test]
fn unanswered_commit_exits_with_outcome_unknown() {
    let options =
        ClusterOptions { node_count: 6, log_node_count: Some(3), ..ClusterOptions::default() };
    let cluster = TestCluster::start_with(&options);
    let data = generate_data(0, 9 << 20);
    let mut writer = cluster.cli.spawn("put - /file --timeout 5s");
    let mut input = writer.0.stdin.take().unwrap();
    input.write_all(&data).unwrap();
    wait_until("the upload begins", || {
        cluster.cli.read_json("status")["space"]["stored_bytes"] != 0
    });
    (0..3).for_each(|index| cluster.pause_node(index).unwrap());
    drop(input);
    assert_eq!(writer.0.wait().unwrap().code(), Some(3));

    (0..3).for_each(|index| cluster.resume_node(index).unwrap());
    let content = cluster.cli.read_bytes("read /file");
    assert!(content.is_empty() || content == data, "the file has {} bytes", content.len());
}

#[test]
fn stale_reads_outlast_the_retention_during_a_storage_outage() {
    let options =
        ClusterOptions { node_count: 6, log_node_count: Some(3), ..ClusterOptions::default() };
    let mut cluster = TestCluster::start_with(&options);
    let [file, pinned_file] = ["/file", "/pinned"].map(|path| {
        let file = cluster.connect().create(path, false).unwrap();
        file.set_retention(Some(Duration::ZERO), Some(0)).unwrap();
        file.write(0, "saved".into()).unwrap();
        file
    });
    (3..6).for_each(|index| cluster.kill_node(index).unwrap());
    let mut command = cluster.cli.build_command("read /pinned --allow-stale --length 5");
    let length = ClientOptions::default().read_window_bytes + 1;
    std::thread::scope(|scope| {
        scope.spawn(|| command.assert().success().stdout("saved"));
        scope.spawn(|| {
            let result = file.read_stale(0, length as u64).unwrap();
            assert_eq!(result.data, b"saved\0\0\0"[..4 + result.version.0 as usize]);
        });
        scope.spawn(|| {
            let mut buffer = Box::new_uninit_slice(length);
            let (version, byte_count) =
                file.copy_range(0, VersionSelector::Latest, true, &mut buffer).unwrap();
            assert_eq!(byte_count as u64, 4 + version.0);
        });
        for size in 6..=8 {
            pinned_file.truncate(size).unwrap();
            let version = file.truncate(size).unwrap();
            wait_until("the previous version expires", || {
                file.stat().unwrap().oldest_contiguous_version == version
            });
        }
        cluster.start().unwrap();
    });
}
