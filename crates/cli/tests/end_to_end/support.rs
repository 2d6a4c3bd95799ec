//! Clusters, commands and test data that all test modules share.

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use assert_cmd::Command;
use piecelog_client::blocking::Client;
use piecelog_client::{Bytes, ClientOptions, ClusterAccess, load_config};
use piecelog_launcher::{ClusterOptions, LocalCluster, TemporaryCluster};
use piecelog_proto::cluster::{ClusterSettings, RetentionPolicy};
use predicates::str::contains;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde_json::Value;

/// Only a hang reaches this limit, even on a busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub fn get_binary_path() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_piecelog"))
}

/// Runs `piecelog` commands. Each `command_line` is split at spaces.
#[derive(Clone)]
pub struct Cli {
    config: PathBuf,
}

impl Cli {
    pub fn new(config: impl Into<PathBuf>) -> Self {
        Self { config: config.into() }
    }

    /// Has no configuration, so it cannot reach the user's default cluster.
    pub fn without_cluster() -> Self {
        Self::new("/nonexistent/client.toml")
    }

    pub fn build_process(&self, command_line: &str) -> std::process::Command {
        let mut command = std::process::Command::new(get_binary_path());
        command.args(command_line.split(' ')).env("PIECELOG_CONFIG", &self.config);
        command
    }

    pub fn build_command(&self, command_line: &str) -> Command {
        let mut command = Command::from_std(self.build_process(command_line));
        command.timeout(TIMEOUT);
        command
    }

    /// Starts a command with piped standard input and output.
    pub fn spawn(&self, command_line: &str) -> ChildGuard {
        let mut command = self.build_process(command_line);
        ChildGuard(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    /// Asserts success, and returns the trimmed standard output.
    #[track_caller]
    pub fn run(&self, command_line: &str) -> String {
        self.run_with_input(command_line, "")
    }

    #[track_caller]
    pub fn run_with_input(&self, command_line: &str, input: impl AsRef<[u8]>) -> String {
        let assertion = self.build_command(command_line).write_stdin(input.as_ref()).assert();
        str::from_utf8(&assertion.success().get_output().stdout).unwrap().trim().to_owned()
    }

    #[track_caller]
    pub fn read_bytes(&self, command_line: &str) -> Vec<u8> {
        self.build_command(command_line).assert().success().get_output().stdout.clone()
    }

    /// Adds `--json`, asserts success and parses the output.
    #[track_caller]
    pub fn read_json(&self, command_line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{command_line} --json"))).unwrap()
    }

    /// Asserts that a command with one byte of input prints nothing but an error.
    #[track_caller]
    pub fn assert_failure(&self, command_line: &str, expected_code: i32, expected_message: &str) {
        let assertion = self.build_command(command_line).write_stdin("x").assert();
        assertion.code(expected_code).stdout("").stderr(contains(expected_message));
    }
}

/// Kills its process when it is dropped.
pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// A running temporary cluster.
pub struct TestCluster {
    cluster: TemporaryCluster,
    pub cli: Cli,
}

impl TestCluster {
    pub fn start() -> Self {
        Self::start_with(&ClusterOptions::default())
    }

    /// Starts a cluster in which a version without a pin or tag expires once it is superseded.
    pub fn start_without_retention() -> Self {
        let retention = RetentionPolicy { window: Duration::ZERO, history_bytes: 0 };
        let settings = ClusterSettings { retention, ..ClusterSettings::default() };
        Self::start_with(&ClusterOptions { settings, ..ClusterOptions::default() })
    }

    pub fn start_with(options: &ClusterOptions) -> Self {
        let cluster = TemporaryCluster::start(get_binary_path(), options).unwrap();
        Self { cli: Cli::new(cluster.get_client_config_path()), cluster }
    }

    pub fn load_access(&self) -> ClusterAccess {
        load_config(Some(&self.get_client_config_path())).unwrap()
    }

    pub fn connect(&self) -> Client {
        Client::connect(self.load_access(), ClientOptions::default()).unwrap()
    }

    /// Returns a local path that is deleted with the cluster.
    pub fn get_local_path(&self, name: &str) -> String {
        self.directory().join(name).display().to_string()
    }

    /// Returns the index of the node that leads the log group of the file at `path`.
    pub fn find_leader_index(&self, path: &str) -> usize {
        let group = self.cli.read_json(&format!("stat {path}"))["log_group"].as_u64().unwrap();
        let mut index = None;
        wait_until("the log group has a leader", || {
            let status = self.cli.read_json("status");
            let leader = &status["raft_groups"][group as usize]["leader"];
            index = self.nodes().iter().position(|node| *leader == node.name);
            index.is_some()
        });
        index.unwrap()
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

pub fn generate_data(seed: u64, length: usize) -> Bytes {
    let mut data = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    data.into()
}

/// Unlike `assert_eq!`, prints only the first difference.
#[track_caller]
pub fn assert_bytes_equal(actual: &[u8], expected: &[u8]) {
    assert_eq!(actual.len(), expected.len(), "the lengths differ");
    let find_difference = || actual.iter().zip(expected).position(|(left, right)| left != right);
    assert!(actual == expected, "the bytes differ at offset {:?}", find_difference());
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
