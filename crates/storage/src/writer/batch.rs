//! Compares the puts of a batch with the stored parts, makes them durable and visible, and answers them.
//!
//! The comparison happens once per batch, so that receiving a put never waits for the catalog.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::io;

use itertools::izip;
use parking_lot::Mutex;
use piecelog_proto::{RpcError, format_error};
use piecelog_runtime::Environment;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::Completion;
use crate::StoreOptions;
use crate::appender::{Appender, Destination, Integrity};
use crate::catalog::{Catalog, SharedCatalog};
use crate::piece::{PartId, Piece, PieceInfo, PutCause};
use crate::segment::record::compute_stored_bytes;

type PutResult = Result<(), RpcError>;

/// A put without its piece.
pub(super) struct Put {
    pub cause: PutCause,
    pub completion: Completion,
    /// The event loop that submitted it, and that calls `completion`.
    pub loop_index: Option<usize>,
    pub arrival_time: Instant,
}

/// Returns what a put of `piece` adds to the length of its queue.
pub(super) fn count_queued_bytes(piece: &Piece) -> u64 {
    compute_stored_bytes(piece.data.len() as u32)
}

/// Puts that go to the same kind of container.
#[derive(Default)]
pub(super) struct Batch {
    pieces: Vec<Piece>,
    /// One for each of `pieces`.
    puts: Vec<Put>,
}

impl Batch {
    pub fn push(&mut self, piece: Piece, put: Put) {
        self.pieces.push(piece);
        self.puts.push(put);
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn count_queued_bytes(&self) -> u64 {
        self.pieces.iter().map(count_queued_bytes).sum()
    }

    /// Removes the first `count` puts, or all if there are fewer.
    pub fn split_prefix(&mut self, count: usize) -> Self {
        let count = count.min(self.pieces.len());
        let rest = Self { pieces: self.pieces.split_off(count), puts: self.puts.split_off(count) };
        std::mem::replace(self, rest)
    }

    /// Answers each put on its own event loop, and wakes each other loop once.
    pub fn complete_puts(
        self,
        environment: &Environment,
        results: impl Iterator<Item = PutResult>,
    ) {
        let own_index = environment.get_event_loop_index();
        let mut remote_puts = BTreeMap::<_, Vec<_>>::new();
        for (piece, put, result) in izip!(self.pieces, self.puts, results) {
            match put.loop_index.filter(|&index| Some(index) != own_index) {
                // The thread that has allocated the data also frees it.
                Some(index) => remote_puts.entry(index).or_default().push((piece, put, result)),
                None => (put.completion)(result),
            }
        }
        for (index, puts) in remote_puts {
            let complete_all =
                async { puts.into_iter().for_each(|(_, put, result)| (put.completion)(result)) };
            environment.spawn_on_event_loop(index, complete_all).detach();
        }
    }
}

/// The parts that writers are writing, each with its number of puts. A part enters the catalog
/// before it leaves this table, so two different contents never both get its ID.
pub(super) struct UnfinishedParts {
    catalog: SharedCatalog,
    /// The lock of `parts` is taken after that of `catalog`.
    parts: Mutex<FxHashMap<PartId, (PieceInfo, u32)>>,
}

impl UnfinishedParts {
    pub fn new(catalog: SharedCatalog) -> Self {
        Self { catalog, parts: Mutex::default() }
    }

    /// Returns whether the put must be written, given only the stored parts.
    pub fn check_put(&self, piece: &Piece, cause: PutCause) -> Result<bool, RpcError> {
        check_put(&self.catalog.lock(), piece, cause, None)
    }

