//! Inline writes and their packs, compared with a model that has the actual bytes.

use std::collections::BTreeMap;

use bytes::Bytes;
use piecelog_history::CommitInline;
use piecelog_history::{Command, DeadChunkFinder, HistoryOptions, LogState, Output};
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::log::inline::{MAX_INLINE_BYTES, StorePack};
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::plan::RunSource;
use piecelog_proto::reclamation::PieceState;
use piecelog_proto::record::{Record, Run, UploadedPiece};
use piecelog_proto::{ByteRange, ErrorKind, FileId, FileKey, StridedRange, Version};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{
    FILE, GROUP, Harness, PieceKey, RETENTION, STORAGE_GROUP, create_write, get_error_kind,
};
use crate::idle_files::{is_packed, seal_file};

/// A log group, and the storage nodes that receive its packs.
struct Cluster {
    harness: Harness,
    /// A released byte is `None`.
    pieces: BTreeMap<PieceKey, Vec<Option<u8>>>,
    finder: DeadChunkFinder,
}

impl Cluster {
    fn new(options: HistoryOptions) -> Self {
        let finder = DeadChunkFinder::new(options.block_bytes, CHUNK_BYTES as u32);
        let mut harness = Harness::new(options);
        harness.state.set_change_recording(true);
        Self { harness, pieces: BTreeMap::new(), finder }
    }

    fn create_request(&mut self, file: FileKey, change: Change, data: &[u8]) -> CommitInline {
        let data = Bytes::copy_from_slice(data);
        CommitInline { commit: self.harness.create_commit(file, change), data }
    }

    fn create_write(&mut self, offset: u64, data: &[u8]) -> CommitInline {
        let record = create_record(ByteRange::new(offset, offset + data.len() as u64).into());
        self.create_request(FILE, create_write(record), data)
    }

    fn write_data(&mut self, offset: u64, data: &[u8]) -> Output {
        let request = self.create_write(offset, data);
        self.harness.apply(Command::CommitInline(request)).unwrap()
    }

    fn upload_pack(&mut self, pack_number: u64) -> StorePack {
        let data = self.harness.state.get_pack_data(pack_number).unwrap().to_vec();
        let (sequence, length) = (self.harness.create_header().sequence, data.len() as u32);
        self.pieces.insert((self.harness.lease, sequence), data.into_iter().map(Some).collect());
        let piece = UploadedPiece { sequence, storage_group: STORAGE_GROUP, length };
        StorePack { header: self.harness.create_header(), group: GROUP, pack_number, piece }
    }

    fn commit_pack(&mut self, request: StorePack) -> PieceKey {
        let piece = (self.harness.lease, request.piece.sequence);
        self.harness.apply(Command::StorePack(request)).unwrap();
        self.harness.settle_sequence(piece);
        piece
    }

    fn store_oldest_pack(&mut self) -> Option<PieceKey> {
        let number = self.harness.state.iter_full_packs().next()?;
        let request = self.upload_pack(number);
        Some(self.commit_pack(request))
    }

    fn release_dead_chunks(&mut self) {
        let changes = self.harness.state.take_changes();
        let snapshot = self.harness.state.create_index_snapshot();
        for dead in self.finder.find_dead_chunks(&snapshot, [changes]) {
            let chunks = self.pieces.get_mut(&dead.piece).unwrap().chunks_mut(CHUNK_BYTES);
            for (chunk, _) in chunks.zip(0..).filter(|(_, index)| dead.chunks.contains(*index)) {
                chunk.fill(None);
            }
        }
    }

    /// Continues with a new leader that has restored a snapshot.
    fn replace_leader(&mut self) {
        let options = self.harness.state.options().clone();
        self.finder = DeadChunkFinder::new(options.block_bytes, CHUNK_BYTES as u32);
        let mut state = LogState::new(GROUP, options);
        self.harness.state.create_snapshot().for_each(|chunk| state.restore_chunk(&chunk).unwrap());
        state.validate_snapshot().unwrap();
        assert_eq!(state.get_status().inline_bytes, self.harness.state.get_status().inline_bytes);
        state.set_change_recording(true);
        self.harness.state = state;
    }

    fn read_version(&self, file: FileKey, version: Version) -> Vec<u8> {
        let (selector, ranges) = (VersionSelector::Number(version), [ByteRange::new(0, 1 << 30)]);
        let state = self.harness.state.isolate_file(file.id);
        let plan = state.resolve_read(file.id, &selector, &ranges).unwrap();
        let mut content = vec![Some(0); plan.size as usize];
        for run in &plan.runs {
            let data = match run.source {
                RunSource::Zeros => vec![Some(0); run.rows.count_bytes() as usize],
                RunSource::Inline(ref data) => data.iter().copied().map(Some).collect(),
                RunSource::Piece { piece_index, piece_offset } => {
                    let id = plan.pieces[piece_index as usize].id;
                    let piece = (id.lease, id.sequence);
                    assert_eq!(self.harness.get_piece_state(piece), PieceState::Live);
                    self.pieces[&piece][piece_offset as usize..].to_vec()
                }
            };
            write_rows(&mut content, run.rows, &data);
        }
        let bytes = content[..plan.size as usize].iter();
        bytes.map(|byte| byte.expect("a visible byte is not released")).collect()
    }
}

