//! `demo`, `check` and `completions`.

use predicates::str::contains;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::Cli;

#[test]
fn demo_verifies_a_forecast_cycle_and_leaves_no_files() {
    let directory = TempDir::new().unwrap();
    let mut command = Cli::without_cluster().build_command("demo --json");
    let assertion = command.env("TMPDIR", directory.path()).assert().success();
    let report: Value = serde_json::from_slice(&assertion.get_output().stdout).unwrap();
    assert!(report["verified_bytes"].as_u64().unwrap() > 0, "{report}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn check_names_the_malformed_line() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("history.jsonl");
    std::fs::write(&path, "\n{\n").unwrap();
    Cli::without_cluster().assert_failure(&format!("check {}", path.display()), 1, "line 2");
}

#[test]
fn check_does_not_succeed_if_it_is_inconclusive() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("history.jsonl");
    let read = json!({"operation": {
        "client": 1, "clock": 0, "start_us": 2, "end_us": 3, "path": "/file", "opened_us": 0,
        "call": {"read": {"selector": "latest", "offset": 0, "length": 1}},
        "outcome": {"error": {"kind": "Unavailable", "message": ""}},
    }});
    for (end_us, exit_code, result) in [(1, 0, "result: passed"), (9, 3, "result: inconclusive")] {
        let interval = json!({"no_injected_fault": {"clock": 0, "start_us": 0, "end_us": end_us}});
        std::fs::write(&path, format!("{read}\n{interval}\n")).unwrap();
        let mut command =
            Cli::without_cluster().build_command(&format!("check {}", path.display()));
        command.assert().code(exit_code).stdout(contains(result));
    }
}

#[test]
fn completions_include_commands_and_flags() {
    for shell in ["bash", "zsh", "fish"] {
        let mut command = Cli::without_cluster().build_command(&format!("completions {shell}"));
        command.assert().success().stdout(contains("truncate")).stdout(contains("allow-stale"));
    }
}
