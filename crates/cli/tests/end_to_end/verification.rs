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
    let format_operation = |call, outcome| {
        let operation = json!({
            "client": 1, "start_us": 2, "end_us": 3, "path": "/file", "call": call, "outcome": outcome,
        });
        format!("{}\n", json!({"operation": operation}))
    };
    // A read of one byte leaves too many orders of twelve appends with unknown outcomes.
    for (append_count, exit_code, result) in
        [(2, 0, "result: passed"), (12, 3, "result: inconclusive")]
    {
        let format_append = |byte: u8| {
            let outcome = json!({"error": {"kind": "OutcomeUnknown", "message": ""}});
            format_operation(json!({"append": {"data": [[byte, 0, 1]]}}), outcome)
        };
        let appends: String = (1..=append_count).map(format_append).collect();
        let read = format_operation(
            json!({"read": {"selector": "latest", "offset": 0, "length": 1}}),
            json!({"ok": {"version": append_count, "data": [[1, 0, 1]]}}),
        );
        std::fs::write(&path, appends + &read).unwrap();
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