fn create_record(rows: StridedRange) -> Record {
    Record { runs: [Run { rows, piece_index: 0, piece_offset: 0 }].into(), ..Record::default() }
}

fn write_rows<T: Copy + Default>(content: &mut Vec<T>, rows: StridedRange, data: &[T]) {
    content.resize(content.len().max(rows.get_bounds().end as usize), T::default());
    for (row_index, row_data) in (0..rows.count).zip(data.chunks(rows.length as usize)) {
        let row = rows.get_row(row_index);
        content[row.start as usize..row.end as usize].copy_from_slice(row_data);
    }
}

/// Applies a random inline change to both `file` and its `content`, and returns the new version.
fn commit_random_change(
    cluster: &mut Cluster,
    file: FileKey,
    content: &mut Vec<u8>,
    rng: &mut SmallRng,
) -> Version {
    let (offset, length) = (rng.random_range(0..8000), rng.random_range(1..=1024));
    let stride = length + rng.random_range(0..900);
    let mut rows = StridedRange { offset, length, stride, count: rng.random_range(1..=4) };
    let record = create_record(rows);
    let change = match rng.random_range(0..20) {
        0 => {
            rows.offset += content.len() as u64;
            Change::Append { record }
        }
        1 => {
            content.clear();
            Change::Replace { record, size: 0 }
        }
        _ => create_write(record),
    };
    let data = Vec::from_iter((0..rows.count_bytes()).map(|_| rng.random::<u8>()));
    write_rows(content, rows, &data);
    let command = Command::CommitInline(cluster.create_request(file, change, &data));
    let Ok(Output::Committed(result)) = cluster.harness.apply(command) else { unreachable!() };
    result.version
}

fn run_scenario(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut cluster = Cluster::new(HistoryOptions {
        block_bytes: 1 << rng.random_range(9..14),
        maintenance_budget: [33, 16_384][seed as usize % 2],
        pack_bytes: [1, 10_000, 30_000][seed as usize % 3],
        ..HistoryOptions::default()
    });
    let mut files = BTreeMap::from([(FILE, vec![Vec::new()])]);
    for step_index in 0..400 {
        let (&file, versions) = files.iter_mut().choose(&mut rng).unwrap();
        let retained = rng.random_range(cluster.harness.get_floor(file).0..versions.len() as u64);
        let (version, expected) = (Version(retained), versions[retained as usize].clone());
        assert!(cluster.read_version(file, version) == expected, "seed {seed}, step {step_index}");
        match rng.random_range(0..50) {
            0..25 => {
                let mut content = versions.last().unwrap().clone();
                let version = commit_random_change(&mut cluster, file, &mut content, &mut rng);
                assert_eq!(version.0, versions.len() as u64);
                versions.push(content);
            }
            25..33 => _ = cluster.store_oldest_pack(),
            33..41 => cluster.harness.advance_clock_once(rng.random_range(0..600)),
            41..45 => cluster.release_dead_chunks(),
            45..47 => cluster.replace_leader(),
            47 => {
                let selector = VersionSelector::Number(version);
                cluster
                    .harness
                    .commit_change(file, Change::Restore { selector, fence: false })
                    .unwrap();
                versions.push(expected);
            }
            _ if files.len() > rng.random_range(1..4) => {
                cluster.harness.delete_file(file.id);
                files.remove(&file);
            }
            _ => {
                let (source, target) = (file.id, FileId(2 + step_index));
                let command = Command::CloneFile { source, version, target, retention: RETENTION };
                cluster.harness.apply(command).unwrap();
                files.insert(FileKey { id: target, ..FILE }, vec![Vec::new(), expected]);
            }
        }
    }
    files.keys().for_each(|file| cluster.harness.delete_file(file.id));
    cluster.harness.expire_history();
    let status = cluster.harness.state.get_status();
    assert_eq!((status.live_piece_count, status.inline_bytes, status.index_bytes), (0, 0, 0));
    assert!(!cluster.pieces.is_empty());
}

#[test]
fn retained_versions_keep_their_bytes_and_deletion_frees_every_pack() {
    (0..30).for_each(run_scenario);
}

#[test]
fn overwritten_chunks_of_a_pack_are_released_and_the_last_releases_its_piece() {
    for (has_new_leader, is_idle) in [(false, false), (true, false), (true, true)] {
        let options = HistoryOptions { pack_bytes: 2 * CHUNK_BYTES, ..HistoryOptions::default() };
        let mut cluster = Cluster::new(options);
        for offset in [0, 10_000, 0] {
            cluster.write_data(offset, &[1; CHUNK_BYTES]);
        }
        let piece = cluster.store_oldest_pack().unwrap();
        cluster.release_dead_chunks();
        cluster.harness.expire_history();
        if has_new_leader {
            cluster.replace_leader();
        }
        if is_idle {
            seal_file(&mut cluster.harness);
            cluster.harness.advance_clock(0);
            assert!(is_packed(&cluster.harness));
        }
        cluster.release_dead_chunks();
        assert_eq!(cluster.pieces[&piece], [[None; CHUNK_BYTES], [Some(1); CHUNK_BYTES]].concat());

        cluster.write_data(10_000, &[2; CHUNK_BYTES]);
        cluster.harness.expire_history();
        assert_eq!(cluster.harness.get_piece_state(piece), PieceState::Dead);
    }
}

