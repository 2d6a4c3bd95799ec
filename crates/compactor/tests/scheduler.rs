//! Drives the scheduler with a real log state, and applies its tasks as images.
#![cfg(test)]

use std::time::Duration;

use piecelog_compactor::{Scheduler, SchedulerOptions};
use piecelog_history::{Command, HistoryOptions, LogState, Output};
use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::compaction::{BLOCK_BYTES, TakeCompactionTasks};
use piecelog_proto::log::{Change, Commit, CommitImage, RequestHeader, VersionSelector};
use piecelog_proto::record::{Record, Run, UploadedPiece};
use piecelog_proto::{
    ByteRange, FileId, FileKey, GroupId, LeaseId, NodeId, Sequence, StorageGroupId, Version,
};

const FILE: FileKey = FileKey { group: GroupId(1), id: FileId(7) };

struct Fixture {
    log: LogState,
    scheduler: Scheduler,
    lease: LeaseId,
    last_sequence: Sequence,
}

impl Fixture {
    async fn create() -> Self {
        Self::create_with_history(0).await
    }

    async fn create_with_history(history_bytes: u64) -> Self {
        let mut log = LogState::new(FILE.group, HistoryOptions::default());
        let retention = RetentionPolicy { window: Duration::from_secs(1), history_bytes };
        log.apply(Command::CreateFile { file: FILE.id, retention }).unwrap();
        let Ok(Output::Lease(lease)) = log.apply(Command::OpenLease {
            needs_linked_files: false,
            caller: None,
            client: String::new(),
            secret: None,
            retry_timeout: Duration::ZERO,
        }) else {
            panic!("no lease")
        };
        let scheduler = Scheduler::new(SchedulerOptions::default());
        scheduler.set_enabled(true);
        log.set_change_recording(true);
        let mut fixture = Self { log, scheduler, lease, last_sequence: Sequence(0) };
        assert_eq!(fixture.take_blocks(1, 100).await, []);
        fixture
    }

    /// Returns a request header, and a record that stores `ranges` in one new piece.
    fn build_request(&mut self, ranges: &[ByteRange]) -> (RequestHeader, Record) {
        let sequence = self.last_sequence.next();
        self.last_sequence = sequence.next();
        let (mut record, mut length) = (Record::default(), 0);
        for &range in ranges {
            record.runs.push(Run { rows: range.into(), piece_index: 0, piece_offset: length });
            length += range.len() as u32;
        }
        record.pieces.push(UploadedPiece { sequence, storage_group: StorageGroupId(1), length });
        let settled = [Sequence(0)..sequence; 1].into();
        (RequestHeader { lease: self.lease.into(), sequence: self.last_sequence, settled }, record)
    }

    fn write_range(&mut self, offset: u64, length: u64) {
        let (header, record) = self.build_request(&[ByteRange::new(offset, offset + length)]);
        let change = Change::Write { record, if_unchanged_since: None };
        let commit = Commit { header, file: FILE, fence_count: 0, change };
        self.log.apply(Command::Commit(commit)).unwrap();
    }

    /// Fills the block with an image, and then overwrites parts of it.
    fn fragment_block(&mut self, block_index: u64, write_count: u64) {
        self.write_range(get_block_range(block_index).end - 100, 100);
        self.commit_image(block_index, &[get_block_range(block_index)]);
        for index in 1..write_count {
            self.write_range(block_index * BLOCK_BYTES + index * 200, 100);
        }
    }

    fn commit_image(&mut self, block_index: u64, data_ranges: &[ByteRange]) {
        let version = self.log.get_file_status(FILE.id).unwrap().version;
        self.commit_image_at(version, block_index, data_ranges);
    }

    fn commit_image_at(&mut self, version: Version, block_index: u64, data_ranges: &[ByteRange]) {
        let (header, record) = self.build_request(data_ranges);
        let cleared = vec![get_block_range(block_index)];
        let image = CommitImage { header, file: FILE, version, cleared, record, copies: vec![] };
        self.log.apply(Command::CommitImage(image)).unwrap();
    }

    fn become_idle(&mut self) {
        self.advance_clock(SchedulerOptions::default().stabilization_time.as_secs());
    }

    fn read_range(&self, range: ByteRange) {
        let plan = self.log.resolve_read(FILE.id, &VersionSelector::Latest, &[range]).unwrap();
        self.scheduler.record_read(&self.log, FILE.id, &plan);
    }

    fn advance_clock(&mut self, second_count: u64) {
        for _ in 0..second_count {
            let now_ms = self.log.get_clock_ms() + 1000;
            self.log
                .apply(Command::AdvanceClock { now_ms, unix_ms: 0, applied_commit_count: u64::MAX })
                .unwrap();
        }
    }

