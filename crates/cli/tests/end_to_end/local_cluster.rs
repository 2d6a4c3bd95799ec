//! `cluster up`, `cluster down` and `status`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use piecelog_client::VersionSelector;
use piecelog_launcher::{ClusterOptions, LocalCluster};
use predicates::str::contains;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{Cli, TestCluster, generate_data, get_binary_path, wait_until};

/// A value for `XDG_DATA_HOME`. Dropping it kills the nodes of its default cluster.
struct DataHome(TempDir);

impl DataHome {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn get_cluster_directory(&self) -> PathBuf {
        self.0.path().join("piecelog/cluster")
    }

    fn open_cluster(&self) -> anyhow::Result<LocalCluster> {
        LocalCluster::open(get_binary_path(), &self.get_cluster_directory())
    }
}

impl Drop for DataHome {
    fn drop(&mut self) {
        if let Ok(cluster) = self.open_cluster() {
            cluster.kill().unwrap();
        }
    }
}

/// Returns one field of each node in `cluster.json`.
fn read_node_fields(directory: &Path, key: &str) -> Vec<Value> {
    let state: Value = fs::read_to_string(directory.join("cluster.json")).unwrap().parse().unwrap();
    state["nodes"].as_array().unwrap().iter().map(|node| node.get(key).unwrap().clone()).collect()
}

#[test]
fn five_nodes_get_five_voters_and_the_settings_change_that() {
    let home = DataHome::new();
    let run = |command_line| {
        let mut command = Cli::without_cluster().build_command(command_line);
        command.env_remove("PIECELOG_CONFIG").env("XDG_DATA_HOME", home.0.path());
        command.assert()
    };
    run("cluster up --nodes 5").success();
    run("settings").success().stdout(contains("log replicas:        5"));
    run("node drain --no-wait node-4").failure().stderr(contains("--log-replicas 3"));
    run("settings --log-replicas 3").success();
    run("node drain node-4").success();
}

#[test]
fn default_cluster_needs_no_options_and_keeps_its_data() {
    let home = DataHome::new();
    let run = |command_line| {
        let mut command = Cli::without_cluster().build_command(command_line);
        command.env_remove("PIECELOG_CONFIG").env("XDG_DATA_HOME", home.0.path());
        command.write_stdin("saved").assert().success()
    };
    run("cluster up").stdout("").stderr(contains("Started 3 of 3 nodes"));
    run("put - /file").stdout("1\n");
    run("cluster up").stderr(contains("Started 0 of 3 nodes"));
    run("cluster down").stderr(contains("Stopped 3 nodes"));
    run("cluster down").stderr(contains("Stopped 0 nodes"));
    run("cluster up --nodes 5").stderr(contains("keeps its nodes and settings"));
    run("read /file").stdout("saved");
    for name in ["client.toml", "ca.toml", "nodes/node-0.toml"] {
        let permissions = home.get_cluster_directory().join(name).metadata().unwrap().permissions();
        assert_eq!(permissions.mode() & 0o777, 0o600, "{name}");
    }
}

#[test]
fn up_restarts_exactly_the_stopped_nodes() {
    let home = DataHome::new();
    let directory = home.get_cluster_directory();
    let cli = Cli::new(directory.join("client.toml"));
    let up = format!("cluster up --dir {}", directory.display());
    cli.run(&format!("{up} --nodes 4 --retention 5s --history-size 1MB --lease-timeout 20s"));
    cli.run_with_input("put - /file", "saved");
    let addresses = read_node_fields(&directory, "address");

    for (index, is_wiped) in [(0, false), (2, true)] {
        let old_pids = read_node_fields(&directory, "pid");
        home.open_cluster().unwrap().kill_node(index).unwrap();
        if is_wiped {
            let data_directories = read_node_fields(&directory, "data_directory");
            fs::remove_dir_all(data_directories[index].as_str().unwrap()).unwrap();
        }
        assert_eq!(cli.read_json(&up)["started_count"], 1);
        let pids = read_node_fields(&directory, "pid");
        assert!((0..4).all(|other| (pids[other] != old_pids[other]) == (other == index)));
    }
    assert_eq!(read_node_fields(&directory, "address"), addresses);
    let settings = cli.read_json("settings");
    assert_eq!(settings["retention_seconds"], 5.0);
    assert_eq!(settings["history_bytes"], 1_000_000);
    assert_eq!(settings["lease_timeout_seconds"], 20.0);
    assert_eq!(cli.run_with_input("append /file", "!"), "2");
    assert_eq!(cli.run("read /file"), "saved!");
}