#[test]
fn the_plan_of_an_overwritten_header_carries_only_its_last_data() {
    let mut cluster = Cluster::new(HistoryOptions::default());
    for value in 1..=5 {
        cluster.write_data(0, &[value; 100]);
    }
    let plan = cluster.harness.resolve_range(FILE, Version(5), ByteRange::new(0, 100)).unwrap();
    let sources = Vec::from_iter(plan.runs.into_iter().map(|run| run.source));
    assert_eq!(sources, [RunSource::Inline(Bytes::from_static(&[5; 100]).into())]);
}

#[test]
fn a_full_budget_declines_a_request_for_good() {
    let options = HistoryOptions { pack_bytes: 4, max_inline_bytes: 8, ..Default::default() };
    let mut cluster = Cluster::new(options);
    cluster.write_data(0, b"abcd");
    let [accepted, declined] =
        [(4, b"efgh"), (0, b"ijkl")].map(|(offset, data)| cluster.create_write(offset, data));
    let response = cluster.harness.apply(Command::CommitInline(accepted.clone()));
    assert_eq!(cluster.harness.apply(Command::CommitInline(declined.clone())), Ok(Output::Done));
    assert_eq!(cluster.harness.apply(Command::CommitInline(accepted.clone())), response);
    assert_eq!(cluster.harness.apply(Command::DeclineInline(accepted.commit.header)), response);

    cluster.store_oldest_pack().unwrap();
    assert_eq!(cluster.harness.apply(Command::CommitInline(declined)), Ok(Output::Done));
    cluster.write_data(8, b"mnop");
    assert_eq!(cluster.read_version(FILE, Version(3)), b"abcdefghmnop");
}

#[test]
fn only_the_first_upload_of_a_full_pack_takes_effect() {
    let mut cluster = Cluster::new(HistoryOptions { pack_bytes: 4, ..Default::default() });
    cluster.write_data(0, b"abcd");
    cluster.write_data(4, b"efgh");
    let [mut short, mut open, first, second] = [(); 4].map(|()| cluster.upload_pack(1));
    (short.piece.length, open.pack_number) = (3, 2);
    let response = cluster.harness.apply(Command::StorePack(short));
    assert_eq!(get_error_kind(response), ErrorKind::InvalidArgument);
    let pieces = [open, first, second].map(|request| cluster.commit_pack(request));
    let states = pieces.map(|piece| cluster.harness.get_piece_state(piece));
    assert_eq!(states, [PieceState::Dead, PieceState::Live, PieceState::Dead]);
    assert_eq!(cluster.read_version(FILE, Version(2)), b"abcdefgh");
}

#[test]
fn invalid_conflicting_and_fenced_requests_change_no_file() {
    use ErrorKind::{Conflict, Fenced, InvalidArgument, NotFound};
    fn get_record(request: &mut CommitInline) -> &mut Record {
        request.commit.change.get_record_mut().unwrap()
    }
    let mut cluster = Cluster::new(HistoryOptions::default());
    cluster.write_data(0, b"private");
    let restore = Change::Restore { selector: VersionSelector::Latest, fence: true };
    cluster.harness.fence_count = cluster.harness.commit_change(FILE, restore).unwrap().fence_count;
    let add_condition = |request: &mut CommitInline| {
        let record = get_record(request).clone();
        request.commit.change = Change::Write { record, if_unchanged_since: Some(Version(0)) };
    };
    type Mutation = fn(&mut CommitInline);
    let cases: [(Mutation, _); 8] = [
        (|request| request.data.clear(), InvalidArgument),
        (|request| request.data = vec![0; MAX_INLINE_BYTES + 1].into(), InvalidArgument),
        (|request| get_record(request).runs[0].piece_offset = 1, InvalidArgument),
        (|request| get_record(request).runs[0].piece_offset = u32::MAX, InvalidArgument),
        (|request| request.commit.change = Change::Truncate { size: 0 }, InvalidArgument),
        (|request| request.commit.file.id = FileId(9), NotFound),
        (|request| request.commit.fence_count = 0, Fenced),
        (add_condition, Conflict),
    ];
    for (mutate_request, expected) in cases {
        let mut request = cluster.create_write(0, b"other");
        mutate_request(&mut request);
        assert_eq!(get_error_kind(cluster.harness.apply(Command::CommitInline(request))), expected);
    }
    cluster.replace_leader();
    assert_eq!(cluster.harness.state.get_file_status(FILE.id).unwrap().version, Version(2));
    assert_eq!(cluster.read_version(FILE, Version(2)), b"private");
}
