//! Packs, each of which concatenates the data of many inline writes.
//!
//! An index entry names its pack and offset from the start, as a piece of [`PACK_LEASE`]. Storing a
//! pack therefore changes no entry, in whichever versions, clones and pending copies they are.
//!
//! A pack counts the entries that touch each of its chunks. New entries refer only to appended bytes
//! or copy existing entries, so a chunk of a full pack that is dead stays dead (I6).

use std::ops::Range;

use bytes::BytesMut;
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::reclamation::DeadChunks;
use piecelog_proto::shard::ChunkRanges;
use piecelog_proto::{LeaseId, Sequence};
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use crate::block::Entry;
use crate::context::Context;
use crate::paged_map::PagedMap;
use crate::pieces::{LivePiece, PieceAddress};

/// No client has this lease. Its sequences from 1 are the numbers of packs.
pub(crate) const PACK_LEASE: LeaseId = LeaseId(0);
/// The memory of a stored pack of the default size.
pub(crate) const STORED_PACK_BYTES: u64 = 360;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PackContent {
    Inline(BytesMut),
    /// The pack holds the only reference to the piece.
    Stored {
        piece: PieceAddress,
        length: u32,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pack {
    pub content: PackContent,
    /// For each chunk, the number of index entries that refer to any of its bytes.
    pub entry_counts: Vec<u32>,
    /// The length of the copied entries, less that of all released ones. It only tells sealing that
    /// the data is shared.
    #[serde(default)]
    pub copied_bytes: u64,
}

impl Default for Pack {
    fn default() -> Self {
        let content = PackContent::Inline(BytesMut::new());
        Self { content, entry_counts: Vec::new(), copied_bytes: 0 }
    }
}

impl Pack {
    /// Returns `None` once the pack is stored.
    pub fn get_data(&self) -> Option<&[u8]> {
        match &self.content {
            PackContent::Inline(data) => Some(data),
            PackContent::Stored { .. } => None,
        }
    }

    pub fn count_bytes(&self) -> usize {
        match &self.content {
            PackContent::Inline(data) => data.len(),
            PackContent::Stored { length, .. } => *length as usize,
        }
    }

    pub fn find_dead_chunks(&self) -> Option<DeadChunks> {
        let PackContent::Stored { piece, .. } = self.content else { return None };
        let dead_chunks = self.entry_counts.iter().zip(0..).filter(|(count, _)| **count == 0);
        let chunks: ChunkRanges = dead_chunks.map(|(_, index)| index..index + 1).collect();
        let PieceAddress { key: piece, storage_group } = piece;
        (!chunks.is_empty()).then_some(DeadChunks { storage_group, piece, chunks })
    }
}

#[derive(Clone)]
pub(crate) struct PackTable {
    pub by_number: PagedMap<Arc<Pack>>,
    /// The pack that receives the next data, which may not exist yet. All lower ones are full.
    pub open_number: u64,
    /// The packs that are not stored.
    pub inline_numbers: imbl::OrdSet<u64>,
    /// The total size of their data.
    pub inline_bytes: u64,
}

impl Default for PackTable {
    fn default() -> Self {
        let (by_number, inline_numbers) = Default::default();
        Self { by_number, open_number: 1, inline_numbers, inline_bytes: 0 }
    }
}

impl PackTable {
    pub fn get_content(&self, number: u64) -> &PackContent {
        &self.by_number.get(number).expect("a referenced pack exists").content
    }

    /// Returns the piece that holds the bytes of `entry`, unless they are zeros or inline.
    pub fn find_stored_piece(&self, entry: &Entry) -> Option<PieceAddress> {
        match entry.get_pack_number().map(|number| self.get_content(number)) {
            None => entry.get_piece(),
            Some(PackContent::Inline(_)) => None,
            Some(PackContent::Stored { piece, .. }) => Some(*piece),
        }
    }

    /// Inserts an absent pack.
    pub fn insert_pack(&mut self, number: u64, pack: Arc<Pack>) {
        if let Some(data) = pack.get_data() {
            self.inline_numbers.insert(number);
            self.inline_bytes += data.len() as u64;
        }
        self.by_number.insert(number, pack);
    }

    /// Appends `data` to the open pack, and returns its offsets. They have one reference, which the
    /// caller releases.
    pub fn append_data(&mut self, data: &[u8], max_pack_bytes: usize) -> Range<u32> {
        let open_pack = self.by_number.get(self.open_number);
        if open_pack.is_none_or(|pack| pack.count_bytes() + data.len() > max_pack_bytes) {
            self.open_number += u64::from(open_pack.is_some());
            let content = PackContent::Inline(BytesMut::with_capacity(max_pack_bytes));
            self.insert_pack(self.open_number, Arc::new(Pack { content, ..Pack::default() }));
        }
        self.inline_bytes += data.len() as u64;
        let pack = self.get_pack_mut(self.open_number);
        let PackContent::Inline(content) = &mut pack.content else {
            unreachable!("the open pack is not stored");
        };
        let offsets = content.len() as u32..(content.len() + data.len()) as u32;
        content.extend_from_slice(data);
        pack.entry_counts.resize(content.len().div_ceil(CHUNK_BYTES), 0);
        self.add_reference(self.open_number, offsets.clone());
        offsets
    }

    pub fn add_reference(&mut self, number: u64, offsets: Range<u32>) {
        let counts = &mut self.get_pack_mut(number).entry_counts[get_chunk_indexes(offsets)];
        counts.iter_mut().for_each(|count| *count += 1);
    }

    pub fn record_copy(&mut self, number: u64, byte_count: u32) {
        let pack = self.get_pack_mut(number);
        pack.copied_bytes = pack.copied_bytes.saturating_add(byte_count.into());
    }

    fn get_pack_mut(&mut self, number: u64) -> &mut Pack {
        Arc::make_mut(self.by_number.get_mut(number).expect("a referenced pack exists"))
    }
}

impl Context {
    /// Removes the pack with its last reference.
    pub fn release_pack_reference(&mut self, number: u64, offsets: Range<u32>) {
        let pack = self.packs.get_pack_mut(number);
        pack.copied_bytes = pack.copied_bytes.saturating_sub(offsets.len() as u64);
        let counts = &mut pack.entry_counts[get_chunk_indexes(offsets)];
        counts.iter_mut().for_each(|count| *count -= 1);
        if !counts.contains(&0) {
            return;
        }
        if pack.entry_counts.iter().any(|&count| count > 0) {
            return self.changes.record_piece((PACK_LEASE, Sequence(number)));
        }
        match pack.content {
            PackContent::Inline(_) => self.discard_inline_data(number),
            PackContent::Stored { piece, length } => self.release_piece(piece, length),
        }
        self.packs.by_number.remove(number);
    }

    /// Replaces the data of a full inline pack with a reference to `piece`.
    pub fn store_pack(&mut self, number: u64, piece: PieceAddress, length: u32) {
        let pack_bytes =
            self.packs.by_number.get(number).and_then(|pack| pack.get_data()).map(<[u8]>::len);
        assert!(
            number < self.packs.open_number && pack_bytes == Some(length as usize),
            "I1: pack {number} with pack_bytes {pack_bytes:?} is not full, or differs from the \
             {length} bytes of its piece"
        );
        let mut references = LivePiece::new(length);
        references.add_reference(length);
        self.add_references(piece.key, references);
        self.discard_inline_data(number);
        self.packs.get_pack_mut(number).content = PackContent::Stored { piece, length };
        self.changes.record_piece((PACK_LEASE, Sequence(number)));
    }

    fn discard_inline_data(&mut self, number: u64) {
        self.packs.inline_numbers.remove(&number);
        self.packs.inline_bytes -= self.packs.get_pack_mut(number).count_bytes() as u64;
    }
}

pub(crate) fn get_chunk_indexes(offsets: Range<u32>) -> Range<usize> {
    offsets.start as usize / CHUNK_BYTES..(offsets.end as usize).div_ceil(CHUNK_BYTES)
}
