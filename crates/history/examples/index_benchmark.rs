//! Measures the log state machine alone, on one thread and in simulated time.
//!
//! It commits random writes to one file, then times reads, a snapshot, compaction, a clone and a
//! restore. Run it with `cargo run --release -p piecelog-history --example index_benchmark`.

#![allow(clippy::disallowed_methods, clippy::unwrap_used)]

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clap::Parser;
use piecelog_history::{Command, DeadChunkFinder, HistoryOptions, LogState};
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::log::{
    AcquirePin, Change, Commit, CommitImage, FileStatus, RequestHeader, VersionSelector,
};
use piecelog_proto::record::{Record, Run, UploadedPiece};
use piecelog_proto::{
    ByteRange, FileId, FileKey, GroupId, LeaseId, Sequence, StorageGroupId, StridedRange, Version,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rangemap::RangeSet;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FILE: FileKey = FileKey { group: GroupId(1), id: FileId(1) };
const CLOCK_INTERVAL_MS: u64 = 50;
const LARGE_RUN_COUNT: u64 = 1 << 18;
const STORAGE_GROUP_COUNT: u32 = 16;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "200GB")]
    file_size: ByteSize,
    /// The length of each row of a write.
    #[arg(long, default_value = "40KB")]
    write_size: ByteSize,
    /// The rows of each write, with a stride of four times their length.
    #[arg(long, default_value_t = 1)]
    row_count: u32,
    #[arg(long, default_value_t = 5_000_000)]
    commit_count: u64,
    /// Commits per simulated second.
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
    #[arg(long, default_value_t = 60)]
    retention_seconds: u64,
    #[arg(long, default_value_t = 12_000)]
    lease_count: usize,
    /// Offsets are a uniform fraction of the file raised to this power.
    #[arg(long, default_value_t = 1)]
    skew: i32,
    /// Compact one block per this many commits, and time the release of a pin of a middle version.
    #[arg(long)]
    image_interval: Option<u64>,
}

struct Benchmark {
    arguments: Arguments,
    state: LogState,
    rng: SmallRng,
    next_sequences: Vec<u64>,
    clock_durations: Vec<Duration>,
}

impl Benchmark {
    fn new(arguments: Arguments) -> Self {
        let mut state = LogState::new(FILE.group, HistoryOptions::default());
        state.apply(Command::RaiseFeatureLevel { level: piecelog_proto::FORMAT_VERSION }).unwrap();
        let window = Duration::from_secs(arguments.retention_seconds);
        let retention = RetentionPolicy { window, ..RetentionPolicy::default() };
        state.apply(Command::CreateFile { file: FILE.id, retention }).unwrap();
        let open_lease = |_| {
            state
                .apply(Command::OpenLease {
                    needs_linked_files: false,
                    caller: None,
                    client: String::new(),
                    secret: None,
                    retry_timeout: Duration::ZERO,
                })
                .map(|_| 0)
                .unwrap()
        };
        let next_sequences = (0..arguments.lease_count).map(open_lease).collect();
        let rng = SmallRng::seed_from_u64(1);
        Self { arguments, state, rng, next_sequences, clock_durations: Vec::new() }
    }

    fn get_status(&self) -> FileStatus {
        self.state.get_file_status(FILE.id).unwrap()
    }

    fn choose_offset(&mut self) -> u64 {
        let fraction = self.rng.random::<f64>().powi(self.arguments.skew);
        (fraction * (self.arguments.file_size.0 - self.arguments.write_size.0) as f64) as u64
    }

    /// Returns a request of a random lease, which settles the lease's earlier sequences.
    fn create_request(&mut self, runs: &[StridedRange]) -> (RequestHeader, Record) {
        let lease_index = self.rng.random_range(0..self.next_sequences.len());
        let sequence = Sequence(self.next_sequences[lease_index]);
        self.next_sequences[lease_index] += 2;
        let header = RequestHeader {
            lease: LeaseId(lease_index as u64 + 1).into(),
            sequence: sequence.next(),
            settled: std::iter::once(Sequence(0)..sequence).collect(),
        };
        let storage_group = StorageGroupId(self.rng.random_range(0..STORAGE_GROUP_COUNT));
        let (mut record, mut length) = (Record::default(), 0);
        for &rows in runs {
            record.runs.push(Run { rows, piece_index: 0, piece_offset: length });
            length += rows.count_bytes() as u32;
        }
        record.pieces.push(UploadedPiece { sequence, storage_group, length });
        (header, record)
    }

    fn create_commit(&mut self, create_change: impl FnOnce(Record) -> Change) -> Command {
        let (length, count) = (self.arguments.write_size.0, self.arguments.row_count);
        let rows = StridedRange { offset: self.choose_offset(), length, stride: 4 * length, count };
        let (header, record) = self.create_request(&[rows]);
        Command::Commit(Commit {
            header,
            file: FILE,
            fence_count: 0,
            change: create_change(record),
        })
    }

