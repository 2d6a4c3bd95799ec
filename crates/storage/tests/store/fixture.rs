//! A store with tiny files on a simulated machine, and its reference model.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use piecelog_proto::checksum::{CHUNK_BYTES, compute_chunk_checksums};
use piecelog_proto::shard::{ChunkRanges, Shard};
use piecelog_proto::{ErrorKind, GroupId, LeaseId, PieceId, RpcError, Sequence, StorageGroupId};
use piecelog_sim_platform::{DiskFaults, Machine, Simulation};
use piecelog_storage::{PartId, Piece, PieceStore, StoreOptions};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

pub const SEGMENT_BYTES: u64 = 256 << 10;
pub const VOLUME_BYTES: u64 = 1 << 20;

pub fn build_id(number: u64) -> PieceId {
    PieceId { group: GroupId(1), lease: LeaseId(number % 3), sequence: Sequence(number) }
}

pub fn build_copy_id(number: u64) -> PartId {
    PartId { piece: build_id(number), slot: None }
}

pub fn build_piece_with_length(number: u64, length: usize) -> Piece {
    let mut data = vec![0; length];
    SmallRng::seed_from_u64(number).fill_bytes(&mut data);
    let (storage_group, checksums) =
        (StorageGroupId(number as u32 % 5), compute_chunk_checksums(&data));
    Piece::from_copy(build_id(number), storage_group, checksums, data.into())
}

pub fn build_piece(number: u64) -> Piece {
    build_piece_with_length(number, SmallRng::seed_from_u64(number).random_range(1..20_000))
}

/// The store does not interpret the data of a shard, so it is random.
pub fn build_shard(number: u64, slot: u8, piece_length: u32) -> Piece {
    let shard = Shard { slot, data_count: 4, parity_count: 2, piece_length };
    let piece = build_piece_with_length(number, shard.get_length() as usize);
    let stripe_checksums = piece.checksums.iter().map(|checksum| checksum.rotate_left(7)).collect();
    Piece { shard: Some(shard), stripe_checksums, ..piece }
}

/// Returns `piece` as a read returns it if exactly the chunks `released` are released.
fn erase_chunks(piece: &Piece, released: &ChunkRanges) -> Piece {
    let (mut piece, mut data) = (piece.clone(), piece.data.to_vec());
    for index in released.iter().flatten().map(|index| index as usize) {
        data.chunks_mut(CHUNK_BYTES).nth(index).unwrap().fill(0);
        piece.checksums[index] = 0;
        piece.stripe_checksums.get_mut(index).map(std::mem::take);
    }
    Piece { data: data.into(), released: released.clone(), ..piece }
}

pub fn get_error_kind(result: Result<(), RpcError>) -> ErrorKind {
    match result {
        Err(RpcError::Failed(error)) => error.kind,
        result => panic!("expected a final error, got {result:?}"),
    }
}

/// Waits long enough for the cleaner of an idle disk to finish.
pub async fn wait_for_cleaner() {
    tokio::time::sleep(Duration::from_secs(20)).await;
}

pub struct Setup {
    pub options: StoreOptions,
    pub directories: Vec<PathBuf>,
    pub faults: DiskFaults,
}

impl Default for Setup {
    fn default() -> Self {
        let options = StoreOptions {
            segment_bytes: SEGMENT_BYTES,
            volume_bytes: VOLUME_BYTES,
            large_piece_bytes: 16 << 10,
            max_open_file_count: 4,
            ..StoreOptions::default()
        };
        Self { options, directories: vec!["/pieces".into()], faults: DiskFaults::default() }
    }
}

impl Setup {
    /// Stores copies of all sizes in segments, as format version 1 did.
    pub fn without_volumes() -> Self {
        let mut setup = Self::default();
        setup.options.min_volume_piece_bytes = u64::MAX;
        setup
    }

    pub fn list_formats() -> [Self; 2] {
        [Self::without_volumes(), Self::default()]
    }

