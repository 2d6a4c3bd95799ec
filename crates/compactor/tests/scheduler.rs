//! Drives the scheduler with a real log state, and applies its tasks as images.
#![cfg(test)]

use std::time::Duration;

use piecelog_compactor::{Scheduler, SchedulerOptions};
use piecelog_history::{Command, HistoryOptions, LogState, Output};
use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::compaction::{BLOCK_BYTES, TakeCompactionTasks};
use piecelog_proto::log::{Change, Commit, CommitImage, RequestHeader};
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
        let Ok(Output::Lease(lease)) = log.apply(Command::OpenLease { client: String::new() })
        else {
            panic!("no lease")
        };
        let scheduler = Scheduler::new(SchedulerOptions::default());
        let fixture = Self { log, scheduler, lease, last_sequence: Sequence(0) };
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

    /// Fills the block with an image, which earns no budget, and then overwrites parts of it.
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
        let image = CommitImage { header, file: FILE, version, cleared, record };
        self.log.apply(Command::CommitImage(image)).unwrap();
    }

    fn become_idle(&mut self) {
        self.advance_clock(20);
    }

    fn advance_clock(&mut self, second_count: u64) {
        for _ in 0..second_count {
            let now_ms = self.log.get_clock_ms() + 1000;
            self.log
                .apply(Command::AdvanceClock { now_ms, unix_ms: 0, applied_commit_count: u64::MAX })
                .unwrap();
        }
    }

    async fn take_blocks(&self, worker: u64, max_block_count: u32) -> Vec<u64> {
        self.report_and_take_blocks(worker, max_block_count, false).await
    }

    async fn report_and_take_blocks(
        &self,
        worker: u64,
        max_block_count: u32,
        has_failed: bool,
    ) -> Vec<u64> {
        tokio::time::sleep(Duration::from_millis(100)).await;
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
    for (block_index, write_count) in [(0, 500), (1, 2000), (2, 5), (3, 400)] {
        fixture.fragment_block(block_index, write_count);
    }
    (0..100).for_each(|_| fixture.scheduler.record_read(FILE.id, &[get_block_range(3)]));
    assert_eq!(fixture.take_blocks(1, 0).await, []);
    assert_eq!(fixture.scheduler.get_backlog().block_count, 3);
    for (worker, expected) in [(1, vec![3]), (2, vec![1]), (3, vec![0]), (4, vec![])] {
        assert_eq!(fixture.take_blocks(worker, 1).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn the_budget_limits_a_busy_file_but_not_an_idle_one() {
    let mut fixture = Fixture::create().await;
    for block_index in 0..100 {
        fixture.fragment_block(block_index, 60);
        (0..50)
            .for_each(|_| fixture.scheduler.record_read(FILE.id, &[get_block_range(block_index)]));
    }
    let budget_bytes = 100 * 60 * SchedulerOptions::default().budget_bytes_per_commit;
    let mut busy_count = 0;
    for worker in 10..60 {
        let blocks = fixture.take_blocks(worker, 100).await;
        assert!(blocks.len() <= 1, "the images of {blocks:?} would be uploaded together");
        busy_count += blocks.len();
    }
    let spent_share = (busy_count as u64 * BLOCK_BYTES) as f64 / budget_bytes as f64;
    assert!((0.8..1.05).contains(&spent_share), "{busy_count} blocks were assigned");

    fixture.become_idle();
    assert_eq!(fixture.take_blocks(2, 100).await.len(), 100 - busy_count);
}

#[tokio::test(start_paused = true)]
async fn a_sparse_block_is_compacted_only_once() {
    let mut fixture = Fixture::create().await;
    let ranges: Vec<_> = (1..10).map(|index| ByteRange::new(index * 100, index * 101)).collect();
    ranges.iter().for_each(|range| fixture.write_range(range.start, range.len()));
    fixture.become_idle();
    assert_eq!(fixture.take_blocks(1, 10).await, [0]);
    fixture.commit_image(0, &ranges);
    assert_eq!(fixture.take_blocks(1, 10).await, []);
}

#[tokio::test(start_paused = true)]
async fn the_remainder_of_a_large_piece_is_compacted() {
    let mut fixture = Fixture::create().await;
    fixture.write_range(0, 4 * BLOCK_BYTES);
    fixture.write_range(0, 3 * BLOCK_BYTES);
    fixture.become_idle();
    assert_eq!(fixture.take_blocks(1, 10).await, [3]);
}

#[tokio::test(start_paused = true)]
async fn failed_and_abandoned_blocks_are_assigned_again_after_the_timeout() {
    let mut fixture = Fixture::create().await;
    fixture.fragment_block(0, 20);
    fixture.fragment_block(1, 10);
    fixture.become_idle();
    assert_eq!(fixture.take_blocks(1, 1).await, [0]);
    assert_eq!(fixture.report_and_take_blocks(1, 1, true).await, [1]);
    assert_eq!(fixture.take_blocks(2, 10).await, []);
    tokio::time::sleep(SchedulerOptions::default().task_timeout).await;
    assert_eq!(fixture.take_blocks(2, 10).await, [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_block_that_fragments_at_once_is_not_rewritten_at_once() {
    let mut fixture = Fixture::create().await;
    fixture.fragment_block(0, 500);
    assert_eq!(fixture.take_blocks(1, 1).await, [0]);
    fixture.fragment_block(0, 500);
    assert_eq!(fixture.take_blocks(1, 1).await, []);
    tokio::time::sleep(SchedulerOptions::default().image_lifetime).await;
    assert_eq!(fixture.take_blocks(1, 1).await, [0]);
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_finds_a_compacted_block_without_a_base_image() {
    let mut fixture = Fixture::create_with_history(BLOCK_BYTES).await;
    fixture.write_range(0, BLOCK_BYTES);
    (0..20).for_each(|index| fixture.write_range(index * 1000, BLOCK_BYTES / 2));
    fixture.commit_image(0, &[get_block_range(0)]);
    fixture.become_idle();
    fixture.scheduler = Scheduler::new(SchedulerOptions::default());
    assert_eq!(fixture.take_blocks(1, 10).await, [0]);

    let base_version = fixture.log.get_file_statistics(FILE.id).unwrap().history_floor;
    fixture.commit_image_at(base_version, 0, &[get_block_range(0)]);
    assert_eq!(fixture.take_blocks(1, 10).await, []);
}

#[tokio::test(start_paused = true)]
async fn space_is_recovered_from_a_block_that_rarely_changes() {
    let mut fixture = Fixture::create().await;
    (2..8).for_each(|index| fixture.write_range(index * BLOCK_BYTES, BLOCK_BYTES));
    // Both blocks store 2.5 times their visible bytes, but only block 1 is still being written.
    for block_index in [0, 1, 1, 1, 1] {
        for index in 0..4 {
            fixture.write_range(block_index * BLOCK_BYTES + index * (128 << 10), 640 << 10);
        }
    }
    fixture.advance_clock(3);
    assert_eq!(fixture.take_blocks(1, 10).await, [0]);
    assert_eq!(fixture.take_blocks(2, 10).await, []);
}

#[tokio::test(start_paused = true)]
async fn little_budget_is_saved_while_no_block_is_due() {
    let mut fixture = Fixture::create().await;
    (0..100).for_each(|block_index| fixture.fragment_block(block_index, 100));
    assert_eq!(fixture.take_blocks(1, 100).await, []);
    for block_index in (0..100).cycle().take(1000) {
        fixture.scheduler.record_read(FILE.id, &[get_block_range(block_index)]);
    }
    let mut block_count = 0;
    for worker in 0..50 {
        block_count += fixture.take_blocks(worker, 100).await.len();
    }
    assert_eq!(block_count, 15);
}
