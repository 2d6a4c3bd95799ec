//! Feeds the verifier with histories of a plain byte array, with and without injected faults.

use piecelog_proto::StridedRange;
use rand::prelude::*;

use super::*;
use crate::content::Content;
use crate::operation::{Change, Outcome, ReadKind};

const FILE_BYTES: u64 = 600_000;
const WHOLE_FILE: ByteRange = ByteRange { start: 0, end: 10 * FILE_BYTES };

/// A correct store that executes one operation at a time.
struct ReferenceStore {
    versions: Vec<Vec<u8>>,
    operations: Vec<Operation>,
}

impl ReferenceStore {
    fn new() -> Self {
        Self { versions: vec![Vec::new()], operations: Vec::new() }
    }

    fn get_latest_version(&self) -> Version {
        Version(self.versions.len() as u64 - 1)
    }

    fn record_outcome(&mut self, outcome: Outcome) {
        let start = Timestamp(10 * self.operations.len() as u64);
        let end = Timestamp(start.0 + 5);
        self.operations.push(Operation {
            file_index: 0,
            due: start,
            start,
            end,
            is_measured: true,
            outcome,
        });
    }

    fn apply_change(&mut self, change: Change) {
        let mut data = self.versions.last().unwrap().clone();
        match change {
            Change::Write { rows, content } => {
                data.resize(data.len().max(rows.get_bounds().end as usize), 0);
                for (row, index) in
                    content.build_payload(rows).chunks(rows.length as usize).zip(0..)
                {
                    data[rows.get_row(index).start as usize..][..row.len()].copy_from_slice(row);
                }
            }
            Change::Append { length, content } => {
                data.extend(content.build_payload(ByteRange::new(0, length).into()));
            }
            Change::Truncate { size } => data.resize(size as usize, 0),
        }
        self.versions.push(data);
    }

    fn commit_change(&mut self, change: Change) {
        self.apply_change(change);
        self.record_outcome(Outcome::Committed { version: self.get_latest_version(), change });
    }

    fn record_unknown_change(&mut self, change: Change, is_applied: bool) {
        if is_applied {
            self.apply_change(change);
        }
        self.record_outcome(Outcome::Unknown { change, message: String::new() });
    }

    fn read_range(&mut self, kind: ReadKind, version: Version, range: ByteRange) -> u64 {
        let data = &self.versions[version.0 as usize];
        let data = &data[data.len().min(range.start as usize)..data.len().min(range.end as usize)];
        let (length, digest) = (data.len() as u64, compute_digest(data));
        self.record_outcome(Outcome::Read { kind, version, range, length, digest });
        length
    }

    fn pin_latest(&mut self) -> Version {
        let (version, size) =
            (self.get_latest_version(), self.versions.last().unwrap().len() as u64);
        self.record_outcome(Outcome::Pinned { version, size });
        version
    }

    /// Delivers the operations in shuffled batches of `batch_size`.
    fn verify_operations(&self, batch_size: usize) -> VerificationResult {
        let mut verifier = Verifier::new(Duration::ZERO).unwrap();
        for batch in self.operations.clone().chunks_mut(batch_size) {
            let watermark = Timestamp(batch.last().unwrap().end.0 + 1);
            batch.shuffle(&mut SmallRng::seed_from_u64(1));
            batch.iter().for_each(|operation| verifier.add_operation(operation.clone()));
            verifier.verify_until(watermark);
        }
        verifier.finish()
    }

    #[track_caller]
    fn assert_mismatch(&self, expected: &str) {
        for batch_size in [1, usize::MAX] {
            let mismatches = self.verify_operations(batch_size).mismatches;
            assert!(mismatches.iter().any(|message| message.contains(expected)), "{mismatches:?}");
        }
    }
}

fn create_write(start: u64, end: u64) -> Change {
    Change::Write { rows: ByteRange::new(start, end).into(), content: Content::generate() }
}

fn generate_change(rng: &mut SmallRng) -> Change {
    let (offset, length) = (rng.random_range(0..FILE_BYTES), rng.random_range(1..50_000));
    let content = Content::generate();
    match rng.random_range(0..10) {
        0 => Change::Truncate { size: offset },
        1 => Change::Append { length, content },
        2 => create_write(offset, offset + 10 * length),
        _ => {
            let (stride, count) = (length + rng.random_range(0..9000), rng.random_range(1..4));
            Change::Write { rows: StridedRange { offset, length, stride, count }, content }
        }
    }
}

