//! Fills the piece stores, and checks how the cluster uses its disks.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use piecelog_client::{ErrorKind, File, VersionSelector};
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::storage::{GetStorageStatus, StorageStatus};
use piecelog_proto::usage::NodeUsage;
use tokio::time::sleep;

use super::{Inspector, POLL_INTERVAL, wait_until};
use crate::cluster::Cluster;
use crate::node::SimulatedNode;

const FILLER_PATH: &str = "/filler";
/// The promised limit for the difference between the utilizations of two nodes.
const MAX_SPREAD: f64 = 0.1;
/// Each writer of a disk, and its cleaner, may keep one volume open.
const MAX_OPEN_VOLUME_COUNT: usize = 7;

/// The file that has filled the stores.
pub(crate) struct Filler {
    file: File,
    content: Vec<u8>,
}

impl Filler {
    /// Returns false if the write failed for lack of space.
    async fn try_write(&mut self, offset: usize, data: Vec<u8>) -> Result<bool> {
        match self.file.write(offset as u64, Bytes::copy_from_slice(&data)).await {
            Err(error) if error.kind == ErrorKind::NoSpace => return Ok(false),
            result => result.context("the filler write failed")?,
        };
        let end = self.content.len().min(offset + data.len());
        self.content.splice(offset..end, data);
        Ok(true)
    }

