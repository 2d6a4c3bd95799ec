//! A short run of each kind of fault. It needs the `piecelog` executable of the same build, which
//! building the tests of the whole workspace provides.

use std::process::Command;

#[track_caller]
fn run_faults(faults: &str) {
    run_faults_with_options(faults, &[]);
}

#[track_caller]
fn run_faults_with_options(faults: &str, options: &[&str]) {
    let status = Command::new(env!("CARGO_BIN_EXE_piecelog-faults"))
        .args(["run", "--rate", "200", "--max-fault-duration", "2s", "--faults", faults])
        .args(options)
        .status()
        .expect("piecelog-faults starts");
    assert!(status.success(), "{faults}: {status}");
}

#[test]
fn promises_hold_when_processes_fail() {
    run_faults("kill,stop,pause,pause-client,kill-all");
}

#[test]
fn promises_hold_when_links_fail() {
    run_faults("cut-off,block-inbound,block-outbound,cut-link,slow,reset-connections");
}

#[test]
fn quotas_refuse_exactly_what_exceeds_them_when_nodes_fail() {
    run_faults_with_options("kill,pause,cut-off,kill-all", &["--quotas"]);
}

#[test]
fn promises_hold_when_disks_fail() {
    run_faults("wipe-without-peer,roll-back-without-peer,flip-bits");
}

#[test]
fn promises_hold_when_two_of_five_voters_fail() {
    let options = ["--nodes=8", "--log-nodes=5", "--log-replicas=5"];
    run_faults_with_options("fail-two-voters,change-voter-count", &options);
}

#[test]
fn promises_hold_when_sites_fail() {
    let options = ["--nodes=9", "--log-nodes=3", "--sites=a,b,c,a,b,a,b,a,b"];
    run_faults_with_options("cut-off-site,kill-site-after-lag,alternate-sites", &options);
}

#[test]
fn a_run_ends_with_a_report_when_a_group_stays_unavailable() {
    // Two of three voters fail.
    let output = Command::new(env!("CARGO_BIN_EXE_piecelog-faults"))
        .args(["run", "--rate=200", "--max-fault-duration=2s", "--faults=fail-two-voters"])
        .args(["--nodes=6", "--log-nodes=3"])
        .output()
        .expect("piecelog-faults starts");
    let messages = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{messages}");
    assert!(messages.contains("a majority refused a write"), "{messages}");
}