#[test]
fn removed_node_does_not_prevent_a_restart() {
    let options = ClusterOptions { node_count: 4, ..ClusterOptions::default() };
    let mut cluster = TestCluster::start_with(&options);
    cluster.cli.run_with_input("put - /file", "saved");
    cluster.cli.run("node remove node-3");
    cluster.stop().unwrap();
    assert_eq!(cluster.start().unwrap(), [0, 1, 2]);
    assert_eq!(cluster.cli.run("read /file"), "saved");
}

#[test]
fn invalid_cluster_is_not_created() {
    let home = DataHome::new();
    let (cli, directory) = (Cli::without_cluster(), home.get_cluster_directory());
    for (arguments, expected_message) in [
        ("up --nodes 2", "at least 3 nodes"),
        ("up --nodes 100000", "exceeds the limit"),
        ("up --lease-timeout 1ms", "lease_timeout"),
        ("down", "holds no cluster"),
    ] {
        let command_line = format!("cluster {arguments} --dir {}", directory.display());
        cli.assert_failure(&command_line, 1, expected_message);
    }
}

#[test]
fn start_reports_why_a_node_exited() {
    let mut cluster = TestCluster::start();
    cluster.stop_node(1).unwrap();
    let _listener = std::net::TcpListener::bind(&cluster.nodes()[1].address).unwrap();
    let message = cluster.start().unwrap_err().to_string();
    assert!(message.contains("node-1 exited") && message.contains("cannot listen"), "{message}");
}

#[test]
fn status_names_a_node_that_is_down() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    assert!(cli.run("status").contains("3 of 3 nodes are up"));
    cluster.kill_node(1).unwrap();
    wait_until("all groups have leaders", || cli.read_json("status")["health"] == "degraded");
    cli.build_command("status --check").assert().code(1).stdout(contains("node-1 is down"));
    let status = cli.read_json("status");
    assert_eq!(status["nodes"][1]["is_up"], false);
    assert_eq!(status["raft_groups"][0]["available_member_count"], 2);
}

#[test]
fn status_names_what_holds_data() {
    const SIZE: usize = 1 << 20;
    let cluster = TestCluster::start_without_retention();
    let cli = &cluster.cli;
    let file = cluster.connect().create("/grid", false).unwrap();
    file.write(0, generate_data(1, SIZE)).unwrap();
    cli.run("tag add /grid checkpoint");
    file.write(0, generate_data(2, SIZE)).unwrap();
    let _snapshot = file.pin(VersionSelector::Latest).unwrap();
    file.write(0, generate_data(3, SIZE)).unwrap();

    wait_until("the retention window ends", || {
        let usage = &cli.read_json("status")["data_usage"];
        ["visible_bytes", "tagged_bytes", "pinned_bytes"].iter().all(|key| usage[key] == SIZE)
    });
    let report = cli.run("status");
    let has_row = |version, holder| {
        report.lines().any(|line| line.starts_with(version) && line.contains(holder))
    };
    assert!(has_row("/grid@1", "tag checkpoint") && has_row("/grid@2", "pin of"), "{report}");
}

#[test]
fn a_copied_cluster_directory_is_refused() {
    let (original, copy) = (DataHome::new(), DataHome::new());
    let (source, target) = (original.get_cluster_directory(), copy.0.path().join("copy"));
    LocalCluster::create(get_binary_path(), &source, &ClusterOptions::default()).unwrap();
    assert_cmd::Command::new("cp").arg("-a").args([&source, &target]).assert().success();
    for command in ["down", "up"] {
        let command_line = format!("cluster {command} --dir {}", target.display());
        Cli::without_cluster().assert_failure(&command_line, 1, "is a copied or moved cluster");
    }
    let link = copy.0.path().join("link");
    std::os::unix::fs::symlink(&source, &link).unwrap();
    Cli::without_cluster().run(&format!("cluster down --dir {}", link.display()));
}
