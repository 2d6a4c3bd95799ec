//! The commands for tags, waits, history, clones and restores.

use std::io::{BufRead, BufReader};

use piecelog_client::ErrorKind;
use serde_json::json;

use crate::support::{ChildGuard, TestCluster, wait_until};

pub fn read_output(mut child: ChildGuard) -> String {
    let output = std::io::read_to_string(child.0.stdout.take().unwrap()).unwrap();
    assert!(child.0.wait().unwrap().success());
    output
}

#[test]
fn tag_keeps_its_version_readable() {
    let cluster = TestCluster::start_without_retention();
    let cli = &cluster.cli;
    for step in 1..=2 {
        cli.run_with_input("put - /grid", format!("step {step}"));
        assert_eq!(cli.run(&format!("tag add /grid step-{step}")), step.to_string());
    }
    cli.run_with_input("put - /grid", "incomplete");
    cli.run("truncate /grid --size 0");
    wait_until("version 3 expires", || {
        cli.read_json("stat /grid")["oldest_contiguous_version"] == 4
    });
    assert_eq!(cli.run("read /grid@step-1"), "step 1");
    assert_eq!(cli.run("read /grid@step-*"), "step 2");

    cli.assert_failure("tag add /grid step-1", 1, "step-1");
    cli.assert_failure("tag add /grid 42", 1, "only digits");
    assert_eq!(cli.run("tag add /grid@step-2 step-1 --replace --ttl 72h"), "2");
    cli.run("tag rm /grid step-2");
    let tags = cli.read_json("tag ls /grid");
    assert_eq!((&tags[0]["name"], &tags[0]["version"]), (&json!("step-1"), &json!(2)));
    assert!(tags[0]["ttl_seconds"].as_f64().unwrap() > 71.0 * 3600.0 && tags[1].is_null());
    cli.assert_failure("read /grid@step-2", 1, "step-2");
}

#[test]
fn collective_tag_wakes_all_ranks_and_a_waiting_reader() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.assert_failure("wait /grid@step-1 --timeout 100ms", 4, "/grid");
    let reader = cli.spawn("wait /grid@step-1");
    let ranks = [0, 1, 2].map(|rank| {
        cli.run_with_input(&format!("write /grid --create --offset {rank}"), rank.to_string());
        cli.spawn(&format!("tag add /grid step-1 --rank {rank} --rank-count 3"))
    });
    assert_eq!(ranks.map(read_output), ["3\n"; 3]);
    assert_eq!(read_output(reader), "3\n");
    assert_eq!(cli.run("wait /grid@2 --timeout 0s"), "2");

    cli.assert_failure("tag add /grid step-2 --rank 0 --rank-count 2 --timeout 2s", 4, "step-2");
    cli.assert_failure("wait /grid@step-2 --timeout 100ms", 4, "step-2");
}

#[test]
fn watch_prints_new_versions_and_resumes() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run("create /grid");
    let mut watcher = cli.spawn("watch /grid --count 3");
    let mut lines = BufReader::new(watcher.0.stdout.take().unwrap()).lines();
    for version in 0..3 {
        assert_eq!(lines.next().unwrap().unwrap(), version.to_string());
        cli.run_with_input("append /grid", "x");
    }
    assert!(watcher.0.wait().unwrap().success());
    assert_eq!(cli.read_json("watch /grid --after 2 --count 1")["version"], 3);
}

#[test]
fn log_and_diff_describe_the_changes() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run_with_input("put - /grid", "0123456789");
    cli.run("tag add /grid initial");
    cli.run_with_input("write /grid --offset 2 --if-unchanged-since 1", "ab");
    cli.assert_failure("write /grid --offset 3 --if-unchanged-since 1", 1, "version");
    cli.run_with_input("append /grid", "c");

    let log = cli.read_json("log /grid");
    let kinds: Vec<_> = log.as_array().unwrap().iter().map(|entry| &entry["kind"]).collect();
    assert_eq!(kinds, ["append", "write", "replace", "create"]);
    assert!(cli.run("log /grid@1 --count 1").ends_with("initial"));
    let expected = json!([{ "offset": 2, "length": 2 }, { "offset": 10, "length": 1 }]);
    assert_eq!(cli.read_json("diff /grid@initial /grid@3"), expected);
    assert_eq!(cli.run("diff /grid@3"), "");
    cli.run("create /other");
    cli.assert_failure("diff /grid@1 /other@0", 2, "different files");
}

#[test]
fn clone_and_restore_return_to_a_version() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run_with_input("put - /grid", "checkpoint");
    cli.run_with_input("put - /grid", "diverged");
    let old_handle = cluster.connect().open("/grid").unwrap();
    cli.run("clone /grid@1 /copy");
    cli.assert_failure("restore /grid", 2, "names no version");
    assert_eq!(cli.run("restore /grid@1 --fence"), "3");
    assert_eq!(old_handle.write(0, "late".into()).unwrap_err().kind, ErrorKind::Fenced);
    assert_eq!(cli.run("read /grid"), "checkpoint");
    cli.run("rm /grid");
    assert_eq!(cli.run("read /copy"), "checkpoint");
}

#[test]
fn retention_applies_to_one_file() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    for path in ["/short", "/long", "/short", "/long"] {
        cli.run_with_input(&format!("append {path} --create"), "x");
    }
    cli.run("retention /short --retention 0s --history-size 0");
    assert_eq!(cli.read_json("retention /short")["history_bytes"], 0);
    wait_until("version 1 expires", || {
        cli.read_json("stat /short")["oldest_contiguous_version"] == 2
    });
    assert_eq!(cli.run("read /long@1"), "x");
}

#[test]
fn a_rerun_keeps_old_tags_and_wakes_waiters_on_the_path() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run_with_input("put - /grid", "incomplete");
    cli.run_with_input("put - /grid", "first run");
    cli.run("tag add /grid step-1");
    let waiter = cli.spawn("wait /grid@step-2");
    let mut watcher = cli.spawn("watch /grid@step-*");
    let mut lines = BufReader::new(watcher.0.stdout.take().unwrap()).lines();
    assert_eq!(lines.next().unwrap().unwrap(), "2");

    cli.run_with_input("put - /new", "second run");
    cli.run("mv /new /grid --replace");
    assert_eq!(cli.run("trash restore /grid --to /old"), "/old");
    assert_eq!(cli.run("read /old@step-1"), "first run");
    cli.assert_failure("read /grid@step-1", 1, "step-1");
    cli.run("tag add /old step-2");
    cli.run("rm /grid");
    cli.run_with_input("put - /grid", "third run");
    cli.run("tag add /grid step-2");
    assert_eq!(read_output(waiter), "1\n");
    assert_eq!(lines.next().unwrap().unwrap(), "1");
}

#[test]
fn diff_reports_the_error_of_its_second_path() {
    let cluster = TestCluster::start();
    cluster.cli.run("create /run/file");
    cluster.cli.assert_failure("diff /run/file@0 /run", 1, "\"/run\" is a directory");
}
