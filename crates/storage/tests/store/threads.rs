//! Races between real threads, which the simulator cannot interleave.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::shard::ChunkRanges;
use piecelog_runtime::Environment;
use piecelog_storage::PieceStore;

use crate::fixture::{Setup, build_id, build_piece_with_length, build_shard};

#[test]
fn a_release_frees_no_live_chunk_of_a_copy_that_replaces_a_shard() {
    const PIECE_BYTES: usize = 12 * CHUNK_BYTES;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let (environment, directory) =
        (Environment::from_current_runtime(), tempfile::tempdir().unwrap());
    let directories = [directory.path().into()];
    let store = runtime
        .block_on(PieceStore::open(&environment, &directories, Setup::default().options))
        .unwrap();
    let dead_chunks = ChunkRanges::from_iter(std::iter::once(4..8));
    for number in 0..100 {
        let (id, is_replaced) = (build_id(number), AtomicBool::new(false));
        let copy = build_piece_with_length(number, PIECE_BYTES);
        runtime.block_on(store.put_piece(build_shard(number, 0, PIECE_BYTES as u32))).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| {
                while !is_replaced.load(Relaxed) {
                    store.release_chunks(id, &dead_chunks);
                }
            });
            let result = runtime.block_on(store.put_piece(copy.clone()));
            is_replaced.store(true, Relaxed);
            result.unwrap();
        });
        store.release_chunks(id, &dead_chunks);
        let actual = runtime
            .block_on(store.read_piece(piecelog_storage::PartId { piece: id, slot: None }))
            .unwrap();
        assert_eq!(actual.released, dead_chunks, "piece {id}");
        assert!(actual.data[..4 * CHUNK_BYTES] == copy.data[..4 * CHUNK_BYTES], "piece {id}");
    }
}