    fn time_command(&mut self, command: Command) -> Duration {
        measure_time(|| self.state.apply(command).unwrap()).1
    }

    fn advance_clock(&mut self, elapsed_ms: u64) {
        let now_ms = self.state.get_clock_ms() + elapsed_ms;
        loop {
            let duration = self.time_command(Command::AdvanceClock {
                now_ms,
                unix_ms: now_ms,
                applied_commit_count: self.state.get_commit_count(),
            });
            self.clock_durations.push(duration);
            if !self.state.has_maintenance_backlog() {
                return;
            }
        }
    }

    fn time_writes(&mut self, count: u64) -> Duration {
        let create_write = |record| Change::Write { record, if_unchanged_since: None };
        let batch: Vec<_> = (0..count).map(|_| self.create_commit(create_write)).collect();
        let apply = |command| _ = self.state.apply(command).unwrap();
        measure_time(|| batch.into_iter().for_each(apply)).1
    }

    fn measure_commits(&mut self) {
        let batch_length = self.arguments.rate * CLOCK_INTERVAL_MS / 1000;
        let mut commit_duration = Duration::ZERO;
        let batch_count = self.arguments.commit_count / batch_length;
        let mut finder = DeadChunkFinder::new(BLOCK_BYTES as u32, CHUNK_BYTES as u32);
        let mut round_durations = Vec::new();
        self.state.set_change_recording(true);
        for batch_index in 0..batch_count {
            if (batch_index * CLOCK_INTERVAL_MS).is_multiple_of(1000) {
                let (changes, snapshot) =
                    (self.state.take_changes(), self.state.create_index_snapshot());
                round_durations
                    .push(measure_time(|| finder.find_dead_chunks(&snapshot, [changes])).1);
            }
            if let Some(image_interval) = self.arguments.image_interval {
                if batch_index == batch_count / 2 {
                    self.pin_latest_version();
                }
                for _ in 0..batch_length / image_interval {
                    let start = self.choose_offset() / BLOCK_BYTES * BLOCK_BYTES;
                    self.commit_image(start);
                }
            }
            commit_duration += self.time_writes(batch_length);
            self.advance_clock(CLOCK_INTERVAL_MS);
        }
        self.state.set_change_recording(false);
        print_distribution("dead chunks of one second", round_durations);
        let commit_count = self.get_status().version.0 as u32;
        let pruning = self.clock_durations.iter().sum::<Duration>() / commit_count;
        println!("commit: {:.2?} plus {pruning:.2?} of pruning", commit_duration / commit_count);
        print_distribution("clock command", std::mem::take(&mut self.clock_durations));
    }

    fn measure_reads(&mut self) {
        let status = self.get_status();
        let oldest_versions =
            [("latest", status.version), ("any", status.oldest_contiguous_version)];
        for (label, oldest_version) in oldest_versions {
            let durations = (0..10_000).map(|_| {
                let version = Version(self.rng.random_range(oldest_version.0..=status.version.0));
                let selector = VersionSelector::Number(version);
                let range = ByteRange::from_offset(self.choose_offset(), BLOCK_BYTES).unwrap();
                measure_time(|| self.state.resolve_read(FILE.id, &selector, &[range]).unwrap()).1
            });
            print_distribution(&format!("resolve 1 MiB, {label} version"), durations.collect());
        }
    }

    fn print_memory(&self) {
        let estimate = ByteSize(self.state.get_status().index_bytes);
        let resident = ByteSize(memory_stats::memory_stats().unwrap().physical_mem as u64);
        println!("index: estimated {estimate}, process resident {resident}");
    }

    fn measure_snapshot(&self) {
        let (snapshot, capture) = measure_time(|| self.state.create_snapshot());
        let (chunks, encoding) = measure_time(|| snapshot.collect::<Vec<_>>());
        let size = ByteSize(chunks.iter().map(|chunk| chunk.len() as u64).sum());
        let mut restored = LogState::new(FILE.group, HistoryOptions::default());
        let restore_chunk = |chunk: Vec<u8>| restored.restore_chunk(&chunk).unwrap();
        let decoding = measure_time(|| chunks.into_iter().for_each(restore_chunk)).1;
        let validation = measure_time(|| restored.validate_snapshot().unwrap()).1;
        println!(
            "snapshot: {size}, capture {capture:.1?}, encode {encoding:.1?}, load {decoding:.1?}, \
             validate {validation:.1?}"
        );
    }