    /// Registers the puts of `batch` that must be written. It removes the others, and returns them
    /// with their results.
    pub fn begin_batch(
        &self,
        batch: &mut Batch,
        options: &StoreOptions,
    ) -> (Batch, Vec<PutResult>) {
        let mut checks = Vec::with_capacity(batch.pieces.len());
        {
            let catalog = self.catalog.lock();
            let mut parts = self.parts.lock();
            for (piece, put) in batch.pieces.iter().zip(&batch.puts) {
                let id = piece.get_part_id();
                let check =
                    check_put(&catalog, piece, put.cause, parts.get(&id).map(|part| part.0));
                let check = match check {
                    Ok(true) => check_index_size(&catalog, put.cause, options).map(|()| true),
                    check => check,
                };
                if check == Ok(true) {
                    parts.entry(id).or_insert_with(|| (piece.compute_info(), 0)).1 += 1;
                }
                checks.push(check);
            }
        }
        let (mut answered, mut results) = (Batch::default(), Vec::new());
        if checks.iter().any(|check| *check != Ok(true)) {
            let Batch { pieces, puts } = std::mem::take(batch);
            for (piece, put, check) in izip!(pieces, puts, checks) {
                if check == Ok(true) {
                    batch.push(piece, put);
                } else {
                    answered.push(piece, put);
                    results.push(check.map(drop));
                }
            }
        }
        (answered, results)
    }

    /// Makes a prefix of a registered `batch` durable and visible, and returns its length.
    pub async fn write_prefix(
        &self,
        batch: &mut Batch,
        appender: &mut Appender,
    ) -> io::Result<usize> {
        let Batch { pieces, puts } = batch;
        let integrity = match puts.iter().any(|put| put.cause == PutCause::CorruptPart) {
            true => Integrity::Corrupt,
            false => Integrity::Intact,
        };
        let stored_pieces = appender.append_batch(pieces, Destination::Volumes, integrity).await?;
        let mut catalog = self.catalog.lock();
        for (stored, piece, put) in izip!(&stored_pieces, &*pieces, &*puts) {
            let (actual, expected) = (stored.info.get_part_id(), piece.get_part_id());
            assert_eq!(actual, expected, "I7: a put is acknowledged for another synced record");
            if put.cause != PutCause::CorruptPart {
                catalog.insert_piece(*stored);
            } else if catalog.index().get(actual).is_none() {
                catalog.insert_absent_piece(*stored);
                catalog.mark_corrupt(stored);
            }
            appender.disk.count_write(put.cause.into(), piece.count_retained_bytes());
        }
        Ok(stored_pieces.len())
    }

    pub fn end_batch(&self, batch: &Batch) {
        let mut parts = self.parts.lock();
        for piece in &batch.pieces {
            let Entry::Occupied(mut entry) = parts.entry(piece.get_part_id()) else {
                panic!("piece {} was not registered", piece.id);
            };
            entry.get_mut().1 -= 1;
            if entry.get().1 == 0 {
                entry.remove();
            }
        }
    }
}

fn check_index_size(catalog: &Catalog, cause: PutCause, options: &StoreOptions) -> PutResult {
    let (count, max_count) = (catalog.piece_count, options.max_piece_count);
    let reserve_count = if cause == PutCause::Upload { 0 } else { max_count / 4 };
    if count >= max_count.saturating_add(reserve_count) {
        return Err(format_error!(
            NoSpace,
            "the storage node has {count} pieces, and its limits.memory allows {max_count}"
        )
        .into());
    }
    Ok(())
}

/// Returns false if the part is already stored intact. `unfinished_info` describes another put of it.
fn check_put(
    catalog: &Catalog,
    piece: &Piece,
    cause: PutCause,
    unfinished_info: Option<PieceInfo>,
) -> Result<bool, RpcError> {
    let (id, info) = (piece.get_part_id(), piece.compute_info());
    let (is_corrupt, mut stored_part) = (catalog.is_corrupt(id), None);
    let stored_infos = catalog.index().list_parts(id.piece).map(|part| {
        stored_part = stored_part.or((part.info.get_part_id() == id).then_some(part));
        part.info
    });
    if !stored_infos.chain(unfinished_info).all(|known| known.accepts_part(&info, is_corrupt)) {
        return Err(format_error!(
            InvalidArgument,
            "piece {} already exists with different checksums or in another storage group",
            id.piece
        )
        .into());
    }
    let Some(stored) = stored_part else { return Ok(true) };
    // Only repair restores released chunks. A late upload would restore dead ones.
    let restores_chunks = cause == PutCause::Repair && {
        let released = catalog.list_released(&stored, 0..stored.info.count_chunks());
        released != piece.released && released.union(&piece.released) == released
    };
    Ok(cause != PutCause::CorruptPart && (is_corrupt || restores_chunks))
}
