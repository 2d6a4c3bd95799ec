//! A store with tiny segments on a simulated machine, and its reference model.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use piecelog_proto::checksum::compute_chunk_checksums;
use piecelog_proto::{ErrorKind, GroupId, LeaseId, PieceId, RpcError, Sequence, StorageGroupId};
use piecelog_sim_platform::{DiskFaults, Machine, Simulation};
use piecelog_storage::{Piece, PieceStore, StoreOptions};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

pub const SEGMENT_BYTES: u64 = 256 << 10;

pub fn build_id(number: u64) -> PieceId {
    PieceId { group: GroupId(1), lease: LeaseId(number % 3), sequence: Sequence(number) }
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
            large_piece_bytes: 16 << 10,
            max_open_file_count: 4,
            ..StoreOptions::default()
        };
        Self { options, directories: vec!["/pieces".into()], faults: DiskFaults::default() }
    }
}

impl Setup {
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
    setup: Setup,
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

    pub async fn verify_pieces(&self) {
        for piece in self.expected.values() {
            let actual = self.store.read_piece(piece.id).await;
            assert_eq!(actual.map(|actual| actual == *piece), Ok(true), "piece {}", piece.id);
        }
        assert_eq!(self.store.list_corrupt_pieces(), []);
        assert!(!self.store.has_lost_pieces());
    }
}