    pub fn run<T>(self, seed: u64, scenario: impl AsyncFnOnce(Fixture) -> T) -> T {
        Simulation::run(seed, async |simulation| {
            let machine = simulation.add_machine("node");
            machine.disk().set_faults(self.faults);
            let store = self.open_store(&machine).await;
            let expected = BTreeMap::new();
            scenario(Fixture { simulation, machine, setup: self, store, expected }).await
        })
    }

    async fn open_store(&self, machine: &Machine) -> PieceStore {
        let environment = machine.start_process();
        PieceStore::open(&environment, &self.directories, self.options.clone()).await.unwrap()
    }
}

pub struct Fixture {
    pub simulation: Simulation,
    pub machine: Machine,
    pub setup: Setup,
    pub store: PieceStore,
    /// The acknowledged pieces that have not been deleted, by number.
    pub expected: BTreeMap<u64, Piece>,
}

impl Fixture {
    pub async fn restart_process(&mut self) {
        self.store = self.setup.open_store(&self.machine).await;
    }

    pub async fn put_piece(&mut self, piece: Piece) -> Result<(), RpcError> {
        self.store.put_piece(piece.clone()).await?;
        self.expected.insert(piece.id.sequence.0, piece);
        Ok(())
    }

    /// Puts the pieces concurrently, and returns the errors.
    pub async fn put_pieces(&mut self, numbers: Range<u64>) -> Vec<RpcError> {
        let puts = numbers.clone().map(|number| self.store.put_piece(build_piece(number)));
        let mut errors = Vec::new();
        for (number, result) in numbers.zip(join_all(puts).await) {
            match result {
                Ok(()) => drop(self.expected.insert(number, build_piece(number))),
                Err(error) => errors.push(error),
            }
        }
        errors
    }

    pub fn delete_pieces(&mut self, mut is_deleted: impl FnMut(u64) -> bool) {
        let pieces = self.expected.extract_if(.., |&number, _| is_deleted(number));
        self.store.delete_pieces(pieces.map(|(_, piece)| piece.id));
    }

    /// `chunks` are those of the stored copy or shard.
    pub fn release_chunks(&mut self, number: u64, chunks: Range<u32>) {
        let (piece, chunks) =
            (self.expected.get_mut(&number).unwrap(), ChunkRanges::from_iter([chunks]));
        piece.released = piece.released.union(&chunks);
        let data_count = piece.shard.map_or(1, |shard| u32::from(shard.data_count));
        let piece_chunks =
            chunks.iter().map(|range| range.start * data_count..range.end * data_count);
        self.store.release_chunks(piece.id, &piece_chunks.collect());
    }

    /// Released chunks and deleted pieces may reappear after a restart, but must then be intact.
    pub async fn verify_pieces(&self) {
        for piece in self.expected.values() {
            let is_expected = |actual: Piece| {
                actual.released.union(&piece.released) == piece.released
                    && actual == erase_chunks(piece, &actual.released)
            };
            let actual = self.store.read_piece(piece.get_part_id()).await;
            assert_eq!(actual.map(is_expected), Ok(true), "piece {}", piece.id);
        }
        for storage_group in self.store.list_storage_groups() {
            for info in self.store.list_pieces(storage_group, None, usize::MAX) {
                if !self.expected.contains_key(&info.id.sequence.0) {
                    assert_eq!(
                        self.store.read_piece(info.get_part_id()).await.err(),
                        None,
                        "piece {}",
                        info.id
                    );
                }
            }
        }
        assert_eq!(self.store.list_corrupt_pieces(), []);
        assert!(!self.store.has_lost_pieces());
    }
}

/// Fails unless the store has exactly the `expected` parts of their piece.
pub async fn check_parts(fixture: &Fixture, expected: &[Piece]) {
    assert_eq!(fixture.store.list_parts(expected[0].id).len(), expected.len());
    for part in expected {
        assert_eq!(fixture.store.read_piece(part.get_part_id()).await.as_ref(), Ok(part));
    }
}