fn create_store_with_two_versions() -> ReferenceStore {
    let mut store = ReferenceStore::new();
    store.commit_change(create_write(0, 1000));
    store.commit_change(create_write(500, 2000));
    store
}

#[test]
fn correct_histories_have_no_mismatch() {
    for seed in 0..10 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let has_unknown_outcomes = seed % 2 == 1;
        let mut store = ReferenceStore::new();
        let mut pinned_version = store.pin_latest();
        let mut read_bytes = 0;
        for _ in 0..100 {
            if has_unknown_outcomes && rng.random_bool(0.1) {
                store.record_unknown_change(generate_change(&mut rng), rng.random());
            } else {
                store.commit_change(generate_change(&mut rng));
            }
            let start = rng.random_range(0..FILE_BYTES);
            let range = ByteRange::new(start, start + rng.random_range(1..FILE_BYTES));
            read_bytes += store.read_range(ReadKind::Latest, store.get_latest_version(), range);
            read_bytes += store.read_range(ReadKind::Pinned, pinned_version, range);
            if rng.random_bool(0.1) {
                store.record_outcome(Outcome::Unpinned { version: pinned_version });
                pinned_version = store.pin_latest();
            }
        }
        let verdict = store.verify_operations(17);
        assert_eq!(verdict.mismatches, Vec::<String>::new(), "seed {seed}");
        assert_eq!(verdict.verified_bytes + verdict.unverified_bytes, read_bytes);
        assert!(has_unknown_outcomes || verdict.unverified_bytes == 0);
    }
}

#[test]
fn one_wrong_byte_is_detected() {
    for kind in [ReadKind::Latest, ReadKind::Scan] {
        let mut store = create_store_with_two_versions();
        let version = store.pin_latest();
        store.versions[2][777] ^= 1;
        store.read_range(kind, version, WHOLE_FILE);
        store.assert_mismatch("differ from those written");
    }
}

#[test]
fn stale_version_is_detected() {
    let mut store = create_store_with_two_versions();
    store.read_range(ReadKind::Latest, Version(1), WHOLE_FILE);
    store.assert_mismatch("stale");
}

#[test]
fn old_content_under_a_new_version_is_detected() {
    let mut store = create_store_with_two_versions();
    store.versions[2] = store.versions[1].clone();
    store.read_range(ReadKind::Latest, Version(2), ByteRange::new(0, 1000));
    store.assert_mismatch("differ from those written");
}

#[test]
fn reused_version_is_detected() {
    let mut store = create_store_with_two_versions();
    store.versions.pop();
    store.commit_change(create_write(0, 10));
    store.assert_mismatch("after version 2 existed");
}

#[test]
fn version_without_a_write_is_detected() {
    let mut store = create_store_with_two_versions();
    store.apply_change(create_write(0, 10));
    store.commit_change(create_write(0, 10));
    store.assert_mismatch("no write was acknowledged");
}

#[test]
fn single_unknown_write_must_appear_whole() {
    let mut store = create_store_with_two_versions();
    store.record_unknown_change(create_write(100, 300), true);
    store.read_range(ReadKind::Latest, Version(3), WHOLE_FILE);
    assert_eq!(store.verify_operations(1).verified_bytes, 2000);
    let old_half = store.versions[2][200..300].to_vec();
    store.versions[3][200..300].copy_from_slice(&old_half);
    store.read_range(ReadKind::Latest, Version(3), WHOLE_FILE);
    store.assert_mismatch("differ from those written");
}

#[test]
fn restored_version_has_the_pinned_content() {
    let mut store = create_store_with_two_versions();
    let source_version = store.pin_latest();
    store.commit_change(create_write(0, 3000));
    store.versions.push(store.versions[2].clone());
    store.record_outcome(Outcome::Restored { version: Version(4), source_version });
    store.read_range(ReadKind::Latest, Version(4), WHOLE_FILE);
    let verdict = store.verify_operations(usize::MAX);
    assert_eq!((verdict.mismatch_count, verdict.verified_bytes), (0, 2000));
}
