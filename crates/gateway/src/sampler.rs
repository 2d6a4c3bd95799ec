//! Polls the status of the cluster, and derives rates and latencies from consecutive polls.
//!
//! All viewers share these polls, so their number does not affect the nodes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_admin::{ClusterStatus, FilePath, collect_cluster_status, find_paths};
use piecelog_client::{Client, FileId, Version};
use piecelog_proto::log::LogGroupStatus;
use piecelog_proto::statistics::{DURATION_BUCKET_COUNT, get_bucket_bound};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::state::GatewayState;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// A poll that started longer ago, as after a pause of the gateway, is not served.
const MAX_STATUS_AGE: Duration = Duration::from_secs(7);
const MAX_SAMPLE_COUNT: usize = 300;
const MAX_HOT_FILE_COUNT: usize = 10;

type BucketCounts = [u64; DURATION_BUCKET_COUNT];

/// The writes to one file during the last interval.
#[derive(Clone, Serialize)]
pub(crate) struct HotFile {
    file_id: FileId,
    #[serde(flatten)]
    path: FilePath,
    version: Version,
    writes_per_second: f64,
    write_bytes_per_second: f64,
}

/// The writes of one interval.
#[derive(Clone, Serialize)]
pub(crate) struct Sample {
    unix_ms: u64,
    /// `None` unless every log group had a leader in both polls.
    writes_per_second: Option<f64>,
    write_bytes_per_second: Option<f64>,
    /// From the arrival of a commit at its leader until the answer. `None` without commits.
    commit_p50_ms: Option<f64>,
    commit_p99_ms: Option<f64>,
}

#[derive(Default)]
pub(crate) struct Sampler {
    status: watch::Sender<Option<Poll>>,
    /// Oldest first.
    samples: Mutex<VecDeque<Sample>>,
    /// Without paths, which are looked up only on demand.
    hot_files: Mutex<Vec<HotFile>>,
}

impl Sampler {
    /// Returns the result of the latest poll, or of the next one if that is outdated.
    pub(crate) async fn get_status(&self) -> Arc<ClusterStatus> {
        let mut receiver = self.status.subscribe();
        if receiver.borrow().as_ref().is_none_or(|poll| poll.time.elapsed() > MAX_STATUS_AGE) {
            receiver.changed().await.expect("the sampler owns the sender");
        }
        receiver.borrow().as_ref().expect("a poll has finished").status.clone()
    }

    pub(crate) fn list_samples(&self) -> VecDeque<Sample> {
        self.samples.lock().clone()
    }

    pub(crate) async fn list_hot_files(&self, client: &Client) -> Vec<HotFile> {
        let files = self.hot_files.lock().clone();
        let paths = find_paths(client, files.iter().map(|file| file.file_id).collect()).await;
        files.into_iter().zip(paths).map(|(file, path)| HotFile { path, ..file }).collect()
    }

    pub(crate) async fn run(&self, state: &GatewayState) {
        let mut previous = self.poll_status(state).await;
        loop {
            tokio::time::sleep_until(previous.time + SAMPLE_INTERVAL).await;
            let current = self.poll_status(state).await;
            let interval = Interval { start: &previous, end: &current };
            self.record_sample(interval.compute_sample(state.get_unix_ms()));
            *self.hot_files.lock() = interval.rank_files();
            previous = current;
        }
    }

    async fn poll_status(&self, state: &GatewayState) -> Poll {
        let time = Instant::now();
        let status = Arc::new(collect_cluster_status(&state.client).await);
        let poll = Poll { time, status };
        self.status.send_replace(Some(poll.clone()));
        poll
    }

    fn record_sample(&self, sample: Sample) {
        let mut samples = self.samples.lock();
        if samples.len() == MAX_SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back(sample);
    }
}

#[derive(Clone)]
struct Poll {
    time: Instant,
    status: Arc<ClusterStatus>,
}

/// Two polls. A group or node counts only if it answered both.
struct Interval<'a> {
    start: &'a Poll,
    end: &'a Poll,
}

