//! Two runs of `node recover`, each after the loss of two log disks.
//!
//! A recovery discards acknowledged writes, which the history checker would report. This episode
//! therefore has a cluster, a workload and a model of its own. The model requires that:
//!
//! - no version number of a file ever has two contents, and no read returns other bytes;
//! - each version and tag that the survivor knew stays readable, although it was overwritten,
//!   untagged or compacted in the survivor's absence;
//! - no write is acknowledged while one log disk exists;
//! - a recovery of the root group ends all tokens, and any other recovery ends none;
//! - the root group and the log groups agree afterwards, as [`tree_model`] describes.

mod tree_model;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use piecelog_check::CheckReport;
use piecelog_client::{Client, ClientOptions, ClusterAccess, ErrorKind, File, Version};
use piecelog_proto::cluster::{NodeRoles, REPLICA_COUNT};
use piecelog_proto::publication::NewTag;
use piecelog_proto::{GroupId, Role};
use piecelog_runtime::Environment;
use piecelog_sim_platform::{DiskImage, Random};
use tokio::time::sleep;

use self::tree_model::TreeModel;
use super::STORAGE_ROLE;
use crate::cluster::Cluster;
use crate::inspector::wait_until;
use crate::node::SimulatedNode;
use crate::parameters::generate_client_options;

const LOG_ROLE: NodeRoles = NodeRoles { storage: false, log: true };
const PATHS: [&str; 3] = ["/a", "/b", "/c"];
const FILE_BYTES: usize = 32 << 10;
const TAG_NAME: &str = "step";

pub(crate) fn generate_roles(random: &Random, is_coded: bool) -> Vec<NodeRoles> {
    let storage_count = if is_coded { 6 } else { 3 };
    [vec![LOG_ROLE; random.choose_value(&[3, 3, 4, 5])], vec![STORAGE_ROLE; storage_count]].concat()
}

pub(crate) async fn run_recoveries(cluster: &Cluster) -> Result<CheckReport> {
    let mut operator = Operator {
        cluster,
        environment: cluster.simulation.add_machine("operator").start_process(),
        access: cluster.clients.access.clone(),
        contents: BTreeMap::new(),
        tree: TreeModel::default(),
        report: CheckReport::default(),
        has_restarted_survivor: false,
    };
    let mut log_nodes = cluster.list_nodes();
    log_nodes.retain(|node| node.config.roles.log);
    let client = operator.connect_client().await?;
    for path in PATHS {
        client.create(path, false).await?;
    }
    operator.replace_contents().await?;
    let random = cluster.random();
    log_nodes.sort_by_cached_key(|_| random.generate_bits());
    let image = operator.lose_majority(&log_nodes).await.context("in the first recovery")?;
    if log_nodes.len() == REPLICA_COUNT && random.sample_bool(0.6) {
        tracing::info!("repeating the recovery from a copy of the survivor");
        let may_leak = operator.has_restarted_survivor;
        replace_disk(&log_nodes[0], image);
        operator.recover_groups(&log_nodes).await.context("in the repeated recovery")?;
        // The first recovery has released the pieces that only the copy refers to.
        operator.tree.remove_directory(&operator.connect_client().await?).await?;
        operator.replace_contents().await?;
        operator.write_randomly().await?;
        if may_leak {
            // Known issue: `a_repeated_recovery_reclaims_the_pieces_of_two_lost_epochs`.
            return Ok(operator.report);
        }
    } else {
        log_nodes.sort_by_cached_key(|_| random.generate_bits());
        operator.lose_majority(&log_nodes).await.context("in the second recovery")?;
    }
    operator.check_reclamation().await?;
    Ok(operator.report)
}

fn replace_disk(node: &SimulatedNode, image: DiskImage) {
    node.cut_power();
    node.machine.disk().restore_files(image);
}

struct Operator<'a> {
    cluster: &'a Cluster,
    environment: Environment,
    access: ClusterAccess,
    /// The content of every version that was ever acknowledged, including the lost ones.
    contents: BTreeMap<(&'static str, Version), Vec<u8>>,
    tree: TreeModel,
    report: CheckReport,
    has_restarted_survivor: bool,
}

