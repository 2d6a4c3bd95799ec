//! The recent requests of clients, by token, machine and file.

use std::ops::AddAssign;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{FileId, define_methods};

define_methods! {
    145, Reader: GetLoad => NodeLoad;
}

/// Returns the requests that clients have sent to the recipient in about the last 10 s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLoad {}

/// Each list has only the busiest keys, but `total` includes all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeLoad {
    pub total: Load,
    pub tokens: Vec<(Arc<str>, Load)>,
    pub machines: Vec<(Arc<str>, Load)>,
    /// Only commits and read plans name a file, so `read_bytes` is 0.
    pub files: Vec<(FileId, Load)>,
}

/// Amounts in a period, or per second. Each attempt of a request counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// Requests of every method.
    pub requests: f64,
    pub writes: f64,
    pub write_bytes: f64,
    /// Requests for a read plan.
    pub reads: f64,
    /// What clients fetch from storage nodes.
    pub read_bytes: f64,
}

impl Load {
    /// Orders loads by their approximate cost, in which a request equals 16 KiB.
    pub fn estimate_cost(&self) -> f64 {
        self.requests + (self.write_bytes + self.read_bytes) / 16_384.0
    }

    #[must_use]
    pub fn scale(self, factor: f64) -> Self {
        Self {
            requests: self.requests * factor,
            writes: self.writes * factor,
            write_bytes: self.write_bytes * factor,
            reads: self.reads * factor,
            read_bytes: self.read_bytes * factor,
        }
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        self.requests += other.requests;
        self.writes += other.writes;
        self.write_bytes += other.write_bytes;
        self.reads += other.reads;
        self.read_bytes += other.read_bytes;
    }
}

/// Adds up the loads of each key, and returns the `max_count` costliest, in descending order.
pub fn rank_loads<K: Ord>(
    loads: impl IntoIterator<Item = (K, Load)>,
    max_count: usize,
) -> Vec<(K, Load)> {
    let mut sums = std::collections::BTreeMap::<K, Load>::new();
    loads.into_iter().for_each(|(key, load)| *sums.entry(key).or_default() += load);
    let mut sums = Vec::from_iter(sums);
    sums.sort_by(|(_, left), (_, right)| right.estimate_cost().total_cmp(&left.estimate_cost()));
    sums.truncate(max_count);
    sums
}
