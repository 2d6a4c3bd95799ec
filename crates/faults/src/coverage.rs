//! Adds up the nodes' volume counters across restarts, which shows what a run has exercised.

use std::collections::BTreeMap;
use std::fmt;

use bytesize::ByteSize;
use piecelog_admin::ClusterStatus;
use piecelog_proto::disks::VolumeCounters;

/// The totals are lower bounds, because a node loses what it has counted since the last sample.
#[derive(Default)]
pub struct Coverage {
    samples_by_directory: BTreeMap<String, [u64; 4]>,
    totals: [u64; 4],
}

impl Coverage {
    pub fn add_sample(&mut self, status: &ClusterStatus) {
        for disk in status.nodes.iter().flat_map(|node| &node.disks) {
            let VolumeCounters { shard_bytes, released_bytes, reused_bytes, trimmed_bytes } =
                disk.volumes;
            let sample = [shard_bytes, released_bytes, reused_bytes, trimmed_bytes];
            let previous = self.samples_by_directory.insert(disk.directory.clone(), sample);
            for (index, total) in self.totals.iter_mut().enumerate() {
                let increase = sample[index].checked_sub(previous.unwrap_or_default()[index]);
                *total += increase.unwrap_or(sample[index]);
            }
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [shards, released, reused, trimmed] = self.totals.map(ByteSize);
        write!(
            formatter,
            "{shards} of shards, {released} released, {reused} reused, {trimmed} trimmed"
        )
    }
}
