//! Opens the clusters that releases have written, and verifies every byte of every kept version.
//!
//! `scripts/create_release_fixture.py` creates the archives in `releases/`. Never regenerate one.
#![expect(clippy::unwrap_used, reason = "the helpers of tests fail by panicking")]
#![allow(
    clippy::disallowed_methods,
    reason = "the archives are files, and one test uses real disks"
)]

mod added_fields;
mod migration;
mod signed_urls;
mod simulated_cluster;
mod trees;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use async_trait::async_trait;
use parking_lot::Mutex;
use piecelog_client::{Client, ClientOptions, ErrorKind, Version, VersionSelector, load_config};
use piecelog_proto::FORMAT_VERSION;
use piecelog_proto::namespace::Owner;
use piecelog_rpc::Secret;
use piecelog_runtime::{Environment, Listener, Network, Stream};
use piecelog_server::{Node, NodeConfig, NodeOptions};
use ring::digest::{SHA256, digest};
use serde::Deserialize;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

const ARCHIVE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases");
const LAST_RELEASE: &str = "97b0e16";
const TIMEOUT: Duration = Duration::from_secs(120);

/// The earlier archives record only `versions`.
#[derive(Clone, Default, Deserialize)]
#[serde(default)]
struct Manifest {
    versions: Vec<ExpectedVersion>,
    owners: Vec<ExpectedOwner>,
    tokens: Vec<ExpectedToken>,
    settings: Vec<ExpectedSettings>,
    signed_urls: Vec<signed_urls::ExpectedUrl>,
    /// Each has a selector, and applies once its file is restored.
    trashed_versions: Vec<ExpectedVersion>,
    ended_tags: Vec<trees::EndedTag>,
    quotas: Vec<trees::ExpectedQuota>,
    change_times_ns: BTreeMap<PathBuf, i64>,
}

#[derive(Clone, Deserialize)]
struct ExpectedOwner {
    path: String,
    #[serde(flatten)]
    owner: Owner,
    mode: u16,
}

#[derive(Clone, Deserialize)]
struct ExpectedToken {
    name: String,
    token: Secret,
    is_revoked: bool,
}

#[derive(Clone, Deserialize)]
struct ExpectedSettings {
    max_index_bytes: u64,
    replacement_seconds: u64,
}

#[derive(Clone, Deserialize)]
struct ExpectedVersion {
    /// `PATH` or `PATH@SELECTOR`.
    path: String,
    version: Version,
    sha256: String,
}

/// Maps the addresses in the stored cluster map to free loopback ports.
struct PortMapping {
    system: Environment,
    bound_addresses: Mutex<BTreeMap<String, String>>,
}

#[async_trait]
impl Network for PortMapping {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let address = self.bound_addresses.lock().get(address).cloned();
        self.system.network().connect(&address.ok_or(io::ErrorKind::ConnectionRefused)?).await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let listener = self.system.network().listen("127.0.0.1:0").await?;
        self.bound_addresses.lock().insert(address.to_owned(), listener.get_address()?);
        Ok(listener)
    }
}

fn extract_archive(archive: &Path) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let status = Command::new("tar").arg("-xJf").arg(archive).current_dir(&directory).status();
    assert!(status.unwrap().success());
    directory
}

fn load_manifest(directory: &Path) -> Manifest {
    toml::from_str(&fs::read_to_string(directory.join("expected.toml")).unwrap()).unwrap()
}

/// Runs `scenario` on the cluster in `directory`, and then stops the nodes abruptly.
fn run_cluster(directory: &Path, scenario: impl AsyncFnOnce(&Client)) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let system = Environment::from_current_runtime();
        let mapping = PortMapping { system: system.clone(), bound_addresses: Mutex::default() };
        let environment = system.with_network(Arc::new(mapping));
        let mut nodes = Vec::new();
        for entry in fs::read_dir(directory.join("nodes")).unwrap() {
            let text = fs::read_to_string(entry.unwrap().path()).unwrap();
            let mut config = NodeConfig::from_toml(&text).unwrap();
            config.data_directories[0] = directory.join(&config.data_directories[0]);
            let node = Node::start(environment.clone(), config, NodeOptions::default()).await;
            nodes.push(node.unwrap());
        }
        wait_until_ready(&Vec::from_iter(&nodes)).await;
        let access = load_config(Some(&directory.join("client.toml"))).unwrap();
        let client = Client::connect(environment, access, ClientOptions::default()).await.unwrap();
        scenario(&client).await;
    });
}