    /// Overwrites the file from its end, and repeats each write until there is space for it.
    pub(crate) async fn rewrite_content(&mut self, write_bytes: usize) -> Result<()> {
        for offset in (0..self.content.len()).step_by(write_bytes).rev().take(16) {
            while !self.try_write(offset, vec![offset as u8; write_bytes]).await? {
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    pub(crate) async fn check_content(&self) -> Result<()> {
        let result = self.file.read(0, self.content.len() as u64).await;
        let data = result.context("the filler read failed")?.data;
        ensure!(data == self.content, "the filler has wrong content");
        Ok(())
    }
}

impl Inspector {
    /// Writes `write_bytes` at each multiple of `stride_bytes` until no group has space. Every
    /// version is pinned until then, so that the stores fill up however fast they reclaim. Without
    /// `bytes_per_second`, there is no pause between the writes.
    pub(crate) async fn fill_stores(
        &self,
        write_bytes: usize,
        stride_bytes: usize,
        bytes_per_second: Option<f64>,
    ) -> Result<Filler> {
        let file = self.client.create(FILLER_PATH, false).await?;
        let (mut filler, mut snapshots) = (Filler { file, content: Vec::new() }, Vec::new());
        let generate_data =
            || self.environment.generate_random().to_le_bytes().repeat(write_bytes / 8);
        while filler.try_write(snapshots.len() * stride_bytes, generate_data()).await? {
            snapshots.push(filler.file.pin(VersionSelector::Latest).await?);
            if let Some(bytes_per_second) = bytes_per_second {
                sleep(Duration::from_secs_f64(write_bytes as f64 / bytes_per_second)).await;
            }
        }
        tracing::info!(write_count = snapshots.len(), write_bytes, "the stores are full");
        Ok(filler)
    }

    pub(crate) async fn remove_filler_file(&self) -> Result<()> {
        Ok(self.client.remove(FILLER_PATH).await?)
    }

    /// Returns the status of each storage node, by name.
    pub(crate) async fn fetch_storage_statuses(&self) -> Result<BTreeMap<String, StorageStatus>> {
        let mut statuses = BTreeMap::new();
        for (&node, info) in &self.client.router().get_map().nodes {
            if info.roles.storage {
                statuses
                    .insert(info.name.clone(), self.call_node(node, GetStorageStatus {}).await?);
            }
        }
        Ok(statuses)
    }

    pub(crate) async fn wait_for_stores_below(&self, max_used_bytes: u64) -> Result<()> {
        wait_until("the stores have reclaimed their garbage", async || {
            for (name, status) in self.fetch_storage_statuses().await? {
                ensure!(status.used_bytes <= max_used_bytes, "{name}: {status:?}");
            }
            Ok(())
        })
        .await
    }

    /// Waits until the utilizations are within [`MAX_SPREAD`], and the filler is fully redundant. That
    /// must hold for one sample, and for the means of the samples within `window`.
    pub(crate) async fn check_balance(&self, cluster: &Cluster, window: Duration) -> Result<()> {
        let sample_count = (window.div_duration_f64(POLL_INTERVAL) as usize).max(1);
        let (samples, has_balanced_sample) = (RefCell::new(Vec::new()), Cell::new(false));
        wait_until("the stores are balanced", async || {
            let map = self.fetch_map(cluster).await?;
            let statuses = self.fetch_storage_statuses().await?;
            let (mut usages, mut sample) = (Vec::new(), Vec::new());
            for node in cluster.list_nodes().iter().filter(|node| node.config.roles.storage) {
                let status = statuses.get(&node.config.name).context("a node has not joined")?;
                let usage = measure_verified_usage(node, status)?;
                let [lower_bound, upper_bound] = compute_length_bounds(node, status)?;
                sample.push([usage.compute_utilization(), lower_bound, upper_bound]);
                usages.push(usage);
            }
            let mut samples = samples.borrow_mut();
            samples.push(sample);
            if !has_balanced_sample.get() {
                check_spread(&samples[samples.len() - 1..])
                    .with_context(|| format!("no sample is balanced: {usages:?}"))?;
                has_balanced_sample.set(super::check_map(&map, cluster).is_ok());
            }
            let first_index = samples.len().checked_sub(sample_count).context("too few samples")?;
            check_spread(&samples[first_index..]).with_context(|| format!("{usages:?}"))?;
            super::check_map(&map, cluster)
        })
        .await?;
        self.check_path_replication(FILLER_PATH).await
    }

    pub(crate) async fn wait_for_disk_report(
        &self,
        node: &SimulatedNode,
        directory: &str,
    ) -> Result<()> {
        wait_until("the status reports the failed disk", async || {
            let problems = piecelog_admin::collect_cluster_status(&self.client).await.problems;
            let names_disk =
                |text: &String| text.contains(directory) && text.contains(&node.config.name);
            ensure!(problems.iter().any(names_disk), "the problems are {problems:?}");
            Ok(())
        })
        .await
    }
}

/// Bounds the utilization by the lengths of the pieces and the configured capacity, which do not
/// depend on the usage reports.
fn compute_length_bounds(node: &SimulatedNode, status: &StorageStatus) -> Result<[f64; 2]> {
    let capacity_bytes = node.get_capacity_bytes().context("a store has no capacity")? as f64;
    // The status omits the padding, which is below one chunk per piece.
    let padding = [0, status.piece_count * CHUNK_BYTES as u64];
    Ok(padding.map(|bytes| (status.piece_bytes + bytes) as f64 / capacity_bytes))
}

/// Each sample has three values per node. Returns the means of each value, by node.
fn compute_means(samples: &[Vec<[f64; 3]>]) -> [Vec<f64>; 3] {
    std::array::from_fn(|value_index| {
        let compute_mean = |node_index: usize| {
            let values = samples.iter().map(|sample| sample[node_index][value_index]);
            values.sum::<f64>() / samples.len() as f64
        };
        (0..samples[0].len()).map(compute_mean).collect()
    })
}

fn check_spread(samples: &[Vec<[f64; 3]>]) -> Result<()> {
    let [shares, lower_bounds, upper_bounds] = compute_means(samples);
    ensure!(is_within_spread(&shares, &shares), "the utilizations are {shares:.3?}");
    ensure!(
        is_within_spread(&lower_bounds, &upper_bounds),
        "the utilizations are between {lower_bounds:.3?} and {upper_bounds:.3?}"
    );
    Ok(())
}

fn is_within_spread(lower_bounds: &[f64], upper_bounds: &[f64]) -> bool {
    let least_upper_bound = upper_bounds.iter().copied().fold(1.0, f64::min);
    lower_bounds.iter().all(|bound| bound - least_upper_bound <= MAX_SPREAD)
}

/// Returns the usage that the node reports for placement, unless `status` or the configured capacity
/// contradicts it.
fn measure_verified_usage(node: &SimulatedNode, status: &StorageStatus) -> Result<NodeUsage> {
    let usage = node.measure_usage().context("a node is not running")?;
    let capacity_bytes = node.get_capacity_bytes().context("a store has no capacity")?;
    // The two reserved segments take at most a quarter of the smallest simulated store.
    let capacity_range = capacity_bytes * 3 / 4..=capacity_bytes;
    // The shares of a split group lose less than a byte per piece, and padding adds less than a chunk.
    let stored_range = status.piece_bytes.saturating_sub(status.piece_count)
        ..=status.piece_bytes + status.piece_count * CHUNK_BYTES as u64;
    ensure!(
        capacity_range.contains(&usage.capacity_bytes)
            && stored_range.contains(&usage.group_bytes.values().sum()),
        "{usage:?} contradicts {status:?} or the capacity of {capacity_bytes} bytes"
    );
    Ok(usage)
}

/// Checks that a store without pieces has removed its volumes, apart from the open ones.
pub(super) fn check_volumes_removed(node: &SimulatedNode) -> Result<()> {
    let mut files = node.machine.disk().list_files();
    files.retain(|(path, _)| {
        path.extension().is_some_and(|extension| extension == "volume" || extension == "retired")
    });
    let max_count = MAX_OPEN_VOLUME_COUNT * node.config.data_directories.len();
    ensure!(files.len() <= max_count, "{} keeps {files:?}", node.config.name);
    Ok(())
}