    /// Returns the parts of `range` that are not holes.
    fn list_extents(&self, range: ByteRange) -> Vec<StridedRange> {
        let plan = self.state.resolve_read(FILE.id, &VersionSelector::Latest, &[range]).unwrap();
        let rows = plan
            .runs
            .iter()
            .flat_map(|run| (0..run.rows.count).map(|index| run.rows.get_row(index)));
        let extents: RangeSet<u64> = rows.map(|row| row.start..row.end).collect();
        extents.into_iter().map(|extent| ByteRange::new(extent.start, extent.end).into()).collect()
    }

    fn get_pin_lease(&self) -> LeaseId {
        LeaseId(self.arguments.lease_count as u64 + 1)
    }

    fn pin_latest_version(&mut self) {
        self.time_command(Command::OpenLease {
            needs_linked_files: false,
            caller: None,
            client: String::new(),
            secret: None,
            retry_timeout: Duration::ZERO,
        });
        let (lease, settled) = (self.get_pin_lease(), Default::default());
        let header = RequestHeader { lease: lease.into(), sequence: Sequence(0), settled };
        let selector = VersionSelector::Latest;
        self.time_command(Command::AcquirePin(AcquirePin { header, file: FILE, selector }));
    }

    /// An open snapshot makes every change a copy.
    fn measure_pin_release(&mut self) {
        let _snapshot = self.state.create_snapshot();
        self.time_command(Command::EndLeases { leases: vec![self.get_pin_lease().into()] });
        println!("commit after a pin release: {:.2?}", self.time_writes(10_000) / 10_000);
        self.advance_clock(1000);
        print_distribution("  its clock commands", std::mem::take(&mut self.clock_durations));
    }

    fn commit_image(&mut self, start: u64) -> Duration {
        let FileStatus { version, size, .. } = self.get_status();
        let range = ByteRange::new(start.min(size), size.min(start + BLOCK_BYTES));
        if range.is_empty() {
            return Duration::ZERO;
        }
        let (header, record) = self.create_request(&self.list_extents(range));
        let image = CommitImage {
            header,
            file: FILE,
            version,
            cleared: vec![range],
            record,
            copies: vec![],
        };
        self.time_command(Command::CommitImage(image))
    }

    fn measure_compaction(&mut self) {
        let durations = (0..self.get_status().size).step_by(BLOCK_BYTES as usize).map(|start| {
            self.advance_clock(1);
            self.commit_image(start)
        });
        print_distribution("image of one block", durations.collect());
        self.advance_clock(self.arguments.retention_seconds * 1000);
        print_distribution("clock command", std::mem::take(&mut self.clock_durations));
    }

    /// Times versions of many separate runs, in 256 blocks and all over the file.
    fn measure_large_commits(&mut self) {
        for spacing in [1024, self.arguments.file_size.0 / LARGE_RUN_COUNT] {
            let create_run = |index| ByteRange::new(index * spacing, index * spacing + 8).into();
            let (header, record) =
                self.create_request(&Vec::from_iter((0..LARGE_RUN_COUNT).map(create_run)));
            let change = Change::Write { record, if_unchanged_since: None };
            let duration = self.time_command(Command::Commit(Commit {
                header,
                file: FILE,
                fence_count: 0,
                change,
            }));
            println!("{LARGE_RUN_COUNT} runs, {spacing} bytes apart: {duration:.1?}");
            self.advance_clock(0);
            print_distribution("  its clock commands", std::mem::take(&mut self.clock_durations));
        }
    }

    fn measure_copies(&mut self) {
        let (version, retention) = (self.get_status().version, RetentionPolicy::default());
        let clone = Command::CloneFile { source: FILE.id, version, target: FileId(2), retention };
        let truncate = self.create_commit(|_| Change::Truncate { size: 0 });
        let selector = VersionSelector::Number(version);
        let restore = self.create_commit(|_| Change::Restore { selector, fence: false });
        for (label, command) in [("clone", clone), ("truncate", truncate), ("restore", restore)] {
            println!("{label}: {:.1?}", self.time_command(command));
            self.advance_clock(0);
            print_distribution("  its clock commands", std::mem::take(&mut self.clock_durations));
        }
    }
}

fn measure_time<T>(operation: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = Instant::now();
    (operation(), start_time.elapsed())
}

fn print_distribution(label: &str, mut durations: Vec<Duration>) {
    durations.sort_unstable();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    let total: Duration = durations.iter().sum();
    println!("{label}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}, total {total:.1?}");
}

fn main() {
    let mut benchmark = Benchmark::new(Arguments::parse());
    benchmark.measure_commits();
    if benchmark.arguments.image_interval.is_some() {
        benchmark.measure_pin_release();
    }
    benchmark.measure_reads();
    benchmark.print_memory();
    benchmark.measure_snapshot();
    println!("-- compaction");
    benchmark.measure_compaction();
    benchmark.print_memory();
    benchmark.measure_snapshot();
    benchmark.measure_copies();
    benchmark.measure_large_commits();
}