async fn wait_until_ready(nodes: &[&Node]) {
    let deadline = Instant::now() + TIMEOUT;
    while let Some(problem) = nodes.iter().flat_map(|node| node.list_problems()).next() {
        assert!(Instant::now() < deadline, "{problem}");
        sleep(Duration::from_millis(50)).await;
    }
}

fn compute_sha256(content: &[u8]) -> String {
    hex::encode(digest(&SHA256, content))
}

async fn verify_versions(client: &Client, manifest: &Manifest) {
    for ExpectedVersion { path, version, sha256 } in &manifest.versions {
        let (file, selector) = client.open_versioned(path, false).await.expect(path);
        let snapshot = file.pin(selector).await.expect(path);
        let content = snapshot.read(0, snapshot.size()).await.expect(path);
        assert_eq!((snapshot.version(), &compute_sha256(&content)), (*version, sha256), "{path}");
    }
}

/// Checks what the workload left in `directory`, other than content.
async fn verify_metadata(client: &Client, directory: &str) {
    let names = client.list(directory).await.unwrap().into_iter().map(|entry| entry.name);
    assert_eq!(Vec::from_iter(names), ["compacted", "empty", "grid", "history", "münchen"]);

    let grid = client.open(&format!("{directory}/grid")).await.unwrap();
    assert_eq!(grid.fence_count(), 1);
    let tags = grid.list_tags().await.unwrap();
    let tags = tags.iter().map(|tag| (tag.name.as_str(), tag.ttl.is_some()));
    assert_eq!(Vec::from_iter(tags), [("step-1", false), ("step-2", true)]);
    let expired = grid.pin(VersionSelector::Number(Version(1))).await;
    assert_eq!(expired.err().unwrap().kind, ErrorKind::VersionExpired);

    // One write splits the image.
    let compacted = client.open(&format!("{directory}/compacted")).await.unwrap();
    let snapshot = compacted.pin(VersionSelector::Latest).await.unwrap();
    assert!(snapshot.count_fragments(0, snapshot.size()).await.unwrap() <= 3);
}

/// Appends to each file, and updates what `manifest` expects of its latest version.
async fn append_to_files(client: &Client, manifest: &mut Manifest) {
    for expected in manifest.versions.iter_mut().filter(|expected| !expected.path.contains('@')) {
        let file = client.open(&expected.path).await.unwrap();
        let content = file.read(0, file.stat().await.unwrap().size).await.unwrap().data;
        file.append("upgraded".into()).await.unwrap();
        expected.version = expected.version.next();
        expected.sha256 = compute_sha256(&[&content[..], b"upgraded"].concat());
    }
}

#[test]
fn released_data_opens_whole_and_accepts_writes() {
    let archives = fs::read_dir(ARCHIVE_DIRECTORY).unwrap();
    for archive in archives.map(|entry| entry.unwrap().path()) {
        eprintln!("opening {archive:?}");
        let temporary_directory = extract_archive(&archive);
        let directory = temporary_directory.path();
        let mut manifest = load_manifest(directory);
        run_cluster(directory, async |client| {
            verify_versions(client, &manifest).await;
            verify_metadata(client, "/snapshot").await;
            verify_metadata(client, "/log").await;
            append_to_files(client, &mut manifest).await;
            assert_eq!(client.router().get_map().format_version, FORMAT_VERSION);
        });
        // The directories now mix what both versions have written.
        run_cluster(directory, async |client| verify_versions(client, &manifest).await);
    }
}