    async fn take_blocks(&mut self, worker: u64, max_block_count: u32) -> Vec<u64> {
        self.report_and_take_blocks(worker, max_block_count, false).await
    }

    async fn report_and_take_blocks(
        &mut self,
        worker: u64,
        max_block_count: u32,
        has_failed: bool,
    ) -> Vec<u64> {
        tokio::time::sleep(Duration::from_millis(100)).await;
        self.scheduler.record_changes(&self.log.take_changes().files);
        let (group, worker) = (FILE.group, NodeId(worker));
        let request = TakeCompactionTasks { group, worker, max_block_count, has_failed };
        let tasks = self.scheduler.take_tasks(&self.log, &request);
        tasks.iter().flat_map(|task| &task.ranges).map(|range| range.start / BLOCK_BYTES).collect()
    }
}

fn get_block_range(block_index: u64) -> ByteRange {
    ByteRange::new(block_index * BLOCK_BYTES, (block_index + 1) * BLOCK_BYTES)
}

#[tokio::test(start_paused = true)]
async fn blocks_are_ranked_by_fragments_and_reads() {
    let mut fixture = Fixture::create().await;
    for (block_index, write_count) in [(0, 1200), (1, 2000), (2, 500), (3, 100)] {
        fixture.fragment_block(block_index, write_count);
    }
    (0..100).for_each(|_| fixture.read_range(get_block_range(3)));
    assert_eq!(fixture.take_blocks(1, 0).await, []);
    assert_eq!(fixture.scheduler.get_backlog().block_count, 3);
    for (worker, expected) in [(1, vec![3]), (2, vec![1]), (3, vec![0]), (4, vec![])] {
        assert_eq!(fixture.take_blocks(worker, 1).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_that_barely_pay_are_assigned_one_at_a_time() {
    let mut fixture = Fixture::create().await;
    (0..6).for_each(|block_index| fixture.fragment_block(block_index, 1200));
    assert_eq!(fixture.take_blocks(1, 100).await.len(), 1);
    fixture.become_idle();
    assert_eq!(fixture.take_blocks(2, 100).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn idleness_alone_rewrites_no_block_with_few_pieces() {
    let mut fixture = Fixture::create_with_history(BLOCK_BYTES).await;
    fixture.write_range(0, 4 * BLOCK_BYTES);
    fixture.write_range(0, 3 * BLOCK_BYTES + 500_000);
    (0..20).for_each(|index| fixture.write_range(index * 50_000, 4096));
    (0..1000).for_each(|index| fixture.write_range(4 * BLOCK_BYTES + index * 4096, 4096));
    fixture.read_range(ByteRange::new(0, 8 * BLOCK_BYTES));
    fixture.advance_clock(3600);
    assert_eq!(fixture.take_blocks(1, 10).await, []);
}

#[tokio::test(start_paused = true)]
async fn reads_count_only_for_the_pieces_that_they_fetch_and_that_survive() {
    let mut fixture = Fixture::create().await;
    for _ in 0..50 {
        (0..32).for_each(|index| fixture.write_range(index << 15, 1 << 15));
        (0..4).for_each(|_| fixture.read_range(get_block_range(0)));
        (0..100).for_each(|_| fixture.read_range(ByteRange::new(0, 4096)));
        assert_eq!(fixture.take_blocks(1, 10).await, []);
    }
    (0..40).for_each(|_| fixture.read_range(get_block_range(0)));
    assert_eq!(fixture.take_blocks(1, 10).await, [0]);

    fixture.fragment_block(0, 100);
    assert_eq!(fixture.take_blocks(1, 10).await, []);
}

#[tokio::test(start_paused = true)]
async fn hidden_bytes_count_only_if_they_share_chunks_with_visible_ones() {
    let mut fixture = Fixture::create().await;
    // Both blocks store 4 times their visible bytes.
    for index in 0..4 {
        fixture.write_range(index * 10_000, BLOCK_BYTES - index * 10_000);
        let starts = (BLOCK_BYTES..2 * BLOCK_BYTES).step_by(8192);
        starts.for_each(|start| fixture.write_range(start + index * 100, 8192 - index * 100));
    }
    fixture.advance_clock(3);
    assert_eq!(fixture.take_blocks(1, 10).await, [1]);
    assert_eq!(fixture.take_blocks(2, 10).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_sparse_block_is_compacted_once_it_is_stable_and_only_once() {
    let mut fixture = Fixture::create_with_history(BLOCK_BYTES).await;
    let ranges: Vec<_> = (1..40).map(|index| ByteRange::new(index * 100, index * 101)).collect();
    ranges.iter().for_each(|range| fixture.write_range(range.start, range.len()));
    fixture.advance_clock(3);
    assert_eq!(fixture.take_blocks(1, 10).await, []);
    fixture.become_idle();
    assert_eq!(fixture.take_blocks(1, 10).await, [0]);
    fixture.commit_image(0, &ranges);
    assert_eq!(fixture.take_blocks(1, 10).await, []);
}

#[tokio::test(start_paused = true)]
async fn failed_and_abandoned_blocks_are_assigned_again_after_the_timeout() {
    let mut fixture = Fixture::create().await;
    fixture.fragment_block(0, 2000);
    fixture.fragment_block(1, 1500);
    assert_eq!(fixture.take_blocks(1, 1).await, [0]);
    assert_eq!(fixture.report_and_take_blocks(1, 1, true).await, [1]);
    assert_eq!(fixture.take_blocks(2, 10).await, []);
    tokio::time::sleep(SchedulerOptions::default().task_timeout).await;
    assert_eq!(fixture.take_blocks(2, 1).await, [0]);
    assert_eq!(fixture.take_blocks(3, 1).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_finds_a_compacted_block_without_a_base_image() {
    let mut fixture = Fixture::create_with_history(BLOCK_BYTES).await;
    fixture.fragment_block(0, 1000);
    fixture.commit_image(0, &[get_block_range(0)]);
    fixture.become_idle();
    fixture.log.take_changes();
    fixture.scheduler.set_enabled(true);
    assert_eq!(fixture.take_blocks(1, 10).await, [0]);

    let base_version = fixture.log.get_file_statistics(FILE.id).unwrap().history_floor;
    fixture.commit_image_at(base_version, 0, &[get_block_range(0)]);
    assert_eq!(fixture.take_blocks(1, 10).await, []);
}

#[tokio::test(start_paused = true)]
async fn idle_files_do_not_delay_the_scan() {
    let mut fixture = Fixture::create().await;
    for file in (100..20_000).map(FileId) {
        let retention = RetentionPolicy::default();
        fixture.log.apply(Command::CreateFile { file, retention }).unwrap();
    }
    fixture.scheduler.set_enabled(true);
    for _ in 0..100 {
        assert_eq!(fixture.take_blocks(1, 10).await, []);
    }
    for block_index in 0..3 {
        fixture.fragment_block(block_index, 2000);
        assert_eq!(fixture.take_blocks(block_index, 10).await, [block_index]);
    }
}

#[tokio::test(start_paused = true)]
async fn each_image_that_pays_earns_one_that_does_not_once_the_writes_have_ended() {
    let mut fixture = Fixture::create().await;
    for (block_index, write_count) in [(0, 2000), (1, 20), (2, 10)] {
        fixture.fragment_block(block_index, write_count);
    }
    for (idle_seconds, expected) in [(0, vec![0]), (20, vec![]), (10, vec![1]), (100, vec![])] {
        fixture.advance_clock(idle_seconds);
        assert_eq!(fixture.take_blocks(1, 10).await, expected);
        expected.iter().for_each(|&index| fixture.commit_image(index, &[get_block_range(index)]));
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_whose_tasks_always_fail_starve_no_other() {
    const READABLE_BLOCK_INDEX: u64 = 4;
    // A task that waits for lost pieces may end before or after `task_timeout`.
    for task_duration in [10, 40].map(Duration::from_secs) {
        let mut fixture = Fixture::create().await;
        (0..READABLE_BLOCK_INDEX).for_each(|index| fixture.fragment_block(index, 4000));
        fixture.fragment_block(READABLE_BLOCK_INDEX, 1200);
        let mut assigned_blocks = Vec::new();
        for attempt_index in 0..20 {
            assigned_blocks.extend(fixture.report_and_take_blocks(1, 1, attempt_index > 0).await);
            tokio::time::sleep(task_duration).await;
        }
        assert!(assigned_blocks.contains(&READABLE_BLOCK_INDEX), "{assigned_blocks:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_that_failed_only_during_an_outage_regains_its_rank() {
    let mut fixture = Fixture::create().await;
    fixture.fragment_block(0, 4000);
    for attempt_index in 0..6 {
        assert_eq!(fixture.report_and_take_blocks(1, 1, attempt_index > 0).await, [0]);
        tokio::time::sleep(Duration::from_secs(40)).await;
    }
    (1..5).for_each(|index| fixture.fragment_block(index, 1200));
    let indexes = fixture.report_and_take_blocks(1, 1, true).await;
    assert_ne!(indexes, [0]);
    fixture.commit_image(indexes[0], &[get_block_range(indexes[0])]);
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert_eq!(fixture.report_and_take_blocks(1, 1, false).await, [0]);
}
