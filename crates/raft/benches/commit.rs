//! Measures one Raft group of three hosts in one process, on loopback sockets and real files.
//!
//! `cargo bench -p piecelog-raft --bench commit -- --concurrency 1,64,4096`
#![expect(clippy::unwrap_used, reason = "any failure ends the benchmark")]

#[path = "../tests/cluster/node.rs"]
mod node;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use piecelog_proto::NodeId;
use piecelog_proto::codec::DecodeError;
use piecelog_raft::{DigestJob, RaftOptions, Replica, SnapshotChunks, StateMachine};
use piecelog_runtime::Environment;
use tokio::time::Instant;

use self::node::{FOUNDERS, NodeSettings, create_map, start_node};

#[derive(Parser)]
struct Arguments {
    /// The numbers of commands in flight, one run for each.
    #[arg(long, value_delimiter = ',', default_value = "1,16,256,4096")]
    concurrency: Vec<usize>,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    /// The size of each snapshot.
    #[arg(long, default_value_t = 0)]
    snapshot_mib: usize,
    #[arg(long, default_value_t = RaftOptions::default().max_uncommitted_entries)]
    max_uncommitted_entries: u64,
    /// Worker threads per host.
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Passed by Cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

/// Costs nothing to apply, so that the benchmark measures only the replication.
#[derive(Default)]
struct EmptyState {
    snapshot_mib: usize,
}

impl StateMachine for EmptyState {
    type Command = Bytes;
    type Output = ();

    fn apply(&mut self, _: Bytes) {}

    fn create_snapshot(&mut self) -> SnapshotChunks {
        Box::new((0..self.snapshot_mib).map(|_| vec![1; 1 << 20]))
    }

    fn prepare_digest(&self) -> DigestJob {
        Box::new(|| 0)
    }

    fn restore_chunk(&mut self, _: &[u8]) -> Result<(), DecodeError> {
        self.snapshot_mib += 1;
        Ok(())
    }
}

struct Run {
    leader: Replica<EmptyState>,
    end_time: Instant,
    latencies_us: Mutex<Histogram<u64>>,
}

/// Proposes commands of the size of a commit record, one after another.
fn run_client(run: Arc<Run>, start_time: Instant) {
    run.leader.clone().propose(Bytes::from_static(&[7; 47]), move |result| {
        result.unwrap();
        let now = Instant::now();
        if now < run.end_time {
            run.latencies_us.lock().record((now - start_time).as_micros() as u64).unwrap();
            run_client(run, now);
        }
    });
}

fn format_latencies(latencies_us: &Histogram<u64>) -> String {
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies_us.value_at_quantile(quantile));
    format!("p50 {p50} us, p99 {p99} us, p99.9 {p999} us, max {max} us")
}

/// Measures the limit that the disk sets: three threads each overwrite 4 KiB and call fdatasync.
fn measure_disk(directory: &Path) {
    use std::os::unix::fs::FileExt;
    let latencies_us = Mutex::new(Histogram::new(3).unwrap());
    let run_writer = |id| {
        let file = std::fs::File::create(directory.join(format!("probe-{id}"))).unwrap();
        for (is_overwrite, block_index) in (0..2000).map(|index| (index >= 1000, index % 1000)) {
            let start_time = Instant::now();
            file.write_all_at(&[1; 4096], block_index * 4096)
                .and_then(|()| file.sync_data())
                .unwrap();
            if is_overwrite {
                latencies_us.lock().record(start_time.elapsed().as_micros() as u64).unwrap();
            }
        }
    };
    std::thread::scope(|scope| drop(FOUNDERS.map(|id| scope.spawn(move || run_writer(id)))));
    println!("fdatasync: {}", format_latencies(&latencies_us.lock()));
}

fn main() {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir().unwrap();
    measure_disk(directory.path());
    let runtimes = FOUNDERS.map(|_| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(arguments.threads).enable_all().build().unwrap()
    });
    let open_listener =
        async || Environment::from_current_runtime().network().listen("127.0.0.1:0").await;
    let listeners = runtimes.each_ref().map(|runtime| runtime.block_on(open_listener()).unwrap());
    let map = create_map(listeners.iter().map(|listener| listener.get_address().unwrap()));
    let mut nodes = Vec::new();
    for ((id, runtime), listener) in FOUNDERS.into_iter().zip(&runtimes).zip(listeners) {
        let max_uncommitted_entries = arguments.max_uncommitted_entries;
        let settings = NodeSettings {
            is_founder: true,
            id: NodeId(id),
            directory: directory.path().join(id.to_string()),
            map: map.clone(),
            options: RaftOptions { max_uncommitted_entries, ..RaftOptions::default() },
        };
        let start = async {
            start_node::<EmptyState>(Environment::from_current_runtime(), listener, settings).await
        };
        let node = runtime.block_on(start).unwrap();
        node.replicas[0].write_state().snapshot_mib = arguments.snapshot_mib;
        nodes.push(node);
    }

    let leader = &nodes[0].replicas[0];
    runtimes[0].block_on(leader.watch_leadership().wait_for(|state| state.is_leading)).unwrap();
    let duration = Duration::from_secs(arguments.seconds);
    let get_last_index = || nodes[0].host.list_replica_statuses()[0].last_index;
    for concurrency in arguments.concurrency {
        let (start_time, start_index) = (Instant::now(), get_last_index());
        let latencies_us = Mutex::new(Histogram::new(3).unwrap());
        let run =
            Arc::new(Run { leader: leader.clone(), end_time: start_time + duration, latencies_us });
        (0..concurrency).for_each(|_| run_client(run.clone(), start_time));
        std::thread::sleep(duration + Duration::from_millis(500));
        let latencies_us = run.latencies_us.lock();
        println!(
            "{concurrency} in flight: {} commits/s in {} entries/s, {}",
            latencies_us.len() / arguments.seconds,
            (get_last_index() - start_index) / arguments.seconds,
            format_latencies(&latencies_us)
        );
    }
}
