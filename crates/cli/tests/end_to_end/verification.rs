//! `demo`, `check` and `completions`.

use predicates::str::contains;
use serde_json::Value;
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
fn completions_include_commands_and_flags() {
    for shell in ["bash", "zsh", "fish"] {
        let mut command = Cli::without_cluster().build_command(&format!("completions {shell}"));
        command.assert().success().stdout(contains("truncate")).stdout(contains("allow-stale"));
    }
}