impl Operator<'_> {
    async fn connect_with(&self, access: ClusterAccess) -> piecelog_client::Result<Client> {
        let timeout = Duration::from_secs(30);
        let options = ClientOptions { timeout, ..generate_client_options(self.cluster.random()) };
        Client::connect(self.environment.clone(), access, options).await
    }

    async fn connect_client(&self) -> Result<Client> {
        Ok(self.connect_with(self.access.clone()).await?)
    }

    /// Stops `nodes[0]`, changes the files, and then recovers from the loss of the next two nodes.
    /// Returns the disk of `nodes[0]` from before the recovery.
    async fn lose_majority(&mut self, nodes: &[Rc<SimulatedNode>]) -> Result<DiskImage> {
        let known_versions = self.write_randomly().await?;
        self.wait_until_ready().await?;
        sleep(Duration::from_secs(1)).await;
        self.tree.record_replication(&self.connect_client().await?).await?;
        nodes[0].cut_power();
        let image = nodes[0].machine.disk().copy_files();
        self.write_randomly().await?;
        // Retention, compaction and reclamation all act within this time.
        sleep(Duration::from_secs(self.cluster.random().choose_value(&[0, 5, 40]))).await;
        self.recover_groups(nodes).await?;

        let client = self.connect_client().await?;
        self.tree.check_state(&client).await?;
        for (path, known_version) in PATHS.into_iter().zip(known_versions) {
            for name in [path.to_owned(), format!("{path}@{TAG_NAME}")] {
                let snapshot = client.pin(&name).await.with_context(|| name.clone())?;
                let data = snapshot.read(0, FILE_BYTES as u64).await.context(name)?;
                self.check_content(path, snapshot.version(), &data)?;
            }
            let version = client.stat(path).await?.version;
            ensure!(version >= known_version, "{path} went back from {known_version} to {version}");
        }
        self.write_randomly().await?;
        Ok(image)
    }

    async fn recover_groups(&mut self, nodes: &[Rc<SimulatedNode>]) -> Result<()> {
        let (random, lost_nodes) = (self.cluster.random(), &nodes[1..REPLICA_COUNT]);
        let names = Vec::from_iter(lost_nodes.iter().map(|node| node.config.name.clone()));
        lost_nodes.iter().for_each(|node| replace_disk(node, DiskImage::default()));
        nodes[0].start_process();
        let has_early_substitutes = nodes.len() == REPLICA_COUNT && random.sample_bool(0.5);
        if has_early_substitutes {
            lost_nodes.iter().for_each(|node| node.start_process());
        }
        self.cluster.set_message_fault_rate(random.choose_value(&[0.0, 0.05]));
        let recovery =
            piecelog_admin::recover_groups(&self.connect_client().await?, &names).await?;
        tracing::info!(groups = ?recovery.groups, "recovered");
        let has_ended_tokens = recovery.admin_token.is_some();
        ensure!(has_ended_tokens == recovery.groups.contains(&GroupId::ROOT), "{recovery:?}");
        let old_access = self.access.clone();
        self.access.token = recovery.admin_token.unwrap_or(old_access.token.clone());
        if random.sample_bool(0.3) {
            self.has_restarted_survivor = true;
            nodes[0].cut_power();
            nodes[0].start_process();
        }
        if nodes.len() == REPLICA_COUNT && !has_early_substitutes {
            let file = self.connect_client().await?.open(PATHS[0]).await?;
            let result = file.write(0, "unsafe".into()).await.map_err(|error| error.kind);
            ensure!(result.is_err(), "a write with one log disk gave {result:?}");
        }
        lost_nodes.iter().for_each(|node| node.start_process());
        self.wait_until_ready().await?;
        self.cluster.set_message_fault_rate(0.0);
        let refusal = self.connect_with(old_access).await.err().map(|error| error.kind);
        ensure!(
            refusal == has_ended_tokens.then_some(ErrorKind::PermissionDenied),
            "the old token gave {refusal:?} after the recovery of {:?}",
            recovery.groups
        );
        let (client, name) = (self.connect_client().await?, random.generate_bits().to_string());
        self.access.token = piecelog_admin::create_token(&client, name, Role::Admin, None).await?;
        Ok(())
    }

    async fn wait_until_ready(&self) -> Result<()> {
        wait_until("all nodes are ready", async || {
            for node in self.cluster.list_nodes() {
                let problems = node.list_problems();
                ensure!(problems.is_empty(), "{}: {problems:?}", node.config.name);
            }
            let status =
                piecelog_admin::collect_cluster_status(&self.connect_client().await?).await;
            ensure!(status.problems.is_empty(), "{:?}", status.problems);
            Ok(())
        })
        .await
    }

    async fn replace_contents(&mut self) -> Result<()> {
        let client = self.connect_client().await?;
        for path in PATHS {
            let file = client.open(path).await?;
            self.write_range(path, &file, &mut vec![0; FILE_BYTES], 0..FILE_BYTES).await?;
        }
        Ok(())
    }

    /// Overwrites and reads parts of each file, moves its tag, and returns the latest versions.
    async fn write_randomly(&mut self) -> Result<Vec<Version>> {
        let (client, random) = (self.connect_client().await?, self.cluster.random());
        let mut versions = Vec::new();
        for path in PATHS {
            let file = client.open(path).await?;
            let mut content = self.read_latest(path, &file).await?;
            for index in 0..random.sample_range(6..40) {
                let start = random.sample_range(0..FILE_BYTES);
                let end = FILE_BYTES.min(start + random.sample_range(1..6000));
                self.write_range(path, &file, &mut content, start..end).await?;
                if index == 5 {
                    let tag = NewTag { name: TAG_NAME.into(), replace: true, ..NewTag::default() };
                    file.add_tag(tag, Default::default()).await?;
                }
                // Reads make the fragmented blocks due for compaction.
                content = self.read_latest(path, &file).await?;
            }
            versions.push(file.stat().await?.version);
        }
        self.tree.change_randomly(&client, random).await?;
        client.close().await;
        Ok(versions)
    }

    async fn write_range(
        &mut self,
        path: &'static str,
        file: &File,
        content: &mut [u8],
        range: std::ops::Range<usize>,
    ) -> Result<()> {
        let pattern = self.cluster.random().generate_bits().to_le_bytes();
        let data = Vec::from_iter(pattern[..7].iter().copied().cycle().take(range.len()));
        content[range.clone()].copy_from_slice(&data);
        let version = file.write(range.start as u64, data.into()).await?;
        let previous = self.contents.insert((path, version), content.to_vec());
        ensure!(previous.is_none(), "version {version} of {path} was acknowledged twice");
        self.report.acknowledged_write_count += 1;
        Ok(())
    }

    async fn read_latest(&mut self, path: &'static str, file: &File) -> Result<Vec<u8>> {
        let result = file.read(0, FILE_BYTES as u64).await.context(path)?;
        self.check_content(path, result.version, &result.data)?;
        Ok(result.data.into())
    }

    fn check_content(&mut self, path: &'static str, version: Version, data: &[u8]) -> Result<()> {
        let expected = self.contents.get(&(path, version));
        ensure!(expected.is_some_and(|bytes| bytes == data), "{path}@{version} has wrong content");
        self.report.verified_read_count += 1;
        Ok(())
    }

    /// The pieces of the lost writes must be reclaimed like all others.
    async fn check_reclamation(&mut self) -> Result<()> {
        let client = self.connect_client().await?;
        for path in PATHS {
            client.remove(path).await?;
        }
        self.tree.remove_directory(&client).await?;
        client.empty_trash("/").await?;
        wait_until("all pieces are reclaimed", async || {
            for usage in self.cluster.list_nodes().iter().filter_map(|node| node.measure_usage()) {
                ensure!(usage.group_bytes.values().all(|&bytes| bytes == 0), "{usage:?}");
            }
            Ok(())
        })
        .await
    }
}
