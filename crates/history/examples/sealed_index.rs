//! Builds the sealed index of any volume through the commands of the state machine, without data.
//!
//! Each log group has a thread. Its files are written in pieces of 4 MiB, as a rewrite leaves them,
//! and the planner seals them. Run it with
//! `cargo run --release -p piecelog-history --example sealed_index -- --size 10TB`.

#![allow(clippy::disallowed_methods, clippy::unwrap_used)]

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clap::Parser;
use piecelog_history::{Command, DeadChunkFinder, LogState, SealPlanner, SealRound};
use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::codec::compression::compress_chunk;
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::log::{Change, Commit, RequestHeader, VersionSelector};
use piecelog_proto::record::{Record, Run, UploadedPiece};
use piecelog_proto::{ByteRange, FileId, FileKey, GroupId, LeaseId, Sequence, StorageGroupId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GROUP: GroupId = GroupId(1);
/// A worker rewrites this much at a time, with consecutive sequences of its lease.
const TASK_BYTES: u64 = 64 << 20;
const WORKER_COUNT: usize = 256;
const STORAGE_GROUP_COUNT: u32 = 1000;
const SAMPLE_COUNT: u32 = 20_000;

#[derive(Parser)]
struct Arguments {
    /// The data of all log groups together.
    #[arg(long, default_value = "1TB")]
    size: ByteSize,
    #[arg(long, default_value_t = 1)]
    group_count: u64,
    #[arg(long, default_value = "50GB")]
    file_size: ByteSize,
    #[arg(long, default_value = "4MiB")]
    piece_size: ByteSize,
    /// Leave the blocks unsealed, for comparison.
    #[arg(long)]
    unsealed: bool,
}

struct Group {
    state: LogState,
    /// The next sequence of each lease.
    sequences: Vec<Sequence>,
    rng: SmallRng,
    file_count: u64,
    file_bytes: u64,
}

impl Group {
    fn build(arguments: &Arguments) -> Self {
        let mut state = LogState::new(GROUP, Default::default());
        state.apply(Command::RaiseFeatureLevel { level: piecelog_proto::FORMAT_VERSION }).unwrap();
        for _ in 0..WORKER_COUNT {
            let (client, retry_timeout) = (String::new(), Duration::ZERO);
            state
                .apply(Command::OpenLease {
                    needs_linked_files: false,
                    caller: None,
                    client,
                    secret: None,
                    retry_timeout,
                })
                .unwrap();
        }
        let file_bytes = arguments.file_size.0;
        let file_count = (arguments.size.0 / arguments.group_count).div_ceil(file_bytes);
        let (sequences, rng) = (vec![Sequence(0); WORKER_COUNT], SmallRng::seed_from_u64(1));
        let mut group = Self { state, sequences, rng, file_count, file_bytes };
        let mut planner = SealPlanner::new(BLOCK_BYTES as u32);
        for file in (0..file_count).map(FileId) {
            let retention = RetentionPolicy { window: Duration::ZERO, history_bytes: 0 };
            group.state.apply(Command::CreateFile { file, retention }).unwrap();
            for start in (0..file_bytes).step_by(TASK_BYTES as usize) {
                let range = ByteRange::new(start, file_bytes.min(start + TASK_BYTES));
                group.write_range(file, range, arguments.piece_size.0);
            }
            group.settle_and_advance_clock();
            if !arguments.unsealed {
                group.seal_file(file, &mut planner);
            }
        }
        group
    }

    fn write_range(&mut self, id: FileId, range: ByteRange, piece_bytes: u64) {
        let (worker, mut record) = (self.rng.random_range(0..WORKER_COUNT), Record::default());
        let sequence = &mut self.sequences[worker];
        for start in (range.start..range.end).step_by(piece_bytes as usize) {
            let rows = ByteRange::new(start, range.end.min(start + piece_bytes));
            let storage_group = StorageGroupId(self.rng.random_range(0..STORAGE_GROUP_COUNT));
            let piece_index = record.pieces.len() as u32;
            record.runs.push(Run { rows: rows.into(), piece_index, piece_offset: 0 });
            let length = rows.len() as u32;
            record.pieces.push(UploadedPiece { sequence: *sequence, storage_group, length });
            // The request that commits the image of each piece takes a sequence too.
            sequence.0 += 2;
        }
        let (lease, request) = (LeaseId(worker as u64 + 1).into(), Sequence(sequence.0 - 1));
        let header = RequestHeader { lease, sequence: request, settled: Default::default() };
        let change = Change::Write { record, if_unchanged_since: None };
        let commit = Commit { header, file: FileKey { group: GROUP, id }, fence_count: 0, change };
        self.state.apply(Command::Commit(commit)).unwrap();
    }

    fn settle_and_advance_clock(&mut self) {
        for (&end, lease) in self.sequences.iter().zip(1..) {
            let settled = std::iter::once(Sequence(0)..end).collect();
            self.state
                .apply(Command::SettleLease { lease: LeaseId(lease).into(), settled })
                .unwrap();
        }
        let now_ms = self.state.get_clock_ms() + 1000;
        let applied_commit_count = self.state.get_commit_count();
        let command = Command::AdvanceClock { now_ms, unix_ms: now_ms, applied_commit_count };
        self.state.apply(command.clone()).unwrap();
        while self.state.has_maintenance_backlog() {
            self.state.apply(command.clone()).unwrap();
        }
    }

    fn seal_file(&mut self, file: FileId, planner: &mut SealPlanner) {
        let now_ms = self.state.get_clock_ms();
        let round = SealRound { now_ms, changed_files: [file].into(), ..SealRound::default() };
        planner.schedule_visits(&round);
        let plan = planner.plan_round(&self.state.create_index_snapshot(), &round);
        for batch in plan.batches {
            self.state.apply(Command::SealBlocks(batch)).unwrap();
        }
    }

    fn choose_range(&mut self, length: u64) -> (FileId, ByteRange) {
        let start = self.rng.random_range(0..self.file_bytes - length);
        (FileId(self.rng.random_range(0..self.file_count)), ByteRange::new(start, start + length))
    }

    fn measure_operations(&mut self) {
        let start_time = Instant::now();
        let chunks = Vec::from_iter(self.state.create_snapshot());
        let sizes = chunks.iter().map(|chunk| compress_chunk(chunk.clone()).len() as u64);
        let snapshot_size = ByteSize(sizes.sum()).display().si();
        println!("snapshot of one group: {snapshot_size} in {:.1?}", start_time.elapsed());

        let (start_time, mut restored) = (Instant::now(), LogState::new(GROUP, Default::default()));
        chunks.iter().for_each(|chunk| restored.restore_chunk(chunk).unwrap());
        restored.validate_snapshot().unwrap();
        println!("restore and validation: {:.1?}", start_time.elapsed());

        let (start_time, snapshot) = (Instant::now(), self.state.create_index_snapshot());
        let (mut finder, mut round_count) = (DeadChunkFinder::new(BLOCK_BYTES as u32, 4096), 0);
        while !finder.has_finished_sweep() {
            finder.find_dead_chunks(&snapshot, []);
            round_count += 1;
        }
        println!("sweep for dead chunks: {round_count} rounds in {:.1?}", start_time.elapsed());
        drop(snapshot);

        let start_time = Instant::now();
        self.state.prepare_space_report()();
        println!("space report: {:.1?}", start_time.elapsed());

        let start_time = Instant::now();
        for _ in 0..SAMPLE_COUNT {
            let (file, range) = self.choose_range(40_000);
            self.state.resolve_read(file, &VersionSelector::Latest, &[range]).unwrap();
        }
        println!("plan of a random read of 40 KB: {:.1?}", start_time.elapsed() / SAMPLE_COUNT);

        let (start_time, index_bytes) = (Instant::now(), self.state.count_charged_index_bytes());
        for _ in 0..SAMPLE_COUNT {
            let (file, range) = self.choose_range(40_000);
            self.write_range(file, range, range.len());
        }
        let duration = start_time.elapsed() / SAMPLE_COUNT;
        let added_bytes = self.state.count_charged_index_bytes() - index_bytes;
        let added_bytes = added_bytes / u64::from(SAMPLE_COUNT);
        println!("random overwrite of 40 KB: {duration:.1?} and {added_bytes} B");
    }
}

fn main() {
    let (arguments, start_time) = (Arguments::parse(), Instant::now());
    let mut groups = std::thread::scope(|scope| {
        let threads = (0..arguments.group_count).map(|_| scope.spawn(|| Group::build(&arguments)));
        Vec::from_iter(Vec::from_iter(threads).into_iter().map(|thread| thread.join().unwrap()))
    });
    let statuses = Vec::from_iter(groups.iter().map(|group| group.state.get_status()));
    let terabytes =
        statuses.iter().map(|status| status.live_piece_bytes).sum::<u64>() as f64 / 1e12;
    let sealed_bytes: u64 = statuses.iter().map(|status| status.sealed_bytes).sum();
    let charged_bytes: u64 = statuses.iter().map(|status| status.charged_index_bytes).sum();
    let resident_bytes = memory_stats::memory_stats().unwrap().physical_mem;
    println!(
        "{terabytes:.2} TB, of which {:.2} are sealed, built in {:.0?}\n\
         per TB: {:.2} MB charged, {:.2} MB resident",
        sealed_bytes as f64 / 1e12,
        start_time.elapsed(),
        charged_bytes as f64 / 1e6 / terabytes,
        resident_bytes as f64 / 1e6 / terabytes,
    );
    groups[0].measure_operations();
}