impl Interval<'_> {
    fn compute_sample(&self, unix_ms: u64) -> Sample {
        let mut groups = [self.start, self.end]
            .into_iter()
            .flat_map(|poll| poll.status.raft_groups.iter().skip(1));
        let is_complete = groups.all(|group| group.log.as_ref().is_some_and(|log| log.is_leader));
        let sum_rates = |get_counter: fn(&LogGroupStatus) -> u64| {
            let logs = self.list_logs();
            let sum = logs.fold(0.0, |sum, (start, end)| {
                sum + self.compute_rate(get_counter(start), get_counter(end))
            });
            is_complete.then_some(sum)
        };
        let bucket_counts = self.count_commit_durations();
        Sample {
            unix_ms,
            writes_per_second: sum_rates(|log| log.commit_count),
            write_bytes_per_second: sum_rates(|log| log.ingested_bytes),
            commit_p50_ms: estimate_quantile_ms(&bucket_counts, 0.5),
            commit_p99_ms: estimate_quantile_ms(&bucket_counts, 0.99),
        }
    }

    fn rank_files(&self) -> Vec<HotFile> {
        let mut files = Vec::new();
        for (start_log, end_log) in self.list_logs() {
            files.extend(end_log.busy_files.iter().filter_map(|end| {
                let start = start_log.busy_files.iter().find(|start| start.file == end.file)?;
                (end.version > start.version).then(|| HotFile {
                    file_id: end.file,
                    path: FilePath::default(),
                    version: end.version,
                    writes_per_second: self.compute_rate(start.version.0, end.version.0),
                    write_bytes_per_second: self
                        .compute_rate(start.ingested_bytes, end.ingested_bytes),
                })
            }));
        }
        files.sort_by(|left, right| right.writes_per_second.total_cmp(&left.writes_per_second));
        files.truncate(MAX_HOT_FILE_COUNT);
        files
    }

    fn compute_rate(&self, start_value: u64, end_value: u64) -> f64 {
        end_value.saturating_sub(start_value) as f64
            / (self.end.time - self.start.time).as_secs_f64()
    }

    fn list_logs(&self) -> impl Iterator<Item = (&LogGroupStatus, &LogGroupStatus)> {
        let groups = self.start.status.raft_groups.iter().zip(&self.end.status.raft_groups);
        groups.filter_map(|(start, end)| start.log.as_ref().zip(end.log.as_ref()))
    }

    fn count_commit_durations(&self) -> BucketCounts {
        let start_nodes = self.start.status.nodes.iter().filter(|node| node.is_up);
        let start_counts: BTreeMap<_, _> =
            start_nodes.map(|node| (node.id, &node.commits.bucket_counts)).collect();
        let mut totals = BucketCounts::default();
        for node in &self.end.status.nodes {
            let Some(start_counts) = start_counts.get(&node.id) else { continue };
            for (index, total) in totals.iter_mut().enumerate() {
                *total += node.commits.bucket_counts[index].saturating_sub(start_counts[index]);
            }
        }
        totals
    }
}

/// Interpolates linearly within the bucket that holds the quantile.
fn estimate_quantile_ms(bucket_counts: &BucketCounts, quantile: f64) -> Option<f64> {
    let mut rank = bucket_counts.iter().sum::<u64>() as f64 * quantile;
    let mut lower_ms = 0.0;
    for (index, &count) in bucket_counts.iter().enumerate() {
        let upper_ms = get_bucket_bound(index).map_or(lower_ms, |bound| bound.as_secs_f64() * 1e3);
        if count > 0 && rank <= count as f64 {
            return Some(lower_ms + (upper_ms - lower_ms) * rank / count as f64);
        }
        rank -= count as f64;
        lower_ms = upper_ms;
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantile_lies_within_its_bucket() {
        let mut bucket_counts = BucketCounts::default();
        assert_eq!(estimate_quantile_ms(&bucket_counts, 0.5), None);
        (bucket_counts[5], bucket_counts[10]) = (80, 20);
        for (quantile, expected_ms) in [(0.4, 0.768), (0.9, 24.576)] {
            let actual_ms = estimate_quantile_ms(&bucket_counts, quantile).unwrap();
            assert!((actual_ms - expected_ms).abs() < 1e-6, "{actual_ms}");
        }
    }
}
