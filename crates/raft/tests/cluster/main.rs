//! Replicates a list of numbers across real sockets and files.
#![cfg(test)]

mod fixture;
mod membership;
mod replication;
mod restart;

use std::path::PathBuf;

use futures::executor::block_on;
use piecelog_proto::codec::{self, DecodeError};
use piecelog_raft::{RaftOptions, SnapshotChunks, StateMachine};

use self::fixture::wait_for_value;

/// Appends each number that exceeds the last, so that a repeated command has no effect.
#[derive(Default)]
struct NumberList(Vec<u64>);

impl StateMachine for NumberList {
    /// The number, and padding.
    type Command = (u64, bytes::Bytes);
    type Output = usize;

    fn apply(&mut self, (number, _): Self::Command) -> usize {
        if self.0.last() < Some(&number) {
            self.0.push(number);
        }
        self.0.len()
    }

    fn create_snapshot(&mut self) -> SnapshotChunks {
        Box::new(self.0.chunks(100).map(codec::encode).collect::<Vec<_>>().into_iter())
    }

    fn restore_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        codec::decode(chunk).map(|numbers: Vec<u64>| self.0.extend(numbers))
    }
}

type Cluster = fixture::Cluster<NumberList>;

/// Starts a cluster that keeps its whole log.
fn start_cluster() -> Cluster {
    let options = RaftOptions { segment_bytes: 1 << 20, ..RaftOptions::default() };
    Cluster::start(options, tempfile::tempdir().unwrap())
}

/// Starts a cluster that truncates its log after a few dozen commands.
fn start_truncating_cluster() -> Cluster {
    let options = RaftOptions {
        segment_bytes: 64 << 10,
        log_bytes: 128 << 10,
        retained_entry_bytes: 0,
        snapshot_frame_bytes: 64,
        ..RaftOptions::default()
    };
    Cluster::start(options, tempfile::tempdir().unwrap())
}

#[track_caller]
fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for_value(description, || condition().then_some(()));
}

impl Cluster {
    fn append_numbers(&self, numbers: std::ops::Range<u64>) {
        for number in numbers {
            wait_until("a commit", || {
                let leader = self.get_replica(self.wait_for_leader());
                block_on(leader.execute((number, vec![0; 200].into()))).is_ok()
            });
        }
    }

    /// Waits until each of `nodes` has exactly the numbers below `count`.
    fn wait_for_numbers(&self, nodes: &[u64], count: u64) {
        for &id in nodes {
            wait_until(&format!("{count} numbers on node {id}"), || {
                self.get_replica(id).read_state().0.iter().copied().eq(0..count)
            });
        }
    }

    /// Returns the paths of the log segments, oldest first.
    fn list_segments(&self, id: u64) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.get_directory(id).join("wal")).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "segment"));
        paths.sort();
        paths
    }
}
