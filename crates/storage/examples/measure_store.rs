//! Measures the piece store on a real disk: put rate, index memory, reclamation cost and recovery.
//!
//! Usage: `measure_store PIECE_COUNT PIECE_BYTES`. The data goes to a temporary directory.

use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use piecelog_proto::checksum::compute_chunk_checksums;
use piecelog_proto::{GroupId, LeaseId, PieceId, Sequence, StorageGroupId};
use piecelog_runtime::Environment;
use piecelog_storage::{Piece, PieceStore, PutCause, StoreOptions};
use rand::{Rng, RngCore};
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// The allocator of a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LEASE_COUNT: u64 = 12_000;
const MAX_UNACKNOWLEDGED_BYTES: usize = 32 << 20;

fn build_id(number: u64) -> PieceId {
    let (lease, sequence) = (LeaseId(number % LEASE_COUNT), Sequence(number / LEASE_COUNT));
    PieceId { group: GroupId(1), lease, sequence }
}

async fn put_pieces(store: &PieceStore, piece_count: u64, data: Bytes) -> anyhow::Result<()> {
    let checksums = compute_chunk_checksums(&data);
    let window = Arc::new(Semaphore::new(MAX_UNACKNOWLEDGED_BYTES / data.len().max(4096)));
    for id in (0..piece_count).map(build_id) {
        // Each lease uses three of ten storage groups.
        let storage_group = StorageGroupId(((id.lease.0 + id.sequence.0 % 3) % 10) as u32);
        let piece = Piece::from_copy(id, storage_group, checksums.clone(), data.clone());
        let permit = window.clone().acquire_owned().await?;
        store.submit_put(piece, PutCause::Upload, |result| {
            result.map(|()| drop(permit)).expect("the put succeeds")
        });
    }
    store.flush().await;
    Ok(())
}

fn read_resident_bytes() -> anyhow::Result<u64> {
    let fields = std::fs::read_to_string("/proc/self/statm")?;
    Ok(fields.split(' ').nth(1).context("malformed statm")?.parse::<u64>()? * 4096)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = std::env::args().skip(1).map(|text| text.parse::<u64>());
    let [piece_count, piece_bytes] = arguments.collect::<Result<Vec<_>, _>>()?[..] else {
        anyhow::bail!("usage: measure_store PIECE_COUNT PIECE_BYTES");
    };
    let environment = Environment::from_current_runtime();
    let mut rng = environment.create_rng();
    let root = tempfile::tempdir()?;
    let directories = [root.path().to_owned()];
    let store = PieceStore::open(&environment, &directories, StoreOptions::default()).await?;

    let mut data = vec![0; piece_bytes as usize];
    rng.fill_bytes(&mut data);
    let start_time = Instant::now();
    put_pieces(&store, piece_count, data.into()).await?;
    let rate = piece_count as f64 / start_time.elapsed().as_secs_f64();
    println!("puts: {rate:.0} pieces/s, {:.0} MB/s", rate * piece_bytes as f64 / 1e6);
    println!("resident memory: {} bytes per piece", read_resident_bytes()? / piece_count);

    let mut durations = [(); 21].map(|()| {
        let start_time = Instant::now();
        store.delete_pieces((0..1000).map(|_| build_id(rng.random_range(0..piece_count))));
        start_time.elapsed()
    });
    durations.sort();
    println!("deleting 1,000 random pieces: median {:.2?}", durations[durations.len() / 2]);

    drop(store);
    let start_time = Instant::now();
    let store = PieceStore::open(&environment, &directories, StoreOptions::default()).await?;
    let recovered_count = store.get_statistics().piece_count;
    println!("recovery of {recovered_count} pieces: {:.2?}", start_time.elapsed());
    Ok(())
}
